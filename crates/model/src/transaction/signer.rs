//! Whom a key speaks for.

use crate::{Cell, Condition, Moment, Order, PublicKey, Query, Rows, Scan, Value, row, system::keys};
use borsh::{BorshDeserialize, BorshSerialize};

/// A member's own key, or any key of its staff. Each has its own queue in the mempool.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Signer {
    pub member: i64,
    pub is_staff: bool,
}

impl Signer {
    /// A server's key has a queue of its own, under a negative number, which no member has.
    pub fn of_server(key: &PublicKey) -> Self {
        let [a, b, c, d, e, f, ..] = key.0;
        Self { member: -1 - i64::from_be_bytes([0, 0, a, b, c, d, e, f]), is_staff: true }
    }

    pub fn is_server(self) -> bool {
        self.member < 0
    }

    /// Asks for the row of `key` in the table of keys.
    pub fn query(key: PublicKey) -> Query {
        let condition = Condition::equal(keys::KEY, Value::Bytes(key.0.to_vec()));
        let rows = Some(Rows { order: Order(Vec::new()), limit: None });
        Query { as_of: Moment::Now, scans: vec![Scan { rows, ..Scan::new(keys::TABLE, condition) }] }
    }

    pub fn from_row(row: &[Cell]) -> Option<Self> {
        Some(Self { member: row::cell(row, keys::MEMBER).int()?, is_staff: row::cell(row, keys::STAFF) != Cell::Null })
    }
}
