//! The client's own account of the rules under which a line can depend on others being stored first.
//!
//! Those are a `FOR EACH` inequality, and a foreign key from a table to itself. Both are claims about totals: for each
//! key, the sums of its group, or the numbers of parents and of children. Each such key of the file has an *account*
//! in a scratch file, which starts from what the table holds.

use super::{
    scratch::{Items, Run, Shelf, Sorted, Sorter},
    snapshot::{QUERIES_AT_ONCE, Snapshot, keys_per_query, values_in},
    source::Line,
};
use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::future;
use std::{io, path::Path};
use troth_model::{Balance, Cell, ColumnId, Comparison, Condition, Figure, RuleKind, Scalar, Table, TableId, Value};

pub struct Ledger<'a> {
    constraints: Vec<Constraint<'a>>,
    accounts: Shelf<Account>,
}

pub enum Constraint<'a> {
    Inequality(&'a Balance),
    /// Its totals are the number of rows that have a key, and the number of the file's that refer to it.
    Reference {
        columns: &'a [ColumnId],
        parent_columns: &'a [ColumnId],
    },
}

/// Where an account lies on its shelf.
pub type AccountId = u64;

/// What some lines add to the totals of one account.
#[derive(BorshSerialize, BorshDeserialize, PartialEq, Eq, PartialOrd, Ord)]
pub struct Posting {
    pub account: AccountId,
    pub shares: Vec<i128>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Account {
    constraint: usize,
    totals: Vec<i128>,
    /// The last stage that posted to it.
    stage: u64,
    /// The totals if, of that stage's postings, only the harmful ones had committed.
    worst: Vec<i128>,
}

pub fn constraints(id: TableId, table: &Table) -> impl Iterator<Item = Constraint<'_>> {
    table.rules.iter().filter_map(move |rule| match &rule.kind {
        RuleKind::Balance(rule) if rule.claim.comparison != Comparison::Equal => Some(Constraint::Inequality(rule)),
        RuleKind::References { columns, parent, parent_columns } if *parent == id => {
            Some(Constraint::Reference { columns, parent_columns })
        }
        _ => None,
    })
}

impl<'a> Ledger<'a> {
    /// Also returns the postings of the `lines`, each with its line's group and in that order.
    pub async fn open(
        constraints: Vec<Constraint<'a>>,
        lines: &Run<Line>,
        snapshot: Snapshot<'_>,
        dir: &Path,
    ) -> Result<(Self, Sorted<(u64, Posting)>)> {
        let mut accounts = Shelf::new(dir)?;
        let mut postings = Sorter::new(dir)?;
        let is_empty = snapshot.is_empty().await?;
        for (number, constraint) in constraints.iter().enumerate() {
            let mut by_key = constraint.sort_by_key(lines.items(), dir)?;
            let mut current: Option<(Vec<Value>, AccountId)> = None;
            let mut unasked = Vec::new();
            while let Some((key, group, shares)) = by_key.read()? {
                let account = match &current {
                    Some((current_key, account)) if *current_key == key => *account,
                    _ => {
                        let zeros = vec![0; shares.len()];
                        let account = Account { constraint: number, totals: zeros.clone(), stage: 0, worst: zeros };
                        let opened = current.insert((key, accounts.push(&account)?));
                        unasked.extend((!is_empty).then(|| opened.clone()));
                        opened.1
                    }
                };
                postings.push((group, Posting { account, shares }))?;
                if unasked.len() == QUERIES_AT_ONCE * keys_per_query(constraint.columns()) {
                    constraint.fetch_totals(&std::mem::take(&mut unasked), snapshot, &accounts).await?;
                }
            }
            constraint.fetch_totals(&unasked, snapshot, &accounts).await?;
        }
        Ok((Self { constraints, accounts }, postings.finish()?))
    }

    /// Whether the account would keep its rule after the posting.
    pub fn allows(&self, posting: &Posting) -> io::Result<bool> {
        let mut account = self.accounts.get(posting.account)?;
        add(&mut account.totals, &posting.shares);
        Ok(self.constraints[account.constraint].holds(&account.totals))
    }

    /// Whether the account keeps its rule in whatever order this posting and those of the `stage` commit.
    pub fn commutes(&self, posting: &Posting, stage: u64) -> io::Result<bool> {
        let mut account = self.accounts.get(posting.account)?;
        let is_first = account.stage != stage;
        let constraint = &self.constraints[account.constraint];
        account.post(constraint, &posting.shares, stage);
        Ok(is_first || constraint.is_monotonic() && constraint.holds(&account.worst))
    }

    pub fn post(&mut self, posting: &Posting, stage: u64) -> io::Result<()> {
        let mut account = self.accounts.get(posting.account)?;
        account.post(&self.constraints[account.constraint], &posting.shares, stage);
        self.accounts.set(posting.account, &account)
    }
}

impl Account {
    fn post(&mut self, constraint: &Constraint, shares: &[i128], stage: u64) {
        if self.stage != stage {
            self.stage = stage;
            self.worst.clone_from(&self.totals);
        }
        add(&mut self.totals, shares);
        if !constraint.is_harmless(shares) {
            add(&mut self.worst, shares);
        }
    }
}

pub fn add(totals: &mut [i128], shares: &[i128]) {
    totals.iter_mut().zip(shares).for_each(|(total, share)| *total += share);
}

/// A key, the group of a line that has it, and what that line adds to the key's totals.
type KeyedShares = (Vec<Value>, u64, Vec<i128>);

impl Constraint<'_> {
    fn holds(&self, totals: &[i128]) -> bool {
        match self {
            Self::Inequality(rule) => {
                rule.claim.check(&Vec::from_iter(totals.iter().copied().map(Scalar::Int))).is_ok()
            }
            Self::Reference { .. } => matches!(*totals, [parents, children] if parents > 0 || children == 0),
        }
    }

    fn is_harmless(&self, shares: &[i128]) -> bool {
        match self {
            Self::Inequality(rule) => troth_database::is_harmless(&rule.claim, shares),
            Self::Reference { .. } => self.holds(shares),
        }
    }

    /// Whether, if it holds after some harmful postings, it holds after any part of them.
    fn is_monotonic(&self) -> bool {
        match self {
            Self::Inequality(rule) => {
                rule.claim.comparison != Comparison::NotEqual && self.is_harmless(&vec![0; rule.figures.len()])
            }
            Self::Reference { .. } => true,
        }
    }

    /// Those in which stored rows have the key.
    fn columns(&self) -> &[ColumnId] {
        match self {
            Self::Inequality(rule) => &rule.group_by,
            Self::Reference { parent_columns, .. } => parent_columns,
        }
    }

    fn sort_by_key(&self, lines: Items<Line>, dir: &Path) -> io::Result<Sorted<KeyedShares>> {
        let mut sorter = Sorter::new(dir)?;
        for line in lines {
            let Line { group, row: Ok(row), .. } = line? else { continue };
            match self {
                Self::Inequality(rule) => {
                    let hidden = [Cell::Null; ColumnId::HIDDEN];
                    let cells = Vec::from_iter(hidden.into_iter().chain(row.iter().map(Value::cell)));
                    let shares = rule.figures.iter().map(|figure| figure.share_of(&cells)).collect();
                    sorter.push((values_in(&rule.group_by, &row), group, shares))?;
                }
                Self::Reference { columns, parent_columns } => {
                    for (columns, shares) in [(parent_columns, [1, 0]), (columns, [0, 1])] {
                        let key = values_in(columns, &row);
                        if !key.contains(&Value::Null) {
                            sorter.push((key, group, shares.into()))?;
                        }
                    }
                }
            }
        }
        sorter.finish()
    }

    /// Sets the accounts of these keys to what the table holds.
    async fn fetch_totals(
        &self,
        keys: &[(Vec<Value>, AccountId)],
        snapshot: Snapshot<'_>,
        accounts: &Shelf<Account>,
    ) -> Result<()> {
        let count = [Figure { condition: Condition::TRUE, measure: None }];
        let figures = if let Self::Inequality(rule) = self { &rule.figures[..] } else { &count };
        for (place, figure) in figures.iter().enumerate() {
            let queries = keys.chunks(keys_per_query(self.columns())).map(|chunk| {
                snapshot.totals(figure, self.columns(), Vec::from_iter(chunk.iter().map(|(key, _)| key.clone())))
            });
            for (total, (_, id)) in future::try_join_all(queries).await?.into_iter().flatten().zip(keys) {
                let mut account = accounts.get(*id)?;
                account.totals[place] = total;
                accounts.set(*id, &account)?;
            }
        }
        Ok(())
    }
}
