//! The value of one column, read from a record. What could mean two things is refused, with the cause and the option.

use super::{
    Options,
    compact_times::CompactTimes,
    doubts::Doubts,
    half_converted::HalfConverted,
    mapping::{Rule, Text},
    number::{self, Amount, Numbers, Sign, absolute},
    options::{CreditSign, Dates},
    record::{Form, Record, find_name, is_alike},
    time,
};
use anyhow::{Context, Result, anyhow, bail, ensure};
use itertools::Itertools;
use std::borrow::Cow;
use troth_model::{Column, Datum, Decimal, Operator, Type, Value};

pub struct Field<'a> {
    /// Among the table's declared columns.
    pub place: usize,
    pub column: &'a Column,
    /// The record's fields for the rule's `from`, and then for its `minus`.
    pub sources: Vec<usize>,
    /// What the file calls those fields.
    pub heading: String,
    /// Even a quoted blank is NULL, since only one row could have it as its key.
    pub takes_blank_for_null: bool,
    compact_times: CompactTimes,
    doubts: Doubts,
    half_converted: HalfConverted,
    rule: &'a Rule,
    options: &'a Options,
    numbers: Numbers,
    /// The rule's `value` or `default`: what the column gets if no source holds anything.
    fallback: Option<Value>,
    /// In the order of the rule's `translate`.
    translations: Vec<Value>,
    /// Those of them that the mapping gives to money going out, if it says.
    outgoing: Option<Vec<Value>>,
    positive: Option<Value>,
    negative: Option<Value>,
    /// What the sources held in the last record, if they hold amounts.
    amounts: Vec<Amount>,
    /// Whether the first amount under `minus` had a minus sign.
    are_debits_negative: Option<bool>,
    /// Some amount other than 0 has named no currency.
    has_bare_amount: bool,
}

impl<'a> Field<'a> {
    pub fn new(
        place: usize,
        column: &'a Column,
        sources: Vec<usize>,
        rule: &'a Rule,
        options: &'a Options,
    ) -> Result<Self> {
        let constant = |text: &Text| constant(&text.0, &column.kind, options);
        let translations: Vec<_> = rule.translate.values().map(constant).collect::<Result<_>>()?;
        let outgoing = rule.outgoing.as_ref().map(|texts| texts.iter().map(constant).collect::<Result<Vec<_>>>());
        let outgoing = outgoing.transpose()?;
        ensure!(
            outgoing.iter().flatten().all(|value| translations.contains(value)),
            "outgoing may list only the values that translate gives"
        );
        Ok(Self {
            place,
            column,
            sources,
            heading: String::new(),
            takes_blank_for_null: false,
            compact_times: CompactTimes::default(),
            doubts: Doubts::default(),
            half_converted: HalfConverted::default(),
            rule,
            options,
            numbers: Numbers::new(&column.kind, rule.multiply, options),
            fallback: rule.value.as_ref().or(rule.default.as_ref()).map(constant).transpose()?,
            translations,
            outgoing,
            positive: rule.positive.as_ref().map(constant).transpose()?,
            negative: rule.negative.as_ref().map(constant).transpose()?,
            amounts: Vec::new(),
            are_debits_negative: None,
            has_bare_amount: false,
        })
    }

    /// A mapping can state its form of time once, so a single number that may be a date is reason enough to ask.
    pub fn of_mapping(mut self) -> Self {
        self.compact_times.doubts_every_date = true;
        self
    }

    /// How an error names it: by the file's column, and by the table's if that has another name.
    pub fn name(&self) -> String {
        match self.is_constant() || is_alike(&self.heading, &self.column.name) {
            true => format!("column {}", self.column.name),
            false => format!("column {:?}, which fills {}", self.heading, self.column.name),
        }
    }

    pub fn is_translated(&self) -> bool {
        !self.translations.is_empty()
    }

    /// Each translated value, with its sign if the mapping lists the outgoing ones, or translates a word such as DEBIT to it.
    /// Such a word needs its opposite beside it, since IN may be a country and Dr a title.
    pub fn directions(&self) -> impl Iterator<Item = (Value, Option<i128>)> {
        let sign_of = |text: &String| match &*text.to_lowercase() {
            "credit" | "cr" | "in" | "deposit" => Some(1),
            "debit" | "dr" | "out" | "withdrawal" => Some(-1),
            _ => None,
        };
        let has_opposites = !self.rule.translate.keys().filter_map(sign_of).all_equal();
        self.translations.iter().unique().map(move |value| {
            let texts = self.rule.translate.keys().zip(&self.translations).filter(|(_, it)| *it == value);
            let sign = match &self.outgoing {
                Some(outgoing) => Some(if outgoing.contains(value) { -1 } else { 1 }),
                None => texts.filter_map(|(text, _)| sign_of(text)).all_equal_value().ok().filter(|_| has_opposites),
            };
            (value.clone(), sign)
        })
    }

    /// If it chooses its value by an amount's sign, those values with their signs.
    pub fn values_by_sign(&self) -> Option<Vec<(Value, i128)>> {
        let values = [(&self.positive, 1), (&self.negative, -1)].into_iter();
        Some(Vec::from_iter(values.filter_map(|(value, sign)| Some((value.clone()?, sign)))))
            .filter(|it| !it.is_empty())
    }

    pub fn drops_sign(&self) -> bool {
        self.rule.absolute
    }

    pub fn factor(&self) -> i128 {
        self.rule.multiply.map_or(1, |factor| factor.get().into())
    }

    /// Whether it stores the numbers that it reads.
    pub fn holds_amounts(&self) -> bool {
        self.column.kind.is_number()
            && !(self.is_constant() || self.is_translated())
            && self.positive.is_none()
            && self.negative.is_none()
    }

    pub fn has_decimals(&self) -> bool {
        self.column.kind.scale() > 0 || self.rule.multiply.is_some_and(|factor| factor.unsigned_abs().get() > 1)
    }

    /// Whether some row has had a time of day with no zone.
    pub fn has_local_time(&self) -> bool {
        self.doubts.has_local_time()
    }

    pub fn is_constant(&self) -> bool {
        self.sources.is_empty()
    }

    pub fn reads_amounts(&self) -> bool {
        self.positive.is_some()
            || self.negative.is_some()
            || self.column.kind.is_number() && self.translations.is_empty()
    }

    /// How it would read amounts under other options.
    pub fn numbers_under(&self, options: &Options) -> Numbers {
        Numbers::new(&self.column.kind, self.rule.multiply, options)
    }

    /// The currency that every amount so far has named.
    pub fn currency_of_all(&self) -> Option<&str> {
        self.numbers.currency().filter(|_| !self.has_bare_amount)
    }

    pub fn is_filled(&self, record: &Record) -> bool {
        self.sources.iter().any(|&source| record.is_filled(source))
    }

    /// Whether it stores whole numbers, and the mapping does not say of what.
    pub fn lacks_unit(&self) -> bool {
        self.numbers.lacks_unit() && self.holds_amounts()
    }

    /// Whether it takes a time of day in the record for UTC, only because nothing says otherwise.
    fn has_clock_without_zone(&self, record: &Record) -> bool {
        time::is_instant(&self.column.kind)
            && self.options.time_zone.is_none()
            && matches!(self.text(record), Ok(Some(text)) if text.contains(':') && !time::has_offset(&text))
    }

    /// The instant that it would read in the record without `--time-zone`.
    pub fn time_without_zone(&self, record: &Record) -> Option<Value> {
        let text = self.text(record).ok()?.filter(|_| time::is_instant(&self.column.kind))?;
        time::parse(text.trim(), &self.column.kind, &Options { time_zone: None, ..self.options.clone() }).ok()
    }

    /// Takes note that the record, from which this has just read `value`, is a row.
    pub fn accept(&mut self, record: &Record, value: &Value) {
        let text = |source| record.str(source).unwrap_or_default().trim();
        for (&source, amount) in self.sources.iter().zip(&self.amounts) {
            self.doubts.see_amount(record.line, text(source), amount, self.rule.minus.is_none());
            self.has_bare_amount |= amount.currency.is_none() && amount.number.digits != 0;
            self.half_converted.see_amount(record.line, text(source), record.form(source), amount.number);
            if record.form(source) == Form::Number && amount.number.digits != 0 && !self.options.verbatim {
                // Where each line names its currency, the formats only repeat that.
                let is_currency = |n| record.str(n).is_ok_and(|text| number::currency_in(text) == Some(text));
                let shown = record.currency(source).filter(|_| !record.filled_fields().any(is_currency));
                self.doubts.see_format(record.line, text(source), shown);
            }
        }
        if let Some(&source) = self.sources.first().filter(|_| self.column.kind.is_time() && self.is_filled(record)) {
            self.doubts.see_time(record.line, text(source), &Datum::new(&self.column.kind, value.cell()));
            if let Some(seconds) = time::local_seconds(value, &self.column.kind, self.options) {
                self.half_converted.see_time(record.line, text(source), record.form(source), seconds);
            }
            if self.has_clock_without_zone(record) {
                self.doubts.see_local_time(record.line, text(source), false);
            } else if self.sources.iter().any(|&source| time::is_away_from_utc(text(source))) {
                self.doubts.see_local_time(record.line, text(source), true);
            }
        }
    }

    /// Call it after the last row. It fails for a doubt that only the whole column raises.
    pub fn check_column(&self, is_comma_separated: bool) -> Result<()> {
        self.compact_times.check()?;
        self.half_converted.check()?;
        self.doubts.check(self.options, is_comma_separated)
    }

    /// The money that the last record had coming in, and that under `minus`. A column without `minus` has only the first.
    pub fn sides(&self) -> [Decimal; 2] {
        self.sides_of(&self.amounts)
    }

    /// The same for a record that is no row, and so must leave no trace. What cannot be read counts as 0.
    pub fn peek_sides(&self, record: &Record) -> [Decimal; 2] {
        let read = |&source: &usize| self.peek(record, source).unwrap_or_else(|_| Decimal::from(0).into());
        self.sides_of(&Vec::from_iter(self.sources.iter().map(read)))
    }

    /// Whether each of its amounts in that record is empty or can be read.
    pub fn can_peek(&self, record: &Record) -> bool {
        self.sources.iter().all(|&source| !record.is_filled(source) || self.peek(record, source).is_ok())
    }

    fn peek(&self, record: &Record, source: usize) -> Result<Amount> {
        match self.ignores_mark(record, source) {
            true => self.numbers.parse_cell(record.str(source)?),
            false => self.numbers.clone().read(record, source),
        }
    }

    fn sides_of(&self, amounts: &[Amount]) -> [Decimal; 2] {
        // In either of two columns, CR with --cr negative is money coming in.
        let has_turned_marks = self.rule.minus.is_some() && self.options.cr == Some(CreditSign::Negative);
        let coming_in = |credit: &Amount| match credit.sign {
            Sign::Credit | Sign::Debit if has_turned_marks => {
                Decimal { digits: -credit.number.digits, ..credit.number }
            }
            _ => credit.number,
        };
        let out = |debit: &Amount| if debit.sign == Sign::Credit { debit.number } else { absolute(debit.number) };
        [amounts.first().map(coming_in), amounts.get(1).map(out)].map(|side| side.unwrap_or(0.into()))
    }

    pub fn read(&mut self, record: &Record) -> Result<Value> {
        self.amounts.clear();
        let column = self.column;
        match self.read_sources(record)?.or_else(|| self.fallback.clone()) {
            Some(value) => Ok(value),
            None if column.nullable => Ok(Value::Null),
            None if column.default != Value::Null => Ok(column.default.clone()),
            None if column.kind.is_text() => Ok("".into()),
            None => bail!("it is empty, but the column is NOT NULL and has no default; fill it in"),
        }
    }

    /// Returns `None` if they are all empty.
    fn read_sources(&mut self, record: &Record) -> Result<Option<Value>> {
        let kind = &self.column.kind;
        let Some(text) = self.text(record)? else { return Ok(None) };
        if self.positive.is_some() || self.negative.is_some() {
            let is_negative = self.amount(record)?.digits < 0;
            let (value, sign) = if is_negative { (&self.negative, "negative") } else { (&self.positive, "positive") };
            return value.clone().map(Some).with_context(|| format!("the mapping has no value for a {sign} amount"));
        }
        let value = if !self.rule.translate.is_empty() {
            let known = find_name(self.rule.translate.keys(), &text);
            self.translations[known.with_context(|| format!("the mapping does not translate {text:?}; add it"))?]
                .clone()
        } else if kind.is_number() {
            let amount = self.amount(record)?;
            for &source in self.sources.iter().filter(|_| self.lacks_unit()) {
                match record.currency(source).filter(|_| !self.options.verbatim && amount.digits != 0) {
                    Some(currency) => self.numbers.check_unit(&format!("{currency} {}", record.str(source)?))?,
                    None => self.numbers.check_unit(record.str(source)?)?,
                }
            }
            self.numbers.fit(if self.rule.absolute { absolute(amount) } else { amount }, &text)?
        } else {
            if kind.is_time() && !self.options.unix_seconds {
                self.compact_times.see(text.trim());
                ensure!(
                    !(record.has_other_epoch && self.options.dates == Some(Dates::Serial) && time::is_serial(&text)),
                    "the workbook does not count days from 1900, so {text:?} may be either of two dates; give the cell \
                     the format of a date, and check what it shows"
                );
            }
            parse(&text, kind, self.options)
                .inspect_err(|_| self.doubts.see_unread(record.line, &text, kind, self.options))?
        };
        Ok(Some(value))
    }

    /// The sources, joined by spaces.
    fn text<'r>(&self, record: &'r Record) -> Result<Option<Cow<'r, str>>> {
        let mut joined = Cow::Borrowed("");
        for &source in &self.sources {
            match record.str(source)? {
                "" => {}
                text if joined.is_empty() => joined = text.into(),
                text => joined = format!("{joined} {text}").into(),
            }
        }
        // Some programs quote every field, so "" means nothing unless the type has an empty value.
        let is_empty_value = || {
            self.column.kind.parse_literal(&joined).is_some()
                && self.fallback.is_none()
                && !self.takes_blank_for_null
                && self.sources.iter().any(|&source| record.form(source) != Form::Nothing)
        };
        let is_blank = if self.options.verbatim { joined.is_empty() } else { joined.trim().is_empty() };
        Ok((!is_blank || is_empty_value()).then_some(joined))
    }

    /// Whether the field is a number whose format shows DR or a minus, where the mapping drops its sign anyway.
    fn ignores_mark(&self, record: &Record, source: usize) -> bool {
        (self.rule.absolute || self.sources.get(1) == Some(&source))
            && record.form(source) == Form::Number
            && record.marks.iter().any(|&(field, mark)| field == source && mark != Sign::Credit)
    }

    fn amount(&mut self, record: &Record) -> Result<Decimal> {
        for &source in &self.sources {
            self.amounts.push(match record.str(source)?.trim() {
                "" if self.rule.minus.is_some() => Decimal::from(0).into(),
                text if self.ignores_mark(record, source) => self.numbers.parse_cell(text)?,
                text if self.options.verbatim && Decimal::parse(text).is_none() => {
                    bail!("{text:?} is not a number as SQL writes them, which --verbatim requires")
                }
                _ => self.numbers.read(record, source)?,
            });
        }
        match self.amounts.get(1).filter(|debit| debit.number.digits != 0) {
            None => {}
            Some(Amount { sign: Sign::Credit, .. }) => ensure!(
                self.options.cr.is_some(),
                "an amount under minus is marked CR, so it may be a refund or money going out; give --cr negative if it \
                 is a refund, or --cr positive if it is not"
            ),
            // Banks write money going out with or without a minus sign. If one does both, either could be a reversal.
            Some(Amount { number, .. }) => ensure!(
                *self.are_debits_negative.get_or_insert(number.digits < 0) == (number.digits < 0),
                "the column under minus has amounts of both signs, so it is unclear which are money going out; move the \
                 reversals to the other column"
            ),
        }
        let [credit, debit] = self.sides();
        credit.apply(Operator::Subtract, debit).map_err(|_| anyhow!("the amount is too large"))
    }
}

/// A value in the mapping itself. A number there has a decimal point, whatever the file has.
fn constant(text: &str, kind: &Type, options: &Options) -> Result<Value> {
    match Decimal::parse(text).filter(|_| kind.is_number()) {
        Some(number) => Numbers::new(kind, None, options).fit(number, text),
        None => parse(text, kind, options),
    }
}

/// Reads any type but a number.
pub fn parse(text: &str, kind: &Type, options: &Options) -> Result<Value> {
    if kind.is_time() {
        return time::parse(text.trim(), kind, options);
    }
    if let Type::Enum { labels, .. } = kind
        && let Some(place) = find_name(labels.iter(), text)
    {
        return Ok(Value::Int(place as i64));
    }
    let value = kind.parse(if *kind == Type::Uuid { text.trim() } else { text }).map_err(|why| anyhow!(why))?;
    let has_length = matches!(kind, Type::Text { chars_max: Some(_) } | Type::Char { .. });
    ensure!(!has_length || kind.admits(value.cell()), "this text is longer than a {kind} can hold");
    Ok(value)
}
