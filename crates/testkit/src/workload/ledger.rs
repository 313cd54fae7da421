//! The rows that a network is founded with, and the writes that follow.
//!
//! Rows are numbered in the order of their writing, and [`Ids`] turns that number into an id. The first ones open the funds.

use super::{
    Dice, Entry, Fund, Ids, Kind, Memo, Stream,
    calendar::{Calendar, DAY},
    dice::Zipf,
};
use crate::openhand::{ID_STEP, MEMBERS};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

const ROWS_PER_DONOR: u64 = 250;
const CATEGORIES: u64 = 12;
const COUNTRIES: u64 = 60;
/// Donors are numbered from 1. Party 0 gives the opening grants.
const FIRST_PAYEE: u64 = 100_000_000;
const PAYEES: u64 = 20_000;
/// Nearly six sigmas above the median payment. With a greatest payment, a grant can be known to be enough.
const AMOUNT_MAX: i64 = 100_000_000;

/// How large a ledger is, where it stands in time, and how it is written to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scale {
    /// The entries at the founding. There are never fewer than two for each fund.
    pub rows: u64,
    pub rows_per_month: u64,
    pub funds: u64,
    /// The date, in unix seconds, that the calendar has reached at the founding.
    pub today: i64,
    pub ids: Ids,
    /// How many of every 100 writes correct a row of the founding. At most 99, since one is a reversal.
    pub update_percent: u64,
    // This gives replies their real size: a page takes 8,217 bytes and not 7,815. It is off because the frozen
    // baselines have version 0. Turn it on for any other measurement. See
    // journal/2027-01-05-benchmark-donors-are-visitors.md.
    /// Whether a network's first entries carry distinct versions, as if blocks had written them. Those make replies
    /// larger. Otherwise all have version 0, as the frozen baselines do.
    pub has_versions: bool,
    /// Whether the first state also holds the receipts, old versions and headers that writing its entries would have left.
    #[serde(default)]
    pub has_history: bool,
}

impl Scale {
    /// The share of updates in Openhand's own workload.
    pub const UPDATE_PERCENT: u64 = 2;

    /// Openhand's own proportions: fewer rows make fewer months, not thinner ones.
    ///
    /// Whatever the size, the month being written holds 8M rows if there are that many. Were the calendar counted from
    /// the first row, 25M or 100M rows would end just inside a new month, and half of all questions would be easy.
    pub fn full(rows: u64) -> Self {
        const DECEMBER_30_2026_AT_22: i64 = 1_798_668_000;
        Self {
            rows,
            rows_per_month: 8_300_000,
            funds: 2_000,
            today: DECEMBER_30_2026_AT_22,
            ids: Ids::Sequential,
            update_percent: Self::UPDATE_PERCENT,
            has_versions: false,
            has_history: false,
        }
    }

    /// Thin months and one fund for each charity, for the demo and for tests.
    pub fn thin(months: u64, rows_per_month: u64, today: i64) -> Self {
        Self { rows: months * rows_per_month, rows_per_month, funds: MEMBERS.into(), today, ..Self::full(0) }
    }
}

#[derive(Debug)]
pub struct Ledger {
    pub(super) seed: u64,
    pub(super) scale: Scale,
    pub(super) calendar: Calendar,
    pub(super) popularity: Zipf,
    names: Option<&'static Names>,
    has_own_ids: bool,
}

/// What people would call the numbers in a ledger.
#[derive(Debug)]
pub struct Names {
    /// Of the first funds. The rest are named by their numbers.
    pub funds: &'static [&'static str],
    pub charities: [&'static str; MEMBERS as usize],
    /// Every charity pays these, and no others.
    pub payees: &'static [&'static str],
    pub categories: [&'static str; CATEGORIES as usize],
    /// Their numeric codes in ISO 3166-1.
    pub countries: &'static [i64],
}

impl Names {
    pub fn numbered_payees(&self) -> impl Iterator<Item = (i64, &'static str)> {
        (FIRST_PAYEE as i64..).zip(self.payees.iter().copied())
    }
}

/// One signed transaction of one row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Write {
    Insert(Entry),
    /// Gives a row of the founding a new amount. This is the row as it then stands.
    Correct(Entry),
}

/// What the thing with some number is.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Role {
    Grant,
    Ordinary,
    Reversal,
    /// A write that makes no row, and so leaves its id unused.
    Correction,
}

impl Ledger {
    pub fn new(seed: u64, scale: Scale) -> Self {
        let scale = Scale { rows: scale.rows.max(2 * scale.funds), ..scale };
        Self {
            seed,
            scale,
            calendar: Calendar::new(&scale),
            popularity: Zipf::new(scale.funds),
            names: None,
            has_own_ids: false,
        }
    }

    pub fn with_names(self, names: &'static Names) -> Self {
        Self { names: Some(names), ..self }
    }

    pub fn names(&self) -> Option<&'static Names> {
        self.names
    }

    /// Has each entry's id end in its charity's number. A fund's does if each charity has one fund.
    pub fn with_own_ids(self) -> Self {
        Self { has_own_ids: true, ..self }
    }

    fn entry_id(&self, n: u64, charity: i64) -> i64 {
        if self.has_own_ids { n as i64 * ID_STEP + charity } else { self.scale.ids.of(n) }
    }

    pub fn seed(&self) -> u64 {
        self.seed
    }

    pub fn scale(&self) -> Scale {
        self.scale
    }

    /// Fund 0 is the busiest.
    pub fn funds(&self) -> impl Iterator<Item = Fund> {
        (0..self.scale.funds).map(|id| {
            let grant = self.entry(id);
            let name = self.names.and_then(|names| names.funds.get(id as usize));
            let name = name.map_or_else(|| format!("Relief fund {id}"), |&name| name.into());
            Fund { id: grant.fund, charity: grant.charity, name, budget: grant.amount }
        })
    }

    /// The entries at the founding, in the order of their writing.
    pub fn entries(&self) -> impl IndexedParallelIterator<Item = Entry> {
        (0..self.scale.rows as usize).into_par_iter().map(|id| self.entry(id as u64))
    }

    /// The `n`th write after the founding.
    pub fn write(&self, n: u64) -> Write {
        let id = self.scale.rows + n;
        if self.role(id) != Role::Correction {
            return Write::Insert(self.entry(id));
        }
        let mut dice = Dice::new(self.seed, Stream::Entry, id);
        let old = self.ordinary_before(self.scale.rows, &mut dice);
        Write::Correct(Entry { amount: amount(old.kind, &mut dice), ..old })
    }

    /// The row with this number, as it was first written.
    pub fn entry(&self, id: u64) -> Entry {
        let mut dice = Dice::new(self.seed, Stream::Entry, id);
        match self.role(id) {
            Role::Grant => self.grant(id, &mut dice),
            Role::Reversal => {
                let old = self.ordinary_before(id, &mut dice);
                let (at, memo) = (self.date(id, &mut dice).max(old.at), Memo::Reversal { of: old.id });
                Entry { id: self.entry_id(id, old.charity), amount: -old.amount, at, memo, ..old }
            }
            Role::Ordinary | Role::Correction => self.ordinary(id, &mut dice),
        }
    }

    pub(super) fn role(&self, id: u64) -> Role {
        match Dice::new(self.seed, Stream::Role, id).below(100) {
            _ if id < self.scale.funds => Role::Grant,
            // The first row after the grants has nothing to reverse.
            0 if id > self.scale.funds => Role::Reversal,
            draw if id >= self.scale.rows && (1..=self.scale.update_percent).contains(&draw) => Role::Correction,
            _ => Role::Ordinary,
        }
    }

    pub(super) fn donor(&self, dice: &mut Dice) -> i64 {
        1 + dice.below(self.scale.rows.div_ceil(ROWS_PER_DONOR)) as i64
    }

    /// Payments average 69.30 a row and donations 43.66. A grant covers the fund's share of the payments alone, until
    /// a year after the founding, and two payments of the greatest size besides.
    fn grant(&self, fund: u64, dice: &mut Dice) -> Entry {
        let rows = self.popularity.share(fund) * (self.scale.rows + 12 * self.scale.rows_per_month) as f64;
        let amount = rounded(7_000 * rows as i64 + 2 * AMOUNT_MAX);
        let (id, at) = (fund as i64, self.calendar.time_of(0));
        let (kind, memo) = (Kind::Donation, Memo::Grant);
        let charity = owner(id);
        Entry {
            id: self.entry_id(fund, charity),
            charity,
            fund: id,
            kind,
            amount,
            at,
            party: 0,
            memo,
            ..self.ordinary(fund, dice)
        }
    }

    fn ordinary(&self, id: u64, dice: &mut Dice) -> Entry {
        let fund = self.popularity.draw(dice) as i64;
        let payees = self.names.map_or(PAYEES, |names| names.payees.len() as u64);
        let (kind, party) = match dice.percent(85) {
            true => (Kind::Donation, self.donor(dice)),
            false => (Kind::Payment, (FIRST_PAYEE + dice.below(payees)) as i64),
        };
        Entry {
            id: self.entry_id(id, owner(fund)),
            charity: owner(fund),
            fund,
            kind,
            amount: amount(kind, dice),
            at: self.date(id, dice),
            party,
            category: dice.below(CATEGORIES) as i64,
            country: match self.names {
                Some(Names { countries, .. }) => countries[dice.below(countries.len() as u64) as usize],
                None => dice.below(COUNTRIES) as i64,
            },
            memo: Memo::Drawn(kind, dice.next()),
        }
    }

    fn ordinary_before(&self, end: u64, dice: &mut Dice) -> Entry {
        loop {
            let id = dice.within(self.scale.funds..end);
            if self.role(id) == Role::Ordinary {
                return self.entry(id);
            }
        }
    }

    /// A back-dated row is 1 to 90 days late, but never older than the ledger.
    fn date(&self, id: u64, dice: &mut Dice) -> i64 {
        let now = self.calendar.time_of(id);
        match dice.percent(15) {
            true => now - dice.log_uniform(DAY, 90 * DAY) % (now - self.calendar.time_of(0) + 1),
            false => now,
        }
    }
}

impl Write {
    /// The row as the write leaves it. Its charity must sign.
    pub fn entry(&self) -> &Entry {
        let (Self::Insert(entry) | Self::Correct(entry)) = self;
        entry
    }

    pub fn sql(&self) -> String {
        let Entry { id, charity, fund, kind, amount, at, party, category, country, memo } = self.entry();
        match self {
            Self::Insert(_) => format!(
                "INSERT INTO entries VALUES ({id}, {charity}, {fund}, '{kind}', {amount}, {at}, {party}, {category}, \
                 {country}, '{}')",
                memo.text()
            ),
            Self::Correct(_) => format!("UPDATE entries SET amount = {amount} WHERE id = {id}"),
        }
    }
}

fn owner(fund: i64) -> i64 {
    fund % i64::from(MEMBERS)
}

fn amount(kind: Kind, dice: &mut Dice) -> i64 {
    let exact = match kind {
        Kind::Donation => dice.lognormal(2_500.0, 1.2),
        Kind::Payment => dice.lognormal(15_000.0, 1.5),
    };
    let exact = (exact as i64).clamp(1, AMOUNT_MAX);
    if dice.percent(50) { rounded(exact) } else { exact }
}

/// The nearest amount with no cents and two significant digits: 7.00, 25.00, 1,200.00.
fn rounded(cents: i64) -> i64 {
    let step = 10i64.pow(cents.ilog10().max(3) - 1);
    ((cents + step / 2) / step * step).max(step)
}
