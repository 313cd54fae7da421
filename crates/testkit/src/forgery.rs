//! Well-formed lies. Each decodes as well as the truth, so only the verifier's reasoning can catch it.
//!
//! - A [`Forgery`] is any reply, taken apart so that it can be edited.
//! - An [`Insider`] knows every row, as a server does. It can prove a query in any way it likes, and knows the truth.
//! - [`specimen`] is a small database and a set of questions to try them on.
//! - A [`FuzzInput`] makes up queries and lies about that database.

mod fuzz_input;
mod insider;
mod pruned;
pub mod specimen;

pub use fuzz_input::FuzzInput;
pub use insider::Insider;
pub use pruned::{Node, Pruned};

use troth_model::{
    Catalogue, Era, Header, MessageError, Moment, Query, Reply, Scan, Split, TimeReading, TrieId, Versions,
    proof::PieceHead,
    wire::{self, Reader},
};

/// A reply, taken apart.
#[derive(Clone, Debug)]
pub struct Forgery<'a> {
    pub reading: Option<TimeReading>,
    pub header: Header,
    pub certificate: Vec<u8>,
    pub catalogue: Vec<u8>,
    pub lineage: Vec<u8>,
    /// If the query names a time, the proof of its height comes first.
    pub pieces: Vec<PieceProof<'a>>,
}

#[derive(Clone, Debug)]
pub struct PieceProof<'a> {
    pub head: PieceHead,
    pub split: Option<Split>,
    /// Present if the head names a materialized view.
    pub is_narrowed: Option<bool>,
    /// For each part, the live trie, and then the history if the scan needs it.
    pub tries: Vec<Pruned<'a>>,
}

fn names_view(catalogue: &Catalogue, scan: &Scan, head: &PieceHead) -> bool {
    catalogue
        .table(scan.table)
        .and_then(|table| table.indexes.get(usize::from(head.index)))
        .is_some_and(|index| index.is_view())
}

impl<'a> Forgery<'a> {
    /// Takes apart an honest `reply` to `query`.
    pub fn read(query: &Query, catalogue: &'a Catalogue, reply: &[u8]) -> Result<Self, MessageError> {
        let reply = Reply::decode(reply)?;
        let mut proofs = Reader(reply.proofs);
        let mut piece = |scan: &Scan, is_past: bool| {
            let head = PieceHead::read(&mut proofs)?;
            let eras = [Era::Live, Era::History].into_iter();
            let eras = eras.take(if is_past || scan.versions == Versions::All { 2 } else { 1 });
            let split = (head.index == Split::INDEX).then(|| Split::read(&mut proofs)).transpose()?;
            let is_narrowed = names_view(catalogue, scan, &head).then(|| proofs.get("head of a proof")).transpose()?;
            let indexes =
                split.as_ref().map_or(vec![head.index], |split| split.parts.iter().map(|part| part.0).collect());
            let ids = indexes
                .into_iter()
                .flat_map(|index| eras.clone().map(move |era| TrieId { table: scan.table, index, era }));
            let tries = ids.map(|id| Pruned::read(catalogue, id, &mut proofs)).collect::<Result<_, _>>()?;
            Ok::<_, MessageError>(PieceProof { head, split, is_narrowed, tries })
        };
        let (mut pieces, is_past) = match query.as_of {
            Moment::Now => (Vec::new(), false),
            Moment::Height(height) => (Vec::new(), height < reply.header.height),
            Moment::Time(time) => (vec![piece(&Scan::last_header_by(time), false)?], true),
        };
        for scan in &query.scans {
            pieces.push(piece(scan, is_past)?);
        }
        let (certificate, catalogue) = (reply.certificate.to_vec(), reply.catalogue.to_vec());
        let Reply { reading, header, lineage, .. } = reply;
        Ok(Self { reading, header, certificate, catalogue, lineage: lineage.to_vec(), pieces })
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut proofs = Vec::new();
        for PieceProof { head, split, is_narrowed, tries } in &self.pieces {
            wire::put(&mut proofs, head);
            split.iter().for_each(|split| split.write(&mut proofs));
            is_narrowed.iter().for_each(|is_narrowed| wire::put(&mut proofs, is_narrowed));
            tries.iter().for_each(|trie| trie.write(&mut proofs));
        }
        let Self { reading, header, certificate, catalogue, lineage, .. } = self;
        Reply {
            reading: reading.clone(),
            epochs: &[],
            header: header.clone(),
            certificate,
            catalogue,
            lineage,
            proofs: &proofs,
        }
        .encode()
    }

    /// The live trie of the first piece, which is where most lies are told.
    pub fn trie(&mut self) -> &mut Pruned<'a> {
        &mut self.pieces[0].tries[0]
    }

    /// One forgery for each node of each trie, made by calling `edit` with that node's place.
    pub fn at_each_node(&self, edit: impl Fn(&mut Pruned<'a>, usize)) -> Vec<Self> {
        let mut all = Vec::new();
        for (piece, PieceProof { tries, .. }) in self.pieces.iter().enumerate() {
            for (trie, Pruned { nodes, .. }) in tries.iter().enumerate() {
                all.extend((0..nodes.len()).map(|at| {
                    let mut forged = self.clone();
                    edit(&mut forged.pieces[piece].tries[trie], at);
                    forged
                }));
            }
        }
        all
    }
}
