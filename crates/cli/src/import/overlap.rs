//! Pairs a file's lines with the table's rows that mean the same.
//!
//! A made id hashes a line as it is spelt, its place among equal lines, and the table's rule of ownership. So the table
//! may hold a line under another id than the one that it gets today. Both sides are therefore sorted by what they mean,
//! and a line takes the id of a stored row that means the same and was made under the same label.

use super::{
    scratch::{Run, Sorter, Spool},
    snapshot::{Snapshot, values_in},
    source::{Line, Source},
};
use crate::reader::{
    self, IdFormula, Origin,
    meaning::{self, Fingerprint, Likeness, fingerprint},
};
use anyhow::{Result, bail};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque},
    io,
    path::Path,
};
use troth_model::{ColumnId, Comparison, Condition, Height, Value, Version};

/// Rows of a series of equal lines may have been deleted, so ids are tried this far beyond those that can be counted.
const SPARE_OCCURRENCES: u64 = 8;

/// The file's sound lines and the stored rows that may be theirs, in the order of their meanings.
pub struct Overlap(Run<(Fingerprint, Entry)>);

#[derive(BorshSerialize, BorshDeserialize, PartialEq, Eq, PartialOrd, Ord)]
enum Entry {
    Stored(Vec<Value>),
    Line(Line),
}

/// Rows and lines with one meaning.
#[derive(Default)]
pub struct Equals {
    pub stored: Vec<Vec<Value>>,
    pub lines: Vec<Line>,
}

/// The same, once each line has been given a stored row if one is left for it.
pub struct Pairing {
    pub pairs: Vec<(Line, Option<Twin>)>,
    /// Whether rows that may have been made under the label are left over.
    pub has_spare_rows: bool,
    /// Those of all the stored rows and all the lines.
    ids: HashSet<Value>,
}

pub struct Twin {
    row: Vec<Value>,
    occurrence: u64,
    /// That of its reference to the line's.
    likeness: Likeness,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum LeadingZeros {
    /// It is that row, so pass over it
    Same,
    /// It is another, so store it
    New,
}

pub struct Adopted {
    pub lines: Run<Line>,
    pub respelt: Respelt,
}

/// The lines that were paired although their reference or key is spelt differently.
#[derive(Default)]
pub struct Respelt {
    count_and_first: Option<(u64, u64)>,
    first_with_other_zeros: Option<u64>,
}

impl Respelt {
    fn add(&mut self, line: u64, likeness: Likeness) {
        let (count, first) = self.count_and_first.unwrap_or((0, line));
        self.count_and_first = Some((count + 1, first.min(line)));
        if likeness == Likeness::ButForZeros {
            self.first_with_other_zeros = Some(self.first_with_other_zeros.unwrap_or(line).min(line));
        }
    }

    /// Fails if a line may as well be a new row, and the user has not said which it is.
    pub fn check(&self, zeros: Option<LeadingZeros>) -> Result<()> {
        let (Some(line), None) = (self.first_with_other_zeros, zeros) else { return Ok(()) };
        bail!(
            "line {line} equals a row that the table holds, except that only one of their keys or references has \
             leading zeros, as with 007 and 7; give --leading-zeros same if a spreadsheet has dropped them, or \
             --leading-zeros new if these are different keys"
        )
    }

    pub fn note(&self) -> Option<String> {
        let (count, first) = self.count_and_first?;
        Some(format!(
            "Taken for stored rows whose references differ in spaces, accents or leading zeros: {}, starting with line \
             {first}.",
            crate::show::count(count, "line")
        ))
    }
}

impl Overlap {
    /// Fetches the rows that were written after `after`, and whose numbers and times at the `bounded` places lie within the file's.
    pub async fn find(
        snapshot: Snapshot<'_>,
        source: &Source,
        bounded: &[usize],
        after: Option<Height>,
        dir: &Path,
    ) -> Result<Self> {
        let places = &source.compared_places;
        let meaning = |row: &[Value]| meaning::of_row(snapshot.table, places, row);
        let mut ranges = BTreeMap::from_iter(bounded.iter().map(|&place| (place, (i64::MAX, i64::MIN))));
        let mut sorter = Sorter::new(dir)?;
        for line in source.lines.items() {
            let line = line?;
            let Ok(row) = &line.row else { continue };
            ranges.retain(|&place, (least, greatest)| {
                row[place].cell().int().map(|n| (*least, *greatest) = (n.min(*least), n.max(*greatest))).is_some()
            });
            sorter.push((meaning(row), Entry::Line(line)))?;
        }
        let is_later =
            |height| Condition::Compare(ColumnId::SINCE, Comparison::Greater, Version::end_of(height).0.into());
        let bounds = ranges.into_iter().flat_map(|(place, range)| within(reader::column_at(place), range));
        let condition = Condition::And(bounds.chain(after.map(is_later)).collect());
        snapshot.for_each_row(condition, |row| sorter.push((meaning(&row), Entry::Stored(row)))).await?;
        Ok(Self(sorter.into_run(dir)?))
    }

    pub fn for_each(&self, mut visit: impl FnMut(Fingerprint, Equals) -> io::Result<()>) -> io::Result<()> {
        let mut entries = self.0.items();
        let mut next = entries.read()?;
        while let Some(&(meaning, _)) = next.as_ref() {
            let mut equals = Equals::default();
            while let Some((_, entry)) = next.take_if(|(other, _)| *other == meaning) {
                match entry {
                    Entry::Stored(row) => equals.stored.push(row),
                    Entry::Line(line) => equals.lines.push(line),
                }
                next = entries.read()?;
            }
            visit(meaning, equals)?;
        }
        Ok(())
    }

    /// For rows that have no key to look up: the first line for which no stored row is left.
    pub fn first_missing_line(&self) -> io::Result<Option<u64>> {
        let mut first = None;
        self.for_each(|_, Equals { stored, lines }| {
            first = first.into_iter().chain(lines.get(stored.len()).map(|line| line.number)).min();
            Ok(())
        })?;
        Ok(first)
    }

    /// Returns all of the file's lines in their order. Those that the table holds are as it has them, and the others have
    /// ids that are free. `revise` may take a line's twin away.
    pub fn adopt(
        &self,
        source: &Source,
        formula: &IdFormula,
        revise: impl Fn(Fingerprint, &mut Pairing),
        dir: &Path,
    ) -> io::Result<Adopted> {
        let (mut sorter, mut respelt) = (unreadable_lines(source, dir)?, Respelt::default());
        // A refund that stands above its gift and bears its reference would get the gift's id. It takes the id that the
        // gift's line has given up.
        let mut vacated = HashMap::new();
        self.for_each(|meaning, equals| {
            if equals.lines.is_empty() {
                return Ok(());
            }
            let mut pairing = equals.pair(formula, source);
            let had_twins = Vec::from_iter(pairing.pairs.iter().map(|(_, twin)| twin.is_some()));
            revise(meaning, &mut pairing);
            let mut free_occurrences = 0..;
            for ((mut line, twin), had_twin) in pairing.pairs.into_iter().zip(had_twins) {
                let (Ok(row), Some(Origin { reference, occurrence, .. })) = (&mut line.row, &line.origin) else {
                    unreachable!("only sound lines are paired, and the mapping makes their ids");
                };
                match twin {
                    Some(twin) => {
                        let makes_id = |series| formula.nth(series, twin.occurrence) == twin.row[formula.place];
                        if formula.has_reference() && !formula.series(reference, row).iter().any(makes_id) {
                            respelt.add(line.number, twin.likeness);
                        }
                        if twin.occurrence != *occurrence && formula.has_reference() {
                            vacated.insert(formula.id(reference, row, twin.occurrence), row[formula.place].clone());
                        }
                        source.filled_places.iter().for_each(|&place| row[place] = twin.row[place].clone());
                        line.origin = None;
                    }
                    None if had_twin => {
                        let mut ids = free_occurrences.by_ref().map(|n| formula.id(reference, row, n));
                        row[formula.place] = ids.find(|id| !pairing.ids.contains(id)).expect("the ids do not end");
                    }
                    None => {}
                }
                sorter.push(line)?;
            }
            Ok(())
        })?;

        let (mut sorted, mut spool) = (sorter.finish()?, Spool::new(dir)?);
        while let Some(mut line) = sorted.read()? {
            while let Ok(row) = &mut line.row
                && line.origin.is_some()
                && let Some(id) = vacated.remove(&row[formula.place])
            {
                row[formula.place] = id;
            }
            spool.push(&line)?;
        }
        Ok(Adopted { lines: spool.end_run()?, respelt })
    }

    /// The same for lines with a `key` of their own, whose texts the table may spell in another way.
    pub fn respell(
        &self,
        source: &Source,
        key: &[ColumnId],
        zeros: Option<LeadingZeros>,
        dir: &Path,
    ) -> io::Result<Adopted> {
        let (mut sorter, mut respelt) = (unreadable_lines(source, dir)?, Respelt::default());
        self.for_each(|_, Equals { stored, mut lines }| {
            let mut free = BTreeSet::from_iter(stored.iter().map(|row| values_in(key, row)));
            let rows = lines.iter_mut().filter_map(|line| Some((line.number, line.row.as_mut().ok()?)));
            let mut unpaired = Vec::from_iter(rows.filter(|(_, row)| !free.remove(&values_in(key, row))));
            for likeness in Likeness::PAIRING.into_iter().filter(|&likeness| may_pair(likeness, zeros)) {
                unpaired.retain_mut(|(number, row)| {
                    let own = values_in(key, row);
                    let is_alike = |other: &Vec<Value>| Likeness::of_values(own.iter().zip(other)) == likeness;
                    let Some(spelling) = free.iter().find(|other| is_alike(other)).cloned() else { return true };
                    free.remove(&spelling);
                    respelt.add(*number, likeness);
                    key.iter().zip(spelling).for_each(|(&column, value)| row[reader::place(column)] = value);
                    false
                });
            }
            lines.into_iter().try_for_each(|line| sorter.push(line))
        })?;
        Ok(Adopted { lines: sorter.into_run(dir)?, respelt })
    }
}

impl Pairing {
    /// Takes away the twins whose references the user has declared to be different ones.
    pub fn heed(&mut self, zeros: Option<LeadingZeros>) {
        for (_, twin) in &mut self.pairs {
            twin.take_if(|twin| !may_pair(twin.likeness, zeros));
        }
    }
}

fn may_pair(likeness: Likeness, zeros: Option<LeadingZeros>) -> bool {
    likeness == Likeness::Same || zeros != Some(LeadingZeros::New)
}

fn unreadable_lines(source: &Source, dir: &Path) -> io::Result<Sorter<Line>> {
    let mut sorter = Sorter::new(dir)?;
    for line in source.lines.items().filter(|line| !line.as_ref().is_ok_and(|line| line.row.is_ok())) {
        sorter.push(line?)?;
    }
    Ok(sorter)
}

fn within(column: ColumnId, (least, greatest): (i64, i64)) -> Vec<Condition> {
    if least == greatest {
        return vec![Condition::equal(column, least.into())];
    }
    let bounds = [(Comparison::GreaterOrEqual, least), (Comparison::LessOrEqual, greatest)];
    bounds.map(|(comparison, bound)| Condition::Compare(column, comparison, bound.into())).into()
}

impl Equals {
    /// The values that they share, but for their spelling.
    pub fn row(&self) -> &[Value] {
        self.stored.first().map_or_else(|| self.lines[0].made().0, Vec::as_slice)
    }

    pub fn pair(self, formula: &IdFormula, source: &Source) -> Pairing {
        let count = (self.stored.len() + self.lines.len()) as u64;
        let mut free = BTreeMap::from_iter(self.stored.into_iter().map(|row| (row[formula.place].clone(), row)));
        let ids = free.keys().chain(self.lines.iter().map(|line| &line.made().0[formula.place])).cloned().collect();
        let mut pairs = Vec::from_iter(self.lines.into_iter().map(|line| {
            let (row, &Origin { occurrence, .. }) = line.made();
            let twin = free.remove(&row[formula.place]).map(|row| Twin { row, occurrence, likeness: Likeness::Same });
            (line, twin)
        }));
        if formula.has_reference() {
            for likeness in Likeness::PAIRING {
                for (line, twin) in pairs.iter_mut().filter(|(_, twin)| twin.is_none()) {
                    if free.is_empty() {
                        break;
                    }
                    let (row, origin) = line.made();
                    let last_occurrence = source.shared_references.get(&fingerprint(&origin.reference)).unwrap_or(&0);
                    let mut ids = formula.ids_by_reference(origin, row, last_occurrence + SPARE_OCCURRENCES, likeness);
                    *twin =
                        ids.find_map(|(id, occurrence)| Some(Twin { row: free.remove(&id)?, occurrence, likeness }));
                }
            }
            return Pairing { pairs, has_spare_rows: false, ids };
        }
        // A row was made under the label if its id can be made again from its own spelling.
        let rows = free.values().map(Vec::as_slice).chain(pairs.iter().map(|(line, _)| line.made().0));
        let spellings = BTreeSet::from_iter(rows.filter(|_| !free.is_empty()).flat_map(|row| formula.series(&[], row)));
        let candidates = spellings.iter().flat_map(|series| (0..count + SPARE_OCCURRENCES).map(move |n| (series, n)));
        let twins = candidates.filter_map(|(series, occurrence)| {
            Some(Twin { row: free.remove(&formula.nth(series, occurrence))?, occurrence, likeness: Likeness::Same })
        });
        let mut twins = VecDeque::from_iter(twins);
        for (line, twin) in pairs.iter_mut().filter(|(_, twin)| twin.is_none()) {
            let is_alike = |twin: &Twin| {
                let values = source.compared_places.iter().map(|&place| (&line.made().0[place], &twin.row[place]));
                Likeness::of_values(values) != Likeness::Different
            };
            *twin = twins.iter().position(is_alike).and_then(|place| twins.remove(place));
        }
        Pairing { has_spare_rows: !twins.is_empty(), pairs, ids }
    }
}
