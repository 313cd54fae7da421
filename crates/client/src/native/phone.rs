//! A client with its clocks, its connections and its home.

use super::{Servers, diary::Diary, home::Home};
use crate::{
    Accepted, Backoff, Client, Errand, Error, Event, Intent, Limits, Now, Question, Reading, Step, TooLarge, Unsent,
    Warrant, clock::Fix,
};
use futures_util::{StreamExt, stream::FuturesUnordered};
use std::{
    path::Path,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicUsize, Ordering},
    },
    time::{Duration, SystemTime},
};
use tokio::time::Instant;
use troth_model::{Catalogue, Datum, Header, Height, Query, SecretKey, SignedTransaction, Timestamp};
use troth_sql::{Heading, Plan};
use troth_verify::{Findings, Verified};

/// So that two phones do not pass one reading back and forth, and round its time down at each turn.
const SHARING_GAIN_MIN: Duration = Duration::from_secs(1);

/// One light client. It is cheap to make, and its requests may overlap.
#[derive(Debug)]
pub struct Phone {
    pub(super) servers: Servers,
    client: Mutex<Client>,
    backoff: Mutex<Backoff>,
    pub(super) home: Option<Home>,
    diary: Option<Diary>,
    started: Instant,
}

/// A whole answer.
#[derive(Debug)]
pub struct Selected {
    pub columns: Vec<Heading>,
    pub rows: Vec<Vec<Datum>>,
    pub warrant: Warrant,
}

impl Phone {
    /// A phone that has seen nothing, and keeps what it sees only in memory.
    pub fn new(servers: &Servers, limits: Limits) -> Self {
        let client = Client::new(servers.certifier.clone(), servers.urls().len(), limits, rand::random());
        Self {
            servers: servers.clone(),
            client: Mutex::new(client),
            backoff: Mutex::new(Backoff::new(rand::random())),
            home: None,
            diary: None,
            started: Instant::now(),
        }
    }

    /// Keeps what it sees in `dir`, and knows what was seen there before.
    /// Each new header then blocks the thread for one small synchronous write.
    pub fn with_home(self, dir: &Path) -> Result<Self, Error> {
        let home = Home::open(dir, self.servers.certifier.clone())?;
        home.with(&mut self.client(), |_| ())?;
        let diary = Diary::new(dir, &self.servers);
        self.client().recall_experience(&diary.read(), self.now());
        Ok(Self { home: Some(home), diary: Some(diary), ..self })
    }

    /// Asks this server first, for as long as it serves well.
    pub fn prefer(&self, server: usize) {
        self.client().prefer(server);
    }

    /// See [`Client::resume`].
    pub fn resume(&self) {
        self.client().resume();
    }

    /// Takes another phone's time reading, if it will last longer than its own. That saves this one a nonce.
    pub fn share_time(&self, other: &Self) {
        // Read first, so that the time between the two readings of the clocks is counted twice and not lost.
        let now = self.now();
        let Some(theirs) = other.client().clock.fix.and_then(|fix| fix.advanced(other.now())) else { return };
        let ours = &mut self.client().clock.fix;
        if ours.and_then(|fix| fix.advanced(now)).is_none_or(|ours| ours.life + SHARING_GAIN_MIN < theirs.life) {
            *ours = Some(Fix { at: now, ..theirs });
        }
    }

    /// The newest catalogue that was proven to this phone. SQL is read against it.
    pub fn catalogue(&self) -> Arc<Catalogue> {
        self.client().memory().catalogue().clone()
    }

    /// Holds every row in memory. For an answer of any size, use a [`Reading`] and [`Self::ask`].
    pub async fn select(&self, plan: Plan) -> Result<Selected, Error> {
        let mut reading = Reading::new(plan);
        let (rows, columns) = (self.complete(&mut reading).await?, reading.columns().to_vec());
        Ok(Selected { columns, rows, warrant: reading.finish() })
    }

    pub(super) async fn complete(&self, reading: &mut Reading) -> Result<Vec<Vec<Datum>>, Error> {
        let mut rows = Vec::new();
        while let Some(query) = self.next_page(reading) {
            match self.ask(&query).await.and_then(|page| Ok(reading.accept(page)?)) {
                Ok(mut more) => rows.append(&mut more),
                Err(error) if self.start_over(reading, &error) => rows.clear(),
                Err(error) => return Err(error),
            }
        }
        Ok(rows)
    }

    /// See [`Client::next_page`].
    pub fn next_page(&self, reading: &Reading) -> Option<Query> {
        self.client().next_page(reading, self.now())
    }

    /// See [`Client::start_over`].
    pub fn start_over(&self, reading: &mut Reading, error: &Error) -> bool {
        self.client().start_over(reading, error, self.now())
    }

    /// The header at `height`, or the proof that there is no such block yet.
    pub async fn header(&self, height: Height) -> Result<Accepted<Verified<Option<Header>>>, Error> {
        self.run(self.errand(height)).await
    }

    /// The latest that the network's time can be. It takes a round trip unless this phone holds a reading.
    pub async fn time(&self) -> Result<Timestamp, Error> {
        if let Some(time) = self.client().time(self.now()) {
            return Ok(time);
        }
        let Warrant { header, age, .. } = self.header(Height(0)).await?.warrant;
        Ok(header.header().time.after(age))
    }

    /// One reply's worth of `query`.
    pub async fn ask(&self, query: &Query) -> Result<Accepted<Verified<Findings>>, Error> {
        self.run(self.errand(query.clone())).await
    }

    /// The expiry counts from [`Self::time`]. By a fast wall clock it could let a liar keep the write for a day.
    pub async fn sign(&self, key: &SecretKey, intent: impl Into<Intent>) -> Result<SignedTransaction, Unsent> {
        let time = self.time().await?;
        Ok(self.client().sign(key, intent, time, rand::random())?)
    }

    /// For when no server tells the time. The expiry counts from the newest header seen, so it may be past already.
    pub fn sign_offline(&self, key: &SecretKey, intent: impl Into<Intent>) -> Result<SignedTransaction, TooLarge> {
        let client = self.client();
        let time = client.memory.newest.as_ref().map_or(Timestamp(0), |newest| newest.header().time);
        client.sign(key, intent, time, rand::random())
    }

    pub(super) fn errand<Q: Question>(&self, question: Q) -> Errand<Q> {
        Errand::new(question, &self.client(), self.now())
    }

    pub(super) async fn run<Q: Question>(&self, mut errand: Errand<Q>) -> Result<Accepted<Verified<Q::Answer>>, Error> {
        let heard = AtomicUsize::new(0);
        let (mut calls, mut event) = (FuturesUnordered::new(), Event::Wake);
        loop {
            errand.hear(heard.swap(0, Ordering::Relaxed));
            let (call, until) = match self.with_client(|client| errand.step(client, self.now(), event))? {
                Step::Done(result) => {
                    if let Some(diary) = &self.diary {
                        diary.write(&self.client().experience(self.now()));
                    }
                    return result;
                }
                Step::Wait { call, until } => (call, self.started + until),
            };
            if let Some(call) = call {
                calls.push(async {
                    Event::Returned { server: call.server, result: self.servers.call(call, &heard).await }
                });
            }
            event = if calls.is_empty() {
                tokio::time::sleep_until(until).await;
                Event::Wake
            } else {
                tokio::time::timeout_at(until, calls.next()).await.ok().flatten().unwrap_or(Event::Wake)
            };
        }
    }

    fn with_client<T>(&self, act: impl FnOnce(&mut Client) -> T) -> Result<T, Error> {
        match &self.home {
            Some(home) => home.with(&mut self.client(), act),
            None => Ok(act(&mut self.client())),
        }
    }

    fn client(&self) -> MutexGuard<'_, Client> {
        self.client.lock().expect("the client panicked")
    }

    pub(super) fn backoff(&self) -> MutexGuard<'_, Backoff> {
        self.backoff.lock().expect("the client panicked")
    }

    fn now(&self) -> Now {
        let wall = Timestamp(0).after(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
        Now { wall, steady: self.started.elapsed() }
    }
}
