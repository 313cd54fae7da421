//! What one member's rows can cost the others, on the schema of the demo.

use troth_model::{ColumnId, Condition, Ending, Expression, Statement, TableId, Value};
use troth_testkit::{
    TestChain,
    openhand::{SAFEGUARDS, SCHEMA, SOLVENCY},
};

const FUNDS: TableId = TableId(3);
const ENTRIES: TableId = TableId(4);
const START: i64 = 1_700_000_000;

/// Charity 1 has `others` entries of other donors, and 20 gifts of donor 5. Among those gifts, charity 13 has put `hostile`
/// rows under the same donor, whose kinds alternate.
fn ledger(others: i64, hostile: i64) -> TestChain {
    let entry = |n: i64, charity: i64, kind: i64, at: i64, party: i64| {
        let numbers = [n * 100 + charity, charity, charity, kind, 100 - kind, START + at, party, 0, 0].map(Value::Int);
        [&numbers[..], &["".into()]].concat()
    };
    let rows = (0..others).map(|n| entry(100 + n, 1, 0, n, 10 + n % 800));
    let rows = rows.chain((0..20).map(|n| entry(n, 1, 0, n * hostile / 20, 5)));
    let mut rows = rows.chain((0..hostile).map(|n| entry(n, 13, n % 2, n, 5)));
    TestChain::with_rows(&[SCHEMA, SOLVENCY, SAFEGUARDS].concat(), |genesis| {
        [1, 13].into_iter().try_for_each(|n| genesis.insert(FUNDS, [n.into(), n.into(), "".into(), 0.into()]))?;
        rows.try_for_each(|row| genesis.insert(ENTRIES, row))
    })
    .unwrap()
}

#[test]
fn no_member_can_take_the_id_of_anothers_row_first() {
    let mut test_chain = ledger(0, 2);
    let gift =
        |charity| format!("INSERT INTO entries VALUES (7701, {charity}, {charity}, 'donation', 1, '2026-03-14')");
    let fund = |charity| format!("INSERT INTO funds VALUES (7701, {charity})");
    for theft in [gift(13), fund(13), gift(1), fund(1), "UPDATE entries SET id = 7701 WHERE id = 113".into()] {
        assert!(matches!(test_chain.write(13, &theft), Ending::Rejected(_)), "{theft}");
    }
    assert_eq!([test_chain.write(1, &gift(1)), test_chain.write(1, &fund(1))], [Ending::Committed, Ending::Committed]);
}

#[test]
fn no_member_can_make_a_row_large() {
    let mut test_chain = ledger(0, 2);
    for (table, column) in [(ENTRIES, "memo"), (FUNDS, "name")] {
        let id = test_chain.catalogue().table(table).unwrap().column(column).unwrap();
        let mut set = |length| {
            let set = vec![(id, Expression::Value("a".repeat(length).as_str().into()))];
            let condition = Condition::equal(ColumnId(2), 13.into());
            let transaction = test_chain.sign(&TestChain::key(13), vec![Statement::Update { table, set, condition }]);
            test_chain.commit(std::slice::from_ref(&transaction));
            test_chain.receipt(transaction.id()).unwrap().ending
        };
        assert!(matches!([set(1000), set(1001)], [Ending::Committed, Ending::Rejected(_)]), "{column}");
    }
}

/// The app's search by name asks for every fund.
#[test]
fn no_member_can_swell_the_list_of_funds() {
    let mut test_chain = ledger(0, 2);
    let funds = |ids: std::ops::Range<i64>| {
        format!("INSERT INTO funds VALUES {}", Vec::from_iter(ids.map(|n| format!("({n}13, 13)"))).join(", "))
    };
    assert_eq!(test_chain.write(13, &funds(1..500)), Ending::Committed);
    assert!(matches!(test_chain.write(13, &funds(500..501)), Ending::Rejected(_)));
    assert_eq!(test_chain.write(1, "INSERT INTO funds VALUES (101, 1)"), Ending::Committed);
}

#[test]
fn anothers_rows_under_a_donor_swell_no_answer_and_get_no_write_rejected() {
    for others in [1000, 300_000] {
        let mut test_chain = ledger(others, 200_000);
        for sql in [
            "SELECT kind, count(*), sum(amount) FROM entries WHERE party = 5 AND kind = 'donation' GROUP BY kind",
            "SELECT * FROM entries WHERE party = 5 AND kind = 'donation' ORDER BY at DESC, id DESC LIMIT 100",
            "SELECT * FROM entries WHERE party = 5 AND kind = 'donation' AND charity <> 13 ORDER BY at DESC LIMIT 100",
            "SELECT * FROM entries WHERE party = 5 AND charity <> 13 ORDER BY at DESC LIMIT 100",
        ] {
            let bytes = test_chain.select(sql).bytes;
            assert!(bytes < 50_000, "{bytes} bytes beside {others} rows: {sql}");
        }
        assert_eq!(
            test_chain.write(1, "UPDATE entries SET category = 2 WHERE party = 5 AND charity = 1"),
            Ending::Committed
        );
    }
}
