//! Streams of numbers of 0 to 64 bits, with the lowest bit first.

/// A reader's input ends in so many bytes of padding. A load of eight bytes at any `u8` offset stays within them.
pub const PADDING_BYTES: usize = 256 + 8;
/// One such load holds a number of so many bits, wherever in a byte it begins.
pub const NARROW_BITS_MAX: u8 = 56;

#[derive(Default)]
pub struct BitWriter {
    bytes: Vec<u8>,
    /// The bits that follow `bytes`. There are fewer than 8.
    held: u64,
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
    pub fn with_capacity(bytes: usize) -> Self {
        Self { bytes: Vec::with_capacity(bytes), ..Self::default() }
    }

    /// `number` must fit in `width` bits.
    #[inline(always)]
    pub fn put(&mut self, number: u64, width: u8) {
        if width > 0 {
            self.put_all(&[number], &[width]);
        }
    }

    /// The same for up to 32 numbers. Each takes one store, and no branch unless it is wider than [`NARROW_BITS_MAX`].
    #[inline(always)]
    pub fn put_all(&mut self, numbers: &[u64], widths: &[u8]) {
        let (mut buffer, mut length) = ([0; PADDING_BYTES], 0);
        let (mut held, mut held_bits) = (self.held, self.held_bits);
        let mut put_narrow = |number: u64, width: u8| {
            held |= number << held_bits;
            held_bits += width;
            buffer[length..length + 8].copy_from_slice(&held.to_le_bytes());
            length += usize::from(held_bits / 8);
            held >>= held_bits & !7;
            held_bits %= 8;
        };
        for (&number, &width) in numbers.iter().zip(widths) {
            if width <= NARROW_BITS_MAX {
                put_narrow(number, width);
            } else {
                put_narrow(number & mask_of(32), 32);
                put_narrow(number >> 32, width - 32);
            }
        }
        self.bytes.extend_from_slice(&buffer[..length]);
        (self.held, self.held_bits) = (held, held_bits);
    }

    /// Fills the last byte with zeros.
    pub fn finish(mut self) -> Vec<u8> {
        self.bytes.extend((self.held_bits > 0).then_some(self.held as u8));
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
        let bytes = self.padded.get(self.position / 8..).and_then(<[u8]>::first_chunk);
        let number = (bytes.map_or(0, |&bytes| u128::from_le_bytes(bytes)) >> (self.position % 8)) as u64;
        self.position += usize::from(width);
        number & mask_of(width)
    }

    /// The same for up to 32 numbers, none of which is wider than [`NARROW_BITS_MAX`]. It checks the bounds only once.
    #[inline(always)]
    pub fn get_narrow(&mut self, numbers: &mut [i64], mut next_width: impl FnMut() -> u8) {
        let window = self.padded.get(self.position / 8..).and_then(<[u8]>::first_chunk);
        let window: &[u8; PADDING_BYTES] = window.unwrap_or(&[0; _]);
        let mut bit = self.position % 8;
        for number in numbers {
            let width = next_width();
            let word = window[usize::from((bit / 8) as u8)..].first_chunk().expect("the window has room for a load");
            *number = (u64::from_le_bytes(*word) >> (bit % 8) & !(u64::MAX << width)) as i64;
            bit += usize::from(width);
        }
        self.position = self.position / 8 * 8 + bit;
    }
}
