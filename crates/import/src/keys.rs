//! Finds the stored row of a line that has a key or a reference, even if the two files have spelt that differently.

use super::{
    overlap::Stored,
    source::{Line, Source},
};
use crate::reader::{
    self,
    meaning::{self, Fingerprint, fingerprint},
};
use itertools::Itertools;
use std::collections::{HashMap, HashSet};
use troth_model::{ColumnId, Value};

/// So many spellings of references are tried for each of the two purposes. After that only the last to succeed is.
const GUESSES_MAX: usize = 1 << 14;

pub struct Keys<'a> {
    source: &'a Source,
    pub key: &'a [ColumnId],
    guesses_left: usize,
    /// For each cell of a reference, the place of the spelling in which a row was last found.
    style: Option<Vec<usize>>,
    /// The present keys of the rows that equal no line, by their identities.
    unclaimed: HashMap<Fingerprint, Vec<Value>>,
    /// A refund that stands above its gift and bears its reference would get the gift's id. It takes the id that the
    /// gift's line has given up.
    vacated: HashMap<Value, Value>,
}

impl<'a> Keys<'a> {
    pub fn new(source: &'a Source, key: &'a [ColumnId]) -> Self {
        Self { source, key, guesses_left: GUESSES_MAX, style: None, unclaimed: HashMap::new(), vacated: HashMap::new() }
    }

    /// Whether a line or a row is known by more than its values.
    pub fn has_key(&self, row: &[Value]) -> bool {
        let is_given = |&column: &ColumnId| ![Value::Null, "".into()].contains(&row[reader::place(column)]);
        self.source.formula.as_ref().map_or_else(|| self.key.iter().all(is_given), |formula| formula.has_reference())
    }

    /// Pairs lines and rows that have equal values. Returns each line with its row, and the rows that are left over.
    pub fn pair(&mut self, lines: Vec<Line>, rows: Vec<Stored>) -> (Vec<(Line, Option<Stored>)>, Vec<Stored>) {
        let mut free = rows.into_iter().rev().into_group_map_by(|stored| self.identity(&stored.version.row));
        let mut take = |identity| free.get_mut(&identity).and_then(Vec::pop);
        let mut pairs = Vec::from_iter(lines.into_iter().map(|line| (take(self.identity(line.sound())), line)));
        free.retain(|_, rows| !rows.is_empty());
        for (stored, line) in pairs.iter_mut().filter(|(stored, _)| stored.is_none()) {
            let found = (!free.is_empty()).then(|| self.search(line, |identity| free.contains_key(identity))).flatten();
            let Some(((identity, id), formula)) = found.zip(self.source.formula.as_ref()) else { continue };
            *stored = free.remove(&identity).and_then(|mut rows| rows.pop());
            if id != line.sound()[formula.place] {
                self.vacated.insert(id, line.sound()[formula.place].clone());
            }
        }
        let rest = Vec::from_iter(free.into_values().flatten().sorted());
        for stored in rest.iter().filter(|stored| self.has_key(&stored.version.row)).collect_vec() {
            self.unclaimed.insert(self.identity(&stored.version.row), self.key_of(stored.latest()));
        }
        (pairs.into_iter().map(|(stored, line)| (line, stored)).collect(), rest)
    }

    /// Call it once all the lines are paired.
    pub fn end_pairing(&mut self) {
        self.guesses_left = GUESSES_MAX;
    }

    /// Gives a new line a free id. If the table has its key with other values, it gets that row's, and will be rejected.
    pub fn settle(&mut self, line: &mut Line) {
        let unclaimed = std::mem::take(&mut self.unclaimed);
        let respelt = (!unclaimed.is_empty()).then(|| self.search(line, |it| unclaimed.contains_key(it))).flatten();
        let taken = unclaimed.get(&respelt.map_or_else(|| self.identity(line.sound()), |(identity, _)| identity));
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
        let tidy = |value| match value {
            Value::Bytes(ref text) if let Ok(text) = str::from_utf8(text) => meaning::tidy(text).as_str().into(),
            other => other,
        };
        match &self.source.formula {
            Some(formula) => fingerprint(&row[formula.place]),
            None => fingerprint(&Vec::from_iter(self.key_of(row).into_iter().map(tidy))),
        }
    }

    /// Tries the other ids that the line's reference may have had: in another spelling, under another owner, or at another
    /// place among the lines that share it. Also returns the id that this place has in the line's own spelling.
    fn search(&mut self, line: &Line, is_stored: impl Fn(&Fingerprint) -> bool) -> Option<(Fingerprint, Value)> {
        let (formula, own) = self.source.formula.as_ref().zip(line.origin.as_ref().map(|it| &it.reference))?;
        let places = 0..self.source.shared_references.get(&fingerprint(own)).unwrap_or(&0) + 3;
        let spellings = formula.speller.spellings(own);
        let guesses = spellings.iter().map(|cell| 0..cell.len()).multi_cartesian_product().take(self.guesses_left);
        let mut tried = HashSet::new();
        [vec![0; own.len()]].into_iter().chain(self.style.clone()).chain(guesses).find_map(|style| {
            self.guesses_left = self.guesses_left.saturating_sub(1);
            let spelt: Vec<_> =
                spellings.iter().zip(&style).map(|(cell, &n)| cell.get(n).cloned()).collect::<Option<_>>()?;
            let mut all =
                formula.series(&spelt, line.sound()).take(if tried.insert(spelt.clone()) { usize::MAX } else { 0 });
            let (identity, n) = all.find_map(|series| {
                places.clone().map(|n| (fingerprint(&formula.nth(&series, n)), n)).find(|(it, _)| is_stored(it))
            })?;
            self.style = Some(style);
            Some((identity, formula.nth(&formula.present_series(own, line.sound()), n)))
        })
    }
}
