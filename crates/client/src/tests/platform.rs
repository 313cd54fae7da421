//! A whole phone on a scripted device: killed, copied or kept waiting in the middle of its work.

use super::stage::*;
use crate::{Call, Client, Delivery, Error, Fault, LightClientOn, Limits, Now, Outcome, Platform, SharedClient};
use futures_util::FutureExt;
use std::{
    cell::{Cell, RefCell},
    future::pending,
    sync::atomic::AtomicUsize,
    time::Duration,
};
use troth_model::{Height, Request, SecretKey};

/// Its clocks move only while it waits.
#[derive(Default)]
struct Recorder {
    started: Duration,
    steady: Cell<Duration>,
    /// How long the next reply takes. All others come at once.
    delay: Cell<Option<Duration>>,
    is_cut_off: Cell<bool>,
    /// What the operating system gives as randomness.
    entropy: Cell<u64>,
    calls: RefCell<Vec<Call>>,
    experience: RefCell<Vec<u8>>,
    /// What was on disk when the latest reply was checked.
    experience_at_check: RefCell<Vec<u8>>,
}

impl Platform for Recorder {
    fn now(&self) -> Now {
        Now { steady: self.steady.get(), ..now(self.started + self.steady.get()) }
    }

    fn random(&self) -> [u8; 32] {
        secret(self.entropy.get())
    }

    async fn sleep_until(&self, until: Duration) {
        self.steady.set(until);
    }

    async fn call(&self, call: Call, _: &AtomicUsize) -> Result<Delivery, Fault> {
        if self.is_cut_off.get() {
            return pending().await;
        }
        if call.target.starts_with("/v1/epochs") {
            return Ok(Delivery { wire_bytes: 0, body: Default::default() });
        }
        self.steady.set(self.steady.get() + self.delay.take().unwrap_or_default());
        let stage = Stage::new();
        let table = Request::decode(&call.body).unwrap().query.scans[0].table;
        let body = stage.date(&call.body, stage.reply(Script { table, ..Script::at(1) }), START);
        self.calls.borrow_mut().push(call);
        Ok(Delivery { wire_bytes: 0, body: body.into() })
    }

    async fn at_home<T>(&self, client: &SharedClient, act: impl FnOnce(&mut Client) -> T) -> Result<T, Error> {
        self.experience_at_check.replace(self.experience.borrow().clone());
        Ok(act(&mut client.lock()))
    }

    fn keep_experience(&self, experience: impl FnOnce() -> Vec<u8>) {
        self.experience.replace(experience());
    }
}

fn light_client(platform: Recorder) -> LightClientOn<Recorder> {
    LightClientOn::on(
        platform,
        Stage::new().signature_cache().into(),
        SERVERS,
        Limits { max_age: Duration::MAX, ..Limits::default() },
    )
}

fn ask(light_client: &LightClientOn<Recorder>) -> Call {
    light_client.ask(&query()).now_or_never().expect("nothing waits").unwrap();
    light_client.platform.calls.borrow_mut().remove(0)
}

#[test]
fn a_server_whose_reply_hung_the_phone_is_not_asked_first_after_a_restart() {
    let first_run = light_client(Recorder::default());
    first_run.prefer(7);
    assert_eq!([ask(&first_run).server, ask(&first_run).server], [7, 7]);

    let first_asked = |experience: &RefCell<Vec<u8>>, started| {
        let next_run = light_client(Recorder { started, ..Recorder::default() });
        next_run.recall_experience(&experience.borrow());
        next_run.suggest(7);
        ask(&next_run).server
    };
    for started in [Duration::ZERO, Duration::from_secs(7 * 86_400)] {
        assert_ne!(first_asked(&first_run.platform.experience_at_check, started), 7);
        assert_eq!(first_asked(&first_run.platform.experience, started), 7, "it ended well");
    }
}

#[test]
fn all_the_steps_of_a_write_share_one_timeout() {
    let timeout = Limits::default().timeout;
    let slow = Duration::from_secs(12);
    let light_client = light_client(Recorder { delay: Some(slow).into(), ..Recorder::default() }).for_one_write();
    let signed = light_client.sign(&SecretKey::from_seed([7; 32]), Vec::new()).now_or_never().unwrap().unwrap();
    assert_eq!(light_client.platform.steady.get(), slow);

    light_client.platform.is_cut_off.set(true);
    assert!(matches!(light_client.send(&signed).now_or_never().unwrap(), Outcome::Unknown(Error::Timeout(_))));
    assert_eq!(light_client.platform.steady.get(), timeout);
    assert!(light_client.header(Height(1)).now_or_never().unwrap().is_err());
    assert_eq!(light_client.platform.steady.get(), timeout);
}

#[test]
fn copies_of_one_process_draw_different_nonces() {
    let nonce_of_copy = |entropy| {
        let copy = light_client(Recorder::default());
        copy.platform.entropy.set(entropy);
        Request::decode(&ask(&copy).body).unwrap().freshness.nonce().unwrap()
    };
    assert_eq!(nonce_of_copy(1), nonce_of_copy(1), "the copies are alike in all else");
    assert_ne!(nonce_of_copy(1), nonce_of_copy(2));
}
