//! One field of a CSV file as a value of its column. A field that could mean two things is refused, with the cause.

use anyhow::{Result, anyhow, bail, ensure};
use regex::Regex;
use std::sync::LazyLock;
use troth_model::{Column, Decimal, Type, Value, time};

/// How a file writes its values. Every command that reads CSV takes these options.
#[derive(clap::Args, Clone, Copy, Default)]
pub struct Notation {
    /// Take every whole number in a column of times as seconds since 1970
    ///
    /// Otherwise a number is refused unless it has ten digits, no leading zero, and no reading as YYYYMMDDHH.
    #[arg(long)]
    pub unix_seconds: bool,
}

/// A number with a decimal point or comma, perhaps between signs, brackets or the name of a currency.
static DECIMAL: LazyLock<Regex> = LazyLock::new(|| pattern(r"^\D{0,5}[\d\s,.']*[.,]\d+\D{0,5}$"));

static THOUSANDS: LazyLock<Regex> = LazyLock::new(|| pattern(r"^[+-]?\d{1,3}(,\d{3})+$"));

/// Common ways to write a time that cannot be read, each with the reason. The first that matches applies.
static TIME_FLAWS: LazyLock<[(Regex, &str); 6]> = LazyLock::new(|| {
    [
        (r"^\d{5}([.,]\d+)?$", "may be a date as a spreadsheet counts them, in days"),
        (r"^[+-]?\d+$", "may be a date or a unix time"),
        (r"^[+-]?\d+[.,]\d+([eE][+-]?\d+)?$", "is a number with decimals, which names no time"),
        (
            r"^\d\d?[-/. ]+\d\d?[-/. ]+\d\d",
            "does not start with a full year, and countries order the parts differently",
        ),
        (r"(?i)jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec", "gives its month by name"),
        (r"^\d{4}-\d\d-\d\d([T ]\d\d:\d\d(:\d\d)?Z?)?$", "names a day or a time of day that does not exist"),
    ]
    .map(|(text, flaw)| (pattern(text), flaw))
});

fn pattern(text: &str) -> Regex {
    Regex::new(text).expect("the pattern is sound")
}

impl Notation {
    /// `field` is `None` if there is nothing in it, not even quotes.
    pub fn read(self, field: Option<&[u8]>, column: &Column) -> Result<Value> {
        // Some programs quote every field, so "" means nothing unless the type has an empty value.
        match field.filter(|field| !field.is_empty() || column.kind.parse_literal("").is_some()) {
            Some(field) => {
                let text = str::from_utf8(field).map_err(|_| anyhow!("this is not UTF-8; save the file as UTF-8"))?;
                self.parse(text, &column.kind)
            }
            None if column.nullable => Ok(Value::Null),
            None if column.default != Value::Null => Ok(column.default.clone()),
            None if matches!(column.kind, Type::Text { .. } | Type::Char { .. }) => Ok("".into()),
            None => bail!("it is empty, but the column is NOT NULL and has no default; fill it in"),
        }
    }

    fn parse(self, text: &str, kind: &Type) -> Result<Value> {
        if kind.is_time() {
            return self.parse_time(text.trim(), kind);
        }
        if let Type::Numeric { scale, .. } = kind {
            check_decimal_places(text.trim(), *scale)?;
        }
        match kind.parse(text) {
            Ok(value) => {
                let has_length = matches!(kind, Type::Text { chars_max: Some(_) } | Type::Char { .. });
                ensure!(!has_length || kind.admits(value.cell()), "this text is longer than a {kind} can hold");
                Ok(value)
            }
            Err(_) if kind.is_integer() && THOUSANDS.is_match(text.trim()) => bail!(
                "{text:?} has a comma; remove it if it separates thousands, but if it marks decimals, the file's \
                 units may differ from the column's"
            ),
            Err(_) if kind.is_integer() && DECIMAL.is_match(text.trim()) => bail!(
                "{text:?} is not a whole number, so the file's units may differ from the column's, as pounds do from \
                 pence; if they do, convert every line, including those without decimals"
            ),
            Err(why) => bail!(why),
        }
    }

    fn parse_time(self, text: &str, kind: &Type) -> Result<Value> {
        let number = text.parse::<i128>().ok();
        let value = match number {
            Some(seconds) if self.unix_seconds || cannot_be_a_date(text) => {
                let outside =
                    || anyhow!("{text:?} as unix seconds is outside the years 1 to 9998; is it milliseconds?");
                Some(kind.fit(seconds.into()).ok_or_else(outside)?)
            }
            Some(_) => None,
            None => kind.parse_literal(text),
        };
        value.ok_or_else(|| {
            let known = TIME_FLAWS.iter().find(|(pattern, _)| pattern.is_match(text));
            let flaw = known.map_or_else(|| format!("is not a {kind}"), |(_, flaw)| (*flaw).into());
            let option = if number.is_some() { ", or give --unix-seconds if it counts seconds since 1970" } else { "" };
            anyhow!("{text:?} {flaw}: write it as 2026-03-01 or 2026-03-01T12:00:00Z{option}")
        })
    }
}

/// PostgreSQL would round what a NUMERIC has no places for. In a file that is more likely a wrong unit or separator.
fn check_decimal_places(text: &str, scale: u8) -> Result<()> {
    ensure!(
        !text.contains(','),
        "{text:?} has a comma; write a point before the decimals, and nothing between thousands"
    );
    let Some(number) = Decimal::parse(text).filter(|number| number.scale > scale) else { return Ok(()) };
    ensure!(
        !THOUSANDS.is_match(&text.replace('.', ",")),
        "{text:?} has more decimal places than the column's {scale}; remove the point if it separates thousands"
    );
    ensure!(number.trimmed().scale <= scale, "{text:?} has more decimal places than the column's {scale}; round it");
    Ok(())
}

/// Whether a whole number has ten digits, no sign or leading zero, and no reading as YYYYMMDDHH in 1900 to 2099.
fn cannot_be_a_date(number: &str) -> bool {
    let is_date_and_hour = || {
        let (date, hour) = number.split_at(8);
        matches!(&date[..2], "19" | "20") && time::WrittenTime::parse(&format!("{date} {hour}:00")).is_some()
    };
    number.len() == 10 && !number.starts_with(['0', '+', '-']) && !is_date_and_hour()
}
