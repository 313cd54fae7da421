//! A unique index on `lower(column)`.
//!
//! The index is in the order of the column itself. Its summaries still rule out every subtree between whose bounds no
//! spelling of the text lies, so a search follows only the prefixes that some row spells in some way.

use super::{Failure, tables::Tables};
use crate::choose::Sought;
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
    let text = |row: &[Cell], column| row::cell(row, column).bytes().unwrap_or_default().to_ascii_lowercase();
    let texts = Vec::from_iter(folded.iter().map(|&column| (column, text(row, column))));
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
    let agrees =
        |other: &[Cell]| condition.selects(other) && texts.iter().all(|(column, own)| *own == text(other, *column));
    Ok(tables.search(id, Era::Live, Sought::Rows(&condition))?.count_up_to(2, may_hold, agrees)? > 1)
}

fn has_spelling_between(text: &[u8], least: &[u8], greatest: &[u8]) -> bool {
    let [text, least, greatest] = [text, least, greatest].map(|bytes| &bytes[..bytes.len().min(BYTES_COMPARED)]);
    // `at_least` and `at_most` say whether the spelling so far is a prefix of that bound.
    fn search(text: &[u8], at_least: Option<&[u8]>, at_most: Option<&[u8]>) -> bool {
        let Some((letter, rest)) = text.split_first() else { return at_least.is_none_or(<[u8]>::is_empty) };
        let (low, high) = (at_least.and_then(<[u8]>::first), at_most.map(<[u8]>::first));
        let capital = letter.to_ascii_uppercase();
        let mut spellings = [capital].into_iter().chain((capital != *letter).then_some(*letter));
        low.is_none() && high.is_none()
            || spellings.any(|byte| {
                low.is_none_or(|low| *low <= byte)
                    && high.is_none_or(|high| high.is_some_and(|high| byte <= *high))
                    && search(
                        rest,
                        at_least.and_then(|bound| bound.strip_prefix(&[byte])),
                        at_most.and_then(|bound| bound.strip_prefix(&[byte])),
                    )
            })
    }
    search(text, Some(least), Some(greatest))
}

#[cfg(test)]
mod tests {
    use super::*;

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
            }
        }
    }
}
