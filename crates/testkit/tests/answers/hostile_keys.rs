//! Every table can be paged as state sync pages it, whatever keys its writers choose.

use proptest::prelude::*;
use troth_database::{Budget, StateBuilder};
use troth_model::{
    Catalogue, Cell, ColumnId, Comparison, Condition, Cursor, Ending, Moment, Order, Query, Reason, Rows, Scan,
    Statement, TableId, Value, Versions, system,
};
use troth_testkit::{TestChain, hostile_keys};

use crate::commit;

const T: TableId = TableId(3);
const SMALL_PAGES: Budget = Budget { nodes: 100, bytes: 1 << 20 };

fn every_version(catalogue: &Catalogue, table: TableId) -> Scan {
    let order = Order::total([], catalogue.table(table).unwrap(), Versions::All);
    Scan { versions: Versions::All, rows: Some(Rows { order, limit: None }), ..Scan::new(table, Condition::TRUE) }
}

/// The rows of each page. Every page must end in the scan's own order, and further along it than the one before.
fn pages(test_chain: &TestChain, as_of: Moment, mut scan: Scan) -> Vec<Vec<Vec<Value>>> {
    let mut pages = Vec::new();
    loop {
        let piece = test_chain.ask(&Query { as_of, scans: vec![scan.clone()] }).into_inner().pieces.remove(0);
        pages.push(piece.rows);
        let Some(end) = piece.end else { return pages };
        assert!(end.order == scan.rows.as_ref().unwrap().order && scan.after.iter().all(|last| end.passes(last)));
        scan.resume(end);
    }
}

/// Small pages stay small, and add up to the table. Returns how many versions it has.
fn assert_pages(test_chain: &mut TestChain, as_of: Moment, table: TableId) -> usize {
    let scan = every_version(test_chain.catalogue(), table);
    test_chain.budget = Budget::DEFAULT;
    let whole = pages(test_chain, as_of, scan.clone()).concat();
    test_chain.budget = SMALL_PAGES;
    let small = pages(test_chain, as_of, scan);
    assert!(small.iter().all(|page| page.len() <= SMALL_PAGES.nodes), "no cursor could be put between some rows");
    assert!(small.concat() == whole);
    whole.len()
}

/// A value of each type, made from a number and from bytes that share a long prefix with the others'.
fn value(kind: &str, number: i64, prefix: &[u8], suffix: &[u8]) -> Value {
    let bytes = [prefix, suffix].concat();
    match kind {
        "BIGINT" => Value::Int(number),
        "BYTEA" => Value::Bytes(bytes),
        _ => Value::Bytes(bytes.iter().map(|byte| (byte & 0x7f).max(1)).collect()),
    }
}

fn awkward_bytes(most: usize) -> impl Strategy<Value = Vec<u8>> {
    prop::collection::vec(prop::sample::select(&[0, 1, b'a', 0xfe, 0xff][..]), 0..=most)
}

fn extreme_id() -> impl Strategy<Value = i64> {
    let power =
        (0..63, any::<bool>()).prop_map(|(bit, is_negative)| if is_negative { -1i64 << bit } else { 1i64 << bit });
    prop_oneof![power, Just(i64::MIN), Just(i64::MAX), -200..200i64]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn every_table_can_be_paged_whatever_its_keys(
        kinds in prop::collection::vec(prop::sample::select(&["BIGINT", "TEXT", "BYTEA"][..]), 1..=3),
        filler in prop::sample::select(&[0, 1, b'a', 0xff][..]),
        keys in prop::collection::vec([(extreme_id(), awkward_bytes(4)), (extreme_id(), awkward_bytes(1)), (extreme_id(), awkward_bytes(4))], 300),
    ) {
        let names = Vec::from_iter((0..kinds.len()).map(|n| format!("k{n}"))).join(", ");
        let columns: String = kinds.iter().enumerate().map(|(n, kind)| format!("k{n} {kind}, ")).collect();
        let mut test_chain = TestChain::new(&format!(
            "CREATE TABLE t ({columns} n BIGINT, PRIMARY KEY ({names})); CREATE INDEX ON t (n); CREATE INDEX ON t (k0, n)"
        ));
        // A zero byte takes two in a key.
        let room = test_chain.catalogue().table(T).unwrap().primary_key_bytes_max() / kinds.len() - 10;
        let prefix = vec![filler; if filler == 0 { room / 2 } else { room }];
        let row = |key: &[(i64, Vec<u8>); 3]| {
            let key = kinds.iter().zip(key).map(|(kind, (number, suffix))| value(kind, *number, &prefix, suffix));
            Vec::from_iter(key.chain([Value::Int(0)]))
        };
        let rows = std::collections::BTreeSet::from_iter(keys.iter().map(row));

        // One transaction for each row also makes many receipts with one expiry.
        let insert = |row: &Vec<Value>| vec![Statement::Insert { table: T, rows: vec![row.clone()] }];
        let block: Vec<_> = rows.iter().map(|row| test_chain.sign(&TestChain::key(0), insert(row))).collect();
        prop_assert_eq!(test_chain.commit(&block), []);
        commit(&mut test_chain, 0, "UPDATE t SET n = 1");

        let mut update = test_chain.statements("UPDATE t SET n = n + 1");
        let Statement::Update { condition, .. } = &mut update[0] else { unreachable!() };
        let hot_key = rows.first().unwrap().iter().zip(2..).take(kinds.len());
        *condition = Condition::And(hot_key.map(|(value, n)| Condition::equal(ColumnId(n), value.clone())).collect());
        let block: Vec<_> = (0..200).map(|_| test_chain.sign(&TestChain::key(0), update.clone())).collect();
        prop_assert_eq!(test_chain.commit(&block), []);

        // State sync reads a past height, while writes go on.
        let as_of = Moment::Height(test_chain.header().height);
        commit(&mut test_chain, 0, "UPDATE t SET n = -1");
        prop_assert_eq!(assert_pages(&mut test_chain, as_of, T), 2 * rows.len() + 200);
        prop_assert_eq!(assert_pages(&mut test_chain, as_of, system::receipts::TABLE), rows.len() + 201);
        assert_pages(&mut test_chain, as_of, system::headers::TABLE);
    }
}

#[test]
fn state_sync_is_served_by_the_primary_index_even_where_another_would_be_cheaper() {
    let mut test_chain = TestChain::new("CREATE TABLE t (id BIGINT PRIMARY KEY)");
    // Receipts with one expiry are scattered in the primary index, so the index by version prunes the later ones better.
    let [early, late] =
        [20, 2000].map(|count| Vec::from_iter((0..count).map(|_| test_chain.sign(&TestChain::key(0), Vec::new()))));
    test_chain.commit(&early);
    let as_of = Moment::Height(test_chain.header().height);
    test_chain.commit(&late);
    let condition = Condition::Compare(system::receipts::EXPIRY_MS, Comparison::GreaterOrEqual, 1.into());
    let part = Scan { condition, ..every_version(test_chain.catalogue(), system::receipts::TABLE) };
    let found = test_chain.ask(&Query { as_of, scans: vec![part] });
    assert_eq!((found.pieces[0].cost.indexes, found.pieces[0].rows.len()), (1 << 0, 20));
}

#[test]
fn public_keys_with_one_prefix_can_be_paged() {
    let mut test_chain =
        TestChain::with_rows("", |genesis| hostile_keys::add_public_keys_with_one_prefix(genesis, 300)).unwrap();
    assert_eq!(assert_pages(&mut test_chain, Moment::Now, system::keys::TABLE), 300 + usize::from(TestChain::MEMBERS));
}

#[test]
fn the_deepest_tries_that_the_longest_keys_allow_can_be_paged() {
    for included in ["", "INCLUDE (a, b, c)"] {
        let schema = format!("CREATE TABLE t (k BYTEA, a TEXT, b TEXT, c TEXT, PRIMARY KEY (k) {included})");
        let most = TestChain::new(&schema).catalogue().table(T).unwrap().primary_key_bytes_max();
        // Two bytes end a key.
        let keys = hostile_keys::deepest(most - 2);
        let load = |genesis: &mut StateBuilder| {
            keys.iter().enumerate().try_for_each(|(n, key)| {
                let text = format!("{n:x<80}");
                hostile_keys::add_with_history(genesis, T, key, &[Cell::Bytes(text.as_bytes()); 3])
            })
        };
        let mut test_chain = TestChain::with_rows(&schema, load).unwrap();
        // The deepest rows must still be within the limit on work, and their new versions must be paged too.
        for foot in &keys[..2] {
            let update = format!("UPDATE t SET a = b WHERE k = x'{}'", hex::encode(foot));
            assert_eq!(test_chain.write(0, &update), Ending::Committed);
        }

        let mut scan = every_version(test_chain.catalogue(), T);
        assert_eq!(pages(&test_chain, Moment::Now, scan.clone()).concat().len(), 2 * keys.len() + 2);
        // The worst page has one end at the foot of each spine.
        let order = scan.rows.clone().unwrap().order;
        scan.resume(Cursor { order, position: vec![Value::Bytes(keys[0].clone()), Value::Int(0)] });
        assert!(pages(&test_chain, Moment::Now, scan).len() > 1);

        let too_long = test_chain.write(0, &format!("INSERT INTO t VALUES ('\\x{}')", "01".repeat(most - 1)));
        assert!(matches!(too_long, Ending::Rejected(Reason::IndexKeyTooLarge { .. })), "{too_long:?}");
    }
}

#[test]
fn a_primary_key_has_room_for_255_bytes_unless_it_includes_other_columns() {
    let mut test_chain = TestChain::new("CREATE TABLE t (k VARCHAR(255) PRIMARY KEY)");
    commit(&mut test_chain, 0, &format!("INSERT INTO t VALUES ('{}')", "k".repeat(255)));

    let names = Vec::from_iter((0..100).map(|n| format!("c{n}")));
    let wide = format!(
        "CREATE TABLE t (k BIGINT, {} TEXT, PRIMARY KEY (k) INCLUDE ({}))",
        names.join(" TEXT, "),
        names.join(", ")
    );
    assert!(troth_sql::Schema::new().read(&wide).unwrap_err().to_string().contains("might not fit"));
}
