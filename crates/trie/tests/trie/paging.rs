//! The memory of an interior follows what is being written, and not what the trie holds.

use crate::{
    model,
    world::{PAGING, World},
};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use troth_model::Cell;
use troth_trie::{Change, MemoryBudget, ReadBudget, Root, TrieMut, Walk};

const HISTORY: usize = 1;
const LONG_IDS: usize = 2;

/// Two such rows would be too heavy for one segment.
fn heavy(world: &World, trie: usize, id: i64, version: i64) -> Change {
    let (key, row) = model::entry(&world.shapes[trie], Cell::Int(id), version, &[7; 33_000]);
    (key, Some(row.into()))
}

#[test]
fn an_archive_that_grows_takes_no_more_memory_even_if_there_is_room() {
    let mut world = World::new(MemoryBudget::of_cache(0));
    let mut memory = Vec::new();
    for block in 0..1200 {
        let mut draft = TrieMut::new(&world.shapes[HISTORY], &world.storage, &world.state.roots[HISTORY]);
        for (key, row) in (0..3).map(|n| heavy(&world, HISTORY, 3 * block + n, 1 + 3 * block + n)) {
            draft.set(key, row);
        }
        world.state.roots[HISTORY] = draft.finish().unwrap().0;
        world.save().unwrap();
        memory.push(world.journal.usage().memory_bytes());
    }
    let [early, late] = [200..400, 1000..1200].map(|blocks| *memory[blocks].iter().max().unwrap());
    assert!(late <= early + early / 4, "{early} bytes became {late}");
    assert_eq!(world.restart().journal.usage().memory_bytes(), memory[1199]);
}

#[test]
fn an_interior_that_outgrows_the_budget_is_paged_and_one_block_may_change_all_of_it() {
    const ROWS: i64 = 1500;
    let mut world = World::new(MemoryBudget { cache_bytes: 0, server_bytes: 300_000, lent_bytes: 0 });
    for first in (0..ROWS).step_by(50) {
        world.block(Vec::from_iter((first..first + 50).map(|n| heavy(&world, 0, n * 7919 % ROWS * 2, 1 + n))));
        world.save().unwrap();
        assert!(world.journal.usage().memory_bytes() <= 100_000);
    }
    world.block(Vec::from_iter((0..ROWS).map(|n| world.insert(2 * n + 1, 10_000))));
    world.save().unwrap();
    let world = world.restart();
    assert!(world.journal.usage().memory_bytes() <= 100_000);
    world.read_all(&world.state).unwrap();
}

#[test]
fn the_blocks_below_a_page_are_reused_once_no_version_has_the_page() {
    let mut world = World::new(PAGING);
    let mut random = StdRng::seed_from_u64(1);
    let mut sizes = Vec::new();
    for round in 0..12 {
        // As when an index is dropped, nothing opens the old pages.
        world.state.roots[0] = Root::default();
        world.state.rows[0].clear();
        world.block(Vec::from_iter((0..200).map(|id| heavy(&world, 0, id, 1))));
        for version in 2..12 {
            let (key, row) = heavy(&world, 0, random.random_range(0..200), version);
            world.block([(key.clone(), None), (key, row)]);
            world.save().unwrap();
        }
        if round == 2 {
            world = world.restart();
        }
        sizes.push(world.store.size_bytes());
    }
    assert!(sizes[11] <= sizes[3] + sizes[3] / 10, "{sizes:?}");
    world.read_all(&world.state).unwrap();
}

/// Returns a world whose interior is as far on the disk as it can be, and the first of its keys.
fn paged_with_ids(ids: impl Iterator<Item = Vec<u8>>) -> (World, Vec<u8>) {
    let mut world = World::new(PAGING);
    let shape = &world.shapes[LONG_IDS];
    let rows = model::Rows::from_iter(ids.map(|id| model::entry(shape, Cell::Bytes(&id), 1, &[7; 33_000])));
    let mut draft = TrieMut::new(shape, &world.storage, &world.state.roots[LONG_IDS]);
    rows.iter().for_each(|(key, row)| draft.set(key.clone(), Some(row[..].into())));
    world.state.roots[LONG_IDS] = draft.finish().unwrap().0;
    world.save().unwrap();
    (world, rows.into_keys().next().unwrap())
}

/// The ids of different teeth fork from each other one by one, so they lie along one path.
fn tooth(first: u8, tooth: usize, last: u8) -> Vec<u8> {
    let mut id = [0x80; 60];
    id[tooth / 7] |= 0x40 >> (tooth % 7);
    [&[first], &id[..], &[last]].concat()
}

#[test]
fn a_writer_cannot_put_many_pages_on_one_path() {
    let (world, key) = paged_with_ids((0..300).flat_map(|n| [tooth(1, n, 1), tooth(1, n, 2)]));
    let mut draft = TrieMut::new(&world.shapes[LONG_IDS], &world.storage, &world.state.roots[LONG_IDS]);
    let (effort, spent) = ReadBudget { pages: usize::MAX, may_wait: true }.run(|| draft.forecast_look_up(&key));
    assert!(effort.unwrap().depth >= 300);
    assert!((1..=20).contains(&spent.reads), "{spent:?}");
}

#[test]
fn a_writer_cannot_make_a_large_page() {
    let opened_bytes = |teeth| {
        let (world, _) = paged_with_ids((0..teeth).flat_map(|n| [tooth(1, n, 1), tooth(2, n, 1)]));
        let walk = Walk::new(&world.shapes[LONG_IDS], &world.storage);
        walk.open(world.state.roots[LONG_IDS].node().unwrap()).unwrap();
        walk.opened_bytes()
    };
    assert!(opened_bytes(60) > 0);
    assert_eq!(opened_bytes(300), 0);
}

#[test]
fn a_tail_is_spilled_and_written_again_without_reading_its_base() {
    let mut world = World::new(MemoryBudget::of_cache(0));
    world.block(Vec::from_iter((0..256).map(|id| world.insert(2 * id, 1))));
    world.save().unwrap();
    for id in 0..20 {
        let (_, spent) = ReadBudget { pages: usize::MAX, may_wait: true }.run(|| {
            world.block([world.insert(2 * id + 1, 2 + id)]);
            world.journal.limit_resident_bytes(0);
            world.journal.save(&world.shapes, &world.state.roots, &world.state.height.to_le_bytes()).unwrap();
        });
        assert_eq!((spent.reads, world.journal.usage().resident_bytes), (u32::from(id > 0), 0));
    }
    let world = world.restart();
    world.read_all(&world.state).unwrap();
}
