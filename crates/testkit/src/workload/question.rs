//! What donors ask, and how many bytes and how long each answer may take.

use super::{
    Dice, Ids, Ledger, Stream,
    calendar::{DAY, span},
    ledger::Role,
};
use serde::{Deserialize, Serialize};
use std::{fmt, ops::Range, str::FromStr, time::Duration};
use troth_model::{Datum, Period, time};

/// How many rows a phone shows at once.
pub const PAGE_ROWS: usize = 100;
/// How many more bytes a reply may take if it brings a time reading.
pub const READING_BYTES_ALLOWED: u64 = 1_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Class {
    Page,
    Mine,
    Free,
    Total,
    Row,
    Whole,
}

/// Times are unix seconds, and amounts are cents.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Question {
    /// A fund's largest payments over 1,000.00 in a month, with the count and sum of all.
    Page {
        fund: i64,
        month: Range<i64>,
    },
    /// A donor's newest rows.
    Mine {
        donor: i64,
    },
    /// A fund's newest payments over any amount, in any days.
    Free {
        fund: i64,
        over: i64,
        days: Range<i64>,
    },
    /// The count and sum of a fund's payments in a year.
    Total {
        fund: i64,
        year: Range<i64>,
    },
    Row {
        id: i64,
    },
    /// Every one of a fund's payments over 1,000.00 in a month.
    Whole {
        fund: i64,
        month: Range<i64>,
    },
}

impl Class {
    pub const ALL: [Self; 6] = [Self::Page, Self::Mine, Self::Free, Self::Total, Self::Row, Self::Whole];

    /// Of every 100 questions.
    pub fn share(self) -> u64 {
        match self {
            Self::Page => 40,
            Self::Mine | Self::Free => 20,
            Self::Total => 10,
            Self::Row => 9,
            Self::Whole => 1,
        }
    }

    /// How long a whole HTTP reply may be at the median and at p99, given its [`result_bytes`].
    pub fn bytes_allowed(self, result: u64, ids: Ids) -> [u64; 2] {
        let for_ids = if ids == Ids::Random { 1_000 } else { 0 };
        let for_cheaper_writes = match self {
            Self::Page | Self::Whole => [300, 300],
            Self::Free => [0, 8_000],
            Self::Mine | Self::Total | Self::Row => [0, 0],
        };
        let original = self.bytes_allowed_originally(result);
        [0, 1].map(|n| original[n] + for_cheaper_writes[n] + for_ids)
    }

    /// The same limits before they were raised for random ids and for cheaper writes.
    pub fn bytes_allowed_originally(self, result: u64) -> [u64; 2] {
        let rows = result * 11 / 10;
        match self {
            Self::Page => [rows + 4_500; 2],
            Self::Mine => [rows + 3_500; 2],
            Self::Free => [rows + 6_000, 48_000],
            Self::Total | Self::Row => [3_000; 2],
            Self::Whole => [rows + 3_000; 2],
        }
    }

    /// How long 99 in 100 may take while all servers are well. `whole` goes by the download of its bare rows over a
    /// phone's link: 50 ms, and 10 Mbit/s.
    pub fn wait_allowed_at_p99(self, result: u64, with_reading: bool) -> Duration {
        let download = Duration::from_millis(50) + Duration::from_nanos(result * 800);
        let (usual, extra) = (Duration::from_millis(150), Duration::from_millis(100));
        (if self == Self::Whole { download * 5 / 4 + extra } else { usual }) + extra * with_reading.into()
    }

    pub fn name(self) -> &'static str {
        ["page", "mine", "free", "total", "row", "whole"][self as usize]
    }
}

/// The size of an answer without any proof: 27 bytes and the memo for each entry. Totals count for nothing.
pub fn result_bytes(rows: &[Vec<Datum>]) -> u64 {
    const MEMO: usize = 9;
    let size = |row: &Vec<Datum>| match row.get(MEMO) {
        Some(Datum::Text(memo)) => 27 + memo.len() as u64,
        _ => 0,
    };
    rows.iter().map(size).sum()
}

impl Ledger {
    /// The `n`th question, asked once `writes` writes have been sent. The `classes` keep their proportions.
    pub fn question(&self, n: u64, writes: u64, classes: &[Class]) -> Question {
        let mut dice = Dice::new(self.seed, Stream::Question, n);
        let class = draw_class(classes, &mut dice);
        let fund = self.popularity.draw(&mut dice) as i64;
        let id = self.row_of_interest(self.scale.rows + writes, &mut dice);
        let time = self.calendar.time_of(id);
        match class {
            Class::Page => Question::Page { fund, month: span(Period::Month, time) },
            Class::Mine => Question::Mine { donor: self.donor(&mut dice) },
            Class::Free => {
                let length = dice.within(1..91);
                let start = Period::Day.start(time) - dice.below(length) as i64 * DAY;
                let days = start..start + length as i64 * DAY;
                Question::Free { fund, over: dice.log_uniform(10_000, 1_000_000), days }
            }
            Class::Total => Question::Total { fund, year: span(Period::Year, time) },
            Class::Row => Question::Row { id: self.scale.ids.of(id) },
            Class::Whole => Question::Whole { fund, month: span(Period::Month, time) },
        }
    }

    /// What question `n` is in an appeal, unless it is the one in ten that stays as usual. It asks about one of the ten
    /// busiest funds, in the last month of the first rows.
    pub fn question_of_appeal(&self, n: u64) -> Option<Question> {
        let mut dice = Dice::new(self.seed, Stream::Question, !n);
        let month = span(Period::Month, self.calendar.time_of(self.scale.rows - 1));
        dice.percent(90).then(|| Question::Page { fund: dice.below(10) as i64, month })
    }

    /// A row from the month being written, or as often from an earlier one. Where the earlier rows do not fill even
    /// half a month, they get no more than their share, since answers about them would be too small.
    fn row_of_interest(&self, rows: u64, dice: &mut Dice) -> u64 {
        let this_month = self.calendar.first_of_month(rows - 1);
        loop {
            let id = match dice.percent(50) {
                true => dice.within(this_month..rows),
                false if 2 * this_month < self.scale.rows_per_month => dice.below(rows),
                false => dice.below(this_month),
            };
            if self.role(id) != Role::Correction {
                return id;
            }
        }
    }
}

fn draw_class(classes: &[Class], dice: &mut Dice) -> Class {
    let chosen = || Class::ALL.into_iter().filter(|class| classes.contains(class));
    let ticket = dice.below(chosen().map(Class::share).sum());
    let mut tickets = chosen().flat_map(|class| std::iter::repeat_n(class, class.share() as usize));
    tickets.nth(ticket as usize).expect("some class is chosen")
}

impl Question {
    /// What `page` and `whole` call a large payment: 1,000.00.
    pub const LARGE: i64 = 100_000;

    pub fn class(&self) -> Class {
        match self {
            Self::Page { .. } => Class::Page,
            Self::Mine { .. } => Class::Mine,
            Self::Free { .. } => Class::Free,
            Self::Total { .. } => Class::Total,
            Self::Row { .. } => Class::Row,
            Self::Whole { .. } => Class::Whole,
        }
    }

    pub fn sql(&self) -> String {
        let large = Self::LARGE;
        match self {
            Self::Page { fund, month } => format!(
                "SELECT *, COUNT(*) OVER (), SUM(amount) OVER () {} AND amount > {large} \
                 ORDER BY amount DESC LIMIT {PAGE_ROWS}",
                payments(*fund, month)
            ),
            Self::Mine { donor } => {
                format!("SELECT * FROM entries WHERE party = {donor} ORDER BY at DESC LIMIT {PAGE_ROWS}")
            }
            Self::Free { fund, over, days } => {
                format!("SELECT * {} AND amount > {over} ORDER BY at DESC LIMIT {PAGE_ROWS}", payments(*fund, days))
            }
            Self::Total { fund, year } => format!("SELECT COUNT(*), SUM(amount) {}", payments(*fund, year)),
            Self::Row { id } => format!("SELECT * FROM entries WHERE id = {id}"),
            Self::Whole { fund, month } => format!("SELECT * {} AND amount > {large}", payments(*fund, month)),
        }
    }
}

fn payments(fund: i64, days: &Range<i64>) -> String {
    let (start, end) = (time::format(days.start), time::format(days.end));
    let (start, end) = (&start[..10], &end[..10]);
    format!("FROM entries WHERE fund = {fund} AND kind = 'payment' AND at >= '{start}' AND at < '{end}'")
}

impl fmt::Display for Class {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl FromStr for Class {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let known = || format!("the classes are {}", Self::ALL.map(Self::name).join(", "));
        Self::ALL.into_iter().find(|class| class.name() == name).ok_or_else(known)
    }
}
