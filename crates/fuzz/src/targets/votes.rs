//! Any damage to the write-ahead log of votes.

pub use troth_node::runtime::wal_fuzzing::run;

pub fn seeds() -> Vec<Vec<u8>> {
    crate::specimen::choices().map(|choices| choices[..12].into()).collect()
}
