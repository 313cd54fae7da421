//! Mirrors serve as servers do, believe no upstream, and come back from a crash, from damage and from far behind.

use crate::{
    harness::{Site, is_running, payment, signal, until},
    rejoining::{EVERYTHING, files_in},
    relay::{Exchange, Response, relay},
};
use futures_util::future::join_all;
use rustix::process::Signal;
use serde_json::{Value, json};
use std::{
    collections::BTreeMap,
    fs,
    sync::{
        Arc, Mutex, OnceLock,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};
use troth_client::{LightClient, Limits, Servers};
use troth_model::{
    Coverage, Hash, Height, Network, Reply, SecretKey, ServerAddress, StampDomain, TimeReading, Timestamp,
    wire::{self, Reader},
};

const BLOCKS: &str = "/v1/blocks";

/// Four servers, and the mirror numbered 4.
fn site() -> Site {
    let mut site = Site::new();
    site.write("funds.csv", "id,charity,name\n7,1,Wells\n");
    site.up(&["--servers", "4", "--mirrors", "1", "--load", "funds=funds.csv"]);
    site
}

pub fn url(site: &Site, n: u16) -> String {
    format!("http://127.0.0.1:{}", site.ports.first() + n)
}

pub fn said(site: &Site, mirror: u16) -> String {
    site.read(&format!("said-{mirror}"))
}

pub fn kill(site: &Site, mirror: u16) {
    let pid = site.read(&format!("net/mirror-{mirror}/pid")).trim().parse().unwrap();
    signal(pid, Signal::KILL);
    until("the mirror is dead", || !is_running(pid));
}

pub fn status(site: &Site, n: u16) -> Value {
    let response = Exchange::get("/v1/status").pass_to(&url(site, n));
    response.map_or(Value::Null, |response| serde_json::from_slice(&response.body).unwrap())
}

pub fn wait_for_blocks(site: &Site, blocks: u64) {
    let height = || status(site, 0)["height"].as_u64();
    until("server 0 answers", || height().is_some());
    let wanted = height().unwrap() + blocks;
    until("the chain has grown", || height() >= Some(wanted));
}

/// It alone takes a write, and then proves what the voters do, under a reading of a new nonce.
#[track_caller]
pub fn assert_serves(site: &Site, mirror: u16, id: u64) {
    until("the mirror has caught up", || status(site, mirror)["ready"] == true);
    let (voter, mirror) = (url(site, 0), url(site, mirror));
    site.sql_with(&["--server", &mirror], &payment(id, 1, 7, 500)).expect("committed");
    let ask = |url| site.sql_with(&["--server", url], EVERYTHING).expect("verified")["rows"].take();
    assert_eq!(ask(&mirror), ask(&voter));
}

#[test]
fn a_mirror_of_a_mirror_serves_reads_writes_and_the_time() {
    let mut site = site();
    assert_eq!(site.network().servers[4].url, url(&site, 4));
    assert_serves(&site, 4, 1);
    assert_eq!(status(&site, 4)["server"], Value::Null);

    site.mirror(5, &[url(&site, 4)]);
    assert_serves(&site, 5, 2);
    assert!(said(&site, 5).contains("installed the snapshot"));
    site.sql_with(&["--server", &url(&site, 0)], &payment(3, 1, 7, 500)).expect("committed");
    let strict =
        site.sql_with(&["--server", &url(&site, 5), "--home", "new", "--strict"], "SELECT id FROM entries ORDER BY id");
    assert_eq!(strict.expect("verified")["rows"], json!([[1], [2], [3]]));
}

#[tokio::test]
async fn many_nonces_cost_a_voter_few_roots() {
    let (mut site, roots) = (site(), Arc::new(AtomicUsize::new(0)));
    let (upstream, count) = (url(&site, 4), roots.clone());
    let counter = relay(move |request| {
        count.fetch_add(usize::from(request.target == "/v1/time"), Relaxed);
        request.pass_to(&upstream)
    });
    site.mirror(5, &[counter]);
    until("the mirror has caught up", || status(&site, 5)["ready"] == true);

    let network = Network { servers: vec![ServerAddress { url: url(&site, 5) }], ..site.network() };
    let servers = Servers::new(&network).unwrap();
    let phones = Vec::from_iter((0..300).map(|_| LightClient::new(&servers, Limits::default())));
    for accepted in join_all(phones.iter().map(|light_client| light_client.header(Height(0)))).await {
        assert!(accepted.unwrap().warrant.with_reading);
    }
    assert!((1..150).contains(&roots.load(Relaxed)), "{roots:?}");
}

#[test]
fn a_mirror_survives_a_crash_and_mends_a_damaged_state() {
    let mut site = site();
    assert_serves(&site, 4, 1);
    // Voters that have just started hold no old block in memory, so these come from their logs.
    kill(&site, 4);
    site.sql(&payment(2, 1, 7, 500)).expect("committed");
    wait_for_blocks(&site, 30);
    site.kill([0]);
    site.serve(0);
    site.mirror(4, &[url(&site, 0)]);
    assert_serves(&site, 4, 3);
    assert!(!said(&site, 4).contains("snapshot"), "{}", said(&site, 4));

    kill(&site, 4);
    for file in files_in(&site.path("net/mirror-4/data/state")) {
        let mut bytes = fs::read(&file).unwrap();
        bytes.iter_mut().step_by(50).for_each(|byte| *byte ^= 1);
        fs::write(file, bytes).unwrap();
    }
    site.mirror(4, &[]);
    until("it has a new state", || said(&site, 4).contains("installed the snapshot"));
    assert_serves(&site, 4, 4);
}

#[test]
fn a_mirror_whose_upstream_has_trimmed_its_blocks_takes_a_snapshot() {
    let mut site = site();
    kill(&site, 4);
    site.write("net/mirror-4/settings.toml", "timing.catch_up_timeout_ms = 1000");
    site.sql(&payment(1, 1, 7, 500)).expect("committed");
    // It begins from a snapshot, so it has none of the blocks before.
    site.mirror(5, &[]);
    assert_serves(&site, 5, 2);

    site.mirror(4, &[url(&site, 5)]);
    assert_serves(&site, 4, 3);
    assert!(said(&site, 4).contains("which they may have trimmed"), "{}", said(&site, 4));
}

/// Changes the last block's time, which leaves the blocks a chain, and the proof true of another.
fn forge(mut response: Response) -> Response {
    let (mut reader, mut last) = (Reader(&response.body), 0);
    reader.bytes().unwrap();
    while !reader.0.is_empty() {
        last = response.body.len() - reader.bytes().unwrap().len() - reader.0.len();
    }
    response.body[last + 36] ^= 1;
    response
}

/// Only the last block of a run is proven final. The others are held to it by their children.
#[test]
fn a_mirror_executes_no_forged_block_that_comes_before_a_true_one() {
    let mut site = site();
    assert_serves(&site, 4, 1);
    kill(&site, 4);
    wait_for_blocks(&site, 4);
    let voter = url(&site, 0);
    let forger = relay(move |request| {
        let mut response = request.pass_to(&voter)?;
        if request.target.starts_with(BLOCKS) {
            let mut reader = Reader(&response.body);
            reader.bytes().ok()?;
            let first = response.body.len() - reader.bytes().ok()?.len() - reader.0.len();
            reader.bytes().ok()?;
            response.body[first + 36] ^= 1;
        }
        Some(response)
    });
    site.mirror(4, &[forger]);
    until("the forger is caught", || said(&site, 4).contains("they are not those that were asked for"));
    assert_eq!(status(&site, 4)["ready"], false);
}

/// A mirror keeps whole runs on its disk while it fetches a snapshot, and does not read a run's catalogue.
#[test]
fn a_mirror_refuses_true_blocks_whose_proof_is_padded() {
    assert_refuses_padding("its proof is padded", |proof, padding| {
        Reply { proofs: &[proof.proofs, padding].concat(), ..proof }.encode()
    });
    assert_refuses_padding("the catalogue is not the one", |proof, padding| {
        Reply { catalogue: padding, ..proof }.encode()
    });
}

fn assert_refuses_padding(complaint: &str, pad: fn(Reply, &[u8]) -> Vec<u8>) {
    let mut site = Site::new();
    site.up(&["--servers", "1"]);
    let voter = url(&site, 0);
    let padder = relay(move |request| {
        let mut response = request.pass_to(&voter)?;
        if request.target.starts_with(BLOCKS) {
            let (mut reader, padding, mut body) = (Reader(&response.body), vec![0; 1 << 20], Vec::new());
            let proof = Reply::decode(reader.bytes().ok()?).ok()?;
            wire::put_bytes(&mut body, &pad(proof, &padding));
            body.extend(reader.0);
            response.body = body;
        }
        Some(response)
    });
    site.mirror(4, &[padder]);
    let is_caught = || said(&site, 4).contains(complaint);
    until("the padder is caught, or followed", || is_caught() || status(&site, 4)["ready"] == true);
    assert!(is_caught(), "the mirror has taken padded runs");
}

#[test]
fn bad_upstreams_cost_a_mirror_only_time() {
    let mut site = site();
    kill(&site, 4);
    let voter = url(&site, 0);
    let upstream = |respond: fn(Exchange, &str) -> Option<Response>| {
        let voter = voter.clone();
        relay(move |request| respond(request, &voter))
    };
    let forger = upstream(|request, voter| {
        let response = request.pass_to(voter)?;
        Some(if request.target.starts_with(BLOCKS) { forge(response) } else { response })
    });
    let stale = upstream(|request, voter| {
        static FIRST: OnceLock<Option<Response>> = OnceLock::new();
        FIRST.get_or_init(|| request.pass_to(voter)).clone()
    });
    let silent = upstream(|_, _| {
        thread::sleep(Duration::from_secs(60));
        None
    });
    // It tells the truth about blocks, but forges stamps and swallows writes.
    let swindler = upstream(|request, voter| {
        let mut response = (request.target != "/v1/submit").then(|| request.pass_to(voter))??;
        *response.body.last_mut()? ^= u8::from(request.target == "/v1/time");
        Some(response)
    });

    site.mirror(4, &[forger.clone(), stale.clone(), silent.clone()]);
    until("the forger is caught", || said(&site, 4).contains("they are not final"));
    assert_eq!(status(&site, 4)["ready"], false);
    kill(&site, 4);

    let gives_blocks = Arc::new(AtomicBool::new(false));
    let (opened, honest) = (gives_blocks.clone(), voter.clone());
    let honest = relay(move |request| {
        (opened.load(Relaxed) || !request.target.starts_with(BLOCKS)).then(|| request.pass_to(&honest))?
    });
    site.mirror(4, &[swindler, forger, stale, silent, honest]);
    assert_serves(&site, 4, 1);
    gives_blocks.store(true, Relaxed);
    assert_serves(&site, 4, 2);
}

/// Server 0 lies. It is the quickest with blocks, and its own stamp in each reading is genuine but covers no header.
#[test]
fn a_mirror_leaves_an_upstream_whose_stamps_cover_nothing() {
    let mut site = site();
    let full = Coverage::FULL;
    for (id, coverage) in [(1, Coverage { from: full.until, ..full }), (2, Coverage { until: Timestamp(0), ..full })] {
        kill(&site, 4);
        let (voter, honest) = (url(&site, 0), url(&site, 1));
        let key = SecretKey::from_hex(&site.read("net/server-0/key")).unwrap();
        let domain = StampDomain::new(&site.network().founding);
        let liar = relay(move |request| {
            let mut response = request.pass_to(&voter)?;
            if request.target.starts_with("/v1/time") {
                let mut reading: TimeReading = wire::decode(&response.body, 1 << 20, "time reading").ok()?;
                let root = reading.root(Hash(request.body.try_into().ok()?));
                let stamp = reading.stamps.iter_mut().find(|stamp| stamp.server == 0)?;
                stamp.signature = key.sign(&domain.message(root, stamp.time, stamp.header_age_ms, coverage));
                stamp.coverage = coverage;
                response.body = wire::encode(&reading);
            }
            Some(response)
        });
        let honest = relay(move |request| (!request.target.starts_with(BLOCKS)).then(|| request.pass_to(&honest))?);
        site.mirror(4, &[liar, honest]);
        assert_serves(&site, 4, id);
    }
}

#[test]
fn a_mirror_leaves_an_upstream_that_keeps_it_behind() {
    let mut site = site();
    kill(&site, 4);
    let (voter, is_open) = (url(&site, 0), Arc::new(AtomicBool::new(false)));
    let (slow_voter, opened) = (voter.clone(), is_open.clone());
    let slow = relay(move |request| {
        let response = request.pass_to(&slow_voter);
        thread::sleep(Duration::from_secs(if request.target.starts_with(BLOCKS) { 4 } else { 0 }));
        response
    });
    site.mirror(4, &[slow, relay(move |request| opened.load(Relaxed).then(|| request.pass_to(&voter))?)]);
    until("the mirror has caught up", || status(&site, 4)["ready"] == true);
    is_open.store(true, Relaxed);
    until("the mirror is level with the voter", || {
        let voters = status(&site, 0)["height"].as_u64();
        status(&site, 4)["height"].as_u64() >= voters
    });
}

#[test]
fn a_mirror_refuses_a_voters_folder_and_a_bad_upstream() {
    let site = Site::new();
    assert_eq!(site.run(&["cluster", "init", "net", "--server", "localhost"]).code, 0);
    let mirror = |more: &[&str]| {
        site.run(&[&["mirror", "--network", "net/network.json", "--listen", "127.0.0.1:1"], more].concat())
    };
    mirror(&["net/server-0"]).expect_complaint(&["a voter's folder"]);
    mirror(&["mine", "--follow", "host3"]).expect_complaint(&["host3", "http://HOST:PORT"]);
    assert!(!site.path("mine").exists());
}

fn height(url: &str) -> Option<u64> {
    let status = Exchange::get("/v1/status").pass_to(url)?;
    serde_json::from_slice::<serde_json::Value>(&status.body).ok()?["height"].as_u64()
}

/// The upstream mirror is honest. Its feed holds a few blocks here, where it usually holds a minute of the peak,
/// and each chunk of a snapshot is held until the chain is 16 blocks further.
#[test]
fn a_mirror_of_a_mirror_catches_up_though_its_snapshot_outlasts_the_feed() {
    let mut site = Site::new();
    site.up(&["--servers", "1"]);
    for (mirror, setting) in [(4, "limits.feed_bytes = 1000"), (5, "timing.catch_up_timeout_ms = 1000")] {
        fs::create_dir(site.path(format!("net/mirror-{mirror}"))).unwrap();
        site.write(&format!("net/mirror-{mirror}/settings.toml"), setting);
    }
    site.mirror(4, &[]);
    until("the upstream has caught up", || status(&site, 4)["ready"] == true);
    let upstream = url(&site, 4);
    let slow = relay(move |exchange| {
        if let Some(request) = crate::sync_liars::request_for_a_chunk(&exchange) {
            while height(&upstream)? < request.height.0 + 16 {
                thread::sleep(Duration::from_millis(100));
            }
        }
        exchange.pass_to(&upstream)
    });

    site.mirror(5, &[slow]);
    let is_ready = || status(&site, 5)["ready"] == true;
    // One snapshot is enough, unless a busy machine holds a process up for longer than the feed lasts.
    for snapshots in 1..=8 {
        let is_installed = || said(&site, 5).matches("installed the snapshot").count() >= snapshots;
        until("the mirror has a state, or has caught up", || is_installed() || is_ready());
    }
    assert!(is_ready(), "each snapshot is too old by the time that it is whole: {}", said(&site, 5));
}

/// The liar hands out each block late, under the certificate that was the newest when that block was made.
#[test]
fn a_mirror_that_is_fed_old_blocks_says_that_it_is_behind() {
    let mut site = site();
    kill(&site, 4);
    wait_for_blocks(&site, 1);
    let (voter, first) = (url(&site, 0), status(&site, 0)["height"].as_u64().unwrap());
    let (runs, is_doling) = (Arc::new(Mutex::new(BTreeMap::new())), Arc::new(AtomicBool::new(false)));
    let (recorded, source) = (runs.clone(), voter.clone());
    thread::spawn(move || {
        (first..first + 2000).map(|from| format!("{BLOCKS}?from={from}")).try_for_each(|target| {
            let run = Exchange::get(&target).pass_to(&source)?;
            recorded.lock().unwrap().insert(target, run);
            Some(())
        })
    });
    let (doling, honest) = (is_doling.clone(), voter.clone());
    let liar = relay(move |request| {
        if !doling.load(Relaxed) {
            return request.pass_to(&voter);
        }
        thread::sleep(Duration::from_secs(1));
        runs.lock()
            .unwrap()
            .get(request.target.split('&').next()?)
            .cloned()
            .or_else(|| request.target.starts_with(BLOCKS).then(|| request.pass_to(&voter))?)
    });
    // Its blocks are out of reach, as on a link that is full.
    let honest = relay(move |request| (!request.target.starts_with(BLOCKS)).then(|| request.pass_to(&honest))?);
    site.mirror(4, &[liar, honest]);
    until("the mirror has caught up", || status(&site, 4)["ready"] == true);
    is_doling.store(true, Relaxed);
    until("the mirror says that it is far behind", || {
        let status = status(&site, 4);
        status["lag_ms"].as_u64() > Some(5000) && status["ready"] == false
    });
    is_doling.store(false, Relaxed);
    assert_serves(&site, 4, 1);
}

/// Regression: it gave up on a reading after 2 s, so it was ready and answered no query.
#[test]
fn a_mirror_whose_readings_take_seconds_answers() {
    let mut site = site();
    kill(&site, 4);
    let voter = url(&site, 0);
    let distant = relay(move |request| {
        request.target.starts_with("/v1/time").then(|| thread::sleep(Duration::from_millis(2200)));
        request.pass_to(&voter)
    });
    site.mirror(4, &[distant]);
    assert_serves(&site, 4, 1);
}

#[test]
fn a_mirror_leaves_alone_what_is_not_its_own() {
    let mut site = Site::openhand(1);
    for name in
        ["data/snapshot/march.csv", "data/shortcut/march.csv", "data/state", "servers.json", "executed", "spool"]
    {
        let file = format!("net/mirror-4/{name}");
        crate::restores::shell(&site, &format!("rm -rf net/mirror-4; mkdir -p $(dirname {file}); echo mine > {file}"));
        site.mirror(4, &[]);
        let has_refused = || said(&site, 4).contains("a folder of its own");
        until("it has started or refused to", || has_refused() || status(&site, 4)["ready"] == true);
        assert_eq!(has_refused(), name != "spool", "{name}");
        assert_eq!(site.read(&file), "mine\n");
    }
}

/// Its only upstream hands it one old block each second, and knows of no later certificate.
#[test]
fn a_mirror_whose_upstreams_are_all_behind_is_not_ready() {
    let mut site = Site::openhand(1);
    wait_for_blocks(&site, 1);
    let (voter, first) = (url(&site, 0), status(&site, 0)["height"].as_u64().unwrap());
    let (runs, is_behind) = (Arc::new(Mutex::new(BTreeMap::new())), Arc::new(AtomicBool::new(false)));
    let (recorded, source, behind) = (runs.clone(), voter.clone(), is_behind.clone());
    thread::spawn(move || {
        (first..).map(|from| format!("{BLOCKS}?from={from}")).try_for_each(|target| {
            let run = Exchange::get(&target).pass_to(&source)?;
            recorded.lock().unwrap().insert(target, run);
            Some(())
        })
    });
    let upstream = relay(move |request| {
        if !behind.load(Relaxed) || request.target.starts_with("/v1/time") {
            return request.pass_to(&voter);
        }
        thread::sleep(Duration::from_secs(1));
        runs.lock().unwrap().get(request.target.split('&').next()?).cloned()
    });
    std::fs::create_dir(site.path("net/mirror-4")).unwrap();
    site.write("net/mirror-4/settings.toml", "timing.catch_up_timeout_ms = 600000");
    site.mirror(4, &[upstream]);
    until("the mirror has caught up", || status(&site, 4)["ready"] == true);
    is_behind.store(true, Relaxed);
    until("the mirror is not ready, although blocks come", || {
        let status = status(&site, 4);
        let is_short = |time: &str| status[time].as_u64().is_some_and(|ms| ms < 500);
        status["ready"] == false && is_short("stalled_ms") && is_short("lag_ms")
    });
    is_behind.store(false, Relaxed);
    until("the mirror is ready again", || status(&site, 4)["ready"] == true);
}
