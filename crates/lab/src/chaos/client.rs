//! The clients. Each is a reader and a writer that share one home, and that now and then start afresh from it.

use super::{
    ChaosError, Load, TIMEOUT,
    record::{Answer, Ending, Event, Read, Receipt, Recorder, Rows, Signed, Submitted},
    work::{self, Script, Table},
};
use crate::openhand::Keys;
use futures_util::future::join_all;
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    error::Error,
    io,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};
use tempfile::TempDir;
use tokio::{task::JoinSet, time::sleep};
use troth_client::{Action, LightClient, Limits, Outcome, Servers, Session};
use troth_model::{Datum, Network, SignedTransaction, TransactionId};
use troth_testkit::workload::{Dice, Stream};

const PAUSE_MS_MAX: u64 = 200;
/// A strict read waits for a new block, so more of them would thin out the load.
const STRICT_PERCENT: u64 = 5;

/// Every transaction that was signed, and whether any client has been told its outcome.
pub type Sent = BTreeMap<TransactionId, bool>;

type Failure = Box<dyn Error + Send + Sync>;

pub struct Crowd {
    shared: Arc<Shared>,
    running: JoinSet<()>,
}

struct Shared {
    servers: Servers,
    keys: Keys,
    recorder: Arc<Recorder>,
    homes: TempDir,
    sent: Mutex<Sent>,
    stopping: AtomicBool,
}

/// A phone that writes down what it asks and what it is told.
pub struct Witness {
    client: u64,
    phone: LightClient,
    strict: bool,
    recorder: Arc<Recorder>,
}

impl Crowd {
    pub async fn start(
        network: &Network,
        keys: Keys,
        load: Load,
        recorder: &Arc<Recorder>,
    ) -> Result<Self, ChaosError> {
        recorder.note(&Event::Network { id: network.id, committee: network.founding.committee.0.clone() });
        let shared = Arc::new(Shared {
            servers: Servers::new(network)?,
            keys,
            recorder: recorder.clone(),
            homes: TempDir::with_prefix("troth-homes-")?,
            sent: Mutex::default(),
            stopping: AtomicBool::new(false),
        });

        let mut dice = Dice::new(load.seed, Stream::Client, 0);
        let founder = Witness::new(&shared.servers, recorder);
        for scripts in work::groundwork(&mut dice) {
            join_all(scripts.into_iter().map(|script| shared.transact(&founder, script))).await;
        }

        let mut running = JoinSet::new();
        for _ in 0..load.clients {
            let client = rand::random();
            running.spawn(shared.clone().keep_reading(shared.open(client, &mut dice)?, Dice::resume(dice.next())));
            running.spawn(shared.clone().keep_writing(shared.open(client, &mut dice)?, Dice::resume(dice.next())));
        }
        Ok(Self { shared, running })
    }

    /// Lets every request end first.
    pub async fn stop(self) -> Sent {
        self.shared.stopping.store(true, Ordering::Relaxed);
        self.running.join_all().await;
        std::mem::take(&mut self.shared.sent.lock())
    }
}

impl Shared {
    async fn keep_reading(self: Arc<Self>, mut witness: Witness, mut dice: Dice) {
        let mut newest = 0;
        while self.pause(&mut witness, &mut dice).await {
            let questions = [work::question(&mut dice), work::question(&mut dice)];
            let overlapping = &questions[..if dice.percent(10) { 2 } else { 1 }];
            let past = dice.percent(20).then(|| dice.below(newest + 1));
            let answers = join_all(overlapping.iter().map(|question| witness.ask(question, past))).await;
            newest = answers.iter().flatten().map(|(answer, _)| answer.as_of).fold(newest, u64::max);
        }
    }

    async fn keep_writing(self: Arc<Self>, mut witness: Witness, mut dice: Dice) {
        let mut latest = None;
        while self.pause(&mut witness, &mut dice).await {
            match latest.take().filter(|_| dice.percent(10)) {
                Some(again) => self.submit(&witness, &again).await,
                None => latest = self.transact(&witness, work::script(&mut dice)).await,
            }
        }
    }

    /// Whether to go on.
    async fn pause(&self, witness: &mut Witness, dice: &mut Dice) -> bool {
        sleep(Duration::from_millis(dice.below(PAUSE_MS_MAX))).await;
        if dice.percent(10) {
            match self.open(witness.client, dice) {
                Ok(restarted) => *witness = restarted,
                Err(error) => self.recorder.note(&Event::Stuck(format!("a client could not start again: {error}"))),
            }
        }
        !self.stopping.load(Ordering::Relaxed)
    }

    /// It turns to any server, whatever it has learnt of them, so that liars keep being asked.
    fn open(&self, client: u64, dice: &mut Dice) -> io::Result<Witness> {
        let home: PathBuf = self.homes.path().join(client.to_string());
        let strict = dice.percent(STRICT_PERCENT);
        let phone = LightClient::new(&self.servers, limits(strict)).with_home(&home).map_err(io::Error::other)?;
        phone.prefer(dice.below(self.servers.urls().len() as u64) as usize);
        Ok(Witness { client, phone, strict, recorder: self.recorder.clone() })
    }

    /// `None` if it was never signed.
    async fn transact(&self, witness: &Witness, script: Script) -> Option<SignedTransaction> {
        let (mut session, mut found, mut ranges) = (Session::without_checks(), Vec::new(), Vec::new());
        session.read("BEGIN", &[], &witness.phone.catalogue()).expect("no transaction is open");
        let mut read_height = None;
        for lookup in &script.reads {
            let sql = lookup.sql();
            let (answer, rows) = witness.read(&mut session, &sql, &sql, read_height).await?;
            read_height = read_height.or(Some(answer.as_of));
            ranges.push(lookup.range(&rows));
            found.push(rows);
        }

        let (statements, from_us) = ((script.writes)(&found), self.recorder.now_us());
        match self.sign(witness, session, &statements, script.charity).await {
            Ok(signed) => {
                self.recorder.note(&Event::Signed(Signed { id: signed.id().hash, read_height, ranges, statements }));
                self.sent.lock().insert(signed.id(), false);
                self.submit(witness, &signed).await;
                Some(signed)
            }
            Err(failure) => {
                let (client, span, result) = (witness.client, self.recorder.since(from_us), Err(failure.to_string()));
                let read = Read { client, span, sql: "COMMIT".into(), pinned: None, strict: false, result };
                self.recorder.note(&Event::Read(read));
                None
            }
        }
    }

    async fn sign(
        &self,
        witness: &Witness,
        mut session: Session,
        statements: &[String],
        charity: i64,
    ) -> Result<SignedTransaction, Failure> {
        let catalogue = witness.phone.catalogue();
        statements.iter().try_for_each(|statement| session.read(statement, &[], &catalogue).map(drop))?;
        let Action::Commit(intent) = session.read("COMMIT", &[], &catalogue)? else {
            return Err("COMMIT gave nothing to sign".into());
        };
        Ok(witness.phone.sign(self.keys.of(charity), intent).await?)
    }

    async fn submit(&self, witness: &Witness, signed: &SignedTransaction) {
        let from_us = self.recorder.now_us();
        let result = match witness.phone.submit(signed).await {
            Outcome::Included { receipt, warrant } => {
                let ending = match receipt.ending {
                    troth_model::Ending::Committed => Ending::Committed,
                    troth_model::Ending::Aborted(_) => Ending::Aborted,
                    troth_model::Ending::Rejected(_) => Ending::Rejected,
                };
                Ok((self.recorder.see(&warrant), Some(Receipt { version: receipt.version.0, ending })))
            }
            Outcome::Expired(warrant) => Ok((self.recorder.see(&warrant), None)),
            Outcome::Unknown(error) => Err(error.to_string()),
        };
        if result.is_ok() {
            self.sent.lock().insert(signed.id(), true);
        }
        let (client, span, id) = (witness.client, self.recorder.since(from_us), signed.id().hash);
        self.recorder.note(&Event::Submitted(Submitted { client, span, id, result }));
    }
}

impl Witness {
    /// A client of its own, with no home.
    pub fn new(servers: &Servers, recorder: &Arc<Recorder>) -> Self {
        let phone = LightClient::new(servers, limits(false));
        Self { client: rand::random(), phone, strict: false, recorder: recorder.clone() }
    }

    pub fn phone(&self) -> &LightClient {
        &self.phone
    }

    pub async fn ask(&self, question: &str, past: Option<u64>) -> Option<(Answer, Table)> {
        let sent = past.map_or(question.into(), |height| work::as_of(question, height));
        self.read(&mut Session::default(), &sent, question, past).await
    }

    async fn read(&self, session: &mut Session, sent: &str, sql: &str, pinned: Option<u64>) -> Option<(Answer, Table)> {
        let from_us = self.recorder.now_us();
        let found = self.select(session, sent).await;
        let result = found.as_ref().map(|(answer, _)| answer.clone()).map_err(Failure::to_string);
        let span = self.recorder.since(from_us);
        let read = Read { client: self.client, span, sql: sql.into(), pinned, strict: self.strict, result };
        self.recorder.note(&Event::Read(read));
        found.ok()
    }

    /// Turns the pages itself, so as to see each one's header.
    async fn select(&self, session: &mut Session, sql: &str) -> Result<(Answer, Table), Failure> {
        let Action::Read(mut reading) = session.read(sql, &[], &self.phone.catalogue())? else {
            return Err("that is not a query".into());
        };
        let (mut rows, mut pages) = (Table::new(), Vec::new());
        reading.keep_replies(self.phone.catalogue().hash());
        while !reading.is_complete() {
            let page = self.phone.next_page(&mut reading).await?;
            pages.extend(page.replies.iter().map(|reply| self.recorder.see(&reply.warrant)));
            rows.extend(page.rows.iter().map(|row| row.iter().map(text).collect()));
        }
        let warrant = session.finish(*reading);
        let lies = warrant.failures.iter().filter(|failure| failure.fault.is_lie()).count();
        Ok((Answer { as_of: warrant.as_of.0, pages, rows: Rows::new(&rows), lies }, rows))
    }
}

fn limits(strict: bool) -> Limits {
    Limits { timeout: TIMEOUT, strict, ..Limits::default() }
}

/// As SQLite holds it.
fn text(datum: &Datum) -> String {
    match datum {
        Datum::Null => "NULL".into(),
        Datum::Time(seconds) => seconds.to_string(),
        _ => datum.to_string(),
    }
}
