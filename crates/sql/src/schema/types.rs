//! The names of the built-in types.

use troth_model::{Rules, Type, time};

use crate::error::{Checked, ErrorKind};
use crate::syntax::TypeName;

/// The type that a column gets under `rules`.
pub fn column_type(written: &TypeName, rules: &Rules) -> Checked<Type> {
    match built_in_type(written)? {
        kind if rules.has_extended_types || !kind.is_extended() => Ok(kind),
        Type::PreciseTime { has_zone, .. } => Ok(time_type(0, has_zone)),
        kind => {
            let problem = format!("a column cannot be of type {kind} under version {} of the rules", rules.version);
            Err(written.name.span.mistake(problem, "use BIGINT, TEXT or TIMESTAMPTZ").of(ErrorKind::Unsupported))
        }
    }
}

pub fn built_in_type(TypeName { name, is_bare, modifiers }: &TypeName) -> Checked<Type> {
    let hint = match (name.text.as_str(), &modifiers[..]) {
        _ if !is_bare => "write a built-in type without quotes or a schema",
        ("bigint" | "int8", []) => return Ok(Type::Integer),
        ("integer" | "int" | "int4", []) => return Ok(Type::Integer32),
        ("smallint" | "int2", []) => return Ok(Type::Integer16),
        ("text", []) | ("varchar", [] | [1..=Type::CHARS_MAX]) => {
            return Ok(Type::Text { chars_max: modifiers.first().copied() });
        }
        ("char" | "character", [] | [_])
            if let kind = (Type::Char { length: modifiers.first().copied().unwrap_or(1) })
                && kind.is_within_bounds() =>
        {
            return Ok(kind);
        }
        ("boolean" | "bool", []) => return Ok(Type::Boolean),
        (word @ ("timestamptz" | "timestamp"), [] | [0..=6]) => {
            let precision = modifiers.first().map_or(time::PRECISION_MAX, |precision| *precision as u8);
            return Ok(time_type(precision, word == "timestamptz"));
        }
        ("date", []) => return Ok(Type::Date),
        ("uuid", []) => return Ok(Type::Uuid),
        ("bytea", []) => return Ok(Type::Bytes),
        ("numeric" | "decimal", _) if let Some(kind) = numeric_type(modifiers) => return Ok(kind),
        ("numeric" | "decimal", _) => "give up to 38 digits and up to 18 decimal places, as in NUMERIC(14, 2)",
        ("interval", _) => "add days to a date, as in at::date + 30, or seconds to a time, as in at + 3600",
        ("serial" | "bigserial" | "smallserial", _) => "use it only as the type of a column in CREATE TABLE",
        ("real" | "double" | "float" | "float4" | "float8" | "money", _) => {
            "use NUMERIC(p, s) or BIGINT, which are exact"
        }
        _ => {
            "use BIGINT, NUMERIC(p, s), TEXT, VARCHAR(n), CHAR(n), BOOLEAN, DATE, TIMESTAMPTZ, UUID, BYTEA, or an \
             enumeration declared before"
        }
    };
    Err(name.span.mistake(format!("the type `{}` cannot be used here", name.text), hint).of(ErrorKind::Unsupported))
}

/// The type of a column that is declared SERIAL or the like.
pub fn serial_type(TypeName { name, is_bare, modifiers }: &TypeName) -> Option<Type> {
    let kind = match name.text.as_str() {
        "smallserial" | "serial2" => Type::Integer16,
        "serial" | "serial4" => Type::Integer32,
        "bigserial" | "serial8" => Type::Integer,
        _ => return None,
    };
    (*is_bare && modifiers.is_empty()).then_some(kind)
}

fn time_type(precision: u8, has_zone: bool) -> Type {
    match precision {
        0 if has_zone => Type::Time,
        0 => Type::TimeWithoutZone,
        _ => Type::PreciseTime { precision, has_zone },
    }
}

fn numeric_type(modifiers: &[u32]) -> Option<Type> {
    let (precision, scale) = match *modifiers {
        [precision] => (precision, 0),
        [precision, scale] => (precision, scale),
        _ => return None,
    };
    Some(Type::Numeric { precision: precision.try_into().ok()?, scale: scale.try_into().ok()? })
        .filter(Type::is_within_bounds)
}
