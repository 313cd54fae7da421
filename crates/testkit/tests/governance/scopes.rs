//! Staff keys with privileges, an expiry and a share of the quota.

use std::{sync::Arc, time::Duration};
use troth_database::Inadmissible;
use troth_model::{Datum, KeyScope, Quota, Rules, SecretKey, SignedTransaction, Statement, Timestamp};
use troth_testkit::TestChain;

const MEMBER: u8 = 1;
const ANA: u8 = 101;
const QUOTA: Quota = Quota { bytes: 10_000_000, bytes_per_day: 1_000_000 };

fn with_ana(scope: &str) -> TestChain {
    let mut schema = troth_sql::Schema::new();
    schema.read("CREATE TABLE a (id BIGINT PRIMARY KEY, s TEXT); CREATE TABLE b (id BIGINT PRIMARY KEY)").unwrap();
    schema
        .read("CREATE TABLE kids (id BIGINT PRIMARY KEY, a BIGINT REFERENCES a ON DELETE CASCADE ON UPDATE SET NULL)")
        .unwrap();
    let (catalogue, store) =
        (schema.finish().with_quotas_and_governance(), Arc::new(troth_trie::MemoryStore::default()));
    let mut chain =
        TestChain::found(catalogue, store, &std::env::temp_dir(), 64 << 20, |genesis| genesis.add_quotas(|_| QUOTA))
            .unwrap();
    let proof = ana().prove_possession(chain.network.id, MEMBER.into());
    let grant = format!("GRANT KEY '{}' TO 'Ana' WITH PROOF '{proof}' {scope}", ana().public());
    expect(&mut chain, MEMBER, &grant, "committed");
    chain
}

fn ana() -> SecretKey {
    TestChain::key(ANA)
}

fn alter(scope: &str) -> String {
    format!("ALTER KEY '{}' {scope}", ana().public())
}

#[track_caller]
fn expect(chain: &mut TestChain, key: u8, sql: &str, code: &str) {
    assert_eq!(chain.write(key, sql).reason().map_or("committed", |reason| reason.code()), code, "{sql:.99}");
}

/// It changes nothing, and counts for 60 kB.
fn large() -> String {
    format!("DELETE FROM a WHERE s = '{}'", "s".repeat(60_000))
}

fn sign_large(chain: &mut TestChain) -> SignedTransaction {
    chain.sign(&ana(), chain.statements(&vec![large(); 8].join(";")))
}

#[test]
fn a_key_signs_only_the_writes_of_its_scope() {
    let chain = &mut with_ana("FOR INSERT ON a, b FOR UPDATE ON b");
    for (sql, code) in [
        ("INSERT INTO a VALUES (1); INSERT INTO b VALUES (1); ASSERT EXISTS (SELECT * FROM a)", "committed"),
        ("UPDATE b SET id = 2", "committed"),
        ("UPDATE a SET id = 2", "write_out_of_scope"),
        ("INSERT INTO a VALUES (3); DELETE FROM b WHERE id = 9", "write_out_of_scope"),
        ("PROPOSE 'x' AS $$ DROP MEMBER 2 $$", "statement_out_of_scope"),
        (&alter("FOR ALL"), "statement_out_of_scope"),
    ] {
        expect(chain, ANA, sql, code);
    }
    assert_eq!(chain.select("SELECT id FROM a").rows, [[Datum::Integer(1)]]);

    expect(chain, 2, &alter("FOR ALL"), "not_staff_key");
    expect(chain, MEMBER, &alter("QUOTA 50 PERCENT"), "committed");
    let shown = chain.select("SELECT privileges, quota_percent FROM troth_key_scopes").rows;
    assert_eq!(shown, [[Datum::Text("INSERT ON a, INSERT ON b, UPDATE ON b".into()), Datum::Integer(50)]]);
    expect(chain, MEMBER, &alter("FOR DELETE"), "committed");
    expect(chain, ANA, "DELETE FROM a; DELETE FROM b", "committed");
    expect(chain, ANA, "INSERT INTO a VALUES (1)", "write_out_of_scope");
}

#[test]
fn a_key_is_rejected_from_the_moment_of_its_expiry() {
    let end = TestChain::FOUNDED.0 / 1000 + 100;
    let chain = &mut with_ana(&format!("VALID UNTIL {end}"));
    expect(chain, ANA, &alter("VALID UNTIL '2999-01-01'"), "not_member_key");
    chain.commit_at(Timestamp(1000 * end - 500), &[]);
    expect(chain, ANA, "DELETE FROM a", "committed");
    expect(chain, ANA, "DELETE FROM a", "key_expired");
    expect(chain, MEMBER, &alter("VALID UNTIL '2999-01-01'"), "committed");
    expect(chain, ANA, "DELETE FROM a", "committed");
}

#[test]
fn a_key_cannot_use_more_than_its_share_even_by_being_rejected() {
    let chain = &mut with_ana("QUOTA 1 PERCENT FOR INSERT");
    for code in ["write_out_of_scope", "write_out_of_scope", "key_over_quota"] {
        expect(chain, ANA, &large(), code);
    }
    let mut left_out = Vec::new();
    for _ in 0..12 {
        let transaction = sign_large(chain);
        left_out = chain.commit(&[transaction]);
    }
    assert_eq!(left_out, [(0, Inadmissible::KeyBarred)]);
    assert!(chain.state().used_quota(MEMBER.into()).unwrap() < 130_000);
    expect(chain, MEMBER, "INSERT INTO a VALUES (1)", "committed");

    chain.commit_at(chain.header().time.after(Duration::from_hours(72)), &[]);
    expect(chain, ANA, "INSERT INTO a VALUES (2)", "committed");
}

#[test]
fn the_member_pays_for_a_barred_key_only_while_an_honest_leader_may_order_it() {
    let end = TestChain::FOUNDED.0 / 1000 + 600;
    let chain = &mut with_ana("VALID UNTIL '2000-01-01'");
    let cost_of_one = |chain: &mut TestChain| {
        let (before, transaction) = (chain.state().used_quota(MEMBER.into()).unwrap(), sign_large(chain));
        chain.commit(&[transaction]);
        chain.state().used_quota(MEMBER.into()).unwrap().saturating_sub(before)
    };
    let outlast_grace = |chain: &mut TestChain| (0..130).for_each(|_| drop(chain.commit(&[])));
    (0..12).for_each(|_| assert_eq!(cost_of_one(chain), 0));
    expect(chain, MEMBER, &alter(&format!("VALID UNTIL {end}")), "committed");
    outlast_grace(chain);
    chain.commit_at(Timestamp(1000 * end), &[]);
    assert!(cost_of_one(chain) > 400_000, "or else a member could make an honest leader look faulty");
    outlast_grace(chain);
    assert_eq!(cost_of_one(chain), 0);
}

#[test]
fn a_block_that_pays_from_a_share_keeps_its_change_of_the_scope() {
    let chain = &mut with_ana("QUOTA 10 PERCENT");
    let revoke = format!("REVOKE KEY '{}'", ana().public());
    for (sql, used) in [(alter("QUOTA 20 PERCENT"), 480_000), (revoke, 960_000)] {
        let block = [sign_large(chain), chain.sign(&TestChain::key(MEMBER), chain.statements(&sql))];
        assert_eq!(chain.commit(&block), []);
        let shown = chain.select(&format!("SELECT quota_percent FROM troth_key_scopes WHERE used_bytes > {used}"));
        assert_eq!(shown.rows, [[Datum::Integer(20)]]);
    }
}

#[test]
fn a_bad_scope_is_refused_and_rules_1_have_none() {
    let chain = &mut with_ana("");
    for scope in ["", "VALID UNTIL NULL", "QUOTA 0 PERCENT", "QUOTA 101 PERCENT", "QUOTA NULL PERCENT", "FOR ALL ON c"]
    {
        assert!(troth_sql::parse(&alter(scope), &[], chain.catalogue()).is_err(), "{scope}");
    }
    let described = troth_sql::describe("ALTER KEY $1 VALID UNTIL $2 QUOTA $3 PERCENT", &[], chain.catalogue());
    assert_eq!(described.unwrap().parameters.len(), 3);
    let signed = chain.sign(&ana(), vec![Statement::SetScope { key: ana().public(), scope: KeyScope::default() }]);
    assert!(signed.check_allowed_by(Rules::V1).is_err());
}

#[test]
fn a_revocation_does_not_open_the_quota_to_a_key_that_was_long_barred() {
    let chain = &mut with_ana("VALID UNTIL '2000-01-01'");
    let order = |chain: &mut TestChain| {
        for _ in 0..12 {
            let transaction = sign_large(chain);
            chain.commit(&[transaction]);
        }
    };
    order(chain);
    (0..130).for_each(|_| drop(chain.commit(&[])));
    expect(chain, MEMBER, &format!("REVOKE KEY '{}'", ana().public()), "committed");
    order(chain);
    let used = chain.state().used_quota(MEMBER.into()).unwrap();
    assert!(used < 10_000, "{used}");
}

#[test]
fn the_history_keeps_each_scope_of_a_block_that_also_pays_from_the_share() {
    let chain = &mut with_ana("QUOTA 10 PERCENT");
    let mut block = Vec::from([20, 30].map(|percent| {
        chain.sign(&TestChain::key(MEMBER), chain.statements(&alter(&format!("QUOTA {percent} PERCENT"))))
    }));
    block.push(sign_large(chain));
    assert_eq!(chain.commit(&block), []);
    expect(chain, MEMBER, &alter("QUOTA 40 PERCENT"), "committed");

    let all = "SELECT quota_percent, _since, _until FROM troth_key_scopes FOR SYSTEM_TIME ALL ORDER BY _since";
    let versions = chain.select(all).rows;
    assert_eq!(Vec::from_iter(versions.iter().map(|row| row[0].clone())), [10, 20, 30, 40].map(Datum::Integer));
    assert!(versions.windows(2).all(|pair| pair[0][2] == pair[1][1]), "{versions:?}");
}

#[test]
fn a_key_without_a_share_of_its_own_leaves_half_of_the_quota_to_the_others() {
    for (scope, is_shared) in [("", true), ("FOR DELETE", true), ("QUOTA 100 PERCENT", false)] {
        let chain = &mut with_ana(scope);
        for _ in 0..25 {
            let transaction = sign_large(chain);
            chain.commit(&[transaction]);
        }
        assert_eq!(chain.state().used_quota(MEMBER.into()).unwrap() < 5_500_000, is_shared);
        expect(chain, MEMBER, "INSERT INTO a VALUES (1)", if is_shared { "committed" } else { "over_quota" });
    }
}

#[test]
fn neither_a_cascade_nor_an_upsert_writes_beyond_the_scope() {
    let chain = &mut with_ana("FOR UPDATE, DELETE ON a FOR INSERT ON b");
    expect(chain, MEMBER, "INSERT INTO a VALUES (1), (2); INSERT INTO kids VALUES (1, 1)", "committed");
    expect(chain, ANA, "DELETE FROM a WHERE id = 1", "write_out_of_scope");
    expect(chain, ANA, "UPDATE a SET id = 3 WHERE id = 1", "write_out_of_scope");
    expect(chain, ANA, "DELETE FROM a WHERE id = 2", "committed");
    let (table, _) = chain.catalogue().find("b").unwrap();
    let set = vec![(troth_model::ColumnId(2), troth_model::Expression::Value(2.into()))];
    let all = troth_model::Condition::TRUE;
    let upsert = troth_model::Upsert { table, row: vec![1.into()], key: all.clone(), set, filter: all };
    let signed = chain.sign(&ana(), vec![Statement::Upsert(upsert.into())]);
    chain.commit(std::slice::from_ref(&signed));
    assert_eq!(chain.receipt(signed.id()).unwrap().ending.reason().unwrap().code(), "write_out_of_scope");
    expect(chain, MEMBER, &alter("FOR DELETE ON a, kids"), "committed");
    expect(chain, ANA, "DELETE FROM a WHERE id = 1", "committed");
}
