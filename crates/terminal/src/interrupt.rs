//! Ctrl-C as a flag, so that a command can stop what it started before it ends.

use signal_hook::{
    consts::{SIGINT, SIGTERM},
    flag,
};
use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::Duration,
};

/// Whether SIGINT or SIGTERM has come. The default watches for neither, and so never happens.
#[derive(Clone, Debug, Default)]
pub struct Interrupt(Arc<AtomicBool>);

impl Interrupt {
    /// From now on the first signal only raises the flag. A second ends the process at once. `SIGHUP` [reloads](crate::hangup).
    pub fn watch() -> io::Result<Self> {
        crate::hangup::reload_unless_terminal_closes()?;
        let interrupt = Self::default();
        for signal in [SIGINT, SIGTERM] {
            flag::register_conditional_default(signal, interrupt.0.clone())?;
            flag::register(signal, interrupt.0.clone())?;
        }
        Ok(interrupt)
    }

    pub fn happened(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }

    pub fn wait(&self) {
        while !self.happened() {
            thread::sleep(Duration::from_millis(50));
        }
    }
}
