//! A server whose disk is empty, old or damaged comes back by itself, with every row and every old version.

use crate::{
    harness::{Site, payment, until},
    mirrors::status,
    sync_resumption::{UNFINISHED_STATE, screen_chunks},
};
use serde_json::{Value, json};
use std::{fmt::Write, fs, path::Path};
use troth_cli::cluster::local;
use troth_testkit::hostile_keys;

pub const DATA: &str = "net/server-0/data";
pub const EVERYTHING: &str = "SELECT count(*), sum(amount), sum(id), count(_until) FROM entries FOR SYSTEM_TIME ALL";

/// Four servers, with enough rows that a snapshot takes several chunks of each index.
pub fn site() -> Site {
    let mut site = Site::new();
    let mut entries = String::from("id,charity,fund,kind,amount,at,party,memo\n");
    (1000..121_000)
        .for_each(|id| writeln!(entries, "{id},1,7,donation,{},{},{},gift", id % 977, id * 100, id % 31).unwrap());
    site.write("entries.csv", entries);
    site.write("funds.csv", "id,charity,name\n7,1,Wells\n");
    site.up(&["--servers", "4", "--load", "funds=funds.csv", "--load", "entries=entries.csv", "--unix-seconds"]);
    site
}

pub fn write_some(site: &Site, round: u64) {
    site.sql(&payment(round, 1, 7, 500)).expect("committed");
    site.sql(&format!("UPDATE entries SET amount = amount + 1 WHERE id BETWEEN {round} AND 1100")).expect("committed");
    site.sql(&format!("DELETE FROM entries WHERE id = {}", 5000 + round)).expect("committed");
}

/// What server 0 alone proves, once it does.
pub fn from_server_0(site: &Site, sql: &str) -> Value {
    let (url, mut rows) = (site.network().servers[0].url.clone(), Value::Null);
    until("server 0 answers", || {
        rows = site.sql_with(&["--server", &url, "--timeout", "5"], sql).lines()[0]["rows"].clone();
        !rows.is_null()
    });
    rows
}

/// With server 1 gone, nothing commits unless server 0 votes.
pub fn assert_server_0_is_whole_and_votes(site: &Site) {
    assert_eq!(from_server_0(site, EVERYTHING), site.rows(EVERYTHING));
    until("server 0 signs a block", || {
        site.sql("SELECT 1 FROM funds").lines()[0]["signers"].as_array().unwrap().contains(&json!(0))
    });
    until("server 0 votes", || status(site, 0)["ready"] == true);
    site.kill([1]);
    write_some(site, 9);
    assert_eq!(from_server_0(site, "SELECT amount FROM entries WHERE id = 9"), json!([[501]]));
}

pub fn files_in(dir: &Path) -> Vec<std::path::PathBuf> {
    let entries = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    entries.flat_map(|path| if path.is_dir() { files_in(&path) } else { vec![path] }).collect()
}

#[test]
fn from_an_empty_disk_and_then_from_its_snapshot() {
    let mut site = site();
    write_some(&site, 1);
    site.kill([0]);
    fs::remove_dir_all(site.path(DATA)).unwrap();
    write_some(&site, 2);

    let go_on = site.path("go-on");
    screen_chunks(&site, move |request| request.range.from.is_empty() || go_on.exists());
    site.serve(0);
    until("the snapshot has begun", || site.path(UNFINISHED_STATE).exists());
    site.kill([0]);
    site.write("go-on", "");
    site.serve(0);
    write_some(&site, 3);
    from_server_0(&site, EVERYTHING);
    site.kill([0]);
    site.serve(0);
    assert_server_0_is_whole_and_votes(&site);
}

/// The room that a server keeps for a state sync is reckoned from the size of its own state.
#[test]
fn a_fetched_state_is_packed_as_the_original_is() {
    let mut site = site();
    let state_bytes = |site: &Site| troth_server::disk_bytes(&site.path(DATA).join("state"));
    site.kill([0]);
    let original_bytes = state_bytes(&site);
    fs::remove_dir_all(site.path(DATA)).unwrap();
    write_some(&site, 1);
    site.serve(0);
    assert_eq!(from_server_0(&site, EVERYTHING), site.rows(EVERYTHING));
    let fetched_bytes = state_bytes(&site);
    println!("{fetched_bytes} against {original_bytes}");
    assert!(fetched_bytes < original_bytes / 2 * 3, "{fetched_bytes} against {original_bytes}");
}

/// An operator goes by `ready` before taking the next server down.
#[test]
fn a_server_with_a_new_disk_is_not_ready_until_it_votes() {
    let mut site = Site::openhand(4);
    for id in 1..=3 {
        site.kill([0]);
        fs::remove_dir_all(site.path(DATA)).unwrap();
        site.serve_aloud(0);
        until("server 0 is ready", || status(&site, 0)["ready"] == true);
        assert!(site.read("said-0").contains("sits some out"), "it is ready before it knows when it may vote");
        site.kill([1]);
        site.sql(&payment(id, 1, 7, 500)).expect("committed");
        site.serve(1);
        until("server 1 is ready", || status(&site, 1)["ready"] == true);
    }
}

#[test]
fn from_an_empty_disk_whatever_keys_the_members_chose() {
    let mut site = Site::new();
    let mut schema = troth_sql::Schema::new();
    schema.read("CREATE TABLE deep (k BYTEA PRIMARY KEY); CREATE TABLE wide (id BIGINT PRIMARY KEY)").unwrap();
    let servers = local::loopback(site.ports.first(), 4).unwrap();
    let plan = troth_server::Plan { catalogue: schema.finish(), members: 2, member_name: "charity".into(), servers };
    let [deep, wide] = ["deep", "wide"].map(|name| plan.catalogue.find(name).unwrap().0);
    // Two bytes end a key.
    let deepest = hostile_keys::deepest(plan.catalogue.table(deep).unwrap().primary_key_bytes_max() - 2);
    troth_server::found(&site.path("net"), plan, |genesis| {
        hostile_keys::add_public_keys_with_one_prefix(genesis, 70_000)?;
        deepest.iter().try_for_each(|key| hostile_keys::add_with_history(genesis, deep, key, &[]))?;
        (0..120_000).chain([i64::MIN, i64::MAX]).try_for_each(|id| genesis.insert(wide, [id.into()]))?;
        Ok::<_, troth_server::Error>(())
    })
    .unwrap();
    site.up(&[]);
    site.sql("DELETE FROM wide WHERE id = 5").expect("committed");
    for foot in &deepest[..2] {
        site.sql(&format!("DELETE FROM deep WHERE k = x'{}'", hex::encode(foot))).expect("committed");
    }

    site.kill([0]);
    fs::remove_dir_all(site.path(DATA)).unwrap();
    site.serve(0);
    for (table, rows) in [("troth_keys", 70_002), ("deep", 2 * deepest.len()), ("wide", 120_002)] {
        assert_eq!(from_server_0(&site, &format!("SELECT count(*) FROM {table} FOR SYSTEM_TIME ALL")), json!([[rows]]));
    }
    assert_eq!(from_server_0(&site, "SELECT count(*) FROM deep"), json!([[deepest.len() - 2]]));
    let one_key = format!(r"SELECT staff FROM troth_keys WHERE key = '\x{}{:016x}'", "07".repeat(24), 12_345);
    assert_eq!(from_server_0(&site, &one_key), json!([["staff"]]));
}

#[test]
fn from_an_old_disk() {
    let mut site = site();
    write_some(&site, 1);
    site.kill([0]);
    let copy = std::process::Command::new("cp").arg("-a").args([site.path(DATA), site.path("old")]).status();
    assert!(copy.unwrap().success());
    site.serve(0);
    from_server_0(&site, EVERYTHING);
    write_some(&site, 2);

    site.kill([0]);
    fs::remove_dir_all(site.path(DATA)).unwrap();
    fs::rename(site.path("old"), site.path(DATA)).unwrap();
    site.serve(0);
    assert_server_0_is_whole_and_votes(&site);
}

#[test]
fn from_a_lost_log() {
    let mut site = site();
    write_some(&site, 1);
    site.kill([0]);
    fs::remove_dir_all(site.path(DATA).join("log")).unwrap();
    write_some(&site, 2);
    site.serve(0);
    assert_server_0_is_whole_and_votes(&site);
}

#[test]
fn from_damaged_pages() {
    let mut site = site();
    write_some(&site, 1);
    site.kill([0]);
    let files = files_in(&site.path(DATA).join("state"));
    let largest = files.iter().max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    let mut bytes = fs::read(largest).unwrap();
    let half = bytes.len() / 2;
    bytes[..half].iter_mut().step_by(1000).for_each(|byte| *byte ^= 4);
    fs::write(largest, &bytes).unwrap();

    site.serve(0);
    // Between them these read every page of every index.
    for first in ["id > 0", "party >= 0", "fund = 7 AND kind = 'donation' AND at > 0"] {
        let sql = format!("SELECT count(*) FROM entries WHERE {first} AND memo = 'gift'");
        assert_eq!(from_server_0(&site, &sql), json!([[119_999]]));
    }
    for party in 0..31 {
        from_server_0(&site, &format!("SELECT count(memo) FROM entries WHERE party = {party}"));
    }
    assert!(fs::read(largest).ok() != Some(bytes), "the damaged file is still in use");
    assert_server_0_is_whole_and_votes(&site);
}

/// Server 0 has lost its data, and an epoch ends during its state sync.
fn assert_one_snapshot_is_enough_across_an_epoch(site: &mut Site) {
    let go_on = site.path("go-on");
    screen_chunks(site, move |_| go_on.exists());
    site.serve_aloud(0);
    until("it has a plan", || site.read("said-0").contains("fetching a snapshot"));
    crate::governance::pass(site, &crate::epochs::same_rules());
    site.sql(&payment(1, 1, 7, 500)).expect("committed");
    site.write("go-on", "");
    crate::following::until_voting(site, 0);
    site.kill([1]);
    site.sql(&payment(2, 1, 7, 500)).expect("committed");
    assert_eq!(site.read("said-0").matches("installed the snapshot").count(), 1);
}

#[test]
fn from_an_empty_disk_with_one_snapshot_although_an_epoch_ends_meanwhile() {
    let mut site = Site::openhand(4);
    site.kill([0]);
    fs::remove_dir_all(site.path(DATA)).unwrap();
    assert_one_snapshot_is_enough_across_an_epoch(&mut site);
}

/// Its record names no vote, so only its fetched state shows that its journal is not empty by right.
#[test]
fn one_that_is_vouched_for_without_its_record_still_abstains_in_the_next_epoch() {
    let mut site = Site::openhand(4);
    site.kill([0]);
    crate::restores::shell(&site, "rm -r net/server-0/data net/server-0/voted");
    assert_eq!(site.run(&["disk", "vouch", "net/server-0"]).code, 0);
    assert_one_snapshot_is_enough_across_an_epoch(&mut site);
    assert!(site.read("said-0").contains("may have forgotten votes, so it sits some out"), "{}", site.read("said-0"));
}
