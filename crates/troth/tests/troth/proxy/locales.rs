//! Letters outside ASCII, and sessions outside UTC.

use super::{KEY, Proxy, said, site_on};
use std::process::Command;

#[test]
fn letters_of_every_script_have_a_case() {
    let site =
        site_on("CREATE TABLE funds (id INT PRIMARY KEY, name TEXT); CREATE UNIQUE INDEX ON funds (lower(name))");
    let proxy = Proxy::start(&site, &KEY);
    proxy.psql("INSERT INTO funds VALUES (1, 'Wells'), (2, 'Колодцы'), (3, 'Écoles')").ok();
    let search = "SELECT id FROM funds WHERE name ILIKE 'колод%' OR lower(name) = 'écoles' ORDER BY id";
    assert_eq!(proxy.psql(search).ok(), "2\n3\n");
    assert_eq!(site.rows(search), serde_json::json!([[2], [3]]));
    let local = r"SELECT 'É' ILIKE 'é', 'É' ~* '^é', 'é' ~ '\w', upper('é'), initcap('éa') FROM pg_database LIMIT 1";
    assert_eq!(proxy.psql(local).ok(), "t|t|t|É|Éa\n");
    let twin = proxy.psql("INSERT INTO funds VALUES (4, 'КОЛОДЦЫ')");
    assert!(twin.err.contains("another row has name = КОЛОДЦЫ"), "{}", twin.err);
}

#[test]
fn a_check_that_names_no_zone_takes_no_write_from_another_than_utc() {
    let site = site_on(
        "CREATE TABLE t (day DATE PRIMARY KEY, at TIMESTAMPTZ, CHECK (day = at::date));
        CREATE TABLE named (day DATE PRIMARY KEY, at TIMESTAMPTZ, CHECK (day = (at AT TIME ZONE 'UTC')::date))",
    );
    let proxy = Proxy::start(&site, &KEY);
    let insert = |zone, table| {
        let insert = format!("INSERT INTO {table} VALUES ('2026-03-04', '2026-03-05 01:00+09')");
        said(Command::new("psql").env("PGTZ", zone).args(["-X", &proxy.url(), "-c", &insert]))
    };
    let refused = insert("Asia/Tokyo", "t");
    assert!(refused.err.contains("`t_check` depends on the session's time zone"), "{}", refused.err);
    insert("UTC", "t").ok();
    insert("Asia/Tokyo", "named").ok();
}
