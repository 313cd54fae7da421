//! Divides the files that a server may open, so that strangers cannot keep the store or the block log from opening one.

use std::{fs::File, io, num::NonZeroU32};

use troth_node::Limits;

use crate::Error;

/// The table takes 8 bytes for each.
const FILES_READY_MAX: u64 = 1 << 16;
const FILES_MIN: u64 = 256;
/// For the store, the block log, and the connections to peers. A new server has about 120 of them open.
const OWN_FILES_MIN: u64 = 192;
const OWN_FILES_MAX: u64 = 1024;
/// The block log's final blocks may take one part in so many of those.
const LOG_PARTS: u64 = 8;
/// Blocks and their certificates each have a file of keys and a file of values.
const FILES_PER_LOG_SECTION: u64 = 4;
const HANDSHAKES_MAX: u64 = 1024;
const FORWARDING_MAX: u64 = 128;

/// How many sockets clients may have open at once.
pub fn available() -> usize {
    (for_strangers() - u64::from(handshakes_max().get())) as usize - for_forwarding()
}

/// How many sockets a validator that lags may use to pass requests on.
pub fn for_forwarding() -> usize {
    (for_strangers() / 16).min(FORWARDING_MAX) as usize
}

/// The same at a mirror, which has no port for peers, but passes writes on.
pub fn available_at_mirror() -> usize {
    for_strangers() as usize - for_writes()
}

/// How many sockets a mirror may use to pass writes on.
pub fn for_writes() -> usize {
    (for_strangers() / 3) as usize
}

/// How many connections to the port for peers may be in their handshake, before which anyone can hold them.
pub fn handshakes_max() -> NonZeroU32 {
    NonZeroU32::new((for_strangers() / 3).min(HANDSHAKES_MAX) as u32).expect("there are some files")
}

/// Lowers `blocks_kept`, since the log keeps all its files open.
pub fn fit_log(limits: Limits) -> Limits {
    let most = blocks_kept_max(files(), limits.blocks_per_file.get());
    Limits { blocks_kept: Some(limits.blocks_kept.map_or(most, |kept| kept.min(most))), ..limits }
}

/// The kept blocks may begin and end in the middle of a section.
fn blocks_kept_max(files: u64, blocks_per_file: u64) -> u64 {
    (own_files(files) / LOG_PARTS / FILES_PER_LOG_SECTION - 2) * blocks_per_file
}

pub fn check_limit() -> Result<(), Error> {
    if files() < FILES_MIN { Err(Error::TooFewFiles { needed: FILES_MIN, available: files() }) } else { Ok(()) }
}

fn for_strangers() -> u64 {
    let files = files().max(FILES_MIN);
    files - own_files(files)
}

fn own_files(files: u64) -> u64 {
    (files / 4).clamp(OWN_FILES_MIN, OWN_FILES_MAX)
}

fn files() -> u64 {
    rustix::process::getrlimit(rustix::process::Resource::Nofile).current.unwrap_or(u64::MAX).min(1 << 24)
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

#[test]
fn the_log_keeps_to_the_files_that_are_set_aside() {
    assert_eq!([FILES_MIN, 1024, 1 << 20].map(|files| blocks_kept_max(files, 1 << 14)), [65_536, 98_304, 491_520]);
}
