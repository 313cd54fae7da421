//! When the tree's files are merged. How they are merged is `lsm-tree`'s affair.
//!
//! Most pages that a save writes are written again within a minute. So *fresh* files gather for several saves, and are
//! then merged into a *hot* level that is large enough for such pages to die there. The levels below are sized from the
//! last one, which bounds the share of dead pages at any size. `journal/compaction.md` has the figures.

use super::list::Pen;
use crate::{Snapshot, StoreError};
use lsm_tree::{
    AbstractTree, AnyIngestion, AnyTree, SeqNo,
    compaction::{CompactionStrategy, Leveled, PullDown},
};
use std::{
    io, iter,
    sync::{Arc, Mutex, OnceLock, mpsc},
    thread::{self, JoinHandle},
};

/// At least so many fresh files are merged into the hot level at once. A save at peak makes one or two.
const FRESH_FILES_MIN: usize = 12;
/// A writer who is this far ahead has to help.
const FRESH_FILES_MAX: usize = 40;
/// Of the files that a merge makes.
const FILE_BYTES_MAX: u64 = 48 << 20;
/// Fresh files that hold less than this are merged with each other, or an idle server would keep rewriting the hot level.
const SMALL_BYTES: u64 = 16 << 20;
const HOT_BYTES_MIN: u64 = 64 << 20;
const HOT_BYTES_MAX: u64 = 1 << 30;
/// Each level is this much smaller than the one below.
const LEVEL_RATIO: u64 = 10;

/// Merges on a thread of its own, until it is dropped.
pub struct Compactor {
    levels: Arc<Levels>,
    wake: mpsc::SyncSender<()>,
    thread: Option<JoinHandle<()>>,
}

struct Levels {
    tree: AnyTree,
    pen: Pen,
    /// Held for each merge.
    merging: Mutex<()>,
    snapshots: Mutex<Vec<Arc<dyn Snapshot>>>,
    /// Why there are no more commits or merges.
    end: OnceLock<StoreError>,
}

impl Compactor {
    pub fn start(tree: AnyTree, pen: Pen) -> io::Result<Self> {
        let levels =
            Arc::new(Levels { tree, pen, merging: Mutex::new(()), snapshots: Mutex::default(), end: OnceLock::new() });
        let (shared, (wake, woken)) = (levels.clone(), mpsc::sync_channel(1));
        let thread = thread::Builder::new().name("compactor".into()).spawn(move || {
            while let Ok(has_merged) = shared.merge_next() {
                shared.release_snapshots();
                if !has_merged && woken.recv().is_err() {
                    break;
                }
            }
        })?;
        Ok(Self { levels, wake, thread: Some(thread) })
    }

    /// Comes before a commit, and reports any merge that has failed. No files may be added meanwhile: they would be
    /// taken for older than the small ones that this merges.
    pub fn make_room(&self) -> Result<(), StoreError> {
        let (files, bytes) = self.levels.fresh();
        if files + 1 >= FRESH_FILES_MIN && bytes < SMALL_BYTES {
            self.levels.merge(PullDown(0, 0))?;
        }
        while self.levels.fresh().0 >= FRESH_FILES_MAX && self.levels.merge_next()? {}
        self.levels.check()
    }

    pub fn add(&self, files: AnyIngestion) -> Result<(), StoreError> {
        self.levels.change(|| files.finish())?;
        let _ = self.wake.try_send(()); // It is awake already, or has failed and said why.
        Ok(())
    }

    /// A lone load moves down the levels as it is, but two that were found together would be rewritten.
    pub fn add_load(&self, files: AnyIngestion) -> Result<(), StoreError> {
        self.add(files)?;
        while self.levels.tree.l0_run_count() == 1 && self.levels.merge_next()? {}
        Ok(())
    }

    /// Whoever is last to hold a merged file deletes it, which takes too long to leave to a reader.
    pub fn outlive(&self, snapshot: Arc<dyn Snapshot>) {
        self.levels.snapshots.lock().expect("no holder panics").push(snapshot);
    }
}

impl Drop for Compactor {
    fn drop(&mut self) {
        self.levels.end.get_or_init(|| StoreError::Failed("it is closed".into()));
        let _ = self.wake.try_send(());
        self.thread.take().map(JoinHandle::join);
    }
}

impl Levels {
    /// The files that no merge has taken to a level yet, and their bytes.
    fn fresh(&self) -> (usize, u64) {
        let files = self.tree.current_version();
        (files.l0().table_count(), files.l0().size())
    }

    /// Says whether there was anything to do.
    fn merge_next(&self) -> Result<bool, StoreError> {
        let sizes = level_sizes(self.tree.disk_space());
        // The last level may grow without end.
        let ratios = sizes.windows(2).map(|pair| pair[1] as f32 / pair[0] as f32).chain([1e6]);
        // The tree takes the hot level's size to be that of as many files as may be fresh, so the two grow together.
        let files = sizes[0].div_ceil(FILE_BYTES_MAX).max(FRESH_FILES_MIN as u64);
        let strategy = Leveled::default().with_l0_threshold(files as u8).with_table_target_size(sizes[0] / files);
        self.merge(strategy.with_level_ratio_policy(ratios.collect()))
    }

    fn merge(&self, strategy: impl CompactionStrategy + 'static) -> Result<bool, StoreError> {
        let _turn = self.merging.lock().expect("no holder panics");
        // Holding the old files keeps their deletion out of the tree's lock, for which a commit would wait.
        let before = self.tree.current_version();
        self.check()?;
        // A snapshot has files of its own, so no old value need be kept.
        self.change(|| self.tree.compact(Arc::new(strategy), SeqNo::MAX))?;
        Ok(self.tree.current_version().id() != before.id())
    }

    fn check(&self) -> Result<(), StoreError> {
        self.end.get().cloned().map_or(Ok(()), Err)
    }

    fn change(&self, change: impl FnOnce() -> lsm_tree::Result<()>) -> Result<(), StoreError> {
        self.pen.write(change).map_err(|failure| self.end.get_or_init(|| failure).clone())
    }

    fn release_snapshots(&self) {
        let mut snapshots = self.snapshots.lock().expect("no holder panics");
        let _dropped_without_the_lock = Vec::from_iter(snapshots.extract_if(.., |one| Arc::strong_count(one) == 1));
        drop(snapshots);
    }
}

/// What each level but the last should hold, from the hot one down, in a tree of so many bytes.
fn level_sizes(bytes: u64) -> Vec<u64> {
    let hot = (bytes / LEVEL_RATIO).clamp(HOT_BYTES_MIN, HOT_BYTES_MAX);
    let upwards = iter::successors(Some(bytes / LEVEL_RATIO), |below| Some(below / LEVEL_RATIO));
    let mut sizes = Vec::from_iter(upwards.take_while(|&size| size > 2 * hot).chain([hot]));
    sizes.reverse();
    sizes
}

#[test]
fn the_levels_above_the_last_hold_a_small_share_at_any_size() {
    let mebibytes = |tree: u64| Vec::from_iter(level_sizes(tree << 20).iter().map(|size| size >> 20));
    assert_eq!(mebibytes(0), [64]);
    assert_eq!(mebibytes(3_000), [300]);
    assert_eq!(mebibytes(15_000), [1_024]);
    assert_eq!(mebibytes(300_000), [1_024, 3_000, 30_000]);
}
