//! The bytes of a batch's seals and rows, one after another.

use std::ops::Range;

/// So many bytes after any span may be read, which lets a span be copied in pieces of a fixed length.
pub const SLACK_BYTES: usize = 96;

#[derive(Default)]
pub struct Arena {
    /// Those from `end` on are left over from earlier batches.
    bytes: Vec<u8>,
    end: usize,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub struct Span {
    start: u32,
    end: u32,
}

/// The first `length` of `bytes`, which has [`SLACK_BYTES`] more.
#[derive(Clone, Copy)]
pub struct Padded<'a> {
    pub bytes: &'a [u8],
    pub length: usize,
}

impl Arena {
    /// Room for at least `length` more bytes. [`Self::commit`] keeps what was written there.
    #[inline(always)]
    pub fn room(&mut self, length: usize) -> &mut [u8] {
        if self.bytes.len() < self.end + length + SLACK_BYTES {
            self.grow(length);
        }
        &mut self.bytes[self.end..]
    }

    #[cold]
    fn grow(&mut self, length: usize) {
        const STEP_BYTES: usize = 4096;
        let needed = self.end + length + SLACK_BYTES;
        // Doubling would soon make it too large for its thread to keep.
        self.bytes.reserve_exact(needed + STEP_BYTES.max(needed / 4) - self.bytes.len());
        self.bytes.resize(self.bytes.capacity(), 0);
        assert!(u32::try_from(self.bytes.len()).is_ok(), "a batch takes far less than 4 GB");
    }

    #[inline(always)]
    pub fn commit(&mut self, length: usize) -> Span {
        let start = self.end as u32;
        self.end += length;
        Span { start, end: self.end as u32 }
    }

    /// Leaves a gap of `gap` bytes, which belongs to the span, and appends `bytes`.
    #[inline(always)]
    pub fn append(&mut self, gap: usize, bytes: &[u8]) -> Span {
        self.room(gap + bytes.len())[gap..][..bytes.len()].copy_from_slice(bytes);
        self.commit(gap + bytes.len())
    }

    #[inline(always)]
    pub fn get(&self, span: Span) -> &[u8] {
        &self.bytes[span.range()]
    }

    #[inline(always)]
    pub fn get_mut(&mut self, span: Span) -> &mut [u8] {
        &mut self.bytes[span.range()]
    }

    #[inline(always)]
    pub fn padded(&self, span: Span) -> Padded<'_> {
        Padded { bytes: &self.bytes[span.start as usize..], length: (span.end - span.start) as usize }
    }

    pub fn length(&self) -> usize {
        self.end
    }

    pub fn clear(&mut self) {
        self.end = 0;
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes.capacity()
    }
}

impl Span {
    #[inline(always)]
    fn range(self) -> Range<usize> {
        self.start as usize..self.end as usize
    }
}
