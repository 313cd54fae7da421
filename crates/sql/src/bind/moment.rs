//! The time that an `AS OF` names.
//!
//! Blocks are dated in milliseconds, but receipts show whole seconds. So a whole second means the end of that second, or a
//! query as of the time that a receipt shows would miss that very write. A time with a fraction means that millisecond.

use troth_model::{Datum, Timestamp};

use super::Binder;
use crate::error::Checked;
use crate::syntax::{Expr, Form};
use crate::{Dialect, Kind};

const LAST_MILLISECOND: u64 = 999;

impl Binder<'_> {
    /// The date of the latest block that `AS OF time` includes. It is `None` for NULL, and for a time before 1970.
    pub(super) fn moment(&self, time: &Expr) -> Checked<Option<Timestamp>> {
        let fraction = match &time.form {
            Form::Text(text) => split_fraction(text, self.dialect >= Dialect::V4),
            Form::Parameter(number) if let Some(Datum::Text(text)) = self.parameters.get(number.wrapping_sub(1)) => {
                // A driver may spell every time with a fraction, whatever its program has given.
                split_fraction(text, self.dialect >= Dialect::V4 && self.kinds.is_empty())
            }
            _ => None,
        };
        let (time, milliseconds) = match fraction {
            Some((whole, milliseconds)) => (&Expr { form: Form::Text(whole), span: time.span }, milliseconds),
            None if self.dialect == Dialect::V1 => (time, 0),
            None => (time, LAST_MILLISECOND),
        };
        let date = self.blank().constant(time, &Kind::TIME)?.decimal().and_then(|seconds| {
            let start = u64::try_from(seconds.shifted(3)?.floor()).ok()?;
            Some(if seconds.whole().is_some() { start.saturating_add(milliseconds) } else { start })
        });
        Ok(date.map(Timestamp))
    }
}

/// Rounding to microseconds could make a fraction a whole second, so this reads it first.
///
/// Splits `12:00:00.25Z` into `12:00:00.0Z` and 250 milliseconds. Returns `None` if there is no fraction.
fn split_fraction(text: &str, counts_zeros: bool) -> Option<(String, u64)> {
    let (before, after) = text.split_once('.')?;
    let (digits, zone) = after.split_at(after.bytes().take_while(u8::is_ascii_digit).count());
    let milliseconds = format!("{digits:0<3.3}").parse().ok()?;
    digits.contains(|digit| digit != '0' || counts_zeros).then(|| (format!("{before}.0{zone}"), milliseconds))
}
