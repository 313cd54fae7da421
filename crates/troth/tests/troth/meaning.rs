//! Statements whose proofs are sound, but which a client could take for other statements.

use crate::{
    governance::pass,
    harness::{Output, Site},
};
use serde_json::json;

const TABLES: &str = "CREATE TABLE funds (id BIGINT PRIMARY KEY, name TEXT, cap BIGINT);
    CREATE TABLE pay (id BIGINT PRIMARY KEY, fund BIGINT, amount BIGINT, due DATE);";

fn site(views: &str) -> Site {
    let mut site = Site::new();
    site.write("schema.sql", [TABLES, views].concat());
    site.write("funds.csv", "id,name,cap\n1,Wells,5\n2,Tents,500\n");
    site.write("pay.csv", "id,fund,amount,due\n1,1,1,2026-01-01\n2,1,10,2026-02-01\n3,2,100,2026-03-01\n");
    site.up(&["--servers", "1", "--schema", "schema.sql", "--load", "funds=funds.csv", "--load", "pay=pay.csv"]);
    site
}

fn verify(site: &Site, options: &[&str]) -> Output {
    site.run(&[&["verify", "saved", "--network", "net/network.json", "--format", "json"], options].concat())
}

#[test]
fn a_new_column_changes_no_view() {
    let views = [
        ("SELECT id FROM funds f WHERE EXISTS (SELECT 1 FROM pay WHERE fund = f.id AND amount > cap)", json!([[1]])),
        ("SELECT id FROM (SELECT p.*, -amount AS minus FROM pay p ORDER BY 5 LIMIT 1) s", json!([[3]])),
        ("SELECT name FROM funds f JOIN pay ON fund = f.id GROUP BY name HAVING count(*) > 1", json!([["Wells"]])),
        ("SELECT count(*) FROM funds NATURAL JOIN pay", json!([[2]])),
        ("SELECT count(*) FROM (SELECT * FROM pay UNION SELECT 9, 9, 9, NULL) s", json!([[4]])),
        ("SELECT amount > 0 AS cap, count(*) FROM pay GROUP BY cap", json!([[true, 3]])),
        ("SELECT * FROM v0", json!([[1]])),
    ];
    let declared = String::from_iter((0..).zip(&views).map(|(n, (query, _))| format!("CREATE VIEW v{n} AS {query};")));
    let added = "ALTER TABLE pay ADD COLUMN cap BIGINT; ALTER TABLE pay ADD COLUMN name TEXT;";
    let [by_proposal, by_schema_file] = [site(&declared), site(&(declared + added))];
    pass(&by_proposal, added);
    for site in [by_proposal, by_schema_file] {
        for (n, (query, rows)) in views.iter().enumerate() {
            // The home is new for the first, and holds the catalogue for the others.
            let answered = site.sql_with(&["--home", "reader", "--save", "saved"], &format!("SELECT * FROM v{n}"));
            for output in [answered, verify(&site, &[])] {
                assert_eq!(&output.expect("verified")["rows"], rows, "{query}");
            }
        }
        assert_eq!(site.rows("SELECT cap FROM v0 JOIN pay USING (id)"), json!([[null]]));
    }
}

#[test]
fn nothing_hides_a_second_moment() {
    let site = site(
        "CREATE VIEW totals AS SELECT sum(amount) FROM pay; CREATE VIEW opening AS SELECT * FROM pay AS OF HEIGHT 0;
        CREATE VIEW named AS SELECT name, amount FROM pay AS OF HEIGHT 0 JOIN funds f ON f.id = fund;",
    );
    site.sql("UPDATE pay SET amount = 0").expect("committed");
    for sql in [
        "SELECT * FROM totals EXCEPT SELECT sum(amount) FROM pay AS OF HEIGHT 0",
        "SELECT sum(amount) FROM pay EXCEPT SELECT * FROM totals AS OF HEIGHT 0",
        "SELECT * FROM pay EXCEPT SELECT * FROM (SELECT * FROM pay) p FOR SYSTEM_TIME AS OF HEIGHT 0",
        "WITH p AS (SELECT * FROM pay) SELECT * FROM p EXCEPT SELECT * FROM p AS OF HEIGHT 0",
        "SELECT * FROM pay EXCEPT SELECT * FROM opening",
        "SELECT cap, (SELECT sum(amount) FROM opening) FROM funds",
        "SELECT count(*) FROM opening, pay FOR SYSTEM_TIME ALL",
        "SELECT a.id FROM pay a JOIN pay AS OF HEIGHT 0 b ON a.id = b.id WHERE a.amount <> b.amount",
        "SELECT a.id FROM pay AS OF HEIGHT 0 a FULL JOIN pay b ON a.id = b.id",
        "SELECT * FROM totals AS OF HEIGHT 0 a, totals b",
    ] {
        assert!(site.sql(sql).expect("invalid")["reason"].to_string().contains("one moment"), "{sql}");
    }
    for sql in [
        "SELECT sum(amount) FROM opening",
        "SELECT sum(amount) FROM named",
        "SELECT * FROM totals AS OF HEIGHT 0 WHERE EXISTS (SELECT 1 FROM pay)",
        "SELECT sum(b.amount) FROM pay AS OF HEIGHT 0 a JOIN pay AS OF HEIGHT 0 b ON a.id = b.id",
        "SELECT sum(amount) FROM funds AS OF HEIGHT 0 f JOIN pay ON fund = f.id",
        "SELECT * FROM totals AS OF HEIGHT 0 UNION SELECT sum(amount) FROM opening",
        "WITH p AS (SELECT * FROM pay) SELECT (SELECT sum(amount) FROM p AS OF HEIGHT 0)",
        "SELECT sum(amount) FROM opening JOIN funds AS OF HEIGHT 0 f ON f.id = fund",
    ] {
        assert_eq!(site.rows(sql), json!([[111]]), "{sql}");
    }
}

#[test]
fn a_month_does_not_stand_for_30_days() {
    let site = site("");
    let overdue = |term| format!("sum(amount) FILTER (WHERE due + INTERVAL '{term}' <= '2026-03-31')");
    assert_eq!(
        site.rows(&format!("SELECT {}, {} FROM pay", overdue("1 month"), overdue("30 days"))),
        json!([[11, 111]])
    );
    for output in [overdue("30 days"), "sum(amount) OVER (ORDER BY due RANGE INTERVAL '30 days' PRECEDING)".into()] {
        let sql = format!("SELECT {output} FROM pay");
        site.sql_with(&["--save", "saved"], &sql).expect("verified");
        verify(&site, &["--expect", &sql]).expect("verified");
        verify(&site, &["--expect", &sql.replace("30 days", "1 month")]).expect("refused");
    }
}

#[test]
fn a_date_without_quotes_is_not_taken_for_unix_seconds() {
    let site = site("CREATE TABLE t (at TIMESTAMPTZ PRIMARY KEY);");
    for date in [
        "2026-12-14",
        "14-12-2026",
        "12/14/26",
        "2026-12",
        "20261214",
        "20261214093000",
        "2026",
        "202612",
        "14122026",
        "1142026",
    ] {
        for sql in [
            "SELECT id FROM pay WHERE due >= ?",
            "SELECT * FROM t WHERE at BETWEEN ? AND now()",
            "SELECT * FROM t WHERE at IN (0, ?)",
            "SELECT * FROM t WHERE at > (?)::date",
            "SELECT * FROM t WHERE at > month(?)",
            "INSERT INTO pay VALUES (4, 1, 1, ?)",
            "UPDATE t SET at = ?",
        ] {
            let sql = sql.replace('?', date);
            assert!(site.sql(&sql).expect("invalid")["reason"].to_string().contains("without quotes"), "{sql}");
        }
    }
    site.sql("SELECT id FROM pay WHERE due >= 2026").expect("invalid");
    assert_eq!(site.rows("SELECT id FROM pay WHERE due >= 1767225600 + 40 * 86400"), json!([[3]]));
}

#[test]
fn a_time_beyond_the_calendar_is_not_taken_for_its_last_day() {
    let site = site("CREATE TABLE t (id INT PRIMARY KEY, due DATE, at TIMESTAMPTZ);");
    let ends = "(1, '0001-01-01', '0001-01-01'), (2, '9998-12-31', '9998-12-31 23:59:59.999999')";
    site.sql(&format!("INSERT INTO t VALUES {ends}")).expect("committed");
    for (set, status) in [
        ("due = due + INTERVAL '23:59:59'", "committed"),
        ("due = at + INTERVAL '0 days'", "committed"),
        ("due = due + INTERVAL '1 day'", "rejected"),
        ("due = due - INTERVAL '1 second'", "rejected"),
        ("at = date_trunc('month', at + INTERVAL '1 microsecond')", "rejected"),
    ] {
        site.sql(&format!("UPDATE t SET {set}")).expect(status);
    }
    site.sql("INSERT INTO t VALUES (2) ON CONFLICT (id) DO UPDATE SET due = t.due + INTERVAL '1 month'")
        .expect("invalid");
    site.sql("SELECT at::timestamptz(0)::date FROM t").expect("refused");
}

#[test]
fn a_condition_that_is_too_deep_for_servers_is_left_to_the_client() {
    let site = site("");
    let step = |n| format!(", c{} AS (SELECT n{} AS n FROM c{n})", n + 1, " + 1".repeat(10));
    let steps = String::from_iter((0..5).map(step));
    for more in 0..20 {
        let condition = format!("n{} > {}", " + 1".repeat(more), 51 + more);
        let query =
            format!("WITH c0 AS (SELECT amount AS n FROM pay){steps} SELECT count(*) FROM c5 WHERE {condition}");
        let lines = site.sql(&format!("BEGIN; UPDATE pay SET fund = 1; {query}; COMMIT")).lines();
        assert_eq!(lines[2]["rows"], json!([[2]]), "{lines:?}");
        assert_eq!(lines[3]["status"], "committed", "{lines:?}");
    }
    let deep = format!("month(day(due{} + INTERVAL '1 day') + INTERVAL '1 day')", " + INTERVAL '1 day'".repeat(43));
    let status = site.sql(&format!("UPDATE pay SET due = {deep}")).statuses().remove(0);
    assert!(status == "invalid" || status == "committed", "{status}");
}

/// No test can put a rival into the same block, so this writes out the guard that would notice it.
#[test]
fn a_guard_on_a_foreseen_count_fails_as_a_conflict() {
    let (site, mark) = (site(""), troth_model::Guard::COUNT_MARK);
    let outcome = site.sql(&format!("ASSERT (SELECT count(*) FROM pay) + {mark} = {mark}")).expect("aborted");
    assert!(outcome["reason"].to_string().contains("another write"), "{outcome}");
    site.sql("ASSERT (SELECT count(*) FROM pay) = 0").expect("rejected");
}
