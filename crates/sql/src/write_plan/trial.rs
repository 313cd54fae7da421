//! An error in `RETURNING` must stop the write, but generated values are known only once it has committed.
//!
//! So the expressions are first tried on the values that the write would get in the block after its read. Ids, times and versions
//! only grow, so they are tried on far later values too. An expression that passes both, and whose form shows that it cannot
//! fail between them, is safe. Otherwise guards hold validators to the foreseen ids, and any other write is refused.

use troth_model::{ColumnId, Datum, Height, Operator, Timestamp, Transaction, Type, Value, Version};

use super::{Row, WritePlan, reads};
use crate::{ErrorKind, Formula, ValueError, callee::Callee};

/// No table gains this many ids, and no chain this many blocks, within a transaction's life.
const FAR_AHEAD: u32 = 1 << 30;

/// These functions keep or reverse the order of any one argument.
const MONOTONE: &str = "+ - * date_trunc date_bin timezone floor ceil trunc round";
/// These fail for no value of their first argument alone.
const TOTAL: &str = "length lower upper left right substring position starts_with replace split_part translate reverse \
    initcap btrim ltrim rtrim lpad rpad md5 regexp_replace to_char";

const MAY_FAIL: ValueError = ValueError::Invalid(
    ErrorKind::Unsupported,
    "this RETURNING could fail for a value that validators generate, once the write has committed; \
     return the column itself, and compute in a later query",
);

/// How an expression's value follows the generated values.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Trend {
    Fixed,
    /// It only rises or only falls as they grow.
    Monotone,
    /// It is a part of a time, such as its hour, and so fits in 32 bits.
    Small,
    Other,
}

/// Its text has only digits, so an expression that suits some UUIDs is unlikely to fail on it.
const SOME_UUID: [u8; 16] = [0x41; 16];

impl WritePlan {
    /// Takes the height and the date of the state that was read. Call it before [`Self::resolve`].
    pub fn foresee(&mut self, Height(height): Height, time: Timestamp) {
        if self.is_for_effect && self.outputs.iter().any(|output| self.reads_generated(output)) {
            self.foreseen_block = Some((Height(height + 1), time));
        }
    }

    /// Whether `RETURNING` is sure to pass only on the foreseen ids. It fails if no guard can make it sure to pass.
    pub(super) fn needs_foreseen_ids(&self, found: &[Vec<Datum>], last_id: i128) -> Result<bool, ValueError> {
        let Some((Height(height), time)) = self.foreseen_block else { return Ok(false) };
        let later = (Height(height + u64::from(FAR_AHEAD)), time.after(2 * Transaction::LIFE_MAX));
        let passes_later = |last_id| {
            Self { foreseen_block: Some(later), ..self.clone() }.resolve_rows(found.into(), last_id, false).is_ok()
        };
        let mut doubtful = self.outputs.iter().filter(|output| self.trend(output).is_none()).peekable();
        if doubtful.peek().is_none() && passes_later(last_id + i128::from(FAR_AHEAD)) {
            return Ok(false);
        }
        let mut others = self.generated_columns().filter(|&column| Some(column) != self.foreseen_identity());
        let doubtful = Vec::from_iter(doubtful);
        let reads_other = others.any(|column| doubtful.iter().any(|output| reads(output, column)));
        if reads_other || !passes_later(last_id) { Err(MAY_FAIL) } else { Ok(true) }
    }

    /// `None` if `formula` could fail for generated values that lie between two on which it passes.
    fn trend(&self, formula: &Formula) -> Option<Trend> {
        use {Formula::*, Trend::*};
        if !self.reads_generated(formula) {
            return Some(Fixed);
        }
        let parts = formula.parts().iter().map(|part| self.trend(part)).collect::<Option<Vec<_>>>()?;
        let most = parts.iter().copied().max().unwrap_or(Fixed);
        let is_monotone = most == Monotone && parts.iter().filter(|part| **part != Fixed).count() == 1;
        Some(match (formula, formula.callee()) {
            (Slot(slot), _) if self.table.columns.get(*slot)?.kind == Type::Uuid => Other,
            (Slot(_), _) => Monotone,
            (Scaled(..) | StartOf(..) | Rounded(..), _) | (_, Some(Callee::OnClient)) => most,
            (Within(range, _), _) if most == Small && range.contains(&i32::MAX.into()) => Small,
            (Within(..) | InCalendar(_), _) if is_monotone => Monotone,
            (Arithmetic(operator, _) | Numeric(operator, _), _) if is_monotone => match operator {
                Operator::Remainder => return None,
                Operator::Divide if parts[1] != Fixed => return None,
                _ => Monotone,
            },
            (Truncated(..) | Text(..) | Compare(..) | In(..) | Like(..) | IsNull(_) | Not(_), _) => Other,
            // The same branch is taken whatever is generated.
            (Case(_), _) if parts.chunks_exact(2).all(|branch| branch[0] == Fixed) => Other,
            (Coalesce(_), _) if parts.iter().rev().skip(1).all(|part| *part == Fixed) => Other,
            (Case(_) | Coalesce(_) | And(_) | Or(_), _) if !may_fail_on_other_row(formula) => Other,
            (_, Some(Callee::Concatenate | Callee::Extreme(_))) => Other,
            (_, Some(Callee::Cast(_, to))) if to.is_text() => Other,
            (_, Some(Callee::Cast(from, _))) if !from.is_text() && most != Other => most,
            (_, Some(Callee::Builtin(builtin))) => {
                let is_among = |names: &str| names.split(' ').any(|name| builtin.is_named(name));
                match formula.parts() {
                    [Constant(field), _] if is_among("extract date_part") && is_monotone => {
                        let only_grows = |name: &[u8]| field.bytes().is_ok_and(|own| own.eq_ignore_ascii_case(name));
                        if only_grows(b"epoch") || only_grows(b"year") { Monotone } else { Small }
                    }
                    _ if is_among(MONOTONE) && is_monotone => Monotone,
                    _ if is_among("|| age") || is_among(TOTAL) && parts[1..].iter().all(|part| *part == Fixed) => Other,
                    _ => return None,
                }
            }
            _ => return None,
        })
    }

    /// Replaces what validators have yet to generate, if the block is foreseen.
    pub(super) fn fill_in(&self, row: &mut Row) {
        let Some((height, time)) = self.foreseen_block else { return };
        row[ColumnId::SINCE.index()] = Version::new(height, 1).0.into();
        for (value, column) in row.iter_mut().zip(&self.table.columns) {
            if !column.is_placeholder(value.cell()) {
                continue;
            }
            *value = if column.kind.is_time() {
                column.kind.fit_now(time).unwrap_or(Value::Null)
            } else if column.is_identity() {
                // Only a table's first identity has been numbered.
                Value::Int(1)
            } else {
                Value::Bytes(SOME_UUID.into())
            };
        }
    }
}

/// Whether `output` could fail after passing its trial, if another write changed the row first.
pub(super) fn may_fail_on_other_row(output: &Formula) -> bool {
    use Formula::*;
    output.has(&|part| match part {
        Slot(_) | Constant(_) | Scaled(..) | Text(..) | Truncated(..) | Coalesce(_) | Case(_) => false,
        Compare(..) | In(..) | Like(..) | IsNull(_) | Not(_) | And(_) | Or(_) => false,
        // A cell has 64 bits, so its quotient by a whole number fits in a NUMERIC.
        Numeric(Operator::Divide, sides) => match (sides[0].unscaled().0, &sides[1]) {
            (Slot(_), Constant(divisor)) => divisor.whole().is_none_or(|divisor| divisor == 0),
            _ => true,
        },
        _ => !matches!(part.callee(), Some(Callee::Extreme(_))),
    })
}
