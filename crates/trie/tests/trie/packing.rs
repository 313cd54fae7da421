//! Turning a file of the older format into packed images. The other tests have seeds whose worlds pack at every save.

use crate::{
    model,
    world::{PAGING, World},
};
use std::{io, os::unix::fs::MetadataExt, sync::Arc};
use troth_model::{Cell, Rules};
use troth_trie::{Bulk, DiskStore, Fault, MemoryBudget, MemoryStore, Recovery, Store, StoreError};

const AMPLE: MemoryBudget = MemoryBudget { cache_bytes: 0, server_bytes: u64::MAX, lent_bytes: 0 };

/// A world that has been saved under rules 3, with so many rows in its first trie.
fn old_world(budget: MemoryBudget, rows: i64) -> World {
    let mut world = World::new(budget);
    world.shapes.iter_mut().for_each(|shape| shape.rules = Rules::V3);
    world.journal.pack_after(0);
    for version in 1..=3 {
        world.block(Vec::from_iter((version..rows).step_by(3).map(|id| world.insert(id * 11, version))));
        world.save().unwrap();
    }
    world.store.sync().unwrap();
    world
}

/// Opens a store under rules 4, with every segment cold.
fn upgraded(old: &World, store: MemoryStore) -> World {
    let mut world = World::recover(store.into(), old.budget, &[&old.state]).unwrap();
    world.journal.pack_after(0);
    world
}

fn file_of(store: &MemoryStore) -> Vec<u8> {
    let mut file = vec![0; store.size_bytes() as usize];
    store.read(0, &mut file).unwrap();
    file
}

fn format_of(store: &MemoryStore) -> u8 {
    file_of(store)[8 + "troth segments".len()]
}

#[test]
fn a_file_keeps_the_format_of_the_last_release_until_the_rules_change() {
    let mut old = old_world(PAGING, 3000);
    let size_bytes = old.store.size_bytes();
    (0..3).for_each(|_| old.save().unwrap());
    assert_eq!(format_of(&old.store), 6);
    assert!(old.store.size_bytes() <= size_bytes + 3 * 4096);

    let mut world = upgraded(&old, old.store.after_power_loss(0));
    world.save().unwrap();
    assert_eq!(format_of(&world.store), 7);
}

#[cfg(target_os = "linux")]
#[test]
fn an_old_file_shrinks_a_bounded_part_at_each_save_and_is_then_left_alone() {
    for budget in [AMPLE, PAGING] {
        let old = old_world(budget, 200_000);
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join(DiskStore::FILE_NAME);
        std::fs::write(&path, file_of(&old.store)).unwrap();
        let disk_bytes = || std::fs::metadata(&path).unwrap().blocks() * 512;
        let old_bytes = disk_bytes();

        let (shapes, note) = (model::shapes(), old.state.height.to_le_bytes());
        let store = Arc::new(Watched::new(DiskStore::open(folder.path()).unwrap(), usize::MAX));
        let (mut journal, roots) = Recovery::begin(store.clone(), budget).unwrap().finish(&shapes).unwrap();
        journal.pack_after(0);
        let written = Vec::from_iter((0..16).map(|_| {
            journal.save(&shapes, &roots, &note).unwrap();
            std::mem::take(&mut *store.written_bytes.lock().unwrap())
        }));
        assert!(written[..2].iter().all(|bytes| (200_000..2_000_000).contains(bytes)), "{written:?}");
        assert_eq!(written[15], 2 * 4096, "{written:?}");
        assert!(disk_bytes() < old_bytes / 2, "{} of {old_bytes}", disk_bytes());

        let copy = MemoryStore::default();
        copy.replace_contents(&std::fs::read(&path).unwrap());
        let world = upgraded(&old, copy);
        world.read_all(&world.state).unwrap();
    }
}

#[test]
fn recoding_loses_nothing_wherever_it_is_stopped() {
    for budget in [AMPLE, PAGING] {
        let old = old_world(budget, 3000);
        for fault in [Fault::Halt, Fault::Full, Fault::FailedSync] {
            for successes in 0.. {
                let mut world = upgraded(&old, old.store.after_power_loss(0));
                world.store.fail_after(successes, fault);
                let is_done = (0..3).all(|_| world.save().is_ok());
                let mut next = upgraded(&old, world.store.after_power_loss(successes as u64));
                next.read_all(&next.state).unwrap();
                (0..3).for_each(|_| next.save().unwrap());
                next.read_all(&next.state).unwrap();
                if is_done {
                    break;
                }
            }
        }
    }
}

#[test]
fn a_save_succeeds_if_only_its_packed_images_find_no_room() {
    let old = old_world(AMPLE, 20_000);
    let store = Arc::new(Watched::new(old.store.after_power_loss(0), 16 << 10));
    let (mut journal, roots) = Recovery::begin(store.clone(), AMPLE).unwrap().finish(&model::shapes()).unwrap();
    journal.pack_after(0);
    (0..3).for_each(|_| journal.save(&model::shapes(), &roots, &old.state.height.to_le_bytes()).unwrap());
    assert!(*store.refusals.lock().unwrap() > 0);
    let world = upgraded(&old, store.inner.after_power_loss(0));
    world.read_all(&world.state).unwrap();
}

#[test]
fn recoding_neither_hides_damage_nor_is_stopped_by_it() {
    for budget in [AMPLE, PAGING] {
        let old = old_world(budget, 3000);
        let scrub =
            |world: &World| world.state.roots[0].scrub(&world.shapes[0], &world.storage).map(|found| found.len());
        let mut tried = 0;
        for offset in (2 * 4096..old.store.size_bytes()).step_by(4096) {
            let store = old.store.after_power_loss(0);
            store.corrupt(offset + 9);
            let Ok(mut world) = World::recover(store.into(), budget, &[&old.state]) else { continue };
            let damaged = scrub(&world);
            world.journal.pack_after(0);
            (0..3).for_each(|_| world.save().unwrap());
            assert_eq!(scrub(&world), damaged);
            assert_eq!(matches!(world.read_all(&world.state), Err(StoreError::Damaged(_))), damaged != Ok(0));
            tried += usize::from(damaged != Ok(0));
        }
        assert!(tried > 8);
    }
}

#[test]
fn a_bulk_load_writes_little_but_its_packed_images_and_a_look_up_decodes_one_page() {
    let rows = 100_000;
    let load = |rules| {
        let mut world = World::new(MemoryBudget::of_cache(64 << 20));
        world.shapes.iter_mut().for_each(|shape| shape.rules = rules);
        let mut bulk = Bulk::new(&world.shapes[0], &world.storage);
        for first in (0..rows).step_by(20_000) {
            bulk.append((first..first + 20_000).map(|id| world.insert(id, 1)).collect()).unwrap();
        }
        world.state.roots[0] = bulk.finish();
        world.save().unwrap();
        world
    };
    let [plain, packed] = [Rules::V3, Rules::V4].map(load);
    assert_eq!(plain.state.roots[0].seal(), packed.state.roots[0].seal());
    assert!(2 * packed.store.size_bytes() < plain.store.size_bytes());

    let cached_after = |id| {
        let (key, row) = packed.insert(id, 1);
        assert_eq!(packed.state.roots[0].find(&packed.shapes[0], &packed.storage, &key).unwrap(), row);
        packed.storage.cache_stats().bytes
    };
    let [first, same_page, next_page] = [1024, 1025, 1024 + 16].map(cached_after);
    assert_eq!(first, same_page);
    assert!((16 * 32..32 * 64).contains(&(next_page - first)), "{first}, {next_page}");
}

#[test]
fn zeroing_erases_a_dead_image_from_the_blocks_that_it_shares_with_live_ones() {
    const CANARY: &[u8] = b"a canary that must go";
    let mut world = World::new(AMPLE);
    world.journal.pack_after(0);
    let rows = (0..1024).map(|id| {
        let padding = if id / 256 == 1 { CANARY } else { b"a row that stays" };
        model::entry(&world.shapes[0], Cell::Int(id), 1, padding)
    });
    let rows = Vec::from_iter(rows.map(|(key, row)| (key, Some(row.into()))));
    world.block(rows.clone());
    world.save().unwrap();
    world.block(rows[256..512].iter().map(|(key, _)| (key.clone(), None)));
    world.save().unwrap();

    let holds_canary = |store: &MemoryStore| file_of(store).windows(CANARY.len()).any(|window| window == CANARY);
    assert!(holds_canary(&world.store));
    assert_eq!(world.storage.zero_free_space(0, u64::MAX), Ok(None));
    let world = upgraded(&world, world.store.after_power_loss(0));
    assert!(!holds_canary(&world.store));
    world.read_all(&world.state).unwrap();
}

/// Counts what is written, and has no room for long writes.
struct Watched<S> {
    inner: S,
    write_bytes_max: usize,
    written_bytes: std::sync::Mutex<usize>,
    refusals: std::sync::Mutex<usize>,
}

impl<S> Watched<S> {
    fn new(inner: S, write_bytes_max: usize) -> Self {
        Self { inner, write_bytes_max, written_bytes: 0.into(), refusals: 0.into() }
    }
}

impl<S: Store> Store for Watched<S> {
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.inner.read(offset, buffer)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if bytes.len() > self.write_bytes_max {
            *self.refusals.lock().unwrap() += 1;
            return Err(io::ErrorKind::StorageFull.into());
        }
        *self.written_bytes.lock().unwrap() += bytes.len();
        self.inner.write(offset, bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.inner.sync()
    }

    fn release(&self, offset: u64, length: u64) {
        self.inner.release(offset, length);
    }
}
