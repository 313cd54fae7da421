//! Every reason to abort or reject a write, and the whole life of keys and quotas.

use crate::{
    ledger,
    recorder::{AMPLE_QUOTAS, Recorder, key, last_where},
};
use troth_database::{GRACE_BLOCKS, Quota};
use troth_model::{
    ColumnId, Condition, Consent, Expression, Height, PublicKey, Range, Reads, Statement, TableId, Timestamp,
    Transaction, Value, system::keys,
};

const POOR_MEMBER: i64 = 6;
const WEAK_KEY: PublicKey = PublicKey([0; 32]);

pub fn record() -> Recorder {
    let mut quotas = AMPLE_QUOTAS;
    quotas[POOR_MEMBER as usize] = (20_000, 10_000);
    let mut chain = Recorder::new(&quotas, ledger::first_rows(0));
    constraints(&mut chain);
    hand_made_statements(&mut chain);
    sizes(&mut chain);
    staff_keys(&mut chain);
    replaced_keys(&mut chain);
    quota(&mut chain);
    chain
}

fn constraints(chain: &mut Recorder) {
    for (ending, sql) in [
        ("committed", "INSERT INTO people (id, name, grade, boss) VALUES (1, 'Ana', 1, 1), (2, 'Bo', 200, 1)"),
        ("unique_violation", "INSERT INTO people (id) VALUES (1)"),
        ("unique_violation", "INSERT INTO people (id, name) VALUES (3, 'Ana')"),
        ("check_violation", "UPDATE people SET grade = 14"),
        ("undefined_constraint", "UPDATE people SET grade = 0"),
        ("undefined_value", "UPDATE people SET grade = grade * grade"),
        ("undefined_value", "UPDATE people SET boss = 1 / (id - 1)"),
        ("undefined_condition", "DELETE FROM people WHERE 1 / (id - 2) = 5"),
        ("missing_parent", "UPDATE people SET boss = 9"),
        ("still_referenced", "DELETE FROM people WHERE id = 1"),
        ("committed", "UPDATE people SET id = id + 1, boss = boss + 1"),
        ("not_owner", "DELETE FROM funds WHERE id = 1"),
        ("not_owner", "UPDATE funds SET charity = 1 WHERE id = 0"),
        ("group_violation", "INSERT INTO shares VALUES ('red', 1, 100)"),
        ("undefined_constraint", "INSERT INTO shares VALUES ('red', 1, NULL)"),
        ("committed", "INSERT INTO shares VALUES ('red', 1, 100); INSERT INTO shares VALUES ('red', 2, 0)"),
        ("committed", "DELETE FROM shares"),
        ("guard_failed", "ASSERT (SELECT max(name) FROM people) = 'Cy'"),
        ("guard_failed", "ASSERT (SELECT min(part) FROM shares) = 0"),
        ("undefined_guard", "ASSERT 1 / (SELECT count(*) FROM shares) = 0"),
    ] {
        chain.expect(ending, chain.sql(0, sql));
    }
    for (ending, height) in [("future_read", chain.replica.header.height.next()), ("conflict", Height(0))] {
        let reads = Some(Reads { height, ranges: Vec::new() });
        chain.expect(ending, Transaction { reads, ..chain.sql(0, "DELETE FROM people") });
    }
}

/// The SQL parser would refuse these, but a member can sign whatever it likes.
fn hand_made_statements(chain: &mut Recorder) {
    let people = chain.table("people");
    let insert = |table, row| Statement::Insert { table, rows: vec![row] };
    let set = |column, value| Statement::Update {
        table: people,
        set: vec![(ColumnId(column), Expression::Value(value))],
        condition: Condition::TRUE,
    };
    let first_unused = TableId(chain.replica.state.catalogue().tables().len() as u16);
    let unknown_label = [1, 0, 0, 2, 0, 0, 0, 0].map(Value::Int).into_iter().chain(["".into()]).collect();
    for (ending, statement) in [
        ("unknown_table", insert(first_unused, Vec::new())),
        ("system_table", insert(keys::TABLE, Vec::new())),
        ("system_table", Statement::Delete { table: chain.table("troth_quotas"), condition: Condition::TRUE }),
        ("wrong_column_count", insert(chain.table("funds"), vec![99.into(), 0.into()])),
        ("committed", insert(people, vec![9.into()])),
        ("wrong_column_count", insert(people, vec![9.into(); 7])),
        ("unsettable_column", set(0, 1.into())),
        ("unsettable_column", set(8, 1.into())),
        ("not_null", set(2, Value::Null)),
        ("wrong_type", set(2, (1i64 << 31).into())),
        ("wrong_type", set(3, Value::Bytes(vec![0xff]))),
        ("wrong_type", set(4, "text".into())),
        ("wrong_type", set(5, 2.into())),
        ("wrong_type", set(7, i64::MAX.into())),
        ("wrong_type", insert(chain.table("entries"), unknown_label)),
        ("text_too_long", set(3, "é".repeat(21).as_str().into())),
        ("nul_in_text", set(3, "a\0".into())),
        ("committed", Statement::Delete { table: people, condition: Condition::equal(ColumnId(99), 1.into()) }),
    ] {
        chain.expect(ending, chain.transaction(0, vec![statement]));
    }
}

/// Finds the longest value that fits in each place, and records it and one that is a byte longer.
fn sizes(chain: &mut Recorder) {
    for (ending, sql) in [
        ("row_too_large", "INSERT INTO documents (id, body) VALUES (1, '?')"),
        ("row_too_large", "INSERT INTO documents (id, title) VALUES (2, '?')"),
        ("index_key_too_large", "INSERT INTO shares VALUES ('?', 1, 1)"),
    ] {
        let insert = |chain: &Recorder, bytes: i64| chain.sql(0, &sql.replace('?', &"a".repeat(bytes as usize)));
        let bytes = last_where(0..100_000, |bytes| chain.would_commit(insert(chain, bytes)));
        chain.expect(ending, insert(chain, bytes + 1));
        chain.expect("committed", insert(chain, bytes));
        chain.expect("unique_violation", insert(chain, bytes));
    }
    let slow_pattern = format!("DELETE FROM documents WHERE body LIKE '%{}'", "b".repeat(1000));
    chain.expect("too_much_work", chain.sql(0, &slow_pattern));
}

fn grant(chain: &Recorder, member: i64, staff: i64, name: &str) -> Statement {
    let proof = key(staff).prove_possession(chain.replica.header.network, member);
    Statement::Authorise { key: key(staff).public(), name: name.into(), proof }
}

fn revoke(staff: i64) -> Statement {
    Statement::Revoke { key: key(staff).public() }
}

fn staff_keys(chain: &mut Recorder) {
    let proof = key(10).prove_possession(chain.replica.header.network, 0);
    for (ending, signer, statement) in [
        ("key_name_too_long", 0, grant(chain, 0, 10, &"a".repeat(257))),
        ("committed", 0, grant(chain, 0, 10, &"a".repeat(256))),
        ("nul_in_text", 0, grant(chain, 0, 11, "a\0")),
        ("not_member_key", 10, grant(chain, 0, 11, "Bo")),
        ("key_not_proven", 1, grant(chain, 0, 11, "Bo")),
        ("committed", 0, grant(chain, 0, 11, "Bo")),
        ("key_taken", 1, grant(chain, 1, 11, "Bo")),
        ("weak_key", 0, Statement::Authorise { key: WEAK_KEY, name: String::new(), proof }),
        ("not_member_key", 10, revoke(11)),
        ("not_staff_key", 1, revoke(11)),
        ("not_staff_key", 0, revoke(0)),
    ] {
        chain.expect(ending, chain.transaction(signer, vec![statement]));
    }
    chain.expect("not_staff_key", chain.transaction(0, vec![revoke(10), revoke(10)]));

    // A member pays for what its revoked key signed, but only for some blocks and some time.
    let write = "UPDATE funds SET budget = budget + 1 WHERE id = 0";
    chain.commit([chain.sql(10, write), chain.transaction(0, vec![revoke(10)]), chain.sql(10, write)]);
    for _ in 0..GRACE_BLOCKS + 3 {
        chain.expect("no receipt", chain.sql(10, write));
    }
    chain.expect("key_revoked", chain.transaction(0, vec![grant(chain, 0, 10, "Ana")]));
    let last_moment = chain.time.after(Transaction::LIFE_MAX).0;
    chain.expect("committed", chain.transaction(0, vec![revoke(11)]));
    chain.commit([]);
    for time in [last_moment, last_moment + 1] {
        chain.time = Timestamp(time);
        chain.expect("no receipt", chain.sql(11, write));
    }
}

fn replaced_keys(chain: &mut Recorder) {
    let staff = Vec::from_iter(1000..1000 + i64::from(keys::STAFF_KEYS_MAX));
    for batch in staff.chunks(200) {
        let grants = batch.iter().map(|&staff| grant(chain, 1, staff, "thief")).collect();
        chain.expect("committed", chain.transaction(1, grants));
    }
    chain.expect("too_many_keys", chain.transaction(1, vec![grant(chain, 1, 12, "thief")]));

    let network = chain.replica.header.network;
    let replace = |old: i64, new: PublicKey, signers: &[i64]| {
        let old = key(old).public();
        let consents = signers.iter().map(|&signer| Consent::new(&key(signer), network, old, new)).collect();
        Statement::Replace { old, new, consents }
    };
    let new = key(20).public();
    let enough = [0, 2, 3, 4, 5];
    for (ending, statements) in [
        ("replacement_not_alone", vec![replace(1, new, &enough), revoke(10)]),
        ("not_own_key", vec![replace(1000, new, &enough)]),
        ("weak_key", vec![replace(1, WEAK_KEY, &enough)]),
        ("key_taken", vec![replace(1, key(2).public(), &enough)]),
        ("key_revoked", vec![replace(1, key(10).public(), &enough)]),
        ("too_few_consents", vec![replace(1, new, &[0, 2, 3, 4, 4, 1000, 99])]),
        ("committed", vec![replace(1, new, &enough)]),
        ("too_few_consents", vec![replace(2, key(21).public(), &[0, 1, 3, 4, 5])]),
        ("committed", vec![replace(2, key(21).public(), &[0, 20, 3, 4, 5])]),
    ] {
        let transactions = [chain.transaction(0, statements), chain.sql(1, ""), chain.sql(1000, ""), chain.sql(20, "")];
        assert_eq!(chain.commit(transactions).endings[0], ending);
    }
}

fn quota(chain: &mut Recorder) {
    let grants = (30..34).map(|staff| grant(chain, POOR_MEMBER, staff, "Cy")).collect();
    chain.expect("committed", chain.transaction(POOR_MEMBER, grants));
    chain.expect("committed", chain.sql(POOR_MEMBER, &format!("ALTER KEY '{}' QUOTA 100 PERCENT", key(30).public())));
    let write = |chain: &Recorder| chain.sql(30, &format!("UPDATE funds SET budget = 7 WHERE id = {POOR_MEMBER}"));
    for _ in 0..4 {
        chain.commit([write(chain), write(chain)]);
    }
    // An account that has any room pays for a whole transaction, and goes into debt.
    chain.commit([chain.ballast(POOR_MEMBER, 100_000), write(chain)]);
    chain.expect("over_quota", write(chain));

    // A short revocation by the member's own key has an account of its own.
    chain.expect("committed", chain.transaction(POOR_MEMBER, vec![revoke(31)]));
    chain.expect("over_quota", chain.transaction(30, vec![revoke(32)]));
    let padded_revocation = |bytes| {
        let condition = Condition::equal(keys::KEY, Value::Bytes(vec![0; bytes]));
        let ranges = vec![Range { table: keys::TABLE, condition, last: None }];
        Transaction {
            reads: Some(Reads { height: Height(0), ranges }),
            ..chain.transaction(POOR_MEMBER, vec![revoke(32)])
        }
    };
    let bytes = last_where(0..100_000, |bytes| chain.would_commit(padded_revocation(bytes as usize))) as usize;
    let transactions = [bytes + 1, bytes].map(padded_revocation);
    assert_eq!(chain.commit(transactions).endings, ["over_quota", "committed"]);

    // Once the account for rejections is used up too, transactions get no receipt.
    chain.commit_block(chain.block((0..=Quota::RESERVE.bytes / 100_000).map(|_| chain.ballast(30, 100_000))));
    for _ in 0..GRACE_BLOCKS + 3 {
        chain.expect("no receipt", write(chain));
    }
    chain.expect("committed", chain.transaction(POOR_MEMBER, vec![revoke(33)]));

    let month_later = chain.time.int() + 30 * 86_400_000;
    let is_shut_out = |time| chain.replica.state.is_shut_out(POOR_MEMBER, Timestamp(time as u64)).unwrap();
    let last_moment = last_where(chain.time.int()..month_later, is_shut_out);
    for (ending, time) in [("no receipt", last_moment), ("over_quota", last_moment + 1), ("committed", month_later)] {
        chain.time = Timestamp(time as u64);
        chain.expect(ending, chain.transaction(POOR_MEMBER, write(chain).statements));
    }
}
