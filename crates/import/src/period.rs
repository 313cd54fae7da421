//! The part of the table that a file speaks for: the rows of its days that have its owner and its mapping's constants.

use super::{
    likeness::{is_blank, is_required},
    overlap::{self, Stored},
    scratch::Run,
    snapshot::holding_any,
    source::Source,
};
use crate::reader::{
    self, column_at,
    meaning::{self, Fingerprint},
};
use anyhow::{Result, ensure};
use itertools::Itertools;
use std::{collections::BTreeSet, io, ops::RangeInclusive, path::Path};
use troth_model::{Comparison, Condition, Table, Value};

/// A condition names no more of a file's times than this.
const TIMES_MAX: usize = 256;

#[derive(Clone)]
pub struct Period<'a> {
    pub table: &'a Table,
    pub source: &'a Source,
    /// `None` if no line has a time.
    pub days: Option<RangeInclusive<i64>>,
    /// Those of the lines, until there are too many.
    pub times: BTreeSet<Value>,
    pub owner: Condition,
    /// The places and values of the mapping's constants.
    pub constants: Vec<(usize, Value)>,
    pub has_undated_line: bool,
}

impl<'a> Period<'a> {
    /// It runs from the first line's day to the last's, or further if the user says so.
    pub fn of(table: &'a Table, source: &'a Source, [from, to]: [Option<i64>; 2]) -> Result<Self> {
        let owners = reader::owners(table).map(reader::place).filter(|place| source.compared_places.contains(place));
        let owner = overlap::bounds(&source.lines, owners)?;
        let (mut times, mut constants, mut has_undated_line) = (BTreeSet::new(), None, false);
        let (mut first, mut last) = (from, to);
        for line in source.lines.items() {
            let line = line?;
            let Ok(row) = &line.row else { continue };
            constants.get_or_insert_with(|| source.constant_places.iter().map(|&n| (n, row[n].clone())).collect());
            let Some((day, place)) = source.day_of(table, row).zip(source.time_place) else {
                has_undated_line = true;
                continue;
            };
            let is_within = from.is_none_or(|from| from <= day) && to.is_none_or(|to| day <= to);
            ensure!(is_within, "line {} is of a day outside --from and --to", line.number);
            (first, last) = (Some(first.map_or(day, |first| first.min(day))), last.max(Some(day)));
            times.extend((times.len() <= TIMES_MAX).then(|| row[place].clone()));
        }
        let days = first.zip(last).filter(|_| constants.is_some()).map(|(first, last)| first..=last);
        Ok(Self { table, source, days, times, owner, constants: constants.unwrap_or_default(), has_undated_line })
    }

    pub fn contains(&self, row: &[Value]) -> bool {
        self.days.as_ref().zip(self.source.day_of(self.table, row)).is_some_and(|(days, day)| days.contains(&day))
    }

    pub fn has_constants(&self, row: &[Value]) -> bool {
        self.constants.iter().all(|(place, value)| row[*place] == *value)
    }

    /// The same, but a mapping that lacked some of them will do.
    pub fn may_have_constants(&self, row: &[Value]) -> bool {
        let columns = self.table.declared();
        self.constants.iter().all(|(place, value)| row[*place] == *value || is_blank(&columns[*place], &row[*place]))
    }

    /// Whether another mapping of the account may have written the row, since it has the constants or the label.
    pub fn may_be_own(&self, row: &[Value]) -> bool {
        self.may_have_constants(row) || self.has_label(row)
    }

    pub fn has_label(&self, row: &[Value]) -> bool {
        self.source.by_values().is_some_and(|it| it.has_made(row) || it.has_made_with_other_columns(self.table, row))
    }

    /// What a row has in common with those that differ from it only in their times.
    pub fn undated_meaning(&self, row: &[Value]) -> Fingerprint {
        let Source { compared_places, time_place, .. } = self.source;
        let places = Vec::from_iter(compared_places.iter().copied().filter(|&n| Some(n) != *time_place));
        meaning::of_row(self.table, &places, row)
    }

    /// Whether a mapping with this label, but with more or fewer columns, has written the row.
    pub fn is_of_earlier_mapping(&self, row: &[Value]) -> bool {
        let formula = self.source.by_values().filter(|_| self.may_have_constants(row));
        formula.is_some_and(|it| it.has_made_with_other_columns(self.table, row) && !it.has_made(row))
    }

    /// It has all the owner's rows of its days, which on a shared table may be very many.
    pub fn with_any_constants(&self) -> Self {
        Self { constants: Vec::new(), ..self.clone() }
    }

    /// It also has the rows of mappings that differ in optional constants, but keeps what an index needs to find the account.
    pub fn with_other_mappings(&self) -> Self {
        let columns = self.table.declared();
        let is_owner = |place: usize| reader::owners(self.table).any(|owner| reader::place(owner) == place);
        let constants = self.constants.iter().filter(|(place, _)| !is_owner(*place)).cloned();
        let (required, optional): (Vec<_>, Vec<_>) = constants.partition(|(place, _)| is_required(&columns[*place]));
        let or_blank = |(place, value): (usize, Value)| {
            let column = &columns[place];
            let blanks = [column.nullable.then_some(Value::Null), column.kind.is_text().then(|| "".into())];
            let values = blanks.into_iter().flatten().chain([value, column.default.clone()]);
            holding_any(&[column_at(place)], values.unique().map(|value| vec![value]))
        };
        let bounds = optional.into_iter().filter(|_| required.is_empty()).map(or_blank);
        let owner = Condition::And(bounds.chain([self.owner.clone()]).collect());
        Self { owner, constants: required, ..self.clone() }
    }

    /// Selects those of the `rows` that have the owner and the constants.
    pub fn among(&self, rows: Condition) -> Condition {
        let constants = self.constants.iter().map(|(place, value)| Condition::equal(column_at(*place), value.clone()));
        Condition::And(constants.chain([self.owner.clone(), rows]).collect())
    }

    /// Selects the rows of these days, whoever owns them.
    pub fn during(&self, days: &RangeInclusive<i64>) -> Condition {
        let bounds = [(Comparison::GreaterOrEqual, *days.start()), (Comparison::Less, days.end() + 1)];
        let bounds = bounds.into_iter().filter_map(|(comparison, day)| {
            Some(Condition::Compare(column_at(self.source.time_place?), comparison, self.start_of(day)?))
        });
        Condition::And(bounds.collect())
    }

    /// The same for the file's own days.
    pub fn whole(&self) -> Condition {
        let Some(place) = self.source.time_place else { return Condition::TRUE };
        let undated = self.has_undated_line.then_some(Condition::IsNull(column_at(place)));
        Condition::Or(self.days.iter().map(|days| self.during(days)).chain(undated).collect())
    }

    /// Selects the rows that another import of these lines would write, and as few others as it can.
    pub fn contested(&self) -> Condition {
        match self.source.time_place.filter(|_| self.times.len() <= TIMES_MAX && !self.has_undated_line) {
            Some(place) => self.among(Condition::among(column_at(place), self.times.iter().cloned().collect())),
            None => self.among(self.whole()),
        }
    }

    pub fn start_of(&self, day: i64) -> Option<Value> {
        reader::start_of_day(day, &self.table.declared()[self.source.time_place?].kind, &self.source.options)
    }

    /// How long after the start of its day a row's time is, in the unit of its column.
    pub fn time_of_day(&self, row: &[Value]) -> Option<i64> {
        let midnight = self.start_of(self.source.day_of(self.table, row)?)?;
        Some(row[self.source.time_place?].cell().int()? - midnight.cell().int()?)
    }

    /// For each of some equal `rows`, whether its constants and its id prove it to be the account's. The file has so many
    /// such `lines`.
    pub fn are_own(&self, rows: &[Stored], lines: usize) -> Vec<bool> {
        let all = Vec::from_iter(rows.iter().map(|stored| &stored.version.row[..]));
        let formula = self.source.by_values().filter(|_| all.first().is_some_and(|row| self.has_constants(row)));
        let ids = formula.map(|formula| (formula.place, formula.own_ids(&all, lines)));
        all.iter().map(|row| ids.as_ref().is_some_and(|(id, ids)| ids.contains(&row[*id]))).collect()
    }

    /// Visits each of the `rows` with that verdict. Scratch files are made in `dir`.
    pub fn for_each_row(&self, rows: &Run<Stored>, dir: &Path, mut visit: impl FnMut(Stored, bool)) -> io::Result<()> {
        let Self { table, source, .. } = *self;
        if rows.items().next().is_none() {
            return Ok(());
        }
        overlap::for_each_set(table, &source.compared_places, (rows, &source.lines), dir, |rows, lines| {
            self.are_own(&rows, lines.len()).into_iter().zip(rows).for_each(|(is_own, stored)| visit(stored, is_own));
            Ok(())
        })
    }
}
