//! The real client, and a real validator that votes while its executor waits for the disk.

use crate::{
    faulty_machine::Fault,
    harness::{Site, payment, until},
    mirrors::{status, url},
    relay::relay,
};
use serde_json::json;
use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};
use troth_client::{Limits, Phone, Servers};
use troth_lab::openhand;
use troth_model::Network;

const IDS: &str = "SELECT id FROM entries ORDER BY id";

/// Server 0 has executed payment 1, and not payment 2, which the client in `home` has made.
fn site() -> Site {
    let mut site = Site::openhand(4);
    site.kill([0]);
    site.set(0, "unsaved_bytes", 1);
    site.serve_on_faulty_machine(0);
    site.sql_with(&["--server", &url(&site, 0)], &payment(1, 1, 7, 500)).expect("committed");
    site.set_fault(0, Fault::SavesHang, 1);
    until("server 0 is behind", || status(&site, 0)["lag_ms"].as_u64() > Some(1500));
    assert_eq!(status(&site, 0)["ready"], false);
    site.sql(&payment(2, 1, 7, 500)).expect("committed");
    site
}

/// The URL of server 0, and a count of the calls that it has refused.
fn watch_refusals(site: &Site) -> (String, Arc<AtomicUsize>) {
    let refusals = Arc::new(AtomicUsize::new(0));
    let (server, count) = (url(site, 0), refusals.clone());
    let url = relay(move |request| {
        request
            .pass_to(&server)
            .inspect(|response| _ = count.fetch_add(response.head.contains(" 503 ").into(), Relaxed))
    });
    (url, refusals)
}

#[test]
fn a_client_moves_on_at_once_and_does_not_take_it_for_a_liar() {
    let site = site();
    let network = Network { servers: site.network().servers[..2].into(), ..site.network() };
    // It would accept the old answer, and would not hedge before its timeout.
    let timeout = Duration::from_secs(55);
    let limits = Limits { timeout, patience: timeout, max_age: Duration::from_secs(1000), ..Limits::default() };
    let answer = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let phone = Phone::new(&Servers::new(&network).unwrap(), limits);
        phone.prefer(0);
        openhand::ask(&phone, IDS).await.unwrap()
    });
    site.set_fault(0, Fault::SavesHang, 0);
    assert_eq!((answer.rows.len(), answer.warrant.server), (2, 1));
    let [failure] = &answer.warrant.failures[..] else { panic!("{:?}", answer.warrant.failures) };
    assert!(failure.server == 0 && !failure.fault.is_lie() && failure.to_string().contains("behind"), "{failure}");
}

#[test]
fn as_the_only_server_in_reach_it_answers_once_it_meets_the_clients_floor_and_limit_on_age() {
    let site = site();
    let ask = |home, max_age, sql: &str| {
        let (behind, refusals) = watch_refusals(&site);
        let sql = sql.to_owned();
        let site = &site;
        let request = move || site.sql_with(&["--server", &behind, "--home", home, "--max-age", max_age], &sql);
        (request, refusals)
    };
    assert_eq!(ask("new", "1000", IDS).0().expect("verified")["rows"], json!([[1]]));

    thread::scope(|scope| {
        let requests = [ask("home", "1000", IDS), ask("hasty", "2", IDS), ask("writer", "1000", &payment(3, 1, 7, 5))];
        until("the header is too old for the hasty client", || status(&site, 0)["lag_ms"].as_u64() > Some(4000));
        let waiting = requests.map(|(request, refusals)| (scope.spawn(request), refusals));
        until("all have been refused", || waiting.iter().all(|(_, refusals)| refusals.load(Relaxed) > 0));
        until("server 0 has passed the write on", || site.sql_with(&["--home", "other"], IDS).stdout.contains("[3]"));
        let lag = status(&site, 0)["lag_ms"].as_u64().unwrap();
        until("all have had time to ask again", || status(&site, 0)["lag_ms"].as_u64() > Some(lag + 3000));
        assert!(waiting.iter().all(|(request, _)| !request.is_finished()));

        site.set_fault(0, Fault::SavesHang, 0);
        let [with_floor, hasty, write] = waiting.map(|(request, _)| request.join().unwrap());
        for answer in [with_floor, hasty].map(|output| output.expect("verified")) {
            assert_eq!(answer["rows"][1], json!([2]));
        }
        write.expect("committed");
    });
}

/// It knows of no newer certificate, so its lag is zero.
#[test]
fn a_server_that_hears_from_no_peer_is_not_ready_and_says_for_how_long() {
    let mut site = Site::openhand(4);
    until("server 0 is ready", || status(&site, 0)["ready"] == true);
    site.kill([1, 2, 3]);
    until("server 0 has stalled", || status(&site, 0)["stalled_ms"].as_u64() > Some(5000));
    assert_eq!(status(&site, 0)["ready"], false);
    (1..4).for_each(|server| site.serve(server));
    until("server 0 is ready again", || status(&site, 0)["ready"] == true);
}
