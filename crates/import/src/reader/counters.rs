//! Counts of more keys than fit in memory.

use std::{
    fs::File,
    io::{self, BufReader, Read},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

/// A hash table of counts in a nameless file, with linear probing. A slot is a key and a count, which is 0 if it is free.
pub struct Counters {
    file: File,
    dir: PathBuf,
    slots: u64,
    used: u64,
}

type Key = [u8; 16];
type Slot = (Key, u64);
const SLOT_BYTES: usize = size_of::<Slot>();

impl Counters {
    pub fn new(dir: &Path, slots: u64) -> io::Result<Self> {
        let file = tempfile::tempfile_in(dir)?;
        file.set_len(slots * SLOT_BYTES as u64)?;
        Ok(Self { file, dir: dir.into(), slots, used: 0 })
    }

    /// Returns the count from before.
    pub fn increment(&mut self, key: Key) -> io::Result<u64> {
        if self.used > self.slots / 2 {
            self.grow()?;
        }
        self.add(key, 1)
    }

    pub fn get(&mut self, key: Key) -> io::Result<u64> {
        self.add(key, 0)
    }

    fn add(&mut self, key: Key, more: u64) -> io::Result<u64> {
        let mut slot = u128::from_le_bytes(key) as u64 % self.slots;
        loop {
            let mut bytes = [0; SLOT_BYTES];
            self.file.read_exact_at(&mut bytes, slot * SLOT_BYTES as u64)?;
            let (found, count): Slot = borsh::from_slice(&bytes)?;
            if count == 0 || found == key {
                borsh::to_writer(&mut bytes[..], &(key, count + more))?;
                self.file.write_all_at(&bytes, slot * SLOT_BYTES as u64)?;
                self.used += u64::from(count == 0 && more > 0);
                return Ok(count);
            }
            slot = (slot + 1) % self.slots;
        }
    }

    fn grow(&mut self) -> io::Result<()> {
        let mut larger = Self::new(&self.dir, self.slots * 4)?;
        let mut reader = BufReader::new(&self.file);
        for _ in 0..self.slots {
            let mut bytes = [0; SLOT_BYTES];
            reader.read_exact(&mut bytes)?;
            if let (key, count @ 1..) = borsh::from_slice::<Slot>(&bytes)? {
                larger.add(key, count)?;
            }
        }
        *self = larger;
        Ok(())
    }
}

#[test]
fn counts_survive_the_growth_of_their_table() {
    let mut counters = Counters::new(&std::env::temp_dir(), 4).unwrap();
    for earlier in 0..3 {
        for n in 0..1000u128 {
            assert_eq!(counters.increment((n * n).to_le_bytes()).unwrap(), earlier);
        }
    }
}
