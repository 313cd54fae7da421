//! What this server costs its machine.

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::Duration,
};
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};
use tokio::{runtime::Handle, sync::watch, task::spawn_blocking};
use utoipa::ToSchema;

const PERIOD: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Usage {
    /// User and system time since the process started.
    pub cpu_ms: u64,
    /// The resident set, which leaves out the system's page cache.
    pub memory_bytes: u64,
    pub disk_bytes: u64,
    /// Fetched from the device since the process started, so not what the page cache supplied.
    pub read_bytes: u64,
    /// Sent to the device since the process started.
    pub written_bytes: u64,
}

/// Anyone may ask for the status, so what is costly to measure is measured on a timer, not on demand.
#[derive(Clone)]
pub struct Meter(watch::Receiver<Usage>);

impl Meter {
    /// Measures the server whose folder is `dir`, until every clone is dropped.
    pub fn start(runtime: &Handle, dir: &Path) -> Self {
        let data = dir.join(crate::folder::DATA);
        let (latest, meter) = watch::channel(Usage::default());
        runtime.spawn(async move {
            let measure = |data: PathBuf| spawn_blocking(move || Usage::measure(&data));
            while let Ok(usage) = measure(data.clone()).await
                && !latest.is_closed()
            {
                // A server that is out of files cannot measure, and its counts must not seem to start again.
                usage.into_iter().for_each(|usage| _ = latest.send(usage));
                tokio::time::sleep(PERIOD).await;
            }
        });
        Self(meter)
    }

    /// One that measures nothing.
    pub fn idle() -> Self {
        Self(watch::channel(Usage::default()).1)
    }

    pub fn read(&self) -> Usage {
        Usage { cpu_ms: cpu_time().as_millis() as u64, ..*self.0.borrow() }
    }
}

impl Usage {
    fn measure(data: &Path) -> Option<Self> {
        let mut system = System::new().ok()?;
        let pid = Pid::from_u32(std::process::id());
        let wanted = ProcessRefreshKind::nothing().without_tasks().with_memory().with_disk_usage();
        system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), true, wanted);
        let process = system.process(pid)?;
        Some(Self {
            cpu_ms: 0,
            memory_bytes: process.memory(),
            disk_bytes: disk_bytes(data),
            read_bytes: process.disk_usage().total_read_bytes,
            written_bytes: process.disk_usage().total_written_bytes,
        })
    }
}

/// Of this whole process.
pub fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

/// The space that the files under `path` take. Files may vanish meanwhile, since the server is running.
pub fn disk_bytes(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| disk_bytes(&entry.path())).sum(),
        Err(_) => fs::metadata(path).map_or(0, |file| file.blocks() * 512),
    }
}
