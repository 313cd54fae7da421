//! Streams of numbers of 0 to 64 bits, with the lowest bit first.

/// How many bytes a reader loads at once. Its input ends in so many bytes of padding.
pub const PADDING_BYTES: usize = 16;

#[derive(Default)]
pub struct BitWriter {
    bytes: Vec<u8>,
    /// The bits that follow `bytes`. There are fewer than 64.
    held: u128,
    held_bits: u8,
}

#[derive(Clone, Copy)]
pub struct BitReader<'a> {
    padded: &'a [u8],
    /// How many bits have been read.
    pub position: usize,
}

/// The fewest bits that hold `number`.
#[inline(always)]
pub fn width_of(number: u64) -> u8 {
    (u64::BITS - number.leading_zeros()) as u8
}

/// The greatest number of so many bits.
#[inline(always)]
pub fn mask_of(width: u8) -> u64 {
    ((1u128 << width) - 1) as u64
}

impl BitWriter {
    /// `number` must fit in `width` bits.
    #[inline(always)]
    pub fn put(&mut self, number: u64, width: u8) {
        self.held |= u128::from(number) << self.held_bits;
        self.held_bits += width;
        if self.held_bits >= 64 {
            self.bytes.extend_from_slice(&(self.held as u64).to_le_bytes());
            self.held >>= 64;
            self.held_bits -= 64;
        }
    }

    /// Fills the last byte with zeros.
    pub fn finish(mut self) -> Vec<u8> {
        self.bytes.extend_from_slice(&self.held.to_le_bytes()[..self.held_bits.div_ceil(8).into()]);
        self.bytes
    }
}

impl<'a> BitReader<'a> {
    pub fn at(padded: &'a [u8], position: usize) -> Self {
        Self { padded, position }
    }

    /// Returns 0 beyond the end, so the caller should check [`Self::position`] once it has read all that it needs.
    #[inline(always)]
    pub fn get(&mut self, width: u8) -> u64 {
        self.get_masked(width, mask_of(width))
    }

    /// The same, for a caller that has kept the width's mask.
    #[inline(always)]
    pub fn get_masked(&mut self, width: u8, mask: u64) -> u64 {
        let start = self.position / 8;
        let bytes = self.padded.get(start..start + PADDING_BYTES).and_then(|bytes| bytes.try_into().ok());
        let number = (bytes.map_or(0, u128::from_le_bytes) >> (self.position % 8)) as u64;
        self.position += usize::from(width);
        number & mask
    }
}
