//! Which leaders keep losing their rounds. They are passed over, and the operator is told who they are.
//!
//! The engine skips a leader that is silent. One that talks, but stalls or shows each side another block, costs a timeout
//! in each of its rounds, and nothing else would say who it is. See `journal/2027-01-05-pass-over-leaders-that-keep-losing.md`.

use commonware_actor::Feedback;
use commonware_consensus::{
    Reporter, Viewable,
    simplex::types::{Activity, Attributable},
};
use commonware_cryptography::blake3::Digest;
use parking_lot::Mutex;
use std::{collections::BTreeSet, sync::Arc};

use crate::{
    block::Chain,
    consensus::{EMPTY_VIEWS, Scheme},
    routes::Routes,
};

/// A leader is named once it has lost this many of its rounds in a row, and again each time that the count has doubled.
const LOST_ROUNDS_TO_NAME: u64 = 4;
const LOST_ROUNDS_TO_PASS_OVER: u64 = 2;
/// Such a leader still gets one turn in this many, so that an honest one can clear its record after an outage.
const TURNS_PER_TRIAL: u64 = 4;

#[derive(Clone)]
pub struct LeaderReputation {
    chain: Chain,
    faults: usize,
    routes: Routes,
    seen: Arc<Mutex<Seen>>,
}

struct Seen {
    /// By leader: the view of its newest round that has ended, and how many in a row it has lost.
    streaks: Vec<(u64, u64)>,
    equivocators: BTreeSet<usize>,
}

impl LeaderReputation {
    pub fn new(chain: Chain, faults: usize, routes: Routes) -> Self {
        let seen = Seen { streaks: vec![(0, 0); chain.servers.len()], equivocators: BTreeSet::new() };
        Self { chain, faults, routes, seen: Arc::new(seen.into()) }
    }

    pub fn passes_over(&self, view: u64) -> bool {
        let streaks = &self.seen.lock().streaks;
        let keeps_losing = |&(_, lost): &(u64, u64)| lost >= LOST_ROUNDS_TO_PASS_OVER;
        let leader = self.chain.leader_number(view);
        // The view alone decides, so all servers give a trial at once. Neighbours get theirs in different turns.
        let is_trial = (view / streaks.len() as u64 + leader as u64).is_multiple_of(TURNS_PER_TRIAL);
        // If more than f keep losing, the network is at fault, and every leader is needed as soon as it heals. An absent one
        // counts at once: beside f of those, no round can be given up before its own leader has timed out.
        let failing =
            streaks.iter().enumerate().filter(|&(number, one)| keeps_losing(one) || self.routes.is_absent(number));
        keeps_losing(&streaks[leader]) && !is_trial && failing.count() <= self.faults
    }

    /// Returns how many rounds in a row the leader of `view` has lost, if it is time to say so.
    fn note_round(&self, view: u64, is_lost: bool) -> Option<u64> {
        let mut seen = self.seen.lock();
        let (newest, lost) = &mut seen.streaks[self.chain.leader_number(view)];
        if view <= *newest {
            return None;
        }
        *newest = view;
        *lost = if is_lost { *lost + 1 } else { 0 };
        Some(*lost).filter(|lost| *lost >= LOST_ROUNDS_TO_NAME && lost.is_power_of_two())
    }

    fn note_conflict(&self, server: usize, view: u64) {
        if self.seen.lock().equivocators.insert(server) {
            tracing::warn!(server, view, "a server has signed two conflicting votes");
        }
    }
}

impl Reporter for LeaderReputation {
    type Activity = Activity<Scheme, Digest>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        let view = activity.view().get();
        match activity {
            Activity::Finalization(_) => drop(self.note_round(view, false)),
            Activity::Nullification(_) if view > EMPTY_VIEWS => {
                if let Some(rounds) = self.note_round(view, true) {
                    let leader = self.chain.leader_number(view);
                    tracing::warn!(leader, rounds, "a leader keeps losing its rounds: it is down, cut off or faulty");
                }
            }
            Activity::ConflictingNotarize(evidence) => self.note_conflict(evidence.signer().into(), view),
            Activity::ConflictingFinalize(evidence) => self.note_conflict(evidence.signer().into(), view),
            Activity::NullifyFinalize(evidence) => self.note_conflict(evidence.signer().into(), view),
            _ => {}
        }
        Feedback::Ok
    }
}

#[test]
fn a_leader_is_named_ever_more_rarely_until_it_makes_a_block() {
    let watch = LeaderReputation::new(Chain::new(&crate::fixtures::founding()).unwrap(), 1, Routes::new(0, 4, 1));
    let named = (1..100).filter_map(|view| Some((view, watch.note_round(view, view % 4 == 1 && view != 41)?)));
    assert_eq!(Vec::from_iter(named), [(13, 4), (29, 8), (57, 4), (73, 8)]);
}

#[test]
fn up_to_f_leaders_that_keep_losing_are_passed_over_but_for_their_trials() {
    let watch = LeaderReputation::new(Chain::new(&crate::fixtures::founding()).unwrap(), 1, Routes::new(0, 4, 1));
    let passed_over = || Vec::from_iter((16..32).filter(|&view| watch.passes_over(view)));
    let note = |rounds: &[(u64, bool)]| rounds.iter().for_each(|&(view, is_lost)| _ = watch.note_round(view, is_lost));
    note(&[(1, true), (2, true)]);
    assert_eq!(passed_over(), [0; 0]);
    note(&[(5, true)]);
    assert_eq!(passed_over(), [17, 21, 25]);
    note(&[(6, true)]);
    assert_eq!(passed_over(), [0; 0]);
    note(&[(9, false)]);
    assert_eq!(passed_over(), [18, 22, 30]);
}

#[test]
fn a_leader_that_the_quorum_needs_is_not_passed_over() {
    let routes = Routes::new(0, 4, 1);
    let watch = LeaderReputation::new(Chain::new(&crate::fixtures::founding()).unwrap(), 1, routes.clone());
    [1, 5].into_iter().for_each(|view| _ = watch.note_round(view, true));
    assert!(watch.passes_over(17));
    while !routes.is_absent(3) {
        routes.tick(|_| 0);
        [1, 2].into_iter().for_each(|peer| routes.note_heard_directly(peer));
    }
    assert!(!watch.passes_over(17));
}
