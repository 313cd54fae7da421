//! Keeps the last of a validator's disk for the members that write little, if the quotas allow more than the disk holds.
//!
//! This only chooses what the validator itself proposes. It executes other leaders' blocks as before, so one small disk
//! shuts nobody out. See `docs/quotas.md`.

use nix::sys::statvfs::statvfs;
use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    time::Duration,
};
use tokio::time::sleep;
use troth_database::StoreError;
use troth_node::Service;

use crate::folder::{LOG, STATE};

/// With more free, no member is held back.
const LOW_BYTES: u64 = 1_000_000_000;
/// A member is held back once less is free than so many times its used quota. So each that tries to fill the disk gets at most
/// a quarter of what the others have left, and the blocks that are not saved yet still fit.
const FREE_BYTES_PER_USED_BYTE: u64 = 3;
const LOOK_EVERY: Duration = Duration::from_millis(250);

pub async fn keep_room(dir: PathBuf, service: Service) {
    let mut held_back = BTreeSet::new();
    loop {
        let (dir, view) = (dir.clone(), service.clone());
        // Damage to the state is dealt with when execution or a query meets it.
        let look = move || free_bytes(&dir).and_then(|free| Some((free, heavy_writers(&view, free).ok()?)));
        if let Ok(Some((free_bytes, members))) = crate::host::blocking::spawn(move || Ok(look())).await {
            for member in members.difference(&held_back) {
                tracing::warn!(
                    "only {} MB of the disk are free, so this server proposes no more writes of member {member}; add room",
                    free_bytes / 1_000_000
                );
            }
            service.intake.hold_back(members.clone());
            held_back = members;
        }
        sleep(LOOK_EVERY).await;
    }
}

/// The state and the log may be on different volumes.
fn free_bytes(dir: &Path) -> Option<u64> {
    [STATE, LOG].into_iter().filter_map(|name| free_bytes_at(&dir.join(name))).min()
}

/// Some file systems know no size.
#[allow(clippy::useless_conversion, reason = "these numbers have 32 bits on some systems")]
pub(super) fn free_bytes_at(path: &Path) -> Option<u64> {
    let disk = statvfs(path).ok().filter(|disk| disk.blocks() > 0)?;
    Some(u64::from(disk.blocks_available()).saturating_mul(disk.fragment_size().into()))
}

/// A member that has used up its quota is not among them, since it is owed the receipts that say so.
fn heavy_writers(service: &Service, free_bytes: u64) -> Result<BTreeSet<i64>, StoreError> {
    let mut members = BTreeSet::new();
    let Some(executed) = service.states.executed().filter(|_| free_bytes < LOW_BYTES) else { return Ok(members) };
    let (header, state) = &*executed;
    for member in state.members()? {
        let used_bytes = state.used_quota_at(member, header.time)?;
        if used_bytes > free_bytes / FREE_BYTES_PER_USED_BYTE
            && state.quota(member)?.is_some_and(|quota| used_bytes < quota.bytes)
        {
            members.insert(member);
        }
    }
    Ok(members)
}
