//! The INSERT that Django's `bulk_create` writes, with an array for each column. Troth has no arrays, so it is spelt out.

use super::{control::Words, types::array};
use sqlparser::tokenizer::Token;
use troth_model::Table;

/// `INSERT ... SELECT * FROM UNNEST(('{1,2}')::int[], ...)` as the same INSERT with VALUES. `None` for any other statement.
pub fn as_values(text: &str, words: &Words) -> Option<String> {
    let tokens = words.tokens();
    let is_at = |place: usize, wanted: &[&str]| {
        let found = tokens.get(place..place + wanted.len()).unwrap_or_default();
        !found.is_empty() && found.iter().zip(wanted).all(|(token, word)| token.to_string().eq_ignore_ascii_case(word))
    };
    if !is_at(0, &["insert"]) || !tokens.iter().any(|each| each.token == Token::LBracket) {
        return None;
    }
    // Takes the cast of an array, and gives that of an item, with the place after it.
    let cast_at = |place: usize| {
        let end = (place + 1..tokens.len()).find(|&end| !matches!(tokens[end].token, Token::Word(_)))?;
        let cast = Vec::from_iter(tokens[place..end].iter().map(ToString::to_string)).join(" ");
        (is_at(place, &["::"]) && is_at(end, &["[", "]"])).then_some((cast, end + 2))
    };
    let start = (0..tokens.len()).find(|&place| is_at(place, &["select", "*", "from", "unnest", "("]))?;
    // Each array follows a bracket or a comma, which `next` is at.
    let (mut next, mut columns) = (start + 4, Vec::new());
    while columns.is_empty() || (is_at(next, &[","]) && columns.len() < Table::COLUMNS_MAX) {
        let (Token::SingleQuotedString(items) | Token::EscapedStringLiteral(items)) = &tokens.get(next + 2)?.token
        else {
            return None;
        };
        // psycopg casts the text of some arrays itself.
        let (inner, place) = cast_at(next + 3).unwrap_or((String::new(), next + 3));
        let (outer, end) = cast_at(place + 1).filter(|_| is_at(next + 1, &["("]) && is_at(place, &[")"]))?;
        columns.push((array::read(items)?, inner + &outer));
        next = end;
    }
    let count = columns.iter().map(|(items, _)| items.len()).max().filter(|&count| count > 0 && is_at(next, &[")"]))?;
    let mut sql = format!("{}VALUES ", &text[..words.start_of(start)]);
    for row in 0..count {
        for (n, (items, casts)) in columns.iter().enumerate() {
            let item = items.get(row).and_then(Option::as_ref).map(|item| format!("'{}'", item.replace('\'', "''")));
            let before = if n > 0 {
                ","
            } else if row > 0 {
                "),("
            } else {
                "("
            };
            sql += &format!("{before}{}{casts}", item.as_deref().unwrap_or("NULL"));
            // This is already long enough for the parser to refuse it as too long.
            if sql.len() > troth_sql::TEXT_BYTES_MAX {
                return Some(sql);
            }
        }
    }
    let is_last = next + 1 == tokens.len() || is_at(next + 1, &["on"]) || is_at(next + 1, &["returning"]);
    is_last.then(|| sql + &text[words.start_of(next)..])
}
