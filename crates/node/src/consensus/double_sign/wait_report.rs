//! Tells the operator, in the log and the status, whom the [restart rule](super::restart_rule) makes a validator wait for.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use crate::{
    Status, Wait,
    release::{RELEASE_AFTER, Release},
};

/// A wait that ends within this time is part of an ordinary start.
const REPORT_AFTER: Duration = Duration::from_secs(2);
const LOG_EVERY: Duration = Duration::from_secs(10);

/// The wait ends when this is dropped.
pub struct WaitReport {
    status: Arc<Status>,
    faults: usize,
    /// When the present wait began, and when it is next to be logged.
    times: Option<(SystemTime, SystemTime)>,
}

impl WaitReport {
    pub fn new(status: Arc<Status>, faults: usize) -> Self {
        Self { status, faults, times: None }
    }

    pub fn update(&mut self, wait: Option<Wait>, release: Option<Release>, now: SystemTime) {
        let Some(wait) = wait else { return self.end() };
        // A restored server first follows its peers, and its advice is riskier, so it does not give that as soon.
        let patience = if self.status.restore().is_some() { LOG_EVERY } else { REPORT_AFTER };
        let (began, log_at) = *self.times.get_or_insert((now, now + patience));
        if now >= log_at {
            let witnesses =
                release.filter(|_| wait.possible_holders.is_empty()).map(explain_release).unwrap_or_default();
            tracing::warn!("{}{witnesses}. See docs/halts.md", self.explain(&wait));
            self.times = Some((began, now + LOG_EVERY));
        }
        if now >= began + REPORT_AFTER {
            self.status.note_wait(Some(wait));
        }
    }

    fn end(&mut self) {
        if self.times.take().is_some() {
            self.status.note_wait(None);
        }
    }

    fn explain(&self, Wait { absent, trusted, trusted_needed, needs_operators, possible_holders }: &Wait) -> String {
        if !possible_holders.is_empty() {
            let options = String::from_iter(possible_holders.iter().map(|key| format!(" --without {key}")));
            return format!(
                "this server begins no second history while the validators {absent:?} do not answer, since their disks may \
                 hold later writes. Start them, and any that has replaced one, and check their addresses. If the chain has \
                 not resumed anywhere, and one runs but this log places it in another history, rebuild all the others \
                 from its data. If their data is gone for good, stop this server, repeat its \
                 `troth disk vouch --despite-lost-votes` with{options} added, \
                 and start it again. Every write that only they hold is then lost"
            );
        }
        let awaited = match (absent.is_empty(), needs_operators) {
            (true, _) => "All validators answer, but too few have whole disks".into(),
            (false, true) => {
                format!("It waits for the validators {absent:?}, but too few disks are whole even with theirs")
            }
            (false, false) => format!("It waits for the validators {absent:?}. Start those that are down"),
        };
        if self.status.is_suspect() && self.status.restore().is_none() {
            return format!(
                "this server cannot rule out that it has forgotten votes, as after a reboot, so it needs every peer, or \
                 {trusted_needed} that vote, of which it hears {trusted}. {awaited}. If the wait cannot end so, stop this \
                 server, run `troth disk vouch` on its folder, and start it again. Do that only if its disk has not gone \
                 back to a snapshot, or the chain can fork and lose confirmed writes"
            );
        }
        let remedy = match trusted.checked_sub(self.faults + 1) {
            Some(liars) => format!(
                "and you know that at most {liars} of all servers lie, stop this one, run `troth disk recover --liars \
                 {liars}` on its folder, and start it again"
            ),
            None => format!(
                "the chain will not go on: with fewer than {}, a confirmed write may be gone from all of them. Vouch for \
                 peers that have only rebooted, or put back the newest data of others. If the network has never run, run \
                 `troth disk vouch` once on the folders of a quorum",
                self.faults + 1
            ),
        };
        format!(
            "this server may have lost votes, so it needs {trusted_needed} peers that vote from their own data, and hears \
             {trusted}. {awaited}. If there are no more, {remedy}"
        )
    }
}

fn explain_release(Release { whole_disks_needed, agreeing, agreeing_needed, .. }: Release) -> String {
    format!(
        ". It needs no command if {whole_disks_needed} validators have whole disks and {agreeing_needed} listed witnesses agree, and \
         then goes on {} s after its start. So far {agreeing} agree",
        RELEASE_AFTER.as_secs()
    )
}

impl Drop for WaitReport {
    fn drop(&mut self) {
        self.end();
    }
}
