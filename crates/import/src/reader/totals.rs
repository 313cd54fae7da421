//! Tells a file's rows of totals and balances from its data.
//!
//! A label alone does not settle it, since firms are named "Total" and "Summa". Nor does a sum alone, since a gift of 20
//! may follow two of 10. A row of totals has two signs of these three: such a word, a sum, and a gap where the rows above
//! have a value. A row that could be stored as it is, with its date, is left out only if a whole field is a label.

mod sums;
mod words;

use super::{field::Field, is_identifier, keys, layout::Layout, options::Action, place, record::Record};
use anyhow::{Result, bail};
use regex::bytes::Regex;
use std::{array, collections::HashSet};
use sums::{Figures, Sums, figures, figures_of, net_amount};
use troth_model::Table;
use words::{
    ACCOUNTS_BALANCE, BALANCE, BALANCE_OR_PAYMENT, BARE_LABEL, FEE, GROUPS_TOTAL, LABEL, NO_PAYMENT, PAYEE, REMARK,
    WEAK_WORD, WORD,
};

const EITHER: &str = "may be data or a row of totals; give --totals keep, and leave out any rows of totals by [except] \
    in a --mapping";
/// A row in the middle of a file seldom holds the sum of so many rows by chance.
const TELLING_ROWS: u64 = 5;
const USUAL_AMOUNTS_MAX: usize = 1000;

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
    /// For each reference or `UNIQUE` that the file gives, the fields that hold it.
    references: Vec<Vec<usize>>,
    /// Those of their fields that the record shares with the one above, and with the one below, as an account's number.
    shared: [Vec<usize>; 2],
    /// Of the rows, of all the lines, and of the rows and an opening balance. A file's totals may count any of these.
    whole: [Sums; 3],
    /// Some row has money both coming in and going out, as a gift with its fee has.
    has_two_sided_row: bool,
    /// The first two of those sums since the last row of totals or repeated header.
    section: [Sums; 2],
    /// That of the last row. See [`Record::part`].
    part: Option<u64>,
    /// The last row's line, if it would have been in doubt as the last of its file.
    doubtful_end: Option<u64>,
    /// The first such line that ended an earlier part.
    earlier_doubtful_end: Option<u64>,
    /// The first distinct amounts. Where gifts and refunds of one size recur, the sum often is that size too.
    usual_amounts: HashSet<(i128, u8)>,
}

impl<'a> Tally<'a> {
    pub fn new(table: &'a Table, Layout { fields, id_sources, .. }: &Layout) -> Self {
        let (amounts, always_filled): (Vec<_>, _) = (0..fields.len())
            .filter(|&n| !fields[n].is_constant())
            .partition(|&n| fields[n].reads_amounts() && !is_identifier(table, fields[n].place));
        let unique = keys(table).skip(1).map(|key| {
            let in_key = fields.iter().filter(|field| key.iter().any(|&column| place(column) == field.place));
            in_key.flat_map(|field| field.sources.clone()).collect()
        });
        let no_sums = |_| Sums::new(amounts.len());
        Self {
            table,
            whole: array::from_fn(no_sums),
            has_two_sided_row: false,
            section: array::from_fn(no_sums),
            amounts,
            always_filled,
            references: unique.chain([id_sources.clone()]).collect(),
            shared: Default::default(),
            part: None,
            doubtful_end: None,
            earlier_doubtful_end: None,
            usual_amounts: HashSet::new(),
        }
    }

    /// Call it for each record, before that is judged.
    pub fn advance(&mut self, record: &Record, next: Option<&Record>) {
        let is_shared = |&n: &usize| next.is_some_and(|next| next.bytes(n) == record.bytes(n));
        self.shared.swap(0, 1);
        self.shared[1] =
            self.references.iter().filter(|sources| sources.len() > 1).flatten().copied().filter(is_shared).collect();
    }

    /// Counts the record, which the fields have just read, as data.
    pub fn add(&mut self, fields: &[Field], record: &Record) {
        if self.part.replace(record.part).is_some_and(|part| part != record.part) {
            self.earlier_doubtful_end = self.earlier_doubtful_end.or(self.doubtful_end);
            self.end_section();
        }
        // Whether only footers follow it is not known yet.
        self.doubtful_end = (self.judge(fields, record, true, true) != Verdict::Data).then_some(record.line);
        self.always_filled.retain(|&n| fields[n].is_filled(record));
        if self.usual_amounts.len() < USUAL_AMOUNTS_MAX {
            self.usual_amounts.extend(self.amounts.iter().map(|&n| net_amount(&fields[n])));
        }
        self.has_two_sided_row |= self.amounts.iter().any(|&n| fields[n].sides().iter().all(|side| side.digits != 0));
        for sums in self.whole.iter_mut().chain(&mut self.section) {
            sums.add(self.amounts.iter().map(|&n| figures(&fields[n])));
        }
    }

    /// Counts a record that the mapping leaves out, or that repeats another or cannot be read.
    pub fn pass_over(&mut self, fields: &[Field], record: &Record) {
        let row = Vec::from_iter(self.amounts.iter().map(|&n| figures_of(fields[n].peek_sides(record))));
        let has = |words: &Regex| record.filled_fields().any(|field| words.is_match(record.bytes(field)));
        if has(&WORD) && self.is_a_sum(&row) {
            self.close(&row);
        } else if has(&BALANCE) {
            self.note_opening(&row);
        } else if row.iter().flatten().any(|figure| figure.digits != 0) {
            for sums in [&mut self.whole[1], &mut self.section[1]] {
                sums.add(row.iter().copied());
            }
        }
    }

    /// Takes note that the record which the fields have just read is a row of totals.
    pub fn skip_totals(&mut self, fields: &[Field]) {
        let row = Vec::from_iter(self.amounts.iter().map(|&n| figures(&fields[n])));
        self.close(&row);
        self.note_opening(&row);
    }

    fn note_opening(&mut self, balance: &[Figures]) {
        if self.whole[2].rows == 0 && balance.iter().flatten().any(|figure| figure.digits != 0) {
            self.whole[2].add(balance.iter().copied());
        }
    }

    /// Call it after the last record. It fails if the last row of the file, or of one of its parts, may be no data.
    pub fn check_ends(&self) -> Result<()> {
        let Some(line) = self.earlier_doubtful_end.or(self.doubtful_end) else { return Ok(()) };
        bail!("line {line} {EITHER}")
    }

    /// Judges the record that the fields have just read.
    pub fn judge(&self, fields: &[Field], record: &Record, is_readable: bool, is_last: bool) -> Verdict {
        let mut worded = record.worded_fields().filter(|&field| !record.is_merged(field));
        let label = worded.next().filter(|&field| worded.next().is_none() && LABEL.is_match(record.bytes(field)));
        let label = label.filter(|&field| !(is_readable && FEE.is_match(record.bytes(field))));
        let find = |words: &Regex| record.filled_fields().find(|&field| words.is_match(record.bytes(field)));
        let has = |words: &Regex| find(words).is_some();
        let balance = find(&BALANCE);
        let usual = || self.always_filled.iter().map(|&n| &fields[n]);
        // A merged date may reach down into a row of totals that has nothing else.
        let is_merged = |field: &Field| field.sources.iter().all(|&source| record.is_merged(source));
        let is_bare = usual().all(|field| !field.is_filled(record))
            || usual().all(|field| !field.is_filled(record) || is_merged(field)) && !usual().all(is_merged);
        let gaps = || usual().filter(|field| is_bare || !field.is_filled(record));
        let lacks_date = gaps().any(|field| field.column.kind.is_time());
        let is_incomplete = lacks_date || !is_readable && gaps().next().is_some();
        let is_sound = is_readable && !lacks_date && !is_bare;
        // What pays off the charges above is their sum without its sign.
        let may_be_settlement = || is_sound && label.is_none() && !has(&WORD);
        let row = || self.amounts.iter().map(|&n| figures(&fields[n]));
        let is_held =
            |sums: &&Sums| sums.are_held_by(row()) || sums.are_held_unsigned_by(row()) && !may_be_settlement();
        let summed_rows = self.all_sums().filter(is_held).map(|sums| sums.rows).max().unwrap_or(0);
        let is_unusual = || self.amounts.iter().any(|&n| !self.usual_amounts.contains(&net_amount(&fields[n])));

        let name = label.or(balance);
        let own_key = self.own_key(fields, record, name);
        let is_shared = |key: &usize| self.shared.iter().any(|shared| shared.contains(key));
        let is_no_payment = || name.is_some_and(|name| NO_PAYMENT.is_match(record.bytes(name)));
        let reference = || self.reference(fields, record, name).filter(|key| !(is_shared(key) && is_no_payment()));
        let key = own_key.or_else(reference).filter(|_| is_readable);
        if let Some(key) = key {
            // A row of totals may have the number of rows in the column of their keys.
            let is_count = || record.str(key).is_ok_and(|text| text.parse() == Ok(summed_rows));
            let has_plain_label = || label.is_some_and(|label| !PAYEE.is_match(record.bytes(label)));
            let is_lone_word = |text: &[u8]| WORD.find(text).is_some_and(|word| word.len() + 1 >= text.len());
            let has_lone_word = || record.filled_fields().any(|field| is_lone_word(record.bytes(field)));
            let is_named_as_payment = || match name {
                Some(_) => !is_no_payment(),
                None => !(has(&BALANCE_OR_PAYMENT) || summed_rows > 1 && has(&WORD)),
            };
            let is_numbered = || !is_shared(&key) && record.bytes(key).iter().any(u8::is_ascii_digit);
            match summed_rows {
                2.. if lacks_date && label.is_some() => return Verdict::Totals,
                2.. if has_plain_label() && is_unusual() || has_lone_word() && (is_last || is_unusual()) => {
                    return Verdict::Either;
                }
                2.. if is_count() && (has(&WORD) || lacks_date) => return Verdict::Either,
                _ if lacks_date && (has_plain_label() || balance.is_some() || summed_rows > 0 && has(&WORD)) => {
                    return Verdict::Either;
                }
                _ if own_key.is_some() || !lacks_date && is_numbered() && is_named_as_payment() => {
                    return Verdict::Data;
                }
                _ => {}
            }
        }
        // Any other line with a reference is judged as if it had none, but is never left out.
        let totals = if key.is_some() { Verdict::Either } else { Verdict::Totals };
        if let Some(balance) = balance {
            return match judge_balance(fields, record, balance) {
                _ if !is_sound => totals,
                Verdict::Data if gaps().next().is_some() => Verdict::Either,
                Verdict::Totals => totals,
                verdict => verdict,
            };
        }
        if label.is_some_and(|label| is_incomplete || !PAYEE.is_match(record.bytes(label))) {
            return totals;
        }
        match find(&BALANCE_OR_PAYMENT) {
            Some(_) if is_incomplete => return totals,
            Some(field) if is_readable => {
                let is_placed = self.part != Some(record.part) || ACCOUNTS_BALANCE.is_match(record.bytes(field));
                if is_last || is_placed && judge_balance(fields, record, field) == Verdict::Totals {
                    return Verdict::Either;
                }
            }
            _ => {}
        }
        let is_explained = || self.all_sums().any(|sums| sums.explain(row()));
        let is_totals = match summed_rows {
            0 => false,
            1 if label.is_none() => has(&GROUPS_TOTAL) && is_explained(),
            1 => is_last && label.is_some_and(|field| record.bytes(field).eq_ignore_ascii_case(b"total")),
            _ if !self.has_two_sided_row && self.all_sums().any(|sums| sums.are_both_held_by(row())) => true,
            rows => {
                let has_word = label.is_some() || has(&WORD) || (is_last || !is_sound) && has(&WEAK_WORD);
                has_word && (is_last || is_unusual())
                    || gaps().next().is_some()
                        && (lacks_date || is_bare || is_last || is_unusual() && rows >= TELLING_ROWS)
                    || is_last && is_unusual() && self.is_no_coincidence(fields, record, rows)
            }
        };
        match label {
            None if is_totals && is_sound => Verdict::Either,
            // The label may be a payee's, and only a code or a fee that recurs is a sum.
            Some(label) if is_sound && !BARE_LABEL.is_match(record.bytes(label)) && !is_explained() => Verdict::Either,
            _ if is_totals => totals,
            Some(_) if is_readable => Verdict::Either,
            // The label stands in place of a date or a number.
            Some(label) if !fields.iter().any(|f| f.column.kind.is_text() && f.sources.contains(&label)) => totals,
            _ => Verdict::Data,
        }
    }

    /// Whether a sum of so many `rows` tells by itself, in whatever language its label is.
    ///
    /// A round amount does not, nor a multiple of one price. Nor does a line with a second text, which may say that it
    /// pays the sum out.
    fn is_no_coincidence(&self, fields: &[Field], record: &Record, rows: u64) -> bool {
        let digits = |&n: &usize| net_amount(&fields[n]).0.unsigned_abs().to_string().trim_end_matches('0').len();
        let texts = record.filled_fields().filter(|&field| !record.is_figure(field));
        rows >= 3
            && self.usual_amounts.len() >= 3
            && texts.count() <= 1
            && self.amounts.iter().all(|n| digits(n) >= if rows >= TELLING_ROWS { 3 } else { 4 })
    }

    fn all_sums(&self) -> impl Iterator<Item = &Sums> {
        self.whole.iter().chain(&self.section)
    }

    fn is_a_sum(&self, row: &[Figures]) -> bool {
        let row = || row.iter().copied();
        self.all_sums().any(|sums| sums.are_held_by(row()) || sums.are_held_unsigned_by(row()))
    }

    /// A total that counts the row above it shows that to be data.
    fn close(&mut self, totals: &[Figures]) {
        self.doubtful_end = self.doubtful_end.filter(|_| !self.is_a_sum(totals));
        self.end_section();
    }

    fn end_section(&mut self) {
        self.section.fill(Sums::new(self.amounts.len()));
    }

    /// A field other than the record's `label` in which it gives a part of the primary key.
    fn own_key(&self, fields: &[Field], record: &Record, label: Option<usize>) -> Option<usize> {
        let is_key = |field: &&Field| self.table.primary_key.iter().any(|&column| place(column) == field.place);
        let is_given = |&source: &usize| Some(source) != label && !record.bytes(source).is_empty();
        let mut given = fields.iter().filter(is_key).filter(|field| field.sources.iter().all(is_given));
        given.find_map(|field| field.sources.first().copied())
    }

    /// The same for a reference. A row of totals has a date and amounts too, so they alone make none.
    fn reference(&self, fields: &[Field], record: &Record, label: Option<usize>) -> Option<usize> {
        let is_given = |&source: &usize| Some(source) != label && record.is_filled(source);
        self.references.iter().filter(|sources| sources.iter().all(is_given)).find_map(|sources| {
            sources.iter().copied().find(|source| {
                let (text, is_alone) = (record.bytes(*source), sources.len() == 1);
                let is_value = |field: &Field| field.column.kind.is_time() || field.reads_amounts() && !is_alone;
                let is_code = text.iter().any(u8::is_ascii_digit) && !text.contains(&b'.') && !text.contains(&b',');
                (is_alone || is_code)
                    && !fields.iter().any(|field| field.sources.contains(source) && is_value(field))
                    && !WORD.is_match(text)
                    && !WEAK_WORD.is_match(text)
                    && text.iter().any(|byte| byte.is_ascii_alphanumeric() && *byte != b'0')
                    && !text.eq_ignore_ascii_case(b"n/a")
            })
        })
    }
}

/// Whether some field speaks of a total or a balance.
pub fn has_word_for_total(record: &Record) -> bool {
    let has = |words: &Regex| record.filled_fields().any(|field| words.is_match(record.bytes(field)));
    has(&WORD) || has(&WEAK_WORD) || has(&BALANCE)
}

/// Whether some field names an opening, a closing or a carried balance. An available balance may count an overdraft.
pub fn states_balance(record: &Record) -> bool {
    let is_available = |text: &[u8]| String::from_utf8_lossy(text).to_lowercase().contains("available");
    record.filled_fields().map(|field| record.bytes(field)).any(|text| BALANCE.is_match(text) && !is_available(text))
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
            (Self::Either, _) => bail!("this {EITHER}"),
        }
    }
}
