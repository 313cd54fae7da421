//! Visitors who run the real client against twelve model servers, in simulated time.
//!
//! The load is open: each query is asked when it is due. One in five comes from a new visitor, and so does any for which
//! no earlier visitor is ready. Connecting takes two round trips, and a time reading 90 ms, during which
//! the server makes its proof.

use super::server::{Served, Server, Shedding};
use crate::{Call, Client, Event, Fault, Limits, RequestTask, SignatureCache, Step, tests::stage::*};
use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    sync::Arc,
    time::Duration,
};
use troth_model::{Query, Request};

pub const MS: Duration = Duration::from_millis(1);
const READING: Duration = Duration::from_millis(90);
const TICK: Duration = Duration::from_millis(5);
const BLOCK_MS: u64 = 250;
const THINKING: Duration = Duration::from_secs(2);
const QUERIES_PER_VISIT: u32 = 5;
/// The first block is this old when the run begins.
const PAST: Duration = Duration::from_secs(10);
/// Queries a second that the twelve servers can answer.
pub const CAPACITY: f64 = 600.0;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Conduct {
    Honest,
    /// Its machine refuses connections.
    Dead,
    Silent,
    Slow(Duration),
    /// Three answers in ten take up to 400 ms longer, as when they wait for the disk.
    Uneven,
    Lying,
    Refusing,
    /// It serves the oldest header that the client's floor allows, up to this old.
    Stale(Duration),
}

pub struct Scenario<'a> {
    pub seconds: u64,
    /// The share of [`CAPACITY`] that is offered in each second.
    pub load: &'a dyn Fn(u64) -> f64,
    /// Of a server, in a second.
    pub conduct: &'a dyn Fn(usize, u64) -> Conduct,
    /// How old the newest certified header is.
    pub chain_lag: Duration,
    pub round_trip: Duration,
    pub shedding: Shedding,
    pub limits: Limits,
}

pub struct Record {
    pub due: Duration,
    pub is_first: bool,
    pub calls: usize,
    pub new_connections: usize,
    pub answer: Option<Answer>,
}

pub struct Answer {
    pub at: Duration,
    pub server: usize,
    pub header_age: Duration,
}

struct Visitor {
    client: Client,
    queries: u32,
    /// For each server.
    idle_connections: [u32; SERVERS],
}

struct Asking {
    visitor: usize,
    task: RequestTask<Query>,
    wake_at: Duration,
}

struct Sent {
    query: usize,
    call: Call,
    has_ended: bool,
}

/// Calls and queries go by their numbers.
enum Happening {
    Wake { query: usize },
    Connect { call: usize },
    Request { call: usize },
    Return { call: usize, result: Result<Vec<u8>, Fault> },
}

struct World<'a> {
    scenario: &'a Scenario<'a>,
    stage: Stage,
    signature_cache: Arc<SignatureCache>,
    random: fastrand::Rng,
    now: Duration,
    agenda: BTreeMap<(Duration, u64), Happening>,
    scheduled: u64,
    servers: Vec<Server>,
    visitors: Vec<Visitor>,
    /// Those who will ask again, and when.
    thinking: VecDeque<(Duration, usize)>,
    records: Vec<Record>,
    asking: Vec<Option<Asking>>,
    calls: Vec<Sent>,
    replies: BTreeMap<u64, Vec<u8>>,
}

impl Scenario<'_> {
    /// Every query gets its whole timeout.
    pub fn run(&self) -> Vec<Record> {
        let stage = Stage::new();
        let mut world = World {
            scenario: self,
            signature_cache: stage.signature_cache().into(),
            stage,
            random: fastrand::Rng::with_seed(1),
            now: Duration::ZERO,
            agenda: BTreeMap::new(),
            scheduled: 0,
            servers: (0..SERVERS).map(|_| Server::new(CAPACITY / SERVERS as f64, self.shedding)).collect(),
            visitors: Vec::new(),
            thinking: VecDeque::new(),
            records: Vec::new(),
            asking: Vec::new(),
            calls: Vec::new(),
            replies: BTreeMap::new(),
        };
        let mut queries_due = 0.0;
        while world.now.as_secs() < self.seconds || !world.agenda.is_empty() {
            let second = world.now.as_secs();
            let rate = if second < self.seconds { CAPACITY * (self.load)(second) } else { 0.0 };
            queries_due += rate * TICK.as_secs_f64();
            while (world.records.len() as f64) < queries_due {
                world.ask();
            }
            world.tick();
        }
        world.records
    }
}

impl World<'_> {
    fn ask(&mut self) {
        let query = self.records.len();
        let is_returning = !query.is_multiple_of(QUERIES_PER_VISIT as usize);
        let returning =
            self.thinking.pop_front_if(|(at, _)| is_returning && *at <= self.now).map(|(_, visitor)| visitor);
        let is_first = returning.is_none();
        let visitor = returning.unwrap_or_else(|| {
            let client = Client::new(self.signature_cache.clone(), SERVERS, self.scenario.limits, secret(query as u64));
            self.visitors.push(Visitor { client, queries: 0, idle_connections: [0; SERVERS] });
            self.visitors.len() - 1
        });
        self.visitors[visitor].queries += 1;
        let task = RequestTask::new(short_query(), &self.visitors[visitor].client, now(PAST + self.now));
        self.records.push(Record { due: self.now, is_first, calls: 0, new_connections: 0, answer: None });
        self.asking.push(Some(Asking { visitor, task, wake_at: self.now }));
        self.step(query, Event::Wake);
    }

    fn tick(&mut self) {
        for server in 0..SERVERS {
            let is_wanted = |call: usize| self.asking[self.calls[call].query].is_some();
            for (call, how) in self.servers[server].work(TICK, self.now, is_wanted) {
                match how {
                    Served::Handshake => self.schedule(self.scenario.round_trip, Happening::Request { call }),
                    Served::Request => self.answer(call),
                    Served::Refused => self.fail(self.scenario.round_trip / 2, call, Fault::refusal(429, "busy")),
                    Served::Closed => self.fail(self.scenario.round_trip / 2, call, Fault::Dropped),
                }
            }
        }
        let end = self.now + TICK;
        while let Some(next) = self.agenda.first_entry().filter(|next| next.key().0 <= end) {
            self.now = next.key().0;
            let happening = next.remove();
            self.happen(happening);
        }
        self.now = end;
    }

    fn happen(&mut self, happening: Happening) {
        match happening {
            Happening::Wake { query } => {
                if self.asking[query].as_ref().is_some_and(|asking| asking.wake_at == self.now) {
                    self.step(query, Event::Wake);
                }
            }
            Happening::Connect { call } => {
                let Sent { query, call: Call { server, .. }, .. } = self.calls[call];
                if self.asking[query].is_some() {
                    self.servers[server].connect(call, self.now);
                }
            }
            Happening::Request { call } => {
                let Call { server, target, .. } = &self.calls[call].call;
                self.servers[*server].request(call, target.ends_with("hedge"), self.now);
            }
            Happening::Return { call, result } => {
                let Sent { query, call, has_ended } = &mut self.calls[call];
                let Some(asking) = self.asking[*query].as_ref().filter(|_| !std::mem::replace(has_ended, true)) else {
                    return;
                };
                let stays_open = matches!(result, Ok(_) | Err(Fault::Refused { .. }));
                self.visitors[asking.visitor].idle_connections[call.server] += u32::from(stays_open);
                let (query, event) = (*query, returned(call.server, result));
                self.step(query, event);
            }
        }
    }

    fn step(&mut self, query: usize, event: Event) {
        let asking = self.asking[query].as_mut().expect("it has not ended");
        let visitor = asking.visitor;
        match asking.task.step(&mut self.visitors[visitor].client, now(PAST + self.now), event) {
            Step::Done(result) => {
                self.asking[query] = None;
                if self.visitors[visitor].queries < QUERIES_PER_VISIT
                    && self.now - self.records[query].due < 4 * THINKING
                {
                    self.thinking.push_back((self.now + THINKING, visitor));
                }
                self.records[query].answer = result.ok().map(|accepted| Answer {
                    at: self.now,
                    server: accepted.warrant.server,
                    header_age: now(PAST + self.now).wall.since(accepted.warrant.header.header().time),
                });
            }
            Step::Wait { call, until } => {
                let wait = until.saturating_sub(PAST + self.now);
                asking.wake_at = self.now + wait;
                self.schedule(wait, Happening::Wake { query });
                call.into_iter().for_each(|call| self.send(query, visitor, call));
            }
        }
    }

    fn send(&mut self, query: usize, visitor: usize, call: Call) {
        let server = call.server;
        let idle = &mut self.visitors[visitor].idle_connections[server];
        let is_open = std::mem::replace(idle, idle.saturating_sub(1)) > 0;
        self.records[query].calls += 1;
        self.records[query].new_connections += usize::from(!is_open);
        self.calls.push(Sent { query, call, has_ended: false });
        let call = self.calls.len() - 1;
        self.fail(Call::TIME_MAX, call, Fault::Silent);
        match self.conduct(server) {
            Conduct::Dead => {
                self.fail(self.scenario.round_trip, call, Fault::NotConnected("connection refused".into()))
            }
            Conduct::Silent => {}
            _ if is_open => self.schedule(self.scenario.round_trip / 2, Happening::Request { call }),
            _ => self.schedule(self.scenario.round_trip * 3 / 2, Happening::Connect { call }),
        }
    }

    fn answer(&mut self, call: usize) {
        let Call { server, body, .. } = &self.calls[call].call;
        let conduct = self.conduct(*server);
        let request = Request::decode(body).unwrap();
        let height_at = |age: Duration| (PAST + self.now - age).as_millis() as u64 / BLOCK_MS;
        let age = if let Conduct::Stale(age) = conduct { age } else { self.scenario.chain_lag };
        let height = height_at(age).max(request.floor.0);
        let time = START.after(Duration::from_millis(height * BLOCK_MS));
        let reply = self
            .replies
            .entry(height)
            .or_insert_with(|| self.stage.reply(Script { time, block_ms: BLOCK_MS, ..Script::at(height) }));
        let reply = self.stage.date_with_age(body, reply.clone(), now(PAST + self.now).wall, self.scenario.chain_lag);

        // One query in 200 has to wait for the disk.
        let work_ms = self.random.u32(..15) + 100 * u32::from(self.random.u32(..200) == 0);
        let reading = if request.freshness.nonce().is_some() { READING } else { Duration::ZERO };
        let honest = (self.scenario.round_trip / 2 + reading.max(work_ms * MS), Ok(reply));
        let (delay, result) = match conduct {
            Conduct::Slow(delay) => (honest.0 + delay, honest.1),
            Conduct::Uneven if self.random.u32(..10) < 3 => (honest.0 + self.random.u32(..400) * MS, honest.1),
            Conduct::Lying => forged(honest),
            Conduct::Refusing => (self.scenario.round_trip / 2, Err(Fault::refusal(429, "busy"))),
            _ => honest,
        };
        self.schedule(delay, Happening::Return { call, result });
    }

    fn conduct(&self, server: usize) -> Conduct {
        (self.scenario.conduct)(server, self.now.as_secs())
    }

    fn fail(&mut self, after: Duration, call: usize, fault: Fault) {
        self.schedule(after, Happening::Return { call, result: Err(fault) });
    }

    fn schedule(&mut self, after: Duration, happening: Happening) {
        self.scheduled += 1;
        self.agenda.insert((self.now + after, self.scheduled), happening);
    }
}

/// The queries that were due in these seconds.
pub fn due_in(records: &[Record], seconds: Range<u64>) -> impl Iterator<Item = &Record> + Clone {
    records.iter().filter(move |record| seconds.contains(&record.due.as_secs()))
}
