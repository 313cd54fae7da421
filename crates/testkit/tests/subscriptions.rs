//! A subscriber in simulated time, among servers that hold changes back by answering truly under old headers.

use std::{
    cell::{Cell, RefCell},
    pin::pin,
    sync::{Arc, atomic::AtomicUsize},
    task::{Context, Poll, Waker},
    time::Duration,
};
use troth_client::{
    Call, Client, Delivery, Error, Fault, LightClientOn, Limits, Now, Platform, SharedClient, SignatureCache,
};
use troth_model::{Datum, Domain, Request, Timestamp, digest};
use troth_testkit::TestChain;

const SERVERS: usize = 12;
const ROUND_TRIP: Duration = Duration::from_millis(80);

/// Each block inserts the row whose id is its height.
struct World {
    /// The chain as honest servers show it, and as liars do.
    chains: RefCell<[TestChain; 2]>,
    liars: [usize; 3],
    lag: Duration,
    elapsed: Cell<Duration>,
    draws: Cell<u64>,
}

impl World {
    fn time(&self) -> Timestamp {
        TestChain::FOUNDED.after(self.elapsed.get())
    }
}

impl Platform for &World {
    fn now(&self) -> Now {
        Now { wall: self.time(), steady: self.elapsed.get() }
    }

    fn random(&self) -> [u8; 32] {
        digest(Domain::Uuid, &self.draws.replace(self.draws.get() + 1).to_le_bytes()).0
    }

    async fn sleep_until(&self, steady: Duration) {
        self.elapsed.set(steady.max(self.elapsed.get()));
    }

    async fn call(&self, call: Call, _: &AtomicUsize) -> Result<Delivery, Fault> {
        // A survey is free here. Beside a silent server, a real client's first request takes up to 2 s longer.
        if call.target.starts_with("/v1/epochs") {
            return Ok(Delivery { wire_bytes: 0, body: Default::default() });
        }
        let is_liar = self.liars.contains(&call.server);
        let chain = &mut self.chains.borrow_mut()[usize::from(is_liar)];
        while chain.header().time.after(TestChain::BLOCK_INTERVAL + self.lag * u32::from(is_liar)) <= self.time() {
            chain.write(0, &format!("INSERT INTO t VALUES ({})", chain.header().height.next()));
        }
        let body = chain.serve(&Request::decode(&call.body).unwrap(), self.time()).unwrap();
        self.elapsed.set(self.elapsed.get() + ROUND_TRIP);
        Ok(Delivery { wire_bytes: body.len() as u64, body: body.into() })
    }

    async fn at_home<T>(&self, client: &SharedClient, act: impl FnOnce(&mut Client) -> T) -> Result<T, Error> {
        Ok(act(&mut client.lock()))
    }

    fn keep_experience(&self, _: impl FnOnce() -> Vec<u8>) {}
}

/// Nothing in this world waits.
fn finish<T>(future: impl Future<Output = T>) -> T {
    let Poll::Ready(value) = pin!(future).poll(&mut Context::from_waker(Waker::noop())) else { panic!("it waits") };
    value
}

#[test]
fn three_liars_cannot_hold_a_change_back_for_two_seconds() {
    for (liars, lag_ms) in [([0, 1, 2], 2500), ([0, 1, 3], 2500), ([0, 1, 3], 1300), ([0, 1, 3], 750)] {
        let chains = [(); 2].map(|()| TestChain::new("CREATE TABLE t (id BIGINT PRIMARY KEY)"));
        let signature_cache = Arc::new(SignatureCache::new(&chains[0].network).unwrap());
        let (lag, elapsed) = (Duration::from_millis(lag_ms), Duration::from_secs(5).into());
        let world = World { chains: chains.into(), liars, lag, elapsed, draws: 0.into() };
        let (subscriber, began) =
            (LightClientOn::on(&world, signature_cache, SERVERS, Limits::default()), world.time());
        subscriber.prefer(0);
        let mut subscription = finish(subscriber.watch("SELECT id FROM t", &[], None)).unwrap();
        let mut height = subscription.height();
        while height.0 < 60 {
            finish(subscriber.poll(&mut subscription)).unwrap();
            while let Some(change) = subscription.take() {
                height = height.next();
                assert_eq!((change.height, change.added), (height, vec![vec![Datum::Integer(height.0.into())]]));
                let written = TestChain::FOUNDED.after(TestChain::BLOCK_INTERVAL * height.0 as u32);
                let delay = world.time().since(written.max(began));
                assert!(delay < Duration::from_secs(2), "{delay:?} among {liars:?}, which lag by {lag:?}");
            }
        }
    }
}
