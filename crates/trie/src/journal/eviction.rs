//! Moving what is cold out of memory, at each save.
//!
//! When memory is short, tails, patches and pages of the interior leave in the order of their [`waste`]: the
//! memory that each has held unchanged, for how long, against the cost of moving it. A tail is by far the cheapest to move.
//! The pages of an archive leave as soon as they are no longer written, so that memory does not grow with time.
//!
//! | Evicted | Its cost then | Its cost later |
//! |---|---|---|
//! | A tail is *spilled* | its own bytes, in one write with dozens of others | The next write or query reads one block |
//! | A patch is *parked* | a read and a write of the whole image | The next write reads that image |
//! | A page of an interior | a write of the page | Every write and query below it reads the page, unless it is cached |

use super::{Journal, ranking::sorted_lazily};
use crate::{
    Reach, Root, Shape, StoreError, Usage,
    interior::{InteriorPage, NodeId, PREFETCHED_TOGETHER, Pins, Tree},
    segment::{Contents, Segment, Spill, Tail},
    storage::Access,
};
use std::{cmp::Reverse, sync::atomic::Ordering::Relaxed};

/// Ranking takes a pass over the interiors, so candidates that hold this share of the memory are queued at once.
const QUEUED_SHARE: u64 = 8;
/// Parking a patch reads and writes a whole image, which costs as much as spilling so many tails.
const PATCH_COST: u64 = 16;
/// A page counts as a tail of this size. It frees far more, but every query and write below it must then wait to read it.
const PAGE_AS_TAIL_BYTES: u64 = 128;
/// A spilled tail that is written again within so many saves comes back into memory, even if that is full.
const BUSY_TAIL_SAVES: u32 = 4;
/// Enough tails to fill blocks well.
const SPILLED_TOGETHER_MAX: usize = 256;
/// A few minutes. A history is written all over, and each of its pages comes back from the disk at most this often.
const ARCHIVE_IDLE_SAVES: u32 = 64;
/// Looking for such pages takes a pass over the archives' interiors.
const ARCHIVE_SWEEP_SAVES: u64 = 8;
/// A store of the first release has all of its pages in memory, and one save should not write them all.
const ARCHIVE_PAGES_PER_SWEEP_MAX: usize = 1024;

#[derive(Default)]
pub struct Eviction {
    /// The most wasteful is last. Some may have changed since they were queued.
    queue: Vec<Candidate>,
    resident_bytes_max: Option<u64>,
    interior_bytes_max: Option<u64>,
}

struct Candidate {
    trie: usize,
    prefix: Box<[u8]>,
    id: NodeId,
}

/// What should give up memory.
#[derive(Clone, Copy)]
struct Excess {
    of_tails: bool,
    of_pages: bool,
}

impl Journal {
    /// Evicts tails and patches once they take this much, even if the budget has room for more.
    pub fn limit_resident_bytes(&mut self, bytes: u64) {
        self.eviction.resident_bytes_max = Some(bytes);
    }

    /// The same for the pages of the interiors.
    pub fn limit_interior_bytes(&mut self, bytes: u64) {
        self.eviction.interior_bytes_max = Some(bytes);
    }

    /// Saves the last save's tries again, with at most `resident_bytes` of tails and patches left in memory.
    pub fn shrink(&mut self, shapes: &[Shape], note: &[u8], resident_bytes: u64) -> Result<(), StoreError> {
        let usual = self.eviction.resident_bytes_max.replace(resident_bytes);
        let saved = self.save(shapes, &self.saved.clone(), note);
        self.eviction.resident_bytes_max = usual;
        saved
    }

    pub(super) fn evict(&mut self, shapes: &[Shape]) -> Result<(), StoreError> {
        if self.sequence.is_multiple_of(ARCHIVE_SWEEP_SAVES) {
            self.sweep_archives(shapes)?;
        }
        while let Some(excess) = self.excess() {
            if self.eviction.queue.is_empty() {
                self.eviction.queue = self.most_wasteful(excess);
            }
            if self.eviction.queue.is_empty() {
                break;
            }
            self.evict_some(shapes)?;
        }
        Ok(())
    }

    pub(super) fn is_memory_full(&self) -> bool {
        let nearly_fills = |bytes: u64, most: u64| bytes > most / 64 * 63;
        nearly_fills(self.usage.memory_bytes(), self.storage.budget().index_bytes())
            || self.eviction.resident_bytes_max.is_some_and(|most| nearly_fills(self.usage.resident_bytes, most))
    }

    /// Whether the segment's tail is on the disk, and has been for a while.
    pub(super) fn has_cold_tail(&self, segment: &Segment) -> bool {
        (self.sequence as u32).wrapping_sub(segment.label().saved_in()) > BUSY_TAIL_SAVES
            && segment.with_contents(|contents| contents.tail.is_on_disk())
    }

    fn excess(&self) -> Option<Excess> {
        let is_over = self.usage.memory_bytes() > self.storage.budget().index_bytes();
        let of_tails = is_over || self.eviction.resident_bytes_max.is_some_and(|most| self.usage.resident_bytes > most);
        let of_pages = is_over || self.eviction.interior_bytes_max.is_some_and(|most| self.usage.fixed_bytes > most);
        (of_tails || of_pages).then_some(Excess { of_tails, of_pages })
    }

    fn sweep_archives(&mut self, shapes: &[Shape]) -> Result<(), StoreError> {
        let now = self.sequence as u32;
        let is_idle = |page: &InteriorPage| now.wrapping_sub(page.label().saved_in()) >= ARCHIVE_IDLE_SAVES;
        let archives = self.saved.iter().enumerate().filter(|&(trie, _)| shapes[trie].is_archive());
        let idle = archives
            .flat_map(|(trie, root)| root.resident_pages().into_iter().filter(is_idle).map(move |page| (trie, page)));
        for (trie, page) in Vec::from_iter(idle.take(ARCHIVE_PAGES_PER_SWEEP_MAX)) {
            self.page_out(shapes, trie, &page)?;
        }
        Ok(())
    }

    /// Among equals, the lower pages come first.
    fn most_wasteful(&self, excess: Excess) -> Vec<Candidate> {
        let pins = Pins::default();
        let mut all = Vec::new();
        for (trie, root) in self.saved.iter().enumerate() {
            for tree in root.nodes_unordered(&pins, |_| true).filter(|tree| excess.applies_to(tree)) {
                // A start does not know how long each node had been idle.
                let idle_saves = (self.sequence as u32).wrapping_sub(tree.label().saved_in());
                let waste = waste(tree, idle_saves.min(self.saves_since_start));
                all.push((Reverse((waste, all.len())), trie, tree));
            }
        }
        let usually_queued = all.len() / (2 * QUEUED_SHARE as usize);

        let mut queue = Vec::new();
        let mut queued_bytes = 0;
        for (_, trie, tree) in sorted_lazily(all, usually_queued, |&(rank, ..)| rank) {
            queue.push(Candidate { trie, prefix: tree.label().prefix.into(), id: tree.id() });
            queued_bytes += match tree {
                Tree::Segment(segment) => Usage::of(segment).resident_bytes,
                _ => Root(Some(tree.clone())).segments(&pins).map(|segment| Usage::of(segment).memory_bytes()).sum(),
            };
            if queued_bytes > self.usage.memory_bytes() / QUEUED_SHARE {
                break;
            }
        }
        queue.reverse();
        queue
    }

    /// Evicts the next segments of the queue together, and then the page that follows them, if one does.
    ///
    /// A patch is small, and parking it rewrites the base. So it outlasts its tail, until the segment's turn comes again.
    fn evict_some(&mut self, shapes: &[Shape]) -> Result<(), StoreError> {
        let mut spill = Spill::default();
        let (mut evicted, mut parked) = (Vec::new(), Vec::new());
        let mut page = None;
        while page.is_none()
            && evicted.len() < SPILLED_TOGETHER_MAX
            && let Some(excess) = self.excess()
            && let Some(Candidate { trie, prefix, id }) = self.eviction.queue.pop()
        {
            if self.eviction.queue.len().is_multiple_of(PREFETCHED_TOGETHER) {
                let next = self.eviction.queue.iter().rev().take(PREFETCHED_TOGETHER);
                Root::prefetch_each(Reach::Segment, next.map(|next| (&self.saved[next.trie], &*next.prefix)));
            }
            let pins = Pins::default();
            let found = self.saved[trie].resident_path(&pins, &prefix).find(|tree| tree.id() == id);
            match found.filter(|tree| excess.applies_to(tree)) {
                Some(Tree::Page(found)) => page = Some((trie, found.clone())),
                Some(Tree::Segment(segment)) => {
                    self.usage.subtract(segment);
                    if !spill.try_add(&shapes[trie], segment)? {
                        segment.prefetch_to_park(&self.storage.file);
                        parked.push((trie, segment.clone()));
                    }
                    evicted.push((trie, segment.clone()));
                }
                _ => {}
            }
        }

        let file = &self.storage.file;
        spill.finish(|groups| file.write_together(groups))?;
        for (trie, segment) in parked {
            segment.park(Access { shape: &shapes[trie], storage: &self.storage })?;
        }
        for (trie, segment) in evicted {
            segment.label().set_saved_in(self.sequence as u32);
            self.usage.add(&segment);
            self.log.remove(file, segment.record.load(Relaxed))?;
            self.log.put(file, trie as u32, &segment)?;
        }
        page.map_or(Ok(()), |(trie, page)| self.page_out(shapes, trie, &page))
    }

    /// Replaces the records of all that is in a page, and in the pages below it, by one.
    fn page_out(&mut self, shapes: &[Shape], trie: usize, top: &InteriorPage) -> Result<(), StoreError> {
        let storage = &*self.storage;
        for page in Root(Some(Tree::Page(top.clone()))).resident_pages() {
            let (part, pins) = (page.resident_part(), Pins::default());
            for tree in part.nodes(&pins) {
                // A version that is not saved yet may have this node outside the page. Its save must record it again.
                tree.label().set_mark(0);
                if let Some(segment) = pins.stored(tree) {
                    self.usage.subtract(segment);
                    self.log.remove(&storage.file, segment.record.load(Relaxed))?;
                }
            }
            let stored = page.write_out(Access { shape: &shapes[trie], storage })?;
            self.usage.add(&stored);
            self.log.put(&storage.file, trie as u32, &stored)?;
        }
        Ok(())
    }
}

impl Excess {
    fn applies_to(self, tree: &Tree) -> bool {
        let holds_memory = |segment: &Segment| segment.with_contents(Contents::resident_bytes) > 0;
        match tree {
            Tree::Segment(segment) => self.of_tails && holds_memory(segment),
            _ => self.of_pages && tree.resident_page().is_some(),
        }
    }
}

/// The bytes that evicting the node would free, times the saves for which they have been idle, over the cost in spills.
///
/// Tails that are written at random are equally likely to be needed next. Spilling the long ones then saves the most reads.
fn waste(tree: &Tree, idle_saves: u32) -> u64 {
    let of_segment = |contents: &Contents| match (&contents.tail, &contents.patch) {
        (Tail::Dirty(tail), _) | (Tail::Clean(tail), None) => tail.0.len() as u64,
        _ => (contents.resident_bytes() as u64).div_ceil(PATCH_COST),
    };
    let bytes = tree.stored().map_or(PAGE_AS_TAIL_BYTES, |segment| segment.with_contents(of_segment));
    bytes * (u64::from(idle_saves) + 1)
}
