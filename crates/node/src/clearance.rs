//! What tells a validator that its disk has not gone back to a snapshot.

use crate::Epochs;

/// A validator that has this knows that its vote record is the newest. One that lacks it is *suspect*.
///
/// A machine keeps it in its memory, beside a copy of the record. So it outlasts a crash, but no reboot and no rollback.
/// The default is for a key that has never voted, and for an operator's word. It holds in every epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Clearance {
    /// The epoch in which the validator was last suspect.
    pub epoch: u64,
    /// The last view of that epoch from which it abstained as a suspect, as the epoch's engine counts them.
    pub abstained_through: u64,
}

impl Clearance {
    /// Whether it holds in the newest of `epochs`.
    ///
    /// If its own epoch ended with a block of a view from which the validator abstained, the next may have begun before the
    /// validator started. It may then have voted there, and its peers' answers did not cover that.
    pub fn holds_in(self, epochs: &Epochs) -> bool {
        epochs.proof_ending(self.epoch).is_none_or(|proof| proof.header.view > self.abstained_through)
    }
}
