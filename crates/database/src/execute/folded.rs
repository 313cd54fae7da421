//! A unique index on `lower(column)`.
//!
//! The index is in the order of the column itself. Its summaries still rule out every subtree between whose bounds no
//! spelling of the text lies, so a search follows only the prefixes that some row spells in some way.

use super::{Failure, tables::Tables};
use crate::{choose::Sought, price::Price};
use std::{cmp::Ordering, iter};
use troth_model::{
    Alphabet, Cell, ColumnId, Comparison, Condition, Era, Folding, Match, Spellings, Summary, TableId, Value, row,
};

/// A summary keeps more of a text than this, so cutting all sides here keeps their order whether or not it has cut them.
const BYTES_COMPARED: usize = 63;

/// What a row holds in a column whose case is ignored.
struct Folded {
    column: ColumnId,
    folding: Folding,
    text: String,
    /// In Unicode, the spellings of each of the first letters.
    letters: Vec<Spellings>,
}

/// Whether another row agrees with `row`, which is in the table, in all `columns`. Some are compared by their `foldings`.
pub fn has_twin(
    tables: &mut Tables,
    id: TableId,
    columns: &[ColumnId],
    foldings: &[(ColumnId, Folding)],
    row: &[Cell],
) -> Result<bool, Failure> {
    let texts = Vec::from_iter(foldings.iter().map(|&(column, folding)| Folded::new(column, folding, row)));
    let exact = columns.iter().filter(|&&column| texts.iter().all(|folded| folded.column != column));
    let mut parts = Vec::from_iter(exact.map(|&column| Condition::equal(column, row::cell(row, column).to_value())));
    // These bounds hold every spelling, and lead to the index.
    for folded in &texts {
        let [least, greatest] = folded.folding.extreme_spellings(&folded.text).map(|text| Value::Bytes(text.into()));
        parts.push(Condition::Compare(folded.column, Comparison::GreaterOrEqual, least));
        parts.push(Condition::Compare(folded.column, Comparison::LessOrEqual, greatest));
    }
    let condition = Condition::And(parts);
    let may_hold = |summary: &mut Summary| {
        texts.iter().all(|folded| folded.may_be_in(summary)) && condition.judge(summary) != Match::None
    };
    let agrees = |other: &[Cell]| condition.selects(other) && texts.iter().all(|folded| folded.is_in(other));
    let mut search = tables.search(id, Era::Live, Sought::Rows(&condition))?;
    for folded in texts.iter().filter(|folded| folded.folding.1 == Alphabet::Unicode) {
        search.price = search.price + Price::of_spellings(folded.letters.len());
    }
    Ok(search.count_up_to(2, may_hold, agrees)? > 1)
}

impl Folded {
    fn new(column: ColumnId, folding: Folding, row: &[Cell]) -> Self {
        let text = folding.text(text_in(row, column));
        let count = if folding.1 == Alphabet::Unicode { BYTES_COMPARED } else { 0 };
        let letters = text.chars().take(count).map(|letter| folding.spellings(letter)).collect();
        Self { column, folding, text, letters }
    }

    fn may_be_in(&self, summary: &Summary) -> bool {
        let bounds = summary.bounds(self.column).and_then(|bounds| bounds.least.bytes().zip(bounds.greatest.bytes()));
        bounds.is_none_or(|(least, greatest)| match self.folding.1 {
            Alphabet::Ascii => has_spelling_between(self.text.as_bytes(), least, greatest),
            Alphabet::Unicode => can_spell_between(&self.letters, 0, Some(least), Some(greatest)),
        })
    }

    fn is_in(&self, row: &[Cell]) -> bool {
        match self.folding.1 {
            Alphabet::Ascii => {
                self.text.as_bytes().eq_ignore_ascii_case(row::cell(row, self.column).bytes().unwrap_or_default())
            }
            Alphabet::Unicode => {
                text_in(row, self.column).chars().map(|letter| self.folding.letter(letter)).eq(self.text.chars())
            }
        }
    }
}

/// Only a column of text is folded, and only UTF-8 gets into one.
fn text_in<'a>(row: &[Cell<'a>], column: ColumnId) -> &'a str {
    row::cell(row, column).bytes().and_then(|bytes| str::from_utf8(bytes).ok()).unwrap_or_default()
}

/// Whether some spelling of the `letters` may lie between the bounds, after `at` bytes that have been spelt. A bound is `None`
/// once those bytes have parted from it. One spelling of a letter at most agrees with a bound, so this follows two paths.
fn can_spell_between(letters: &[Spellings], at: usize, least: Option<&[u8]>, greatest: Option<&[u8]>) -> bool {
    // A summary may have cut a bound within the next letter, which has up to four bytes.
    if at + 4 > BYTES_COMPARED || (least, greatest) == (None, None) {
        return true;
    }
    let Some((spellings, rest)) = letters.split_first() else { return least.is_none_or(|least| least.len() == at) };
    spellings.iter().any(|letter| {
        let mut buffer = [0; 4];
        let bytes = letter.encode_utf8(&mut buffer).as_bytes();
        let order = |bound: &[u8]| bytes.cmp(&bound[at..bound.len().min(at + bytes.len())]);
        let [to_least, to_greatest] = [least, greatest].map(|bound| bound.map(order));
        let least = least.filter(|_| to_least == Some(Ordering::Equal));
        let greatest = greatest.filter(|_| to_greatest == Some(Ordering::Equal));
        to_least != Some(Ordering::Less)
            && to_greatest != Some(Ordering::Greater)
            && can_spell_between(rest, at + bytes.len(), least, greatest)
    })
}

/// The same in ASCII. `text` is in lower case. The rules charge only for two comparisons, so this must take about as little time as those.
fn has_spelling_between(text: &[u8], least: &[u8], greatest: &[u8]) -> bool {
    let [text, least, greatest] = [text, least, greatest].map(|bytes| &bytes[..bytes.len().min(BYTES_COMPARED)]);
    // Whatever lies between the bounds starts as they both do.
    let shared = common_prefix_len(least, greatest).min(text.len());
    if !least[..shared].eq_ignore_ascii_case(&text[..shared]) {
        return false;
    }
    let Some((&letter, last)) = text[shared..].split_first() else { return least.len() == shared };
    let first = &mut [0; BYTES_COMPARED][..last.len()];
    first.copy_from_slice(last);
    first.make_ascii_uppercase();
    // The next byte parts from one bound at least, so the rest can be spelt to suit the other.
    [letter.to_ascii_uppercase(), letter].iter().any(|byte| {
        least[shared..].split_first() <= Some((byte, last)) && Some((byte, &*first)) <= greatest[shared..].split_first()
    })
}

fn common_prefix_len(one: &[u8], other: &[u8]) -> usize {
    let words = iter::zip(one.as_chunks::<8>().0, other.as_chunks::<8>().0).take_while(|(a, b)| a == b).count();
    8 * words + iter::zip(&one[8 * words..], &other[8 * words..]).take_while(|(a, b)| a == b).count()
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::{hint::black_box, time::Instant};
    use troth_model::Case;

    #[test]
    fn bounds_are_ruled_out_just_if_no_spelling_lies_between_them() {
        let mut all = vec![Vec::new()];
        for shorter in 0..31 {
            all.extend(b"AB_ab".map(|byte| [&all[shorter][..], &[byte]].concat()));
        }
        for text in all.iter().filter(|text| **text == text.to_ascii_lowercase()) {
            let spellings = Vec::from_iter(all.iter().filter(|other| other.eq_ignore_ascii_case(text)));
            for (least, greatest) in all.iter().flat_map(|least| all.iter().map(move |greatest| (least, greatest))) {
                let expected = spellings.iter().any(|spelling| (least..=greatest).contains(spelling));
                assert_eq!(has_spelling_between(text, least, greatest), expected, "{text:?} {least:?} {greatest:?}");
                let [least, greatest] = [least, greatest].map(|bound| [b"One Shared Head", &bound[..]].concat());
                assert_eq!(
                    has_spelling_between(&[b"one shared head", &text[..]].concat(), &least, &greatest),
                    expected
                );
                assert!(!has_spelling_between(&[b"one shaved head", &text[..]].concat(), &least, &greatest));
            }
        }
    }

    #[test]
    fn in_unicode_too_bounds_are_ruled_out_just_if_no_spelling_lies_between_them() {
        let mut all = vec![String::new()];
        for shorter in 0..8 {
            all.extend(['I', 'i', 'İ', 'ı', 'k', '\u{212a}', 'Ĳ'].map(|letter| format!("{}{letter}", all[shorter])));
        }
        for folding in [Case::Lower, Case::Upper].map(|case| Folding(case, Alphabet::Unicode)) {
            for text in &all {
                let letters = Vec::from_iter(text.chars().map(|letter| folding.spellings(letter)));
                let longer = |starts: Vec<String>, next: &Spellings| {
                    starts.iter().flat_map(|start| next.iter().map(move |letter| format!("{start}{letter}"))).collect()
                };
                let spellings = letters.iter().fold(vec![String::new()], longer);
                for (least, greatest) in all.iter().flat_map(|least| all.iter().map(move |greatest| (least, greatest)))
                {
                    let expected = spellings.iter().any(|spelling| (least..=greatest).contains(&spelling));
                    let found = can_spell_between(&letters, 0, Some(least.as_bytes()), Some(greatest.as_bytes()));
                    assert_eq!(found, expected, "{folding:?} {text} {least} {greatest}");
                }
            }
        }
    }

    /// It compares the best of many short runs, so neither the machine's speed nor its load matters.
    #[test]
    fn a_long_word_takes_hardly_longer_than_a_short_one_since_both_are_charged_alike() {
        let least_time = |bytes: usize, shared: usize| {
            let bound = |rest: &[u8]| [&b"aA".repeat(32)[..shared], &rest.repeat(bytes - shared)].concat();
            let (text, least, greatest) = (b"a".repeat(bytes), bound(b"A"), bound(b"a"));
            let run = |_| {
                let began = Instant::now();
                (0..50).for_each(|_| assert!(has_spelling_between(black_box(&text), black_box(&least), &greatest)));
                began.elapsed()
            };
            (0..2000).map(run).min().unwrap()
        };
        for shared in [0, 32, 60] {
            let ratio = least_time(BYTES_COMPARED, shared).div_duration_f64(least_time(2, 1));
            assert!(ratio < 8.0, "it takes {ratio} times as long if the bounds share {shared} bytes");
        }
    }
}
