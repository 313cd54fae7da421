//! What holds for every block of one epoch, and which of them must be marked as being at its edge.

use troth_model::{Height, Rules};

use super::validity::Flaw;
use crate::{
    Epoch,
    block::{Block, Boundary},
};

/// A vote reads no state, so these are fixed as the epoch's engine starts.
pub struct Terms {
    pub rules: &'static Rules,
    /// `None` in epoch 0.
    pub later_epoch: Option<Epoch>,
    /// Whether the network runs rules 1, and a closing block would bring it to rules 2.
    pub can_close: bool,
}

impl From<&'static Rules> for Terms {
    /// For a first epoch that only a proposal can end.
    fn from(rules: &'static Rules) -> Self {
        Self { rules, later_epoch: None, can_close: false }
    }
}

impl Terms {
    /// See [`crate::block::Chain::base`].
    pub fn base(&self) -> Height {
        self.later_epoch.as_ref().and_then(Epoch::proof).map_or(Height(0), |proof| proof.header.height)
    }

    /// The mark that this server gives to a child of `parent`. If it can close the epoch, it proposes nothing else.
    pub fn boundary_after(&self, parent: &Block) -> Option<Boundary> {
        match self.opened_by_child_of(parent).and_then(Epoch::proof) {
            Some(proof) => Some(Boundary::Opening(proof.certificate.clone())),
            None => self.can_close.then_some(Boundary::Closing),
        }
    }

    /// An unmarked block stays valid under rules 1, since Troth 0.1.0 may have left one notarized.
    pub fn check_boundary(&self, block: &Block, parent: &Block) -> Result<(), Flaw> {
        let is_sound = match (&block.head().boundary, self.opened_by_child_of(parent)) {
            (Some(Boundary::Opening(certificate)), Some(epoch)) => epoch.is_opened_by(certificate),
            (Some(Boundary::Closing), None) => self.can_close && block.transactions().is_empty(),
            (None, None) => true,
            (Some(Boundary::Opening(_)), None) | (Some(Boundary::Closing) | None, Some(_)) => false,
        };
        if is_sound { Ok(()) } else { Err(Flaw::Boundary) }
    }

    fn opened_by_child_of(&self, parent: &Block) -> Option<&Epoch> {
        self.later_epoch.as_ref().filter(|_| parent.head().height == self.base())
    }
}
