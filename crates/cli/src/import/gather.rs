//! Which lines of a file belong in one transaction.
//!
//! A `FOR EACH` rule is checked as each transaction ends, so lines that satisfy it only together must be sent together.
//! For each rule the lines are sorted by the rule's columns, and those that need each other are joined in a union-find,
//! which also links the groups of different rules. A last sort moves every line up to the first line of its group.

use super::{
    groups::{GROUP_MAX, Groups, Size},
    scratch::{DisjointSets, Items, Run, Sorted, Sorter, Spool},
    source::{Line, Source},
};
use crate::show;
use anyhow::{Context, Result, bail, ensure};
use std::path::Path;
use troth_database::Rehearsal;
use troth_model::{Balance, Cell, ColumnId, Comparison, RuleKind, Scalar, Table, Value};

const HOW_TO_SPLIT: &str = "split them into parts that each satisfy the rule, and import each from a file of its own";

/// How a table's `FOR EACH` rules bind its lines.
pub enum Binding<'a> {
    /// The table has no such rule.
    None,
    /// Each group of these rules is stored whole or not at all, as the legs of a double entry are.
    Equations(Vec<&'a Balance>),
    /// The table has only inequalities, such as a fund's solvency. Their groups grow for ever and cannot be sent whole,
    /// so a line waits only for the later lines that make up for it.
    Limits(Vec<&'a Balance>),
}

impl<'a> Binding<'a> {
    pub fn of(table: &'a Table) -> Self {
        let rules = table.rules.iter().filter_map(|rule| match &rule.kind {
            RuleKind::Balance(balance) => Some(balance),
            _ => None,
        });
        let (equations, limits): (Vec<_>, Vec<_>) = rules.partition(|rule| rule.claim.comparison == Comparison::Equal);
        match (equations.is_empty(), limits.is_empty()) {
            (true, true) => Self::None,
            (true, false) => Self::Limits(limits),
            (false, _) => Self::Equations(equations),
        }
    }

    /// Returns the lines group by group. It fails if a group that must be stored whole cannot be.
    pub fn gather(&self, source: &Source, dir: &Path) -> Result<Run<Line>> {
        let lines = &source.lines;
        let mut sets = match self {
            Self::None => return Ok(lines.clone()),
            Self::Equations(rules) => {
                if let Some(error) = &source.unreadable_rest {
                    bail!("any group may have more lines, so this cannot be skipped: {error:#}");
                }
                let mut sets = DisjointSets::new(dir, source.last_line)?;
                rules.iter().try_for_each(|rule| join_whole_groups(rule, lines.items(), &mut sets, dir))?;
                sets
            }
            Self::Limits(rules) => {
                // A line that moved for one rule could overtake a line that it needs for a rule on other columns.
                let may_move = rules.iter().all(|rule| rule.group_by == rules[0].group_by);
                let mut sets = DisjointSets::new(dir, source.last_line)?;
                rules.iter().try_for_each(|rule| join_shortfalls(rule, may_move, lines.items(), &mut sets, dir))?;
                sets
            }
        };
        let mut sorter = Sorter::new(dir)?;
        let mut lines = lines.items();
        while let Some(line) = lines.read()? {
            sorter.push(Line { group: sets.least(line.number)?, ..line })?;
        }
        self.limit_sizes(sorter.finish()?, dir)
    }

    /// Refuses a group of an equation that is too large for a transaction. In any other group, the lines that do not fit
    /// go back to their own places in the file.
    fn limit_sizes(&self, mut sorted: Sorted<Line>, dir: &Path) -> Result<Run<Line>> {
        let mut spool = Spool::new(dir)?;
        let mut size = Size::default();
        let mut is_sorted = true;
        while let Some(mut line) = sorted.read()? {
            if line.number == line.group {
                size = Size::default();
            }
            size = line.row.as_ref().map_or(size, |row| size + Size::of(row));
            if !size.fits(GROUP_MAX) {
                ensure!(
                    matches!(self, Self::Limits(_)),
                    "a FOR EACH rule binds line {} to more lines than fit in one transaction, which holds {} and {} \
                     KiB; {HOW_TO_SPLIT}",
                    line.group,
                    show::count(GROUP_MAX.rows as u64, "line"),
                    GROUP_MAX.bytes >> 10
                );
                is_sorted &= line.group == line.number;
                line.group = line.number;
            }
            spool.push(&line)?;
        }
        let lines = spool.end_run()?;
        if is_sorted {
            return Ok(lines);
        }
        let mut lines = lines.items();
        let mut sorter = Sorter::new(dir)?;
        while let Some(line) = lines.read()? {
            sorter.push(line)?;
        }
        self.limit_sizes(sorter.finish()?, dir)
    }
}

/// Refuses a group that the servers would reject for its work, as a table with many indexes or columns can have.
pub fn limit_work(mut groups: Groups, rehearsal: &Rehearsal) -> Result<()> {
    while let Some(group) = groups.read()? {
        ensure!(
            !rehearsal.is_too_much_work(&group.readable.rows)?,
            "a FOR EACH rule binds line {} into a group of {}, which take more work than one transaction may do; \
             {HOW_TO_SPLIT}",
            group.first_line,
            show::count(group.readable.rows.len() as u64, "line")
        );
    }
    Ok(())
}

fn join_whole_groups(rule: &Balance, mut lines: Items<Line>, sets: &mut DisjointSets, dir: &Path) -> Result<()> {
    let mut sorter = Sorter::new(dir)?;
    while let Some(line) = lines.read()? {
        let key = key(rule, &line).with_context(|| {
            format!("line {} cannot be skipped, since its group under a FOR EACH rule is unknown; mend it", line.number)
        })?;
        sorter.push((key, line.number))?;
    }
    let mut sorted = sorter.finish()?;
    let mut first = None;
    while let Some((key, line)) = sorted.read()? {
        match &first {
            Some((first_key, first_line)) if *first_key == key => sets.join(*first_line, line)?,
            _ => first = Some((key, line)),
        }
    }
    Ok(())
}

/// Joins each line at which the file's running totals break the rule to the following ones, up to that which mends it.
///
/// The totals start from zero. Rows that are already stored are not consulted, so that every run finds the same groups.
fn join_shortfalls(
    rule: &Balance,
    may_move: bool,
    mut lines: Items<Line>,
    sets: &mut DisjointSets,
    dir: &Path,
) -> Result<()> {
    let mut sorter = Sorter::new(dir)?;
    let mut previous_line = 0;
    while let Some(line) = lines.read()? {
        let Ok(row) = &line.row else { continue };
        let cells = Vec::from_iter([Cell::Null; ColumnId::HIDDEN].into_iter().chain(row.iter().map(Value::cell)));
        let shares = Vec::from_iter(rule.figures.iter().map(|figure| figure.share_of(&cells)));
        sorter.push((key(rule, &line), line.number, previous_line, shares))?;
        previous_line = line.number;
    }

    let mut sorted = sorter.finish()?;
    let mut current_key = None;
    let mut totals = vec![0; rule.figures.len()];
    let mut waiting = Vec::new();
    while let Some((key, line, previous_line, shares)) = sorted.read()? {
        if key != current_key {
            current_key = key;
            totals.fill(0);
            waiting.clear();
        }
        if waiting.len() == GROUP_MAX.rows || (!may_move && waiting.last() != Some(&previous_line)) {
            waiting.clear();
        }
        totals.iter_mut().zip(shares).for_each(|(total, share)| *total += share);
        if rule.claim.check(&Vec::from_iter(totals.iter().copied().map(Scalar::Int))).is_ok() {
            waiting.drain(..).try_for_each(|earlier| sets.join(earlier, line))?;
        } else {
            waiting.push(line);
        }
    }
    Ok(())
}

/// The line's values in the columns that the rule groups by, unless one of them cannot be read.
fn key(rule: &Balance, line: &Line) -> Option<Vec<Value>> {
    let places = rule.group_by.iter().filter_map(|column| column.index().checked_sub(ColumnId::HIDDEN));
    let value = |place: usize| match &line.row {
        Ok(row) => Some(row[place].clone()),
        Err(unreadable) => unreadable.values[place].clone(),
    };
    places.map(value).collect()
}
