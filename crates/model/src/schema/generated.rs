//! Generated values: the time, the next id and a random UUID.
//!
//! An inserted row, or a column's default, asks for one with a placeholder. That is empty bytes, which no column of times,
//! integers or UUIDs can hold. The column's type says which of the three is meant.
//!
//! Under [`crate::Rules::has_reserved_values`], a client can fill them in itself. No other member can then take its ids, which it
//! has reserved, or its UUIDs, which carry its number.

use crate::{
    Cell, Column, ColumnId, Condition, Decimal, Domain, Hash, Table, TableId, Timestamp, Type, Uuid, Value, digest,
    system::id_ranges, wire,
};

/// So many of a UUID's first bytes are random. The rest hold its owner's number, masked by a hash of those.
const RANDOM_BYTES: usize = 10;

/// A column of ids or of UUIDs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GeneratedColumn {
    pub table: TableId,
    pub column: ColumnId,
}

impl GeneratedColumn {
    /// True of its row in `troth_id_ranges` that has this `id`.
    pub fn range_with(self, id: i64) -> Condition {
        Condition::And(vec![
            self.id_ranges(),
            Condition::Compare(id_ranges::LAST_ID, crate::Comparison::GreaterOrEqual, id.into()),
            Condition::Compare(id_ranges::FIRST_ID, crate::Comparison::LessOrEqual, id.into()),
        ])
    }

    /// True of its rows in `troth_id_ranges`.
    pub fn id_ranges(self) -> Condition {
        let of_table = Condition::equal(id_ranges::TABLE_ID, i64::from(self.table.0).into());
        Condition::And(vec![of_table, Condition::equal(id_ranges::COLUMN_ID, i64::from(self.column.0).into())])
    }

    /// A UUID of version 4 that only `member` can bring into this column.
    pub fn uuid_of(self, member: u32, network: Hash, random: Hash) -> Uuid {
        let Uuid(mut bytes) = Uuid::from_random(random);
        bytes[RANDOM_BYTES..].fill(0);
        bytes[12..].copy_from_slice(&member.to_be_bytes());
        Uuid(self.masked(network, bytes))
    }

    /// The reverse of [`Self::uuid_of`]. Any other UUID gives a given member's number with a chance of one in 2^48.
    pub fn owner_of(self, Uuid(bytes): Uuid, network: Hash) -> Option<u32> {
        let [.., 0, 0, a, b, c, d] = self.masked(network, bytes) else { return None };
        Some(u32::from_be_bytes([a, b, c, d]))
    }

    fn masked(self, network: Hash, mut bytes: [u8; 16]) -> [u8; 16] {
        let (random, owner) = bytes.split_at_mut(RANDOM_BYTES);
        let Hash(mask) = digest(Domain::UuidOwner, &wire::encode(&(network, self.table, self.column, &*random)));
        owner.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
        bytes
    }
}

impl Value {
    pub const PLACEHOLDER: Self = Self::Bytes(Vec::new());
}

impl ColumnId {
    /// No table has this column. In a `SET` or a `CHECK` it is the block's time, and is of the type [`Type::NOW`].
    pub const NOW: Self = Self((Self::HIDDEN + Table::COLUMNS_MAX) as u8);
}

impl Type {
    /// Blocks are dated in milliseconds.
    pub const NOW: Self = Self::PreciseTime { precision: 3, has_zone: true };

    /// What a column of this type holds for `now()`, if it can hold that.
    pub fn fit_now(&self, now: Timestamp) -> Option<Value> {
        self.fit(Decimal { digits: now.int().into(), scale: Self::NOW.scale() })
    }
}

impl Column {
    /// Whether validators replace `cell` when it is inserted in this column.
    pub fn is_placeholder(&self, cell: Cell) -> bool {
        matches!(cell, Cell::Bytes([])) && (self.kind.is_time() || self.kind == Type::Uuid || self.is_identity())
    }

    pub fn has_generated_default(&self) -> bool {
        self.is_placeholder(self.default.cell())
    }

    /// Whether validators number its rows. A member may then insert only ids that it has reserved, or it could take another's.
    pub fn is_identity(&self) -> bool {
        self.kind.is_integer() && self.default == Value::PLACEHOLDER
    }
}
