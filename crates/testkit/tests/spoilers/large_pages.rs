//! A member's keys can make honest pages larger than the share that a client allows a server.

use std::time::Duration;
use troth_client::{Delivery, Event, Fault, Limits, PagedQuery, Step};
use troth_database::Budget;
use troth_model::{Request, TableId, Value};
use troth_sql::Command;
use troth_testkit::{TestChain, TestClient};

const ROWS: usize = 250;

#[test]
fn the_only_server_in_reach_may_send_pages_that_exceed_its_share() {
    let mut test_chain = TestChain::with_rows("CREATE TABLE t (id BIGINT PRIMARY KEY, text TEXT)", |genesis| {
        (0..ROWS as i64).try_for_each(|id| genesis.insert(TableId(3), [id.into(), Value::Bytes(vec![b'a'; 60_000])]))
    })
    .unwrap();
    test_chain.budget = Budget { bytes: 10 << 20, ..Budget::DEFAULT };
    let Ok(Command::Select(plan)) = troth_sql::parse("SELECT * FROM t", &[], test_chain.catalogue()) else {
        panic!("it is a query")
    };
    let limits = Limits { max_age: Duration::MAX, ..Limits::default() };
    let mut replies_cut_off = 0;
    // Whether a page is cut off depends on the order in which the servers are asked.
    for first in 0..12 {
        let mut phone = TestClient::new(&test_chain, 12, limits);
        phone.client.prefer(first);
        let mut reading = PagedQuery::new(plan.clone());
        let mut rows = 0;
        while !reading.is_complete() {
            let (request, mut task) = reading.next_task(limits.timeout, &mut phone.client, phone.now).unwrap().unwrap();
            let mut event = Event::Wake;
            let reply = loop {
                event = match task.step(&mut phone.client, phone.now, event) {
                    Step::Done(result) => break result.unwrap(),
                    Step::Wait { call: None, until } => {
                        phone.wait(until.saturating_sub(phone.now.steady));
                        Event::Wake
                    }
                    Step::Wait { call: Some(call), .. } => {
                        let body = (call.server == 0)
                            .then(|| test_chain.serve(&Request::decode(&call.body).unwrap(), phone.time));
                        phone.wait(TestClient::ROUND_TRIP);
                        let result = match body.map(Result::unwrap) {
                            None => Err(Fault::Silent),
                            Some(body) if body.len() > call.bytes_max => {
                                replies_cut_off += 1;
                                Err(Fault::Endless)
                            }
                            Some(body) => Ok(Delivery { wire_bytes: body.len() as u64, body: body.into() }),
                        };
                        Event::Returned { server: call.server, result }
                    }
                };
            };
            rows += reading.end_task(request, Ok(reply), phone.now.steady).unwrap().unwrap().rows.len();
        }
        assert_eq!(rows, ROWS);
    }
    assert!(replies_cut_off > 0, "the pages must exceed the server's share");
}
