//! COPY gives and takes the same bytes through `troth proxy` as in PostgreSQL. `copy.py` has the cases.

use super::{KEY, Proxy, against_postgres::oracle::Server, python, said, site_on};

const TABLE: &str = r#"CREATE TABLE t (id INT PRIMARY KEY, s TEXT, "Odd name" VARCHAR(30) DEFAULT 'none', ok BOOLEAN,
    at TIMESTAMPTZ, plain TIMESTAMP, due DATE, price NUMERIC(14, 2), ref UUID, raw BYTEA, code CHAR(3))"#;

#[test]
fn every_format_agrees_with_postgresql() {
    let server = Server::start();
    let mut postgres = server.new_database();
    postgres.ask(TABLE);
    let place = "SELECT 'user=postgres host=' || current_setting('unix_socket_directories') || ' dbname=' || current_database()";
    let place = postgres.ask(place).rows.remove(0).remove(0).unwrap();
    let site = site_on(TABLE);
    let proxy = Proxy::start(&site, &KEY);
    said(python().args(["-c", include_str!("copy.py"), &proxy.url(), &place])).ok();
    assert!(!proxy.stop().contains("panicked"));
}

#[test]
fn psql_copies_a_file_whole_or_not_at_all() {
    let site = site_on(TABLE);
    let proxy = Proxy::start(&site, &KEY);
    let load = |proxy: &Proxy, rows: &str| {
        site.write("rows.csv", format!("id,s\n{rows}"));
        proxy.psql(&format!(r#"\copy "public"."t" (id, s) FROM '{}' CSV HEADER"#, site.path("rows.csv").display()))
    };
    for count in [30_000, 1_000_000] {
        let rows = String::from_iter((0..count).map(|n| format!("{n},words\n")));
        load(&proxy, &rows).fails_with(&["54000", "none of it is sent", "troth import"]);
    }
    load(&proxy, "1,a\nx,b\n").fails_with(&["22P02", "row 2"]);
    load(&proxy, "1,a\n1,b\n").fails_with(&["23505"]);
    load(&Proxy::start(&site, &[]), "1,a\n").fails_with(&["--key"]);
    assert_eq!(load(&proxy, "1,\"a,b\"\n2,\n").ok(), "COPY 2\n");
    assert_eq!(proxy.psql(r"\copy (SELECT id, s FROM t ORDER BY id) TO STDOUT CSV").ok(), "1,\"a,b\"\n2,\n");
}
