//! `= ANY($1)`, which is how drivers pass a list. Troth's SQL has no arrays, so it becomes `IN ($1, ...)`.

use super::{
    control::Words,
    problem::{Checked, Problem},
    types::{self, Oid, array},
};
use sqlparser::{keywords::Keyword, tokenizer::Token};
use troth_model::Datum;

const LISTS_MAX: usize = 16;
const ITEMS_MAX: usize = 10_000;

/// A parameter that is an array.
pub struct List {
    /// Counted from 0.
    pub parameter: usize,
    /// Of its `)`, in bytes.
    end: usize,
}

/// The text with `IN` for each such `= ANY`, and all else in its place.
pub fn find(text: &str, words: &Words) -> (String, Vec<List>) {
    let (mut text, mut lists, tokens) = (text.to_owned(), Vec::new(), words.tokens());
    let found = tokens.array_windows().enumerate().filter_map(|(n, five): (_, &[_; 5])| {
        match five.each_ref().map(|each| &each.token) {
            [Token::Eq, Token::Word(any), Token::LParen, Token::Placeholder(name), Token::RParen] => {
                Some((n, number(name)?)).filter(|_| any.keyword == Keyword::ANY)
            }
            _ => None,
        }
    });
    for (n, parameter) in found.take(LISTS_MAX) {
        // Anywhere else, it would stand for its first item.
        let uses = tokens
            .iter()
            .filter(|each| matches!(&each.token, Token::Placeholder(name) if number(name) == Some(parameter)));
        if uses.count() == 1 {
            let any = words.start_of(n)..words.start_of(n + 2);
            text.replace_range(any.clone(), &(" IN".to_owned() + &" ".repeat(any.len().saturating_sub(3))));
            lists.push(List { parameter, end: words.start_of(n + 4) });
        }
    }
    (text, lists)
}

fn number(placeholder: &str) -> Option<usize> {
    placeholder.strip_prefix('$')?.parse::<usize>().ok()?.checked_sub(1)
}

/// A list's first item takes its place, and the others become new parameters. `oids` gains their types.
pub fn spread(lists: &[List], text: &mut String, values: &mut Vec<Datum>, oids: &mut Vec<Oid>) -> Checked<()> {
    for &List { parameter, end } in lists.iter().rev() {
        let missing = || Problem::new("42P02", format!("${} has no value", parameter + 1));
        let Some(written) = types::text(values.get(parameter).ok_or_else(missing)?.clone()) else { continue };
        let (oid, items) = array::element(oids[parameter])
            .zip(array::read(&written))
            .ok_or_else(|| Problem::new("22P02", format!("${} is not an array", parameter + 1)))?;
        if !(1..=ITEMS_MAX).contains(&items.len()) {
            return Err(Problem::unsupported(format!("ANY of no items, or of over {ITEMS_MAX}")));
        }
        let mut items = items.into_iter().map(|item| types::parameter(oid, item)).collect::<Checked<Vec<_>>>()?;
        (values[parameter], oids[parameter]) = (items.remove(0), oid);
        text.insert_str(end, &String::from_iter((1..=items.len()).map(|n| format!(",${}", values.len() + n))));
        values.extend(items);
        oids.resize(values.len(), oid);
    }
    Ok(())
}
