//! The simulated vote record, as a process sees it. No story copies a candidate's folder, so a candidate draws no incarnation.

use parking_lot::Mutex;
use std::{io, sync::Arc};
use troth_database::State;
use troth_model::PublicKey;
use troth_server::platform::VoteFolder;

use crate::{disk::Voted, memory::Memory, node::Launcher};

pub struct SimulatedVoteFolder {
    voted: Arc<Mutex<Voted>>,
    memory: Memory,
    /// Whether this process has seen a recent header before its admission.
    is_candidate: bool,
}

impl SimulatedVoteFolder {
    pub fn new(launcher: &Launcher) -> Self {
        Self { voted: launcher.disk.voted.clone(), memory: launcher.memory.clone(), is_candidate: false }
    }
}

impl VoteFolder for SimulatedVoteFolder {
    fn note_start(&mut self) -> io::Result<()> {
        Ok(())
    }

    fn is_suspect(&self) -> bool {
        self.memory.clearance().is_none()
    }

    fn prepare_for_admission(&mut self, _: Option<u64>) -> io::Result<Option<u64>> {
        self.is_candidate = true;
        Ok(self.voted.lock().incarnation)
    }

    fn clear_if_announced(&mut self, key: PublicKey, state: &State) -> io::Result<()> {
        let row = state.server(&key).map_err(io::Error::other)?;
        if self.is_candidate && row.is_some_and(|row| !row.is_validator && row.announced_at.is_some()) {
            self.memory.trust(&self.voted.lock());
        }
        Ok(())
    }

    fn false_offers_max(&self) -> Option<usize> {
        self.voted.lock().liars_max
    }

    fn allows_second_history(&self) -> bool {
        false
    }

    fn vote_record(&self) -> troth_node::VoteRecord {
        self.voted.lock().record
    }

    /// No story has a second history.
    fn binding_step(&self) -> troth_node::Step {
        troth_node::Step::default()
    }

    fn note_other_history(&mut self) -> io::Result<()> {
        Ok(())
    }
}
