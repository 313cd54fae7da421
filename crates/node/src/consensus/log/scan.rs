//! Finds every intact block and finalization of a log, and changes nothing.
//!
//! Whatever part of a file of values no sound entry of the index accounts for is searched. A transaction can hold the bytes of a
//! forged block, and a search that has passed damage may find those. So such a block counts only if a finalization or its child
//! names it.

use commonware_codec::Read;
use commonware_consensus::BoundedBlock;
use commonware_cryptography::{Digestible, blake3::Digest};
use commonware_runtime::{Blob, Error, Storage};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use super::{
    archives::LogLayout,
    section::{self, Entry, Found, Values},
};
use crate::{block::Block, consensus::double_sign::vote_tracker::Finalization};

pub const BLOCKS: &str = "blocks";
pub const CERTIFICATES: &str = "certificates";
/// This much for each validator is more than a finalization takes.
const FINALIZATION_BYTES_PER_SERVER: usize = 256;

/// Goes through the sections of a log, the newest first.
pub struct Scan<'a, D> {
    disk: &'a D,
    layout: &'a LogLayout,
    /// The parent of the lowest block in each section that has been read.
    parents: BTreeSet<Digest>,
}

/// One section of the blocks, or of their finalizations.
pub struct Part<B> {
    pub values: Values<B>,
    /// See [`section::read_index`].
    pub listed: Vec<Option<Entry>>,
    /// The values that are not known to be damaged, by height.
    pub held: BTreeMap<u64, Entry>,
}

impl<'a, D: Storage> Scan<'a, D> {
    pub fn new(disk: &'a D, layout: &'a LogLayout) -> Self {
        Self { disk, layout, parents: BTreeSet::new() }
    }

    pub async fn sections(&self) -> Result<Vec<u64>, Error> {
        let mut sections = BTreeSet::new();
        for archive in [BLOCKS, CERTIFICATES] {
            for kind in ["keys", "values"] {
                sections.extend(section::numbers(self.disk, &self.layout.partition(archive, kind)).await?);
            }
        }
        Ok(sections.into_iter().rev().collect())
    }

    /// Returns the blocks and the finalizations of a section. So many of the first entries of each index are `believed`
    /// without reading their values. The very first is always checked, since a start reads it.
    pub async fn read(&mut self, section: u64, believed: [usize; 2]) -> Result<[Part<D::Blob>; 2], Error> {
        let chain = &self.layout.chain;
        let mut blocks = self.open(BLOCKS, section, believed[0]).await?;
        let mut certificates = self.open(CERTIFICATES, section, believed[1]).await?;
        let servers = chain.servers.len();
        let format = (&servers, servers * FINALIZATION_BYTES_PER_SERVER);
        let more_certificates = certificates.search(format, finalized_block).await?;
        let summary: fn(Block) -> _ = |block| (block.head().height, block.digest());
        let mut more_blocks = blocks.search((chain, Block::max_encode_size(chain)), summary).await?;

        let mut named = self.parents.clone();
        if !more_blocks.is_empty() {
            named.extend(certificates.listed.iter().flatten().map(|entry| entry.digest));
            named.extend(more_certificates.iter().map(|found| found.value));
        }
        more_blocks.sort_by_key(|found| Reverse(found.value.0));
        for Found { value: (height, digest), extent, follows_damage } in more_blocks {
            let height = height.0 - chain.base.0;
            let child = height.checked_add(1).and_then(|next| blocks.held.get(&next));
            let is_genuine =
                !follows_damage || named.contains(&digest) || self.parent(&blocks, child).await? == Some(digest);
            if is_genuine && height >= section {
                blocks.held.entry(height).or_insert(Entry { height, digest, extent });
            }
        }
        let parent = self.parent(&blocks, blocks.held.values().next()).await?;
        self.parents.extend(parent);

        // A finalization names its block, but not that block's height.
        if !more_certificates.is_empty() {
            let known = blocks.listed.iter().flatten().chain(blocks.held.values());
            let heights = BTreeMap::from_iter(known.map(|entry| (entry.digest, entry.height)));
            for Found { value: digest, extent, .. } in more_certificates {
                if let Some(&height) = heights.get(&digest) {
                    certificates.held.entry(height).or_insert(Entry { height, digest, extent });
                }
            }
        }
        Ok([blocks, certificates])
    }

    async fn open(&self, archive: &str, section: u64, believed: usize) -> Result<Part<D::Blob>, Error> {
        let listed = section::read_index(self.disk, &self.layout.partition(archive, "keys"), section).await?;
        let values = Values::open(self.disk, &self.layout.partition(archive, "values"), section).await?;
        let (mut held, mut cursor) = (Vec::new(), values.cursor());
        for (position, &entry) in listed.iter().enumerate() {
            if let Some(entry) = entry
                && entry.extent.end() <= values.end()
                && ((1..believed).contains(&position) || cursor.checked(entry.extent).await?.is_some())
            {
                held.push((entry.height, entry));
            }
        }
        Ok(Part { values, listed, held: BTreeMap::from_iter(held) })
    }

    async fn parent(&self, blocks: &Part<D::Blob>, child: Option<&Entry>) -> Result<Option<Digest>, Error> {
        let Some(child) = child else { return Ok(None) };
        let child = blocks.values.get::<Block>(child.extent, &self.layout.chain).await?;
        Ok(child.map(|child| Digest(child.head().parent.0)))
    }

    /// The height of the first or the last entry, if another whole block is in its place. The files are then of different logs.
    pub async fn misplaced(&self, blocks: &Part<D::Blob>) -> Result<Option<u64>, Error> {
        for entry in [blocks.listed.first().copied(), blocks.listed.last().copied()] {
            if let Some(Some(entry)) = entry
                && let Some(block) = blocks.values.get::<Block>(entry.extent, &self.layout.chain).await?
                && block.digest() != entry.digest
            {
                return Ok(Some(entry.height));
            }
        }
        Ok(None)
    }
}

impl<B: Blob> Part<B> {
    pub fn in_file_order(&self) -> Vec<Entry> {
        let mut entries = Vec::from_iter(self.held.values().copied());
        entries.sort_by_key(|entry| entry.extent.offset);
        entries
    }

    /// Finds the values between and after those that it holds.
    async fn search<V: Read, T>(&self, format: (&V::Cfg, usize), summary: fn(V) -> T) -> Result<Vec<Found<T>>, Error> {
        let (mut found, mut cursor, mut start) = (Vec::new(), self.values.cursor(), 0);
        for Entry { extent, .. } in self.in_file_order() {
            // A gap between two entries is damage in itself, and may be the rest of a value that an earlier repair has entered.
            let in_gap = cursor.search(start..extent.offset, format, summary).await?;
            found
                .extend(in_gap.into_iter().map(|one| Found { follows_damage: one.follows_damage || start > 0, ..one }));
            start = extent.end();
        }
        found.extend(cursor.search(start..self.values.end(), format, summary).await?);
        Ok(found)
    }
}

fn finalized_block(finalization: Finalization) -> Digest {
    finalization.proposal.payload
}
