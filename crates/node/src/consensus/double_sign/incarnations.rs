//! How a folder that was left behind learns that a copy of it has voted in its place.
//!
//! A server that starts without a record of its own, or on an operator's word, announces an incarnation. That is a number above
//! all earlier ones, and is usually a view that no vote of an earlier folder can be after. The server votes only once enough
//! peers have saved it. A folder that is shown a higher incarnation than it knows of is no longer the last one.
//!
//! The number's high bits name a history. A second history raises those, since no backup knows how far the first one got.
//!
//! Peers show it in their answers at a start, and in reminders for as long as they run.
//!
//! # Why the old folder hears of its copy
//!
//! Every start hears G = min(2f + 1, n - 1 - f) peers, which is 2 among four validators and 7 among twelve. An
//! incarnation is at least M + 2, and only the validator's own key can authenticate it.
//!
//! - A validator in doubt votes only once max(2f + 1, n - 1 - f) peers show its incarnation. Those and the G that the
//!   old folder hears add up to n + f. Among n - 1 peers they share f + 1, so one is honest. The old folder is then
//!   suspect, and M + 2 covers the copy's votes. A peer that has since lost its data counts among the f. So once over f
//!   validators lie or have lost votes, a second copy of a folder counts as Byzantine.
//! - A Byzantine peer cannot silence a validator that was never replaced. It cannot forge an incarnation, and a folder
//!   saves its own before sending it. It can withhold one from a copy that died while announcing and show it later,
//!   which costs one restart.
//! - A copy that was vouched for announces an incarnation after hearing G peers, but waits only for n - 1 - f to save
//!   it. If n > 3f + 1, those still share f + 1 with the 2f + 1 that the old folder hears. The vouching covers the
//!   incarnations up to the last vote in the folder's `data`, and a later one overrules it.
//! - A restart from backups begins above all earlier incarnations. The low 38 bits of the number are a view, and the
//!   high 26 name a history. `--despite-lost-votes` takes the next history, or the clock's time in units of 64 s if
//!   that is higher. The clock can only raise the number, so safety does not rest on it. A second attempt within 64 s
//!   can reuse a history, and a Byzantine peer can then make the validator take itself for replaced.
//!
//! Among exactly 3f + 1 validators, no protocol can protect a vouched copy from its old folder. Divide the 3f peers
//! into groups A, B and L of f each. Vouching exists so that a validator can continue while f peers are down, so the
//! copy must vote after hearing only A and L. If the old folder's machine has not rebooted, it takes its start for one
//! after a crash, and must vote unattended after hearing only B and L. If L lies and messages between the two sides are
//! delayed, the old folder sees exactly what it would see if no copy existed. Both sides are then quorums. For the same
//! reason, two vouched copies announce the same number if the second hears only liars and peers that missed the first.

use commonware_cryptography::{Blake3, Hasher, blake3::Digest};
use commonware_storage::metadata::{self, Metadata};
use commonware_utils::{Participant, sequence::U64};
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};
use troth_model::{Genesis, SecretKey};

use super::both_copies;
use crate::{Error, LogFailure, Runtime};

const SAVE_EVERY: Duration = Duration::from_millis(100);
const SAVES_PER_REMINDER: u64 = 5;

/// The low bits of an incarnation's number, which are its view. They last for 87 years at 100 rounds a second.
const VIEW_BITS: u32 = 38;
/// Leaves room for many more histories, however wrong a clock was.
const DATED_HISTORY_MAX: u64 = (u64::MAX >> VIEW_BITS) - (1 << 20);
const SECONDS_PER_HISTORY: u64 = 64;

pub fn view_of_incarnation(number: u64) -> u64 {
    number & ((1 << VIEW_BITS) - 1)
}

/// The number of an incarnation at `view`, in the history of the incarnation `known`.
pub fn incarnation_at(view: u64, known: Option<u64>) -> u64 {
    let number = (known.unwrap_or(0) >> VIEW_BITS << VIEW_BITS) + view;
    number + u64::from(is_of_candidate(number))
}

/// The number of an incarnation above `known`, for a server that has been in no committee. Copies of its folder that run at once hear
/// nothing of each other, so `random` keeps their numbers apart. It goes into the history's bits, since a candidate has no view.
pub fn incarnation_of_candidate(known: Option<u64>, random: u16) -> u64 {
    ((known.unwrap_or(0) >> VIEW_BITS) + 1 + u64::from(random)).min(u64::MAX >> VIEW_BITS) << VIEW_BITS
}

pub fn is_of_candidate(number: u64) -> bool {
    number > 0 && view_of_incarnation(number) == 0
}

/// The same view in a later history. The date puts that above an earlier attempt from the same backups too.
pub fn in_later_history(number: u64, date: SystemTime) -> u64 {
    let dated = date.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs() / SECONDS_PER_HISTORY;
    number.saturating_add(1 << VIEW_BITS).max(dated.min(DATED_HISTORY_MAX) << VIEW_BITS | view_of_incarnation(number))
}

/// A number, and a message authentication code for it. Only the server that made it ever checks it.
pub type Incarnation = (u64, Digest);

/// The key of those codes. All copies of one server's folder have the same.
#[derive(Clone, Copy)]
pub struct IncarnationKey(Digest);

impl IncarnationKey {
    pub fn new(founding: &Genesis, key: &SecretKey) -> Self {
        Self(Blake3::hash(&[&founding.namespace(), b"_TAKEOVER", &key.seed()[..]]))
    }

    pub fn announce(&self, view: u64) -> Incarnation {
        (view, Blake3::hash(&[self.0.as_ref(), &view.to_le_bytes()]))
    }

    /// Returns the view of an incarnation that a copy of this server has made.
    pub fn check(&self, shown: Option<Incarnation>) -> Option<u64> {
        shown.filter(|&shown| shown == self.announce(shown.0)).map(|(view, _)| view)
    }
}

/// The highest incarnation of each peer.
#[derive(Clone, Default)]
pub struct Incarnations(Arc<Mutex<Held>>);

#[derive(Default)]
struct Held {
    saved: BTreeMap<u64, Incarnation>,
    unsaved: BTreeMap<u64, Incarnation>,
}

impl Incarnations {
    /// Also returns the task that saves them, and that calls `remind` twice a second.
    pub async fn open<R: Runtime, F: FnMut(&Self) + Send>(
        runtime: R,
        partition: String,
        servers: usize,
        log_failure: LogFailure,
        mut remind: F,
    ) -> Result<(Self, impl Future<Output = ()> + Send + use<R, F>), Error> {
        let config = metadata::Config { partition, codec_config: ((), ()) };
        let mut file: Metadata<R, U64, Incarnation> = Metadata::init(runtime.child("file"), config)
            .await
            .map_err(|cause| Error::DamagedLog(format!("the takeovers cannot be read: {cause}")))?;
        let saved = (0..servers as u64).filter_map(|server| Some((server, *file.get(&U64::new(server))?))).collect();
        // A crash, damage or release 0.1.0 may have left them in only one copy.
        file = both_copies::save(file, &saved)
            .await
            .map_err(|cause| Error::DamagedLog(format!("the takeovers cannot be saved: {cause}")))?;
        let held = Arc::new(Mutex::new(Held { saved, unsaved: BTreeMap::new() }));
        let this = Self(held.clone());
        let keep = async move {
            for turn in 1.. {
                runtime.sleep(SAVE_EVERY).await;
                if turn % SAVES_PER_REMINDER == 0 {
                    remind(&Self(held.clone()));
                }
                let mut unsaved = std::mem::take(&mut held.lock().unsaved);
                unsaved.retain(|&server, new| file.get(&U64::new(server)).is_none_or(|old| old.0 < new.0));
                file = match both_copies::save(file, &unsaved).await {
                    Ok(file) => file,
                    Err(cause) => return log_failure.note_damage(format!("the takeovers cannot be saved: {cause}")),
                };
                held.lock().saved.append(&mut unsaved);
            }
        };
        Ok((this, keep))
    }

    /// It must have come from `server` itself.
    pub fn hear(&self, server: Participant, incarnation: Incarnation) {
        let unsaved = &mut self.0.lock().unsaved;
        let kept = unsaved.entry(server.get().into()).or_insert(incarnation);
        *kept = incarnation.max(*kept);
    }

    pub fn saved(&self, server: Participant) -> Option<Incarnation> {
        self.0.lock().saved.get(&server.get().into()).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_history_is_above_all_of_an_earlier_one_whatever_the_clock_says() {
        let date = |seconds| UNIX_EPOCH + Duration::from_secs(seconds);
        let second = in_later_history(2, date(1_800_000_000));
        let far_in_the_second = incarnation_at(1 << 37, Some(second));
        // A third history from the same backups knows nothing of the second.
        assert!(in_later_history(2, date(1_800_000_064)) > far_in_the_second);
        for seconds in [0, 1_800_000_000, 1 << 60] {
            let third = in_later_history(second, date(seconds));
            assert!(third > far_in_the_second && in_later_history(third, date(seconds)) > third);
            assert_eq!(view_of_incarnation(third), 2);
        }
    }
}
