//! The real client with clocks that a test sets, and servers that are plain functions.

use super::TestChain;
use crate::wasm_twin::{self, WasmClient};
use std::{collections::VecDeque, sync::Arc, time::Duration};
use troth_client::{
    Accepted, Action, Call, Client, Delivery, Error, Event, Fault, Limits, Now, Page, PagedQuery, Question,
    RequestTask, Session, SignatureCache, Step, TrustedState,
};
use troth_model::{Datum, Request, Timestamp};
use troth_verify::Verified;

pub struct TestClient {
    pub client: Client,
    /// What its own clocks say.
    pub now: Now,
    /// The true time.
    pub time: Timestamp,
    /// Those of its latest request.
    pub requests: Vec<Request>,
    signature_cache: Arc<SignatureCache>,
    timeout: Duration,
    twin: Option<WasmClient>,
}

impl TestClient {
    pub const ROUND_TRIP: Duration = Duration::from_millis(50);

    /// A new phone at the time of the newest header, with its clocks right. It knows the addresses of `servers` servers.
    pub fn new(test_chain: &TestChain, servers: usize, limits: Limits) -> Self {
        let signature_cache = Arc::new(SignatureCache::new(&test_chain.network).expect("the network is sound"));
        let (seed, time) = (rand::random(), test_chain.header().time);
        let client = Client::new(signature_cache.clone(), servers, limits, seed);
        let twin = WasmClient::new(&test_chain.network, servers, limits, seed);
        Self {
            client,
            now: Now { wall: time, steady: Duration::ZERO },
            time,
            requests: Vec::new(),
            signature_cache,
            timeout: limits.timeout,
            twin,
        }
    }

    /// Asks this server first, and has its twin do so too.
    pub fn prefer(&mut self, server: usize) {
        self.client.prefer(server);
        self.twin.iter().for_each(|twin| twin.prefer(server));
    }

    /// What it would have on disk.
    pub fn stored(&self) -> Vec<u8> {
        self.client.memory().encode(&self.signature_cache)
    }

    pub fn recall(&mut self, stored: &[u8]) {
        self.client.recall(TrustedState::decode(stored, &self.signature_cache).expect("it was stored by a phone"));
    }

    pub fn wait(&mut self, time: Duration) {
        self.now.steady += time;
        self.sleep(time);
    }

    /// The monotonic clock stops, and nobody tells the client.
    pub fn sleep(&mut self, time: Duration) {
        (self.now.wall, self.time) = (self.now.wall.after(time), self.time.after(time));
    }

    /// `servers` is given a server's number, the request and the true time, and returns the reply.
    pub fn ask<Q: Question>(
        &mut self,
        question: Q,
        servers: impl FnMut(usize, &Request, Timestamp) -> Vec<u8>,
    ) -> Result<Accepted<Verified<Q::Answer>>, Error> {
        self.run(RequestTask::new(question, &self.client, self.now), servers)
    }

    /// The same, for a request that is made already.
    pub fn run<Q: Question>(
        &mut self,
        mut task: RequestTask<Q>,
        mut servers: impl FnMut(usize, &Request, Timestamp) -> Vec<u8>,
    ) -> Result<Accepted<Verified<Q::Answer>>, Error> {
        let mut event = Event::Wake;
        self.requests.clear();
        loop {
            event = match task.step(&mut self.client, self.now, event) {
                Step::Done(result) => return result,
                Step::Wait { call: None, until } => {
                    self.wait(until.saturating_sub(self.now.steady));
                    Event::Wake
                }
                Step::Wait { call: Some(call), .. } => self.exchange(&mut task, call, &mut servers),
            };
        }
    }

    fn exchange<Q: Question>(
        &mut self,
        task: &mut RequestTask<Q>,
        call: Call,
        mut servers: impl FnMut(usize, &Request, Timestamp) -> Vec<u8>,
    ) -> Event {
        let request = Request::decode(&call.body).expect("it is a query");
        let body = servers(call.server, &request, self.time);
        self.requests.push(request);
        self.wait(Self::ROUND_TRIP);
        let result = if body.len() > call.bytes_max {
            Err(Fault::Endless)
        } else {
            task.hear(body.len());
            Ok(Delivery { wire_bytes: body.len() as u64, body: body.into() })
        };
        Event::Returned { server: call.server, result }
    }

    /// The whole of a SELECT. Its twin has the same seed, clocks and memory, so it must send the very same bytes. Given the
    /// same replies, it must then end the same way and remember the same.
    pub fn select(
        &mut self,
        sql: &str,
        mut servers: impl FnMut(usize, &Request, Timestamp) -> Vec<u8>,
    ) -> Result<Vec<Vec<Datum>>, Error> {
        let (now, stored, mut calls) = (self.now, self.stored(), Vec::new());
        let ending = self.read(sql, |server, request, time| {
            let reply = servers(server, request, time);
            calls.push((server, request.clone(), reply.clone()));
            reply
        });
        if let Some(phone) = &self.twin {
            let mut calls = calls.into_iter();
            phone.set(now, &stored);
            let theirs = phone.select(sql, |server, request| {
                let ours = calls.next().expect("the wasm phone made a call too many");
                assert_eq!((server, request), (ours.0, &ours.1), "the wasm phone made another call");
                Some(ours.2)
            });
            assert_eq!(calls.len(), 0, "the wasm phone made too few calls");
            wasm_twin::assert_agrees(&wasm_twin::ending(ending.as_deref()), &theirs, sql);
            assert!(phone.stored() == self.stored(), "the wasm phone remembers something else");
        }
        ending
    }

    fn read(
        &mut self,
        sql: &str,
        mut servers: impl FnMut(usize, &Request, Timestamp) -> Vec<u8>,
    ) -> Result<Vec<Vec<Datum>>, Error> {
        let action = Session::default().read(sql, &[], self.client.memory().catalogue());
        let Ok(Action::Read(mut reading)) = action else { panic!("{sql} is not a query") };
        let mut rows = Vec::new();
        while !reading.is_complete() {
            rows.extend(self.next_page(&mut reading, &mut servers)?.rows);
        }
        Ok(rows)
    }

    /// As in the twin, calls that overlap are answered one at a time and in order, and no timer fires while one is open.
    fn next_page(
        &mut self,
        reading: &mut PagedQuery,
        mut servers: impl FnMut(usize, &Request, Timestamp) -> Vec<u8>,
    ) -> Result<Page, Error> {
        reading.forget_tasks();
        self.requests.clear();
        let mut ready = VecDeque::new();
        let mut waiting = Vec::new();
        loop {
            while let Some((request, task)) = reading.next_task(self.timeout, &mut self.client, self.now)? {
                ready.push_back((request, task, Event::Wake));
            }
            let Some((request, mut task, event)) = ready.pop_front() else {
                let due = |(_, _, call, until): &(_, _, Option<Call>, Duration)| call.is_none().then_some(*until);
                let first = (0..waiting.len()).min_by_key(|&place| due(&waiting[place]));
                let (request, mut task, call, until) = waiting.remove(first.expect("an errand is under way"));
                let event = match call {
                    Some(call) => self.exchange(&mut task, call, &mut servers),
                    None => {
                        self.wait(until.saturating_sub(self.now.steady));
                        Event::Wake
                    }
                };
                ready.push_back((request, task, event));
                continue;
            };
            match task.step(&mut self.client, self.now, event) {
                Step::Wait { call, until } => waiting.push((request, task, call, until)),
                Step::Done(result) => {
                    if let Some(page) = reading.end_task(request, result, self.now.steady)? {
                        return Ok(page);
                    }
                }
            }
        }
    }

    /// Every server answers truthfully from `solo`.
    pub fn ask_of<Q: Question>(
        &mut self,
        question: Q,
        test_chain: &TestChain,
    ) -> Result<Accepted<Verified<Q::Answer>>, Error> {
        self.ask(question, |_, request, time| test_chain.serve(request, time).expect("the query is answerable"))
    }
}
