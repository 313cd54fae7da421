//! Servers founded with the workload: started by a test, or by a command that cleans up after itself.

use crate::harness::{is_running, signal};
use rustix::process::Signal;
use std::{
    fs,
    io::{BufRead, BufReader, Read},
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus, Stdio},
};
use tempfile::TempDir;
use troth_cli::Interrupt;
use troth_lab::Sandbox;
use troth_testkit::workload::{Ledger, Scale};

const TROTH: &str = env!("CARGO_BIN_EXE_troth");

pub fn small_ledger(seed: u64) -> Ledger {
    Ledger::new(seed, Scale::thin(3, 10_000, 1_800_000_000))
}

pub fn four_servers(ledger: &Ledger) -> Sandbox {
    Sandbox::start(Path::new(TROTH), ledger, troth_lab::openhand::Rules::Solvent, 4, &Interrupt::default()).unwrap()
}

/// A command that runs its own servers, with a temporary folder to itself.
pub struct Run {
    pub process: Child,
    temp: TempDir,
}

impl Run {
    pub fn start(args: &str) -> Self {
        Self::spawn(Command::new(TROTH), args)
    }

    /// The process cannot raise this limit.
    pub fn with_open_files(limit: u32, args: &str) -> Self {
        let mut shell = Command::new("sh");
        shell.args(["-c", &format!(r#"ulimit -n {limit} && exec "$0" "$@""#), TROTH]);
        Self::spawn(shell, args)
    }

    fn spawn(mut command: Command, args: &str) -> Self {
        let temp = TempDir::new().unwrap();
        command.args(args.split_whitespace()).env("TMPDIR", temp.path()).stdout(Stdio::piped()).stderr(Stdio::piped());
        Self { process: command.spawn().unwrap(), temp }
    }

    pub fn server_pids(&self) -> Vec<u32> {
        let folders = entries(self.temp.path()).into_iter().flat_map(|sandbox| entries(&sandbox));
        folders
            .filter_map(|folder| Some(fs::read_to_string(folder.join("pid")).ok()?.trim().parse().unwrap()))
            .collect()
    }

    /// Presses Ctrl-C, and checks that nothing is left of the `servers`.
    pub fn interrupt(&mut self, servers: &[u32]) -> ExitStatus {
        signal(self.process.id(), Signal::INT);
        let status = self.wait();
        assert!(!servers.iter().any(|&pid| is_running(pid)), "a server is still running");
        status
    }

    pub fn wait(&mut self) -> ExitStatus {
        let status = self.process.wait().unwrap();
        assert_eq!(entries(self.temp.path()), [] as [PathBuf; 0]);
        status
    }

    pub fn complaint(&mut self) -> String {
        std::io::read_to_string(self.process.stderr.as_mut().unwrap()).unwrap()
    }
}

/// Its servers stop by themselves once it has gone.
impl Drop for Run {
    fn drop(&mut self) {
        let _ = (self.process.kill(), self.process.wait());
    }
}

/// The lines up to one that holds `last`, or else all that was said.
pub fn read_until(last: &str, from: &mut Option<impl Read>) -> Result<String, String> {
    let mut text = String::new();
    for line in BufReader::new(from.as_mut().unwrap()).lines() {
        text += &(line.unwrap() + "\n");
        if text.contains(last) {
            return Ok(text);
        }
    }
    Err(text)
}

fn entries(dir: &Path) -> Vec<PathBuf> {
    fs::read_dir(dir).into_iter().flatten().map(|entry| entry.unwrap().path()).collect()
}
