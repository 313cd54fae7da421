//! The varints of [`troth_model::wire`], eight bytes at a time.
//!
//! Summaries are nothing but varints, and writing one row codes about a thousand. This is several times as much code as the
//! plain loops, so it is kept from the clients, which a browser downloads.

use fearless_simd::{prelude::*, u64x8};
use troth_model::{Malformed, wire::Reader};

/// What [`put`] may write to, however short the number is.
pub const ROOM_BYTES: usize = 10;
/// The bit of each byte that says that another byte follows.
const CONTINUES: u64 = 0x8080_8080_8080_8080;
/// In each step of [`spread`], the bits that stay, those that move, and how far.
const SPREADING: [(u64, u64, u32); 3] = [
    (0x0000_0000_0fff_ffff, 0x00ff_ffff_f000_0000, 4),
    (0x0000_3fff_0000_3fff, 0x0fff_c000_0fff_c000, 2),
    (0x007f_007f_007f_007f, 0x3f80_3f80_3f80_3f80, 1),
];

/// Writes `n` at `start`, and returns where it ends.
#[inline(always)]
pub fn put(buffer: &mut [u8], start: usize, n: u64) -> usize {
    let out = &mut buffer[start..start + ROOM_BYTES];
    if n < 0x80 {
        out[0] = n as u8;
        return start + 1;
    }
    let spread = spread(n);
    if n >> 56 != 0 {
        out[..8].copy_from_slice(&(spread | CONTINUES).to_le_bytes());
        // The number's top bit also says that a tenth byte follows.
        out[8..].copy_from_slice(&[(n >> 56) as u8, 1]);
        return start + 9 + (n >> 63) as usize;
    }
    let top_bit = (spread | 1).ilog2();
    out[..8].copy_from_slice(&(spread | CONTINUES & ((1 << top_bit) - 1)).to_le_bytes());
    start + top_bit as usize / 8 + 1
}

/// The varints of eight numbers: the first eight bytes of each and how many of those count, and the same for the other two.
#[inline(always)]
pub fn words<S: Simd>(numbers: u64x8<S>) -> [(u64x8<S>, u64x8<S>); 2] {
    let mut spread = numbers;
    for (kept, moved, shift) in SPREADING {
        spread = (spread & kept) | (spread & moved) << shift;
    }
    let tops = numbers >> 56;
    let is_long = (tops + 0xff) >> 8;
    // The top bit of each byte that has one after it which is not zero.
    let mut continues = ((spread + !CONTINUES) & CONTINUES) >> 8 | is_long << 63;
    for shift in [8, 16, 32] {
        continues |= continues >> shift;
    }
    let mut counts = continues >> 7;
    for shift in [8, 16, 32] {
        counts += counts >> shift;
    }
    [(spread | continues, (counts & 0xff) + 1 - is_long), (tops | 1 << 8, is_long + (numbers >> 63))]
}

#[inline(always)]
pub fn length(n: u64) -> usize {
    (n | 1).ilog2() as usize / 7 + 1
}

#[inline(always)]
pub fn read(reader: &mut Reader) -> Result<u64, Malformed> {
    let Some((word @ [0x80..=0xff, ..], rest)) = reader.0.split_first_chunk::<8>() else { return reader.varint() };
    let word = u64::from_le_bytes(*word);
    let last_bytes = !word & CONTINUES;
    if last_bytes != 0 {
        reader.0 = &reader.0[last_bytes.trailing_zeros() as usize / 8 + 1..];
        return Ok(gather(word & (last_bytes ^ (last_bytes - 1))));
    }
    // Half of all random numbers have a tenth byte, so this does not branch on that.
    let &[ninth, tenth, ..] = rest else { return reader.varint() };
    if (ninth >= 0x80) & (tenth != 1) {
        return reader.varint();
    }
    reader.0 = &rest[1 + usize::from(ninth >> 7)..];
    Ok(gather(word) | u64::from(ninth) << 56)
}

/// Puts each seven of the low 56 bits into a byte of their own.
#[inline(always)]
fn spread(n: u64) -> u64 {
    SPREADING.iter().fold(n, |n, &(kept, moved, shift)| (n & kept) | (n & moved) << shift)
}

/// The reverse. It ignores the top bit of each byte.
#[inline(always)]
fn gather(n: u64) -> u64 {
    let n = (n & 0x007f_007f_007f_007f) | (n & 0x7f00_7f00_7f00_7f00) >> 1;
    let n = (n & 0x0000_3fff_0000_3fff) | (n & 0x3fff_0000_3fff_0000) >> 2;
    (n & 0x0fff_ffff) | (n & 0x0fff_ffff_0000_0000) >> 4
}

#[test]
fn varints_of_every_length_are_those_of_the_wire() {
    for n in (0..64).flat_map(|bit| [(1 << bit) - 1, 1 << bit, u64::MAX >> bit, 0x9e37_79b9_7f4a_7c15 >> bit]) {
        let mut plain = Vec::new();
        troth_model::wire::put_varint(&mut plain, n);
        let mut quick = [0; ROOM_BYTES];
        let end = put(&mut quick, 0, n);
        assert_eq!((&quick[..end], length(n)), (&plain[..], plain.len()));
        for level in [fearless_simd::Level::new(), fearless_simd::Level::baseline()] {
            let words = fearless_simd::dispatch!(level, simd => {
                words(u64x8::splat(simd, n)).map(|(bytes, length)| bytes[7].to_le_bytes()[..length[7] as usize].to_vec())
            });
            assert_eq!(words.concat(), plain);
        }
        for rest in [&[][..], &[0; 9], &[0xff; 9]] {
            let bytes = [&plain, rest].concat();
            let mut reader = Reader(&bytes);
            assert_eq!((read(&mut reader), reader.0), (Ok(n), rest));
        }
        assert!(read(&mut Reader(&plain[..end - 1])).is_err());
    }
}
