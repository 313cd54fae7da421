//! What the comparison with PostgreSQL cannot show of foreign keys' actions.

use crate::{commit, expect, shown};
use troth_client::{PagedQuery, Session};
use troth_model::{Ending, Rules};
use troth_sql::{Command, Schema};
use troth_testkit::{Ran, TestChain};

const SCHEMA: &str = "
    CREATE TABLE funds (id INT PRIMARY KEY, up INT REFERENCES funds ON DELETE CASCADE);
    CREATE TABLE gifts (
        id INT PRIMARY KEY, fund INT REFERENCES funds ON DELETE CASCADE ON UPDATE CASCADE, charity BIGINT, OWNED BY (charity)
    );
    CREATE TABLE log (id INT PRIMARY KEY, fund INT REFERENCES funds ON DELETE CASCADE ON UPDATE SET NULL);
    REVOKE UPDATE, DELETE ON log FROM PUBLIC";

fn chain() -> TestChain {
    let mut chain = TestChain::new(SCHEMA);
    commit(&mut chain, 0, "INSERT INTO funds (id) VALUES (1), (2), (3), (4); INSERT INTO log VALUES (1, 4)");
    commit(&mut chain, 0, "INSERT INTO gifts VALUES (1, 1, 0), (2, 2, 0)");
    chain
}

#[test]
fn an_action_obeys_owned_by_and_revoke() {
    let chain = &mut chain();
    for write in ["DELETE FROM funds", "UPDATE funds SET id = 9"] {
        for (member, id, code) in [(1, 1, "not_owner"), (0, 4, "write_revoked")] {
            assert_eq!(
                chain.write(member, &format!("{write} WHERE id = {id}")).reason().map(|it| it.code()),
                Some(code)
            );
        }
    }
    commit(chain, 1, "DELETE FROM funds WHERE id = 3");
    commit(chain, 0, "DELETE FROM funds WHERE id = 1");
    expect(chain, "SELECT id FROM gifts", "2");
}

#[test]
fn children_follow_their_own_parents_when_keys_shift() {
    let chain = &mut chain();
    commit(chain, 0, "UPDATE funds SET id = 3 - id WHERE id < 3");
    expect(chain, "SELECT id, fund FROM gifts ORDER BY id", "1 2; 2 1");
}

#[test]
fn a_delete_returns_its_own_rows_and_not_those_of_a_long_cascade() {
    let chain = &mut chain();
    let links = Vec::from_iter((10..400).map(|id| format!("({id}, {})", if id == 10 { 3 } else { id - 1 })));
    commit(chain, 0, &format!("INSERT INTO funds VALUES {}", links.join(", ")));
    let sql = "DELETE FROM funds WHERE id = 395 RETURNING id";
    let Ok(Ran::Commit(body)) = chain.run(&mut Session::default(), sql) else { panic!("it was refused") };
    let signed = chain.sign(&TestChain::key(0), body);
    chain.commit(std::slice::from_ref(&signed));
    let Ok(Command::PlannedWrite(plan)) = troth_sql::parse(sql, &[], chain.catalogue()) else { panic!("{sql}") };
    let returned = chain.complete(&mut PagedQuery::returned_by(plan, chain.receipt(signed.id()).unwrap().version));
    assert_eq!(shown(&returned.unwrap()), "395");
    assert_eq!(chain.write(0, "DELETE FROM funds WHERE id = 300"), Ending::Committed);
    expect(chain, "SELECT max(id) FROM funds", "299");
}

#[test]
fn a_transaction_is_not_shown_a_table_that_its_cascade_may_have_changed() {
    let (chain, session) = (chain(), &mut Session::default());
    for sql in
        ["BEGIN", "UPDATE funds SET up = 1 WHERE id = 2", "SELECT * FROM gifts", "DELETE FROM funds WHERE id = 1"]
    {
        chain.run(session, sql).unwrap();
    }
    assert!(chain.run(session, "SELECT * FROM gifts").unwrap_err().to_string().contains("foreign key's action"));
}

#[test]
fn earlier_rules_have_no_actions() {
    for clause in ["ON DELETE CASCADE", "ON UPDATE RESTRICT", "INITIALLY DEFERRED"] {
        let table = format!("CREATE TABLE t (id INT PRIMARY KEY, up INT REFERENCES t {clause})");
        assert!(Schema::with_rules(Rules::V3).read(&table).is_err(), "{clause}");
    }
}

#[test]
fn an_update_that_cascades_into_its_own_table_changes_all_its_rows_first() {
    let chain = &mut TestChain::new(
        "CREATE TABLE t (shelf INT, id INT, up INT, n INT, PRIMARY KEY (shelf, id),
            FOREIGN KEY (shelf, up) REFERENCES t ON UPDATE CASCADE)",
    );
    commit(chain, 0, "INSERT INTO t VALUES (1, 1, NULL, 0), (1, 2, 1, 0)");
    let sql = "UPDATE t SET shelf = 2, n = 7 RETURNING id";
    let Ok(Ran::Commit(body)) = chain.run(&mut Session::default(), sql) else { panic!("it was refused") };
    let signed = chain.sign(&TestChain::key(0), body);
    chain.commit(&[signed]);
    expect(chain, "SELECT shelf, id, n FROM t ORDER BY id", "2 1 7; 2 2 7");
    let computed = chain.run(&mut Session::default(), "UPDATE t SET shelf = 3, n = length(id::text)");
    assert!(computed.unwrap_err().to_string().contains("cascades into its own table"));
}
