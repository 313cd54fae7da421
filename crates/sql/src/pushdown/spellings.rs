//! Lets summaries prune for `lower(name) = 'ana'` and `name ILIKE 'ana%'`, which the client then tests on the rows that are left.
//!
//! An index is in the order of the column itself, so the scan asks for each way to spell the first letters. It has only
//! comparisons and `LIKE`s of bytes, and so means the same to a server of any release.

use troth_model::{Alphabet, Comparison, Condition, Folding, Value, like};

use super::Lowering;
use crate::{Formula, Operand};

/// Each letter at least doubles the condition.
const LETTERS_MAX: usize = 5;
/// That leaves room for two letters with a third spelling, as `i` has in `İ`.
const SPELLINGS_MAX: usize = 72;
const TEXT_BYTES_MAX: usize = 256;
/// Of all the bounds together. ASCII never needs more, but a spelling in Unicode may be three times as long as its text.
const BOUNDS_BYTES_MAX: usize = (2 * TEXT_BYTES_MAX) << LETTERS_MAX;
const PREFIX_LETTERS_MAX: usize = 8;

/// A condition that every row meets of which `part` is true.
#[inline(never)]
pub fn implied_by(part: &Formula, lowering: &Lowering) -> Option<Condition> {
    let folded_column = |formula: &Formula| match formula {
        Formula::Text(function, column) => function.folding().zip(lowering.column(column)),
        _ => None,
    };
    match (part, part.parts()) {
        (
            Formula::Compare(Comparison::Equal, _),
            [folded, Formula::Constant(Operand::Bytes(text))] | [Formula::Constant(Operand::Bytes(text)), folded],
        ) if text.len() <= TEXT_BYTES_MAX => {
            let (folding, column) = folded_column(folded)?;
            let (starts, rest) = spell_start(folding, str::from_utf8(text).ok()?);
            let [least, greatest] = folding.extreme_spellings(rest);
            let range = |start: &String| {
                let bound =
                    |comparison, rest| Condition::Compare(column, comparison, Value::from(&*format!("{start}{rest}")));
                Condition::And(vec![
                    bound(Comparison::GreaterOrEqual, &least),
                    bound(Comparison::LessOrEqual, &greatest),
                ])
            };
            Some(Condition::Or(starts.iter().map(range).collect()))
        }
        (Formula::Like(folded, pattern), _) => {
            // The planners that knew only ASCII did not narrow this, and their saved answers fit only their own scans.
            let (folding, column) = folded_column(folded).filter(|(Folding(_, own), _)| *own == Alphabet::Unicode)?;
            let prefix = String::from_iter(like::prefix(pattern).0.chars().take(PREFIX_LETTERS_MAX));
            let starts = spell_start(folding, &prefix).0.into_iter().map(|start| Condition::Like(column, start + "%"));
            (!prefix.is_empty()).then(|| Condition::Or(starts.collect()))
        }
        _ => None,
    }
}

/// Every spelling of as much of `text` as has few enough, and the rest of `text`.
fn spell_start(folding: Folding, text: &str) -> (Vec<String>, &str) {
    let mut starts = vec![String::new()];
    let mut letters = 0;
    let range_bytes = folding.extreme_spellings(text).iter().map(String::len).sum::<usize>();
    let starts_max = SPELLINGS_MAX.min(BOUNDS_BYTES_MAX / range_bytes.max(1));
    for (at, letter) in text.char_indices() {
        let spellings = folding.spellings(letter);
        letters += usize::from(spellings.len() > 1);
        if letters > LETTERS_MAX || starts.len() * spellings.len() > starts_max {
            return (starts, &text[at..]);
        }
        let longer = |letter| starts.iter().map(move |start| format!("{start}{letter}"));
        starts = spellings.into_iter().rev().flat_map(longer).collect();
    }
    (starts, "")
}
