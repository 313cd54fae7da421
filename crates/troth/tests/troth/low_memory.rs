//! A real server whose machine runs out of memory.

use crate::{
    faulty_machine::Fault,
    harness::{Site, is_running, payment, until},
    mirrors::{status, wait_for_blocks},
};
use serde_json::json;

#[test]
fn it_stops_before_it_would_be_killed_says_what_it_needs_and_loses_nothing() {
    let mut site = Site::openhand(1);
    site.kill([0]);
    site.serve_on_faulty_machine(0);
    until("it is ready", || status(&site, 0)["ready"] == true);
    site.sql(&payment(1, 1, 7, 500)).expect("committed");
    let pid = site.pid(0);

    // Figures that cannot be read are no shortage.
    site.set_fault(0, Fault::HasOtherMemory, 1);
    wait_for_blocks(&site, 8);
    assert!(is_running(pid));

    site.write("meminfo", "MemTotal: 60000 kB\nMemFree: 1000 kB\nMemAvailable: 1000 kB\n");
    until("it has stopped", || !is_running(pid));
    let said = site.read("said-0");
    assert!(said.contains("stops for lack of memory") && said.contains("to at least 1091 MB"), "{said}");

    site.serve(0);
    until("it is ready again", || status(&site, 0)["ready"] == true);
    assert_eq!(site.rows("SELECT count(*) FROM entries"), json!([[1]]));
}
