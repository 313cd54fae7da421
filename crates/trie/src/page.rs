//! A page: a few kilobytes of one trie, read and written as a unit.
//!
//! On disk a page has only its rows, its links, the bits that its branches test, and a checksum. A hash for every node
//! would double the disk. The other seals are worked out when they are first needed: see [`bare`].

use crate::{Shape, StoreError, bare, weight::Weight};
use troth_model::{
    Era, Malformed, TableId, TrieId,
    row::{self, Cells},
    seal,
    wire::{self, Reader},
};

/// The level of the page at an [`At::address`].
pub fn level_in(address: &[u8]) -> u8 {
    address[4]
}

/// The trie of the page at an address. `None` for a key that is no page's.
pub fn trie_in(address: &[u8]) -> Option<TrieId> {
    let &[high, low, index, era] = address.first_chunk()?;
    let era = [Era::Live, Era::History].into_iter().find(|&known| known as u8 == era)?;
    Some(TrieId { table: TableId(u16::from_be_bytes([high, low])), index, era })
}

/// Nodes in post-order, so that every subtree is one run of `nodes` and one run of `bytes`.
#[derive(Debug, Default)]
pub struct Page {
    nodes: Vec<Entry>,
    /// For each node its seal, then its body.
    bytes: Vec<u8>,
}

#[derive(Clone, Copy, Debug)]
struct Entry {
    seal_at: u32,
    body_at: u32,
    end: u32,
    /// How many of the page's nodes its subtree has.
    span: u32,
    weight: Weight,
    bit: u16,
    kind: Kind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Its rows' keys agree before `bit`, and differ there.
    Branch = 0,
    /// Its body is the row.
    Row = 1,
    /// Its body is the `bit` bits that all keys in the linked page start with.
    Link = 2,
}

/// One node of a page.
#[derive(Clone, Copy, Debug)]
pub struct At<'a> {
    pub page: &'a Page,
    pub index: u32,
}

impl Page {
    #[inline]
    pub fn root(&self) -> At<'_> {
        At { page: self, index: self.nodes.len() as u32 - 1 }
    }

    pub fn memory(&self) -> usize {
        size_of::<Self>() + self.bytes.capacity() + size_of::<Entry>() * self.nodes.capacity()
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::with_capacity(self.bytes.len() / 2);
        for node in (0..self.nodes.len() as u32).map(|index| At { page: self, index }) {
            let number = if node.kind() == Kind::Row { node.body().len() } else { node.bit() };
            wire::put_varint(&mut out, (number as u64) << 2 | node.kind() as u64);
            out.extend_from_slice(node.body());
            if node.kind() == Kind::Link {
                node.weight().write(&mut out);
                wire::put_bytes(&mut out, node.seal());
            }
        }
        out.extend(bare::checksum(&out, self.root().seal()));
        out
    }

    pub fn decode(shape: &Shape, bytes: &[u8]) -> Result<Self, StoreError> {
        let (nodes, checksum) = bytes.split_last_chunk().ok_or(Malformed("page"))?;
        let (mut reader, mut builder, mut subtrees) = (Reader(nodes), Builder::new(shape), 0);
        while !reader.0.is_empty() {
            let tag = reader.varint()?;
            let number = (tag >> 2) as usize;
            subtrees += if tag & 3 == Kind::Branch as u64 { -1 } else { 1 };
            match tag & 3 {
                0 if subtrees > 0 => builder.branch(number)?,
                1 => builder.row(reader.take(number)?)?,
                2 => {
                    let (prefix, weight, seal) =
                        (reader.take(number.div_ceil(8))?, Weight::read(&mut reader)?, reader.bytes()?);
                    if seal.len() <= seal::HASH_BYTES {
                        return Err(Malformed("link").into());
                    }
                    builder.link(seal, weight, prefix, number);
                }
                _ => return Err(Malformed("page").into()),
            }
        }
        let page = (subtrees == 1).then(|| builder.finish());
        Ok(page.filter(|page| bare::checksum(nodes, page.root().seal()) == *checksum).ok_or(Malformed("page"))?)
    }
}

impl<'a> At<'a> {
    #[inline]
    fn entry(self) -> &'a Entry {
        &self.page.nodes[self.index as usize]
    }

    #[inline]
    pub fn kind(self) -> Kind {
        self.entry().kind
    }

    #[inline]
    pub fn seal(self) -> &'a [u8] {
        &self.page.bytes[self.entry().seal_at as usize..self.entry().body_at as usize]
    }

    #[inline]
    pub fn body(self) -> &'a [u8] {
        &self.page.bytes[self.entry().body_at as usize..self.entry().end as usize]
    }

    #[inline]
    pub fn bit(self) -> usize {
        self.entry().bit.into()
    }

    pub fn weight(self) -> Weight {
        self.entry().weight
    }

    #[inline]
    pub fn children(self) -> (Self, Self) {
        let right = Self { index: self.index - 1, ..self };
        (Self { index: right.index - right.entry().span, ..self }, right)
    }

    /// The leftmost row or link below.
    #[inline]
    pub fn first(self) -> Self {
        Self { index: self.index + 1 - self.entry().span, ..self }
    }

    /// Reads a little of each cache line that the subtree takes. The processor then waits for them all at once,
    /// where a walk would wait for each in turn.
    #[inline]
    pub fn prefetch(self) {
        const LINE: usize = 64;
        let entries = &self.page.nodes[self.first().index as usize..=self.index as usize];
        let spans = entries.iter().step_by(LINE / size_of::<Entry>()).fold(0, |all, entry| all | entry.span);
        let bytes = &self.page.bytes[entries[0].seal_at as usize..self.entry().end as usize];
        std::hint::black_box((spans, bytes.iter().step_by(LINE).fold(0, |all, byte| all | byte)));
    }

    /// Where a link's page is stored. Levels are kept apart because the upper ones are rewritten far more often.
    pub fn address(self, trie: TrieId) -> Vec<u8> {
        let [high, low] = trie.table.0.to_be_bytes();
        let head = [high, low, trie.index, trie.era as u8, self.weight().level()];
        [&head, self.body(), &self.entry().bit.to_be_bytes()].concat()
    }
}

/// Makes a page from its nodes, in post-order.
pub struct Builder<'a> {
    shape: &'a Shape,
    page: Page,
    children: Vec<u8>,
}

impl<'a> Builder<'a> {
    pub fn new(shape: &'a Shape) -> Self {
        let page = Page { nodes: Vec::with_capacity(96), bytes: Vec::with_capacity(8192) };
        Self { shape, page, children: Vec::with_capacity(256) }
    }

    pub fn row(&mut self, bytes: &[u8]) -> Result<(), Malformed> {
        let mut cells = Cells::new();
        row::read(&self.shape.table, &mut Reader(bytes), &mut cells)?;
        seal::leaf(self.shape.layout(), bytes, &cells, &mut self.page.bytes);
        self.page.push(Kind::Row, bytes, 0, 1, Weight::of_row(bytes));
        Ok(())
    }

    pub fn link(&mut self, seal: &[u8], weight: Weight, prefix: &[u8], bits: usize) {
        self.page.bytes.extend_from_slice(seal);
        self.page.push(Kind::Link, prefix, bits, 1, weight);
    }

    /// Joins the last two subtrees.
    pub fn branch(&mut self, bit: usize) -> Result<(), Malformed> {
        let (left, right) = At { page: &self.page, index: self.page.nodes.len() as u32 }.children();
        self.children.clear();
        self.children.extend_from_slice(left.seal());
        self.children.extend_from_slice(right.seal());
        let (span, weight) =
            (left.entry().span + right.entry().span + 1, Weight::of_branch(left.weight(), right.weight()));
        seal::branch(self.shape.layout(), &self.children, left.seal().len(), &mut self.page.bytes)?;
        self.page.push(Kind::Branch, &[], bit, span, weight);
        Ok(())
    }

    /// Takes over a subtree of another page, with its seals.
    pub fn copy(&mut self, subtree: At) {
        let (from, to) = (subtree.first().entry().seal_at, self.page.bytes.len() as u32);
        self.page.bytes.extend_from_slice(&subtree.page.bytes[from as usize..subtree.entry().end as usize]);
        let entries = &subtree.page.nodes[subtree.first().index as usize..=subtree.index as usize];
        self.page.nodes.extend(entries.iter().map(|entry| Entry {
            seal_at: entry.seal_at - from + to,
            body_at: entry.body_at - from + to,
            end: entry.end - from + to,
            ..*entry
        }));
    }

    /// The page is copied to fit, since it may stay in the cache for long.
    pub fn finish(self) -> Page {
        Page { nodes: self.page.nodes.as_slice().into(), bytes: self.page.bytes.as_slice().into() }
    }
}

impl Page {
    /// A page that holds only a link to `target`, whose keys start with these `bits` of `prefix`.
    pub fn link_to(target: At, prefix: &[u8], bits: usize) -> Self {
        let mut link =
            Self { nodes: Vec::with_capacity(1), bytes: Vec::with_capacity(target.seal().len() + prefix.len()) };
        link.bytes.extend_from_slice(target.seal());
        link.push(Kind::Link, prefix, bits, 1, target.weight());
        link
    }

    /// Ends a node whose seal has just been added to `bytes`.
    #[inline]
    fn push(&mut self, kind: Kind, body: &[u8], bit: usize, span: u32, weight: Weight) {
        let (seal_at, body_at) = (self.nodes.last().map_or(0, |before| before.end), self.bytes.len() as u32);
        self.bytes.extend_from_slice(body);
        self.nodes.push(Entry { seal_at, body_at, end: self.bytes.len() as u32, span, weight, bit: bit as u16, kind });
    }
}
