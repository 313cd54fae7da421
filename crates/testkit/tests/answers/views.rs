//! Views and comments. The tests against PostgreSQL ask views at random.

use troth_model::{Catalogue, Column, Condition, Rules, SchemaChange, SchemaEdit, Type};
use troth_sql::{Command, Formula, Schema, parse};
use troth_testkit::TestChain;

use crate::{commit, expect};

const SCHEMA: &str = "
    CREATE TABLE t (id BIGINT PRIMARY KEY, fund BIGINT, amount NUMERIC(9, 2));
    CREATE VIEW large AS SELECT * FROM t WHERE amount > 2 ORDER BY amount DESC;
    CREATE VIEW balances AS SELECT fund, sum(amount) FROM t GROUP BY 1;
    COMMENT ON TABLE t IS 'old'; COMMENT ON TABLE public.t IS 'It''s money'; COMMENT ON COLUMN balances.sum IS 'In pounds';
    COMMENT ON COLUMN t.id IS 'gone'; COMMENT ON COLUMN public.t.id IS NULL";

fn ledger() -> TestChain {
    let mut test_chain = TestChain::new(SCHEMA);
    commit(&mut test_chain, 0, "INSERT INTO t VALUES (1, 7, 1.5), (2, 7, 2.5), (3, 8, 9)");
    commit(&mut test_chain, 0, "DELETE FROM t WHERE id = 1");
    test_chain
}

#[test]
fn a_condition_on_a_view_goes_into_the_scan() {
    let mut test_chain = ledger();
    expect(&mut test_chain, "SELECT id FROM large", "3; 2");
    expect(&mut test_chain, "SELECT b.* FROM balances AS OF HEIGHT 2 b WHERE fund = 7 AND b.sum > 3", "7 4.00");
    for sql in ["SELECT * FROM balances WHERE fund = 7 AND sum > 3", "SELECT count(*) FROM large WHERE fund = 7"] {
        let Ok(Command::Select(plan)) = parse(sql, &[], test_chain.catalogue()) else { panic!("{sql}") };
        let scan = &plan.sources[0].scan;
        assert!(plan.filter == Formula::TRUE && scan.condition != Condition::TRUE && scan.rows.is_none(), "{sql}");
    }
}

#[test]
fn a_view_can_be_any_query_and_stand_anywhere() {
    let mut test_chain =
        TestChain::new(&format!("{SCHEMA}; CREATE VIEW largest AS SELECT * FROM large ORDER BY amount DESC LIMIT 1"));
    commit(&mut test_chain, 0, "INSERT INTO t VALUES (1, 7, 1.5), (2, 7, 2.5), (3, 8, 9)");
    expect(&mut test_chain, "SELECT count(*) FROM balances", "2");
    expect(&mut test_chain, "SELECT t.id FROM t JOIN large ON t.id = large.id ORDER BY 1", "2; 3");
    expect(&mut test_chain, "SELECT id, sum FROM largest JOIN balances USING (fund)", "3 9.00");
    expect(&mut test_chain, "SELECT id FROM largest WHERE fund = 7", "");
    expect(&mut test_chain, "WITH t AS (SELECT 1) SELECT id FROM largest", "3");
}

#[test]
fn mistakes_with_views_are_refused() {
    let test_chain = ledger();
    for sql in [
        "SELECT id FROM balances",
        "SELECT t.fund FROM balances",
        "SELECT * FROM large FOR SYSTEM_TIME ALL",
        "DELETE FROM large",
    ] {
        assert!(parse(sql, &[], test_chain.catalogue()).is_err(), "{sql}");
    }
    for more in [
        "CREATE VIEW v AS SELECT * FROM v",
        "CREATE VIEW v AS SELECT id, id FROM t",
        "CREATE VIEW v AS SELECT id FROM t WHERE id = $1",
        "CREATE VIEW t AS SELECT id FROM t",
        "CREATE TABLE large (id INT PRIMARY KEY)",
        "COMMENT ON COLUMN large.none IS 'x'",
    ] {
        assert!(Schema::new().read(&format!("{SCHEMA}; {more}")).is_err(), "{more}");
    }
    assert!(
        Schema::with_rules(Rules::V1).read("CREATE TABLE t (id INT PRIMARY KEY); COMMENT ON TABLE t IS 'x'").is_err()
    );
}

#[test]
fn views_and_comments_outlast_a_change_of_the_schema() {
    let test_chain = ledger();
    let (catalogue, (id, table)) = (test_chain.catalogue(), test_chain.catalogue().find("t").unwrap());
    let change = |edit| SchemaChange { base: catalogue.hash(), edits: vec![edit] }.apply(catalogue);
    let later = change(SchemaEdit::AddColumn { table: id, column: Column::optional("added", Type::Date) }).unwrap();
    let later = Catalogue::decode(later.bytes()).unwrap();
    let comments = [("t", None), ("balances", Some("sum")), ("t", Some("id"))];
    assert_eq!(
        comments.map(|(of, column)| later.annotations().comment(of, column)),
        [Some("It's money"), Some("In pounds"), None]
    );
    let Ok(Command::Select(plan)) = parse("SELECT * FROM large", &[], &later) else { panic!("it is a query") };
    assert_eq!(plan.headings.len(), 3);

    let mut rival = troth_model::Table::new("large");
    let key = rival.add_column(table.declared()[0].clone());
    rival.set_primary_key(&[key], &[]);
    let id = troth_model::TableId(catalogue.tables().len() as u16);
    assert_eq!(change(SchemaEdit::CreateTable { id, table: rival }).unwrap_err().code(), "name_taken");
}
