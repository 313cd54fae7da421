//! What a client waits for after an answer's height is fixed counts towards that answer's age.

use crate::{harness::Site, mirrors::url, relay::relay};
use std::{thread::sleep, time::Duration};
use troth_model::{Moment, Query, Request, system::headers};

/// The URL of a link to the server, which holds each query up for as many seconds as `delay` says.
fn slow_link(site: &Site, delay: fn(&Query) -> u64) -> String {
    let server = url(site, 0);
    relay(move |exchange| {
        sleep(Duration::from_secs(Request::decode(&exchange.body).map_or(0, |request| delay(&request.query))));
        exchange.pass_to(&server)
    })
}

#[test]
fn the_wait_for_the_date_of_a_saved_answer_counts() {
    let site = Site::openhand(1);
    // Blocks pass before the second reply, so the date takes a third.
    let link = slow_link(&site, |query| if query.scans[0].table == headers::TABLE { 9 } else { 1 });
    let (sql, options) =
        ("SELECT id FROM funds WHERE id = (SELECT max(id) FROM funds)", ["--server", &link, "--save", "saved"]);
    let answer = site.sql_with(&options, sql).expect("verified");
    assert!(answer["age_ms"].as_u64() >= Some(9000), "{answer}");
    site.sql_with(&[&options[..], &["--max-answer-age", "8"]].concat(), sql).expect("timeout");
}

#[test]
fn a_later_query_of_a_transaction_is_as_old_as_its_first() {
    let site = Site::openhand(1);
    site.sql("UPDATE funds SET budget = 1 WHERE id = 7").expect("committed");
    let link = slow_link(&site, |query| if query.as_of == Moment::Height(Default::default()) { 12 } else { 0 });
    let script = "BEGIN; SELECT id FROM funds; SELECT id FROM funds AS OF HEIGHT 0; SELECT id FROM funds; ROLLBACK;";
    let output = site.sql_with(&["--server", &link, "--max-age", "50", "--max-answer-age", "9"], script);
    assert_eq!(output.statuses()[..4], ["ok", "verified", "verified", "timeout"]);
}
