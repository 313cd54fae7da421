//! A trie in the middle of a block: new nodes on top of untouched parts of old pages.

use crate::{
    Shape, StoreError,
    page::{At, Held, Kind, Page},
    weight::Weight,
};
use std::{
    borrow::Cow,
    sync::{Arc, OnceLock},
};
use troth_model::{row, seal};

pub enum Tree {
    Stored(Held),
    New(Box<New>),
}

pub struct New {
    pub parts: Parts,
    pub weight: Weight,
    /// Whether all below it that belongs in other pages has been packed.
    pub is_settled: bool,
    /// Worked out only if a statement reads it. The hash waits for the block's end.
    summary: OnceLock<Vec<u8>>,
}

pub enum Parts {
    Row { key: Vec<u8>, row: Arc<[u8]> },
    Branch { bit: usize, left: Tree, right: Tree },
}

/// A writer chooses keys, and so can make a path thousands of nodes long. Recursion along one goes through here.
pub fn with_stack<T>(recurse: impl FnOnce() -> T) -> T {
    stacker::maybe_grow(128 << 10, 2 << 20, recurse)
}

impl Tree {
    pub fn whole(page: Page) -> Self {
        Self::Stored(Held::whole(page))
    }

    pub fn row(key: Vec<u8>, row: Arc<[u8]>) -> Self {
        Self::New(Box::new(New {
            weight: Weight::of_row(&row),
            parts: Parts::Row { key, row },
            is_settled: true,
            summary: OnceLock::new(),
        }))
    }

    /// A branch that would have one child is that child.
    pub fn join(bit: usize, left: Option<Self>, right: Option<Self>) -> Option<Self> {
        match (left, right) {
            (Some(left), Some(right)) => Some(Self::New(Box::new(New {
                weight: Weight::of_branch(left.weight(), right.weight()),
                parts: Parts::Branch { bit, left, right },
                is_settled: false,
                summary: OnceLock::new(),
            }))),
            (left, right) => left.or(right),
        }
    }

    pub fn weight(&self) -> Weight {
        match self {
            Self::Stored(held) => held.node().weight(),
            Self::New(new) => new.weight,
        }
    }

    pub fn is_unsettled(&self) -> bool {
        matches!(self, Self::New(new) if !new.is_settled)
    }

    pub fn link(&self) -> Option<At<'_>> {
        let Self::Stored(held) = self else { return None };
        Some(held.node()).filter(|node| node.kind() == Kind::Link)
    }

    /// How many bits all its keys share. `None` for a row, which has only one key.
    pub fn shared_bits(&self) -> Option<usize> {
        match self {
            Self::Stored(held) => Some(held.node()).filter(|node| node.kind() != Kind::Row).map(At::bit),
            Self::New(new) => match new.parts {
                Parts::Row { .. } => None,
                Parts::Branch { bit, .. } => Some(bit),
            },
        }
    }

    /// A key, or enough of one, that starts with those bits.
    pub fn sample_key(&self, shape: &Shape) -> Result<Cow<'_, [u8]>, StoreError> {
        let mut tree = self;
        loop {
            match tree {
                Self::New(new) => match &new.parts {
                    Parts::Row { key, .. } => return Ok(key.into()),
                    Parts::Branch { left, .. } => tree = left,
                },
                Self::Stored(held) => {
                    let first = held.node().first();
                    return Ok(if first.kind() == Kind::Link {
                        first.body().into()
                    } else {
                        shape.key_of(first.body())?.into()
                    });
                }
            }
        }
    }

    /// The two sides of a branch.
    pub fn into_children(self) -> Option<(Self, Self)> {
        match self {
            Self::Stored(held) => held.into_children().map(|(left, right)| (Self::Stored(left), Self::Stored(right))),
            Self::New(new) => match new.parts {
                Parts::Row { .. } => None,
                Parts::Branch { left, right, .. } => Some((left, right)),
            },
        }
    }

    fn summary(&self, shape: &Shape) -> &[u8] {
        match self {
            Self::Stored(held) => seal::summary(held.node().seal()),
            Self::New(new) => new.summary(shape),
        }
    }
}

impl New {
    pub fn summary(&self, shape: &Shape) -> &[u8] {
        self.summary.get_or_init(|| {
            let (layout, mut summary) = (shape.layout(), Vec::with_capacity(64));
            let made = match &self.parts {
                Parts::Row { row, .. } => {
                    row::decode(&shape.table, row).map(|row| layout.summarise(&row, &mut summary))
                }
                Parts::Branch { left, right, .. } => {
                    with_stack(|| layout.merge(left.summary(shape), right.summary(shape), &mut summary))
                }
            };
            made.expect("we encoded these rows and summaries ourselves");
            summary
        })
    }
}
