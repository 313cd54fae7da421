//! The lock on a validator's folder. Taking it first checks whether the folder has moved.

use std::{
    fs::{self, File, TryLockError},
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use crate::{
    Error,
    folder::{PID, cannot},
};

const DYING_TIME_MAX: Duration = Duration::from_secs(3);

/// Held by the one process that runs a folder's server. The system releases it however that process ends.
pub struct Claim {
    _lock: File,
    pid: PathBuf,
}

impl Claim {
    pub fn take(dir: &Path) -> Result<Self, Error> {
        let lock = File::open(dir).map_err(cannot("open", dir))?;
        // A server that was just killed keeps its lock and its ports until the system has freed its memory.
        let began = Instant::now();
        while matches!(lock.try_lock(), Err(TryLockError::WouldBlock)) && began.elapsed() < DYING_TIME_MAX {
            thread::sleep(Duration::from_millis(20));
        }
        match lock.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => return Err(Error::AlreadyRunning(dir.into())),
            Err(TryLockError::Error(cause)) => return Err(cannot("lock", dir)(cause)),
        }
        super::notice_move(dir)?;
        let pid = dir.join(PID);
        fs::write(&pid, format!("{}\n", std::process::id())).map_err(cannot("write", &pid))?;
        Ok(Self { _lock: lock, pid })
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        // A stale file does no harm: it is the lock that says whether a server is running.
        drop(fs::remove_file(&self.pid));
    }
}
