//! Saves that are cut short by a halt, a full disk or a failed sync, on a disk that then tears, loses and reorders writes.

use crate::{
    for_each_seed,
    model::Writer,
    world::{State, World},
};
use rand::{RngExt, seq::IndexedRandom};
use std::sync::Arc;
use troth_trie::{Fault, MemoryBudget, StoreError};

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
    let start = |blocks: i64| {
        let mut world = World::new(MemoryBudget::of_cache(0));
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
    assert!(world.state.roots.iter().all(|root| root.scrub(&world.storage).unwrap().is_empty()));
}
