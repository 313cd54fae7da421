//! What a client must not forget.

use crate::{
    SignatureCache,
    trust::addresses::AddressBook,
    turns::{Turn, Turns},
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::sync::Arc;
use troth_model::{Catalogue, EpochProof, Hash, Header, Height, History, Malformed, Restart, Timestamp, wire};
use troth_verify::{CertifiedHeader, Fork, Rejection, TrustAnchor};

/// Store this whenever it changes, and before handing over the answer that changed it. Otherwise a crash would let a
/// server show this client an older state than it has already seen.
#[derive(Clone, Debug)]
pub struct TrustedState {
    pub(crate) newest: Option<CertifiedHeader>,
    /// When it accepted `newest` by the device's clock, or that header's date if that is earlier. The network's own time may run
    /// far ahead, so a date alone cannot show how long the device has slept.
    pub(crate) heard_at: Timestamp,
    pub(crate) catalogue: Arc<Catalogue>,
    pub(crate) fork: Option<Fork>,
    /// The newest epoch that it knows. Its [`SignatureCache`] holds the proofs.
    pub(crate) epoch: u64,
    pub(crate) addresses: AddressBook,
    /// Losing this costs only time. It is stored after the rest, if any request has the turn.
    pub(crate) turns: Turns,
}

/// From version 2 on, the proofs of all ended epochs and an [`AddressBook`] with its checksum follow this. From version 3
/// on, the catalogue's hash comes next, and from version 4 on, [`TrustedState::heard_at`] and its
/// complement. The turn is last.
#[derive(BorshSerialize, BorshDeserialize)]
struct Stored {
    version: u8,
    newest: Option<Signed>,
    /// Absent while it is the network's first.
    catalogue: Option<Vec<u8>>,
    fork: Option<Vec<u8>>,
}

type Signed = (Header, Vec<u8>);

/// Why a stored [`TrustedState`] cannot be used. Either way it must be left as it is.
#[derive(Debug, PartialEq, Eq)]
pub enum StateError {
    /// It is in this version, which is above [`TrustedState::VERSION`].
    Newer(u8),
    /// It is in the history that this restart began, and `network.json` proves epochs of one that was given up.
    Restarted(Restart),
    Damaged(Rejection),
}

impl TrustedState {
    /// The version of a client's home, which is the first byte of this record. It covers the outbox too, and is independent
    /// of the wire's version.
    pub const VERSION: u8 = 4;
    /// No version will be higher, so that a file which was overwritten with text is not taken for a newer one.
    const VERSION_MAX: u8 = 31;
    pub const BYTES_MAX: usize = Catalogue::BYTES_MAX + Fork::BYTES_MAX + EpochProof::ALL_BYTES_MAX + (256 << 10);

    /// Of a client that has seen nothing.
    pub fn blank(signature_cache: &SignatureCache) -> Self {
        let (catalogue, epoch) = (signature_cache.catalogue().clone(), signature_cache.listed().epoch());
        Self {
            newest: None,
            heard_at: Timestamp(0),
            catalogue,
            fork: None,
            epoch,
            addresses: AddressBook::default(),
            turns: Turns::default(),
        }
    }

    /// No answer from below this height is accepted.
    pub fn floor(&self) -> Height {
        self.newest.as_ref().map_or(Height(0), |newest| newest.header().height)
    }

    /// That of its newest header.
    pub fn history(&self) -> Option<History> {
        self.newest.as_ref().map(CertifiedHeader::history)
    }

    pub(crate) fn newest_header(&self) -> Option<Header> {
        self.newest.as_ref().map(|newest| newest.header().clone())
    }

    /// The newest epoch whose committee it knows.
    pub fn epoch(&self) -> u64 {
        self.epoch
    }

    /// What stopped this client, if anything has.
    pub fn fork(&self) -> Option<&Fork> {
        self.fork.as_ref()
    }

    /// The catalogue under the newest header, or the network's first if the stored one could not be checked.
    pub fn catalogue(&self) -> &Arc<Catalogue> {
        &self.catalogue
    }

    pub fn encode(&self, signature_cache: &SignatureCache) -> Vec<u8> {
        let signed = |header: &CertifiedHeader| (header.header().clone(), header.certificate().to_vec());
        let is_changed = self.catalogue.hash() != signature_cache.catalogue().hash();
        let mut bytes = wire::encode(&Stored {
            version: Self::VERSION,
            newest: self.newest.as_ref().map(signed),
            catalogue: is_changed.then(|| self.catalogue.bytes().to_vec()),
            fork: self.fork.as_ref().map(Fork::encode),
        });
        wire::put_bytes(&mut bytes, &EpochProof::encode_all(&signature_cache.trust().proofs()[..self.epoch as usize]));
        wire::put(&mut bytes, &(&self.addresses, self.addresses.checksum(), self.catalogue.hash()));
        wire::put(&mut bytes, &(self.heard_at.0, !self.heard_at.0));
        bytes.extend(self.turns.turn.iter().flat_map(wire::encode));
        bytes
    }

    /// Headers are certified again, which refuses those that are damaged or of another network.
    pub fn decode(bytes: &[u8], signature_cache: &SignatureCache) -> Result<Self, StateError> {
        match *bytes {
            [1..=Self::VERSION, ..] => {
                Self::decode_known(bytes, signature_cache).map_err(|rejection| match rejection {
                    Rejection::Restarted(restart) => StateError::Restarted(restart),
                    damage => StateError::Damaged(damage),
                })
            }
            [version @ 1..=Self::VERSION_MAX, ..] => Err(StateError::Newer(version)),
            _ => Err(StateError::Damaged(Malformed("record of what was seen: it is in no known version").into())),
        }
    }

    fn decode_known(bytes: &[u8], signature_cache: &SignatureCache) -> Result<Self, Rejection> {
        let (what, mut reader) = ("record of what was seen", wire::Reader(bytes));
        if bytes.len() > Self::BYTES_MAX {
            return Err(Malformed("message: it is too long").into());
        }
        let stored: Stored = reader.get(what)?;
        let (proofs, addresses) = match stored.version {
            1 => Default::default(),
            _ => {
                let proofs = EpochProof::decode_all(reader.bytes()?)?;
                let (addresses, checksum): (AddressBook, Hash) = reader.get(what)?;
                (proofs, Some(addresses).filter(|book| book.checksum() == checksum).ok_or(Malformed(what))?)
            }
        };
        let catalogue_hash: Option<Hash> = (stored.version >= 3).then(|| reader.get(what)).transpose()?;
        let (heard_at, complement): (u64, u64) = if stored.version >= 4 { reader.get(what)? } else { (0, !0) };
        let heard_at = (heard_at == !complement).then_some(Timestamp(heard_at)).ok_or(Malformed(what))?;
        let turn = (!reader.0.is_empty()).then(|| wire::decode::<Turn>(reader.0, Self::BYTES_MAX, what)).transpose()?;

        if is_left_behind(signature_cache.listed(), &proofs, stored.newest.as_ref().map(|(header, _)| header))? {
            return Ok(Self::blank(signature_cache));
        }
        // A newer network.json may contradict the home. That is a fork and not damage, and `Client::recall` will find it.
        let (followed, trust) = (signature_cache.follow(&proofs), signature_cache.trust());
        let certify = |(header, certificate): Signed| match signature_cache.certify(header.clone(), &certificate) {
            Err(Rejection::OutsideEpoch(_) | Rejection::Abandoned(_)) => {
                trust.as_of(header.epoch).certify(header, &certificate)
            }
            certified => certified,
        };
        if let Err(Rejection::Restarted(restart) | Rejection::Abandoned(restart)) = followed {
            return Err(Rejection::Restarted(restart));
        }
        let newest = match trust.rival(&proofs, 0)? {
            Some(rival) => Some(rival),
            None => followed.and_then(|()| stored.newest.map(certify).transpose())?,
        };
        // An older home has only its header's date to go by.
        let heard_at = newest.as_ref().filter(|_| stored.version < 4).map_or(heard_at, |newest| newest.header().time);
        let epoch = trust.epoch().min(proofs.len() as u64);
        let mut memory = Self { newest, heard_at, epoch, addresses, ..Self::blank(signature_cache) };
        memory.turns.turn = turn;
        // Nothing would show damage to the catalogue of an older version, so it is left out. The next reply brings it again.
        if let Some(hash) = catalogue_hash {
            if let Some(catalogue) = stored.catalogue {
                memory.catalogue = Catalogue::decode(&catalogue)?.succeeding(signature_cache.catalogue()).into();
            }
            if memory.catalogue.hash() != hash {
                return Err(Malformed(what).into());
            }
        }
        memory.fork = stored.fork.map(|fork| Fork::decode(&fork, &trust)).transpose()?;
        Ok(memory)
    }

    /// Which servers signed the header makes no difference.
    fn essence(&self) -> (Option<Hash>, Hash, bool, u64, &AddressBook, Option<Turn>) {
        let newest = self.newest.as_ref().map(CertifiedHeader::hash);
        (newest, self.catalogue.hash(), self.fork.is_some(), self.epoch, &self.addresses, self.turns.turn)
    }
}

/// Whether the `listed` anchor, which is that of `network.json`, proves a restart that a home with these `proofs` and this `newest`
/// header has not followed. Giving a client such a file is how it is told to, so what it has seen no longer binds it.
fn is_left_behind(listed: &TrustAnchor, proofs: &[EpochProof], newest: Option<&Header>) -> Result<bool, Rejection> {
    let mut ends = listed.proofs().iter().map(|proof| &proof.header);
    let Some(restart) = ends.rfind(|header| header.is_restart()) else { return Ok(false) };
    let has_proof = proofs.iter().any(|proof| proof.header == *restart);
    if has_proof && newest.is_none_or(|newest| newest.epoch > restart.epoch || newest == restart) {
        return Ok(false);
    }
    // Damage must not pass for another history.
    listed.as_of(0).follow(proofs)?;
    Ok(!matches!(listed.follow(proofs), Err(Rejection::Restarted(_))))
}

impl PartialEq for TrustedState {
    fn eq(&self, other: &Self) -> bool {
        self.essence() == other.essence()
    }
}
