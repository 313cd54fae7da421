//! A disk that fails under the block log stops a real server with the right error, and is never taken for damage.

use crate::{
    faulty_machine::Fault,
    harness::{Site, payment, until},
    rejoining::{DATA, from_server_0},
};
use rustix::io::Errno;
use serde_json::json;

#[track_caller]
fn assert_stops_saying(site: &Site, words: &str) {
    until("server 0 stops", || ["error: ", "damaged"].iter().any(|word| site.read("said-0").contains(word)));
    let said = site.read("said-0");
    assert!(!said.contains("damaged") && !said.contains("panic"), "{said}");
    until("its error is whole", || site.read("said-0").ends_with("start again\n"));
    let said = site.read("said-0");
    assert!(said.contains(&format!("error: the disk of net/server-0/data/log failed: {words}")), "{said}");
}

/// Each fault strikes once. So the disk works again by the time that the server could try it, or try again.
#[test]
fn a_full_disk_a_failed_sync_and_a_failed_read_each_stop_the_server_with_their_own_error() {
    let faults = [
        (Fault::WriteError, Errno::NOSPC, "it is full: No space left on device"),
        (Fault::SyncError, Errno::IO, "a sync failed: Input/output error"),
        (Fault::ReadError, Errno::IO, "Input/output error"),
    ];
    let mut site = Site::openhand(4);
    site.kill([0]);
    for (id, (fault, error, words)) in (1..).zip(faults) {
        let strike = |site: &Site| site.set_fault(0, fault, error.raw_os_error().into());
        // The log is read at a start, and seldom after it.
        if let Fault::ReadError = fault {
            strike(&site);
            site.serve_on_faulty_machine(0);
        } else {
            site.serve_on_faulty_machine(0);
            from_server_0(&site, "SELECT 1 FROM funds");
            strike(&site);
        }
        site.sql(&payment(id, 1, 7, 500)).expect("committed");
        assert_stops_saying(&site, words);
    }

    site.serve_aloud(0);
    site.kill([1]);
    site.sql(&payment(4, 1, 7, 500)).expect("committed");
    assert_eq!(from_server_0(&site, "SELECT count(*) FROM entries"), json!([[4]]));
    assert!(!site.read("said-0").contains("snapshot") && !site.path(DATA).join("damaged").exists());
}

/// While the engine opens some of its archives, its panics leave out their cause.
#[test]
fn no_failed_write_of_a_start_is_taken_for_damage() {
    let mut site = Site::openhand(4);
    site.sql(&payment(1, 1, 7, 500)).expect("committed");
    site.kill([0]);
    for spared in 0..12 {
        site.set_fault(0, Fault::CallsSpared, spared);
        site.set_fault(0, Fault::WriteError, Errno::NOSPC.raw_os_error().into());
        site.serve_on_faulty_machine(0);
        assert_stops_saying(&site, "it is full");
    }
}
