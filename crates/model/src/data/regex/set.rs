//! The sets of letters that a pattern names, such as `a`, `.`, `\w` and `[^a-z]`.

use crate::data::unicode::{Alphabet, Case, Class, Folding};
use smallvec::SmallVec;
use std::ops::RangeInclusive;

#[derive(Debug, Default)]
pub struct Set {
    pub is_negated: bool,
    /// These are matched as they are.
    pub exact: SmallVec<[RangeInclusive<char>; 2]>,
    /// If case is ignored, these also match the lower and the upper case of each of their letters.
    pub ranges: Vec<RangeInclusive<char>>,
    /// A bit for each [`Class`].
    classes: u8,
}

/// A letter of the text, with what every set needs to know of it.
pub struct Letter {
    itself: char,
    /// The other letters whose lower or upper case it is, if case is ignored.
    sources: SmallVec<[char; 4]>,
    classes: u8,
}

impl Set {
    pub fn add_class(&mut self, class: Class) {
        self.classes |= 1 << class as u8;
    }

    pub fn has(&self, Letter { itself, sources, classes }: &Letter) -> bool {
        let is_within = |range: &RangeInclusive<char>| {
            range.contains(itself) || sources.iter().any(|source| range.contains(source))
        };
        let is_listed = self.classes & classes != 0
            || self.exact.iter().any(|range| range.contains(itself))
            || self.ranges.iter().any(is_within);
        is_listed != self.is_negated
    }
}

impl Letter {
    pub fn new(itself: char, ignores_case: bool, alphabet: Alphabet) -> Self {
        let mut letter = Self { itself, sources: SmallVec::new(), classes: 0 };
        for class in [Class::Alpha, Class::Lower, Class::Upper, Class::Space] {
            letter.classes |= u8::from(alphabet.has(class, itself)) << class as u8;
        }
        for case in [Case::Lower, Case::Upper].into_iter().filter(|_| ignores_case) {
            letter
                .sources
                .extend(Folding(case, alphabet).sources(itself).into_iter().filter(|source| *source != itself));
        }
        letter
    }
}
