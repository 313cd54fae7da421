//! Which lines a `FOR EACH` equation binds into one transaction, as it does the legs of a double entry.
//!
//! For each equation the lines are sorted by its columns, and those that agree are joined in a union-find, which also
//! links the groups of different equations. A last sort moves every line up to the first line of its group.

use super::{
    groups::{GROUP_MAX, Groups, Size},
    scratch::{DisjointSets, Items, Run, Sorter, Spool},
    source::{Line, Source},
};
use crate::reader::place;
use anyhow::{Context, Result, bail, ensure};
use std::path::Path;
use troth_database::Rehearsal;
use troth_model::{Balance, Comparison, RuleKind, Table, Value};
use troth_terminal::show;

const HOW_TO_SPLIT: &str = "split them into parts that each satisfy the rule, and import each from a file of its own";

pub fn equations(table: &Table) -> impl Iterator<Item = &Balance> {
    table.rules.iter().filter_map(|rule| match &rule.kind {
        RuleKind::Balance(balance) if balance.claim.comparison == Comparison::Equal => Some(balance),
        _ => None,
    })
}

/// Returns the lines group by group. It fails if a group cannot be stored whole.
pub fn gather(table: &Table, source: &Source, lines: Run<Line>, dir: &Path) -> Result<Run<Line>> {
    if equations(table).next().is_none() {
        return Ok(lines);
    }
    if let Some(error) = &source.unreadable_rest {
        bail!("any group may have more lines, so this cannot be skipped: {error:#}");
    }
    let mut sets = DisjointSets::new(dir, source.last_line)?;
    equations(table).try_for_each(|rule| join_groups(rule, lines.items(), &mut sets, dir))?;
    let mut sorter = Sorter::new(dir)?;
    for line in lines.items() {
        let line = line?;
        sorter.push(Line { group: sets.least(line.number)?, ..line })?;
    }

    let mut sorted = sorter.finish()?;
    let mut spool = Spool::new(dir)?;
    let mut size = Size::default();
    while let Some(line) = sorted.read()? {
        if line.number == line.group {
            size = Size::default();
        }
        size = size + line.size();
        limit_size(size, line.group)?;
        spool.push(&line)?;
    }
    Ok(spool.end_run()?)
}

/// Refuses the group of this `line` if it is too large for a transaction.
pub fn limit_size(size: Size, line: u64) -> Result<()> {
    ensure!(
        size.fits(GROUP_MAX),
        "the table's rules bind line {line} to more lines than fit in one transaction, which holds {} and {} KiB; \
         {HOW_TO_SPLIT}",
        show::count(GROUP_MAX.rows as u64, "line"),
        GROUP_MAX.bytes >> 10
    );
    Ok(())
}

/// Refuses a group that the servers would reject for its work, as a table with many indexes or columns can have.
pub fn limit_work(mut groups: Groups, rehearsal: &Rehearsal) -> Result<()> {
    while let Some(group) = groups.read()? {
        let group = group.readable;
        ensure!(
            group.rows.len() < 2 || !rehearsal.is_too_much_work(&group.rows)?,
            "the table's rules bind line {} into a group of {}, which take more work than one transaction may do; \
             {HOW_TO_SPLIT}",
            group.lines[0],
            show::count(group.rows.len() as u64, "line")
        );
    }
    Ok(())
}

fn join_groups(rule: &Balance, mut lines: Items<Line>, sets: &mut DisjointSets, dir: &Path) -> Result<()> {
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

/// The line's values in the columns that the rule groups by, unless one of them cannot be read.
fn key(rule: &Balance, line: &Line) -> Option<Vec<Value>> {
    let value = |&column| match &line.row {
        Ok(row) => Some(row[place(column)].clone()),
        Err(unreadable) => unreadable.values[place(column)].clone(),
    };
    rule.group_by.iter().map(value).collect()
}
