//! Arrays of one dimension, as in `{1,NULL,"a b"}`. No column of the ledger holds one.

use super::{BUILT_IN, Oid, Row, TEXT, find};

pub fn of(element: Oid) -> Oid {
    find(element).map_or_else(|| of(TEXT), |known| known.array)
}

pub fn element(array: Oid) -> Option<Oid> {
    BUILT_IN.iter().find(|known| known.array == array).map(|known| known.oid)
}

pub fn write(items: impl IntoIterator<Item = Option<String>>) -> String {
    let is_special = |letter| is_space(letter) || "{},\"\\".contains(letter);
    let is_plain = |item: &str| !item.is_empty() && !item.eq_ignore_ascii_case("null") && !item.contains(is_special);
    let items = items.into_iter().map(|item| match item {
        None => "NULL".into(),
        Some(item) if is_plain(&item) => item,
        Some(item) => format!("\"{}\"", item.replace('\\', r"\\").replace('"', "\\\"")),
    });
    format!("{{{}}}", items.collect::<Vec<_>>().join(","))
}

/// `None` if PostgreSQL would refuse the text, or if it has bounds or more dimensions.
pub fn read(text: &str) -> Option<Row> {
    let mut rest = text.trim_matches(is_space).strip_prefix('{')?.trim_start_matches(is_space);
    let mut items = Vec::new();
    while rest != "}" {
        if !items.is_empty() {
            rest = rest.strip_prefix(',')?.trim_start_matches(is_space);
        }
        let (item, after) = rest.strip_prefix('"').map_or_else(|| bare_item(rest), quoted_item)?;
        items.push(item);
        rest = after.trim_start_matches(is_space);
    }
    Some(items)
}

/// Returns the item that `text` holds up to its closing quote, and what follows that.
fn quoted_item(text: &str) -> Option<(Option<String>, &str)> {
    let (mut item, mut letters) = (String::new(), text.chars());
    loop {
        match letters.next()? {
            '"' => return Some((Some(item), letters.as_str())),
            '\\' => item.push(letters.next()?),
            letter => item.push(letter),
        }
    }
}

/// The same for an item without quotes. A backslash keeps a space at its end, and keeps `NULL` from being NULL.
fn bare_item(text: &str) -> Option<(Option<String>, &str)> {
    let (mut item, mut letters, mut kept, mut has_escape) = (String::new(), text.chars(), 0, false);
    while !letters.as_str().starts_with([',', '}']) {
        let letter = letters.next().filter(|letter| !matches!(letter, '"' | '{'))?;
        item.push(if letter == '\\' { letters.next()? } else { letter });
        has_escape |= letter == '\\';
        if !is_space(letter) {
            kept = item.len();
        }
    }
    item.truncate(kept);
    let is_null = !has_escape && item.eq_ignore_ascii_case("null");
    (kept > 0).then(|| ((!is_null).then_some(item), letters.as_str()))
}

/// Drivers leave an item without quotes if it has none of these, so any other space is part of the item.
fn is_space(letter: char) -> bool {
    matches!(letter, ' ' | '\t' | '\n' | '\r' | '\x0b' | '\x0c')
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The items are those that PostgreSQL 15 reads.
    #[test]
    fn items_are_read_as_postgresql_reads_them() {
        let cases: [(&str, &[Option<&str>]); 5] = [
            (" { } ", &[]),
            ("{\u{a0}a,b\u{a0},\u{2003}}", &[Some("\u{a0}a"), Some("b\u{a0}"), Some("\u{2003}")]),
            ("{\ta b\x0b,\n\" c\"\r}", &[Some("a b"), Some(" c")]),
            (r"{a\ ,\ b}", &[Some("a "), Some(" b")]),
            (r#"{null,"NULL",\NULL,""}"#, &[None, Some("NULL"), Some("NULL"), Some("")]),
        ];
        for (text, items) in cases {
            let items = Vec::from_iter(items.iter().map(|item| item.map(String::from)));
            assert_eq!(read(text).as_ref(), Some(&items), "{text}");
            assert_eq!(read(&write(items.clone())), Some(items));
        }
        for text in ["{a,}", "{,a}", "{a,,b}", r#"{"a"b}"#, r#"{a"b"}"#, r"{a\}", "{a}}", "{{a}}", "\u{a0}{a}", "{"] {
            assert_eq!(read(text), None, "{text}");
        }
    }
}
