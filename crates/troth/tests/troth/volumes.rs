//! A server's data may lie on other volumes than its folder, and those may come late.

use crate::{
    faulty_machine::Fault,
    harness::{Site, payment, until},
    mirrors::{said, status, wait_for_blocks},
    rejoining::files_in,
    restores::{shell, until_ready},
};
use serde_json::json;
use std::{fs, io::Write, os::unix::fs::MetadataExt};

const WAITS: &str = "needs a state from its peers";

#[test]
fn servers_whose_data_comes_late_try_it() {
    let mut site = Site::openhand(4);
    site.sql(&payment(1, 1, 7, 500)).expect("committed");
    site.kill(0..4);
    shell(&site, "for n in 0 1 2 3; do mv net/server-$n/data away-$n; ln -s ../../volume-$n net/server-$n/data; done");
    (0..4).for_each(|server| site.serve_aloud(server));
    (0..4).for_each(|server| until("it waits for its peers", || said(&site, server).contains(WAITS)));
    shell(&site, "for n in 0 1 2 3; do mv away-$n volume-$n; done");
    until("it waits on", || said(&site, 0).matches(WAITS).count() > 1);
    until("a server is back", || (0..4).any(|server| !status(&site, server).is_null()));
    (0..4).for_each(|server| until_ready(&site, server));
    assert_eq!(site.rows("SELECT id FROM entries"), json!([[1]]));
}

/// A loop of links stands for any error but a missing file.
#[test]
fn data_that_cannot_be_read_is_not_taken_for_missing() {
    let mut site = Site::openhand(4);
    site.kill(0..4);
    shell(&site, "mv net/server-0/data away; ln -s data net/server-0/data");
    site.serve_aloud(0);
    until("it has judged", || said(&site, 0).contains("cannot look for") || said(&site, 0).contains(WAITS));
    assert!(!said(&site, 0).contains(WAITS));
}

#[test]
fn a_state_that_comes_back_during_a_state_sync_is_not_replaced_by_an_older_one() {
    let mut site = Site::openhand(4);
    wait_for_blocks(&site, 40);
    site.kill(0..4);
    shell(&site, "for n in 1 2; do cp -a net/server-$n/data old-$n; done");
    (0..4).for_each(|server| site.serve(server));
    site.sql(&payment(1, 1, 7, 500)).expect("committed");
    // A server saves at least every 32 blocks.
    wait_for_blocks(&site, 40);
    site.kill(0..4);
    shell(&site, "for n in 1 2; do rm -r net/server-$n/data; mv old-$n net/server-$n/data; done");
    shell(&site, "mv net/server-0/data/state away");
    site.serve_aloud(0);
    until("it waits for its peers", || said(&site, 0).contains(WAITS));
    shell(&site, "mv away net/server-0/data/state");
    (1..3).for_each(|server| site.serve(server));
    let ends = ["installed the snapshot", "planned again"];
    until("it has a snapshot", || ends.iter().any(|end| said(&site, 0).contains(end)));
    assert!(!said(&site, 0).contains(ends[0]), "it has replaced its state");
    until("it can try its own again", || !site.path("net/server-0/data/snapshot").exists());
}

#[test]
fn a_state_and_a_log_on_another_volume_stay_there_through_a_state_sync() {
    let (mut site, volume) = (Site::openhand(4), tempfile::tempdir_in("/dev/shm").unwrap());
    site.sql(&payment(1, 1, 7, 500)).expect("committed");
    site.kill([0]);
    let (data, volume) = (site.path("net/server-0/data"), volume.path());
    let (from, to) = (data.display(), volume.display());
    shell(&site, &format!("for part in state log; do mv {from}/$part {to}; ln -s {to}/$part {from}/$part; done"));
    let inode = || fs::metadata(volume.join("state/segments")).unwrap().ino();
    let old = inode();
    for file in files_in(&volume.join("log")).iter().filter(|file| file.to_string_lossy().contains("blocks-values")) {
        let mut bytes = fs::read(file).unwrap();
        bytes[..4].copy_from_slice(b"rot!");
        fs::write(file, bytes).unwrap();
    }
    site.serve_aloud(0);
    until("it has a new state", || said(&site, 0).contains("installed the snapshot"));
    assert!(data.join("state").is_symlink() && data.join("log").is_symlink(), "the links are gone");
    assert!(inode() != old && volume.join("log/damaged").exists());

    until_ready(&site, 0);
    site.kill([0]);
    site.serve_aloud(0);
    until_ready(&site, 0);
    assert!(!said(&site, 0).contains("snapshot"));
    site.kill([1]);
    site.sql(&payment(2, 1, 7, 500)).expect("committed");
    site.kill([0]);
}

/// It runs the command that the document gives.
#[test]
fn each_backup_is_a_whole_copy_though_the_data_is_behind_a_link() {
    let document =
        include_str!("../../../../docs/restoring.md").split("## Copying a validator's folder").nth(1).unwrap();
    let recipe = document.split("```sh\n").nth(1).unwrap().split("```").next().unwrap();
    let site = Site::new();
    shell(&site, "mkdir FOLDER volume; ln -s ../volume FOLDER/data");
    for rows in ["old", "new"] {
        shell(&site, &format!("echo {rows} > volume/rows; {recipe}\nsleep 1"));
    }
    shell(&site, "rm -r FOLDER volume; cat BACKUP*/data/rows > found || true");
    assert_eq!(site.read("found"), "old\nnew\n");
}

#[test]
fn a_server_warns_if_it_has_no_room_for_a_state_sync_and_counts_no_holes() {
    let mut site = Site::openhand(4);
    site.kill([0]);
    // The file has 20 MB more of blocks, and then a hole of a gigabyte.
    let mut state = fs::File::options().append(true).open(site.path("net/server-0/data/state/segments")).unwrap();
    state.write_all(&Vec::from_iter((0..2_500_000).flat_map(|_| rand::random::<[u8; 8]>()))).unwrap();
    state.set_len(1 << 30).unwrap();
    state.sync_all().unwrap();
    for (free_bytes, warns) in [(100_000_000, false), (35_000_000, true)] {
        site.set_fault(0, Fault::FreeDiskBytes, free_bytes);
        site.serve_on_faulty_machine(0);
        until_ready(&site, 0);
        assert_eq!(said(&site, 0).contains("a state sync can need"), warns, "{}", said(&site, 0));
        site.kill([0]);
    }
}
