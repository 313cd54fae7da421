//! Finds the stored row of a line that has a key or a reference, even if the two files have spelt that differently.

use super::{
    overlap::Stored,
    source::{Line, Source},
};
use crate::reader::{
    self, Style,
    meaning::{self, Fingerprint, fingerprint},
};
use itertools::Itertools;
use std::collections::{HashMap, VecDeque};
use troth_model::{ColumnId, Value};

/// So many spellings of a reference are tried against the rows that equal its line, unless it gets a full search.
const USUAL_GUESSES: usize = 192;
/// The new lines share so many, to find their references in rows with other values.
const SHARED_GUESSES: usize = 1 << 17;
const STYLES_MAX: usize = 8;

pub struct Keys<'a> {
    source: &'a Source,
    pub key: &'a [ColumnId],
    /// Whether 007 and 7 are one reference. It is `None` until the user has said.
    ignores_zeros: Option<bool>,
    /// The first line that was paired although that is unknown, with its row.
    pub but_for_zeros: Option<(u64, Stored)>,
    /// Those in which rows were last found.
    styles: VecDeque<Style>,
    new_lines: usize,
    /// How many lines were sought among equal rows in vain, and after how many the next gets a full search.
    misses: usize,
    next_full_search: usize,
    /// The present keys of the rows that equal no line, by their identities.
    unclaimed: HashMap<Fingerprint, Vec<Value>>,
    /// A refund that stands above its gift and bears its reference would get the gift's id. It takes the id that the
    /// gift's line has given up.
    vacated: HashMap<Value, Value>,
}

/// A stored id that was made from a line's reference.
struct Found {
    identity: Fingerprint,
    reference: Vec<String>,
    differs_in_zeros: bool,
    /// The id that its place among the lines with that reference has in the line's own spelling.
    own_id: Value,
}

impl<'a> Keys<'a> {
    pub fn new(source: &'a Source, key: &'a [ColumnId], ignores_zeros: Option<bool>) -> Self {
        Self {
            source,
            key,
            ignores_zeros,
            but_for_zeros: None,
            styles: VecDeque::new(),
            new_lines: 0,
            misses: 0,
            next_full_search: 0,
            unclaimed: HashMap::new(),
            vacated: HashMap::new(),
        }
    }

    /// Whether a line or a row is known by more than its values.
    pub fn has_key(&self, row: &[Value]) -> bool {
        let is_given = |&column: &ColumnId| ![Value::Null, "".into()].contains(&row[reader::place(column)]);
        self.source.formula.as_ref().map_or_else(|| self.key.iter().all(is_given), |formula| formula.has_reference())
    }

    /// Whether a spreadsheet would leave the key as it is.
    pub fn is_bare(&self, row: &[Value]) -> bool {
        self.key_under(meaning::tidy, row) == self.key_under(meaning::of_text, row)
    }

    /// Pairs lines and rows that have equal values. Returns each line with its row, and the rows that are left over.
    pub fn pair(&mut self, lines: Vec<Line>, rows: Vec<Stored>) -> (Vec<(Line, Option<Stored>)>, Vec<Stored>) {
        let mut free = rows.into_iter().rev().into_group_map_by(|stored| self.identity(&stored.version.row));
        let mut take = |identity| free.get_mut(&identity).and_then(Vec::pop);
        let mut pairs = Vec::from_iter(lines.into_iter().map(|line| (take(self.identity(line.sound())), line)));
        free.retain(|_, rows| !rows.is_empty());
        for (stored, line) in pairs.iter_mut().filter(|(stored, _)| stored.is_none()) {
            let formula = self.source.formula.as_ref().filter(|_| !free.is_empty());
            let Some((formula, found)) = formula.and_then(|it| Some((it, self.find_among_equals(line, &free)?))) else {
                self.new_lines += 1;
                continue;
            };
            *stored = free.remove(&found.identity).and_then(|mut rows| rows.pop());
            if found.differs_in_zeros && self.but_for_zeros.is_none() {
                self.but_for_zeros = stored.clone().map(|stored| (line.number, stored));
            }
            if found.own_id != line.sound()[formula.place] {
                self.vacated.insert(found.own_id, line.sound()[formula.place].clone());
            }
        }
        let rest = Vec::from_iter(free.into_values().flatten().sorted());
        for stored in rest.iter().filter(|stored| self.has_key(&stored.version.row)).collect_vec() {
            self.unclaimed.insert(self.identity(&stored.version.row), self.key_of(stored.latest()));
        }
        (pairs.into_iter().map(|(stored, line)| (line, stored)).collect(), rest)
    }

    /// Where many new lines equal stored rows, ever fewer get a full search. One that succeeds shows the style of all.
    fn find_among_equals(&mut self, line: &Line, rows: &HashMap<Fingerprint, Vec<Stored>>) -> Option<Found> {
        let is_full = self.misses >= self.next_full_search;
        let guesses = if is_full || line.origin.as_ref()?.reference.len() == 1 { usize::MAX } else { USUAL_GUESSES };
        let found = self.search(line, guesses, self.ignores_zeros != Some(false), |it| rows.contains_key(it));
        if found.is_none() {
            self.misses += 1;
            self.next_full_search = if is_full { self.misses + self.misses / 16 } else { self.next_full_search };
        }
        found
    }

    /// Gives a new line a free id. If the table has its key with other values, it gets that row's, and will be rejected.
    pub fn settle(&mut self, line: &mut Line) {
        let unclaimed = std::mem::take(&mut self.unclaimed);
        let (guesses, with_zeros) = (SHARED_GUESSES / self.new_lines.max(1), self.ignores_zeros == Some(true));
        let found =
            (!unclaimed.is_empty()).then(|| self.search(line, guesses, with_zeros, |it| unclaimed.contains_key(it)));
        // Without --dates, the spelling 03/04 may be that of either of two days, and here no equal values confirm it.
        let is_plain = |found: &Found| {
            let speller = self.source.formula.as_ref().map(|formula| &formula.speller);
            speller
                .zip(line.origin.as_ref())
                .is_some_and(|(it, own)| it.meanings(&own.reference) == it.meanings(&found.reference))
        };
        let identity = found.flatten().filter(is_plain).map_or_else(|| self.identity(line.sound()), |it| it.identity);
        let taken = unclaimed.get(&identity);
        if let (Some(formula), Ok(row)) = (&self.source.formula, &mut line.row) {
            while let Some(free) = self.vacated.remove(&row[formula.place]) {
                row[formula.place] = free;
            }
        }
        taken.inspect(|key| self.give(line, key));
        self.unclaimed = unclaimed;
    }

    pub fn key_of(&self, row: &[Value]) -> Vec<Value> {
        super::snapshot::values_in(self.key, row)
    }

    pub fn give(&self, line: &mut Line, key: &[Value]) {
        let row = line.row.as_mut().ok().expect("only sound lines are paired");
        self.key.iter().zip(key).for_each(|(&column, value)| row[reader::place(column)] = value.clone());
    }

    /// A made id, or else the key without the padding of its texts.
    fn identity(&self, row: &[Value]) -> Fingerprint {
        match &self.source.formula {
            Some(formula) => fingerprint(&row[formula.place]),
            None => fingerprint(
                &self.key_under(if self.ignores_zeros == Some(true) { meaning::of_text } else { meaning::tidy }, row),
            ),
        }
    }

    fn key_under(&self, meaning: fn(&str) -> String, row: &[Value]) -> Vec<Value> {
        let of_value = |value| match value {
            Value::Bytes(ref text) if let Ok(text) = str::from_utf8(text) => meaning(text).as_str().into(),
            other => other,
        };
        self.key_of(row).into_iter().map(of_value).collect()
    }

    /// Tries the other ids that the line's reference may have had: in another spelling, under another owner, or at another
    /// place among the lines that share it. Beyond the styles in which other lines were found, it tries so many `guesses`.
    fn search(
        &mut self,
        line: &Line,
        guesses: usize,
        with_zeros: bool,
        is_stored: impl Fn(&Fingerprint) -> bool,
    ) -> Option<Found> {
        let (formula, own) = self.source.formula.as_ref().zip(line.origin.as_ref().map(|it| &it.reference))?;
        let places = 0..self.source.shared_references.get(&fingerprint(own)).unwrap_or(&0) + 3;
        let find = |reference: Vec<String>, differs_in_zeros| {
            let (identity, n) = formula.series(&reference, line.sound()).find_map(|series| {
                places.clone().map(|n| (fingerprint(&formula.nth(&series, n)), n)).find(|(it, _)| is_stored(it))
            })?;
            let own_id = formula.nth(&formula.present_series(own, line.sound()), n);
            Some(Found { identity, reference, differs_in_zeros, own_id })
        };
        let found = find(own.clone(), false);
        if found.is_some() || guesses == 0 && self.styles.is_empty() {
            return found;
        }
        let spellings = formula.speller.spellings(own);
        let mut styles = self.styles.clone().into_iter().chain(spellings.styles().skip(1).take(guesses));
        let (style, found) = styles.find_map(|style| {
            let (reference, differs_in_zeros) =
                spellings.spelt(&style).filter(|(_, differs)| with_zeros || !differs)?;
            Some((style, find(reference, differs_in_zeros)?))
        })?;
        if !self.styles.contains(&style) {
            self.styles.push_front(style);
            self.styles.truncate(STYLES_MAX);
        }
        Some(found)
    }
}
