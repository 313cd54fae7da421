//! Replies may pass through an HTTP cache, and one that keeps them too long, or mixes them up, fools nobody.

use crate::{
    epochs::same_rules,
    following::pay,
    governance::pass,
    harness::{Output, Site, payment, until},
    histories::{assert_says_restarted, restart, with_a_backup},
    mirrors::wait_for_blocks,
    relay::{Exchange, Response, relay},
};
use rustix::process::{Signal, geteuid};
use serde_json::json;
use std::{
    collections::HashMap,
    env, fs,
    net::TcpStream,
    process::{Child, Command as Program},
    sync::{Arc, Mutex},
    thread,
    time::Duration,
};
use troth_client::{LightClient, Limits, Selected, Servers};
use troth_model::{Cache, Datum, Freshness, Header, Height, Network, Nonce, Request};
use troth_server::Ports;
use troth_sql::Command;

const COUNT: &str = "SELECT count(*) FROM entries";
/// The number of the first cache of a network of four.
const CACHE: usize = 4;

/// The methods and targets of the requests that a relay has had.
type Seen = Arc<Mutex<Vec<String>>>;

/// It keeps whatever it may, but for ever, and under the name that `key` gives it.
fn cache(site: &Site, key: fn(&str) -> String) -> (String, Seen) {
    let origin = site.network().servers[0].url.clone();
    let kept = Mutex::new(HashMap::<String, Response>::new());
    watched(move |request| {
        if let Some(hit) = kept.lock().unwrap().get(&key(&request.target)).filter(|_| request.method == "GET") {
            return Some(hit.clone());
        }
        let response = request.pass_to(&origin)?;
        if response.head.contains("cache-control: public") {
            kept.lock().unwrap().insert(key(&request.target), response.clone());
        }
        Some(response)
    })
}

fn watched(respond: impl Fn(Exchange) -> Option<Response> + Send + Sync + 'static) -> (String, Seen) {
    let seen = Seen::default();
    let log = seen.clone();
    let url = relay(move |request| {
        log.lock().unwrap().push(format!("{} {}", request.method, request.target));
        respond(request)
    });
    (url, seen)
}

/// Counts the requests that begin so, and forgets all.
fn take_count(seen: &Seen, start: &str) -> usize {
    seen.lock().unwrap().drain(..).filter(|request| request.starts_with(start)).count()
}

fn listing(site: &Site, url: &str) -> Network {
    Network { caches: vec![Cache { url: url.into(), public_columns: vec!["fund".into()] }], ..site.network() }
}

/// A new device, which waits for a cache for as long as it may.
fn light_client(network: &Network, max_age: Duration) -> LightClient {
    let limits = Limits { max_age, patience: Duration::from_secs(10), ..Limits::default() };
    LightClient::new(&Servers::new(network).unwrap(), limits)
}

async fn select(light_client: &LightClient, sql: &str) -> Selected {
    let Ok(Command::Select(plan)) = troth_sql::parse(sql, &[], &light_client.catalogue()) else { panic!("{sql}") };
    light_client.select(plan).await.unwrap()
}

/// `examples/nginx.conf`, in front of another address.
pub struct Nginx {
    process: Child,
    pub url: String,
    _ports: Ports,
}

impl Nginx {
    fn start(site: &Site, origin: &str) -> Self {
        Self::start_with(site, origin, |configuration| configuration)
    }

    pub fn start_with(site: &Site, origin: &str, change: impl FnOnce(String) -> String) -> Self {
        let ports = Ports::reserve().unwrap();
        let address = format!("127.0.0.1:{}", ports.first());
        let configuration = include_str!("../../../../examples/nginx.conf")
            .replace("127.0.0.1:7400", origin.trim_start_matches("http://"))
            .replace("127.0.0.1:7600", &address)
            .replace("worker_processes auto", "worker_processes 2");
        fs::create_dir_all(site.path("cache")).unwrap();
        site.write("cache/nginx.conf", change(configuration));
        let mut nginx = Program::new("nginx");
        nginx.env("PATH", env::var("PATH").unwrap() + ":/usr/sbin");
        nginx.arg("-p").arg(site.path("cache")).arg("-c").arg(site.path("cache/nginx.conf"));
        if geteuid().is_root() {
            nginx.args(["-g", "user root;"]);
        }
        let nginx = Self {
            process: nginx.spawn().expect("this test needs nginx"),
            url: format!("http://{address}"),
            _ports: ports,
        };
        until("nginx listens", || TcpStream::connect(&address).is_ok());
        nginx
    }
}

impl Drop for Nginx {
    fn drop(&mut self) {
        crate::harness::signal(self.process.id(), Signal::TERM);
        self.process.wait().unwrap();
    }
}

#[tokio::test]
async fn a_cached_reply_serves_other_phones_until_it_is_below_their_floor_or_too_old() {
    let site = Site::openhand(4);
    // It overlooks the epoch, the floor and `catching_up`, which follow the first byte of the request.
    let any_floor = |target: &str| target.chars().skip("/v1/query?request=".len() + 2 * 11).collect();
    let network = listing(&site, &cache(&site, any_floor).0);
    let long = Duration::from_secs(600);
    let first = select(&light_client(&network, long), COUNT).await;
    site.sql(&payment(1, 1, 7, 500)).expect("committed");

    let other = light_client(&network, long);
    let second = select(&other, COUNT).await.warrant;
    assert_eq!((second.as_of, second.server, second.age_proven), (first.warrant.as_of, CACHE, true));

    select(&other, "SELECT * FROM entries WHERE party = 1").await;
    assert_eq!(select(&other, COUNT).await.rows, [[Datum::Integer(1)]]);

    let max_age = Duration::from_secs(4);
    tokio::time::sleep(max_age).await;
    let last = select(&light_client(&network, max_age), COUNT).await;
    assert!(last.rows == [[Datum::Integer(1)]] && last.warrant.failures[0].server == CACHE);
}

#[tokio::test]
async fn a_cache_that_mixes_replies_up_is_caught_as_a_liar() {
    let site = Site::openhand(4);
    let light_client = light_client(&listing(&site, &cache(&site, |_| "anything".into()).0), Duration::from_secs(600));
    select(&light_client, COUNT).await;
    let funds = select(&light_client, "SELECT id FROM funds ORDER BY id").await;
    assert_eq!(funds.rows, [[Datum::Integer(7)], [Datum::Integer(8)]]);
    assert!(matches!(&funds.warrant.failures[..], [failure] if failure.server == CACHE && failure.fault.is_lie()));
}

#[test]
fn a_cache_sees_only_public_queries_outside_transactions_unless_it_is_asked_for() {
    let site = Site::openhand(4);
    let origin = site.network().servers[0].url.clone();
    let (url, seen) = watched(move |request| request.pass_to(&origin));
    site.write("net/network.json", serde_json::to_string(&listing(&site, &url)).unwrap());
    let is_seen = |options: &[&str], sql: &str| {
        let statuses = site.sql_with(options, sql).statuses();
        assert!(statuses.iter().all(|status| ["verified", "ok", "committed"].contains(&&**status)), "{statuses:?}");
        take_count(&seen, "") > 0
    };
    let (public, own) = ("SELECT * FROM entries WHERE fund = 7", "SELECT * FROM entries WHERE fund = 7 AND party = 5");
    assert!(is_seen(&[], public) && is_seen(&["--cached"], own));
    assert!(!is_seen(&[], own) && !is_seen(&["--uncached"], public));
    assert!(!is_seen(&[], &format!("SELECT * FROM entries WHERE party IN (SELECT 5) AND fund = 7; {own}")));
    assert!(!is_seen(&[], "SELECT count(*), count(*) FILTER (WHERE party = 5) FROM entries WHERE fund = 7"));
    assert!(!is_seen(&["--cached", "--strict"], public));
    assert!(!is_seen(&["--cached"], &format!("BEGIN; {public}; {}; {COUNT}; COMMIT", payment(1, 1, 7, 500))));
    assert!(!is_seen(&["--server", &site.network().servers[1].url], public));
}

/// The second query of each compares only `fund`, but with the funds to which one donor has given.
#[test]
fn a_cache_sees_no_query_that_follows_from_a_private_one() {
    let site = Site::openhand(1);
    site.sql(&payment(1, 1, 7, 500)).expect("committed");
    let origin = site.network().servers[0].url.clone();
    let (url, seen) = watched(move |request| request.pass_to(&origin));
    site.write("net/network.json", serde_json::to_string(&listing(&site, &url)).unwrap());
    for sql in [
        "SELECT id FROM entries WHERE fund = (SELECT max(fund) FROM entries WHERE id = 1)",
        "SELECT id FROM entries WHERE fund IN (SELECT fund + 0 FROM entries WHERE id = 1)",
    ] {
        assert_eq!(site.rows(sql), json!([[1]]));
        assert_eq!(take_count(&seen, ""), 0, "{sql}");
    }
    assert_eq!(site.rows("SELECT id FROM entries WHERE fund = (SELECT max(fund) FROM entries)"), json!([[1]]));
    assert!(take_count(&seen, "GET") >= 2);
}

#[test]
fn a_cache_brings_a_client_through_epochs_and_stops_it_at_a_restart() {
    let (mut site, from) = with_a_backup(4);
    let long = ["--network", "cached.json", "--max-age", "600"];
    let list = |site: &Site, url: &str| site.write("cached.json", serde_json::to_string(&listing(site, url)).unwrap());
    let origin = site.network().servers[0].url.clone();
    let (honest, seen) = watched(move |request| request.pass_to(&origin));
    // It goes on giving its first reply, which is of the first epoch and history.
    let (keeper, _) = cache(&site, |_| "anything".into());
    let count = |site: &Site, url: &str, home: &str| {
        list(site, url);
        site.sql_with(&[&long[..], &["--home", home]].concat(), COUNT)
    };
    assert_eq!(count(&site, &keeper, "early").expect("verified")["rows"], json!([[1]]));

    pass(&site, &same_rules());
    wait_for_blocks(&site, 4);
    pay(&site, 2);
    for (url, home) in [(&honest, "early"), (&honest, "new"), (&keeper, "early"), (&keeper, "newer")] {
        assert_eq!(count(&site, url, home).expect("verified")["rows"], json!([[2]]), "{home}");
    }
    assert!(take_count(&seen, "GET") >= 2);

    site.write("later.json", site.run(&["cluster", "export", "--network", "net/network.json"]).stdout);
    let name = restart(&mut site, 4, from);
    for (url, home) in [(&honest, "early"), (&keeper, "new")] {
        let output = count(&site, url, home);
        assert_says_restarted(&(output.stdout + &output.stderr), from, &name);
    }
    pay_as_new(&site, 3);
    pay_as_new(&site, 4);
    for (url, home) in [(&honest, "after"), (&keeper, "after"), (&keeper, "last")] {
        assert_eq!(count(&site, url, home).expect("verified")["rows"], json!([[3]]), "{home}");
    }
}

fn pay_as_new(site: &Site, id: u64) {
    site.sql_with(&["--home", "writer"], &payment(id, 1, 7, 5)).expect("committed");
}

#[test]
fn nginx_sends_one_request_to_the_origin_when_a_hot_reply_expires() {
    let site = Site::openhand(1);
    let network = site.network();
    let origin = network.servers[0].url.clone();
    let (slow_origin, seen) = watched(move |request| {
        thread::sleep(Duration::from_millis(50));
        request.pass_to(&origin)
    });
    let nginx = Nginx::start(&site, &slow_origin);
    let request = Request::new(Height(0), network.founding.catalogue, Header::query(Height(0)));
    let get = Exchange::get(&format!("/v1/query?request={}", hex::encode(request.encode())));
    let ask = || assert!(get.pass_to(&nginx.url).unwrap().head.contains("200 OK"));
    ask();
    assert_eq!(take_count(&seen, "GET"), 1);
    for _ in 0..2 {
        thread::sleep(Duration::from_millis(2100));
        thread::scope(|scope| (0..40).for_each(|_| _ = scope.spawn(ask)));
        assert_eq!(take_count(&seen, "GET"), 1);
    }
}

#[tokio::test]
async fn new_and_returning_devices_share_a_reply_through_nginx_and_a_mirror_and_outlive_both() {
    let mut site = Site::new();
    site.up(&["--servers", "4", "--mirrors", "1"]);
    let mirror = site.network().servers[4].url.clone();
    let (origin, seen) = watched(move |request| request.pass_to(&mirror));
    let nginx = Nginx::start(&site, &origin);
    let network = listing(&site, &nginx.url);
    let max_age = Limits::default().max_age;
    let devices = Vec::from_iter((0..20).map(|_| light_client(&network, max_age)));
    for returning in &devices[10..] {
        returning.header(Height(0)).await.unwrap();
        returning.resume();
    }
    tokio::time::sleep(Duration::from_secs(1)).await;
    let began = std::time::Instant::now();
    for device in &devices {
        let warrant = select(device, COUNT).await.warrant;
        assert_eq!((warrant.server, warrant.age_proven), (network.servers.len(), true), "{:?}", warrant.failures);
    }
    assert!(take_count(&seen, "GET") <= 2 + began.elapsed().as_secs() as usize);

    drop(nginx);
    let warrant = select(&devices[0], COUNT).await.warrant;
    assert!(warrant.age_proven && warrant.server < network.servers.len());
}

/// AP1: the crowd that got no readings from the cache kept the validators too busy to give any.
#[test]
fn a_mirror_whose_upstream_has_room_for_one_call_at_a_time_still_gives_every_reading() {
    let mut site = Site::openhand(1);
    let (validator, room) = (site.network().servers[0].url.clone(), Mutex::new(()));
    let overloaded = relay(move |request| {
        if request.target != "/v1/time" {
            return request.pass_to(&validator);
        }
        let _only_connection = room.try_lock().ok()?;
        thread::sleep(Duration::from_millis(100));
        request.pass_to(&validator)
    });
    site.mirror(1, &[overloaded]);
    let mirror = &format!("http://127.0.0.1:{}", site.ports.first() + 1);
    let gives_reading = |leaf: u8| {
        let request = Exchange { method: "POST".into(), target: "/v1/time".into(), body: vec![leaf; 32] };
        request.pass_to(mirror).is_some_and(|response| response.head.contains("200 OK"))
    };
    until("the mirror gives a reading", || gives_reading(0));
    thread::scope(|scope| {
        for leaf in 1..=20 {
            scope.spawn(move || assert!(gives_reading(leaf), "reading {leaf} failed"));
            thread::sleep(Duration::from_millis(20));
        }
    });
}

#[test]
fn an_age_that_rests_on_the_devices_clock_is_not_called_proven() {
    const CAVEAT: &str = "by this device's clock";
    let site = Site::openhand(1);
    let proven = |output: Output| Vec::from_iter(output.lines().iter().map(|line| line["age_proven"].clone()));

    // A process holds no time reading at first, so its first query carries a nonce.
    let (twice, then_past) = (format!("{COUNT}; {COUNT};"), format!("{COUNT}; {COUNT} AS OF HEIGHT 0;"));
    assert_eq!(proven(site.sql_with(&[], &twice)), [true, true]);
    assert_eq!(proven(site.sql_with(&["--cached", "--save", "saved"], &twice)), [true, true]);
    assert_eq!(proven(site.sql_with(&[], &then_past)), [true, false]);
    let table = site.sql_with(&["--format", "table"], &then_past).stdout;
    let warrants = table.lines().filter(|line| line.contains(" old"));
    assert_eq!(Vec::from_iter(warrants.map(|line| line.contains(CAVEAT))), [false, true], "{table}");

    let verify =
        |options: &[&str]| site.run(&[&["verify", "saved", "--network", "net/network.json"], options].concat());
    assert_eq!(proven(verify(&["--format", "json"])), [false, false]);
    assert_eq!(proven(verify(&["--format", "json", "--max-age", "3600"])), [true, true]);
    let table = verify(&[]).stdout;
    assert!(table.contains(&format!("ago {CAVEAT}:")) && table.contains(&format!("old {CAVEAT}")), "{table}");
    let table = verify(&["--max-age", "3600"]).stdout;
    assert!(table.contains(" ago:") && !table.contains(CAVEAT), "{table}");
}

#[test]
fn only_a_reply_without_a_nonce_may_be_kept() {
    let site = Site::openhand(1);
    let network = site.network();
    let head = |request: &str| {
        Exchange::get(&format!("/v1/query?request={request}")).pass_to(&network.servers[0].url).unwrap().head
    };
    let request = Request::new(Height(0), network.founding.catalogue, Header::query(Height(0)));
    for (freshness, keeping) in [
        (Freshness::Known, "public, max-age=1"),
        (Freshness::Nonce(Nonce([1; 32])), "no-store"),
        (Freshness::Strict(Nonce([2; 32])), "no-store"),
    ] {
        let head = head(&hex::encode(Request { freshness, ..request.clone() }.encode()));
        assert!(head.contains("200 OK") && head.contains(&format!("cache-control: {keeping}\r\n")), "{head}");
    }
    let refused = head("zz");
    assert!(refused.contains("400") && refused.contains("no-store"), "{refused}");
}
