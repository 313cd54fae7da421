//! Runs of tiny segments are stored as combs, which bounds the memory of the interior whatever the keys.

use crate::{for_each_seed, model, model::Writer, reference, world::World};
use std::sync::Arc;
use troth_model::Cell;
use troth_trie::{Change, MemoryBudget, Opened, ReadBudget, Store, Walk, rule};

/// Execution charges for combs, so servers that disagreed about them would disagree about receipts.
#[test]
fn combs_follow_from_the_rows_and_leave_a_node_for_at_most_every_51_units_of_weight() {
    for_each_seed(24, |seed| {
        let mut writer = Writer::new(seed);
        let mut world = World::with_random_budget(&mut writer);
        let mut combs_seen = 0;
        for block in 1..=60 {
            world.random_block(&mut writer);
            if block % 7 == 0 {
                world.save().unwrap();
                world = world.restart();
            }
            for (trie, shape) in world.shapes.iter().enumerate() {
                let rows = &world.state.rows[trie];
                let (combs, segments) = interior_of(&world, trie);
                assert!(combs == reference::combs(shape, rows), "the combs differ from the reference");
                let weight: u32 = rows.values().map(|row| rule::weight(row)).sum();
                assert!(combs.len() + segments <= (weight as usize / 51).max(1));
                combs_seen += combs.len();
            }
        }
        assert!(combs_seen > 0 || !writer.is_hostile());
    });
}

/// The seal of each comb in pre-order, and the number of segments outside them.
fn interior_of(world: &World, trie: usize) -> (Vec<Vec<u8>>, usize) {
    let walk = Walk::new(&world.shapes[trie], &world.storage);
    let mut combs = Vec::new();
    let mut segments = 0;
    // With each node, whether its parent is a link of a comb.
    let mut ahead = Vec::from_iter(world.state.roots[trie].node().map(|top| (top, false)));
    let mut links_left = 0;
    while let Some((node, is_in_comb)) = ahead.pop() {
        if node.segment_bytes().is_some() {
            segments += usize::from(!is_in_comb);
            continue;
        }
        if let Some(comb) = node.comb_effort() {
            combs.push(node.seal().to_vec());
            links_left = comb.links;
        }
        let Opened::Branch { left, right } = walk.open(node).unwrap() else { panic!("a row is in no segment") };
        ahead.extend([(right, links_left > 0), (left, links_left > 0)]);
        links_left = links_left.saturating_sub(1);
    }
    (combs, segments)
}

/// A member can put a comb above everybody's rows. Their writes and look-ups must not have to read or copy its rows.
#[test]
fn the_way_past_a_comb_neither_reads_nor_writes_its_rows() {
    let mut world = World::new(MemoryBudget::of_cache(64 << 20));
    let tooth = |bit: i64| -> Change {
        let noise = Vec::from_iter((0..6000).map(|_| rand::random()));
        let (key, row) = model::entry(&world.shapes[0], Cell::Int(1 << bit), 1, &noise);
        (key, Some(row.into()))
    };
    let teeth = Vec::from_iter((20..60).map(tooth));
    world.block(Vec::from_iter((0..1024).map(|id| world.insert(2 * id, 1)).chain(teeth)));
    world.save().unwrap();
    assert_eq!(interior_of(&world, 0).0.len(), 8);

    let size_before = world.store.size_bytes();
    let (_, spent) = ReadBudget { pages: usize::MAX, may_wait: true }.run(|| {
        for id in 0..4 {
            world.block([world.insert(2 * id + 1, 2 + id)]);
            interior_of(&world, 0);
        }
    });
    world.save().unwrap();
    assert_eq!(spent.reads, 0);
    assert!(world.store.size_bytes() - size_before <= 4096, "only one frame of the journal is new");
    world.restart().assert_right_roots();
}

/// Damage that a reader meets and a scrub does not find would cost a whole state sync.
#[test]
fn a_scrub_finds_damage_in_both_images_of_a_comb() {
    let mut world = World::new(MemoryBudget::of_cache(0));
    world.block(Vec::from_iter((0..512).chain((9..30).map(|bit| 1 << bit)).map(|id| world.insert(id, 1))));
    world.save().unwrap();
    world.store.sync().unwrap();
    let mut blocks_of_comb = 0;
    for offset in (0..world.store.size_bytes()).step_by(4096) {
        let store = Arc::new(world.store.after_power_loss(0));
        store.corrupt(offset);
        let Ok(damaged) = World::recover(store, world.budget, &[&world.state]) else { continue };
        let found = damaged.state.roots[0].scrub(&damaged.shapes[0], &damaged.storage).unwrap();
        assert_eq!(damaged.read_all(&damaged.state).is_ok(), found.is_empty());
        blocks_of_comb += found.iter().filter(|found| found.holds(&world.insert(1 << 20, 1).0)).count();
    }
    assert_eq!(blocks_of_comb, 2);
}
