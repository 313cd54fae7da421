//! `BATCH`, through the proxy and in `troth sql`.

use super::{KEY, Proxy};
use crate::{harness::Site, mirrors::url, relay::relay};
use std::sync::{Mutex, mpsc};

#[test]
fn a_write_that_is_too_large_goes_in_batches_and_resumes_where_it_stopped() {
    let indexes = "CREATE INDEX ON t (n);".repeat(7);
    let mut site = Site::new();
    site.write(
        "schema.sql",
        format!("CREATE TABLE t (a TEXT, b INT, n INT CHECK (n < 100), PRIMARY KEY (a, b)); {indexes}"),
    );
    site.up(&["--servers", "4", "--schema", "schema.sql", "--quota", "1=500"]);
    let proxy = Proxy::start(&site, &KEY);
    for a in ["it''s", "k", "l", "m"] {
        proxy.psql(&format!("INSERT INTO t SELECT '{a}', b, 0 FROM generate_series(1, 3000) b")).ok();
    }
    let counts = || proxy.psql("SELECT n, count(*) FROM t GROUP BY 1 ORDER BY 1").ok().to_owned();
    let add = "UPDATE t x SET n = x.n + 1 WHERE b > 0 OR n < 0 -- all";
    assert!(proxy.psql(add).err.contains("BATCH"));
    assert!(proxy.psql(&format!("BEGIN; BATCH {add}")).err.contains("25001"));
    assert_eq!(proxy.psql(&format!("BATCH 12000 {add}")).ok(), "UPDATE 12000\n");
    assert_eq!(counts(), "1|12000\n");

    proxy.psql("UPDATE t SET n = 99 WHERE a = 'k' AND b = 1").ok();
    let stopped = proxy.psql(&format!("BATCH {add}")).err;
    assert!(stopped.contains("3000 rows have been written"), "{stopped}");
    proxy.psql("UPDATE t SET n = 1 WHERE n = 99").ok();
    let words = stopped.split('`').find(|part| part.starts_with("BATCH")).unwrap();
    assert_eq!(proxy.psql(&format!("{words} {add}")).ok(), "UPDATE 9000\n");
    assert_eq!(counts(), "2|12000\n");

    site.sql("BATCH DELETE FROM t WHERE upper(a) <> 'M';").expect("committed");
    assert_eq!(
        site.sql_with(&["--strict"], "SELECT count(*) FROM t").expect("verified")["rows"],
        serde_json::json!([[3000]])
    );
}

#[test]
fn a_lone_write_does_not_count_the_rows_of_a_cascade_that_the_proxy_had_not_heard_of() {
    let site = super::site_on("CREATE TABLE tree (id INT PRIMARY KEY, parent INT)");
    let proxy = Proxy::start(&site, &KEY);
    proxy.psql("INSERT INTO tree VALUES (1, NULL), (2, 1), (3, 2), (4, 1)").ok();
    crate::governance::pass(&site, "ALTER TABLE tree ADD FOREIGN KEY (parent) REFERENCES tree ON DELETE CASCADE");
    assert_eq!(crate::jobs::run_jobs(&site).code, 0);
    assert_eq!(proxy.psql("DELETE FROM tree WHERE id <= 2").ok(), "DELETE 2\n");
    assert_eq!(proxy.psql("SELECT count(*) FROM tree").ok(), "0\n");
}

#[test]
fn a_write_that_is_too_long_to_count_does_not_accuse_the_servers() {
    let site = super::site_on("CREATE TABLE lines (fund INT, line INT, PRIMARY KEY (fund, line))");
    let pairs = Vec::from_iter((0..900).map(|n| format!("({n}, {})", n % 50))).join(", ");
    let delete = format!("BEGIN; DELETE FROM lines WHERE (fund, line) IN ({pairs}); COMMIT");
    let said = Proxy::start(&site, &KEY).psql(&delete).err;
    assert!(said.contains("54000") && said.contains("several statements"), "{said}");
}

/// The run is killed while its nth transaction is on its way, which either has reached the network or has not.
#[test]
fn a_batch_that_was_killed_writes_no_row_twice_when_it_is_run_again() {
    let site = super::site_on("CREATE TABLE t (id INT PRIMARY KEY, n INT CHECK (n < 10))");
    site.sql("INSERT INTO t SELECT id, 0 FROM generate_series(1, 5) id").expect("committed");
    let batch = "BATCH 2 UPDATE t SET n = n + 1";
    for (round, (nth, arrives)) in (1..).zip([(1, true), (2, true), (2, false), (3, true)]) {
        let (upstream, sent, (held, is_held)) = (url(&site, 0), Mutex::new(Vec::new()), mpsc::channel());
        let holding = relay(move |exchange| {
            let mut sent = sent.lock().unwrap();
            if exchange.target.contains("submit") {
                // A request begins with the transaction's length, its signer and its salt.
                let start = exchange.body[..53].to_vec();
                let is_new = !sent.contains(&start);
                sent.extend(is_new.then_some(start));
            }
            let is_passed = sent.len() < nth;
            drop(sent);
            let response = (is_passed || arrives).then(|| exchange.pass_to(&upstream)).flatten();
            if !is_passed {
                let _ = held.send(());
            }
            response.filter(|_| is_passed)
        });
        let mut run = site.troth(&Site::sql_args(&["--server", &holding, "-c", batch])).spawn().unwrap();
        is_held.recv().unwrap();
        run.kill().and_then(|()| run.wait()).unwrap();
        if (nth, arrives) == (2, true) {
            // A run that fails before it has written anything leaves the record to the next.
            site.sql("UPDATE t SET n = n + 8 WHERE id = 5").expect("committed");
            site.sql(batch).expect("rejected");
            site.sql("UPDATE t SET n = n - 8 WHERE id = 5").expect("committed");
        }
        site.sql(batch).expect("committed");
        let counts = site.sql_with(&["--strict"], "SELECT n, count(*) FROM t GROUP BY n").expect("verified");
        assert_eq!(counts["rows"], serde_json::json!([[round, 5]]), "killed at transaction {nth}");
    }
}
