//! What the operating system says has been used. All but the CPU time comes from Linux's `/proc` and `/sys`, and is
//! zero elsewhere.

use rustix::time::{ClockId, clock_gettime};
use std::{
    fs,
    ops::{AddAssign, Sub},
    os::unix::fs::MetadataExt,
    path::Path,
    time::Duration,
};

#[derive(Clone, Copy, Default)]
pub struct Usage {
    /// User and system time.
    pub cpu: Duration,
    /// What was fetched from the device, so not what the system's cache supplied.
    pub read_bytes: u64,
    pub written_bytes: u64,
}

pub struct Memory {
    /// This leaves out the system's cache of files.
    pub resident_bytes: u64,
    pub peak_bytes: u64,
}

impl Usage {
    pub fn of_process() -> Self {
        Self::read(troth_server::cpu_time(), "/proc/self/io")
    }

    pub fn of_thread() -> Self {
        Self::read(thread_cpu_time(), "/proc/thread-self/io")
    }

    /// What every process has moved on the device that holds `folder`. It includes the file system's own journal.
    pub fn of_device(folder: &Path) -> Self {
        const SECTOR_BYTES: u64 = 512;
        let device = fs::metadata(folder).map_or(0, |folder| folder.dev()) as rustix::fs::Dev;
        let path = format!("/sys/dev/block/{}:{}/stat", rustix::fs::major(device), rustix::fs::minor(device));
        let text = fs::read_to_string(path).unwrap_or_default();
        let sectors = |field| text.split_whitespace().nth(field).and_then(|n| n.parse().ok()).unwrap_or(0);
        Self { cpu: Duration::ZERO, read_bytes: SECTOR_BYTES * sectors(2), written_bytes: SECTOR_BYTES * sectors(6) }
    }

    fn read(cpu: Duration, path: &str) -> Self {
        let [read_bytes, written_bytes] = fields(path, ["read_bytes:", "write_bytes:"]);
        Self { cpu, read_bytes, written_bytes }
    }
}

impl Memory {
    pub fn now() -> Self {
        let [resident_bytes, peak_bytes] = fields("/proc/self/status", ["VmRSS:", "VmHWM:"]).map(|kib| kib << 10);
        Self { resident_bytes, peak_bytes }
    }
}

pub fn thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// The number that follows each name at the start of a line.
fn fields<const N: usize>(path: &str, names: [&str; N]) -> [u64; N] {
    let text = fs::read_to_string(path).unwrap_or_default();
    let field = |name| text.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next()?.parse().ok());
    names.map(|name| field(name).unwrap_or(0))
}

impl Sub for Usage {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self {
            cpu: self.cpu.saturating_sub(other.cpu),
            read_bytes: self.read_bytes.saturating_sub(other.read_bytes),
            written_bytes: self.written_bytes.saturating_sub(other.written_bytes),
        }
    }
}

impl AddAssign for Usage {
    fn add_assign(&mut self, other: Self) {
        self.cpu += other.cpu;
        self.read_bytes += other.read_bytes;
        self.written_bytes += other.written_bytes;
    }
}

/// Drops the synced parts of a file from the system's cache. Only Linux can be asked to.
pub fn forget_cached(#[cfg_attr(not(target_os = "linux"), expect(unused_variables))] path: &Path) {
    #[cfg(target_os = "linux")]
    if let Ok(file) = fs::File::open(path) {
        let _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
    }
}
