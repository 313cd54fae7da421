//! The case and the classes of letters, as PostgreSQL has them in the locales `C` and `C.utf8`.
//!
//! Validators and clients must agree on every letter for ever, so the tables are fixed at Unicode 14.0. Those of the standard
//! library change with the compiler, and must not be used for SQL. As in PostgreSQL, one letter maps to one letter whatever
//! its neighbours are, so `ß` has no capital.

mod tables;

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;
use tables::Run;

/// Which letters have a case, and belong to classes such as `\w`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Alphabet {
    /// The locale `C`. What was declared under rules 1 to 3, or saved by planners 1 to 4, goes by it.
    Ascii,
    /// The locale `C.utf8`.
    Unicode,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Case {
    Lower,
    Upper,
}

/// One of the classes that depend on the alphabet. Digits of other scripts than ASCII count as `Alpha`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    Alpha,
    Lower,
    Upper,
    Space,
}

/// SQL's `lower` or `upper`. In Unicode they differ on which texts are alike: `σ` and `ς` have only their capital in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Folding(pub Case, pub Alphabet);

/// No letter has more than four spellings.
pub type Spellings = SmallVec<[char; 4]>;

impl Alphabet {
    pub fn has(self, class: Class, letter: char) -> bool {
        let (is_in_ascii, runs) = match class {
            Class::Alpha => (letter.is_ascii_alphabetic(), tables::ALPHA),
            Class::Lower => (letter.is_ascii_lowercase(), tables::LOWER),
            Class::Upper => (letter.is_ascii_uppercase(), tables::UPPER),
            Class::Space => (matches!(letter, '\t'..='\r' | ' '), tables::SPACE),
        };
        if self == Self::Ascii || letter.is_ascii() { is_in_ascii } else { find(runs, |run| *run, letter).is_some() }
    }

    /// SQL's `initcap`.
    pub fn capitalize(self, text: &str) -> String {
        let mut case = Case::Upper;
        let next = |letter| {
            let letter = Folding(case, self).letter(letter);
            case = if letter.is_ascii_digit() || self.has(Class::Alpha, letter) { Case::Lower } else { Case::Upper };
            letter
        };
        text.chars().map(next).collect()
    }
}

impl Folding {
    pub fn letter(self, letter: char) -> char {
        let shifts = match self {
            Self(Case::Lower, alphabet) if alphabet == Alphabet::Ascii || letter.is_ascii() => {
                return letter.to_ascii_lowercase();
            }
            Self(Case::Upper, alphabet) if alphabet == Alphabet::Ascii || letter.is_ascii() => {
                return letter.to_ascii_uppercase();
            }
            Self(Case::Lower, _) => tables::TO_LOWER,
            Self(Case::Upper, _) => tables::TO_UPPER,
        };
        let shift = find(shifts, |(run, _)| *run, letter).map_or(0, |(_, shift)| *shift);
        char::from_u32(u32::from(letter).wrapping_add_signed(shift)).unwrap_or(letter)
    }

    /// The result has as many letters, but may have more or fewer bytes.
    pub fn text(self, text: &str) -> String {
        match self {
            Self(_, Alphabet::Unicode) if !text.is_ascii() => text.chars().map(|letter| self.letter(letter)).collect(),
            Self(Case::Lower, _) => text.to_ascii_lowercase(),
            Self(Case::Upper, _) => text.to_ascii_uppercase(),
        }
    }

    /// The letters that fold to `folded`, in rising order.
    pub fn sources(self, folded: char) -> Spellings {
        let Self(case, alphabet) = self;
        let other = Self(if case == Case::Lower { Case::Upper } else { Case::Lower }, alphabet).letter(folded);
        let first = tables::ONE_WAY.partition_point(|(to, _)| *to < u32::from(folded));
        let one_way = tables::ONE_WAY[first..].iter().take_while(|(to, _)| *to == u32::from(folded));
        let mut sources = Spellings::new();
        for source in [folded, other].into_iter().chain(one_way.filter_map(|(_, source)| char::from_u32(*source))) {
            if let Err(place) = sources.binary_search(&source)
                && self.letter(source) == folded
            {
                sources.insert(place, source);
            }
        }
        sources
    }

    /// The letters that fold as `letter` does, which is one of them, in rising order.
    pub fn spellings(self, letter: char) -> Spellings {
        self.sources(self.letter(letter))
    }

    /// The first and the last, in the order of bytes, of the texts that fold as `text` does.
    pub fn extreme_spellings(self, text: &str) -> [String; 2] {
        if self.1 == Alphabet::Ascii {
            return [text.to_ascii_uppercase(), text.to_ascii_lowercase()];
        }
        let mut extremes = [String::new(), String::new()];
        for spellings in text.chars().map(|letter| self.spellings(letter)) {
            extremes[0].extend(spellings.first());
            extremes[1].extend(spellings.last());
        }
        extremes
    }
}

fn find<T>(table: &[T], run_of: impl Fn(&T) -> Run, letter: char) -> Option<&T> {
    let point = u32::from(letter);
    let entry = table.get(table.partition_point(|entry| run_of(entry).1 < point))?;
    let (first, _, step) = run_of(entry);
    (point.checked_sub(first)? % step == 0).then_some(entry)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeMap;

    #[test]
    fn the_sources_of_a_letter_are_just_those_that_fold_to_it() {
        for alphabet in [Alphabet::Ascii, Alphabet::Unicode] {
            for folding in [Case::Lower, Case::Upper].map(|case| Folding(case, alphabet)) {
                let mut sources = BTreeMap::<_, Vec<_>>::new();
                ('\0'..'\u{20000}').for_each(|letter| sources.entry(folding.letter(letter)).or_default().push(letter));
                for letter in '\0'..'\u{20000}' {
                    let found = folding.sources(letter);
                    assert_eq!(found[..], sources.remove(&letter).unwrap_or_default(), "{folding:?} {letter:?}");
                    assert!(!found.spilled() && (found.is_empty() || found.contains(&letter)), "{letter:?}");
                }
            }
        }
    }

    #[test]
    fn the_tables_are_those_of_the_rules() {
        use tables::*;
        let all = format!("{TO_LOWER:?}{TO_UPPER:?}{ONE_WAY:?}{ALPHA:?}{LOWER:?}{UPPER:?}{SPACE:?}");
        assert_eq!(&blake3::hash(all.as_bytes()).to_hex()[..16], "4213a5d389a5d900", "other tables need new rules");
    }
}
