//! Guards, and rules over sums.

use super::{
    Failure,
    harmless::is_harmless,
    search::{self, Search},
    tables::{Tables, pinned_primary_key},
    work::Work,
};
use crate::{State, choose::Sought, price};
use foldhash::HashMap;
use smallvec::{SmallVec, smallvec};
use std::collections::{BTreeMap, hash_map::Entry};
use troth_model::{
    Balance, Cell, Claim, ColumnId, Condition, Era, Figure, Guard, Reason, RuleKind, Scalar, Table, TableId, Tally,
    Unmet, Value,
    reason::{Columns, Comparands, Constraint, Sample},
    row,
};

pub fn check_guard(tables: &mut Tables, Guard { figures, claim }: &Guard) -> Result<(), Failure> {
    tables.work.charge((claim.left.size() + claim.right.size()) as u64 / 8)?;
    let tally = |(table, figure): &(TableId, Figure)| {
        // A search has to apply the transaction's waiting changes first, which costs far more than a look-up.
        if figure.measure.is_none() && pinned_primary_key(tables.table(*table)?, &figure.condition).is_some() {
            return Ok(Tally::Count(tables.select(*table, &figure.condition, 1)?.len() as u64));
        }
        tables.search(*table, Era::Live, Sought::Figure(figure))?.figure(figure)
    };
    let tallies = figures.iter().map(tally).collect::<Result<Vec<_>, _>>()?;
    let scale = |(table, figure): &(TableId, Figure)| tables.table(*table).map_or(0, |table| figure.scale(table));
    claim.check(&Vec::from_iter(tallies.iter().map(scalar))).map_err(|unmet| {
        Failure::Rejected(match unmet {
            Unmet::NotTrue(sides) => {
                Reason::GuardFailed { found: comparands(claim, sides, &Vec::from_iter(figures.iter().map(scale))) }
            }
            Unmet::Undefined(why) => Reason::UndefinedGuard { why },
        })
    })
}

/// The figures of the groups that a block has touched.
///
/// A group is added up from the parent state's summaries once, and then kept current by each row that comes or goes.
/// So a hot fund costs no more than a quiet one, and no trie has to be brought up to date in the middle of the block.
#[derive(Default)]
pub struct Balances {
    /// Whether every group of the parent state is known to keep its rule, so that a harmless change needs no check.
    skips_harmless: bool,
    /// The figures after the block's committed transactions.
    committed: HashMap<GroupName, Figures>,
    /// What the current transaction has added.
    changes: HashMap<GroupName, Figures>,
    /// Groups that were added up beforehand, and the work that it took. Whoever touches one first pays
    /// that, so the block comes out just as it would have without them.
    pub foreseen: Foreseen,
}

pub type Foreseen = BTreeMap<GroupName, (Vec<i128>, u64)>;

/// A group that goes unread is still held until its block ends. This is about the least that adding one up costs.
const WORK_PER_UNREAD_GROUP: u64 = 10;
/// Of one transaction.
const USUAL_GROUPS_MAX: usize = 8;

struct Figures {
    values: SmallVec<[i128; 2]>,
    /// Beyond those of the parent state, which are counted only if the group may have none left.
    rows_added: i128,
    /// Until a check needs the parent state's figures, `values` holds only what has been added to them.
    includes_parent: bool,
}

impl Figures {
    fn none(count: usize) -> Self {
        Self { values: smallvec![0; count], rows_added: 0, includes_parent: false }
    }

    fn add(&mut self, values: &[i128]) {
        self.values.iter_mut().zip(values).for_each(|(sum, value)| *sum += value);
    }
}

/// A table, the number of one of its rules, and the values that the rule groups by.
pub type GroupName = (TableId, usize, SmallVec<[Value; 1]>);

impl Balances {
    pub fn of_block(parent: &State) -> Self {
        Self { skips_harmless: parent.rules().skips_harmless_sums, ..Self::default() }
    }

    /// How many groups it holds between transactions.
    pub fn groups(&self) -> usize {
        self.committed.len() + self.foreseen.len()
    }

    /// `sign` is 1 for a row that comes, -1 for one that goes, and 0 to have its groups checked as they are.
    pub fn note(&mut self, id: TableId, table: &Table, row: &[Cell], sign: i128) {
        for (name, Balance { figures, .. }) in groups_of(id, table, row) {
            let none = || Figures::none(figures.len());
            let Figures { values, rows_added, .. } = self.changes.entry(name).or_insert_with(none);
            values.iter_mut().zip(figures).for_each(|(value, figure)| *value += sign * figure.share_of(row));
            *rows_added += sign;
        }
    }

    /// Checks the group of `row` under the table's rule `number`, if that is over sums. The transaction has changed no group.
    pub fn check_group(
        &mut self,
        parent: &State,
        work: &mut Work,
        id: TableId,
        number: usize,
        row: &[Cell],
    ) -> Result<(), Failure> {
        let groups = groups_of(id, &parent.0.schema.enforced[usize::from(id.0)], row);
        let own = groups.filter(|((_, rule, _), _)| *rule == number);
        self.changes.extend(own.map(|(name, balance)| (name, Figures::none(balance.figures.len()))));
        self.settle(parent, work)
    }

    pub fn forget_changes(&mut self) {
        self.changes.clear();
        // Emptying a map takes as long as it has room, and the next transaction would not pay for that.
        self.changes.shrink_to(USUAL_GROUPS_MAX);
    }

    /// Checks every group that the transaction touched. Only if all hold are its changes kept.
    pub fn settle(&mut self, parent: &State, work: &mut Work) -> Result<(), Failure> {
        let mut changed = SmallVec::<[_; 1]>::from_iter(self.changes.drain());
        self.forget_changes();
        // The first group that fails is named in the receipt.
        changed.sort_unstable_by(|(one, _), (other, _)| one.cmp(other));
        for (name, figures) in &mut changed {
            let (id, number, group) = &*name;
            let table = &parent.0.schema.enforced[usize::from(id.0)];
            let rule = &table.rules[*number];
            let RuleKind::Balance(balance) = &rule.kind else { unreachable!("only balances are noted") };
            // A group may be in breach of a rule that its job has yet to check.
            let is_checked = *number < parent.catalogue().tables()[usize::from(id.0)].rules.len();
            let is_skipped = self.skips_harmless && is_checked && is_harmless(&balance.claim, &figures.values);
            let earlier = match self.committed.entry(name.clone()) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(place) => {
                    work.charge(if is_skipped { WORK_PER_UNREAD_GROUP } else { 0 })?;
                    place.insert(Figures::none(figures.values.len()))
                }
            };
            if !is_skipped && !earlier.includes_parent {
                earlier.add(&match self.foreseen.remove(name) {
                    Some((values, took)) => work.charge(took).map(|()| values)?,
                    None => figures_before(parent, name, work)?,
                });
                earlier.includes_parent = true;
            }
            figures.add(&earlier.values);
            figures.rows_added += earlier.rows_added;
            figures.includes_parent = earlier.includes_parent;
            if is_skipped {
                continue;
            }
            let Figures { values, rows_added, .. } = &*figures;
            let mut add_up = |figure: &Figure| add_up(parent, *id, &balance.group_by, group, figure, work);
            // A group that has lost its last row is no group. Otherwise one whose shares must make 100 could never go.
            if let Err(unmet) = balance.claim.check(&Vec::from_iter(values.iter().copied().map(Scalar::Int)))
                && (*rows_added > 0 || add_up(&Figure { condition: Condition::TRUE, measure: None })? + *rows_added > 0)
            {
                let mut like = row::Cells::from_elem(Cell::Null, table.columns.len());
                balance.group_by.iter().zip(group).for_each(|(column, value)| like[column.index()] = value.cell());
                let group = Columns::new(table, &balance.group_by, &like);
                let rule = Constraint::new(table, &rule.name);
                let scales = Vec::from_iter(balance.figures.iter().map(|figure| figure.scale(table)));
                return Err(Failure::Rejected(match unmet {
                    Unmet::NotTrue(sides) => {
                        Reason::GroupViolation { rule, group, found: comparands(&balance.claim, sides, &scales) }
                    }
                    Unmet::Undefined(why) => Reason::UndefinedConstraint { rule, key: group, is_group: true, why },
                }));
            }
        }
        self.committed.extend(changed);
        Ok(())
    }
}

/// The group that `row` belongs to under each of its table's rules over sums.
pub fn groups_of<'t>(id: TableId, table: &'t Table, row: &[Cell]) -> impl Iterator<Item = (GroupName, &'t Balance)> {
    table.rules.iter().enumerate().filter_map(move |(number, rule)| {
        let RuleKind::Balance(balance) = &rule.kind else { return None };
        let group = balance.group_by.iter().map(|&column| row::cell(row, column).to_value()).collect();
        Some(((id, number, group), balance))
    })
}

pub fn figures_before(parent: &State, (id, number, group): &GroupName, work: &mut Work) -> Result<Vec<i128>, Failure> {
    let rule = &parent.0.schema.enforced[usize::from(id.0)].rules[*number];
    let RuleKind::Balance(balance) = &rule.kind else { unreachable!("only balances have groups") };
    balance.figures.iter().map(|figure| add_up(parent, *id, &balance.group_by, group, figure, work)).collect()
}

fn add_up(
    state: &State,
    table: TableId,
    group_by: &[ColumnId],
    group: &[Value],
    figure: &Figure,
    work: &mut Work,
) -> Result<i128, Failure> {
    let pin = |(&column, value): (_, &Value)| match value {
        Value::Null => Condition::IsNull(column),
        value => Condition::equal(column, value.clone()),
    };
    let condition = Condition::And(group_by.iter().zip(group).map(pin).chain([figure.condition.clone()]).collect());
    work.charge(Work::of_bytes(8 * price::encoded_length(&figure.condition)))?;
    let figure = Figure { condition, measure: figure.measure };
    let (position, price) = search::plan(state, table, Era::Live, Sought::Figure(&figure), work)?;
    let search = Search { walk: state.walk(position), top: state.0.roots[position].node(), work, price };
    let tally = search.figure(&figure)?;
    Ok(if let Scalar::Int(n) = scalar(&tally) { n } else { 0 })
}

fn scalar(tally: &Tally) -> Scalar<'_> {
    match tally {
        Tally::Count(count) => Scalar::Int((*count).into()),
        Tally::Sum(sum) => Scalar::Int(sum.unwrap_or(0)),
        Tally::Min(value) | Tally::Max(value) => value.cell().into(),
    }
}

/// `scales` has the decimal places of each figure.
fn comparands(claim: &Claim, sides: [Scalar; 2], scales: &[u8]) -> Box<Comparands> {
    let of_figure = |n: ColumnId| scales.get(n.index()).copied().unwrap_or(0);
    let scale = claim.left.scale(&of_figure).max(claim.right.scale(&of_figure));
    let [left, right] = sides.map(|side| Sample::scaled(side, scale));
    Box::new(Comparands { left, comparison: claim.comparison, right })
}
