//! A unique index on `lower(column)`.
//!
//! The index is in the order of the column itself. Its summaries still rule out every subtree between whose bounds no
//! spelling of the text lies, so a search follows only the prefixes that some row spells in some way.

use super::{Failure, tables::Tables};
use crate::choose::Sought;
use std::iter;
use troth_model::{Cell, ColumnId, Comparison, Condition, Era, Match, Summary, TableId, Value, row};

/// A summary keeps more of a text than this, so cutting all sides here keeps their order whether or not it has cut them.
const BYTES_COMPARED: usize = 63;

/// Whether another row agrees with `row`, which is in the table, in all `columns`. Case is ignored in the `folded` ones.
pub fn has_twin(
    tables: &mut Tables,
    id: TableId,
    columns: &[ColumnId],
    folded: &[ColumnId],
    row: &[Cell],
) -> Result<bool, Failure> {
    let text = |column| row::cell(row, column).bytes().unwrap_or_default().to_ascii_lowercase();
    let texts = Vec::from_iter(folded.iter().map(|&column| (column, text(column))));
    let exact = columns.iter().filter(|column| !folded.contains(column));
    let mut parts = Vec::from_iter(exact.map(|&column| Condition::equal(column, row::cell(row, column).to_value())));
    // These bounds hold every spelling, and lead to the index.
    for (column, text) in &texts {
        parts.push(Condition::Compare(*column, Comparison::GreaterOrEqual, Value::Bytes(text.to_ascii_uppercase())));
        parts.push(Condition::Compare(*column, Comparison::LessOrEqual, Value::Bytes(text.clone())));
    }
    let condition = Condition::And(parts);
    let may_hold = |summary: &mut Summary| {
        let is_within = |(column, text): &(ColumnId, Vec<u8>)| {
            let bounds = summary.bounds(*column).and_then(|bounds| bounds.least.bytes().zip(bounds.greatest.bytes()));
            bounds.is_none_or(|(least, greatest)| has_spelling_between(text, least, greatest))
        };
        texts.iter().all(is_within) && condition.judge(summary) != Match::None
    };
    let agrees = |other: &[Cell]| {
        let is_same = |(column, own): &(_, Vec<u8>)| {
            own.eq_ignore_ascii_case(row::cell(other, *column).bytes().unwrap_or_default())
        };
        condition.selects(other) && texts.iter().all(is_same)
    };
    Ok(tables.search(id, Era::Live, Sought::Rows(&condition))?.count_up_to(2, may_hold, agrees)? > 1)
}

/// `text` is in lower case. The rules charge only for two comparisons, so this must take about as little time as those.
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
