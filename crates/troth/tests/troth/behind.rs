//! The real client, and a real validator that votes while its executor waits for the disk.

use crate::{
    faulty_machine::Fault,
    harness::{Site, payment, until},
    mirrors::{status, url},
    relay::{Exchange, relay},
};
use serde_json::json;
use std::{
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};
use troth_client::{LightClient, Limits, Servers};
use troth_lab::openhand;
use troth_model::{Condition, Header, Height, Moment, Network, Order, Query, Reply, Request, Rows, Scan, TableId};

const IDS: &str = "SELECT id FROM entries ORDER BY id";

/// Server 0 has executed payment 1, and not payment 2, which the client in `home` has made.
fn site() -> Site {
    site_with(|_| {})
}

/// `prepare` runs while server 0 is stopped.
fn site_with(prepare: impl FnOnce(&Site)) -> Site {
    let mut site = Site::openhand(4);
    site.kill([0]);
    prepare(&site);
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

/// The tests of `troth_node::scheduling` show what priority those threads get.
#[test]
fn it_catches_up_on_threads_of_a_higher_priority() {
    let site = site();
    until("server 0 is far behind", || status(&site, 0)["lag_ms"].as_u64() > Some(25_000));
    site.set_fault(0, Fault::SavesHang, 0);
    until("server 0 has caught up", || status(&site, 0)["ready"] == true);
    let threads = std::fs::read_dir(format!("/proc/{}/task", site.pid(0))).unwrap().flatten();
    let mut names = threads.filter_map(|thread| std::fs::read_to_string(thread.path().join("comm")).ok());
    assert!(names.any(|name| name == "urgent\n"));
}

#[test]
fn a_client_moves_on_at_once_and_does_not_take_it_for_a_liar() {
    let site = site();
    let network = Network { servers: site.network().servers[..2].into(), ..site.network() };
    // It would accept the old answer, and would not hedge before its timeout.
    let timeout = Duration::from_secs(55);
    let limits = Limits { timeout, patience: timeout, max_age: Duration::from_secs(1000), ..Limits::default() };
    let answer = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let light_client = LightClient::new(&Servers::new(&network).unwrap(), limits);
        light_client.prefer(0);
        openhand::ask(&light_client, IDS).await.unwrap()
    });
    site.set_fault(0, Fault::SavesHang, 0);
    assert_eq!((answer.rows.len(), answer.warrant.server), (2, 1));
    let [failure] = &answer.warrant.failures[..] else { panic!("{:?}", answer.warrant.failures) };
    assert!(failure.server == 0 && !failure.fault.is_lie() && failure.to_string().contains("behind"), "{failure}");
}

/// A query with a floor, one with a short limit on age, a strict one and a write, all through server 0 alone.
fn assert_all_requests_finish(site: &Site, ids: std::ops::Range<u64>) {
    let only = url(site, 0);
    let ask = |options: &[&str], sql: &str| site.sql_with(&[&["--server", &only], options].concat(), sql);
    for id in ids {
        ask(&[], &payment(id, 1, 7, 5)).expect("committed");
        let home = format!("new-{id}");
        for options in [&[][..], &["--home", &home, "--max-age", "4"], &["--home", "strict", "--strict"]] {
            let rows = ask(options, IDS).expect("verified")["rows"].as_array().unwrap().len();
            assert!(rows as u64 == id || rows >= 2 && options.contains(&"--max-age"), "{rows} rows with {options:?}");
        }
    }
}

#[test]
fn as_the_only_server_in_reach_it_has_its_peers_answer() {
    let site = site();
    until("its header is too old", || status(&site, 0)["lag_ms"].as_u64() > Some(5000));
    assert_all_requests_finish(&site, 3..4);
    let memo = "a".repeat(30_000);
    let rows = (10..30).map(|id| format!("({id}, 1, 7, 'payment', 5, 0, 5, 1, 1, '{memo}')"));
    for rows in Vec::from_iter(rows).chunks(4) {
        let columns = "id, charity, fund, kind, amount, at, party, category, country, memo";
        site.sql(&format!("INSERT INTO entries ({columns}) VALUES {}", rows.join(", "))).expect("committed");
    }
    let long = site.sql_with(&["--server", &url(&site, 0)], "SELECT memo FROM entries").expect("verified");
    assert_eq!(long["rows"].as_array().unwrap().len(), 23);
    site.set_fault(0, Fault::SavesHang, 0);
}

/// Two of its peers change one byte of each reply, in each part of it in turn. A client gives up a server that has lied.
#[test]
fn it_passes_on_no_lie_and_makes_one_call_for_each() {
    let calls = Arc::new(AtomicUsize::new(0));
    let site = site_with(|site| {
        let peer = |server| {
            let (honest, calls) = (url(site, server), calls.clone());
            relay(move |request| {
                let mut response = request.pass_to(&honest)?;
                assert!(!request.target.contains("again"), "the peer might pass it on too");
                let place = (calls.fetch_add(1, Relaxed) * 331 + 200) % response.body.len();
                response.body[place] ^= u8::from(server != 3);
                Some(response)
            })
        };
        site.redirect_state_sync(0, (0..4).map(peer));
    });
    until("its header is too old", || status(&site, 0)["lag_ms"].as_u64() > Some(5000));
    assert_all_requests_finish(&site, 3..5);

    let (before, catalogue) = (calls.load(Relaxed), site.network().founding.catalogue);
    let request = Request::new(Height(0), catalogue, Header::query(Height(1))).encode();
    for target in ["/v1/query", "/v1/query?again"] {
        Exchange { method: "POST".into(), target: target.into(), body: request.clone() }.pass_to(&url(&site, 0));
    }
    assert_eq!(calls.load(Relaxed), before + 1);
    site.set_fault(0, Fault::SavesHang, 0);
}

/// One peer sends true pages, but cuts them as short as it can. The client has no other server to compare them with.
#[test]
fn it_passes_on_no_page_that_a_liar_has_cut_short() {
    let lies = Arc::new(AtomicUsize::new(0));
    let site = site_with(|site| {
        let peer = |server| {
            let (honest, lies) = (url(site, server), lies.clone());
            relay(move |mut exchange| {
                if let (1, Ok(request)) = (server, Request::decode(&exchange.body)) {
                    lies.fetch_add(1, Relaxed);
                    exchange.body = Request { page_halvings: 8, ..request }.encode();
                }
                exchange.pass_to(&honest)
            })
        };
        site.redirect_state_sync(0, (0..4).map(peer));
    });
    let rows = Vec::from_iter((10..1000).map(|id| format!("({id}, 1, 7, 'donation', 5, 0)")));
    site.sql(&format!("INSERT INTO entries (id, charity, fund, kind, amount, at) VALUES {}", rows.join(", ")))
        .expect("committed");

    let scan =
        Scan { rows: Some(Rows { order: Order(Vec::new()), limit: None }), ..Scan::new(TableId(4), Condition::TRUE) };
    let query = Query { as_of: Moment::Now, scans: vec![scan] };
    let floor = Height(site.sql(IDS).expect("verified")["height"].as_u64().unwrap());
    let request = Request::new(floor, site.network().founding.catalogue, query);
    let proof_bytes = |server, page_halvings| {
        let (body, mut bytes) = (Request { page_halvings, ..request.clone() }.encode(), None);
        let exchange = Exchange { method: "POST".into(), target: "/v1/query?again".into(), body };
        until("the server answers", || {
            let reply = exchange.pass_to(&url(&site, server));
            bytes = reply.and_then(|reply| Some(Reply::decode(&reply.body).ok()?.proofs.len()));
            bytes.is_some()
        });
        bytes.unwrap()
    };
    // An honest peer cuts the smaller of these too.
    for page_halvings in [0, 6] {
        let (honestly, before) = (proof_bytes(2, page_halvings), lies.load(Relaxed));
        assert!(proof_bytes(2, 8) < honestly / 2);
        until("the liar has had its turns", || {
            let passed_on = proof_bytes(0, page_halvings);
            assert!(passed_on > honestly / 2, "{passed_on} bytes were passed on, and an honest page has {honestly}");
            lies.load(Relaxed) >= before + 2
        });
    }
    site.set_fault(0, Fault::SavesHang, 0);
}

/// A repeated call for 600 KB, which only a peer of server 0 can answer, and does so in one reply.
struct LargeQuery {
    site: Site,
    exchange: Exchange,
    /// The peers that server 0 has called.
    called: Arc<Mutex<Vec<u16>>>,
}

impl LargeQuery {
    /// `delay` is given a peer, and how many calls server 0 has made before this one for the same query.
    fn new(delay: fn(u16, usize) -> Duration) -> Self {
        let called = Arc::new(Mutex::new(Vec::new()));
        let site = site_with(|site| {
            let peer = |server| {
                let (honest, called) = (url(site, server), called.clone());
                relay(move |exchange| {
                    let mut called = called.lock().unwrap();
                    let delay = delay(server, called.len());
                    called.push(server);
                    drop(called);
                    thread::sleep(delay);
                    exchange.pass_to(&honest)
                })
            };
            site.redirect_state_sync(0, (0..4).map(peer));
        });
        let memo = "a".repeat(30_000);
        let rows = Vec::from_iter((10..30).map(|id| format!("({id}, 1, 7, 'donation', 5, 0, '{memo}')")));
        for rows in rows.chunks(4) {
            let columns = "id, charity, fund, kind, amount, at, memo";
            site.sql(&format!("INSERT INTO entries ({columns}) VALUES {}", rows.join(", "))).expect("committed");
        }
        let rows = Some(Rows { order: Order(Vec::new()), limit: None });
        let query = Query { as_of: Moment::Now, scans: vec![Scan { rows, ..Scan::new(TableId(4), Condition::TRUE) }] };
        let floor = Height(site.sql(IDS).expect("verified")["height"].as_u64().unwrap());
        let body = Request::new(floor, site.network().founding.catalogue, query).encode();
        Self { site, exchange: Exchange { method: "POST".into(), target: "/v1/query?again".into(), body }, called }
    }

    /// Returns the peers that were called for it, if it was answered.
    fn ask(&self) -> Option<Vec<u16>> {
        self.called.lock().unwrap().clear();
        let reply = self.exchange.pass_to(&url(&self.site, 0))?;
        (reply.body.len() > 600_000).then(|| self.called.lock().unwrap().clone())
    }
}

impl Drop for LargeQuery {
    fn drop(&mut self) {
        self.site.set_fault(0, Fault::SavesHang, 0);
    }
}

/// With two calls of 4 s each, three slow liars would take more than a client's timeout.
#[test]
fn a_peer_has_only_one_call_for_a_large_reply() {
    let query = LargeQuery::new(|_, _| Duration::ZERO);
    until("one call was enough", || query.ask().is_some_and(|peers| peers.len() == 1));
}

/// So would three silent peers, if the client had to pause and call again after each.
#[test]
fn a_silent_peer_costs_the_client_no_further_call() {
    let query = LargeQuery::new(|_, earlier| Duration::from_secs(if earlier == 0 { 6 } else { 0 }));
    until("the next peer has answered", || query.ask().is_some());
}

#[test]
fn a_slow_peer_loses_its_next_turns() {
    let query = LargeQuery::new(|peer, _| Duration::from_secs(if peer == 1 { 3 } else { 0 }));
    let is_slow_one_asked = || query.ask().map(|peers| peers.contains(&1));
    until("the slow peer has had a turn", || is_slow_one_asked() == Some(true));
    until("others have had six in a row", || (0..6).all(|_| is_slow_one_asked() == Some(false)));
}

/// It cannot pass requests on, since it reaches no peer's port for clients.
#[test]
fn as_the_only_server_in_reach_it_answers_once_it_meets_the_clients_floor_and_limit_on_age() {
    let site = site_with(|site| site.redirect_state_sync(0, vec![relay(|_| None); 4]));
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
