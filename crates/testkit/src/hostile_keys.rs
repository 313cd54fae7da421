//! Keys that a member could choose in order to keep a table from being paged.

use troth_database::{StateBuilder, StateBuilderError};
use troth_model::{Cell, TableId, row, system::keys};

/// Keys of `length` bytes that give a trie its deepest paths, with the longest seals beside them.
///
/// Each pair leaves one spine at another bit. There are two spines, so that one page can begin at the foot of the first,
/// with all its pairs behind it, and end at the foot of the second, with all its pairs ahead.
pub fn deepest(length: usize) -> Vec<Vec<u8>> {
    let spines = [[vec![0x20], vec![0xff; length - 1]].concat(), [vec![0x40], vec![0x01; length - 1]].concat()];
    let mut keys = Vec::from(spines.clone());
    for spine in spines {
        for bit in 8..8 * (length - 1) {
            let mut key = spine.clone();
            key[bit / 8] ^= 0x80 >> (bit % 8);
            // A zero byte takes two in a key.
            if !key.contains(&0) {
                keys.extend([2, 3].map(|last| [&key[..length - 1], &[last]].concat()));
            }
        }
    }
    keys
}

/// Adds a row and an old version of it, to a table whose first column is its primary key.
pub fn add_with_history(
    genesis: &mut StateBuilder,
    table: TableId,
    key: &[u8],
    others: &[Cell],
) -> Result<(), StateBuilderError> {
    [[Cell::Int(0), Cell::Int(1)], [Cell::Int(1), Cell::Null]].iter().try_for_each(|version| {
        genesis.restore(table, &row::encode(&[version, &[Cell::Bytes(key)][..], others].concat()))
    })
}

/// Adds public keys of member 0 whose first 24 bytes are the same. Nobody holds them, so no member could grant them.
pub fn add_public_keys_with_one_prefix(genesis: &mut StateBuilder, count: u64) -> Result<(), StateBuilderError> {
    (0..count).try_for_each(|n| {
        let key = [&[7; 24][..], &n.to_be_bytes()].concat();
        let row = [Cell::Int(0), Cell::Null, Cell::Bytes(&key), Cell::Int(0), Cell::Bytes(b"staff")];
        genesis.restore(keys::TABLE, &row::encode(&row))
    })
}
