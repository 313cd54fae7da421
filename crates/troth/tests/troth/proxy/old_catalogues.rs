//! A proxy that has not heard of a change of the schema.

use super::{KEY, Proxy};
use crate::{governance::pass, old_catalogues::site};

#[test]
fn the_first_statement_of_a_new_proxy_goes_by_the_networks_schema() {
    let site = site("1");
    pass(
        &site,
        "ALTER TABLE gifts DROP CONSTRAINT once; ALTER TABLE gifts ADD region TEXT; ALTER TABLE funds ADD kind INT",
    );
    site.sql("UPDATE funds SET kind = 7").expect("committed");
    let first = |sql| Proxy::start(&site, &KEY).psql(sql);
    for (sql, said) in [
        ("SELECT count(*) FROM (SELECT id, region FROM funds) f NATURAL JOIN gifts", "0\n"),
        ("SELECT id FROM funds WHERE id IN (SELECT id FROM gifts WHERE region = 'north')", ""),
        // The name now means a column of another type.
        ("SELECT (SELECT kind FROM funds) FROM gifts", "7\n"),
        ("WITH p AS (SELECT current_date - 30 AS since) SELECT sum(kind) FROM funds, p", "7\n"),
        ("INSERT INTO gifts VALUES (2, 'ana') ON CONFLICT DO NOTHING", "INSERT 0 1\n"),
    ] {
        assert_eq!(first(sql).ok(), said, "{sql}");
    }
    first("INSERT INTO gifts VALUES (3, 'ana') ON CONFLICT (donor) DO UPDATE SET fund = 9").fails_with(&["42P10"]);
}

#[test]
fn an_idle_proxy_knows_a_type_that_a_proposal_has_added() {
    let site = crate::harness::Site::openhand(1);
    let cases =
        [("SELECT to_regtype('mood')", "mood\n"), ("PREPARE p (mood) AS SELECT id FROM u WHERE m = $1", "PREPARE\n")];
    let proxies = [(); 2].map(|()| Proxy::start(&site, &["--strict"]));
    crate::governance::pass(&site, "CREATE TYPE mood AS ENUM ('glad'); CREATE TABLE u (id INT PRIMARY KEY, m mood)");
    for (proxy, (sql, shown)) in proxies.iter().zip(cases) {
        assert_eq!(proxy.psql(sql).ok(), shown);
    }
}

#[test]
fn a_failed_statements_wait_for_the_catalogue_is_not_the_next_ones() {
    let site = crate::harness::Site::openhand(1);
    crate::governance::pass(&site, "ALTER TABLE funds ADD COLUMN size BIGINT");
    let upstream = site.network().servers[0].url.clone();
    let slow = crate::relay::relay(move |exchange| {
        std::thread::sleep(std::time::Duration::from_secs(6));
        exchange.pass_to(&upstream)
    });
    let proxy = Proxy::start(&site, &["--server", &slow, "--timeout", "11"]);
    let queries = ["-c", "SELECT sise FROM funds", "-c", "SELECT count(*) FROM funds"];
    let said = super::said(std::process::Command::new("psql").args(["-XAt", &proxy.url()]).args(queries));
    assert_eq!(said.out, "2\n", "{}", said.err);
}
