//! The rows and queries of the comparison, and their answers by a plain scan.
//!
//! They are tidier than the [workload](troth_testkit::workload): 40 funds, five whole years, and rows in the order of time.
//! Other systems were measured on exactly these (journal/prior-art.md), so a test pins them.

use rayon::prelude::*;
use std::{
    f64::consts::TAU,
    hash::{DefaultHasher, Hash, Hasher},
    iter::{Sum, successors},
    ops::Range,
    sync::{Arc, LazyLock},
};
use troth_model::{Period, time};
use troth_testkit::workload::{Dice, Question, Zipf};

pub(super) const FUNDS: u64 = 40;
const MONTHS: usize = 60;
const DAY: i64 = 86_400;
const WORDS: &str =
    "water shelter food medical transport school winter flood appeal monthly gift invoice supplies clinic fuel grant";

/// The first second of each month from January 2022, and of the month after the last.
static MONTH_STARTS: LazyLock<Vec<i64>> = LazyLock::new(|| {
    successors(Some(1_640_995_200), |&month| Some(Period::Month.next(month))).take(MONTHS + 1).collect()
});

pub struct Work {
    rows: Vec<Row>,
    /// In the order of [`Shape::ALL`].
    cases: [Arc<[Case]>; 4],
}

pub(super) struct Row {
    /// id, charity, fund, kind (1 for a payment), amount, at, party, category and country.
    pub numbers: [i64; 9],
    pub memo: String,
}

#[derive(Clone, Copy, Debug)]
pub enum Shape {
    /// A fund's payments over 1,000.00 in a month.
    Q1,
    /// A fund's payments over any amount from 100.00 to 10,000.00, in any 1-90 days.
    Q2,
    /// The count and sum of a fund's payments in a year.
    Q3,
    /// One row by id.
    Q4,
}

pub struct Case {
    pub(super) query: Query,
    pub(super) answer: Answer,
}

/// One for each [`Shape`]. Months and years count from 0.
#[derive(Clone, Copy)]
pub(super) enum Query {
    Month { fund: i16, over: i32, month: i16 },
    Days { fund: i16, over: i32, from: i32, to: i32 },
    Total { fund: i16, year: i16 },
    Row { id: i64 },
}

/// How many rows, and a digest of all their columns that does not depend on their order.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Answer {
    rows: u64,
    digest: u64,
}

impl Shape {
    pub const ALL: [Self; 4] = [Self::Q1, Self::Q2, Self::Q3, Self::Q4];
}

impl Work {
    /// With `queries` of each shape.
    pub fn new(rows: u64, queries: usize) -> Self {
        let (funds, words) = (Zipf::new(FUNDS), Vec::from_iter(WORDS.split(' ')));
        let mut dice = Dice::resume(1);
        let rows: Vec<_> = (0..rows).map(|id| Row::draw(id, rows, &funds, &words, &mut dice)).collect();
        let mut dice = Dice::resume(2);
        let queries: Vec<_> = (0..queries).map(|_| Query::draw(rows.len(), &funds, &mut dice)).collect();

        let mut payments = vec![Vec::new(); FUNDS as usize];
        rows.iter().filter(|row| row.numbers[3] == 1).for_each(|row| payments[row.numbers[2] as usize].push(row));
        let case = |query: Query| Case { query, answer: query.scan(&rows, &payments) };
        let cases = Shape::ALL.map(|shape| queries.par_iter().map(|four| case(four[shape as usize])).collect());
        Self { cases: cases.map(Vec::into), rows }
    }

    pub fn cases(&self, shape: Shape) -> &Arc<[Case]> {
        &self.cases[shape as usize]
    }

    /// The mean size of an answer.
    pub fn rows_each(&self, shape: Shape) -> f64 {
        let cases = self.cases(shape);
        cases.iter().map(|case| case.answer.rows).sum::<u64>() as f64 / cases.len() as f64
    }

    pub(super) fn rows(&self) -> &[Row] {
        &self.rows
    }
}

impl Row {
    fn draw(id: u64, rows: u64, funds: &Zipf, words: &[&str], dice: &mut Dice) -> Self {
        let fund = funds.draw(dice) as i64;
        let (kind, median, sigma) = if dice.fraction() < 0.15 { (1, 15_000.0, 1.5) } else { (0, 2_500.0, 1.2) };
        let normal = libm::sqrt(-2.0 * libm::log1p(-dice.fraction())) * libm::cos(TAU * dice.fraction());
        let amount = (median * libm::exp(sigma * normal)).ceil() as i64;
        let at = MONTH_STARTS[0] + id as i64 * (MONTH_STARTS[MONTHS] - MONTH_STARTS[0]) / rows as i64;
        let [party, category, country] = [(rows as i64 / 250).max(1), 12, 60].map(|bound| below(bound, dice));
        let mut memo = format!("{:08x}", dice.next() as u32);
        while memo.len() < 48 {
            memo = memo + " " + words[below(words.len() as i64, dice) as usize];
        }
        memo.truncate(16 + below(33, dice) as usize);
        Self { numbers: [id as i64, fund, fund, kind, amount, at, party, category, country], memo }
    }

    fn amount(&self) -> i64 {
        self.numbers[4]
    }

    pub fn at(&self) -> i64 {
        self.numbers[5]
    }

    fn answer(&self) -> Answer {
        Answer::row(&self.numbers, &self.memo)
    }
}

impl Query {
    /// One of each shape.
    fn draw(rows: usize, funds: &Zipf, dice: &mut Dice) -> [Self; 4] {
        let month = below(MONTHS as i64, dice) as i16;
        let q1 = Self::Month { fund: funds.draw(dice) as i16, over: Question::LARGE as i32, month };
        let days = 1 + below(90, dice);
        let from = MONTH_STARTS[0] + below((MONTH_STARTS[MONTHS] - MONTH_STARTS[0]) / DAY - days + 1, dice) * DAY;
        let over = dice.log_uniform(10_000, 1_000_000) as i32;
        let q2 = Self::Days { fund: funds.draw(dice) as i16, over, from: from as i32, to: (from + days * DAY) as i32 };
        let year = below(MONTHS as i64 / 12, dice) as i16;
        [q1, q2, Self::Total { fund: funds.draw(dice) as i16, year }, Self::Row { id: below(rows as i64, dice) }]
    }

    /// `payments` are each fund's.
    fn scan(self, rows: &[Row], payments: &[Vec<&Row>]) -> Answer {
        let within = |fund: i16, span: Range<i64>| {
            let (payments, before) = (&payments[fund as usize], |time| move |row: &&Row| row.at() < time);
            payments[payments.partition_point(before(span.start))..payments.partition_point(before(span.end))].iter()
        };
        let large = |fund, span, over: i32| {
            within(fund, span).filter(|row| row.amount() > over.into()).map(|row| row.answer()).sum()
        };
        match self {
            Self::Month { fund, over, month } => large(fund, months(month, 1), over),
            Self::Days { fund, over, from, to } => large(fund, from.into()..to.into(), over),
            Self::Total { fund, year } => {
                let payments = within(fund, months(12 * year, 12));
                Answer::total(payments.len() as i64, payments.map(|row| row.amount()).sum())
            }
            Self::Row { id } => rows[id as usize].answer(),
        }
    }

    /// As Troth is asked.
    pub fn sql(self) -> String {
        let payments = |fund, span: Range<i64>| {
            let [from, to] = [span.start, span.end].map(time::format);
            format!("FROM entries WHERE fund = {fund} AND kind = 'payment' AND at >= '{from}' AND at < '{to}'")
        };
        let large = |fund, span, over| format!("SELECT * {} AND amount > {over}", payments(fund, span));
        match self {
            Self::Month { fund, over, month } => large(fund, months(month, 1), over),
            Self::Days { fund, over, from, to } => large(fund, from.into()..to.into(), over),
            Self::Total { fund, year } => {
                format!("SELECT COUNT(*), SUM(amount) {}", payments(fund, months(12 * year, 12)))
            }
            Self::Row { id } => format!("SELECT * FROM entries WHERE id = {id}"),
        }
    }
}

impl Answer {
    pub fn row(numbers: &[i64; 9], memo: &str) -> Self {
        Self::one((numbers, memo))
    }

    pub fn total(count: i64, sum: i64) -> Self {
        Self::one((count, sum))
    }

    fn one(row: impl Hash) -> Self {
        let mut hasher = DefaultHasher::new();
        row.hash(&mut hasher);
        Self { rows: 1, digest: hasher.finish() }
    }
}

impl Sum for Answer {
    fn sum<I: Iterator<Item = Self>>(answers: I) -> Self {
        answers.fold(Self::default(), |a, b| Self { rows: a.rows + b.rows, digest: a.digest.wrapping_add(b.digest) })
    }
}

pub(super) fn month_of(time: i64) -> i16 {
    MONTH_STARTS.partition_point(|&start| start <= time) as i16 - 1
}

fn months(first: i16, count: usize) -> Range<i64> {
    MONTH_STARTS[first as usize]..MONTH_STARTS[first as usize + count]
}

fn below(bound: i64, dice: &mut Dice) -> i64 {
    (dice.next() % bound as u64) as i64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_work_is_that_of_the_recorded_figures() {
        let work = Work::new(200_000, 2_000);
        let last = work.rows().last().unwrap();
        assert_eq!(
            (last.numbers, last.memo.as_str()),
            ([199_999, 0, 0, 0, 1638, 1_798_760_811, 785, 6, 16], "7ee448c5 invoice flood water clinic mon")
        );
        assert_eq!(work.rows().iter().map(Row::amount).sum::<i64>(), 2_290_802_916);
        assert_eq!([Shape::Q1, Shape::Q2].map(|shape| work.rows_each(shape)), [4.688, 12.092]);
        let amount = |case: &Case| match case.query {
            Query::Row { id } => work.rows()[id as usize].amount(),
            _ => 0,
        };
        assert_eq!(work.cases(Shape::Q4).iter().map(amount).sum::<i64>(), 24_172_014);
    }
}
