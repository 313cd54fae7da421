//! Tells a file's rows of totals and balances from its data.
//!
//! A label alone does not settle it, since firms are named "Total" and "Summa". Nor does a sum alone, since a gift of 20
//! may follow two of 10. A row of totals has two signs of these three: such a word, a sum, and a gap where the rows above
//! have a value. A row that could be stored as it is, with its date, is left out only if a whole field is a label.

use super::{field::Field, is_identifier, options::Action, place, record::Record};
use anyhow::{Result, bail};
use regex::bytes::Regex;
use std::{collections::HashSet, sync::LazyLock};
use troth_model::{Decimal, Operator, Table};

const WORDS: &str = r"(sub-?\ ?)? total(s|e|es)? | totaal | totaux | razem | (gesamt|zwischen|end)? summe | gesamt
    | kontostand";
/// These are also common in the descriptions of payments, such as "Lump sum".
const WEAK_WORDS: &str = "sum | summa | somme | saldo | solde";
/// What may follow a label: a period or a date.
const PERIOD: &str = r"( [\W\d] | \b ( for|of|as|at|on|to|the|this|date|day|week|month|quarter|year|period|page
    | (jan|febr?)(uary)? | mar(ch)? | apr(il)? | may | june? | july? | aug(ust)? | (sept?|nov|dec)(ember)? | oct(ober)?
    ) \b | \d(st|nd|rd|th) | q[1-4] )*";

static WORD: LazyLock<Regex> = LazyLock::new(|| regex(&format!(r"\b( {WORDS} )\b")));
static WEAK_WORD: LazyLock<Regex> = LazyLock::new(|| regex(&format!(r"\b( {WEAK_WORDS} | balance )\b")));
/// A whole field that names a total.
static LABEL: LazyLock<Regex> = LazyLock::new(|| {
    let kinds = "grand|overall|net|running|page|day|daily|week|weekly|month|monthly|quarterly|year|yearly|annual";
    regex(&format!(r"^\W* ( (({kinds})\ )? ({WORDS} | {WEAK_WORDS}) | totaa?l\ \w+ ) {PERIOD} $"))
});
/// Those of the labels that could be a payee's name.
static PAYEE: LazyLock<Regex> =
    LazyLock::new(|| regex(&format!(r"^\W* (totale? | totaal | razem | {WEAK_WORDS}) (\b|\d)")));
/// A whole field that names a balance, as no payee is named.
static BALANCE: LazyLock<Regex> = LazyLock::new(|| {
    regex(&format!(
        r"^\W* ( (opening|closing|beginning|starting|ending|previous|available)\ balance | balance\ (as\ (at|of) | in\ hand)
            | (bal(ance|\.)?\ )? ( (brought|carried)\ (forward|fwd|down) | [bc]/(f|d|fwd) )
            | (anfangs|end|schluss)saldo | (alter|neuer)\ kontostand ) {PERIOD} $"
    ))
});
/// Those of them that could be a remark on a payment, or the code of its type.
static REMARK: LazyLock<Regex> = LazyLock::new(|| regex(r"^\W* (brought | carried | [bc]/)"));
/// A whole field that names either a balance or the payment of one.
static BALANCE_OR_PAYMENT: LazyLock<Regex> =
    LazyLock::new(|| regex(&format!(r"^\W* ((current|account|final)\ )? balance {PERIOD} $")));

/// A row in the middle of a file seldom holds the sum of so many rows by chance.
const TELLING_ROWS: u64 = 5;
const USUAL_AMOUNTS_MAX: usize = 1000;

fn regex(pattern: &str) -> Regex {
    Regex::new(&format!("(?ix){pattern}")).expect("the pattern is sound")
}

#[derive(Clone, Copy, PartialEq)]
pub enum Verdict {
    Data,
    Totals,
    /// It is a sound row with signs of a total.
    Either,
}

/// What the rows so far have in common, and their sums.
pub struct Tally<'a> {
    table: &'a Table,
    /// The places among the fields of those that hold amounts.
    amounts: Vec<usize>,
    /// The places of the other fields that every row has filled.
    always_filled: Vec<usize>,
    whole: Sums,
    /// Since the last row of totals.
    section: Sums,
    /// The first distinct amounts. Where gifts and refunds of one size recur, the sum often is that size too.
    usual_amounts: HashSet<(i128, u8)>,
}

#[derive(Clone)]
struct Sums {
    rows: u64,
    /// For each field that holds amounts.
    sums: Vec<Figures>,
}

/// The ways in which an amount is added up: net, without its sign, the money coming in, and the money going out.
type Figures = [Decimal; 4];

impl<'a> Tally<'a> {
    pub fn new(table: &'a Table, fields: &[Field]) -> Self {
        let (amounts, always_filled): (Vec<_>, _) = (0..fields.len())
            .filter(|&n| !fields[n].is_constant())
            .partition(|&n| fields[n].reads_amounts() && !is_identifier(table, fields[n].place));
        let sums = Sums::new(amounts.len());
        Self { table, amounts, always_filled, whole: sums.clone(), section: sums, usual_amounts: HashSet::new() }
    }

    /// Counts the record, which the fields have just read, as data.
    pub fn add(&mut self, fields: &[Field], record: &Record) {
        self.always_filled.retain(|&n| fields[n].is_filled(record));
        if self.usual_amounts.len() < USUAL_AMOUNTS_MAX {
            self.usual_amounts.extend(self.amounts.iter().map(|&n| net_amount(&fields[n])));
        }
        for sums in [&mut self.whole, &mut self.section] {
            sums.add(self.amounts.iter().map(|&n| figures(&fields[n])));
        }
    }

    pub fn end_section(&mut self) {
        self.section = Sums::new(self.amounts.len());
    }

    /// Judges the record that the fields have just read.
    pub fn judge(&self, fields: &[Field], record: &Record, is_readable: bool, is_last: bool) -> Verdict {
        let mut worded = record.worded_fields();
        let label = worded.next().filter(|&field| worded.next().is_none() && LABEL.is_match(record.bytes(field)));
        let balance = record.filled_fields().find(|&field| BALANCE.is_match(record.bytes(field)));
        if is_readable && self.has_own_key(fields, record, label.or(balance)) {
            return Verdict::Data;
        }
        let usual = || self.always_filled.iter().map(|&n| &fields[n]);
        let gaps = || usual().filter(|field| !field.is_filled(record));
        let lacks_date = gaps().any(|field| field.column.kind.is_time());
        let is_incomplete = lacks_date || !is_readable && gaps().next().is_some();
        let is_bare = usual().all(|field| !field.is_filled(record));
        let is_sound = is_readable && !lacks_date && !is_bare;
        let has = |words: &Regex| record.filled_fields().any(|field| words.is_match(record.bytes(field)));
        if let Some(balance) = balance {
            return match judge_balance(fields, record, balance) {
                _ if !is_sound => Verdict::Totals,
                Verdict::Data if gaps().next().is_some() => Verdict::Either,
                verdict => verdict,
            };
        }
        if label.is_some_and(|label| is_incomplete || !PAYEE.is_match(record.bytes(label))) {
            return Verdict::Totals;
        }
        if (is_incomplete || is_last && is_readable) && has(&BALANCE_OR_PAYMENT) {
            return if is_incomplete { Verdict::Totals } else { Verdict::Either };
        }
        // What pays off the charges above is their sum without its sign.
        let may_be_settlement = || is_sound && label.is_none() && !has(&WORD);
        let row = || self.amounts.iter().map(|&n| figures(&fields[n]));
        let summed = [&self.whole, &self.section]
            .into_iter()
            .find(|sums| sums.are_held_by(row()) || sums.are_held_unsigned_by(row()) && !may_be_settlement());
        let is_totals = match summed.map_or(0, |sums| sums.rows) {
            0 => false,
            1 => is_last && label.is_some_and(|field| record.bytes(field).eq_ignore_ascii_case(b"total")),
            rows => {
                let has_word = label.is_some() || has(&WORD) || (is_last || !is_sound) && has(&WEAK_WORD);
                let is_unusual = self.amounts.iter().any(|&n| !self.usual_amounts.contains(&net_amount(&fields[n])));
                has_word && (is_last || is_unusual)
                    || gaps().next().is_some()
                        && (lacks_date || is_bare || is_last || is_unusual && rows >= TELLING_ROWS)
            }
        };
        match label {
            None if is_totals && is_sound => Verdict::Either,
            _ if is_totals => Verdict::Totals,
            Some(_) if is_readable => Verdict::Either,
            // The label stands in place of a date or a number.
            Some(label) if !fields.iter().any(|f| f.column.kind.is_text() && f.sources.contains(&label)) => {
                Verdict::Totals
            }
            _ => Verdict::Data,
        }
    }

    /// Whether the record gives a key in other fields than its `label`.
    fn has_own_key(&self, fields: &[Field], record: &Record, label: Option<usize>) -> bool {
        let is_key = |field: &&Field| self.table.primary_key.iter().any(|&column| place(column) == field.place);
        let is_given = |&source: &usize| Some(source) != label && !record.bytes(source).is_empty();
        fields.iter().filter(is_key).any(|field| !field.is_constant() && field.sources.iter().all(is_given))
    }
}

/// Judges a sound record whose field `balance` names a balance, by whether it also names a payee.
fn judge_balance(fields: &[Field], record: &Record, balance: usize) -> Verdict {
    let is_stored = |source: &usize| fields.iter().any(|f| f.column.kind.is_text() && f.sources.contains(source));
    let texts = || record.filled_fields().filter(|&field| field != balance && !record.is_figure(field));
    let is_currency = |field| matches!(record.bytes(field), [b'A'..=b'Z', b'A'..=b'Z', b'A'..=b'Z']);
    let has_payee = texts().filter(is_stored).any(|field| !is_stored(&balance) || !is_currency(field));
    let is_remark = !is_stored(&balance) && REMARK.is_match(record.bytes(balance)) && texts().next().is_some();
    match (has_payee, is_remark) {
        (true, true) => Verdict::Data,
        (false, false) => Verdict::Totals,
        _ => Verdict::Either,
    }
}

impl Verdict {
    /// Fails if the record may be neither stored nor left out.
    pub fn is_left_out(self, option: Option<Action>) -> Result<bool> {
        match (self, option) {
            (Self::Data, _) | (_, Some(Action::Keep)) => Ok(false),
            (Self::Totals, Some(Action::Skip)) => Ok(true),
            (Self::Totals, None) => bail!(
                "this looks like a row of totals; give --totals skip to leave such rows out, or --totals keep if it is \
                 data"
            ),
            (Self::Either, _) => bail!(
                "this may be data or a row of totals; give --totals keep, and leave out any rows of totals by [except] \
                 in a --mapping"
            ),
        }
    }
}

impl Sums {
    fn new(fields: usize) -> Self {
        Self { rows: 0, sums: vec![[0.into(); 4]; fields] }
    }

    fn add(&mut self, row: impl Iterator<Item = Figures>) {
        self.rows += 1;
        for (sum, figure) in self.sums.iter_mut().flatten().zip(row.flatten()) {
            // No field can hold a sum that overflows, so it does not matter what is kept in its place.
            *sum = sum.apply(Operator::Add, figure).unwrap_or(*sum);
        }
    }

    fn are_held_by(&self, row: impl Iterator<Item = Figures>) -> bool {
        // A payment of 20 is not the total of two gifts of 10, so the row's own amount keeps its sign.
        self.sums.iter().zip(row).any(|(&[nets, _, credits, debits], [net, _, credit, debit])| {
            holds(net, nets) || holds(credit, credits) || holds(debit, debits)
        })
    }

    fn are_held_unsigned_by(&self, row: impl Iterator<Item = Figures>) -> bool {
        self.sums.iter().zip(row).any(|(&[_, unsigned, ..], [net, ..])| holds(net, unsigned))
    }
}

fn holds(figure: Decimal, sum: Decimal) -> bool {
    figure.digits != 0 && figure.compare(sum).is_eq()
}

fn net_amount(field: &Field) -> (i128, u8) {
    let Decimal { digits, scale } = figures(field)[0].trimmed();
    (digits, scale)
}

fn figures(field: &Field) -> Figures {
    let [credit, debit] = field.sides();
    let net = credit.apply(Operator::Subtract, debit).unwrap_or(0.into());
    [net, super::number::absolute(net), credit, debit]
}
