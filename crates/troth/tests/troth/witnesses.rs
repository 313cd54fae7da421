//! Mirrors and witnesses stop validators whose disks have gone back.

use crate::{
    first_starts::{founded_by_parties, join_all},
    harness::{Site, is_running, payment, until},
    histories::{restart, tell_all, with_a_backup},
    mirrors::{self, said, status, wait_for_blocks},
    reboots::assert_goes_on,
    relay::Exchange,
    restores::{shell, until_ready},
    rollbacks::{roll_back, take_snapshots},
};
use std::{fs, ops::Range};
use troth_model::{Height, Rules, Timestamp, wire};
use troth_node::veto::Evidence;

/// What the witness says goes to the file `said-9`.
fn start_witness(site: &mut Site) {
    site.spawn_aloud(9, site.troth(&["witness", "witness", "--network", "net/network.json"]));
}

fn kill_witness(site: &Site) {
    crate::harness::kill(site.read("witness/pid").trim().parse().unwrap());
}

/// The header in the folder of a witness or a mirror.
fn held_in(site: &Site, folder: &str) -> Option<Evidence> {
    let bytes = fs::read(site.path(folder).join("witnessed")).ok()?;
    Some(wire::decode(&bytes[33..bytes.len() - 8], usize::MAX, "header").unwrap())
}

fn until_witnessed(site: &Site, folder: &str) {
    wait_for_blocks(site, 8);
    let height = Height(status(site, 0)["height"].as_u64().unwrap());
    until("it holds the header", || held_in(site, folder).is_some_and(|held| held.header.height >= height));
}

/// Four running validators, with snapshots from before their second payment.
fn running_after_snapshots(mut site: Site) -> Site {
    site.sql(&payment(1, 1, 7, 5)).expect("committed");
    site.kill(0..4);
    take_snapshots(&site, 0..4);
    (0..4).for_each(|server| site.serve(server));
    assert_goes_on(&site, 0..4, 2);
    site
}

/// The same with a witness, once all disks have gone back. No validator runs.
fn rolled_back_beside_a_witness(site: Site) -> Site {
    let mut site = running_after_snapshots(site);
    start_witness(&mut site);
    until_witnessed(&site, "witness");
    site.power_off(0..4);
    roll_back(&site, 0..4);
    site
}

/// Waits for a declared restart to end, and writes it into the network's file.
fn accept_restart(site: &Site) {
    (0..4).for_each(|server| until_ready(site, server));
    until("the calls have ended", || (0..4).all(|server| !site.path(format!("net/server-{server}/restart")).exists()));
    wait_for_blocks(site, 2);
    tell_all(site);
}

/// Returns once each has logged its veto twice, which takes longer than a start without a veto.
fn assert_vetoed(site: &Site, servers: Range<u16>) {
    until("they are vetoed", || {
        assert!(servers.clone().all(|server| status(site, server)["height"].is_null()), "they have made a block");
        let has_logged = |server| said(site, server).matches("a witness has vetoed this start").count() >= 2;
        servers.clone().all(|server| status(site, server)["vetoed_at"].is_u64() && has_logged(server))
    });
}

#[test]
fn a_mirror_vetoes_a_rollback_of_every_disk_and_the_chain_goes_on_from_its_data() {
    let mut site = running_after_snapshots(Site::openhand(4));
    site.mirror(4, &[]);
    until_witnessed(&site, "net/mirror-4");
    site.power_off(0..4);
    roll_back(&site, 0..4);
    (0..4).for_each(|server| site.serve_aloud(server));
    assert_vetoed(&site, 0..4);
    assert!(said(&site, 0).contains("The mirror that calls itself \"mirror-4@"), "{}", said(&site, 0));
    assert!(said(&site, 4).contains("This mirror has the writes"), "{}", said(&site, 4));
    assert!(site.run(&["status", "--network", "net/network.json"]).stdout.contains("a witness has vetoed"));
    assert!(is_running(site.read("net/mirror-4/pid").trim().parse().unwrap()));

    // It has saved its last blocks without being stopped.
    mirrors::kill(&site, 4);
    site.kill(0..4);
    shell(&site, "for n in net/server-?; do mv $n/data $n/data.kept; done");
    let folders = ["net/server-0", "net/server-1", "net/server-2", "net/server-3"];
    let rebuild = ["disk", "rebuild", "--from", "net/mirror-4/data", "--signatures", "signed"];
    let rebuilt = site.run(&[&rebuild[..], &folders].concat());
    assert_eq!(rebuilt.code, 0, "{}", rebuilt.stderr);
    (0..4).for_each(|server| site.allow_second_history(server, []));
    (0..4).for_each(|server| site.serve(server));
    accept_restart(&site);
    site.mirror(4, &[]);
    assert_goes_on(&site, 0..5, 3);
}

#[test]
fn a_witness_that_has_restarted_vetoes_and_the_veto_outlasts_it_and_a_vouching() {
    let mut site = rolled_back_beside_a_witness(Site::openhand(4));
    kill_witness(&site);
    start_witness(&mut site);
    (0..4).for_each(|server| site.serve_aloud(server));
    assert_vetoed(&site, 0..4);
    kill_witness(&site);
    site.kill(0..4);
    assert_eq!(site.run(&["disk", "vouch", "net/server-0", "net/server-1", "net/server-2", "net/server-3"]).code, 0);
    (0..4).for_each(|server| site.serve_aloud(server));
    assert_vetoed(&site, 0..4);
}

/// Two validators have no word of their own, and the quorum needs one of them.
#[test]
fn a_declared_restart_goes_on_beside_a_witness_which_then_protects_the_new_history() {
    let mut site = rolled_back_beside_a_witness(Site::openhand_under(Rules::V3, 4));
    (0..2).for_each(|server| site.allow_second_history(server, []));
    (0..4).for_each(|server| site.serve_aloud(server));
    assert_second_history_is_protected(site);
}

/// The witness still shows the abandoned history's header at a power cut, since nobody has told it of the restart yet.
#[test]
fn so_does_one_that_names_its_history_once_the_witness_is_told_of_it() {
    let mut site = rolled_back_beside_a_witness(Site::openhand(4));
    (0..2).for_each(|server| site.allow_second_history(server, []));
    (0..4).for_each(|server| site.serve_aloud(server));
    accept_restart(&site);
    site.power_off(0..4);
    (0..4).for_each(|server| site.serve(server));
    (0..4).for_each(|server| until_ready(&site, server));
    kill_witness(&site);
    start_witness(&mut site);
    assert_second_history_is_protected(site);
}

fn assert_second_history_is_protected(mut site: Site) {
    let abandoned = held_in(&site, "witness").unwrap().header;
    shell(&site, "rm -r home home-2");
    assert_goes_on(&site, 0..4, 2);
    until("the witness follows", || held_in(&site, "witness").unwrap().header.time > abandoned.time);

    site.kill(0..4);
    shell(&site, "rm -r snapshot-?");
    take_snapshots(&site, 0..4);
    (0..4).for_each(|server| site.serve(server));
    assert_goes_on(&site, 0..4, 3);
    until_witnessed(&site, "witness");
    site.power_off(0..4);
    roll_back(&site, 0..4);
    (0..4).for_each(|server| site.serve_aloud(server));
    assert_vetoed(&site, 0..4);
}

#[test]
fn a_witness_vetoes_a_rollback_to_an_earlier_epoch() {
    let mut site = running_after_snapshots(Site::openhand(4));
    start_witness(&mut site);
    crate::governance::pass(&site, &crate::epochs::same_rules());
    until("the witness follows", || held_in(&site, "witness").is_some_and(|held| held.header.epoch == 1));
    site.power_off(0..4);
    roll_back(&site, 0..4);
    shell(&site, "rm -f net/server-?/servers.json");
    (0..4).for_each(|server| site.serve_aloud(server));
    assert_vetoed(&site, 0..4);
}

#[test]
fn so_does_one_that_has_lost_its_list_of_servers() {
    let mut site = running_after_snapshots(Site::openhand(4));
    start_witness(&mut site);
    crate::governance::pass(&site, &crate::epochs::same_rules());
    until("the witness follows", || held_in(&site, "witness").is_some_and(|held| held.header.epoch == 1));
    site.power_off(0..4);
    kill_witness(&site);
    roll_back(&site, 0..4);
    shell(&site, "rm -f net/server-?/servers.json witness/servers.json");
    start_witness(&mut site);
    (0..4).for_each(|server| site.serve_aloud(server));
    assert_vetoed(&site, 0..4);
}

/// The snapshots are of the history that was given up, and of later views than the restart.
fn assert_vetoes_a_rollback_across_a_restart(ends_an_epoch: bool) {
    let (mut site, from) = with_a_backup(4);
    if ends_an_epoch {
        crate::governance::pass(&site, &crate::epochs::same_rules());
        site.write("later.json", "");
    }
    wait_for_blocks(&site, 40);
    site.kill(0..4);
    take_snapshots(&site, 0..4);
    (0..4).for_each(|server| site.serve(server));
    (0..4).for_each(|server| until_ready(&site, server));
    restart(&mut site, 4, from);
    tell_all(&site);
    start_witness(&mut site);
    until_witnessed(&site, "witness");
    site.power_off(0..4);
    roll_back(&site, 0..4);
    shell(&site, "rm -f net/server-?/servers.json");
    (0..4).for_each(|server| site.serve_aloud(server));
    assert_vetoed(&site, 0..4);
    assert!(said(&site, 0).contains("rolled back to before the restart"), "{}", said(&site, 0));
}

#[test]
fn a_witness_vetoes_a_rollback_to_before_a_restart() {
    assert_vetoes_a_rollback_across_a_restart(false);
}

#[test]
fn so_it_does_if_the_history_that_was_given_up_had_ended_an_epoch() {
    assert_vetoes_a_rollback_across_a_restart(true);
}

#[test]
fn a_witness_that_has_seen_dates_in_the_future_protects_the_history_that_replaces_them() {
    let (mut site, from) = with_a_backup(4);
    site.kill(0..4);
    for server in 0..4 {
        site.set(server, "clock_ahead_s", 31_536_000);
        site.serve(server);
    }
    (0..4).for_each(|server| until_ready(&site, server));
    start_witness(&mut site);
    until_witnessed(&site, "witness");
    let abandoned = held_in(&site, "witness").unwrap().header;
    (0..4).for_each(|server| site.set(server, "clock_ahead_s", 0));
    restart(&mut site, 4, from);
    until("the witness follows", || held_in(&site, "witness").unwrap().header.time < abandoned.time);
}

#[test]
fn a_power_cut_on_all_needs_no_command_beside_a_witness_and_a_forger() {
    let mut site = Site::openhand(4);
    site.sql(&payment(1, 1, 7, 5)).expect("committed");
    start_witness(&mut site);
    until_witnessed(&site, "witness");
    let mut forged = held_in(&site, "witness").unwrap();
    (forged.header.height, forged.header.view, forged.header.time) = (Height(1 << 40), 1 << 40, Timestamp(1 << 50));
    let id = wire::encode(&forged.header.id());
    forged.certificate[..id.len()].copy_from_slice(&id);
    site.power_off(0..4);
    (0..4).for_each(|server| site.serve_aloud(server));
    until("the chain goes on", || {
        for server in 0..4 {
            let call =
                Exchange { method: "POST".into(), body: wire::encode(&Some(&forged)), ..Exchange::get("/v1/witness") };
            drop(call.pass_to(&mirrors::url(&site, server)));
        }
        status(&site, 0)["ready"] == true
    });
    assert_goes_on(&site, 0..4, 2);
    assert!(!said(&site, 0).contains("vetoed"), "{}", said(&site, 0));
}

/// A trusted validator does not listen, so the witness must reach one before a quorum runs. The others hear from that one.
fn assert_vetoed_if_started_in_turn(site: &mut Site) {
    site.serve_aloud(0);
    let files = || fs::read_dir(site.path("net/server-0/data/log")).unwrap().map(|entry| entry.unwrap().file_name());
    until("it has saved the veto", || files().any(|name| name.to_string_lossy().ends_with("-veto")));
    (1..4).for_each(|server| site.serve_aloud(server));
    assert_vetoed(site, 0..4);
}

#[test]
fn a_witness_vetoes_folders_that_were_left_behind_on_running_machines() {
    let (mut site, mut elsewhere) = (Site::openhand(4), Site::with_own_memory());
    site.kill(0..4);
    shell(&elsewhere, &format!("cp -a '{}' net", site.path("net").display()));
    for server in 0..4 {
        assert_eq!(elsewhere.run(&["disk", "vouch", &format!("net/server-{server}")]).code, 0);
        elsewhere.serve(server);
    }
    start_witness(&mut site);
    until_witnessed(&site, "witness");
    elsewhere.kill(0..4);
    assert_vetoed_if_started_in_turn(&mut site);
}

#[test]
fn a_witness_vetoes_a_second_first_start_by_keys_in_images_from_before_the_founding() {
    let mut site = founded_by_parties("mkdir image; cp ?.key image");
    (0..4).for_each(|server| site.serve(server));
    start_witness(&mut site);
    until_ready(&site, 0);
    until_witnessed(&site, "witness");
    site.power_off(0..4);
    shell(&site, "rm -rf net/server-? operator *.joined-*; mv image/* .");
    assert_eq!(join_all(&site), [true; 4]);
    assert_vetoed_if_started_in_turn(&mut site);
}
