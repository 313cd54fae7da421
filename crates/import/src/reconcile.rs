//! Compares a file with the rows of its [`Period`], exactly: each line is kept or added, and each row kept or missing.
//!
//! A line with a key is the row with that key. Lines with none are counted against the account's equal rows. A row is the
//! account's if its id can be made again from its own values and the mapping's label. That needs no table of accounts, and
//! holds from any home and for the rows of every release. Other rows are left to `account`. Where a file's key may be empty, the rows with none stand in.

use super::{
    account::Foreign,
    keys::Keys,
    likeness::{self, Likeness},
    opening::Morning,
    overlap::{self, State, Stored},
    period::Period,
    questions::Answer,
    repeats,
    scratch::{Run, Sorter, Spool},
    snapshot::{RowVersion, Snapshot},
    source::Line,
};
use crate::reader::{
    self, column_at,
    meaning::{self, Fingerprint},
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
pub const COPIES_MIN: u64 = 3;

/// What is known beyond the file and the table. Its numbers are versions.
pub struct Terms {
    /// The last before this import began. Later rows may be its own work.
    pub baseline: i128,
    /// The file goes on within this day.
    pub split_day: Option<(i64, Morning)>,
    /// The file has none of the rows of the baseline.
    pub adds_all: bool,
    /// The keys of the rows that are the account's, whatever their ids.
    pub adopted: HashSet<Fingerprint>,
    /// Whether a line is the equal row that has another key, or that staff have edited.
    pub equal_rows: Option<Answer>,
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
    /// How many different lines were taken for rows.
    pub kinds_kept: u64,
    /// Whether a row that the file lacks has been deleted or reversed, so that staff may have entered it again.
    pub has_lost_row: bool,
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
    /// When the account's first row here was written.
    pub oldest_own: Option<i128>,
    /// The versions at which any of its rows here were written.
    pub own_writes: HashSet<i128>,
    pub foreign: Vec<Foreign>,
    /// How many lines were taken for rows that lack some of their values.
    pub incomplete: u64,
    /// An added line that equals a row of the account which has been withdrawn.
    pub returning: Option<u64>,
    /// An added line that equals a row only since staff have edited that, whose own line is not of the file's days.
    pub like_edited: Option<(u64, Stored)>,
    pub excused: Excused,
    /// The last write to a missing row, or to one that an added line would bring back.
    pub last_change: i128,
}

/// Why the file and the rows that their ids prove to be the account's will not be equal.
#[derive(Default)]
pub struct Excused {
    /// The lines that were taken for adopted or edited rows.
    pub lines: HashSet<u64>,
    /// The keys of the rows that stay with no equal line: reversed by staff, edited, left on the user's word, or earlier in a
    /// split day.
    pub rows: HashSet<Fingerprint>,
}

impl Findings {
    /// Whether whole days of the file are stored under other references, as after a change of label.
    pub fn has_copied_days(&self) -> bool {
        self.days.values().filter(|day| !day.has_original).map(|day| day.copies).sum::<u64>() >= COPIES_MIN
    }
}

struct Reconciler<'a> {
    period: &'a Period<'a>,
    terms: &'a Terms,
    likeness: Likeness<'a>,
    keys: Keys<'a>,
    findings: Findings,
    /// The primary keys of the rows that stand for lines.
    claimed: HashSet<Fingerprint>,
    /// The rows that no line equals: the adopted ones, and the foreign ones.
    unequal: HashMap<likeness::Key, [Vec<Stored>; 2]>,
}

/// Also returns the lines that are left to send, in their order.
pub async fn reconcile(
    snapshot: Snapshot<'_>,
    period: &Period<'_>,
    rows: &Run<Stored>,
    terms: &Terms,
    dir: &Path,
) -> Result<(Run<Line>, Findings)> {
    let Period { table, source, .. } = *period;
    let key = repeats::lookup_key(table, &source.filled_places).unwrap_or(&table.primary_key);
    let keys = Keys::new(source, key, terms.ignores_zeros);
    let (findings, claimed, unequal) = Default::default();
    let mut this = Reconciler { period, terms, likeness: Likeness::new(period), keys, findings, claimed, unequal };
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
    this.findings.excused.rows.retain(|key| !this.claimed.contains(key));
    let updated = this.find_updated(snapshot).await?;

    let (mut lines, mut added) = (Spool::new(dir)?, this.outlying_ids());
    let misread = this.misread_ids()?;
    for item in rest.finish()?.filter_ok(|(line, _)| !updated.contains(&line.number)) {
        let (mut line, is_new) = item?;
        if is_new && this.keys.has_key(line.sound()) {
            this.keys.settle(&mut line);
        } else if is_new {
            if this.take_adopted(&line) {
                continue;
            }
            this.day(line.sound()).first_added.get_or_insert(line.number);
            added.extend(misread.get(&line.number).cloned());
        }
        this.findings.added += u64::from(line.row.is_ok());
        lines.push(&line)?;
    }
    let lines = lines.end_run()?;
    this.find_foreign(&lines)?;
    if let Some(formula) = source.by_values() {
        let found = snapshot.versions_of(&[column_at(formula.place)], added.into_iter().map(|id| vec![id])).await?;
        let present = found.into_values().flatten().filter(|version| version.until.is_none());
        this.findings.missing.extend(present.map(|version| Stored { state: State::Present, version }));
    }
    let missing = std::mem::take(&mut this.findings.missing).into_iter().filter(|stored| this.claim(stored));
    this.findings.missing =
        missing.sorted_by_key(|it| (source.day_of(table, &it.version.row), it.version.since)).collect();
    let changes = this.findings.missing.iter().map(Stored::last_change);
    this.findings.last_change = changes.fold(this.findings.last_change, i128::max);
    Ok((lines, this.findings))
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
        let (own, others, has_withdrawn) = self.sort_rows(rows, count);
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
        let kept_before = self.findings.kept;
        for stored in own {
            match keyless.next_if(|_| self.claim(&stored)) {
                Some(line) => self.keep(&line, &stored),
                None => spare.push(stored),
            }
        }
        new.extend(keyless);
        if let Some(day) = day.filter(|_| self.findings.kept > kept_before) {
            self.findings.days.entry(day).or_default().kinds_kept += 1;
        }
        if let Some(first) = new.iter().map(|line| line.number).min() {
            self.findings.last_change = self.findings.last_change.max(last_end.unwrap_or(0));
            self.findings.returning = self.findings.returning.into_iter().chain(has_withdrawn.then_some(first)).min();
        }
        for stored in &spare {
            self.day(&stored.version.row).has_lost_row |= stored.state == State::Cancelled;
            if self.terms.adopted.contains(&stored.key(self.period.table)) {
                self.unequal.entry(self.likeness.key(&stored.version.row)).or_default()[0].push(stored.clone());
            }
        }
        for stored in others.iter().filter(|_| formula.is_some()) {
            self.unequal.entry(self.likeness.key(&stored.version.row)).or_default()[1].push(stored.clone());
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
                Some(stored)
                    if formula.is_none() && self.terms.equal_rows == Some(Answer::Same) && self.claim(&stored) =>
                {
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

    /// Returns the rows that the table still holds: the account's, and the others. It also says whether one of the account's
    /// has been withdrawn.
    fn sort_rows(&mut self, rows: Vec<Stored>, lines: usize) -> (Vec<Stored>, Vec<Stored>, bool) {
        let Period { table, source, .. } = *self.period;
        let (mut own, mut others, mut has_withdrawn) = (Vec::new(), Vec::new(), false);
        for (is_proven, stored) in self.period.are_own(&rows, lines).into_iter().zip(rows) {
            let RowVersion { row, since, .. } = &stored.version;
            let (key, has_key) = (stored.key(table), self.keys.has_key(row));
            let is_own = is_proven || source.by_values().is_none() && !has_key;
            if is_proven {
                self.findings.oldest_own = self.findings.oldest_own.into_iter().chain([*since]).min();
                self.findings.own_writes.insert(*since);
                self.findings.excused.rows.extend((stored.state != State::Gone).then_some(key));
            }
            let is_old = *since <= self.terms.baseline;
            let is_morning = |(day, morning): (_, Morning)| {
                source.day_of(table, row) == Some(day) && *since <= morning.end && (is_own || !morning.is_own)
            };
            if stored.state == State::Gone {
                self.day(row).has_lost_row |= is_proven;
                has_withdrawn |= is_proven && !self.terms.split_day.is_some_and(is_morning);
            } else if self.terms.adds_all && is_old && !has_key {
                continue;
            } else if !is_own && !self.terms.adopted.contains(&key) {
                others.extend(self.period.may_be_own(row).then_some(stored));
            } else if !self.terms.split_day.is_some_and(is_morning) {
                self.day(row).has_rows |= is_old;
                own.push(stored);
            }
        }
        // A line goes to an adopted row only if it has none of its own.
        own.sort_by_key(|stored| self.terms.adopted.contains(&stored.key(table)));
        (own, others, has_withdrawn)
    }

    fn keep(&mut self, line: &Line, stored: &Stored) {
        self.findings.kept += 1;
        if self.terms.adopted.contains(&stored.key(self.period.table)) {
            self.findings.excused.lines.insert(line.number);
        }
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
        self.keys.give(&mut line, &self.keys.key_of(&present.row));
        rest.push((line, false))
    }

    /// Takes the line for an adopted row that agrees with it but for values which an earlier mapping or an erasure left out.
    fn take_adopted(&mut self, line: &Line) -> bool {
        let Some([adopted, _]) = self.unequal.get_mut(&self.likeness.key(line.sound())) else { return false };
        let is_free = |stored: &Stored| !self.claimed.contains(&stored.key(self.period.table));
        let agrees = |stored: &Stored| self.likeness.agrees(&stored.version.row, line.sound(), |_| true);
        let Some(place) = adopted.iter().rposition(|stored| is_free(stored) && agrees(stored)) else { return false };
        let stored = adopted.swap_remove(place);
        self.claim(&stored);
        self.keep(line, &stored);
        self.findings.incomplete += 1;
        true
    }

    /// Lists the foreign rows, each with one of the added `lines` that it may be.
    fn find_foreign(&mut self, lines: &Run<Line>) -> io::Result<()> {
        let (table, mut unequal) = (self.period.table, std::mem::take(&mut self.unequal));
        // The versions that staff have made of the account's rows are not foreign.
        let is_own = |key| self.claimed.contains(&key) || self.findings.excused.rows.contains(&key);
        for [_, rows] in unequal.values_mut() {
            rows.retain(|stored| !is_own(stored.key(table)));
        }
        let has_rows = !unequal.is_empty();
        for line in lines.items().take_while(|_| has_rows) {
            let line = line?;
            let Some((row, [_, rows])) =
                line.row.as_ref().ok().and_then(|row| Some((row, unequal.get_mut(&self.likeness.key(row))?)))
            else {
                continue;
            };
            let likeness = |stored: &Stored| self.likeness.of(&stored.version.row, row);
            let mut places = (0..rows.len()).rev().take(likeness::TRIES_MAX);
            let place = places.find(|&n| likeness(&rows[n]) == Some(true)).or(rows.len().checked_sub(1));
            if let Some((place, agrees)) = place.and_then(|place| Some((place, likeness(&rows[place])?))) {
                self.findings
                    .foreign
                    .push(Foreign { stored: rows.swap_remove(place), line: Some((line.number, agrees)) });
            }
        }
        let rest = unequal.into_values().flat_map(|[_, rows]| rows).sorted();
        self.findings.foreign.extend(rest.map(|stored| Foreign { stored, line: None }));
        Ok(())
    }

    /// The lines that equal rows of the account only since staff have updated those.
    ///
    /// Such a row stands for one line. If its own lies outside the file's days, it may still stand for that one.
    async fn find_updated(&mut self, snapshot: Snapshot<'_>) -> Result<HashSet<u64>> {
        let Period { table, source, .. } = *self.period;
        let Some(formula) = source.by_values() else { return Ok(HashSet::new()) };
        let id = |stored: &Stored| vec![stored.latest()[formula.place].clone()];
        let equals = std::mem::take(&mut self.findings.equals);
        let histories = snapshot.versions_of(&[column_at(formula.place)], equals.values().map(id)).await?;
        let is_own =
            |version: &&RowVersion| version.until.is_some() && !formula.own_ids(&[&version.row], 64).is_empty();
        let held = Vec::from_iter(self.findings.days.iter().filter(|(_, day)| day.has_rows).map(|(day, _)| *day));
        let mut updated = HashSet::new();
        for (line, stored) in equals {
            let Some(original) = histories.get(&id(&stored)).into_iter().flatten().find(is_own) else { continue };
            // If the exports of that day had no such line, it is the corrected one.
            let day = source.day_of(table, &stored.version.row);
            let is_certain = self.period.contains(&original.row)
                || source.day_of(table, &original.row) == day
                || held.first().is_some_and(|first| *first < day) && Some(&day) < held.last();
            if (is_certain || self.terms.equal_rows == Some(Answer::Same)) && self.claim(&stored) {
                updated.insert(line);
            } else if self.claim(&stored) {
                self.findings.like_edited.get_or_insert((line, stored));
            }
        }
        self.findings.kept += updated.len() as u64;
        self.findings.excused.lines.extend(&updated);
        Ok(updated)
    }

    /// The ids that the rows would have whose lines the mapping now leaves out, on days that have no other line.
    fn outlying_ids(&self) -> HashSet<Value> {
        let (source, mut counts) = (self.period.source, HashMap::<_, u64>::new());
        let rows = source.by_values().into_iter().cartesian_product(&source.outlying_rows);
        let ids = rows.filter(|(_, row)| !self.period.contains(row)).map(|(formula, row)| {
            let series = formula.present_series(&[], row);
            formula.nth(&series, *counts.entry(series.contents).and_modify(|count| *count += 1).or_default())
        });
        ids.collect()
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
        self.claimed.insert(stored.key(self.period.table))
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
