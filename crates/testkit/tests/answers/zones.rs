//! Validators compute a CHECK in UTC, so a new one must say so if that matters.

use std::sync::Arc;

use troth_model::{Ending, Reason, Rules};
use troth_sql::{Command, Schema, Sql, SqlError, Zone};
use troth_testkit::TestChain;

use crate::commit;

const TABLE: &str = "CREATE TABLE t (id INT PRIMARY KEY, day DATE, at TIMESTAMPTZ, local TIMESTAMP";

fn found(text: &str) -> TestChain {
    let mut schema = Schema::new();
    schema.read(text).unwrap();
    crate::governed(schema.finish())
}

fn plan(chain: &TestChain, text: &str, zone: Zone) -> Result<Command, SqlError> {
    let sql = Sql { text: text.into(), parameters: Vec::new(), kinds: Vec::new(), zone, now: None };
    Arc::new(sql).plan(chain.catalogue()).command
}

fn is_refused_outside_utc(chain: &TestChain, text: &str) -> bool {
    plan(chain, text, Zone::Utc).expect(text);
    plan(chain, text, Zone::Other).inspect_err(|error| assert!(error.problem.contains("time zone"), "{error}")).is_err()
}

#[test]
fn a_new_check_that_depends_on_the_writers_zone_is_refused_and_no_write_is() {
    for (check, reads_zone) in [
        ("CHECK (day <= current_date)", true),
        ("CHECK (day = at::date)", true),
        ("CHECK (at >= day)", true),
        ("CHECK (local <= localtimestamp)", true),
        ("CHECK (at <= now() + INTERVAL '1 day')", true),
        ("CHECK (local <= now())", true),
        ("CHECK (at >= date_trunc('month', now()))", true),
        ("FOR EACH (day) CHECK (count(*) FILTER (WHERE at::date <> day) = 0)", true),
        ("CHECK (at <= now() + 86400)", false),
        ("CHECK (at <= now() + INTERVAL '24 hours')", false),
        ("CHECK (day = local::date)", false),
        ("CHECK (day = date_trunc('month', day::timestamp))", false),
        ("CHECK (at >= month(now()))", false),
        ("CHECK (day = (at AT TIME ZONE 'UTC' - INTERVAL '6 hours')::date)", false),
        ("FOR EACH (day) CHECK (count(*) FILTER (WHERE (at AT TIME ZONE 'UTC')::date <> day) = 0)", false),
        ("CHECK (day <= (now() AT TIME ZONE 'UTC')::date)", false),
        ("CHECK (local AT TIME ZONE 'UTC' = at)", false),
        ("CHECK (at >= date_trunc('month', now(), 'UTC'))", false),
    ] {
        let text = format!("{TABLE}, {check})");
        let refusal = Schema::new().read(&text).err();
        assert_eq!(refusal.is_some(), reads_zone, "{check}: {refusal:?}");
        assert!(refusal.is_none_or(|error| error.problem.contains("writer's time zone")), "{check}");

        // A schema file for the released rules is still taken, but no proposal under them.
        let mut released = Schema::with_rules(Rules::V3);
        released.read(&text).expect(check);
        let chain = crate::governed(released.finish());
        let proposal = format!("PROPOSE 'Again' AS $$ ALTER TABLE t ADD {check} $$");
        for zone in [Zone::Utc, Zone::Other] {
            assert_eq!(plan(&chain, &proposal, zone).is_err(), reads_zone, "{check}");
            for write in ["INSERT INTO t (id) VALUES (1)", "UPDATE t SET id = 2"] {
                plan(&chain, write, zone).expect(check);
            }
        }
    }
}

#[test]
fn a_session_in_any_zone_may_declare_a_default_that_its_writers_compute() {
    let proposal = "PROPOSE 'New' AS $$ CREATE TABLE u (day DATE PRIMARY KEY DEFAULT current_date) $$";
    assert!(!is_refused_outside_utc(&found(&format!("{TABLE})")), proposal));
}

#[test]
fn a_time_without_an_offset_is_read_in_the_zone_of_whoever_declares_it() {
    let chain = found(&format!("{TABLE}, CHECK (at >= '2026-01-01'))"));
    assert!(!is_refused_outside_utc(&chain, "INSERT INTO t (id) VALUES (1)"));
    assert!(is_refused_outside_utc(&chain, "PROPOSE 'Later' AS $$ ALTER TABLE t ADD CHECK (at >= '2026-02-01') $$"));
}

#[test]
fn a_check_can_name_an_offset() {
    let mut chain = found(&format!("{TABLE}, CHECK (day = (at AT TIME ZONE 'UTC' + INTERVAL '9 hours')::date))"));
    let insert = |day| format!("INSERT INTO t VALUES (1, '{day}', '2026-03-05 01:00+09')");
    assert!(!is_refused_outside_utc(&chain, &insert("2026-03-05")));
    assert!(matches!(chain.write(0, &insert("2026-03-04")), Ending::Rejected(Reason::CheckViolation { .. })));
    commit(&mut chain, 0, &insert("2026-03-05"));
}
