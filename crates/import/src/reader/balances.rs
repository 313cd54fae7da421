//! Holds a file to its running balance, and adds up its amounts.
//!
//! A line that is lost, doubled or misread breaks the balance, whatever the cause: a total that was taken for a gift, a
//! formula that was never computed, or a sign that only a cell's format showed. Lines that are not imported take part too.

use super::{
    Options,
    chain::{Chain, Entry, Trust},
    directions::{Direction, Movement, Signs},
    field::Field,
    layout::Layout,
    number::Numbers,
    record::{Record, is_alike},
    totals,
};
use anyhow::{Result, bail};
use itertools::{Itertools, iproduct};
use regex::Regex;
use std::{collections::BTreeMap, sync::LazyLock};
use troth_model::{Decimal, Value};

/// An amount as the file writes it, in billionths.
pub type Money = i128;
const PLACES: u8 = 9;
/// So many of a left-out line's numbers that the mapping does not read are tried for having moved the balance.
const OTHER_FIGURES_MAX: usize = 4;

static HEADING: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?i)\b(balance|bal|saldo|solde|kontostand|остаток)\b|残高|余额").expect("the pattern is sound")
});

/// What a file's amounts come to.
#[derive(Default)]
pub struct Figures {
    /// There are several if some amounts may go either way, and none if the file has no column of amounts.
    pub totals: Vec<Money>,
    pub has_balances: bool,
    /// The balance before the first day, and after each day.
    pub balances: Option<(Money, BTreeMap<i64, Money>)>,
    /// What the first may be instead, if the oldest lines have no signs or are left out, and went another way or none.
    pub other_openings: Vec<Money>,
    /// `None` unless the stored rows tell how they have moved the balance.
    pub movement: Option<Movement>,
    /// Whether the balance has also moved by lines that are not imported, or may have in other files.
    pub has_other_lines: bool,
    /// A line across which the balance could not be followed.
    pub gap: Option<u64>,
}

/// Why a line is not imported.
#[derive(Clone, Copy, PartialEq)]
pub enum Skipped {
    Excepted,
    /// It fails `[only]`, or repeats an earlier line.
    Unwanted,
    Bad,
    Totals,
}

pub struct Balances {
    /// The place among the fields of the amount that moves the balance.
    amount: Option<usize>,
    /// The record's field that holds the balance, with its heading.
    column: Option<(usize, String, Numbers)>,
    /// The other fields that are not stored.
    unread: Vec<usize>,
    /// Those of them by which `[except]` chooses, while all rows have one value there, as in a column of accounts.
    selectors: Vec<(usize, Option<Vec<u8>>)>,
    has_excepted_entry: bool,
    directions: Vec<Direction>,
    chains: Vec<Chain>,
    /// For each day, how many more lines end at each balance than begin there. Lines in any order leave only the day's
    /// opening and closing. `None` once a line has lacked a balance, or had an amount of 0, which would fit anywhere.
    loose_ends: Option<BTreeMap<(Option<i64>, Money), i64>>,
    sums: BTreeMap<Option<i64>, Money>,
    /// Those of the first and the last line.
    days: Option<[Option<i64>; 2]>,
    /// What stands above the first row, and below the last.
    margins: [Margin; 2],
    has_balances: bool,
    has_signs: bool,
    checks_signs: bool,
}

#[derive(Default)]
struct Margin {
    /// The lines that state an opening or a closing balance, with that.
    stated: Vec<(u64, Money, Skipped)>,
    /// The sum of the left-out lines that have no balance.
    slack: Money,
}

/// A way in which the balances follow from the amounts.
struct Fit<'a> {
    opening: Option<Money>,
    other_openings: Vec<Money>,
    /// By how much each day has changed the balance.
    changes: BTreeMap<Option<i64>, Money>,
    /// -1 if the balance is a debt.
    sign: i128,
    direction: Option<(&'a Direction, Signs)>,
    gap: Option<u64>,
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
        let directions = Direction::all(&layout.fields);
        let ways = [None].into_iter().chain(directions.iter().map(|it| it.stated).enumerate().map(Some));
        let chain = |(direction, sign, is_newest_first)| Chain::new(is_newest_first, sign, direction);
        let unread = Vec::from_iter((0..names.len()).filter(|&n| !layout.stores(n) && Some(n) != source));
        Ok(Self {
            amount,
            selectors: layout.excepting_sources().filter(|n| unread.contains(n)).map(|n| (n, None)).collect(),
            unread,
            has_excepted_entry: false,
            column: column.map(|(n, field)| (n, names[n].clone(), layout.fields[field].numbers_under(options))),
            chains: iproduct!(ways, [1, -1], [false, true]).map(chain).collect(),
            directions,
            loose_ends: Some(BTreeMap::new()),
            sums: BTreeMap::new(),
            days: None,
            margins: Default::default(),
            has_balances: false,
            has_signs: amount.is_some_and(|field| layout.fields[field].sources.len() > 1),
            checks_signs: is_statement && !options.unchecked,
        })
    }

    /// Takes a row, which the `fields` have just read from the record.
    pub fn add(&mut self, fields: &[Field], record: &Record, row: &[Value], day: Option<i64>) {
        let Some(field) = self.amount else { return };
        let amount = net(fields[field].sides());
        *self.sums.entry(day).or_default() += amount;
        self.days.get_or_insert([day; 2])[1] = day;
        self.has_signs |= amount < 0;
        self.margins[1] = Margin::default();
        self.selectors
            .retain_mut(|(n, value)| value.get_or_insert_with(|| record.bytes(*n).into()) == record.bytes(*n));
        let values = Vec::from_iter(self.directions.iter_mut().map(|direction| direction.see(row, amount)));
        let Some((source, _, numbers)) = &mut self.column else { return };
        let balance = numbers.read(record, *source).ok().and_then(|balance| money(balance.number));
        self.has_balances |= balance.is_some();
        self.chains.iter_mut().for_each(|chain| chain.add(Entry { line: record.line, day, amount, balance }, &values));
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

    /// Takes a line that is not imported.
    pub fn pass_over(&mut self, fields: &[Field], record: &Record, why: Skipped, day: Option<i64>) {
        let (Some(field), Some((source, _, numbers))) = (self.amount, &self.column) else { return };
        let figure = |source: usize| money(numbers.clone().read(record, source).ok()?.number);
        let balance = figure(*source);
        let amount = net(fields[field].peek_sides(record));
        let margin = &mut self.margins[usize::from(self.days.is_some())];
        let is_summary = why == Skipped::Totals || why == Skipped::Excepted && totals::has_word_for_total(record);
        let may_be_payment = why == Skipped::Excepted && amount != 0 && Some(amount) != balance;
        if is_summary && totals::states_balance(record) && !may_be_payment {
            margin.stated.extend(balance.map(|balance| (record.line, balance, why)));
        }
        let trust = match why {
            Skipped::Totals => return,
            Skipped::Bad => Trust::Unreadable,
            _ if is_summary => Trust::Optional,
            _ if !fields[field].can_peek(record) => Trust::Unreadable,
            Skipped::Excepted => Trust::Binding,
            Skipped::Unwanted => Trust::Optional,
        };
        self.has_excepted_entry |= trust == Trust::Binding;
        // With an amount and no balance, nothing would bear out another figure.
        let unread = self.unread.iter().filter(|&&n| n < record.len() && (balance.is_some() || amount == 0));
        let others = unread.filter(|_| !is_summary).filter_map(|&n| figure(n)).filter(|&other| other != 0);
        let others = Vec::from_iter(others.take(OTHER_FIGURES_MAX));
        margin.slack += if balance.is_none() && !is_summary { amount } else { 0 };
        let day = day.or(self.days.and_then(|[_, last]| last));
        let entry = Entry { line: record.line, day, amount, balance };
        self.chains.iter_mut().for_each(|chain| chain.pass_over(entry, &others, trust));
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
    pub fn check(&self, fields: &[Field]) -> Result<Figures> {
        let Some(amount) = self.amount.map(|field| &fields[field]) else { return Ok(Figures::default()) };
        let written = self.directions.iter().find_map(|it| Some((it, it.written_signs()?)));
        let loses_signs = self.has_signs && amount.drops_sign() && written.is_none();
        if let Some(direction) = self.directions.first().filter(|_| self.checks_signs && loses_signs) {
            bail!(
                "money in and money out would be stored with the same {}, and without their signs; fill that column by \
                 positive and negative, or give --unchecked if that is meant",
                direction.name(fields)
            );
        }
        let unsigned = if self.has_signs { &[][..] } else { &self.directions };
        let totals = match unsigned {
            [] => vec![self.sums.values().sum()],
            _ => unsigned.iter().flat_map(|it| it.totals(it.stated)).collect(),
        };
        let (Some((_, heading, _)), Some([first, last]), true) = (&self.column, self.days, self.has_balances) else {
            return Ok(Figures { totals, ..Figures::default() });
        };
        let may_be_plain = !unsigned.iter().any(Direction::is_stated);
        let chains = self.chains.iter().filter(|chain| first == last || chain.is_newest_first == (first > last));
        let chains = chains.filter(|chain| chain.direction.map_or(may_be_plain, |_| !self.has_signs));
        // If the rows fit in the order of the file, any fault is in the lines around them.
        let is_in_order = chains.clone().any(Chain::is_whole);
        let ends = chains.filter(|chain| chain.is_whole() || !is_in_order).map(|chain| -> Result<Fit, u64> {
            let oldest = usize::from(chain.is_newest_first);
            let reading = chain.end(!self.margins[1 - oldest].stated.is_empty(), self.may_except_other_accounts())?;
            let (opening, edges) = (chain.edges(&reading).map(|edges| edges[oldest]), chain.possible_edges());
            opening.map_or(Ok(()), |_| self.check_margins(&edges))?;
            let other_openings = edges[oldest].clone();
            let direction = chain.direction.map(|n| (&self.directions[n], reading.signs));
            let changes = chain.changes(&reading);
            Ok(Fit { opening, other_openings, changes, sign: chain.sign, direction, gap: reading.gap })
        });
        let in_any_order = self.opening_in_any_order().filter(|_| may_be_plain && !is_in_order).map(|opening| {
            self.check_margins(&[vec![opening], vec![opening + self.sums.values().sum::<Money>()]])?;
            let changes = self.sums.clone();
            Ok(Fit { opening: Some(opening), other_openings: Vec::new(), changes, sign: 1, direction: None, gap: None })
        });
        let (sound, flaws): (Vec<_>, Vec<u64>) = ends.chain(in_any_order).partition_result();
        let openings = Vec::from_iter(sound.iter().flat_map(|fit| fit.other_openings.iter().map(|&it| (fit.sign, it))));
        let Some(Fit { opening, mut changes, sign, direction, gap, .. }) =
            sound.into_iter().min_by_key(|it| it.gap.is_some())
        else {
            let signs = unsigned.first().map(|it| {
                format!(
                    " The amounts have no signs, so all lines of one {} must go the same way; its rule can list those that \
                     go out, as in outgoing = [\"payment\"].",
                    it.name(fields)
                )
            });
            bail!(
                "line {}: the balance under {heading:?} does not follow from the amounts. A line may be missing or \
                 doubled there, or be a total, or have lost its amount or its sign; mend the file.{} If that column is no \
                 running balance, give --skip-column {heading:?}",
                flaws.into_iter().max().unwrap_or(0),
                signs.unwrap_or_default()
            );
        };
        let other_openings = openings.into_iter().filter(|it| it.0 == sign && Some(it.1) != opening).map(|it| it.1);
        let other_openings = other_openings.unique().collect();
        self.sums.keys().for_each(|&day| _ = changes.entry(day).or_default());
        let balances = opening.filter(|_| !changes.contains_key(&None)).map(|opening| {
            let closings = changes.iter().scan(opening, |balance, (day, change)| {
                *balance += change;
                day.zip(Some(*balance))
            });
            (opening, closings.collect())
        });
        let totals = direction.map_or(totals, |(direction, signs)| direction.totals(signs));
        let direction = direction.or(written.filter(|_| self.has_signs && amount.drops_sign()));
        let movement = self.movement(fields, amount, sign, direction);
        Ok(Figures { totals, has_balances: true, balances, other_openings, movement, has_other_lines: false, gap })
    }

    /// Whether `[except]` does what `[only]` would with one value, so that its lines may be of any account or currency.
    fn may_except_other_accounts(&self) -> bool {
        self.has_excepted_entry && !self.selectors.is_empty()
    }

    /// Fails with a line whose opening or closing balance is at neither of the `edges` of the rows.
    fn check_margins(&self, edges: &[Vec<Money>; 2]) -> Result<(), u64> {
        let fits = |balance: Money| {
            let mut margins = edges.iter().zip(&self.margins);
            margins.any(|(edges, it)| edges.iter().any(|edge| [0, it.slack.abs()].contains(&(balance - edge).abs())))
        };
        let stated = self.margins.iter().flat_map(|margin| &margin.stated);
        let mut stated = stated.filter(|(.., why)| *why != Skipped::Excepted || !self.may_except_other_accounts());
        stated.find(|(_, balance, _)| !fits(*balance)).map_or(Ok(()), |(line, ..)| Err(*line))
    }

    fn movement(
        &self,
        fields: &[Field],
        amount: &Field,
        sign: i128,
        direction: Option<(&Direction, Signs)>,
    ) -> Option<Movement> {
        let by_sign = fields.iter().find_map(|field| Some((field.place, field.values_by_sign()?)));
        let signs = direction.map(|(direction, signs)| direction.signs_by_value(signs));
        let mut signs = Vec::from_iter(signs.or(by_sign.filter(|_| amount.drops_sign())));
        // If all of this file's amounts go one way, a row with a value that it lacks may go the other.
        if signs.is_empty() && !self.has_signs {
            signs.extend(self.directions.iter().filter_map(|it| Some(it.signs_by_value(it.written_signs()?))));
        }
        (!signs.is_empty() || !amount.drops_sign() || !self.has_signs).then(|| Movement::new(amount, sign, signs))
    }
}

fn net(sides: [Decimal; 2]) -> Money {
    let [credit, debit] = sides.map(|side| money(side).unwrap_or(0));
    credit - debit
}
