//! The store on disk against a plain map. Large commits and small ones take different ways in.

use std::{collections::BTreeMap, sync::Arc, thread};
use troth_trie::{DiskStore, Snapshot, Store};

/// For each key, the round that last wrote it.
type Plain = BTreeMap<u16, u8>;

const KEYS: u16 = 1_000;
const SMALL: usize = 100;
/// With 600 keys or more, it makes a large commit.
const LARGE: usize = 60_000;

/// Round by round, a different fifth of the keys is deleted, and another left alone. They are not in order.
fn commit(store: &DiskStore, plain: &mut Plain, round: u8, bytes: usize) {
    let (value, mut writes) = (vec![round; bytes], Vec::new());
    for key in (0..KEYS).rev() {
        match (key + u16::from(round)) % 5 {
            0 => continue,
            1 => plain.remove(&key),
            _ => plain.insert(key, round),
        };
        writes.push((key.to_be_bytes(), plain.contains_key(&key).then_some(value.as_slice())));
    }
    store.commit(&Vec::from_iter(writes.iter().map(|(key, value)| (key.as_slice(), *value)))).unwrap();
}

fn read(snapshot: &dyn Snapshot) -> Plain {
    (0..KEYS).filter_map(|key| Some((key, snapshot.get(&key.to_be_bytes()).unwrap()?[0]))).collect()
}

#[test]
fn snapshots_keep_their_commit_through_later_ones_and_compactions() {
    let folder = tempfile::tempdir().unwrap();
    let (store, mut plain) = (DiskStore::open(folder.path()).unwrap(), Plain::new());
    let mut kept: Vec<(Arc<dyn Snapshot>, Plain)> = Vec::new();
    // Three of the middle size fill a memtable.
    let middle = LARGE * 3 / 4;
    for (round, bytes) in (0..).zip([SMALL, LARGE, SMALL, LARGE, LARGE, middle, middle, middle, SMALL, LARGE]) {
        commit(&store, &mut plain, round, bytes);
        kept.push((store.snapshot(), plain.clone()));
        kept.iter().for_each(|(snapshot, then)| assert_eq!(read(snapshot.as_ref()), *then, "in round {round}"));
    }
}

#[test]
fn a_snapshot_opened_at_any_moment_shows_whole_commits() {
    let folder = tempfile::tempdir().unwrap();
    let store = DiskStore::open(folder.path()).unwrap();
    let (whole, seen) = thread::scope(|scope| {
        let writer = scope.spawn(|| {
            let (mut plain, mut whole) = (Plain::new(), vec![Plain::new()]);
            for (round, bytes) in (0..).zip([SMALL, LARGE].repeat(4)) {
                commit(&store, &mut plain, round, bytes);
                whole.push(plain.clone());
            }
            whole
        });
        let mut seen = Vec::new();
        while !writer.is_finished() {
            seen.push(read(store.snapshot().as_ref()));
            seen.dedup();
        }
        (writer.join().unwrap(), seen)
    });
    let rounds = seen.iter().map(|one| whole.iter().position(|other| one == other).expect("it is a whole commit"));
    assert!(rounds.is_sorted());
}

#[test]
fn the_journal_does_not_bring_back_what_a_large_commit_replaced() {
    let (folder, mut plain) = (tempfile::tempdir().unwrap(), Plain::new());
    for (round, bytes) in (0..).zip([SMALL, LARGE, SMALL, LARGE, LARGE, SMALL]) {
        commit(&DiskStore::open(folder.path()).unwrap(), &mut plain, round, bytes);
        assert_eq!(read(DiskStore::open(folder.path()).unwrap().snapshot().as_ref()), plain, "in round {round}");
    }
}
