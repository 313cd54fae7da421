//! State syncs while the chain stands still, because it needs the very server that lacks a state.

use crate::{
    harness::{Site, payment, until},
    mirrors::{status, url, wait_for_blocks},
    rejoining::{DATA, from_server_0},
    relay::{Exchange, relay},
    restores::shell,
    sync_liars::{asks_for_rows, request_for_a_chunk},
};
use serde_json::json;
use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    sync::{
        Arc, Mutex, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};
use troth_model::{
    Catalogue, Freshness, Header, Height, Moment, Request,
    system::{self, headers},
};
use troth_trie::DiskStore;

/// Its log, with all its votes, is whole.
fn assert_a_lost_state_is_fetched(restart_peers: bool) {
    let mut site = Site::openhand(4);
    site.sql(&payment(1, 1, 7, 500)).expect("committed");
    site.kill([3]);
    // A server saves at least every 32 blocks.
    wait_for_blocks(&site, 40);
    site.kill([0]);
    fs::remove_dir_all(site.path(DATA).join("state")).unwrap();
    if restart_peers {
        site.kill(1..3);
        (1..3).for_each(|server| site.serve(server));
    }
    site.serve_aloud(0);
    until("server 0 has a state again", || site.read("said-0").contains("installed the snapshot"));
    until("server 0 is ready", || status(&site, 0)["ready"] == true);
    site.sql(&payment(2, 1, 7, 500)).expect("committed");
    assert_eq!(from_server_0(&site, "SELECT id FROM entries"), json!([[1], [2]]));
}

#[test]
fn with_one_of_four_dead_a_server_that_has_lost_its_state_fetches_another() {
    assert_a_lost_state_is_fetched(false);
}

#[test]
fn it_does_so_from_peers_that_have_restarted_too() {
    assert_a_lost_state_is_fetched(true);
}

/// Server 0 has lost its log, and its state has a write that those of its two peers lack.
#[test]
fn a_state_is_not_replaced_by_an_older_one() {
    let mut site = Site::openhand(4);
    wait_for_blocks(&site, 40);
    site.kill(2..4);
    let state = |server| site.path(format!("net/server-{server}/data/state")).join(DiskStore::FILE_NAME);
    let states = [0, 2, 3].map(state);
    let old_states = [1, 2].map(|n| fs::read(&states[n]).unwrap());
    (2..4).for_each(|server| site.serve(server));
    site.sql(&payment(1, 1, 7, 500)).expect("committed");
    wait_for_blocks(&site, 40);
    site.kill(0..4);
    states[1..].iter().zip(old_states).for_each(|(path, old)| fs::write(path, old).unwrap());
    fs::remove_dir_all(site.path(DATA).join("log")).unwrap();
    let before = fs::read(&states[0]).unwrap();

    (2..4).for_each(|server| site.serve(server));
    site.serve_aloud(0);
    // It complains every 15 s, and takes old offers after 20.
    until("server 0 has waited", || {
        let said = site.read("said-0");
        assert!(!said.contains("fetching a snapshot"), "{said}");
        said.matches("needs a state from its peers").count() >= 2
    });
    assert!(fs::read(&states[0]).unwrap() == before);
    // Only validators are offered those old states.
    let mut stranger = TcpStream::connect(url(&site, 2).trim_start_matches("http://")).unwrap();
    stranger.write_all(b"GET /v1/anchor HTTP/1.1\r\nhost: troth\r\n\r\n").unwrap();
    let mut status_line = [0; 12];
    stranger.read_exact(&mut status_line).unwrap();
    assert_eq!(&status_line, b"HTTP/1.1 503");

    site.serve(1);
    assert_eq!(from_server_0(&site, "SELECT id FROM entries"), json!([[1]]));
}

/// Server 3 votes no more. It offers a true state, which its peers have lost the certificate of, and then supplies no row.
#[test]
fn a_liar_that_offers_the_highest_state_and_withholds_it_is_passed_over() {
    let mut site = Site::openhand(4);
    site.mirror(4, &[]);
    wait_for_blocks(&site, 40);
    site.kill(1..3);
    let states = [1, 2].map(|server| site.path(format!("net/server-{server}/data/state")).join(DiskStore::FILE_NAME));
    let old_states = states.clone().map(|path| fs::read(path).unwrap());
    (1..3).for_each(|server| site.serve(server));
    site.sql(&payment(1, 1, 7, 500)).expect("committed");
    wait_for_blocks(&site, 2);
    let anchor = Exchange::get("/v1/anchor").pass_to(&url(&site, 0)).unwrap();
    let offered = status(&site, 0)["height"].as_u64();
    until("the mirror has that state", || status(&site, 4)["height"].as_u64() >= offered);
    site.kill(0..4);
    states.iter().zip(old_states).for_each(|(path, old)| fs::write(path, old).unwrap());
    fs::remove_dir_all(site.path(DATA).join("state")).unwrap();

    let mirror = url(&site, 4);
    let liar = relay(move |exchange| match exchange.target.as_str() {
        "/v1/anchor" => Some(anchor.clone()),
        _ if asks_for_rows(&exchange) => None,
        _ => exchange.pass_to(&mirror),
    });
    site.redirect_state_sync(0, [url(&site, 0), url(&site, 1), url(&site, 2), liar]);
    (1..3).for_each(|server| site.serve(server));
    site.serve_aloud(0);
    until("server 0 has a plan", || site.read("said-0").contains("fetching a snapshot"));
    until("server 0 has a state again", || site.read("said-0").contains("installed the snapshot"));
    assert_eq!(from_server_0(&site, "SELECT id FROM entries"), json!([[1]]));
}

/// Only servers 0 and 1 can offer a state in the end. Server 0 has taken its own while the chain stood still, and saved no other.
/// Server 1 has gone back to an older one, so its certificate is of no use to server 0.
#[test]
fn a_server_that_has_restarted_from_a_snapshot_offers_it() {
    let mut site = Site::openhand(4);
    wait_for_blocks(&site, 40);
    site.kill([1]);
    let state = site.path("net/server-1/data/state").join(DiskStore::FILE_NAME);
    let old_state = fs::read(&state).unwrap();
    site.serve(1);
    site.sql(&payment(1, 1, 7, 500)).expect("committed");
    wait_for_blocks(&site, 40);
    site.kill(0..4);
    let lose_state =
        |site: &Site, server| fs::remove_dir_all(site.path(format!("net/server-{server}/data/state"))).unwrap();
    lose_state(&site, 0);
    (1..3).for_each(|server| site.serve(server));
    site.serve_aloud(0);
    until("server 0 has a plan", || site.read("said-0").contains("fetching a snapshot"));
    until("server 0 has a state again", || site.read("said-0").contains("installed the snapshot"));
    site.kill(0..3);

    lose_state(&site, 2);
    fs::write(state, old_state).unwrap();
    site.serve(1);
    site.serve(0);
    site.serve_aloud(2);
    until("server 2 has a state again", || site.read("said-2").contains("installed the snapshot"));
    assert_eq!(from_server_0(&site, "SELECT id FROM entries"), json!([[1]]));
}

/// Server 0 has a state that is newer than its log. Only server 1 offers one as new, and is slow. Server 2 offers an old one.
#[test]
fn a_slow_plan_is_not_given_up_while_its_queries_are_answered() {
    let mut site = Site::openhand(4);
    wait_for_blocks(&site, 2);
    let old_anchor = Exchange::get("/v1/anchor").pass_to(&url(&site, 2)).unwrap();
    site.kill([0]);
    shell(&site, &format!("cp -a {DATA}/log old-log"));
    site.serve(0);
    site.sql(&payment(1, 1, 7, 500)).expect("committed");
    until("server 0 is ready", || status(&site, 0)["ready"] == true);
    wait_for_blocks(&site, 40);
    site.kill([0]);
    site.sql(&payment(2, 1, 7, 500)).expect("committed");
    site.kill([3]);
    shell(&site, &format!("rm -r {DATA}/log; mv old-log {DATA}/log"));

    let slow = |peer: String, anchor: Option<_>| {
        relay(move |exchange| {
            let is_survey = Request::decode(&exchange.body).is_ok_and(|it| it.query.scans[0].totals.is_some());
            thread::sleep(Duration::from_secs(if is_survey { 5 } else { 0 }));
            anchor.clone().filter(|_| exchange.target == "/v1/anchor").or_else(|| exchange.pass_to(&peer))
        })
    };
    let peers = [url(&site, 0), slow(url(&site, 1), None), slow(url(&site, 2), Some(old_anchor)), url(&site, 3)];
    site.redirect_state_sync(0, peers);
    site.serve_aloud(0);
    until("server 0 has waited", || site.read("said-0").matches("needs a state from its peers").count() >= 2);
    until("server 0 has a plan", || {
        let said = site.read("said-0");
        assert!(!said.contains("tries its own data again"), "it has given the plan up");
        said.contains("fetching a snapshot")
    });
    // Server 0 has lost votes, so the chain needs all the others.
    site.serve(3);
    assert_eq!(from_server_0(&site, "SELECT id FROM entries"), json!([[1], [2]]));
}

/// Server 0 has lost its log, and asks whether its state is in its peers' history. Whichever peer it asks first is the liar.
#[test]
fn a_liar_that_says_that_there_is_no_such_block_yet_is_passed_over() {
    let mut site = Site::openhand(4);
    let (query, catalogue) = (Header::query(Height(1 << 40)), site.light_client().catalogue().hash());
    let freshness = Freshness::Known;
    let body = Request {
        epoch: 0,
        floor: Height(0),
        catching_up: false,
        freshness,
        catalogue,
        query,
        history: None,
        page_halvings: 0,
    }
    .encode();
    let not_yet = Exchange { method: "POST".into(), target: "/v1/query".into(), body }.pass_to(&url(&site, 1)).unwrap();
    wait_for_blocks(&site, 80);
    site.kill([0]);
    fs::remove_dir_all(site.path(DATA).join("log")).unwrap();
    site.sql(&payment(1, 1, 7, 500)).expect("committed");
    site.kill([3]);

    let (is_planning, liar) = (Arc::new(AtomicBool::new(false)), Arc::new(OnceLock::new()));
    let peer = |server| {
        let (is_planning, liar, not_yet, url) =
            (is_planning.clone(), liar.clone(), not_yet.clone(), url(&site, server));
        relay(move |exchange| {
            let Ok(Request { query, .. }) = Request::decode(&exchange.body) else { return exchange.pass_to(&url) };
            let is_planning = is_planning.fetch_or(query.as_of != Moment::Now, Relaxed);
            let is_check = is_planning && query.as_of == Moment::Now && query.scans[0].table == headers::TABLE;
            if is_check && *liar.get_or_init(|| server) == server {
                Some(not_yet.clone())
            } else {
                exchange.pass_to(&url)
            }
        })
    };
    site.redirect_state_sync(0, [url(&site, 0), peer(1), peer(2), url(&site, 3)]);
    site.serve_aloud(0);
    until("server 0 has a state again", || site.read("said-0").contains("installed the snapshot"));
    assert!(liar.get().is_some());
}

/// The honest peers take over a turn to prove a header, so the liar is asked too, and answers first. It says of every height
/// that there is no such block yet, both for their offers and for the history of server 0.
#[test]
fn nor_does_such_a_liar_win_by_being_quicker_than_the_honest_peers() {
    let mut site = Site::openhand(4);
    let (query, catalogue) = (Header::query(Height(1 << 40)), site.light_client().catalogue().hash());
    let freshness = Freshness::Known;
    let body = Request {
        epoch: 0,
        floor: Height(0),
        catching_up: false,
        freshness,
        catalogue,
        query,
        history: None,
        page_halvings: 0,
    }
    .encode();
    let not_yet = Exchange { method: "POST".into(), target: "/v1/query".into(), body }.pass_to(&url(&site, 1)).unwrap();
    wait_for_blocks(&site, 80);
    site.kill([0]);
    fs::remove_dir_all(site.path(DATA).join("log")).unwrap();
    site.sql(&payment(1, 1, 7, 500)).expect("committed");
    site.kill([3]);

    let asks_for_header = |exchange: &Exchange| {
        Request::decode(&exchange.body)
            .is_ok_and(|Request { query, .. }| query.as_of == Moment::Now && query.scans[0].table == headers::TABLE)
    };
    let slow = |server| {
        let url = url(&site, server);
        relay(move |exchange| {
            if asks_for_header(&exchange) {
                thread::sleep(Duration::from_millis(2500));
            }
            exchange.pass_to(&url)
        })
    };
    let liar = relay(move |exchange| asks_for_header(&exchange).then(|| not_yet.clone()));
    site.redirect_state_sync(0, [liar.clone(), slow(1), slow(2), liar]);
    site.serve_aloud(0);
    until("server 0 has a state again", || site.read("said-0").contains("installed the snapshot"));
}

const RETRY: &str = "tries its own data again";

/// The chain waits for server 0, whose log is older than its state. Its true log is in `new-log`. Server 1 offers the highest
/// state, and server 2 a lower one, which `is_new_enough` or not. Requests that are `withheld` get no answer.
fn with_a_withheld_state(is_new_enough: bool, withheld: impl Fn(&Exchange) -> bool + Send + Sync + 'static) -> Site {
    let mut site = Site::openhand(4);
    wait_for_blocks(&site, 2);
    let anchor = |site: &Site| Exchange::get("/v1/anchor").pass_to(&url(site, 2)).unwrap();
    let old_anchor = anchor(&site);
    site.kill([0]);
    shell(&site, &format!("cp -a {DATA}/log old-log"));
    site.serve(0);
    site.sql(&payment(1, 1, 7, 500)).expect("committed");
    until("server 0 is ready", || status(&site, 0)["ready"] == true);
    wait_for_blocks(&site, 40);
    site.kill([0]);
    let grow = || {
        let height = || status(&site, 2)["height"].as_u64().unwrap();
        let wanted = height() + 8;
        until("the chain has grown", || height() >= wanted);
    };
    grow();
    let lower_anchor = if is_new_enough { anchor(&site) } else { old_anchor };
    grow();
    site.kill([3]);
    shell(&site, &format!("mv {DATA}/log new-log; mv old-log {DATA}/log"));

    let withheld = Arc::new(withheld);
    let peer = |server, anchor: Option<_>| {
        let (withheld, url) = (withheld.clone(), url(&site, server));
        relay(move |exchange| match &anchor {
            Some(_) if exchange.target == "/v1/anchor" => anchor.clone(),
            _ if withheld(&exchange) => None,
            _ => exchange.pass_to(&url),
        })
    };
    site.redirect_state_sync(0, [url(&site, 0), peer(1, None), peer(2, Some(lower_anchor)), url(&site, 3)]);
    site.serve_aloud(0);
    site
}

/// The wrong log stands for any trouble that passes.
fn assert_it_goes_on_from_its_own_data(site: &Site) {
    shell(site, &format!("rm -r {DATA}/log; mv new-log {DATA}/log"));
    let said = || site.read("said-0");
    // This can take longer than `until` waits.
    let began = Instant::now();
    while !said().contains(RETRY) {
        assert!(began.elapsed() < Duration::from_secs(150), "it never tries its own data");
        thread::sleep(Duration::from_millis(100));
    }
    until("server 0 is ready", || status(site, 0)["ready"] == true);
    site.sql(&payment(2, 1, 7, 500)).expect("committed");
    assert_eq!(from_server_0(site, "SELECT id FROM entries"), json!([[1], [2]]));
    assert!(!said().contains("installed the snapshot"));
    until("the snapshot is dropped", || !site.path(DATA).join("snapshot").exists());
}

#[test]
fn a_liar_that_alone_offers_a_state_and_withholds_its_rows_does_not_keep_a_server_from_its_own_data() {
    let site = with_a_withheld_state(false, |exchange| request_for_a_chunk(exchange).is_some());
    until("server 0 has a plan", || site.read("said-0").contains("fetching a snapshot"));
    assert_it_goes_on_from_its_own_data(&site);
}

#[test]
fn nor_does_one_that_withholds_the_catalogue_of_that_state_too() {
    let site = with_a_withheld_state(false, asks_for_rows);
    until("server 0 waits", || site.read("said-0").contains("needs a state from its peers"));
    assert_it_goes_on_from_its_own_data(&site);
}

/// The honest offer makes f + 1, but is not the one that is taken.
#[test]
fn nor_does_one_that_outbids_an_honest_offer_and_withholds_the_plan() {
    let is_of_plan =
        |exchange: &Exchange| Request::decode(&exchange.body).is_ok_and(|it| it.query.as_of != Moment::Now);
    let site = with_a_withheld_state(true, is_of_plan);
    until("server 0 waits", || site.read("said-0").contains("needs a state from its peers"));
    assert_it_goes_on_from_its_own_data(&site);
}

/// The trouble stays, and the only peer is honest but slow.
#[test]
fn a_state_sync_goes_on_where_it_was_after_the_server_has_tried_its_own_data() {
    let (is_open, pieces) = (Arc::new(AtomicBool::new(false)), Arc::new(Mutex::new(Vec::new())));
    let system_tables = Catalogue::new(system::tables());
    let (opened, passed) = (is_open.clone(), pieces.clone());
    let site = with_a_withheld_state(false, move |exchange| {
        let Some(request) = request_for_a_chunk(exchange) else { return false };
        let table = request.range.trie_id(&system_tables).map(|trie| trie.table);
        let is_withheld = table == Some(headers::TABLE) && !opened.load(Relaxed);
        passed.lock().unwrap().extend((!is_withheld).then_some(table));
        is_withheld
    });
    until("server 0 has a plan", || site.read("said-0").contains("fetching a snapshot"));
    until("server 0 has waited", || site.read("said-0").matches(" of about ").count() >= 10);
    until("server 0 tries its own data", || site.read("said-0").contains(RETRY));
    assert!(!std::mem::take(&mut *pieces.lock().unwrap()).is_empty());
    is_open.store(true, Relaxed);
    until("server 0 has a state again", || site.read("said-0").contains("installed the snapshot"));
    assert!(pieces.lock().unwrap().iter().all(|&table| table == Some(headers::TABLE)), "it has fetched rows twice");
}
