//! A machine's memory, which outlasts a crash of its server and is lost in a reboot.

use parking_lot::Mutex;
use std::{cell::Cell, sync::Arc};
use troth_node::{Clearance, Step, VoteRecord};

use super::disk::Voted;

thread_local!(static CRASHES_REBOOT: Cell<bool> = const { Cell::new(false) });

/// The copy of the vote record, and the clearance that goes with it.
#[derive(Clone, Default)]
pub struct Memory(Arc<Mutex<Option<(VoteRecord, Step, Clearance)>>>);

impl Memory {
    /// The memory of a machine that takes this record for the newest.
    pub fn trusting(voted: &Voted) -> Self {
        let memory = Self::default();
        memory.trust(voted);
        memory
    }

    pub fn trust(&self, voted: &Voted) {
        self.write(voted, Some(Clearance::default()));
    }

    /// Erases a copy that differs from the record, as a server does at its start.
    pub fn compare(&self, voted: &Voted) {
        self.0.lock().take_if(|&mut (record, promise, _)| (record, promise) != (voted.record, voted.promise));
    }

    pub fn clearance(&self) -> Option<Clearance> {
        self.0.lock().map(|(.., clearance)| clearance)
    }

    pub fn write(&self, voted: &Voted, clearance: Option<Clearance>) {
        let clearance = clearance.filter(|_| matches!(voted.record, VoteRecord::Last(_)));
        *self.0.lock() = clearance.map(|clearance| (voted.record, voted.promise, clearance));
    }
}

/// Runs `test` so that each [`crate::Simulation::crash`] in it is a power cut, which also loses the machines' memory.
pub fn with_reboots<T>(test: impl FnOnce() -> T) -> T {
    CRASHES_REBOOT.set(true);
    let result = test();
    CRASHES_REBOOT.set(false);
    result
}

/// Whether this thread is within [`with_reboots`].
pub fn crashes_reboot() -> bool {
    CRASHES_REBOOT.get()
}
