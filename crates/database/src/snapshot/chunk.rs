//! The start of an [`IndexRange`], proven under the root of the state that it was read from.
//!
//! ```text
//! chunk = u32(length) lz4(borsh(Option<a position that halves the rest>) trie trie)     the live trie, then the history
//! trie  = bytes(range proof) hash*                                                      with the path to the hash of all tries
//! ```

use super::{IndexRange, changes::Changes};
use crate::{State, schema::shape_of};
use troth_model::{
    Catalogue, Era, Hash, Height, IndexState, KEY_BYTES_MAX, Malformed, TrieId, Version, state,
    wire::{self, Reader},
};
use troth_trie::{ProvenRange, RangeProof, StoreError, Wanted};

/// A verified chunk.
pub struct Chunk {
    pub(super) range: IndexRange,
    pub(super) changes: Changes,
    rest: Option<IndexRange>,
    /// Nothing proves this, and a poor one costs only time.
    middle: Option<Vec<u8>>,
}

#[derive(Debug, thiserror::Error)]
pub enum ChunkError {
    #[error(transparent)]
    Malformed(#[from] Malformed),
    #[error("its segments do not match the root of the state")]
    WrongRoot,
    #[error("its index has been dropped")]
    Dropped,
}

impl State {
    /// The first `budget_bytes` or so of `range`, for a snapshot at `height`. It is `None` if the range names no index, or
    /// if the paths to its start are too long for a chunk.
    pub fn chunk(
        &self,
        range: &IndexRange,
        height: Height,
        budget_bytes: usize,
    ) -> Result<Option<Vec<u8>>, StoreError> {
        if range.trie_id(self.catalogue()).is_none() {
            return Ok(None);
        }
        let tries = [range.trie(), range.trie() + 1];
        let prove = |trie: usize, to: Option<&[u8]>| {
            let wanted = Wanted { to: to.or(range.to.as_deref()), ..wanted(range, height) };
            RangeProof::new(&self.walk(trie), &self.0.roots[trie], wanted, budget_bytes)
        };
        // Both proofs should end at the same position, which is most likely set by the larger trie.
        let larger = usize::from(self.rows_in(tries[1])? > self.rows_in(tries[0])?);
        let Some(mut first) = prove(tries[larger], None)? else { return Ok(None) };
        let Some(second) = prove(tries[1 - larger], first.end.as_deref())? else { return Ok(None) };
        let mut plain = wire::encode(&first.middle);
        if let Some(end) = &second.end {
            first = prove(tries[larger], Some(end))?.unwrap_or(first);
        }
        let proofs = if larger == 0 { [first, second] } else { [second, first] };
        for (trie, proof) in tries.into_iter().zip(proofs) {
            wire::put_bytes(&mut plain, &proof.bytes);
            plain.extend(self.0.tries.path(trie).flat_map(|hash| hash.0));
        }
        Ok(Some(lz4::block::compress(&plain, None, true).expect("it is far below the limit of LZ4")))
    }
}

impl Chunk {
    pub const BUDGET_BYTES_MAX: usize = RangeProof::BUDGET_BYTES_MAX;
    /// Compressed or not.
    pub const BYTES_MAX: usize = 2 * RangeProof::BYTES_MAX + (1 << 20);

    /// Checks a stranger's `bytes` against the `root` of a state with this `catalogue`. The caller must know that this state is at
    /// `height` or later in the snapshot's history.
    pub fn verify(
        asked: &IndexRange,
        height: Height,
        root: Hash,
        catalogue: &Catalogue,
        bytes: &[u8],
    ) -> Result<Self, ChunkError> {
        let id = asked.trie_id(catalogue).ok_or(Malformed("chunk: its catalogue lacks the index"))?;
        let shape = |era| shape_of(catalogue, TrieId { era, ..id }).map_err(|_| Malformed("catalogue"));
        let shapes = [shape(Era::Live)?, shape(Era::History)?];
        if shapes[0].index().state == IndexState::Dropped {
            return Err(ChunkError::Dropped);
        }
        if Reader(bytes).get::<u32>("chunk")? as usize > Self::BYTES_MAX {
            return Err(Malformed("chunk: it is too long").into());
        }
        let plain = lz4::block::decompress(bytes, None).map_err(|_| Malformed("chunk"))?;
        let mut reader = Reader(&plain);
        let middle = reader.get::<Option<Vec<u8>>>("chunk")?.filter(|middle| middle.len() <= KEY_BYTES_MAX);
        let mut read_trie = || {
            let proof = RangeProof::unpack(reader.bytes()?)?;
            let path = (0..state::path_length(catalogue.trie_count())).map(|_| reader.get("path"));
            Ok::<_, Malformed>((proof, path.collect::<Result<Vec<_>, _>>()?))
        };
        let (proofs, mut proven) = ([read_trie()?, read_trie()?], Vec::new());
        for ((trie, shape), (proof, path)) in (asked.trie()..).zip(&shapes).zip(&proofs) {
            let range = ProvenRange::read(shape, proof, wanted(asked, height))?;
            let tries = state::climb(state::trie_hash(&range.seal), trie, path);
            if state::root(catalogue.hash(), tries) != root {
                return Err(ChunkError::WrongRoot);
            }
            proven.push(range);
        }
        reader.finish()?;

        let end = proven.iter().filter_map(|range| range.end.as_deref()).min();
        let (range, rest) = match end.and_then(|end| asked.split_at(end)) {
            Some([range, rest]) => (range, Some(rest)),
            None => (asked.clone(), None),
        };
        let changes = Changes::of(&shapes[0], &range, height, proven.into_iter().flat_map(|range| range.rows))?;
        Ok(Self { range, changes, rest, middle })
    }

    /// How many rows it adds to the tries.
    pub fn entries(&self) -> u64 {
        self.changes.entries()
    }

    /// What is left of the range that was asked for. If the caller has room for more work, that may come in two halves.
    pub fn rest(&self, may_split: bool) -> Vec<IndexRange> {
        let Some(rest) = &self.rest else { return Vec::new() };
        let halves = self.middle.as_ref().filter(|_| may_split).and_then(|middle| rest.split_at(middle));
        halves.map_or_else(|| vec![rest.clone()], Vec::from)
    }
}

fn wanted(range: &IndexRange, height: Height) -> Wanted<'_> {
    let (after, through) = (range.after.map(Version::end_of), Version::end_of(height));
    Wanted { from: &range.from, to: range.to.as_deref(), after, through }
}
