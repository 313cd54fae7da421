//! A page: a few kilobytes of one trie, read and written as a unit.
//!
//! On disk a page has only its rows, its links, the bits that its branches test, and a checksum. A hash for every node
//! would double the disk. The other seals are worked out when they are first needed: see [`bare`].

mod builder;

pub use builder::Builder;

use crate::{Shape, StoreError, bare, weight::Weight};
use std::{cell::Cell, sync::Arc};
use troth_model::{
    Era, Malformed, TableId, TrieId, seal,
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

/// In memory a node is its children or its body, then its seal, then a [`Footer`]. So a subtree is one run of bytes
/// that means the same in any page, and a page is one allocation. Clones share it.
#[derive(Clone, Debug)]
pub struct Page(Arc<[u8]>);

/// One node of a page, with all of the page that is below it.
#[derive(Clone, Copy, Debug)]
pub struct At<'a>(&'a [u8]);

/// The same, for a holder who keeps the page alive.
pub struct Held {
    page: Page,
    start: u32,
    end: u32,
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

#[derive(Clone, Copy)]
struct Footer {
    /// The length of the whole subtree.
    span: usize,
    seal_length: usize,
    kind: Kind,
    bit: u16,
    weight: Weight,
}

impl Page {
    #[inline]
    pub fn root(&self) -> At<'_> {
        At(&self.0)
    }

    pub fn memory(&self) -> usize {
        2 * size_of::<usize>() + self.0.len()
    }

    pub fn encode(&self) -> Vec<u8> {
        thread_local!(static SPARE: Cell<Vec<u8>> = const { Cell::new(Vec::new()) });
        let mut out = SPARE.take();
        out.clear();
        self.root().encode(&mut out);
        out.extend(bare::checksum(&out, self.root().seal()));
        // A layer holds it for seconds, so it is copied to fit.
        let fitted = out.clone();
        SPARE.set(out);
        fitted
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
    /// The subtree that `bytes` end with, and the bytes before it.
    #[inline(always)]
    fn last_in(bytes: &'a [u8]) -> (&'a [u8], Self) {
        let (before, last) = bytes.split_at(bytes.len() - Self(bytes).footer().span);
        (before, Self(last))
    }

    #[inline(always)]
    fn footer(self) -> Footer {
        Footer::decode(*self.0.last_chunk().expect("a node ends with its footer"))
    }

    #[inline]
    pub fn kind(self) -> Kind {
        self.footer().kind
    }

    #[inline]
    pub fn seal(self) -> &'a [u8] {
        &self.0[self.body().len()..self.0.len() - Footer::BYTES]
    }

    /// For a branch, its children.
    #[inline]
    pub fn body(self) -> &'a [u8] {
        &self.0[..self.0.len() - Footer::BYTES - self.footer().seal_length]
    }

    #[inline]
    pub fn bit(self) -> usize {
        self.footer().bit.into()
    }

    #[inline]
    pub fn weight(self) -> Weight {
        self.footer().weight
    }

    #[inline]
    pub fn children(self) -> (Self, Self) {
        let (left, right) = Self::last_in(self.body());
        (Self(left), right)
    }

    /// The leftmost row or link below.
    pub fn first(mut self) -> Self {
        while self.kind() == Kind::Branch {
            self = self.children().0;
        }
        self
    }

    /// Reads a little of each cache line that the subtree takes. The processor then waits for them all at once,
    /// where a walk would wait for each in turn.
    #[inline]
    pub fn prefetch(self) {
        const LINE: usize = 64;
        std::hint::black_box(self.0.iter().step_by(LINE).fold(0, |all, byte| all | byte));
    }

    /// Where a link's page is stored. Levels are kept apart because the upper ones are rewritten far more often.
    pub fn address(self, trie: TrieId) -> Vec<u8> {
        let [high, low] = trie.table.0.to_be_bytes();
        let head = [high, low, trie.index, trie.era as u8, self.weight().level()];
        [&head, self.body(), &self.footer().bit.to_be_bytes()].concat()
    }

    /// In post-order. The recursion is shallow, since a level ends a page.
    fn encode(self, out: &mut Vec<u8>) {
        let tag = |number: usize| (number as u64) << 2 | self.kind() as u64;
        match self.kind() {
            Kind::Branch => {
                let (left, right) = self.children();
                left.encode(out);
                right.encode(out);
                wire::put_varint(out, tag(self.bit()));
            }
            Kind::Row => {
                wire::put_varint(out, tag(self.body().len()));
                out.extend_from_slice(self.body());
            }
            Kind::Link => {
                wire::put_varint(out, tag(self.bit()));
                out.extend_from_slice(self.body());
                self.weight().write(out);
                wire::put_bytes(out, self.seal());
            }
        }
    }
}

impl Held {
    pub fn whole(page: Page) -> Self {
        Self { start: 0, end: page.0.len() as u32, page }
    }

    #[inline]
    pub fn node(&self) -> At<'_> {
        At(&self.page.0[self.start as usize..self.end as usize])
    }

    /// The two sides of a branch.
    pub fn into_children(self) -> Option<(Self, Self)> {
        let (left, right) = Some(self.node()).filter(|node| node.kind() == Kind::Branch)?.children();
        let (start, middle) = (self.start, self.start + left.0.len() as u32);
        let end = middle + right.0.len() as u32;
        Some((Self { page: self.page.clone(), start, end: middle }, Self { page: self.page, start: middle, end }))
    }
}

impl Footer {
    const BYTES: usize = size_of::<u128>();

    #[inline(always)]
    fn encode(self) -> [u8; Self::BYTES] {
        let Self { span, seal_length, kind, bit, weight } = self;
        let lengths = span as u64 | (seal_length as u64) << 34 | (kind as u64) << 32;
        (u128::from(lengths) | u128::from(bit) << 64 | u128::from(weight.to_bits()) << 80).to_le_bytes()
    }

    #[inline(always)]
    fn decode(bytes: [u8; Self::BYTES]) -> Self {
        let bits = u128::from_le_bytes(bytes);
        let kind = match bits >> 32 & 3 {
            0 => Kind::Branch,
            1 => Kind::Row,
            _ => Kind::Link,
        };
        let (span, seal_length) = (bits as u32 as usize, (bits as u64 >> 34) as usize);
        Self { span, seal_length, kind, bit: (bits >> 64) as u16, weight: Weight::from_bits((bits >> 80) as u64) }
    }
}
