//! The store on disk against a plain map, through every kind of compaction.

use std::{
    collections::BTreeMap,
    env, fs,
    io::{BufRead, BufReader},
    path::{Path, PathBuf},
    process::{Command, Stdio},
    sync::{Arc, LazyLock},
    thread,
    time::Duration,
};
use troth_trie::{DiskStore, Snapshot, Store, StoreError};
use xxhash_rust::xxh3::xxh3_64;

/// For each key, the round that last wrote it.
type Plain = BTreeMap<u16, u8>;

const KEYS: u16 = 1_000;
const ROUNDS: u8 = 60;

/// Small commits are merged with each other, and middling ones into the hot level. A large one overfills that.
fn value_bytes(round: u8) -> usize {
    match round % 30 {
        0 => 120_000,
        1..15 => 4_000,
        _ => 100,
    }
}

/// The round, and then noise, so that compression leaves the files as large as they are meant to be.
fn value(key: u16, round: u8) -> Vec<u8> {
    static NOISE: LazyLock<Vec<u8>> =
        LazyLock::new(|| (0..1u32 << 20).flat_map(|n| xxh3_64(&n.to_le_bytes()).to_le_bytes()).collect());
    [&[round], &NOISE[4096 * usize::from(key)..][..value_bytes(round) - 1]].concat()
}

/// Round by round, of ever fewer keys, a different fifth is deleted and another left alone. They are not in order.
fn play(plain: &mut Plain, round: u8) -> Vec<u16> {
    let is_touched = |key: &u16| !(key + u16::from(round)).is_multiple_of(5);
    let keys = Vec::from_iter((0..KEYS - 2 * u16::from(round)).rev().filter(is_touched));
    for &key in &keys {
        _ = if (key + u16::from(round)) % 5 == 1 { plain.remove(&key) } else { plain.insert(key, round) };
    }
    keys
}

fn try_commit(store: &DiskStore, plain: &mut Plain, round: u8) -> Result<(), StoreError> {
    let keys = play(plain, round);
    let writes = Vec::from_iter(keys.iter().map(|key| (key.to_be_bytes(), plain.get(key).map(|_| value(*key, round)))));
    store.commit(&Vec::from_iter(writes.iter().map(|(key, value)| (key.as_slice(), value.as_deref()))))
}

fn commit(store: &DiskStore, plain: &mut Plain, round: u8) {
    try_commit(store, plain, round).unwrap();
}

fn after(rounds: u8) -> Plain {
    let mut plain = Plain::new();
    (0..rounds).for_each(|round| drop(play(&mut plain, round)));
    plain
}

fn read(snapshot: &dyn Snapshot) -> Plain {
    (0..KEYS).filter_map(|key| Some((key, snapshot.get(&key.to_be_bytes()).unwrap()?[0]))).collect()
}

#[test]
fn snapshots_keep_their_commit_through_later_ones_and_compactions() {
    let folder = tempfile::tempdir().unwrap();
    let (store, mut plain) = (DiskStore::open(folder.path()).unwrap(), Plain::new());
    let mut kept: Vec<(Arc<dyn Snapshot>, Plain)> = Vec::new();
    for round in 0..ROUNDS {
        commit(&store, &mut plain, round);
        kept.push((store.snapshot(), plain.clone()));
        kept.iter().for_each(|(snapshot, then)| assert_eq!(read(snapshot.as_ref()), *then, "in round {round}"));
    }
    drop(store);
    kept.iter().for_each(|(snapshot, then)| assert_eq!(read(snapshot.as_ref()), *then));
}

#[test]
fn a_snapshot_opened_at_any_moment_shows_whole_commits() {
    let folder = tempfile::tempdir().unwrap();
    let store = DiskStore::open(folder.path()).unwrap();
    let (whole, seen) = thread::scope(|scope| {
        let writer = scope.spawn(|| {
            let (mut plain, mut whole) = (Plain::new(), vec![Plain::new()]);
            for round in 0..ROUNDS {
                commit(&store, &mut plain, round);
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
fn commits_keep_their_order_across_restarts() {
    let (folder, mut plain) = (tempfile::tempdir().unwrap(), Plain::new());
    for round in 0..ROUNDS {
        let store = DiskStore::open(folder.path()).unwrap();
        assert_eq!(read(store.snapshot().as_ref()), plain, "before round {round}");
        commit(&store, &mut plain, round);
    }
}

#[test]
fn merged_files_are_deleted_once_no_snapshot_holds_them() {
    let folder = tempfile::tempdir().unwrap();
    let (store, mut plain) = (DiskStore::open(folder.path()).unwrap(), Plain::new());
    for round in 0..200 {
        commit(&store, &mut plain, 15 + round % 15);
        drop(store.snapshot());
    }
    assert!(fs::read_dir(folder.path().join("tables")).unwrap().count() < 50);
}

#[test]
fn a_folder_is_open_only_once() {
    let folder = tempfile::tempdir().unwrap();
    let _store = DiskStore::open(folder.path()).unwrap();
    assert!(matches!(DiskStore::open(folder.path()), Err(StoreError::Failed(_))));
}

#[test]
fn damage_that_a_compaction_meets_fails_a_later_commit() {
    for round in [1, 15] {
        let folder = tempfile::tempdir().unwrap();
        let (store, mut plain) = (DiskStore::open(folder.path()).unwrap(), Plain::new());
        (0..3).for_each(|_| commit(&store, &mut plain, round));
        for file in fs::read_dir(folder.path().join("tables")).unwrap().map(|entry| entry.unwrap().path()) {
            let mut bytes = fs::read(&file).unwrap();
            bytes[10_000] ^= 1;
            fs::write(file, bytes).unwrap();
        }
        let failure = (0..40).find_map(|_| try_commit(&store, &mut plain, round).err());
        assert!(matches!(failure, Some(StoreError::Damaged(_))), "{failure:?}");
    }
}

/// The list of files that counts, or one that is to come.
fn list(folder: &Path, later: u64) -> PathBuf {
    let id = u64::from_le_bytes(*fs::read(folder.join("current")).unwrap().first_chunk().unwrap());
    folder.join(format!("v{}", id + later))
}

#[test]
fn any_damage_to_the_list_of_files_is_reported_and_deletes_nothing() {
    let folder = tempfile::tempdir().unwrap();
    let (store, mut plain) = (DiskStore::open(folder.path()).unwrap(), Plain::new());
    (15..20).for_each(|round| commit(&store, &mut plain, round));
    drop(store);
    for file in [folder.path().join("current"), list(folder.path(), 0)] {
        let assert_damaged = |how: &str| {
            let failure = DiskStore::open(folder.path()).err();
            assert!(matches!(failure, Some(StoreError::Damaged(_))), "{file:?} {how}: {failure:?}");
        };
        let whole = fs::read(&file).unwrap();
        for at in 0..whole.len() {
            for bits in [1, 0xff] {
                fs::write(&file, [&whole[..at], &[whole[at] ^ bits], &whole[at + 1..]].concat()).unwrap();
                assert_damaged(&format!("flipped at {at}"));
            }
            fs::write(&file, &whole[..at]).unwrap();
            assert_damaged(&format!("cut at {at}"));
        }
        fs::remove_file(&file).unwrap();
        assert_damaged("removed");
        fs::write(&file, whole).unwrap();
    }
    assert_eq!(read(DiskStore::open(folder.path()).unwrap().snapshot().as_ref()), plain);
}

#[test]
fn once_a_list_could_not_be_written_no_other_is() {
    let folder = tempfile::tempdir().unwrap();
    let store = DiskStore::open(folder.path()).unwrap();
    let (mut load, next) = (store.load().unwrap(), list(folder.path(), 1));
    load.put(b"key", b"value").unwrap();
    fs::create_dir(&next).unwrap();
    assert!(matches!(try_commit(&store, &mut Plain::new(), 15), Err(StoreError::Failed(_))));
    fs::remove_dir(&next).unwrap();
    assert!(matches!(load.finish(), Err(StoreError::Failed(_))));
    assert!(!next.exists());
}

/// It runs itself as the writer, who is told a folder and a first round.
#[test]
fn a_killed_writer_leaves_whole_commits_and_all_that_it_confirmed() {
    if let Ok((first, folder)) = env::var("FIRST_ROUND").and_then(|first| Ok((first, env::var("FOLDER")?))) {
        let (store, first) = (DiskStore::open(Path::new(&folder)).unwrap(), first.parse().unwrap());
        let mut plain = after(first);
        for round in first..ROUNDS {
            commit(&store, &mut plain, round);
            eprintln!("confirmed");
        }
        return;
    }
    let (folder, mut rounds) = (tempfile::tempdir().unwrap(), 0);
    for kill in 0..ROUNDS {
        if rounds == ROUNDS {
            break;
        }
        let mut writer = Command::new(env::current_exe().unwrap());
        writer.args(["a_killed_writer", "--nocapture"]).env("FOLDER", folder.path());
        writer.env("FIRST_ROUND", rounds.to_string()).stdout(Stdio::null()).stderr(Stdio::piped());
        let mut writer = writer.spawn().unwrap();
        let mut said = BufReader::new(writer.stderr.take().unwrap()).lines().map(Result::unwrap);
        assert_eq!(said.next().as_deref(), Some("confirmed"));
        thread::sleep(Duration::from_micros(u64::from(kill) * 7_919 % 20_000));
        writer.kill().and_then(|()| writer.wait()).unwrap();

        let confirmed = rounds + 1 + said.filter(|line| line == "confirmed").count() as u8;
        let found = read(DiskStore::open(folder.path()).unwrap().snapshot().as_ref());
        rounds = (confirmed..=confirmed + 1).find(|&rounds| after(rounds) == found).expect("it is a whole commit");
    }
}
