//! A second opinion changes no answer, although it is not strict and may go on from an outdated state.

use crate::{
    honest_shapes::QueryShape,
    network::{Network, ROUND_TRIP, table},
};
use std::{cell::Cell, time::Duration};
use troth_client::{Limits, PagedQuery};
use troth_sql::Command;
use troth_testkit::TestClient;

/// A second opinion may overtake newer headers, so only its floor keeps it from showing an older state than the first
/// reply did.
#[test]
fn a_second_opinion_is_held_to_the_height_of_the_first_reply() {
    for strict in [false, true] {
        let network = Network::new(|_| Some(ROUND_TRIP));
        let height = network.ledger.borrow().header().height;
        let limits = Limits { strict, ..network.limits };
        let run = Network { limits, ..network }.select(12, &QueryShape::Total { rows: 1000 }.sql());
        assert!(run.calls > run.pages && run.floors[1..].iter().all(|floor| *floor == height));
    }
}

#[test]
fn a_join_is_completed_by_any_one_server_if_the_others_die_halfway() {
    let sql = QueryShape::Join { rows: 150, scanned: 600 }.sql();
    let alone = Network::new(|_| Some(ROUND_TRIP)).select(1, &sql);
    for survivor in 0..4 {
        let calls = Cell::new(0);
        let latency = move |server| {
            (calls.replace(calls.get() + 1) < alone.pages / 2 || server == survivor).then_some(ROUND_TRIP)
        };
        assert!(Network::new(latency).select(4, &sql).rows == alone.rows);
    }
}

#[test]
fn an_outdated_attempt_adds_no_row_and_its_server_starts_again_only_once() {
    let test_chain = table();
    let sql = QueryShape::Join { rows: 150, scanned: 200 }.sql();
    let Ok(Command::Select(plan)) = troth_sql::parse(&sql, &[], test_chain.catalogue()) else {
        panic!("it is a query")
    };
    let mut reading = PagedQuery::new(plan);
    let mut phone = TestClient::new(&test_chain, 1, Limits { max_age: Duration::MAX, ..Limits::default() });
    let mut rows = Vec::new();
    let mut next_page = |reading: &mut PagedQuery, server| {
        let mut reply = phone.ask_of(reading.next_query(server).unwrap().clone(), &test_chain).unwrap();
        reply.warrant.server = server;
        let page = reading.accept(reply).unwrap();
        rows.extend_from_slice(&page.rows);
        page.rows.len()
    };
    next_page(&mut reading, 1);
    while next_page(&mut reading, 0) == 0 {}
    // Server 1 goes through the whole answer, and is then given the shared state, as a new server would be.
    let pages = test_chain.select(&sql).replies;
    assert!((1..pages).all(|_| next_page(&mut reading, 1) == 0));
    assert_eq!(reading.next_query(1), reading.next_query(2));
    next_page(&mut reading, 1);
    while next_page(&mut reading, 0) == 0 {}
    assert!(reading.is_complete(), "server 0 made the second attempt of server 1 outdated");
    assert!(rows == test_chain.select(&sql).rows);
}
