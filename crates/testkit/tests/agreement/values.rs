//! What columns hold, as SQLite holds it: times, booleans and labels are integers.

use crate::{dialects::Sql, dice::Dice, exact};
use rusqlite::types::Value;
use troth_model::{Datum, time};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Integer,
    Boolean,
    Time,
    Label,
    Text,
    Bytes,
    /// An integer that may take more than 64 bits. No column holds this, nor a mean.
    Wide,
    Mean,
}

/// They sort as they are declared, which is not as they are spelt.
pub const LABELS: [&str; 5] = ["new", "due", "échu", "Paid", "it's void"];

/// How a column's values are spread.
#[derive(Clone, Copy, PartialEq)]
pub enum Spread {
    NearlyAllEqual,
    Few,
    Many,
    /// Extremes, and values beside the edges that the code knows of.
    Wild,
}

#[derive(Clone)]
pub struct Domain {
    pub kind: Kind,
    pub spread: Spread,
    /// The length of a prefix that most texts share. Summaries and keys keep only the first 8 or 64 bytes.
    pub stem: usize,
    /// A primary key's length is limited.
    pub is_short: bool,
}

impl Domain {
    pub fn draw(&self, dice: &Dice) -> Value {
        let n = match self.spread {
            Spread::NearlyAllEqual if dice.percent(97) => 2,
            Spread::NearlyAllEqual | Spread::Few => dice.within(-3..=8),
            Spread::Many if dice.percent(20) => dice.within(-3..=40),
            Spread::Many => dice.within(-2000..=20_000),
            Spread::Wild => return self.wild(dice),
        };
        match self.kind {
            Kind::Boolean => Value::Integer(n & 1),
            Kind::Label => Value::Integer(n.rem_euclid(LABELS.len() as i64)),
            Kind::Time if n.abs() < 9 => Value::Integer(NEW_YEAR + n * 20 * DAY - (n & 1)),
            Kind::Time => Value::Integer(NEW_YEAR + n * 1800),
            Kind::Text => {
                Value::Text("x".repeat(self.stem) + ["é", "", "中"][n.rem_euclid(3) as usize] + &n.to_string())
            }
            Kind::Bytes => Value::Blob([&vec![0xff; self.stem][..], &(n as i16).to_be_bytes()].concat()),
            _ => Value::Integer(n),
        }
    }

    fn wild(&self, dice: &Dice) -> Value {
        let (first, last) = time::SECONDS.into_inner();
        let stem = if !self.is_short && dice.percent(2) { dice.below(5000) } else { dice.pick(&[0, self.stem]) };
        let beside = |edge: i64| edge.saturating_add(dice.within(-1..=1));
        match self.kind {
            Kind::Integer => Value::Integer(match dice.below(5) {
                0 => beside(dice.pick(&[i64::MIN, i64::MAX, i64::MAX, 0])),
                1 => beside(dice.pick(&[1, -1]) << dice.below(63)),
                2 => beside(dice.pick(&[1, 2, 5, -1, -2, -5]) * 10i64.pow(dice.below(19) as u32)),
                _ => dice.within(i64::MIN..=i64::MAX) >> dice.pick(&[0, dice.below(64)]),
            }),
            Kind::Time => Value::Integer(match dice.below(4) {
                0 => beside(dice.pick(&[first, last, 0, 1 << 31, NEW_YEAR])).clamp(first, last),
                1 => beside(dice.pick(&[0, NEW_YEAR]) + dice.within(-400..=400) * DAY),
                _ => dice.within(first..=last),
            }),
            Kind::Text => Value::Text("x".repeat(stem) + &dice.several(0..=5, || dice.pick(&LETTERS)).concat()),
            Kind::Bytes => {
                Value::Blob([vec![0xff; stem], dice.several(0..=5, || dice.pick(&[0, 1, 0x7f, 0xfe, 0xff]))].concat())
            }
            _ => Self { spread: Spread::Few, ..*self }.draw(dice),
        }
    }
}

const DAY: i64 = 86_400;
/// The first second of 2024.
const NEW_YEAR: i64 = 1_704_067_200;
const LETTERS: [&str; 16] =
    ["a", "A", "b", "x", "%", "_", "\\", "'", " ", "\n", ";", "\x7f", "é", "中", "😀", "\u{10ffff}"];

impl Kind {
    pub const OF_COLUMNS: [Self; 6] = [Self::Integer, Self::Boolean, Self::Time, Self::Label, Self::Text, Self::Bytes];

    /// How an answer should show `value`, and how a parameter gives it.
    pub fn datum(self, value: &Value) -> Datum {
        match (self, value) {
            (_, Value::Null) => Datum::Null,
            (Self::Boolean, Value::Integer(n)) => Datum::Boolean(*n == 1),
            (Self::Time, Value::Integer(seconds)) => Datum::Time(*seconds),
            (Self::Label, Value::Integer(n)) => Datum::Text(LABELS[*n as usize].into()),
            (_, Value::Integer(n)) => Datum::Integer((*n).into()),
            (_, Value::Text(text)) => Datum::Text(text.clone()),
            (_, Value::Blob(bytes)) => Datum::Bytes(bytes.clone()),
            (_, Value::Real(_)) => unreachable!("no query makes a float"),
        }
    }

    /// What Troth shows, as SQLite would hold it. It must be of the right type too.
    pub fn value(self, datum: &Datum) -> Value {
        match (self, datum) {
            (_, Datum::Null) => Value::Null,
            (Self::Integer, Datum::Integer(n)) => Value::Integer((*n).try_into().expect("it fits in a column")),
            (Self::Boolean, Datum::Boolean(truth)) => Value::Integer((*truth).into()),
            (Self::Time, Datum::Time(seconds)) => Value::Integer(*seconds),
            (Self::Label, Datum::Text(text)) => {
                Value::Integer(LABELS.iter().position(|label| label == text).expect("it is a label") as i64)
            }
            (Self::Text, Datum::Text(text)) => Value::Text(text.clone()),
            (Self::Bytes, Datum::Bytes(bytes)) => Value::Blob(bytes.clone()),
            (Self::Wide, Datum::Integer(n)) => exact::number((*n).into()),
            (Self::Mean, Datum::Decimal(mean)) => exact::number(*mean),
            _ => panic!("{datum:?} is not of kind {self:?}"),
        }
    }

    pub fn literal(self, value: &Value) -> Sql {
        let spelt = |datum| match datum {
            Datum::Null => "NULL".into(),
            Datum::Text(text) => format!("'{}'", text.replace('\'', "''")),
            Datum::Time(seconds) => format!("'{}'", time::format(seconds)),
            Datum::Bytes(bytes) => format!("x'{}'", hex::encode(bytes)),
            other => other.to_string(),
        };
        Sql { troth: spelt(self.datum(value)), sqlite: spelt(Self::Integer.datum(value)) }
    }
}

/// As a column of Troth's holds it.
pub fn stored(value: &Value) -> troth_model::Value {
    match value {
        Value::Integer(n) => (*n).into(),
        Value::Text(text) => text.as_str().into(),
        Value::Blob(bytes) => troth_model::Value::Bytes(bytes.clone()),
        Value::Null | Value::Real(_) => troth_model::Value::Null,
    }
}
