//! Real servers end an epoch, and go on in the next.

use crate::{
    governance::{pass, proposal, propose, relay, rows_from},
    harness::{Site, is_running, payment, until},
    mirrors::{said, status},
    missed_epochs::until_it_has_a_proof,
    restores::{shell, until_ready},
};
use serde_json::json;
use std::{
    fs,
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::Duration,
};
use troth_model::{Announcement, Governance, Rules, SecretKey, Statement};

const SERVERS: usize = 4;

/// Four servers that the test has started itself, so that it can read what they say.
fn site() -> Site {
    let mut site = Site::new();
    site.write("funds.csv", "id,charity,name\n7,1,Wells\n");
    let addresses = Vec::from_iter((0..SERVERS as u16).map(|n| format!("127.0.0.1:{}", site.ports.first() + n)));
    let founded = site.run(&["cluster", "init", "net", "--server", &addresses.join(","), "--load", "funds=funds.csv"]);
    assert_eq!(founded.code, 0, "{}", founded.stderr);
    start(&mut site);
    site
}

fn start(site: &mut Site) {
    (0..SERVERS).for_each(|server| site.serve_aloud(server));
    (0..SERVERS as u16).for_each(|server| until_ready(site, server));
}

pub fn same_rules() -> String {
    format!("SET RULES {}", Rules::NEWEST.version)
}

#[test]
fn writes_and_queries_go_on_through_three_epochs_and_outlast_a_power_cut() {
    three_epochs_outlast(|site| site.kill(0..SERVERS));
}

#[test]
fn they_outlast_a_power_cut_that_erases_the_memory_too() {
    three_epochs_outlast(|site| site.power_off(0..SERVERS));
}

fn three_epochs_outlast(cut_power: fn(&Site)) {
    let mut site = site();
    let outdated = propose(&site, &same_rules());
    let is_over = AtomicBool::new(false);
    let written = thread::scope(|scope| {
        let writer = scope.spawn(|| {
            let write = |id| {
                site.sql_with(&["--home", "writer"], &payment(id, 1, 7, 1)).expect("committed");
                let found = site.sql_with(&["--home", "writer"], "SELECT count(*) FROM entries").expect("verified");
                assert_eq!(found["rows"], json!([[id]]));
            };
            (1..).take_while(|_| !is_over.load(Ordering::Relaxed)).map(write).count()
        });
        let changes = scope.spawn(|| (0..3).for_each(|_| pass(&site, &same_rules()))).join();
        is_over.store(true, Ordering::Relaxed);
        changes.unwrap();
        writer.join().unwrap()
    });
    let shown = proposal(&site, &format!("show {outdated}")).stdout;
    let change = format!("1. Run version {} of the rules", Rules::NEWEST.version);
    assert!(shown.contains(&change) && shown.contains("can no longer be enacted"), "{shown}");

    cut_power(&site);
    start(&mut site);
    for server in 0..SERVERS as u16 {
        assert_eq!(rows_from(&site, server, "SELECT count(*) FROM entries"), json!([[written]]));
        assert_eq!(rows_from(&site, server, "SELECT max(number), count(proof) FROM troth_epochs"), json!([[3, 3]]));
    }
}

#[test]
fn a_backup_of_a_later_epoch_can_be_rebuilt_into_a_network() {
    let mut site = site();
    pass(&site, &same_rules());
    site.sql(&payment(1, 1, 7, 5)).expect("committed");
    until("server 0 has saved a state of the new epoch", || said(&site, 0).contains("an epoch has ended"));
    assert_eq!(rows_from(&site, 0, "SELECT count(*) FROM entries"), json!([[1]]));
    site.kill(0..SERVERS);

    let folders = Vec::from_iter((0..SERVERS).map(|server| format!("net/server-{server}")));
    for folder in &folders {
        fs::rename(site.path(folder).join("data"), site.path(folder).join("data.kept")).unwrap();
        for args in [["rebuild", "--from", "net/server-0/data.kept"].as_slice(), &["vouch", "--despite-lost-votes"]] {
            let output = site.run(&[&["disk"], args, &[folder]].concat());
            assert_eq!(output.code, 0, "{}", output.stderr);
        }
    }
    start(&mut site);
    site.sql_with(&["--home", "new-home"], &payment(2, 1, 7, 5)).expect("committed");
    let found = site.sql_with(&["--home", "new-home"], "SELECT count(*) FROM entries").expect("verified");
    assert_eq!(found["rows"], json!([[2]]));
}

/// Stops all servers. `old` is the data of server 0 from before `epochs` ended, and a payment was made in each of those that followed.
fn with_an_old_state(epochs: u64) -> Site {
    let mut site = site();
    site.kill([0]);
    shell(&site, "cp -a net/server-0/data old");
    site.serve_aloud(0);
    for id in 1..=epochs {
        // Links keep the files of the log that is about to be deleted.
        shell(&site, "mkdir -p mixed/log; cp -alf net/server-1/data/log/*-blocks-* mixed/log");
        pass(&site, &same_rules());
        site.sql(&payment(id, 1, 7, 5)).expect("committed");
        assert_eq!(rows_from(&site, 1, "SELECT count(*) FROM entries"), json!([[id]]));
    }
    until_it_has_a_proof(&site, 1);
    site.kill(0..SERVERS);
    shell(&site, "cp -alf old/state net/server-1/data/log mixed");
    site
}

/// Returns what the command says.
fn on_all_disks(site: &Site, args: &[&str]) -> String {
    let folders = ["net/server-0", "net/server-1", "net/server-2", "net/server-3"];
    let output = site.run(&[&["disk"], args, &folders].concat());
    assert_eq!(output.code, 0, "{}", output.stderr);
    output.stdout
}

#[test]
fn a_rebuild_executes_the_log_through_the_ends_of_epochs() {
    let mut site = with_an_old_state(2);
    shell(&site, "rm -rf net/server-*/data net/server-*/servers.json; cp -a mixed gap; rm -r gap/log/epoch-1-*");
    assert!(on_all_disks(&site, &["rebuild", "--from", "gap"]).contains("LATER BLOCKS"));

    shell(&site, "rm -r net/server-*/data");
    let said = on_all_disks(&site, &["rebuild", "--from", "mixed"]);
    assert!(said.contains("its rows are proven") && !said.contains("LATER BLOCKS"), "{said}");
    on_all_disks(&site, &["vouch", "--despite-lost-votes"]);
    start(&mut site);
    let found = site.sql_with(&["--home", "new-home"], "SELECT count(*) FROM entries").expect("verified");
    assert_eq!(found["rows"], json!([[2]]));
}

#[test]
fn a_rebuild_that_gives_up_an_epoch_says_what_else_that_takes() {
    let mut site = with_an_old_state(1);
    shell(&site, "rm -r net/server-*/data");
    site.run(&["disk", "rebuild", "--from", "old", "net/server-1"]).expect_complaint(&["epoch 1", "docs/backups.md"]);
    shell(&site, "rm -f net/server-*/servers.json");
    on_all_disks(&site, &["rebuild", "--from", "old"]);
    on_all_disks(&site, &["vouch", "--despite-lost-votes"]);
    start(&mut site);
}

/// All servers have lost their records, and are rebuilt at the last block of an epoch. `then` is done to them before they start.
fn waits_at_the_end_of_an_epoch(then: &str) {
    let mut site = with_an_old_state(1);
    shell(
        &site,
        "rm -r mixed/log/epoch-1-*; for n in 0 1 2 3; do (cd net/server-$n; rm -rf data voted servers.json); done",
    );
    on_all_disks(&site, &["rebuild", "--from", "mixed"]);
    shell(&site, then);
    (0..SERVERS).for_each(|server| site.serve_aloud(server));
    until("it says why it waits", || {
        assert!((0..4).all(|server| status(&site, server)["ready"] != true), "a second history has begun");
        said(&site, 3).contains("a confirmed write may be gone")
    });
}

#[test]
fn servers_that_are_rebuilt_at_the_end_of_an_epoch_begin_no_second_history() {
    waits_at_the_end_of_an_epoch("true");
}

#[test]
fn servers_without_records_do_not_take_a_new_epoch_for_a_new_network() {
    waits_at_the_end_of_an_epoch("rm -rf net/server-*/voted");
}

#[test]
fn a_server_that_lacks_the_new_rules_stops_and_says_why_at_every_start() {
    let site = site();
    let rules = Rules::NEWEST.version + 1;
    let id = propose(&site, &format!("SET RULES {rules}"));
    site.sql(&relay(&site, &id, 27)).expect("committed");
    let enact = || site.sql_with(&["--timeout", "10"], &format!("ENACT '{id}'")).lines().remove(0);
    assert_eq!(enact()["code"], "too_few_servers_ready");

    // This plays a later release. Each server puts its row right after ten seconds.
    let (runtime, light_client) = (tokio::runtime::Runtime::new().unwrap(), site.light_client());
    let claim = async |server: usize| {
        let key = SecretKey::from_hex(&site.read(&format!("net/server-{server}/key"))).unwrap();
        let announcement = Announcement { url: None, peer_address: None, rules, incarnation: None };
        let signed = light_client
            .sign(&key, vec![Statement::Govern(Governance::Announce { announcement, last_at: None })])
            .await;
        tokio::time::timeout(Duration::from_secs(3), light_client.send(&signed.unwrap())).await
    };
    let pids = Vec::from_iter((0..SERVERS).map(|server| site.pid(server)));
    // An announcement has no receipt, so its outcome says nothing.
    drop(runtime.block_on(async { tokio::join!(claim(0), claim(1), claim(2)) }));
    let count_claims = || site.rows(&format!("SELECT count(*) FROM troth_servers WHERE rules = {rules}"));
    until("the chain has the claims", || count_claims() == json!([[3]]));
    assert_ne!(enact()["status"], "rejected");

    let why = format!("the network runs version {rules} of the rules");
    until("a quorum has stopped", || pids.iter().filter(|&&pid| !is_running(pid)).count() >= 3);
    for server in (0..SERVERS).filter(|&server| !is_running(pids[server])) {
        let log = said(&site, server as u16);
        assert!(log.contains(&why) && !log.contains("fetching from peers"), "{log}");
        site.run(&["serve", &format!("net/server-{server}")]).expect_complaint(&[&why, "update Troth"]);
    }
}
