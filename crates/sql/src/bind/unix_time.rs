//! An extension: where a time is wanted, a constant number is unix seconds.
//!
//! A date that has lost its quotes is such a number too: `2026-12-14` is 2000, which is a time on 1 January 1970. PostgreSQL
//! refuses every number there, and Troth refuses those that read as dates.

use troth_model::{Operator, time};

use super::Binder;
use super::value::Typed;
use crate::error::{Checked, ErrorKind};
use crate::syntax::{Expr, Form};
use crate::{Dialect, Formula, Kind};

/// The least number of nine digits. As unix seconds, it is in March 1973.
const PLAUSIBLE_SECONDS_MIN: i128 = 100_000_000;

pub fn is_unix_time((formula, kind): &Typed, wanted: &Kind) -> bool {
    wanted.is_time() && kind.is_number() && matches!(formula, Formula::Constant(_))
}

impl Binder<'_> {
    /// `typed` is what `written` has come to.
    pub(super) fn refuse_unquoted_date(&self, written: &Expr, typed: &Typed, wanted: &Kind) -> Checked<()> {
        let (Formula::Constant(number), true) = (&typed.0, !self.is_frozen && is_unix_time(typed, wanted)) else {
            return Ok(());
        };
        // A DATE has no use for a time of day, so there any other small number is suspect too.
        let is_no_day = |n: i128| {
            *wanted == Kind::Date && (1..PLAUSIBLE_SECONDS_MIN).contains(&n) && n % i128::from(time::DAY) != 0
        };
        // In an old saved answer, a plain number keeps its documented meaning.
        let plain = number.whole().filter(|_| self.dialect >= Dialect::V4);
        if has_separators(written) || plain.is_some_and(|n| spells_date(n) || is_no_day(n)) {
            let mistake = written.span.mistake(
                "this looks like a date without quotes",
                "write it as '2026-03-01', and a month or a year by its first day",
            );
            return Err(mistake.of(ErrorKind::TypeMismatch));
        }
        Ok(())
    }
}

/// Whether it is like `2026-12-14`, `14/12/26` or `2026-12`.
fn has_separators(written: &Expr) -> bool {
    let is_part = |part: &Expr| matches!(part.form, Form::Integer(1..=9999));
    matches!(&written.form, Form::Arithmetic(Operator::Subtract | Operator::Divide, sides)
        if is_part(&sides[1]) && (is_part(&sides[0]) || has_separators(&sides[0])))
}

/// Whether its digits spell a year from 1900 to 2099, or a month or a day in one. If the year comes first, `hhmm` or `hhmmss`
/// may follow.
#[inline(never)]
fn spells_date(number: i128) -> bool {
    let is_day = |year: i64, month: i64, day: i64| matches!((year, month, day), (1900..=2099, 1..=12, 1..=31));
    let has_year_first = |n: i64| is_day(n / 10_000, n / 100 % 100, n % 100);
    let has_year_last = |n: i64| {
        let (first, second) = (n / 1_000_000, n / 10_000 % 100);
        is_day(n % 10_000, first.min(second), first.max(second))
    };
    i64::try_from(number).is_ok_and(|n| {
        is_day(n, 1, 1)
            || is_day(n / 100, n % 100, 1)
            || has_year_last(n)
            || [n, n / 10_000, n / 1_000_000].into_iter().any(has_year_first)
    })
}
