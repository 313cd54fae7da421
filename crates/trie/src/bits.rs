//! Keys as strings of bits, highest first.

#[inline(always)]
pub fn is_set(key: &[u8], bit: usize) -> bool {
    key.get(bit / 8).is_some_and(|byte| byte << (bit % 8) & 0x80 != 0)
}

/// The first bit at which they differ, or `usize::MAX` if one starts with the other.
#[inline]
pub fn fork(a: &[u8], b: &[u8]) -> usize {
    let Some(last_word) = a.len().min(b.len()).checked_sub(8) else { return fork_by_bytes(a, b) };
    let word = |key: &[u8], start: usize| u64::from_be_bytes(*key[start..].first_chunk().expect("both have it"));
    let mut start = 0;
    loop {
        let difference = word(a, start) ^ word(b, start);
        if difference != 0 {
            return 8 * start + difference.leading_zeros() as usize;
        }
        if start == last_word {
            return usize::MAX;
        }
        start = last_word.min(start + 8);
    }
}

fn fork_by_bytes(a: &[u8], b: &[u8]) -> usize {
    let differing = a.iter().zip(b).position(|(a, b)| a != b);
    differing.map_or(usize::MAX, |byte| 8 * byte + (a[byte] ^ b[byte]).leading_zeros() as usize)
}

#[test]
fn keys_of_any_lengths_fork_at_their_first_different_bit() {
    for (length, other_length) in (0..28).flat_map(|one| (0..28).map(move |other| (one, other))) {
        for bit in 0..8 * length {
            let mut key = vec![0x5a; length];
            key[bit / 8] ^= 0xff >> (bit % 8);
            key[bit / 8 + 1..].fill(0);
            assert_eq!(fork(&key, &vec![0x5a; other_length]), if bit < 8 * other_length { bit } else { usize::MAX });
        }
    }
}
