//! `troth measure`: that it runs, and says what it did.

use crate::sandbox::{Run, read_until};

#[test]
fn a_load_is_soaked_and_measured_once() {
    let temp = tempfile::tempdir().unwrap();
    let folder = temp.path().join("load");
    let mut load = Run::start(&format!("measure --rows 100000 --seed 1 --load-into {}", folder.display()));
    assert!(load.wait().success(), "{}", load.complaint());

    let soak = "--soak 1 --lap 8 --writes 200 --queries 50 --saves 0 --questions 5";
    let mut run = Run::start(&format!("measure --from {} {soak}", folder.display()));
    let said = read_until("once a writer has deepened", &mut run.process.stdout).unwrap();
    assert!(run.wait().success(), "{said}");
    let lap = said.lines().nth(2).unwrap().split_whitespace();
    let lap: Vec<f64> = lap.map(|figure| figure.parse().unwrap()).collect();
    let (rows_per_s, answers_per_s, bytes_a_row) = (lap[1], lap[6], lap[12]);
    assert!(
        (1.0..250.0).contains(&rows_per_s) && (1.0..60.0).contains(&answers_per_s) && bytes_a_row > 150.0,
        "{said}"
    );

    let mut again = Run::start(&format!("measure --from {}", folder.display()));
    assert!(!again.wait().success());
    assert!(again.complaint().contains("holds no unused load; make one with --load-into"));
}
