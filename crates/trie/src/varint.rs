//! The varints of [`troth_model::wire`], eight bytes at a time.
//!
//! Summaries are nothing but varints, and a row's writes code about a thousand. This is several times as much code as the
//! plain loops, so it is kept from the clients, which a browser downloads.

use troth_model::{Malformed, wire::Reader};

/// What [`Coder::put`] may write to, however short the number is.
pub const ROOM_BYTES: usize = 10;
/// The bit of each byte that says that another byte follows.
const CONTINUES: u64 = 0x8080_8080_8080_8080;

pub trait Coder: Copy {
    /// Puts each seven of the low 56 bits into a byte of their own.
    fn spread(self, n: u64) -> u64;
    /// The reverse. It ignores the top bit of each byte.
    fn gather(self, bytes: u64) -> u64;

    /// Writes `n` at `start`, and returns where it ends.
    #[inline(always)]
    fn put(self, buffer: &mut [u8], start: usize, n: u64) -> usize {
        let out = &mut buffer[start..start + ROOM_BYTES];
        let spread = self.spread(n);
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

    #[inline(always)]
    fn read(self, reader: &mut Reader) -> Result<u64, Malformed> {
        let Some((word, rest)) = reader.0.split_first_chunk() else { return reader.varint() };
        let word = u64::from_le_bytes(*word);
        let last_bytes = !word & CONTINUES;
        if last_bytes != 0 {
            reader.0 = &reader.0[last_bytes.trailing_zeros() as usize / 8 + 1..];
            return Ok(self.gather(word & (last_bytes ^ (last_bytes - 1))));
        }
        let [ninth @ ..0x80, rest @ ..] = rest else { return reader.varint() };
        reader.0 = rest;
        Ok(self.gather(word) | u64::from(*ninth) << 56)
    }
}

#[derive(Clone, Copy)]
pub struct Portable;

impl Coder for Portable {
    #[inline(always)]
    fn spread(self, n: u64) -> u64 {
        let n = (n & 0x0fff_ffff) | (n & 0x00ff_ffff_f000_0000) << 4;
        let n = (n & 0x0000_3fff_0000_3fff) | (n & 0x0fff_c000_0fff_c000) << 2;
        (n & 0x007f_007f_007f_007f) | (n & 0x3f80_3f80_3f80_3f80) << 1
    }

    #[inline(always)]
    fn gather(self, n: u64) -> u64 {
        let n = (n & 0x007f_007f_007f_007f) | (n & 0x7f00_7f00_7f00_7f00) >> 1;
        let n = (n & 0x0000_3fff_0000_3fff) | (n & 0x3fff_0000_3fff_0000) >> 2;
        (n & 0x0fff_ffff) | (n & 0x0fff_ffff_0000_0000) >> 4
    }
}

/// BMI2 spreads or gathers bits in one instruction. Some processors without AVX-512 have it too, but take hundreds of cycles.
#[cfg(target_arch = "x86_64")]
pub mod bmi2 {
    use super::{CONTINUES, Coder};
    use fearless_simd::{Avx512, Level, kernel};
    use std::{
        arch::x86_64::{_pdep_u64, _pext_u64},
        sync::LazyLock,
    };

    pub static CODER: LazyLock<Option<Avx512>> = LazyLock::new(|| Level::new().as_avx512());

    kernel!(
        #[inline(always)]
        fn spread(_token: Avx512, n: u64) -> u64 {
            _pdep_u64(n, !CONTINUES)
        }
    );

    kernel!(
        #[inline(always)]
        fn gather(_token: Avx512, bytes: u64) -> u64 {
            _pext_u64(bytes, !CONTINUES)
        }
    );

    impl Coder for Avx512 {
        #[inline(always)]
        fn spread(self, n: u64) -> u64 {
            spread(self, n)
        }

        #[inline(always)]
        fn gather(self, bytes: u64) -> u64 {
            gather(self, bytes)
        }
    }
}

/// Evaluates `$body` with the quickest [`Coder`] that this processor has. All that uses the coder must be inlined into it.
macro_rules! with_best_coder {
    ($coder:ident => $body:expr) => {
        'best: {
            #[cfg(target_arch = "x86_64")]
            if let Some($coder) = *$crate::varint::bmi2::CODER {
                break 'best fearless_simd::Simd::vectorize(
                    $coder,
                    #[inline(always)]
                    || $body,
                );
            }
            let $coder = $crate::varint::Portable;
            $body
        }
    };
}
pub(crate) use with_best_coder;

#[test]
fn varints_of_every_length_are_those_of_the_wire() {
    fn check(coder: impl Coder) {
        for n in (0..64).flat_map(|bit| [(1 << bit) - 1, 1 << bit, u64::MAX >> bit, 0x9e37_79b9_7f4a_7c15 >> bit]) {
            let mut plain = Vec::new();
            troth_model::wire::put_varint(&mut plain, n);
            let mut quick = [0; ROOM_BYTES];
            let end = coder.put(&mut quick, 0, n);
            assert_eq!(quick[..end], plain);
            for rest in [&[][..], &[0; 9], &[0xff; 9]] {
                let bytes = [&plain, rest].concat();
                let mut reader = Reader(&bytes);
                assert_eq!((coder.read(&mut reader), reader.0), (Ok(n), rest));
            }
            assert!(coder.read(&mut Reader(&plain[..end - 1])).is_err());
        }
    }
    check(Portable);
    with_best_coder!(coder => check(coder));
}
