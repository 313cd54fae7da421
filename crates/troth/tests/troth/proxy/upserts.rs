//! An upsert that finds nothing to do must not rest on a row that another client has since changed.

use super::{KEY, Proxy, said, site_on};
use crate::{harness::Site, mirrors::url, relay::relay};
use serde_json::json;
use std::sync::Mutex;

const UPSERTS: [&str; 2] = [
    "INSERT INTO t VALUES (1, 5) ON CONFLICT DO NOTHING",
    "INSERT INTO t VALUES (1, 5) ON CONFLICT (id) DO UPDATE SET n = excluded.n WHERE t.n <> excluded.n",
];

/// Its first answer has the row, which is deleted before that answer arrives. A lagging server has the same effect.
fn proxy_with_an_outdated_answer(site: &Site) -> Proxy {
    site.sql("BEGIN; DELETE FROM t; INSERT INTO t VALUES (1, 5); COMMIT;");
    let deletion = Mutex::new(Some(site.troth(&[&Site::sql_args(&[])[..], &["-c", "DELETE FROM t;"]].concat())));
    let server = url(site, 0);
    let server = relay(move |exchange| {
        let response = exchange.pass_to(&server);
        if exchange.target.starts_with("/v1/query")
            && let Some(mut command) = deletion.lock().unwrap().take()
        {
            said(&mut command).ok();
        }
        response
    });
    Proxy::start(site, &[&KEY[..], &["--strict", "--server", &server]].concat())
}

#[test]
fn an_upsert_that_saw_a_deleted_row_is_not_lost() {
    let site = site_on("CREATE TABLE t (id INT PRIMARY KEY, n INT)");
    for upsert in UPSERTS {
        let rows = || site.sql_with(&["--strict"], "SELECT * FROM t").expect("verified")["rows"].clone();
        assert_eq!(proxy_with_an_outdated_answer(&site).psql(upsert).ok(), "INSERT 0 1\n");
        assert_eq!(rows(), json!([[1, 5]]));
        let ended = proxy_with_an_outdated_answer(&site).psql(&format!("BEGIN; {upsert}; COMMIT;"));
        assert!(ended.err.contains("40001") || rows() == json!([[1, 5]]), "{}{}", ended.out, ended.err);
    }
}
