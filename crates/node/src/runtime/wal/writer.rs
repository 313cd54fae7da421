//! The write-ahead log on the disk. Each record is a batch of changes, and each section begins with a snapshot.

use bytes::Bytes;
use commonware_codec::RangeCfg;
use commonware_runtime::{
    ReadOptions,
    buffer::paged::{CacheRef, page_size},
};
use commonware_storage::journal::segmented::variable::{Config, Journal};
use commonware_utils::NZUsize;
use std::num::NonZeroUsize;

use super::files::{Change, Files};
use crate::Runtime;

/// A new section costs four more syncs, and a start reads a whole one.
const SECTION_BYTES: usize = 8 << 20;
const BUFFER_BYTES: NonZeroUsize = NZUsize!(64 << 10);

/// Errors of the disk are caught below, so any that shows here is damage.
pub type Damage = Box<dyn std::error::Error + Send + Sync>;

pub struct Writer<R: Runtime> {
    journal: Journal<R, Bytes>,
    /// The section that has the newest snapshot.
    section: Option<u64>,
    /// The bytes that may still follow that snapshot.
    room: usize,
}

impl<R: Runtime> Writer<R> {
    /// Also returns the files as the last whole batch left them.
    pub async fn open(runtime: R, partition: String) -> Result<(Self, Files), Damage> {
        let page_cache = CacheRef::new(page_size(4096), NZUsize!(16));
        let codec_config = RangeCfg::from(..);
        let config = Config { partition, compression: None, codec_config, page_cache, write_buffer: BUFFER_BYTES };
        let journal = Journal::<R, Bytes>::init(runtime, config).await?;
        let mut replay = journal.replay(0, 0, BUFFER_BYTES, ReadOptions::DONT_CACHE).await?;
        let (mut files, mut section) = (Files::default(), None);
        while let Some(record) = replay.next().await {
            let (found_in, _, _, batch) = record?;
            if section.replace(found_in) != Some(found_in) {
                files = Files::default();
            }
            borsh::from_slice::<Vec<Change>>(&batch)?.iter().for_each(|change| files.apply(change));
        }
        let journal = replay.finish()?;
        // A crash can tear only the snapshot after the last whole one, since a section is pruned once the next is durable.
        if journal.newest_section() > Some(next(section)) {
            return Err("its snapshot is lost".into());
        }
        Ok((Self { journal, section, room: 0 }, files))
    }

    /// Whether the next batch must be a snapshot.
    pub fn wants_snapshot(&self) -> bool {
        self.room == 0
    }

    /// Returns once the batch is durable.
    pub async fn write(self, batch: &[Change]) -> Result<Self, Damage> {
        let batch = Bytes::from(borsh::to_vec(batch)?);
        let (section, room) = match self.section {
            Some(section) if !self.wants_snapshot() => (section, self.room.saturating_sub(batch.len())),
            _ => (next(self.section), SECTION_BYTES.max(batch.len())),
        };
        let (journal, ..) = self.journal.append(section, &batch).await?;
        let (journal, _) = journal.sync(section).await?.prune(section).await?;
        Ok(Self { journal, section: Some(section), room })
    }
}

fn next(section: Option<u64>) -> u64 {
    section.map_or(0, |section| section + 1)
}
