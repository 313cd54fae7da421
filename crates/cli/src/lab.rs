//! Hands the benchmark, the demo and the liars over to `troth-lab`, so that a validator's binary holds none of them.

use anyhow::{Context, Result};
use std::{
    env,
    os::unix::process::CommandExt,
    path::PathBuf,
    process::{Command, ExitCode},
};

const COMMANDS: [&str; 6] = ["bench", "chaos", "compare", "demo", "liar", "measure"];
/// Tells `troth-lab` which binary launched it, since that may have been renamed.
const LAUNCHER: &str = "TROTH_LAUNCHER";

/// Whether the command line names one of the lab's commands, or asks for its help.
pub(crate) fn is_wanted() -> bool {
    let command = env::args_os().skip(1).take(2).find(|word| word != "help");
    command.is_some_and(|command| COMMANDS.iter().any(|name| command == *name))
}

/// Replaces this process, so that its id, its signals and its exit status are the lab's. It returns only on failure.
pub(crate) fn launch() -> Result<ExitCode> {
    let troth = env::current_exe()?;
    let lab = troth.with_file_name("troth-lab");
    let failure = Command::new(&lab).args(env::args_os().skip(1)).env(LAUNCHER, troth).exec();
    Err(failure).with_context(|| format!("this command needs {}; put that binary beside this one", lab.display()))
}

/// The `troth` binary that the lab should start servers and clients from.
pub fn troth_binary() -> Result<PathBuf> {
    match env::var_os(LAUNCHER) {
        Some(launcher) => Ok(launcher.into()),
        None => Ok(env::current_exe()?.with_file_name("troth")),
    }
}
