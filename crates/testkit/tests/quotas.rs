//! What one member can make every server keep.

use std::time::Duration;
use troth_client::TransactionBody;
use troth_database::{Allowance, GRACE_BLOCKS, Inadmissible, Quota};
use troth_model::{
    Condition, Ending, Range, Reads, Reason, Rules, SecretKey, SignedTransaction, Statement, TableId, Timestamp, Value,
};
use troth_testkit::TestChain;

const SCHEMA: &str = "CREATE TABLE notes (id BIGINT PRIMARY KEY, text TEXT)";

fn network(bytes: u64, bytes_per_day: u64) -> TestChain {
    TestChain::with_quotas(SCHEMA, |_| Quota { bytes, bytes_per_day })
}

/// Whether `member`'s own key gets this committed.
fn commits(test_chain: &mut TestChain, member: u8, statements: Vec<Statement>) -> bool {
    let transaction = test_chain.sign(&TestChain::key(member), statements);
    test_chain.commit(std::slice::from_ref(&transaction));
    test_chain.receipt(transaction.id()).is_some_and(|receipt| receipt.ending == Ending::Committed)
}

fn used(test_chain: &TestChain) -> u64 {
    test_chain.state().used_quota(1).unwrap()
}

/// A new key of member 1's staff.
fn hire(test_chain: &mut TestChain, seed: u8) -> SecretKey {
    let key = SecretKey::from_seed([seed; 32]);
    let proof = key.prove_possession(test_chain.network.id, 1);
    assert!(commits(test_chain, 1, vec![Statement::Authorise { key: key.public(), name: "Ana".into(), proof }]));
    key
}

/// A transaction of 400 KB that is rejected if it runs.
fn padding(test_chain: &mut TestChain, key: &SecretKey) -> SignedTransaction {
    test_chain
        .sign(key, vec![Statement::Insert { table: TableId(0), rows: vec![vec![Value::Bytes(vec![0; 400_000])]] }])
}

/// The junk in a block that is not kept, and what member 1 would have used after it.
fn try_block(test_chain: &TestChain, block: &[SignedTransaction], allowance: &Allowance) -> (usize, u64) {
    let time = test_chain.header().time.after(TestChain::BLOCK_INTERVAL);
    let executed =
        test_chain.database.propose(test_chain.state(), test_chain.header(), time, block, allowance).unwrap();
    (executed.in_vain.junk_bytes, executed.state.used_quota(1).unwrap())
}

/// The founders' servers have room for 32 MB of this member's rows. Its quota is less by one update, since a write that
/// finds any room runs whole. Each update leaves 3 MB in the history for ever, and all of them take five seconds of the chain's time.
#[test]
fn a_member_cannot_store_more_than_the_servers_have_room_for() {
    const ROOM: usize = 32_000_000;
    let (mut test_chain, rows, text_bytes) = (network(28_000_000, 100_000_000), 50, 60_000);
    let values = Vec::from_iter((0..rows).map(|id| format!("({id}, '')"))).join(",");
    assert_eq!(test_chain.write(1, &format!("INSERT INTO notes VALUES {values}")), Ending::Committed);
    let mut stored = 0;
    for letter in ('a'..='z').take(20) {
        let update =
            test_chain.statements(&format!("UPDATE notes SET text = '{}'", letter.to_string().repeat(text_bytes)));
        stored += usize::from(commits(&mut test_chain, 1, update)) * rows * text_bytes;
    }
    assert!(stored > 0 && commits(&mut test_chain, 2, Vec::new()));
    assert!(stored <= ROOM, "nothing limits what a member stores: it has got {stored} bytes in");
}

#[test]
fn a_rejection_names_the_second_from_which_there_is_room() {
    let mut test_chain = network(10_000, 1_000_000);
    assert_eq!(
        test_chain.write(1, &format!("INSERT INTO notes VALUES (1, '{}')", "a".repeat(50_000))),
        Ending::Committed
    );
    let ending = test_chain.write(1, "INSERT INTO notes VALUES (2, '')");
    let Ending::Rejected(reason @ Reason::OverQuota { member: 1, room_at }) = &ending else { panic!("{ending:?}") };
    assert_eq!(
        reason.to_string(),
        "member 1 has used up its storage quota; there will be room again at 2027-01-15T10:10:27Z"
    );
    // Asking again does not put that time off.
    test_chain.commit_at(Timestamp((*room_at as u64 - 2) * 1000), &[]);
    assert_eq!(test_chain.write(1, "INSERT INTO notes VALUES (2, '')"), ending);
    test_chain.commit_at(Timestamp(*room_at as u64 * 1000 - 250), &[]);
    assert_eq!(test_chain.write(1, "INSERT INTO notes VALUES (2, '')"), Ending::Committed);
    // A long rest gives back the quota, and no more.
    test_chain.commit_at(test_chain.header().time.after(Duration::from_secs(365 * 86_400)), &[]);
    assert_eq!(test_chain.write(1, "UPDATE notes SET id = 3 WHERE id = 1"), Ending::Committed);
    assert_eq!(test_chain.write(1, "DELETE FROM notes").reason().map(Reason::code), Some("over_quota"));
}

#[test]
fn every_index_version_receipt_and_logged_byte_is_counted() {
    let quota = |_| Quota { bytes: 1 << 30, bytes_per_day: 1 };
    let mut test_chain =
        TestChain::with_quotas("CREATE TABLE t (id BIGINT PRIMARY KEY, n BIGINT); CREATE INDEX ON t (n)", quota);
    // Beside the transaction's own bytes, in rows of 128 bytes. A receipt takes two, and the quota's own row one.
    let mut rows = |sql: &str| {
        let (transaction, before) =
            (test_chain.sign(&TestChain::key(1), test_chain.statements(sql)), used(&test_chain));
        test_chain.commit(std::slice::from_ref(&transaction));
        (used(&test_chain) - before - transaction.bytes().len() as u64) as f64 / 128.0
    };
    assert_eq!(rows("INSERT INTO t VALUES (1, 1), (2, 2)"), 3.0 + 4.0);
    assert_eq!(rows("UPDATE t SET n = 5 WHERE id = 1"), 3.0 + 4.0);
    assert_eq!(rows("DELETE FROM t WHERE id = 1"), 3.0 + 2.0);
    // Its rows are not kept, but its receipt is twice as large.
    assert_eq!(rows("INSERT INTO t VALUES (3, 3), (2, 2)"), 5.0);
}

#[test]
fn one_block_of_many_transactions_overruns_the_quota_by_one_of_them() {
    let mut test_chain = network(100_000, 1);
    let insert = |id| format!("INSERT INTO notes VALUES ({id}, '{}')", "a".repeat(10_000));
    let block =
        Vec::from_iter((0..50).map(|id| test_chain.sign(&TestChain::key(1), test_chain.statements(&insert(id)))));
    assert_eq!(test_chain.commit(&block), []);
    assert_eq!(test_chain.select("SELECT id FROM notes").rows.len(), 5);
    assert!(used(&test_chain) < 121_000);
}

#[test]
fn a_thief_runs_out_of_receipts_too_and_can_still_be_revoked() {
    let mut test_chain = network(100_000, 1);
    let (thief, other) = (hire(&mut test_chain, 98), hire(&mut test_chain, 99));
    let left_out = Vec::from_iter((0..20).map(|_| {
        let transaction = padding(&mut test_chain, &thief);
        test_chain.commit(&[transaction]).pop()
    }));
    assert!(left_out[..11].iter().all(Option::is_none));
    assert!(left_out[11..].iter().all(|why| matches!(why, Some((_, Inadmissible::OverQuota { member: 1, .. })))));

    // Only the member's own key has the last account, and only for revoking.
    let revoke = |key: &SecretKey| vec![Statement::Revoke { key: key.public() }];
    let mixed = [revoke(&thief), test_chain.statements("INSERT INTO notes VALUES (1, '')")].concat();
    let block = [
        test_chain.sign(&thief, revoke(&other)),
        test_chain.sign(&TestChain::key(1), mixed),
        test_chain.sign(&TestChain::key(1), Vec::new()),
    ];
    assert_eq!(test_chain.commit(&block).len(), 3);
    let too_long = test_chain.sign(&TestChain::key(1), vec![revoke(&thief); 130].concat());
    assert_eq!(test_chain.commit(&[too_long]).len(), 1);
    assert!(commits(&mut test_chain, 1, revoke(&thief)));
    assert_eq!(test_chain.select("SELECT staff FROM troth_keys WHERE member = 1").rows.len(), 2);

    // Nor is that account without an end.
    let block =
        Vec::from_iter((0..1100).map(|_| test_chain.sign(&TestChain::key(1), vec![revoke(&thief); 110].concat())));
    assert!(matches!(test_chain.commit(&block).pop(), Some((_, Inadmissible::OverQuota { .. }))));
}

#[test]
fn a_member_pays_for_what_an_honest_leader_may_order_in_vain_and_the_leader_for_the_rest() {
    let mut test_chain = network(3_000_000, 1);
    let (thief, own) = (hire(&mut test_chain, 99), TestChain::key(1));
    let is_paid =
        |test_chain: &TestChain, block: &[_], allowance: &Allowance| match try_block(test_chain, block, allowance) {
            (0, after) => after > used(test_chain) + 400_000,
            (junk, after) => (assert!(junk > 400_000 && after == used(test_chain)), false).1,
        };

    // It did not fit, since the one before it cost more than it seemed to.
    let insert = test_chain.sign(&own, test_chain.statements("INSERT INTO notes VALUES (1, '')"));
    let tight = Allowance { member: troth_database::work::least(Rules::NEWEST, &insert) + 1, ..Allowance::WHOLE };
    let block = [insert, padding(&mut test_chain, &thief)];
    assert!(is_paid(&test_chain, &block, &tight));

    // Its key was revoked.
    assert!(commits(&mut test_chain, 1, vec![Statement::Revoke { key: thief.public() }]));
    test_chain.idle(GRACE_BLOCKS - 1);
    let block = [padding(&mut test_chain, &thief)];
    assert!(is_paid(&test_chain, &block, &Allowance::WHOLE));
    test_chain.idle(1);
    assert!(!is_paid(&test_chain, &block, &Allowance::WHOLE));

    // Its member has no room left.
    let block = Vec::from_iter((0..18).map(|_| padding(&mut test_chain, &own)));
    assert_eq!(test_chain.commit(&block), []);
    test_chain.idle(GRACE_BLOCKS - 1);
    let block = [padding(&mut test_chain, &own)];
    assert!(is_paid(&test_chain, &block, &Allowance::WHOLE));
    test_chain.commit(&block);
    assert!(!is_paid(&test_chain, &block, &Allowance::WHOLE));
}

#[test]
fn no_transaction_writes_a_quota_or_is_named_as_its_writer() {
    let mut test_chain = network(1 << 30, 1);
    let (table, _) = test_chain.catalogue().find("troth_quotas").unwrap();
    let reads = Reads {
        height: test_chain.header().height,
        ranges: vec![Range { table, condition: Condition::TRUE, last: None }],
    };
    let insert = Statement::Insert { table, rows: vec![vec![Value::from(9); 10]] };
    let block = [insert, Statement::Delete { table, condition: Condition::TRUE }]
        .map(|one| test_chain.sign(&TestChain::key(1), vec![one]));
    test_chain.commit(&block);
    for transaction in block {
        assert!(matches!(
            test_chain.receipt(transaction.id()).unwrap().ending,
            Ending::Rejected(Reason::SystemTable { .. })
        ));
    }
    let stale = test_chain.sign(
        &TestChain::key(2),
        TransactionBody {
            stamped_at: None,
            meaning: Default::default(),
            computed_insert: None,
            reads: Some(reads),
            statements: Vec::new(),
        },
    );
    test_chain.commit(std::slice::from_ref(&stale));
    let ending = test_chain.receipt(stale.id()).unwrap().ending;
    assert!(matches!(ending, Ending::Aborted(Reason::Conflict { winner: None, .. })), "{ending:?}");
}

#[test]
fn the_most_extreme_figures_and_dates_overflow_nothing() {
    const MOST: u64 = i64::MAX as u64;
    for (bytes, bytes_per_day) in [(1, 1), (1, MOST), (MOST, 1), (MOST, MOST)] {
        let mut test_chain = network(bytes, bytes_per_day);
        for _ in 0..2 {
            let block = [0, 1].map(|_| padding(&mut test_chain, &TestChain::key(1)));
            assert_eq!(test_chain.commit(&block), []);
            let codes = block.map(|one| test_chain.receipt(one.id()).unwrap().ending.reason().unwrap().to_string());
            assert_eq!(codes.map(|code| code.contains("room again")), [false, bytes == 1]);
            test_chain.commit_at(test_chain.header().time.after(Duration::from_secs(3000 * 365 * 86_400)), &[]);
        }
    }
}
