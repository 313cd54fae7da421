//! Guards, and rules over sums.

use super::{Failure, rules, search::Search, tables::Tables, work::Work};
use crate::{
    State,
    choose::{self, Sought},
};
use std::collections::{BTreeMap, btree_map::Entry};
use troth_model::{
    Balance, Cell, Claim, Comparison, Condition, Era, Figure, Guard, Measure, RuleKind, Scalar, Table, TableId, Tally,
    Value, row,
};

pub fn check_guard(tables: &mut Tables, Guard { figures, claim }: &Guard) -> Result<(), Failure> {
    tables.work.charge((claim.left.size() + claim.right.size()) as u64 / 8)?;
    let tally =
        |(table, figure): &(TableId, Figure)| tables.search(*table, Era::Live, Sought::Figure(figure))?.figure(figure);
    let tallies = figures.iter().map(tally).collect::<Result<Vec<_>, _>>()?;
    let figures: Vec<_> = tallies.iter().map(scalar).collect();
    check(claim, &figures).map_err(|why| Failure::Rejected(format!("a guard failed: {why}")))
}

/// The figures of the groups that a block has touched.
///
/// A group is added up from the parent state's summaries once, and then kept current by each row that comes or goes.
/// So a hot fund costs no more than a quiet one, and no trie has to be brought up to date in the middle of the block.
#[derive(Default)]
pub struct Balances {
    committed: BTreeMap<GroupName, Vec<i128>>,
    /// What the current transaction has added to each figure.
    changes: BTreeMap<GroupName, Vec<i128>>,
}

/// A table, the number of one of its rules, and the values that the rule groups by.
type GroupName = (TableId, usize, Vec<Value>);

impl Balances {
    /// `sign` is 1 for a row that comes, -1 for one that goes, and 0 to have its groups checked as they are.
    pub fn note(&mut self, id: TableId, table: &Table, row: &[Cell], sign: i128) {
        for (number, rule) in table.rules.iter().enumerate() {
            let RuleKind::Balance(Balance { group_by, figures, .. }) = &rule.kind else { continue };
            let group = group_by.iter().map(|&column| row::cell(row, column).to_value()).collect();
            let changes = self.changes.entry((id, number, group)).or_insert_with(|| vec![0; figures.len()]);
            changes.iter_mut().zip(figures).for_each(|(change, figure)| *change += sign * share(figure, row));
        }
    }

    pub fn forget_changes(&mut self) {
        self.changes.clear();
    }

    /// Checks every group that the transaction touched. Only if all hold are its changes kept.
    pub fn settle(&mut self, parent: &State, work: &mut Work) -> Result<(), Failure> {
        let mut changed = std::mem::take(&mut self.changes);
        for (name @ (id, number, group), figures) in &mut changed {
            let table = &parent.catalogue().tables()[usize::from(id.0)];
            let rule = &table.rules[*number];
            let RuleKind::Balance(balance) = &rule.kind else { unreachable!("only balances are noted") };
            let before = match self.committed.entry(name.clone()) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(place) => place.insert(add_up(parent, *id, balance, group, work)?),
            };
            figures.iter_mut().zip(before).for_each(|(figure, before)| *figure += *before);
            if let Err(why) = check(&balance.claim, &figures.iter().copied().map(Scalar::Int).collect::<Vec<_>>()) {
                let mut like = row::Cells::from_elem(Cell::Null, table.columns.len());
                balance.group_by.iter().zip(group).for_each(|(column, value)| like[column.index()] = value.cell());
                let group = rules::describe(table, &balance.group_by, &like);
                return Err(Failure::Rejected(format!("{}: for the rows with {group}, {why}", rule.name)));
            }
        }
        self.committed.extend(changed);
        Ok(())
    }
}

/// What `row` adds to `figure`.
fn share(figure: &Figure, row: &[Cell]) -> i128 {
    match figure.measure {
        _ if !figure.condition.selects(row) => 0,
        None => 1,
        Some(Measure::Sum(column)) => row::cell(row, column).int().unwrap_or(0).into(),
        Some(measure) => (row::cell(row, measure.column()) != Cell::Null).into(),
    }
}

fn add_up(
    state: &State,
    table: TableId,
    balance: &Balance,
    group: &[Value],
    work: &mut Work,
) -> Result<Vec<i128>, Failure> {
    let pin = |(&column, value): (_, &Value)| match value {
        Value::Null => Condition::IsNull(column),
        value => Condition::equal(column, value.clone()),
    };
    let add_up = |figure: &Figure| {
        let condition =
            Condition::And(balance.group_by.iter().zip(group).map(pin).chain([figure.condition.clone()]).collect());
        let figure = Figure { condition, measure: figure.measure };
        let position = state.0.schema.position(
            table,
            choose::index_to_search(state, table, Era::Live, Sought::Figure(&figure)),
            Era::Live,
        );
        let tally = Search { walk: state.walk(position), top: state.0.roots[position].node(), work }.figure(&figure)?;
        Ok(if let Scalar::Int(n) = scalar(&tally) { n } else { 0 })
    };
    balance.figures.iter().map(add_up).collect()
}

fn scalar(tally: &Tally) -> Scalar<'_> {
    match tally {
        Tally::Count(count) => Scalar::Int((*count).into()),
        Tally::Sum(sum) => Scalar::Int(sum.unwrap_or(0)),
        Tally::Min(value) | Tally::Max(value) => value.cell().into(),
    }
}

fn check(claim: &Claim, figures: &[Scalar]) -> Result<(), String> {
    let show = |side| match side {
        Scalar::Null => "NULL".into(),
        Scalar::Int(n) => n.to_string(),
        Scalar::Bytes(bytes) => format!("'{:.40}'", String::from_utf8_lossy(bytes)),
    };
    let sign = match claim.comparison {
        Comparison::Less => "<",
        Comparison::LessOrEqual => "<=",
        Comparison::Equal => "=",
        Comparison::NotEqual => "<>",
        Comparison::GreaterOrEqual => ">=",
        Comparison::Greater => ">",
    };
    claim.check(figures).map_err(|[left, right]| format!("{} {sign} {} is not true", show(left), show(right)))
}
