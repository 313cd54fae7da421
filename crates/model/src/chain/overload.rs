//! How validators say that the network cannot carry all its visitors, so that the rest need not dial every server to find out.

use crate::{Committee, Domain, Hash, SecretKey, Signature, Timestamp, digest};
use borsh::BorshSerialize;
use std::time::Duration;

/// A validator's word that, at that time, it had room for only a part of the new visitors.
/// It never makes a client accept anything. Those of n - f validators, or of 2f + 1 whose links are full, can end a query before it
/// has called a server.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct OverloadNote {
    pub server: u16,
    pub time: Timestamp,
    /// How many of a hundred new visitors should stay away, plus [`Self::FULL_LINK`] if that is the cause.
    pub percent: u8,
    pub signature: Signature,
}

impl OverloadNote {
    pub const PATH: &str = "/v1/overload";
    pub const BYTES: usize = 75;
    /// A few full links can stop the chain within seconds, so 2f + 1 notes with this bit count as much as a quorum's.
    pub const FULL_LINK: u8 = 0x80;
    /// It must outlast the way through a full link, a publisher and a web host. A replay can draw out an overload by this much.
    pub const LIFE: Duration = Duration::from_secs(15);

    pub fn sign(network: Hash, server: u16, key: &SecretKey, time: Timestamp, percent: u8) -> Self {
        Self { server, time, percent, signature: key.sign(&message(network, time, percent).0) }
    }

    /// Whether it is fresh at `now`, and signed by the validator that it names.
    pub fn holds(&self, network: Hash, committee: &Committee, now: Timestamp) -> bool {
        let key = committee.0.get(usize::from(self.server));
        self.time.0.abs_diff(now.0) <= Self::LIFE.as_millis() as u64
            && key.is_some_and(|key| key.signed(&message(network, self.time, self.percent).0, &self.signature))
    }

    /// Reads notes that follow one another, as in [`crate::Checked::overload`].
    pub fn decode_all(bytes: &[u8]) -> impl Iterator<Item = Self> {
        bytes.as_chunks::<{ Self::BYTES }>().0.iter().map(Self::decode)
    }

    /// It is written out, since a derived decoder would add to a browser's first download.
    fn decode(bytes: &[u8; Self::BYTES]) -> Self {
        let [a, b, t0, t1, t2, t3, t4, t5, t6, t7, percent, signature @ ..] = *bytes;
        let time = Timestamp(u64::from_le_bytes([t0, t1, t2, t3, t4, t5, t6, t7]));
        Self { server: u16::from_le_bytes([a, b]), time, percent, signature: Signature(signature) }
    }
}

fn message(network: Hash, time: Timestamp, percent: u8) -> Hash {
    let mut bytes = [percent; 41];
    bytes[..32].copy_from_slice(&network.0);
    bytes[32..40].copy_from_slice(&time.0.to_le_bytes());
    digest(Domain::Overload, &bytes)
}
