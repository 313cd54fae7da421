//! What stays the same about a line when a program saves its file again.

use super::{Options, number::Numbers};
use borsh::BorshSerialize;
use regex::Regex;
use std::sync::LazyLock;
use troth_model::{Table, Type, Value, wire};
use unicode_normalization::UnicodeNormalization;

/// Imports' records hold these, so what goes into one must not change.
pub type Fingerprint = [u8; 16];

pub fn fingerprint(value: &impl BorshSerialize) -> Fingerprint {
    *blake3::hash(&wire::encode(value)).as_bytes().first_chunk().expect("a hash is longer")
}

/// The text without its padding, with single plain spaces, and with its accents composed.
pub fn tidy(text: &str) -> String {
    Vec::from_iter(text.split_whitespace()).join(" ").nfc().collect()
}

/// The same, and without the zeros that a spreadsheet drops from the front of a text of digits.
pub fn unpadded(text: &str) -> String {
    let text = tidy(text);
    let is_digits = !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
    if is_digits { format!("{:0>1}", text.trim_start_matches('0')) } else { text }
}

/// The same, and without the plus sign and the last zeros that a spreadsheet drops from a text that reads as a number.
pub fn of_text(text: &str) -> String {
    static NUMBER: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r"^(?:\+|(-))?0*([0-9]+)(?:\.0+|(\.[0-9]*[1-9])0*)?$").expect("the pattern is sound")
    });
    NUMBER.replace(&tidy(text), "$1$2$3").into()
}

/// Of the values at these places, which are in rising order. Empty text means the same as NULL.
pub fn of_row(table: &Table, places: &[usize], row: &[Value]) -> Fingerprint {
    of_values(table, places, row, of_text)
}

/// The narrower meaning by which imports' records know a row.
pub fn as_recorded(table: &Table, places: &[usize], row: &[Value]) -> Fingerprint {
    of_values(table, places, row, unpadded)
}

fn of_values(table: &Table, places: &[usize], row: &[Value], of_text: fn(&str) -> String) -> Fingerprint {
    let values = places.iter().map(|&place| match &row[place] {
        Value::Bytes(text) if table.declared()[place].kind.is_text() => {
            let text = of_text(&String::from_utf8_lossy(text));
            (place, if text.is_empty() { Value::Null } else { Value::Bytes(text.into()) })
        }
        value => (place, value.clone()),
    });
    fingerprint(&Vec::from_iter(values))
}

/// Of a cell that is not stored, and so has no type. A date or a time is known by its numbers, in any order.
pub fn of_cell(text: &str) -> Fingerprint {
    let text = tidy(text);
    if let Ok(amount) = Numbers::new(&Type::Integer, None, &Options::default()).parse(&text) {
        return fingerprint(&amount.number.trimmed().to_string());
    }
    if text.contains(char::is_alphabetic) {
        return fingerprint(&text);
    }
    let numbers =
        text.split(|character: char| !character.is_ascii_digit()).map(|digits| digits.trim_start_matches('0'));
    let mut numbers = Vec::from_iter(numbers.filter(|digits| !digits.is_empty()));
    numbers.sort_unstable();
    fingerprint(&numbers)
}
