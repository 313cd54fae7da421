//! Real client processes with a phone's means: a quarter of a core, 64 MiB, and a slow [`Link`].
//!
//! None of it needs root. Memory is capped by `ulimit -d`, and a process is stopped for three milliseconds in every
//! four. Unlike a control group's quota, which a short request never reaches, that slows short requests too.

mod link;

pub use link::Link;

use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use std::{
    io::{self, BufRead, BufReader, Write},
    os::unix::process::CommandExt,
    path::Path,
    process::{Child, ChildStdin, ChildStdout, Command, Stdio},
    sync::Arc,
    thread,
    time::Duration,
};

const MEMORY_KIB: u32 = 64 << 10;
const DUTY: [(Signal, Duration); 2] =
    [(Signal::CONT, Duration::from_millis(1)), (Signal::STOP, Duration::from_millis(3))];

/// Stops and wakes its processes, for as long as it or one of them lasts.
#[derive(Clone)]
pub struct Throttle(Arc<Mutex<Vec<Pid>>>);

/// A process that answers each line with a line. Dropping it kills it.
pub struct Throttled {
    throttle: Throttle,
    process: Child,
    input: ChildStdin,
    output: BufReader<ChildStdout>,
}

impl Throttle {
    pub fn start() -> Self {
        let pids = Arc::new(Mutex::new(Vec::new()));
        let watched = Arc::downgrade(&pids);
        thread::spawn(move || {
            for (signal, spell) in DUTY.into_iter().cycle() {
                let Some(pids) = watched.upgrade() else { return };
                // It fails only for a process that has ended.
                pids.lock().iter().for_each(|&pid| kill_process(pid, signal).unwrap_or_default());
                thread::sleep(spell);
            }
        });
        Self(pids)
    }

    /// Runs `binary` in `dir`.
    pub fn spawn(&self, binary: &Path, args: &[&str], dir: &Path) -> io::Result<Throttled> {
        let mut command = Command::new("sh");
        command.args(["-c", &format!(r#"ulimit -d {MEMORY_KIB} && exec "$0" "$@""#)]).arg(binary).args(args);
        // In a group of its own, a stopped process is hung up on by the kernel if this one is killed.
        command.current_dir(dir).process_group(0).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
        let mut process = command.spawn()?;
        let (input, output) = process.stdin.take().zip(process.stdout.take()).expect("both are piped");
        self.0.lock().push(Pid::from_child(&process));
        Ok(Throttled { throttle: self.clone(), process, input, output: BufReader::new(output) })
    }
}

impl Throttled {
    pub fn ask(&mut self, line: &str) -> io::Result<String> {
        self.input.write_all(format!("{line}\n").as_bytes())?;
        let mut answer = String::new();
        match self.output.read_line(&mut answer)? {
            0 => Err(io::Error::other("the process ended, perhaps for want of memory")),
            _ => Ok(answer),
        }
    }
}

impl Drop for Throttled {
    fn drop(&mut self) {
        // Once it is reaped, its id may go to another process.
        self.throttle.0.lock().retain(|&pid| pid != Pid::from_child(&self.process));
        let _ = (self.process.kill(), self.process.wait());
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_process_cannot_take_more_memory_than_a_phone_has() {
        let script = "while read size; do dd if=/dev/zero of=/dev/null bs=$size count=1; echo $?; done";
        let mut process = Throttle::start().spawn(Path::new("sh"), &["-c", script], Path::new(".")).unwrap();
        assert_eq!(process.ask("32M").unwrap(), "0\n");
        assert_eq!(process.ask("65M").unwrap(), "1\n");
    }
}
