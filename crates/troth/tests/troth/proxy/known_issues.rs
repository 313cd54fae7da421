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
