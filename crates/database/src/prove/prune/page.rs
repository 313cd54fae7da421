//! Pruning a [`BarePage`]. It writes the same bytes as a walk over the page's nodes would.

use super::{Pruning, Stop};
use crate::prove::{
    judge::{Judge, Scope},
    ranges::Ranges,
};
use troth_model::{Need, proof, seal::HASH_BYTES};
use troth_trie::{BarePage, Gap, Node, PendingSeals, Shape};

/// The seals of a proof that still lack their hashes.
pub struct Unhashed<'a> {
    seals: PendingSeals<'a>,
    in_proof: Vec<Gap>,
    in_recording: Vec<Gap>,
}

impl<'a> Unhashed<'a> {
    fn new(shape: &'a Shape) -> Self {
        Self { seals: PendingSeals::new(shape), in_proof: Vec::with_capacity(64), in_recording: Vec::new() }
    }

    /// `out` is the buffer that the proof was written to.
    pub fn complete_proof(&mut self, out: &mut [u8]) {
        self.seals.fill_in(&self.in_proof, out);
    }

    pub fn complete_recording(&mut self, steps: &mut [u8]) {
        self.seals.fill_in(&self.in_recording, steps);
    }
}

impl<'a> Pruning<'a, '_> {
    /// Writes all of `node`, which must be opened, if it is a page that is quicker to prune bare. Returns whether it was.
    /// `shown` has a bit for each of its rows that is known to be shown.
    #[inline]
    pub(super) fn write_if_bare(
        &mut self,
        node: Node<'a>,
        scope: Scope,
        shown: u64,
        judge: &mut Judge,
    ) -> Result<bool, Stop> {
        let trie = self.trie;
        if node.is_closed_page()
            && let Some(ranges) = trie.ranges.as_ref().filter(|ranges| ranges.judges_every_node())
            && self.gathered.is_none()
            && self.unhashed.as_ref().is_none_or(|unhashed| !unhashed.seals.is_full())
            && let Some(page) = trie.bare_page(node)?
        {
            self.write_bare(&page, ranges, scope, shown, judge)?;
            return Ok(true);
        }
        Ok(false)
    }

    /// Every node of a bare page weighs 1.
    #[inline(never)]
    fn write_bare(
        &mut self,
        page: &BarePage,
        ranges: &Ranges,
        scope: Scope,
        mut shown: u64,
        judge: &mut Judge,
    ) -> Result<(), Stop> {
        let Self { trie, requirement, left, writer, recording, unhashed, .. } = self;
        let Unhashed { seals, in_proof, in_recording } =
            unhashed.get_or_insert_with(|| Unhashed::new(trie.walk.shape()));
        seals.begin_page();
        if requirement.scan.rows.is_some() && requirement.last.is_none() {
            let is_shown = |&row| ranges.packed_row(row).is_some_and(|row| ranges.selects(&row, scope));
            shown |= page.rows().iter().rfold(0, |bits, row| bits << 1 | u64::from(is_shown(row)));
        }

        let (mut subtree, mut branches) = (page.top(), 0);
        loop {
            let is_top = subtree.rows().len() == page.rows().len();
            let mut sealed = None;
            if !is_top && shown & subtree.row_bits() == 0 {
                let seal = seals.seal(page, subtree)?;
                judge.skip();
                let summary = judge.packed_of(trie, seal)?;
                let need = ranges.need(requirement, ranges.scope(summary, scope).in_piece, summary);
                match need.expect("the ranges judge every node") {
                    Need::Nothing | Need::Summary => sealed = Some((seal, summary)),
                    Need::Everything => shown |= subtree.row_bits(),
                    Need::Open => {}
                }
            }
            if sealed.is_none() && subtree.rows().len() > 1 {
                (subtree, branches) = (page.left_of(subtree), branches + 1);
                continue;
            }

            left.spend(branches + 1, writer.length())?;
            if let Some((seal, summary)) = sealed {
                (0..branches).try_for_each(|_| writer.write(proof::Node::Branch))?;
                let mut start = 0;
                writer.write_sealed_by(seal, |neighbour, out| {
                    start = out.len() - HASH_BYTES;
                    summary.code_for_proof(neighbour, out);
                })?;
                let recorded = recording.as_mut().and_then(|steps| steps.add(branches + 1, branches, true, seal));
                in_recording.extend(recorded.map(|start| seals.gap(subtree, start)));
                in_proof.push(seals.gap(subtree, start));
            } else {
                let row = page.rows()[subtree.rows().start];
                writer.write_branches_and_row(branches, row.padded(), row.bytes().len());
                if let Some(recording) = recording {
                    recording.add(branches + 1, branches, false, row.bytes());
                }
            }
            let Some(next) = page.after(subtree) else { return Ok(()) };
            (subtree, branches) = (next, 0);
        }
    }
}
