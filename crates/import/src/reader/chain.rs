//! Follows a running balance from line to line.
//!
//! A line that is not imported may have moved the balance, as a transfer has, or not, as a declined payment has not. An
//! amount with no sign may have moved it either way. So a chain keeps every reading of the lines that still fits.

use super::{balances::Money, directions::Signs};
use itertools::{Itertools, iproduct};
use std::collections::BTreeMap;

/// Beyond this, the chain is taken up again at the next balance.
const READINGS_MAX: usize = 64;

/// One way in which each balance may follow from the one beside it.
pub struct Chain {
    pub is_newest_first: bool,
    /// -1 if the balance is a debt.
    pub sign: i128,
    /// If the amounts have no signs, the place of the column that tells them, among the directions.
    pub direction: Option<usize>,
    /// The likeliest comes first.
    readings: Vec<Reading>,
    /// What each run of lines of one day has moved, with the place of the run before it in its reading.
    runs: Vec<(Option<i64>, Money, Option<usize>)>,
    /// The balances at the top of the file in readings that have since come to the same as a likelier one.
    other_tops: Vec<Money>,
    broken_at: Option<u64>,
    /// Some left-out line in the middle of the file has a balance that is not this account's.
    has_foreign_lines: bool,
}

#[derive(Clone, Copy)]
pub struct Entry {
    pub line: u64,
    pub day: Option<i64>,
    pub amount: Money,
    pub balance: Option<Money>,
}

/// How far the figures of a line that is not imported are believed.
#[derive(Clone, Copy, PartialEq)]
pub enum Trust {
    /// Its balance is the account's, unless the file shows that such lines have others.
    Binding,
    /// It may be of another account.
    Optional,
    /// It may have moved the balance by any amount.
    Unreadable,
}

#[derive(Clone, Copy, Default)]
pub struct Reading {
    /// The balance at the top of the file, and how far it has moved since.
    top: Option<Money>,
    moved: Money,
    pub signs: Signs,
    /// The present run's day, what had been moved before it, and the place of the run before it.
    run: (Option<i64>, Money, Option<usize>),
    /// A line with no balance that no newer line has confirmed.
    unconfirmed: Option<u64>,
    /// The binding lines that it has ignored above the first balance, and below the last.
    ignored: [Option<u64>; 2],
    /// How many balances of any lines it has ignored.
    ignored_count: u64,
    /// The first line across which the balance could not be followed.
    pub gap: Option<u64>,
}

impl Chain {
    pub fn new(is_newest_first: bool, sign: i128, direction: Option<(usize, Signs)>) -> Self {
        Self {
            is_newest_first,
            sign,
            direction: direction.map(|(place, _)| place),
            readings: vec![Reading { signs: direction.unwrap_or_default().1, ..Reading::default() }],
            runs: Vec::new(),
            other_tops: Vec::new(),
            broken_at: None,
            has_foreign_lines: false,
        }
    }

    /// Takes a row, with the place of its value in each direction.
    pub fn add(&mut self, entry: Entry, values: &[usize]) {
        let value = self.direction.map(|direction| values[direction]);
        let unconfirmed = self.readings.first().and_then(|it| it.unconfirmed).filter(|_| self.is_newest_first);
        let mut next = Vec::new();
        for reading in std::mem::take(&mut self.readings) {
            let known = value.map_or(Some(1), |value| reading.signs.of(value).or((entry.amount == 0).then_some(1)));
            for sign in [1, -1].into_iter().filter(|&sign| known.is_none_or(|known| known == sign)) {
                let signs = value.filter(|_| known.is_none()).map_or(reading.signs, |it| reading.signs.with(it, sign));
                let Some(mut reading) = self.follow(Reading { signs, ..reading }, entry, sign) else { continue };
                let is_unconfirmed = !self.is_newest_first || reading.top.is_none() && reading.gap.is_none();
                if entry.balance.is_none() && is_unconfirmed {
                    reading.unconfirmed = Some(entry.line);
                }
                next.push(reading);
            }
        }
        if entry.balance.is_some() {
            self.has_foreign_lines |= !next.is_empty() && next.iter().all(|reading| reading.ignored[1].is_some());
            next.iter_mut().for_each(|reading| reading.ignored[1] = None);
        }
        self.keep(next, unconfirmed.filter(|_| entry.balance.is_some()).unwrap_or(entry.line));
    }

    /// Takes a line that is not imported. The mapping need not read such a line rightly, so its amount may lack a sign, and
    /// one of its `other_figures` may be a fee or the real amount.
    pub fn pass_over(&mut self, entry: Entry, other_figures: &[Money], trust: Trust) {
        // The likeliest comes first. A balance that is brought forward may stand among the amounts too.
        let signs = if entry.balance.is_some_and(|it| it != entry.amount) { [1, -1, 0] } else { [0, 1, -1] };
        let others = [0].into_iter().chain(other_figures.iter().flat_map(|&figure| [-figure, figure]));
        let amounts =
            Vec::from_iter(iproduct!(others, signs).map(|(other, sign)| sign * entry.amount + other).unique());
        let mut next = Vec::new();
        for mut reading in std::mem::take(&mut self.readings) {
            for &amount in &amounts {
                next.extend(self.follow(reading, Entry { amount, ..entry }, 1));
            }
            reading.ignored_count += u64::from(entry.balance.is_some());
            next.extend((trust == Trust::Unreadable).then(|| reading.adrift(entry.line)));
            if trust == Trust::Binding && entry.balance.is_some_and(|balance| balance != 0) {
                reading.ignored[usize::from(reading.top.is_some())].get_or_insert(entry.line);
            }
            next.push(reading);
        }
        self.keep(next, entry.line);
    }

    /// The reading after the line has moved the balance by `sign` times its amount, if its balance then fits.
    fn follow(&mut self, mut reading: Reading, entry: Entry, sign: i128) -> Option<Reading> {
        let (before, change) = (reading.moved, sign * self.sign * entry.amount);
        reading.moved += if self.is_newest_first { -change } else { change };
        if let Some(balance) = entry.balance {
            let top = balance - if self.is_newest_first { before } else { reading.moved };
            if *reading.top.get_or_insert(top) != top {
                return None;
            }
            reading.unconfirmed.take_if(|_| !self.is_newest_first);
        }
        let (day, began_at, previous) = reading.run;
        if day != entry.day && change != 0 {
            self.runs.push((day, before - began_at, previous));
            reading.run = (entry.day, before, Some(self.runs.len() - 1));
        }
        Some(reading)
    }

    fn keep(&mut self, mut readings: Vec<Reading>, line: u64) {
        readings.sort_by_key(|reading| (reading.rank(), reading.ignored_count));
        for reading in readings {
            // Before the first balance, what has been moved decides that at the top.
            let unplaced = |it: &Reading| Some(it.moved).filter(|_| it.top.is_none() && it.gap.is_none());
            let state = |it: &Reading| (it.top.map(|top| top + it.moved), unplaced(it), it.signs);
            match self.readings.iter().find(|kept| state(kept) == state(&reading)) {
                None => self.readings.push(reading),
                Some(kept) if kept.top != reading.top && reading.gap.is_none() => {
                    let has_room = self.other_tops.len() < READINGS_MAX;
                    self.other_tops.extend(reading.top.filter(|top| has_room && !self.other_tops.contains(top)));
                }
                Some(_) => {}
            }
        }
        if self.readings.len() > READINGS_MAX {
            self.readings.truncate(READINGS_MAX / 2);
            self.readings.push(self.readings[0].adrift(line));
        }
        self.broken_at = self.broken_at.or(self.readings.is_empty().then_some(line));
    }

    pub fn is_whole(&self) -> bool {
        self.broken_at.is_none()
    }

    /// Call it after the last line. It returns the likeliest reading, or the line at which the last one has failed.
    /// The file `states_closing` if a line other than its rows has the balance after them. If its binding lines
    /// `may_be_foreign`, they are believed only as far as they fit.
    pub fn end(&self, states_closing: bool, may_be_foreign: bool) -> Result<Reading, u64> {
        let flaw = |reading: &Reading| {
            let ignored = reading.ignored[0].or(reading.ignored[1]);
            let ignored = ignored.filter(|_| !self.has_foreign_lines && !may_be_foreign);
            reading.unconfirmed.filter(|_| !states_closing).or(ignored)
        };
        let sound = self.readings.iter().find(|reading| flaw(reading).is_none());
        sound.copied().ok_or_else(|| self.broken_at.or(self.readings.iter().find_map(flaw)).unwrap_or(0))
    }

    /// The balances at the top and at the bottom of the file.
    pub fn edges(&self, reading: &Reading) -> Option<[Money; 2]> {
        let edges = |it: &Reading| it.top.map(|top| [top, top + it.moved]).filter(|_| it.gap.is_none());
        let is_rival = |it: &&Reading| it.signs != reading.signs && it.rank() == reading.rank();
        edges(reading).filter(|_| self.readings.iter().filter(is_rival).all(|it| edges(it) == edges(reading)))
    }

    /// What those may be in any reading of the lines at the two ends.
    pub fn possible_edges(&self) -> [Vec<Money>; 2] {
        let rivals = self.readings.iter().filter(|it| it.gap.is_none());
        let (mut tops, bottoms): (Vec<_>, _) = rivals.filter_map(|it| Some((it.top?, it.top? + it.moved))).unzip();
        tops.extend(&self.other_tops);
        [tops, bottoms]
    }

    /// By how much each day has changed the balance.
    pub fn changes(&self, reading: &Reading) -> BTreeMap<Option<i64>, Money> {
        let (day, began_at, previous) = reading.run;
        let last = (day, reading.moved - began_at, previous);
        let mut changes = BTreeMap::new();
        for (day, moved, _) in std::iter::successors(Some(last), |run| Some(self.runs[run.2?])) {
            *changes.entry(day).or_default() += if self.is_newest_first { -moved } else { moved };
        }
        changes.retain(|_, change| *change != 0);
        changes
    }
}

impl Reading {
    fn rank(&self) -> (bool, bool) {
        (self.gap.is_some(), self.ignored != [None; 2])
    }

    fn adrift(self, line: u64) -> Self {
        Self { top: None, unconfirmed: None, ignored: [None; 2], gap: self.gap.or(Some(line)), ..self }
    }
}
