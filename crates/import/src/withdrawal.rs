//! Withdraws the rows that a statement lacks, on the user's word. They are deleted, or reversed if the table forbids that.
//!
//! The withdrawals and the new lines of a day go in one guarded transaction, so a kill leaves no correction half made, and
//! nothing needs to be remembered: the next run compares again.

use super::{
    groups::Size,
    overlap::{State, Stored},
    period::Period,
    progress::Fate,
    scratch::{Run, Spool},
    sender::Sender,
    snapshot::{RowVersion, Snapshot, holding_any, values_in},
    source::Line,
};
use crate::reader::{IdFormula, column_at, place};
use anyhow::{Context, Result, bail};
use itertools::Itertools;
use std::{collections::HashMap, path::Path};
use troth_model::{Cell, ColumnId, Condition, RuleKind, Statement, Table, TableId, Timestamp, Value};

/// A transaction ends with the day on which it has reached half of this, or else when it is full.
const CHANGES_MAX: Size = Size { rows: 400, bytes: 200 << 10 };
/// The corrected line of a closed period is sought among so many equal ones, and under so many days.
const OCCURRENCES_MAX: u64 = 16;
const DAYS_MAX: usize = 400;

/// How a table's entries are reversed.
pub struct Reversals<'a> {
    formula: &'a IdFormula,
    /// The columns in which a reversal names its entry, each with the entry's own. The first is not in the mapping.
    link: Vec<(ColumnId, ColumnId)>,
}

impl<'a> Reversals<'a> {
    /// `None` if rows are simply deleted. A link is a foreign key to the table itself, with a column such as `reverses`.
    pub fn of(id: TableId, &Period { table, source, .. }: &Period<'a>) -> Option<Self> {
        let names_entry = |&(column, parent): &(ColumnId, ColumnId)| {
            let name = table.columns[column.index()].name.to_lowercase();
            table.primary_key.contains(&parent)
                && !source.filled_places.contains(&place(column))
                && ["revers", "cancel", "void", "correct", "storn"].iter().any(|word| name.contains(word))
        };
        let link = table.rules.iter().find_map(|rule| match &rule.kind {
            RuleKind::References { columns, parent, parent_columns } if *parent == id => {
                let link = columns.iter().copied().zip(parent_columns.iter().copied());
                Some(link.sorted_by_key(|pair| !names_entry(pair)).collect_vec()).filter(|link| names_entry(&link[0]))
            }
            _ => None,
        });
        let is_closed = link.is_some() || table.rules.iter().any(|rule| matches!(rule.kind, RuleKind::NoDelete));
        let formula = source.by_values().filter(|_| is_closed && !source.money_places.is_empty())?;
        Some(Self { formula, link: link.unwrap_or_default() })
    }

    /// Marks the `rows` that have been reversed, and adds the corrections that could not be stored under their own dates.
    pub async fn apply(
        &self,
        snapshot: Snapshot<'_>,
        period: &Period<'_>,
        rows: Run<Stored>,
        dir: &Path,
    ) -> Result<Run<Stored>> {
        let (id, link) =
            (self.formula.place, self.link.first().map(|&(column, parent)| (place(column), place(parent))));
        // With no link, a reversal has its entry's date, and is known by its id alone.
        let sought = link.map_or(period.whole(), |(link, _)| Condition::Not(Condition::IsNull(column_at(link)).into()));
        let mut reversals = HashMap::new();
        let visit = |version: RowVersion| {
            reversals
                .extend(version.until.is_none().then(|| (version.row[link.map_or(id, |it| it.0)].clone(), version)));
            Ok(())
        };
        snapshot.for_each_version(period.among(sought), visit).await?;
        let redated = self.redated(snapshot, period, reversals.values().filter(|_| link.is_some())).await?;
        let mut marked = Spool::new(dir)?;
        let is_entry = |stored: &Stored| link.is_none_or(|(link, _)| stored.latest()[link] == Value::Null);
        for stored in rows.items().filter_ok(is_entry).chain(redated.into_iter().map(Ok)) {
            let mut stored = stored?;
            let own_id = self.formula.reversal_id(stored.latest());
            match reversals.get(link.map_or(&own_id, |(_, parent)| &stored.latest()[parent])) {
                Some(reversal) if reversal.row[id] == own_id => {
                    (stored.state, stored.version.until) = (State::Gone, Some(reversal.since));
                }
                Some(_) => stored.state = State::Cancelled,
                None => {}
            }
            marked.push(&stored)?;
        }
        Ok(marked.end_run()?)
    }

    /// Such a correction has the time of a reversal, and the id that was made with its line's own time.
    async fn redated(
        &self,
        snapshot: Snapshot<'_>,
        period: &Period<'_>,
        reversals: impl Iterator<Item = &RowVersion>,
    ) -> Result<Vec<Stored>> {
        let Some((time, days)) = period.source.time_place.zip(period.days.clone()) else { return Ok(Vec::new()) };
        let later = reversals.map(|it| it.row[time].clone()).filter(|at| Some(at) > period.times.first()).unique();
        let midnights = days.take(DAYS_MAX).filter_map(|day| period.start_of(day));
        let (times, mut found) = (midnights.chain(period.times.iter().cloned()).unique().collect_vec(), Vec::new());
        for chunk in &later.chunks(256) {
            let visit = |mut version: RowVersion| {
                let booked = version.row.clone();
                let is_own = times.iter().filter(|&own| *own < booked[time] && version.until.is_none()).any(|own| {
                    version.row[time] = own.clone();
                    let series = self.formula.present_series(&[], &version.row);
                    (0..OCCURRENCES_MAX).any(|n| self.formula.nth(&series, n) == booked[self.formula.place])
                });
                found.extend(is_own.then_some(Stored { state: State::Became(booked), version }));
                Ok(())
            };
            snapshot.for_each_version(period.among(Condition::among(column_at(time), chunk.collect())), visit).await?;
        }
        Ok(found)
    }

    fn reversal(&self, period: &Period, entry: &[Value]) -> Vec<Value> {
        let mut row = entry.to_vec();
        for (n, column) in period.table.declared().iter().enumerate().filter(|(_, it)| it.has_generated_default()) {
            if !period.source.filled_places.contains(&n) {
                row[n] = column.default.clone();
            }
        }
        for &n in &period.source.money_places {
            row[n] = entry[n].cell().int().map_or(Value::Null, |amount| amount.saturating_neg().into());
        }
        self.link.iter().for_each(|&(column, parent)| row[place(column)] = entry[place(parent)].clone());
        row[self.formula.place] = self.formula.reversal_id(entry);
        row
    }
}

/// Withdraws the `missing` rows, and adds the `lines` of their days with them, or all if they are few.
/// Returns how many rows it withdrew and added. It ends early if the sender is overtaken.
pub async fn replace(
    sender: &Sender<'_>,
    period: &Period<'_>,
    missing: &[Stored],
    lines: &Run<Line>,
) -> Result<[u64; 2]> {
    let Period { table, source, .. } = *period;
    let reversals = Reversals::of(sender.table, period);
    let last_day = missing.iter().map(|stored| source.day_of(table, &stored.version.row)).max().flatten();
    let mut changes = Vec::new();
    for (count, line) in lines.items().enumerate() {
        let row = line?.row.ok().context("a line cannot be read")?;
        let day = source.day_of(table, &row);
        changes.extend((day <= last_day || count < CHANGES_MAX.rows / 4).then_some((day, row, None)));
    }
    changes.extend(
        missing.iter().map(|it| (source.day_of(table, &it.version.row), it.version.row.clone(), Some(it.latest()))),
    );
    changes.sort_by_key(|(day, ..)| *day);
    let (mut changes, mut done) = (changes.into_iter().peekable(), [0; 2]);
    while let Some(first) = changes.next() {
        let (mut size, mut chunk) = (Size::of(&first.1), vec![first]);
        while let Some(next) = changes.next_if(|(day, row, _)| {
            (size + Size::of(row)).fits(CHANGES_MAX)
                && ((size + size).fits(CHANGES_MAX) || *day == chunk[chunk.len() - 1].0)
        }) {
            size = size + Size::of(&next.1);
            chunk.push(next);
        }
        // The totals of a closed period never change, so its corrections are booked today.
        let now = sender.light_client.time().await?;
        let today =
            source.time_place.and_then(|n| Some((n, table.declared()[n].kind.fit(i128::from(now.0 / 1000).into())?)));
        let today = today.filter(|_| reversals.as_ref().is_some_and(|it| !it.link.is_empty()));
        let today =
            today.filter(|_| chunk.iter().any(|(_, row, present)| present.is_some() && is_closed(table, row, now)));
        let (mut statements, mut rows) = (Vec::new(), Vec::new());
        for (_, own, present) in &chunk {
            let mut row = match (present, &reversals) {
                (None, _) => own.clone(),
                (Some(entry), Some(reversals)) => reversals.reversal(period, entry),
                (Some(row), None) => {
                    let condition = holding_any(&table.primary_key, [values_in(&table.primary_key, row)]);
                    statements.push(Statement::Delete { table: sender.table, condition });
                    continue;
                }
            };
            today
                .iter()
                .filter(|(n, today)| own[*n] < *today && is_closed(table, own, now))
                .for_each(|(n, today)| row[*n] = today.clone());
            rows.push(row);
        }
        statements.extend((!rows.is_empty()).then_some(Statement::Insert { table: sender.table, rows }));
        let withdrawn = chunk.iter().filter(|(.., present)| present.is_some()).count() as u64;
        match sender.send(&[sender.sign_guarded(statements).await?], false).await? {
            (_, Some(reason)) => bail!("{reason}; run this again then to go on"),
            _ if sender.is_overtaken.get() => break,
            (fates, _) => match &fates[0] {
                Fate::Committed(_) => done = [done[0] + withdrawn, done[1] + chunk.len() as u64 - withdrawn],
                Fate::Rejected(_, why) => bail!("the servers rejected a correction, and no part of it was made: {why}"),
                Fate::Expired => bail!("a correction has expired; run this again to go on"),
            },
        }
    }
    Ok(done)
}

/// Whether a `CHECK` that reads the clock refuses the row.
fn is_closed(table: &Table, row: &[Value], now: Timestamp) -> bool {
    let mut cells = Vec::from_iter([Cell::Null; ColumnId::HIDDEN].into_iter().chain(row.iter().map(Value::cell)));
    cells.resize(ColumnId::NOW.index(), Cell::Null);
    cells.push(Cell::Int(now.int()));
    let refuses = |check: &Condition| check.mentions(ColumnId::NOW) && check.truth(&cells) == Some(false);
    table.rules.iter().any(|rule| matches!(&rule.kind, RuleKind::Check(check) if refuses(check)))
}
