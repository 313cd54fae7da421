//! A trie's shape follows from its rows, whatever happened to it on the way.

use crate::{for_each_seed, model, model::Writer, world::World};
use rand::RngExt;
use troth_model::Cell;
use troth_trie::{Bulk, Change, CombEffort, MemoryBudget, Opened, Root, TrieMut, Walk};

#[test]
fn blocks_saves_and_restarts_agree_with_the_reference() {
    for_each_seed(48, |seed| {
        let mut writer = Writer::new(seed);
        let mut world = World::with_random_budget(&mut writer);
        for block in 1..=50 {
            world.random_block(&mut writer);
            world.assert_right_roots();
            if writer.random.random_bool(0.4) {
                world.save().unwrap();
                if writer.random.random_bool(0.3) {
                    world = world.restart();
                }
            }
            if block % 25 == 0 {
                world.read_all(&world.state).unwrap();
            }
        }
    });
}

/// A server saves a state while later blocks are executed on top of it, and while queries read earlier ones.
#[test]
fn versions_before_and_after_the_saved_one_stay_whole() {
    for_each_seed(24, |seed| {
        let mut writer = Writer::new(seed);
        let mut world = World::with_random_budget(&mut writer);
        let mut states = Vec::new();
        for _ in 0..25 {
            world.random_block(&mut writer);
            let saved = world.state.clone();
            world.random_block(&mut writer);
            world.save_state(&saved).unwrap();
            World::recover(world.store.clone(), world.budget, &[&saved]).unwrap();
            states.extend(writer.random.random_bool(0.1).then_some(saved));
        }
        for state in states.iter().chain([&world.state]) {
            world.read_all(state).unwrap();
        }
    });
}

#[test]
fn a_bulk_load_makes_the_trie_that_blocks_made() {
    for_each_seed(24, |seed| {
        let mut writer = Writer::new(seed);
        let mut by_blocks = World::new(MemoryBudget::of_cache(0));
        (0..40).for_each(|_| by_blocks.random_block(&mut writer));

        let mut loaded = World::with_random_budget(&mut writer);
        loaded.state.rows = by_blocks.state.rows.clone();
        let mut counted_bytes = 0;
        for (trie, shape) in loaded.shapes.iter().enumerate() {
            let mut bulk = Bulk::new(shape, &loaded.storage);
            let rows = loaded.state.rows[trie].iter().map(|(key, row)| (key.clone(), Some(row.as_slice().into())));
            for chunk in Vec::from_iter(rows).chunks(writer.random.random_range(1..900)) {
                bulk.append(chunk.to_vec()).unwrap();
            }
            counted_bytes += bulk.usage().fixed_bytes;
            loaded.state.roots[trie] = bulk.finish();
            assert!(loaded.state.roots[trie].seal() == by_blocks.state.roots[trie].seal());
            assert!(
                charged_facts(&loaded, trie) == charged_facts(&by_blocks, trie),
                "a state sync would change the charges"
            );
        }
        loaded.save().unwrap();
        // Under a tight budget the save parks tails, which then get filters.
        if loaded.budget.server_bytes == u64::MAX {
            assert_eq!(counted_bytes, loaded.journal.usage().fixed_bytes);
        }
        let mut loaded = loaded.restart();
        for (trie, shape) in loaded.shapes.iter().enumerate() {
            let mut drafts =
                [&loaded, &by_blocks].map(|world| TrieMut::new(shape, &world.storage, &world.state.roots[trie]));
            for (key, row) in writer.changes(shape, &mut loaded.state.rows[trie].clone()) {
                let [one, other] = drafts.each_mut().map(|draft| {
                    let changed_row = row.clone().or_else(|| draft.get(&key).unwrap()).unwrap();
                    let efforts =
                        (draft.forecast_change(&key, &changed_row, row.is_none()), draft.forecast_look_up(&key));
                    draft.set(key.clone(), row.clone());
                    efforts
                });
                assert_eq!(one, other, "a state sync would change the charges");
            }
        }
        (0..10).for_each(|_| loaded.random_block(&mut writer));
        loaded.read_all(&loaded.state).unwrap();
    });
}

/// All that a scan is charged by, for each node down to the segments.
fn charged_facts(world: &World, trie: usize) -> Vec<(Option<u32>, Option<CombEffort>, Option<usize>)> {
    let walk = Walk::new(&world.shapes[trie], &world.storage);
    let mut ahead = Vec::from_iter(world.state.roots[trie].node());
    let mut facts = Vec::new();
    while let Some(node) = ahead.pop() {
        facts.push((node.segment_bytes(), node.comb_effort(), node.interior_bit()));
        if node.segment_bytes().is_none()
            && let Opened::Branch { left, right } = walk.open(node).unwrap()
        {
            ahead.extend([left, right]);
        }
    }
    facts
}

#[test]
fn the_deepest_path_does_not_exhaust_the_stack() {
    const NAME_BYTES: usize = 440;
    let mut world = World::new(MemoryBudget::of_cache(0));
    let shape = world.shapes[2].clone();
    let lone_bit = |bit: usize| {
        let mut name = vec![0xff; NAME_BYTES];
        name[bit / 8] ^= 0x80 >> (bit % 8);
        let (key, row) = model::entry(&shape, Cell::Bytes(&name), bit as i64, &[]);
        (key, Some(row.into()))
    };
    let inserts: Vec<Change> = (0..8 * NAME_BYTES).map(lone_bit).collect();
    let apply = |world: &World, changes: Vec<Change>| {
        let mut draft = TrieMut::new(&shape, &world.storage, &world.state.roots[2]);
        for (key, row) in changes {
            draft.set(key, row);
        }
        draft.finish().unwrap().0
    };
    world.state.roots[2] = apply(&world, inserts.clone());
    world.save().unwrap();
    let mut world = world.restart();
    for (key, row) in inserts.iter().step_by(100) {
        assert_eq!(&world.state.roots[2].find(&shape, &world.storage, key).unwrap(), row);
    }
    world.state.roots[2] = apply(&world, inserts.into_iter().map(|(key, _)| (key, None)).collect());
    assert_eq!(world.state.roots[2].seal(), Root::default().seal());
}
