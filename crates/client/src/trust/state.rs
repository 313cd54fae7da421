//! What a client must not forget.

use crate::{
    Certifier,
    turns::{Turn, Turns},
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::sync::Arc;
use troth_model::{Catalogue, Hash, Header, Height, Malformed, wire};
use troth_verify::{CertifiedHeader, Fork, Rejection};

/// Store this whenever it changes, and before handing over the answer that changed it. Otherwise a crash would let a
/// server show this client an older state than it has already seen.
#[derive(Clone, Debug)]
pub struct TrustedState {
    pub(crate) newest: Option<CertifiedHeader>,
    pub(crate) catalogue: Arc<Catalogue>,
    pub(crate) fork: Option<Fork>,
    /// Losing this costs only time. It is stored after the rest, if any request has the turn.
    pub(crate) turns: Turns,
}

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
    Damaged(Rejection),
}

impl TrustedState {
    /// The version of a client's home, which is the first byte of this record. It covers the outbox too, and is independent
    /// of the wire's version.
    pub const VERSION: u8 = 1;
    /// No version will be higher, so that a file which was overwritten with text is not taken for a newer one.
    const VERSION_MAX: u8 = 31;
    pub const BYTES_MAX: usize = Catalogue::BYTES_MAX + Fork::BYTES_MAX + (64 << 10);

    /// Of a client that has seen nothing.
    pub fn blank(certifier: &Certifier) -> Self {
        Self { newest: None, catalogue: certifier.trust().catalogue().clone(), fork: None, turns: Turns::default() }
    }

    /// No answer from below this height is accepted.
    pub fn floor(&self) -> Height {
        self.newest.as_ref().map_or(Height(0), |newest| newest.header().height)
    }

    /// What stopped this client, if anything has.
    pub fn fork(&self) -> Option<&Fork> {
        self.fork.as_ref()
    }

    /// The catalogue under the newest header.
    pub fn catalogue(&self) -> &Arc<Catalogue> {
        &self.catalogue
    }

    pub fn encode(&self, certifier: &Certifier) -> Vec<u8> {
        let signed = |header: &CertifiedHeader| (header.header().clone(), header.certificate().to_vec());
        let is_changed = self.catalogue.hash() != certifier.trust().catalogue().hash();
        let mut bytes = wire::encode(&Stored {
            version: Self::VERSION,
            newest: self.newest.as_ref().map(signed),
            catalogue: is_changed.then(|| self.catalogue.bytes().to_vec()),
            fork: self.fork.as_ref().map(Fork::encode),
        });
        bytes.extend(self.turns.turn.iter().flat_map(wire::encode));
        bytes
    }

    /// Headers are certified again, which refuses those that are damaged or of another network.
    pub fn decode(bytes: &[u8], certifier: &Certifier) -> Result<Self, StateError> {
        match *bytes {
            [Self::VERSION, ..] => Self::decode_current(bytes, certifier).map_err(StateError::Damaged),
            [version @ Self::VERSION..=Self::VERSION_MAX, ..] => Err(StateError::Newer(version)),
            _ => Err(StateError::Damaged(Malformed("record of what was seen: it is in no known version").into())),
        }
    }

    fn decode_current(bytes: &[u8], certifier: &Certifier) -> Result<Self, Rejection> {
        let what = "record of what was seen";
        let (stored, turn) = match wire::decode::<Stored>(bytes, Self::BYTES_MAX, what) {
            Ok(stored) => (stored, None),
            Err(_) => wire::decode::<(Stored, Turn)>(bytes, Self::BYTES_MAX, what)
                .map(|(stored, turn)| (stored, Some(turn)))?,
        };
        let certify = |(header, certificate): Signed| certifier.certify(header, &certificate);
        let mut memory = Self { newest: stored.newest.map(certify).transpose()?, ..Self::blank(certifier) };
        memory.turns.turn = turn;
        if let Some(catalogue) = stored.catalogue {
            memory.catalogue = Catalogue::decode(&catalogue)?.into();
        }
        memory.fork = stored.fork.map(|fork| Fork::decode(&fork, certifier.trust())).transpose()?;
        Ok(memory)
    }

    /// The header's hash fixes the catalogue, and which servers signed it makes no difference.
    fn essence(&self) -> (Option<Hash>, bool, Option<Turn>) {
        (self.newest.as_ref().map(CertifiedHeader::hash), self.fork.is_some(), self.turns.turn)
    }
}

impl PartialEq for TrustedState {
    fn eq(&self, other: &Self) -> bool {
        self.essence() == other.essence()
    }
}
