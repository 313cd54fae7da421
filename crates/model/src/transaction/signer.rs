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
