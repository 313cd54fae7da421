//! PostgreSQL's types, and their text. A value passes through the proxy as that text; `binary` turns it at the edge.

pub mod array;
pub mod binary;

use super::problem::{Checked, Problem};
use bytes::{BufMut, BytesMut};
use troth_model::{Datum, Type};
pub use troth_sql::postgres_text as text;
use troth_sql::{Heading, Kind};

pub type Oid = u32;

pub const UNSPECIFIED: Oid = 0;
pub const BOOL: Oid = 16;
pub const BYTEA: Oid = 17;
pub const INT8: Oid = 20;
pub const INT2: Oid = 21;
pub const VECTOR: Oid = 22;
pub const INT4: Oid = 23;
pub const TEXT: Oid = 25;
pub const OID: Oid = 26;
pub const OID_VECTOR: Oid = 30;
pub const JSON: Oid = 114;
pub const FLOAT4: Oid = 700;
pub const FLOAT8: Oid = 701;
pub const UNKNOWN: Oid = 705;
pub const BPCHAR: Oid = 1042;
pub const VARCHAR: Oid = 1043;
pub const DATE: Oid = 1082;
pub const TIMESTAMP: Oid = 1114;
pub const TIMESTAMPTZ: Oid = 1184;
pub const INTERVAL: Oid = 1186;
pub const NUMERIC: Oid = 1700;
pub const UUID: Oid = 2950;
pub const FIRST_USER_OID: Oid = 16_384;

pub struct BuiltIn {
    pub oid: Oid,
    pub name: &'static str,
    /// What SQL calls it.
    pub spelling: &'static str,
    /// In bytes, or -1 if it varies.
    pub size: i16,
    pub array: Oid,
}

const fn built_in(oid: Oid, name: &'static str, spelling: &'static str, size: i16, array: Oid) -> BuiltIn {
    BuiltIn { oid, name, spelling, size, array }
}

pub const BUILT_IN: [BuiltIn; 19] = [
    built_in(BOOL, "bool", "boolean", 1, 1000),
    built_in(BYTEA, "bytea", "bytea", -1, 1001),
    built_in(18, "char", "\"char\"", 1, 1002),
    built_in(19, "name", "name", 64, 1003),
    built_in(INT8, "int8", "bigint", 8, 1016),
    built_in(INT2, "int2", "smallint", 2, 1005),
    built_in(INT4, "int4", "integer", 4, 1007),
    built_in(TEXT, "text", "text", -1, 1009),
    built_in(OID, "oid", "oid", 4, 1028),
    built_in(FLOAT4, "float4", "real", 4, 1021),
    built_in(FLOAT8, "float8", "double precision", 8, 1022),
    built_in(BPCHAR, "bpchar", "character", -1, 1014),
    built_in(VARCHAR, "varchar", "character varying", -1, 1015),
    built_in(DATE, "date", "date", 4, 1182),
    built_in(TIMESTAMP, "timestamp", "timestamp without time zone", 8, 1115),
    built_in(TIMESTAMPTZ, "timestamptz", "timestamp with time zone", 8, 1185),
    built_in(INTERVAL, "interval", "interval", 16, 1187),
    built_in(NUMERIC, "numeric", "numeric", -1, 1231),
    built_in(UUID, "uuid", "uuid", 16, 2951),
];

/// The catalogues' lists of numbers, each with the type of its items. No parameter or cast can have one of these types.
pub const VECTORS: [(BuiltIn, Oid); 2] = [
    (built_in(VECTOR, "int2vector", "int2vector", -1, 1006), INT2),
    (built_in(OID_VECTOR, "oidvector", "oidvector", -1, 1013), OID),
];

/// PostgreSQL's limit. Its protocol counts a row's values in 16 bits.
pub const FIELDS_MAX: usize = 1664;

pub fn too_many_fields() -> Problem {
    Problem::new("54011", format!("a query gives at most {FIELDS_MAX} columns"))
}

/// One column of a result.
#[derive(Clone, Debug, PartialEq)]
pub struct Field {
    pub name: String,
    pub oid: Oid,
}

pub type Row = Vec<Option<String>>;

impl From<&Heading> for Field {
    fn from(Heading { name, kind }: &Heading) -> Self {
        Self { name: name.clone(), oid: of_kind(kind) }
    }
}

impl Field {
    pub fn text(&self, datum: Datum) -> Option<String> {
        match datum {
            Datum::Time(_) | Datum::PreciseTime(_) => text(datum).map(|text| without_zone(self.oid, text)),
            Datum::Decimal(number) if self.oid == FLOAT8 => number.to_string().parse().ok().map(troth_sql::float_text),
            _ => text(datum),
        }
    }

    pub fn out_of_range(&self) -> Problem {
        Problem::new("22003", format!("a value of `{}` is out of range", self.name))
    }
}

/// Writes each value after its length. `is_binary` is asked with the value's place.
pub fn put_values(row: Row, fields: &[Field], is_binary: impl Fn(usize) -> bool, data: &mut BytesMut) -> Checked<()> {
    for (n, (text, field)) in row.into_iter().zip(fields).enumerate() {
        let Some(text) = text else {
            data.put_i32(-1);
            continue;
        };
        let bytes = if is_binary(n) { binary::write(field.oid, &text) } else { Some(text.into_bytes()) };
        let bytes = bytes.ok_or_else(|| field.out_of_range())?;
        data.put_i32(bytes.len() as i32);
        data.put_slice(&bytes);
    }
    Ok(())
}

/// As PostgreSQL prints it under `IntervalStyle = iso_8601`.
pub fn iso_interval(troth_sql::Interval { months, days, micros }: troth_sql::Interval) -> String {
    let part = |count: i64, unit| if count == 0 { String::new() } else { format!("{count}{unit}") };
    let date = part((months / 12).into(), 'Y') + &part((months % 12).into(), 'M') + &part(days.into(), 'D');
    let minutes = micros / 60_000_000;
    let mut time = part(minutes / 60, 'H') + &part(minutes % 60, 'M');
    if micros % 60_000_000 != 0 || date.is_empty() && time.is_empty() {
        time += &format!("{}S", troth_model::time::from_micros(micros % 60_000_000));
    }
    if time.is_empty() { format!("P{date}") } else { format!("P{date}T{time}") }
}

pub fn is_decimal(oid: Oid) -> bool {
    matches!(oid, NUMERIC | FLOAT4 | FLOAT8)
}

pub fn find(oid: Oid) -> Option<&'static BuiltIn> {
    BUILT_IN.iter().find(|known| known.oid == oid)
}

/// `None` unless it is one of the [`VECTORS`].
pub fn item_of_vector(oid: Oid) -> Option<Oid> {
    VECTORS.iter().find(|(known, _)| known.oid == oid).map(|&(_, item)| item)
}

/// By any of its names, with or without a schema or a length.
pub fn named(name: &str) -> Option<Oid> {
    // As in PostgreSQL, more dimensions make no other type. A call for each could overflow the stack.
    if name.ends_with("[]") {
        return Some(array::of(named(name.trim_end_matches("[]"))?));
    }
    let name = name.to_lowercase();
    let name = name.trim_start_matches("pg_catalog.");
    // Words may follow the length, as in `timestamp(0) with time zone`.
    let (before, length) = name.split_once('(').unwrap_or((name, ")"));
    let name = format!("{} {}", before.trim(), length.split_once(')')?.1.trim());
    let name = match name.trim() {
        "int" => "int4",
        "decimal" => "numeric",
        name => name,
    };
    BUILT_IN.iter().find(|known| known.name == name || known.spelling == name).map(|known| known.oid)
}

/// A label goes as text, which every driver reads without asking what type that is.
pub fn of_kind(kind: &Kind) -> Oid {
    match kind {
        Kind::Of(Type::Integer) => INT8,
        Kind::Of(Type::Integer32) => INT4,
        Kind::Of(Type::Integer16) => INT2,
        Kind::Of(Type::TimeWithoutZone) => TIMESTAMP,
        Kind::Date | Kind::Of(Type::Date) => DATE,
        Kind::Of(Type::PreciseTime { has_zone, .. }) => {
            if *has_zone {
                TIMESTAMPTZ
            } else {
                TIMESTAMP
            }
        }
        Kind::Float => FLOAT8,
        Kind::Interval => INTERVAL,
        Kind::Json => JSON,
        Kind::Of(Type::Uuid) => UUID,
        Kind::Of(Type::Char { .. }) => BPCHAR,
        Kind::Of(Type::Boolean) => BOOL,
        Kind::Of(Type::Time) => TIMESTAMPTZ,
        Kind::Of(Type::Text { .. } | Type::Enum { .. }) => TEXT,
        Kind::Of(Type::Bytes) => BYTEA,
        Kind::WholeNumeric | Kind::Numeric | Kind::Of(Type::Numeric { .. }) => NUMERIC,
    }
}

/// `None` for a type that Troth lacks. The OIDs of enumerations come after all of PostgreSQL's own.
pub fn kind_of(oid: Oid) -> Option<Kind> {
    Some(match oid {
        INT2 => Kind::Of(Type::Integer16),
        INT4 => Kind::Of(Type::Integer32),
        INT8 | OID => Kind::Of(Type::Integer),
        NUMERIC => Kind::Numeric,
        BOOL => Kind::Of(Type::Boolean),
        DATE => Kind::Date,
        INTERVAL => Kind::Interval,
        FLOAT8 => Kind::Float,
        TIMESTAMP => Kind::Of(Type::TimeWithoutZone),
        TIMESTAMPTZ => Kind::TIME,
        UUID => Kind::Of(Type::Uuid),
        BPCHAR => Kind::Of(Type::Char { length: 1 }),
        BYTEA => Kind::Of(Type::Bytes),
        TEXT | VARCHAR | FIRST_USER_OID.. => Kind::TEXT,
        _ => return None,
    })
}

/// A parameter's value. A TIMESTAMPTZ stays text, so that `troth_sql` can see whether it has an offset.
pub fn parameter(oid: Oid, text: Option<String>) -> Checked<Datum> {
    let time = text.as_ref().filter(|_| oid == TIMESTAMPTZ).cloned();
    datum(oid, text).map(|datum| time.map_or(datum, Datum::Text))
}

/// A value, from its text.
pub fn datum(oid: Oid, text: Option<String>) -> Checked<Datum> {
    let Some(text) = text else { return Ok(Datum::Null) };
    if text.contains('\0') {
        return Err(Problem::new("22021", "text cannot hold a zero byte"));
    }
    // Its spaces at the end say how long to show it.
    if oid == BPCHAR {
        return Ok(Datum::Text(text));
    }
    let kind = if is_decimal(oid) { Kind::Numeric } else { kind_of(oid).unwrap_or(Kind::TEXT) };
    let wrong = || Problem::new("22P02", format!("'{text:.48}' is not of type {kind}"));
    kind.read(&text).map(|value| kind.show(value)).ok_or_else(|| wrong().hint(format!("write {}", kind.spelling())))
}

/// The type that a client gave for its `n`th parameter, if it gave one.
pub fn declared(oids: &[Oid], n: usize) -> Option<Oid> {
    oids.get(n).copied().filter(|oid| ![UNSPECIFIED, UNKNOWN].contains(oid))
}

/// The text of a time, as a type without a zone shows it. Any other text stays as it is.
pub fn without_zone(oid: Oid, mut text: String) -> String {
    match oid {
        DATE => text.truncate("2026-03-01".len()),
        TIMESTAMP => text.truncate(text.trim_end_matches("+00").len()),
        _ => {}
    }
    text
}
