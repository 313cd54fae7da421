//! When a row may be a line although their values differ. That is only ever a reason to ask, or to follow an answer.

use super::period::Period;
use crate::reader::meaning;
use troth_model::{Column, Type, Value};

/// Of the rows with one key, so many are tried for one that agrees with a line in its other values too.
pub const TRIES_MAX: usize = 256;

pub struct Likeness<'a> {
    period: &'a Period<'a>,
    /// Those of the amount, and of the kinds that every mapping must fill, which tell a gift from a payment.
    places: Vec<usize>,
}

/// A day, and the values at the places.
pub type Key = (Option<i64>, Vec<Value>);

/// Whether a row would have this value if its mapping left the column out, or after an erasure.
pub fn is_blank(column: &Column, value: &Value) -> bool {
    [&Value::Null, &column.default, &"".into()].contains(&value)
}

/// Whether every mapping must fill the column.
pub fn is_required(column: &Column) -> bool {
    !column.nullable && column.default == Value::Null
}

impl<'a> Likeness<'a> {
    pub fn new(period: &'a Period<'a>) -> Self {
        let Period { table, source, .. } = *period;
        let is_kind = |place: &usize| {
            let column = &table.declared()[*place];
            matches!(column.kind, Type::Enum { .. }) && is_required(column)
        };
        let kinds = source.compared_places.iter().copied().filter(is_kind);
        Self { period, places: kinds.chain(source.amount_place).collect() }
    }

    pub fn key(&self, row: &[Value]) -> Key {
        let values = self.places.iter().map(|&place| row[place].clone());
        (self.period.source.day_of(self.period.table, row), values.collect())
    }

    /// For a row and a line with one key: `None` if they are unrelated, or else whether they agree.
    pub fn of(&self, row: &[Value], line: &[Value]) -> Option<bool> {
        let Period { table, source, .. } = *self.period;
        let agrees = self.agrees(row, line, |place| !source.constant_places.contains(&place));
        (agrees || source.amount_place.is_some() && source.day_of(table, line).is_some()).then_some(agrees)
    }

    /// Whether the row has the line's values at the chosen places, wherever it has any.
    pub fn agrees(&self, row: &[Value], line: &[Value], is_chosen: impl Fn(usize) -> bool) -> bool {
        let Period { table, source, .. } = *self.period;
        let is_filled = |&place: &usize| is_chosen(place) && !is_blank(&table.declared()[place], &row[place]);
        let places = Vec::from_iter(source.compared_places.iter().copied().filter(is_filled));
        meaning::of_row(table, &places, row) == meaning::of_row(table, &places, line)
    }
}
