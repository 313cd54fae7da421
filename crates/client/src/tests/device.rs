//! A device for whole light clients, among twelve scripted servers.

use super::stage::*;
use crate::{Call, Client, Delivery, Error, Fault, HintSource, LightClientOn, Limits, Now, Platform, SharedClient};
use futures_util::FutureExt;
use std::{
    cell::{Cell, RefCell},
    future::poll_fn,
    pin::pin,
    sync::atomic::AtomicUsize,
    task::Poll,
    time::Duration,
};
use troth_model::{Checked, Timestamp};

/// How long after [`START`] a device begins, unless a test sets its clock.
pub const HALT: Duration = Duration::from_secs(3600);

type Servers = Box<dyn Fn(&Stage, &Call) -> Response>;

/// Its clocks jump to the earliest time that anything waits for.
pub struct Device {
    pub stage: Stage,
    pub servers: RefCell<Servers>,
    pub steady: Cell<Duration>,
    wake_at: Cell<Duration>,
    pub targets: RefCell<Vec<String>>,
    /// How far its wall clock is from [`START`] when it begins.
    pub began_ms: Cell<i64>,
    /// What a publisher gives, if one can be asked. `Some(None)` is silence.
    pub hint: RefCell<Option<Option<Checked>>>,
    pub hints_fetched: Cell<u32>,
}

impl Platform for Device {
    const FETCHES_HINTS: bool = true;

    fn now(&self) -> Now {
        let steady = self.steady.get();
        Now { steady, wall: Timestamp(START.0.strict_add_signed(self.began_ms.get())).after(steady) }
    }

    fn random(&self) -> [u8; 32] {
        secret(self.targets.borrow().len() as u64)
    }

    async fn sleep_until(&self, until: Duration) {
        poll_fn(|_| {
            if self.steady.get() >= until {
                return Poll::Ready(());
            }
            self.wake_at.set(self.wake_at.get().min(until));
            Poll::Pending
        })
        .await;
    }

    async fn call(&self, call: Call, _: &AtomicUsize) -> Result<Delivery, Fault> {
        self.targets.borrow_mut().push(call.target.clone());
        let (delay, reply) = self.servers.borrow()(&self.stage, &call);
        self.sleep_until(self.steady.get() + delay).await;
        reply.map(|body| Delivery { wire_bytes: 0, body: body.into() })
    }

    fn can_fetch_hint(&self) -> bool {
        self.hint.borrow().is_some()
    }

    async fn fetch_hint(&self, _: HintSource) -> Option<Checked> {
        self.hints_fetched.update(|count| count + 1);
        let hint = self.hint.borrow().clone().flatten();
        self.sleep_until(self.steady.get() + Duration::from_millis(if hint.is_some() { 50 } else { 2000 })).await;
        hint
    }

    async fn at_home<T>(&self, client: &SharedClient, act: impl FnOnce(&mut Client) -> T) -> Result<T, Error> {
        Ok(act(&mut client.lock()))
    }

    fn keep_experience(&self, _: impl FnOnce() -> Vec<u8>) {}
}

pub fn phone(limits: Limits, servers: impl Fn(&Stage, &Call) -> Response + 'static) -> LightClientOn<Device> {
    phone_on(Stage::new(), limits, servers)
}

pub fn phone_on(
    stage: Stage,
    limits: Limits,
    servers: impl Fn(&Stage, &Call) -> Response + 'static,
) -> LightClientOn<Device> {
    let (steady, wake_at, targets, hint, hints_fetched) = Default::default();
    let began_ms = Cell::new(HALT.as_millis() as i64);
    let signature_cache = stage.signature_cache().into();
    let device = Device {
        stage,
        servers: RefCell::new(Box::new(servers)),
        steady,
        wake_at,
        targets,
        began_ms,
        hint,
        hints_fetched,
    };
    LightClientOn::on(device, signature_cache, SERVERS, limits)
}

pub fn finish<T>(phone: &LightClientOn<Device>, work: impl Future<Output = T>) -> T {
    let (device, mut work) = (&phone.platform, pin!(work));
    loop {
        device.wake_at.set(Duration::MAX);
        if let Some(done) = work.as_mut().now_or_never() {
            return done;
        }
        assert!(device.wake_at.get() < HALT, "it waits for ever");
        device.steady.set(device.wake_at.get());
    }
}
