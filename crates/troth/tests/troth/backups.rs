//! A network whose newest data is gone starts again from its backups, as `docs/restoring.md` says.

use crate::{
    faulty_machine::Fault,
    harness::{Site, payment, signal, until},
    mirrors::{said, status, wait_for_blocks},
    restores::{shell, until_ready},
};
use rustix::process::Signal;
use serde_json::json;
use std::{fs, ops::Range, thread, time::Duration};

/// Four servers that have stopped. Each was backed up in turn, to `backup-N`, just after payment N + 1.
fn with_rolling_backups() -> Site {
    let mut site = Site::openhand(4);
    for server in 0..4 {
        site.sql(&payment(server as u64 + 1, 1, 7, 500)).expect("committed");
        // A server saves at least every 32 blocks.
        wait_for_blocks(&site, if server == 0 { 40 } else { 8 });
        let height = status(&site, 0)["height"].as_u64();
        until("it has the payment", || status(&site, server as u16)["height"].as_u64() >= height);
        site.kill([server]);
        shell(&site, &format!("cp -a net/server-{server} backup-{server}"));
        if server == 0 {
            // The later backups then hold an incarnation that its own lacks.
            assert_eq!(site.run(&["disk", "restored", "net/server-0"]).code, 0);
        }
        site.serve(server);
        until_ready(&site, server as u16);
    }
    site.sql(&payment(5, 1, 7, 500)).expect("committed");
    wait_for_blocks(&site, 8);
    site.kill(0..4);
    site
}

fn restore(site: &Site, servers: Range<usize>) {
    servers.for_each(|n| shell(site, &format!("rm -r net/server-{n}; cp -a backup-{n} net/server-{n}")));
}

fn allow_second_history(site: &Site, servers: Range<usize>) {
    servers.for_each(|server| site.allow_second_history(server, []));
}

/// The client is a new one, since the old one has seen the first history.
fn assert_goes_on_from_payment(site: &Site, servers: Range<u16>, last: u64) {
    servers.clone().for_each(|server| until_ready(site, server));
    site.sql_with(&["--home", "new"], &payment(9, 1, 7, 500)).expect("committed");
    let found = site.sql_with(&["--home", "new"], "SELECT id FROM entries ORDER BY id").expect("verified");
    assert_eq!(found["rows"], json!(Vec::from_iter((1..=last).chain([9]).map(|id| [id]))));
    for server in servers {
        let entries = || fs::read_dir(site.path(format!("net/server-{server}/voted"))).unwrap().flatten();
        let is_incarnation = |entry: &fs::DirEntry| entry.file_name().to_string_lossy().starts_with("takeover-");
        until("the operator's word is used up", || entries().filter(|entry| !is_incarnation(entry)).count() == 1);
    }
}

#[test]
fn a_network_goes_on_from_the_newest_of_its_backups() {
    let mut site = with_rolling_backups();
    restore(&site, 0..4);
    allow_second_history(&site, 0..4);
    (0..4).for_each(|server| site.serve(server));
    assert_goes_on_from_payment(&site, 0..4, 4);
}

/// Server 3 is intact. Server 0 has a copy of its whole folder, and server 1 only of its `data`.
#[test]
fn it_waits_for_an_absent_validator_that_its_operators_have_not_named() {
    let mut site = with_rolling_backups();
    shell(&site, "rm -r net/server-1/data; cp -a backup-1/data net/server-1");
    [0..1, 2..3].into_iter().for_each(|server| restore(&site, server));
    for server in 0..3 {
        site.allow_second_history(server, (server == 2).then_some(0));
        site.serve_aloud(server);
    }
    let option = format!("--without {} added", crate::following::key_of(&site, 3));
    until("they say why they wait", || (0..3).all(|server| said(&site, server).contains(&option)));
    // It says so every 10 s, and would go on after 30.
    until("they have outwaited a late peer", || said(&site, 0).matches(&option).count() >= 5);
    assert!(status(&site, 0)["height"].is_null());
    let report = site.run(&["status", "--network", "net/network.json", "--format", "csv"]).stdout;
    assert!(report.contains("waits for validator 3 before it begins a second history"), "{report}");
    site.serve(3);
    assert_goes_on_from_payment(&site, 0..4, 5);
}

#[test]
fn it_does_so_though_that_server_starts_last() {
    let mut site = with_rolling_backups();
    restore(&site, 0..4);
    allow_second_history(&site, 0..4);
    (0..3).for_each(|server| site.serve(server));
    // They would otherwise begin after 2 s.
    thread::sleep(Duration::from_secs(5));
    site.serve(3);
    assert_goes_on_from_payment(&site, 0..4, 4);
}

#[test]
fn a_quorum_of_backups_will_do() {
    let mut site = with_rolling_backups();
    restore(&site, 0..3);
    (0..3).for_each(|server| site.allow_second_history(server, [3]));
    (0..3).for_each(|server| site.serve(server));
    assert_goes_on_from_payment(&site, 0..3, 3);
}

/// A plain vouching leaves them silent, and they save that decision.
#[test]
fn beside_one_whole_disk_nothing_is_lost_and_an_earlier_silence_is_lifted() {
    let mut site = with_rolling_backups();
    restore(&site, 1..4);
    assert_eq!(site.run(&["disk", "vouch", "net/server-1", "net/server-2", "net/server-3"]).code, 0);
    (0..3).for_each(|server| site.serve_aloud(server));
    until("one waits", || (1..3).any(|server| said(&site, server).contains("may have lost votes, so it needs")));
    site.kill(1..3);
    allow_second_history(&site, 1..4);
    (1..4).for_each(|server| site.serve(server));
    assert_goes_on_from_payment(&site, 0..4, 5);
}

/// Server 0 catches up while the chain stands still, so its log has the last payment, and its engine's journal is old.
#[test]
fn the_newest_data_counts_though_its_server_has_not_voted_since() {
    let mut site = with_rolling_backups();
    restore(&site, 0..1);
    (0..3).for_each(|server| site.serve_aloud(server));
    until("it has followed its peers", || said(&site, 0).contains("may have lost votes, so it needs"));
    site.kill(0..3);
    restore(&site, 1..4);
    allow_second_history(&site, 1..4);
    (0..4).for_each(|server| site.serve(server));
    assert_goes_on_from_payment(&site, 0..4, 5);
}

#[test]
fn one_backup_of_data_will_do() {
    let mut site = with_rolling_backups();
    restore(&site, 0..4);
    shell(&site, "for n in 0 1 3; do rm -r net/server-$n/data; done");
    allow_second_history(&site, 0..4);
    (0..4).for_each(|server| site.serve(server));
    assert_goes_on_from_payment(&site, 0..4, 3);
}

/// Each log was copied some seconds before its state, as from a running server.
fn with_states_newer_than_logs(servers: Range<usize>) -> Site {
    let mut site = with_rolling_backups();
    (0..4).for_each(|server| site.serve(server));
    wait_for_blocks(&site, 40);
    let height = status(&site, 0)["height"].as_u64();
    (0..4).for_each(|server| until("it has saved", || status(&site, server)["height"].as_u64() >= height));
    site.kill(0..4);
    servers.for_each(|n| shell(&site, &format!("cp -a net/server-{n}/data/state backup-{n}/data")));
    restore(&site, 0..4);
    allow_second_history(&site, 0..4);
    (0..4).for_each(|server| site.serve_aloud(server));
    site
}

#[test]
fn one_sound_backup_will_do_beside_copies_of_running_servers() {
    let mut site = with_states_newer_than_logs(0..3);
    (0..3)
        .for_each(|server| until("it says why", || said(&site, server).contains("does not belong with the block log")));
    site.kill(0..3);
    shell(&site, "for n in 0 1 2; do mv net/server-$n/data net/server-$n/data.kept; done");
    allow_second_history(&site, 0..3);
    (0..3).for_each(|server| site.serve(server));
    assert_goes_on_from_payment(&site, 0..4, 4);
}

/// Returns what the command says. Their old data is kept as `data.kept`.
fn rebuild(site: &Site, servers: Range<usize>, backup: &str) -> String {
    let rebuild = |server| {
        let folder = format!("net/server-{server}");
        shell(site, &format!("[ ! -e {folder}/data ] || mv {folder}/data {folder}/data.kept"));
        let output = site.run(&["disk", "rebuild", "--from", backup, &folder]);
        assert_eq!(output.code, 0, "{}", output.stderr);
        output.stdout
    };
    servers.map(rebuild).collect()
}

/// The blocks of those states are on no disk, so the newest is taken back to the end of its log.
#[test]
fn copies_of_running_servers_will_do_by_themselves() {
    let mut site = with_states_newer_than_logs(0..4);
    (0..4)
        .for_each(|server| until("it says why", || said(&site, server).contains("does not belong with the block log")));
    site.run(&["disk", "rebuild", "--from", "backup-3/data", "net/server-0"]).expect_complaint(&["stop it first"]);
    site.kill(0..4);
    site.run(&["disk", "rebuild", "--from", "backup-3/data", "net/server-0"]).expect_complaint(&["move it away"]);
    shell(&site, "cp -a backup-3 unread");
    rebuild(&site, 0..4, "backup-3/data");
    shell(&site, "diff -r backup-3 unread");
    allow_second_history(&site, 0..4);
    (0..4).for_each(|server| site.serve(server));
    assert_goes_on_from_payment(&site, 0..4, 4);
}

/// The state is from after the first payment. The log's files are from two later moments, as in a slow copy.
#[test]
fn an_old_state_and_another_servers_torn_log_will_do_for_a_quorum() {
    let mut site = with_rolling_backups();
    shell(
        &site,
        "mkdir mixed; cp -a backup-0/data/state net/server-2/data/log mixed; rm -r mixed/log/*-blocks-values
         cp -a backup-2/data/log/*-blocks-values mixed/log; rm -r net/server-*/data",
    );
    assert!(rebuild(&site, 0..3, "mixed").contains("its rows are proven"));
    allow_second_history(&site, 0..4);
    (0..4).for_each(|server| site.serve(server));
    assert_goes_on_from_payment(&site, 0..4, 3);
}

/// They have forgotten votes, and the command says nothing of those.
#[test]
fn rebuilt_servers_begin_no_second_history_without_the_operators_word() {
    let mut site = with_rolling_backups();
    shell(&site, "rm -r net/server-[23]/voted");
    rebuild(&site, 0..4, "backup-1/data");
    (0..4).for_each(|server| site.serve_aloud(server));
    until("it says why", || said(&site, 3).contains("a confirmed write may be gone"));
    assert!((0..4).all(|server| status(&site, server)["height"].is_null()), "they have made a block");
}

/// The last copy is a mirror's state, of a later epoch. The mirror and its client follow the restarted network.
#[test]
fn a_backup_without_any_block_will_do() {
    let mut site = Site::openhand(4);
    crate::governance::pass(&site, &crate::epochs::same_rules());
    site.mirror(4, &[]);
    until_ready(&site, 4);
    let mirror = crate::mirrors::url(&site, 4);
    site.sql_with(&["--server", &mirror], &payment(1, 1, 7, 500)).expect("committed");
    signal(site.read("net/mirror-4/pid").trim().parse().unwrap(), Signal::TERM);
    until("the mirror has saved its state", || !site.path("net/mirror-4/pid").exists());
    site.kill(0..4);
    shell(&site, "rm -r net/server-*/data");

    let rebuild = |more: &[&str]| site.run(&[&["disk", "rebuild", "--from", "net/mirror-4/data"], more].concat());
    rebuild(&["net/server-0"]).expect_complaint(&["has no final block", "--signatures"]);
    for _ in 0..2 {
        rebuild(&["--signatures", "signed", "net/server-0"]).expect_complaint(&["1 of the 3 signatures"]);
    }
    let rebuilt = rebuild(&["--signatures", "signed", "net/server-1", "net/server-2", "net/server-3", "net/server-0"]);
    assert_eq!(rebuilt.code, 0, "{}", rebuilt.stderr);
    allow_second_history(&site, 0..4);
    (0..4).for_each(|server| site.serve(server));
    assert_goes_on_from_payment(&site, 0..4, 1);
    crate::histories::tell_all(&site);
    site.mirror(4, &[]);
    until_ready(&site, 4);
    site.sql_with(&["--server", &mirror], &payment(2, 1, 7, 500)).expect("committed");
}

/// The signed block is a fork already, so the three cannot take the later writes of server 3 from it.
#[test]
fn a_restart_by_signatures_says_how_to_go_on_from_an_intact_validator() {
    let mut site = with_rolling_backups();
    shell(&site, "rm -r backup-0/data/log net/server-[012]/data");
    let folders = ["net/server-0", "net/server-1", "net/server-2"];
    let signed =
        site.run(&[&["disk", "rebuild", "--from", "backup-0/data", "--signatures", "signed"], &folders[..]].concat());
    assert_eq!(signed.code, 0, "{}", signed.stderr);
    allow_second_history(&site, 0..3);
    (0..4).for_each(|server| site.serve_aloud(server));
    for words in ["has data of another history", "rebuild all the others from its data"] {
        until("it says what to do", || said(&site, 0).contains(words));
    }

    site.kill(0..4);
    rebuild(&site, 0..3, "net/server-3/data");
    allow_second_history(&site, 0..3);
    (0..4).for_each(|server| site.serve(server));
    assert_goes_on_from_payment(&site, 0..4, 5);
}

/// The log of server 0 has a final block above a gap.
#[test]
fn a_backup_of_a_server_that_lacked_blocks_will_do() {
    let mut site = with_rolling_backups();
    (0..4).for_each(|server| site.serve(server));
    // Their logs will begin at snapshots.
    for server in 2..4 {
        (0..4).for_each(|server| until_ready(&site, server));
        wait_for_blocks(&site, 8);
        site.kill([server]);
        shell(&site, &format!("rm -r net/server-{server}/data"));
        site.serve(server);
    }
    until_ready(&site, 3);
    site.kill(0..4);
    restore(&site, 0..1);
    site.set(0, "catch_up_timeout_ms", 5000);
    [0, 2, 3].into_iter().for_each(|server| site.serve_aloud(server));
    until("it lacks blocks", || said(&site, 0).contains("no peer has supplied the block"));
    site.kill([0, 2, 3]);

    site.set(0, "catch_up_timeout_ms", 30_000);
    shell(&site, "rm -r net/server-[123]/data");
    rebuild(&site, 0..4, "net/server-0/data.kept");
    allow_second_history(&site, 0..4);
    (0..4).for_each(|server| site.serve(server));
    until("the server that lacked blocks is ready", || status(&site, 0)["ready"] == true);
    assert_goes_on_from_payment(&site, 0..4, 1);
}

/// Links stand for mount points, which can no more be removed or renamed. Server 3 has lost its `data` altogether.
#[test]
fn data_is_rebuilt_on_the_volumes_that_held_it() {
    let (mut site, volume) = (with_rolling_backups(), tempfile::tempdir_in("/dev/shm").unwrap());
    std::os::unix::fs::symlink(volume.path(), site.path("volume")).unwrap();
    shell(
        &site,
        "mv net/server-0/data volume/0; ln -s ../../volume/0 net/server-0/data
         mkdir volume/0/lost+found volume/0/kept; mv volume/0/state volume/0/log volume/0/kept
         for part in state log; do
             mv net/server-1/data/$part volume/$part; ln -s ../../../volume/$part net/server-1/data/$part
         done
         rm -r net/server-2/data/* net/server-3/data",
    );
    let run = |server| site.run(&["disk", "rebuild", "--from", "backup-3/data", &format!("net/server-{server}")]);
    shell(&site, "mv volume/state/segments kept");
    run(1).expect_complaint(&["data/log/", "move it away"]);
    shell(&site, "mv kept volume/state/segments; mkdir volume/log/.kept; mv volume/log/* volume/log/.kept");
    run(1).expect_complaint(&["data/state/segments", "move it away"]);
    shell(&site, "mv volume/state/segments volume/state/kept");
    for output in (0..4).map(run) {
        assert_eq!(output.code, 0, "{}", output.stderr);
    }
    shell(
        &site,
        "for file in 0/state/segments 0/kept/state/segments state/segments state/kept; do test -s volume/$file; done",
    );
    shell(&site, "test -z \"$(find net/ volume/ -name rebuilding -o -name setting-aside)\"");
    allow_second_history(&site, 0..4);
    (0..4).for_each(|server| site.serve_aloud(server));
    assert_goes_on_from_payment(&site, 0..4, 4);
    assert!((0..4).all(|server| !said(&site, server).contains("snapshot")));
    site.kill(0..4);
}

fn wait_for_votes(site: &Site, server: usize, views: u64) {
    let last_view = || {
        let entries = fs::read_dir(site.path(format!("net/server-{server}/voted"))).unwrap().flatten();
        entries.filter_map(|entry| entry.file_name().to_str()?.split('-').next()?.parse::<u64>().ok()).max()
    };
    // A listing can miss the record while it is renamed.
    let wanted = std::iter::repeat_with(last_view).flatten().next().map(|view| view + views);
    until("it has voted in later views", || last_view() >= wanted);
}

/// A server can be stopped after it has saved a finalization, and before that block has come. Here its journal is
/// from later than the rest of its backup, which has the same effect. The block log's cursor is in the same file, so
/// hanging saves hold that still.
#[test]
fn a_backup_that_knows_of_a_final_block_which_it_lacks_will_do() {
    let mut site = with_rolling_backups();
    (0..3).for_each(|server| site.serve(server));
    site.serve_on_faulty_machine(3);
    until_ready(&site, 3);
    site.set_fault(3, Fault::SavesHang, 1);
    wait_for_blocks(&site, 80);
    wait_for_votes(&site, 3, 4);
    signal(site.pid(3), Signal::STOP);
    shell(&site, "rm -r backup-3; cp -a net/server-3 backup-3");
    signal(site.pid(3), Signal::CONT);
    wait_for_blocks(&site, 8);
    wait_for_votes(&site, 3, 4);
    site.kill(0..4);
    shell(&site, "rm -r backup-3/data/log/*-votes-*; cp -a net/server-3/data/log/*-votes-* backup-3/data/log");
    restore(&site, 0..4);
    allow_second_history(&site, 0..4);
    (0..4).for_each(|server| site.serve_aloud(server));
    until("it has started", || said(&site, 3).contains("despite lost votes"));
    thread::sleep(Duration::from_secs(30));
    until("it says what it lacks", || said(&site, 3).contains("no peer has supplied the block"));
    site.kill(0..4);

    rebuild(&site, 0..4, "backup-3/data");
    allow_second_history(&site, 0..4);
    (0..4).for_each(|server| site.serve(server));
    assert_goes_on_from_payment(&site, 0..4, 5);
}
