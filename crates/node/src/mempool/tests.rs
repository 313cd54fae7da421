use super::*;
use crate::fixtures::transaction;
use troth_database::work;
use troth_model::{Condition, Hash, Rules, SecretKey, Statement, TableId, Transaction, Value};

/// It is well signed, but nests deeper than any server will decode.
pub fn malformed() -> SignedTransaction {
    let condition = (0..100).fold(Condition::TRUE, |inner, _| Condition::Not(inner.into()));
    let statements = vec![Statement::Delete { table: TableId(0), condition }];
    Transaction { statements, ..transaction(60_000).transaction() }
        .sign(Hash::default(), &SecretKey::from_seed([7; 32]))
}

/// The same transaction, with a bad signature.
pub fn forged(transaction: &SignedTransaction) -> SignedTransaction {
    let mut bytes = transaction.bytes().to_vec();
    *bytes.iter_mut().nth_back(8).unwrap() ^= 1;
    SignedTransaction::decode(Hash::default(), &bytes).unwrap()
}

pub fn member(member: i64) -> Signer {
    Signer { member, is_staff: false }
}

fn bytes(transactions: usize) -> usize {
    transactions * transaction(0).bytes().len()
}

/// How many of them were taken.
fn offer(mempool: &Mempool, signer: Signer, expiries: impl IntoIterator<Item = u64>) -> usize {
    expiries.into_iter().filter(|&expiry| mempool.add(signer, &transaction(expiry)) == Added::New).count()
}

fn proposed(mempool: &Mempool, bytes: usize, allowance: &Allowance, except: &[u64]) -> Vec<u64> {
    let except = except.iter().map(|&expiry| transaction(expiry).id()).collect();
    mempool
        .candidates(
            bytes,
            |_| usize::MAX,
            &BTreeMap::new(),
            allowance,
            &except,
            |_, one| work::least(Rules::NEWEST, one),
        )
        .iter()
        .map(|transaction| transaction.id().expiry.0)
        .collect()
}

#[test]
fn members_take_turns_and_each_keeps_its_order_of_arrival() {
    let mempool = Mempool::new(bytes(100), usize::MAX);
    offer(&mempool, member(2), [23, 21, 22]);
    offer(&mempool, member(1), [11, 12]);
    assert_eq!(proposed(&mempool, usize::MAX, &Allowance::WHOLE, &[]), [23, 11, 21, 12, 22]);
    assert_eq!(proposed(&mempool, bytes(3), &Allowance::WHOLE, &[23]), [21, 11, 22]);
    assert_eq!(proposed(&mempool, 1, &Allowance::WHOLE, &[]), [23]);
}

#[test]
fn a_member_that_has_had_much_work_done_goes_last_and_only_as_far_as_its_share() {
    let (mempool, one) = (Mempool::new(bytes(100), usize::MAX), work::least(Rules::NEWEST, &transaction(0)));
    offer(&mempool, member(2), [21, 22, 23]);
    offer(&mempool, member(1), [11, 12]);
    let allowance = Allowance { member: 10 * one, used: [(2, 8 * one)].into(), ..Allowance::WHOLE };
    assert_eq!(proposed(&mempool, usize::MAX, &allowance, &[]), [11, 12, 21, 22]);
}

#[test]
fn a_member_that_fills_both_its_lanes_leaves_room_for_anothers_largest_transaction() {
    let mempool = Mempool::new(4 * SignedTransaction::BYTES_MAX, usize::MAX);
    let sized = |expiry, bytes| {
        let statements = vec![Statement::Insert { table: TableId(0), rows: vec![vec![Value::Bytes(vec![0; bytes])]] }];
        Transaction { statements, ..transaction(expiry).transaction() }
            .sign(Hash::default(), &SecretKey::from_seed([7; 32]))
    };
    for expiry in 0..200 {
        mempool.add(Signer { member: 1, is_staff: expiry >= 100 }, &sized(expiry, 20_000));
    }
    assert_eq!(mempool.add(member(2), &sized(200, SignedTransaction::BYTES_MAX - 200)), Added::New);
}

#[test]
fn floods_leave_room_for_others_and_get_more_only_as_theirs_are_included_or_expire() {
    let mempool = Mempool::new(bytes(64), usize::MAX);
    let taken = [1, 2, 3, 4].map(|n| offer(&mempool, member(n as i64), 100 * n..100 * (n + 1)));
    assert_eq!(taken, [32, 16, 8, 4]);
    assert_eq!(mempool.add(member(1), &transaction(100)), Added::AlreadyHeld);
    mempool.remove(&[transaction(400)]);
    assert_eq!(offer(&mempool, member(4), 500..600), 1);
    mempool.expire(Timestamp(199));
    assert_eq!(offer(&mempool, member(1), 600..700), 18);
}

#[test]
fn a_thief_with_a_staff_key_cannot_shut_out_or_delay_the_members_own() {
    let mempool = Mempool::new(bytes(64), bytes(20));
    assert_eq!(offer(&mempool, Signer { member: 1, is_staff: true }, 100..200), 20);
    assert_eq!(offer(&mempool, member(1), [1]), 1);
    assert_eq!(proposed(&mempool, bytes(2), &Allowance::WHOLE, &[]), [1, 100]);
}

#[test]
fn transactions_that_expire_at_once_still_count_against_the_intake() {
    let mempool = Mempool::new(bytes(100), bytes(20));
    assert_eq!(offer(&mempool, member(1), 0..100), 20);
    mempool.expire(Timestamp(100));
    assert_eq!(offer(&mempool, member(1), 100..200), 0);
    mempool.tick();
    assert_eq!(offer(&mempool, member(1), 100..200), 2);
}

/// For 20 s a member offers so many at each tick, and blocks take so many. Returns how many were refused, and the ticks
/// that the last one taken had waited.
fn flow(offered: u64, taken: usize) -> (u64, u64) {
    let (mempool, mut waiting) = (Mempool::new(usize::MAX, usize::MAX), VecDeque::new());
    let (mut refused, mut waited) = (0, 0);
    offer(&mempool, member(2), [u64::MAX]);
    for tick in 0..200 {
        for expiry in (0..offered).map(|n| tick * offered + n) {
            match mempool.is_backed_up(member(1)) {
                true => refused += 1,
                false => waiting.extend((offer(&mempool, member(1), [expiry]) == 1).then_some((tick, expiry))),
            }
        }
        // No block is final in less than half a second.
        let ripe = waiting.partition_point(|(came, _)| came + 5 <= tick);
        let block = Vec::from_iter(waiting.drain(..ripe.min(taken)));
        mempool.remove(&Vec::from_iter(block.iter().map(|&(_, expiry)| transaction(expiry))));
        waited = block.last().map_or(waited, |(came, _)| tick - came);
        mempool.tick();
        assert!(!mempool.is_backed_up(member(2)), "one straggler is no backlog, and nor is another member's");
    }
    (refused, waited)
}

#[test]
fn a_lane_holds_no_more_than_blocks_will_soon_take() {
    assert_eq!(flow(20, 25), (0, 5));
    assert_eq!(flow(20, 0), (0, 0), "the chain stands still");
    for offered in [25, 60] {
        let (refused, waited) = flow(offered, 20);
        assert!(refused <= 200 * (offered - 20) && (12..20).contains(&waited), "{refused} {waited}");
    }
}

#[test]
fn a_held_transaction_does_not_vouch_for_another_signature() {
    let mempool = Mempool::new(bytes(2), usize::MAX);
    offer(&mempool, member(1), [10]);
    assert!(mempool.holds(&transaction(10)));
    assert_eq!(forged(&transaction(10)).id(), transaction(10).id());
    assert!(!mempool.holds(&forged(&transaction(10))));
}

#[test]
fn gossip_that_its_block_has_overtaken_is_not_held() {
    let mempool = Mempool::new(bytes(100), usize::MAX);
    mempool.note_final(Height(1), &[transaction(1)]);
    offer(&mempool, member(1), [1, 2]);
    assert_eq!(proposed(&mempool, usize::MAX, &Allowance::WHOLE, &[]), [2]);
}

#[test]
fn two_leaders_in_a_row_that_allow_no_work_cannot_send_a_transaction_to_the_back() {
    let mempool = Mempool::new(1 << 20, 1 << 20);
    let [victim, later] = [100, 101].map(transaction);
    for one in [&victim, &later] {
        mempool.add(member(1), one);
    }
    let heights = [Height(1), Height(2)];
    heights.iter().for_each(|&height| mempool.note_final(height, std::slice::from_ref(&victim)));
    heights.iter().for_each(|&height| mempool.note_left_out(height, &victim, Some(member(1))));
    assert!(
        mempool.candidates(1 << 20, |_| usize::MAX, &BTreeMap::new(), &Allowance::WHOLE, &BTreeSet::new(), |_, _| 1)
            == [victim, later]
    );
}

#[test]
fn a_servers_key_gets_no_members_share() {
    let mempool = Mempool::new(bytes(1000), usize::MAX);
    let server = Signer::of_server(&SecretKey::from_seed([1; 32]).public());
    assert_eq!(offer(&mempool, server, 0..100), ANNOUNCEMENTS_MAX);
    assert_eq!(offer(&mempool, member(0), 100..200), 100);
}
