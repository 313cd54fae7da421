//! What a transaction's budget allows. These tests count units, and `crates/database/examples/costliest` times them.

use std::ops::RangeInclusive;
use troth_database::work;
use troth_model::{ColumnId, Comparison, Condition, Ending, Expression, Reason, Rules, Statement, TableId, Value};
use troth_testkit::{
    TestChain,
    openhand::{SCHEMA, SOLVENCY},
};

const FIRST_TABLE: TableId = TableId(3);

#[test]
fn five_thousand_rows_fit_in_one_transaction_and_scanning_them_a_hundred_times_does_not() {
    let mut test_chain = TestChain::new(&[SCHEMA, SOLVENCY].concat());
    let funds = Vec::from_iter((0..50).map(|id| format!("({id}, 1)"))).join(",");
    assert_eq!(test_chain.write(1, &format!("INSERT INTO funds (id, charity) VALUES {funds}")), Ending::Committed);
    let row = |id: u64| format!("({id}, 1, {}, 'donation', {id}, {}, {id}, 1, 1, '{id:48}')", id % 50, id * 7919);
    let rows = Vec::from_iter((0..5000).map(row)).join(",");
    assert_eq!(test_chain.write(1, &format!("INSERT INTO entries VALUES {rows}")), Ending::Committed);

    let ending = test_chain.write(1, &"DELETE FROM entries WHERE memo = '';".repeat(100));
    assert!(matches!(&ending, Ending::Rejected(why) if why.to_string().contains("too much work")), "{ending:?}");
}

/// The work that the statements would be charged in the next block, beyond that for their bytes.
fn work_of(test_chain: &mut TestChain, statements: Vec<Statement>) -> u64 {
    let signed = test_chain.sign(&TestChain::key(1), statements);
    let time = test_chain.header().time.after(TestChain::BLOCK_INTERVAL);
    let executed = test_chain
        .database
        .execute(test_chain.state(), test_chain.header(), time, std::slice::from_ref(&signed))
        .unwrap();
    executed.work[&1] - work::least(Rules::NEWEST, &signed)
}

fn work_of_sql(test_chain: &mut TestChain, sql: &str) -> u64 {
    let statements = test_chain.statements(sql);
    work_of(test_chain, statements)
}

/// Row 1 has a short text and row 2 one of 65,000 bytes.
fn short_and_long(rules: &str) -> TestChain {
    let schema = format!("CREATE TABLE t (id BIGINT PRIMARY KEY, n BIGINT, memo TEXT); {rules}");
    TestChain::with_rows(&schema, |genesis| {
        genesis.insert(FIRST_TABLE, [1.into(), 0.into(), "a".into()])?;
        genesis.insert(FIRST_TABLE, [2.into(), 0.into(), "a".repeat(65_000).as_str().into()])
    })
    .unwrap()
}

/// An independent review stopped the chain with this transaction, which was charged 441,000 units and took 4.7 s.
#[test]
fn a_short_pattern_is_charged_for_the_long_text_that_it_is_matched_against() {
    let mut test_chain = short_and_long("");
    let one = test_chain.statements("DELETE FROM t WHERE id = 2 AND memo LIKE '%ab'");
    let matching =
        work_of(&mut test_chain, one.clone()) - work_of_sql(&mut test_chain, "DELETE FROM t WHERE id = 2 AND n = 1");
    assert!(matching > 1000, "{matching}");
    assert_eq!(work_of(&mut test_chain, vec![one[0].clone(); 21_000]), work::TRANSACTION_MAX);
}

#[test]
fn a_look_up_is_charged_for_the_bytes_that_it_reads() {
    let mut test_chain = short_and_long("");
    let [short, long] =
        [1, 2].map(|id| work_of_sql(&mut test_chain, &format!("DELETE FROM t WHERE id = {id} AND n = 1")));
    assert!(short < 30 && long > 1000, "{short} {long}");
}

#[test]
fn long_constants_are_charged_at_every_row() {
    let mut test_chain = TestChain::with_rows("CREATE TABLE t (id BIGINT PRIMARY KEY)", |genesis| {
        (0..100).try_for_each(|id| genesis.insert(FIRST_TABLE, [id.into()]))
    })
    .unwrap();
    let constant = Expression::Value(Value::Bytes(vec![7; 250_000]));
    let condition = Condition::Formula(constant.clone(), Comparison::Less, constant);
    assert!(work_of(&mut test_chain, vec![Statement::Delete { table: FIRST_TABLE, condition }]) > 100 * 200);
}

#[test]
fn a_tables_rules_are_charged_at_every_row_that_is_written() {
    let update = |rules: &str| work_of_sql(&mut short_and_long(rules), "UPDATE t SET n = 1 WHERE id = 2");
    let plain = update("");
    assert!(update("ALTER TABLE t ADD CHECK (memo NOT LIKE '%aaaaaaaaab')") > plain + 5000);
    assert!(update("ALTER TABLE t ADD CHECK (n >= 0)") < plain + 10, "a rule that reads no text is not charged for it");

    let mut test_chain = short_and_long(&"ALTER TABLE t ADD FOR EACH (n) CHECK (count(*) > 0);".repeat(50));
    let rows = Vec::from_iter((10..1010).map(|id| format!("({id}, 0)"))).join(",");
    assert!(work_of_sql(&mut test_chain, &format!("INSERT INTO t (id, n) VALUES {rows}")) > 1000 * 50 * 2);
}

#[test]
fn a_donation_reads_no_sums_but_still_counts_for_the_payments_of_its_block() {
    let entry = |id: u64, kind: &str, amount: i64| {
        format!("INSERT INTO entries (id, charity, fund, kind, amount, at) VALUES ({id}, 1, 7, '{kind}', {amount}, 0)")
    };
    let [mut plain, mut solvent] = [SCHEMA.into(), [SCHEMA, SOLVENCY].concat()].map(|schema: String| {
        let mut test_chain = TestChain::new(&schema);
        let opening = format!("INSERT INTO funds (id, charity) VALUES (7, 1); {}", entry(1, "donation", 100));
        assert_eq!(test_chain.write(1, &opening), Ending::Committed);
        test_chain
    });
    let mut work_of_rule = |sql: String| work_of_sql(&mut solvent, &sql) - work_of_sql(&mut plain, &sql);
    let [donation, reversal, payment] =
        [("donation", 5), ("donation", -5), ("payment", 5)].map(|(kind, amount)| work_of_rule(entry(2, kind, amount)));
    assert!(2 * donation < reversal.min(payment), "{donation}, {reversal}, {payment}");

    let steps = [("donation", 50), ("payment", 151), ("donation", 10), ("payment", 160), ("donation", -1)];
    let block = Vec::from_iter((2..).zip(steps).map(|(id, (kind, amount))| {
        let statements = solvent.statements(&entry(id, kind, amount));
        solvent.sign(&TestChain::key(1), statements)
    }));
    solvent.commit(&block);
    let committed = block.iter().map(|one| solvent.receipt(one.id()).unwrap().ending == Ending::Committed);
    assert_eq!(Vec::from_iter(committed), [true, false, true, true, false]);
}

/// A key of ones in which only `bit` is clear. The keys of one `chain` make a path with a node for each.
fn deep_key(chain: u8, bit: usize) -> Vec<u8> {
    [vec![chain], vec![0xff; bit / 8], vec![!(0x80 >> (bit % 8))]].concat()
}

fn chains(count: u8, depth: usize) -> TestChain {
    TestChain::with_rows("CREATE TABLE t (id BYTEA PRIMARY KEY)", |genesis| {
        let mut keys = (1..=count).flat_map(|chain| (0..depth).map(move |bit| deep_key(chain, bit)));
        keys.try_for_each(|key| genesis.insert(FIRST_TABLE, [Value::Bytes(key)]))
    })
    .unwrap()
}

fn insert(keys: impl Iterator<Item = Vec<u8>>) -> Statement {
    Statement::Insert { table: FIRST_TABLE, rows: keys.map(|key| vec![Value::Bytes(key)]).collect() }
}

#[test]
fn every_deep_path_is_charged_even_if_its_change_is_rolled_back() {
    let mut test_chain = chains(10, 1000);
    let below_each = insert((1..=10).map(|chain| deep_key(chain, 1000)));
    assert!(work_of(&mut test_chain, vec![below_each.clone()]) > 10 * 1000);
    // The second INSERT repeats a key.
    assert!(work_of(&mut test_chain, vec![below_each.clone(), below_each]) > 10 * 1000);
}

#[test]
fn a_deep_path_that_many_rows_share_is_not_charged_for_each() {
    let mut test_chain = chains(1, 600);
    let below_it = insert((0..2000u16).map(|n| [deep_key(1, 600), n.to_be_bytes().into()].concat()));
    assert!(work_of(&mut test_chain, vec![below_it]) < work::TRANSACTION_MAX / 2);
}

#[test]
fn a_look_up_is_charged_for_its_own_path_and_not_for_the_longest() {
    // These rows are too large to be stored as combs, so each has a branch that the look-up must pass.
    let mut test_chain = TestChain::with_rows("CREATE TABLE t (id BYTEA PRIMARY KEY, memo TEXT)", |genesis| {
        let row = |bit| [Value::Bytes(deep_key(1, bit)), "a".repeat(7000).as_str().into()];
        (0..2020).try_for_each(|bit| genesis.insert(FIRST_TABLE, row(bit)))
    })
    .unwrap();
    let [shallow, deep] = [1, 2019].map(|bit| {
        let condition = Condition::equal(ColumnId(2), Value::Bytes([deep_key(1, bit), vec![1]].concat()));
        work_of(&mut test_chain, vec![Statement::Delete { table: FIRST_TABLE, condition }])
    });
    assert!(shallow < 30 && deep > 1500, "{shallow} {deep}");
}

/// These are the figures for a small table in docs/sql.md, under "The limit on work".
#[test]
fn the_documented_limit_is_the_real_one() {
    limits_are(Rules::V3, 2000, 600_000..=600_000);
    limits_are(Rules::V4, 8000, 1_800_000..=2_400_000);
}

/// A transaction can update `updated_rows`, but for twice as many it is rejected at `update_limit`.
fn limits_are(rules: &'static Rules, updated_rows: u32, update_limit: RangeInclusive<u64>) {
    let mut schema = troth_sql::Schema::with_rules(rules);
    schema.read(&[SCHEMA, SOLVENCY].concat()).unwrap();
    let mut test_chain = TestChain::with_catalogue(schema.finish());
    assert_eq!(test_chain.write(1, "INSERT INTO funds (id, charity) VALUES (0, 1)"), Ending::Committed);
    let row = |id: u64| format!("({id}, 1, 0, 'donation', {id}, {}, {id}, 1, 1, '{id:48}')", id * 7919);
    for first in (0..100_000).step_by(4000) {
        let rows = Vec::from_iter((first..first + 4000).map(row)).join(",");
        assert_eq!(test_chain.write(1, &format!("INSERT INTO entries VALUES {rows}")), Ending::Committed);
    }
    let update = |rows: u32| format!("UPDATE entries SET amount = amount + 1 WHERE id < {rows}");
    let read = |rows: u32| format!("DELETE FROM entries WHERE id < {rows} AND memo = ''");
    let updates = (update(updated_rows), update(2 * updated_rows), update_limit);
    for (fits, too_large, limits) in [updates, (read(60_000), read(100_000), 600_000..=600_000)] {
        assert_eq!(test_chain.write(1, &fits), Ending::Committed, "{fits}");
        let Ending::Rejected(reason) = test_chain.write(1, &too_large) else { panic!("{too_large} committed") };
        assert!(matches!(reason, Reason::TooMuchWork { limit } if limits.contains(&limit)), "{reason}");
        assert!(reason.to_string().contains("split it"), "{reason}");
    }
}

/// A table of 100 segments, each of which has `rows` rows with even ids.
fn segments_of(rows: i64) -> TestChain {
    TestChain::with_rows("CREATE TABLE t (id BIGINT PRIMARY KEY)", |genesis| {
        let mut ids = (0..100).flat_map(|segment| (0..rows).map(move |n| segment << 20 | (2 * n)));
        ids.try_for_each(|id| genesis.insert(FIRST_TABLE, [id.into()]))
    })
    .unwrap()
}

#[test]
fn inserts_that_are_aimed_at_full_tails_or_full_segments_are_charged_for_them() {
    let rows = Vec::from_iter((0..100i64).map(|segment| vec![(segment << 20 | 1).into()]));
    let [appending, folding, splitting] = [478, 479, 511].map(|segment_rows| {
        work_of(&mut segments_of(segment_rows), vec![Statement::Insert { table: FIRST_TABLE, rows: rows.clone() }])
    });
    assert!(
        appending < 100 * 40 && folding > 100 * 300 && splitting > folding + 100 * 150,
        "{appending} {folding} {splitting}"
    );
}

/// Each of these rows pushes one more row of the chain into a segment of its own.
#[test]
fn inserts_below_a_chain_are_charged_for_each_segment_that_they_split_off() {
    let work = |depth| {
        let below = (0..200).map(|n| [vec![1], vec![0xff; 64], vec![n]].concat());
        work_of(&mut chains(1, depth), vec![insert(below)])
    };
    assert!(work(511) > work(300) + 200 * 100, "{} {}", work(511), work(300));
}

#[test]
fn deletes_are_charged_for_each_segment_that_they_rebuild() {
    let mut test_chain = segments_of(478);
    let mut delete = |ids: Vec<i64>| {
        work_of_sql(&mut test_chain, &String::from_iter(ids.iter().map(|id| format!("DELETE FROM t WHERE id = {id};"))))
    };
    let together = delete((0..100).map(|n| 2 * n).collect());
    let apart = delete((0..100).map(|segment| segment << 20).collect());
    assert!(apart > 100 * 150 && together < apart / 2, "{together} {apart}");
}

/// In a tall subtree nearly every row is a page of its own, so any change to the base hashes all of it again.
#[test]
fn a_change_below_a_tall_subtree_is_charged_for_all_of_it() {
    let mut test_chain = chains(10, 500);
    let delete = |chain| {
        let condition = Condition::equal(ColumnId(2), Value::Bytes(deep_key(chain, 499)));
        Statement::Delete { table: FIRST_TABLE, condition }
    };
    assert!(work_of(&mut test_chain, (1..=10).map(delete).collect()) > 10 * 500);
}

/// An independent review made such deletes take 3.3 µs for each unit, and twice that in a table with many indexes.
#[test]
fn a_delete_that_unites_two_segments_is_charged_for_both() {
    let work = |neighbour_rows: i64, rolled_back: &str| {
        let mut test_chain = TestChain::with_rows("CREATE TABLE t (id BIGINT PRIMARY KEY)", |genesis| {
            let ids = (0..neighbour_rows).chain(512..516);
            ids.into_iter().try_for_each(|id| genesis.insert(FIRST_TABLE, [id.into()]))
        })
        .unwrap();
        let block = [(2, rolled_back), (1, "DELETE FROM t WHERE id = 512")]
            .map(|(member, sql)| test_chain.sign(&TestChain::key(member), test_chain.statements(sql)));
        let time = test_chain.header().time.after(TestChain::BLOCK_INTERVAL);
        test_chain.database.execute(test_chain.state(), test_chain.header(), time, &block).unwrap().work[&1]
            - work::least(Rules::NEWEST, &block[1])
    };
    // An insert that is rolled back must not make the segment look too heavy to unite.
    for rolled_back in ["DELETE FROM t WHERE id = -1", "INSERT INTO t VALUES (600), (600)"] {
        let apart = work(509, rolled_back);
        let united = work(508, rolled_back);
        assert!(apart < 150 && united > 300, "{apart} {united}");
    }
}

#[test]
fn a_delete_that_is_rolled_back_does_not_hide_a_later_split() {
    let mut test_chain = segments_of(511);
    let block = [(2, "DELETE FROM t WHERE id = 0; INSERT INTO t VALUES (2)"), (1, "INSERT INTO t VALUES (1)")]
        .map(|(member, sql)| test_chain.sign(&TestChain::key(member), test_chain.statements(sql)));
    let time = test_chain.header().time.after(TestChain::BLOCK_INTERVAL);
    let work = test_chain.database.execute(test_chain.state(), test_chain.header(), time, &block).unwrap().work[&1];
    assert!(work > 450, "{work}");
}

/// An independent review made a scan of such segments take 903 ms, since each had to be read for two of its seals.
#[test]
fn a_scan_is_charged_for_the_bytes_of_each_segment_that_it_enters() {
    let work = |memo_bytes: usize| {
        let schema = "CREATE TABLE t (id BIGINT, n BIGINT, memo TEXT, PRIMARY KEY (id) INCLUDE (n))";
        let memo = Value::from("a".repeat(memo_bytes).as_str());
        let mut test_chain = TestChain::with_rows(schema, |genesis| {
            (0..200).try_for_each(|id| genesis.insert(FIRST_TABLE, [id.into(), (id % 2 * 2).into(), memo.clone()]))
        })
        .unwrap();
        work_of_sql(&mut test_chain, "DELETE FROM t WHERE n = 1")
    };
    assert!(work(30_000) > work(1) + 100 * 50, "{} {}", work(30_000), work(1));
}

/// A comb is read from the disk and hashed as a whole, even if only its top is wanted.
#[test]
fn whatever_opens_a_comb_is_charged_for_all_its_links() {
    // Above the segment at the bottom there are 4 links, which stay in the interior, or 204, which make one comb.
    let [plain, comb] = [516, 716].map(|depth| {
        let mut test_chain = chains(1, depth);
        let absent = Value::Bytes([deep_key(1, 1), vec![1]].concat());
        let delete = |condition| Statement::Delete { table: FIRST_TABLE, condition };
        [
            delete(Condition::equal(ColumnId(2), absent.clone())),
            delete(Condition::Compare(ColumnId(2), Comparison::Less, absent)),
            insert([deep_key(1, depth)].into_iter()),
        ]
        .map(|statement| work_of(&mut test_chain, vec![statement]))
    });
    assert!(plain.iter().zip(comb).all(|(plain, comb)| comb > plain + 200), "{plain:?} {comb:?}");
}
