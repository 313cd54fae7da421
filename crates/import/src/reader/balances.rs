//! Holds a file to its running balance, and adds up its amounts.
//!
//! A line that is lost, doubled or misread breaks the balance, whatever the cause: a total that was taken for a gift, a
//! formula that was never computed, or a sign that only a cell's format showed.

use super::{Options, field::Field, layout::Layout, number::Numbers, record::Record, record::is_alike};
use anyhow::{Result, bail};
use itertools::{Itertools, iproduct};
use regex::Regex;
use std::{collections::BTreeMap, sync::LazyLock};
use troth_model::Decimal;

/// An amount as the file writes it, in billionths.
pub type Money = i128;
const PLACES: u8 = 9;

static HEADING: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?i)\b(balance|bal|saldo|solde|kontostand|остаток)\b|残高|余额").expect("the pattern is sound")
});

/// What a file's amounts come to.
#[derive(Default)]
pub struct Figures {
    /// `None` if the file has no column of amounts.
    pub total: Option<Money>,
    pub has_balances: bool,
    /// The balance before the first day, and after each day. It is unknown if some lines are not imported.
    pub balances: Option<(Money, BTreeMap<i64, Money>)>,
}

pub struct Balances {
    /// The place among the fields of the amount that moves the balance.
    amount: Option<usize>,
    /// The record's field that holds the balance, with its heading.
    column: Option<(usize, String, Numbers)>,
    chains: Vec<Chain>,
    /// For each day, how many more lines end at each balance than begin there. Lines in any order leave only the day's
    /// opening and closing. `None` once a line has lacked a balance, or had an amount of 0, which would fit anywhere.
    loose_ends: Option<BTreeMap<(Option<i64>, Money), i64>>,
    sums: BTreeMap<Option<i64>, Money>,
    /// Those of the first and the last line.
    days: Option<[Option<i64>; 2]>,
    has_balances: bool,
    has_gap: bool,
}

/// One way in which each balance may follow from the one beside it.
#[derive(Default)]
struct Chain {
    is_newest_first: bool,
    /// -1 if the balance is a debt. 0 if the amounts have no signs, and another column tells their direction.
    sign: i128,
    last: Option<Money>,
    /// The sum of the amounts since then.
    pending: Money,
    opening: Option<Money>,
    /// A line with no balance that no newer line has confirmed.
    unconfirmed: Option<u64>,
    broken_at: Option<u64>,
}

pub fn money(number: Decimal) -> Option<Money> {
    number.shifted(PLACES).map(Decimal::floor).filter(|money| money.unsigned_abs() < 1 << 96)
}

pub fn shown(money: Money) -> String {
    let number = Decimal { digits: money, scale: PLACES }.trimmed();
    format!("{number}{}", if number.scale == 1 { "0" } else { "" })
}

impl Balances {
    /// Only a statement's column of balances is found by its heading.
    pub fn new(names: &[String], layout: &Layout, options: &Options, is_statement: bool) -> Result<Self> {
        let amount = layout.money_fields.first().copied();
        let is_free = |n: &usize| !layout.stores(*n) && !options.skip_column.iter().any(|it| is_alike(it, &names[*n]));
        let found = (0..names.len()).filter(is_free).filter(|&n| is_statement && HEADING.is_match(&names[n]));
        let source = if options.balance.is_some() { layout.balance_source } else { found.exactly_one().ok() };
        if options.balance.is_some() && amount.is_none() {
            bail!("--balance needs a column of amounts, and none is imported");
        }
        let column = source.zip(amount).filter(|_| !options.unchecked);
        let signs = if layout.fields.iter().any(Field::is_translated) { &[1, -1, 0][..] } else { &[1, -1] };
        let chain = |(&sign, is_newest_first)| Chain { is_newest_first, sign, ..Chain::default() };
        Ok(Self {
            amount,
            column: column.map(|(n, field)| (n, names[n].clone(), layout.fields[field].numbers_under(options))),
            chains: iproduct!(signs, [false, true]).map(chain).collect(),
            loose_ends: Some(BTreeMap::new()),
            sums: BTreeMap::new(),
            days: None,
            has_balances: false,
            has_gap: false,
        })
    }

    /// Takes a row, which the `fields` have just read from the record.
    pub fn add(&mut self, fields: &[Field], record: &Record, day: Option<i64>) {
        let Some(field) = self.amount else { return };
        let [credit, debit] = fields[field].sides().map(|side| money(side).unwrap_or(0));
        let amount = credit - debit;
        *self.sums.entry(day).or_default() += amount;
        self.days.get_or_insert([day; 2])[1] = day;
        let Some((source, _, numbers)) = &mut self.column else { return };
        let balance = numbers.read(record, *source).ok().and_then(|balance| money(balance.number));
        self.has_balances |= balance.is_some();
        self.chains.iter_mut().for_each(|chain| chain.add(record.line, amount, balance, self.has_gap));
        let (Some(ends), Some(balance)) = (&mut self.loose_ends, balance.filter(|_| amount != 0)) else {
            return self.loose_ends = None;
        };
        for (end, count) in [((day, balance), 1), ((day, balance - amount), -1)] {
            *ends.entry(end).or_default() += count;
            if ends[&end] == 0 {
                ends.remove(&end);
            }
        }
    }

    /// Takes a line that is not imported, and may have moved the balance by any amount.
    pub fn pass_over(&mut self) {
        self.has_gap = true;
        self.chains.iter_mut().for_each(|chain| (chain.last, chain.unconfirmed) = (None, None));
    }

    /// The opening balance, if each day's lines lead in some order from the day before's closing to their own.
    fn opening_in_any_order(&self) -> Option<Money> {
        let ends = self.loose_ends.iter().flatten().sorted_by_key(|((day, _), count)| (*day, **count));
        let (ends, counts): (Vec<Money>, Vec<i64>) = ends.map(|(&(_, end), &count)| (end, count)).unzip();
        let are_paired = counts.chunks(2).all(|day| day == [-1, 1]);
        let are_joined = ends.iter().skip(1).tuples().all(|(closing, opening)| closing == opening);
        ends.first().copied().filter(|_| are_paired && are_joined)
    }

    /// Call it after the last line.
    pub fn check(&self) -> Result<Figures> {
        let total = self.amount.map(|_| self.sums.values().sum());
        let (Some((_, heading, _)), Some([first, last]), true) = (&self.column, self.days, self.has_balances) else {
            return Ok(Figures { total, ..Figures::default() });
        };
        let chains = self.chains.iter().filter(|chain| first == last || chain.is_newest_first == (first > last));
        let flaw = |chain: &Chain| chain.broken_at.or(chain.unconfirmed);
        let (opening, sign) = match (chains.clone().find(|chain| flaw(chain).is_none()), self.opening_in_any_order()) {
            (Some(chain), _) => (chain.opening.filter(|_| chain.sign != 0), chain.sign),
            (None, Some(opening)) => (Some(opening), 1),
            _ => bail!(
                "line {}: the balance under {heading:?} does not follow from the amounts. A line may be missing or \
                 doubled there, or be a total, or have lost its amount or its sign; mend the file. If that column is no \
                 running balance, give --skip-column {heading:?}",
                chains.filter_map(flaw).max().unwrap_or(0)
            ),
        };
        let balances = opening.filter(|_| !self.has_gap && !self.sums.contains_key(&None)).map(|opening| {
            let closings = self.sums.iter().scan(opening, |balance, (day, sum)| {
                *balance += sign * sum;
                day.zip(Some(*balance))
            });
            (opening, closings.collect())
        });
        Ok(Figures { total, has_balances: true, balances })
    }
}

impl Chain {
    fn add(&mut self, line: u64, amount: Money, balance: Option<Money>, follows_gap: bool) {
        self.pending += if self.is_newest_first { 0 } else { amount };
        if let Some(balance) = balance {
            let change = self.last.map(|last| if self.is_newest_first { last - balance } else { balance - last });
            let fits =
                |change: Money| change == self.sign * self.pending || self.sign == 0 && change.abs() == self.pending;
            self.broken_at = self.broken_at.or(change.filter(|&change| !fits(change)).map(|_| line));
            self.opening = self.opening.or(Some(balance - self.sign * self.pending));
            (self.last, self.pending) = (Some(balance), 0);
        }
        if self.is_newest_first {
            self.pending += amount;
            self.opening = self.last.map(|last| last - self.sign * self.pending);
            self.broken_at = self.broken_at.or((self.last.is_none() && !follows_gap).then_some(line));
        } else {
            self.unconfirmed = balance.is_none().then_some(line);
        }
    }
}
