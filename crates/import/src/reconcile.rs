//! Compares a file with the rows of its [`Period`], exactly: each line is kept or added, and each row kept or missing.
//!
//! A line with a key is the row with that key. Lines with none are counted against the account's equal rows. A row is the
//! account's if its id can be made again from its own values and the mapping's label. That needs no table of accounts, and
//! holds from any home and for the rows of every release. Where a file's key may be empty, the rows with none stand in.

use super::{
    keys::Keys,
    overlap::{self, State, Stored},
    period::Period,
    repeats,
    scratch::{Run, Sorter, Spool},
    snapshot::{RowVersion, Snapshot, values_in},
    source::Line,
};
use crate::reader::{
    self, column_at,
    meaning::{self, Fingerprint, fingerprint},
};
use anyhow::Result;
use itertools::Itertools;
use std::{
    collections::{BTreeMap, HashMap, HashSet},
    io,
    path::Path,
};
use troth_model::Value;

/// Fewer different lines than this are ordinary equal gifts, as where two exports split a day.
const COPIES_MIN: u64 = 3;

/// What is known beyond the file and the table. Its numbers are versions.
#[derive(Clone, Copy)]
pub struct Terms {
    /// The last before this import began. Later rows may be its own work.
    pub baseline: i128,
    /// The file has none of the rows of the baseline up to this day, since it goes on where they end.
    pub continues: Option<i64>,
    /// Rows from before this are the account's, whatever their ids.
    pub adopts_before: i128,
    /// Whether a line is the equal row that has another key.
    pub takes_equal_rows: bool,
    /// Whether a line with the key or reference 7 is the row with 007. It is `None` until the user has said.
    pub ignores_zeros: Option<bool>,
    /// Whether a line may be an equal row under any other reference. Otherwise its own reference is believed.
    pub doubts_references: bool,
}

/// How the file and the baseline compare on one day.
#[derive(Default)]
pub struct Day {
    pub has_rows: bool,
    /// The first line with no key that was taken for a row and has no time of day, so that it could be a further one.
    pub first_unsure: Option<u64>,
    /// The first line with no key that is added.
    pub first_added: Option<u64>,
    /// How many different lines with references equal rows under others, and whether any line does not.
    pub copies: u64,
    pub has_original: bool,
}

#[derive(Default)]
pub struct Findings {
    pub kept: u64,
    pub added: u64,
    pub missing: Vec<Stored>,
    /// The added lines that equal rows under other ids or keys, by their numbers.
    pub equals: BTreeMap<u64, Stored>,
    /// An added line that equals a row whose key or reference differs from its own only in zeros.
    pub but_for_zeros: Option<(u64, Stored)>,
    /// How many added lines equal rows under other references, and were believed to be further ones.
    pub believed: u64,
    pub days: BTreeMap<Option<i64>, Day>,
    pub has_keyless_line: bool,
    /// When the account's first row here was written, and the first that is not the account's.
    pub oldest_own: Option<i128>,
    pub oldest_other: Option<i128>,
    /// The last write to a missing row, or to one that an added line would bring back.
    pub last_change: i128,
}

impl Findings {
    /// Whether whole days of the file are stored under other references, as after a change of label.
    pub fn has_copied_days(&self) -> bool {
        self.days.values().filter(|day| !day.has_original).map(|day| day.copies).sum::<u64>() >= COPIES_MIN
    }
}

struct Reconciler<'a> {
    period: &'a Period<'a>,
    terms: Terms,
    keys: Keys<'a>,
    findings: Findings,
    /// The primary keys of the rows that stand for lines.
    claimed: HashSet<Fingerprint>,
}

/// Also returns the lines that are left to send, in their order.
pub async fn reconcile(
    snapshot: Snapshot<'_>,
    period: &Period<'_>,
    rows: &Run<Stored>,
    terms: Terms,
    dir: &Path,
) -> Result<(Run<Line>, Findings)> {
    let Period { table, source, .. } = *period;
    let key = repeats::lookup_key(table, &source.filled_places).unwrap_or(&table.primary_key);
    let keys = Keys::new(source, key, terms.ignores_zeros);
    let mut this = Reconciler { period, terms, keys, findings: Findings::default(), claimed: HashSet::new() };
    // Only one of a line and its row may have the reference, so that is not among the values that they must share.
    let is_reference = |&place: &usize| {
        source.formula.is_none() && key.contains(&column_at(place)) && table.declared()[place].nullable
    };
    let places = Vec::from_iter(source.compared_places.iter().copied().filter(|place| !is_reference(place)));
    let mut rest = Sorter::new(dir)?;
    for line in source.lines.items().filter_ok(|line| line.row.is_err()) {
        rest.push((line?, false))?;
    }
    overlap::for_each_set(table, &places, (rows, &source.lines), dir, |rows, lines| this.pair(rows, lines, &mut rest))?;
    this.findings.but_for_zeros = this.keys.but_for_zeros.take();
    let updated = this.find_updated(snapshot).await?;

    let (mut lines, mut added) = (Spool::new(dir)?, HashSet::new());
    let misread = this.misread_ids()?;
    for item in rest.finish()?.filter_ok(|(line, _)| !updated.contains(&line.number)) {
        let (mut line, is_new) = item?;
        if is_new && this.keys.has_key(line.sound()) {
            this.keys.settle(&mut line);
        } else if is_new {
            this.day(line.sound()).first_added.get_or_insert(line.number);
            added.extend(misread.get(&line.number).cloned());
        }
        this.findings.added += u64::from(line.row.is_ok());
        lines.push(&line)?;
    }
    if let Some(formula) = source.by_values() {
        let found = snapshot.versions_of(&[column_at(formula.place)], added.into_iter().map(|id| vec![id])).await?;
        let present = found.into_values().flatten().filter(|version| version.until.is_none());
        this.findings.missing.extend(present.map(|version| Stored { state: State::Present, version }));
    }
    let missing = std::mem::take(&mut this.findings.missing).into_iter().filter(|stored| this.claim(stored));
    this.findings.missing =
        missing.sorted_by_key(|it| (source.day_of(table, &it.version.row), it.version.since)).collect();
    let changes = this.findings.missing.iter().map(|Stored { version, .. }| version.until.unwrap_or(version.since));
    this.findings.last_change = changes.fold(this.findings.last_change, i128::max);
    Ok((lines.end_run()?, this.findings))
}

impl Reconciler<'_> {
    /// Takes rows and lines with equal values. The lines that are not kept go to the `rest`, each with whether it is new.
    fn pair(&mut self, rows: Vec<Stored>, lines: Vec<Line>, rest: &mut Sorter<(Line, bool)>) -> io::Result<()> {
        let formula = self.period.source.by_values();
        let mut ids = HashSet::<_>::from_iter(
            formula.iter().flat_map(|it| rows.iter().map(|row| row.version.row[it.place].clone())),
        );
        let last_end = rows.iter().filter(|stored| stored.state == State::Gone).filter_map(|it| it.version.until).max();
        let (count, has_references) = (lines.len(), formula.is_none() && self.period.source.formula.is_some());
        let day = lines.first().map(|line| self.period.source.day_of(self.period.table, line.sound()));
        let (own, others) = self.sort_rows(rows, count);
        let (keyed, mut keyless): (Vec<_>, Vec<_>) =
            lines.into_iter().partition(|line| self.keys.has_key(line.sound()));
        let (pairs, others) = self.keys.pair(keyed, others);
        let mut new = Vec::new();
        for (line, stored) in pairs {
            match stored {
                Some(stored) => self.keep_keyed(line, &stored, rest)?,
                None => new.push(line),
            }
        }

        if let Some(day) = day.filter(|_| has_references) {
            let day = self.findings.days.entry(day).or_default();
            let is_copy = new.len() == count && others.len() >= count;
            day.copies += u64::from(is_copy);
            day.has_original |= !is_copy;
        }

        self.findings.has_keyless_line |= !keyless.is_empty();
        keyless.sort_by_key(|line| formula.is_some_and(|formula| !ids.contains(&line.sound()[formula.place])));
        let (mut keyless, mut spare) = (keyless.into_iter().peekable(), Vec::new());
        for stored in own {
            match keyless.next_if(|_| self.claim(&stored)) {
                Some(line) => self.keep(&line, &stored),
                None => spare.push(stored),
            }
        }
        new.extend(keyless);
        if !new.is_empty() {
            self.findings.last_change = self.findings.last_change.max(last_end.unwrap_or(0));
        }
        let is_missing =
            |stored: &&Stored| stored.state != State::Cancelled && self.period.contains(&stored.version.row);
        self.findings.missing.extend(spare.iter().filter(is_missing).cloned());

        let own_ids = HashSet::<_>::from_iter(
            formula.iter().flat_map(|it| new.iter().map(|line| line.sound()[it.place].clone())),
        );
        let mut equals =
            others.into_iter().chain(spare).rev().into_group_map_by(|it| self.key_meaning(&it.version.row));
        let mut occurrences = 0..;
        for mut line in new {
            // A line with a key may be a row with none, or with 007 for its 7. One with no key may be any.
            let [own, none] = [self.key_meaning(line.sound()), None];
            let kind = [own, none].into_iter().find(|kind| equals.contains_key(kind));
            let kind = kind.or(equals.keys().next().copied().filter(|_| own.is_none()));
            let equal = kind.and_then(|kind| equals.get_mut(&kind)?.pop());
            kind.filter(|kind| equals[kind].is_empty()).map(|kind| equals.remove(&kind));
            match equal {
                Some(stored) if self.terms.takes_equal_rows && self.claim(&stored) => {
                    self.findings.kept += 1;
                    continue;
                }
                Some(stored) if own.is_some() && kind == Some(own) => {
                    // A spreadsheet never makes 01 of 001.
                    if self.keys.is_bare(line.sound()) || self.keys.is_bare(&stored.version.row) {
                        self.keys.but_for_zeros.get_or_insert((line.number, stored));
                    }
                }
                Some(_) if has_references && !self.terms.doubts_references => self.findings.believed += 1,
                equal => self.findings.equals.extend(equal.map(|stored| (line.number, stored))),
            }
            if let (Some(formula), Ok(row)) = (formula, &mut line.row)
                && !ids.insert(row[formula.place].clone())
            {
                let series = formula.present_series(&[], row);
                let mut all = occurrences.by_ref().map(|n| formula.nth(&series, n));
                row[formula.place] =
                    all.find(|id| !own_ids.contains(id) && ids.insert(id.clone())).expect("the ids do not end");
            }
            rest.push((line, true))?;
        }
        Ok(())
    }

    /// Returns the rows that the table still holds: the account's, and the others.
    fn sort_rows(&mut self, rows: Vec<Stored>, lines: usize) -> (Vec<Stored>, Vec<Stored>) {
        let Period { table, source, .. } = *self.period;
        let all = Vec::from_iter(rows.iter().map(|stored| &stored.version.row[..]));
        let ids = source.by_values().map(|formula| (formula.place, formula.own_ids(&all, lines)));
        let (mut own, mut others) = (Vec::new(), Vec::new());
        for stored in rows {
            let RowVersion { row, since, .. } = &stored.version;
            let is_own = ids.as_ref().map_or_else(|| !self.keys.has_key(row), |(id, ids)| ids.contains(&row[*id]));
            let is_there = stored.state != State::Gone && (is_own || self.period.has_constants(row));
            let oldest = if is_own { &mut self.findings.oldest_own } else { &mut self.findings.oldest_other };
            *oldest = oldest.iter().chain((is_own || is_there).then_some(since)).min().copied();
            let is_old = *since <= self.terms.baseline;
            if !is_there
                || is_old
                    && self.terms.continues.is_some_and(|last| source.day_of(table, row) <= Some(last))
                    && !self.keys.has_key(row)
            {
                continue;
            }
            if is_own || *since < self.terms.adopts_before {
                self.day(row).has_rows |= is_old;
                own.push(stored);
            } else {
                others.push(stored);
            }
        }
        (own, others)
    }

    fn keep(&mut self, line: &Line, stored: &Stored) {
        self.findings.kept += 1;
        let has_clock = self.period.time_of_day(line.sound()).is_some_and(|time| time != 0);
        if !has_clock && stored.version.since <= self.terms.baseline {
            let first = &mut self.day(line.sound()).first_unsure;
            *first = first.iter().chain([&line.number]).min().copied();
        }
    }

    /// If the row has since been updated, the line goes on under its present key, and is rejected unless they agree.
    fn keep_keyed(&mut self, mut line: Line, stored: &Stored, rest: &mut Sorter<(Line, bool)>) -> io::Result<()> {
        self.claim(stored);
        self.day(line.sound()).has_rows |= stored.version.since <= self.terms.baseline;
        let State::Became(present) = &stored.state else {
            self.findings.kept += 1;
            return Ok(());
        };
        self.keys.give(&mut line, &self.keys.key_of(present));
        rest.push((line, false))
    }

    /// The lines that equal rows of the account only since staff have updated those.
    async fn find_updated(&mut self, snapshot: Snapshot<'_>) -> Result<HashSet<u64>> {
        let Some(formula) = self.period.source.by_values() else { return Ok(HashSet::new()) };
        let id = |stored: &Stored| vec![stored.latest()[formula.place].clone()];
        let histories =
            snapshot.versions_of(&[column_at(formula.place)], self.findings.equals.values().map(id)).await?;
        let mut equals = std::mem::take(&mut self.findings.equals);
        let is_own = |version: &RowVersion| version.until.is_some() && !formula.own_ids(&[&version.row], 64).is_empty();
        let own = equals.extract_if(.., |_, stored| histories.get(&id(stored)).into_iter().flatten().any(is_own));
        let updated = HashSet::from_iter(own.filter(|(_, stored)| self.claim(stored)).map(|(line, _)| line));
        self.findings.kept += updated.len() as u64;
        self.findings.equals = equals;
        Ok(updated)
    }

    /// The ids that lines got outside the period, if an earlier import read them in UTC or without their merged cells.
    fn misread_ids(&self) -> io::Result<HashMap<u64, Value>> {
        let id = |line: Line| {
            let (formula, row) =
                self.period.source.by_values().zip(line.row.ok().filter(|row| !self.period.contains(row)))?;
            Some((line.number, formula.nth(&formula.present_series(&[], &row), line.origin?.occurrence)))
        };
        self.period.source.misread_lines.items().filter_map_ok(id).collect()
    }

    /// Says whether the row was still free. Several versions of one row may equal lines.
    fn claim(&mut self, stored: &Stored) -> bool {
        self.claimed.insert(fingerprint(&values_in(&self.period.table.primary_key, stored.latest())))
    }

    /// What a key has in common with those that a spreadsheet may make of it. A made id tells nothing.
    fn key_meaning(&self, row: &[Value]) -> Option<Fingerprint> {
        let places = Vec::from_iter(self.keys.key.iter().map(|&column| reader::place(column)).sorted());
        (self.period.source.formula.is_none() && self.keys.has_key(row))
            .then(|| meaning::of_row(self.period.table, &places, row))
    }

    fn day(&mut self, row: &[Value]) -> &mut Day {
        self.findings.days.entry(self.period.source.day_of(self.period.table, row)).or_default()
    }
}
