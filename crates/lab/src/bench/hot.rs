//! One fund takes most of the writes, and is asked for more than it holds.
//!
//! Three of its writes in four are payments, and the fourth is a donation that covers one of them. Its grant lasts for
//! most of the run, so the end shows both that payments are refused and that none slips through.
//! All those writes change one group of a materialized view, which must end equal to the fund's entries.

use super::{
    BenchError, Load, Percentiles,
    company::IN_FLIGHT_MAX,
    histogram::Distribution,
    pacer::{OVERFLOW, Pacer, Turn},
};
use crate::{
    openhand,
    openhand::{Keys, OpenhandError},
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, sync::Arc, time::Instant};
use troth_client::{LightClient, Limits, Outcome, PagedQuery, Servers, Transacted, Transaction, Unsent};
use troth_model::{Datum, Ending, Reason, SecretKey};
use troth_testkit::workload::Stream;

const OWNER: i64 = 0;
const FUND: u64 = 1 << 40;
/// The grant's id. The other entries follow it.
const FIRST_ID: u64 = 1 << 50;
const AMOUNT: i128 = 10_000;
const TRIES_MAX: u32 = 8;
const PHONES: usize = 10_000;
const BALANCE: &str = "SELECT sum(amount) FILTER (WHERE kind = 'donation') - sum(amount) FILTER (WHERE kind = 'payment') \
                       FROM entries WHERE fund = ";
/// No fund has a greater id. An index would have to show the totals of all funds, so a server proves this from a view.
const GROUP: &str = "SELECT fund, count(*), sum(amount) FROM entries GROUP BY fund ORDER BY fund DESC LIMIT 1";

/// What keeps a payment from overdrawing the fund.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Way {
    /// A plain INSERT, under the schema's rule that every fund is solvent.
    Insert,
    /// An ASSERT before the INSERT, with no such rule.
    Guard,
    /// A SELECT before the INSERT, with no such rule, tried again after each conflict.
    ReadThenWrite,
}

/// The rates and waits leave out the warm-up, and the counts do not.
#[derive(Clone, Debug, Default, Serialize)]
pub struct HotReport {
    pub payments_per_s: f64,
    pub donations_per_s: f64,
    /// Payments that were proven to be more than the fund held.
    pub declined_per_s: f64,
    /// Of payments, until one was made, declined or given up.
    pub wait_ms: Option<Percentiles>,
    pub payments_offered: u64,
    pub payments_made: u64,
    pub payments_declined: u64,
    /// Transactions that lost a conflict.
    pub aborts: u64,
    pub tries: u64,
    pub tries_worst: u32,
    /// Payments whose every try was aborted.
    pub given_up: u64,
    /// Writes that ended in any other way.
    pub failed: u64,
    pub first_failure: Option<String>,
    /// In cents, after any transaction in the fund's proven history. It must not be negative.
    pub lowest_balance: i64,
    /// Entries that differ from what their writers were told, and one more if the group's totals differ from theirs. There must be none.
    pub mismatched: u64,
    /// The view or the index that proved the group's totals.
    pub group_proven_by: String,
}

pub(super) struct HotFund {
    way: Way,
    load: Load,
    key: SecretKey,
    phones: Vec<LightClient>,
    record: Mutex<Record>,
}

#[derive(Default)]
struct Record {
    report: HotReport,
    waits: Distribution,
    committed: BTreeSet<u64>,
    /// These may or may not have committed.
    failed: BTreeSet<u64>,
    /// These three count what ended while the run was measured.
    paid: u64,
    given: u64,
    declined: u64,
}

enum End {
    Committed,
    Declined,
    GivenUp,
    Failed(String),
}

fn insert(id: u64, kind: &str, amount: i128) -> String {
    let at = 1_798_668_000 + (id - FIRST_ID) / 4000;
    format!(
        "INSERT INTO entries (id, charity, fund, kind, amount, at) VALUES ({id}, {OWNER}, {FUND}, '{kind}', {amount}, {at})"
    )
}

impl HotFund {
    pub async fn prepare(way: Way, load: &Load, servers: &Servers, keys: &Keys) -> Result<Arc<Self>, BenchError> {
        let key = keys.of(OWNER);
        let phones = Vec::from_iter((0..PHONES).map(|_| LightClient::new(servers, Limits::default())));
        // The fund loses one payment for every two writes, and runs dry when nine tenths have been made.
        let writes = load.hot_rows_per_s() * load.schedule.window().end.as_secs();
        let grant = insert(FIRST_ID, "donation", AMOUNT * i128::from(writes / 2 * 9 / 10));
        for sql in [format!("INSERT INTO funds (id, charity) VALUES ({FUND}, {OWNER})"), grant] {
            super::set_up(&phones[0], key, &sql).await?;
        }
        let record = Mutex::new(Record { committed: [FIRST_ID].into(), ..Record::default() });
        Ok(Arc::new(Self { way, load: load.clone(), key: key.clone(), phones, record }))
    }

    pub fn run(self: &Arc<Self>, pacer: &Pacer) {
        let (per_s, start) = (self.load.hot_rows_per_s(), pacer.start);
        pacer.pace(Stream::CompanyArrival, &pacer.steady(per_s), IN_FLIGHT_MAX, |turn| self.clone().write(turn, start));
    }

    async fn write(self: Arc<Self>, Turn { n, due, has_room }: Turn, start: Instant) {
        let (id, is_payment, phone) = (FIRST_ID + 1 + n, n % 4 > 0, &self.phones[n as usize % PHONES]);
        phone.share_time(&self.phones[0]);
        // The compiler sees that the closure may go between threads only if it borrows nothing.
        let fund = self.clone();
        let attempt = async move |tx: &mut Transaction| fund.attempt(tx, id, is_payment).await;
        let (end, tries) = match has_room {
            true => end_of(phone.transact(&self.key, TRIES_MAX, attempt).await),
            false => (End::Failed(OVERFLOW.into()), 0),
        };
        let (finished, window) = (start.elapsed(), self.load.schedule.window());
        let is_measured = u64::from(window.contains(&finished));
        let Record { report, waits, committed, failed, paid, given, declined } = &mut *self.record.lock();
        report.aborts += u64::from(tries.saturating_sub(1)) + u64::from(matches!(end, End::GivenUp));
        if is_payment {
            report.payments_offered += 1;
            (report.tries, report.tries_worst) = (report.tries + u64::from(tries), report.tries_worst.max(tries));
            if window.contains(&due) {
                waits.add_wait((!matches!(end, End::Failed(_))).then(|| finished - due));
            }
        }
        committed.extend(matches!(end, End::Committed).then_some(id));
        match end {
            End::Committed if is_payment => {
                report.payments_made += 1;
                *paid += is_measured;
            }
            End::Committed => *given += is_measured,
            End::Declined => {
                report.payments_declined += 1;
                *declined += is_measured;
            }
            End::GivenUp => report.given_up += 1,
            End::Failed(why) => {
                failed.insert(id);
                report.first_failure.get_or_insert(why);
            }
        }
    }

    /// Says whether it wrote anything.
    async fn attempt(&self, tx: &mut Transaction<'_>, id: u64, is_payment: bool) -> Result<bool, Unsent> {
        // No query follows the write.
        tx.skip_checks();
        if is_payment && self.way == Way::Guard {
            tx.run(&format!("ASSERT ({BALANCE}{FUND}) >= {AMOUNT}"), &[]).await?;
        } else if is_payment && self.way == Way::ReadThenWrite {
            let sql = format!("SELECT kind, sum(amount) FROM entries WHERE fund = {FUND} GROUP BY kind");
            if tx.run(&sql, &[]).await?.iter().map(|row| signed(&row[0], &row[1])).sum::<i128>() < AMOUNT {
                return Ok(false);
            }
        }
        tx.run(&insert(id, if is_payment { "payment" } else { "donation" }, AMOUNT), &[]).await.map(|_| true)
    }

    /// Replays the fund's proven entries in the order of their writing.
    pub async fn check(&self) -> Result<HotReport, BenchError> {
        let sql = format!("SELECT _since, id, kind, amount FROM entries WHERE fund = {FUND}");
        // This receipt lifts the phone's floor above every write before it.
        super::set_up(&self.phones[0], &self.key, &format!("UPDATE funds SET name = 'done' WHERE id = {FUND}")).await?;
        let mut rows = openhand::ask(&self.phones[0], &sql).await?.rows;
        rows.sort_by_key(|row| integer(&row[0]));
        let balances = rows.iter().scan(0, |balance, row| {
            *balance += signed(&row[2], &row[3]);
            Some(*balance)
        });
        let found = BTreeSet::from_iter(rows.iter().map(|row| integer(&row[1]) as u64));
        let totals = [FUND.into(), rows.len() as i128, rows.iter().map(|row| integer(&row[3])).sum()];
        let phone = &self.phones[0];
        let is_group_wrong = openhand::ask(phone, GROUP).await?.rows != [totals.map(Datum::Integer)];
        let mut explaining = PagedQuery::explaining(openhand::plan(phone, GROUP)?, &phone.catalogue());
        let explained = phone.complete(&mut explaining).await.map_err(OpenhandError::from)?;
        let Record { report, waits, committed, failed, paid, given, declined } = &*self.record.lock();
        let per_s = |count: &u64| *count as f64 / self.load.schedule.seconds() as f64;
        Ok(HotReport {
            payments_per_s: per_s(paid),
            donations_per_s: per_s(given),
            declined_per_s: per_s(declined),
            wait_ms: Some(waits.percentiles()),
            failed: failed.len() as u64,
            lowest_balance: balances.min().unwrap_or(0) as i64,
            mismatched: found.symmetric_difference(committed).filter(|id| !failed.contains(id)).count() as u64
                + u64::from(is_group_wrong),
            group_proven_by: explained[0][1].to_string(),
            ..report.clone()
        })
    }
}

fn end_of(transacted: Result<Transacted<bool>, Unsent>) -> (End, u32) {
    let Transacted { value: wrote, outcome, tries } = match transacted {
        Ok(transacted) => transacted,
        Err(error) => return (End::Failed(error.to_string()), 1),
    };
    let end = match outcome {
        Outcome::Included { receipt, .. } => match receipt.ending {
            Ending::Committed if wrote => End::Committed,
            Ending::Committed => End::Declined,
            Ending::Rejected(Reason::GroupViolation { .. } | Reason::GuardFailed { .. }) => End::Declined,
            Ending::Rejected(why) => End::Failed(why.to_string()),
            Ending::Aborted(_) => End::GivenUp,
        },
        Outcome::Expired(_) => End::Failed("a write expired".into()),
        Outcome::Unknown(error) => End::Failed(error.to_string()),
    };
    (end, tries)
}

/// What an entry adds to its fund.
fn signed(kind: &Datum, amount: &Datum) -> i128 {
    if *kind == Datum::Text("payment".into()) { -integer(amount) } else { integer(amount) }
}

fn integer(datum: &Datum) -> i128 {
    if let Datum::Integer(n) = datum { *n } else { panic!("{datum} is not an integer") }
}
