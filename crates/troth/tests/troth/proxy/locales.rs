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
    assert!(twin.err.contains("Key (name)=(КОЛОДЦЫ) already exists"), "{}", twin.err);
}

#[test]
fn a_check_that_names_its_zone_means_the_same_in_every_session() {
    let in_tokyo = "(at AT TIME ZONE 'UTC' + INTERVAL '9 hours')::date";
    let site =
        site_on(&format!("CREATE TABLE t (id INT PRIMARY KEY, day DATE, at TIMESTAMPTZ, CHECK (day = {in_tokyo}))"));
    let proxy = Proxy::start(&site, &KEY);
    for (id, zone) in ["Asia/Tokyo", "UTC", "America/Chicago"].into_iter().enumerate() {
        let run = |sql: &str| said(Command::new("psql").env("PGTZ", zone).args(["-X", &proxy.url(), "-c", sql]));
        let insert = |day| run(&format!("INSERT INTO t VALUES ({id}, '{day}', '2026-03-05 01:00+09')"));
        assert!(insert("2026-03-04").err.contains("t_check"), "{zone}");
        insert("2026-03-05").ok();
        let unnamed = run("PROPOSE 'A rule' AS $$ ALTER TABLE t ADD CHECK (day = at::date) $$");
        assert!(unnamed.err.contains("depends on the writer's time zone"), "{}", unnamed.err);
    }
}
