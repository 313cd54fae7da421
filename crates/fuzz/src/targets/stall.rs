//! Any bytes as a whole reply to a client, whose chain is a minute old. It never answers, and believes in a stall only if
//! 2f + 1 validators have stamped its own nonce.

use std::{
    sync::{Arc, LazyLock},
    time::Duration,
};
use troth_client::{Client, Delivery, Error, Event, Limits, Now, RequestTask, SignatureCache, Step};
use troth_model::{Reply, Request};

use crate::specimen::{QUERIES, TEST_CHAIN};

static SIGNATURE_CACHE: LazyLock<Arc<SignatureCache>> =
    LazyLock::new(|| SignatureCache::new(&TEST_CHAIN.network).unwrap().into());

/// Client n gets n stamps.
pub fn seeds() -> Vec<Vec<u8>> {
    let seed = |stamps: u8| {
        let mut reply = TEST_CHAIN.reply(&QUERIES[0]).unwrap();
        let is_stalled = proves_stall(stamps, |request| {
            let times = Vec::from_iter((0..stamps.into()).map(|server| (server, now().wall)));
            Reply::add_reading(&mut reply, &TEST_CHAIN.reading(request.freshness.nonce().unwrap(), &times));
            reply.clone()
        });
        assert_eq!(is_stalled, stamps == 7);
        reply
    };
    vec![seed(6), seed(7)]
}

pub fn run(bytes: &[u8]) {
    assert!(!proves_stall(6, |_| bytes.into()));
    proves_stall(7, |_| bytes.into());
}

fn now() -> Now {
    Now { wall: TEST_CHAIN.header().time.after(Duration::from_secs(60)), steady: Duration::ZERO }
}

fn proves_stall(client: u8, reply: impl FnOnce(Request) -> Vec<u8>) -> bool {
    let mut client = Client::new(SIGNATURE_CACHE.clone(), 12, Limits::default(), [client; 32]);
    let mut task = RequestTask::new(QUERIES[0].clone(), &client, now());
    let Step::Wait { call: Some(call), .. } = task.step(&mut client, now(), Event::Wake) else {
        panic!("it asks nobody")
    };
    let body = reply(Request::decode(&call.body).unwrap());
    let result = Ok(Delivery { wire_bytes: body.len() as u64, body: body.into() });
    let step = task.step(&mut client, now(), Event::Returned { server: call.server, result });
    assert!(!matches!(step, Step::Done(Ok(_))), "an old answer has passed for a recent one");
    matches!(step, Step::Done(Err(Error::Stalled(_))))
}
