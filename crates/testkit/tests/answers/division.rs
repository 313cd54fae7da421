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
         CREATE VIEW ratios AS SELECT id, budget, spent / budget AS r FROM funds;
         CREATE MATERIALIZED VIEW kept AS SELECT spent, count(*) FROM funds
             WHERE spent IS NOT NULL AND spent / budget > 1 GROUP BY spent",
    );
    commit(&mut chain, 1, "INSERT INTO funds VALUES (1, 50, 10, 2, 'a'), (2, 50, 0, 0, 'B'), (3, 5, 10, 9, 'c')");
    commit(&mut chain, 1, "INSERT INTO funds VALUES (4, NULL, 0, 0, 'D'); INSERT INTO caps VALUES (1, 1), (2, 0)");
    chain
}

fn all_fail_on_zero(queries: &[&str]) {
    let chain = chain();
    let fails = |sql| chain.run(&mut Session::default(), sql).is_err_and(|error| error.to_string().contains("zero"));
    let others = Vec::from_iter(queries.iter().filter(|sql| !fails(sql)));
    assert!(others.is_empty(), "these do not fail on a division by zero: {others:#?}");
}

#[test]
fn a_row_whose_divisor_is_zero_fails_the_query() {
    all_fail_on_zero(&[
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
    ]);
}

#[test]
fn a_condition_on_a_quotient_of_an_inner_query_fails_too() {
    all_fail_on_zero(&[
        "SELECT id FROM ratios WHERE r > 1",
        "SELECT id FROM ratios WHERE r IN (5, 6) OR 9 / id > 5",
        "SELECT id FROM ratios WHERE r IN (SELECT cap + 4 FROM caps)",
        "SELECT id FROM ratios WHERE r > (SELECT max(cap) FROM caps)",
        "SELECT id FROM (SELECT id, r + 1 AS s FROM ratios) x WHERE s > 1",
        "SELECT id FROM (SELECT id, spent % budget AS r FROM funds) x WHERE r = 0",
        "SELECT id FROM (SELECT id, spent / cost AS r FROM funds) x WHERE r > 1",
        "SELECT id FROM (SELECT id, spent / 0 AS r FROM funds) x WHERE r > 1",
        "SELECT id FROM (SELECT id, spent, 0 AS z FROM funds) x WHERE spent / z > 1",
        "SELECT id FROM (SELECT id, spent / budget > 1 AS is_over FROM funds) x WHERE is_over",
        "SELECT id FROM (SELECT id, spent / cap AS r FROM funds JOIN caps USING (id)) x WHERE r > 1",
        "SELECT id FROM (SELECT id, 1 / cap AS r FROM funds LEFT JOIN caps USING (id)) x WHERE r > 0",
        "SELECT n FROM (SELECT count(*) AS n, 50 / budget AS r FROM funds GROUP BY budget) x WHERE r > 1",
        "SELECT id FROM (SELECT id, sum(spent) / sum(budget) AS r FROM funds GROUP BY id) x WHERE r > 1",
        "SELECT id FROM (SELECT id, r FROM ratios UNION ALL SELECT id, cap FROM caps) x WHERE r > 1",
        "SELECT id FROM ratios WHERE r > 1 UNION SELECT id FROM caps",
        "WITH x AS (SELECT id, spent / budget AS r FROM funds) SELECT count(*) FROM x WHERE r > 1",
        "SELECT count(*) FILTER (WHERE r > 1) FROM ratios",
        "SELECT id FROM ratios JOIN caps USING (id) WHERE r > 1",
        "SELECT c.id FROM caps c LEFT JOIN ratios x ON x.id = c.id AND r > 1",
        "SELECT id FROM caps WHERE id IN (SELECT id FROM ratios WHERE r > 1)",
        "SELECT id FROM caps c WHERE EXISTS (SELECT 1 FROM ratios x WHERE x.id = c.id AND r > 1)",
        "UPDATE caps SET cap = 1 WHERE id IN (SELECT id FROM ratios WHERE r > 1)",
    ]);
}

#[test]
fn a_divisor_that_another_query_finds_to_be_zero_fails_too() {
    all_fail_on_zero(&[
        "SELECT id FROM funds WHERE spent / (SELECT min(cap) FROM caps) > 1",
        "SELECT id FROM funds WHERE spent % (SELECT max(cap) - 1 FROM caps) = 0",
        "SELECT id FROM funds WHERE spent % (SELECT min(cost) FROM funds) = 0",
        "SELECT id FROM funds WHERE id > 9 / (SELECT min(cap) FROM caps)",
        "SELECT id FROM ratios WHERE budget > 0 AND r / (SELECT min(cap) FROM caps) > 1",
        "SELECT id FROM funds JOIN caps USING (id) WHERE spent / (SELECT min(cap) FROM caps) > 1",
        "SELECT (SELECT count(*) FROM funds WHERE spent / c.cap > 1) FROM caps c WHERE id = 2",
        "SELECT (SELECT count(*) FROM funds WHERE spent / c.cap > 1) FROM caps c",
        "SELECT (SELECT id FROM funds WHERE id = c.id AND spent / c.cap > 1 LIMIT 1) FROM caps c",
        "SELECT id FROM caps c WHERE id = 2 AND EXISTS (SELECT 1 FROM funds WHERE spent / c.cap > 1)",
        "SELECT c.id FROM caps c, LATERAL (SELECT id FROM funds WHERE spent / c.cap > 1) x WHERE c.id = 2",
        "UPDATE caps SET cap = 1 WHERE id > 9 / (SELECT min(cap) FROM caps)",
        "DELETE FROM caps WHERE id > 9 % (SELECT min(cap) FROM caps)",
        "DELETE FROM funds WHERE spent / (SELECT min(cap) FROM caps) > 1",
    ]);
}

#[test]
fn a_condition_on_an_inner_querys_product_has_128_bits() {
    expect(&mut chain(), "SELECT id FROM (SELECT id, spent * 100000000 AS n FROM funds) x WHERE n > 0", "1; 2; 3");
}

/// Validators keep its totals, and take the quotient for NULL.
#[test]
#[should_panic(expected = "KN10:")]
fn a_materialized_view_drops_no_row_whose_divisor_is_zero() {
    let answer = chain().run(&mut Session::default(), "SELECT * FROM kept");
    assert!(answer.is_err(), "KN10: the view has an answer, without the row whose divisor is zero");
}

#[test]
#[should_panic(expected = "KN10:")]
fn a_number_does_not_pass_for_a_time() {
    let chain = TestChain::new("CREATE TABLE gifts (id INT PRIMARY KEY, at TIMESTAMPTZ)");
    let answer = chain.run(&mut Session::default(), "SELECT id FROM gifts WHERE at > 1500000000");
    assert!(answer.is_err(), "KN10: a number was taken for unix seconds");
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
    for rest in [
        "ratios WHERE r > 1 AND budget <> 0",
        "ratios WHERE r > 1 AND id <> 2",
        "(SELECT * FROM ratios WHERE budget > 0) x WHERE r > 1",
        "(SELECT * FROM ratios WHERE budget > 0) x WHERE r <> 0 AND 50 / r > 1",
        "(SELECT id, spent / budget AS r FROM funds WHERE name = lower(name)) x WHERE r > 1",
        "(SELECT id, spent / nullif(budget, 0) AS r FROM funds) x WHERE r > 1",
        "(SELECT id, CASE WHEN budget <> 0 THEN spent / budget END AS r FROM funds) x WHERE r > 1",
        "(SELECT id, sum(spent) / sum(budget) AS r FROM funds GROUP BY id HAVING sum(budget) > 0) x WHERE r > 1",
        "funds WHERE id = 1 AND spent / (SELECT max(cap) FROM caps) > 1",
        "funds WHERE id = 1 OR spent / nullif((SELECT min(cap) FROM caps), 0) > 1",
        "caps c WHERE cap > 0 AND EXISTS (SELECT 1 FROM funds WHERE spent / c.cap > 1)",
        "caps c WHERE EXISTS (SELECT 1 FROM funds WHERE c.cap <> 0 AND spent / c.cap > 1)",
    ] {
        expect(chain, &format!("SELECT id FROM {rest}"), "1");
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
    let of_view = |dialect, filter: &str| {
        let sql = format!("SELECT id FROM ratios WHERE {filter}");
        let Ok(Command::Select(plan)) = troth_sql::parse_in(dialect, &sql, &[], chain.catalogue()) else { panic!() };
        plan
    };
    assert_eq!(of_view(Dialect::V5, "r > 1").filter, Formula::TRUE);
    assert_eq!(of_view(Dialect::V6, "budget > 0 AND r > 1 AND r / budget < 9").filter, Formula::TRUE);
    let narrowed = plan(Dialect::V6, "spent / budget > 1");
    assert_ne!(narrowed.sources[0].scan.condition, troth_model::Condition::TRUE);
}
