//! Notices amounts in several currencies, where a column that is not stored says which each is in.

use super::{
    Options, is_identifier,
    layout::Layout,
    number::{code_of, currency_in},
    record::{Record, is_alike, split_camel_case},
};
use anyhow::{Result, bail};
use regex::Regex;
use std::sync::LazyLock;
use troth_model::Table;

static CURRENCY: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?i)currency|\bcurr?\b|ccy|w(ä|ae)hrung|devise|divisa|moneda|moeda|waluta")
        .expect("the pattern is sound")
});
/// A statement names the currency in which a card was used, beside an amount in the account's own. A list of people
/// names the one that each prefers.
static OF_ANOTHER_AMOUNT: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?i)orig|local|foreign|fremd|presentment|source|target|exchange|fx|prefer")
        .expect("the pattern is sound")
});
/// These count for a plain amount only where no other column names its currency.
static OF_A_SIDE_AMOUNT: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"(?i)merchant|fee").expect("the pattern is sound"));
static FOREIGN: LazyLock<Regex> = LazyLock::new(|| Regex::new(r"(?i)foreign|fremd|fx").expect("the pattern is sound"));
static AMOUNT: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"(?i)amount|value|gross|betrag|montant|importe").expect("the pattern is sound"));
static CONVERTED: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?i)bill(ed|ing)|convert|settle|home|base|local|account|payout|reporting|equivalent")
        .expect("the pattern is sound")
});
static NO_MONEY: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"(?ix) ^ (?: year | units | age | stock ) $ | birth
        | (?: ^ | [\W_] ) (?: born | qty | quantity | count | id | no | number | ref | code | zip | phone ) \W* $";
    Regex::new(pattern).expect("the pattern is sound")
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
        for (amount, source) in amounts.flat_map(|field| field.sources.iter().map(move |&source| (field, source))) {
            let heading = name(header, source);
            let spaced = split_camel_case(&heading);
            if currency_in(&spaced.to_uppercase()).is_none()
                && !NO_MONEY.is_match(&spaced)
                && let Some(Candidate { field, name, seen }) = self.of_amounts(header, source)
                && let [(one, line), (other, other_line)] = &seen[..]
                && amount.currency_of_all().is_none_or(|sign| may_stand_for(sign, one) && may_stand_for(sign, other))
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
    fn of_amounts(&self, header: &Record, source: usize) -> Option<&Candidate> {
        let heading = name(header, source);
        let own = qualifiers(&heading);
        let shares_word = |name: &str| qualifiers(name).iter().any(|word| own.contains(word));
        // `Transaction currency` is that of `Transaction amount`. It may be that of a fee too, but not of a billed amount.
        let is_taken = |currency: &str| {
            let of_currency = qualifiers(currency);
            let mut others = (0..header.len()).filter(|&n| n != source).map(|n| name(header, n));
            !shares_word(currency)
                && (CONVERTED.is_match(&heading) || own.is_empty() && !of_currency.is_empty())
                && others.any(|it| AMOUNT.is_match(&it) && !CURRENCY.is_match(&it) && qualifiers(&it) == of_currency)
        };
        let filled = self.0.iter().filter(|column| !column.seen.is_empty() && !is_taken(&column.name));
        // A bare `Currency` just after `Foreign amount` is that one's.
        let follows_another = |column: &Candidate| {
            let before = column.field.checked_sub(1).filter(|&before| before != source).map(|n| name(header, n));
            qualifiers(&column.name).is_empty()
                && before.is_some_and(|it| AMOUNT.is_match(&it) && FOREIGN.is_match(&it) && !shares_word(&it))
        };
        filled
            .filter(|it| shares_word(&it.name) || !(OF_ANOTHER_AMOUNT.is_match(&it.name) || follows_another(it)))
            .min_by_key(|Candidate { name, seen, .. }| {
                (!shares_word(name), OF_A_SIDE_AMOUNT.is_match(name), words(name).count(), seen.len() < 2)
            })
    }
}

fn name(header: &Record, field: usize) -> String {
    String::from_utf8_lossy(header.bytes(field)).trim().into()
}

fn words(name: &str) -> impl Iterator<Item = &str> {
    name.split(|letter: char| !letter.is_alphanumeric()).filter(|word| !word.is_empty())
}

/// The words of a heading that tell which amount it is about.
fn qualifiers(name: &str) -> Vec<String> {
    let name = split_camel_case(name).to_lowercase();
    words(&name).filter(|word| !["amount", "value", "currency", "code"].contains(word)).map(Into::into).collect()
}

/// Many currencies are written with `$`, and two with `¥`.
fn may_stand_for(sign: &str, code: &str) -> bool {
    match sign {
        "$" => !["GBP", "EUR", "JPY", "CNY", "INR", "CHF"].contains(&code),
        "¥" => ["JPY", "CNY"].contains(&code),
        _ => code_of(sign) == code,
    }
}
