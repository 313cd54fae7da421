//! Making a validator's data from a backup. The result is what a state sync to that height would leave, with that one block.

use std::{
    fs,
    path::Path,
    sync::Arc,
    time::{Duration, Instant, UNIX_EPOCH},
};
use troth_database::Snapshot;
use troth_model::Timestamp;
use troth_trie::DiskStore;

use super::{BackupError, Contents, Report, proof::Start, read::Backup};
use crate::{
    Error,
    folder::{LOG, STATE, cannot},
    membership::roster::Roster,
    recovery::{
        block_log,
        second_history::names_of_histories,
        state_sync::{ExecutedRecord, download::SAVE_EVERY, rebuild},
    },
    settings::Folder,
    vote_record::{self, Awaited, Claim},
};
use troth_node::{Anchor, Error as NodeError, Limits};

const CLOCK_ERROR_MAX: Duration = Duration::from_secs(5);

/// Gives the stopped validator in `dir`, which has no state and no log, those of the backup in `from`.
///
/// The validator then votes only once its peers have shown that it cannot vote twice. With `loses_later_writes` it takes part in a
/// second history from the backup's height instead.
pub fn restore(from: &Path, dir: &Path, loses_later_writes: bool, report: Report) -> Result<Contents, Error> {
    let (contents, histories) = rebuild::make_data(dir, from, |work, network, seat_in, limits| {
        let backup = Backup::open(from, network)?;
        let Start { epoch, block, trust } = &backup.start;
        let roster = Roster::open(dir, network)?;
        let histories = [trust, &roster.trust()].map(|trust| names_of_histories(trust.proofs())).concat();
        if loses_later_writes {
            roster.forget_restarts_from(epoch.number());
        }
        let known = roster.trust().epoch();
        if loses_later_writes && known > epoch.number() {
            return Err(BackupError::EarlierEpoch { backup: epoch.number(), known }.into());
        }
        let (header, executed) = (&backup.anchor.header, ExecutedRecord::read(dir, network.id)?.newest());
        // The later date shows the later history, unless the network started again to be rid of a wrong one.
        let ahead = Duration::from_secs(Folder::read(dir)?.settings.timing.clock_ahead_s.into());
        let date_max = Timestamp(0).after(UNIX_EPOCH.elapsed().unwrap_or_default() + ahead + CLOCK_ERROR_MAX);
        let executed = executed.filter(|own| own.time <= date_max);
        if !loses_later_writes && executed.is_some_and(|own| own.height <= header.height && own.time > header.time) {
            return Err(BackupError::GivenUp(header.height).into());
        }
        let log = work.join(LOG);
        fs::create_dir_all(&log).map_err(cannot("create", &log))?;
        match seat_in(epoch) {
            Ok(seat) => block.iter().try_for_each(|block| block_log::begin(&log, &seat.log_layout(), block))?,
            // It has joined since, and follows the chain without a log up to its own epoch.
            Err(NodeError::Outsider(_)) if !loses_later_writes => {}
            Err(failure) => return Err(failure.into()),
        }
        copy_state(&backup, loses_later_writes, &work.join(STATE), limits, report)?;
        // The network may have started again from this backup, and the first history's proofs would then mislead its clients.
        roster.forget_epochs_after(epoch.number());
        Ok((backup.anchor.header.clone(), (backup.contents()?, histories)))
    })?;
    if loses_later_writes {
        vote_record::allow_second_history(dir, &Claim::take(dir)?, Awaited::Nobody, &histories)?;
    }
    Ok(contents)
}

/// Only the rows are taken from the backup. No hash covers its filters or the sizes that execution charges by.
fn copy_state(
    backup: &Backup,
    begins_history: bool,
    folder: &Path,
    limits: &Limits,
    report: Report,
) -> Result<(), Error> {
    let (Anchor { header, finalization }, catalogue) = (backup.anchor.clone(), backup.state.catalogue().clone());
    // A later certificate may be of a height that a second history fills anew. Without this one, the server would not know
    // that the next epoch has begun.
    let opening = backup.start.epoch.proof().filter(|proof| proof.header == header);
    let store = Arc::new(DiskStore::open(folder)?);
    let mut snapshot = Snapshot::begin(store, limits.memory_budget(), catalogue, (header, finalization))?;
    let mut saved_at = Instant::now();
    backup.read(snapshot.missing(), report, |chunks| {
        snapshot.apply(chunks)?;
        if saved_at.elapsed() >= SAVE_EVERY {
            snapshot.save_progress()?;
            saved_at = Instant::now();
        }
        Ok(())
    })?;
    // With its own header's, it can offer the state to peers that were given an older backup.
    let own = backup.certificate.as_ref().filter(|_| begins_history);
    snapshot.finish(opening.map(|proof| &proof.certificate).or(own).map_or(&[], Vec::as_slice))?;
    Ok(())
}
