//! A state sync keeps what it has fetched, whenever it is killed and whatever a power loss does to its files.

use crate::{
    harness::{Site, until},
    mirrors::url,
    rejoining::{DATA, assert_server_0_is_whole_and_votes, from_server_0, site, write_some},
    relay::relay,
    restores::shell,
    sync_liars::request_for_a_chunk,
};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::{
    fs,
    net::TcpListener,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};
use troth_node::chunk::ChunkRequest;

const PLAN: &str = "net/server-0/data/snapshot/plan";
pub const UNFINISHED_STATE: &str = "net/server-0/data/snapshot/state/segments";

/// Server 0 has lost its data, and has begun a state sync.
fn syncing_site() -> Site {
    let mut site = site();
    write_some(&site, 1);
    site.kill([0]);
    begin_sync(&mut site);
    site
}

fn begin_sync(site: &mut Site) {
    fs::remove_dir_all(site.path(DATA)).unwrap();
    site.serve_aloud(0);
    until("the sync has begun", || site.read("said-0").contains("fetching a snapshot"));
}

/// Server 0 gets a chunk only if `is_supplied` says so.
pub fn screen_chunks(site: &Site, is_supplied: impl Fn(ChunkRequest) -> bool + Send + Sync + 'static) {
    let is_supplied = Arc::new(is_supplied);
    let peer = |server| {
        let (url, is_supplied) = (url(site, server), is_supplied.clone());
        relay(move |exchange| {
            request_for_a_chunk(&exchange).is_none_or(&*is_supplied).then(|| exchange.pass_to(&url))?
        })
    };
    site.redirect_state_sync(0, (0..4).map(peer));
}

#[test]
fn kills_and_torn_files_never_poison_the_state_or_change_the_plan() {
    let mut site = syncing_site();
    let mut random = StdRng::seed_from_u64(1);
    let (plan_path, state_path) = (site.path(PLAN), site.path(UNFINISHED_STATE));
    let mut plan = fs::read(&plan_path).ok();
    for round in 0..12 {
        site.kill([0]);
        // Every round must damage a sync, so one that has finished is begun again.
        while !plan_path.exists() || !state_path.exists() {
            // A sync that reaches the wrong root also removes the plan, but installs nothing.
            assert!(site.path(DATA).join("state/segments").exists(), "{}", site.read("said-0"));
            begin_sync(&mut site);
            plan = fs::read(&plan_path).ok();
            site.kill([0]);
        }
        assert!(fs::read(&plan_path).ok() == plan);
        let mut bytes = fs::read(&state_path).unwrap();
        let at = random.random_range(bytes.len() / 2..=bytes.len());
        match round % 4 {
            0 => bytes.truncate(at),
            1 => bytes[at..].fill(0),
            2 => bytes[at..].iter_mut().take(512).for_each(|byte| *byte = 0),
            _ => bytes[at..].iter_mut().take(512).for_each(|byte| *byte = random.random()),
        }
        fs::write(&state_path, bytes).unwrap();
        site.serve_aloud(0);
        until("the sync goes on", || site.read("said-0").contains("fetching a snapshot"));
        thread::sleep(Duration::from_millis(random.random_range(0..400)));
    }
    assert_server_0_is_whole_and_votes(&site);
}

fn until_all_it_can_get_is_saved(site: &Site) {
    let saved = |said: String| Some(said.rsplit_once("saved=")?.1.lines().next()?.to_owned());
    let fetched = |said: String| Some(said.rsplit_once(" of about ")?.0.rsplit(' ').next()?.to_owned());
    until("it has saved all that it can get", || {
        let said = site.read("said-0");
        let said = said.split_once("the snapshot waits for peers").map_or("", |(_, since)| since);
        saved(said.into()).is_some_and(|saved| Some(saved) == fetched(said.into()))
    });
}

/// The kills of the test above come too soon for most saves.
#[test]
fn damage_to_chunks_that_were_saved_never_poisons_the_state() {
    let mut site = site();
    write_some(&site, 1);
    site.kill([0]);
    let go_on = site.path("go-on");
    screen_chunks(&site, move |request| request.range.from.is_empty() || go_on.exists());
    begin_sync(&mut site);
    until_all_it_can_get_is_saved(&site);
    site.kill([0]);
    let mut bytes = fs::read(site.path(UNFINISHED_STATE)).unwrap();
    // That is among the segments, which a start does not read.
    let middle = bytes.len() / 2;
    bytes[middle..].iter_mut().step_by(4001).take(8).for_each(|byte| *byte ^= 1);
    site.write(UNFINISHED_STATE, bytes);
    site.write("go-on", "");
    site.serve_aloud(0);
    assert_server_0_is_whole_and_votes(&site);
    assert!(!site.read("said-0").contains("damaged"), "it has installed the damage: {}", site.read("said-0"));
}

#[test]
fn a_sync_that_is_killed_fetches_no_saved_chunk_again_though_the_rows_have_changed_since() {
    let mut site = site();
    write_some(&site, 1);
    site.kill([0]);
    let (is_open, first_chunks) = (Arc::new(AtomicBool::new(false)), Arc::new(Mutex::new(Vec::new())));
    let (opened, noted) = (is_open.clone(), first_chunks.clone());
    screen_chunks(&site, move |ChunkRequest { range, .. }| {
        noted.lock().unwrap().extend(range.from.is_empty().then_some(range.live_trie));
        range.from.is_empty() || opened.load(Relaxed)
    });
    begin_sync(&mut site);
    until_all_it_can_get_is_saved(&site);
    site.kill([0]);
    assert!(!std::mem::take(&mut *first_chunks.lock().unwrap()).is_empty());
    site.sql("UPDATE entries SET party = 3 WHERE id BETWEEN 100000 AND 100100").expect("committed");
    site.sql("DELETE FROM entries WHERE id BETWEEN 110000 AND 110100").expect("committed");

    is_open.store(true, Relaxed);
    site.serve_aloud(0);
    assert_server_0_is_whole_and_votes(&site);
    assert_eq!(*first_chunks.lock().unwrap(), [0u32; 0], "it has fetched rows twice");
}

/// `leave` makes the `data` of server 0 from `kept`, the folder of a snapshot whose chunks have all been fetched.
fn assert_needs_no_peer_after(leave: &str) {
    let mut site = site();
    write_some(&site, 1);
    site.kill([0]);
    // Links keep the files, however soon the server is done with them. It then stops, since its port is taken.
    let taken = TcpListener::bind(url(&site, 0).trim_start_matches("http://")).unwrap();
    let kept = site.path("kept");
    screen_chunks(&site, move |_| kept.exists());
    begin_sync(&mut site);
    shell(&site, &format!("cp -al {DATA}/snapshot linked; mv linked kept"));
    until("all rows are fetched", || site.read("said-0").contains("cannot listen"));
    drop(taken);
    site.kill(1..4);
    shell(&site, &format!("rm -r {DATA}; mkdir {DATA}; cd {DATA}; mv ../../../kept .; {leave}"));

    site.serve_aloud(0);
    until("the state is installed", || site.read("said-0").contains("installed the snapshot"));
    (1..4).for_each(|server| site.serve(server));
    assert_server_0_is_whole_and_votes(&site);
}

#[test]
fn a_kill_after_the_download_needs_no_peer_afterwards() {
    assert_needs_no_peer_after("mv kept snapshot");
}

#[test]
fn nor_does_a_kill_during_the_installation() {
    assert_needs_no_peer_after("mkdir state; mv kept/state/segments state; mv kept snapshot");
}

#[test]
fn a_table_with_text_keys_is_fetched_in_several_parts() {
    let mut site = Site::new();
    site.write("schema.sql", "CREATE TABLE users (name TEXT PRIMARY KEY)");
    site.write(
        "users.csv",
        String::from_iter((0..400_000).map(|n| format!("customer-é-{n}\n"))).replacen("customer-é-0", "name", 1),
    );
    site.up(&["--servers", "4", "--schema", "schema.sql", "--load", "users=users.csv"]);
    site.kill([0]);
    let is_split = Arc::new(AtomicBool::new(false));
    let noted = is_split.clone();
    screen_chunks(&site, move |request| {
        noted.fetch_or(request.range.to.is_some(), Relaxed);
        true
    });
    begin_sync(&mut site);
    assert_eq!(from_server_0(&site, "SELECT count(*) FROM users"), serde_json::json!([[399_999]]));
    assert!(is_split.load(Relaxed));
}

/// A limit on the size of files stands for a full disk.
#[cfg(target_os = "linux")]
#[test]
fn a_state_sync_that_lacks_room_waits_for_it() {
    use rustix::process::{Pid, Resource, getrlimit, prlimit};

    let mut site = Site::openhand(4);
    site.kill([3]);
    crate::restores::shell(&site, "rm -r net/server-3/data");
    let script = "trap '' XFSZ; ulimit -S -f 32; exec \"$0\" serve net/server-3";
    let mut limited = std::process::Command::new("sh");
    limited.args(["-c", script, env!("CARGO_BIN_EXE_troth")]).current_dir(site.path(""));
    limited.env_clear().env("XDG_STATE_HOME", site.path("operator")).env("TROTH_MEMORY_DIR", site.memory());
    site.spawn_aloud(3, limited);
    until("its disk is full", || site.read("said-3").contains("too large"));
    prlimit(Pid::from_raw(site.pid(3) as i32), Resource::Fsize, getrlimit(Resource::Fsize)).unwrap();
    crate::restores::until_ready(&site, 3);
}
