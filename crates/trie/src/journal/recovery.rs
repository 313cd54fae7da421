//! Reading the last save back.
//!
//! The log is read backwards. A segment's removal is then seen before its record, so only live segments are ever decoded.

use super::{
    Journal, SAVED, Usage,
    cleaner::Cleaner,
    eviction::Eviction,
    log::LogReader,
    recoding::Recoding,
    record::{self, Record},
    superblock::{Recovered, Superblock},
};
use crate::{
    MemoryBudget, Root, Shape, Storage, Store, StoreError,
    file::Pointer,
    interior::{Pins, Tree, build_interior},
    lock,
    segment::{Segment, SegmentBatch, TailChange, codec},
    storage::Access,
    waiting::NetChange,
};
use foldhash::{HashMap, HashSet};
use rayon::prelude::*;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use troth_model::Malformed;

/// So much of the log is read while the batch before it is replayed.
const BATCH_BYTES: usize = 4 << 20;

/// A store that is being opened. The caller needs its metadata to know the shapes of its tries. It writes nothing.
pub struct Recovery {
    storage: Arc<Storage>,
    superblock: Superblock,
    recovered: Recovered,
}

/// What the frames that have been read so far say about records that are still to come.
#[derive(Default)]
struct Later {
    removed: HashSet<u64>,
    appended: HashMap<u64, Vec<Arc<[u8]>>>,
}

/// A record that nothing removes: its number, its body and the rows that were appended to it.
type Live = (u64, Box<[u8]>, Vec<Arc<[u8]>>);

impl Recovery {
    /// Fails at once if the saved tries would not fit in `budget`.
    pub fn begin(store: Arc<dyn Store>, budget: MemoryBudget) -> Result<Self, StoreError> {
        let storage = Storage::new(store, budget);
        let (mut superblock, recovered) = Superblock::read(&storage.file)?;
        superblock.usage.check_fits(budget)?;
        if let Some(rest) = superblock.rest_of_note {
            superblock.note.extend(storage.file.read(rest)?);
        }
        Ok(Self { storage, superblock, recovered })
    }

    pub fn storage(&self) -> Arc<Storage> {
        self.storage.clone()
    }

    /// What was given to [`Journal::create`], or the last replacement that was saved.
    pub fn metadata(&self) -> Result<Vec<u8>, StoreError> {
        self.storage.file.read(self.superblock.metadata)
    }

    /// What was given to the last [`Journal::save`].
    pub fn note(&self) -> &[u8] {
        &self.superblock.note
    }

    /// Returns a root for each of `shapes`. The caller should compare their hashes with those that it saved.
    pub fn finish(self, shapes: &[Shape]) -> Result<(Journal, Vec<Root>), StoreError> {
        let Self { storage, superblock, recovered } = self;
        let mut tries = vec![Vec::new(); shapes.len()];
        let (mut later, mut reader) = (Later::default(), LogReader::new(&storage.file, superblock.log));
        let mut batch = later.next_batch(&mut reader)?;
        while !batch.is_empty() {
            let replay_batch =
                || batch.into_par_iter().map(|live| replay(&storage, shapes, live)).collect::<Result<Vec<_>, _>>();
            let (next, replayed) = rayon::join(|| later.next_batch(&mut reader), replay_batch);
            replayed?.into_iter().for_each(|(trie, segment)| tries[trie].push(segment));
            batch = next?;
        }
        let log = reader.log;

        let mut usage = Usage::default();
        let own = log.locations().chain([superblock.metadata]).chain(superblock.rest_of_note);
        let mut used = Vec::from_iter(own.map(|location| Pointer { location, is_list: false }));
        for segment in tries.iter().flatten() {
            usage.add(segment);
            used.extend(segment.pointers());
        }

        let roots = shapes.par_iter().zip(tries).map(|(shape, mut segments)| {
            segments.par_sort_unstable_by(|one, other| one.label().position().cmp(&other.label().position()));
            let page = |branch: Tree| branch.paged_if_full(Access { shape, storage: &storage });
            let root = Root((!segments.is_empty()).then(|| build_interior(shape, &segments, &page)).transpose()?);
            root.nodes(&Pins::default()).for_each(|tree| tree.label().set_mark(SAVED));
            Ok(root)
        });
        // The one mostly waits for the disk, and the other hashes.
        let (freed, roots) =
            rayon::join(|| storage.file.free_all_but(used), || roots.collect::<Result<Vec<_>, Malformed>>());
        freed?;
        let roots = roots?;
        *lock(&storage.recovered) = Some(recovered);
        let journal = Journal {
            metadata: storage.file.adopt(superblock.metadata),
            next_metadata: None,
            rest_of_note: superblock.rest_of_note.map(|rest| storage.file.adopt(rest)),
            storage,
            log,
            cleaner: Cleaner::default(),
            scrub: None,
            eviction: Eviction::default(),
            recoding: Recoding::default(),
            saves_since_start: 0,
            saved: roots.clone(),
            usage,
            sequence: superblock.sequence,
            failure: None,
        };
        Ok((journal, roots))
    }
}

impl Later {
    /// The live records of the next few frames. It returns none only at the log's end.
    fn next_batch(&mut self, reader: &mut LogReader) -> Result<Vec<Live>, StoreError> {
        let (mut live, mut read_bytes) = (Vec::new(), 0);
        while (live.is_empty() || read_bytes < BATCH_BYTES)
            && let Some(frame) = reader.next_frame()?
        {
            read_bytes += frame.len();
            self.add_live(&frame, &mut live)?;
        }
        Ok(live)
    }

    fn add_live(&mut self, frame: &[u8], live: &mut Vec<Live>) -> Result<(), Malformed> {
        for (number, record) in record::read_all(frame)?.into_iter().rev() {
            match record {
                Record::Remove => {
                    self.removed.insert(number);
                }
                Record::Append(_) if self.removed.contains(&number) => {}
                Record::Append(row) => self.appended.entry(number).or_default().push(row.into()),
                Record::Put(_) if self.removed.remove(&number) => {}
                Record::Put(body) => {
                    live.push((number, body.into(), self.appended.remove(&number).unwrap_or_default()))
                }
            }
        }
        Ok(())
    }
}

fn replay(storage: &Storage, shapes: &[Shape], (number, body, appended): Live) -> Result<(usize, Segment), StoreError> {
    let (trie, mut segment) = codec::decode(&body, |pointer| storage.file.adopt_pointer(pointer))?;
    let shape = shapes.get(trie).ok_or(Malformed("journal: a segment belongs to no trie"))?;
    if !appended.is_empty() {
        let insert = |row: Arc<[u8]>| Ok(NetChange::first((shape.key_of(&row)?, Some(row))));
        let mut changes = appended.into_iter().map(insert).collect::<Result<Vec<_>, Malformed>>()?;
        changes.sort_unstable_by(|one, other| one.key.cmp(&other.key));
        let mut batch = SegmentBatch::new(Access { shape, storage }, 1);
        let TailChange::Added = batch.try_change_tail(&segment, &changes)? else {
            return Err(Malformed("journal: rows do not fit in their tail").into());
        };
        batch.take(|changed| {
            segment = changed;
            Ok(())
        })?;
    }
    segment.record.store(number, Relaxed);
    Ok((trie, segment))
}
