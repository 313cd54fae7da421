//! The log of records, as a chain of *frames* in the file. Each frame is an extent that points to the one before.
//!
//! ```text
//! frame = borsh(the previous frame's location, if any) u64(record limit) record*
//! ```

use super::record;
use crate::{
    StoreError,
    file::{Extent, File, Location},
    segment::Segment,
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{collections::VecDeque, sync::atomic::Ordering::Relaxed};
use troth_model::wire::{self, Reader};

/// A frame ends once it is this long.
const FRAME_BYTES: usize = 1 << 20;

#[derive(Default)]
pub struct Log {
    /// Oldest first.
    frames: VecDeque<Frame>,
    frames_bytes: u64,
    /// The frame that is being filled.
    open_frame: Vec<u8>,
    /// Every `Put` record gets the next number.
    next_record: u64,
    written_bytes: u64,
    /// The frames that the current save has written.
    flushed: Vec<Location>,
}

struct Frame {
    extent: Extent,
    /// This frame and those before it mention no record with this number or a greater one.
    record_limit: u64,
}

/// What the superblock says of the log.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct LogEnd {
    newest_frame: Option<Location>,
    /// The oldest frame still points to one that has been dropped, so the chain is followed for only this many frames.
    frames: u32,
    next_record: u64,
}

/// Reads a saved log, the newest frame first.
pub struct LogReader<'a> {
    file: &'a File,
    next: Option<Location>,
    frames_left: u32,
    /// It has the frames that have been read.
    pub log: Log,
}

impl<'a> LogReader<'a> {
    pub fn new(file: &'a File, end: LogEnd) -> Self {
        let log = Log { next_record: end.next_record, ..Log::default() };
        Self { file, next: end.newest_frame, frames_left: end.frames, log }
    }

    /// The records of the next frame, or `None` after the oldest.
    pub fn next_frame(&mut self) -> Result<Option<Vec<u8>>, StoreError> {
        let Some(frames_left) = self.frames_left.checked_sub(1) else { return Ok(None) };
        let location = self.next.ok_or_else(|| StoreError::Damaged("its journal lacks a frame".into()))?;
        let mut bytes = self.file.read(location)?;
        self.file.evict(location);
        let mut reader = Reader(&bytes);
        let (next, record_limit) = reader.get("frame")?;
        (self.next, self.frames_left) = (next, frames_left);
        next.into_iter().for_each(|next| self.file.prefetch(next));
        self.log.frames_bytes += location.padded_bytes();
        self.log.frames.push_front(Frame { extent: self.file.adopt(location), record_limit });
        bytes.drain(..bytes.len() - reader.0.len());
        Ok(Some(bytes))
    }
}

impl Log {
    /// Writes a segment's images if they are new, and a record that describes the whole segment.
    pub fn put(&mut self, file: &File, trie: u32, segment: &Segment) -> Result<(), StoreError> {
        segment.images().try_for_each(|image| image.write(file))?;
        segment.with_contents(|contents| contents.tail.spilled().into_iter().for_each(|tail| tail.keep(file)));
        let number = self.next_record;
        self.next_record += 1;
        segment.record.store(number, Relaxed);
        self.push(file, |out| record::write_put(out, number, trie, segment))
    }

    /// If `after` is `before` with more rows in its tail, records only those rows and returns true.
    pub fn append_gained_rows(&mut self, file: &File, before: &Segment, after: &Segment) -> Result<bool, StoreError> {
        let contents = after.contents();
        let Some(rows) = record::gained_rows(&before.contents(), &contents)? else { return Ok(false) };
        let number = before.record.load(Relaxed);
        after.record.store(number, Relaxed);
        rows.into_iter().try_for_each(|row| self.push(file, |out| record::write_append(out, number, row)))?;
        Ok(true)
    }

    pub fn remove(&mut self, file: &File, number: u64) -> Result<(), StoreError> {
        self.push(file, |out| record::write_remove(out, number))
    }

    /// Ends the open frame and writes it.
    pub fn flush(&mut self, file: &File) -> Result<(), StoreError> {
        if self.open_frame.is_empty() {
            return Ok(());
        }
        let mut bytes = wire::encode(&(self.end().newest_frame, self.next_record));
        bytes.append(&mut self.open_frame);
        let extent = file.write(bytes)?;
        self.flushed.push(extent.location);
        self.frames_bytes += extent.location.padded_bytes();
        self.frames.push_back(Frame { extent, record_limit: self.next_record });
        Ok(())
    }

    /// Frames are read again only at a start, so they should not take the place of images in the system's cache.
    pub fn evict_flushed(&mut self, file: &File) {
        self.flushed.drain(..).for_each(|location| file.evict(location));
    }

    /// Drops the frames that mention only records before `oldest_needed`.
    pub fn truncate(&mut self, oldest_needed: u64) {
        while let Some(frame) = self.frames.pop_front_if(|frame| frame.record_limit <= oldest_needed) {
            self.frames_bytes -= frame.extent.location.padded_bytes();
        }
    }

    pub fn end(&self) -> LogEnd {
        let newest_frame = self.frames.back().map(|frame| frame.extent.location);
        LogEnd { newest_frame, frames: self.frames.len() as u32, next_record: self.next_record }
    }

    pub fn next_record(&self) -> u64 {
        self.next_record
    }

    /// The log's size on disk.
    pub fn size_bytes(&self) -> u64 {
        self.frames_bytes
    }

    /// The bytes of all the records that this process has written.
    pub fn written_bytes(&self) -> u64 {
        self.written_bytes
    }

    pub fn locations(&self) -> impl Iterator<Item = Location> {
        self.frames.iter().map(|frame| frame.extent.location)
    }

    fn push(&mut self, file: &File, write: impl FnOnce(&mut Vec<u8>)) -> Result<(), StoreError> {
        let length_before = self.open_frame.len();
        write(&mut self.open_frame);
        self.written_bytes += (self.open_frame.len() - length_before) as u64;
        if self.open_frame.len() >= FRAME_BYTES { self.flush(file) } else { Ok(()) }
    }
}
