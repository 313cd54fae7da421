//! The types of constants. As in PostgreSQL, quoted text and NULL take the type of what they meet.

use troth_model::{Datum, Type, time};

use super::value::Typed;
use crate::error::{Checked, ErrorKind, Span, excerpt};
use crate::{Formula, Kind, Operand};

/// `hint` is the type to give it if it has none of its own.
pub fn literal(datum: &Datum, hint: &Kind, span: Span) -> Checked<Typed> {
    let (constant, kind) = match datum {
        Datum::Text(text) => return quoted(text, hint, span),
        Datum::Null => (Operand::Null, hint.clone()),
        Datum::Integer(n) if i32::try_from(*n).is_ok() => (Operand::Int(*n), Kind::INTEGER_32),
        Datum::Integer(n) if i64::try_from(*n).is_ok() => (Operand::Int(*n), Kind::INTEGER),
        Datum::Integer(n) => (Operand::Int(*n), Kind::WholeNumeric),
        Datum::Decimal(number) => ((*number).into(), Kind::Numeric),
        Datum::Boolean(truth) => (Some(*truth).into(), Kind::BOOLEAN),
        Datum::Time(seconds) => (Operand::Int((*seconds).into()), Kind::TIME),
        Datum::PreciseTime(micros) => (time::from_micros(*micros).into(), Kind::TIME),
        Datum::Date(seconds) => (Operand::Int((*seconds).into()), Kind::Date),
        Datum::Uuid(uuid) => (Operand::Bytes(uuid.0.into()), Kind::Of(Type::Uuid)),
        Datum::Bytes(bytes) => (Operand::Bytes(bytes.clone()), Kind::Of(Type::Bytes)),
    };
    Ok((Formula::Constant(constant), kind))
}

pub fn quoted(text: &str, kind: &Kind, span: Span) -> Checked<Typed> {
    span.check_no_nul(text)?;
    let constant = kind.read(text).ok_or_else(|| {
        span.mistake(format!("'{}' is not of type {kind}", excerpt(text)), format!("write {}", kind.spelling())).of(
            if matches!(kind, Kind::Of(Type::Enum { .. })) { ErrorKind::UnknownLabel } else { ErrorKind::InvalidText },
        )
    })?;
    let kind = match kind {
        Kind::WholeNumeric if constant.scale() > 0 => Kind::Numeric,
        // It is shown with the spaces that it was written with.
        Kind::Of(Type::Char { .. }) => Kind::Of(Type::Char { length: text.chars().count() as u32 }),
        _ => kind.clone(),
    };
    Ok((Formula::Constant(constant), kind))
}
