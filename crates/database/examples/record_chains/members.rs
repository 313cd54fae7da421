//! Proposals and approvals, changes to the members, and the scopes of their staff's keys.

use crate::{
    ledger,
    recorder::{AMPLE_QUOTAS, MEMBERS, Recorder, key},
};
use std::time::Duration;
use troth_database::GRACE_BLOCKS;
use troth_model::{
    Approval, Change, Governance, Hash, KeyScope, Privilege, Proposal, Quota, Statement, Timestamp, WriteKind,
};

const NEWCOMER: i64 = 40;
const QUOTA: Quota = Quota { bytes: 1_000_000, bytes_per_day: 1000 };

pub fn record() -> Recorder {
    let mut chain = Recorder::new(&AMPLE_QUOTAS, ledger::first_rows(0));
    unsound_proposals(&mut chain);
    approvals(&mut chain);
    scopes(&mut chain);
    share_of_a_quota(&mut chain);
    dropped_member(&mut chain);
    expiry(&mut chain);
    chain
}

fn add(member: u16) -> Change {
    Change::AddMember { member, key: key(member.into()).public(), quota: QUOTA }
}

fn unsound_proposals(chain: &mut Recorder) {
    let drop = |member| Change::DropMember { member };
    for (ending, changes) in [
        ("wrong_change_count", vec![]),
        ("member_named_twice", vec![drop(1), drop(1)]),
        ("invalid_quota", vec![Change::SetQuota { member: 1, quota: Quota { bytes: 0, ..QUOTA } }]),
        ("member_number_taken", vec![add(1)]),
        ("key_taken", vec![Change::AddMember { member: 9, key: key(1).public(), quota: QUOTA }]),
        ("unknown_member", vec![drop(9)]),
        ("no_member_left", (0..MEMBERS as u16).map(drop).collect()),
    ] {
        chain.expect(ending, chain.proposal(changes));
    }
    chain.straddle("wrong_change_count", 1..99, |chain, count| {
        chain.proposal((100..100 + count as u16).map(add).collect())
    });
    chain.straddle("invalid_title", 1..999, |chain, bytes| {
        chain.govern(Governance::Propose { title: "a".repeat(bytes as usize), changes: vec![add(9)] })
    });
    let twice = [chain.enactment(Hash::default()).statements, chain.statements("DELETE FROM people")].concat();
    chain.expect("proposal_not_alone", chain.transaction(0, twice));
    chain.expect("unknown_proposal", chain.enactment(Hash::default()));
}

fn approvals(chain: &mut Recorder) {
    let id =
        chain.propose(&format!("ADD MEMBER {NEWCOMER} KEY '{}' QUOTA 1 MB PLUS 1 MB PER DAY", key(NEWCOMER).public()));
    let of_another = vec![Approval::new(&key(1), Hash::default())];
    chain.expect("invalid_approval", chain.govern(Governance::Approve { proposal: id, relayed: of_another }));
    chain.expect("not_own_key", chain.approvals(id, [1, 99]));
    chain.expect("committed", chain.approvals(id, [0, 1, 2, 3, 3]));
    chain.expect("too_few_approvals", chain.enactment(id));
    let block = [chain.sql(4, &format!("APPROVE '{id}'")), chain.enactment(id), chain.sql(NEWCOMER, "")];
    assert_eq!(chain.commit(block).endings, ["committed", "committed", "no receipt"]);
    chain.expect("committed", chain.sql(NEWCOMER, ""));
    chain.expect("already_enacted", chain.enactment(id));

    let [older, newer] =
        [1, 2].map(|size| chain.approved(&format!("ALTER MEMBER 3 QUOTA {size} GB PLUS 5 MB PER DAY")));
    chain.commit([chain.ballast(3, 5000), chain.enactment(newer), chain.ballast(3, 5000)]);
    chain.expect("proposal_superseded", chain.enactment(older));
}

fn grant(chain: &mut Recorder, member: i64, staff: i64, scope: &str) {
    let (public, proof) = (key(staff).public(), key(staff).prove_possession(chain.recording.network, member));
    chain
        .expect("committed", chain.sql(member, &format!("GRANT KEY '{public}' TO 'Ana' WITH PROOF '{proof}' {scope}")));
}

fn scopes(chain: &mut Recorder) {
    let until = chain.time.0 / 1000 + 600;
    grant(chain, 0, 10, &format!("FOR INSERT ON people FOR UPDATE VALID UNTIL {until}"));
    for (ending, sql) in [
        (
            "committed",
            "INSERT INTO people (id) VALUES (1); UPDATE people SET grade = 1; ASSERT EXISTS (SELECT * FROM people)",
        ),
        ("write_out_of_scope", "DELETE FROM people"),
        ("write_out_of_scope", "INSERT INTO numbers (id) VALUES (1)"),
        ("statement_out_of_scope", "PROPOSE 'Plan' AS $$ DROP MEMBER 1 $$"),
    ] {
        chain.expect(ending, chain.sql(10, sql));
    }
    let set =
        |chain: &Recorder, scope| chain.transaction(0, vec![Statement::SetScope { key: key(10).public(), scope }]);
    chain.straddle("invalid_scope", 1..999, |chain, count| {
        let privileges = Some(vec![Privilege { write: WriteKind::Delete, table: None }; count as usize]);
        set(chain, KeyScope { privileges, ..KeyScope::default() })
    });
    chain.straddle("invalid_scope", 1..200, |chain, percent| {
        set(chain, KeyScope { quota_percent: Some(percent as u8), ..KeyScope::default() })
    });
    for (ending, time) in [("committed", 1000 * until - 1), ("key_expired", 1000 * until)] {
        chain.time = Timestamp(time);
        chain.expect(ending, chain.sql(10, "DELETE FROM people"));
    }
    let renewal = set(chain, KeyScope { valid_until: Some(2 * until as i64), ..KeyScope::default() });
    assert_eq!(chain.commit([renewal, chain.sql(10, "")]).endings, ["committed", "key_expired"]);
    chain.expect("committed", chain.sql(10, ""));
}

fn share_of_a_quota(chain: &mut Recorder) {
    grant(chain, NEWCOMER, 11, "QUOTA 3 PERCENT");
    chain.commit([chain.sql(11, "INSERT INTO people (id) VALUES (2)"), chain.ballast(11, 40_000)]);
    chain.expect("key_over_quota", chain.sql(11, ""));
    // Once the member's account for rejections is used up too, the key gets no receipt.
    chain.commit_block(chain.block((0..=Quota::RESERVE.bytes / 100_000).map(|_| chain.ballast(11, 100_000))));
    for _ in 0..GRACE_BLOCKS + 3 {
        chain.expect("no receipt", chain.sql(11, ""));
    }
    chain.time = chain.time.after(Duration::from_secs(20 * 86_400));
    chain.expect("committed", chain.sql(11, ""));
}

fn dropped_member(chain: &mut Recorder) {
    let last = MEMBERS - 1;
    grant(chain, last, 12, "");
    let voided = chain.propose("ALTER MEMBER 1 QUOTA 9 GB PLUS 9 MB PER DAY");
    chain.expect("committed", chain.approvals(voided, 2..MEMBERS));
    let id = chain.approved(&format!("DROP MEMBER {last}"));
    let block = [chain.sql(12, ""), chain.enactment(id), chain.sql(last, ""), chain.sql(12, "")];
    assert_eq!(chain.commit(block).endings, ["committed", "committed", "no receipt", "no receipt"]);
    chain.expect("no receipt", chain.sql(last, ""));
    chain.expect("member_number_taken", chain.proposal(vec![add(last as u16)]));
    chain.expect("too_few_approvals", chain.enactment(voided));
    chain.expect("committed", chain.approvals(voided, [NEWCOMER]));
    chain.expect("committed", chain.enactment(voided));
}

fn expiry(chain: &mut Recorder) {
    let end = chain.time.after(Proposal::LIFE).0 / 1000 * 1000;
    let id = chain.propose("DROP MEMBER 1");
    for (ending, time) in [("too_few_approvals", end - 1), ("proposal_expired", end)] {
        chain.time = Timestamp(time);
        chain.expect(ending, chain.enactment(id));
    }
}
