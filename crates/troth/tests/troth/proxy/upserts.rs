//! An upsert must not rest on a row that another client has since changed.

use super::{KEY, Proxy, said, site_on};
use crate::{harness::Site, mirrors::url, relay::relay};
use serde_json::json;
use std::sync::Mutex;

const DELETE: &str = "DELETE FROM t;";
const UPSERTS: [&str; 2] = [
    "INSERT INTO t VALUES (1, 5) ON CONFLICT DO NOTHING",
    "INSERT INTO t VALUES (1, 5) ON CONFLICT (id) DO UPDATE SET n = excluded.n WHERE t.n <> excluded.n",
];

/// Its first answer has the row, which `change` changes before that answer arrives. A lagging server has the same effect.
fn proxy_with_an_outdated_answer(site: &Site, change: &str) -> Proxy {
    site.sql("BEGIN; DELETE FROM t; INSERT INTO t VALUES (1, 5); COMMIT;");
    let change = Mutex::new(Some(site.troth(&[&Site::sql_args(&[])[..], &["-c", change]].concat())));
    let server = url(site, 0);
    let server = relay(move |exchange| {
        let response = exchange.pass_to(&server);
        if exchange.target.starts_with("/v1/query")
            && let Some(mut command) = change.lock().unwrap().take()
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
        assert_eq!(proxy_with_an_outdated_answer(&site, DELETE).psql(upsert).ok(), "INSERT 0 1\n");
        assert_eq!(rows(), json!([[1, 5]]));
        let ended = proxy_with_an_outdated_answer(&site, DELETE).psql(&format!("BEGIN; {upsert}; COMMIT;"));
        assert!(ended.err.contains("40001") || rows() == json!([[1, 5]]), "{}{}", ended.out, ended.err);
    }
}

#[test]
fn an_upsert_in_a_transaction_adds_to_a_row_that_has_changed_unless_its_reads_are_repeatable() {
    let site = site_on("CREATE TABLE t (id INT PRIMARY KEY, n INT)");
    let upsert = "INSERT INTO t VALUES (1, 2) ON CONFLICT (id) DO UPDATE SET n = t.n + excluded.n";
    for (begin, n) in [("BEGIN", 102), ("BEGIN ISOLATION LEVEL REPEATABLE READ", 100)] {
        let proxy = proxy_with_an_outdated_answer(&site, "UPDATE t SET n = 100;");
        let ended = proxy.psql(&format!("{begin}; {upsert}; COMMIT;"));
        assert_eq!(ended.err.contains("40001"), n == 100, "{}{}", ended.out, ended.err);
        assert_eq!(site.sql_with(&["--strict"], "SELECT n FROM t").expect("verified")["rows"], json!([[n]]));
    }
}

#[test]
fn clients_that_return_their_ids_and_upsert_one_row_never_abort() {
    let site = site_on(
        "CREATE TABLE t (id INT PRIMARY KEY, n INT, best INT);
         CREATE TABLE notes (id SERIAL PRIMARY KEY, token UUID UNIQUE DEFAULT gen_random_uuid(), at TIMESTAMPTZ DEFAULT now())",
    );
    let proxies = [(); 2].map(|()| Proxy::start(&site, &KEY));
    let transaction = |n: usize| {
        format!(
            "BEGIN; INSERT INTO notes DEFAULT VALUES RETURNING 'note', id, token, at;
             INSERT INTO t VALUES (1, 1, {n}) ON CONFLICT (id) DO UPDATE SET n = coalesce(t.n, 0) + 1, best = greatest(t.best, {n});
             COMMIT;"
        )
    };
    let notes = |shown: &str| Vec::from_iter(shown.lines().filter(|line| line.starts_with("note|")).map(String::from));
    let mut returned = std::thread::scope(|scope| {
        let start = |n| {
            scope.spawn({
                let (proxy, script) = (&proxies[n % 2], transaction(n).repeat(5));
                move || notes(proxy.psql(&script).ok())
            })
        };
        Vec::from_iter((0..32).map(start)).into_iter().flat_map(|client| client.join().unwrap()).collect::<Vec<_>>()
    });
    let mut stored = notes(proxies[0].psql("SELECT 'note', * FROM notes").ok());
    [&mut returned, &mut stored].into_iter().for_each(|rows| rows.sort());
    assert_eq!((returned.len(), &returned), (160, &stored));
    assert_eq!(proxies[0].psql("SELECT * FROM t").ok(), "1|160|31\n");
    println!("{}", proxies[0].psql("SELECT count(*), max(last_id) FROM troth_id_ranges").ok());
}

#[test]
fn inserts_go_on_once_no_more_ids_can_be_reserved() {
    let site = site_on("CREATE TABLE t (id SMALLSERIAL PRIMARY KEY, n INT)");
    let proxy = Proxy::start(&site, &KEY);
    for _ in 0..5 {
        proxy.psql("BEGIN; INSERT INTO t (n) SELECT n FROM generate_series(1, 4000) n; ROLLBACK").ok();
    }
    let shown = proxy.psql("BEGIN; INSERT INTO t (n) SELECT n FROM generate_series(1, 4500) n RETURNING id, n; COMMIT");
    let stored = proxy.psql("SELECT * FROM t ORDER BY id");
    assert!(stored.ok().lines().count() == 4500 && shown.ok().contains(stored.ok()));
    assert_eq!(proxy.psql("SELECT max(last_id) < 16384 FROM troth_id_ranges").ok(), "t\n");
}

#[test]
fn a_lone_insert_counts_the_rows_of_a_query_that_reads_no_table() {
    let site = site_on("CREATE TABLE t (id INT PRIMARY KEY)");
    let proxy = Proxy::start(&site, &KEY);
    assert_eq!(proxy.psql("INSERT INTO t SELECT n FROM generate_series(1, 3) n").ok(), "INSERT 0 3\n");
    assert_eq!(proxy.psql("INSERT INTO t VALUES ((SELECT 4))").ok(), "INSERT 0 1\n");
}
