//! `troth size`: that its options found a network, and that its quotas follow the workload.

use crate::sandbox::{Run, read_until};

/// Returns what the command has printed, or else its complaint.
fn run(command: &str) -> Result<String, String> {
    let mut run = Run::start(command);
    let said = read_until("\0", &mut run.process.stdout).unwrap_err();
    if run.wait().success() { Ok(said) } else { Err(run.complaint()) }
}

#[test]
fn the_options_that_it_prints_found_a_network() {
    let temp = tempfile::tempdir().unwrap();
    let workloads =
        ["--rows-per-day 274000 --years 5 --largest 14 --peak 5000", "--rows-per-day 0 --imported 90000000"];
    for (n, workload) in workloads.into_iter().enumerate() {
        let said = run(&format!("size --members 40 {workload}")).unwrap();
        let (dir, options) = (temp.path().join(n.to_string()), said.lines().last().unwrap().trim());
        run(&format!("cluster init {} --server 127.0.0.1 {options}", dir.display())).unwrap();
    }
}

#[test]
fn the_busiest_charity_gets_twice_its_usual_day() {
    let schema = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/openhand/schema.sql");
    let said =
        run(&format!("size --schema {schema} --rows-per-day 274000 --years 5 --members 40 --largest 14")).unwrap();
    assert!(said.contains("500,392,500 rows"), "{said}");
    // It writes 38,360 rows a day, and each counts for about 1,200 bytes.
    assert!(said.contains("--quota-per-day 15,0=94 "), "{said}");
}

#[test]
fn figures_that_make_no_sense_are_refused() {
    for (options, complaint) in [
        ("--table nothing", "no table nothing"),
        ("--members 4 --largest 10", "less than an equal share"),
        ("--largest 99", "less than an equal share"),
        ("--imported 1000000000000 --row-bytes 60000", "more than any network can state"),
        ("--years 0", "--years"),
    ] {
        let said = run(&format!("size --rows-per-day 1 {options}")).unwrap_err();
        assert!(said.contains(complaint), "{said}");
    }
}
