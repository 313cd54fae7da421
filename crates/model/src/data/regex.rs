//! A subset of PostgreSQL's regular expressions, matched by Thompson's construction in time linear in the text.
//!
//! What is taken, and what it matches, is part of the rules. No library serves here: `regex-lite` knows only ASCII, and `regex`
//! follows each new version of Unicode and folds case otherwise than PostgreSQL does. In [`Alphabet::Ascii`] this matches as
//! `regex-lite` does, which released versions used.

mod parse;
mod set;

use crate::data::unicode::Alphabet;
use set::{Letter, Set};
use std::{mem, ops::Range};

/// Matching takes at most about this many steps for each byte of the text.
pub const SIZE_MAX: usize = 1000;

/// A compiled pattern. Its groups capture nothing.
#[derive(Debug)]
pub struct Regex {
    /// A thread that runs past the last step has found a match.
    steps: Vec<Step>,
    sets: Vec<Set>,
    size: usize,
    ignores_case: bool,
    alphabet: Alphabet,
}

/// Distances are from the step itself, so that a piece of a program can be copied.
#[derive(Clone, Copy, Debug)]
enum Step {
    /// Takes one letter of the set with this number.
    Take(usize),
    Jump(isize),
    /// Goes on to the next step, and also jumps.
    Fork(isize),
    AtStart,
    AtEnd,
}

/// The size of the pattern with its repetitions written out. `None` if it is too large, or is not one that Troth takes.
pub fn size(pattern: &str, alphabet: Alphabet) -> Option<usize> {
    Regex::new(pattern, false, alphabet).map(|regex| regex.size)
}

/// Whether `text` has a match anywhere. `None` for a pattern that has no [`size`].
#[inline(never)]
pub fn matches(pattern: &str, ignores_case: bool, alphabet: Alphabet, text: &str) -> Option<bool> {
    Some(Regex::new(pattern, ignores_case, alphabet)?.search(text, 0, true).is_some())
}

impl Regex {
    /// `None` for a pattern that has no [`size`].
    pub fn new(pattern: &str, ignores_case: bool, alphabet: Alphabet) -> Option<Self> {
        parse::compile(pattern, ignores_case, alphabet)
    }

    /// The bytes of the longest of the matches that start first, at `from` or later.
    pub fn find(&self, text: &str, from: usize) -> Option<Range<usize>> {
        self.search(text, from, false)
    }

    fn search(&self, text: &str, from: usize, takes_any: bool) -> Option<Range<usize>> {
        // A thread is its next step, and where its match would start. Those that started first come first.
        let mut arrived = Vec::new();
        let mut waiting = Vec::new();
        let mut pending = Vec::new();
        let mut last_visits = vec![usize::MAX; self.steps.len() + 1];
        let mut found: Option<Range<usize>> = None;
        let mut at = from;
        loop {
            arrived.extend(found.is_none().then_some((0, at)));
            for (first, start) in arrived.drain(..) {
                pending.extend(found.as_ref().is_none_or(|found| start <= found.start).then_some(first));
                while let Some(step) = pending.pop() {
                    if mem::replace(&mut last_visits[step], at) == at {
                        continue;
                    }
                    match self.steps.get(step) {
                        None if takes_any => return Some(start..at),
                        None => found = Some(start..at),
                        Some(&Step::Take(set)) => waiting.push((&self.sets[set], step + 1, start)),
                        Some(&Step::Jump(by)) => pending.push(step.wrapping_add_signed(by)),
                        Some(&Step::Fork(by)) => pending.extend([step + 1, step.wrapping_add_signed(by)]),
                        Some(Step::AtStart) => pending.extend((at == 0).then_some(step + 1)),
                        Some(Step::AtEnd) => pending.extend((at == text.len()).then_some(step + 1)),
                    }
                }
            }
            let Some(next) = text[at..].chars().next().filter(|_| found.is_none() || !waiting.is_empty()) else {
                return found;
            };
            at += next.len_utf8();
            if !waiting.is_empty() {
                let letter = Letter::new(next, self.ignores_case, self.alphabet);
                arrived
                    .extend(waiting.drain(..).filter(|(set, ..)| set.has(&letter)).map(|(_, to, start)| (to, start)));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    #[test]
    fn only_what_postgresql_reads_alike_is_taken() {
        let address = r"^[a-z0-9._-]+@\w+(\.\w{2,})+$";
        assert_eq!(matches(address, true, Alphabet::Ascii, "Ana.B@Example.org"), Some(true));
        for pattern in
            ["[B-a]", "[0-z]", "[[:alpha:]]", "[a&&b]", r"\b", "(?i)a", "a*?", "a{256}", "(a{200}){200}", "(a"]
        {
            assert_eq!(size(pattern, Alphabet::Ascii), None, "{pattern}");
        }
    }

    #[test]
    fn a_range_may_end_in_a_character_that_unicode_has_yet_to_assign() {
        assert_eq!(matches("^[à-\u{e0080}]$", false, Alphabet::Ascii, "é"), Some(true));
    }

    /// A size sets the price of a CHECK. The digest is what the code of Troth 0.2.1 gives.
    #[test]
    fn patterns_are_taken_and_sized_as_under_the_released_rules() {
        let tokens = ["a", "é", "(", ")", "[", "^", "]", "-", r"\w", "|", "*", "{2}", "{1,3}", "{200,}"];
        let mut patterns = vec![String::new()];
        let mut digest = 0_u64;
        for _ in 0..5 {
            patterns = patterns.iter().flat_map(|start| tokens.map(|token| format!("{start}{token}"))).collect();
            for pattern in &patterns {
                digest =
                    digest.wrapping_mul(1_000_003).wrapping_add(size(pattern, Alphabet::Ascii).unwrap_or(0) as u64);
            }
        }
        assert_eq!(digest, 10_956_833_949_577_119_748);
    }

    /// Says whether the pattern is taken.
    fn compare_with_released_library(pattern: &str, texts: &[&str]) -> bool {
        let is_taken = size(pattern, Alphabet::Ascii).is_some();
        for ignores_case in [false, true].into_iter().filter(|_| is_taken) {
            let mut builder = regex_lite::RegexBuilder::new(pattern);
            builder.nest_limit(u32::MAX).dot_matches_new_line(true).case_insensitive(ignores_case);
            let library = builder.build().unwrap();
            for text in texts {
                let found = matches(pattern, ignores_case, Alphabet::Ascii, text);
                assert_eq!(found, Some(library.is_match(text)), "{pattern:?} {ignores_case} {text:?}");
            }
        }
        is_taken
    }

    #[test]
    fn every_short_pattern_matches_as_under_the_released_rules() {
        let texts = ["", "a", "A", "-", "aa", "&", ":", "^", "]", "é", "ba\n"];
        assert!(compare_with_released_library(&("(a|b".repeat(16) + &"){0}".repeat(16)), &texts));
        let mut patterns = vec![String::new()];
        for _ in 0..5 {
            let longer =
                |start: &String| Vec::from_iter(r"a(?:)[^-]\&*|$".chars().map(|letter| format!("{start}{letter}")));
            patterns = patterns.iter().flat_map(longer).collect();
            assert!(patterns.iter().filter(|pattern| compare_with_released_library(pattern, &texts)).count() > 0);
        }
        let all = Vec::from_iter(('\0'..='\u{2200}').map(String::from));
        for pattern in [r"\w", r"\W", r"\s", r"\S", r"\d", r"\D", r"[^\w\s]", "[^i-s]", "[A-Z]", "k", "É", "[à-ÿ]", "."]
        {
            assert!(compare_with_released_library(pattern, &Vec::from_iter(all.iter().map(String::as_str))));
        }
    }

    fn pattern() -> impl Strategy<Value = String> {
        let atom = r"[abAé. ]|\\[wWsSdD.]|\[\^?-?([abBé^]|a-b|A-Z|à-ÿ|\\[wsd\]-]){1,3}-?\]";
        let repeated = |atom: BoxedStrategy<String>| (atom, r"([*+?]|\{[0-2](,[23]?)?\})?").prop_map(|(a, b)| a + &b);
        prop_oneof![5 => repeated(atom.boxed()), 1 => "[$^|]"].prop_recursive(3, 16, 4, move |inner| {
            let row = prop::collection::vec(inner, 0..4).prop_map(|parts| parts.concat());
            prop_oneof![row.clone(), repeated(row.prop_map(|row| format!("({row})")).boxed())]
        })
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(3000))]
        #[test]
        fn random_patterns_match_as_under_the_released_rules(pattern in pattern(), texts in prop::array::uniform8("[abABéÉ1 .-]{0,5}")) {
            for pattern in [format!("^({pattern})$"), pattern] {
                compare_with_released_library(&pattern, &texts.each_ref().map(String::as_str));
            }
        }
    }
}
