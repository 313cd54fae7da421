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
