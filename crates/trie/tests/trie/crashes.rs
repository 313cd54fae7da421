//! Saves that are cut short by a halt, a full disk or a failed sync, on a disk that then tears, loses and reorders writes.

use crate::{
    for_each_seed,
    model::{self, Writer},
    world::{State, World, tight},
};
use rand::{RngExt, seq::IndexedRandom};
use std::{mem, sync::Arc, thread};
use troth_model::Cell;
use troth_trie::{Fault, Journal, MemoryBudget, MemoryStore, Storage, StoreError, TrieMut};

/// It has room for the interior of a hundred rows, but not for their image.
const WRITES_EARLY: MemoryBudget = MemoryBudget { cache_bytes: 0, server_bytes: 30_000, lent_bytes: 0 };

#[test]
fn a_recovery_finds_the_last_confirmed_save_or_the_one_that_was_under_way() {
    for_each_seed(64, |seed| {
        let mut writer = Writer::new(seed);
        let mut world = World::with_random_budget(&mut writer);
        // The confirmed state first, and then those whose saves failed since the last power loss.
        let mut allowed = vec![world.state.clone()];
        for round in 1..=40 {
            (0..writer.random.random_range(1..3)).for_each(|_| world.random_block(&mut writer));
            // Heights tell the candidates apart, also those of a history that was lost.
            world.state.height = round;
            let fault = *[Fault::Halt, Fault::Full, Fault::FailedSync].choose(&mut writer.random).unwrap();
            let successes_max = *[4, 12, 40].choose(&mut writer.random).unwrap();
            world.store.fail_after(writer.random.random_range(0..successes_max), fault);

            let outcome = world.save();
            world.store.clear_fault();
            if let Err(error) = &outcome {
                assert_matches(fault, error);
                assert_eq!(world.save(), outcome, "a failed save must not be tried again");
            } else {
                allowed.clear();
            }
            allowed.push(world.state.clone());
            if outcome.is_ok() && writer.random.random_bool(0.6) {
                continue;
            }

            // Without a power loss the process is only started again, and still sees writes that are not on the disk.
            let loses_power = writer.random.random_bool(0.6);
            let store =
                if loses_power { Arc::new(world.store.after_power_loss(writer.random.random())) } else { world.store };
            world = World::recover(store, world.budget, &Vec::from_iter(&allowed)).unwrap();
            assert_no_damage(&world);
            if loses_power {
                allowed = vec![world.state.clone()];
            }
        }
        world.read_all(&world.state).unwrap();
    });
}

/// The random test seldom hits the few operations around the superblock, so this one tries each of them.
#[test]
fn every_pair_of_points_in_two_saves_is_safe() {
    try_every_pair_of_points(MemoryBudget::of_cache(0));
}

/// Each block's image is written before its save begins, into the blocks of an older save.
#[test]
fn so_it_is_when_blocks_write_their_own_images() {
    try_every_pair_of_points(WRITES_EARLY);
}

/// The system reports a lost write only once, and may do so to execution's sync and not to the save's.
#[test]
fn no_save_succeeds_after_the_sync_of_a_block_has_failed() {
    let mut world = World::new(WRITES_EARLY);
    let (shape, storage) = (&world.shapes[0], &world.storage);
    let mut draft = TrieMut::new(shape, storage, &world.state.roots[0]);
    (0..2000).map(|id| world.insert(id, 1)).for_each(|(key, row)| draft.set(key, row));
    world.store.fail_after(0, Fault::FailedSync);
    assert!(matches!(draft.finish(), Err(StoreError::SyncFailed(_))));
    world.store.clear_fault();
    assert!(matches!(world.save(), Err(StoreError::SyncFailed(_))));
}

#[test]
fn images_that_are_written_early_and_replaced_before_a_save_do_not_fill_the_disk() {
    let mut world = World::new(WRITES_EARLY);
    (0..200).for_each(|block| rewrite(&mut world, block));
    assert!((4 * 4096..16 * 4096).contains(&world.store.size_bytes()), "{}", world.store.size_bytes());
}

/// Blocks write images and park tails while another thread saves an earlier block, and the power fails during both.
#[test]
fn blocks_that_write_their_own_images_never_damage_the_save_that_runs_beside_them() {
    for_each_seed(16, |seed| {
        let mut writer = Writer::new(seed);
        let mut world = World::for_seed(seed, tight(seed));
        for round in 0..12 {
            // A copy in another store, since the state's own roots would keep its images from being overwritten.
            let confirmed =
                World::recover(world.store.after_power_loss(0).into(), tight(seed), &[&world.state]).unwrap().state;
            world.random_block(&mut writer);
            let (saving, shapes) = (world.state.clone(), model::shapes());
            let unused =
                Journal::create(Storage::new(Arc::new(MemoryStore::default()), tight(seed)), Vec::new()).unwrap();
            let mut journal = mem::replace(&mut world.journal, unused);
            if model::is_paging(seed) {
                journal.limit_interior_bytes(0);
            }
            let (store, mut cuts) = (world.store.clone(), Vec::new());
            thread::scope(|scope| {
                scope.spawn(|| journal.save(&shapes, &saving.roots, &saving.height.to_le_bytes()).unwrap());
                scope.spawn(|| cuts.extend((0..3).map(|cut| store.after_power_loss(3 * round + cut))));
                world.random_block(&mut writer);
            });
            world.journal = journal;
            for cut in cuts {
                assert_no_damage(&World::recover(cut.into(), tight(seed), &[&confirmed, &saving]).unwrap());
            }
            world.random_block(&mut writer);
            assert_no_damage(&World::recover(store.after_power_loss(round).into(), tight(seed), &[&saving]).unwrap());
            world.save().unwrap();
        }
        world.read_all(&world.state).unwrap();
    });
}

/// Such a save writes and syncs on two threads. Whichever meets the fault must fail the save.
#[test]
fn a_save_of_hundreds_of_images_is_whole_or_absent_wherever_it_is_stopped() {
    let mut model = World::new(MemoryBudget::of_cache(0));
    let (before, empty) = (model.state.clone(), model.store.after_power_loss(0));
    let heavy = |id| model::entry(&model.shapes[0], Cell::Int(id), 1, &[7; 8200]);
    let inserts = Vec::from_iter((0..600).map(heavy).map(|(key, row)| (key, Some(Arc::from(row)))));
    model.block(inserts.clone());

    for fault in [Fault::Halt, Fault::Full, Fault::FailedSync] {
        // There are 150 images, and the last points come after the save has ended.
        let points = [0, 1, 100].into_iter().chain(147..160);
        let outcomes = Vec::from_iter(points.map(|successes| {
            let mut world = World::recover(empty.after_power_loss(0).into(), model.budget, &[&before]).unwrap();
            world.save().unwrap();
            world.block(inserts.clone());
            world.store.fail_after(successes, fault);
            let is_saved = world.save().inspect_err(|error| assert_matches(fault, error)).is_ok();
            let allowed = Vec::from_iter([&model.state].into_iter().chain((!is_saved).then_some(&before)));
            let store = world.store.after_power_loss(successes as u64);
            assert_no_damage(&World::recover(store.into(), world.budget, &allowed).unwrap());
            is_saved
        }));
        assert!(outcomes.starts_with(&[false; 6]) && outcomes.ends_with(&[true]), "{outcomes:?}");
    }
}

fn try_every_pair_of_points(budget: MemoryBudget) {
    let start = |blocks: i64| {
        let mut world = World::new(budget);
        (0..blocks).for_each(|block| rewrite(&mut world, block));
        world.save().unwrap();
        world
    };
    for (first_fault, first, second) in all_points() {
        let mut world = start(2);
        let mut allowed: Vec<State> = vec![world.state.clone()];
        for (block, fault, successes) in [(2, first_fault, first), (3, Fault::Halt, second)] {
            rewrite(&mut world, block);
            world.state.height = 10 * block as u64;
            world.store.fail_after(successes, fault);
            if world.save().is_ok() {
                allowed.clear();
            }
            world.store.clear_fault();
            allowed.push(world.state.clone());
            world = World::recover(world.store.clone(), world.budget, &Vec::from_iter(&allowed)).unwrap();
        }
        for seed in 0..12 {
            let store = Arc::new(world.store.after_power_loss(seed));
            assert_no_damage(&World::recover(store, world.budget, &Vec::from_iter(&allowed)).unwrap());
        }
    }
}

fn all_points() -> impl Iterator<Item = (Fault, usize, usize)> {
    let points = || 0..10;
    let faults = [Fault::Halt, Fault::FailedSync].into_iter();
    faults.flat_map(move |fault| points().flat_map(move |first| points().map(move |second| (fault, first, second))))
}

/// Replaces every row, so that the next save reuses the blocks of the one before last.
fn rewrite(world: &mut World, block: i64) {
    let deletes = Vec::from_iter(world.state.rows[0].keys().map(|key| (key.clone(), None)));
    let inserts = Vec::from_iter((0..100).map(|id| world.insert(id, 1000 * block + id)));
    world.block(deletes.into_iter().chain(inserts));
}

fn assert_matches(fault: Fault, error: &StoreError) {
    let is_expected = match fault {
        Fault::Full => matches!(error, StoreError::Full(_)),
        Fault::FailedSync => matches!(error, StoreError::SyncFailed(_)),
        Fault::Halt => matches!(error, StoreError::Failed(_) | StoreError::SyncFailed(_)),
    };
    assert!(is_expected, "{fault:?} was reported as: {error}");
}

fn assert_no_damage(world: &World) {
    for (shape, root) in world.shapes.iter().zip(&world.state.roots) {
        assert!(root.scrub(shape, &world.storage).unwrap().is_empty());
    }
}
