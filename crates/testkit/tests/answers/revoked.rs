//! Tables on which updates or deletes have been revoked.

use troth_testkit::TestChain;

use crate::{commit, expect};

#[test]
fn a_revoked_write_is_rejected_by_validators() {
    let table = "CREATE TABLE t (id BIGINT PRIMARY KEY, n BIGINT)";
    let [update, delete] = ["UPDATE t SET n = 2", "DELETE FROM t"];
    for (revoked, sql, rule, allowed) in
        [("UPDATE", update, "t_no_update", delete), ("TRUNCATE, DELETE", delete, "t_no_delete", update)]
    {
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
