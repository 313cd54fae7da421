//! The validators' keys, as the consensus engine holds them.

use commonware_codec::DecodeExt;
use commonware_utils::ordered::Set;
use troth_model::Committee;

use crate::Error;

/// A server's public key, as the engine holds it.
pub type PeerKey = commonware_cryptography::ed25519::PublicKey;

/// The committee's keys. The engine numbers them in sorted order, which must therefore be the committee's order too.
pub fn peer_keys(committee: &Committee) -> Result<Set<PeerKey>, Error> {
    let Committee(keys) = committee;
    if !(1..=usize::from(u16::MAX)).contains(&keys.len()) || !keys.is_sorted_by(|a, b| a < b) {
        return Err(Error::BadCommittee);
    }
    let keys: Result<Vec<_>, _> = keys.iter().map(|key| PeerKey::decode(key.0.to_vec())).collect();
    keys.map(Set::from_iter_dedup).map_err(|_| Error::BadCommittee)
}
