//! A phone that is killed, or copied, in the middle of its work.

use super::stage::*;
use crate::{Call, Client, Delivery, Device, Error, Fault, Limits, Now, PhoneOn, SharedClient};
use futures_util::FutureExt;
use std::{
    cell::{Cell, RefCell},
    future::pending,
    sync::atomic::AtomicUsize,
    time::Duration,
};
use troth_model::Request;

/// Its servers answer at once, and its clocks stand still.
#[derive(Default)]
struct Recorder {
    started: Duration,
    /// What the operating system gives as randomness.
    entropy: Cell<u64>,
    calls: RefCell<Vec<Call>>,
    experience: RefCell<Vec<u8>>,
    /// What was on disk when the latest reply was checked.
    experience_at_check: RefCell<Vec<u8>>,
}

impl Device for Recorder {
    fn now(&self) -> Now {
        Now { steady: Duration::ZERO, ..now(self.started) }
    }

    fn random(&self) -> [u8; 32] {
        secret(self.entropy.get())
    }

    async fn sleep_until(&self, _: Duration) {
        pending().await
    }

    async fn call(&self, call: Call, _: &AtomicUsize) -> Result<Delivery, Fault> {
        let stage = Stage::new();
        let body = stage.date(&call.body, stage.reply(Script::at(1)), START);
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

fn phone(device: Recorder) -> PhoneOn<Recorder> {
    PhoneOn::on(device, Stage::new().certifier().into(), SERVERS, Limits::default())
}

fn ask(phone: &PhoneOn<Recorder>) -> Call {
    phone.ask(&query()).now_or_never().expect("nothing waits").unwrap();
    phone.device.calls.borrow_mut().remove(0)
}

#[test]
fn a_server_whose_reply_hung_the_phone_is_not_asked_first_after_a_restart() {
    let first_run = phone(Recorder::default());
    first_run.prefer(7);
    assert_eq!([ask(&first_run).server, ask(&first_run).server], [7, 7]);

    let first_asked = |experience: &RefCell<Vec<u8>>, started| {
        let next_run = phone(Recorder { started, ..Recorder::default() });
        next_run.recall_experience(&experience.borrow());
        next_run.suggest(7);
        ask(&next_run).server
    };
    for started in [Duration::ZERO, Duration::from_secs(7 * 86_400)] {
        assert_ne!(first_asked(&first_run.device.experience_at_check, started), 7);
        assert_eq!(first_asked(&first_run.device.experience, started), 7, "it ended well");
    }
}

#[test]
fn copies_of_one_process_draw_different_nonces() {
    let nonce_of_copy = |entropy| {
        let copy = phone(Recorder::default());
        copy.device.entropy.set(entropy);
        Request::decode(&ask(&copy).body).unwrap().freshness.nonce().unwrap()
    };
    assert_eq!(nonce_of_copy(1), nonce_of_copy(1), "the copies are alike in all else");
    assert_ne!(nonce_of_copy(1), nonce_of_copy(2));
}
