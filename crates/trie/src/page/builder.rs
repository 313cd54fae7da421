//! Making a page from its nodes, in post-order. This is where they are hashed.

use super::{At, Footer, Kind, Page};
use crate::{Shape, weight::Weight};
use std::cell::Cell;
use troth_model::{
    Malformed,
    row::{self, Cells},
    seal,
    wire::Reader,
};

pub struct Builder<'a> {
    shape: &'a Shape,
    bytes: Vec<u8>,
    /// The two seals that a branch hashes.
    children: Vec<u8>,
}

// A page is made in memory that the processor's cache still holds, and is then copied to fit.
thread_local!(static SPARE: Cell<[Vec<u8>; 2]> = const { Cell::new([Vec::new(), Vec::new()]) });

impl<'a> Builder<'a> {
    pub fn new(shape: &'a Shape) -> Self {
        let [bytes, children] = SPARE.take();
        Self { shape, bytes, children }
    }

    pub fn row(&mut self, bytes: &[u8]) -> Result<(), Malformed> {
        let (start, mut cells) = (self.bytes.len(), Cells::new());
        row::read(&self.shape.table, &mut Reader(bytes), &mut cells)?;
        self.bytes.extend_from_slice(bytes);
        seal::leaf(self.shape.layout(), bytes, &cells, &mut self.bytes);
        self.end(Kind::Row, start, bytes.len(), 0, Weight::of_row(bytes));
        Ok(())
    }

    /// The keys behind it start with these `bits` of `prefix`.
    pub fn link(&mut self, seal: &[u8], weight: Weight, prefix: &[u8], bits: usize) {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(prefix);
        self.bytes.extend_from_slice(seal);
        self.end(Kind::Link, start, prefix.len(), bits, weight);
    }

    /// Joins the last two subtrees.
    pub fn branch(&mut self, bit: usize) -> Result<(), Malformed> {
        let (rest, right) = At::last_in(&self.bytes);
        let (before, left) = At::last_in(rest);
        self.children.clear();
        self.children.extend_from_slice(left.seal());
        self.children.extend_from_slice(right.seal());
        let (start, weight) = (before.len(), Weight::of_branch(left.weight(), right.weight()));
        let body_length = self.bytes.len() - start;
        seal::branch(self.shape.layout(), &self.children, left.seal().len(), &mut self.bytes)?;
        self.end(Kind::Branch, start, body_length, bit, weight);
        Ok(())
    }

    /// Takes over a subtree of another page, with its seals.
    pub fn copy(&mut self, subtree: At) {
        self.bytes.extend_from_slice(subtree.0);
    }

    /// It holds exactly one subtree.
    pub fn finish(mut self) -> Page {
        let page = Page(self.bytes.as_slice().into());
        self.bytes.clear();
        SPARE.set([self.bytes, self.children]);
        page
    }

    /// Ends the node whose body is at `start`, and whose seal has just been added.
    #[inline]
    fn end(&mut self, kind: Kind, start: usize, body_length: usize, bit: usize, weight: Weight) {
        let length = self.bytes.len() - start;
        let footer =
            Footer { span: length + Footer::BYTES, seal_length: length - body_length, kind, bit: bit as u16, weight };
        self.bytes.extend_from_slice(&footer.encode());
    }
}

impl Page {
    /// A page that holds only a link to `target`.
    pub fn link_to(shape: &Shape, target: At, prefix: &[u8], bits: usize) -> Self {
        let mut builder = Builder::new(shape);
        builder.link(target.seal(), target.weight(), prefix, bits);
        builder.finish()
    }
}
