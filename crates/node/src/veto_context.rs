//! The parts of a service by which witnesses' evidence and testimonies are judged.

use std::{sync::Arc, time::Duration};
use troth_model::WitnessList;

use crate::{
    States, Status,
    release::{Release, Testimony},
    veto::{Evidence, Reached, SharedVeto},
};

#[derive(Clone)]
pub struct VetoContext {
    pub states: Arc<States>,
    pub status: Arc<Status>,
    pub veto: SharedVeto,
}

impl VetoContext {
    /// How far a validator's execution has come.
    pub fn reached(&self) -> Reached {
        let newest = self.states.executed().map(|executed| (executed.0.view, executed.0.time, executed.0.is_restart()));
        let ((header_view, time, is_restart), view) = (newest.unwrap_or_default(), self.status.executed_view());
        // The header may be the last of the epoch before, and another block may have been executed since it was read.
        Reached { view, executed_view: view.min(header_view), time, is_restart }
    }

    /// Takes what a witness shows. It may have to check a certificate.
    pub fn show_evidence(&self, evidence: Evidence) {
        self.veto.show(evidence, self.reached());
    }

    /// Takes a testimony from anyone. It may have to read the state and check a signature, and ignores what is false or of no use.
    pub fn hear_testimony(&self, testimony: &Testimony) {
        let network = self.veto.with_testimonies(|heard| heard.is_news(testimony).then(|| heard.network())).flatten();
        if network.is_some_and(|network| self.list().keys.contains(&testimony.witness) && testimony.is_genuine(network))
        {
            self.veto.with_testimonies(|heard| heard.hear(testimony));
        }
    }

    /// How far the listed witnesses are from releasing one of so many `validators`, which started `waited` ago. A veto from anyone
    /// outweighs them all.
    pub(crate) fn release(&self, validators: usize, waited: Duration) -> Option<Release> {
        let (list, reached) = (self.list(), self.reached());
        self.veto.with(|veto| {
            let heard = veto.testimonies.as_ref().filter(|_| veto.objection(reached).is_none())?;
            heard.weigh(&list, validators, reached.time, waited)
        })
    }

    /// A state that cannot be read lists nobody. Execution deals with the damage.
    fn list(&self) -> WitnessList {
        self.states.executed().and_then(|executed| executed.1.witnesses().ok()).unwrap_or_default()
    }
}
