//! A state of the first history may be the last copy of confirmed writes, so no state of a second history replaces it.

use crate::{
    epochs::same_rules,
    governance::pass,
    harness::{Output, Site, payment, until},
    mirrors::{assert_serves, said, status, url, wait_for_blocks},
    rejoining::files_in,
    relay::{Exchange, relay},
    restores::{shell, until_ready},
};
use std::{
    collections::HashMap,
    fs,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
};
use troth_database::{Database, MemoryBudget};
use troth_model::{Hash, Header, HeaderDomain, Height, Request, Rules, SecretKey, Timestamp};
use troth_trie::DiskStore;

/// Four servers, each of which has a backup from before the payment.
pub fn with_backups() -> Site {
    back_up(Site::openhand(4))
}

/// The same under rules 3, where a second history has the name of the first, and so shows as a fork.
fn with_backups_under_rules_3() -> Site {
    back_up(Site::openhand_under(Rules::V3, 4))
}

fn back_up(mut site: Site) -> Site {
    wait_for_blocks(&site, 8);
    site.kill(0..4);
    for server in 0..4 {
        shell(&site, &format!("cp -a net/server-{server} backup-{server}"));
        site.serve(server);
    }
    wait_for_blocks(&site, 8);
    site
}

pub fn begin_second_history(site: &mut Site, servers: usize) {
    for server in 0..servers {
        shell(site, &format!("rm -r net/server-{server}; cp -a backup-{server} net/server-{server}"));
        site.allow_second_history(server, servers..4);
        site.serve(server);
    }
}

/// Returns the height that it names.
pub fn until_stopped_at_fork(site: &Site, n: u16, folder: &str) -> u64 {
    let before = said(site, n).matches("installed the snapshot").count();
    until("it stops at the fork", || {
        assert_eq!(said(site, n).matches("installed the snapshot").count(), before, "it has replaced its state");
        said(site, n).contains("the chain has forked") && !site.path(folder).join("pid").exists()
    });
    said(site, n).split("final at height ").nth(1).unwrap().split(',').next().unwrap().parse().unwrap()
}

#[test]
fn a_mirror_stops_at_a_fork_and_keeps_all_that_it_has_executed() {
    let mut site = with_backups_under_rules_3();
    shell(&site, "mkdir net/mirror-4; echo 'timing.save_interval_ms = 60000' > net/mirror-4/settings.toml");
    site.mirror(4, &[]);
    assert_serves(&site, 4, 1);
    let served = status(&site, 4)["height"].as_u64().unwrap();
    site.kill(0..4);
    begin_second_history(&mut site, 4);
    let height = until_stopped_at_fork(&site, 4, "net/mirror-4");
    assert!(height >= served);

    let state = |site: &Site| fs::read(site.path("net/mirror-4/data/state/segments")).unwrap();
    let kept = state(&site);
    site.mirror(4, &[]);
    assert_eq!(until_stopped_at_fork(&site, 4, "net/mirror-4"), height);
    // This stands for any reason to fetch a snapshot, such as damage or trimmed blocks.
    shell(&site, "mkdir net/mirror-4/data/snapshot");
    site.mirror(4, &[]);
    assert_eq!(until_stopped_at_fork(&site, 4, "net/mirror-4"), height);
    assert!(state(&site) == kept);

    shell(&site, "mv net/mirror-4/data net/mirror-4/data.kept");
    site.mirror(4, &[]);
    until_ready(&site, 4);
}

#[test]
fn an_outstanding_write_of_one_history_is_not_sent_to_another() {
    let mut site = with_backups_under_rules_3();
    let seen = site.sql(&payment(1, 1, 7, 5)).expect("committed")["proven_at"].as_u64().unwrap();
    let upstream = url(&site, 0);
    let swallowing = relay(move |exchange| exchange.target.contains("query").then(|| exchange.pass_to(&upstream))?);
    until("a write is signed, and reaches no validator", || {
        site.sql_with(&["--server", &swallowing, "--timeout", "3", "--expire", "600"], &payment(2, 1, 7, 5)).statuses()
            == ["unknown"]
    });
    let seen = seen.max(status(&site, 0)["height"].as_u64().unwrap());
    site.kill(0..4);
    begin_second_history(&mut site, 4);
    until("the second history is the longer", || status(&site, 0)["height"].as_u64() > Some(seen));

    let asked = site.run(&["outcome", "--network", "net/network.json", "--home", "home", "--format", "json"]);
    assert!(asked.expect("unknown")["reason"].as_str().unwrap().contains("fork"), "{}", asked.stdout);
    let found = site.sql_with(&["--home", "new", "--strict"], "SELECT count(*) FROM entries").expect("verified");
    assert_eq!(found["rows"], serde_json::json!([[0]]));
}

/// Server 3 is down, and has a payment that the second history lacks.
fn with_an_absent_server() -> Site {
    let mut site = with_backups();
    site.sql(&payment(1, 1, 7, 500)).expect("committed");
    // A server saves at least every 32 blocks.
    wait_for_blocks(&site, 40);
    let height = status(&site, 0)["height"].as_u64();
    until("it has saved", || status(&site, 3)["height"].as_u64() >= height);
    site.kill(0..4);
    begin_second_history(&mut site, 3);
    until_ready(&site, 0);
    site
}

#[test]
fn a_server_does_not_replace_a_state_of_the_first_history() {
    let mut site = with_an_absent_server();
    wait_for_blocks(&site, 40);
    shell(&site, "rm -r net/server-3/data/log");
    site.serve_aloud(3);
    until_stopped_at_fork(&site, 3, "net/server-3");
}

#[test]
fn nor_does_it_in_place_of_a_long_replay() {
    let mut site = with_an_absent_server();
    site.sql_with(&["--home", "new"], &payment(2, 1, 7, 500)).expect("committed");
    site.kill(0..3);
    for server in 0..3 {
        site.set(server, "block_interval_ms", 1);
        site.serve(server);
    }
    (0..20).for_each(|_| wait_for_blocks(&site, 50));
    // Their logs then begin here, so that it meets no block of their history before it has chosen.
    site.kill(0..3);
    shell(&site, "mv net/server-0/data kept; rm -r net/server-[12]/data");
    for server in 0..3 {
        let folder = format!("net/server-{server}");
        assert_eq!(site.run(&["disk", "rebuild", "--from", "kept", &folder]).code, 0);
        site.allow_second_history(server, [3]);
        site.set(server, "block_interval_ms", 250);
    }
    (0..3).for_each(|server| site.serve(server));
    until_ready(&site, 0);
    site.set(3, "shortcut_gain_ms", 0);
    site.serve_aloud(3);
    until_stopped_at_fork(&site, 3, "net/server-3");
}

/// All servers are down. Server 3 has a payment in its log, and a state from before it. Returns a header from after it.
fn with_a_payment_only_in_the_log(site: Site) -> (Site, Header) {
    site.sql(&payment(1, 1, 7, 500)).expect("committed");
    wait_for_blocks(&site, 2);
    let height = status(&site, 0)["height"].as_u64().unwrap();
    let proven = tokio::runtime::Runtime::new()
        .unwrap()
        .block_on(async { site.light_client().reached_header(Height(height)).await });
    until("server 3 has later blocks", || status(&site, 3)["height"].as_u64() > Some(height + 2));
    site.kill(0..4);
    shell(&site, "cp backup-3/data/state/segments net/server-3/data/state");
    (site, proven.unwrap().value.into_inner().unwrap())
}

/// The same, but the others have begun a second history. Returns the height that the first is known to have reached.
pub fn with_an_absent_log() -> (Site, u64) {
    leave_a_log_behind(with_backups())
}

fn leave_a_log_behind(site: Site) -> (Site, u64) {
    let (mut site, header) = with_a_payment_only_in_the_log(site);
    begin_second_history(&mut site, 3);
    until_ready(&site, 0);
    until("the second history is the longer", || status(&site, 0)["height"].as_u64() > Some(header.height.0 + 20));
    site.set(3, "save_interval_ms", 60_000);
    (site, header.height.0)
}

/// Server 0 must be down.
fn rebuild_from_server_3(site: &Site) -> Output {
    shell(site, "rm -rf net/server-0/data");
    site.run(&["disk", "rebuild", "--from", "net/server-3/data", "net/server-0"])
}

fn rebuilt_height(output: &Output) -> u64 {
    assert_eq!(output.code, 0, "{}", output.stderr);
    let after = output.stdout.split("height ").nth(1).unwrap();
    after.split(|c: char| !c.is_ascii_digit()).next().unwrap().parse().unwrap()
}

#[test]
fn a_server_whose_last_writes_are_only_in_its_log_stops_and_they_can_be_rebuilt() {
    let (mut site, paid) = with_an_absent_log();
    for _ in 0..2 {
        site.serve_aloud(3);
        until_stopped_at_fork(&site, 3, "net/server-3");
    }
    site.kill(0..3);
    assert!(rebuilt_height(&rebuild_from_server_3(&site)) >= paid);
}

/// Server 3 comes back after `epochs` of the second history have ended, and so would follow as a mirror does.
fn stops_after_missing_epochs(epochs: usize) {
    let (mut site, _) = with_an_absent_log();
    shell(&site, "rm -r home");
    (0..epochs).for_each(|_| pass(&site, &same_rules()));
    // The second start knows of the later epoch, and as after a power cut, only the log shows what the server has executed.
    for _ in 0..2 {
        site.serve_aloud(3);
        until_stopped_at_fork(&site, 3, "net/server-3");
        shell(&site, "rm -f net/server-3/executed");
    }
    shell(&site, "rm net/server-*/servers.json");
    assert_payment_is_recovered(&mut site, "net/server-3/data");
}

#[test]
fn it_also_stops_if_it_has_missed_the_end_of_an_epoch() {
    stops_after_missing_epochs(1);
}

#[test]
fn it_also_stops_if_it_has_missed_several_epochs() {
    stops_after_missing_epochs(3);
}

/// Server 3 fetches a state before it has replayed its log, because of what `harm` does in its `data`.
fn stops_before_replaying(harm: &str) {
    let (mut site, paid) = with_an_absent_log();
    for _ in 0..2 {
        shell(&site, &format!("cd net/server-3/data; {harm}"));
        site.serve_aloud(3);
        assert!(until_stopped_at_fork(&site, 3, "net/server-3") >= paid);
    }
    shell(&site, "mv net/server-3/data first");
    site.serve_aloud(3);
    until_ready(&site, 3);
    assert!(said(&site, 3).contains("is joining another history"));
    shell(&site, "mkdir -p first/state; cp backup-3/data/state/segments first/state");
    assert_payment_is_recovered(&mut site, "first");
}

/// Follows the steps in docs/restoring.md.
fn assert_payment_is_recovered(site: &mut Site, from: &str) {
    site.kill((0..4).filter(|server| site.path(format!("net/server-{server}/pid")).exists()));
    shell(site, &format!("cp -aL {from} recovered; rm -r net/server-[0-3]/data"));
    for server in 0..4 {
        let folder = format!("net/server-{server}");
        rebuilt_height(&site.run(&["disk", "rebuild", "--from", "recovered", &folder]));
        site.allow_second_history(server, []);
    }
    (0..4).for_each(|server| site.serve(server));
    until_ready(site, 0);
    let answer =
        site.sql_with(&["--home", "recovering"], "SELECT amount FROM entries WHERE id = 1;").expect("verified");
    assert_eq!(answer["rows"], serde_json::json!([[500]]));
}

#[test]
fn so_does_one_whose_state_sync_was_interrupted() {
    stops_before_replaying("mkdir -p snapshot");
}

#[test]
fn so_does_one_whose_state_is_missing() {
    stops_before_replaying("rm -rf state");
}

#[test]
fn so_does_one_whose_state_cannot_be_read() {
    stops_before_replaying("yes | head -c 100000 > state/segments");
}

#[test]
fn so_does_one_whose_log_cannot_be_opened() {
    let (mut site, paid) = with_an_absent_log();
    damage_all(&site, "net/server-3/data/log");
    site.serve_aloud(3);
    assert!(until_stopped_at_fork(&site, 3, "net/server-3") >= paid);
}

/// The restart has ended its epoch, so it would follow as a mirror does.
#[test]
fn and_one_whose_log_cannot_be_opened_and_that_knows_of_the_restart() {
    let (mut site, paid) = with_an_absent_log();
    damage_all(&site, "net/server-3/data/log");
    shell(&site, "cp net/server-0/servers.json net/server-3");
    site.serve_aloud(3);
    assert!(until_stopped_at_fork(&site, 3, "net/server-3") >= paid);
}

#[test]
fn so_does_one_without_a_state_while_the_second_history_is_the_shorter() {
    let mut site = with_backups();
    site.kill(0..4);
    for server in 0..4 {
        site.set(server, "block_interval_ms", 1);
        site.serve(server);
    }
    (0..10).for_each(|_| wait_for_blocks(&site, 50));
    let reached = status(&site, 0)["height"].as_u64();
    until("server 3 is level", || status(&site, 3)["height"].as_u64() >= reached);
    site.kill(0..4);
    begin_second_history(&mut site, 3);
    until_ready(&site, 0);
    shell(&site, "rm -r net/server-3/data/state");
    site.serve_aloud(3);
    let height = until_stopped_at_fork(&site, 3, "net/server-3");
    assert!(status(&site, 0)["height"].as_u64().unwrap() < height);
}

#[test]
fn so_does_a_mirror_whose_state_cannot_be_read() {
    let mut site = with_backups();
    site.mirror(4, &[]);
    assert_serves(&site, 4, 1);
    crate::mirrors::kill(&site, 4);
    site.kill(0..4);
    begin_second_history(&mut site, 4);
    damage_all(&site, "net/mirror-4/data/state");
    site.mirror(4, &[]);
    until_stopped_at_fork(&site, 4, "net/mirror-4");
}

pub fn damage_all(site: &Site, folder: &str) {
    for file in files_in(&site.path(folder)) {
        let mut bytes = fs::read(&file).unwrap();
        bytes.iter_mut().step_by(50).for_each(|byte| *byte ^= 1);
        fs::write(file, bytes).unwrap();
    }
}

/// The folders of release 0.1.0 have no such record.
#[test]
fn without_a_record_of_its_newest_block_a_server_keeps_its_log_and_state() {
    let (mut site, _) = with_an_absent_log();
    shell(&site, "rm net/server-3/executed; mkdir net/server-3/data/snapshot");
    site.serve_aloud(3);
    until_ready(&site, 3);
    assert!(said(&site, 3).contains("data/kept-1"));
    wait_for_blocks(&site, 8);
    assert_payment_is_recovered(&mut site, "net/server-3/data/kept-1");
}

#[test]
fn a_record_from_before_the_fork_does_not_let_the_log_go() {
    let (mut site, _) = with_an_absent_log();
    shell(
        &site,
        "cp backup-3/executed net/server-3; cd net/server-3; mv data old; cp -a old data; mkdir data/snapshot",
    );
    site.serve_aloud(3);
    until_ready(&site, 3);
    assert_payment_is_recovered(&mut site, "net/server-3/data/kept-1");
}

#[test]
fn a_state_sync_within_one_history_keeps_nothing() {
    let mut site = Site::openhand(4);
    wait_for_blocks(&site, 8);
    for harm in ["mkdir snapshot", "rm -r state", "yes | head -c 100000 > state/segments"] {
        site.kill([3]);
        shell(&site, &format!("cd net/server-3/data; {harm}"));
        site.serve_aloud(3);
        until_ready(&site, 3);
        assert!(said(&site, 3).contains("installed the snapshot") && !site.path("net/server-3/data/kept-1").exists());
    }
}

/// A new label makes the record incomplete, as a reboot does.
#[test]
fn nor_does_one_after_a_power_cut_if_the_log_can_be_read() {
    let mut site = Site::openhand(4);
    for harm in ["mkdir snapshot", "rm -r state"] {
        wait_for_blocks(&site, 8);
        site.kill([3]);
        // A power cut also takes the last blocks from the record.
        shell(&site, &format!("cd net/server-3/data; touch label; mv label network-*; rm ../executed; {harm}"));
        site.serve_aloud(3);
        until_ready(&site, 3);
        assert!(said(&site, 3).contains("installed the snapshot") && !site.path("net/server-3/data/kept-1").exists());
        pass(&site, &same_rules());
    }
}

/// The mirror starts from a state of before the fork, and so asks for heights that the validator's old log has filled.
#[test]
fn a_server_that_has_joined_the_second_history_serves_no_block_of_the_first() {
    let (mut site, _) = leave_a_log_behind(with_backups_under_rules_3());
    shell(&site, "rm -r net/server-3/executed net/server-3/data/state");
    site.serve_aloud(3);
    until_ready(&site, 3);
    shell(&site, "mkdir -p net/mirror-4/data; cp -a backup-3/data/state net/mirror-4/data");
    site.write("net/mirror-4/settings.toml", "timing.catch_up_timeout_ms = 3000");
    site.mirror(4, &[url(&site, 3)]);
    until("the mirror is ready", || {
        assert!(!said(&site, 4).contains("they are not final"), "it was given blocks of the first history");
        status(&site, 4)["ready"] == true
    });
}

/// A server that replays saves its state with the newest certificate that it has heard of.
#[test]
fn a_certificate_of_another_history_does_not_stop_a_rebuild_but_one_of_another_state_does() {
    let (site, header) = with_a_payment_only_in_the_log(with_backups());
    let save_certificate = |header: Header| {
        let (id, domain) = (header.id(), HeaderDomain::new(&site.network().founding));
        let key = |server| SecretKey::from_hex(&site.read(&format!("net/server-{server}/key"))).unwrap();
        let signatures = (0..4).map(|server| (server, key(server).sign(&domain.message(&id)))).collect();
        let store = Arc::new(DiskStore::open(&site.path("net/server-3/data/state")).unwrap());
        let (database, _) = Database::open(store, MemoryBudget::of_cache(1 << 20)).unwrap();
        database.save_checkpoint(database.checkpoint(), &id.certificate(4, &signatures)).unwrap();
    };
    save_certificate(Header { state: Hash::default(), ..header.clone() });
    rebuild_from_server_3(&site).expect_complaint(&["is not this network's"]);

    save_certificate(Header { block: Hash::default(), time: Timestamp(header.time.0 + 60_000), ..header.clone() });
    assert!(rebuilt_height(&rebuild_from_server_3(&site)) >= header.height.0);
}

/// The snapshot is planned while the volume with the state is out of reach, and so cannot be checked against that state.
/// The record of the newest block is removed, since it would stop the server before there is a plan.
#[test]
fn nor_by_a_snapshot_that_was_planned_without_that_state() {
    let mut site = with_an_absent_server();
    wait_for_blocks(&site, 60);
    shell(&site, "rm net/server-3/executed");
    shell(&site, "mv net/server-3/data/state away; ln -s ../../../volume net/server-3/data/state");
    site.serve_aloud(3);
    until("it has nowhere to put its snapshot", || {
        said(&site, 3).contains("cannot create") && !site.path("net/server-3/pid").exists()
    });
    shell(&site, "mv away volume");
    let state = |site: &Site| fs::read(site.path("volume/segments")).unwrap();
    let kept = state(&site);
    site.serve_aloud(3);
    until_stopped_at_fork(&site, 3, "net/server-3");
    assert!(state(&site) == kept);
}

/// Without a record, nothing shows which history such a state is of. A later one must not take the place of the first.
#[test]
fn states_that_cannot_be_read_are_kept() {
    let mut site = with_an_absent_server();
    let data = site.path("net/server-3/data");
    let state_in = |folder: &str| fs::read(data.join(folder).join("state/segments")).unwrap();
    let mut damaged = Vec::new();
    for number in 1..=4 {
        let folder = format!("kept-{number}");
        damage_all(&site, "net/server-3/data/state");
        damaged.push((folder.clone(), state_in(".")));
        shell(&site, "rm -r net/server-3/data/log net/server-3/executed");
        site.serve_aloud(3);
        until_ready(&site, 3);
        site.kill([3]);
        assert!(said(&site, 3).contains(&folder));
        assert!(damaged.iter().all(|(folder, bytes)| state_in(folder) == *bytes), "a damaged state is gone");
    }
}

#[test]
fn the_record_alone_stops_a_server_whose_state_cannot_be_read_and_whose_log_is_gone() {
    let mut site = with_an_absent_server();
    let state = site.path("net/server-3/data/state/segments");
    damage_all(&site, "net/server-3/data/state");
    let damaged = fs::read(&state).unwrap();
    shell(&site, "rm -r net/server-3/data/log");
    site.serve_aloud(3);
    until_stopped_at_fork(&site, 3, "net/server-3");
    assert!(fs::read(&state).unwrap() == damaged);
}

/// A new label makes the record incomplete, as a reboot does.
#[test]
fn a_server_mends_itself_after_each_of_many_power_cuts_and_keeps_only_one_compared_state() {
    mends_itself_after_each(|site| site.kill([3]));
}

#[test]
fn so_does_one_whose_power_cuts_erase_its_memory_too() {
    mends_itself_after_each(|site| site.power_off([3]));
}

fn mends_itself_after_each(cut_power: fn(&Site)) {
    let mut site = Site::openhand(4);
    let data = site.path("net/server-3/data");
    fs::create_dir(data.join("kept-1.copy")).unwrap();
    for number in 1..=5 {
        wait_for_blocks(&site, 8);
        cut_power(&site);
        shell(&site, "cd net/server-3/data; touch label; mv label network-*");
        damage_all(&site, "net/server-3/data/log");
        site.serve_aloud(3);
        until_ready(&site, 3);
        let kept = data.join(format!("kept-{number}"));
        assert!(!files_in(&kept.join("log")).is_empty());
        assert_eq!(kept.join("state").exists(), number == 1);
    }
    assert!(files_in(&data.join("kept-1.copy")).is_empty());
}

/// The second history stands still. Whichever peer is asked for an old header answers from the first.
#[test]
fn a_peer_with_the_first_history_does_not_vouch_for_a_snapshot_of_the_second() {
    let mut site = with_backups_under_rules_3();
    site.sql(&payment(1, 1, 7, 500)).expect("committed");
    wait_for_blocks(&site, 40);
    let height = status(&site, 0)["height"].as_u64();
    until("it has saved", || status(&site, 3)["height"].as_u64() >= height);
    site.kill([3]);
    wait_for_blocks(&site, 2);
    let (last, catalogue) = (status(&site, 0)["height"].as_u64().unwrap(), site.light_client().catalogue().hash());
    let old_replies = Arc::new(Vec::from_iter((1..=last).map(|height| {
        let query = Header::query(Height(height));
        let body = Request::new(Height(0), catalogue, query.clone()).encode();
        let exchange = Exchange { method: "POST".into(), target: "/v1/query?again".into(), body };
        (query, exchange.pass_to(&url(&site, 0)).unwrap())
    })));
    site.kill(0..3);
    begin_second_history(&mut site, 3);
    until_ready(&site, 0);
    until("the second history is the longer", || status(&site, 0)["height"].as_u64() > Some(last + 16));
    site.kill([2]);

    let peer = |server| {
        let (old_replies, url) = (old_replies.clone(), url(&site, server));
        relay(move |exchange| {
            let asked = Request::decode(&exchange.body).ok().map(|request| request.query);
            let old = old_replies.iter().find(|(query, _)| Some(query) == asked.as_ref());
            old.map(|(_, reply)| reply.clone()).or_else(|| exchange.pass_to(&url))
        })
    };
    site.redirect_state_sync(3, [peer(0), peer(1), url(&site, 2), url(&site, 3)]);
    shell(&site, "rm -r net/server-3/data/log");
    let state = |site: &Site| fs::read(site.path("net/server-3/data/state/segments")).unwrap();
    let kept = state(&site);
    site.serve_aloud(3);
    until_stopped_at_fork(&site, 3, "net/server-3");
    assert!(said(&site, 3).contains("fetching a snapshot"), "no peer answered from the first history");
    assert!(state(&site) == kept && !site.path("net/server-3/data/snapshot").exists());
}

/// The first history was dated a day ahead, and the second has passed its height.
#[test]
fn a_certificate_of_the_first_history_does_not_make_a_mirror_seem_behind() {
    let mut site = with_backups();
    site.kill(0..4);
    for server in 0..4 {
        site.set(server, "clock_ahead_s", 86_400);
        site.serve(server);
    }
    until_ready(&site, 0);
    let body = Request::new(Height(0), site.light_client().catalogue().hash(), Header::query(Height(0))).encode();
    let question = Exchange { method: "POST".into(), target: "/v1/query?again".into(), body };
    let old_reply = question.pass_to(&url(&site, 0)).unwrap();
    let last = status(&site, 0)["height"].as_u64().unwrap();
    site.kill(0..4);
    begin_second_history(&mut site, 4);
    until("the second history is the longer", || status(&site, 0)["height"].as_u64() > Some(last));

    let (is_lying, lies) = (Arc::new(AtomicBool::new(false)), Arc::new(AtomicUsize::new(0)));
    let (lying, told, voter) = (is_lying.clone(), lies.clone(), url(&site, 1));
    let liar = relay(move |exchange| {
        if !lying.load(Relaxed) || exchange.target != question.target {
            return exchange.pass_to(&voter);
        }
        told.fetch_add(1, Relaxed);
        Some(old_reply.clone())
    });
    site.mirror(4, &[url(&site, 0), liar]);
    until_ready(&site, 4);
    is_lying.store(true, Relaxed);
    until("the mirror has read a lie, and asks again", || lies.load(Relaxed) >= 2);
    let lag_ms = status(&site, 4)["lag_ms"].as_u64().unwrap();
    assert!(lag_ms < 3_600_000, "it says that it is {lag_ms} ms behind");
    assert_serves(&site, 4, 1);
}

/// The first history was dated a day ahead and is still the longer. The liar can prove each of its headers.
#[test]
fn nor_does_one_of_a_height_that_the_second_history_has_not_reached() {
    let mut site = with_backups_under_rules_3();
    site.kill(0..4);
    for server in 0..4 {
        site.set(server, "clock_ahead_s", 86_400);
        site.set(server, "block_interval_ms", 1);
        site.serve(server);
    }
    (0..10).for_each(|_| wait_for_blocks(&site, 50));
    let (catalogue, last) = (site.light_client().catalogue().hash(), status(&site, 0)["height"].as_u64().unwrap());
    let old_replies = HashMap::<_, _>::from_iter((0..=last).map(|height| {
        let body = Request::new(Height(0), catalogue, Header::query(Height(height))).encode();
        let question = Exchange { method: "POST".into(), target: "/v1/query?again".into(), body };
        (question.body.clone(), question.pass_to(&url(&site, 0)).unwrap())
    }));
    site.kill(0..4);
    begin_second_history(&mut site, 4);
    until_ready(&site, 0);

    let (is_lying, lies) = (Arc::new(AtomicBool::new(false)), Arc::new(AtomicUsize::new(0)));
    let (lying, told, voter) = (is_lying.clone(), lies.clone(), url(&site, 1));
    let liar = relay(move |exchange| {
        if !lying.load(Relaxed) {
            return exchange.pass_to(&voter);
        }
        old_replies.get(&exchange.body).cloned().inspect(|_| _ = told.fetch_add(1, Relaxed))
    });
    site.mirror(4, &[url(&site, 0), liar]);
    until_ready(&site, 4);
    // So the second history stays the shorter, however long the rest takes.
    site.kill(0..4);
    is_lying.store(true, Relaxed);
    until("the mirror has read a lie, and asks again", || lies.load(Relaxed) >= 2);
    assert!(status(&site, 4)["height"].as_u64().unwrap() < last);
    let lag_ms = status(&site, 4)["lag_ms"].as_u64().unwrap();
    assert!(lag_ms < 3_600_000, "it says that it is {lag_ms} ms behind");
}

#[test]
fn a_mirror_that_starts_beside_a_shorter_second_history_serves_no_last_known_state() {
    let mut site = with_backups_under_rules_3();
    site.kill(0..4);
    for server in 0..4 {
        site.set(server, "block_interval_ms", 1);
        site.serve(server);
    }
    site.mirror(4, &[]);
    (0..8).for_each(|_| wait_for_blocks(&site, 50));
    until_ready(&site, 4);
    site.kill(0..4);
    until("the mirror has saved its last blocks", || status(&site, 4)["stalled_ms"].as_u64() > Some(8000));
    crate::mirrors::kill(&site, 4);
    begin_second_history(&mut site, 4);
    until_ready(&site, 0);
    site.mirror(4, &[]);
    until("the mirror is ahead", || said(&site, 4).contains("which no upstream has reached"));
    let options = ["--last-known", "--timeout", "4", "--server", &url(&site, 4), "--home", "new"];
    let refused = site.sql_with(&options, "SELECT id FROM entries").expect("timeout");
    // A client refuses any state of rules 3, so its reason and the mirror's own reply show that none was offered.
    assert!(!refused["reason"].as_str().unwrap().contains("voted for rules 4"), "{refused}");
    let body = Request::new(Height(0), site.light_client().catalogue().hash(), Header::query(Height(0))).encode();
    let question = Exchange { method: "POST".into(), target: "/v1/query?last-known".into(), body };
    let [of_voter, of_mirror] = [0, 4].map(|n| question.pass_to(&url(&site, n)).unwrap().head);
    assert!(of_voter.starts_with("HTTP/1.1 200") && of_mirror.starts_with("HTTP/1.1 503"), "{of_voter}{of_mirror}");
}

/// The first repetition finds the fork, and the second finds its evidence in the home.
#[test]
fn an_import_whose_rows_were_lost_with_their_history_stops_at_the_fork() {
    let mut site = with_backups_under_rules_3();
    site.write("gifts.csv", "id,charity,fund,kind,amount,at\n2,1,7,donation,5,2026-03-14\n");
    let import = crate::import::args("gifts.csv");
    assert_eq!(site.run(&import).code, 0);
    let seen = (0..4).map(|server| status(&site, server)["height"].as_u64()).max().unwrap();
    site.kill(0..4);
    begin_second_history(&mut site, 4);
    (0..4).for_each(|server| until_ready(&site, server));
    until("the second history is the longer", || status(&site, 0)["height"].as_u64() > seen);
    for _ in 0..2 {
        let output = site.run(&import);
        output.expect_complaint(&[".fork"]);
        assert!(!output.stderr.contains("row imported"), "{}", output.stderr);
    }
}

/// Three servers have begun a second history, which is far shorter than the first. Server 3 is down, and its folder is of the first.
pub fn with_a_short_second_history() -> Site {
    let mut site = with_backups();
    site.kill(0..4);
    for server in 0..4 {
        site.set(server, "block_interval_ms", 1);
        site.serve(server);
    }
    site.sql(&payment(1, 1, 7, 500)).expect("committed");
    (0..12).for_each(|_| wait_for_blocks(&site, 50));
    let height = status(&site, 0)["height"].as_u64();
    until("server 3 has those blocks", || status(&site, 3)["height"].as_u64() >= height);
    site.kill(0..4);
    site.set(3, "block_interval_ms", 250);
    begin_second_history(&mut site, 3);
    until_ready(&site, 0);
    site
}

#[test]
fn a_server_whose_state_is_ahead_of_the_second_history_stops_and_does_not_halt_that() {
    let mut site = with_a_short_second_history();
    (1..3).for_each(|server| until_ready(&site, server));
    site.serve_aloud(3);
    until_stopped_at_fork(&site, 3, "net/server-3");
    site.sql_with(&["--home", "new"], &payment(2, 1, 7, 500)).expect("committed");
}

/// Its finalization may be of a higher view than the second history has reached, whichever is the longer.
#[test]
fn a_server_whose_log_the_second_history_has_passed_starts_no_engine() {
    let (mut site, _) = with_an_absent_log();
    (1..3).for_each(|server| until_ready(&site, server));
    wait_for_blocks(&site, 20);
    // It gives up on peers that take two seconds, as they can on a busy machine.
    until("it stops before its engine starts", || {
        site.serve_aloud(3);
        until_stopped_at_fork(&site, 3, "net/server-3");
        !said(&site, 3).contains("started server=3")
    });
}

/// Four servers without data. An epoch has ended between the backups `older` and `newer`.
fn with_two_backups() -> Site {
    let site = Site::openhand(4);
    assert_eq!(site.run(&["backup", "take", "older", "--network", "net/network.json"]).code, 0);
    pass(&site, &same_rules());
    wait_for_blocks(&site, 40);
    assert_eq!(site.run(&["backup", "take", "newer", "--network", "net/network.json"]).code, 0);
    site.kill(0..4);
    shell(&site, "rm -rf net/server-*/data net/server-*/servers.json");
    site
}

fn start_from_older_backup(site: &mut Site, server: usize) {
    let folder = format!("net/server-{server}");
    assert_eq!(site.run(&["backup", "restore", "--lose-later-writes", "older", &folder]).code, 0);
    site.serve(server);
}

#[test]
fn a_plain_restore_from_the_first_history_does_not_disturb_the_second() {
    let mut site = with_two_backups();
    (0..4).for_each(|server| start_from_older_backup(&mut site, server));
    (0..4).for_each(|server| until_ready(&site, server));
    site.kill([3]);
    shell(&site, "rm -r net/server-3/data");
    let restore = ["backup", "restore", "newer", "net/server-3"];
    let newer = crate::salvage::read(&site, "newer", "SELECT id FROM funds")["height"].as_u64();
    if status(&site, 0)["height"].as_u64().is_some_and(|height| Some(height + 4) < newer) {
        site.run(&restore).expect_complaint(&["started again from before"]);
    }
    shell(&site, "rm net/server-3/executed");
    assert_eq!(site.run(&restore).code, 0);
    site.serve_aloud(3);
    until_stopped_at_fork(&site, 3, "net/server-3");
    site.sql_with(&["--home", "new"], &payment(2, 1, 7, 500)).expect("committed");
}

#[test]
fn a_server_that_joins_without_data_does_not_sit_out_the_views_of_the_first_history() {
    let mut site = with_a_short_second_history();
    shell(&site, "rm -r net/server-3/data");
    site.serve_aloud(3);
    until_ready(&site, 3);
    site.kill([0]);
    site.sql_with(&["--home", "new"], &payment(2, 1, 7, 500)).expect("committed");
}

/// It fetches the backup's own state, which both histories have.
#[test]
fn nor_does_one_that_fetches_its_state_before_the_second_history_begins() {
    let mut site = with_two_backups();
    (0..2).for_each(|server| start_from_older_backup(&mut site, server));
    site.serve_aloud(3);
    until("it has waited for a new block", || said(&site, 3).contains("needs a state from its peers"));
    start_from_older_backup(&mut site, 2);
    until("it has a state", || said(&site, 3).contains("installed the snapshot"));
    (0..4).for_each(|server| until_ready(&site, server));
    site.kill([0]);
    site.sql_with(&["--home", "new"], &payment(2, 1, 7, 500)).expect("committed");
}

#[test]
fn a_server_with_only_a_log_of_the_first_history_keeps_that_once_and_joins() {
    let mut site = with_a_short_second_history();
    shell(&site, "cd net/server-3; rm -r data/state executed");
    site.serve_aloud(3);
    until_ready(&site, 3);
    assert_eq!(said(&site, 3).matches("installed the snapshot").count(), 1);
    shell(&site, "cp -a backup-3/data/state net/server-3/data/kept-1");
    assert_payment_is_recovered(&mut site, "net/server-3/data/kept-1");
}

#[test]
fn a_late_server_that_knows_a_later_epoch_of_the_first_history_does_not_halt_the_second() {
    let mut site = with_backups();
    pass(&site, &same_rules());
    crate::missed_epochs::until_it_has_a_proof(&site, 3);
    site.kill(0..4);
    begin_second_history(&mut site, 3);
    until_ready(&site, 0);
    // A server saves at least every 32 blocks.
    wait_for_blocks(&site, 40);
    site.kill(0..3);
    // One has stored that proof, and the others ask for it as they start.
    shell(&site, "cp net/server-3/servers.json net/server-0");
    site.serve(3);
    until("server 3 runs", || !status(&site, 3).is_null());
    (1..3).for_each(|server| site.serve(server));
    std::thread::sleep(std::time::Duration::from_secs(5));
    site.serve(0);
    site.sql_with(&["--home", "new", "--server", &url(&site, 1)], &payment(1, 1, 7, 500)).expect("committed");
}

#[test]
fn a_late_server_that_is_restored_forgets_the_epochs_of_the_first_history() {
    let mut site = Site::openhand(4);
    assert_eq!(site.run(&["backup", "take", "backup", "--network", "net/network.json"]).code, 0);
    pass(&site, &same_rules());
    crate::missed_epochs::until_it_has_a_proof(&site, 3);
    site.kill(0..4);
    shell(&site, "rm -rf net/server-*/data net/server-[012]/servers.json");
    for server in 0..3 {
        let folder = format!("net/server-{server}");
        assert_eq!(site.run(&["backup", "restore", "--lose-later-writes", "backup", &folder]).code, 0);
        site.serve_aloud(server);
    }
    assert_eq!(site.run(&["backup", "restore", "backup", "net/server-3"]).code, 0);
    site.serve(3);
    until("the second history is about to begin", || said(&site, 0).contains("vouched for despite lost votes"));
    until_ready(&site, 0);
    until_ready(&site, 3);
    site.sql_with(&["--home", "new"], &payment(1, 1, 7, 500)).expect("committed");
}

/// Server 3 and a mirror have no data, and have the first history's proofs in both of their files.
#[test]
fn late_servers_whose_files_prove_epochs_of_the_first_history_join_the_second() {
    let mut site = with_backups();
    pass(&site, &same_rules());
    crate::missed_epochs::until_it_has_a_proof(&site, 3);
    site.write("net/server-3/network.json", site.run(&["cluster", "export", "--network", "net/network.json"]).stdout);
    site.kill(0..4);
    begin_second_history(&mut site, 3);
    until_ready(&site, 0);
    shell(&site, "rm -r net/server-3/data; mkdir net/mirror-4; cp net/server-3/servers.json net/mirror-4");
    site.serve_aloud(3);
    site.mirror(4, &[]);
    (3..5).for_each(|server| until_ready(&site, server));
    site.kill([0, 3]);
    site.serve_aloud(3);
    until_ready(&site, 3);
    site.sql_with(&["--home", "new"], &payment(1, 1, 7, 500)).expect("committed");
}
