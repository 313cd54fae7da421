//! Saved bytes that change are noticed, never served, and can be replaced.

use crate::{
    for_each_seed,
    model::{self, Writer},
    world::World,
};
use rand::{RngExt, seq::SliceRandom};
use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};
use troth_model::Cell;
use troth_trie::{DiskStore, MemoryBudget, Recovery, Store, StoreError};

const BLOCK_BYTES: u64 = 4096;

#[test]
fn damage_in_any_block_is_harmless_or_reported_and_a_damaged_segment_can_be_repaired() {
    let [in_journal, in_segments] = [(); 2].map(|()| AtomicUsize::new(0));
    for_each_seed(8, |seed| {
        let mut writer = Writer::new(seed);
        let mut world = World::with_random_budget(&mut writer);
        for _ in 0..12 {
            world.random_block(&mut writer);
            world.save().unwrap();
        }
        world.store.sync().unwrap();
        for block in 0..world.store.size_bytes() / BLOCK_BYTES {
            let store = Arc::new(world.store.after_power_loss(0));
            store.corrupt(block * BLOCK_BYTES + writer.random.random_range(0..64));
            // A recovery that succeeds has the last saved state: `recover` accepts no other.
            match World::recover(store, world.budget, &[&world.state]) {
                Ok(recovered) => {
                    let checked = recovered.storage.check_checksums(&recovered.state.roots, &|_, _| {});
                    let repaired = repair(recovered);
                    assert_eq!(matches!(checked, Err(StoreError::Damaged(_))), repaired > 0, "block {block}");
                    in_segments.fetch_add(repaired, Relaxed)
                }
                Err(StoreError::Damaged(_)) if block >= 2 => in_journal.fetch_add(1, Relaxed),
                Err(error) => panic!("block {block}: {error}"),
            };
        }
    });
    assert!(in_journal.into_inner() > 0 && in_segments.into_inner() > 0);
}

/// Returns how many segments were damaged.
fn repair(mut world: World) -> usize {
    let mut count = 0;
    for trie in 0..world.shapes.len() {
        for damaged in world.state.roots[trie].scrub(&world.shapes[trie], &world.storage).unwrap() {
            let read = world.read_all(&world.state);
            assert!(matches!(read, Err(StoreError::Damaged(_))), "{read:?}");
            let lost = world.state.rows[trie].iter().filter(|(key, _)| damaged.holds(key));
            let lost = Vec::from_iter(lost.map(|(_, row)| row.clone()).rev());
            let repaired = |rows| world.state.roots[trie].repaired(&world.shapes[trie], &world.storage, &damaged, rows);
            assert!(repaired(&lost[1..]).is_none(), "a repair must need every row");
            world.state.roots[trie] = repaired(&lost).unwrap();
            count += 1;
        }
    }
    if count > 0 {
        world.save().unwrap();
        let world = world.restart();
        world.read_all(&world.state).unwrap();
    }
    count
}

#[test]
fn an_empty_or_shortened_file_is_damage() {
    let folder = tempfile::tempdir().unwrap();
    let open = || Recovery::begin(Arc::new(DiskStore::open(folder.path())?), MemoryBudget::of_cache(0))?.metadata();
    assert!(matches!(open(), Err(StoreError::Damaged(_))));

    let world = World::new(MemoryBudget::of_cache(0));
    let mut superblocks = vec![0; 2 * BLOCK_BYTES as usize];
    world.store.read(0, &mut superblocks).unwrap();
    std::fs::write(folder.path().join(DiskStore::FILE_NAME), superblocks).unwrap();
    assert!(matches!(open(), Err(StoreError::Damaged(_))));
}

#[test]
fn a_folder_is_open_only_once_and_a_shared_file_is_copied_before_it_is_changed() {
    let [one, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let store = DiskStore::open(one.path()).unwrap();
    assert!(matches!(DiskStore::open(one.path()), Err(StoreError::Failed(_))));
    store.write(0, &[1; 4096]).unwrap();

    std::fs::hard_link(one.path().join(DiskStore::FILE_NAME), other.path().join(DiskStore::FILE_NAME)).unwrap();
    DiskStore::open(other.path()).unwrap().write(0, &[2; 4096]).unwrap();
    let mut byte = [0];
    store.read(0, &mut byte).unwrap();
    assert_eq!(byte, [1]);
}

#[test]
fn several_damaged_segments_and_combs_can_be_repaired_in_any_order() {
    for_each_seed(6, |seed| {
        let mut writer = Writer::new(seed);
        let mut world = World::with_random_budget(&mut writer);
        for _ in 0..25 {
            world.random_block(&mut writer);
        }
        world.save().unwrap();
        world.store.sync().unwrap();
        for offset in (2 * BLOCK_BYTES..world.store.size_bytes()).step_by(BLOCK_BYTES as usize) {
            world.store.corrupt(offset);
            let is_in_journal = World::recover(world.store.clone(), world.budget, &[&world.state]).is_err();
            if is_in_journal || writer.random.random_bool(0.3) {
                // Inverting the byte again puts it back.
                world.store.corrupt(offset);
            }
        }

        let mut world = world.restart();
        for trie in 0..world.shapes.len() {
            let mut found = world.state.roots[trie].scrub(&world.shapes[trie], &world.storage).unwrap();
            found.shuffle(&mut writer.random);
            for damaged in found {
                let lost = world.state.rows[trie].iter().filter(|(key, _)| damaged.holds(key));
                let lost = Vec::from_iter(lost.map(|(_, row)| row.clone()));
                let repaired = world.state.roots[trie].repaired(&world.shapes[trie], &world.storage, &damaged, &lost);
                world.state.roots[trie] = repaired.unwrap();
            }
        }
        world.save().unwrap();
        let world = world.restart();
        world.read_all(&world.state).unwrap();
    });
}

#[test]
fn zeroing_the_free_space_erases_deleted_rows_and_harms_no_others() {
    const CANARY: &[u8] = b"a canary that must go";
    for_each_seed(4, |seed| {
        let mut writer = Writer::new(seed);
        let mut world = World::new(MemoryBudget::of_cache(0));
        let rows = (0..512).map(|id| model::entry(&world.shapes[0], Cell::Int(id), 1, CANARY));
        let (keys, rows): (Vec<_>, Vec<_>) = rows.map(|(key, row)| (key, Some(row.into()))).unzip();
        world.block(keys.iter().cloned().zip(rows));
        world.save().unwrap();
        world.block(keys.into_iter().map(|key| (key, None)));
        world.random_block(&mut writer);
        world.save().unwrap();
        let holds_canary = |world: &World| {
            let mut file = vec![0; world.store.size_bytes() as usize];
            world.store.read(0, &mut file).unwrap();
            file.windows(CANARY.len()).any(|window| window == CANARY)
        };
        assert!(holds_canary(&world));

        let mut from = Some(0);
        while let Some(offset) = from {
            from = world.storage.zero_free_space(offset, 1).unwrap();
            let cut =
                World::recover(world.store.after_power_loss(offset).into(), world.budget, &[&world.state]).unwrap();
            cut.read_all(&cut.state).unwrap();
        }
        assert!(!holds_canary(
            &World::recover(world.store.after_power_loss(0).into(), world.budget, &[&world.state]).unwrap()
        ));
    });
}
