//! What holds for every block of one epoch, and which of them must be marked as being at its edge.

use troth_model::{Height, Rules, SignedTransaction};

use super::{RestartCall, validity::Flaw};
use crate::{
    Epoch,
    block::{Block, Boundary, Head},
};

/// A vote reads no state, so these are fixed as the epoch's engine starts.
pub struct Terms {
    pub rules: &'static Rules,
    /// `None` in epoch 0.
    pub later_epoch: Option<Epoch>,
    /// Whether the network runs rules 1, and a closing block would bring it to rules 2.
    pub can_close: bool,
    /// Whether a naming block may end the epoch.
    pub can_restart: bool,
    pub restart_call: RestartCall,
}

impl From<&'static Rules> for Terms {
    /// For a first epoch that only a proposal can end.
    fn from(rules: &'static Rules) -> Self {
        Self {
            rules,
            later_epoch: None,
            can_close: false,
            can_restart: rules.names_histories,
            restart_call: RestartCall::default(),
        }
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
            None if self.may_restart_after(parent) && self.is_restarting() => Some(Boundary::Naming),
            None => self.can_close.then_some(Boundary::Closing),
        }
    }

    /// Whether this server calls for a restart, and so takes part in no block with transactions.
    pub fn is_restarting(&self) -> bool {
        self.can_restart && self.restart_call.is_on()
    }

    /// Takes note of a proposal, and returns whether it agrees with this server on the need for a restart.
    pub fn hear(&self, block: &Block) -> bool {
        let Head { leader, view, height, boundary, .. } = block.head();
        let is_restart = *boundary == Some(Boundary::Naming);
        if !self.can_restart {
            self.restart_call.give_up();
            return true;
        }
        if *height == self.base().next() {
            return !self.is_restarting() || block.transactions().is_empty();
        }
        self.restart_call.note_proposal(*leader, *view, is_restart);
        self.is_restarting() == is_restart
    }

    /// An unmarked block stays valid under rules 1, since Troth 0.1.0 may have left one notarized.
    pub fn check_boundary(&self, block: &Block, parent: &Block) -> Result<(), Flaw> {
        let is_sound = match (&block.head().boundary, self.opened_by_child_of(parent)) {
            (Some(Boundary::Opening(certificate)), Some(epoch)) => epoch.is_opened_by(certificate),
            (Some(Boundary::Closing), None) => self.can_close && block.transactions().is_empty(),
            (Some(Boundary::Naming), None) => self.may_restart_after(parent) && block.transactions().is_empty(),
            (None, None) => true,
            (Some(Boundary::Opening(_)), None) | (Some(Boundary::Closing | Boundary::Naming) | None, Some(_)) => false,
        };
        if is_sound { Ok(()) } else { Err(Flaw::Boundary) }
    }

    /// An epoch's first block has its own work to do, so a naming block can only follow it.
    pub fn may_restart_after(&self, parent: &Block) -> bool {
        self.can_restart && parent.head().height > self.base()
    }

    /// Whether `transaction` was decoded for this epoch's history. One from before a restart has a signature that is void here,
    /// although the mempool has found it good.
    pub fn is_of_history(&self, transaction: &SignedTransaction) -> bool {
        transaction.history().later_name() == self.later_epoch.as_ref().and_then(|epoch| epoch.history().later_name())
    }

    pub fn check_history(&self, block: &Block) -> Result<(), Flaw> {
        if block.transactions().iter().all(|one| self.is_of_history(one)) { Ok(()) } else { Err(Flaw::Signature) }
    }

    fn opened_by_child_of(&self, parent: &Block) -> Option<&Epoch> {
        self.later_epoch.as_ref().filter(|_| parent.head().height == self.base())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{founding, transaction};
    use std::collections::BTreeMap;
    use troth_model::{EpochConfig, EpochProof, Header, HeaderDomain, SecretKey};

    fn certificate(header: &Header, signers: &[usize]) -> Vec<u8> {
        let mut keys = [1, 2, 3, 4].map(|seed| SecretKey::from_seed([seed; 32]));
        keys.sort_by_key(SecretKey::public);
        let message = HeaderDomain::new(&founding()).message(&header.id());
        header
            .id()
            .certificate(4, &BTreeMap::from_iter(signers.iter().map(|&signer| (signer, keys[signer].sign(&message)))))
    }

    /// Whether a block at `height`, in the terms' epoch, may have this mark.
    fn allows(terms: &Terms, height: u64, boundary: Option<Boundary>, body: &[SignedTransaction]) -> bool {
        let epoch = terms.later_epoch.clone().unwrap_or_else(|| Epoch::first(&founding()));
        let block = |height, boundary| {
            let head = Head {
                height: Height(height),
                boundary,
                body: SignedTransaction::body_hash(body),
                ..epoch.first_head()
            };
            Block::checked(&epoch.chain().unwrap(), head, body.into()).unwrap()
        };
        terms.check_boundary(&block(height, boundary), &block(height - 1, None)).is_ok()
    }

    #[test]
    fn only_the_first_block_of_a_later_epoch_opens_it_and_only_with_a_true_certificate() {
        let next = EpochConfig { rules: 2, number: 1, committee: founding().committee };
        let header = Header { height: Height(7), next_committee: next.hash(), ..founding().header() };
        let proof = EpochProof { certificate: certificate(&header, &[0, 1, 2]), header: header.clone(), next };
        let terms = Terms { later_epoch: Some(Epoch::first(&founding()).next(proof)), ..Rules::V2.into() };
        let opening = |header, signers| Some(Boundary::Opening(certificate(header, signers)));
        let other = Header { view: 1, ..header.clone() };

        assert!(allows(&terms, 8, opening(&header, &[1, 2, 3]), &[transaction(1)]));
        for wrong in [None, Some(Boundary::Closing), opening(&header, &[1, 2]), opening(&other, &[0, 1, 2])] {
            assert!(!allows(&terms, 8, wrong, &[]));
        }
        assert!(allows(&terms, 9, None, &[]) && !allows(&terms, 9, opening(&header, &[0, 1, 2]), &[]));
    }

    #[test]
    fn only_an_empty_block_under_rules_that_name_histories_restarts() {
        let restart = || Some(Boundary::Naming);
        assert!(allows(&Rules::V4.into(), 5, restart(), &[]));
        assert!(!allows(&Rules::V4.into(), 5, restart(), &[transaction(1)]));
        assert!(!allows(&Rules::V4.into(), 1, restart(), &[]));
        assert!(!allows(&Rules::V3.into(), 5, restart(), &[]));
    }

    #[test]
    fn only_an_empty_block_under_the_first_rules_closes_an_epoch() {
        let (old, closing) = (Terms { can_close: true, ..Rules::V1.into() }, || Some(Boundary::Closing));
        assert!(allows(&old, 5, closing(), &[]) && allows(&old, 5, None, &[transaction(1)]));
        assert!(!allows(&old, 5, closing(), &[transaction(1)]));
        assert!(!allows(&old, 1, Some(Boundary::Opening(Vec::new())), &[]));
        assert!(!allows(&Rules::V2.into(), 5, closing(), &[]));
    }
}
