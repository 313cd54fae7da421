//! Room for many connections.

use std::{fs::File, io};

/// The table takes 8 bytes for each.
const FILES_READY_MAX: u64 = 1 << 16;
/// Clients never get these, or they could keep the store and the block log from opening a file.
const FILES_RESERVED: u64 = 2048;

/// How many sockets clients may have open at once.
pub fn available() -> usize {
    let files = rustix::process::getrlimit(rustix::process::Resource::Nofile).current.unwrap_or(u64::MAX).min(1 << 24);
    (files - FILES_RESERVED.min(files / 2)) as usize
}

/// Each connection is an open file, and the usual allowance is 1,024.
///
/// Linux doubles a process's table of files as it fills, and meanwhile no thread can open one. That takes tens of
/// milliseconds each time, just when a crowd arrives, so it is done now.
pub fn make_room_for_sockets() -> io::Result<()> {
    let last = rlimit::increase_nofile_limit(u64::MAX)?.min(FILES_READY_MAX) - 1;
    // If this fails, the table will grow as needed.
    let _ = File::open("/dev/null").map(|file| rustix::io::fcntl_dupfd_cloexec(file, last as i32));
    Ok(())
}
