//! Gives each line of a file its id by the [`IdFormula`], and notices a line that repeats an earlier one's reference.

use super::{
    IdFormula,
    counters::Counters,
    joined::Joined,
    layout::Layout,
    meaning::{self, Fingerprint, fingerprint},
    options::Action,
    record::Record,
};
use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{io, path::Path};
use troth_model::Value;

pub struct Ids {
    pub formula: IdFormula,
    /// That of the last id.
    pub origin: Origin,
    pub joined: Joined,
    /// The fields that hold a line's reference.
    sources: Vec<usize>,
    /// The fields that are not stored.
    unstored: Vec<usize>,
    occurrences: Counters,
}

/// What is known of a line with a made id, beyond its values.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize, PartialEq, Eq, PartialOrd, Ord)]
pub struct Origin {
    pub reference: Vec<String>,
    /// How many earlier lines of the file have its reference, or its values if there is none.
    pub occurrence: u64,
}

impl Ids {
    pub fn new(formula: IdFormula, layout: &Layout, header: &Record, dir: &Path) -> Result<Self> {
        let sources = layout.id_sources.clone();
        let unstored = Vec::from_iter((0..header.len()).filter(|n| !layout.stores(*n) && !sources.contains(n)));
        let joined = Joined::new(unstored.iter().copied());
        let occurrences = Counters::new(dir, 1 << 16).context("cannot make a scratch file")?;
        Ok(Self { formula, origin: Origin::default(), joined, sources, unstored, occurrences })
    }

    /// Refuses a record that has nothing to identify it. Its id would be that of any such line in another file.
    pub fn check(&self, record: &Record) -> Result<()> {
        let texts = self.sources.iter().map(|&source| record.str(source)).collect::<Result<Vec<_>>>()?;
        ensure!(
            texts.is_empty() || texts.iter().any(|text| !text.trim().is_empty()),
            "there is nothing to make its id from"
        );
        Ok(())
    }

    /// Whether the line is to be left out because an earlier one has its `values` and any reference, as where overlapping
    /// exports were joined.
    pub fn is_repeat(&mut self, record: &Record, values: Fingerprint, action: Option<Action>) -> Result<bool> {
        if action == Some(Action::Keep) {
            return Ok(false);
        }
        let text = |field| String::from_utf8_lossy(record.bytes(field));
        if !self.formula.has_reference() {
            return Ok(self.joined.see(&mut self.occurrences, record, values)? && action.is_some());
        }
        let reference = Vec::from_iter(self.sources.iter().map(|&n| meaning::tidy(&text(n))));
        let line = fingerprint(&(&reference, values));
        let cells = Vec::from_iter(self.unstored.iter().map(|&n| meaning::of_cell(&text(n))));
        let is_repeat = self.occurrences.increment(line)? > 0;
        let is_exact = self.occurrences.increment(fingerprint(&(line, cells)))? > 0;
        // Within one export, such lines may be two equal items of an order.
        let is_first_of_part = self.occurrences.increment(fingerprint(&(record.part, line)))? == 0;
        let is_repeat = self.is_respelt_in_earlier_part(&reference, values, record.part)? || is_repeat;
        ensure!(
            is_exact && is_first_of_part || !is_repeat || action.is_some(),
            "an earlier line has the same reference and values; give --repeats skip if the two are one entry, \
             or --repeats keep if they are two"
        );
        Ok(is_repeat)
    }

    /// One export that has both 007 and 7 means two references. Of two exports, a spreadsheet may have saved one.
    fn is_respelt_in_earlier_part(&mut self, reference: &[String], values: Fingerprint, part: u64) -> io::Result<bool> {
        let meanings = self.formula.speller.meanings(reference);
        let [all, bare] = ["all", "bare"].map(|kind| fingerprint(&(kind, &meanings, values)));
        let in_part = |key| fingerprint(&(part, key));
        let counts = &mut self.occurrences;
        let has_any = counts.increment(all)? > counts.increment(in_part(all))?;
        // It never makes 01 of 001.
        if reference.iter().any(|cell| meaning::of_text(cell) != *cell) {
            return Ok(has_any && counts.get(bare)? > counts.get(in_part(bare))?);
        }
        counts.increment(bare)?;
        counts.increment(in_part(bare))?;
        Ok(has_any)
    }

    pub fn make(&mut self, record: &Record, row: &[Value]) -> io::Result<Value> {
        let text = |field| String::from_utf8_lossy(record.bytes(field).trim_ascii());
        let reference = Vec::from_iter(self.sources.iter().map(|&source| text(source).into_owned()));
        let series = self.formula.present_series(&reference, row);
        let occurrence = self.occurrences.increment(*series.contents.first_chunk().expect("a hash is longer"))?;
        self.origin = Origin { reference, occurrence };
        Ok(self.formula.nth(&series, occurrence))
    }
}
