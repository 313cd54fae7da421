//! `troth measure`: that it runs, and says what it did.

use crate::sandbox::{Run, read_until};
use serde_json::Value;
use std::fs;
use troth_lab::openhand;

fn output(command: &str) -> String {
    let mut run = Run::start(command);
    let said = read_until("\0", &mut run.process.stdout).unwrap_err();
    assert!(run.wait().success(), "{said}{}", run.complaint());
    said
}

fn report(command: &str) -> Value {
    serde_json::from_str(output(&format!("{command} --format json")).lines().last().unwrap()).unwrap()
}

#[test]
fn a_load_has_real_versions_and_each_run_goes_on_from_the_last() {
    let temp = tempfile::tempdir().unwrap();
    let dir = temp.path().display();
    let schema = format!("{}\nCREATE TABLE notes (id BIGINT PRIMARY KEY);", openhand::SCHEMA);
    fs::write(format!("{dir}/schema.sql"), schema).unwrap();
    // Blocks of 1,250 rows would have written the last of these entries at height 80.
    let queries = "SELECT * FROM notes; SELECT id FROM entries WHERE _since >= 80 * 65536 AND _since < 81 * 65536; \
        SELECT 1 / id FROM funds;";
    fs::write(format!("{dir}/queries.sql"), queries).unwrap();
    let load =
        report(&format!("measure --rows 100000 --seed 1 --ids random --schema {dir}/schema.sql --load-into {dir}/db"));
    assert!(load["load"]["disk_bytes_per_row"].as_f64() > Some(100.0), "{load}");

    let no_laps = format!("measure --from {dir}/db --warm-up 0 --paced 0 --flat-out 0");
    let asked = report(&format!("{no_laps} --saves 0 --questions 0 --sql {dir}/queries.sql"));
    assert_eq!([&asked["sql"][0]["rows"], &asked["sql"][1]["rows"]], [0, 1250]);
    assert!(asked["sql"][1]["refused"].is_null() && asked["sql"][2]["refused"].is_string(), "{asked}");

    let laps = "--lap 4 --warm-up 0 --paced 1 --flat-out 1 --rows-per-s 200 --queries-per-s 50 --updates 50";
    let first = report(&format!("measure --from {dir}/db {laps} --saves 0 --questions 5"));
    assert_eq!(first["start"]["earlier_writes"], 0);
    assert_eq!(first["classes"].as_array().unwrap().len(), 6);
    let figure = |part: &str, name: &str| first[part][name].as_f64().unwrap_or_else(|| panic!("{name} in {first}"));
    assert!((1.0..250.0).contains(&figure("paced", "rows_per_s")), "{first}");
    assert!((1.0..60.0).contains(&figure("paced", "queries_per_s")), "{first}");
    assert!(figure("paced", "cpu_us_per_row") > 0.0, "{first}");
    let written = ["paced", "flat_out"].map(|part| figure(part, "rows_per_s") * figure(part, "seconds"));

    let second = report(&format!("{no_laps} --saves 0 --questions 0"));
    assert!(second["start"]["earlier_writes"].as_f64() >= Some((written[0] + written[1]).round()), "{second}");
    let laps = "--lap 2 --warm-up 0 --paced 0 --batch 50 --block-rows 500 --queries-per-s 0 --saves 0 --questions 0";
    let batches = report(&format!("measure --from {dir}/db {laps}"));
    assert!(batches["flat_out"]["rows_per_s"].as_f64() > Some(0.0), "{batches}");
    // Its writes would be rejected if it went on from the number of transactions, and not of rows.
    let table = output(&format!("{no_laps} --saves 1 --questions 1"));
    assert!(table.contains("a block of 5000 rows") && table.contains("once a writer has deepened"), "{table}");
}

/// At Openhand's pace, 100,000 entries take 126,737 blocks. One in fifty of the first 90,000 is corrected.
#[test]
fn a_load_with_its_history_has_a_past_that_adds_up_and_can_be_written_to() {
    let temp = tempfile::tempdir().unwrap();
    let dir = temp.path().display();
    let counts = [
        ("entries FOR SYSTEM_TIME AS OF HEIGHT 126737", 100_000),
        ("troth_receipts FOR SYSTEM_TIME AS OF HEIGHT 126737", 101_800),
        ("troth_headers FOR SYSTEM_TIME AS OF HEIGHT 126737", 126_737),
        // Of these entries, 160 were corrected later, and every one of these quotas has been replaced.
        ("entries FOR SYSTEM_TIME AS OF HEIGHT 10138", 8_000),
        ("troth_quotas FOR SYSTEM_TIME AS OF HEIGHT 10138", 40),
        ("troth_quotas", 40),
    ];
    let queries = counts.map(|(table, count)| format!("SELECT COUNT(*) FROM {table} HAVING COUNT(*) = {count};"));
    fs::write(format!("{dir}/queries.sql"), queries.concat()).unwrap();
    let load = report(&format!("measure --rows 100000 --seed 1 --ids random --history --load-into {dir}/db"));
    // Without its history a row takes under 200 bytes, and without packed images over 500.
    let disk_bytes_per_row = load["load"]["disk_bytes_per_row"].as_f64().unwrap();
    assert!(load["history"] == true && (300.0..360.0).contains(&disk_bytes_per_row), "{load}");

    let no_laps = "--warm-up 0 --paced 0 --flat-out 0 --saves 0 --questions 0";
    let asked = report(&format!("measure --from {dir}/db {no_laps} --sql {dir}/queries.sql"));
    assert_eq!(asked["start"]["earlier_writes"], 20_000);
    for (n, query) in queries.iter().enumerate() {
        assert_eq!(asked["sql"][n]["rows"], 1, "{query} {}", asked["sql"][n]);
    }
}

#[test]
fn queries_are_not_charged_to_the_write_path() {
    let laps = "--lap 4 --warm-up 0 --paced 1 --flat-out 0 --saves 0 --questions 0";
    let report = report(&format!("measure --rows 100000 --seed 1 --rows-per-s 100 --queries-per-s 20000 {laps}"));
    let figure = |name: &str| report["paced"][name].as_f64().unwrap_or_else(|| panic!("{name} in {report}"));
    let write_path_cores = figure("cpu_us_per_row") * figure("rows_per_s") / 1e6;
    let proving_cores = figure("cpu_us_per_query") * figure("queries_per_s") / 1e6;
    assert!(write_path_cores + proving_cores < figure("cores"), "{report}");
}

#[test]
fn a_folder_without_a_load_is_refused() {
    let temp = tempfile::tempdir().unwrap();
    let mut run = Run::start(&format!("measure --from {}", temp.path().display()));
    assert!(!run.wait().success());
    assert!(run.complaint().contains("holds no load; make one with --load-into"));
}
