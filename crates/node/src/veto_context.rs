//! The parts of a service by which a witness's evidence is judged.

use std::sync::Arc;

use crate::{
    States, Status,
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
        let time = self.states.executed().map(|executed| executed.0.time).unwrap_or_default();
        Reached { view: self.status.executed_view(), time }
    }

    /// Takes what a witness shows. It may have to check a certificate.
    pub fn show_evidence(&self, evidence: Evidence) {
        self.veto.show(evidence, self.reached());
    }
}
