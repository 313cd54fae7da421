//! Servers and mirrors that speak TLS, and the clients that reach them.

use crate::harness::{Site, payment};
use serde_json::json;

fn site_with_tls(options: &[&str]) -> Site {
    let mut site = Site::new();
    site.write("funds.csv", "id,charity,name\n7,1,Wells\n");
    site.up(&[&["--tls", "--load", "funds=funds.csv"], options].concat());
    site
}

#[test]
fn a_client_writes_and_reads_through_servers_and_mirrors() {
    let site = site_with_tls(&["--servers", "4", "--mirrors", "1"]);
    for (id, server) in (1..).zip(site.network().servers) {
        assert!(server.url.starts_with("https://"));
        site.sql_with(&["--server", &server.url], &payment(id, 1, 7, 500)).expect("committed");
    }
    assert_eq!(site.rows("SELECT count(*) FROM entries"), json!([[5]]));
}
