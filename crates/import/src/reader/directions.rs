//! Which way an amount goes, where the file or the table holds it without a sign.

use super::{
    balances::{Money, money},
    field::Field,
};
use std::collections::BTreeMap;
use troth_model::{Decimal, Value};

/// With more values of unknown direction, nearly any total could be made of them.
const UNKNOWN_VALUES_MAX: usize = 8;

/// A translated column, whose values may tell money in from money out. Each value can mean only one of the two.
pub struct Direction {
    /// Among the fields.
    field: usize,
    place: usize,
    values: Vec<Value>,
    /// What the mapping says.
    pub stated: Signs,
    /// For each value, the sums of its lines' positive and negative amounts.
    sums: BTreeMap<usize, [Money; 2]>,
}

/// The signs of a column's values, as sets of their places.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Signs {
    known: u128,
    outgoing: u128,
}

/// How a stored row has moved its account's balance.
pub struct Movement {
    place: usize,
    /// The stored number is the amount times this, in its column's smallest unit.
    factor: i128,
    scale: u8,
    /// The places of the columns that may give the sign, and the sign of each of their known values.
    signs: Vec<(usize, Vec<(Value, i128)>)>,
}

impl Signs {
    pub fn of(self, value: usize) -> Option<i128> {
        let bit = 1u128.checked_shl(value as u32).filter(|bit| self.known & bit != 0)?;
        Some(if self.outgoing & bit == 0 { 1 } else { -1 })
    }

    pub fn with(self, value: usize, sign: i128) -> Self {
        let bit = 1u128.checked_shl(value as u32).unwrap_or(0);
        Self { known: self.known | bit, outgoing: self.outgoing | if sign < 0 { bit } else { 0 } }
    }
}

impl Direction {
    /// If the mapping gives the signs of some columns' values, the other columns are not considered.
    pub fn all(fields: &[Field]) -> Vec<Self> {
        let translated = fields.iter().enumerate().filter(|(_, field)| field.is_translated());
        let mut all = Vec::from_iter(translated.map(|(n, field)| Self::new(n, field)));
        if fields.iter().any(|field| field.values_by_sign().is_some()) {
            all.clear();
        } else if all.iter().any(Self::is_stated) {
            all.retain(Self::is_stated);
        }
        all
    }

    fn new(n: usize, field: &Field) -> Self {
        let (values, signs): (Vec<_>, Vec<_>) = field.directions().unzip();
        let signs = signs.into_iter().enumerate().filter_map(|(value, sign)| Some((value, sign?)));
        let stated = signs.fold(Signs::default(), |signs, (value, sign)| signs.with(value, sign));
        Self { field: n, place: field.place, values, stated, sums: BTreeMap::new() }
    }

    pub fn is_stated(&self) -> bool {
        self.stated != Signs::default()
    }

    /// Takes a row with its amount, and returns the place of its value.
    pub fn see(&mut self, row: &[Value], amount: Money) -> usize {
        let value = self.values.iter().position(|value| *value == row[self.place]).unwrap_or(self.values.len());
        self.sums.entry(value).or_default()[usize::from(amount < 0)] += amount;
        value
    }

    /// The signs that the file's amounts have, unless those of one value differ.
    pub fn written_signs(&self) -> Option<Signs> {
        self.sums.iter().try_fold(Signs::default(), |signs, (&value, sums)| match *sums {
            [0, 0] => Some(signs),
            [_, 0] => Some(signs.with(value, 1)),
            [0, _] => Some(signs.with(value, -1)),
            _ => None,
        })
    }

    /// What amounts with no signs may come to, given those of the `signs` that are known.
    pub fn totals(&self, signs: Signs) -> Vec<Money> {
        self.sums.iter().fold(vec![0], |totals, (&value, &[sum, _])| match signs.of(value) {
            None if totals.len() < 1 << UNKNOWN_VALUES_MAX => {
                totals.iter().flat_map(|total| [total + sum, total - sum]).collect()
            }
            sign => totals.iter().map(|total| total + sign.unwrap_or(1) * sum).collect(),
        })
    }

    pub fn name(&self, fields: &[Field]) -> String {
        fields[self.field].column.name.clone()
    }

    pub fn signs_by_value(&self, signs: Signs) -> (usize, Vec<(Value, i128)>) {
        let known = self.values.iter().enumerate().filter_map(|(n, value)| Some((value.clone(), signs.of(n)?)));
        (self.place, known.collect())
    }
}

impl Movement {
    /// `sign` is -1 if the balance is a debt.
    pub fn new(amount: &Field, sign: i128, signs: Vec<(usize, Vec<(Value, i128)>)>) -> Self {
        Self { place: amount.place, factor: sign * amount.factor(), scale: amount.column.kind.scale(), signs }
    }

    /// `None` if the row's direction is unknown.
    pub fn of(&self, row: &[Value]) -> Option<Money> {
        let signs = self.signs.iter().map(|(place, signs)| Some(signs.iter().find(|it| it.0 == row[*place])?.1));
        let sign: i128 = signs.product::<Option<_>>()?;
        let digits = row[self.place].cell().int().unwrap_or(0).into();
        Some(sign * money(Decimal { digits, scale: self.scale })? / self.factor)
    }
}
