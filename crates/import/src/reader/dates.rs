//! Which of a mapping's dates says of what day a statement's line is.

use super::{Options, day_of, layout::Layout, record::is_alike};
use anyhow::{Context, Result, bail};
use itertools::Itertools;
use troth_model::{Column, Value};

pub struct Dates<'a> {
    /// The place of the one by which the file is being read.
    pub place: Option<usize>,
    /// Those that it could be.
    candidates: Vec<Candidate<'a>>,
}

struct Candidate<'a> {
    place: usize,
    column: &'a Column,
    has_blank: bool,
    has_risen: bool,
    has_fallen: bool,
    last: Option<i64>,
    /// Of all its days, in their order.
    hasher: blake3::Hasher,
}

impl<'a> Dates<'a> {
    pub fn new(layout: &Layout<'a>, options: &Options) -> Result<Self> {
        let times = layout.fields.iter().filter(|field| field.column.kind.is_time() && !field.is_constant());
        let mut times = Vec::from_iter(times.sorted_by_key(|field| field.place));
        if let Some(name) = &options.dated_by {
            let named = times.iter().find(|field| is_alike(&field.column.name, name));
            times = vec![named.with_context(|| format!("--dated-by names {name}, but the file fills no such date"))?];
        }
        let candidates = times.iter().map(|field| Candidate {
            place: field.place,
            column: field.column,
            has_blank: false,
            has_risen: false,
            has_fallen: false,
            last: None,
            hasher: blake3::Hasher::new(),
        });
        Ok(Self { place: times.first().map(|field| field.place), candidates: candidates.collect() })
    }

    pub fn see(&mut self, row: &[Value], options: &Options) {
        let are_several = self.candidates.len() > 1;
        for candidate in self.candidates.iter_mut().filter(|_| are_several) {
            let Some(day) = day_of(&row[candidate.place], &candidate.column.kind, options) else {
                candidate.has_blank = true;
                continue;
            };
            let last = candidate.last.replace(day).unwrap_or(day);
            candidate.has_risen |= day > last;
            candidate.has_fallen |= day < last;
            candidate.hasher.update(&day.to_le_bytes());
        }
    }

    /// Call it after the last row. A bank dates every line, and lists the lines by those dates. If that shows another column
    /// than the one by which the file was read, this returns its name.
    pub fn other_choice(&self) -> Result<Option<&'a str>> {
        let flaws = |it: &&Candidate| (it.has_blank, it.has_risen && it.has_fallen);
        let best = self.candidates.iter().min_set_by_key(flaws);
        if !best.iter().map(|it| it.hasher.finalize()).all_equal() {
            bail!(
                "the mapping fills the dates {}, and the file does not show by which of them the statement runs; give \
                 --dated-by with that column of the table, or put a line such as dated-by = {:?} at the top of the mapping",
                best.iter().map(|it| &it.column.name).join(" and "),
                best[0].column.name
            );
        }
        Ok(best.first().filter(|it| Some(it.place) != self.place).map(|it| it.column.name.as_str()))
    }
}
