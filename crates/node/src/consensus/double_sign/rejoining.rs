//! A validator's start, as a state machine without I/O. [`super::rejoin`] gives it ticks and answers, and carries out its effects.
//!
//! The validator asks its peers how the chain stands, and follows the finalizations that they show. It may start its engine once
//! both of these allow that:
//!
//! - The [`RejoinCheck`] weighs its disk against the answers, by the [restart rule](super::restart_rule). A [`Release`] lowers
//!   how many it needs.
//! - The [`Veto`] weighs those answers against what witnesses have shown.

use commonware_consensus::Viewable;
use commonware_utils::Participant;
use rand::{CryptoRng, RngExt};
use std::time::{Duration, SystemTime};
use troth_client::Restore;

use super::{
    incarnations::Incarnation,
    messages::Message,
    rejoin_check::{Decision, RejoinCheck},
    restart_rule::Standing,
    vote_tracker::{Finalization, LastVotes},
};
use crate::{
    Wait,
    release::Release,
    veto::{Objection, Reached, Situation, Verdict, Veto},
};

/// How long the block of one final certificate is awaited, before the log is given a newer one all the same.
const FOLLOW_PATIENCE: Duration = Duration::from_secs(5);
/// A wait for a final block is logged once it has lasted this long without progress.
const BLOCK_PATIENCE: Duration = Duration::from_secs(30);
/// While such a wait makes no progress, the newest finalization is sent to the peers' engines this often.
///
/// A server that restarts after its epoch's last block waits until the epoch ends, since it cannot execute the later blocks. Peers
/// that lag must still hear of the last, or too few may sign its header.
const REPEAT_FINALIZATION_EVERY: Duration = Duration::from_secs(2);
/// A veto that ends sooner has only run ahead of the peers' next answers. A liar can bring one with each block, so such a veto
/// must not begin the wait for a moving chain again.
const ANSWERED_WITHIN: Duration = Duration::from_secs(1);

pub struct Rejoining {
    check: RejoinCheck,
    /// Only answers that repeat this count.
    nonce: u64,
    /// When it began to listen for witnesses.
    began: SystemTime,
    vetoed_since: Option<SystemTime>,
    /// The view of the last finalization that the log was given, and when it gets a newer one even without that block.
    followed_view: u64,
    follow_anyway_at: SystemTime,
    /// The view that had been executed when a wait for a block last made progress, and when that was.
    last_executed: u64,
    stuck_since: SystemTime,
    repeated_at: SystemTime,
}

/// How the rest of the validator stands at one moment.
#[derive(Clone, Copy)]
pub struct Progress {
    pub now: SystemTime,
    /// The log has the blocks up to this view.
    pub logged_view: u64,
    pub executed: Reached,
    pub is_fence_open: bool,
}

/// A peer's [`Message::Answer`].
pub struct Answer {
    pub peer: Participant,
    pub nonce: u64,
    pub last_votes: LastVotes,
    pub standing: Standing,
    pub incarnation: Option<Incarnation>,
}

/// What the validator must do, in order. If a record cannot be written, it must do nothing further.
pub enum Effect {
    RecordIncarnation(u64),
    /// Another copy of its folder has run, and the disk now counts as restored in this way.
    RecordDoubt(Option<Restore>),
    Broadcast(Message),
    /// A peer's answer shows this certified view, and so serves as a grant of the lease.
    Grant(Participant, u64),
    /// The log is to fetch the blocks up to this one.
    Follow(Finalization),
    RepeatFinalization,
    /// The objection that holds now, if any, is to be saved. It is reported only while enough peers answer.
    KeepVeto {
        objection: Option<Box<Objection>>,
        hears_enough_peers: bool,
    },
    ReportWait(Option<Wait>, Option<Release>),
    ReportRelease,
    ReportMissingBlock(u64),
    /// A second history begins, and gives up all blocks that the validator lacks.
    GiveUpLaterBlocks,
    /// The engine may start. The machine must get no further input.
    Decide(Box<Decision>),
}

impl Rejoining {
    pub fn new(check: RejoinCheck, nonce: u64, began: SystemTime, now: SystemTime) -> Self {
        Self {
            check,
            nonce,
            began,
            vetoed_since: None,
            followed_view: 0,
            follow_anyway_at: now,
            last_executed: 0,
            stuck_since: now,
            repeated_at: now,
        }
    }

    /// The newest block known to be final.
    pub fn finalized(&self) -> Option<&Finalization> {
        self.check.finalized()
    }

    /// Decides, or asks the peers again.
    pub fn tick(
        &mut self,
        progress: Progress,
        veto: &Veto,
        release: Option<Release>,
        random: &mut impl CryptoRng,
    ) -> Vec<Effect> {
        let Progress { now, logged_view, executed, is_fence_open } = progress;
        let mut effects = Vec::new();
        self.check.forget_silent_peers(now);
        self.check.note_release(release);
        if is_fence_open && let Some(incarnation) = self.check.incarnation() {
            effects.push(Effect::RecordIncarnation(incarnation.0));
            effects.extend(self.check.is_announcing().then_some(Effect::Broadcast(Message::Incarnation(incarnation))));
        }
        if self.check.begins_again() || self.check.asks_after_release() {
            self.nonce = random.random();
        }
        let verdict = self.weigh_veto(progress, veto);
        let is_allowed = verdict == Verdict::MayVote;
        let objection = if let Verdict::Vetoed(objection) = verdict { Some(objection) } else { None };
        effects.push(Effect::KeepVeto { objection, hears_enough_peers: self.check.hears_enough_peers(now) });
        if is_allowed && self.check.is_over(now, logged_view, executed.view) {
            effects.extend(self.check.is_released().then_some(Effect::ReportRelease));
            effects.extend(self.check.is_second_history().then_some(Effect::GiveUpLaterBlocks));
            effects.extend([Effect::Decide(self.check.decide().into()), Effect::ReportWait(None, None)]);
        } else {
            effects.extend([
                Effect::Broadcast(Message::Question(self.nonce)),
                Effect::ReportWait(self.check.wait(), release),
            ]);
            self.watch_for_block(progress, &mut effects);
        }
        effects
    }

    pub fn hear(&mut self, answer: Answer, progress: Progress, random: &mut impl CryptoRng) -> Vec<Effect> {
        let Answer { peer, nonce, last_votes, standing, incarnation } = answer;
        let mut effects = Vec::new();
        if nonce != self.nonce {
            return effects;
        }
        if self.check.hear_incarnation(peer, incarnation) {
            effects.push(Effect::RecordDoubt(self.check.restore()));
        }
        effects.push(Effect::Grant(peer, last_votes.0.as_ref().map_or(0, |highest| highest.view().get())));
        self.check.hear(peer, last_votes, standing, progress.now, random);
        // The log syncs each certificate before it reads any block that it has fetched. On a slow disk, a stream of them would
        // keep it from ever storing one.
        let has_room = progress.logged_view >= self.followed_view || progress.now >= self.follow_anyway_at;
        if let Some(newest) =
            self.check.finalized().filter(|newest| has_room && newest.view().get() > self.followed_view)
        {
            (self.followed_view, self.follow_anyway_at) = (newest.view().get(), progress.now + FOLLOW_PATIENCE);
            effects.push(Effect::Follow(newest.clone()));
        }
        effects
    }

    fn weigh_veto(&mut self, Progress { now, executed, .. }: Progress, veto: &Veto) -> Verdict {
        let verdict = veto.verdict(Situation {
            reached: Reached { view: executed.view.max(self.check.final_view()), ..executed },
            is_suspect: self.check.is_suspect(),
            has_word: self.check.is_second_history(),
            trusted_peers: self.check.trusted_peers(),
            listened: now.duration_since(self.began).unwrap_or_default(),
        });
        if let Verdict::Vetoed(_) = verdict {
            self.vetoed_since.get_or_insert(now);
        } else if self.vetoed_since.take().is_some_and(|since| now >= since + ANSWERED_WITHIN) {
            self.check.note_returned_data();
        }
        verdict
    }

    fn watch_for_block(&mut self, Progress { now, executed, .. }: Progress, effects: &mut Vec<Effect>) {
        match self.check.awaited_block(now, executed.view).filter(|_| executed.view == self.last_executed) {
            None => (self.last_executed, self.stuck_since) = (executed.view, now),
            Some(view) if now >= self.stuck_since + BLOCK_PATIENCE => {
                effects.push(Effect::ReportMissingBlock(view));
                self.stuck_since = now;
            }
            Some(_) if now >= self.stuck_since.max(self.repeated_at) + REPEAT_FINALIZATION_EVERY => {
                effects.push(Effect::RepeatFinalization);
                self.repeated_at = now;
            }
            Some(_) => {}
        }
    }
}
