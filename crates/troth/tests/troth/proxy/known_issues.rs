//! The proxy's open bugs of `docs/known-issues.md`, as expected failures.

use super::{KEY, Proxy};
use crate::harness::Site;

#[test]
#[should_panic(expected = "G22:")]
fn a_program_that_knows_no_secret_cannot_write_with_the_proxys_key() {
    let site = Site::openhand(1);
    let said = Proxy::start(&site, &KEY).psql("DELETE FROM funds WHERE id = 7");
    assert!(!said.is_ok, "G22: {}", said.out);
}

#[test]
#[should_panic(expected = "G19:")]
fn a_table_outside_the_search_path_is_not_found() {
    let site = Site::openhand(1);
    let said = Proxy::start(&site, &[]).psql("SET search_path = staging; SELECT name FROM funds");
    assert!(!said.out.contains("Wells"), "G19: the setting is ignored");
}

#[test]
#[cfg(target_os = "linux")]
#[should_panic(expected = "X5:")]
fn a_short_query_on_the_catalogues_takes_little_memory() {
    let site = Site::openhand(1);
    let proxy = Proxy::start(&site, &[]);
    let condition = (0..20).fold("oid = 1".to_string(), |inner, _| format!("({inner}) BETWEEN false AND true"));
    proxy.psql(&format!("SELECT oid FROM pg_catalog.pg_namespace WHERE {condition}"));
    let kib = super::peak_kibibytes(&proxy);
    assert!(kib < 256 << 10, "X5: it took {kib} KiB");
}
