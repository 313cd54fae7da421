//! Servers announce themselves, come and go, and change the rules.

use crate::recorder::{FOUNDERS, Recorder, joined, key};
use std::{ops::Range, time::Duration};
use troth_model::{
    Announcement, Change, EpochChange, EpochConfig, Governance, Proposal, Rules, Statement, Transaction,
};

const NEWCOMER: i64 = FOUNDERS.end;
const SECOND: Duration = Duration::from_secs(1);

pub fn record() -> Recorder {
    let mut chain = Recorder::with_schema(Rules::NEWEST, "CREATE TABLE notes (id BIGSERIAL PRIMARY KEY)", Vec::new());
    chain.commit([]);
    unsound_changes(&mut chain);
    replacement(&mut chain);
    announcements(&mut chain);
    largest_committee(&mut chain);
    chain
}

fn at_home() -> Announcement {
    let (url, peer_address) = (Some("https://a.example".into()), Some("a.example:7450".into()));
    Announcement { url, peer_address, rules: Rules::NEWEST.version, incarnation: None }
}

fn announcement(chain: &Recorder, server: i64, announcement: Announcement) -> Transaction {
    let last_at = chain.replica.state.server(&key(server).public()).unwrap().and_then(|record| record.announced_at);
    chain.transaction(server, vec![Statement::Govern(Governance::Announce { announcement, last_at })])
}

pub fn announce(chain: &mut Recorder, servers: Range<i64>, rules: u16) {
    chain.time = chain.time.after(Announcement::EARNED_EVERY);
    let all = servers.map(|server| announcement(chain, server, Announcement { rules, ..at_home() }));
    assert!(chain.commit_block(chain.block(all)).outcome.left_out.is_empty());
}

fn change(added: &[i64], dropped: &[i64], rules: Option<u16>) -> Vec<Change> {
    let [added, dropped] = [added, dropped].map(|numbers| numbers.iter().map(|&n| key(n).public()).collect());
    vec![Change::Epoch(EpochChange { added, dropped, rules })]
}

fn unsound_changes(chain: &mut Recorder) {
    let first = FOUNDERS.start;
    for (ending, changes) in [
        ("server_named_twice", change(&[NEWCOMER], &[NEWCOMER], None)),
        ("unknown_server", change(&[], &[NEWCOMER], None)),
        ("too_many_dropped", change(&[], &[first, first + 1], None)),
        ("key_taken", change(&[first], &[], None)),
        ("key_taken", change(&[1], &[], None)),
        ("older_rules", change(&[], &[], Some(1))),
    ] {
        chain.expect(ending, chain.proposal(changes));
    }
    chain.expect("not_server_key", announcement(chain, 0, at_home()));
    chain.expect("no receipt", chain.sql(first, "DELETE FROM notes"));
}

fn replacement(chain: &mut Recorder) {
    let [old, new] = [FOUNDERS.start, NEWCOMER].map(|number| key(number).public());
    let id = chain.approved(&format!("DROP SERVER '{old}'; ADD SERVER '{new}'"));
    let rival = chain.approved(&format!("DROP SERVER '{old}'"));
    chain.expect("server_not_ready", chain.enactment(id));
    for (ending, silence) in [("server_not_ready", Announcement::LIFE + SECOND), ("committed", Announcement::LIFE)] {
        announce(chain, NEWCOMER..NEWCOMER + 1, Rules::NEWEST.version);
        chain.time = chain.replica.header.time.after(silence);
        let block = [chain.enactment(id), chain.sql(1, "INSERT INTO notes VALUES (DEFAULT)")];
        assert_eq!(chain.commit(block).endings, [ending, "committed"]);
    }
    chain.commit([]);
    chain.expect("epoch_has_ended", chain.enactment(rival));
    chain.expect("key_revoked", chain.proposal(change(&[FOUNDERS.start], &[], None)));
    chain.commit_block(chain.block((0..6).map(|_| announcement(chain, FOUNDERS.start, at_home()))));
}

fn announcements(chain: &mut Recorder) {
    let (interval, earned) = (Announcement::INTERVAL_MIN, Announcement::EARNED_EVERY);
    for (wait, incarnation) in [(earned, 9), (interval - SECOND, 10), (SECOND, 3), (earned - SECOND, 11), (earned, 0)] {
        chain.time = chain.replica.header.time.after(wait);
        let announced = Announcement { incarnation: Some(incarnation), ..at_home() };
        chain.commit([announcement(chain, NEWCOMER, announced), announcement(chain, NEWCOMER, at_home())]);
    }
    chain.time = chain.time.after(earned);
    for bytes in [Announcement::ADDRESS_BYTES_MAX + 1, Announcement::ADDRESS_BYTES_MAX] {
        let announced = Announcement { peer_address: Some("a".repeat(bytes)), ..at_home() };
        chain.commit([announcement(chain, NEWCOMER, announced)]);
    }
    // These come too soon, and what they take beyond the limit counts against the leader.
    let of_length = |chain: &Recorder, bytes| {
        announcement(chain, NEWCOMER, Announcement { peer_address: Some("a".repeat(bytes)), ..at_home() })
    };
    let spare = Announcement::TRANSACTION_BYTES_MAX - 3 * chain.block([of_length(chain, 1)]).transactions[0].len();
    for bytes in [spare + 1, spare + 2] {
        chain.commit([1, 1, bytes].map(|bytes| of_length(chain, bytes)));
    }
}

fn largest_committee(chain: &mut Recorder) {
    let end = FOUNDERS.start + 1 + EpochConfig::SERVERS_MAX as i64;
    for first in (NEWCOMER + 1..end).step_by(Proposal::CHANGES_MAX) {
        let servers = first..end.min(first + Proposal::CHANGES_MAX as i64);
        let id = chain.approved(&joined(servers.clone().map(|n| format!("ADD SERVER '{}'", key(n).public())), ";"));
        announce(chain, servers, Rules::NEWEST.version);
        chain.expect("committed", chain.enactment(id));
        chain.commit([]);
    }
    chain.expect("too_many_servers", chain.proposal(change(&[end], &[], None)));
}
