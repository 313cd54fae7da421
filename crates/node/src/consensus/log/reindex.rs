//! Makes the indexes of a log list exactly its intact values, before the engine opens it.
//!
//! The engine cuts a section off at its first bad page or value, and removes the values that no index lists. After this step it
//! finds nothing to cut but unreadable bytes at the end of a file, as a torn write leaves them. No value is moved or changed
//! here, and an index can be made again, so the step can be interrupted anywhere. A damaged block becomes a gap, which the
//! engine fills from its caches or its peers if it needs that block.

use commonware_runtime::Blob;
use commonware_storage::{
    Context,
    metadata::{self, Metadata},
};
use commonware_utils::sequence::U64;

use super::{
    archives::{LogLayout, failed},
    scan::{BLOCKS, CERTIFICATES, Part, Scan},
    section::{self, Entry},
};
use crate::Error;

/// So many of the newest values are checked although they are marked as synced. A start may read them, and would stop at damage.
const RECHECKED_ENTRIES: usize = 128;

/// How many entries of each section the engine knows to be synced. It does not read their values when it starts.
struct SyncMarks<E: Context>(Metadata<E, U64, u64>);

#[derive(Clone, Copy)]
struct Section {
    number: u64,
    has_later_blocks: bool,
}

pub async fn reindex<E: Context>(runtime: &E, layout: &LogLayout) -> Result<(), Error> {
    let mut block_marks = SyncMarks::open(runtime, layout, BLOCKS).await?;
    let mut certificate_marks = SyncMarks::open(runtime, layout, CERTIFICATES).await?;
    let (mut scan, mut rechecked) = (Scan::new(runtime, layout), RECHECKED_ENTRIES);
    let mut has_later_blocks = false;
    for number in scan.sections().await.map_err(failed)? {
        let marks = [block_marks.of(number), certificate_marks.of(number)];
        let believed = marks.map(|mark| mark.saturating_sub(rechecked));
        let mut parts = scan.read(number, believed).await.map_err(failed)?;
        let section = Section { number, has_later_blocks };
        has_later_blocks |= !parts[0].held.is_empty();
        rechecked = rechecked.saturating_sub(parts[0].held.len());
        if parts.iter().zip(marks).all(|(part, mark)| is_fully_listed(part) && !section.ends_in_gap(part, mark)) {
            continue;
        }
        // A repair below a mark clears it, and the engine then checks every value.
        if parts.iter().zip(marks).any(|(part, mark)| kept_by_engine(part) < mark) {
            drop(parts);
            parts = scan.read(number, [0; 2]).await.map_err(failed)?;
        }
        let [blocks, certificates] = parts;
        if let Some(height) = scan.misplaced(&blocks).await.map_err(failed)? {
            let height = layout.chain.base.0 + height;
            return Err(failed(format!("it holds another block in the place of block {height}")));
        }
        block_marks = replace_index(runtime, layout, (BLOCKS, section), blocks, block_marks).await?;
        certificate_marks =
            replace_index(runtime, layout, (CERTIFICATES, section), certificates, certificate_marks).await?;
    }
    Ok(())
}

/// Whether the engine would keep every intact value.
fn is_fully_listed<B: Blob>(part: &Part<B>) -> bool {
    kept_by_engine(part) == part.held.len()
}

fn kept_by_engine<B: Blob>(part: &Part<B>) -> usize {
    part.in_file_order().into_iter().zip(&part.listed).take_while(|&(held, listed)| Some(held) == *listed).count()
}

async fn replace_index<E: Context>(
    runtime: &E,
    layout: &LogLayout,
    (archive, section): (&str, Section),
    part: Part<E::Blob>,
    marks: SyncMarks<E>,
) -> Result<SyncMarks<E>, Error> {
    let (number, synced) = (section.number, marks.of(section.number));
    let ends_in_gap = section.ends_in_gap(&part, synced);
    if is_fully_listed(&part) && !ends_in_gap {
        return Ok(marks);
    }
    let (entries, partition) = (part.in_file_order(), layout.partition(archive, "keys"));
    // Without its mark, the engine would take such a loss for a torn write.
    let has_lost_synced_end = match last_synced(&part, synced) {
        Some(last) => entries.iter().all(|entry| entry.extent.end() < last.extent.end()),
        None => entries.len() < synced,
    };
    if has_lost_synced_end && !ends_in_gap {
        return Err(failed(format!("section {number} of its {archive} has lost values that were synced")));
    }
    let kept = kept_by_engine(&part);
    let damaged = part.listed.iter().flatten().find(|entry| !part.held.contains_key(&entry.height));
    // A crash often leaves a last value without its entry.
    if damaged.is_some() || entries.len() > kept + 1 {
        let lost_height = damaged.map(|entry| layout.chain.base.0 + entry.height);
        tracing::warn!(
            archive,
            section = number,
            lost_height,
            "the block log has a bad checksum; all that is intact is kept"
        );
    }
    part.values.sync().await.map_err(failed)?;
    let marks = if kept < synced { marks.clear(number).await? } else { marks };
    section::replace_index(runtime, &partition, number, &entries).await.map_err(failed)?;
    Ok(marks)
}

impl Section {
    /// Whether the last of the `synced` values is damaged, although the file is of full length and the log goes on.
    fn ends_in_gap<B: Blob>(self, part: &Part<B>, synced: usize) -> bool {
        let is_damaged = |last: Entry| last.extent.end() <= part.values.end() && !part.held.contains_key(&last.height);
        self.has_later_blocks && !part.held.is_empty() && last_synced(part, synced).is_some_and(is_damaged)
    }
}

fn last_synced<B>(part: &Part<B>, synced: usize) -> Option<Entry> {
    *part.listed.get(synced.checked_sub(1)?)?
}

impl<E: Context> SyncMarks<E> {
    async fn open(runtime: &E, layout: &LogLayout, archive: &'static str) -> Result<Self, Error> {
        let config = metadata::Config { partition: layout.partition(archive, "metadata"), codec_config: () };
        Metadata::init(runtime.child(archive), config).await.map(Self).map_err(failed)
    }

    fn of(&self, section: u64) -> usize {
        self.0.get(&U64::new(section)).map_or(0, |&count| count as usize)
    }

    async fn clear(mut self, section: u64) -> Result<Self, Error> {
        self.0.remove(&U64::new(section));
        self.0.sync().await.map(Self).map_err(failed)
    }
}

#[cfg(test)]
mod tests;
