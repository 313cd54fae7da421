//! The time that an `AS OF` names.
//!
//! Blocks are dated in milliseconds, but tables show whole seconds. So a whole second means the end of that second, or a
//! query as of the time that a receipt shows would miss that very write. A time with a fraction means that millisecond.

use std::time::Duration;

use troth_model::{Datum, Timestamp, time};

use super::Binder;
use crate::error::Checked;
use crate::syntax::{Expr, Form};
use crate::{Dialect, Kind, grammar};

const LAST_MILLISECOND: u64 = 999;

/// The value for parameter `number` of `text` that stands for a time with a fraction of a second, such as a header's.
/// It is `None` unless only `AS OF` uses that parameter, since all other times are whole seconds.
pub fn moment_parameter(text: &str, number: usize, since_1970: Duration) -> Option<Datum> {
    let seconds = i64::try_from(since_1970.as_secs()).ok()?;
    // Less than a millisecond must not be written as `.000`, which would mean the end of the second.
    let written = || time::format(seconds).replace('Z', &format!(".{:09}Z", since_1970.subsec_nanos()));
    grammar::is_only_used_by_as_of(text, number).then(|| Datum::Text(written()))
}

impl Binder<'_> {
    /// The date of the latest block that `AS OF time` includes. It is `None` for NULL, and for a time before 1970.
    pub(super) fn moment(&self, time: &Expr) -> Checked<Option<Timestamp>> {
        let fraction = match &time.form {
            Form::Text(text) => split_fraction(text),
            Form::Parameter(number) if let Some(Datum::Text(text)) = self.parameters.get(number.wrapping_sub(1)) => {
                split_fraction(text)
            }
            _ => None,
        };
        let (time, milliseconds) = match fraction {
            Some((whole, milliseconds)) => (&Expr { form: Form::Text(whole), span: time.span }, milliseconds),
            None if self.dialect == Dialect::V1 => (time, 0),
            None => (time, LAST_MILLISECOND),
        };
        let seconds = self.blank().constant(time, &Kind::TIME)?.to_value();
        let seconds = seconds.and_then(|seconds| u64::try_from(seconds.cell().int()?).ok());
        Ok(seconds.map(|seconds| Timestamp(seconds.saturating_mul(1000).saturating_add(milliseconds))))
    }
}

/// Splits `12:00:00.25Z` into `12:00:00.0Z` and 250 milliseconds. Returns `None` if there is no fraction, or it is zero.
fn split_fraction(text: &str) -> Option<(String, u64)> {
    let (before, after) = text.split_once('.')?;
    let (digits, zone) = after.split_at(after.bytes().take_while(u8::is_ascii_digit).count());
    let milliseconds = format!("{digits:0<3.3}").parse().ok()?;
    digits.contains(|digit| digit != '0').then(|| (format!("{before}.0{zone}"), milliseconds))
}
