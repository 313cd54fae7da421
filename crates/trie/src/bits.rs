//! Keys as strings of bits, highest first.

pub fn is_set(key: &[u8], bit: usize) -> bool {
    key.get(bit / 8).is_some_and(|byte| byte << (bit % 8) & 0x80 != 0)
}

/// The first bit at which they differ, or `usize::MAX` if one starts with the other.
pub fn fork(a: &[u8], b: &[u8]) -> usize {
    let differing = a.iter().zip(b).position(|(a, b)| a != b);
    differing.map_or(usize::MAX, |byte| 8 * byte + (a[byte] ^ b[byte]).leading_zeros() as usize)
}

/// Appends the first `bits` bits of `key`, padded with zeros to a whole byte.
pub fn push_prefix(key: &[u8], bits: usize, out: &mut Vec<u8>) {
    out.extend_from_slice(&key[..bits / 8]);
    if !bits.is_multiple_of(8) {
        out.push(key[bits / 8] & !(0xff >> (bits % 8)));
    }
}
