//! A difference of version is never called a lie, never fails a request that others can answer, and never harms a file.

use crate::{
    harness::{Output, Site, parrot, payment, until},
    mirrors::{assert_serves, said, status, url},
    relay::{Exchange, Response, relay},
};
use serde_json::{Value, json};
use std::{
    fs,
    io::{Read, Write},
    net::TcpListener,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
};
use troth_client::{Call, Fault, Servers};
use troth_model::{Domain, Network, PEER_VERSION, ServerAddress, WIRE_VERSION, digest};

const NEWER: u8 = WIRE_VERSION + 1;
const FUNDS: &str = "SELECT id FROM funds ORDER BY id";
const UPDATE: &str = "this program may need an update";

/// The URL of a server that replies in a later version.
pub fn newer_server() -> String {
    parrot(vec![NEWER; 300])
}

/// The URL of a server that refuses every request, since it speaks `version`.
fn refusing_server(version: u8) -> String {
    let body = json!({ "status": 400, "code": "other_version", "detail": "no", "wire_version": version }).to_string();
    relay(move |_| Some(Response { head: "HTTP/1.1 400 Bad Request".into(), body: body.clone().into() }))
}

/// The URL of a server that has nothing but this status.
fn server_with_status(status: Value) -> String {
    let response = Response { head: "HTTP/1.1 200 OK".into(), body: status.to_string().into() };
    relay(move |request| (request.target == "/v1/status").then(|| response.clone()))
}

fn newer_status() -> Value {
    json!({ "ready": true, "version": "9.0.0\u{1b}", "wire_version": NEWER, "peer_version": PEER_VERSION + 1 })
}

fn with_servers(site: &Site, urls: impl IntoIterator<Item = String>) -> Network {
    Network { servers: urls.into_iter().map(|url| ServerAddress { url }).collect(), ..site.network() }
}

fn sql_at(site: &Site, home: &str, servers: &[String], sql: &str) -> Output {
    let servers = servers.iter().flat_map(|url| ["--server", url]);
    site.sql_with(&Vec::from_iter(["--home", home].into_iter().chain(servers)), sql)
}

#[track_caller]
fn assert_says_without_blame(output: &Output, words: &str) {
    let said = format!("{}{}", output.stdout, output.stderr);
    assert!(said.contains(words), "{said}");
    assert!(!["lied", "Caught", "malformed", "damaged"].iter().any(|blame| said.contains(blame)), "{said}");
}

#[test]
fn servers_of_another_version_are_not_called_liars() {
    let site = Site::openhand(1);
    let cases = [
        (newer_server(), UPDATE),
        (refusing_server(NEWER), UPDATE),
        (refusing_server(WIRE_VERSION - 1), "the server may need an update"),
    ];
    for (server, advice) in cases {
        for sql in [FUNDS, &payment(1, 1, 7, 500)] {
            let output = sql_at(&site, "home", std::slice::from_ref(&server), sql);
            assert_ne!(output.code, 0);
            assert_says_without_blame(&output, advice);
        }
    }
}

#[test]
fn three_servers_that_claim_another_version_fail_no_request() {
    let site = Site::openhand(4);
    let servers = [newer_server(), refusing_server(NEWER), refusing_server(0), url(&site, 0)];
    // Each new home draws the order in which it asks.
    for id in 0..8 {
        let read = sql_at(&site, &format!("reader-{id}"), &servers, FUNDS);
        assert_eq!(read.expect("verified")["rows"], json!([[7], [8]]));
        assert_says_without_blame(&read, "verified");
        let write = sql_at(&site, &format!("writer-{id}"), &servers, &payment(id, 1, 7, 500));
        write.expect("committed");
        assert_says_without_blame(&write, "committed");
    }
}

#[test]
fn a_server_tells_a_client_of_another_version_so() {
    let site = Site::openhand(1);
    for version in (1..=NEWER).filter(|&version| version != WIRE_VERSION) {
        let advice = if version == NEWER { "this server may need an update" } else { "the client may need an update" };
        let post = |target: &str| Exchange { method: "POST".into(), target: target.into(), body: vec![version, 7] };
        let get = Exchange::get(&format!("/v1/query?request={version:02x}07"));
        for request in [post("/v1/query"), post("/v1/submit"), get] {
            let problem: Value = serde_json::from_slice(&request.pass_to(&url(&site, 0)).unwrap().body).unwrap();
            assert_eq!(problem["code"], "other_version");
            assert_eq!(problem["wire_version"], WIRE_VERSION);
            assert!(problem["detail"].as_str().unwrap().contains(advice), "{problem}");
        }
    }
}

#[tokio::test]
async fn blocks_anchors_and_time_readings_carry_their_version() {
    let site = Site::openhand(1);
    let time = Exchange { method: "POST".into(), target: "/v1/time".into(), body: vec![0; 32] };
    for request in [Exchange::get("/v1/blocks?from=1"), Exchange::get("/v1/anchor"), time] {
        let field = format!("troth-wire-version: {WIRE_VERSION}\r\n");
        until(&request.target, || request.pass_to(&url(&site, 0)).unwrap().head.contains(&field));
    }

    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let newer = Servers::new(&with_servers(&site, [format!("http://{}", listener.local_addr().unwrap())])).unwrap();
    thread::spawn(move || {
        let mut socket = listener.accept()?.0;
        socket.read_exact(&mut [0])?;
        write!(socket, "HTTP/1.1 200 OK\r\ntroth-wire-version: {NEWER}\r\ncontent-length: 0\r\n\r\n")?;
        socket.read_to_end(&mut Vec::new())
    });
    let fault = newer.send(Call::new(0, "/v1/anchor".into(), Vec::new())).await.unwrap_err();
    assert!(!fault.is_lie() && fault.to_string().contains(UPDATE), "{fault}");
}

#[test]
fn status_shows_each_servers_version() {
    let site = Site::openhand(1);
    let own = env!("CARGO_PKG_VERSION");
    assert_eq!(site.run(&["--version"]).stdout.trim(), format!("troth {own}"));
    let older = server_with_status(json!({ "ready": true, "version": "0.1.0", "wire_version": 1, "peer_version": 1 }));
    let unreadable = server_with_status(json!({ "ready": "very", "wire_version": NEWER }));
    let mixed = with_servers(&site, [url(&site, 0), older, server_with_status(newer_status()), unreadable]);
    site.write("mixed.json", serde_json::to_string(&mixed).unwrap());

    let printed = site.run(&["status", "--network", "mixed.json", "--format", "json"]).lines().remove(0);
    let column =
        |name: &str| Value::from_iter(printed["servers"].as_array().unwrap().iter().map(|server| server[name].clone()));
    assert_eq!(column("version"), json!([own, "0.1.0", "9.0.0", null]));
    assert_eq!(column("wire_version"), json!([WIRE_VERSION, 1, NEWER, null]));
    assert_eq!(column("up"), json!([true, true, true, true]));

    let table = site.run(&["status", "--network", "mixed.json", "--format", "csv"]).stdout;
    let rows = Vec::from_iter(table.lines().skip(1));
    assert!(rows[0].ends_with(own) && rows[2].contains(UPDATE) && rows[3].contains(UPDATE), "{table}");
}

#[tokio::test]
async fn a_hostile_status_is_made_inert_or_refused() {
    let site = Site::openhand(1);
    let version = format!("\r-+9\n\u{1b}[\u{202e}\",={}", "9".repeat(1000));
    let statuses = [
        json!({ "ready": true, "version": version, "wire_version": 2, "peer_version": 2 }),
        json!({ "ready": true, "padding": vec![0; 100_000] }),
    ];
    let servers = Servers::new(&with_servers(&site, statuses.map(server_with_status))).unwrap();
    assert_eq!(servers.status(0).await.unwrap().versions.version, "9".repeat(40));
    assert_eq!(servers.status(1).await.unwrap_err(), Fault::Endless);
}

#[test]
fn a_server_that_has_changed_to_this_version_is_used_at_once() {
    let site = Site::openhand(4);
    let has_changed = Arc::new(AtomicBool::new(false));
    let changing = {
        let has_changed = has_changed.clone();
        let before = refusing_server(NEWER);
        let after = url(&site, 0);
        relay(move |request| request.pass_to(if has_changed.load(Relaxed) { &after } else { &before }))
    };
    let servers = [newer_server(), refusing_server(u8::MAX), refusing_server(0), changing];
    sql_at(&site, "home", &servers, FUNDS).expect("refused");
    has_changed.store(true, Relaxed);
    sql_at(&site, "home", &servers, FUNDS).expect("verified");
    sql_at(&site, "home", &servers, &payment(1, 1, 7, 500)).expect("committed");
}

#[test]
fn a_mirror_passes_over_upstreams_of_another_version() {
    let mut site = Site::openhand(4);
    let newer_feed = || {
        let voter = url(&site, 1);
        relay(move |request| match request.target.starts_with("/v1/blocks") {
            true => Some(Response { head: "HTTP/1.1 200 OK".into(), body: vec![2, NEWER, 0] }),
            false => request.pass_to(&voter),
        })
    };
    let upstreams = [newer_feed(), newer_feed(), newer_feed(), url(&site, 0)];
    site.mirror(40, &upstreams);
    assert_serves(&site, 40, 1);
    until("it reports the version", || said(&site, 40).contains(UPDATE));
    assert!(!said(&site, 40).contains("lied"), "{}", said(&site, 40));

    site.mirror(41, &[refusing_server(NEWER), newer_server()]);
    until("it says why it cannot fetch a state", || said(&site, 41).contains(UPDATE));
    assert!(!said(&site, 41).contains("lied"), "{}", said(&site, 41));
}

#[test]
fn a_validator_that_is_stuck_names_its_peers_of_another_version() {
    let mut site = Site::openhand(4);
    site.kill(0..4);
    // Server 0 cannot reach a quorum, and server 1 cannot fetch a state.
    fs::remove_dir_all(site.path("net/server-1/data")).unwrap();
    for server in [0, 1] {
        site.redirect_state_sync(server, vec![server_with_status(newer_status()); 4]);
        site.serve_aloud(server);
    }
    for server in [0, 1] {
        until("it names the version", || said(&site, server).contains("it runs Troth 9.0.0 "));
        assert!(!said(&site, server).contains("lied"), "{}", said(&site, server));
    }
    assert_eq!(status(&site, 0)["peer_version"], PEER_VERSION);
}

#[test]
fn a_newer_home_is_refused_and_left_as_it_is() {
    let site = Site::openhand(1);
    site.sql(FUNDS).expect("verified");
    let file = format!("home/{}.seen", site.network().id);
    let newer = [troth_client::TrustedState::VERSION + 1, 9, 9];
    site.write(&file, newer);
    for sql in [FUNDS, &payment(1, 1, 7, 500)] {
        let output = site.sql(sql);
        assert_ne!(output.code, 0);
        assert_says_without_blame(&output, "a newer version of Troth");
        assert_eq!(fs::read(site.path(&file)).unwrap(), newer);
    }
}

#[test]
fn a_network_that_a_newer_version_founded_is_not_called_damaged() {
    let site = Site::openhand(1);
    let mut network = site.network();
    network.catalogue.extend([0xff; 9]);
    network.founding.catalogue = digest(Domain::Catalogue, &network.catalogue);
    network.id = network.founding.id();
    site.write("newer.json", serde_json::to_string(&network).unwrap());
    assert_says_without_blame(&site.sql_with(&["--network", "newer.json"], FUNDS), UPDATE);
}

#[test]
fn a_saved_answer_records_its_planner_and_a_newer_one_asks_for_an_update() {
    let site = Site::openhand(1);
    site.sql_with(&["--save", "answer"], FUNDS).expect("verified");
    let saved = site.read("answer");
    let planner = format!(",\"planner\":{}", troth_sql::PLANNER_VERSION);
    assert!(saved.contains(&planner), "{saved:.200}");
    let verify = |text: &str| {
        site.write("edited", text);
        let output = site.run(&["verify", "edited", "--network", "net/network.json", "--format", "json"]);
        assert_eq!(site.read("edited"), text);
        output
    };
    verify(&saved).expect("verified");
    // A release that recorded no planner could not have read a network under these rules.
    verify(&saved.replace(&planner, "")).expect("refused");
    for newer in [
        saved.replace(&planner, ",\"planner\":1000"),
        saved.replace(&planner, ",\"hints\":[],\"planner\":1000"),
        saved.replace(&format!("\"reply\":\"{WIRE_VERSION:02x}"), &format!("\"reply\":\"{NEWER:02x}")),
        json!({ "version": 1000, "fork": { "epochs": [] } }).to_string(),
    ] {
        let output = verify(&newer);
        output.expect("refused");
        assert_says_without_blame(&output, "a newer version of Troth");
    }
}
