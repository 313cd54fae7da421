//! One slow peer does not set the pace of a state sync.

#[path = "../../testkit/tests/spoilers/network.rs"]
#[allow(dead_code, reason = "only its table and constants are used here")]
mod network;
#[path = "../../testkit/tests/spoilers/scripted.rs"]
#[allow(dead_code, reason = "only part of the stage is used here")]
mod scripted;

use crate::{
    network::{PAGE_WIRE_BYTES, ROUND_TRIP, table},
    scripted::{Response, Stage},
};
use std::time::Duration;
use troth_client::Limits;
use troth_model::{Condition, Moment, Order, Query, Rows, Scan, TableId, Versions};
use troth_server::PeerSelector;
use troth_testkit::TestChain;

/// Fetches every version of a table from three peers, piece by piece, as a state sync does with each of its parts.
/// All pieces are true and whole. Peer 0 spreads each of its own over `slowest`.
fn time_to_fetch(test_chain: &TestChain, slowest: Duration) -> Duration {
    let stage = Stage::new(test_chain, 0, |peer, request, _| Response {
        takes: if peer == 0 { slowest } else { 4 * ROUND_TRIP },
        body: Ok(test_chain.serve(request, test_chain.header().time).unwrap()),
        wire_bytes: Some(PAGE_WIRE_BYTES),
    });
    let phone = stage.phone(test_chain, 3, Limits { max_age: Duration::MAX, ..Limits::default() });
    let order = Order::total([], test_chain.catalogue().table(TableId(3)).unwrap(), Versions::All);
    let rows = Some(Rows { order, limit: None });
    let mut scan = Scan { versions: Versions::All, rows, ..Scan::new(TableId(3), Condition::TRUE) };
    let mut shares = PeerSelector::new(3);
    loop {
        let query = Query { as_of: Moment::Height(test_chain.header().height), scans: vec![scan.clone()] };
        let turn = shares.begin(stage.elapsed());
        phone.prefer(turn.peer);
        let accepted = stage.run(phone.ask(&query)).unwrap();
        shares.end(turn, accepted.warrant.server, stage.elapsed());
        match accepted.value.into_inner().pieces.remove(0).end {
            Some(end) => scan.resume(end),
            None => return stage.elapsed(),
        }
    }
}

#[test]
fn one_slow_peer_does_not_make_a_state_sync_three_times_longer() {
    let test_chain = table();
    let [usual, slowed] = [4 * ROUND_TRIP, Duration::from_secs(9)].map(|slowest| time_to_fetch(&test_chain, slowest));
    assert!(slowed < 3 * usual, "one slow peer has set the pace: {usual:?} became {slowed:?}");
}
