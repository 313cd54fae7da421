//! What the system's tools see of a validator's threads.

use crate::harness::{Site, payment, until};
use std::{collections::BTreeSet, fs};

#[test]
fn each_part_that_has_a_thread_to_itself_gives_that_its_name() {
    let site = Site::openhand(4);
    site.sql(&payment(1, 1, 7, 500)).expect("committed");
    until("server 0 has named its threads", || {
        let threads = fs::read_dir(format!("/proc/{}/task", site.pid(0))).unwrap().flatten();
        let names =
            BTreeSet::from_iter(threads.filter_map(|thread| fs::read_to_string(thread.path().join("comm")).ok()));
        ["executor", "certifier", "saver", "gossip", "router"].iter().all(|name| names.contains(&format!("{name}\n")))
    });
}
