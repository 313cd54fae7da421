//! Witnesses, which reach the nodes directly. The calls of a real one are tested with real processes.

use rand::{RngExt, seq::IndexedRandom};
use troth_model::{Header, Height, Timestamp};
use troth_node::{
    release::{Seen, Testimony, is_live},
    veto::Evidence,
};

use crate::{Simulation, founding::witness_keys};

/// It keeps every header that it has seen, so that it can also lie with old ones.
#[derive(Default)]
pub struct Witness {
    seen: Vec<Evidence>,
    watched: Timestamp,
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
            if service.states.newest().is_ok()
                && let Some(live) = later.as_ref().filter(|later| is_live(later.header.time, simulation.now()))
            {
                self.watched = live.header.time;
            }
            self.seen.extend(later.map(|newest| newest.evidence()));
        }
    }

    /// Tells a server the truth, as the listed witness with this `number`.
    pub fn testify(&self, simulation: &Simulation, number: usize, server: usize) {
        if let Some(newest) = self.newest() {
            testify(simulation, number, server, Seen { newest: newest.time, watched: self.watched });
        }
    }

    /// Tells a server that the chain ended just where that server's disk does.
    pub fn testify_falsely(simulation: &Simulation, number: usize, server: usize) {
        if let Some(reached) = simulation.running(server).map(|service| service.veto_context().reached().time) {
            testify(simulation, number, server, Seen { newest: reached, watched: reached });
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

/// A real validator names its nonce only in a halt. This one is told whenever it abstains, which can only release it sooner.
fn testify(simulation: &Simulation, number: usize, server: usize, seen: Seen) {
    let Some(service) = simulation.running(server).filter(|service| service.status.is_sitting_out()) else { return };
    if let Some(nonce) = service.veto.with_testimonies(|heard| heard.nonce()) {
        let testimony = Testimony::sign(simulation.network().id, &witness_keys()[number], nonce, seen);
        service.veto_context().hear_testimony(&testimony);
    }
}
