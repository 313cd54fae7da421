//! The casts that change how a value is held: to and from text, and to and from floating point.

use troth_model::{Datum, Decimal, Type, Undefined};

use super::{Computed, text::joined};
use crate::{ErrorKind, Kind, Operand, ValueError};

pub fn cast(value: &Operand, from: &Kind, to: &Kind) -> Computed {
    Ok(match value {
        Operand::Null => Operand::Null,
        _ if to.is_text() => printed(value, from)?.into(),
        _ if from.is_text() => {
            let misfit = ValueError::Invalid(
                ErrorKind::InvalidText,
                "a text does not spell a value of the type that it is cast to",
            );
            to.read(value.text()?).ok_or(misfit)?
        }
        _ if *to == Kind::Float => Operand::Float(value.float()?),
        _ if to.is_integer() => Operand::Int(value.float()?.round_ties_even() as i128),
        // PostgreSQL keeps the 15 digits that every floating-point number can hold.
        _ => Decimal::parse(&format!("{:.14e}", value.float()?)).ok_or(Undefined::Overflow)?.trimmed().into(),
    })
}

/// As PostgreSQL prints it.
fn printed(value: &Operand, kind: &Kind) -> Computed<String> {
    if let Operand::Float(number) = value {
        return Ok(float_text(*number));
    }
    let text = postgres_text(kind.show_checked(value.clone())?).unwrap_or_default();
    Ok(if *kind == Kind::Of(Type::TimeWithoutZone) { text.trim_end_matches("+00").into() } else { text })
}

/// A value as PostgreSQL prints it, with any time taken for a TIMESTAMPTZ. `None` for NULL.
pub fn postgres_text(datum: Datum) -> Option<String> {
    Some(match datum {
        Datum::Null => return None,
        Datum::Text(text) => text,
        Datum::Boolean(truth) => if truth { "t" } else { "f" }.into(),
        Datum::Time(_) | Datum::PreciseTime(_) => datum.to_string().replace('T', " ").replace('Z', "+00"),
        other => other.to_string(),
    })
}

/// A floating-point number as PostgreSQL prints it.
pub fn float_text(number: f64) -> String {
    let scientific = format!("{number:e}");
    match scientific.split_once('e').and_then(|(digits, exponent)| Some((digits, exponent.parse::<i32>().ok()?))) {
        Some((digits, exponent @ (..-4 | 15..))) => format!("{digits}e{exponent:+03}"),
        _ => number.to_string(),
    }
}

/// The shortest decimal that reads back as `number`.
#[inline(never)]
pub fn shortest_decimal(number: f64) -> Option<Decimal> {
    Decimal::parse(&format!("{number:e}"))
}

#[inline(never)]
pub fn read_float(text: &str) -> Option<Operand> {
    Decimal::parse(text)?;
    text.parse().ok().map(Operand::Float)
}

/// `concat_ws`: the texts after the first that are not NULL, with the first between them.
pub fn concatenated(texts: &[Operand]) -> Computed {
    let Some((Operand::Bytes(between), others)) = texts.split_first() else { return Ok(Operand::Null) };
    joined(&Vec::from_iter(others.iter().filter_map(|text| text.bytes().ok())), between)
}
