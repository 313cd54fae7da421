//! The real client with clocks that a test sets, and servers that are plain functions.

use super::Solo;
use std::{sync::Arc, time::Duration};
use troth_client::{Accepted, Certifier, Client, Delivery, Errand, Error, Event, Limits, Memory, Now, Question, Step};
use troth_model::{Request, Timestamp};
use troth_verify::Verified;

pub struct Handset {
    pub client: Client,
    /// What its own clocks say.
    pub now: Now,
    /// The true time.
    pub time: Timestamp,
    /// Those of its latest errand.
    pub requests: Vec<Request>,
    certifier: Arc<Certifier>,
}

impl Handset {
    pub const ROUND_TRIP: Duration = Duration::from_millis(50);

    /// A new phone at the time of the newest header, with its clocks right. It knows the addresses of `servers` servers.
    pub fn new(solo: &Solo, servers: usize, limits: Limits) -> Self {
        let certifier = Arc::new(Certifier::new(&solo.network).expect("the network is sound"));
        let (client, time) = (Client::new(certifier.clone(), servers, limits, rand::random()), solo.header().time);
        Self { client, now: Now { wall: time, steady: Duration::ZERO }, time, requests: Vec::new(), certifier }
    }

    /// What it would have on disk.
    pub fn stored(&self) -> Vec<u8> {
        self.client.memory().encode(&self.certifier)
    }

    pub fn recall(&mut self, stored: &[u8]) {
        self.client.recall(Memory::decode(stored, &self.certifier).expect("it was stored by a phone"));
    }

    pub fn wait(&mut self, time: Duration) {
        self.now.steady += time;
        self.sleep(time);
    }

    /// The steady clock stops, and nobody tells the client.
    pub fn sleep(&mut self, time: Duration) {
        (self.now.wall, self.time) = (self.now.wall.after(time), self.time.after(time));
    }

    /// `servers` is given a server's number, the request and the true time, and returns the reply.
    pub fn ask<Q: Question>(
        &mut self,
        question: Q,
        mut servers: impl FnMut(usize, &Request, Timestamp) -> Vec<u8>,
    ) -> Result<Accepted<Verified<Q::Answer>>, Error> {
        let (mut errand, mut event) = (Errand::new(question, &self.client, self.now), Event::Wake);
        self.requests.clear();
        loop {
            event = match errand.step(&mut self.client, self.now, event) {
                Step::Done(result) => return result,
                Step::Wait { call: None, until } => {
                    self.wait(until.saturating_sub(self.now.steady));
                    Event::Wake
                }
                Step::Wait { call: Some(call), .. } => {
                    let request = Request::decode(&call.body).expect("it is a query");
                    let body = servers(call.server, &request, self.time);
                    self.requests.push(request);
                    self.wait(Self::ROUND_TRIP);
                    let delivery = Delivery { wire_bytes: body.len() as u64, body: body.into() };
                    Event::Returned { server: call.server, result: Ok(delivery) }
                }
            };
        }
    }

    /// Every server answers truthfully from `solo`.
    pub fn ask_of<Q: Question>(&mut self, question: Q, solo: &Solo) -> Result<Accepted<Verified<Q::Answer>>, Error> {
        self.ask(question, |_, request, time| solo.serve(request, time).expect("the query is answerable"))
    }
}
