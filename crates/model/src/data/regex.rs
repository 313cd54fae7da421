//! The regular expressions that PostgreSQL and `regex_lite` read alike.
//!
//! What is taken, and what it matches, is part of the rules. So nothing here may depend on a version of Unicode.

pub use regex_lite::Regex;

/// Matching takes at most about this many steps for each byte of the text.
pub const SIZE_MAX: usize = 1000;
const PATTERN_BYTES_MAX: usize = 1000;
const DEPTH_MAX: usize = 16;
/// PostgreSQL's limit on the numbers in `{m,n}`.
const REPEATS_MAX: usize = 255;
const ESCAPABLE: &str = r"\.+*?()|[]{}^$-/";

/// The size of the pattern with its repetitions written out. `None` if it is too large, or is not one that Troth takes.
pub fn size(pattern: &str) -> Option<usize> {
    let mut rest = Some(pattern).filter(|pattern| pattern.len() <= PATTERN_BYTES_MAX)?;
    alternatives(&mut rest, 0).filter(|_| rest.is_empty())
}

/// Whether `text` has a match anywhere. `None` for a pattern that has no [`size`].
#[inline(never)]
pub fn matches(pattern: &str, ignores_case: bool, text: &str) -> Option<bool> {
    Some(compile(pattern, ignores_case)?.is_match(text))
}

/// `None` for a pattern that has no [`size`]. Its groups capture nothing.
pub fn compile(pattern: &str, ignores_case: bool) -> Option<Regex> {
    size(pattern)?;
    let mut builder = regex_lite::RegexBuilder::new(&without_captures(pattern));
    // Troth's own limits decide, or a CHECK whose pattern the library refused would count as unknown, and so be met.
    builder.nest_limit(u32::MAX).size_limit(usize::MAX);
    builder.dot_matches_new_line(true).case_insensitive(ignores_case).build().ok()
}

/// The library clears room for every capture in every state, which would make the cost quadratic in the pattern's size.
fn without_captures(mut rest: &str) -> String {
    let (mut plain, mut is_in_class) = (String::new(), false);
    while let Some(letter) = next(&mut rest) {
        plain.push(letter);
        match letter {
            '\\' => plain.extend(next(&mut rest)),
            '[' | ']' => is_in_class = letter == '[',
            '(' if !is_in_class && !rest.starts_with('?') => plain.push_str("?:"),
            _ => {}
        }
    }
    plain
}

fn alternatives(rest: &mut &str, depth: usize) -> Option<usize> {
    let mut size = 1;
    while !rest.is_empty() && !rest.starts_with(')') {
        size += match next(rest)? {
            '|' | '^' | '$' => 1,
            '*' | '+' | '?' | '{' | '}' | ']' => return None,
            first => atom(first, rest, depth)? * repetitions(rest)?,
        };
        if size > SIZE_MAX {
            return None;
        }
    }
    Some(size)
}

fn atom(first: char, rest: &mut &str, depth: usize) -> Option<usize> {
    match first {
        '(' if depth < DEPTH_MAX => {
            skip(rest, "?:");
            alternatives(rest, depth + 1).filter(|_| skip(rest, ")")).map(|size| size + 2)
        }
        '(' => None,
        '[' => class(rest),
        '\\' => next(rest).filter(|&letter| ESCAPABLE.contains(letter) || "dswDSW".contains(letter)).and(Some(2)),
        _ => Some(1),
    }
}

/// What follows a `[`. The two engines differ on nested brackets, `&&`, `~~`, `--` and ranges whose ends are not
/// both digits, both letters of one case, or both outside ASCII.
fn class(rest: &mut &str) -> Option<usize> {
    skip(rest, "^");
    let mut items = 0;
    loop {
        match next(rest)? {
            ']' => return (items > 0).then_some(1 + items / 2),
            '\\' => drop(next(rest).filter(|&letter| ESCAPABLE.contains(letter) || "dsw".contains(letter))?),
            '-' if items == 0 && !rest.starts_with('-') || items > 0 && rest.starts_with(']') => {}
            '[' | '-' => return None,
            ':' | '.' | '=' if items == 0 && rest.starts_with(|letter: char| letter.is_ascii_alphabetic()) => {
                return None;
            }
            doubled @ ('&' | '~') if rest.starts_with(doubled) => return None,
            first if may_end_range(first) && !rest.starts_with("-]") && skip(rest, "-") => {
                let family = |end: char| (end.is_ascii(), end.is_ascii_uppercase(), end.is_ascii_lowercase());
                next(rest).filter(|&last| may_end_range(last) && first <= last && family(first) == family(last))?;
            }
            _ => {}
        }
        items += 1;
    }
}

fn may_end_range(letter: char) -> bool {
    letter.is_ascii_alphanumeric() || !letter.is_ascii()
}

/// How many copies of an atom the quantifier after it takes, if there is one.
fn repetitions(rest: &mut &str) -> Option<usize> {
    if !skip(rest, "{") {
        return Some(if ["*", "+", "?"].iter().any(|sign| skip(rest, sign)) { 2 } else { 1 });
    }
    let bounds;
    (bounds, *rest) = rest.split_once('}')?;
    let number = |text: &str| text.parse::<usize>().ok().filter(|n| *n <= REPEATS_MAX && !text.starts_with('+'));
    let (least, most) = bounds.split_once(',').unwrap_or((bounds, ""));
    let least = number(least)?;
    if most.is_empty() {
        Some(least + 1)
    } else {
        number(most).filter(|most| *most >= least).map(|most| 2 * most - least + 1)
    }
}

fn next(rest: &mut &str) -> Option<char> {
    rest.chars().next().inspect(|letter| *rest = &rest[letter.len_utf8()..])
}

fn skip(rest: &mut &str, prefix: &str) -> bool {
    rest.strip_prefix(prefix).inspect(|after| *rest = after).is_some()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_both_engines_read_alike_is_taken() {
        assert_eq!(matches(r"^[a-z0-9._-]+@\w+(\.\w{2,})+$", true, "Ana.B@Example.org"), Some(true));
        for pattern in
            ["[B-a]", "[0-z]", "[[:alpha:]]", "[a&&b]", r"\b", "(?i)a", "a*?", "a{256}", "(a{200}){200}", "(a"]
        {
            assert_eq!(size(pattern), None, "{pattern}");
        }
    }

    #[test]
    fn every_pattern_that_is_taken_can_be_matched() {
        let deepest = "(a|b".repeat(DEPTH_MAX) + &"){0}".repeat(DEPTH_MAX);
        assert_eq!(matches(&deepest, false, "c"), Some(true));
        let mut patterns = vec![String::new()];
        for _ in 0..5 {
            let longer =
                |start: &String| Vec::from_iter(r"a(?:)[^-]\&*|".chars().map(|letter| format!("{start}{letter}")));
            patterns = patterns.iter().flat_map(longer).collect();
            for pattern in patterns.iter().filter(|pattern| size(pattern).is_some()) {
                assert!(matches(pattern, true, "a").is_some(), "{pattern}");
            }
        }
    }

    #[test]
    fn groups_capture_nothing() {
        assert_eq!(without_captures(r"(a(?:b))\([(\](](c)"), r"(?:a(?:b))\([(\](](?:c)");
    }

    #[test]
    fn a_range_may_end_in_a_character_that_unicode_has_yet_to_assign() {
        assert_eq!(matches("^[à-\u{e0080}]$", false, "é"), Some(true));
    }
}
