//! One condition of a mapping's `[only]`, `[except]` or `[require]`. It reads amounts and times as stored ones are read.

use super::{
    Options,
    field::Field,
    mapping::Choices,
    meaning,
    number::{Amount, Numbers, code_of},
    options::{CreditSign, Dates, DecimalMark},
    record::{Form, Record, is_alike},
    time,
};
use anyhow::{Context, Result, bail};
use regex::Regex;
use std::sync::LazyLock;
use troth_model::{Decimal, Type, Value};

/// Two codes of this many digits are not meant to differ only by their leading zeros, as 7 and 007 may be.
const LONG_CODE_DIGITS: usize = 5;

pub struct Filter<'a> {
    pub name: &'a str,
    pub field: usize,
    pub choices: &'a Choices,
    /// Whether the mapping stores the field as an amount, and whether as a time.
    is_amount: bool,
    is_time: bool,
    /// All the fields that the mapping stores as amounts.
    amount_fields: Vec<usize>,
    /// First by the file's options, and then by the others that it could have had.
    readings: Vec<Reading>,
    /// The first line whose field is only what a spreadsheet leaves of a choice, and that choice.
    near_miss: Option<(u64, &'a str)>,
    /// Some field has zeros that a spreadsheet would have dropped.
    keeps_zeros: bool,
}

/// What the choices mean under some options.
struct Reading {
    options: Options,
    numbers: Numbers,
    /// Each with whether the mapping has it in quotes.
    amounts: Vec<(Amount, bool)>,
    times: Vec<(Type, Value)>,
}

impl<'a> Filter<'a> {
    pub fn new(name: &'a str, field: usize, choices: &'a Choices) -> Self {
        Self {
            name,
            field,
            choices,
            is_amount: false,
            is_time: false,
            amount_fields: Vec::new(),
            readings: Vec::new(),
            near_miss: None,
            keeps_zeros: false,
        }
    }

    /// Reads the choices, once it is known which `fields` are stored.
    pub fn bind(&mut self, fields: &[Field], options: &Options, has_decimal_points: bool) {
        let stored = || fields.iter().filter(|stored| stored.sources.contains(&self.field));
        let amount = stored().find(|stored| stored.reads_amounts());
        let time_kind = stored().map(|stored| &stored.column.kind).find(|kind| kind.is_time());
        (self.is_amount, self.is_time) = (amount.is_some(), time_kind.is_some());
        self.amount_fields = fields.iter().filter(|it| it.reads_amounts()).flat_map(|it| it.sources.clone()).collect();
        // A line that is left out raises no doubt in its column, so here only the file can settle what 1.250 means.
        let settled = amount.filter(|_| has_decimal_points || options.verbatim);
        let others =
            [(DecimalMark::Point, Dates::Dmy), (DecimalMark::Comma, Dates::Mdy)].map(|(mark, order)| Options {
                decimal: options.decimal.or(Some(mark)),
                dates: options.dates.or(Some(order)),
                cr: options.cr.or(Some(if order == Dates::Dmy { CreditSign::Positive } else { CreditSign::Negative })),
                ..options.clone()
            });
        for (place, options) in [options.clone()].into_iter().chain(others).enumerate() {
            let numbers =
                settled.map_or_else(|| Numbers::new(&Type::Integer, None, &options), |it| it.numbers_under(&options));
            let amount = |text: &String| {
                let stated = self.readings.first().and_then(|stated| stated.numbers.clone().parse(text).ok());
                let plain = || Decimal::parse(text).map(Amount::from);
                let own = || numbers.clone().parse(text).ok();
                if place == 0 { own().or_else(plain) } else { stated.or_else(own) }
            };
            let quoted = self.choices.quoted.iter().filter_map(amount).map(|amount| (amount, true));
            let amounts = quoted.chain(self.choices.numbers.iter().map(|&number| (number.into(), false))).collect();
            let times = self.choices.texts.iter().filter_map(|text| {
                let kind = time_kind.filter(|kind| **kind != Type::Date || !text.contains(':')).unwrap_or(&Type::Time);
                Some((kind.clone(), time::parse(text, kind, &options).ok()?))
            });
            self.readings.push(Reading { amounts, times: times.collect(), numbers, options });
        }
    }

    pub fn see(&mut self, record: &Record) {
        let found = record.str(self.field).unwrap_or_default().trim();
        if self.keeps_zeros || Decimal::parse(found).is_none() {
            return;
        }
        self.keeps_zeros = meaning::of_text(found) != found;
        if let Some(choice) = self.choices.quoted.iter().find(|choice| meaning::of_text(choice) == found)
            && matches!(self.matches(record), Ok(false))
        {
            self.near_miss.get_or_insert((record.line, choice));
        }
    }

    /// Call it after the last record.
    pub fn check_column(&self) -> Result<()> {
        let Some((line, choice)) = self.near_miss.filter(|_| !self.keeps_zeros) else { return Ok(()) };
        bail!(
            "column {}: {:?} on line {line} may be the mapping's {choice:?}, if a spreadsheet has dropped its zeros; \
             name both in the mapping if they are the same, or else take {choice:?} out of it",
            self.name,
            meaning::of_text(choice)
        )
    }

    /// It fails if the answer depends on an option that was not given.
    pub fn matches(&self, record: &Record) -> Result<bool> {
        let in_column = || format!("column {}", self.name);
        let found = record.str(self.field).with_context(in_column)?.trim();
        if self.choices.quoted.iter().any(|text| is_alike(text, found) || is_same_whole_number(text, found)) {
            return Ok(true);
        }
        let (stated, others) = self.readings.split_first().expect("the filter is bound");
        if self.has_time(stated, found) {
            return Ok(true);
        }
        if record.is_merged(self.field) && self.choices.quoted.iter().any(String::is_empty) {
            // A line with no amount of its own only continues the one above.
            let has_own = |&field: &usize| field < record.len() && record.is_filled(field) && !record.is_merged(field);
            if !self.amount_fields.is_empty() && !self.amount_fields.iter().any(has_own) {
                return Ok(true);
            }
            bail!(
                "{}: the cell is merged with one above, so it may or may not count as empty; unmerge it",
                in_column()
            );
        }
        if others.iter().any(|other| self.has_time(other, found)) {
            bail!("{}: {found:?} may be a date that the mapping names; give --dates dmy or --dates mdy", in_column());
        }
        if self.readings.iter().all(|reading| reading.amounts.is_empty()) {
            return Ok(false);
        }
        let read = |reading: &Reading| reading.numbers.clone().read(record, self.field);
        match read(stated) {
            Ok(amount) if self.has_amount(stated, record, &amount) => Ok(true),
            Ok(amount) if others.iter().any(|other| self.has_amount(other, record, &amount)) => bail!(
                "{}: {found:?} may be an amount that the mapping names; write that without quotes or separators",
                in_column()
            ),
            Err(why) if others.iter().any(|it| read(it).is_ok_and(|amount| self.has_amount(it, record, &amount))) => {
                Err(why.context(in_column()))
            }
            Err(_) => Ok(self.choices.texts.iter().any(|text| text == found)),
            Ok(_) => Ok(false),
        }
    }

    fn has_amount(&self, reading: &Reading, record: &Record, found: &Amount) -> bool {
        let is_amount = self.is_amount || record.form(self.field) == Form::Number;
        let is_code = has_leading_zero(record.bytes(self.field));
        reading.amounts.iter().filter(|(_, is_quoted)| is_amount || !(*is_quoted || is_code)).any(|(wanted, _)| {
            let currencies = wanted.currency.as_deref().zip(found.currency.as_deref());
            wanted.number.compare(found.number).is_eq()
                && currencies.is_none_or(|(one, other)| code_of(one) == code_of(other))
        })
    }

    fn has_time(&self, reading: &Reading, found: &str) -> bool {
        // A seat such as 1-2-10 reads as a date too.
        (self.is_time || found.len() > 8)
            && (reading.times.iter())
                .any(|(kind, wanted)| time::parse(found, kind, &reading.options).is_ok_and(|time| time == *wanted))
    }
}

/// Whether they are one whole number under any options, as `0.00` and `0` are, or one long code.
fn is_same_whole_number(one: &str, other: &str) -> bool {
    static WHOLE: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r"^[-+]?(?:[0-9]+(?:\.00)?|[0-9]{1,3}(?:,[0-9]{3})+\.00)$").expect("the pattern is sound")
    });
    let bare = |text: &str| {
        let bare = WHOLE.is_match(text).then(|| meaning::of_text(&text.replace(',', "")))?;
        (bare.len() >= LONG_CODE_DIGITS || !has_leading_zero(text.as_bytes())).then_some(bare)
    };
    bare(one).is_some_and(|number| bare(other) == Some(number))
}

fn has_leading_zero(text: &[u8]) -> bool {
    matches!(text, [b'0', b'0'..=b'9', ..])
}
