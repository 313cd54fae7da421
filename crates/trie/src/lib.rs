//! Binary Patricia tries whose nodes commit to a summary of the rows below them.
//!
//! A trie's shape depends only on its keys. So nothing is ever rebalanced, a bulk load equals the same rows inserted
//! one by one, and subtrees can be changed and hashed side by side.
//!
//! A [`Root`] names one immutable version of a trie, whose pages are found through [`Pages`]. A [`Walk`] reads it,
//! and a [`Finder`] looks up its keys.
//! A [`Draft`] changes it, and is sealed into a new root and a [`Log`] of pages. A block's logs make a [`Layer`],
//! which in time reaches a [`Store`].

mod bare;
mod bits;
mod bulk;
mod disk;
mod draft;
mod finder;
mod log;
mod merge;
mod pack;
mod page;
mod pages;
mod ration;
mod shape;
mod store;
mod tree;
mod waiting;
mod walk;
mod weight;

pub use bulk::Bulk;
pub use disk::DiskStore;
pub use draft::{Draft, Root};
pub use finder::Finder;
pub use log::Log;
pub use merge::Change;
pub use page::trie_in;
pub use pages::{Layer, Pages};
pub use ration::{Ration, Shortage, Spent};
pub use shape::Shape;
pub use store::{Load, MemoryStore, Snapshot, Store, StoreError, Write};
pub use walk::{Node, Opened, Walk};
