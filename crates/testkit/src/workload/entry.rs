//! The rows of Openhand's two tables.

use super::Dice;
use std::fmt;
use troth_model::{Datum, Value};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fund {
    pub id: i64,
    pub charity: i64,
    pub name: String,
    pub budget: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    pub id: i64,
    pub charity: i64,
    pub fund: i64,
    pub kind: Kind,
    /// Cents. Only a reversal is negative.
    pub amount: i64,
    /// Unix seconds.
    pub at: i64,
    /// A donor or a payee.
    pub party: i64,
    pub category: i64,
    pub country: i64,
    pub memo: Memo,
}

/// In the order in which the schema declares them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Donation = 0,
    Payment = 1,
}

/// A text of 16 to 48 bytes. It is spelled out only when needed, since most rows are made only to be filtered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Memo {
    Grant,
    Reversal { of: i64 },
    Drawn(Kind, u64),
}

impl Fund {
    /// A value for each declared column.
    pub fn values(&self) -> Vec<Value> {
        vec![self.id.into(), self.charity.into(), self.name.as_str().into(), self.budget.into()]
    }
}

impl Entry {
    /// A value for each declared column.
    pub fn values(&self) -> Vec<Value> {
        let Self { id, charity, fund, kind, amount, at, party, category, country, memo } = *self;
        let numbers = [id, charity, fund, kind as i64, amount, at, party, category, country];
        numbers.into_iter().map(Value::Int).chain([Value::Bytes(memo.text().into())]).collect()
    }

    /// What `SELECT *` should show.
    pub fn shown(&self) -> Vec<Datum> {
        let number = |n: i64| Datum::Integer(n.into());
        vec![
            number(self.id),
            number(self.charity),
            number(self.fund),
            Datum::Text(self.kind.to_string()),
            number(self.amount),
            Datum::Time(self.at),
            number(self.party),
            number(self.category),
            number(self.country),
            Datum::Text(self.memo.text()),
        ]
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Self::Donation => "donation",
            Self::Payment => "payment",
        })
    }
}

const GIFTS: [&str; 6] = ["Gift", "Legacy", "Appeal", "Pledge", "Raffle", "Fun run"];
const GOODS: [&str; 12] =
    ["Rice", "Tents", "Fuel", "Soap", "Seeds", "Water", "Wages", "Books", "Stoves", "Pumps", "Nets", "Freight"];
const PURPOSES: [&str; 8] = [
    "",
    " for a camp",
    " for a clinic",
    " for the winter",
    " after the floods",
    " for the hill villages",
    " for families on the move",
    " for schools along the coast",
];

impl Memo {
    /// A drawn memo ends in a random reference, so that a store cannot compress memos better than real ones.
    pub fn text(self) -> String {
        let (kind, mut dice) = match self {
            Self::Grant => return "Grant that opens the fund".into(),
            Self::Reversal { of } => return format!("Reversal of entry {of}"),
            Self::Drawn(kind, state) => (kind, Dice::resume(state)),
        };
        let things = if kind == Kind::Donation { &GIFTS[..] } else { &GOODS[..] };
        let length = dice.within(16..49) as usize;
        let mut text = String::with_capacity(length);
        text.push_str(things[dice.below(things.len() as u64) as usize]);
        let room = length - text.len() - ", ref 000".len();
        text.push_str(PURPOSES.into_iter().rfind(|purpose| purpose.len() <= room).unwrap_or_default());
        text.push_str(", ref ");
        while text.len() < length {
            text.push(b"0123456789ABCDEFGHJKMNPQRSTVWXYZ"[dice.below(32) as usize].into());
        }
        text
    }
}
