//! Real servers whose wall clocks are stepped by a day, so that any timer which followed them would outlast the test.
//! The simulation checks how soon they come back.

use crate::{
    faulty_machine::Fault,
    harness::{Output, Site, payment, signal, until},
    mirrors::{said, status},
    rejoining::{DATA, from_server_0},
    relay::relay,
};
use rustix::process::Signal;
use serde_json::json;
use std::fs;
use troth_model::{Reply, Request, SecretKey, StampDomain, Timestamp};

const DAY_MS: i64 = 86_400_000;

fn set_clock(site: &Site, server: usize, days_ahead: i64) {
    site.set_fault(server, Fault::ClockAheadMs, days_ahead * DAY_MS);
}

fn await_complaint(site: &Site, server: usize, days_ahead: i64) {
    let words = if days_ahead > 0 { "s ahead of its peers' clocks" } else { "s behind its peers' clocks" };
    until("the server logs that its clock is wrong", || site.read(&format!("said-{server}")).contains(words));
    let status = status(site, server as u16);
    assert_eq!(status["ready"], false);
    assert_eq!((status["clock_error_ms"].as_f64().unwrap() / DAY_MS as f64).round(), days_ahead as f64);
}

fn await_ready(site: &Site, server: usize) {
    until("the server is ready", || status(site, server as u16)["ready"] == true);
}

/// Four servers of which one is dead, so that no block is final unless all the others vote for it.
fn site_without_a_spare_vote() -> Site {
    let mut site = Site::openhand(4);
    site.kill(0..4);
    (0..3).for_each(|server| site.serve_on_faulty_machine(server));
    site.sql(&payment(0, 1, 7, 500)).expect("committed");
    site
}

#[test]
fn each_server_votes_again_once_its_clock_is_corrected() {
    let site = site_without_a_spare_vote();
    for (id, (server, days)) in (1..).zip([(0, 1), (1, -1), (2, 1), (0, -1)]) {
        set_clock(&site, server, days);
        await_complaint(&site, server, days);
        set_clock(&site, server, 0);
        site.sql(&payment(id, 1, 7, 500)).expect("committed");
        await_ready(&site, server);
    }
}

#[test]
fn a_server_that_starts_with_a_wrong_clock_says_so_and_votes_once_it_is_corrected() {
    let mut site = site_without_a_spare_vote();
    for (id, days) in [(1, 1), (2, -1)] {
        site.kill([0]);
        set_clock(&site, 0, days);
        site.serve_on_faulty_machine(0);
        await_complaint(&site, 0, days);
        set_clock(&site, 0, 0);
        site.sql(&payment(id, 1, 7, 500)).expect("committed");
        await_ready(&site, 0);
    }
}

#[test]
fn a_jump_of_the_clock_is_noticed_although_the_server_was_not_serving_then() {
    let mut site = Site::openhand(4);
    site.kill(0..4);
    fs::remove_dir_all(site.path("net/server-3/data")).unwrap();
    site.serve_on_faulty_machine(3);
    until("it has waited for a state", || said(&site, 3).contains("WARN"));
    set_clock(&site, 3, 1);
    (0..3).for_each(|server| site.serve(server));
    until("it doubts its clock", || said(&site, 3).contains("has jumped"));
}

/// It is paused until its peers have dropped its connections and forgotten its clock, and wakes with a fast one.
#[test]
fn a_paused_server_votes_again() {
    let site = site_without_a_spare_vote();
    signal(site.pid(0), Signal::STOP);
    until("a peer misses it", || site.read("said-1").contains("fewer than a quorum of servers are in reach"));
    set_clock(&site, 0, 1);
    signal(site.pid(0), Signal::CONT);
    await_complaint(&site, 0, 1);
    set_clock(&site, 0, 0);
    site.sql(&payment(1, 1, 7, 500)).expect("committed");
    await_ready(&site, 0);
}

#[test]
fn state_sync_and_mirrors_work_with_a_fast_clock() {
    let mut site = Site::openhand(4);
    site.sql(&payment(1, 1, 7, 500)).expect("committed");
    site.kill([0]);
    fs::remove_dir_all(site.path(DATA)).unwrap();
    set_clock(&site, 0, 1);
    site.serve_on_faulty_machine(0);
    assert_eq!(from_server_0(&site, "SELECT amount FROM entries"), json!([[500]]));

    let listen = format!("127.0.0.1:{}", site.ports.first() + 4);
    set_clock(&site, 4, 1);
    site.start_on_faulty_machine(4, &["mirror", "net/mirror-4", "--network", "net/network.json", "--listen", &listen]);
    await_ready(&site, 4);
    for (id, days) in [(2, 1), (3, -1), (4, 0)] {
        set_clock(&site, 4, days);
        site.sql_with(&["--server", &format!("http://{listen}")], &payment(id, 1, 7, 500)).expect("committed");
    }
}

/// That is what a laptop does to a trial network. Taken for a jump, it would stop reads for over two hours.
#[test]
fn reads_and_writes_resume_after_all_machines_were_suspended_for_a_day() {
    let site = site_without_a_spare_vote();
    (0..3).for_each(|server| site.set_fault(server, Fault::SuspendedMs, DAY_MS));
    let answer = site.sql_with(&["--strict"], "SELECT amount FROM entries").expect("verified");
    assert_eq!(answer["rows"], json!([[500]]));
    site.sql(&payment(1, 1, 7, 600)).expect("committed");
}

/// The commands of docs/halts.md. The servers start with the fast clocks, so nothing tells them of a jump.
#[test]
fn after_all_clocks_were_a_year_fast_the_network_goes_on_ahead_and_no_saved_answer_looks_new() {
    let site = go_on_a_year_ahead();
    verify(&site, "saved", "30").expect("refused");
    site.sql_with(&["--save", "later"], "SELECT amount FROM entries").expect("verified");
    verify(&site, "later", "3600").expect("verified");
    // By this machine's clock it is dated a year ahead, so only the network's time shows that it ages.
    std::thread::sleep(std::time::Duration::from_secs(3));
    assert!(verify(&site, "later", "1").expect("refused").to_string().contains("it shows the state of"));
}

/// A known issue. Servers that were all down at once cannot tell the age of an earlier header.
#[test]
#[should_panic(expected = "its age is unknown")]
fn an_answer_that_was_saved_before_all_servers_restarted_still_has_an_age() {
    verify(&go_on_a_year_ahead(), "saved", "3600").expect("verified");
}

/// The first server in the list is the liar, and the only one that answers quickly.
#[test]
fn a_server_that_narrows_its_own_stamp_does_not_hide_the_age_of_a_saved_answer() {
    let site = Site::openhand(4);
    site.sql_with(&["--save", "saved"], "SELECT amount FROM entries").expect("verified");
    let mut network = site.network();
    let (key, domain) =
        (SecretKey::from_hex(&site.read("net/server-0/key")).unwrap(), StampDomain::new(&network.founding));
    let voter = network.servers[0].url.clone();
    let liar = relay(move |request| {
        let mut response = request.pass_to(&voter)?;
        let (nonce, mut reply) =
            (Request::decode(&request.body).ok()?.freshness.nonce()?, Reply::decode(&response.body).ok()?);
        let reading = reply.reading.as_mut()?;
        let root = reading.root(nonce.leaf());
        let stamp = reading.stamps.iter_mut().find(|stamp| stamp.server == 0)?;
        stamp.coverage.from = Timestamp(u64::MAX);
        stamp.signature = key.sign(&domain.message(root, stamp.time, stamp.header_age_ms, stamp.coverage));
        response.body = reply.encode();
        Some(response)
    });
    let honest = network.servers[1].url.clone();
    network.servers.truncate(2);
    network.servers[0].url = liar;
    network.servers[1].url = relay(move |request| {
        std::thread::sleep(std::time::Duration::from_secs(1));
        request.pass_to(&honest)
    });
    site.write("net/network.json", serde_json::to_vec(&network).unwrap());
    verify(&site, "saved", "3600").expect("verified");
}

fn verify(site: &Site, file: &str, max_age: &str) -> Output {
    site.run(&["verify", file, "--network", "net/network.json", "--format", "json", "--max-age", max_age])
}

/// The file `saved` then has an answer from the time when the clocks were fast.
fn go_on_a_year_ahead() -> Site {
    let mut site = Site::openhand(4);
    let restart = |site: &mut Site| {
        site.kill(0..4);
        (0..4).for_each(|server| site.serve_on_faulty_machine(server));
    };
    site.kill(0..4);
    (0..4).for_each(|server| set_clock(&site, server, 365));
    (0..4).for_each(|server| site.serve_on_faulty_machine(server));
    site.sql(&payment(1, 1, 7, 500)).expect("committed");
    site.sql_with(&["--save", "saved"], "SELECT amount FROM entries").expect("verified");
    // The saved header is then certainly not the newest.
    site.sql("UPDATE entries SET memo = 'later'").expect("committed");
    (0..4).for_each(|server| set_clock(&site, server, 0));

    let advice = |site: &Site| {
        let said = site.read("said-0");
        said.split_once(" to timing.clock_ahead_s")?.0.rsplit(' ').next()?.parse().ok()
    };
    until("the server gives its advice", || advice(&site).is_some());
    let ahead_s = advice(&site).unwrap();
    (0..4).for_each(|server| site.set(server, "clock_ahead_s", ahead_s));
    restart(&mut site);
    site.sql(&payment(2, 1, 7, 600)).expect("committed");
    let answer = site.sql_with(&["--strict"], "SELECT amount FROM entries ORDER BY id").expect("verified");
    assert_eq!(answer["rows"], json!([[500], [600]]));
    site
}
