//! Tells which stored row is which line's twin, among those that mean the same.
//!
//! A row with a made id is a line's twin only if that id can be made again under the mapping's label.

use super::{
    overlap::{self, Equals, Search},
    repeats,
    snapshot::values_in,
    source::{Line, Source},
};
use crate::reader::{
    self, IdFormula, Origin, Style,
    meaning::{self, Likeness, fingerprint},
};
use itertools::Itertools;
use std::collections::{BTreeMap, BTreeSet, HashSet, VecDeque};
use troth_model::{ColumnId, Height, Table, Value};

/// Rows of a series of equal lines may have been deleted, so ids are tried this far beyond those that can be counted.
const SPARE_OCCURRENCES: u64 = 8;
/// After so many spellings, only the ids of a gift and its refund are tried.
const THOROUGH_TRIES: usize = 64;
/// So many spellings are tried for every line. That covers the common ones of two cells.
const USUAL_GUESSES: usize = 192;
const STYLES_MAX: usize = 8;

/// What the user says of a line that may or may not be a stored row.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Answer {
    /// It is that row, so pass over it
    Same,
    /// It is another, so store it
    New,
}

/// What a line is known by, if that depends on its spelling.
#[derive(Clone, Copy)]
pub enum Identity<'a> {
    Made(&'a IdFormula),
    TextKey(&'a [ColumnId]),
}

pub struct Matcher<'a> {
    pub table: &'a Table,
    pub source: &'a Source,
    pub identity: Identity<'a>,
    pub zeros: Option<Answer>,
    /// Those in which references were last found. They are tried first.
    styles: VecDeque<Style>,
    /// How many lines were sought in vain, and after how many the next is sought in all its spellings.
    misses: u64,
    next_full_search: u64,
}

/// Lines with one meaning, each with a stored row if one is left for it.
pub struct Pairing {
    pub pairs: Vec<(Line, Option<Twin>)>,
    /// The rows that are left over and may have been stored under the label. With a reference, any may have been.
    pub spare_rows: Vec<Vec<Value>>,
    /// The made ids of the rows that are left over and are not known to be of the label.
    pub strangers: Vec<Value>,
    /// The made ids of all the stored rows and all the lines.
    pub ids: HashSet<Value>,
}

pub struct Twin {
    /// The line's row, with the key that the table has for it.
    pub row: Vec<Value>,
    pub occurrence: u64,
    /// That of its reference or key to the line's, if they are spelt differently.
    pub likeness: Option<Likeness>,
    /// If not, the table has other values under that key.
    pub is_equal: bool,
}

impl<'a> Matcher<'a> {
    /// `None` if the lines have no key, or one that has a single spelling.
    pub fn new(table: &'a Table, source: &'a Source, zeros: Option<Answer>) -> Option<Self> {
        let has_text = |key: &&[ColumnId]| key.iter().any(|column| table.columns[column.index()].kind.is_text());
        let text_key = repeats::lookup_key(table, &source.filled_places).filter(has_text).map(Identity::TextKey);
        let identity = source.formula.as_ref().map(Identity::Made).or(text_key)?;
        Some(Self { table, source, identity, zeros, styles: VecDeque::new(), misses: 0, next_full_search: 0 })
    }

    pub fn search(&self, after: Option<Height>) -> Search<'a> {
        let Self { table, source, .. } = *self;
        let meaningful = match self.identity {
            Identity::Made(_) => source.compared_places.clone(),
            Identity::TextKey(key) => key.iter().map(|&column| reader::place(column)).sorted().collect(),
        };
        let key = repeats::lookup_key(table, &source.filled_places);
        let made_id = source.formula.as_ref().map(|formula| reader::column_at(formula.place));
        let may_share_ids = source.formula.as_ref().is_some_and(IdFormula::has_reference);
        Search {
            key,
            made_id,
            may_share_ids,
            has_margin: made_id.is_some(),
            ..Search::new(meaningful, overlap::period_places(table, source), after)
        }
    }

    pub fn pair(&mut self, equals: Equals) -> Pairing {
        let formula = match self.identity {
            Identity::Made(formula) => formula,
            Identity::TextKey(key) => return self.pair_by_key(key, equals),
        };
        let Equals { stored, former, lines } = equals;
        let id = |row: &[Value]| row[formula.place].clone();
        let mut strangers = Vec::from_iter(stored.iter().map(|row| id(row)));
        // An update may have changed only the spelling, so each version of a row may show what its id was made from.
        let versions = stored.iter().chain(&former).filter(|_| !formula.has_reference());
        let versions = Vec::from_iter(versions.cloned());
        let mut free = BTreeMap::from_iter(former.into_iter().chain(stored).map(|row| (id(&row), row)));
        let ids = free.keys().cloned().chain(lines.iter().map(|line| id(line.made().0))).collect();
        let mut pairs = Vec::from_iter(lines.into_iter().map(|line| {
            let (row, &Origin { occurrence, .. }) = line.made();
            let twin = free.remove(&row[formula.place]).map(|row| Twin::new(row, occurrence));
            (line, twin)
        }));
        let mut spare_rows = Vec::new();
        if formula.has_reference() {
            // Exports overlap at one of their ends.
            let middle = pairs.len() / 2;
            let (first, last) = pairs.split_at_mut(middle);
            for (line, twin) in first.iter_mut().interleave(last.iter_mut().rev()).filter(|(_, twin)| twin.is_none()) {
                *twin = self.take_by_reference(formula, line, &mut free);
            }
            spare_rows.extend(free.values().cloned());
        } else if !free.is_empty() {
            spare_rows = self.pair_by_values(formula, &versions, &mut pairs, &mut free);
        }
        strangers.retain(|id| free.contains_key(id));
        Pairing { pairs, spare_rows, strangers, ids }
    }

    /// For a line that has no twin: the id under which the table has its reference with other values, if the line's own
    /// is not that. Beyond the styles in which other lines were found, it tries so many `guesses`.
    pub fn taken_id(
        &self,
        formula: &IdFormula,
        line: &Line,
        guesses: usize,
        is_taken: impl Fn(&Value) -> bool,
    ) -> Option<Value> {
        let (row, origin) = line.made();
        if is_taken(&row[formula.place]) || guesses == 0 && self.styles.is_empty() {
            return None;
        }
        let spellings = formula.speller.spellings(&origin.reference);
        let styles = self.styles.iter().cloned().chain(spellings.styles().take(guesses));
        let sure = Vec::from_iter(self.likenesses().filter(|&likeness| self.is_sure(likeness)));
        let references = styles.filter_map(|style| sure.iter().find_map(|&it| spellings.spelt(&style, it)));
        // Without --dates, the spelling 03/04 may be that of either of two days, and here no equal values confirm it.
        let is_plain =
            |other: &Vec<String>| formula.speller.meanings(other) == formula.speller.meanings(&origin.reference);
        references.into_iter().find_map(|reference| {
            let id = formula.series(&reference, row).iter().map(|series| formula.nth(series, 0)).find(&is_taken);
            id.filter(|_| is_plain(&reference))
        })
    }

    /// Those that can pair a line with a row, in the order in which they are tried.
    fn likenesses(&self) -> impl Iterator<Item = Likeness> + use<> {
        [Likeness::Same].into_iter().chain((self.zeros != Some(Answer::New)).then_some(Likeness::ButForZeros))
    }

    /// Whether keys with this likeness are one, whatever the other values are.
    fn is_sure(&self, likeness: Likeness) -> bool {
        likeness == Likeness::Same || self.zeros == Some(Answer::Same)
    }

    fn take_by_reference(
        &mut self,
        formula: &IdFormula,
        line: &Line,
        free: &mut BTreeMap<Value, Vec<Value>>,
    ) -> Option<Twin> {
        if free.is_empty() {
            return None;
        }
        let (row, Origin { reference: own, .. }) = line.made();
        let last = *self.source.shared_references.get(&fingerprint(own)).unwrap_or(&0);
        let spellings = formula.speller.spellings(own);
        // Where many new lines equal stored rows, ever fewer get a full search. One that succeeds shows the style of all.
        let is_full = self.misses >= self.next_full_search;
        let limit = if is_full || own.len() == 1 { usize::MAX } else { USUAL_GUESSES };
        let known = self.likenesses().cartesian_product(self.styles.iter().cloned());
        let guesses =
            self.likenesses().flat_map(|likeness| spellings.styles().take(limit).map(move |style| (likeness, style)));
        let found = known.chain(guesses).enumerate().find_map(|(tries, (likeness, style))| {
            let reference = spellings.spelt(&style, likeness)?;
            let occurrences = last + if tries < THOROUGH_TRIES { SPARE_OCCURRENCES } else { 2 };
            let all = formula.series(&reference, row);
            let mut candidates = (0..occurrences).cartesian_product(&all);
            let twin = candidates.find_map(|(n, series)| Some(Twin::new(free.remove(&formula.nth(series, n))?, n)))?;
            Some((style, Twin { likeness: (reference != *own).then_some(likeness), ..twin }))
        });
        let Some((style, twin)) = found else {
            self.misses += 1;
            if is_full {
                self.next_full_search = self.misses + self.misses / 16;
            }
            return None;
        };
        if !self.styles.contains(&style) {
            self.styles.push_front(style);
            self.styles.truncate(STYLES_MAX);
        }
        Some(twin)
    }

    /// A row was made under the label if its id can be made again from its own spelling. Returns those left over.
    fn pair_by_values(
        &self,
        formula: &IdFormula,
        versions: &[Vec<Value>],
        pairs: &mut [(Line, Option<Twin>)],
        free: &mut BTreeMap<Value, Vec<Value>>,
    ) -> Vec<Vec<Value>> {
        let last_occurrence = pairs.iter().map(|(line, _)| line.made().1.occurrence).max().unwrap_or(0);
        let occurrences = versions.len() as u64 + last_occurrence + 1 + SPARE_OCCURRENCES;
        let rows = versions.iter().map(Vec::as_slice).chain(pairs.iter().map(|(line, _)| line.made().0));
        let spellings = BTreeSet::from_iter(rows.flat_map(|row| formula.series(&[], row)));
        let candidates = spellings.iter().cartesian_product(0..occurrences);
        let twins = candidates.filter_map(|(series, n)| Some(Twin::new(free.remove(&formula.nth(series, n))?, n)));
        let mut twins = VecDeque::from_iter(twins);
        for (line, twin) in pairs.iter_mut().filter(|(_, twin)| twin.is_none()) {
            let is_alike = |twin: &Twin| {
                let values = self.source.compared_places.iter().map(|&n| (&line.made().0[n], &twin.row[n]));
                self.likenesses().contains(&Likeness::of_values(values))
            };
            *twin = twins.iter().position(is_alike).and_then(|place| twins.remove(place));
        }
        twins.into_iter().map(|twin| twin.row).collect()
    }

    /// Here it is only the keys that mean the same.
    fn pair_by_key(&self, key: &[ColumnId], Equals { stored, former, lines }: Equals) -> Pairing {
        let meaning = |row: &[Value]| meaning::of_row(self.table, &self.source.compared_places, row);
        let mut free = BTreeMap::<_, Vec<_>>::new();
        for row in stored.iter().chain(&former).filter(|_| !lines.is_empty()) {
            free.entry(values_in(key, row)).or_default().push(meaning(row));
        }
        free.retain(|key: &Vec<Value>, _| !key.contains(&Value::Null));
        let mut pairs = Vec::from_iter(lines.into_iter().map(|line| {
            let twin = free.remove(&values_in(key, line.sound())).map(|_| Twin::new(line.sound().into(), 0));
            (line, twin)
        }));
        let with_other_values = self.likenesses().filter(|&likeness| self.is_sure(likeness)).map(|it| (it, false));
        for (likeness, is_equal) in self.likenesses().map(|likeness| (likeness, true)).chain(with_other_values) {
            for (line, twin) in pairs.iter_mut().filter(|(_, twin)| twin.is_none()) {
                let own = values_in(key, line.sound());
                // Only its values can show that a line with no key is the row whose key is empty text.
                if !is_equal && own.contains(&Value::Null) {
                    continue;
                }
                let is_twin = |other: &Vec<Value>, versions: &mut Vec<_>| {
                    Likeness::of_values(own.iter().zip(other)) == likeness
                        && versions.contains(&meaning(line.sound())) == is_equal
                };
                let Some((spelling, _)) = free.extract_if(.., is_twin).next() else { continue };
                let mut row = line.sound().to_vec();
                key.iter().zip(spelling).for_each(|(&column, value)| row[reader::place(column)] = value);
                *twin = Some(Twin { row, occurrence: 0, likeness: Some(likeness), is_equal });
            }
        }
        Pairing { pairs, spare_rows: Vec::new(), strangers: Vec::new(), ids: HashSet::new() }
    }
}

impl Twin {
    fn new(row: Vec<Value>, occurrence: u64) -> Self {
        Self { row, occurrence, likeness: None, is_equal: true }
    }
}
