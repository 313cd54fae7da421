//! The proxy's open bugs among the README's known issues, as expected failures.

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
fn a_query_on_the_catalogues_fails_for_a_constant_that_no_row_needs() {
    let site = Site::openhand(1);
    let said = Proxy::start(&site, &[]).psql("SELECT 1 / 0 FROM pg_namespace WHERE nspname = 'none'");
    assert!(!said.is_ok, "G19: PostgreSQL raises a division by zero");
}
