//! Rows, packed into four flat arrays, which `js/troth/src/rows.ts` unpacks.
//!
//! Making each value with its own call into JavaScript is slow, and a worker would then have to clone every value
//! again to hand it to the page.

use crate::values::object;
use js_sys::{BigInt64Array, Uint8Array};
use std::fmt::Write;
use troth_model::Datum;
use wasm_bindgen::prelude::*;

/// What a cell holds. Every kind from `Integer` on takes one entry of `numbers`: its value, or else its length.
enum Tag {
    Null = 0,
    False = 1,
    True = 2,
    Integer = 3,
    Time = 4,
    Text = 5,
    /// An integer beyond 64 bits, in `text`.
    WideInteger = 6,
    Bytes = 7,
    /// In microseconds, whereas `Time` is in seconds.
    PreciseTime = 8,
}

/// Gives `{count, tags, numbers, text, bytes}`.
pub fn pack(rows: &[Vec<Datum>]) -> JsValue {
    let mut tags = Vec::new();
    let mut numbers = Vec::new();
    let mut text = String::new();
    let mut bytes = Vec::new();
    for datum in rows.iter().flatten() {
        let start = text.len();
        let (tag, number) = match datum {
            Datum::Null => (Tag::Null, None),
            Datum::Boolean(truth) => (if *truth { Tag::True } else { Tag::False }, None),
            Datum::Integer(n) if i64::try_from(*n).is_ok() => (Tag::Integer, Some(*n as i64)),
            Datum::Time(seconds) => (Tag::Time, Some(*seconds)),
            Datum::PreciseTime(micros) => (Tag::PreciseTime, Some(*micros)),
            Datum::Bytes(value) => {
                bytes.extend_from_slice(value);
                (Tag::Bytes, Some(value.len() as i64))
            }
            Datum::Text(value) => {
                text.push_str(value);
                (Tag::Text, Some(utf16_length(value)))
            }
            Datum::Integer(_) | Datum::Decimal(_) | Datum::Date(_) | Datum::Uuid(_) => {
                write!(text, "{datum}").ok();
                let tag = if matches!(datum, Datum::Integer(_)) { Tag::WideInteger } else { Tag::Text };
                (tag, Some(utf16_length(&text[start..])))
            }
        };
        tags.push(tag as u8);
        numbers.extend(number);
    }
    object(&[
        ("count", rows.len().into()),
        ("tags", Uint8Array::from(&tags[..]).into()),
        ("numbers", BigInt64Array::from(&numbers[..]).into()),
        ("text", text.into()),
        ("bytes", Uint8Array::from(&bytes[..]).into()),
    ])
}

/// JavaScript measures strings in these units.
fn utf16_length(text: &str) -> i64 {
    (if text.is_ascii() { text.len() } else { text.encode_utf16().count() }) as i64
}
