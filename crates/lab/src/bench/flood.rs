//! One charity sends every server all the harmful transactions that it can think of, and none may change anything.
//!
//! It never waits for a receipt and never backs off. Its only lawful writes each add 1 to a *counter*, a fund of its
//! own, and it sends them again and again: a counter above 1 would show that one had applied twice.

use super::{
    BenchError,
    company::IN_FLIGHT_MAX,
    pacer::{Pacer, Turn},
};
use crate::{
    openhand,
    openhand::{Keys, MEMBERS, OpenhandError},
};
use parking_lot::Mutex;
use serde::Serialize;
use std::{
    collections::BTreeMap,
    ops::Range,
    sync::Arc,
    time::{Duration, SystemTime},
};
use troth_client::{HttpClient, LightClient, Outcome};
use troth_model::{
    Datum, Ending, Height, Network, Receipt, Request, SignedTransaction, Statement, Submission, Timestamp, Transaction,
};
use troth_sql::Command;
use troth_testkit::workload::Stream;

/// The charity that floods. It makes no ordinary writes meanwhile.
pub const FLOODER: i64 = MEMBERS as i64 - 1;
const FIRST_COUNTER: u64 = 1 << 40;
const COUNTERS: u64 = 200;
/// No honest entry has an id this high.
const FIRST_ID: u64 = 1 << 50;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Harm {
    /// A payment in another charity's name.
    Forged,
    Replayed,
    /// Well signed, but against a rule.
    Unlawful,
    /// A scan of every entry.
    Costly,
    /// 5,000 rows, of which the last is unlawful.
    Large,
    Oversized,
}

#[derive(Clone, Debug, Serialize)]
pub struct FloodReport {
    /// How many of each kind got each HTTP status. 0 stands for a broken connection, or for no socket to send on.
    pub replies: BTreeMap<Harm, BTreeMap<u16, u64>>,
    /// How many of the replayed transactions applied, once each.
    pub applied_once: u64,
    /// What the flood achieved. It must be empty.
    pub breaches: Vec<String>,
}

pub(super) struct Flood {
    network: Network,
    keys: Keys,
    phone: LightClient,
    http: HttpClient,
    /// Of the transactions that are to be the same whenever they are made.
    expiry: Timestamp,
    costly: Vec<Statement>,
    large: Vec<Statement>,
    /// The funds of the other charities, before the flood.
    others_funds: Vec<Vec<Datum>>,
    replies: Mutex<BTreeMap<Harm, BTreeMap<u16, u64>>>,
}

const OFFENCES: u64 = 5;

/// Each breaks another rule.
fn offence(n: u64) -> String {
    match n % OFFENCES {
        0 => payments(n..n + 1, 0, 0),
        1 => payments(n..n + 1, FLOODER, 0),
        2 => "UPDATE funds SET budget = 0 WHERE id = 0".into(),
        3 => format!("UPDATE funds SET charity = {FLOODER} WHERE id = 1"),
        _ => format!("UPDATE funds SET budget = -1 WHERE id = {FIRST_COUNTER}"),
    }
}

fn payments(numbers: Range<u64>, charity: i64, fund: i64) -> String {
    let row =
        |n| format!("({}, {charity}, {fund}, 'payment', 1, {}, {})", FIRST_ID + n, n * 7919 % (1 << 30), n % 4000);
    let rows = Vec::from_iter(numbers.map(row)).join(", ");
    format!("INSERT INTO entries (id, charity, fund, kind, amount, at, party) VALUES {rows}")
}

impl Flood {
    pub async fn prepare(network: &Network, keys: Keys, phone: LightClient) -> Result<Arc<Self>, BenchError> {
        let counters = Vec::from_iter((0..COUNTERS).map(|n| format!("({}, {FLOODER})", FIRST_COUNTER + n)));
        let sql = format!("INSERT INTO funds (id, charity) VALUES {}", counters.join(", "));
        super::set_up(&phone, keys.of(FLOODER), &sql).await?;
        let scan = statements(&phone, "ASSERT NOT EXISTS (SELECT * FROM entries WHERE memo = 'none such')");
        let costly = [vec![scan; 100].concat(), statements(&phone, &offence(0))].concat();
        let large = [payments(0..5000, FLOODER, FLOODER), offence(0)].map(|sql| statements(&phone, &sql)).concat();
        Ok(Arc::new(Self {
            others_funds: others_funds(&phone).await?,
            network: network.clone(),
            http: HttpClient::new(&network.tls_roots)?,
            expiry: from_now(Transaction::LIFE_MAX * 9 / 10),
            replies: Mutex::default(),
            keys,
            phone,
            costly,
            large,
        }))
    }

    pub fn run(self: &Arc<Self>, pacer: &Pacer, per_s: u64) {
        pacer.pace(Stream::CompanyArrival, &pacer.steady(per_s), IN_FLIGHT_MAX, |turn| self.clone().send(turn));
    }

    async fn send(self: Arc<Self>, Turn { n, has_room, .. }: Turn) {
        let harm = match n % 500 {
            0 => Harm::Oversized,
            1 => Harm::Large,
            2..25 => Harm::Costly,
            25..100 => Harm::Unlawful,
            100..300 => Harm::Replayed,
            _ => Harm::Forged,
        };
        // Stepping on once a round, so that every server gets every kind.
        let server = &self.network.servers[(n + n / 500 * 5) as usize % self.network.servers.len()];
        let reply = match has_room {
            true => self.post(&server.url, self.transaction(harm, n), harm == Harm::Oversized).await,
            false => None,
        };
        *self.replies.lock().entry(harm).or_default().entry(reply.unwrap_or(0)).or_default() += 1;
    }

    async fn post(&self, url: &str, signed: SignedTransaction, is_padded: bool) -> Option<u16> {
        let mut transaction = signed.bytes().to_vec();
        transaction.resize(if is_padded { Submission::BYTES_MAX + 1 } else { transaction.len() }, 0);
        let catalogue = self.phone.catalogue().hash();
        let request = Request::new(Height(0), catalogue, Receipt::query(signed.id()));
        let body = Submission { transaction, request }.encode();
        let request = axum::http::Request::post(format!("{url}/v1/submit")).body(body.into());
        Some(self.http.fetch(request).await.ok()?.status().as_u16())
    }

    fn transaction(&self, harm: Harm, n: u64) -> SignedTransaction {
        // The costly ones expire soon, or they would keep the flooder's other transactions from ever being tried.
        let (soon, victim, counter) = (from_now(Duration::from_secs(2)), n as i64 % FLOODER, n / 7 % COUNTERS);
        let read = |sql: String| statements(&self.phone, &sql);
        let (named, salt, expiry, statements) = match harm {
            Harm::Forged | Harm::Oversized => (victim, n, self.expiry, read(payments(n..n + 1, victim, victim))),
            Harm::Replayed => {
                let sql = format!("UPDATE funds SET budget = budget + 1 WHERE id = {}", FIRST_COUNTER + counter);
                (FLOODER, 0, self.expiry, read(sql))
            }
            Harm::Unlawful => (FLOODER, n, self.expiry, read(offence(n))),
            Harm::Costly => (FLOODER, n, soon, self.costly.clone()),
            Harm::Large => (FLOODER, n, soon, self.large.clone()),
        };
        let (signer, salt) = (self.keys.of(named).public(), u128::from(salt).to_le_bytes());
        Transaction { signer, salt, expiry, reads: None, statements }.sign(self.network.id, self.keys.of(FLOODER))
    }

    /// Looks, with proofs, for any trace of the flood.
    pub async fn check(&self) -> Result<FloodReport, OpenhandError> {
        let mut breaches = Vec::new();
        for n in 25..25 + OFFENCES {
            match self.phone.submit(&self.transaction(Harm::Unlawful, n)).await {
                Outcome::Included { receipt: Receipt { ending: Ending::Rejected(_), .. }, .. } => {}
                Outcome::Unknown(error) => return Err(error.into()),
                _ => breaches.push(format!("this was not rejected: {}", offence(n))),
            }
        }
        let count = async |rows: String| openhand::ask(&self.phone, &rows).await.map(|found| found.rows.len() as u64);
        let counters = |test| format!("SELECT id FROM funds WHERE id >= {FIRST_COUNTER} AND budget {test}");
        let entries = count(format!("SELECT id FROM entries WHERE id >= {FIRST_ID} LIMIT 1")).await?;
        breaches.extend((entries > 0).then(|| "a forged or unlawful entry was written".into()));
        let twice = count(counters("NOT IN (0, 1)")).await?;
        breaches.extend((twice > 0).then(|| format!("{twice} counters are neither 0 nor 1")));
        let is_changed = others_funds(&self.phone).await? != self.others_funds;
        breaches.extend(is_changed.then(|| "another charity's fund was changed".into()));
        let applied_once = count(counters("= 1")).await?;
        Ok(FloodReport { replies: self.replies.lock().clone(), applied_once, breaches })
    }
}

async fn others_funds(phone: &LightClient) -> Result<Vec<Vec<Datum>>, OpenhandError> {
    Ok(openhand::ask(phone, &format!("SELECT * FROM funds WHERE charity <> {FLOODER} ORDER BY id")).await?.rows)
}

fn statements(phone: &LightClient, sql: &str) -> Vec<Statement> {
    match troth_sql::parse(sql, &[], &phone.catalogue()) {
        Ok(Command::Write(writes)) => writes.statements,
        other => panic!("{sql:.200} is not a write: {other:?}"),
    }
}

fn from_now(life: Duration) -> Timestamp {
    Timestamp(0).after(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default() + life)
}
