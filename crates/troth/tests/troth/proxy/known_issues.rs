//! The proxy's open bugs of `docs/known-issues.md`, as expected failures.

use super::{KEY, Proxy};
use crate::harness::Site;
use std::process::Command;

#[test]
#[should_panic(expected = "G22:")]
fn a_program_that_knows_no_secret_cannot_write_with_the_proxys_key() {
    let site = Site::openhand(1);
    let said = Proxy::start(&site, &KEY).psql("DELETE FROM funds WHERE id = 7");
    assert!(!said.is_ok, "G22: {}", said.out);
}

#[test]
#[should_panic(expected = "G19:")]
fn a_query_on_the_catalogues_fails_for_a_constant_that_no_row_needs() {
    let site = Site::openhand(1);
    let said = Proxy::start(&site, &[]).psql("SELECT 1 / 0 FROM pg_namespace WHERE nspname = 'none'");
    assert!(!said.is_ok, "G19: PostgreSQL raises a division by zero");
}

#[test]
#[should_panic(expected = "TB5:")]
fn a_check_goes_by_the_sessions_time_zone() {
    let site = super::site_on("CREATE TABLE t (day DATE PRIMARY KEY, at TIMESTAMPTZ, CHECK (day = at::date))");
    let (proxy, insert) = (Proxy::start(&site, &KEY), "INSERT INTO t VALUES ('2026-03-05', '2026-03-05 01:00+09')");
    let said = super::said(Command::new("psql").env("PGTZ", "Asia/Tokyo").args(["-X", &proxy.url(), "-c", insert]));
    assert!(said.is_ok, "TB5: {}", said.err);
}

#[test]
#[should_panic(expected = "TB9:")]
fn an_interval_is_shown_in_the_style_that_was_set() {
    let site = Site::openhand(1);
    let said = Proxy::start(&site, &[]).psql("SET IntervalStyle = iso_8601; SELECT INTERVAL '1 day'");
    assert_eq!(said.ok(), "SET\nP1D\n", "TB9: the setting is ignored");
}

#[test]
#[should_panic(expected = "TE3:")]
fn now_stands_still_in_queries_on_the_catalogues() {
    let site = Site::openhand(1);
    let (proxy, query) = (Proxy::start(&site, &[]), "SELECT now(), version()");
    let commands = ["BEGIN", query, "\\! sleep 2", query].map(|command| ["-c", command]).concat();
    let shown = super::said(std::process::Command::new("psql").args(commands).args(["-XAtq", &proxy.url()]));
    let rows = Vec::from_iter(shown.ok().lines());
    assert_eq!(rows[0], rows[1], "TE3: it is the time of the proxy's clock");
}
