//! Turning a file of the older format into packed images. The other tests have seeds whose worlds pack at every save.

use crate::{
    model::{self, Writer},
    world::{PAGING, World, tight},
};
use rand::prelude::*;
use std::{
    io,
    os::unix::fs::MetadataExt,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
        mpsc,
    },
    thread,
};
use troth_model::{Cell, Column, Era, Rules, Table, Type, row, wire};
use troth_trie::{Bulk, DiskStore, Fault, MemoryBudget, MemoryStore, Recovery, Storage, Store, StoreError, pack_image};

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
        // The save that ends a sweep is short, and with paging that can be the second. The next sweep packs what it passed over.
        let next = if budget.server_bytes == AMPLE.server_bytes { written[1] } else { written[1].max(written[2]) };
        assert!(written[0] >= 200_000 && next >= 200_000, "{written:?}");
        assert!(written.iter().all(|bytes| *bytes < 2_000_000), "{written:?}");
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

/// Each write in turn finds the disk full after it has been made, and the next has room again.
#[test]
fn recoding_that_is_given_up_half_way_loses_no_row_and_no_space() {
    let old = old_world(PAGING, 10_000);
    let mut saves_despite_refusal = 0;
    for refused in 0.. {
        let store = Arc::new(Watched { refused, ..Watched::new(old.store.after_power_loss(0), usize::MAX) });
        let (shapes, note) = (model::shapes(), old.state.height.to_le_bytes());
        let recovery = Recovery::begin(store.clone(), PAGING).unwrap();
        let storage = recovery.storage();
        let (mut journal, roots) = recovery.finish(&shapes).unwrap();
        journal.pack_after(0);
        let is_saved = (0..3).all(|_| journal.save(&shapes, &roots, &note).is_ok());
        let was_refused = *store.refusals.lock().unwrap() > 0;
        if !was_refused {
            break;
        }
        if is_saved {
            saves_despite_refusal += 1;
            assert_knows_all_free_space(&storage, &store.inner, &old);
        }
        let world = upgraded(&old, store.inner.after_power_loss(refused as u64));
        world.read_all(&world.state).unwrap();
    }
    assert!(saves_despite_refusal > 8, "{saves_despite_refusal}");
}

/// Zeroing what the running storage takes to be free must spare every row, and leave nothing for a new start to zero.
fn assert_knows_all_free_space(storage: &Storage, store: &MemoryStore, saved: &World) {
    assert_eq!(storage.zero_free_space(0, u64::MAX), Ok(None));
    let restarted = upgraded(saved, store.after_power_loss(0));
    restarted.read_all(&restarted.state).unwrap();
    let file = file_of(&restarted.store);
    assert_eq!(restarted.storage.zero_free_space(0, u64::MAX), Ok(None));
    assert!(file == file_of(&restarted.store), "some free space was taken to be in use");
}

/// The reader keeps each version for many saves, which meanwhile replace its images and pages, and zero what they free.
#[test]
fn recoding_spares_what_old_versions_and_running_blocks_need_and_frees_the_rest() {
    for seed in crate::seeds(6).into_iter().filter(|&seed| model::is_packing(seed)) {
        let mut saver = World::for_seed(seed, tight(seed));
        let sharing = || World { storage: saver.storage.clone(), ..World::new(AMPLE) };
        let (mut executor, reader) = (sharing(), sharing());
        let (to_saver, to_save) = mpsc::sync_channel(2);
        let (to_reader, to_read) = mpsc::sync_channel(6);
        thread::scope(|scope| {
            scope.spawn(|| {
                for state in to_save {
                    (0..3).for_each(|_| saver.save_state(&state).unwrap());
                    saver.storage.zero_free_space(0, u64::MAX).unwrap();
                }
            });
            scope.spawn(|| to_read.into_iter().for_each(|state| reader.read_all(&state).unwrap()));
            let mut writer = Writer::new(seed);
            for _ in 0..30 {
                executor.random_block(&mut writer);
                to_saver.send(executor.state.clone()).unwrap();
                let _ = to_reader.try_send(executor.state.clone());
            }
            drop((to_saver, to_reader));
        });
        saver.state = executor.state;
        (0..4).for_each(|_| saver.save().unwrap());
        // The cache may keep an old page, and so the images that it points to.
        if saver.budget.cache_bytes == 0 {
            assert_knows_all_free_space(&saver.storage, &saver.store, &saver);
        }
        saver.read_all(&saver.state).unwrap();
    }
}

#[test]
fn rows_of_any_width_with_any_values_come_back_from_their_columns() {
    const EXTREMES: [i64; 7] = [i64::MIN, i64::MIN + 1, -1, 0, 1 << 32, i64::MAX - 1, i64::MAX];
    for seed in 0..24 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut world = World::new(MemoryBudget::of_cache(seed % 2 * (1 << 20)));
        let shape = &mut world.shapes[0];
        let first = shape.table.columns.len();
        let added = [1, 6, 60, Table::COLUMNS_MAX - 3][seed as usize / 2 % 4];
        for number in 0..added {
            let kind = if random.random_bool(0.3) { Type::Bytes } else { Type::Integer };
            shape.table.add_column(Column::optional(&format!("c{number}"), kind));
        }
        let styles = Vec::from_iter((0..added).map(|_| (random.random_range(0..6), random.random_range(0..=4))));
        let noise = Vec::from_iter((0..40_000).map(|_| random.random::<u8>()));
        let text = "né ünï 文字 ".repeat(3000).into_bytes();
        for id in 0..600 {
            let since = [0, id << 16, i64::MAX - 600 + id][seed as usize / 8];
            let mut cells = vec![Cell::Int(since), Cell::Null, Cell::Int(id), Cell::Null, Cell::Bytes(b"")];
            for (column, &(style, nulls_in_four)) in shape.table.columns[first..].iter().zip(&styles) {
                let extreme = *EXTREMES.choose(&mut random).unwrap();
                let length = if random.random_bool(0.002) { 20_000 } else { random.random_range(0..12) };
                cells.push(match (style, column.kind.holds_bytes()) {
                    _ if random.random_ratio(nulls_in_four, 4) => Cell::Null,
                    (0, false) => Cell::Int(extreme),
                    (1, false) => Cell::Int(random.random()),
                    (2, false) => Cell::Int(id.wrapping_mul(i64::MAX / 3)),
                    (3, false) => Cell::Int(i64::MIN + id),
                    (4, false) => Cell::Int(if id % 50 == 0 { extreme } else { 250 * id }),
                    (_, false) => Cell::Int(i64::MAX),
                    (0, true) => Cell::Bytes(b""),
                    (1, true) => Cell::Bytes(&noise[id as usize..][..length]),
                    (2, true) => Cell::Bytes(&noise[id as usize..][..32]),
                    (3, true) => Cell::Bytes(&[0; 3][id as usize % 4..]),
                    (_, true) => Cell::Bytes(&text[id as usize % 40..][..length]),
                });
            }
            world.state.rows[0].insert(shape.key.of(&cells, Era::Live), row::encode(&cells));
        }
        // Rows that a faulty decoder spoilt would only be stored in the other form, and come back all the same.
        let rows = Vec::from_iter(world.state.rows[0].values().take(1 + 5 * seed as usize));
        let image = image_of(&rows);
        assert_eq!(pack_image(&world.shapes[0], &image).unwrap()[0], 160, "seed {seed} is stored by columns");

        let mut bulk = Bulk::new(&world.shapes[0], &world.storage);
        bulk.append(world.state.rows[0].iter().map(|(key, row)| (key.clone(), Some(row[..].into()))).collect())
            .unwrap();
        world.state.roots[0] = bulk.finish();
        world.save().unwrap();
        world.read_all(&world.state).unwrap();
    }
}

#[test]
fn an_image_with_a_filled_column_stays_in_columns() {
    let mut shape = World::new(AMPLE).shapes[0].clone();
    shape.table.add_column(Column { fill: 7.into(), ..Column::optional("size", Type::Integer) });
    shape.table.add_column(Column { fill: "none".into(), ..Column::optional("tag", Type::Bytes) });
    let rows = Vec::from_iter((0..60).map(|id| {
        let size = [Cell::Int(7), Cell::Null, Cell::Int(id)][id as usize % 3];
        let tag = [Cell::Bytes(b"none"), Cell::Null, Cell::Bytes(b"x")][id as usize / 20];
        row::encode_in(
            &shape.table,
            &[Cell::Int(1), Cell::Null, Cell::Int(id), Cell::Null, Cell::Bytes(b""), size, tag],
        )
    }));
    // Only a form that gives the image back is chosen.
    assert_eq!(pack_image(&shape, &image_of(&Vec::from_iter(&rows))).unwrap()[0], 160);
}

fn image_of(rows: &[&Vec<u8>]) -> Vec<u8> {
    let (mut run, mut image) = (Vec::new(), Vec::new());
    for page in rows.chunks(24) {
        wire::put_varint(&mut run, page.len() as u64);
        wire::put_bytes(&mut run, &[1; 40]);
        for row in page {
            wire::put_varint(&mut run, 0);
            wire::put_bytes(&mut run, row);
        }
    }
    wire::put_bytes(&mut image, &run);
    image
}

/// Counts what is written, and has no room for long writes.
struct Watched<S> {
    inner: S,
    write_bytes_max: usize,
    /// The number of a write that is made and then reported to have failed.
    refused: usize,
    writes: AtomicUsize,
    written_bytes: std::sync::Mutex<usize>,
    refusals: std::sync::Mutex<usize>,
}

impl<S> Watched<S> {
    fn new(inner: S, write_bytes_max: usize) -> Self {
        Self {
            inner,
            write_bytes_max,
            refused: usize::MAX,
            writes: 0.into(),
            written_bytes: 0.into(),
            refusals: 0.into(),
        }
    }
}

impl<S: Store> Store for Watched<S> {
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.inner.read(offset, buffer)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let is_refused = self.writes.fetch_add(1, Relaxed) == self.refused;
        if is_refused {
            self.inner.write(offset, bytes)?;
        }
        if is_refused || bytes.len() > self.write_bytes_max {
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
