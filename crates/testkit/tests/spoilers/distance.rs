//! Honest servers behind a link that is wide, but has a long round trip.

use crate::{
    holding::{CHAIN, Chain},
    scripted::{Response, Stage, plan},
};
use std::{collections::HashMap, time::Duration};
use troth_client::Limits;
use troth_testkit::TestChain;

/// What TCP sends in the first round trip of a reply. Each further one doubles that.
const FIRST_WINDOW: usize = 14_000;

#[test]
fn a_long_answer_finishes_at_a_long_round_trip() {
    assert_finishes(&CHAIN, "SELECT * FROM entries WHERE id < 20000");
}

/// A server's work limits these pages, so they have few bytes.
#[test]
fn so_does_one_of_short_rows() {
    let mut chain = TestChain::new("CREATE TABLE t (id BIGINT PRIMARY KEY)");
    for batch in 0..40 {
        let rows = Vec::from_iter((0..1500).map(|id| format!("({})", batch * 1500 + id)));
        chain.write(0, &format!("INSERT INTO t VALUES {}", rows.join(",")));
    }
    assert_finishes(&Chain::new(chain), "SELECT * FROM t");
}

fn assert_finishes(chain: &Chain, sql: &str) {
    let first = chain.at(Duration::ZERO);
    for (servers, millis) in [4, 12].into_iter().flat_map(|servers| [900, 1300, 1700].map(|millis| (servers, millis))) {
        let round_trip = Duration::from_millis(millis);
        // A connection stays open only if its reply had come when the next page was asked for.
        let (mut ends, mut page) = (HashMap::new(), None);
        let stage = Stage::new(&first, 0, |server, request, now| {
            if page.replace(request.query.clone()).is_some_and(|earlier| earlier != request.query) {
                ends.retain(|_, end| *end <= now);
            }
            let handshakes = u32::from(ends.get(&server).is_none_or(|end| *end > now));
            let asked = now + round_trip * handshakes + round_trip / 2;
            let body = chain.at(asked).serve(request, first.header().time.after(asked)).unwrap();
            let takes = round_trip * (handshakes + 1 + (body.len() / FIRST_WINDOW + 1).ilog2());
            ends.insert(server, now + takes);
            Response::after(takes, body)
        });
        stage.first_byte.set(2 * round_trip);
        let selected = stage.run(stage.phone(&first, servers, Limits::default()).select(plan(&first, sql)));
        println!("{servers} servers at {round_trip:?}: {:?}", stage.elapsed());
        assert_eq!(selected.unwrap().rows, first.select(sql).rows);
    }
}
