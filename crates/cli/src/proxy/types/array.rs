//! Arrays of one dimension, as in `{1,NULL,"a b"}`. No column of the ledger holds one.

use super::{BUILT_IN, Oid, Row, TEXT, find};

pub fn of(element: Oid) -> Oid {
    find(element).map_or_else(|| of(TEXT), |known| known.array)
}

pub fn element(array: Oid) -> Option<Oid> {
    BUILT_IN.iter().find(|known| known.array == array).map(|known| known.oid)
}

pub fn write(items: impl IntoIterator<Item = Option<String>>) -> String {
    let is_plain = |item: &str| {
        !item.is_empty() && !item.eq_ignore_ascii_case("null") && item.chars().all(|c| c.is_alphanumeric() || c == '_')
    };
    let items = items.into_iter().map(|item| match item {
        None => "NULL".into(),
        Some(item) if is_plain(&item) => item,
        Some(item) => format!("\"{}\"", item.replace('\\', r"\\").replace('"', "\\\"")),
    });
    format!("{{{}}}", items.collect::<Vec<_>>().join(","))
}

pub fn read(text: &str) -> Option<Row> {
    let inside = text.trim().strip_prefix('{')?.strip_suffix('}')?.trim();
    let (mut items, mut letters) = (Vec::new(), inside.chars());
    let (mut item, mut in_quotes, mut was_quoted) = (String::new(), false, false);
    while !inside.is_empty() {
        match letters.next() {
            Some('\\') => item.push(letters.next()?),
            Some('"') => (in_quotes, was_quoted) = (!in_quotes, true),
            Some(letter) if in_quotes => item.push(letter),
            Some('{' | '}') => return None,
            Some(' ') if was_quoted || item.is_empty() => {}
            Some(letter) if letter != ',' => item.push(letter),
            end => {
                let (item, is_bare) = (std::mem::take(&mut item), !std::mem::take(&mut was_quoted));
                let item = if is_bare { item.trim_end().into() } else { item };
                items.push(Some(item).filter(|item| !(is_bare && item.eq_ignore_ascii_case("null"))));
                if end.is_none() {
                    break;
                }
            }
        }
    }
    (!in_quotes).then_some(items)
}
