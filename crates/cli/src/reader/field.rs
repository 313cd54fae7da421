//! The value of one column, read from a record. What could mean two things is refused, with the cause and the option.

use super::{
    Options,
    compact_times::CompactTimes,
    mapping::{Rule, Text},
    number::Numbers,
    record::{Form, Record, find_name},
    time,
};
use anyhow::{Context, Result, anyhow, bail, ensure};
use std::borrow::Cow;
use troth_model::{Column, Decimal, Operator, Type, Value};

pub struct Field<'a> {
    /// Among the table's declared columns.
    pub place: usize,
    pub column: &'a Column,
    /// The record's fields for the rule's `from`, and then for its `minus`.
    pub sources: Vec<usize>,
    pub compact_times: CompactTimes,
    rule: &'a Rule,
    options: &'a Options,
    numbers: Numbers,
    /// The rule's `value` or `default`: what the column gets if no source holds anything.
    fallback: Option<Value>,
    /// In the order of the rule's `translate`.
    translations: Vec<Value>,
    positive: Option<Value>,
    negative: Option<Value>,
    /// Whether the first amount under `minus` had a minus sign.
    are_debits_negative: Option<bool>,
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
        Ok(Self {
            place,
            column,
            sources,
            compact_times: CompactTimes::default(),
            rule,
            options,
            numbers: Numbers::new(&column.kind, rule.multiply, options.decimal),
            fallback: rule.value.as_ref().or(rule.default.as_ref()).map(constant).transpose()?,
            translations: rule.translate.values().map(constant).collect::<Result<_>>()?,
            positive: rule.positive.as_ref().map(constant).transpose()?,
            negative: rule.negative.as_ref().map(constant).transpose()?,
            are_debits_negative: None,
        })
    }

    pub fn is_constant(&self) -> bool {
        self.sources.is_empty()
    }

    pub fn read(&mut self, record: &Record) -> Result<Value> {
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
            self.sources.iter().try_for_each(|&source| self.numbers.check_unit(record.str(source)?))?;
            self.numbers.fit(if self.rule.absolute { absolute(amount) } else { amount }, &text)?
        } else {
            if kind.is_time() && !self.options.unix_seconds {
                self.compact_times.see(text.trim());
            }
            parse(&text, kind, self.options)?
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
                && self.sources.iter().any(|&source| record.form(source) != Form::Nothing)
        };
        let is_blank = if self.options.verbatim { joined.is_empty() } else { joined.trim().is_empty() };
        Ok((!is_blank || is_empty_value()).then_some(joined))
    }

    fn amount(&mut self, record: &Record) -> Result<Decimal> {
        let mut read = |source| match record.str(source)?.trim() {
            "" if self.rule.minus.is_some() => Ok(Decimal::from(0)),
            text if record.form(source) == Form::Number => Decimal::parse(text).context("the number is too small"),
            text if self.options.verbatim && Decimal::parse(text).is_none() => {
                bail!("{text:?} is not a number as SQL writes them, which --verbatim requires")
            }
            text => self.numbers.parse(text),
        };
        let credit = read(self.sources[0])?;
        let Some(&source) = self.sources.get(1) else { return Ok(credit) };
        // Banks write money going out with or without a minus sign. If one does both, either could be a reversal.
        let debit = read(source)?;
        ensure!(
            debit.digits == 0 || *self.are_debits_negative.get_or_insert(debit.digits < 0) == (debit.digits < 0),
            "the column under minus has amounts of both signs, so it is unclear which are money going out; move the \
             reversals to the other column"
        );
        credit.apply(Operator::Subtract, absolute(debit)).map_err(|_| anyhow!("the amount is too large"))
    }
}

fn absolute(number: Decimal) -> Decimal {
    Decimal { digits: number.digits.saturating_abs(), ..number }
}

/// A value in the mapping itself. A number there has a decimal point, whatever the file has.
fn constant(text: &str, kind: &Type, options: &Options) -> Result<Value> {
    match Decimal::parse(text).filter(|_| kind.is_number()) {
        Some(number) => Numbers::new(kind, None, None).fit(number, text),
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
