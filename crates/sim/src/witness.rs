//! Witnesses, which reach the nodes directly. The calls of a real one are tested with real processes.

use rand::{RngExt, seq::IndexedRandom};
use troth_model::{Header, Height};
use troth_node::veto::Evidence;

use crate::Simulation;

/// It keeps every header that it has seen, so that it can also lie with old ones.
#[derive(Default)]
pub struct Witness {
    seen: Vec<Evidence>,
}

impl Witness {
    pub fn newest(&self) -> Option<&Header> {
        self.seen.last().map(|evidence| &evidence.header)
    }

    /// Takes the newest certified header of all running servers.
    pub fn look(&mut self, simulation: &Simulation) {
        for service in (0..simulation.machines.len()).filter_map(|server| simulation.running(server)) {
            let newest = service.states.certified().ok();
            let later = newest.filter(|newest| self.newest().is_none_or(|own| own.time < newest.header.time));
            self.seen.extend(later.map(|newest| newest.evidence()));
        }
    }

    /// Shows a server its newest header, or the last of that server's epoch.
    pub fn show(&self, simulation: &Simulation, server: usize) {
        let (Some(service), Some(newest)) = (simulation.running(server), self.seen.last()) else { return };
        let ended = service.veto.epoch().filter(|&epoch| epoch < newest.header.epoch);
        let end = ended.and_then(|epoch| simulation.wires.shared.epoch(epoch + 1).proof().cloned());
        let end = end.map(|proof| Evidence { header: proof.header, certificate: proof.certificate, mirror: None });
        service.veto_context().show_evidence(end.unwrap_or_else(|| newest.clone()));
    }

    /// Shows a server an old header, or one that was never certified. It keeps back all genuine ones above `hidden_above`.
    pub fn lie(&self, simulation: &mut Simulation, server: usize, hidden_above: Option<Height>) {
        let chosen = self.seen.choose(&mut simulation.runtime).cloned();
        let (Some(service), Some(mut evidence)) = (simulation.running(server), chosen) else { return };
        let Evidence { header, certificate, mirror } = &mut evidence;
        *mirror = Some("a liar".into());
        if simulation.runtime.random() || hidden_above.is_some_and(|height| header.height > height) {
            header.epoch = service.veto.epoch().unwrap_or(0);
            (header.height, header.view, header.time) = (Height(1 << 40), 1 << 40, simulation.now());
            if simulation.runtime.random() {
                // Only the signatures give this one away.
                let id = troth_model::wire::encode(&header.id());
                certificate[..id.len()].copy_from_slice(&id);
            }
        }
        service.veto_context().show_evidence(evidence);
    }
}
