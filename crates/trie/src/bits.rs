//! Keys as strings of bits, highest first.

pub fn is_set(key: &[u8], bit: usize) -> bool {
    key.get(bit / 8).is_some_and(|byte| byte << (bit % 8) & 0x80 != 0)
}

/// The first bit at which they differ, or `usize::MAX` if one starts with the other.
pub fn fork(a: &[u8], b: &[u8]) -> usize {
    let differing = a.iter().zip(b).position(|(a, b)| a != b);
    differing.map_or(usize::MAX, |byte| 8 * byte + (a[byte] ^ b[byte]).leading_zeros() as usize)
}
