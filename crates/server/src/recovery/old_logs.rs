//! Deletes the block logs and the journals of epochs that are long over.
//!
//! An engine trims only its own log, so each epoch would otherwise leave a day's blocks behind. The log of the epoch before stays,
//! for validators that have missed its end. No vote is at risk: the vote record alone keeps a server out of earlier epochs.
//!
//! Blocks can hold values that have been erased since. So in a network that has had an erasure, the log of an epoch that has ended
//! stays no longer than its last block would have within one epoch.

use std::{
    fs, io,
    path::{Path, PathBuf},
    time::Duration,
};
use troth_model::Height;
use troth_node::{Epochs, Service};

/// By then the epoch before has closed its files.
const DELAY: Duration = Duration::from_secs(10);

pub async fn keep_deleting(log: PathBuf, epochs: Epochs) {
    loop {
        let epoch = epochs.newest_number();
        tokio::time::sleep(DELAY).await;
        let log = log.clone();
        let delete = move || Ok(delete_before(&log, epoch.saturating_sub(1)));
        if let Ok(Err(cause)) = crate::host::blocking::spawn(delete).await {
            tracing::warn!("the log of an earlier epoch cannot be deleted: {cause}");
        }
        epochs.ended(epoch).await;
    }
}

/// Deletes each log whose epoch ended over `blocks_kept` blocks ago, once the network has had an erasure. A validator that has
/// left runs this too.
pub async fn keep_deleting_erased(log: PathBuf, service: Service, blocks_kept: Option<u64>) {
    let Some(blocks_kept) = blocks_kept else { return };
    loop {
        tokio::time::sleep(DELAY).await;
        let (Ok(newest), log) = (service.states.certified(), log.clone()) else { continue };
        if newest.header.epoch == 0 {
            continue;
        }
        let delete = move || {
            let height = Height(newest.header.height.0.saturating_sub(blocks_kept));
            let oldest_kept = if newest.state.erasures()? > 0 { newest.state.past_header(height)? } else { None };
            Ok(oldest_kept.filter(|_| log.exists()).map_or(Ok(()), |header| delete_before(&log, header.epoch)))
        };
        if let Ok(Err(cause)) = crate::host::blocking::spawn(delete).await {
            tracing::warn!("the log of an earlier epoch, which may hold erased values, cannot be deleted: {cause}");
        }
    }
}

fn delete_before(log: &Path, first_kept: u64) -> io::Result<()> {
    for entry in fs::read_dir(log)? {
        let entry = entry?;
        if entry
            .file_name()
            .to_str()
            .and_then(troth_node::consensus::last_epoch_of_partition)
            .is_some_and(|epoch| epoch < first_kept)
        {
            fs::remove_dir_all(entry.path())?;
        }
    }
    Ok(())
}

#[test]
fn the_last_two_logs_and_all_incarnations_stay() {
    let log = tempfile::tempdir().unwrap();
    let kept = ["epoch-10-blocks-keys", "epoch-2-takeovers", "epoch-9-votes-epoch-0", "network", "server-3-takeovers"];
    for name in kept.into_iter().chain(["server-3-blocks-values", "server-3-votes-epoch-0", "epoch-8-gate"]) {
        fs::create_dir(log.path().join(name)).unwrap();
    }
    delete_before(log.path(), 9).unwrap();
    let mut left = Vec::from_iter(fs::read_dir(log.path()).unwrap().map(|entry| entry.unwrap().file_name()));
    left.sort();
    assert_eq!(left, kept);
}
