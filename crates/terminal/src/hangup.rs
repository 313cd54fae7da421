//! `SIGHUP`, which operators' hooks send to make a process reload, and which by default would end it.
//!
//! A server watches its certificate and its `tls_roots` without being told. What is left to reload is the system's roots.

use signal_hook::{
    consts::{SIGHUP, SIGTERM},
    iterator::Signals,
    low_level::raise,
};
use std::{
    io::{self, IsTerminal},
    thread,
    time::Duration,
};

/// Some terminals send the signal first, and close afterwards.
const CLOSING_TIME: Duration = Duration::from_millis(500);

/// From now on the signal reloads, and then calls `after`.
pub fn reload_and(after: impl Fn() + Send + 'static) -> io::Result<()> {
    let mut signals = Signals::new([SIGHUP])?;
    thread::Builder::new().name("hangup".into()).spawn(move || {
        for _ in signals.forever() {
            troth_client::forget_system_roots();
            after();
        }
    })?;
    Ok(())
}

/// From now on the signal reloads. If it says that this command's terminal has closed, it acts as `SIGTERM`, since nobody
/// would know that the command still ran.
pub fn reload_unless_terminal_closes() -> io::Result<()> {
    let has_terminal = || io::stdout().is_terminal() || io::stderr().is_terminal();
    let had_terminal = has_terminal();
    reload_and(move || {
        if had_terminal {
            thread::sleep(CLOSING_TIME);
            if !has_terminal() {
                drop(raise(SIGTERM));
            }
        }
    })
}
