//! Tables to test with, and random changes to them.

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use std::collections::BTreeMap;
use troth_model::{Cell, Column, ColumnId, Era, Key, Table, TableId, TrieId, Type, row};
use troth_trie::{Change, Shape};

/// A trie's rows by their keys.
pub type Rows = BTreeMap<Vec<u8>, Vec<u8>>;

/// From this seed on, a writer chooses its keys to make combs.
pub const FIRST_HOSTILE_SEED: u64 = 1_000_000;

/// The later half of either kind of seeds has worlds that keep their interiors on the disk.
pub const PAGING_SEEDS_OFFSET: u64 = FIRST_HOSTILE_SEED / 2;

pub fn is_paging(seed: u64) -> bool {
    seed % FIRST_HOSTILE_SEED >= PAGING_SEEDS_OFFSET
}

/// The later half of each of those kinds has worlds whose saves pack segments that are hardly cold.
pub const PACKING_SEEDS_OFFSET: u64 = PAGING_SEEDS_OFFSET / 2;

pub fn is_packing(seed: u64) -> bool {
    seed % PAGING_SEEDS_OFFSET >= PACKING_SEEDS_OFFSET
}

const ID: ColumnId = ColumnId(2);
const AMOUNT: ColumnId = ColumnId(3);

/// Three tries of rows `(id, amount, padding)`: live rows with integer ids, a history, and live rows with long ids.
pub fn shapes() -> Vec<Shape> {
    let shape = |number, id_type, era| {
        let mut table = Table::new("t");
        table.add_column(Column::required("id", id_type));
        table.add_column(Column::optional("amount", Type::Integer));
        table.add_column(Column::required("padding", Type::Bytes));
        table.set_primary_key(&[ID], &[AMOUNT]);
        let key = Key::new(&table, Vec::new());
        Shape { id: TrieId { table: TableId(number), index: 0, era }, table, key, rules: troth_model::Rules::NEWEST }
    };
    vec![shape(3, Type::Integer, Era::Live), shape(3, Type::Integer, Era::History), shape(4, Type::Bytes, Era::Live)]
}

/// The key and the bytes of a row that enters its trie at `version`.
pub fn entry(shape: &Shape, id: Cell, version: i64, padding: &[u8]) -> (Vec<u8>, Vec<u8>) {
    let [since, until] = match shape.id.era {
        Era::Live => [Cell::Int(version), Cell::Null],
        Era::History => [Cell::Int(version % 3), Cell::Int(version)],
    };
    let amount = if version % 7 == 0 { Cell::Null } else { Cell::Int(version.wrapping_mul(0x9e37_79b9) % 100_000) };
    let cells = [since, until, id, amount, Cell::Bytes(padding)];
    (shape.key.of(&cells, shape.id.era), row::encode(&cells))
}

/// Makes changes that reach folds, patches, splits, unions and chains of tiny segments within a few dozen blocks.
pub struct Writer {
    pub random: StdRng,
    pub seed: u64,
    version: i64,
    large_row_share: f64,
    /// A hostile writer gives each tooth up to this many rows.
    tooth_rows_max: Option<u64>,
}

impl Writer {
    pub fn new(seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        // Large rows make many segments, and so interiors that have pages within pages.
        let large_row_shares = if is_paging(seed) { [0.02, 0.05, 0.1, 0.2] } else { [0.0, 0.0, 0.002, 0.05] };
        let large_row_share = *large_row_shares.choose(&mut random).unwrap();
        let tooth_rows_max = (seed >= FIRST_HOSTILE_SEED).then(|| [1, 3, 12, 80][seed as usize % 4]);
        Self { random, seed, version: 0, large_row_share, tooth_rows_max }
    }

    pub fn is_hostile(&self) -> bool {
        self.tooth_rows_max.is_some()
    }

    /// One block's changes to a trie. They are applied to `rows` as well.
    pub fn changes(&mut self, shape: &Shape, rows: &mut Rows) -> Vec<Change> {
        let count = *[0, 1, 1, 2, 5, 5, 20, 40, 150, 600].choose(&mut self.random).unwrap();
        let delete_share = *[0.0, 0.0, 0.0, 0.1, 0.5, 0.95].choose(&mut self.random).unwrap();
        let new_version_share = *[1.0, 1.0, 0.3, 0.0].choose(&mut self.random).unwrap();
        // Version 0 stands for the genesis state, which the rule treats apart.
        let new_version_share = if self.version == 0 && self.random.random_bool(0.8) { 0.0 } else { new_version_share };
        let mut keys = Vec::from_iter(rows.keys().cloned());
        let mut changes = Vec::new();
        let mut deleted = Vec::new();
        for _ in 0..count {
            self.version += i64::from(self.random.random_bool(new_version_share));
            if !keys.is_empty() && self.random.random_bool(delete_share) {
                // The last keys are the newest, which are likely to be in a tail.
                let position =
                    if self.random.random_bool(0.3) { keys.len() - 1 } else { self.random.random_range(0..keys.len()) };
                let key = keys.swap_remove(position);
                deleted.push((key.clone(), rows.remove(&key).unwrap()));
                changes.push((key, None));
                continue;
            }
            // A rollback puts an old row back, with its old version.
            let restored = deleted.pop_if(|_| self.random.random_bool(0.1));
            let (key, row) = restored.unwrap_or_else(|| self.new_entry(shape));
            match rows.insert(key.clone(), row.clone()) {
                Some(_) => changes.push((key.clone(), None)),
                None => keys.push(key.clone()),
            }
            changes.push((key, Some(row.into())));
        }
        changes
    }

    /// A row at the bottom of one of three combs, or in a tooth on either side of it. Only a few rows make a bottom heavy, so
    /// deletes often let a comb collapse. The bottoms differ in bits that teeth use too, so there are combs above combs.
    fn hostile_entry(&mut self, shape: &Shape, tooth_rows_max: u64) -> (Vec<u8>, Vec<u8>) {
        let has_long_ids = shape.table.columns[ID.index()].kind.holds_bytes();
        let mut id = vec![0x55; if has_long_ids { 40 } else { 8 }];
        let bits = 8 * id.len();
        let mut flip = |bit: usize| id[bit / 8] ^= 0x80 >> (bit % 8);
        [bits / 8, bits / 2].into_iter().take(self.random.random_range(0..3)).for_each(&mut flip);
        let is_at_bottom = self.random.random_bool(0.1);
        if !is_at_bottom {
            flip(self.random.random_range(0..bits - 8));
        }
        id[bits / 8 - 1] = self.random.random_range(0..if is_at_bottom { 4 } else { tooth_rows_max }) as u8;

        let is_large = self.random.random_bool(if is_at_bottom { 0.8 } else { self.large_row_share });
        let large_bytes = if is_at_bottom { [16_000, 33_000, 33_000] } else { [500, 4000, 16_000] };
        let padding = vec![7; if is_large { *large_bytes.choose(&mut self.random).unwrap() } else { 20 }];
        let id =
            if has_long_ids { Cell::Bytes(&id) } else { Cell::Int(i64::from_be_bytes(id[..].try_into().unwrap())) };
        entry(shape, id, self.version, &padding)
    }

    fn new_entry(&mut self, shape: &Shape) -> (Vec<u8>, Vec<u8>) {
        if let Some(tooth_rows_max) = self.tooth_rows_max {
            return self.hostile_entry(shape, tooth_rows_max);
        }
        let is_large = self.random.random_bool(self.large_row_share);
        let padding_bytes =
            if is_large { *[100, 500, 3000, 20_000, 65_000].choose(&mut self.random).unwrap() } else { 20 };
        let padding = Vec::from_iter((0..self.random.random_range(padding_bytes / 2..padding_bytes)).map(|n| n as u8));
        let id: i64 = match self.random.random_range(0..8) {
            0 => 1 << self.random.random_range(0..63),
            1 => self.random.random(),
            2 | 3 => 10_000 + self.version,
            _ => self.random.random_range(0..3000),
        };
        if shape.table.columns[ID.index()].kind.holds_bytes() {
            let mut name = vec![0xff; (id as usize % 5) * 12];
            name.extend(&id.to_be_bytes()[id as usize % 3 * 3..]);
            return entry(shape, Cell::Bytes(&name), self.version, &padding);
        }
        entry(shape, Cell::Int(id), self.version, &padding)
    }
}
