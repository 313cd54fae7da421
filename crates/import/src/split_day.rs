//! Tells an export that overlaps an earlier one from one that goes on in the middle of its last day.
//!
//! Without a reference, a second gift of 25 in the evening's export looks like the first, which the morning's had. That
//! can happen on a file's first and last day, unless the overlap goes on into the next one. It can happen on any day if
//! the exports interleave, as a card's statements do, which are cut by another date. There are two signs
//! of it. The table may hold rows of that day which the file lacks. Or a cell that is not stored, such as the running
//! balance, may differ from the one that this home remembers for the line.

use super::{
    overlap::{self, Overlap},
    pairing::{Answer, Matcher, Pairing},
    source::{Line, Source},
};
use crate::reader::{
    IdFormula,
    meaning::{self, Fingerprint, fingerprint},
};
use anyhow::{Result, bail};
use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    io,
};
use troth_model::{Table, Value};

/// A record keeps no more of a file's cells than this.
const CELLS_MAX: usize = 10_000;
/// Two exports with more lines in common than this do not merely interleave.
const CHANCE_TWINS_MAX: usize = 100;

/// Figures that were not stored, from the first and last days of files. Each is a line's meaning with a column's name,
/// and then the value there.
pub type Cells = BTreeSet<(Fingerprint, Fingerprint)>;

/// A line's first time. In a table without one, all the lines are of one day.
type Day = Option<i64>;

/// The days of a file that exports may split.
pub struct Edges<'a> {
    table: &'a Table,
    source: &'a Source,
    formula: &'a IdFormula,
    time_place: Option<usize>,
    /// Each, with the file's next day inwards.
    edges: BTreeMap<Day, Option<Day>>,
    /// The columns that are not stored and tell some of the file's lines apart.
    telling_columns: HashSet<Fingerprint>,
    lines: u64,
}

/// How the lines of one day compare with the table.
#[derive(Default)]
struct Tally {
    /// The first line that has a twin and is not known to be that twin.
    first_unsure: Option<u64>,
    /// The first line that has a twin and is known to differ from it.
    first_differing: Option<u64>,
    has_spare_rows: bool,
    /// The first and last of the lines that have twins, and of those that have none.
    held: Option<(u64, u64)>,
    new: Option<(u64, u64)>,
    /// Up to two of the texts of the lines that have twins.
    texts: BTreeSet<Fingerprint>,
}

/// What this home remembers of a line.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Memory {
    Agrees,
    Silent,
    Differs,
}

/// The days whose lines are new although they equal stored rows, and a note for each day on which that is merely possible.
#[derive(Default)]
pub struct Ruling {
    new_days: BTreeSet<Day>,
    pub notes: Vec<String>,
}

impl<'a> Edges<'a> {
    /// `None` unless ids are made from the lines' values.
    pub fn of(table: &'a Table, source: &'a Source) -> io::Result<Option<Self>> {
        let Some(formula) = source.formula.as_ref().filter(|formula| !formula.has_reference()) else { return Ok(None) };
        let time_place = overlap::time_place(table, source);
        let mut this = Self {
            table,
            source,
            formula,
            time_place,
            edges: BTreeMap::new(),
            telling_columns: HashSet::new(),
            lines: 0,
        };
        let (mut days, mut first_values) = (BTreeSet::new(), HashMap::new());
        for line in source.lines.items() {
            let Line { row: Ok(row), origin: Some(origin), .. } = line? else { continue };
            this.lines += 1;
            days.insert(this.day(&row));
            if let Some(&middle) = days.iter().nth(2).filter(|_| days.len() > 4) {
                days.remove(&middle);
            }
            let varying =
                origin.figures.iter().filter(|(name, value)| first_values.entry(*name).or_insert(*value) != value);
            this.telling_columns.extend(varying.map(|(name, _)| *name));
        }
        this.edges.extend(days.first().map(|&first| (first, days.iter().nth(1).copied())));
        this.edges.extend(days.last().map(|&last| (last, days.iter().nth_back(1).copied())));
        Ok(Some(this))
    }

    /// What the import's record is to remember.
    pub fn cells(&self) -> io::Result<Cells> {
        let mut cells = BTreeMap::from_iter(self.edges.keys().map(|&day| (day, Cells::new())));
        for line in self.source.lines.items() {
            let Line { row: Ok(row), origin: Some(origin), .. } = line? else { continue };
            if let Some(cells) = cells.get_mut(&self.day(&row)).filter(|cells| cells.len() < CELLS_MAX / 2) {
                let meaning = meaning::as_recorded(self.table, &self.source.compared_places, &row);
                cells.extend(origin.figures.iter().map(|&(name, value)| (self.cell_key(meaning, name), value)));
            }
        }
        // A part of a day would make its other lines seem to differ.
        Ok(cells.into_values().filter(|cells| cells.len() < CELLS_MAX / 2).flatten().collect())
    }

    /// Fails if there is a sign that a day is split, and the user has not said what its lines are.
    pub fn rule(
        &mut self,
        overlap: &Overlap,
        matcher: &mut Matcher,
        remembered: &Cells,
        stated: Option<Answer>,
    ) -> Result<Ruling> {
        let interleaved = self.interleaved_days(overlap, matcher)?;
        self.edges.extend(interleaved.into_iter().map(|day| (day, None)));
        let tallies = self.tally(overlap, matcher, remembered)?;
        let (mut ruling, mut possible_days) = (Ruling::default(), BTreeSet::new());
        for (day, next) in &self.edges {
            let (tally, goes_on) = (&tallies[day], next.is_some_and(|next| tallies[&next].held.is_some()));
            let Some(line) = tally.first_differing.or(tally.first_unsure).filter(|_| !goes_on) else { continue };
            // Several unlike lines that stand together are no coincidence.
            let stand_together = tally.held.zip(tally.new).is_none_or(|(held, new)| held.1 < new.0 || new.1 < held.0);
            let may_be_chance = tally.texts.len() < 2 || !stand_together;
            let sign = match tally.first_differing {
                _ if !may_be_chance => None,
                Some(_) => Some("but a column that is not stored differs from the line that was imported then"),
                None if tally.has_spare_rows && day.is_some() => {
                    Some("but the file lacks other rows of that day, so it may go on where another export ended")
                }
                None => None,
            };
            let is_possible = may_be_chance || tally.first_differing.is_some();
            match (stated, sign) {
                (None, Some(sign)) => bail!(
                    "line {line} equals a row that the table holds, {sign}; export the whole day, or give --split-day \
                     same if it is that row, or --split-day new if it is a further one"
                ),
                (None, None) if is_possible => ruling.notes.push(format!(
                    "Line {line} is taken for an equal row that the table holds. If exports split its day, it may be a \
                     further one: import the whole day to be sure."
                )),
                (Some(Answer::New), Some(_)) => _ = ruling.new_days.insert(*day),
                (Some(Answer::New), None) if is_possible => _ = possible_days.insert(*day),
                _ => {}
            }
        }
        if ruling.new_days.is_empty() {
            ruling.new_days = possible_days;
        }
        Ok(ruling)
    }

    /// On a day that is ruled new, leaves twins only to the lines that this home has imported before.
    pub fn revise(&self, ruling: &Ruling, remembered: &Cells, pairing: &mut Pairing) {
        if pairing.pairs.first().is_some_and(|(line, _)| ruling.new_days.contains(&self.day(line.sound()))) {
            let memories = pairing.pairs.iter().map(|(line, _)| self.recall(remembered, line));
            let known = memories.filter(|&memory| memory == Memory::Agrees).count();
            pairing.pairs.iter_mut().filter(|(_, twin)| twin.is_some()).skip(known).for_each(|(_, twin)| *twin = None);
        }
    }

    /// The days with twins that lie among new lines, if the file lacks as many of the label's rows of its period as it has.
    fn interleaved_days(&self, overlap: &Overlap, matcher: &mut Matcher) -> io::Result<Vec<Day>> {
        let period = self.edges.keys().next().copied().flatten()..=self.edges.keys().next_back().copied().flatten();
        let (mut twin_days, mut spare, mut new) = (Vec::new(), 0, None::<(Day, Day)>);
        overlap.for_each(|_, equals| {
            let day = self.day(equals.row());
            if day.is_some() && period.contains(&day) && twin_days.len() <= CHANCE_TWINS_MAX {
                let Pairing { pairs, spare_rows, .. } = matcher.pair(equals);
                spare += spare_rows.len();
                for (_, twin) in pairs {
                    match twin {
                        Some(_) => twin_days.push(day),
                        None => new = Some(new.map_or((day, day), |(first, last)| (first.min(day), last.max(day)))),
                    }
                }
            }
            Ok(())
        })?;
        let new = new.filter(|_| twin_days.len() <= spare.min(CHANCE_TWINS_MAX) && spare > 1);
        twin_days.retain(|&day| new.is_some_and(|(first, last)| first < day && day < last));
        Ok(twin_days)
    }

    fn tally(&self, overlap: &Overlap, matcher: &mut Matcher, remembered: &Cells) -> io::Result<BTreeMap<Day, Tally>> {
        let days = self.edges.iter().flat_map(|(&day, &next)| [Some(day), next]).flatten();
        let mut tallies = BTreeMap::from_iter(days.map(|day| (day, Tally::default())));
        let is_text = |&place: &usize| self.table.declared()[place].kind.is_text();
        let text_places = Vec::from_iter(self.source.compared_places.iter().copied().filter(is_text));
        overlap.for_each(|_, equals| {
            let Some(tally) = tallies.get_mut(&self.day(equals.row())) else { return Ok(()) };
            let texts = meaning::of_row(self.table, &text_places, equals.row());
            let Pairing { pairs, spare_rows, .. } = matcher.pair(equals);
            tally.has_spare_rows |= !spare_rows.is_empty();
            for (Line { number, .. }, twin) in &pairs {
                let span = if twin.is_some() { &mut tally.held } else { &mut tally.new };
                *span = Some(span.map_or((*number, *number), |(first, last)| (first.min(*number), last.max(*number))));
            }
            // The stored rows are taken to be those lines that are most likely to be them.
            let mut memories =
                Vec::from_iter(pairs.iter().map(|(line, _)| (self.recall(remembered, line), line.number)));
            memories.sort_unstable();
            for (memory, number) in memories.into_iter().take(pairs.iter().filter(|(_, twin)| twin.is_some()).count()) {
                tally.texts.extend((tally.texts.len() < 2).then_some(texts));
                let first = match memory {
                    Memory::Agrees => continue,
                    Memory::Silent => &mut tally.first_unsure,
                    Memory::Differs => &mut tally.first_differing,
                };
                *first = Some(first.map_or(number, |first| first.min(number)));
            }
            Ok(())
        })?;
        Ok(tallies)
    }

    fn recall(&self, remembered: &Cells, line: &Line) -> Memory {
        let meaning = meaning::as_recorded(self.table, &self.source.compared_places, line.sound());
        let mut memory = Memory::Silent;
        for &(name, value) in &line.made().1.figures {
            let key = self.cell_key(meaning, name);
            let is_telling = self.telling_columns.contains(&name);
            // What all of a file's lines share, such as the date of the export, says nothing about one of them.
            if !is_telling && self.lines > 1 {
                continue;
            }
            if remembered.contains(&(key, value)) {
                if is_telling {
                    memory = Memory::Agrees;
                }
            } else if remembered.range((key, [0; _])..=(key, [u8::MAX; _])).next().is_some() {
                return Memory::Differs;
            }
        }
        memory
    }

    fn cell_key(&self, meaning: Fingerprint, name: Fingerprint) -> Fingerprint {
        fingerprint(&(&self.formula.label, meaning, name))
    }

    fn day(&self, row: &[Value]) -> Day {
        row[self.time_place?].cell().int()
    }
}
