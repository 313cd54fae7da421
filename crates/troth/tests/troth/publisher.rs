//! A real publisher, and the clients that it spares a cross-check.

use crate::{
    following::{enact_when_ready, key_of},
    harness::{Site, kill, until},
    mirrors::said,
};
use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant, UNIX_EPOCH},
};
use tokio::runtime::Runtime;
use troth_client::{LightClient, Limits, Servers, Sighting};
use troth_model::{Height, Network, Timestamp};

const OWN_FILE: &str = "net/publisher-0/network.json";

/// Returns the epoch of a new client's first answer, and how many servers it has called for that.
fn visit(network: &Network) -> (u64, usize) {
    let called = Arc::new(AtomicUsize::new(0));
    let noted = called.clone();
    let servers = Servers::new(network).unwrap().watched(move |sighting| {
        if let Sighting::Called { server, .. } = sighting {
            noted.fetch_or(1 << server, Relaxed);
        }
    });
    let client = LightClient::new(&servers, Limits { hedging: false, learns_addresses: false, ..Limits::default() });
    client.prefer(0);
    let answer = Runtime::new().unwrap().block_on(client.header(Height(0))).unwrap();
    (answer.warrant.header.header().epoch, called.load(Relaxed).count_ones() as usize)
}

fn published(site: &Site, file: &str) -> Network {
    serde_json::from_str(&site.read(file)).unwrap()
}

fn now() -> Timestamp {
    Timestamp(0).after(UNIX_EPOCH.elapsed().unwrap())
}

/// The publisher must follow the change although the leaver's address no longer answers.
#[test]
fn a_new_client_of_a_local_cluster_calls_one_server_also_beside_a_dead_one_and_after_its_removal() {
    let mut site = Site::new();
    site.up(&["--servers", "5", "--notice", "20"]);
    let first = site.network();
    until("a visit takes one call", || visit(&first) == (0, 1));
    site.kill([4]);
    let killed = now();
    until("the file is dated again", || site.network().checked.is_some_and(|checked| checked.at > killed));
    assert_eq!(visit(&first), (0, 1));

    let began = Instant::now();
    enact_when_ready(&site, &format!("DROP SERVER '{}'", key_of(&site, 4)));
    let dated = published(&site, OWN_FILE).checked.unwrap();
    until("the epoch ends", || visit(&first).0 == 1);
    assert!(began.elapsed() > Duration::from_secs(20) && now() > dated.until);
    until("a visit takes one call again", || visit(&first) == (1, 1));
    until("the file has the new committee", || published(&site, OWN_FILE).servers.len() == 4);
    assert_eq!(site.network().servers, first.servers);
}

/// A quorum of retired keys could be what answers, while their owner blocks the one honest address.
#[test]
fn a_publisher_whose_last_check_has_run_out_needs_every_address_or_its_operators_word() {
    let mut site = Site::new();
    let first_port = site.ports.first();
    let servers = Vec::from_iter((0..4).map(|n| format!("127.0.0.1:{}", first_port + n))).join(",");
    let [dead, live] = [48, 49].map(|n| format!("127.0.0.1:{}", first_port + n));
    let publishers = format!("{live},{dead}");
    assert_eq!(site.run(&["cluster", "init", "net", "--server", &servers, "--publisher", &publishers]).code, 0);
    (0..4).for_each(|server| site.serve(server));
    (0..4).for_each(|server| crate::restores::until_ready(&site, server));
    site.kill([3]);
    let publish = |site: &mut Site, run: usize, more: &[&str]| {
        let args = ["cluster", "publish", OWN_FILE, "--key", "net/publisher-0/key", "--listen", &live];
        let log = std::fs::File::create(site.path(format!("said-{run}"))).unwrap();
        Stopping(site.troth(&[&args, more].concat()).stderr(log).spawn().unwrap())
    };

    let unvouched = publish(&mut site, 10, &[]);
    until("it says what it waits for", || said(&site, 10).contains("every address must answer"));
    assert_eq!((published(&site, OWN_FILE).checked, visit(&site.network())), (None, (0, 4)));
    drop(unvouched);

    let vouched = publish(&mut site, 11, &["--vouch"]);
    until("it dates the file", || published(&site, OWN_FILE).checked.is_some());
    let dated = published(&site, OWN_FILE).checked.unwrap();
    assert!((280..300).contains(&dated.until.since(dated.at).as_secs()), "{dated:?}");
    until("a visit takes one call", || visit(&site.network()) == (0, 1));
    drop(vouched);
    assert_eq!(visit(&site.network()), (0, 4));

    let resumed = publish(&mut site, 12, &[]);
    until("it goes on from the file's date", || visit(&site.network()) == (0, 1));
    drop(resumed);

    site.kill([2]);
    let before = site.read(OWN_FILE);
    let _without_quorum = publish(&mut site, 13, &["--vouch"]);
    until("it fails", || said(&site, 13).contains("was not updated"));
    assert_eq!(site.read(OWN_FILE), before);
}

#[test]
fn a_publisher_that_is_cut_off_stops_signing_before_the_notice_could_run_out() {
    let mut site = Site::new();
    site.up(&["--servers", "4", "--notice", "20"]);
    let url = format!("{}/v1/attest", site.network().publishers[0].url);
    let runtime = Runtime::new().unwrap();
    let signs = || {
        let request = axum::http::Request::post(&url).body(vec![0; 32].into());
        runtime.block_on(troth_client::HttpClient::new(&[]).unwrap().fetch(request)).unwrap().status().is_success()
    };
    until("it signs", signs);
    site.kill(0..4);
    std::thread::sleep(Duration::from_secs(19));
    assert!(!signs());
}

#[test]
fn a_publisher_that_lies_slowly_holds_up_only_the_first_replies() {
    let mut site = Site::new();
    let first_port = site.ports.first();
    let [server, publisher] = [0, 49].map(|n| format!("127.0.0.1:{}", first_port + n));
    assert_eq!(site.run(&["cluster", "init", "net", "--server", &server, "--publisher", &publisher]).code, 0);
    site.serve(0);
    crate::restores::until_ready(&site, 0);
    let calls = Arc::new(AtomicUsize::new(0));
    let counted = calls.clone();
    let lie = async move || {
        counted.fetch_add(1, Relaxed);
        tokio::time::sleep(Duration::from_millis(200)).await;
        vec![0_u8; 64]
    };
    Runtime::new().unwrap().block_on(async {
        let listener = tokio::net::TcpListener::bind(&publisher).await.unwrap();
        tokio::spawn(axum::serve(listener, axum::Router::new().fallback(lie)).into_future());
        let client = troth_client::HttpClient::new(&[]).unwrap();
        let began = Instant::now();
        for _ in 0..20 {
            let url = format!("http://{server}/v1/epochs?attest={}&after=0", "00".repeat(32));
            let reply = client.fetch(axum::http::Request::get(url).body(Vec::new().into())).await.unwrap();
            assert!(reply.status().is_success() && !reply.headers().contains_key("troth-attestation"));
        }
        // After the first lie the server only probes, once a second, and no reply waits for that.
        assert!((1..=1 + began.elapsed().as_secs() as usize).contains(&calls.load(Relaxed)), "{calls:?}");
    });
}

#[test]
fn a_publisher_that_is_late_still_attests_and_the_hint_says_how_late() {
    let mut site = Site::new();
    let [server, publisher] = [0, 49].map(|n| format!("127.0.0.1:{}", site.ports.first() + n));
    let init = ["cluster", "init", "net", "--server", &server, "--publisher", &publisher, "--notice", "60"];
    assert_eq!(site.run(&init).code, 0);
    site.serve(0);
    crate::restores::until_ready(&site, 0);
    let file = "net/publisher-0/network.json";
    let key = troth_model::SecretKey::from_hex(&site.read("net/publisher-0/key")).unwrap();
    let id = published(&site, file).id;
    let sign = async move |root: axum::body::Bytes| {
        tokio::time::sleep(Duration::from_millis(600)).await;
        key.sign(&troth_model::Attestation::message(id, troth_model::Hash(root[..].try_into().unwrap()))).0.to_vec()
    };
    let runtime = Runtime::new().unwrap();
    let listener = runtime.block_on(tokio::net::TcpListener::bind(&publisher)).unwrap();
    runtime.spawn(axum::serve(listener, axum::Router::new().fallback(sign)).into_future());
    let _dating = Stopping(site.troth(&["cluster", "publish", file]).spawn().unwrap());
    let slow_ms = || published(&site, file).checked?.slow_ms;
    until("the hint tells of the delay", || slow_ms().is_some_and(|ms| (600..1000).contains(&ms)));

    let client = troth_client::HttpClient::new(&[]).unwrap();
    let url = format!("http://{server}/v1/epochs?attest={}&after=0", "00".repeat(32));
    let reply = runtime.block_on(client.fetch(axum::http::Request::get(url).body(Vec::new().into()))).unwrap();
    assert!(reply.headers().contains_key("troth-attestation"));
}

/// One validator with these settings, and its publisher. Returns the validator's address, and the publisher's process.
fn validator_and_publisher(site: &mut Site, settings: &[(&str, u64)]) -> (String, u32) {
    let [server, publisher] = [0, 49].map(|n| format!("127.0.0.1:{}", site.ports.first() + n));
    let init = ["cluster", "init", "net", "--server", &server, "--publisher", &publisher, "--notice", "300"];
    assert_eq!(site.run(&init).code, 0);
    settings.iter().for_each(|&(setting, value)| site.set(0, setting, value));
    site.serve(0);
    crate::restores::until_ready(site, 0);
    let publish = ["cluster", "publish", OWN_FILE, "--key", "net/publisher-0/key", "--listen", &publisher];
    let pid = site.spawn_aloud_with_id(9, site.troth(&publish));
    until("the file is dated", || published(site, OWN_FILE).checked.is_some());
    (server, pid)
}

#[test]
fn a_pause_of_the_publisher_leaves_it_few_connections_and_it_attests_again() {
    let mut site = Site::new();
    let (server, pid) = validator_and_publisher(&mut site, &[]);
    let (runtime, client) = (Runtime::new().unwrap(), troth_client::HttpClient::new(&[]).unwrap());
    let url = format!("http://{server}/v1/epochs?attest={}&after=0", "00".repeat(32));
    let is_attested = async |after: Duration| {
        tokio::time::sleep(after).await;
        let reply = client.fetch(axum::http::Request::get(&url).body(Vec::new().into())).await;
        reply.is_ok_and(|reply| reply.headers().contains_key("troth-attestation"))
    };
    let open_files = || std::fs::read_dir(format!("/proc/{pid}/fd")).unwrap().count();
    until("it attests", || runtime.block_on(is_attested(Duration::ZERO)));
    let before = open_files();

    crate::harness::signal(pid, rustix::process::Signal::STOP);
    let visits = futures_util::future::join_all((0..150).map(|n| is_attested(n * Duration::from_millis(6))));
    let resume = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        crate::harness::signal(pid, rustix::process::Signal::CONT);
    };
    runtime.block_on(futures_util::future::join(visits, resume));
    until("it attests again", || runtime.block_on(is_attested(Duration::ZERO)));
    assert!(open_files() <= before + 24, "it had {before} open files, and has {}", open_files());
}

#[test]
fn the_file_of_a_network_whose_time_runs_ahead_holds_only_for_the_notice() {
    let mut site = Site::new();
    validator_and_publisher(&mut site, &[("clock_ahead_s", 365 * 86_400)]);
    let checked = published(&site, OWN_FILE).checked.unwrap();
    assert!(checked.at <= now() && checked.until <= now().after(Duration::from_secs(300)), "{checked:?}");
}

struct Stopping(std::process::Child);

impl Drop for Stopping {
    fn drop(&mut self) {
        kill(self.0.id());
        drop(self.0.wait());
    }
}
