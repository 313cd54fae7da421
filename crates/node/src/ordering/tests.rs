use commonware_consensus::{
    marshal::ancestry,
    types::{Epoch, Round, View},
};
use commonware_cryptography::Digestible;
use commonware_utils::{Acknowledgement, acknowledgement::Exact};
use futures::FutureExt;
use troth_database::work;
use troth_model::Rules;

use super::{validity::Flaw, *};
use crate::{
    block::Chain,
    fixtures::{founding, transaction},
    mempool::{
        Added,
        tests::{forged, malformed, member},
    },
    relay::tests::large,
};

const SOON: u64 = 60_000;

/// A server, and one branch of blocks that it has proposed, the oldest first.
struct Fixture {
    orderer: Orderer,
    mempool: Mempool,
    certified: Watermark,
    branch: Vec<Digested<Block>>,
}

impl Fixture {
    fn new() -> Self {
        Self::with_limits(&Limits::default())
    }

    fn with_limits(limits: &Limits) -> Self {
        let mempool = Mempool::new(1 << 26, usize::MAX);
        let certified = Watermark::default();
        let (orderer, _) = Orderer::new(
            Rules::NEWEST,
            0,
            limits,
            mempool.clone(),
            certified.clone(),
            BackPressure::new(0, 4, 1),
            Height(0),
        );
        Self { orderer, mempool, certified, branch: vec![block(Head::first(&founding()), &[])] }
    }

    /// Adds `arrivals` to those pending, and leads the next round without waiting for the window.
    fn lead(&mut self, arrivals: &[SignedTransaction]) -> Vec<SignedTransaction> {
        arrivals.iter().for_each(|one| _ = self.mempool.add(member(0), one));
        let parent = self.branch.last().unwrap();
        let view = parent.inner().head().view;
        let slot = Slot {
            round: Round::new(Epoch::zero(), View::new(view + 1)),
            leader: Chain::new(&founding()).unwrap().servers[0].clone(),
            parent: (View::new(view), parent.digest()),
        };
        let room =
            self.orderer.wait_for_room(ancestry::from_iter(self.branch.iter().rev().cloned().collect::<Vec<_>>()));
        let block = self.orderer.build(slot, parent.inner(), Timestamp(0), room.now_or_never().flatten().as_ref());
        assert!(self.orderer.is_valid(block.inner(), parent.inner(), &mut rand::rng()));
        self.branch.push(block.clone());
        block.inner().transactions().into()
    }

    fn finalize(&mut self, height: usize) {
        let _ = self.orderer.report(Update::Block(self.branch[height].clone(), Exact::handle().0));
    }

    /// This server is among the quorum that has executed the block.
    fn certify(&self, height: usize) {
        self.orderer.note_executed(self.branch[height].inner().head());
        self.certified.raise(Height(height as u64));
    }

    /// Of a child of the first block.
    fn flaw(&self, body: &[SignedTransaction], alter: fn(&mut Head)) -> Option<Flaw> {
        let mut head = Head { height: Height(1), time: Timestamp(1), ..Head::first(&founding()) };
        alter(&mut head);
        validity::check(
            Rules::NEWEST,
            block(head, body).inner(),
            self.branch[0].inner(),
            &self.mempool,
            &mut rand::rng(),
        )
        .err()
    }
}

fn block(head: Head, body: &[SignedTransaction]) -> Digested<Block> {
    let leader = Chain::new(&founding()).unwrap().servers[0].clone();
    Block::new(Head { body: SignedTransaction::body_hash(body), ..head }, body.into(), leader)
}

fn some<const N: usize>() -> [SignedTransaction; N] {
    std::array::from_fn(|n| transaction(SOON + n as u64))
}

#[test]
fn a_block_with_any_flaw_gets_no_vote() {
    let voter = Fixture::new();
    let [good] = some();
    // The voter has had the true transaction by gossip, which must not excuse the forged one.
    voter.mempool.add(member(0), &good);
    assert_eq!(voter.flaw(&[forged(&good)], |_| {}), Some(Flaw::Signature));
    assert_eq!(voter.flaw(&[malformed()], |_| {}), Some(Flaw::Signature));
    assert_eq!(voter.flaw(&[], |head| head.time = Timestamp(0)), Some(Flaw::Time));
    assert_eq!(voter.flaw(&[], |head| head.last_filled[1] = Height(1)), Some(Flaw::LastFilled));
    let most = (Rules::NEWEST.block_least_work_max / work::least(Rules::NEWEST, &good)) as usize;
    assert_eq!(voter.flaw(&vec![good.clone(); most + 1], |_| {}), Some(Flaw::TooMuchWork));
    assert_eq!(voter.flaw(&vec![good; most], |_| {}), None);
}

#[test]
fn signatures_that_were_first_met_in_a_block_are_remembered_if_they_are_good() {
    let voter = Fixture::new();
    let [one, two] = some();
    assert_eq!(voter.flaw(&[one.clone(), forged(&two)], |_| {}), Some(Flaw::Signature));
    assert!(!voter.mempool.is_vouched(&one) && !voter.mempool.is_vouched(&forged(&two)));
    assert_eq!(voter.flaw(std::slice::from_ref(&one), |_| {}), None);
    assert!(voter.mempool.is_vouched(&one));
}

#[test]
fn a_third_block_with_transactions_waits_for_the_first_to_be_certified_and_an_empty_one_never_does() {
    let mut leader = Fixture::new();
    let [one, two, three] = some().map(|transaction| vec![transaction]);
    assert_eq!(
        [&one[..], &[], &two, &three, &[]].map(|arrivals| leader.lead(arrivals)),
        [one, vec![], two, vec![], vec![]]
    );
    let voter = Fixture::new();
    let gets_vote = |block: &Digested<Block>| voter.orderer.wait_for_window(block.inner()).now_or_never().is_some();
    assert!(leader.branch.iter().all(gets_vote));

    leader.certify(1);
    assert_eq!(leader.lead(&[]), three);
    assert!(!gets_vote(&leader.branch[6]));
    voter.certified.raise(Height(1));
    assert!(gets_vote(&leader.branch[6]));
}

#[test]
fn a_transaction_is_proposed_once_on_each_branch_and_is_not_taken_again_once_final() {
    let mut leader = Fixture::new();
    let all = some::<2>();
    assert_eq!([leader.lead(&all), leader.lead(&[])], [all.to_vec(), Vec::new()]);
    leader.branch.truncate(1);
    assert_eq!(leader.lead(&[]), all);
    leader.finalize(1);
    assert_eq!((leader.mempool.len(), leader.mempool.add(member(0), &all[0])), (0, Added::AlreadyHeld));
}

#[test]
fn a_transaction_that_did_not_fit_returns_to_its_place_unless_a_later_block_has_it() {
    let mut leader = Fixture::new();
    let [first, repeated, hopeless, newer] = some();
    leader.lead(&[first.clone(), repeated.clone(), hopeless.clone()]);
    leader.finalize(1);
    leader.mempool.add(member(0), &newer);
    leader.mempool.note_final(Height(2), std::slice::from_ref(&repeated));
    for (transaction, signer) in [(&first, Some(member(0))), (&repeated, Some(member(0))), (&hopeless, None)] {
        leader.mempool.note_left_out(Height(1), transaction, signer);
    }
    assert_eq!(leader.lead(&[]), [first, newer]);
}

#[test]
fn a_leader_whose_log_is_far_behind_proposes_no_transactions() {
    let mut leader = Fixture::new();
    let [one, two] = some();
    leader.lead(&[one]);
    (0..UNDELIVERED_BLOCKS_MAX).for_each(|_| drop(leader.lead(&[])));
    assert_eq!(leader.lead(std::slice::from_ref(&two)), []);
    leader.finalize(1);
    assert_eq!(leader.lead(&[]), [two]);
}

#[test]
fn a_members_transactions_are_proposed_at_what_its_last_ones_cost() {
    let mut leader = Fixture::new();
    let all = Vec::from_iter((SOON..SOON + 5).map(large));
    let least = work::least(Rules::NEWEST, &all[0]);
    leader.orderer.0.shares.lock().observe(&[(0, 4)].into(), &[(0, 1)].into());
    assert_eq!(leader.lead(&all).len() as u64, (2 * Limits::default().member_work).div_ceil(4 * least));
}

#[test]
fn a_leader_proposes_no_more_work_than_a_valid_block_holds() {
    let limits =
        Limits { block_bytes: crate::block::BODY_BYTES_MAX, member_work: work::BLOCK_MAX, ..Limits::default() };
    let most = Rules::NEWEST.block_least_work_max / work::least(Rules::NEWEST, &transaction(SOON));
    let all = Vec::from_iter((SOON..SOON + most + 2).map(transaction));
    assert_eq!(Fixture::with_limits(&limits).lead(&all).len() as u64, most);
}

#[test]
fn a_leader_dates_no_block_on_a_whole_second() {
    let mut leader = Fixture::new();
    leader.branch = vec![block(Head { time: Timestamp(999), ..Head::first(&founding()) }, &[])];
    leader.lead(&[]);
    leader.lead(&[]);
    assert_eq!(Vec::from_iter(leader.branch.iter().map(|block| block.inner().head().time.0)), [999, 1001, 1002]);
}

#[test]
fn a_leader_orders_nothing_that_expires_before_its_block_is_dated() {
    let mut leader = Fixture::new();
    leader.lead(&[]);
    assert_eq!(leader.lead(&[1, 2].map(transaction)), [transaction(2)]);
}

#[test]
fn a_leader_orders_nothing_that_expires_too_long_after_its_block_is_dated() {
    let hour = Transaction::LIFE_MAX.as_millis() as u64;
    assert_eq!(Fixture::new().lead(&[hour + 1, hour + 2].map(transaction)), [transaction(hour + 1)]);
}

#[test]
fn a_server_that_lags_takes_no_replay_of_what_it_has_yet_to_execute() {
    let mempool = Fixture::new().mempool;
    let replay = |height| mempool.add(member(0), &transaction(SOON + height));
    (1..=60).for_each(|height| mempool.note_final(Height(height), &[transaction(SOON + height)]));
    mempool.note_executed(Height(10), false);
    assert!((8..=60).all(|height| replay(height) == Added::AlreadyHeld));
    assert_eq!(replay(1), Added::New);
}

/// What it holds may have been shut out for so long that it would count as junk.
#[test]
fn a_leader_whose_execution_is_far_behind_proposes_only_empty_blocks() {
    let mut leader = Fixture::new();
    (0..GRACE_BLOCKS).for_each(|_| _ = leader.lead(&[]));
    let [one] = some();
    assert_eq!(leader.lead(std::slice::from_ref(&one)), []);
    leader.orderer.0.executed.store(GRACE_BLOCKS / 2, Ordering::Release);
    assert_eq!(leader.lead(&[]), [one]);
}

/// Voters excuse only its first block after a change that it has not executed.
#[test]
fn a_leader_fills_no_block_until_it_has_executed_all_before_its_last() {
    let mut leader = Fixture::new();
    let [one, two, three] = some();
    leader.lead(&[one]);
    leader.lead(&[two]);
    leader.certified.raise(Height(2));
    assert_eq!(leader.lead(std::slice::from_ref(&three)), []);
    leader.orderer.note_executed(leader.branch[1].inner().head());
    assert_eq!(leader.lead(&[]), [three]);
}

#[test]
fn a_suspended_leader_proposes_and_is_allowed_only_empty_blocks() {
    let mut leader = Fixture::new();
    let [one, two] = some();
    leader.lead(&[one]);
    leader.orderer.0.suspensions.lock().observe(0, Timestamp(1), 100_000);
    assert_eq!(leader.lead(std::slice::from_ref(&two)), []);
    assert_eq!([1, 2].map(|height| leader.orderer.is_welcome(leader.branch[height].inner())), [false, true]);
    leader.orderer.0.suspensions.lock().observe(1, Timestamp(40_000), 0);
    assert_eq!(leader.lead(&[]), [two]);
}

#[test]
fn a_replay_does_not_hold_all_the_blocks_that_the_log_delivers_at_once() {
    let mempool = Mempool::new(1 << 26, usize::MAX);
    let (mut orderer, mut queue) = Orderer::new(
        Rules::NEWEST,
        0,
        &Limits::default(),
        mempool,
        Watermark::default(),
        BackPressure::new(0, 4, 1),
        Height(0),
    );
    let body = [0, 1, 2, 3].map(|n| large(SOON + n));
    // The second burst finds the room that the first has given back.
    for burst in [1..65, 65..129] {
        for height in burst.clone().map(Height) {
            let block = block(Head { height, ..Head::first(&founding()) }, &body);
            let _ = orderer.report(Update::Block(block, Exact::handle().0));
        }
        let is_held = |expected| match queue.try_recv() {
            Ok(Delivery::Block { height, held, .. }) if height == Height(expected) => held.is_some(),
            _ => panic!("block {expected} was not delivered"),
        };
        assert_eq!(burst.map(is_held).filter(|&is_held| is_held).count(), 4);
    }
}

#[test]
fn a_throttled_members_small_writes_hold_back_its_staffs_largest_for_only_some_seconds() {
    let key = troth_model::SecretKey::from_seed([7; 32]);
    let rows = vec![vec![troth_model::Value::Bytes(vec![0; SignedTransaction::BYTES_MAX - 1000])]];
    let statements = vec![troth_model::Statement::Insert { table: troth_model::TableId(0), rows }];
    let largest =
        troth_model::Transaction { statements, ..transaction(SOON).transaction() }.sign(Hash::default(), &key);
    let throttled = || {
        let leader = Fixture::new();
        leader.orderer.0.shares.lock().observe_bytes(&[(0, u64::MAX)].into(), &BTreeMap::new(), &[(0, 1)].into());
        leader.mempool.add(Signer { member: 0, is_staff: true }, &largest);
        leader
    };
    assert!(throttled().lead(&[]) == [largest.clone()], "alone, it need not wait");

    let mut leader = throttled();
    let waited = (1..=64).find(|&height| {
        let small = transaction(SOON + height as u64);
        let block = leader.lead(std::slice::from_ref(&small));
        leader.finalize(height);
        leader.certify(height);
        let included = [(0, small.bytes().len())].into();
        leader.orderer.0.shares.lock().observe_bytes(&BTreeMap::new(), &included, &BTreeMap::new());
        assert!(block.contains(&small));
        block.contains(&largest)
    });
    assert!(waited.is_some_and(|blocks| blocks > 1), "{waited:?}");
}

#[test]
fn a_throttled_lanes_small_writes_pass_its_large_one_which_goes_in_the_next_trial() {
    let mut leader = Fixture::new();
    leader.orderer.throttle(member(0), Throttle { until_view: 100, views_per_trial: 2 }, 0);
    let (large, [small, later]) = (large(SOON), some());
    assert!(leader.lead(&[large.clone(), small.clone()]) == [small], "the small write waits");
    assert!(leader.lead(std::slice::from_ref(&later)) == [large, later]);
}

/// The log delivers in batches, so how many blocks await a save when it stops depends on where the last save ended.
#[test]
fn the_executor_knows_when_the_log_waits_for_a_save() {
    use commonware_runtime::{Runner, deterministic};
    use troth_database::{Database, MemoryBudget, StateBuilder};

    for saved in 0..crate::consensus::UNACKNOWLEDGED_BLOCKS_MAX.get() as u64 {
        let (store, folder) = (Arc::new(troth_trie::MemoryStore::default()), tempfile::tempdir().unwrap());
        StateBuilder::new(store.clone(), troth_sql::Schema::new().finish(), folder.path()).unwrap().finish().unwrap();
        let (database, _) = Database::open(store, MemoryBudget::of_cache(1 << 24)).unwrap();
        let (saving, _, _checkpointer) =
            crate::execution::checkpointer(database, false, std::time::Duration::ZERO, Limits::default());
        let (mempool, back_pressure) = (Mempool::new(1 << 26, usize::MAX), BackPressure::new(0, 4, 1));
        let (orderer, mut queue) =
            Orderer::new(Rules::NEWEST, 0, &Limits::default(), mempool, Watermark::default(), back_pressure, Height(0));
        let (mut log, acknowledging) = crate::consensus::Deliveries::new(orderer);
        let mut acknowledging = Box::pin(acknowledging);
        deterministic::Runner::default().start(async |clock| {
            for height in 1.. {
                let (acknowledgement, acknowledged) = Exact::handle();
                let block = block(Head { height: Height(height), ..Head::first(&founding()) }, &[]);
                let _ = log.report(Update::Block(block, acknowledgement));
                let Ok(Delivery::Block { acknowledgement, .. }) = queue.try_recv() else { panic!("no block") };
                if height <= saved {
                    acknowledgement.acknowledge();
                } else {
                    saving.then_acknowledge(acknowledgement, &clock).await;
                }
                assert!(acknowledging.as_mut().now_or_never().is_none());
                let ends_batch = height.is_multiple_of(crate::consensus::UNACKNOWLEDGED_BLOCKS_MAX.get() as u64);
                if ends_batch {
                    let is_held_up = acknowledged.now_or_never().is_none();
                    assert_eq!(saving.holds_up_log(), is_held_up, "at height {height}, with {saved} saved");
                    if is_held_up {
                        break;
                    }
                }
            }
        });
    }
}
