use commonware_cryptography::{Digestible, blake3::Digest};
use commonware_runtime::{
    Clock, Runner,
    deterministic::{self, Context},
};
use std::sync::Arc;
use troth_database::{Genesis, work};
use troth_model::{Catalogue, Committee, Founding, SecretKey, Statement, Transaction, system};
use troth_trie::{MemoryBudget, MemoryStore};

use super::*;
use crate::{
    PeerKey, peer_keys,
    pending::tests::{forged, malformed, member, transaction},
};
use commonware_consensus::types::{Epoch, Round, View};

const SOON: u64 = 60_000;

/// Member 1's, which takes its bytes to every server only to be rejected.
fn costly(n: u64) -> SignedTransaction {
    let key = SecretKey::from_seed([8; 32]);
    let statements = vec![Statement::Authorise { key: key.public(), name: "x".repeat(400_000), proof: key.sign(b"") }];
    Transaction { signer: key.public(), statements, ..transaction(SOON + n).transaction() }.sign(Hash::default(), &key)
}

/// A server at height 0, whose member 0 signs every [`transaction`]. Its clock starts at 0.
struct Fixture {
    executor: Executor,
    first: Digested<Block>,
    leader: PeerKey,
    last_plan: Option<Preview>,
}

fn test(story: impl FnOnce(&mut Context)) {
    deterministic::Runner::seeded(0).start(|mut runtime| async move { story(&mut runtime) });
}

impl Fixture {
    fn new() -> Self {
        let (store, scratch) = (Arc::new(MemoryStore::default()), tempfile::tempdir().unwrap());
        let catalogue = Catalogue::new(system::tables().to_vec());
        let mut genesis = Genesis::new(store.clone(), catalogue.clone(), scratch.path()).unwrap();
        genesis.add_key(0, transaction(0).signer()).unwrap();
        genesis.add_key(1, costly(0).signer()).unwrap();
        let tries = genesis.finish().unwrap().tries();
        let committee = Committee(vec![SecretKey::from_seed([1; 32]).public()]);
        let leader = peer_keys(&committee).unwrap()[0].clone();
        let header = Founding { time: Timestamp(0), committee, catalogue: catalogue.hash(), tries }.header();

        let (database, state) = Database::open(store, MemoryBudget::of_cache(1 << 20)).unwrap();
        let block_size = BlockSize::new(1 << 20, Duration::from_secs(1), 0);
        let (pending, shares) = (Pending::new(1 << 24, usize::MAX), Shares::new(work::least(&costly(0)) / 8));
        let executor = Executor::new(0, database, header.clone(), state, pending, block_size, shares);
        Self { executor, first: Block::new(header, Vec::new(), leader.clone()), leader, last_plan: None }
    }

    /// Adds `arrivals` to those pending, unchecked, and leads round `view`.
    fn lead(
        &mut self,
        view: u64,
        parent: &Digested<Block>,
        arrivals: &[SignedTransaction],
        clock: &Context,
    ) -> Digested<Block> {
        arrivals.iter().for_each(|transaction| _ = self.executor.pending.add(member(0), transaction));
        let parent: (View, Digest) = (View::new(parent.inner().header().view), parent.digest());
        let slot = Slot { round: Round::new(Epoch::zero(), View::new(view)), leader: self.leader.clone(), parent };
        let plan = self.executor.plan(view, Hash(slot.parent.1.0), now(clock), Duration::ZERO).unwrap();
        self.last_plan = Some(plan.clone());
        self.executor.build(slot, plan, clock).unwrap()
    }

    fn judge(&mut self, branch: &[&Digested<Block>], runtime: &mut Context) -> Verdict {
        self.executor.judge(&branch.iter().copied().cloned().collect::<Vec<_>>(), runtime).unwrap()
    }

    fn altered(&self, block: &Digested<Block>, body: &[SignedTransaction], alter: fn(&mut Header)) -> Digested<Block> {
        let mut header = Header { body: SignedTransaction::body_hash(body), ..block.inner().header().clone() };
        alter(&mut header);
        Block::new(header, body.to_vec(), self.leader.clone())
    }
}

#[test]
fn a_block_with_any_flaw_gets_no_vote() {
    test(|runtime| {
        let (mut leader, mut voter, good) = (Fixture::new(), Fixture::new(), transaction(SOON));
        let block = leader.lead(1, &voter.first, std::slice::from_ref(&good), runtime);
        // The voter has had the true transaction by gossip, which must not excuse the forged one.
        voter.executor.pending.add(member(0), &good);
        let stranger = SecretKey::from_seed([9; 32]);
        let by_stranger = Transaction { signer: stranger.public(), ..good.transaction() };

        // No inadmissible transaction changes the state, so each of these blocks has the right root.
        let with = |extra| leader.altered(&block, &[good.clone(), extra], |_| {});
        let where_header = |alter| leader.altered(&block, std::slice::from_ref(&good), alter);
        for (flaw, flawed) in [
            ("a bad signature", leader.altered(&block, &[forged(&good)], |_| {})),
            ("statements that do not decode", Fixture::new().lead(1, &voter.first, &[malformed()], runtime)),
            ("a repeated transaction", with(good.clone())),
            ("an expired transaction", with(transaction(0))),
            ("a distant expiry", with(transaction(4_000_000))),
            ("a stranger's transaction", with(by_stranger.sign(Hash::default(), &stranger))),
            ("a wrong state root", where_header(|header| header.state.0[0] ^= 1)),
            ("another network", where_header(|header| header.network.0[0] ^= 1)),
            ("another committee", where_header(|header| header.next_committee.0[0] ^= 1)),
            ("a wrong height", where_header(|header| header.height = Height(2))),
        ] {
            assert_eq!(voter.judge(&[&flawed], runtime), Verdict::Invalid, "{flaw}");
            for candidates in [flawed.inner().transactions(), block.inner().transactions()] {
                voter
                    .executor
                    .foresee(Preview { candidates: candidates.into(), ..leader.last_plan.clone().unwrap() }, runtime)
                    .unwrap();
                assert_eq!(voter.judge(&[&flawed], runtime), Verdict::Invalid, "{flaw}, after a preview");
            }
            voter.executor.foreseen = None;
        }
        assert_eq!(voter.judge(&[&block], runtime), Verdict::Valid);
    });
}

#[test]
fn a_preview_with_a_forged_transaction_is_not_executed() {
    test(|runtime| {
        let (mut leader, mut voter) = (Fixture::new(), Fixture::new());
        let [gossiped, unheard] = [SOON, SOON + 1].map(transaction);
        leader.lead(1, &voter.first, &[gossiped.clone(), unheard.clone()], runtime);
        let plan = leader.last_plan.unwrap();
        voter.executor.pending.add(member(0), &gossiped);
        for candidates in [vec![gossiped.clone(), forged(&unheard)], vec![forged(&gossiped), unheard.clone()]] {
            let flaw = voter.executor.foresee(Preview { candidates, ..plan.clone() }, runtime).unwrap();
            assert!(matches!(flaw, Some(Flaw::Signature)) && voter.executor.foreseen.is_none());
        }
        assert!(voter.executor.foresee(plan, runtime).unwrap().is_none() && voter.executor.foreseen.is_some());
        assert!(voter.executor.pending.is_vouched(&unheard), "the block need not check it again");
    });
}

#[test]
fn a_preview_stands_in_for_execution_only_if_it_is_of_that_very_block() {
    test(|runtime| {
        let mut leader = Fixture::new();
        let block =
            leader.lead(1, &leader.first.clone(), &[transaction(0), transaction(SOON), transaction(SOON + 1)], runtime);
        let plan = leader.last_plan.unwrap();
        let stingy = troth_database::Allowance {
            block: 1,
            used: [(0, u64::MAX - 1)].into(),
            ..troth_database::Allowance::WHOLE
        };
        for (preview, is_used) in [
            (plan.clone(), true),
            (Preview { candidates: plan.candidates.iter().rev().cloned().collect(), ..plan.clone() }, false),
            (Preview { time: Timestamp(400), ..plan.clone() }, false),
            (Preview { allowance: stingy, ..plan.clone() }, false),
        ] {
            let mut voter = Fixture::new();
            voter.executor.foresee(preview, runtime).unwrap();
            assert!(voter.executor.foreseen.is_some());
            assert_eq!(voter.judge(&[&block], runtime), Verdict::Valid);
            assert_eq!(voter.executor.foreseen.is_none(), is_used);
        }
        let mut voter = Fixture::new();
        voter.executor.foresee(Preview { time: Timestamp(u64::MAX), ..plan }, runtime).unwrap();
        assert!(voter.executor.foreseen.is_none(), "a preview from the future is not executed");
    });
}

#[test]
fn a_block_that_was_begun_early_is_planned_again_on_another_parent_or_once_it_is_stale() {
    deterministic::Runner::seeded(0).start(|mut runtime| async move {
        let runtime = &mut runtime;
        let [one, two, three, late] = [1, 2, 3, 4].map(|n| transaction(SOON + n));
        for (is_parent_kept, age_ms) in [(true, 0), (false, 0), (true, 2000)] {
            let (mut leader, mut voter) = (Fixture::new(), Fixture::new());
            let hoped = Fixture::new().lead(1, &voter.first, std::slice::from_ref(&one), runtime);
            let rival = Fixture::new().lead(1, &voter.first, std::slice::from_ref(&two), runtime);
            assert_eq!([&hoped, &rival].map(|block| leader.judge(&[block], runtime)), [Verdict::Valid; 2]);
            let hash = hoped.inner().header().hash();
            assert!(leader.executor.plan_early(2, hash, now(runtime)).is_none(), "there is nothing to execute");

            [&one, &two, &three].iter().for_each(|arrival| _ = leader.executor.pending.add(member(0), arrival));
            let plan = leader.executor.plan_early(2, hash, now(runtime)).unwrap();
            let time = plan.time;
            leader.executor.prepare(plan, runtime).unwrap();
            runtime.sleep(Duration::from_millis(age_ms)).await;
            assert!(leader.executor.plan_early(2, hash, now(runtime)).is_none(), "a turn is begun once");

            let parent = if is_parent_kept { &hoped } else { &rival };
            let block = leader.lead(2, parent, std::slice::from_ref(&late), runtime);
            let has = |one| block.inner().transactions().contains(one);
            assert_eq!([&one, &two, &late].map(has), [!is_parent_kept, is_parent_kept, !is_parent_kept || age_ms > 0]);
            assert!(has(&three) && (age_ms == 0 || block.inner().header().time.since(time) > EARLY_MAX));
            assert_eq!(voter.judge(&[parent, &block], runtime), Verdict::Valid);
            assert!(leader.executor.plan_early(2, hash, now(runtime)).is_none(), "its block has been made");
        }
    });
}

#[test]
fn signatures_that_were_first_met_in_a_block_are_remembered_if_they_are_good() {
    test(|runtime| {
        let (mut leader, mut voter, good) = (Fixture::new(), Fixture::new(), transaction(SOON));
        let block = leader.lead(1, &voter.first, std::slice::from_ref(&good), runtime);
        voter.judge(&[&leader.altered(&block, &[forged(&good)], |_| {})], runtime);
        voter.judge(&[&block], runtime);
        assert!(voter.executor.pending.is_vouched(&good) && !voter.executor.pending.is_vouched(&forged(&good)));
    });
}

#[test]
fn time_must_rise() {
    test(|runtime| {
        let (mut leader, mut voter) = (Fixture::new(), Fixture::new());
        let block = leader.lead(1, &voter.first, &[], runtime);
        let back_dated = leader.altered(&block, &[], |header| header.time = Timestamp(0));
        let flaw = voter.executor.execute(back_dated.inner(), runtime).unwrap();
        assert!(matches!(flaw, Some(Flaw::Time)), "{flaw:?}");
    });
}

#[test]
fn a_transaction_is_proposed_once_on_each_branch_and_forgotten_once_final() {
    test(|runtime| {
        let (mut leader, payment) = (Fixture::new(), [transaction(SOON)]);
        let first = leader.first.clone();
        let abandoned = leader.lead(1, &first, &payment, runtime);
        let its_child = leader.lead(2, &abandoned, &[], runtime);
        let rival = leader.lead(3, &first, &[], runtime);
        assert_eq!(abandoned.inner().transactions(), payment);
        assert_eq!(its_child.inner().transactions(), []);
        assert_eq!(rival.inner().transactions(), payment);

        leader.executor.apply(rival.inner(), runtime).unwrap();
        assert_eq!(leader.executor.pending.len(), 0);
        assert_eq!(leader.judge(&[&its_child], runtime), Verdict::NotYet);
    });
}

#[test]
fn a_leader_drops_what_no_block_may_include() {
    test(|runtime| {
        let (mut leader, mut voter) = (Fixture::new(), Fixture::new());
        let block = leader.lead(1, &voter.first, &[transaction(0), transaction(SOON)], runtime);
        assert_eq!(block.inner().transactions(), [transaction(SOON)]);
        assert_eq!(leader.executor.pending.len(), 1);
        assert_eq!(voter.judge(&[&block], runtime), Verdict::Valid);
    });
}

#[test]
fn a_restarted_voter_waits_for_final_ancestors_and_asks_for_the_rest() {
    test(|runtime| {
        let (mut leader, mut voter) = (Fixture::new(), Fixture::new());
        let one = leader.lead(1, &voter.first, &[transaction(SOON)], runtime);
        let two = leader.lead(2, &one, &[transaction(SOON + 1)], runtime);
        let three = leader.lead(3, &two, &[transaction(SOON + 2)], runtime);

        voter.executor.note_final(Height(1), 1);
        assert_eq!(voter.judge(&[&three], runtime), Verdict::NeedsParent);
        assert_eq!(voter.judge(&[&two, &three], runtime), Verdict::NotYet);
        assert!(voter.executor.apply(one.inner(), runtime).unwrap().is_some());
        assert!(voter.executor.apply(one.inner(), runtime).unwrap().is_none());
        assert_eq!(voter.judge(&[&two, &three], runtime), Verdict::Valid);
    });
}

#[test]
fn a_final_block_that_does_not_fit_stops_the_server() {
    test(|runtime| {
        let (mut leader, mut voter) = (Fixture::new(), Fixture::new());
        let one = leader.lead(1, &voter.first, &[], runtime);
        let two = leader.lead(2, &one, &[], runtime);
        let wrong = leader.altered(&one, &[], |header| header.state.0[0] ^= 1);
        assert!(matches!(voter.executor.apply(two.inner(), runtime), Err(Error::Mismatched(Height(0)))));
        assert!(matches!(voter.executor.apply(wrong.inner(), runtime), Err(Error::Diverged { .. })));
    });
}

#[test]
fn a_member_pays_for_a_costly_transaction_in_later_blocks_and_the_others_do_not() {
    test(|runtime| {
        let mut leader = Fixture::new();
        (0..3).for_each(|n| _ = leader.executor.pending.add(member(1), &costly(n)));
        let mut block = leader.first.clone();
        let costly_ones = [1, 2, 3, 4, 5, 6, 7].map(|view| {
            block = leader.lead(view, &block, &[transaction(SOON + view)], runtime);
            leader.executor.apply(block.inner(), runtime).unwrap();
            assert!(block.inner().transactions().contains(&transaction(SOON + view)));
            block.inner().transactions().len() - 1
        });
        assert_eq!(costly_ones, [1, 0, 0, 1, 0, 0, 1]);
    });
}

#[test]
fn a_block_that_goes_on_past_its_budget_gets_no_vote() {
    test(|runtime| {
        let (leader, mut voter) = (Fixture::new(), Fixture::new());
        let parent = leader.executor.states.last_final();
        let all: Vec<_> = (0..=work::BLOCK_MAX / work::least(&costly(0)) + 1).map(costly).collect();
        let outcome = leader.executor.database.execute(&parent.state, &parent.header, Timestamp(1), &all).unwrap();
        let fitting = &all[..outcome.left_out[0].0];
        let header = Header {
            height: Height(1),
            time: Timestamp(1),
            parent: parent.header.hash(),
            state: outcome.state.root(),
            ..parent.header
        };
        let block = Block::new(header, Vec::new(), leader.leader.clone());
        assert_eq!(voter.judge(&[&leader.altered(&block, &all, |_| {})], runtime), Verdict::Invalid);
        assert_eq!(voter.judge(&[&leader.altered(&block, fitting, |_| {})], runtime), Verdict::Valid);
    });
}
