//! Gives a validator its operator's word that the network may start again from old data.
//!
//! A copy of a folder does not know how far the chain went after it was made, so any validator that is absent may hold days of
//! later writes. A validator that starts from a copy therefore waits for every other, except those that its operator has named.

use std::path::Path;
use troth_model::{Height, PublicKey};
use troth_node::Epoch;

use super::{
    block_log::BlockLog,
    state_sync::{self, ExecutedRecord},
};
use crate::{
    Error,
    folder::LOG,
    membership::roster::Roster,
    settings::Folder,
    vote_record::{self, Awaited, Claim},
};

/// What its operator should know before the validator starts.
pub struct Restart {
    /// The newest epoch that the folder knows of. A validator that joined later is not awaited.
    pub epoch: u64,
    pub validators: usize,
    /// Whether it goes on after 30 s without any validator that is absent.
    pub passes_over_any: bool,
}

/// Lets the stopped validator in `dir` vote in rounds whose votes it has lost, and go on `without` these validators.
pub fn allow_second_history(dir: &Path, without: &[PublicKey]) -> Result<Restart, Error> {
    let (folder, claim) = (Folder::read(dir)?, Claim::take(dir)?);
    let roster = Roster::open(dir, &folder.network)?;
    let passes_over_any = without.is_empty() && vote_record::is_original(dir)? && !has_old_data(dir, &folder, &roster)?;
    let awaited = if passes_over_any { Awaited::Nobody } else { Awaited::AllBut(without.into()) };
    vote_record::allow_second_history(dir, &claim, awaited)?;
    Ok(Restart { epoch: roster.trust().epoch(), validators: roster.trust().committee().0.len(), passes_over_any })
}

/// Whether it has a state, and a log that does not plainly reach the newest block that it has executed.
fn has_old_data(dir: &Path, folder: &Folder, roster: &Roster) -> Result<bool, Error> {
    if state_sync::lacks_state(dir)? {
        return Ok(false);
    }
    let Some(executed) = ExecutedRecord::read(dir, folder.network.id)?.newest() else { return Ok(true) };
    let trust = roster.trust();
    let epoch = trust.proofs().iter().filter(|proof| proof.header.height < executed.height).count();
    let log = BlockLog::find(&dir.join(LOG), &folder.settings.limits)?;
    let logged = log.newest_block(Epoch::of(&trust, epoch as u64).chain()?, executed.height..=Height(u64::MAX));
    Ok(!matches!(logged, Ok(Some(_))))
}
