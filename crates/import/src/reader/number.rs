//! Numbers as people and banks write them: `-1,250.00`, `1.250,00 €`, `(£25)`, `25.00 DR`.

use super::{
    options::{CreditSign, DecimalMark, Options},
    record::{Form, Record, narrow},
};
use anyhow::{Result, anyhow, bail, ensure};
use regex::Regex;
use std::{num::NonZeroI64, sync::LazyLock};
use troth_model::{Decimal, Type, Value};

/// Not any three capitals will do, or `MAR-25` and `25 MIO` would be amounts.
const CURRENCY_CODES: &str = "AED|ARS|AUD|BDT|BGN|BRL|CAD|CHF|CLP|CNY|COP|CZK|DKK|EGP|ETB|EUR|GBP|GHS|HKD|HUF|IDR|ILS|\
    INR|ISK|JOD|JPY|KES|KRW|LKR|MAD|MXN|MYR|NGN|NOK|NPR|NZD|PEN|PHP|PKR|PLN|RON|RSD|RUB|RWF|SAR|SEK|SGD|THB|TRY|TWD|TZS|\
    UAH|UGX|USD|VND|XAF|XOF|ZAR";
/// Nor will any letters before a sign, since `5 K€` and `5 M$` are not 5. Neither is `5¢`.
const CURRENCY_SIGNS: &str = r"(?:US|AU|CA|NZ|HK|SG|MX|NT|[ACRS])\$|(?:CN|JP)¥|(?:GB|E)£|[\p{Sc}--[¢￠₥]]";

/// A spreadsheet shows a longer number rounded, with an exponent, and saves it so as CSV.
const SPREADSHEET_DIGITS: usize = 11;

/// The digits, with the signs and the currency that may surround them.
static AMOUNT: LazyLock<Regex> = LazyLock::new(|| {
    let currency = format!("{CURRENCY_SIGNS}|{CURRENCY_CODES}");
    let pattern = format!(
        r"(?x) ^ (?<before> [-+−–(\s]* (?<currency>{currency})? [-+−–(\s]* )
        (?<digits> [.,]?[0-9] (?:[0-9.,'’\s]*[0-9])? \.? )
        (?<after> [-+)\s]* (?<currency_after>{currency})? [-+)\s]* (?i:CR|DR)? ) $"
    );
    Regex::new(&pattern).expect("the pattern is sound")
});

/// Reads the numbers of one column.
#[derive(Clone)]
pub struct Numbers {
    kind: Type,
    /// How many of the column's units make one of the file's, if the mapping says.
    factor: Option<NonZeroI64>,
    mark: Option<DecimalMark>,
    credit: Option<CreditSign>,
    /// The stated one, or else that of the first amount that named one.
    currency: Option<String>,
}

/// A number, and how it was written.
pub struct Amount {
    pub number: Decimal,
    pub sign: Sign,
    pub currency: Option<String>,
    pub point: Point,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Sign {
    Absent,
    Plus,
    Minus,
    Credit,
    Debit,
}

#[derive(Clone, Copy)]
pub enum Point {
    Absent,
    Decimal,
    /// It was read as the decimal mark, and could separate thousands.
    Doubtful,
}

impl From<Decimal> for Amount {
    fn from(number: Decimal) -> Self {
        let sign = if number.digits < 0 { Sign::Minus } else { Sign::Absent };
        Self { number, sign, currency: None, point: Point::Absent }
    }
}

impl Numbers {
    pub fn new(kind: &Type, factor: Option<NonZeroI64>, options: &Options) -> Self {
        Self {
            kind: kind.clone(),
            factor,
            mark: options.decimal,
            credit: options.cr,
            currency: options.currency.clone(),
        }
    }

    pub fn currency(&self) -> Option<&str> {
        self.currency.as_deref()
    }

    /// Reads a field, whether it is a text or a sheet's number.
    pub fn read(&mut self, record: &Record, field: usize) -> Result<Amount> {
        let text = record.str(field)?.trim();
        if record.form(field) != Form::Number {
            return self.parse(text);
        }
        let amount = self.parse_cell(text)?;
        let mark = record.marks.iter().find(|(marked, _)| *marked == field && amount.number.digits != 0);
        let Some(&(_, sign)) = mark else { return Ok(amount) };
        if self.is_negative(sign) == (amount.number.digits < 0) {
            return Ok(Amount { sign, ..amount });
        }
        ensure!(
            sign != Sign::Minus,
            "the cell holds {text}, but its format shows it as negative; mend the value or the format"
        );
        ensure!(
            self.credit.is_some(),
            "the cell holds {text}, but its format shows {}; give --cr positive if DR is negative, or --cr negative if \
             CR is",
            if sign == Sign::Credit { "CR" } else { "DR" }
        );
        Ok(Amount { sign, number: Decimal { digits: -amount.number.digits, ..amount.number }, ..amount })
    }

    fn is_negative(&self, mark: Sign) -> bool {
        mark == Sign::Minus || (mark == Sign::Credit) == (self.credit == Some(CreditSign::Negative))
    }

    pub fn parse(&mut self, text: &str) -> Result<Amount> {
        let text = &*narrow(text);
        if let Ok(whole) = text.parse::<i64>() {
            return Ok(Decimal::from(i128::from(whole)).into());
        }
        let Some(parts) = AMOUNT.captures(text) else {
            // This is how a spreadsheet's Accounting format writes zero.
            let beside_dash = text.strip_suffix('-').or(text.strip_prefix('-')).map(str::trim);
            let is_zero = beside_dash.is_some_and(|rest| currency_in(rest) == Some(rest));
            return if is_zero { Ok(Decimal::from(0).into()) } else { self.parse_exponent(text).map(Amount::from) };
        };
        for currency in ["currency", "currency_after"].into_iter().filter_map(|name| parts.name(name)) {
            let first = self.currency.get_or_insert_with(|| currency.as_str().into());
            ensure!(
                first == currency.as_str(),
                "{text:?} is in another currency than {first}, which the others are in"
            );
        }
        ensure!(
            !(parts["digits"].ends_with('.') && parts["after"].trim_start().starts_with('-')),
            "in {text:?}, the dash may be a minus sign or stand for no cents; write the decimal places"
        );
        ensure!(
            !(parts["before"].ends_with(char::is_alphabetic) && parts["digits"].starts_with(['.', ','])),
            "in {text:?}, the mark may end the currency's code or begin the decimals; remove it, or write a 0 before it"
        );
        let around = [&parts["before"], &parts["after"]].concat();
        let around = self.currency.as_ref().map_or(around.clone(), |currency| around.replace(currency, ""));
        let (sign, is_negative) = match String::from_iter(around.split_whitespace()).to_uppercase().as_str() {
            "" => (Sign::Absent, false),
            "+" => (Sign::Plus, false),
            "-" | "−" | "–" | "()" => (Sign::Minus, true),
            "CR" => (Sign::Credit, self.is_negative(Sign::Credit)),
            "DR" => (Sign::Debit, self.is_negative(Sign::Debit)),
            _ => return Err(self.no_number(text)),
        };
        let digits = &parts["digits"];
        let number = self.parse_digits(digits, text)?;
        let point = match with_mark(digits, '.').filter(|_| digits.contains('.')) {
            None => Point::Absent,
            Some(_) if self.mark.is_none() && with_mark(digits, ',').is_some() => Point::Doubtful,
            Some(_) => Point::Decimal,
        };
        let currency = parts.name("currency").or(parts.name("currency_after")).map(|found| found.as_str().into());
        let number = Decimal { digits: if is_negative { -number.digits } else { number.digits }, ..number };
        Ok(Amount { number, sign, currency, point })
    }

    /// Reads a sheet's number. Binary arithmetic leaves noise in a difference: 70 - 68.82 is saved as 1.18000000000001.
    pub fn parse_cell(&self, text: &str) -> Result<Amount> {
        /// The noise of a difference of amounts below a hundred million lies beyond so many places.
        const SURE_PLACES: u8 = 7;
        let number = Decimal::parse(text).ok_or_else(|| anyhow!("the number is too small"))?;
        let places = self.kind.scale() + self.factor.map_or(0, |factor| factor.unsigned_abs().ilog10() as u8);
        let rounded = number.rounded(SURE_PLACES as i8).map_or(number, Decimal::trimmed);
        // Noise fills all the digits that a spreadsheet keeps, as a small number that was typed does not.
        let is_noise =
            number.digits.unsigned_abs() >= 10u128.pow(11) && places + 3 <= SURE_PLACES && rounded.scale <= places;
        Ok(if is_noise { rounded } else { number }.into())
    }

    /// Whether the column holds whole numbers, and the mapping does not say of what.
    pub fn lacks_unit(&self) -> bool {
        self.kind.is_integer() && self.factor.is_none()
    }

    /// Refuses money in a column of whole numbers, unless the mapping states the unit.
    pub fn check_unit(&self, text: &str) -> Result<()> {
        let text = &*narrow(text);
        if !self.lacks_unit() || text.parse::<i64>().is_ok() {
            return Ok(());
        }
        let Some(parts) = AMOUNT.captures(text.trim()) else { return Ok(()) };
        // Data frames write a whole number as 7.0, while money has two places.
        let is_whole = self.parse_digits(&parts["digits"], text).is_ok_and(|n| n.scale < 2 && n.whole().is_some());
        ensure!(
            is_whole && parts.name("currency").or(parts.name("currency_after")).is_none(),
            "{text:?} is not a plain whole number, so the file's units may differ from the column's, as pounds do \
             from pence; state the unit in a --mapping, as multiply = 100"
        );
        Ok(())
    }

    /// PostgreSQL would round what the column has no places for. In a file that is more likely a wrong unit or mark.
    pub fn fit(&self, number: Decimal, text: &str) -> Result<Value> {
        let factor = self.factor.map_or(1, NonZeroI64::get);
        let digits = number.digits.checked_mul(factor.into()).ok_or_else(|| self.no_number(text))?;
        let number = Decimal { digits, ..number }.trimmed();
        let places = self.kind.scale();
        if number.scale > places {
            let times = if factor == 1 { String::new() } else { format!(" times {factor}") };
            bail!("{text:?}{times} has more decimal places than the column's {places}; round it");
        }
        self.kind.fit(number).ok_or_else(|| self.no_number(text))
    }

    fn parse_exponent(&self, text: &str) -> Result<Decimal> {
        let number = Decimal::parse(text).ok_or_else(|| self.no_number(text))?;
        // 7E+00 has all its digits, and 1.23457E+11 may not.
        let written = text.bytes().take_while(|byte| !byte.is_ascii_alphabetic()).filter(u8::is_ascii_digit).count();
        let length = number.digits.unsigned_abs().to_string().len();
        ensure!(
            length <= written || !self.kind.is_integer() && length <= SPREADSHEET_DIGITS,
            "{text:?} has an exponent, so a spreadsheet may have rounded it; write all its digits"
        );
        Ok(number)
    }

    fn parse_digits(&self, digits: &str, text: &str) -> Result<Decimal> {
        // With three places, 1.250 is read as SQL reads it. So a comma may not pass for the mark on another line.
        let has_three_places = self.kind.scale() >= 3;
        match (self.mark, with_mark(digits, '.'), with_mark(digits, ',')) {
            (_, None, None) => Err(self.no_number(text)),
            (Some(DecimalMark::Point), Some(number), _) | (Some(DecimalMark::Comma), _, Some(number)) => Ok(number),
            (Some(_), ..) => bail!("{text:?} does not have the decimal mark that --decimal states"),
            (None, Some(number), other) if has_three_places && !digits.contains(',') || other == Some(number) => {
                Ok(number)
            }
            (None, Some(number), None) => Ok(number),
            (None, None, Some(number)) if !has_three_places => Ok(number),
            (None, ..) => bail!(
                "in {text:?}, the {} may mark decimals or separate thousands; give --decimal point or --decimal comma",
                if digits.contains(',') { "comma" } else { "point" }
            ),
        }
    }

    fn no_number(&self, text: &str) -> anyhow::Error {
        if self.kind.is_number() {
            anyhow!("{text:?} is not a {}: write {}", self.kind, self.kind.spelling())
        } else {
            anyhow!("{text:?} is not a number")
        }
    }
}

/// The first sign or code of a currency in a text.
pub fn currency_in(text: &str) -> Option<&str> {
    static CURRENCY: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(&format!(r"({CURRENCY_SIGNS})|(?:^|\PL)({CURRENCY_CODES})(?:$|\PL)")).expect("the pattern is sound")
    });
    CURRENCY.captures(text).map(|found| found.extract::<1>().1[0])
}

/// The code for which the sign of a currency usually stands.
pub fn code_of(currency: &str) -> &str {
    match currency {
        "£" | "GB£" => "GBP",
        "€" => "EUR",
        "$" | "US$" => "USD",
        "₹" => "INR",
        other => other,
    }
}

/// Refuses what a spreadsheet leaves of a long reference when it saves a CSV file.
pub fn check_unrounded(text: &[u8]) -> Result<()> {
    static ROUNDED: LazyLock<regex::bytes::Regex> =
        LazyLock::new(|| regex::bytes::Regex::new(r"^[1-9]([.,][0-9]+)?E\+[0-9]{2,3}$").expect("the pattern is sound"));
    ensure!(
        !ROUNDED.is_match(text),
        "{:?} has an exponent, so a spreadsheet may have rounded it, and the line could not be told from others; write \
         all its digits, or give --verbatim if it is meant",
        String::from_utf8_lossy(text)
    );
    Ok(())
}

pub fn absolute(number: Decimal) -> Decimal {
    Decimal { digits: number.digits.saturating_abs(), ..number }
}

/// Reads digits with this decimal mark. One other character may part them in threes, or in India's twos and a last three.
fn with_mark(digits: &str, mark: char) -> Option<Decimal> {
    let (whole, places) = digits.split_once(mark).unwrap_or((digits, ""));
    let Some(separator) = whole.chars().find(|character| !character.is_ascii_digit()) else {
        return Decimal::parse(&format!("{whole}.{places}"));
    };
    let groups = Vec::from_iter(whole.split(separator));
    let [first, middle @ .., last] = &groups[..] else { return None };
    let has_groups_of = |size| (1..=size).contains(&first.len()) && middle.iter().all(|group| group.len() == size);
    let is_grouped = !first.starts_with('0') && last.len() == 3 && (has_groups_of(3) || has_groups_of(2));
    Decimal::parse(&format!("{}.{places}", groups.concat())).filter(|_| is_grouped)
}
