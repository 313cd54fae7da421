//! Tables on which updates or deletes have been revoked.

use troth_model::Rules;
use troth_sql::Schema;
use troth_testkit::TestChain;

use crate::{commit, expect};

#[test]
fn a_revoked_write_is_rejected_by_validators() {
    let table = "CREATE TABLE t (id BIGINT PRIMARY KEY, n BIGINT)";
    let [update, delete] = ["UPDATE t SET n = 2", "DELETE FROM t"];
    for (revoked, sql, rule, allowed) in [
        ("UPDATE", update, "t_no_update", delete),
        ("TRUNCATE, DELETE", delete, "t_no_delete", update),
        ("UPDATE (n), DELETE", update, "t_n_no_update", "UPDATE t SET id = 2"),
        ("UPDATE (id, n)", "UPDATE t SET n = n WHERE id = 9", "t_n_no_update", delete),
    ] {
        let mut test_chain = TestChain::new(&format!("{table}; REVOKE {revoked} ON t FROM PUBLIC"));
        commit(&mut test_chain, 0, "INSERT INTO t VALUES (1, 1)");
        let ending = test_chain.write(0, sql);
        assert_eq!(
            ending.reason().and_then(|reason| reason.constraint()).map(|broken| broken.name.as_str()),
            Some(rule)
        );
        expect(&mut test_chain, "SELECT * FROM t", "1 1");
        commit(&mut test_chain, 0, allowed);
    }
}

#[test]
fn only_updates_of_declared_columns_can_be_revoked_and_not_under_rules_1() {
    for (rules, revoked, problem) in [
        (Rules::V1, "UPDATE (id)", "cannot be revoked under version 1"),
        (Rules::NEWEST, "UPDATE (missing)", "no column"),
        (Rules::NEWEST, "UPDATE (_since)", "no column"),
        (Rules::NEWEST, "UPDATE ()", "column"),
        (Rules::NEWEST, "DELETE (id)", "ON"),
    ] {
        let text = format!("CREATE TABLE t (id BIGINT PRIMARY KEY); revoke {revoked} on t from public");
        let error = Schema::with_rules(rules).read(&text).unwrap_err().to_string();
        assert!(error.contains(problem), "{revoked}: {error}");
    }
}
