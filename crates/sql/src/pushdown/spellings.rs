//! Lets summaries prune for `lower(name) = 'ana'`, which the client then tests on the rows that are left.

use troth_model::{Comparison, Condition, TextFunction, Value};

use super::Lowering;
use crate::{Formula, Operand};

/// Each letter doubles the condition.
const LETTERS_MAX: usize = 5;

/// A condition that every row meets of which `part` is true.
#[inline(never)]
pub fn implied_by(part: &Formula, lowering: &Lowering) -> Option<Condition> {
    let Formula::Compare(Comparison::Equal, sides) = part else { return None };
    let ([Formula::Text(TextFunction::Lower | TextFunction::Upper, column), Formula::Constant(Operand::Bytes(text))]
    | [Formula::Constant(Operand::Bytes(text)), Formula::Text(TextFunction::Lower | TextFunction::Upper, column)]) =
        &**sides
    else {
        return None;
    };
    let column = lowering.column(column).filter(|_| text.len() <= 256)?;
    let letters = Vec::from_iter((0..text.len()).filter(|&at| text[at].is_ascii_alphabetic()).take(LETTERS_MAX));
    // For each spelling of the first letters, the rest lies between its capitals and its small letters.
    let range = |capitals: usize| {
        let bound = |comparison, mut text: Vec<u8>| {
            for (n, &at) in letters.iter().enumerate() {
                text[at] =
                    if capitals >> n & 1 == 1 { text[at].to_ascii_uppercase() } else { text[at].to_ascii_lowercase() };
            }
            Condition::Compare(column, comparison, Value::Bytes(text))
        };
        Condition::And(vec![
            bound(Comparison::GreaterOrEqual, text.to_ascii_uppercase()),
            bound(Comparison::LessOrEqual, text.to_ascii_lowercase()),
        ])
    };
    Some(Condition::Or((0..1 << letters.len()).map(range).collect()))
}
