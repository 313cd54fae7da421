//! `BATCH`, through the proxy and in `troth sql`.

use super::{KEY, Proxy};
use crate::harness::Site;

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
