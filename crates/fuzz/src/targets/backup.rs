//! A backup with any proof, or with any damage to its state. It passes its check only with the true header and rows.

use std::{
    fs,
    sync::{Arc, LazyLock},
};
use troth_database::{Chunk, MemoryBudget, Snapshot};
use troth_model::{EpochProof, Header, wire};
use troth_testkit::TestChain;
use troth_trie::DiskStore;

struct Backup {
    chain: TestChain,
    state: Vec<u8>,
    /// The places in `state` that are not padding.
    filled: Vec<usize>,
    proof: Vec<u8>,
}

/// It is of the end of an epoch, and so needs no votes of the consensus engine.
static HONEST: LazyLock<Backup> = LazyLock::new(|| {
    let (mut chain, dir) = (crate::specimen::database(), tempfile::tempdir().unwrap());
    let (end, store) = (chain.end_epoch(1), Arc::new(DiskStore::open(dir.path()).unwrap()));
    let (header, state) = (&end.header, chain.state());
    let anchor = (header.clone(), Vec::new());
    let mut snapshot = Snapshot::begin(store, MemoryBudget::of_cache(0), state.catalogue().clone(), anchor).unwrap();
    for range in snapshot.missing() {
        let bytes = state.chunk(&range, header.height, 1 << 20).unwrap().unwrap();
        snapshot
            .apply(vec![Chunk::verify(&range, header.height, header.state, state.catalogue(), &bytes).unwrap()])
            .unwrap();
    }
    snapshot.finish(&[]).unwrap();
    let epochs = EpochProof::encode_all(std::slice::from_ref(&end));
    let proof = wire::encode(&(1_u8, epochs, Vec::<Header>::new(), end.certificate, Vec::<u8>::new()));
    let state = fs::read(dir.path().join(DiskStore::FILE_NAME)).unwrap();
    Backup { chain, filled: (0..state.len()).filter(|&at| state[at] != 0).collect(), state, proof }
});

pub fn seeds() -> Vec<Vec<u8>> {
    assert!(passes(&HONEST.state, &HONEST.proof));
    vec![HONEST.proof.clone(), vec![0, 1, 2, 3]]
}

pub fn run(bytes: &[u8]) {
    let [0, edits @ ..] = bytes else {
        passes(&HONEST.state, bytes);
        return;
    };
    let mut state = HONEST.state.clone();
    for &[high, low, flips] in edits.as_chunks().0 {
        state[HONEST.filled[usize::from(u16::from_be_bytes([high, low])) % HONEST.filled.len()]] ^= flips;
    }
    passes(&state, &HONEST.proof);
}

fn passes(state: &[u8], proof: &[u8]) -> bool {
    let (chain, dir) = (&HONEST.chain, tempfile::tempdir().unwrap());
    fs::create_dir(dir.path().join("state")).unwrap();
    fs::write(dir.path().join("state").join(DiskStore::FILE_NAME), state).unwrap();
    fs::write(dir.path().join(format!("proof-{}", chain.header().height)), proof).unwrap();
    fs::write(dir.path().join("network.json"), serde_json::to_vec(&chain.network).unwrap()).unwrap();
    let checked = troth_server::backup::check(dir.path(), &chain.network, &|_, _| ());
    checked
        .map(|found| assert_eq!((&found.header, found.rows), (chain.header(), chain.state().versions().unwrap())))
        .is_ok()
}
