//! Gives a validator its operator's word that the network may start again from old data.
//!
//! A copy of a folder does not know how far the chain went after it was made, so any validator that is absent may hold days of
//! later writes. The validator therefore waits for every other, except those that its operator has named.

use std::path::Path;
use troth_model::{EpochProof, Hash, PublicKey, Restart};

use crate::{
    Error,
    membership::roster::Roster,
    settings::Folder,
    vote_record::{self, Awaited, Claim},
};

/// The validators that a folder knows of. One that joined later is not awaited.
pub struct KnownValidators {
    pub epoch: u64,
    pub count: usize,
}

/// Lets the stopped validator in `dir` vote in rounds whose votes it has lost, and go on `without` these validators.
pub fn allow_second_history(dir: &Path, without: &[PublicKey]) -> Result<KnownValidators, Error> {
    let network = Folder::read(dir)?.network;
    let claim = Claim::take(dir)?;
    let trust = Roster::open(dir, &network)?.trust();
    vote_record::allow_second_history(
        dir,
        &claim,
        Awaited::AllBut(without.into()),
        &names_of_histories(trust.proofs()),
    )?;
    Ok(KnownValidators { epoch: trust.epoch(), count: trust.committee().0.len() })
}

/// The histories that the restarts among `proofs` have begun.
pub(super) fn names_of_histories(proofs: &[EpochProof]) -> Vec<Hash> {
    proofs.iter().filter_map(|proof| Some(Restart::by(&proof.header)?.history)).collect()
}
