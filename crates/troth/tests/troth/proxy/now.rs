//! A transaction has one `now()`, whatever its first statement is.

use super::{KEY, Proxy, site_on};
use std::process::Command;

#[test]
fn now_does_not_move_within_a_transaction() {
    let site = site_on("CREATE TABLE times (id SERIAL PRIMARY KEY, run INT, at TIMESTAMPTZ DEFAULT now())");
    let proxy = Proxy::start(&site, &KEY);
    let computed = "INSERT INTO times (run, at) SELECT RUN, now()";
    let scripts: [&[&str]; 5] = [
        &["BEGIN", computed, PAUSE, computed, "COMMIT"],
        &["BEGIN", computed, PAUSE, "INSERT INTO times (run) VALUES (RUN)", "COMMIT"],
        &["BEGIN", "DELETE FROM times WHERE id < 0", PAUSE, computed, "INSERT INTO times (run) VALUES (RUN)", "COMMIT"],
        &[
            "BEGIN ISOLATION LEVEL REPEATABLE READ",
            "SELECT * FROM times AS OF HEIGHT 0",
            PAUSE,
            computed,
            PAUSE,
            computed,
            "COMMIT",
        ],
        &["BEGIN", "INSERT INTO times (run, at) VALUES (RUN, now() + INTERVAL '0 months')", PAUSE, computed, "COMMIT"],
    ];
    for (run, script) in scripts.into_iter().enumerate() {
        let mut psql = Command::new("psql");
        psql.args(["-XAt", "--set=ON_ERROR_STOP=1", &proxy.url()]);
        script.iter().for_each(|line| _ = psql.args(["-c", &line.replace("RUN", &run.to_string())]));
        super::said(&mut psql).ok();
        let stored = proxy.psql(&format!("SELECT count(*), count(DISTINCT at) FROM times WHERE run = {run}"));
        assert_eq!(stored.ok(), "2|1\n", "{script:?}");
    }
    // The statements of one message are a transaction too.
    for (run, end) in [(8, ""), (9, "RETURNING id")] {
        let shown = proxy.psql(&format!("SELECT now(); INSERT INTO times (run) VALUES ({run}) {end}"));
        let stored = proxy.psql(&format!("SELECT at FROM times WHERE run = {run}"));
        assert_eq!(shown.ok().lines().next(), stored.ok().lines().next());
    }
}

/// Several blocks pass meanwhile.
const PAUSE: &str = r"\! sleep 1.5";
