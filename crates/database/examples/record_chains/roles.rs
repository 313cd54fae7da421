//! What came with version 3 of the rules: one role for a key, votes that are taken back, the share of a new staff key,
//! the limit on prepaid announcements, and aborts for old reads.

use crate::{
    epochs,
    recorder::{AMPLE_QUOTAS, FOUNDERS, MEMBERS, Recorder, joined, key},
};
use troth_database::GRACE_BLOCKS;
use troth_model::{Consent, Range, Reads, Rules, Statement, Transaction};

const CANDIDATE: i64 = FOUNDERS.end;
const POOR_MEMBER: i64 = 6;

pub fn record() -> Recorder {
    let mut quotas = AMPLE_QUOTAS;
    quotas[POOR_MEMBER as usize] = (200_000, 10_000);
    let mut chain = Recorder::new(&quotas, Vec::new());
    chain.commit([]);
    one_role(&mut chain);
    revoked_approvals(&mut chain);
    revoked_consents(&mut chain);
    default_share(&mut chain);
    prepaid_announcements(&mut chain);
    old_reads(&mut chain);
    chain
}

pub fn grant(chain: &Recorder, member: i64, staff: i64) -> String {
    let proof = key(staff).prove_possession(chain.recording.network, member);
    format!("GRANT KEY '{}' TO 'Ana' WITH PROOF '{proof}'", key(staff).public())
}

fn add_servers(numbers: std::ops::Range<i64>) -> String {
    joined(numbers.map(|number| format!("ADD SERVER '{}'", key(number).public())), ";")
}

fn one_role(chain: &mut Recorder) {
    chain.expect("key_taken", chain.sql(1, &grant(chain, 1, FOUNDERS.start)));
    chain.expect("committed", chain.sql(1, &format!("{}; REVOKE KEY '{}'", grant(chain, 1, 10), key(10).public())));
    chain.expect("key_revoked", chain.sql(1, &grant(chain, 1, 10)));
    chain.expect("key_revoked", chain.proposal(chain.changes(&add_servers(10..11))));
    let both = format!("{}; ADD MEMBER 9 KEY '{}' QUOTA 1 MB PLUS 1 MB PER DAY", add_servers(11..12), key(11).public());
    chain.expect("key_taken", chain.proposal(chain.changes(&both)));

    // A candidate is bound by its own announcement. Until then, any member but its proposer can give it another role.
    let id = chain.approved(&add_servers(CANDIDATE..CANDIDATE + 2));
    epochs::announce(chain, CANDIDATE..CANDIDATE + 1, Rules::NEWEST.version);
    for (ending, member, staff) in
        [("key_taken", 1, CANDIDATE), ("key_taken", 0, CANDIDATE + 1), ("committed", 1, CANDIDATE + 1)]
    {
        chain.expect(ending, chain.sql(member, &grant(chain, member, staff)));
    }
    chain.expect("key_taken", chain.enactment(id));
}

fn revoked_approvals(chain: &mut Recorder) {
    let id = chain.propose("ALTER MEMBER 3 QUOTA 9 GB PLUS 9 MB PER DAY");
    let revoke = format!("REVOKE APPROVAL '{id}'");
    chain.expect("committed", chain.approvals(id, 0..5));
    chain.expect("not_own_key", chain.sql(CANDIDATE + 1, &revoke));
    let block = [chain.sql(1, &format!("{revoke}; {revoke}")), chain.sql(5, &revoke), chain.enactment(id)];
    assert_eq!(chain.commit(block).endings, ["committed", "committed", "too_few_approvals"]);
    for member in [1, 5] {
        chain.expect("invalid_approval", chain.approvals(id, [member]));
    }
    chain.expect("committed", chain.sql(1, &format!("APPROVE '{id}'")));
    chain.expect("committed", chain.enactment(id));
    chain.expect("already_enacted", chain.sql(1, &revoke));
}

fn revoked_consents(chain: &mut Recorder) {
    let (old, new) = (key(2).public(), key(20).public());
    chain.expect("committed", chain.sql(3, &format!("REVOKE CONSENT TO REPLACE KEY '{old}' WITH '{new}'")));
    for (ending, signers) in [("too_few_consents", 0..5), ("committed", 0..MEMBERS)] {
        let consents = signers.map(|signer| Consent::new(&key(signer), chain.recording.network, old, new)).collect();
        chain.expect(ending, chain.transaction(0, vec![Statement::Replace { old, new, consents }]));
    }
}

/// The key stops at half of the quota. Once it gets no receipts, its member still pays for what a leader orders, for a while.
fn default_share(chain: &mut Recorder) {
    chain.expect("committed", chain.sql(POOR_MEMBER, &grant(chain, POOR_MEMBER, 30)));
    while chain.commit([chain.ballast(30, 3000)]).endings != ["key_over_quota"] {}
    chain.expect("committed", chain.sql(POOR_MEMBER, ""));
    while chain.commit([chain.ballast(30, 100_000)]).endings != ["no receipt"] {}
    let repeated = chain.sql(30, "DELETE FROM people");
    for _ in 0..GRACE_BLOCKS + 3 {
        chain.commit([repeated.clone(), repeated.clone()]);
    }
}

/// Twelve candidates get all their announcements, and thirteen share the limit.
fn prepaid_announcements(chain: &mut Recorder) {
    for count in [12, 13, 32] {
        chain.propose(&add_servers(100 * count..101 * count));
    }
}

/// Others' writes are to blame once checking them has taken a sixteenth of the limit on work.
fn old_reads(chain: &mut Recorder) {
    let insert = |id| format!("INSERT INTO documents (id, body) VALUES ({id}, '{}')", "a".repeat(4000));
    let costly = format!("body LIKE '%{}b%'", "a".repeat(50));
    let range = Range { table: chain.table("documents"), condition: chain.condition("documents", &costly), last: None };
    for first in [100, 200, 300] {
        chain.expect("committed", chain.sql(1, &joined((first..first + 100).map(insert), ";")));
    }
    let height = chain.replica.header.height;
    let late = |chain: &Recorder| Transaction {
        reads: Some(Reads { height, ranges: vec![range.clone()] }),
        ..chain.sql(0, &format!("DELETE FROM documents WHERE {costly}"))
    };
    chain.expect("too_much_work", late(chain));
    for id in 0..99 {
        chain.expect("committed", chain.sql(1, &insert(id)));
        if chain.commit([late(chain)]).endings == ["reads_too_old"] {
            return;
        }
    }
}
