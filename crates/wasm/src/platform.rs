//! JavaScript's clocks, `fetch` and storage, as a [`Platform`].

use crate::promise::Settled;
use crate::values::field;
use futures_util::future::{Either, select};
use js_sys::{JSON, Promise, Uint8Array};
use std::{
    pin::pin,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, AtomicUsize, Ordering},
    },
    time::Duration,
};
use troth_client::{
    Body, Call, Client, Delivery, Error, Fault, Now, Platform, SharedClient, SignatureCache, StateError, TrustedState,
};
use troth_model::Timestamp;
use wasm_bindgen::prelude::*;

#[wasm_bindgen]
extern "C" {
    /// `js/troth/src/host.ts` says what each of these does.
    #[wasm_bindgen(typescript_type = "object")]
    pub type Host;
    #[wasm_bindgen(method)]
    fn wall(this: &Host) -> f64;
    #[wasm_bindgen(method)]
    fn steady(this: &Host) -> f64;
    #[wasm_bindgen(method)]
    fn random(this: &Host, bytes: &mut [u8]);
    #[wasm_bindgen(method)]
    fn sleep(this: &Host, ms: f64) -> Task;
    #[wasm_bindgen(method)]
    fn call(this: &Host, server: usize, url: Option<&str>, target: &str, body: Vec<u8>) -> Task;
    #[wasm_bindgen(method)]
    fn update(this: &Host, change: &ScopedClosure<dyn FnMut(Option<Uint8Array>) -> Option<Vec<u8>>>) -> Task;
    #[wasm_bindgen(method, js_name = keepExperience)]
    fn keep_experience(this: &Host, experience: Vec<u8>);

    type Task;
    #[wasm_bindgen(method)]
    fn next(this: &Task) -> Promise;
    #[wasm_bindgen(method)]
    fn cancel(this: &Task);
}

pub struct Script {
    pub host: Host,
    pub signature_cache: Arc<SignatureCache>,
}

/// A timer, a call or an update, which ends when this is dropped.
struct Running(Task);

impl Platform for Script {
    fn now(&self) -> Now {
        let steady = Duration::from_micros((self.host.steady() * 1000.0) as u64);
        Now { wall: Timestamp(self.host.wall() as u64), steady }
    }

    fn random(&self) -> [u8; 32] {
        let mut bytes = [0; 32];
        self.host.random(&mut bytes);
        bytes
    }

    async fn sleep_until(&self, steady: Duration) {
        // A timer may fire a little early by this clock.
        while let Some(left) = steady.checked_sub(self.now().steady).filter(|left| !left.is_zero()) {
            let _ = Running(self.host.sleep(left.as_secs_f64() * 1000.0)).next().await;
        }
    }

    async fn call(&self, call: Call, heard: &AtomicUsize) -> Result<Delivery, Fault> {
        let time_max = call.time_max();
        let exchange = Running(self.host.call(call.server, call.url.as_deref(), &call.target, call.body));
        let (reply, silence) = (
            receive(exchange, call.bytes_max, &call.promised, &call.moved_at, call.attestation.as_deref(), heard),
            self.sleep_until(self.now().steady + time_max),
        );
        match select(pin!(reply), pin!(silence)).await {
            Either::Left((reply, _)) => reply,
            Either::Right(_) => Err(Fault::Silent),
        }
    }

    async fn at_home<T>(&self, client: &SharedClient, act: impl FnOnce(&mut Client) -> T) -> Result<T, Error> {
        let (mut act, mut done) = (Some(act), None);
        let mut change = |stored: Option<Uint8Array>| {
            let (stored, act) = (self.load(stored).map_err(|error| done = Some(Err(error))).ok()?, act.take()?);
            let mut client = client.lock();
            client.recall(stored.clone());
            done = Some(Ok(act(&mut client)));
            (*client.memory() != stored).then(|| client.memory().encode(&self.signature_cache))
        };
        let change = ScopedClosure::borrow_mut_aborting(&mut change);
        let stored = Running(self.host.update(&change)).next().await;
        drop(change);
        let unusable = |why: &str| Error::Home(format!("cannot keep what this phone has seen: {why}"));
        stored.map_err(|why| unusable(&why.as_string().unwrap_or_default()))?;
        done.unwrap_or_else(|| Err(unusable("its storage did not say what it holds")))
    }

    fn keep_experience(&self, experience: impl FnOnce() -> Vec<u8>) {
        self.host.keep_experience(experience());
    }
}

impl Script {
    fn load(&self, stored: Option<Uint8Array>) -> Result<TrustedState, Error> {
        let Some(stored) = stored else { return Ok(TrustedState::blank(&self.signature_cache)) };
        let bytes = stored.subarray(0, TrustedState::BYTES_MAX as u32 + 1).to_vec();
        // Starting afresh without a word would lower the floor.
        TrustedState::decode(&bytes, &self.signature_cache).map_err(|error| {
            Error::Home(match error {
                StateError::Newer(_) => "what this phone has seen is of a newer version; update this program".into(),
                StateError::Restarted(restart) => return Error::Restarted(restart),
                StateError::Damaged(rejection) => {
                    format!("what this phone has seen is damaged ({rejection}); clear its storage to forget it")
                }
            })
        })
    }
}

/// An exchange gives its status first, then the length that it promises, then the height of the last move, then the
/// attestation if one was asked for, and then the pieces of its body.
async fn receive(
    exchange: Running,
    bytes_max: usize,
    promised: &AtomicUsize,
    moved_at: &AtomicU64,
    attestation: Option<&OnceLock<String>>,
    heard: &AtomicUsize,
) -> Result<Delivery, Fault> {
    let next = async || exchange.next().await.map_err(|why| Fault::NotConnected(why.as_string().unwrap_or_default()));
    let (status, mut body) = (next().await?.as_f64().unwrap_or_default() as u16, Body::default());
    promised.store(next().await?.as_f64().unwrap_or_default() as usize, Ordering::Relaxed);
    moved_at.store(next().await?.as_f64().unwrap_or_default() as u64, Ordering::Relaxed);
    if let Some(slot) = attestation {
        _ = slot.set(next().await?.as_string().unwrap_or_default());
    }
    while let Some(piece) = Some(next().await?).filter(|piece| !piece.is_undefined()).map(Uint8Array::unchecked_from_js)
    {
        if piece.length() as usize > bytes_max - body.bytes() {
            return Err(Fault::Endless);
        }
        heard.fetch_add(piece.length() as usize, Ordering::Relaxed);
        body.push(&piece.to_vec());
    }
    let body = body.finish();
    match status {
        // A script cannot see HTTP's own lines.
        200 => Ok(Delivery { wire_bytes: body.len() as u64, body }),
        _ => Err(refusal(status, &body)),
    }
}

fn refusal(status: u16, body: &[u8]) -> Fault {
    let problem = str::from_utf8(body).ok().and_then(|text| JSON::parse(text).ok()).unwrap_or_default();
    if let Some(fault) = field(&problem, "wire_version").as_f64().and_then(|version| Fault::of_version(version as u8)) {
        return fault;
    }
    let [detail, backlog] = ["detail", "backlog"].map(|name| field(&problem, name).as_string());
    Fault::refusal_with_backlog(status, detail.as_deref().unwrap_or("no reason given"), &backlog.unwrap_or_default())
}

impl Running {
    fn next(&self) -> Settled {
        Settled::new(self.0.next())
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.0.cancel();
    }
}
