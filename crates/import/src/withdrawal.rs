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
use crate::reader::{self, IdFormula, SPARE_OCCURRENCES, column_at, meaning::Fingerprint, place};
use anyhow::{Context, Result, bail};
use itertools::Itertools;
use std::{
    collections::{HashMap, HashSet},
    path::Path,
};
use troth_model::{Cell, ColumnId, Condition, RuleKind, Statement, Table, TableId, Timestamp, Value};

/// A transaction ends with the day on which it has reached half of this, or else when it is full.
const CHANGES_MAX: Size = Size { rows: 400, bytes: 200 << 10 };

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
        let formula = source.by_values().filter(|_| is_closed && source.amount_place.is_some())?;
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
        let redated = self.redated(snapshot, period, reversals.values().filter(|_| link.is_some()), &rows).await?;
        let mut marked = Spool::new(dir)?;
        let unlinked = reversals.values().filter(|_| link.is_none()).map(|it| self.formula.reversal_id(&it.row));
        let unlinked = HashSet::<_>::from_iter(unlinked);
        let is_entry = |stored: &Stored| match link {
            Some((link, _)) => stored.latest()[link] == Value::Null,
            None => !unlinked.contains(&stored.latest()[id]),
        };
        let (mut reversed, found) = (Vec::new(), HashSet::from_iter(redated.iter().map(|it| it.key(period.table))));
        for stored in rows.items().filter_ok(is_entry).chain(redated.into_iter().map(Ok)) {
            let mut stored = stored?;
            let own_id = self.formula.reversal_id(stored.latest());
            let reversal = reversals.get(link.map_or(&own_id, |(_, parent)| &stored.latest()[parent]));
            reversed.extend(reversal.map(|reversal| (stored.version.row.clone(), reversal)));
            match reversal {
                Some(reversal) if reversal.row[id] == own_id => {
                    (stored.state, stored.version.until) = (State::Gone, Some(reversal.since));
                }
                Some(_) => stored.state = State::Cancelled,
                None => {}
            }
            marked.push(&stored)?;
        }
        for stored in self.reentered(snapshot, period, &reversed, &found).await? {
            if link.is_some_and(|(_, parent)| !reversals.contains_key(&stored.latest()[parent])) {
                marked.push(&stored)?;
            }
        }
        Ok(marked.end_run()?)
    }

    /// The rows that staff or another mapping may have entered in place of the `reversed` entries, on the later days of their
    /// reversals. Each is given its entry's time. It leaves out the corrections that were `found` by their ids.
    async fn reentered(
        &self,
        snapshot: Snapshot<'_>,
        period: &Period<'_>,
        reversed: &[(Vec<Value>, &RowVersion)],
        found: &HashSet<Fingerprint>,
    ) -> Result<Vec<Stored>> {
        let Period { table, source, .. } = *period;
        let Some((time, &(link, _))) = source.time_place.zip(self.link.first()) else { return Ok(Vec::new()) };
        let later = reversed.iter().filter_map(|(entry, reversal)| {
            let day = source.day_of(table, &reversal.row).filter(|&day| Some(day) > source.day_of(table, entry))?;
            Some((day, (entry, reversal.since)))
        });
        let mut rows = Vec::new();
        for (day, entries) in later.into_group_map() {
            let entries =
                Vec::from_iter(entries.into_iter().unique_by(|(it, since)| (source.day_of(table, it), *since)));
            let visit = |version: RowVersion| {
                let present = Stored { state: State::Present, version };
                let (is_found, version) = (found.contains(&present.key(table)), present.version);
                if version.until.is_none() && !is_found && !self.formula.has_made(&version.row) {
                    // An import's correction is written with its reversal, and belongs to no other.
                    let is_paired = entries.iter().any(|(_, since)| *since == version.since);
                    let may_be_replaced = |since: i128| since == version.since || !is_paired && since < version.since;
                    rows.extend(entries.iter().filter(|(_, since)| may_be_replaced(*since)).map(|(entry, _)| {
                        let mut redated = version.clone();
                        redated.row[time] = entry[time].clone();
                        Stored { state: State::Became(version.clone()), version: redated }
                    }));
                }
                Ok(())
            };
            let sought = Condition::And(vec![period.during(&(day..=day)), Condition::IsNull(link)]);
            snapshot.for_each_version(period.among(sought), visit).await?;
        }
        Ok(rows)
    }

    /// Such a correction was written together with a reversal. It has its line's time of day, and the id that was made
    /// with its line's own date. `stored` are the rows of the period.
    async fn redated(
        &self,
        snapshot: Snapshot<'_>,
        period: &Period<'_>,
        reversals: impl Iterator<Item = &RowVersion>,
        stored: &Run<Stored>,
    ) -> Result<Vec<Stored>> {
        let Period { table, source, .. } = *period;
        let Some((time, days)) = source.time_place.zip(period.days.clone()) else { return Ok(Vec::new()) };
        let later = reversals.filter(|it| source.day_of(table, &it.row) > Some(*days.start()));
        let mut candidates = Vec::new();
        for chunk in &later.map(|it| Value::Int(it.since as i64)).unique().chunks(256) {
            let visit = |version: RowVersion| {
                let is_reversal = version.row[place(self.link[0].0)] != Value::Null;
                candidates.extend((version.until.is_none() && !is_reversal).then_some(version));
                Ok(())
            };
            snapshot.for_each_version(period.among(Condition::among(ColumnId::SINCE, chunk.collect())), visit).await?;
        }
        let contents = |row: &[Value]| self.formula.present_series(&[], row).contents;
        let mut equal_rows = HashMap::<_, usize>::new();
        for row in stored.items().take_while(|_| !candidates.is_empty()) {
            *equal_rows.entry(contents(&row?.version.row)).or_default() += 1;
        }
        let midnights = Vec::from_iter(days.filter_map(|day| period.start_of(day)?.cell().int()));
        let mut found = Vec::new();
        // The candidates of a set differ only in their ids and the days on which they were booked.
        let clock = |row: &[Value]| period.time_of_day(row).unwrap_or(0);
        let at = |row: &[Value], midnight: i64| {
            let mut row = row.to_vec();
            row[time] = Value::Int(midnight + clock(&row));
            row
        };
        for set in candidates.into_iter().into_group_map_by(|it| contents(&at(&it.row, 0))).into_values() {
            let (first, count) = (set[0].row.clone(), set.len());
            let mut by_id =
                HashMap::<_, _>::from_iter(set.into_iter().map(|it| (it.row[self.formula.place].clone(), it)));
            for row in midnights.iter().map(|&midnight| at(&first, midnight)) {
                let series = self.formula.present_series(&[], &row);
                let occurrences = count + equal_rows.get(&series.contents).unwrap_or(&0) + SPARE_OCCURRENCES;
                for mut version in (0..occurrences as u64).filter_map(|n| by_id.remove(&self.formula.nth(&series, n))) {
                    let booked = version.clone();
                    version.row[time] = row[time].clone();
                    found.extend((version != booked).then_some(Stored { state: State::Became(booked), version }));
                }
                if by_id.is_empty() {
                    break;
                }
            }
        }
        Ok(found)
    }

    fn reversal(&self, period: &Period, negated: &[usize], entry: &[Value]) -> Vec<Value> {
        let mut row = entry.to_vec();
        for (n, column) in period.table.declared().iter().enumerate().filter(|(_, it)| it.has_generated_default()) {
            if !period.source.filled_places.contains(&n) {
                row[n] = column.default.clone();
            }
        }
        for &n in negated {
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
    let negated = reversals.as_ref().map_or(Ok(Vec::new()), |_| negated_places(period))?;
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
    // A day that is too large for one transaction is mixed evenly, since a closed period's lines need a reversal beside them.
    let counts = changes.iter().counts_by(|(day, _, present)| (*day, present.is_some()));
    let mut seen = HashMap::<_, usize>::new();
    let changes = changes.into_iter().map(|change| {
        let kind = (change.0, change.2.is_some());
        let rank = *seen.entry(kind).and_modify(|count| *count += 1).or_insert(1);
        ((change.0, (rank << 20) / counts[&kind]), change)
    });
    let changes = changes.sorted_by_key(|(order, _)| *order).map(|(_, change)| change);
    let (mut changes, mut done) = (changes.peekable(), [0; 2]);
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
                (Some(entry), Some(reversals)) => reversals.reversal(period, &negated, entry),
                (Some(row), None) => {
                    let condition = holding_any(&table.primary_key, [values_in(&table.primary_key, row)]);
                    statements.push(Statement::Delete { table: sender.table, condition });
                    continue;
                }
            };
            if let Some((n, today)) =
                today.as_ref().filter(|(n, today)| row[*n] < *today && is_closed(table, &row, now))
            {
                row[*n] = match present {
                    Some(_) => today.clone(),
                    None => redate(period, (*n, today), &row, now),
                };
            }
            rows.push(row);
        }
        statements.extend((!rows.is_empty()).then_some(Statement::Insert { table: sender.table, rows }));
        let withdrawn = chunk.iter().filter(|(.., present)| present.is_some()).count() as u64;
        // A killed run or another home may make this very correction, whose rows need not have any of the file's times.
        let reversal = reversals.as_ref().zip(chunk.iter().find_map(|(.., present)| *present)).map(|(it, entry)| {
            period.among(Condition::equal(column_at(it.formula.place), it.formula.reversal_id(entry)))
        });
        match sender.send(&[sender.sign_guarded(statements, reversal).await?], false).await? {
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

/// Those of the columns that a reversal negates. No type tells a fee from an exchange rate.
fn negated_places(&Period { table, source, .. }: &Period) -> Result<Vec<usize>> {
    let place_of = |name: &String| {
        let number = table.visible_columns().find(|(_, column)| column.name == *name && column.kind.is_number());
        number.map(|(id, _)| place(id)).with_context(|| format!("--negate names {name}, which is no column of numbers"))
    };
    match (&source.options.negate[..], &source.number_places[..]) {
        ([], [_]) => Ok(source.number_places.clone()),
        ([], places) => bail!(
            "nothing was withdrawn, since the mapping fills several numbers: {}. Give --negate for each that a reversal \
             must negate, such as an amount or a fee but not a rate, or put a line such as negate = [{:?}] at the top of \
             the mapping",
            places.iter().map(|&n| &table.declared()[n].name).join(", "),
            table.declared()[source.amount_place.unwrap_or_default()].name
        ),
        (names, _) => names.iter().unique().map(place_of).collect(),
    }
}

/// The line's time of day on this day, or on the day before if the table takes no time in the future.
fn redate(period: &Period, (place, today): (usize, &Value), line: &[Value], now: Timestamp) -> Value {
    let day = reader::day_of(today, &period.table.declared()[place].kind, &period.source.options);
    let days = day.into_iter().flat_map(|day| [day, day - 1]);
    let mut times =
        days.filter_map(|day| Some(Value::Int(period.start_of(day)?.cell().int()? + period.time_of_day(line)?)));
    let mut row = line.to_vec();
    let is_open = |time: &Value| {
        row[place] = time.clone();
        !is_closed(period.table, &row, now)
    };
    // If neither will do, the servers reject the line under its own date, and say why.
    times.find(is_open).unwrap_or_else(|| line[place].clone())
}

/// Whether a `CHECK` that reads the clock refuses the row.
fn is_closed(table: &Table, row: &[Value], now: Timestamp) -> bool {
    let mut cells = Vec::from_iter([Cell::Null; ColumnId::HIDDEN].into_iter().chain(row.iter().map(Value::cell)));
    cells.resize(ColumnId::NOW.index(), Cell::Null);
    cells.push(Cell::Int(now.int()));
    let refuses = |check: &Condition| check.mentions(ColumnId::NOW) && check.truth(&cells) == Some(false);
    table.rules.iter().any(|rule| matches!(&rule.kind, RuleKind::Check(check) if refuses(check)))
}
