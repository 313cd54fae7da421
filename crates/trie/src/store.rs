//! All that the tries need from a disk: one file that can be read, written and synced.

mod disk;
mod memory;

pub use disk::DiskStore;
pub use memory::{Fault, MemoryStore};

use std::io;

/// One growable file.
///
/// After a power loss, each sector that was written since the last sync may hold its old or its new bytes, in any
/// combination. Nothing more is assumed. Every write starts and ends on a multiple of 4 KiB.
pub trait Store: Send + Sync {
    /// Fills `buffer`, or fails with [`io::ErrorKind::UnexpectedEof`] if the file is too short.
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Fills `buffer` only if that takes no wait for the disk, and says whether it did. A store that cannot tell reads.
    fn read_cached(&self, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
        self.read(offset, buffer).map(|()| true)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Makes all earlier writes durable.
    fn sync(&self) -> io::Result<()>;

    /// Starts to read a range in the background. This is only a hint.
    fn prefetch(&self, _offset: u64, _length: u64) {}

    /// Drops a synced range from the operating system's cache. This is only a hint.
    fn evict(&self, _offset: u64, _length: u64) {}

    /// Gives the disk space of some whole blocks back to the file system. They may then read as zeros. This is only a hint.
    fn release(&self, _offset: u64, _length: u64) {}
}
