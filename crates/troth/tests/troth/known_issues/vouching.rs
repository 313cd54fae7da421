//! What follows if an operator's word is wrong.

use crate::{
    harness::{Site, payment},
    restores::{shell, until_ready},
};
use serde_json::json;

#[test]
#[should_panic(expected = "G3:")]
fn a_mistaken_vouching_for_an_old_copy_loses_no_write() {
    let mut site = Site::openhand(1);
    site.kill([0]);
    shell(&site, "cp -a net/server-0 old");
    site.serve(0);
    site.sql(&payment(1, 1, 7, 5)).expect("committed");
    site.power_off([0]);

    shell(&site, "rm -rf net/server-0 operator home; mv old net/server-0");
    assert_eq!(site.run(&["disk", "vouch", "net/server-0"]).code, 0);
    site.serve(0);
    until_ready(&site, 0);
    assert_eq!(site.rows("SELECT id FROM entries"), json!([[1]]), "G3: a second history has begun");
}
