//! An extension: where a time is wanted, a constant number is unix seconds.
//!
//! A date that has lost its quotes is such a number too: `2026-12-14` is 2000, which is a time on 1 January 1970. PostgreSQL
//! refuses every number there, and Troth refuses those that read as dates.

use troth_model::{Operator, time};

use super::value::Typed;
use crate::error::{Checked, ErrorKind};
use crate::syntax::{Expr, Form};
use crate::{Formula, Kind};

/// The least number of nine digits. As unix seconds, it is in March 1973.
const PLAUSIBLE_SECONDS_MIN: i128 = 100_000_000;

pub fn is_unix_time((formula, kind): &Typed, wanted: &Kind) -> bool {
    wanted.is_time() && kind.is_number() && matches!(formula, Formula::Constant(_))
}

/// `typed` is what `written` has come to.
pub fn refuse_unquoted_date(written: &Expr, typed: &Typed, wanted: &Kind) -> Checked<()> {
    let (Formula::Constant(number), true) = (&typed.0, is_unix_time(typed, wanted)) else { return Ok(()) };
    // A year, or a date with the day first.
    let is_no_day =
        |n: i128| *wanted == Kind::Date && (1..PLAUSIBLE_SECONDS_MIN).contains(&n) && n % i128::from(time::DAY) != 0;
    if has_separators(written) || number.whole().is_some_and(|n| spells_date(n) || is_no_day(n)) {
        let mistake = written.span.mistake("this looks like a date without quotes", "write it as '2026-03-01'");
        return Err(mistake.of(ErrorKind::TypeMismatch));
    }
    Ok(())
}

/// Whether it is like `2026-12-14`, `14/12/26` or `2026-12`.
fn has_separators(written: &Expr) -> bool {
    let is_part = |part: &Expr| matches!(part.form, Form::Integer(1..=9999));
    matches!(&written.form, Form::Arithmetic(Operator::Subtract | Operator::Divide, sides)
        if is_part(&sides[1]) && (is_part(&sides[0]) || has_separators(&sides[0])))
}

/// Whether its digits are `YYYYMMDD` in the years 1900 to 2099, perhaps followed by `hhmm` or `hhmmss`.
fn spells_date(number: i128) -> bool {
    let is_date = |n: i64| matches!((n / 10_000, n / 100 % 100, n % 100), (1900..=2099, 1..=12, 1..=31));
    i64::try_from(number).is_ok_and(|n| is_date(n) || is_date(n / 10_000) || is_date(n / 1_000_000))
}
