//! What the processes of a run cost.

use std::{fs, os::unix::fs::MetadataExt, path::Path};
use sysinfo::{Pid, ProcessRefreshKind, ProcessStatus, ProcessesToUpdate, System};

/// What some processes have used so far.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub running: usize,
    /// All of them together, in user and system time.
    pub cpu_s: f64,
    /// The resident memory of the largest.
    pub memory_bytes: u64,
}

impl Usage {
    /// All zero on a system that cannot say.
    pub fn of(pids: &[u32]) -> Self {
        let pids: Vec<_> = pids.iter().copied().map(Pid::from_u32).collect();
        let Ok(mut system) = System::new() else { return Self::default() };
        let wanted = ProcessRefreshKind::nothing().without_tasks();
        system.refresh_processes_specifics(ProcessesToUpdate::Some(&pids), true, wanted.with_cpu().with_memory());
        let processes = || pids.iter().filter_map(|&pid| system.process(pid));
        Self {
            running: processes().filter(|process| process.status() != ProcessStatus::Zombie).count(),
            cpu_s: processes().map(|process| process.accumulated_cpu_time()).sum::<u64>() as f64 / 1000.0,
            memory_bytes: processes().map(|process| process.memory()).max().unwrap_or(0),
        }
    }

    /// The CPU used since `earlier`, and the memory used now.
    pub fn since(self, earlier: Self) -> Self {
        Self { cpu_s: ((self.cpu_s - earlier.cpu_s).max(0.0) * 1000.0).round() / 1000.0, ..self }
    }
}

/// The space that the files under `path` take. Files may vanish meanwhile, since the server is running.
pub fn disk_bytes(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| disk_bytes(&entry.path())).sum(),
        Err(_) => fs::metadata(path).map_or(0, |file| file.blocks() * 512),
    }
}
