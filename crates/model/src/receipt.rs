//! The row that every included transaction leaves. It stops replays, and proves how the transaction ended.

use crate::{
    Cell, ColumnId, Condition, Moment, Order, PublicKey, Query, Rows, Scan, Timestamp, TransactionId, Value, Version,
    row, system::receipts,
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Receipt {
    pub id: TransactionId,
    /// The height and position at which it was included.
    pub version: Version,
    pub member: i64,
    pub key: PublicKey,
    pub ending: Ending,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Ending {
    Committed,
    /// It lost a conflict, and changed nothing.
    Aborted(String),
    /// It broke a rule, and changed nothing.
    Rejected(String),
}

impl Receipt {
    /// Finds the receipt of `id`, or proves that there is none yet.
    pub fn query(id: TransactionId) -> Query {
        let condition = Condition::And(vec![
            Condition::equal(receipts::EXPIRY_MS, id.expiry.int().into()),
            Condition::equal(receipts::ID, Value::Bytes(id.hash.0.to_vec())),
        ]);
        let rows = Some(Rows { order: Order(Vec::new()), limit: None });
        Query { as_of: Moment::Now, scans: vec![Scan { rows, ..Scan::new(receipts::TABLE, condition) }] }
    }

    pub fn to_row(&self, block_time: Timestamp) -> [Cell<'_>; 9] {
        let (ending, reason) = match &self.ending {
            Ending::Committed => (0, Cell::Null),
            Ending::Aborted(reason) => (1, Cell::Bytes(reason.as_bytes())),
            Ending::Rejected(reason) => (2, Cell::Bytes(reason.as_bytes())),
        };
        [
            Cell::Int(self.version.0),
            Cell::Null,
            Cell::Int(self.id.expiry.int()),
            Cell::Bytes(&self.id.hash.0),
            Cell::Int(self.member),
            Cell::Bytes(&self.key.0),
            Cell::Int(block_time.int() / 1000),
            Cell::Int(ending),
            reason,
        ]
    }

    pub fn from_row(row: &[Cell]) -> Option<Self> {
        let int = |column| row::cell(row, column).int();
        let bytes = |column| row::cell(row, column).bytes();
        let reason = || Some(String::from_utf8_lossy(bytes(receipts::REASON)?).into_owned());
        let hash = crate::Hash(bytes(receipts::ID)?.try_into().ok()?);
        Some(Self {
            id: TransactionId { expiry: Timestamp(int(receipts::EXPIRY_MS)?.try_into().ok()?), hash },
            version: Version(int(ColumnId::SINCE)?),
            member: int(receipts::MEMBER)?,
            key: PublicKey(bytes(receipts::KEY)?.try_into().ok()?),
            ending: match int(receipts::ENDING)? {
                0 => Ending::Committed,
                1 => Ending::Aborted(reason()?),
                _ => Ending::Rejected(reason()?),
            },
        })
    }
}
