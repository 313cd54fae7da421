//! PostgreSQL's UUID.

use crate::Hash;
use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Uuid(pub [u8; 16]);

impl Uuid {
    /// A UUID of version 4.
    pub fn from_random(Hash(random): Hash) -> Self {
        let mut bytes: [u8; 16] = std::array::from_fn(|n| random[n]);
        (bytes[6], bytes[8]) = (bytes[6] & 0x0f | 0x40, bytes[8] & 0x3f | 0x80);
        Self(bytes)
    }

    /// Reads 32 hex digits. As in PostgreSQL, a hyphen may follow any four of them, and braces may surround them all.
    pub fn parse(text: &str) -> Option<Self> {
        let text = text.strip_prefix('{').map_or(Some(text), |rest| rest.strip_suffix('}'))?;
        let are_groups_whole = text.split('-').all(|group| !group.is_empty() && group.len() % 4 == 0);
        hex::decode(text.replace('-', "")).ok().filter(|_| are_groups_whole)?.try_into().ok().map(Self)
    }
}

impl fmt::Display for Uuid {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let mut text = hex::encode(self.0);
        [20, 16, 12, 8].into_iter().for_each(|place| text.insert(place, '-'));
        f.write_str(&text)
    }
}
