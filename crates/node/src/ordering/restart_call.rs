//! How validators come to begin a new history.
//!
//! A validator whose operator has allowed a restart from old data *calls* for one. It then proposes only naming blocks, and gives
//! its first vote to no other kind. So while over f validators call, no block can extend the old history under its old name.
//!
//! - A validator that has no such word, as one with an intact disk, joins the call once over f leaders have proposed a naming block.
//!   One of those is honest, so liars alone can start no new history.
//! - A validator gives up its own call if f or fewer share it, after n - 2f other leaders have each proposed two ordinary blocks.
//!   Every leader has had a turn by then. So few validators with old data undo no block, and the chain may need their votes.
//!
//! Every quorum has over f callers or n - 2f others, so one of the two happens. All of this decides only the first vote, and never
//! whether a block is valid.

use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use troth_model::{Committee, Hash, Timestamp};

/// It lasts from one epoch to the next, since the newest data among the validators may be of a later one. Its clones share it.
#[derive(Clone, Default)]
pub struct RestartCall(Arc<Mutex<Call>>);

/// When an operator allowed a restart.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Word {
    /// By the clock that dates blocks.
    pub since: Timestamp,
    /// The names of the histories that the folder knew of then.
    pub known: Vec<Hash>,
}

#[derive(Default)]
struct Call {
    /// Present while this validator calls on its operator's word. It is run when that ends.
    own: Option<Box<dyn FnOnce() + Send>>,
    word: Word,
    validators: usize,
    faults: usize,
    /// The leaders whose last proposal was a naming block, since the last ordinary block became final.
    callers: BTreeSet<u16>,
    /// For each other leader, the view of its first ordinary proposal, and whether it has made another.
    others: BTreeMap<u16, (u64, bool)>,
    /// Whether a naming block was proposed in this epoch while this validator ran.
    has_met_restart: bool,
}

impl RestartCall {
    /// Calls for a restart on an operator's `word`, and runs `on_end` once one has happened or has proved needless.
    pub fn new(word: Word, on_end: impl FnOnce() + Send + 'static) -> Self {
        Self(Arc::new(Mutex::new(Call { own: Some(Box::new(on_end)), word, ..Call::default() })))
    }

    /// Ends the call if the restart that began the history `name` at this `time` came after the word. Otherwise a validator that
    /// starts late, or has crashed, would call for one more, and f liars could join it.
    ///
    /// A restart that the folder knew of came before the word, whatever its date. But so may one that only a peer's newer backup
    /// holds, so the date must fit too. A date in the future says nothing of the order.
    pub fn note_restart(&self, name: Hash, time: Timestamp, now: Timestamp) {
        let mut call = self.0.lock();
        if !call.word.known.contains(&name) && (call.word.since..=now).contains(&time) {
            call.end();
        }
    }

    /// A restart that this validator has only replayed may be an earlier one. See [`Self::note_restart`].
    pub fn begin_epoch(&self, committee: &Committee, is_after_restart: bool) {
        let mut call = self.0.lock();
        if is_after_restart && call.has_met_restart {
            call.end();
        }
        let (validators, faults) = (committee.0.len(), committee.faults());
        *call = Call { own: call.own.take(), word: call.word.clone(), validators, faults, ..Call::default() };
    }

    /// Whether this validator proposes and welcomes naming blocks, and no others.
    pub fn is_on(&self) -> bool {
        let call = self.0.lock();
        call.own.is_some() || call.callers.len() > call.faults
    }

    /// Notes a proposal of any leader, including this validator.
    pub fn note_proposal(&self, leader: u16, view: u64, is_restart: bool) {
        let mut call = self.0.lock();
        if is_restart {
            call.has_met_restart = true;
            call.callers.insert(leader);
            call.others.remove(&leader);
            return;
        }
        call.callers.remove(&leader);
        let (first_view, has_repeated) = call.others.entry(leader).or_insert((view, false));
        *has_repeated |= view > *first_view;
        let others = call.others.values().filter(|(_, has_repeated)| *has_repeated).count();
        if call.callers.len() <= call.faults && others + 2 * call.faults >= call.validators {
            call.end();
        }
    }

    /// Forgets who has called, so that the calls of different days never add up.
    pub fn note_ordinary_final_block(&self) {
        self.0.lock().callers.clear();
    }

    /// Ends this validator's call, as in an epoch that has no naming blocks.
    pub fn give_up(&self) {
        self.0.lock().end();
    }
}

impl Call {
    fn end(&mut self) {
        if let Some(on_end) = self.own.take() {
            on_end();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use troth_model::PublicKey;

    fn among(validators: usize, call: RestartCall) -> RestartCall {
        call.begin_epoch(&Committee(vec![PublicKey([0; 32]); validators]), false);
        call
    }

    #[test]
    fn f_liars_start_no_call_however_often_they_propose_and_whatever_was_called_before() {
        let call = among(12, RestartCall::default());
        call.note_proposal(7, 7, true);
        call.note_ordinary_final_block();
        (0..30).for_each(|view| call.note_proposal(view % 3, view.into(), true));
        assert!(!call.is_on());
        call.note_proposal(3, 39, true);
        assert!(call.is_on());
    }

    /// In each order of the leaders, with any f of them absent, the validators come to agree within three rounds.
    #[test]
    fn a_quorum_restarts_exactly_if_over_f_of_it_have_the_word() {
        for validators in 1..=8usize {
            let faults = (validators - 1) / 3;
            for roles in 0..3usize.pow(validators as u32) {
                let role = |number: usize| roles / 3usize.pow(number as u32) % 3;
                let start = |number| match role(number) {
                    0 => None,
                    1 => Some(among(validators, RestartCall::default())),
                    _ => Some(among(validators, RestartCall::new(Word::default(), || ()))),
                };
                let calls = Vec::from_iter((0..validators).map(start));
                let running = || calls.iter().flatten();
                if running().count() < validators - faults {
                    continue;
                }
                let notarized = (0..3 * validators).find_map(|view| {
                    let is_restart = calls[view % validators].as_ref()?.is_on();
                    running().for_each(|call| call.note_proposal((view % validators) as u16, view as u64, is_restart));
                    let votes = running().filter(|call| call.is_on() == is_restart).count();
                    (votes >= validators - faults).then_some(is_restart)
                });
                let words = (0..validators).filter(|&number| role(number) == 2).count();
                assert_eq!(notarized, Some(words > faults), "{validators} validators in the roles {roles}");
            }
        }
    }

    #[test]
    fn a_restart_that_it_has_taken_part_in_answers_a_call() {
        let committee = Committee(vec![PublicKey([0; 32]); 4]);
        let call = among(4, RestartCall::new(Word::default(), || ()));
        call.begin_epoch(&committee, true);
        assert!(call.is_on());
        call.note_proposal(1, 1, true);
        call.begin_epoch(&committee, false);
        assert!(call.is_on());
        call.note_proposal(1, 1, true);
        call.begin_epoch(&committee, true);
        assert!(!call.is_on());
    }

    #[test]
    fn so_does_an_unknown_one_that_is_dated_between_the_word_and_the_present() {
        let [known, new] = [Hash([1; 32]), Hash([2; 32])];
        for (name, time, is_answered) in [(new, 9, false), (new, 15, true), (new, 21, false), (known, 15, false)] {
            let call = among(4, RestartCall::new(Word { since: Timestamp(10), known: vec![known] }, || ()));
            call.note_restart(name, Timestamp(time), Timestamp(20));
            assert_eq!(call.is_on(), !is_answered);
        }
    }
}
