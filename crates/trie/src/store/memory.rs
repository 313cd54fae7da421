//! The store in memory, for tests and simulations. It can fail and lose power as a real disk does.

use crate::{Store, lock};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::{
    collections::BTreeMap,
    io::{self, ErrorKind},
    sync::{Arc, Mutex},
};

const SECTOR_BYTES: usize = 512;
type Sector = Arc<[u8; SECTOR_BYTES]>;

#[derive(Default)]
pub struct MemoryStore(Mutex<Disk>);

/// A failure that a [`MemoryStore`] can be told to have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Every write fails for lack of space.
    Full,
    /// The next sync fails. As on Linux, the unsynced writes can still be read, but no later sync saves them.
    FailedSync,
    /// Every write and sync fails, as if the machine had stopped.
    Halt,
}

#[derive(Default)]
struct Disk {
    /// What a read returns.
    visible: BTreeMap<u64, Sector>,
    /// What is certain to survive a power loss.
    durable: BTreeMap<u64, Sector>,
    /// The writes that the next sync saves, oldest first.
    unsynced: Vec<(u64, Sector)>,
    /// The writes of failed syncs, which may or may not have reached the disk.
    doubtful: Vec<(u64, Sector)>,
    /// A fault, and how many more writes and syncs succeed before it begins.
    fault: Option<(Fault, usize)>,
}

impl MemoryStore {
    /// Lets `successes` more writes and syncs succeed, and then has `fault`.
    pub fn fail_after(&self, successes: usize, fault: Fault) {
        lock(&self.0).fault = Some((fault, successes));
    }

    pub fn clear_fault(&self) {
        lock(&self.0).fault = None;
    }

    /// The disk as it would be found after a power loss now. `seed` decides which of the unsynced sectors survive.
    #[must_use]
    pub fn after_power_loss(&self, seed: u64) -> Self {
        let disk = lock(&self.0);
        let mut random = StdRng::seed_from_u64(seed);
        // Losing nothing, or a single sector, finds other bugs than losing most does.
        let survival = [0.0, 0.5, 0.99, 1.0][random.random_range(0..4)];
        let mut durable = disk.durable.clone();
        let uncertain = disk.doubtful.iter().chain(&disk.unsynced);
        durable.extend(uncertain.filter(|_| random.random_bool(survival)).cloned());
        Self(Mutex::new(Disk { visible: durable.clone(), durable, ..Disk::default() }))
    }

    /// Puts another file in the place of this one, durably. Any fault stays.
    pub fn replace_contents(&self, bytes: &[u8]) {
        let durable = BTreeMap::from_iter((0..).zip(bytes.as_chunks().0.iter().copied().map(Sector::new)));
        let disk = &mut *lock(&self.0);
        *disk = Disk { visible: durable.clone(), durable, fault: disk.fault, ..Disk::default() };
    }

    /// The length of the file.
    pub fn size_bytes(&self) -> u64 {
        lock(&self.0).size_bytes()
    }

    /// Inverts one byte, as a failing disk might.
    pub fn corrupt(&self, offset: u64) {
        let disk = &mut *lock(&self.0);
        for sectors in [&mut disk.visible, &mut disk.durable] {
            if let Some(sector) = sectors.get_mut(&(offset / SECTOR_BYTES as u64)) {
                Arc::make_mut(sector)[offset as usize % SECTOR_BYTES] ^= 0xff;
            }
        }
    }
}

impl Disk {
    fn size_bytes(&self) -> u64 {
        self.visible.last_key_value().map_or(0, |(number, _)| (number + 1) * SECTOR_BYTES as u64)
    }

    /// Counts one write or sync, and returns the fault that it meets.
    fn next_fault(&mut self) -> Option<Fault> {
        let (fault, successes) = self.fault.as_mut()?;
        let has_begun = *successes == 0;
        *successes = successes.saturating_sub(1);
        has_begun.then_some(*fault)
    }
}

impl Store for MemoryStore {
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let disk = lock(&self.0);
        if offset + buffer.len() as u64 > disk.size_bytes() {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        let skipped = offset as usize % SECTOR_BYTES;
        let (first, rest) = buffer.split_at_mut(buffer.len().min(SECTOR_BYTES - skipped));
        let parts = [(skipped, first)].into_iter().chain(rest.chunks_mut(SECTOR_BYTES).map(|part| (0, part)));
        for (number, (start, part)) in (offset / SECTOR_BYTES as u64..).zip(parts) {
            let sector = disk.visible.get(&number).map_or(&[0; SECTOR_BYTES], Arc::as_ref);
            part.copy_from_slice(&sector[start..][..part.len()]);
        }
        Ok(())
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut disk = lock(&self.0);
        match disk.next_fault() {
            Some(Fault::Full) => return Err(ErrorKind::StorageFull.into()),
            Some(Fault::Halt) => return Err(io::Error::other("the simulated disk has halted")),
            Some(Fault::FailedSync) | None => {}
        }
        for (number, &sector) in (offset / SECTOR_BYTES as u64..).zip(bytes.as_chunks().0) {
            let sector = Sector::new(sector);
            disk.visible.insert(number, sector.clone());
            disk.unsynced.push((number, sector));
        }
        Ok(())
    }

    fn release(&self, offset: u64, length: u64) {
        let disk = &mut *lock(&self.0);
        let zeros = Sector::new([0; _]);
        for (&number, sector) in
            disk.visible.range_mut(offset / SECTOR_BYTES as u64..(offset + length) / SECTOR_BYTES as u64)
        {
            *sector = zeros.clone();
            disk.unsynced.push((number, zeros.clone()));
        }
    }

    fn sync(&self) -> io::Result<()> {
        let disk = &mut *lock(&self.0);
        match disk.next_fault() {
            Some(Fault::Halt) => Err(io::Error::other("the simulated disk has halted")),
            Some(Fault::FailedSync) => {
                disk.fault = None;
                disk.doubtful.append(&mut disk.unsynced);
                Err(io::Error::other("the simulated disk failed to sync"))
            }
            Some(Fault::Full) | None => {
                for (number, sector) in disk.unsynced.drain(..) {
                    disk.doubtful.retain(|(overwritten, _)| *overwritten != number);
                    disk.durable.insert(number, sector);
                }
                Ok(())
            }
        }
    }
}
