//! Stops a running server from voting, once it learns that a copy of its folder has started in its place.
//!
//! It learns that from its machine, before each signature, or from a peer that shows it an [incarnation](super::incarnations).
//! The fence then stays shut until the next start, which finds the record in doubt. The server still follows the chain.
//! It does not take over again by itself, or two copies that both run would never stop displacing each other.
//!
//! Shutting the fence is like a crash of the voter. The fence never reopens in that run, so the engine cannot send a
//! vote that it has not journalled. Votes are recorded under the fence's lock, so none that was signed just before can
//! end the doubt. The server also stops stamping the time, and announces nothing.
//!
//! On one machine the two folders can never both vote. The copy writes its note before it asks any peer. The original
//! reads the note before it signs in view v, when it already holds a certificate for v - 1. If it saw no note, that
//! certificate is older than the copy's questions, so v is at most the copy's M + 2.

use parking_lot::Mutex;
use std::sync::Arc;
use troth_client::Restore;

use crate::{Clearance, Context, Engine, Machine, Status, Step, clock_check::ClockCheck};

pub struct Fence<E, M> {
    runtime: Context<E, M>,
    status: Arc<Status>,
    clock_check: ClockCheck,
    is_shut: IsShut,
}

/// The fences of all epochs of one run share this. It is locked while a vote is recorded, since that would end the doubt.
pub type IsShut = Arc<Mutex<bool>>;

impl<E: Engine, M: Machine> Fence<E, M> {
    pub fn new(runtime: Context<E, M>, status: Arc<Status>, clock_check: ClockCheck, is_shut: IsShut) -> Self {
        Self { runtime, status, clock_check, is_shut }
    }

    /// Call this before each signature. Once it has returned false, it always does.
    pub fn is_open(&self) -> bool {
        if self.runtime.has_later_start() {
            self.shut();
        }
        !*self.is_shut.lock()
    }

    /// Takes in a genuine incarnation that a peer has shown.
    pub fn hear_incarnation(&self, view: u64) {
        // It is saved as known only after the doubt, so that no crash loses the doubt.
        if self.runtime.known_incarnation() < Some(view) {
            self.shut();
            self.runtime.record_incarnation(view);
        }
    }

    /// Returns whether the vote may leave. One that was signed just before the fence shut is covered by the doubt.
    ///
    /// A suspect's first vote earns it `clearance`.
    pub fn record_vote(&self, vote: Step, silent_through: u64, clearance: Option<Clearance>) -> bool {
        let is_shut = self.is_shut.lock();
        let earned = clearance.filter(|_| self.status.is_suspect());
        let is_recorded =
            !*is_shut && self.runtime.record_vote(vote) && (earned.is_none() || self.runtime.set_clearance(earned));
        if is_recorded {
            self.status.note_suspect(false);
            self.status.note_restore(None);
            self.status.note_silent_through(silent_through);
            self.status.note_yet_to_vote(false);
        }
        is_recorded
    }

    pub fn while_open(&self, act: impl FnOnce()) {
        let is_shut = self.is_shut.lock();
        if !*is_shut {
            act();
        }
    }

    /// It no longer knows what its key has signed, so it neither stamps the time nor tells its peers that it votes.
    fn shut(&self) {
        let mut is_shut = self.is_shut.lock();
        if !std::mem::replace(&mut *is_shut, true) {
            tracing::error!("{}", Restore::ADVICE_IF_REPLACED);
            self.status.note_replaced();
            self.status.note_silent_through(u64::MAX);
            self.status.note_suspect(true);
            self.status.note_restore(Some(Restore::Suspected));
            self.clock_check.note_rejoined_at(u64::MAX);
            self.runtime.record_doubt();
        }
    }
}
