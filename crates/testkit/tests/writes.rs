//! What blocks do to the tables, seen through verified answers.

use std::{sync::Arc, time::Duration};
use troth_database::{Database, Inadmissible, StateBuilderError};
use troth_model::{
    ColumnId, Condition, Ending, Expression, Height, Moment, Order, Query, Rows, Scan, SecretKey, Statement, TableId,
    Transaction, Value, Version, Versions, system,
};
use troth_testkit::TestChain;
use troth_trie::{DiskStore, MemoryBudget, MemoryStore};

const SCHEMA: &str = "
    CREATE TABLE accounts (
        id BIGINT PRIMARY KEY, owner BIGINT NOT NULL, balance BIGINT NOT NULL DEFAULT 0 CHECK (balance >= 0),
        name TEXT UNIQUE, OWNED BY (owner));
    CREATE INDEX ON accounts (balance);
    CREATE TABLE notes (id TEXT PRIMARY KEY, account BIGINT REFERENCES accounts (id));";
const ACCOUNTS: TableId = TableId(3);

fn scan(test_chain: &TestChain, as_of: Moment, versions: Versions) -> Vec<Vec<Value>> {
    let order = Order::total([], test_chain.catalogue().table(ACCOUNTS).unwrap(), versions);
    let scan = Scan { versions, rows: Some(Rows { order, limit: None }), ..Scan::new(ACCOUNTS, Condition::TRUE) };
    test_chain.ask(&Query { as_of, scans: vec![scan] }).into_inner().pieces.remove(0).rows
}

/// Each live account's id and balance.
fn balances(test_chain: &TestChain, as_of: Moment) -> Vec<(i64, i64)> {
    let int = |value: &Value| value.cell().int().unwrap();
    scan(test_chain, as_of, Versions::Live).iter().map(|row| (int(&row[2]), int(&row[4]))).collect()
}

fn two_accounts() -> TestChain {
    let mut test_chain = TestChain::new(SCHEMA);
    assert_eq!(test_chain.write(1, "INSERT INTO accounts VALUES (1, 1, 100, 'one')"), Ending::Committed);
    assert_eq!(
        test_chain.write(2, "INSERT INTO accounts VALUES (2, 2, 200, 'two'); INSERT INTO notes VALUES ('a', 2)"),
        Ending::Committed
    );
    test_chain
}

#[test]
fn old_versions_stay_in_the_history() {
    let mut test_chain = two_accounts();
    let (before, time) = (test_chain.header().height, test_chain.header().time);
    test_chain.write(1, "UPDATE accounts SET balance = balance + 1 WHERE id = 1; UPDATE accounts SET balance = balance * 2 WHERE owner = 1");
    let updated = test_chain.header().height;
    test_chain.write(1, "DELETE FROM accounts WHERE balance > 200");

    assert_eq!(balances(&test_chain, Moment::Now), [(2, 200)]);
    assert_eq!(balances(&test_chain, Moment::Height(updated)), [(1, 202), (2, 200)]);
    assert_eq!(balances(&test_chain, Moment::Height(before)), [(1, 100), (2, 200)]);
    assert_eq!(balances(&test_chain, Moment::Time(time.after(Duration::from_millis(249)))), [(1, 100), (2, 200)]);
    assert_eq!(balances(&test_chain, Moment::Height(Height(0))), []);

    // The balance of 101 was made and replaced in one transaction, so nobody ever saw it.
    let at = |height| Value::Int(Version::new(Height(height), 0).0);
    let lives =
        |as_of| scan(&test_chain, as_of, Versions::All).into_iter().map(|row| row[..2].to_vec()).collect::<Vec<_>>();
    assert_eq!(lives(Moment::Now), [[at(2), at(4)], [at(4), at(5)], [at(3), Value::Null]]);
    assert_eq!(lives(Moment::Height(updated)), [[at(2), at(4)], [at(4), Value::Null], [at(3), Value::Null]]);
}

#[test]
fn a_transaction_that_breaks_a_rule_changes_nothing() {
    let mut test_chain = two_accounts();
    let before = scan(&test_chain, Moment::Now, Versions::All);
    let long_key = format!("INSERT INTO notes VALUES ('{}', 1)", "k".repeat(600));
    let long_row = format!("INSERT INTO accounts VALUES (7, 1, 0, '{}')", "k".repeat(70_000));
    for (sql, reason) in [
        ("INSERT INTO accounts VALUES (3, 2, 0, NULL)", "only its own rows"),
        ("UPDATE accounts SET balance = 0", "only its own rows"),
        ("UPDATE accounts SET owner = 1 WHERE id = 2", "only its own rows"),
        ("UPDATE accounts SET owner = 2 WHERE id = 1", "only its own rows"),
        ("DELETE FROM accounts WHERE id = 2", "only its own rows"),
        ("INSERT INTO accounts VALUES (2, 1, 0, NULL)", "another row has id = 2"),
        ("INSERT INTO accounts VALUES (3, 1, 0, NULL), (3, 1, 0, NULL)", "another row has id = 3"),
        ("UPDATE accounts SET name = 'two' WHERE id = 1", "another row has name = two"),
        ("UPDATE accounts SET balance = balance - 1000 WHERE id = 1", "CHECK"),
        ("UPDATE accounts SET balance = balance + 9223372036854775807 WHERE id = 1", "overflows"),
        ("INSERT INTO notes VALUES ('b', 8)", "no row of accounts"),
        ("INSERT INTO notes VALUES ('b', 1); DELETE FROM accounts WHERE id = 1", "still refer"),
        (&long_key, "the most is 257"),
        (&long_row, "the most is 65536"),
    ] {
        let sql = format!(
            "INSERT INTO accounts VALUES (9, 1, 9, NULL); UPDATE accounts SET balance = 5 WHERE owner = 1; {sql}"
        );
        let ending = test_chain.write(1, &sql);
        assert!(matches!(&ending, Ending::Rejected(why) if why.to_string().contains(reason)), "{sql:.200}: {ending:?}");
        assert_eq!(scan(&test_chain, Moment::Now, Versions::All), before, "{sql:.200}");
    }
}

#[test]
fn statements_made_by_hand_are_rejected_too() {
    let mut test_chain = two_accounts();
    let insert = |table, row: Vec<Value>| Statement::Insert { table, rows: vec![row] };
    let set = |column, value: Value| Statement::Update {
        table: ACCOUNTS,
        set: vec![(column, Expression::Value(value))],
        condition: Condition::equal(ColumnId(2), 1.into()),
    };
    for statement in [
        insert(TableId(999), Vec::new()),
        insert(system::keys::TABLE, vec![Value::Bytes(vec![1; 32]), 2.into()]),
        Statement::Delete { table: system::receipts::TABLE, condition: Condition::TRUE },
        insert(ACCOUNTS, vec![5.into()]),
        insert(ACCOUNTS, vec![5.into(); 300]),
        insert(ACCOUNTS, vec!["five".into(), 1.into(), 0.into(), Value::Null]),
        insert(ACCOUNTS, vec![5.into(), 1.into(), Value::Null, Value::Null]),
        insert(ACCOUNTS, vec![5.into(), 1.into(), 0.into(), Value::Bytes(vec![0xff])]),
        set(ColumnId::SINCE, 0.into()),
        set(ColumnId::UNTIL, 0.into()),
        set(ColumnId(200), 0.into()),
    ] {
        let transaction = test_chain.sign(&TestChain::key(1), vec![statement.clone()]);
        test_chain.commit(std::slice::from_ref(&transaction));
        assert!(matches!(test_chain.receipt(transaction.id()).unwrap().ending, Ending::Rejected(_)), "{statement:?}");
    }
    assert_eq!(balances(&test_chain, Moment::Now), [(1, 100), (2, 200)]);
}

#[test]
fn rows_may_trade_keys_within_a_statement() {
    let mut test_chain = TestChain::new(SCHEMA);
    test_chain.write(1, "INSERT INTO accounts (id, owner, balance) VALUES (1, 1, 10), (2, 1, 20)");
    assert_eq!(test_chain.write(1, "UPDATE accounts SET id = 3 - id"), Ending::Committed);
    assert_eq!(balances(&test_chain, Moment::Now), [(1, 20), (2, 10)]);
}

#[test]
fn a_transaction_applies_once_and_only_in_its_time() {
    let mut test_chain = two_accounts();
    let pay = test_chain.statements("UPDATE accounts SET balance = balance + 1 WHERE id = 1");
    let (first, alike) =
        (test_chain.sign(&TestChain::key(1), pay.clone()), test_chain.sign(&TestChain::key(1), pay.clone()));
    let stranger = test_chain.sign(&SecretKey::from_seed([99; 32]), pay);
    let expiring =
        |expiry| Transaction { expiry, ..first.transaction() }.sign(test_chain.network.id, &TestChain::key(1));
    let (early, late) =
        (expiring(test_chain.header().time), expiring(test_chain.header().time.after(Duration::from_secs(3601))));

    use Inadmissible::*;
    let left_out = test_chain.commit(&[first.clone(), first.clone(), stranger, early.clone(), late, alike.clone()]);
    assert_eq!(left_out, [(1, AlreadyIncluded), (2, UnknownKey), (3, Expired), (4, ExpiresTooLate)]);
    assert_eq!(test_chain.commit(std::slice::from_ref(&first)), [(0, AlreadyIncluded)]);
    assert_eq!(balances(&test_chain, Moment::Now), [(1, 102), (2, 200)]);
    assert_eq!(test_chain.receipt(alike.id()).unwrap().version, Version::new(Height(4), 1));
    assert_eq!(test_chain.receipt(early.id()), None);
}

#[test]
fn a_restart_finds_the_last_save_and_reaches_the_same_root() {
    let folder = tempfile::tempdir().unwrap();
    let open = || Arc::new(DiskStore::open(folder.path()).unwrap());
    let mut test_chain = TestChain::found(TestChain::new(SCHEMA).catalogue().clone(), open(), folder.path(), 0, |_| {
        Ok::<_, StateBuilderError>(())
    })
    .unwrap();
    let mut unsaved = Vec::new();
    for block in 0..30 {
        let rows: Vec<_> = (0..100).map(|n| format!("({}, 1, {})", n * 100 + block, n * block)).collect();
        let sql = format!(
            "INSERT INTO accounts (id, owner, balance) VALUES {}; DELETE FROM accounts WHERE balance = {block}",
            rows.join(",")
        );
        let (parent, transaction) =
            (test_chain.header().clone(), test_chain.sign(&TestChain::key(1), test_chain.statements(&sql)));
        test_chain.commit(std::slice::from_ref(&transaction));
        unsaved.push((parent, transaction, test_chain.header().clone()));
        if block % 8 == 0 {
            assert_eq!(test_chain.database.save().unwrap(), test_chain.header().height);
            unsaved.clear();
        }
    }
    drop(test_chain);

    let (database, mut state) = Database::open(open(), MemoryBudget::of_cache(0)).unwrap();
    assert_eq!((unsaved.len(), state.root()), (5, unsaved[0].0.state));
    for (parent, transaction, header) in unsaved {
        state = database.execute(&state, &parent, header.time, &[transaction]).unwrap().state;
        assert_eq!(state.root(), header.state);
    }
}

#[test]
fn an_abandoned_fork_stays_whole_after_its_rival_is_saved() {
    let catalogue = TestChain::new(SCHEMA).catalogue().clone();
    let mut test_chain =
        TestChain::found(catalogue, Arc::new(MemoryStore::default()), &std::env::temp_dir(), 0, |_| {
            Ok::<_, StateBuilderError>(())
        })
        .unwrap();
    test_chain.write(1, "INSERT INTO accounts (id, owner) VALUES (1, 1)");
    test_chain.database.save().unwrap();
    let (header, later) = (test_chain.header().clone(), test_chain.header().time.after(Duration::from_secs(1)));
    let update = test_chain.sign(&TestChain::key(1), test_chain.statements("UPDATE accounts SET balance = 5"));
    let fork = test_chain.database.execute(test_chain.state(), &header, later, &[]).unwrap().state;
    let extend = |test_chain: &TestChain| {
        let header = troth_model::Header { height: fork.height(), ..header.clone() };
        test_chain.database.execute(&fork, &header, later, std::slice::from_ref(&update)).unwrap().state.root()
    };

    let before = extend(&test_chain);
    test_chain.write(1, "DELETE FROM accounts");
    test_chain.database.save().unwrap();
    assert_eq!(extend(&test_chain), before);
}

#[test]
fn the_first_rows_are_held_to_the_rules() {
    let load = |accounts: &[(i64, i64, &str)], note: i64| {
        let loaded = TestChain::with_rows(SCHEMA, |genesis| {
            genesis.insert(TableId(4), ["n".into(), note.into()])?;
            accounts.iter().try_for_each(|&(id, balance, name)| {
                genesis.insert(ACCOUNTS, [id.into(), 1.into(), balance.into(), name.into()])
            })
        });
        loaded
            .map(|test_chain| balances(&test_chain, Moment::Height(Height(0))))
            .map_err(|error: StateBuilderError| error.to_string())
    };
    assert_eq!(load(&[(2, 0, "b"), (1, 5, "a")], 1), Ok(vec![(1, 5), (2, 0)]));
    assert!(load(&[(1, -1, "a")], 1).unwrap_err().contains("CHECK"));
    assert!(load(&[(1, 0, "a"), (1, 1, "b")], 1).unwrap_err().contains("another row has id = 1"));
    assert!(load(&[(1, 0, "a"), (2, 0, "a")], 1).unwrap_err().contains("another row has name = a"));
    assert!(load(&[(1, 0, "a")], 2).unwrap_err().contains("no row of accounts"));
}
