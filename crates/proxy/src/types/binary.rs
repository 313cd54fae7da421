//! The binary format, to and from text.

use super::{
    BOOL, BYTEA, DATE, FLOAT4, FLOAT8, INT2, INT4, INT8, INTERVAL, NUMERIC, OID, Oid, Row, TIMESTAMP, TIMESTAMPTZ,
    UNKNOWN, UUID, array, find, item_of_vector,
};
use bytes::Buf;
use troth_model::{
    Uuid,
    time::{self, MICROS, POSTGRES_EPOCH as EPOCH},
};
use troth_sql::Interval;

const NEGATIVE: u16 = 0x4000;
/// Far more than 128 bits can hold, in digits of base 10,000.
const WEIGHT_MAX: i16 = 32;

/// `None` if the text is not of that type.
pub fn write(oid: Oid, text: &str) -> Option<Vec<u8>> {
    Some(match oid {
        BOOL => vec![(text == "t").into()],
        BYTEA => hex::decode(text.strip_prefix("\\x")?).ok()?,
        INT2 => text.parse::<i16>().ok()?.to_be_bytes().into(),
        INT4 => text.parse::<i32>().ok()?.to_be_bytes().into(),
        INT8 => text.parse::<i64>().ok()?.to_be_bytes().into(),
        OID => text.parse::<u32>().ok()?.to_be_bytes().into(),
        FLOAT4 => text.parse::<f32>().ok()?.to_be_bytes().into(),
        FLOAT8 => text.parse::<f64>().ok()?.to_be_bytes().into(),
        DATE => (((time::parse(text)? - EPOCH).div_euclid(86_400)) as i32).to_be_bytes().into(),
        TIMESTAMP | TIMESTAMPTZ => (time::micros(time::parse_exact(text)?)? - EPOCH * MICROS).to_be_bytes().into(),
        UUID => Uuid::parse(text)?.0.into(),
        INTERVAL => {
            let Interval { months, days, micros } = Interval::parse(text)?;
            [&micros.to_be_bytes()[..], &days.to_be_bytes(), &months.to_be_bytes()].concat()
        }
        NUMERIC => write_numeric(text)?,
        _ if let Some(element) = array::element(oid) => match text.strip_prefix("[0:") {
            Some(rest) => write_array(element, array::read(rest.split_once("]=")?.1)?, 0)?,
            None => write_array(element, array::read(text)?, 1)?,
        },
        _ if let Some(element) = item_of_vector(oid) => {
            write_array(element, text.split_whitespace().map(|item| Some(item.into())).collect(), 0)?
        }
        _ => text.into(),
    })
}

/// `None` if the bytes are not of that type, or it is not one that the proxy knows.
pub fn read(oid: Oid, bytes: &[u8]) -> Option<String> {
    Some(match oid {
        BOOL => if u8::from_be_bytes(bytes.try_into().ok()?) == 0 { "f" } else { "t" }.into(),
        BYTEA => format!("\\x{}", hex::encode(bytes)),
        INT2 => i16::from_be_bytes(bytes.try_into().ok()?).to_string(),
        INT4 => i32::from_be_bytes(bytes.try_into().ok()?).to_string(),
        INT8 => i64::from_be_bytes(bytes.try_into().ok()?).to_string(),
        OID => u32::from_be_bytes(bytes.try_into().ok()?).to_string(),
        FLOAT4 => f32::from_be_bytes(bytes.try_into().ok()?).to_string(),
        FLOAT8 => f64::from_be_bytes(bytes.try_into().ok()?).to_string(),
        DATE => read_time(i64::from(i32::from_be_bytes(bytes.try_into().ok()?)).checked_mul(86_400 * MICROS)?)?,
        TIMESTAMP | TIMESTAMPTZ => read_time(i64::from_be_bytes(bytes.try_into().ok()?))?,
        UUID => Uuid(bytes.try_into().ok()?).to_string(),
        INTERVAL => {
            let mut rest = Some(bytes).filter(|bytes| bytes.len() == 16)?;
            Interval { micros: rest.get_i64(), days: rest.get_i32(), months: rest.get_i32() }.to_string()
        }
        NUMERIC => read_numeric(bytes)?,
        _ if let Some(element) = array::element(oid) => read_array(element, bytes)?,
        _ if oid == UNKNOWN || find(oid).is_some() => String::from_utf8(bytes.into()).ok()?,
        _ => return None,
    })
}

fn read_time(since_epoch: i64) -> Option<String> {
    super::text(troth_model::Datum::time(time::from_micros(since_epoch.checked_add(EPOCH * MICROS)?))?)
}

/// A count of digits, the weight of the first, a sign and the decimal places shown; then the digits, in base 10,000.
fn write_numeric(text: &str) -> Option<Vec<u8>> {
    let (sign, size) = text.strip_prefix('-').map_or((0, text), |size| (NEGATIVE, size));
    let (whole, places) = size.split_once('.').unwrap_or((size, ""));
    let (before, after) = (whole.len().div_ceil(4), places.len().div_ceil(4));
    let padded = "0".repeat(4 * before - whole.len()) + whole + places + &"0".repeat(4 * after - places.len());
    let digits = padded.as_bytes().chunks(4).map(|digit| str::from_utf8(digit).ok()?.parse().ok());
    let digits: Vec<u16> = digits.collect::<Option<_>>()?;
    // PostgreSQL sends no zero at either end, and drivers rely on that.
    let leading = digits.iter().take_while(|&&digit| digit == 0).count();
    let digits = &digits[leading..digits.iter().rposition(|&digit| digit != 0).map_or(leading, |last| last + 1)];
    let (weight, sign) =
        if digits.is_empty() { (0, 0) } else { ((before as u16).wrapping_sub(1 + leading as u16), sign) };
    let head = [digits.len() as u16, weight, sign, places.len() as u16];
    Some(head.iter().chain(digits).copied().flat_map(u16::to_be_bytes).collect())
}

fn read_numeric(mut bytes: &[u8]) -> Option<String> {
    let mut next = || bytes.try_get_u16().ok();
    let (count, weight, sign, scale) = (next()?, next()? as i16, next()?, next()?);
    let digits: Vec<u16> = (0..count).map(|_| next().filter(|&digit| digit < 10_000)).collect::<Option<_>>()?;
    if ![0, NEGATIVE].contains(&sign) || !(-WEIGHT_MAX..WEIGHT_MAX).contains(&weight) || count > WEIGHT_MAX as u16 {
        return None;
    }
    let digit =
        |power: i16| format!("{:04}", usize::try_from(weight - power).ok().and_then(|n| digits.get(n)).unwrap_or(&0));
    let whole: String = (0..=weight).rev().map(digit).collect();
    let places: String = (weight + 1 - count as i16..0).rev().map(digit).collect();
    let scale = usize::from(u8::try_from(scale).ok()?);
    let size = format!("{:0>1}.{places:0<scale$.scale$}", whole.trim_start_matches('0'));
    Some(format!("{}{}", if sign == 0 { "" } else { "-" }, size.trim_end_matches('.')))
}

fn write_array(element: Oid, items: Row, first_subscript: u32) -> Option<Vec<u8>> {
    let head = [1, items.contains(&None).into(), element, items.len() as u32, first_subscript];
    let mut bytes: Vec<u8> = head.into_iter().flat_map(u32::to_be_bytes).collect();
    for item in items {
        let item = item.map_or(Some(None), |item| write(element, &item).map(Some))?;
        bytes.extend(item.as_ref().map_or(-1, |item| item.len() as i32).to_be_bytes());
        bytes.extend(item.unwrap_or_default());
    }
    Some(bytes)
}

fn read_array(element: Oid, mut bytes: &[u8]) -> Option<String> {
    let mut next = || bytes.try_get_i32().ok();
    let count = match (next()?, next()?, next()?) {
        (0, ..) => 0,
        (1, ..) => (next()?, next()?).0,
        _ => return None,
    };
    let items = (0..count).map(|_| match usize::try_from(bytes.try_get_i32().ok()?) {
        Ok(length) => read(element, bytes.split_off(..length)?).map(Some),
        Err(_) => Some(None),
    });
    Some(array::write(items.collect::<Option<Vec<_>>>()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The bytes are what PostgreSQL 15 reads and writes.
    #[test]
    fn values_survive_both_ways() {
        let cases = [
            (NUMERIC, "-12345.678", "0003000140000003000109291a7c"),
            (NUMERIC, "0", "0000000000000000"),
            (NUMERIC, "0.0", "0000000000000001"),
            (NUMERIC, "0.00005", "0001fffe000000051388"),
            (NUMERIC, "10000.0000", "00010001000000040001"),
            (TIMESTAMPTZ, "1999-12-31 23:59:59+00", "fffffffffff0bdc0"),
            (TIMESTAMPTZ, "1999-12-31 23:59:59.999999+00", "ffffffffffffffff"),
            (UUID, "123e4567-e89b-12d3-a456-426614174000", "123e4567e89b12d3a456426614174000"),
            (1009, r#"{a,NULL,"b \"c"}"#, "00000001000000010000001900000003000000010000000161ffffffff0000000462202263"),
        ];
        for (oid, text, bytes) in cases {
            assert_eq!(hex::encode(write(oid, text).unwrap()), bytes);
            assert_eq!(read(oid, &hex::decode(bytes).unwrap()).unwrap(), text);
        }
        for (oid, text) in [(super::super::VECTOR, "1 2"), (1005, "[0:1]={1,2}")] {
            let bytes = "0000000100000000000000150000000200000000000000020001000000020002";
            assert_eq!(hex::encode(write(oid, text).unwrap()), bytes);
        }
        for text in ["0", "0.00001", "1.500000", "100000000", "170141183460469231731687303715884105727"] {
            assert_eq!(read(NUMERIC, &write(NUMERIC, text).unwrap()).unwrap(), text);
        }
    }
}
