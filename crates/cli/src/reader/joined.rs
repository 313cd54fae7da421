//! Notices overlapping exports that were joined in one file, where no reference tells their lines apart.
//!
//! A repeated header may also begin a new page of one export, and equal gifts can lie on both sides of that.

use super::{
    counters::Counters,
    meaning::{Fingerprint, fingerprint},
};
use anyhow::{Result, bail};
use std::io;

#[derive(Default)]
pub struct Joined {
    previous: Option<Line>,
    /// Whether each line so far has had other figures than the one above it, as it has with a running balance.
    have_figures_varied: Option<bool>,
    /// The first line that is more likely a copy than an equal gift.
    copy: Option<u64>,
}

#[derive(Clone, Copy)]
pub struct Line {
    pub number: u64,
    pub values: Fingerprint,
    /// Of its cells that have digits and are not stored, such as a balance.
    pub figures: Fingerprint,
    /// An earlier part of the file has a line with both.
    pub recurs: bool,
}

impl Joined {
    pub fn see(&mut self, line: Line) {
        let Some(previous) = self.previous.replace(line).filter(|_| self.copy.is_none()) else { return };
        if !line.recurs {
            *self.have_figures_varied.get_or_insert(true) &= previous.figures != line.figures;
        } else if previous.recurs && previous.values != line.values {
            self.copy = Some(previous.number);
        } else if self.have_figures_varied == Some(true) {
            self.copy = Some(line.number);
        }
    }

    /// Call it after the last line.
    pub fn check(&self) -> Result<()> {
        let Some(line) = self.copy else { return Ok(()) };
        bail!(
            "line {line} is below a repeated header and equals a line above that, so overlapping exports may have been \
             joined; give --repeats skip if such lines are one entry, or --repeats keep if they are two"
        )
    }
}

/// Counts a line, and says whether some earlier part has at least as many with its `key` as this part now has.
pub fn recurs(counts: &mut Counters, part: u64, key: Fingerprint) -> io::Result<bool> {
    let most = fingerprint(&("most", key));
    let recurs = counts.increment(fingerprint(&(part, key)))? < counts.get(most)?;
    if !recurs {
        counts.increment(most)?;
    }
    Ok(recurs)
}
