//! Notices amounts in several currencies, where a column that is not stored says which each is in.

use super::{
    Options, is_identifier,
    layout::Layout,
    number::{code_of, currency_in},
    record::{Record, is_alike},
};
use anyhow::{Result, bail};
use regex::Regex;
use std::sync::LazyLock;
use troth_model::Table;

static CURRENCY: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?i)currency|\bcurr?\b|ccy|w(ä|ae)hrung|devise|divisa|moneda|moeda|waluta")
        .expect("the pattern is sound")
});
/// A statement names the currency in which a card was used, beside an amount in the account's own.
static OF_ANOTHER_AMOUNT: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?i)orig|local|foreign|fremd|presentment|source|target|exchange|fx").expect("the pattern is sound")
});

/// The columns that have held nothing but currencies so far.
pub struct CurrencyColumns(Vec<Candidate>);

struct Candidate {
    field: usize,
    name: String,
    /// Its first two currencies, each with its line.
    seen: Vec<(String, u64)>,
}

impl CurrencyColumns {
    pub fn new(header: &Record) -> Self {
        Self((0..header.len()).map(|field| Candidate { field, name: name(header, field), seen: Vec::new() }).collect())
    }

    pub fn see(&mut self, row: &Record) {
        self.0.retain_mut(|Candidate { field, name, seen }| {
            let text = row.str(*field).unwrap_or_default().trim().to_uppercase();
            let code = code_of(&text);
            if code.is_empty() || seen.iter().any(|(other, _)| other == code) {
                return true;
            }
            let is_named = CURRENCY.is_match(name);
            let is_currency = currency_in(code) == Some(code)
                || is_named && code.len() == 3 && code.bytes().all(|byte| byte.is_ascii_alphabetic());
            seen.extend((is_currency && seen.len() < 2).then(|| (code.into(), row.line)));
            is_currency || is_named
        });
    }

    /// Call it after the last row.
    pub fn check(&self, header: &Record, layout: &Layout, table: &Table, options: &Options) -> Result<()> {
        let amounts = layout.fields.iter().filter(|field| field.reads_amounts() && !is_identifier(table, field.place));
        let headings = amounts.flat_map(|field| &field.sources).map(|&source| name(header, source));
        for heading in headings.filter(|heading| currency_in(&heading.to_uppercase()).is_none()) {
            if let Some(Candidate { field, name, seen }) = self.of_amounts(&heading)
                && let [(one, line), (other, other_line)] = &seen[..]
                && !layout.stores(*field)
                && !options.skip_column.iter().any(|skipped| is_alike(skipped, name))
            {
                bail!(
                    "{name:?} is {one} on line {line} and {other} on line {other_line}, so {heading:?} may mix \
                     currencies; store that column, choose one currency by [only] in a --mapping, or give \
                     --skip-column {name:?} if it is not about these amounts"
                );
            }
        }
        Ok(())
    }

    /// `Converted currency` goes with `Converted amount`, and a plain `Currency` with any other.
    fn of_amounts(&self, heading: &str) -> Option<&Candidate> {
        let qualifiers = || words(heading).filter(|word| !is_alike(word, "amount") && !is_alike(word, "value"));
        let shares_word = |name: &str| words(name).any(|word| qualifiers().any(|other| is_alike(word, other)));
        let filled = self.0.iter().filter(|column| !column.seen.is_empty());
        filled
            .filter(|column| shares_word(&column.name) || !OF_ANOTHER_AMOUNT.is_match(&column.name))
            .min_by_key(|column| (!shares_word(&column.name), words(&column.name).count(), column.seen.len() < 2))
    }
}

fn name(header: &Record, field: usize) -> String {
    String::from_utf8_lossy(header.bytes(field)).trim().into()
}

fn words(name: &str) -> impl Iterator<Item = &str> {
    name.split(|letter: char| !letter.is_alphanumeric()).filter(|word| !word.is_empty())
}
