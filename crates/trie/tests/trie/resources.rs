//! What the store reads, and how much memory and disk it keeps.

use crate::world::World;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use troth_trie::{MemoryBudget, ReadBudget, Recovery, StoreError};

/// Inserts rows with random ids, a hundred in each block, and saves after each.
fn grow(world: &mut World, random: &mut StdRng, blocks: u64) {
    for _ in 0..blocks {
        let first_version = world.state.height as i64 * 1000;
        world.block(Vec::from_iter((0..100).map(|n| world.insert(random.random_range(0..1 << 48), first_version + n))));
        world.save().unwrap();
    }
}

fn count_reads(work: impl FnOnce()) -> u32 {
    ReadBudget { pages: usize::MAX, may_wait: true }.run(work).1.reads
}

#[test]
fn most_inserts_and_most_searches_for_an_absent_key_read_nothing() {
    let mut world = World::new(MemoryBudget::of_cache(0));
    let mut random = StdRng::seed_from_u64(1);
    grow(&mut world, &mut random, 200);
    let mut search_reads = 0;
    let mut insert_reads = 0;
    for version in 1_000_000..1_002_000 {
        let (key, row) = world.insert(random.random_range(0..1 << 48), version);
        let search = || assert_eq!(world.state.roots[0].find(&world.shapes[0], &world.storage, &key), Ok(None));
        search_reads += count_reads(search);
        insert_reads += count_reads(|| world.block([(key, row)]));
        world.save().unwrap();
    }
    assert!(search_reads < 2000 / 50, "{search_reads}");
    assert!((1..2000 / 16).contains(&insert_reads), "{insert_reads}");
}

#[test]
fn a_search_in_an_image_that_was_read_ahead_sees_its_patch() {
    let mut world = World::new(MemoryBudget::of_cache(64 << 20));
    let mut rows = Vec::from_iter((0..320).map(|id| world.insert(id, 1 + id)));
    world.block(rows.clone());
    world.save().unwrap();

    // The tail is empty, so the new version of an updated row joins the base.
    rows[7] = world.insert(7, 1000);
    rows[200].1 = None;
    rows.push(world.insert(320, 1001));
    world.block([(rows[7].0.clone(), None), rows[7].clone(), rows[200].clone(), rows[320].clone()]);

    let (root, shape) = (&world.state.roots[0], &world.shapes[0]);
    let reads = count_reads(|| {
        for (key, row) in &rows {
            root.read_ahead(shape, &world.storage, key).unwrap();
            assert_eq!(root.find(shape, &world.storage, key).unwrap(), *row);
        }
    });
    assert_eq!(reads, 1);
}

#[test]
fn an_update_reads_its_segment_once_even_if_the_tail_is_parked() {
    for resident_bytes_max in [u64::MAX, 0] {
        let mut world = World::new(MemoryBudget::of_cache(64 << 20));
        world.journal.limit_resident_bytes(resident_bytes_max);
        world.block(Vec::from_iter((0..300).map(|id| world.insert(id, 1 + id))));
        world.save().unwrap();

        let (key, row) = world.insert(7, 1000);
        let reads = count_reads(|| {
            let root = &world.state.roots[0];
            root.read_ahead(&world.shapes[0], &world.storage, &key).unwrap();
            assert!(root.find(&world.shapes[0], &world.storage, &key).unwrap().is_some());
            world.block([(key.clone(), None), (key, row)]);
        });
        assert_eq!(reads, 1);
        world.assert_right_roots();
    }
}

#[test]
fn the_pages_that_readers_open_count_against_the_cache() {
    let cached_bytes = |cache_bytes| {
        let mut world = World::new(MemoryBudget::of_cache(cache_bytes));
        world.block(Vec::from_iter((0..4096).map(|id| world.insert(id, 1))));
        world.save().unwrap();
        for key in world.state.rows[0].keys() {
            world.state.roots[0].find(&world.shapes[0], &world.storage, key).unwrap();
        }
        let with_closed_pages = world.storage.cache_stats().bytes;
        world.read_all(&world.state).unwrap();
        (with_closed_pages, world.storage.cache_stats().bytes)
    };
    let (closed, opened) = cached_bytes(1 << 30);
    assert!(opened > closed + 4096 * 32, "each row has a hash, but {closed} bytes became {opened}");
    assert!(cached_bytes(closed).1 <= closed);
}

#[test]
fn segments_that_are_each_asked_for_twice_in_a_row_do_not_push_out_an_older_one() {
    let mut world = World::new(MemoryBudget::of_cache(600_000));
    world.block(Vec::from_iter((0..200 * 256).map(|id| world.insert(id, 1))));
    world.save().unwrap();
    let reads = |id| {
        let key = world.insert(id, 1).0;
        count_reads(|| assert!(world.state.roots[0].find(&world.shapes[0], &world.storage, &key).unwrap().is_some()))
    };
    for segment in 0..200 {
        assert_eq!(reads(256 * segment), 1);
        reads(256 * segment);
    }
    assert_eq!(reads(0), 0);
}

#[test]
fn a_subject_is_new_until_a_reader_has_worked_it_out() {
    let world = World::new(MemoryBudget::of_cache(1 << 20));
    let memo = || world.storage.memo(world.shapes[0].id, b"subject").unwrap();
    assert!(memo().is_new() && memo().is_new());
    memo().note_worked_out();
    assert!(!memo().is_new());
}

#[test]
fn tails_stay_within_the_memory_budget_and_a_start_must_have_room_for_the_last_save() {
    let budget = MemoryBudget { cache_bytes: 0, server_bytes: 300_000, lent_bytes: 0 };
    let mut unlimited = World::new(MemoryBudget::of_cache(0));
    let mut limited = World::new(budget);
    for world in [&mut unlimited, &mut limited] {
        grow(world, &mut StdRng::seed_from_u64(2), 300);
    }
    let index_bytes = |world: &World| world.journal.usage().fixed_bytes + world.journal.usage().resident_bytes;
    assert!(index_bytes(&limited) <= 100_000 && index_bytes(&unlimited) > 120_000, "{}", index_bytes(&unlimited));
    limited.read_all(&limited.state).unwrap();

    let begin = |server_bytes| {
        Recovery::begin(limited.store.clone(), MemoryBudget { cache_bytes: 0, server_bytes, lent_bytes: 0 })
    };
    let Err(StoreError::TooLittleMemory { needed_bytes, .. }) = begin(30_000) else { panic!("it must refuse") };
    assert!(begin(needed_bytes).is_ok() && begin(needed_bytes - 1).is_err());
}

#[test]
fn the_file_stops_growing_when_the_rows_do() {
    let mut world = World::new(MemoryBudget::of_cache(0));
    let mut random = StdRng::seed_from_u64(3);
    world.block(Vec::from_iter((0..20_000).map(|id| world.insert(id, id))));
    let mut sizes = Vec::new();
    for version in 100_000..103_000 {
        let (key, row) = world.insert(random.random_range(0..20_000), version);
        world.block([(key.clone(), None), (key, row)]);
        world.save().unwrap();
        sizes.push(world.store.size_bytes());
    }
    assert!(sizes[2999] <= sizes[1500] + sizes[1500] / 10, "{} bytes became {}", sizes[1500], sizes[2999]);
    assert!(sizes[2999] <= 2 * sizes[0], "{} bytes became {}", sizes[0], sizes[2999]);
    world.restart().assert_right_roots();
}
