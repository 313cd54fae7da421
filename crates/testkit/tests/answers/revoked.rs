//! Tables on which updates or deletes have been revoked.

use troth_sql::parse;
use troth_testkit::TestChain;

use crate::{commit, expect};

#[test]
fn a_revoked_write_is_refused_by_the_client_and_rejected_by_validators() {
    let table = "CREATE TABLE t (id BIGINT PRIMARY KEY, n BIGINT)";
    let [update, delete] = ["UPDATE t SET n = 2", "DELETE FROM t"];
    for (revoked, sql, rule, allowed) in
        [("UPDATE", update, "t_no_update", delete), ("TRUNCATE, DELETE", delete, "t_no_delete", update)]
    {
        let mut test_chain = TestChain::new(&format!("{table}; REVOKE {revoked} ON t FROM PUBLIC"));
        commit(&mut test_chain, 0, "INSERT INTO t VALUES (1, 1)");
        assert!(parse(sql, &[], test_chain.catalogue()).unwrap_err().problem.contains("revoked"));

        let signed = test_chain.sign(&TestChain::key(0), TestChain::new(table).statements(sql));
        assert_eq!(test_chain.commit(std::slice::from_ref(&signed)), []);
        let ending = test_chain.receipt(signed.id()).unwrap().ending;
        assert_eq!(
            ending.reason().and_then(|reason| reason.constraint()).map(|broken| broken.name.as_str()),
            Some(rule)
        );
        expect(&mut test_chain, "SELECT * FROM t", "1 1");
        commit(&mut test_chain, 0, allowed);
    }
}
