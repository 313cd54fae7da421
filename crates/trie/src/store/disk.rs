//! The store as a real file.

#[cfg(target_os = "linux")]
mod admission;

use crate::{Store, StoreError};
#[cfg(target_os = "linux")]
use rustix::{
    fs::{Advice, FallocateFlags, fadvise, fallocate},
    io::{Errno, ReadWriteFlags, preadv2},
};
use std::{
    fs::{self, File},
    io,
    os::unix::fs::{FileExt, MetadataExt},
    path::Path,
};

/// One file in a folder. Only one `DiskStore` can have a folder open at a time.
pub struct DiskStore {
    file: File,
    /// The folder, which holds the lock.
    folder: File,
    #[cfg(target_os = "linux")]
    admission: admission::Admission,
}

impl DiskStore {
    pub const FILE_NAME: &str = "segments";
    /// A copy of the file has this name until it is whole. An operator is unlikely to give it to a copy of their own.
    pub const DRAFT_NAME: &str = ".segments-troth-draft";

    /// Creates the folder and the file if they are missing.
    pub fn open(folder: &Path) -> Result<Self, StoreError> {
        Self::try_open(folder).map_err(StoreError::of_write)
    }

    /// Keeps what is seldom read out of the operating system's cache, which has to share `memory_bytes` with the server.
    #[cfg_attr(not(target_os = "linux"), allow(unused_mut, unused_variables))]
    pub fn cached_within(mut self, memory_bytes: u64) -> Self {
        #[cfg(target_os = "linux")]
        self.admission.limit_to(memory_bytes);
        self
    }

    /// Fills `buffer` in one call, and says whether it did. The caller's next read will meet any real error again.
    #[cfg(target_os = "linux")]
    fn try_read(&self, offset: u64, buffer: &mut [u8], flags: ReadWriteFlags) -> Result<bool, Errno> {
        let length = buffer.len();
        let read = |more| preadv2(&self.file, &mut [io::IoSliceMut::new(buffer)], offset, flags | more);
        self.admission.read(offset, length, read)
    }

    /// Changes nothing, so the folder may be on a read-only volume. Several of these can have a folder open together.
    pub fn open_read_only(folder_path: &Path) -> io::Result<Self> {
        let folder = File::open(folder_path)?;
        folder.try_lock_shared()?;
        Ok(Self::of(File::open(folder_path.join(Self::FILE_NAME))?, folder))
    }

    fn try_open(folder_path: &Path) -> io::Result<Self> {
        fs::create_dir_all(folder_path)?;
        let folder = File::open(folder_path)?;
        folder.try_lock()?;

        let path = folder_path.join(Self::FILE_NAME);
        unshare(&path)?;
        let file = File::options().read(true).write(true).create(true).truncate(false).open(&path)?;
        // The names of the file and of its folder must be as durable as what is saved in it.
        folder.sync_all()?;
        File::open(folder_path.join(".."))?.sync_all()?;

        // Neighbouring segments are unrelated, so the system's read-ahead would only push out what is useful.
        #[cfg(target_os = "linux")]
        let _ = fadvise(&file, 0, None, Advice::Random);
        Ok(Self::of(file, folder))
    }

    fn of(file: File, folder: File) -> Self {
        Self {
            file,
            folder,
            #[cfg(target_os = "linux")]
            admission: Default::default(),
        }
    }
}

/// Replaces a hard link by a private copy, since the file is changed in place. The folders of a new network share their
/// genesis state by hard links until they are moved to their own machines.
fn unshare(path: &Path) -> io::Result<()> {
    if fs::metadata(path).is_ok_and(|metadata| metadata.nlink() > 1) {
        let copy = path.with_file_name(DiskStore::DRAFT_NAME);
        fs::copy(path, &copy)?;
        File::open(&copy)?.sync_all()?;
        fs::rename(copy, path)?;
    }
    Ok(())
}

impl Drop for DiskStore {
    /// Closing the folder is not enough while a child process is being started, since the child shares all open files.
    fn drop(&mut self) {
        let _ = self.folder.unlock();
    }
}

impl Store for DiskStore {
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        #[cfg(target_os = "linux")]
        if self.try_read(offset, buffer, ReadWriteFlags::empty()) == Ok(true) {
            return Ok(());
        }
        self.file.read_exact_at(buffer, offset)
    }

    #[cfg(target_os = "linux")]
    fn read_cached(&self, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
        match self.try_read(offset, buffer, ReadWriteFlags::NOWAIT) {
            // Some file systems cannot tell, such as those that are kept in memory.
            Err(Errno::OPNOTSUPP) => self.read(offset, buffer).map(|()| true),
            // The read that waits will meet any real error again, and report it.
            read => Ok(read == Ok(true)),
        }
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    #[cfg(target_os = "linux")]
    fn prefetch(&self, offset: u64, length: u64) {
        let _ = fadvise(&self.file, offset, length.try_into().ok(), Advice::WillNeed);
    }

    #[cfg(target_os = "linux")]
    fn evict(&self, offset: u64, length: u64) {
        let _ = fadvise(&self.file, offset, length.try_into().ok(), Advice::DontNeed);
    }

    #[cfg(target_os = "linux")]
    fn release(&self, offset: u64, length: u64) {
        let bytes_after = self.file.metadata().map_or(0, |metadata| metadata.len().saturating_sub(offset));
        let _ = fallocate(
            &self.file,
            FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE,
            offset,
            length.min(bytes_after),
        );
    }
}
