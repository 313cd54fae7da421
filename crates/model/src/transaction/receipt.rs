//! The row that every included transaction leaves. It stops replays, and proves how the transaction ended.

use crate::{
    Cell, ColumnId, Condition, Hash, Moment, Order, PublicKey, Query, Reason, Rows, Scan, SignedTransaction, Timestamp,
    TransactionId, Value, Version, reason::Name, row, system::receipts, wire,
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Receipt {
    pub id: TransactionId,
    /// The height and position at which it was included.
    pub version: Version,
    pub member: i64,
    pub key: PublicKey,
    pub ending: Ending,
    /// The id of the proposal that the transaction made, if it is a `PROPOSE` that committed.
    pub proposal: Option<Hash>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Ending {
    Committed,
    /// It lost a conflict, and changed nothing.
    Aborted(Reason),
    /// It broke a rule, and changed nothing.
    Rejected(Reason),
}

impl Ending {
    /// What the writer is told. Validators reject a transaction for any guard, but a [`crate::Guard::of_count`] finds a conflict.
    #[must_use]
    pub fn for_writer(self) -> Self {
        match self {
            Self::Rejected(Reason::GuardFailed { found }) if found.are_counts() => {
                Self::Aborted(Reason::GuardFailed { found })
            }
            other => other,
        }
    }

    /// Puts back the text that the receipt of `transaction` withholds. See [`Reason::restore_text`].
    pub fn restore_text(&mut self, transaction: &SignedTransaction) {
        if let Self::Aborted(reason) | Self::Rejected(reason) = self {
            reason.restore_text(&transaction.transaction());
        }
    }

    /// Why the transaction did not commit.
    pub fn reason(&self) -> Option<&Reason> {
        match self {
            Self::Committed => None,
            Self::Aborted(reason) | Self::Rejected(reason) => Some(reason),
        }
    }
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

    /// `detail` is a buffer for the encoded reason, which the row borrows.
    pub fn to_row<'a>(&'a self, block_time: Timestamp, detail: &'a mut Vec<u8>) -> [Cell<'a>; 12] {
        let ending = match self.ending {
            Ending::Committed => 0,
            Ending::Aborted(_) => 1,
            Ending::Rejected(_) => 2,
        };
        let reason = self.ending.reason();
        if let Some(reason) = reason {
            *detail = wire::encode(reason);
        }
        let text = |text: Option<&'a str>| text.map_or(Cell::Null, |text| Cell::Bytes(text.as_bytes()));
        [
            Cell::Int(self.version.0),
            Cell::Null,
            Cell::Int(self.id.expiry.int()),
            Cell::Bytes(&self.id.hash.0),
            Cell::Int(self.member),
            Cell::Bytes(&self.key.0),
            Cell::Int(block_time.int() / 1000),
            Cell::Int(ending),
            text(reason.map(Reason::code)),
            text(reason.and_then(Reason::table).map(Name::as_str)),
            text(reason.and_then(Reason::constraint).map(|rule| rule.name.as_str())),
            match (reason, &self.proposal) {
                (Some(_), _) => Cell::Bytes(detail),
                (None, Some(proposal)) => Cell::Bytes(&proposal.0),
                (None, None) => Cell::Null,
            },
        ]
    }

    pub fn from_row(network: Hash, row: &[Cell]) -> Option<Self> {
        let int = |column| row::cell(row, column).int();
        let bytes = |column| row::cell(row, column).bytes();
        let reason = || {
            let code = str::from_utf8(bytes(receipts::REASON)?).ok()?;
            // A client that refused a newer code would call honest servers liars, and never learn the ending.
            if !Reason::CODES.contains(&code) {
                return Some(Reason::Unrecognized { code: Name::new(code) });
            }
            wire::decode(bytes(receipts::DETAIL)?, Reason::BYTES_MAX, "reason").ok()
        };
        let hash = Hash(bytes(receipts::ID)?.try_into().ok()?);
        Some(Self {
            id: TransactionId::new(network, Timestamp(int(receipts::EXPIRY_MS)?.try_into().ok()?), hash),
            version: Version(int(ColumnId::SINCE)?),
            member: int(receipts::MEMBER)?,
            key: PublicKey(bytes(receipts::KEY)?.try_into().ok()?),
            ending: match int(receipts::ENDING)? {
                0 => Ending::Committed,
                1 => Ending::Aborted(reason()?),
                _ => Ending::Rejected(reason()?),
            },
            proposal: match int(receipts::ENDING)? {
                0 => bytes(receipts::DETAIL).and_then(|id| id.try_into().ok()).map(Hash),
                _ => None,
            },
        })
    }
}
