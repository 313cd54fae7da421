//! Finds the new lines that look like stored rows which the file lacks.
//!
//! A spreadsheet or a bank may change a line between two exports, and its made id then changes too. Nothing proves that
//! the line is that row, so the user must say.

use super::{
    overlap,
    pairing::{Matcher, Pairing},
    scratch::{Run, Spool},
    source::Source,
};
use crate::reader::{
    self, IdFormula,
    meaning::{self, Fingerprint, fingerprint},
};
use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    io,
    path::Path,
};
use troth_model::{Table, Value, time::DAY};

pub const QUESTION: &str =
    "give --lookalikes same if such lines are those rows, or --lookalikes new if they are others";

/// A file covers a stored export only if it has this many of its rows for each that it lacks.
const TWINS_PER_GAP: usize = 4;
/// Two unrelated files seldom have so many different amounts on the same days.
const TELLING_AMOUNTS: usize = 3;
/// Nor do they share a run of so many different lines, over so many days.
const TELLING_COPIES: usize = 5;
const TELLING_DAYS: usize = 3;

/// The stored row that each line looks like, by the number of the line.
pub type Matches = BTreeMap<u64, Vec<Value>>;

/// What may differ between a line and a row. Any but the first counts only where the file covers a stored export.
#[derive(Clone, Copy, PartialEq)]
enum Difference {
    /// The case, accents and punctuation of texts, and the precision of the time.
    Spelling,
    Texts,
    Amounts,
    Day,
}

/// Collects the lines and the rows that pairing has left over.
pub struct Leftovers<'a> {
    table: &'a Table,
    source: &'a Source,
    formula: &'a IdFormula,
    time_place: Option<usize>,
    lines: Spool<(u64, Vec<Value>)>,
    rows: Spool<Vec<Value>>,
    /// For each day of the file, how many of its lines the table holds.
    twins: BTreeMap<Option<i64>, usize>,
    /// The seconds in the finest unit of time that the lines use, and in that of the rows.
    units: [i64; 2],
}

/// The new lines that equal rows whose ids were not made from them. Those rows may be another account's, or these very
/// lines under another label, another mapping or an unknown spelling of their references.
#[derive(Default)]
pub struct Copies {
    /// The id of each one's row, by the number of the line.
    pub ids: BTreeMap<u64, Value>,
    /// Their different values and texts, until there are enough to tell.
    meanings: HashSet<Fingerprint>,
    texts: HashSet<Fingerprint>,
    days: BTreeSet<Option<i64>>,
    /// For each day, how many such rows equal no line.
    gaps: BTreeMap<Option<i64>, usize>,
}

impl Copies {
    pub fn day(Matcher { table, source, .. }: &Matcher, row: &[Value]) -> Option<i64> {
        let place = overlap::time_place(table, source)?;
        Some(reader::local_seconds(&row[place], &table.declared()[place].kind, &<_>::default())?.div_euclid(DAY))
    }

    pub fn add(&mut self, matcher: &Matcher, number: u64, row: &[Value], id: Value) {
        let Matcher { table, source, .. } = matcher;
        self.ids.insert(number, id);
        self.days.insert(Self::day(matcher, row));
        if self.meanings.len() < TELLING_COPIES {
            self.meanings.insert(meaning::of_row(table, &source.compared_places, row));
        }
        if self.texts.len() < TELLING_COPIES {
            let texts = source.compared_places.iter().copied().filter(|&place| table.declared()[place].kind.is_text());
            self.texts.insert(meaning::of_row(table, &Vec::from_iter(texts), row));
        }
    }

    pub fn add_gaps(&mut self, day: Option<i64>, count: usize) {
        *self.gaps.entry(day).or_default() += count;
    }

    /// Whether they make up nearly all of a stretch of the file, as equal gifts to two accounts do not.
    ///
    /// A busy account has every usual gift on every day, so lines with few texts must be most of its stretch too.
    pub fn are_an_export(&self) -> bool {
        let span = self.ids.keys().next().zip(self.ids.keys().next_back()).map_or(0, |(first, last)| last - first + 1);
        let inner = self.gaps.iter().filter(|&(day, _)| self.days.first() < Some(day) && Some(day) < self.days.last());
        self.are_varied()
            && 10 * self.ids.len() as u64 >= 9 * span
            && (self.texts.len() >= TELLING_COPIES || inner.map(|(_, count)| count).sum::<usize>() <= self.ids.len())
    }

    fn are_varied(&self) -> bool {
        self.meanings.len() >= TELLING_COPIES && self.days.len() >= TELLING_DAYS
    }
}

impl<'a> Leftovers<'a> {
    /// `None` unless a line's id depends on its values.
    pub fn new(table: &'a Table, source: &'a Source, dir: &Path) -> io::Result<Option<Self>> {
        let Some(formula) = source.formula.as_ref().filter(|formula| formula.depends_on_values) else {
            return Ok(None);
        };
        let (lines, rows, time_place) = (Spool::new(dir)?, Spool::new(dir)?, overlap::time_place(table, source));
        Ok(Some(Self { table, source, formula, time_place, lines, rows, twins: BTreeMap::new(), units: [DAY; 2] }))
    }

    pub fn add(&mut self, Pairing { pairs, spare_rows, .. }: &Pairing) -> io::Result<()> {
        for (line, twin) in pairs {
            *self.twins.entry(self.time(line.sound(), DAY)).or_default() += usize::from(twin.is_some());
            self.units[0] = self.units[0].min(self.unit(line.sound()));
            if twin.is_none() {
                self.lines.push(&(line.number, line.sound().into()))?;
            }
        }
        // If a line of the same meaning is left over too, pairing has told the two apart.
        for row in spare_rows.iter().filter(|_| pairs.iter().all(|(_, twin)| twin.is_some())) {
            self.units[1] = self.units[1].min(self.unit(row));
            self.rows.push(row)?;
        }
        Ok(())
    }

    pub fn matches(mut self) -> io::Result<Matches> {
        let (lines, rows) = (self.lines.end_run()?, self.rows.end_run()?);
        let mut respelt = Matches::new();
        self.pair(Difference::Spelling, &lines, &rows, &mut respelt)?;
        if self.formula.has_reference() {
            return Ok(respelt);
        }
        let (mut all, twins) = (respelt.clone(), self.twins.values().sum::<usize>());
        let mut gaps = self.pair(Difference::Texts, &lines, &rows, &mut all)?;
        if twins > 0 {
            self.pair(Difference::Amounts, &lines, &rows, &mut all)?;
            gaps = self.pair(Difference::Day, &lines, &rows, &mut all)?;
        }
        let amounts = HashSet::<_>::from_iter(all.values().map(|row| self.values(Difference::Texts, row)));
        let telling = twins + if amounts.len() >= TELLING_AMOUNTS { amounts.len() } else { 0 };
        if telling == 0 || gaps * TWINS_PER_GAP > telling {
            return Ok(respelt);
        }
        // The file covers a stored export, so its changed lines show how far the overlap goes, as its twins do.
        for row in all.values() {
            self.twins.entry(self.time(row, DAY)).and_modify(|twins| *twins += 1);
        }
        for difference in [Difference::Texts, Difference::Day] {
            self.pair(difference, &lines, &rows, &mut all)?;
        }
        Ok(all)
    }

    /// Adds the lines and rows that have only this difference. Returns how many of the rows that it tried are left.
    fn pair(
        &self,
        difference: Difference,
        lines: &Run<(u64, Vec<Value>)>,
        rows: &Run<Vec<Value>>,
        matches: &mut Matches,
    ) -> io::Result<usize> {
        let unit = if difference == Difference::Spelling { self.units[0].max(self.units[1]) } else { DAY };
        let key = |row: &[Value]| (self.values(difference, row), self.time(row, unit));
        let taken = HashSet::<_>::from_iter(matches.values().map(fingerprint));
        let is_tried = |row: &Vec<Value>| {
            (difference == Difference::Spelling || self.covers(row)) && !taken.contains(&fingerprint(row))
        };
        let tried_rows = || rows.items().filter(|row| row.as_ref().map_or(true, is_tried));
        let mut free = HashMap::<_, usize>::new();
        for row in tried_rows() {
            *free.entry(key(&row?)).or_default() += 1;
        }
        if free.is_empty() {
            return Ok(0);
        }
        let mut claims = HashMap::<_, Vec<u64>>::new();
        let shifts: &[i64] = if difference == Difference::Day { &[-1, 1, -2, 2, -3, 3] } else { &[0] };
        for line in lines.items() {
            let (number, row) = line?;
            let (values, time) = key(&row);
            let mut near = shifts.iter().map(|shift| (values, time.map(|time| time + shift)));
            if let Some(key) = near.find(|key| free.get(key) > Some(&0)).filter(|_| !matches.contains_key(&number)) {
                free.entry(key).and_modify(|count| *count -= 1);
                claims.entry(key).or_default().push(number);
            }
        }
        for row in tried_rows() {
            let row = row?;
            matches.extend(claims.get_mut(&key(&row)).and_then(Vec::pop).map(|number| (number, row)));
        }
        Ok(free.values().sum())
    }

    /// Whether the file should have the row. An export may begin or end within a day, unless the overlap goes on from it
    /// or has several of its lines.
    fn covers(&self, row: &[Value]) -> bool {
        let day = self.time(row, DAY);
        let (before, after) = (self.twins.range(..day).next_back(), self.twins.range(day..).find(|(it, _)| **it > day));
        match (before, after) {
            (Some((Some(_), _)), Some(_)) => true,
            _ if day.is_some() && self.twins.get(&day) >= Some(&TWINS_PER_GAP) => true,
            (_, Some((_, &twins))) | (Some((_, &twins)), _) => twins > 0 && self.twins.contains_key(&day),
            (None, None) => false,
        }
    }

    /// What a line and a row with this difference have in common, beside their first time.
    fn values(&self, difference: Difference, row: &[Value]) -> Fingerprint {
        let places = self.source.compared_places.iter().filter(|&&place| Some(place) != self.time_place);
        let values = places.map(|&place| match (&self.table.declared()[place].kind, &row[place]) {
            (_, value) if self.source.constant_places.contains(&place) => value.clone(),
            (kind, _) if kind.is_time() => self.clock(row, place).map_or(Value::Null, |it| it.div_euclid(DAY).into()),
            (kind, _) if difference == Difference::Texts && !kind.is_number() => Value::Null,
            (kind, _) if difference == Difference::Amounts && !kind.is_text() => Value::Null,
            (kind, Value::Bytes(text)) if kind.is_text() => {
                meaning::outline(&self.formula.speller.meaning(&String::from_utf8_lossy(text))).as_str().into()
            }
            (kind, Value::Null) if kind.is_text() => "".into(),
            (_, value) => value.clone(),
        });
        fingerprint(&Vec::from_iter(values))
    }

    fn unit(&self, row: &[Value]) -> i64 {
        let seconds = self.time(row, 1).unwrap_or(0);
        [DAY, 60].into_iter().find(|unit| seconds % unit == 0).unwrap_or(1)
    }

    /// The row's first time, in whole units of so many seconds.
    fn time(&self, row: &[Value], unit: i64) -> Option<i64> {
        Some(self.clock(row, self.time_place?)?.div_euclid(unit))
    }

    fn clock(&self, row: &[Value], place: usize) -> Option<i64> {
        reader::local_seconds(&row[place], &self.table.declared()[place].kind, &self.formula.speller.options)
    }
}
