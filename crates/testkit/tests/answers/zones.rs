//! Validators compute a CHECK in UTC, so no session in another zone may get that meaning unawares.

use std::sync::Arc;

use troth_model::{Ending, Reason};
use troth_sql::{Schema, Sql, Zone};
use troth_testkit::TestChain;

use crate::commit;

const TABLE: &str = "CREATE TABLE t (id INT PRIMARY KEY, day DATE, at TIMESTAMPTZ, local TIMESTAMP";

fn found(text: &str) -> TestChain {
    let mut schema = Schema::new();
    schema.read(text).unwrap();
    crate::governed(schema.finish())
}

fn is_refused_outside_utc(chain: &TestChain, text: &str) -> bool {
    let plan = |zone| {
        let sql = Sql { text: text.into(), parameters: Vec::new(), kinds: Vec::new(), zone, now: None };
        Arc::new(sql).plan(chain.catalogue()).command
    };
    plan(Zone::Utc).expect(text);
    plan(Zone::Other).inspect_err(|error| assert!(error.problem.contains("time zone"), "{text}: {error}")).is_err()
}

#[test]
fn only_a_check_that_reads_the_sessions_zone_keeps_other_zones_out() {
    for (check, reads_zone) in [
        ("CHECK (day <= current_date)", true),
        ("CHECK (day = at::date)", true),
        ("CHECK (at >= day)", true),
        ("CHECK (local <= now())", true),
        ("CHECK (at >= date_trunc('month', now()))", true),
        ("FOR EACH (day) CHECK (count(*) FILTER (WHERE at::date <> day) = 0)", true),
        ("CHECK (at <= now() + 86400)", false),
        ("CHECK (day = local::date)", false),
        ("CHECK (day <= (now() AT TIME ZONE 'UTC')::date)", false),
        ("CHECK (local AT TIME ZONE 'UTC' = at)", false),
        ("CHECK (at >= date_trunc('month', now(), 'UTC'))", false),
    ] {
        let chain = found(&format!("{TABLE}, {check})"));
        for write in [
            "INSERT INTO t (id) VALUES (1)".into(),
            "INSERT INTO t (id) VALUES (1) ON CONFLICT DO NOTHING".into(),
            "UPDATE t SET id = 2".into(),
            format!("PROPOSE 'Again' AS $$ ALTER TABLE t ADD {check} $$"),
        ] {
            assert_eq!(is_refused_outside_utc(&chain, &write), reads_zone, "{check}: {write}");
        }
        assert!(!is_refused_outside_utc(&chain, "DELETE FROM t"));
    }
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
