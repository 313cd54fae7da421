//! Notices overlapping exports that were joined in one file, where no reference tells their lines apart.
//!
//! A repeated header may also begin a new page of one export, and equal gifts can lie on both sides of that.

use super::{
    counters::Counters,
    meaning::{self, Fingerprint, fingerprint},
    record::Record,
};
use anyhow::{Result, bail};
use std::io;

#[derive(Default)]
pub struct Joined {
    previous: Option<Line>,
    /// The fields that are not stored, each with whether it has only numbered the lines of each part so far.
    unstored: Vec<(usize, bool)>,
    /// Whether each line so far has had other figures than the one above it, as it has with a running balance.
    have_figures_varied: Option<bool>,
    /// The first line that is more likely a copy than an equal gift.
    copy: Option<u64>,
}

#[derive(Clone, Copy)]
struct Line {
    number: u64,
    part: u64,
    /// Within its part, from 1.
    place: u64,
    values: Fingerprint,
    /// Of its cells that have digits and are not stored, such as a balance.
    figures: Fingerprint,
}

impl Joined {
    pub fn new(unstored: impl Iterator<Item = usize>) -> Self {
        Self { unstored: unstored.map(|field| (field, true)).collect(), ..Self::default() }
    }

    /// Says whether the line repeats one of an earlier part, with its `values` and its figures.
    pub fn see(&mut self, counts: &mut Counters, record: &Record, values: Fingerprint) -> io::Result<bool> {
        let part = record.part;
        let place = self.previous.filter(|above| above.part == part).map_or(1, |above| above.place + 1);
        let line = Line { number: record.line, part, place, values, figures: self.figures(record, place) };
        let is_repeat = recurs(counts, part, fingerprint(&(values, line.figures)))?;
        let Some(above) = self.previous.replace(line).filter(|_| self.copy.is_none()) else { return Ok(is_repeat) };
        let pair = fingerprint(&(above.values, above.figures, values, line.figures));
        if place > 1 && above.values != values && recurs(counts, part, pair)? {
            self.copy = Some(above.number);
        } else if !is_repeat {
            *self.have_figures_varied.get_or_insert(true) &= above.figures != line.figures;
        } else if self.have_figures_varied == Some(true) {
            self.copy = Some(line.number);
        }
        Ok(is_repeat)
    }

    /// Call it after the last line, unless the user has said what such lines are.
    pub fn check(&self) -> Result<()> {
        let Some(line) = self.copy else { return Ok(()) };
        bail!(
            "line {line} is below a repeated header and equals a line above that, so overlapping exports may have been \
             joined; give --repeats skip if such lines are one entry, or --repeats keep if they are two"
        )
    }

    fn figures(&mut self, record: &Record, place: u64) -> Fingerprint {
        let figures = self.unstored.iter_mut().filter_map(|(field, numbers_lines)| {
            let text = String::from_utf8_lossy(record.bytes(*field));
            *numbers_lines &= text.trim().parse().is_ok_and(|number: u64| (place - 1..=place).contains(&number));
            (!*numbers_lines && text.contains(|letter: char| letter.is_ascii_digit())).then(|| meaning::of_cell(&text))
        });
        fingerprint(&Vec::from_iter(figures))
    }
}

/// Counts a `key`, and says whether some earlier part has had it at least as often as this part now has.
fn recurs(counts: &mut Counters, part: u64, key: Fingerprint) -> io::Result<bool> {
    let most = fingerprint(&("most", key));
    let recurs = counts.increment(fingerprint(&(part, key)))? < counts.get(most)?;
    if !recurs {
        counts.increment(most)?;
    }
    Ok(recurs)
}
