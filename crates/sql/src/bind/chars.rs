//! CHAR(n). A value is held without its padding, and its type says how long to show it.
//!
//! PostgreSQL drops the padding in some places and keeps it in others. Whatever would need it kept is refused.

use troth_model::Type;

use super::value::Typed;
use crate::error::{Checked, ErrorKind, Mistake, Span};
use crate::{Formula, Kind, Operand};

/// PostgreSQL ignores the spaces at the end of a VARCHAR that meets a CHAR, but not those of a TEXT. Troth does not tell
/// the two apart, so only text that is known to have no such spaces may meet one.
#[inline(never)]
pub fn check_meets_char((formula, kind): &Typed, span: Span) -> Checked<()> {
    match formula {
        _ if !kind.is_text() => Ok(()),
        Formula::Constant(Operand::Null) => Ok(()),
        Formula::Constant(Operand::Bytes(text)) if !text.ends_with(b" ") => Ok(()),
        _ => Err(padding_matters("this text meets a CHAR, and may end in spaces", span)),
    }
}

/// The type of a CASE or a `coalesce` whose `values` share the type `shared`.
pub fn kind_of_choice(values: &[Typed], shared: Kind, span: Span) -> Checked<Kind> {
    if !shared.is_char() {
        return Ok(shared);
    }
    let mut shown = values.iter().filter(|(value, _)| *value != Formula::Constant(Operand::Null)).map(|(_, kind)| kind);
    let first = shown.next().unwrap_or(&shared);
    if values.iter().all(|(_, kind)| kind.is_char()) && shown.all(|kind| kind == first) {
        Ok(first.clone())
    } else {
        Err(padding_matters("these values are not all CHARs of one length", span))
    }
}

/// LIKE sees the padding, so only a pattern that cannot tell whether it is there is taken.
pub fn check_pattern(pattern: &str, span: Span) -> Checked<()> {
    let is_blind = pattern.ends_with('%') && !pattern.contains(['_', ' ', '\\']);
    if is_blind { Ok(()) } else { Err(padding_matters("this pattern depends on the padding of a CHAR", span)) }
}

/// A cast of text or of a CHAR to `CHAR(length)`.
pub fn cast((formula, kind): Typed, length: u32, span: Span) -> Checked<Formula> {
    match (formula, kind) {
        (Formula::Constant(Operand::Bytes(text)), _) => {
            let start = String::from_iter(String::from_utf8_lossy(&text).chars().take(length as usize));
            Ok(Formula::Constant(Operand::Bytes(start.trim_end_matches(' ').into())))
        }
        (null @ Formula::Constant(_), _) => Ok(null),
        (formula, Kind::Of(Type::Char { length: own })) if own <= length => Ok(formula),
        _ => {
            let problem = "only a constant or a shorter CHAR can be cast to a CHAR";
            Err(span.mistake(problem, "cast it to VARCHAR(n)").of(ErrorKind::Unsupported))
        }
    }
}

fn padding_matters(problem: &str, span: Span) -> Mistake {
    span.mistake(problem, "cast the CHAR with ::text, which drops its padding").of(ErrorKind::Unsupported)
}
