use futures::FutureExt;
use std::{collections::VecDeque, io, num::NonZeroUsize, sync::Arc};
use tokio::sync::Semaphore;
use troth_database::Allowance;
use troth_model::{Committee, Founding, Hash, Header, SecretKey, SignedTransaction, Statement, Timestamp, Transaction};

use super::{messages::*, *};
use crate::{
    consensus::{Block, Chain},
    execution::Preview,
    gossip::Unchecked,
    pending::tests::{forged, member, transaction},
};

const VIEW: u64 = 5;
const SALT: Salt = [3; 16];

pub fn preview(view: u64, candidates: &[SignedTransaction]) -> Preview {
    let (parent, time) = (Hash::default(), Timestamp(2));
    Preview { view, parent, time, allowance: Allowance::WHOLE, candidates: candidates.into() }
}

/// The bytes of a list that carries all its candidates.
pub fn whole_list(preview: Preview) -> Vec<u8> {
    Turn::new(preview, SALT).list(|_, _| true).map_or(Vec::new(), |list| list.encode())
}

/// Eight fit in a block.
pub fn large(expiry: u64) -> SignedTransaction {
    let key = SecretKey::from_seed([8; 32]);
    let statements = vec![Statement::Authorise { key: key.public(), name: "x".repeat(500_000), proof: key.sign(b"") }];
    Transaction { statements, ..transaction(expiry).transaction() }.sign(Hash::default(), &key)
}

/// A channel on which these messages wait, and which then closes.
#[derive(Debug)]
pub struct Waiting(pub VecDeque<(PeerKey, Vec<u8>)>);

impl Receiver for Waiting {
    type Error = io::Error;
    type PublicKey = PeerKey;

    async fn recv(&mut self) -> io::Result<Message<PeerKey>> {
        self.0.pop_front().map(|(peer, bytes)| (peer, bytes.into())).ok_or(io::ErrorKind::BrokenPipe.into())
    }

    fn capacity(&self) -> NonZeroUsize {
        NonZeroUsize::MAX
    }
}

/// One of four servers, in a round that is open.
struct Voter {
    assembly: Assembly,
    pending: Pending,
    unchecked: Unchecked,
    leader: PeerKey,
    chain: Chain,
    first: Header,
}

impl Voter {
    fn holding(held: &[SignedTransaction]) -> Self {
        let mut keys = Vec::from_iter((1..=4).map(|seed| SecretKey::from_seed([seed; 32]).public()));
        keys.sort();
        let (committee, none) = (Committee(keys), Hash::default());
        let founding = Founding { time: Timestamp(0), committee, catalogue: none, tries: none };
        let chain = Chain { network: none, ..Chain::new(&founding).unwrap() };
        let (pending, unchecked) = (Pending::new(1 << 24, usize::MAX), Unchecked::default());
        held.iter().for_each(|one| _ = pending.add(member(0), one));
        let assembly = Assembly::new(chain.clone(), Stock { pending: pending.clone(), unchecked: unchecked.clone() });
        Self { assembly, pending, unchecked, leader: chain.leader(VIEW).clone(), chain, first: founding.header() }
    }

    fn outline(&self, turn: &Turn, body: &[SignedTransaction]) -> Outline {
        let header = Header { view: VIEW, body: SignedTransaction::body_hash(body), ..self.first.clone() };
        turn.outline(Block::new(header, body.into(), self.leader.clone()).inner()).unwrap()
    }

    fn hear_list(&mut self, list: &List) -> Option<Step> {
        self.assembly.hear_list(&self.leader, &list.encode(), VIEW)
    }

    fn hear_outline(&mut self, outline: &Outline) -> Option<Step> {
        self.assembly.hear_outline(&self.leader, &outline.encode(), VIEW)
    }
}

fn some(count: u64) -> Vec<SignedTransaction> {
    (0..count).map(transaction).collect()
}

/// A leader's turn, and its list with nothing carried.
fn lead(candidates: &[SignedTransaction]) -> (Turn, List) {
    let turn = Turn::new(preview(VIEW, candidates), SALT);
    let list = turn.list(|_, _| false).unwrap();
    (turn, list)
}

/// The leader's answer to what must be an ask.
fn answer(turn: &mut Turn, step: Option<Step>) -> List {
    let Some(Step::Ask(peer, ask)) = step else { panic!("{step:?}") };
    turn.answer(&peer, &Ask::decode(&ask.encode()).unwrap()).unwrap()
}

fn foreseen(step: Option<Step>) -> Vec<SignedTransaction> {
    let Some(Step::Foresee(preview)) = step else { panic!("{step:?}") };
    preview.candidates
}

fn delivered(step: Option<Step>) -> Vec<SignedTransaction> {
    let Some(Step::Deliver(_, block)) = step else { panic!("{step:?}") };
    block.inner().transactions().into()
}

#[test]
fn a_voter_that_heard_the_gossip_is_sent_no_transaction_and_decodes_none() {
    let all = some(20);
    let (mut voter, (turn, list)) = (Voter::holding(&all), lead(&all));
    assert_eq!(foreseen(voter.hear_list(&list)), all);
    let body = [&all[..3], &all[4..17]].concat();
    let made = delivered(voter.hear_outline(&voter.outline(&turn, &body)));
    assert_eq!(made, body);
    assert!(made.iter().zip(&body).all(|(made, held)| std::ptr::eq(made.bytes(), held.bytes())));
}

#[test]
fn a_voter_is_sent_just_what_it_lacks_or_holds_with_another_signature() {
    let all = some(11);
    let mut voter = Voter::holding(&[&all[2..], &[forged(&all[1])]].concat());
    let (mut turn, list) = lead(&all);
    let again = answer(&mut turn, voter.hear_list(&list));
    assert_eq!(again.preview.candidates, all[..2]);
    // The block may overtake the answer, and what was found may be gone by then.
    assert!(voter.hear_outline(&voter.outline(&turn, &all)).is_none());
    voter.pending.remove(&all);
    assert_eq!(delivered(voter.hear_list(&again)), all);
}

#[test]
fn a_voter_asks_again_for_a_list_that_replaces_an_early_one() {
    let all = some(4);
    let (mut voter, (mut early, list)) = (Voter::holding(&all[..1]), lead(&all[..2]));
    let again = answer(&mut early, voter.hear_list(&list));
    assert_eq!(foreseen(voter.hear_list(&again)), all[..2]);
    let (mut turn, list) = lead(&all);
    let again = answer(&mut turn, voter.hear_list(&list));
    assert!(voter.hear_list(&again).is_none(), "a turn is foreseen once");
    assert_eq!(delivered(voter.hear_outline(&voter.outline(&turn, &all))), all);
}

#[test]
fn gossip_counts_before_it_is_checked_and_if_it_comes_before_the_answer() {
    let all = some(3);
    let (mut voter, (mut turn, list)) = (Voter::holding(&all[..1]), lead(&all));
    let room = [(); 2].map(|()| Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap());
    let _batch = voter.unchecked.add(voter.leader.clone(), vec![forged(&all[1]), all[1].clone()], room);
    assert_eq!(answer(&mut turn, voter.hear_list(&list)).preview.candidates, all[2..]);
    assert!(voter.assembly.is_waiting() && voter.assembly.retry(VIEW).is_none());
    voter.pending.add(member(0), &all[2]);
    assert_eq!(foreseen(voter.assembly.retry(VIEW)), all);
    assert!(!voter.assembly.is_waiting());
}

#[test]
fn a_lost_list_or_a_wrong_find_costs_one_ask() {
    let all = some(3);
    let variant = [all[0].clone(), forged(&all[1]), all[2].clone()];
    for misleading in [None, Some(lead(&variant).1)] {
        let (mut voter, (mut turn, _)) = (Voter::holding(&variant), lead(&all));
        misleading.iter().for_each(|list| assert_eq!(foreseen(voter.hear_list(list)), variant));
        let outline = voter.outline(&turn, &all);
        let whole = answer(&mut turn, voter.hear_outline(&outline));
        assert_eq!(delivered(voter.hear_list(&whole)), all);
    }
}

#[test]
fn no_lie_makes_a_block_that_is_not_its_headers_or_more_than_two_asks() {
    let all = some(3);
    let (turn, _) = lead(&all);
    let (true_outline, whole) = (Voter::holding(&[]).outline(&turn, &all), |body| lead(body).0.list(|_, _| true));
    let (resigned, reordered) = ([&all[..2], &[forged(&all[2])]].concat(), [&all[1..], &all[..1]].concat());
    for (listed, included) in [
        (&resigned, vec![true; 3]),
        (&reordered, vec![true; 3]),
        (&all, vec![true, false, true]),
        (&all, Vec::new()),
        (&some(4), vec![true; 64]),
    ] {
        let (mut voter, list) = (Voter::holding(&all), whole(listed).unwrap());
        let outline = Outline { included, ..true_outline.clone() };
        let steps =
            Vec::from_iter((0..5).flat_map(|_| [voter.hear_outline(&outline), voter.hear_list(&list)]).flatten());
        assert!(matches!(steps[..], [Step::Ask(..), Step::Ask(..)]), "{steps:?}");
    }
}

#[test]
fn names_cannot_make_a_preview_or_a_block_longer_than_a_block_may_be() {
    for (count, fits) in [(8, true), (9, false)] {
        let body = vec![large(9); count];
        let (mut voter, (turn, list)) = (Voter::holding(&body), lead(&body));
        assert_eq!(matches!(voter.hear_list(&list), Some(Step::Foresee(_))), fits);
        assert_eq!(matches!(voter.hear_outline(&voter.outline(&turn, &body)), Some(Step::Deliver(..))), fits);
    }
}

#[test]
fn no_more_than_a_block_is_kept_of_a_list_that_never_becomes_whole() {
    let all = Vec::from_iter((0..10).map(large));
    let (turn, bare) = lead(&all);
    let carrying = |places: std::ops::Range<usize>| turn.list(|place, _| places.contains(&place)).unwrap();
    for (held, second, is_kept) in [(0..0, 0..8, true), (0..0, 5..9, false), (5..8, 0..0, true), (5..9, 0..0, false)] {
        let mut voter = Voter::holding(&[]);
        voter.hear_list(&bare);
        voter.hear_list(&carrying(0..5));
        all[held].iter().for_each(|one| _ = voter.pending.add(member(0), one));
        voter.hear_list(&carrying(second));
        assert_eq!(voter.assembly.is_waiting(), is_kept);
    }
}

#[test]
fn a_turn_far_from_the_open_round_is_refused() {
    let all = some(2);
    for (view, open_view, is_heard) in [(21, 5, true), (21, 4, false), (5, 21, true), (5, 22, false)] {
        let (mut voter, turn) = (Voter::holding(&[]), Turn::new(preview(view, &all), SALT));
        let list = turn.list(|_, _| false).unwrap().encode();
        assert_eq!(voter.assembly.hear_list(&voter.leader, &list, open_view).is_some(), is_heard);
        let header = Header { view, body: SignedTransaction::body_hash(&[]), ..voter.first.clone() };
        let outline = Outline { header, included: Vec::new() }.encode();
        assert_eq!(voter.assembly.hear_outline(&voter.leader, &outline, open_view).is_some(), is_heard);
    }
}

#[test]
fn a_turn_has_four_lists_and_two_outlines() {
    let all = some(2);
    let (turn, bare) = lead(&all);
    for (earlier, is_heard) in [(3, true), (4, false)] {
        let mut voter = Voter::holding(&[]);
        (0..earlier).for_each(|_| _ = voter.hear_list(&bare));
        assert_eq!(voter.hear_list(&turn.list(|_, _| true).unwrap()).is_some(), is_heard);
    }
    for (earlier, is_heard) in [(1, true), (2, false)] {
        let mut voter = Voter::holding(&all[..1]);
        voter.hear_list(&bare);
        (0..earlier).for_each(|_| _ = voter.hear_outline(&voter.outline(&turn, &all)));
        assert_eq!(voter.hear_outline(&voter.outline(&turn, &all[..1])).is_some(), is_heard);
    }
}

#[test]
fn searching_ends_once_it_has_cost_too_much_and_the_answer_still_counts() {
    for (names, is_found) in [(1000, true), (20_000, false)] {
        let all = vec![transaction(1); names];
        let (mut voter, (mut turn, list)) = (Voter::holding(&[]), lead(&all));
        let whole = answer(&mut turn, voter.hear_list(&list));
        assert!((0..3).all(|_| voter.assembly.retry(VIEW).is_none()));
        voter.pending.add(member(0), &all[0]);
        assert_eq!(voter.assembly.retry(VIEW).is_some(), is_found);
        assert_eq!(voter.hear_list(&whole).is_some(), !is_found);
    }
}

#[test]
fn a_flooded_channel_starves_no_other() {
    let (peer, kinds) = (Voter::holding(&[]).leader, [Kind::List, Kind::Outline, Kind::Ask]);
    let heard = by_turns(kinds.map(|kind| (kind, Waiting(vec![(peer.clone(), Vec::new()); 9].into()))));
    let mut heard = heard.map(|(kind, _)| kind);
    assert_eq!([(); 6].map(|()| heard.next().now_or_never().flatten().unwrap())[..], kinds.repeat(2));
}

#[test]
fn only_the_leader_of_the_open_round_is_heeded_and_only_once() {
    let all = some(2);
    let (turn, list) = lead(&all);
    let (mut voter, bytes) = (Voter::holding(&all), list.encode());
    let (other, outline) = (voter.chain.leader(VIEW + 1).clone(), voter.outline(&turn, &all));
    assert!(voter.assembly.hear_list(&other, &bytes, VIEW).is_none());
    assert!(voter.assembly.hear_outline(&other, &outline.encode(), VIEW).is_none());
    // An early one waits for its round.
    assert!(voter.assembly.hear_list(&voter.leader, &bytes, VIEW - 1).is_none());
    assert_eq!(foreseen(voter.assembly.retry(VIEW)), all);
    assert!(voter.hear_list(&lead(&all[..1]).1).is_none());

    // A late one is not executed, though its block is still wanted.
    let mut voter = Voter::holding(&all);
    assert!(voter.assembly.hear_list(&voter.leader, &bytes, VIEW + 1).is_none());
    assert!((0..100).all(|_| voter.assembly.retry(VIEW + 1).is_none()) && !voter.assembly.is_waiting());
    assert_eq!(delivered(voter.assembly.hear_outline(&voter.leader, &outline.encode(), VIEW + 1)), all);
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
    let (turn, _) = lead(&all);
    let messages =
        [turn.list(|place, _| place == 1).unwrap().encode(), Voter::holding(&[]).outline(&turn, &all).encode()];
    let mut voter = Voter::holding(&all);
    for (which, place) in (0..2).flat_map(|which| (0..messages[which].len()).map(move |place| (which, place))) {
        let (mut flipped, mut cut) = (messages.clone(), messages.clone());
        flipped[which][place] ^= 0x81;
        cut[which].truncate(place);
        for [list, outline] in [flipped, cut] {
            let stock = Stock { pending: voter.pending.clone(), unchecked: Unchecked::default() };
            voter.assembly = Assembly::new(voter.chain.clone(), stock);
            voter.assembly.hear_list(&voter.leader, &list, VIEW);
            if let step @ Some(Step::Deliver(..)) = voter.assembly.hear_outline(&voter.leader, &outline, VIEW) {
                assert_eq!(delivered(step), all);
            }
        }
    }
}
