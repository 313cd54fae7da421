//! Where a validator stands. Validators share a site if one event, such as a fire or a power cut, can take them all.

use crate::{Cell, PublicKey, Reason, Version};
use borsh::{BorshDeserialize, BorshSerialize};

/// A row of `troth_sites`. Nothing proves it, and only warnings depend on it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Site {
    pub server: PublicKey,
    pub name: String,
}

impl Site {
    pub const NAME_BYTES_MAX: usize = 64;

    pub fn check_name(name: &str) -> Result<(), Reason> {
        let is_sound = (1..=Self::NAME_BYTES_MAX).contains(&name.len()) && !name.contains('\0');
        is_sound.then_some(()).ok_or(Reason::InvalidSite { limit: Self::NAME_BYTES_MAX as u32 })
    }

    pub fn to_row(&self, since: Version) -> [Cell<'_>; 4] {
        [Cell::Int(since.0), Cell::Null, Cell::Bytes(&self.server.0), Cell::Bytes(self.name.as_bytes())]
    }
}
