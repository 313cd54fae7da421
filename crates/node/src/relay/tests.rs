use futures::FutureExt;
use std::sync::Arc;
use tokio::sync::Semaphore;
use troth_model::{Hash, SecretKey, SignedTransaction, Statement, Transaction};

use super::{messages::*, *};
use crate::{
    block::Chain,
    fixtures::{Waiting, founding, transaction, turn, whole_list},
    gossip::Unchecked,
    mempool::tests::{forged, member},
};

const VIEW: u64 = 5;

/// Eight fit in a block.
pub fn large(expiry: u64) -> SignedTransaction {
    let key = SecretKey::from_seed([8; 32]);
    let statements = vec![Statement::Authorise { key: key.public(), name: "x".repeat(500_000), proof: key.sign(b"") }];
    Transaction { statements, ..transaction(expiry).transaction() }.sign(Hash::default(), &key)
}

/// One of four servers, in a round that is open.
struct Voter {
    assembly: Assembly,
    mempool: Mempool,
    unchecked: Unchecked,
    leader: PeerKey,
    chain: Chain,
}

impl Voter {
    fn holding(held: &[SignedTransaction]) -> Self {
        let chain = Chain { history: Hash::default().into(), ..Chain::new(&founding()).unwrap() };
        let (mempool, unchecked) = (Mempool::new(1 << 24, usize::MAX), Unchecked::default());
        held.iter().for_each(|one| _ = mempool.add(member(0), one));
        let assembly = Assembly::new(chain.clone(), Stock { mempool: mempool.clone(), unchecked: unchecked.clone() });
        Self { assembly, mempool, unchecked, leader: chain.leader(VIEW).clone(), chain }
    }

    fn hear_list(&mut self, list: &CompactBlock) -> Option<Step> {
        self.assembly.hear_list(&self.leader, &list.encode(), VIEW)
    }
}

fn some(count: u64) -> Vec<SignedTransaction> {
    (0..count).map(transaction).collect()
}

/// A leader's turn, and its list with nothing carried.
fn lead(candidates: &[SignedTransaction]) -> (OwnProposal, CompactBlock) {
    let turn = turn(VIEW, candidates);
    let list = turn.list(|_, _| false);
    (turn, list)
}

/// The leader's answer to what must be an ask.
fn answer(turn: &mut OwnProposal, step: Option<Step>) -> CompactBlock {
    let Some(Step::Ask(peer, ask)) = step else { panic!("{step:?}") };
    turn.answer(&peer, &Ask::decode(&ask.encode()).unwrap()).unwrap()
}

fn delivered(step: Option<Step>) -> Vec<SignedTransaction> {
    let Some(Step::Deliver(_, block)) = step else { panic!("{step:?}") };
    block.inner().transactions().into()
}

#[test]
fn a_voter_that_heard_the_gossip_is_sent_no_transaction_and_decodes_none() {
    let all = some(20);
    let made = delivered(Voter::holding(&all).hear_list(&lead(&all).1));
    assert_eq!(made, all);
    assert!(made.iter().zip(&all).all(|(made, held)| std::ptr::eq(made.bytes(), held.bytes())));
    assert_eq!(delivered(Voter::holding(&all).hear_list(&lead(&[]).1)), []);
}

#[test]
fn a_voter_is_sent_just_what_it_lacks_or_holds_with_another_signature() {
    let all = some(11);
    let mut voter = Voter::holding(&[&all[2..], &[forged(&all[1])]].concat());
    let (mut turn, list) = lead(&all);
    let again = answer(&mut turn, voter.hear_list(&list));
    assert_eq!(again.carried, all[..2]);
    // What was found may be gone by the time of the answer.
    voter.mempool.remove(&all);
    assert_eq!(delivered(voter.hear_list(&again)), all);
}

#[test]
fn gossip_counts_before_it_is_checked_and_if_it_comes_before_the_answer() {
    let all = some(3);
    let (mut voter, (mut turn, list)) = (Voter::holding(&all[..1]), lead(&all));
    let room = [(); 2].map(|()| Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap());
    let _batch = voter.unchecked.add(voter.leader.clone(), vec![forged(&all[1]), all[1].clone()], room);
    assert_eq!(answer(&mut turn, voter.hear_list(&list)).carried, all[2..]);
    assert!(voter.assembly.is_waiting() && voter.assembly.retry().is_none());
    voter.mempool.add(member(0), &all[2]);
    assert_eq!(delivered(voter.assembly.retry()), all);
    assert!(!voter.assembly.is_waiting());
}

#[test]
fn no_peer_can_hide_anothers_unchecked_gossip_behind_copies_with_other_signatures() {
    let all = some(3);
    for (liar, honest) in [(0, 2), (2, 0)] {
        let mut voter = Voter::holding(&[]);
        let gossip = |server: usize, transactions| {
            let room = [(); 2].map(|()| Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap());
            voter.unchecked.add(voter.chain.servers[server].clone(), transactions, room)
        };
        let _batches = [gossip(liar, vec![forged(&all[1]); 40_000]), gossip(honest, all.clone())];
        assert_eq!(delivered(voter.hear_list(&lead(&all).1)), all);
    }
}

#[test]
fn a_wrong_find_costs_one_ask() {
    let all = some(3);
    let variant = [all[0].clone(), forged(&all[1]), all[2].clone()];
    let (mut voter, (mut turn, _)) = (Voter::holding(&variant), lead(&all));
    let misleading = CompactBlock { head: turn.head().clone(), ..lead(&variant).1 };
    let whole = answer(&mut turn, voter.hear_list(&misleading));
    assert_eq!(delivered(voter.hear_list(&whole)), all);
}

#[test]
fn no_lie_makes_a_block_that_is_not_its_heads_or_more_than_two_asks() {
    let all = some(3);
    let (resigned, reordered) = ([&all[..2], &[forged(&all[2])]].concat(), [&all[1..], &all[..1]].concat());
    for listed in [resigned, reordered, vec![all[0].clone(), all[2].clone()], Vec::new(), some(4)] {
        let list = CompactBlock { head: lead(&all).1.head, ..lead(&listed).0.list(|_, _| true) };
        let mut voter = Voter::holding(&all);
        let steps = Vec::from_iter((0..10).filter_map(|_| voter.hear_list(&list)));
        assert!(matches!(steps[..], [Step::Ask(..), Step::Ask(..)]), "{steps:?}");
    }
}

/// One liar could otherwise pass for the f + 1 leaders whose naming blocks begin a new history.
#[test]
fn no_block_is_delivered_in_another_leaders_name() {
    for named in 0..4 {
        let mut voter = Voter::holding(&[]);
        let mut list = lead(&[]).1;
        list.head.leader = named;
        let is_sender = voter.chain.servers[usize::from(named)] == voter.leader;
        assert_eq!(matches!(voter.hear_list(&list), Some(Step::Deliver(..))), is_sender);
    }
}

#[test]
fn names_cannot_make_a_block_longer_than_a_block_may_be() {
    for (count, fits) in [(8, true), (9, false)] {
        let body = vec![large(9); count];
        assert_eq!(matches!(Voter::holding(&body).hear_list(&lead(&body).1), Some(Step::Deliver(..))), fits);
    }
}

#[test]
fn no_more_than_a_block_is_kept_of_a_list_that_never_becomes_whole() {
    let all = Vec::from_iter((0..10).map(large));
    let (turn, bare) = lead(&all);
    let carrying = |places: std::ops::Range<usize>| turn.list(|place, _| places.contains(&place));
    for (held, second, is_kept) in [(0..0, 0..8, true), (0..0, 5..9, false), (5..8, 0..0, true), (5..9, 0..0, false)] {
        let mut voter = Voter::holding(&[]);
        voter.hear_list(&bare);
        voter.hear_list(&carrying(0..5));
        all[held].iter().for_each(|one| _ = voter.mempool.add(member(0), one));
        voter.hear_list(&carrying(second));
        assert_eq!(voter.assembly.is_waiting(), is_kept);
    }
}

#[test]
fn a_turn_far_from_the_open_round_is_refused() {
    for (view, open_view, is_heard) in [(21, 5, true), (21, 4, false), (5, 21, true), (5, 22, false)] {
        let mut voter = Voter::holding(&[]);
        assert_eq!(voter.assembly.hear_list(&voter.leader, &whole_list(view, &some(2)), open_view).is_some(), is_heard);
    }
}

#[test]
fn a_turn_has_four_lists() {
    let all = some(2);
    let (turn, bare) = lead(&all);
    for (earlier, is_heard) in [(3, true), (4, false)] {
        let mut voter = Voter::holding(&[]);
        (0..earlier).for_each(|_| _ = voter.hear_list(&bare));
        assert_eq!(voter.hear_list(&turn.list(|_, _| true)).is_some(), is_heard);
    }
}

#[test]
fn searching_ends_once_it_has_cost_too_much_and_the_answer_still_counts() {
    for (names, is_found) in [(1000, true), (20_000, false)] {
        let all = vec![transaction(1); names];
        let (mut voter, (mut turn, list)) = (Voter::holding(&[]), lead(&all));
        let whole = answer(&mut turn, voter.hear_list(&list));
        assert!((0..3).all(|_| voter.assembly.retry().is_none()));
        voter.mempool.add(member(0), &all[0]);
        assert_eq!(voter.assembly.retry().is_some(), is_found);
        assert_eq!(voter.hear_list(&whole).is_some(), !is_found);
    }
}

#[test]
fn a_flooded_channel_starves_no_other() {
    let (peer, kinds) = (Voter::holding(&[]).leader, [Kind::CompactBlock, Kind::Ask]);
    let heard = by_turns(kinds.map(|kind| (kind, Waiting(vec![(peer.clone(), Vec::new()); 9].into()))));
    let mut heard = heard.map(|(kind, _)| kind);
    assert_eq!([(); 6].map(|()| heard.next().now_or_never().flatten().unwrap())[..], kinds.repeat(3));
}

#[test]
fn only_the_leader_of_a_round_is_heard_and_only_for_one_block() {
    let all = some(2);
    let mut voter = Voter::holding(&all);
    let other = voter.chain.leader(VIEW + 1).clone();
    assert!(voter.assembly.hear_list(&other, &whole_list(VIEW, &all), VIEW).is_none());
    assert_eq!(delivered(voter.hear_list(&lead(&all).1)), all);
    assert!(voter.hear_list(&lead(&all[..1]).1).is_none());
}

#[test]
fn a_list_that_never_becomes_whole_is_not_looked_at_for_ever() {
    let mut voter = Voter::holding(&[]);
    voter.hear_list(&lead(&some(2)).1);
    assert!((0..100).all(|_| voter.assembly.retry().is_none()) && !voter.assembly.is_waiting());
}

#[test]
fn a_leader_answers_each_peer_twice_and_only_about_its_turn() {
    let (chain, (mut turn, _)) = (Voter::holding(&[]).chain, lead(&some(2)));
    let mut is_answered = |peer, view| turn.answer(chain.leader(peer), &Ask { view, lacking: Vec::new() }).is_some();
    let asks = [(0, VIEW - 4), (0, VIEW), (0, VIEW), (0, VIEW), (2, VIEW)];
    assert_eq!(asks.map(|(peer, view)| is_answered(peer, view)), [false, true, true, false, true]);
}

#[test]
fn no_damage_to_a_message_makes_another_body() {
    let all = some(3);
    let message = lead(&all).0.list(|place, _| place == 1).encode();
    let mut voter = Voter::holding(&all);
    for place in 0..message.len() {
        let mut flipped = message.clone();
        flipped[place] ^= 0x81;
        for list in [&flipped[..], &message[..place]] {
            let stock = Stock { mempool: voter.mempool.clone(), unchecked: Unchecked::default() };
            voter.assembly = Assembly::new(voter.chain.clone(), stock);
            if let step @ Some(Step::Deliver(..)) = voter.assembly.hear_list(&voter.leader, list, VIEW) {
                assert_eq!(delivered(step), all);
            }
        }
    }
}
