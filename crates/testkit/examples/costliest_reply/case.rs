//! A table, a query and a reply, as a list of numbers that can be mutated and printed.

use crate::{reply::KINDS, world::QUERIES};
use rand::{RngExt, rngs::StdRng};
use std::{fmt, ops::Index};

#[derive(Clone, Copy, Debug)]
pub enum Gene {
    Rows,
    /// How many more columns the table has. They are NULL, and so take no bytes, unless they are `Filled`.
    Columns,
    Filled,
    /// Whether an index summarises those columns.
    Summarised,
    /// The length of each row's text.
    Text,
    /// If not 0, the primary key is text, and all keys share a prefix of this length.
    Key,
    Groups,

    Query,
    Reply,
    Index,
    /// How many sorts the reply's cursor has. They all tie.
    Sorts,
    /// Whether the cursor lies before every row, so that any seal may stay sealed.
    Empty,
    /// How many leaves a forged trie has.
    Leaves,
    /// Whether they are seals, and not rows.
    Sealed,
    /// Whether their greatest values are the one that sorts after all others.
    Top,
    LeafText,
    /// The length of the text in the first leaf alone, which is merged into every branch above it.
    FirstBound,
    /// A balanced trie, or a chain with the first leaf at its bottom, or one with that leaf at its top.
    Shape,
}

/// Each gene's name, and the most that it may be.
const GENES: [(&str, usize); 18] = [
    ("rows", 60_000),
    ("columns", 120),
    ("filled", 1),
    ("summarised", 1),
    ("text", 60_000),
    ("key", 400),
    ("groups", 60_000),
    ("query", QUERIES.len() - 1),
    ("reply", KINDS.len() - 1),
    ("index", 1),
    ("sorts", 500),
    ("empty", 1),
    ("leaves", 65_000),
    ("sealed", 1),
    ("top", 1),
    ("leaf_text", 60_000),
    ("first_bound", 4_000_000),
    ("shape", 2),
];

impl Gene {
    #[rustfmt::skip]
    pub const ALL: [Self; GENES.len()] = [
        Self::Rows, Self::Columns, Self::Filled, Self::Summarised, Self::Text, Self::Key, Self::Groups, Self::Query,
        Self::Reply, Self::Index, Self::Sorts, Self::Empty, Self::Leaves, Self::Sealed, Self::Top, Self::LeafText,
        Self::FirstBound, Self::Shape,
    ];
    /// Those that leave the table as it is.
    pub const OF_REPLY: &[Self] = Self::ALL.split_at(Self::Query as usize).1;
}

#[derive(Clone, Debug, Default)]
pub struct Case([usize; GENES.len()]);

impl Case {
    /// A gene that is not named is 0.
    pub fn parse(text: &str) -> Option<Self> {
        let mut case = Self::default();
        for setting in text.split(' ') {
            let (name, value) = setting.split_once('=')?;
            let gene = GENES.iter().position(|(known, _)| *known == name)?;
            case.0[gene] = value.parse::<usize>().ok()?.min(GENES[gene].1);
        }
        Some(case)
    }

    pub fn random(random: &mut StdRng) -> Self {
        Self(GENES.map(|(_, most)| any_up_to(most, random)))
    }

    pub fn mutated(&self, genes: &[Gene], random: &mut StdRng) -> Self {
        let mut case = self.clone();
        for _ in 0..random.random_range(1..=3) {
            let gene = genes[random.random_range(0..genes.len())] as usize;
            let most = GENES[gene].1;
            case.0[gene] = match random.random_range(0..4) {
                0 => (2 * case.0[gene] + 1).min(most),
                1 => case.0[gene] / 2,
                _ => any_up_to(most, random),
            };
        }
        case
    }
}

/// Choices are drawn evenly. For sizes, each order of magnitude is as likely as any other.
fn any_up_to(most: usize, random: &mut StdRng) -> usize {
    if most < 16 { random.random_range(0..=most) } else { most >> random.random_range(0..=most.ilog2() + 1) }
}

impl Index<Gene> for Case {
    type Output = usize;

    fn index(&self, gene: Gene) -> &usize {
        &self.0[gene as usize]
    }
}

impl fmt::Display for Case {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let set = GENES.iter().zip(self.0).filter(|(_, value)| *value > 0);
        f.write_str(&Vec::from_iter(set.map(|((name, _), value)| format!("{name}={value}"))).join(" "))
    }
}
