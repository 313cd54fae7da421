//! Division by zero in a query's `WHERE` or `ON`.

use crate::{commit, expect};
use troth_client::Session;
use troth_sql::{Command, Dialect, Formula};
use troth_testkit::TestChain;

fn chain() -> TestChain {
    let mut chain = TestChain::new(
        "CREATE TABLE funds (id INT PRIMARY KEY, spent INT, budget INT, cost NUMERIC(8, 2), name TEXT);
         CREATE TABLE caps (id INT PRIMARY KEY, cap INT);
         CREATE VIEW overspent AS SELECT id FROM funds WHERE spent / budget > 1;
         CREATE MATERIALIZED VIEW kept AS SELECT spent, count(*) FROM funds
             WHERE spent IS NOT NULL AND spent / budget > 1 GROUP BY spent",
    );
    commit(&mut chain, 1, "INSERT INTO funds VALUES (1, 50, 10, 2, 'a'), (2, 50, 0, 0, 'B'), (3, 5, 10, 9, 'c')");
    commit(&mut chain, 1, "INSERT INTO funds VALUES (4, NULL, 0, 0, 'D'); INSERT INTO caps VALUES (1, 1), (2, 0)");
    chain
}

#[test]
fn a_row_whose_divisor_is_zero_fails_the_query() {
    let chain = chain();
    for sql in [
        "SELECT id FROM funds WHERE spent / budget > 1",
        "SELECT id FROM funds WHERE NOT (spent % budget = 0)",
        "SELECT id FROM funds WHERE spent / budget IS NULL",
        "SELECT id FROM funds WHERE spent / cost > 1",
        "SELECT id FROM funds WHERE spent / 0 > 1",
        "SELECT id FROM overspent",
        "SELECT id FROM funds WHERE budget >= 0 AND spent / budget > 1",
        "SELECT id FROM funds WHERE 9 / (1 + spent / budget) > 1",
        "SELECT count(*), sum(spent) FROM funds WHERE spent / budget > 1",
        "SELECT name, count(*) FROM funds WHERE coalesce(spent / budget, 0) > 1 GROUP BY name",
        "SELECT id FROM funds JOIN caps USING (id) WHERE spent / cap > 1",
        "SELECT f.id FROM funds f LEFT JOIN caps c ON c.id = f.id AND 1 / cap = 1",
        "SELECT id FROM caps WHERE id IN (SELECT id FROM funds WHERE spent / budget > 1)",
    ] {
        let error = chain.run(&mut Session::default(), sql).err().unwrap_or_else(|| panic!("{sql} has an answer"));
        assert!(error.to_string().contains("zero"), "{sql}: {error}");
    }
}

#[test]
fn a_row_that_another_condition_rules_out_fails_nothing() {
    let chain = &mut chain();
    for rest in [
        "WHERE budget <> 0 AND spent / budget > 1",
        "WHERE spent / budget > 1 AND budget > 0",
        "WHERE spent / budget > 1 AND id <> 2",
        "WHERE spent / budget > 1 AND name = lower(name)",
        "WHERE spent / nullif(budget, 0) > 1",
        "WHERE NOT (budget = 0 OR spent / budget <= 1)",
        "WHERE CASE WHEN budget = 0 THEN 0 ELSE spent / budget END > 1",
        "WHERE cost > 0 AND spent / cost > 1",
        "JOIN caps c ON c.id = f.id AND cap + budget <> 0 WHERE spent / (cap + budget) > 1",
    ] {
        expect(chain, &format!("SELECT f.id FROM funds f {rest}"), "1");
    }
    expect(chain, "SELECT * FROM kept", "50 1");
    expect(chain, "SELECT id FROM (SELECT * FROM funds WHERE name = lower(name)) f WHERE spent / budget > 1", "1");
}

/// A saved answer is planned by its own dialect, and a divisor that cannot be zero costs no more than it did there.
#[test]
fn the_scans_of_dialect_5_stay_and_serve_for_a_guarded_divisor() {
    let chain = chain();
    let plan = |dialect, filter: &str| {
        let sql = format!("SELECT id FROM funds WHERE {filter}");
        let Ok(Command::Select(plan)) = troth_sql::parse_in(dialect, &sql, &[], chain.catalogue()) else { panic!() };
        plan
    };
    assert_eq!(plan(Dialect::V5, "spent / budget > 1").filter, Formula::TRUE);
    for filter in ["spent / 10 > 1", "budget > 0 AND spent / budget > 1", "spent / nullif(budget, 0) > 1"] {
        assert_eq!(plan(Dialect::V6, filter), plan(Dialect::V5, filter), "{filter}");
    }
    let narrowed = plan(Dialect::V6, "spent / budget > 1");
    assert_ne!(narrowed.sources[0].scan.condition, troth_model::Condition::TRUE);
}
