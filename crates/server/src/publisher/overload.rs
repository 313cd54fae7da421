//! Collects the validators' [`OverloadNote`]s, which the publisher's hint passes on to visitors.
//!
//! The notes are needed just when gates are shut and links are full. So each server is asked on a connection that was opened in good
//! times and is used for nothing else, and a note is kept for as long as it holds if its server falls silent.

use parking_lot::Mutex;
use std::{
    sync::{Arc, atomic::AtomicUsize},
    time::Duration,
};
use tokio::{task::JoinSet, time::sleep};
use troth_client::{Call, Servers};
use troth_model::{OverloadNote, Timestamp, wire};
use troth_verify::TrustAnchor;

const INTERVAL: Duration = Duration::from_millis(500);
/// It leaves room for a refusal. A reply that is cut short would cost the connection.
const REPLY_BYTES_MAX: usize = 1 << 10;

/// It goes on asking until it is dropped.
pub struct OverloadNotes {
    /// What each address has said last.
    latest: Arc<[Mutex<Option<OverloadNote>>]>,
    _asking: JoinSet<()>,
}

impl OverloadNotes {
    /// Each of `servers` has one address.
    pub fn collect_from(servers: &[Servers]) -> Self {
        let latest: Arc<[Mutex<Option<OverloadNote>>]> = servers.iter().map(|_| Mutex::default()).collect();
        let ask = |(place, server): (usize, &Servers)| {
            let (server, latest) = (server.apart(1), latest.clone());
            async move {
                loop {
                    let call =
                        Call { bytes_max: REPLY_BYTES_MAX, ..Call::new(0, OverloadNote::PATH.into(), Vec::new()) };
                    if let Ok(reply) = server.send_within(OverloadNote::LIFE, call, &AtomicUsize::new(0)).await {
                        *latest[place].lock() = OverloadNote::decode_all(&reply.body).next();
                    }
                    sleep(INTERVAL).await;
                }
            }
        };
        Self { _asking: servers.iter().enumerate().map(ask).collect(), latest }
    }

    /// Returns [`troth_model::Checked::overload`].
    pub fn encode(&self, trust: &TrustAnchor, now: Timestamp) -> Vec<u8> {
        encode(self.latest.iter().filter_map(|note| note.lock().clone()).collect(), trust, now)
    }
}

/// It keeps every note that holds and not just enough, since a liar's may be about to lapse. A liar may also repeat another's older one.
fn encode(mut notes: Vec<OverloadNote>, trust: &TrustAnchor, now: Timestamp) -> Vec<u8> {
    notes.retain(|note| note.holds(trust.id(), trust.committee(), now));
    notes.sort_unstable_by_key(|note| (note.server, std::cmp::Reverse(note.time)));
    notes.dedup_by_key(|note| note.server);
    let are_enough = notes.len() > 2 * trust.committee().faults();
    notes.iter().filter(|_| are_enough).flat_map(wire::encode).collect()
}

#[test]
fn only_notes_that_hold_are_passed_on_and_only_if_they_are_enough() {
    let mut keys = Vec::from_iter((0..4).map(|seed| troth_model::SecretKey::from_seed([seed; 32])));
    keys.sort_by_key(troth_model::SecretKey::public);
    let mut network = troth_testkit::TestChain::new("CREATE TABLE notes (id BIGINT PRIMARY KEY)").network;
    network.founding.committee.0 = keys.iter().map(troth_model::SecretKey::public).collect();
    network.id = network.founding.id();
    let (trust, now) = (TrustAnchor::new(&network).unwrap(), Timestamp(100_000));
    let note = |server: u16, age_ms| {
        OverloadNote::sign(network.id, server, &keys[usize::from(server)], Timestamp(now.0 - age_ms), 50)
    };
    let passed_on = |notes: &[_]| Vec::from_iter(OverloadNote::decode_all(&encode(notes.into(), &trust, now)));
    let newest = [note(0, 0), note(1, 0), note(3, 0)];
    assert_eq!(passed_on(&[note(3, 0), note(1, 9000), note(1, 0), note(0, 0)]), newest);
    for third in [note(1, 1), note(2, 16_000), OverloadNote { percent: 51, ..note(2, 0) }] {
        assert_eq!(passed_on(&[note(0, 0), note(1, 0), third]), []);
    }
}
