//! The order of an index, as bytes. Only servers use keys: a client knows hashes and summaries.
//!
//! No key is a prefix of another, and every key ends in the primary key, so no two rows share one.

use crate::{Cell, ColumnId, Era, Period, Table, Type, row};
use borsh::{BorshDeserialize, BorshSerialize};

/// A path in a trie is no longer than its key's bits, so this bounds how deep a writer can make one.
pub const KEY_BYTES_MAX: usize = 512;

/// How much of a text orders an index and bounds a summary, outside the primary key.
pub(crate) const TEXT_BYTES_KEPT: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum KeyPart {
    One(Term),
    /// Two numbers, a bit of each in turn. This makes the trie a quadtree, which serves a range on both.
    Interleave(Term, Term),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Term {
    Column(ColumnId),
    /// Which period a time falls in.
    Period(Period, ColumnId),
    /// A number on a logarithmic scale.
    Magnitude(ColumnId),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Key {
    parts: Vec<KeyPart>,
    primary_key: Vec<ColumnId>,
    width: usize,
    /// The key's columns of times with decimal places, each with how many of its units make a second.
    units_per_second: Vec<(ColumnId, i64)>,
}

impl KeyPart {
    /// Each part takes at least nine of a key's bytes, and there must be room for text and the primary key.
    pub const PER_KEY_MAX: usize = 16;

    pub fn terms(self) -> impl Iterator<Item = Term> {
        match self {
            Self::One(term) => [Some(term), None],
            Self::Interleave(first, second) => [Some(first), Some(second)],
        }
        .into_iter()
        .flatten()
    }
}

impl Term {
    pub fn column(self) -> ColumnId {
        let (Self::Column(column) | Self::Period(_, column) | Self::Magnitude(column)) = self;
        column
    }
}

impl Key {
    pub fn new(table: &Table, parts: Vec<KeyPart>) -> Self {
        let mut key = Self { parts, primary_key: table.primary_key.clone(), width: 0, units_per_second: Vec::new() };
        key.width = key.columns().map(ColumnId::index).fold(ColumnId::SINCE.index(), usize::max) + 1;
        let units = |column: ColumnId| match table.columns.get(column.index())?.kind {
            Type::PreciseTime { precision, .. } => Some((column, 10i64.pow(precision.into()))),
            _ => None,
        };
        key.units_per_second = key.columns().filter_map(units).collect();
        key
    }

    /// A row's key depends only on this many of its first columns.
    #[inline]
    pub fn width(&self) -> usize {
        self.width
    }

    /// The declared parts, then the primary key.
    pub fn parts(&self) -> impl Iterator<Item = KeyPart> {
        self.parts.iter().copied().chain(self.primary_key.iter().map(|&column| KeyPart::One(Term::Column(column))))
    }

    /// The columns that the key mentions, in its order. Some may come twice.
    pub fn columns(&self) -> impl Iterator<Item = ColumnId> {
        self.parts().flat_map(KeyPart::terms).map(Term::column)
    }

    pub fn of(&self, row: &[Cell], era: Era) -> Vec<u8> {
        let mut key = Vec::with_capacity(64);
        self.write(row, era, &mut key);
        key
    }

    /// Appends the row's key.
    pub fn write(&self, row: &[Cell], era: Era, key: &mut Vec<u8>) {
        for (n, part) in self.parts.iter().enumerate() {
            match *part {
                KeyPart::One(Term::Column(column)) => put_nullable(key, row.get(column.index()).unwrap_or(&Cell::Null)),
                KeyPart::One(term) => put_nullable(key, &self.coarse(term, row)),
                KeyPart::Interleave(first, second) => {
                    let [first, second] = [first, second].map(|term| spread(self.axis(term, &self.parts[..n], row)));
                    key.extend((first << 1 | second).to_be_bytes());
                }
            }
        }
        let version = (era == Era::History).then_some(&ColumnId::SINCE);
        for &column in self.primary_key.iter().chain(version) {
            put(key, row.get(column.index()).unwrap_or(&Cell::Null), usize::MAX);
        }
    }

    /// The value of a term, with times cut to whole seconds. Periods and quadtrees are made for those.
    #[inline(always)]
    fn coarse<'a>(&self, term: Term, row: &[Cell<'a>]) -> Cell<'a> {
        let cell = row::cell(row, term.column());
        let Cell::Int(n) = cell else { return cell };
        let units = self.units_per_second.iter().find(|(column, _)| *column == term.column());
        let n = units.map_or(n, |(_, units)| n.div_euclid(*units));
        Cell::Int(match term {
            Term::Column(_) => n,
            Term::Period(period, _) => period.number(n),
            Term::Magnitude(_) => magnitude(n),
        })
    }

    /// One axis of a quadtree. A time counts from the start of the period that the key has already fixed. Otherwise
    /// whichever power of two falls inside a month would split it before any amount did.
    fn axis(&self, term: Term, earlier: &[KeyPart], row: &[Cell]) -> u64 {
        let Cell::Int(n) = self.coarse(term, row) else { return u64::MAX };
        let start = earlier.iter().rev().find_map(|part| match *part {
            KeyPart::One(Term::Period(period, column)) if term == Term::Column(column) => Some(period.start(n)),
            _ => None,
        });
        unsigned(n.saturating_sub(start.unwrap_or(0)))
    }
}

#[inline(always)]
fn put_nullable(key: &mut Vec<u8>, cell: &Cell) {
    key.push(matches!(cell, Cell::Null).into());
    put(key, cell, TEXT_BYTES_KEPT);
}

#[inline(always)]
fn put(key: &mut Vec<u8>, cell: &Cell, bytes_kept: usize) {
    match *cell {
        Cell::Null => {}
        Cell::Int(n) => key.extend_from_slice(&unsigned(n).to_be_bytes()),
        Cell::Bytes(bytes) => put_escaped(key, &bytes[..bytes.len().min(bytes_kept)]),
    }
}

fn put_escaped(key: &mut Vec<u8>, bytes: &[u8]) {
    // Nearly all bytes have no zero, and searching for one takes them a word at a time.
    if bytes.contains(&0) {
        for piece in bytes.split_inclusive(|&byte| byte == 0) {
            key.extend_from_slice(piece);
            key.extend(piece.ends_with(&[0]).then_some(0xff));
        }
    } else {
        key.extend_from_slice(bytes);
    }
    key.extend([0, 0]);
}

fn unsigned(n: i64) -> u64 {
    n as u64 ^ 1 << 63
}

/// Puts a zero above each bit.
fn spread(bits: u64) -> u128 {
    [32, 16, 8, 4, 2, 1]
        .into_iter()
        .fold(bits.into(), |x: u128, shift| (x | x << shift) & (u128::MAX / ((1 << shift) + 1)))
}

/// One band is as wide as 12 days of seconds, the balance that measured best against a time.
const BAND_BITS: u32 = 20;

/// A scale that keeps order. Its bands end at 2, 5, 10, 20, 50..., where people put their thresholds,
/// so that "over 1,000" falls on the edge of a subtree.
fn magnitude(n: i64) -> i64 {
    let below = n.unsigned_abs().saturating_sub(1);
    let Some(digits) = below.checked_ilog10() else { return -1 };
    let unit = 10u64.pow(digits);
    let (step, start, width) = match below / unit {
        1 => (0, 1, 1),
        2..5 => (1, 2, 3),
        _ => (2, 5, 5),
    };
    let within = (u128::from(below - start * unit) << BAND_BITS) / (width * u128::from(unit));
    let scaled = i64::from(3 * digits + step) << BAND_BITS | within as i64;
    if n > 0 { scaled } else { -2 - scaled }
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn magnitude_keeps_order(a: i64, b: i64, shift in 0..64) {
            let (a, b) = (a.min(b) >> shift, a.max(b) >> shift);
            assert!(magnitude(a) <= magnitude(b));
        }
    }

    #[test]
    fn a_round_threshold_ends_a_band() {
        assert_eq!(magnitude(100_000) >> BAND_BITS, 14);
        assert_eq!(magnitude(100_001), 15 << BAND_BITS);
        assert!(magnitude(i64::MIN) < magnitude(0) && magnitude(0) < magnitude(i64::MAX));
    }

    #[test]
    fn spreading_leaves_every_other_bit_free() {
        assert_eq!(spread(0b1011), 0b100_0101);
        assert_eq!(spread(u64::MAX), u128::MAX / 3);
    }
}
