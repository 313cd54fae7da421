//! Judging nodes by their summaries, of which only as much is decoded as the scan needs.

use super::trie::Trie;
use troth_model::{
    Malformed, Match, Need, Requirement, Summary,
    proof::{self, ProofWriter},
    seal,
};
use troth_trie::{Node, PackedSummary};

/// Holds the summary of the node that it judged last, in one form or both.
#[derive(Default)]
pub struct Judge<'t> {
    packed: PackedSummary,
    /// Whether `packed` is that summary.
    is_packed: bool,
    decoded: Summary<'t>,
    is_decoded: bool,
    /// The index that `decoded` was last read from.
    decoded_index: u8,
}

/// How much of a node lies in the piece.
#[derive(Clone, Copy)]
pub struct Scope {
    pub in_piece: Match,
    /// A bit for each of the scan's [ranges](super::ranges) that may not hold for every row of the node.
    pub unsettled: u32,
}

impl Scope {
    /// What is known above the top of a trie.
    pub const UNKNOWN: Self = Self::of(Match::Some);

    #[inline]
    pub const fn of(in_piece: Match) -> Self {
        Self { in_piece, unsettled: if matches!(in_piece, Match::All) { 0 } else { u32::MAX } }
    }
}

impl<'t> Judge<'t> {
    /// `above` is the scope of the node itself, or of any node above it.
    #[inline(always)]
    pub fn judge(
        &mut self,
        trie: &Trie,
        requirement: &Requirement,
        node: Node<'t>,
        above: Scope,
    ) -> Result<(Scope, Need), Malformed> {
        self.skip();
        if let Some(ranges) = &trie.ranges {
            let summary = self.packed(trie, node)?;
            let scope = ranges.scope(summary, above);
            if let Some(need) = ranges.need(requirement, scope.in_piece, summary) {
                return Ok((scope, need));
            }
        }
        let summary = self.decoded(trie, requirement, node)?;
        let in_piece = if above.in_piece == Match::All { Match::All } else { trie.part.in_piece(requirement, summary) };
        Ok((Scope::of(in_piece), requirement.need_given(in_piece, trie.layout, summary)))
    }

    /// Moves on to a node whose need is known already.
    #[inline]
    pub fn skip(&mut self) {
        (self.is_packed, self.is_decoded) = (false, false);
    }

    /// The summary of `node`, which is the one that was last judged or skipped. The trie's summaries must be packed.
    #[inline]
    pub fn packed(&mut self, trie: &Trie, node: Node) -> Result<&PackedSummary, Malformed> {
        self.packed_of(trie, node.seal())
    }

    /// The same from that node's seal.
    pub fn packed_of(&mut self, trie: &Trie, seal: &[u8]) -> Result<&PackedSummary, Malformed> {
        if !std::mem::replace(&mut self.is_packed, true) {
            self.packed.read(trie.layout, seal::summary(seal))?;
        }
        Ok(&self.packed)
    }

    /// The same for any trie.
    pub fn decoded(
        &mut self,
        trie: &Trie,
        requirement: &Requirement,
        node: Node<'t>,
    ) -> Result<&Summary<'t>, Malformed> {
        if !std::mem::replace(&mut self.is_decoded, true) {
            // Another index's bounds would linger on the columns that this one does not summarise.
            if std::mem::replace(&mut self.decoded_index, trie.part.index) != trie.part.index {
                self.decoded = Summary::default();
            }
            trie.read(node, requirement, &mut self.decoded)?;
        }
        Ok(&self.decoded)
    }

    /// Writes that node, which has this `seal`, as sealed.
    #[inline]
    pub fn seal(&mut self, trie: &Trie, seal: &[u8], writer: &mut ProofWriter) -> Result<(), Malformed> {
        if trie.is_packed {
            let summary = self.packed_of(trie, seal)?;
            writer.write_sealed_by(seal, |neighbour, out| summary.code_for_proof(neighbour, out))
        } else if self.is_decoded {
            writer.write_sealed(seal, &self.decoded)
        } else {
            writer.write(proof::Node::Sealed(seal))
        }
    }
}
