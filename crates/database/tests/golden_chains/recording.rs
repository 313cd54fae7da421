//! The file that holds one recorded chain: Borsh, compressed with Zstandard.
//!
//! Released files are never written again, so these types must keep their encoding.

use borsh::{BorshDeserialize, BorshSerialize};
use std::{collections::BTreeMap, io};
use troth_model::{Hash, PublicKey, TableId, Timestamp, Value};

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Recording {
    pub first_state: FirstState,
    /// The network's id, which commits to the first state.
    pub network: Hash,
    pub blocks: Vec<RecordedBlock>,
    #[borsh(deserialize_with = "read_if_present")]
    pub epochs: Epochs,
}

/// What execution is told about the edges of epochs, beyond what the state shows.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Epochs {
    pub founders: Vec<PublicKey>,
    /// The height of the block by which a network of rules 1 comes to rules 2.
    pub closing_height: Option<u64>,
    #[borsh(deserialize_with = "read_if_present")]
    pub naming_heights: Vec<u64>,
}

/// Reads the last field of a file. The files of earlier versions end before it.
fn read_if_present<T: BorshDeserialize + Default>(reader: &mut impl io::Read) -> io::Result<T> {
    let mut rest = Vec::new();
    if reader.read_to_end(&mut rest)? == 0 { Ok(T::default()) } else { borsh::from_slice(&rest) }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct FirstState {
    pub time: Timestamp,
    pub catalogue: Vec<u8>,
    /// Each member's own key, by its number.
    pub members: Vec<PublicKey>,
    /// Each member's quota and daily renewal, in bytes. It is empty if the network has no quotas.
    pub quotas: Vec<(u64, u64)>,
    pub rows: Vec<(TableId, Vec<Value>)>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct RecordedBlock {
    pub block: Block,
    pub outcome: Outcome,
    /// For each transaction, `committed`, `no receipt` or the code of its reason.
    pub endings: Vec<String>,
    /// A small block has one for each transaction, and a large block has evenly spaced ones.
    pub prefixes: Vec<Prefix>,
}

/// All that execution is told about a block.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Block {
    pub time: Timestamp,
    pub block_allowance: u64,
    pub member_allowance: u64,
    pub used_allowance: BTreeMap<i64, u64>,
    /// Their signatures are zeros, which compress well. Voters check signatures, and execution does not.
    pub transactions: Vec<Vec<u8>>,
}

/// All that execution reports about a block. The maps are by member.
#[derive(Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Outcome {
    pub header: Hash,
    pub work: BTreeMap<i64, u64>,
    pub least_work: BTreeMap<i64, u64>,
    pub included_bytes: BTreeMap<i64, usize>,
    pub unfitted_bytes: BTreeMap<i64, usize>,
    pub junk_bytes: usize,
    pub revoked: Vec<PublicKey>,
    /// The position of each transaction that got no receipt, and why.
    pub left_out: Vec<(usize, String)>,
}

/// The result of a block that is cut short. Comparing these finds the transaction at which a replay first differs.
#[derive(PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Prefix {
    pub transactions: usize,
    pub work: u64,
    pub start_of_root: [u8; 4],
}
