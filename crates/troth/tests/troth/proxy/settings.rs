//! Settings that change what a statement means.

use super::{KEY, Proxy};
use crate::harness::Site;

#[test]
fn a_table_outside_the_search_path_is_found_only_with_its_schema() {
    let site = Site::openhand(1);
    let proxy = Proxy::start(&site, &KEY);
    let in_staging =
        |sql| proxy.psql(&format!("PREPARE early AS SELECT id FROM funds; SET search_path = staging; {sql}"));
    for sql in [
        "SELECT name FROM funds",
        "SELECT 1 FROM public.entries, (SELECT 1 FROM funds) f",
        "DELETE FROM funds WHERE id = 7",
        "COPY funds TO STDOUT",
        "EXECUTE early",
    ] {
        assert!(in_staging(sql).err.contains("42P01"), "{sql}");
    }
    for (sql, rows) in [
        ("WITH f AS (SELECT funds.id FROM public.funds) SELECT count(*) FROM f", "2\n"),
        ("COPY public.funds (id) TO STDOUT", "7\n8\n"),
        ("SELECT current_schema() IS NULL, current_schemas(true)", "t|{pg_catalog}\n"),
        ("SELECT pg_table_is_visible(oid) FROM pg_class WHERE relname = 'funds'", "f\n"),
        ("SET search_path = staging, PUBLIC; SELECT count(*) FROM funds", "SET\n2\n"),
    ] {
        assert_eq!(in_staging(sql).ok(), format!("PREPARE\nSET\n{rows}"), "{sql}");
    }
    for setting in ["extra_float_digits = 0", "array_nulls = off", "quote_all_identifiers = on"] {
        assert!(!proxy.psql(&format!("SET {setting}")).is_ok, "{setting}");
    }
}

#[test]
fn now_stands_still_within_a_transaction_whose_queries_show_the_present() {
    let site = Site::openhand(1);
    let mut psql = std::process::Command::new("psql");
    let (proxy, query) = (Proxy::start(&site, &[]), "SELECT now(), max(height) FROM troth_headers");
    for command in ["BEGIN", query, "\\! sleep 3", query, "COMMIT", query] {
        psql.args(["-c", command]);
    }
    let shown = super::said(psql.args(["-XAtq", &proxy.url()])).out;
    let (times, heights): (Vec<_>, Vec<_>) = shown.lines().filter_map(|line| line.split_once('|')).unzip();
    assert!(times[0] == times[1] && (times[0] == times[2]) == (heights[0] == heights[2]), "{shown}");
}

#[test]
fn now_stands_still_in_queries_on_the_catalogues() {
    let site = Site::openhand(1);
    let (proxy, local, proven) = (Proxy::start(&site, &[]), "SELECT now(), version()", "SELECT now(), 1");
    for begin in ["BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ"] {
        for [first, second] in [[local, local], [local, proven], [proven, local]] {
            let commands = [begin, first, "\\! sleep 2", second].map(|command| ["-c", command]).concat();
            let shown = super::said(std::process::Command::new("psql").args(commands).args(["-XAtq", &proxy.url()]));
            let times = Vec::from_iter(shown.ok().lines().filter_map(|line| Some(line.split_once('|')?.0)));
            assert_eq!(times[0], times[1], "{begin}; {first}; {second}");
        }
    }
}

#[test]
fn an_interval_is_shown_in_the_style_that_was_set() {
    let site = Site::openhand(1);
    let (proxy, postgres) = (Proxy::start(&site, &[]), super::against_postgres::oracle::Server::start());
    let intervals = ["0", "1 day", "14 months -3 days 04:05:06.5", "-1 year -00:00:00.25", "100 hours", "-90 seconds"];
    let list = intervals.map(|text| format!("INTERVAL '{text}'")).join(", ");
    let sql = format!(
        "SET IntervalStyle = ISO_8601; SHOW IntervalStyle; SELECT {list}; COPY (SELECT {list}) TO STDOUT; \
         RESET IntervalStyle; SELECT {list}"
    );
    let wanted = super::said(std::process::Command::new("psql").args(["-XAt", &postgres.url(), "-c", &sql]));
    assert_eq!(proxy.psql(&sql).ok(), wanted.ok());
    for query in ["SELECT INTERVAL '1 day'::text", "SELECT (SELECT 'a' || id * INTERVAL '1 day') FROM funds"] {
        assert!(
            proxy.psql(query).is_ok
                && proxy.psql(&format!("SET IntervalStyle = iso_8601; {query}")).err.contains("0A000")
        );
    }
}
