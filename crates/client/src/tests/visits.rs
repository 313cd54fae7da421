//! What a new browser's whole visit costs the servers when they lie, are slow or are overloaded. Time is simulated.

use super::stage::*;
use crate::{Call, Client, Delivery, Error, Fault, LightClientOn, Limits, Now, Platform, SharedClient, SignatureCache};
use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    future::poll_fn,
    pin::pin,
    sync::{LazyLock, atomic::AtomicUsize},
    task::{Context, Poll, Waker},
    time::Duration,
};
use troth_model::{Attestation, Checked, Network, Nonce, Publisher, SecretKey, Timestamp};

const MS: Duration = Duration::from_millis(1);
const ROUND_TRIP_MS: u32 = 50;
const VISITS: u64 = 60;
const QUERIES: u32 = 5;

static STAGE: LazyLock<Stage> = LazyLock::new(Stage::new);
static REPLY: LazyLock<Vec<u8>> = LazyLock::new(|| STAGE.reply(Script::at(1)));

fn publisher() -> SecretKey {
    SecretKey::from_seed([200; 32])
}

#[derive(Clone, Copy, Default)]
struct Weather {
    /// So many servers spoil their proofs and withhold attestations.
    liars: usize,
    /// What every server adds to a reply.
    slow_ms: u32,
    /// What it adds to one with an attestation, or `None` if that is prompt.
    publisher_ms: Option<u32>,
    is_publisher_down: bool,
    /// Of round trips. A loss costs 1 s in TCP's handshake, and 250 ms later.
    loss_percent: u32,
    /// The publisher's [`Checked::slow_ms`].
    hint_ms: Option<u16>,
}

struct Browser {
    weather: Weather,
    steady: Cell<Duration>,
    /// The earliest time that anything waits for.
    wake: Cell<Duration>,
    random: RefCell<fastrand::Rng>,
    /// For each server. A call that is dropped closes its connection.
    idle: RefCell<[u32; SERVERS]>,
    calls: Cell<u32>,
    connections: Cell<u32>,
    /// When the current query called each server first, by the wall clock.
    called: RefCell<BTreeMap<usize, Timestamp>>,
}

impl Platform for Browser {
    fn now(&self) -> Now {
        now(self.steady.get())
    }

    fn random(&self) -> [u8; 32] {
        secret(self.random.borrow_mut().u64(..))
    }

    async fn sleep_until(&self, until: Duration) {
        poll_fn(|_| {
            if self.steady.get() >= until {
                return Poll::Ready(());
            }
            self.wake.set(self.wake.get().min(until));
            Poll::Pending
        })
        .await;
    }

    async fn call(&self, call: Call, _: &AtomicUsize) -> Result<Delivery, Fault> {
        let (weather, began) = (self.weather, self.steady.get());
        let idle = self.idle.borrow()[call.server];
        self.idle.borrow_mut()[call.server] = idle.saturating_sub(1);
        self.called.borrow_mut().entry(call.server).or_insert(self.now().wall);
        self.calls.update(|calls| calls + 1);
        self.connections.update(|connections| connections + u32::from(idle == 0));

        let is_honest = call.server >= weather.liars;
        let slot = call.attestation.as_ref().filter(|_| is_honest && !weather.is_publisher_down);
        let trip =
            |loss_ms| ROUND_TRIP_MS + loss_ms * u32::from(self.random.borrow_mut().u32(..100) < weather.loss_percent);
        let handshake = if idle == 0 { trip(1000) + trip(250) } else { 0 };
        let took = MS * (handshake + trip(250) + weather.slow_ms + slot.and(weather.publisher_ms).unwrap_or(0));
        self.sleep_until(began + took.min(Call::TIME_MAX)).await;
        if took > Call::TIME_MAX {
            return Err(Fault::Silent);
        }
        self.idle.borrow_mut()[call.server] += 1;

        if let Some(slot) = slot {
            let nonce = hex::FromHex::from_hex(&call.target.split_once("attest=").unwrap().1[..64]).unwrap();
            let batch = Nonce::batch([Nonce(nonce)]);
            let signature = publisher().sign(&Attestation::message(STAGE.network.id, batch.hash()));
            let attestation = Attestation { publisher: publisher().public(), signature, position: 0, path: Vec::new() };
            slot.set(hex::encode(attestation.encode())).unwrap();
        }
        let mut body = Vec::new();
        if !call.body.is_empty() {
            let honest = soon(REPLY.clone());
            body = STAGE.date(&call.body, if is_honest { honest } else { forged(honest) }.1?, self.now().wall);
        }
        Ok(Delivery { wire_bytes: 0, body: body.into() })
    }

    async fn at_home<T>(&self, client: &SharedClient, act: impl FnOnce(&mut Client) -> T) -> Result<T, Error> {
        Ok(act(&mut client.lock()))
    }

    fn keep_experience(&self, _: impl FnOnce() -> Vec<u8>) {}
}

impl Browser {
    fn finish<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        loop {
            self.wake.set(Duration::MAX);
            match work.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
                Poll::Ready(output) => return output,
                Poll::Pending => self.steady.set(self.wake.get()),
            }
        }
    }
}

/// The means of a visit, and the worst wait of any query.
#[derive(Debug, Default)]
struct Cost {
    calls: f64,
    connections: f64,
    failures: u32,
    worst: Duration,
    /// Of the queries that failed: how many left a server unasked, and the most servers that one called in the first half of its time.
    incomplete: u32,
    early_max: usize,
}

fn cost(weather: Weather) -> Cost {
    let publishers = vec![Publisher { key: publisher().public(), url: String::new(), file_url: None }];
    let network = Network { publishers, ..STAGE.network.clone() };
    let unresponsive = (weather.hint_ms != Some(Checked::OVERLOADED_MS)).then(Vec::new);
    let hint = Checked {
        at: START,
        until: START.after(300_000 * MS),
        unresponsive,
        slow_ms: weather.hint_ms,
        overload: Vec::new(),
    };
    let signature_cache = std::sync::Arc::new(SignatureCache::new(&network).unwrap());
    let limits = Limits { max_age: Duration::MAX, learns_addresses: false, ..Limits::default() };
    let mut cost = Cost::default();
    for seed in 0..VISITS {
        let (steady, wake, idle, calls, connections, called) = Default::default();
        let random = fastrand::Rng::with_seed(seed).into();
        let browser = Browser { weather, steady, wake, random, idle, calls, connections, called };
        let client = LightClientOn::on(browser, signature_cache.clone(), SERVERS, limits);
        client.cross_check_alone();
        client.take_hint(&hint);
        let browser = &client.platform;
        for _ in 0..QUERIES {
            let began = browser.steady.get();
            let has_failed = browser.finish(client.ask(&short_query())).is_err();
            let called = browser.called.take();
            if has_failed {
                cost.failures += 1;
                cost.incomplete += u32::from(called.len() < SERVERS);
                let is_early = |at: &&Timestamp| at.since(START) < began + limits.timeout / 2;
                cost.early_max = cost.early_max.max(called.values().filter(is_early).count());
            }
            cost.worst = cost.worst.max(browser.steady.get() - began);
            browser.steady.update(|now| now + 2000 * MS);
        }
        cost.calls += f64::from(browser.calls.get()) / VISITS as f64;
        cost.connections += f64::from(browser.connections.get()) / VISITS as f64;
    }
    println!("{cost:.2?}");
    cost
}

fn assert_costs(weather: Weather, connections_max: f64, wait_max_ms: u32) {
    let cost = cost(weather);
    assert!(cost.failures == 0 && cost.connections <= connections_max && cost.worst <= wait_max_ms * MS, "{cost:?}");
}

#[test]
fn a_visit_to_healthy_servers_takes_one_connection() {
    assert_costs(Weather::default(), 1.001, 150);
}

#[test]
fn three_liars_that_withhold_attestations_cause_no_whole_cross_check() {
    assert_costs(Weather { liars: 3, ..Weather::default() }, 1.9, 500);
}

#[test]
fn nobody_hedges_while_all_servers_are_slow() {
    assert_costs(Weather { slow_ms: 400, hint_ms: Some(400), ..Weather::default() }, 1.001, 550);
}

#[test]
fn liars_among_slow_servers_cause_neither_hedges_nor_a_whole_cross_check() {
    assert_costs(Weather { liars: 3, slow_ms: 400, hint_ms: Some(400), ..Weather::default() }, 1.9, 3000);
}

#[test]
fn nobody_hedges_while_attestations_are_late() {
    assert_costs(Weather { publisher_ms: Some(700), hint_ms: Some(700), ..Weather::default() }, 1.001, 850);
}

#[test]
fn with_every_publisher_down_each_address_is_called_once() {
    let cost = cost(Weather { is_publisher_down: true, ..Weather::default() });
    assert!(cost.failures == 0 && (cost.calls - f64::from(QUERIES) - SERVERS as f64).abs() < 0.001, "{cost:?}");
}

/// The publisher's worst of eight answers has then met a loss at most servers.
#[test]
fn lossy_links_bring_few_hedges() {
    assert_costs(Weather { loss_percent: 10, hint_ms: Some(300), ..Weather::default() }, 1.5, 2000);
}

#[test]
fn in_an_overload_a_visit_takes_one_connection_while_replies_come_within_a_long_turn() {
    assert_costs(Weather { slow_ms: 4000, hint_ms: Some(Checked::OVERLOADED_MS), ..Weather::default() }, 1.001, 4150);
}

#[test]
fn a_query_that_nobody_answers_asks_every_server_but_makes_no_cross_check() {
    let cost = cost(Weather { slow_ms: 60_000, hint_ms: Some(Checked::OVERLOADED_MS), ..Weather::default() });
    assert!((12.0..=16.0).contains(&(cost.calls / f64::from(QUERIES))) && cost.incomplete == 0, "{cost:?}");
    assert!(cost.early_max <= 5, "{cost:?}");
}
