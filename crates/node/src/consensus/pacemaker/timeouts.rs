//! Lengthens the engine's timeouts while rounds are slow, and shortens them again afterwards.
//!
//! A round is allowed twice the median length of the last 2f + 1. Those had different leaders, so the median lies between
//! the lengths of two honest leaders' rounds, and faulty leaders can neither raise it nor hold it down. A round that times
//! out lasts as long as its timeout, so the timeouts keep growing while most rounds are lost.
//! If f is 0, the longer of the last two counts. [`crate::consensus::log::hedged_fetch`] keeps faulty leaders from drawing out the honest leaders' rounds.
//!
//! The median takes f + 1 rounds to move, and on slow disks each of those is lost. So there is a shortcut while the last two
//! rounds each took twice as long as the median allows. A faulty leader cannot start it, since a quorum that is quick gives
//! its round up on time. One quick round ends it.
//!
//! Between distant sites rounds are long and short in turn, which can hide the long ones from the median. So a round is also
//! allowed twice the round trip that f + 1 peers have shown.
//!
//! A slow disk shows in no round until a crash makes the quorum need it, and the rounds that would then reveal it are all
//! lost. So each validator says how long its syncs take, and a round is allowed a few syncs of the slowest disk in the quickest
//! quorum that is present. The honest validators are a quorum, so liars cannot raise that above an honest one's time.
//!
//! Only slowness is met with more time. A round is *futile* once its leader is out of reach, or this server cannot date a
//! block, as when a quorum is out of reach. The rest of such a round has the usual timeouts, and it lengthens no later one.
//!
//! A timeout only decides when this server votes to give a round up, which is safe at any moment. So servers need not agree.

use commonware_actor::Feedback;
use commonware_consensus::{Reporter, Viewable, simplex::types::Activity};
use commonware_cryptography::blake3::Digest;
use parking_lot::Mutex;
use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, SystemTime},
};

use crate::{
    PeerKey,
    consensus::{ConsensusContext, Scheme},
    runtime::{Dilation, WallClock},
    settings::millis,
};

const MEDIANS_PER_TIMEOUT: u32 = 2;
const ROUND_TRIPS_PER_TIMEOUT: u32 = 2;
/// A round waits for three syncs of a slow voter, and for one more of its block. It is allowed twice that.
const SYNCS_PER_TIMEOUT: u32 = 8;
/// A round that spans an outage counts as only this many timeouts.
const TIMEOUTS_PER_ROUND_MAX: u32 = 3;
/// A leader that proposes late and withholds its block can draw its round out to a timeout and a quarter, but not to this many.
const TIMEOUTS_PER_OVERRUN: u32 = 2;
/// With the default settings a round may then take ten minutes.
pub const PERCENT_MAX: u32 = 60_000;

#[derive(Clone)]
pub struct Timeouts {
    clock: Arc<dyn Fn() -> SystemTime + Send + Sync>,
    round_trip: Arc<dyn Fn() -> Duration + Send + Sync>,
    sync_time_of: Arc<dyn Fn(&PeerKey) -> Duration + Send + Sync>,
    can_date_block: Arc<dyn Fn() -> bool + Send + Sync>,
    consensus_context: Arc<ConsensusContext>,
    rounds: Arc<Mutex<Rounds>>,
}

struct Rounds {
    /// The shortest that a round's timeout gets.
    timeout: Duration,
    /// By how much that is stretched, unless the round is futile.
    percent: u32,
    /// The newest round that has ended, and when it did.
    view: u64,
    ended: SystemTime,
    lengths: VecDeque<Duration>,
    round_trip: Duration,
    own_sync_time: Duration,
    /// Of the round after `view`.
    is_futile: bool,
}

impl Timeouts {
    /// `clock` must not be stretched.
    pub fn new(clock: impl WallClock, consensus_context: ConsensusContext) -> Self {
        let rounds =
            Rounds::new(millis(consensus_context.timing.round_timeout_ms), consensus_context.faults, clock.current());
        let clock = Arc::new(clock);
        let round_trip = {
            let (clock, clock_check) = (clock.clone(), consensus_context.clock_check.clone());
            move || clock_check.honest_round_trip(&*clock)
        };
        let sync_time_of = {
            let (clock, clock_check) = (clock.clone(), consensus_context.clock_check.clone());
            move |peer: &PeerKey| clock_check.sync_time_of(peer, &*clock)
        };
        let can_date_block = {
            let (clock, clock_check) = (clock.clone(), consensus_context.clock_check.clone());
            move || clock_check.can_date_block(&*clock)
        };
        Self {
            clock: Arc::new(move || clock.current()),
            round_trip: Arc::new(round_trip),
            sync_time_of: Arc::new(sync_time_of),
            can_date_block: Arc::new(can_date_block),
            consensus_context: Arc::new(consensus_context),
            rounds: Arc::new(rounds.into()),
        }
    }

    /// Call this regularly, since a round can become futile at any moment.
    pub fn check_round(&self, own_sync_time: Duration) {
        self.consensus_context.clock_check.note_own_sync_time(own_sync_time);
        let rounds = &mut *self.rounds.lock();
        rounds.own_sync_time = own_sync_time;
        self.apply(rounds);
    }

    fn apply(&self, rounds: &mut Rounds) {
        let ConsensusContext { dilation, routes, chain, .. } = &*self.consensus_context;
        rounds.is_futile |= routes.is_absent(chain.leader_number(rounds.view + 1)) || !(self.can_date_block)();
        let for_disks = rounds.percent_for(self.quorums_sync_time(rounds.own_sync_time) * SYNCS_PER_TIMEOUT);
        dilation.set(if rounds.is_futile { Dilation::NONE } else { rounds.percent.max(for_disks) }, &*self.clock);
    }

    /// The sync time of the slowest disk that a quorum needs, among the validators that are present.
    fn quorums_sync_time(&self, own: Duration) -> Duration {
        let ConsensusContext { routes, chain, faults, key, .. } = &*self.consensus_context;
        let present = chain.servers.iter().enumerate().filter(|&(number, _)| routes.is_present(number));
        let mut times =
            Vec::from_iter(present.map(|(_, peer)| if peer == key { own } else { (self.sync_time_of)(peer) }));
        times.sort_unstable();
        times.get(chain.servers.len() - faults - 1).copied().unwrap_or_default()
    }

    fn note_end(&self, view: u64) {
        let rounds = &mut *self.rounds.lock();
        if view <= rounds.view {
            return;
        }
        rounds.round_trip = (self.round_trip)();
        let old = rounds.percent;
        rounds.note_end(view, (self.clock)());
        self.apply(rounds);
        let [old, new] = [old, rounds.percent].map(|percent| (percent / Dilation::NONE).ilog2());
        if new > old {
            let timeout = rounds.timeout * rounds.percent / Dilation::NONE;
            tracing::warn!(?timeout, "rounds are slow, so timeouts grow: check the disks, links and processors");
        }
    }
}

impl Rounds {
    fn new(timeout: Duration, faults: usize, now: SystemTime) -> Self {
        // Between two distant servers every second round seems to take no time, and must not set the next one's timeout.
        let rounds = (2 * faults + 1).max(2);
        Self {
            timeout,
            percent: Dilation::NONE,
            view: 0,
            ended: now,
            lengths: vec![Duration::ZERO; rounds].into(),
            round_trip: Duration::ZERO,
            own_sync_time: Duration::ZERO,
            is_futile: false,
        }
    }

    fn note_end(&mut self, view: u64, now: SystemTime) {
        let length_max = self.timeout * self.percent / Dilation::NONE * TIMEOUTS_PER_ROUND_MAX;
        let length = now.duration_since(self.ended).unwrap_or_default().min(length_max);
        self.lengths.pop_front();
        self.lengths.push_back(if self.is_futile { Duration::ZERO } else { length });
        (self.view, self.ended, self.is_futile) = (view, now, false);

        let mut lengths = Vec::from(self.lengths.clone());
        lengths.sort_unstable();
        let by_median = (lengths[lengths.len() / 2] * MEDIANS_PER_TIMEOUT).max(self.timeout);
        let recent = self.lengths.iter().rev().take(2).min().copied().unwrap_or_default();
        let timeout = if recent >= by_median * TIMEOUTS_PER_OVERRUN {
            // The bound comes from the median, or faulty leaders in a row could each double what the last was allowed.
            recent.min(by_median * TIMEOUTS_PER_ROUND_MAX) * MEDIANS_PER_TIMEOUT
        } else {
            by_median
        };
        self.percent = self.percent_for(timeout.max(self.round_trip * ROUND_TRIPS_PER_TIMEOUT));
    }

    fn percent_for(&self, timeout: Duration) -> u32 {
        ((timeout * Dilation::NONE).div_duration_f64(self.timeout) as u32).clamp(Dilation::NONE, PERCENT_MAX)
    }
}

impl Reporter for Timeouts {
    type Activity = Activity<Scheme, Digest>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        // The engine leaves a round on these. A notarised block may still keep it waiting, for as long as its leader chooses.
        if let Activity::Certification(_) | Activity::Nullification(_) | Activity::Finalization(_) = activity {
            self.note_end(activity.view().get());
        }
        Feedback::Ok
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Limits, Timing, fixtures::founding};
    use commonware_consensus::{
        simplex::types::{Notarization, Notarize, Proposal},
        types::{Epoch, Round, View},
    };
    use commonware_parallel::Sequential;
    use commonware_utils::iter::NonEmpty;
    use troth_model::SecretKey;

    /// The percentage after each of 48 rounds among 12 servers. `length_ms` is given the view and the percentage.
    fn percentages(length_ms: impl Fn(u64, u32) -> u32) -> Vec<u32> {
        let mut now = SystemTime::UNIX_EPOCH;
        let mut rounds = Rounds::new(millis(1000), 3, now);
        Vec::from_iter((1..=48).map(|view| {
            now += millis(length_ms(view, rounds.percent));
            rounds.note_end(view, now);
            rounds.percent
        }))
    }

    #[test]
    fn faulty_leaders_and_an_outage_lengthen_nothing() {
        assert_eq!(percentages(|view, _| if view % 12 < 3 { 1000 } else { 250 }), [100; 48]);
        assert_eq!(percentages(|view, _| if view == 20 { 3_600_000 } else { 250 }), [100; 48]);
    }

    #[test]
    fn timeouts_grow_while_honest_leaders_lose_however_quick_the_faulty_ones_are() {
        let percentages = percentages(|view, percent| if view % 12 < 3 { 0 } else { percent * 15 / 2 });
        assert!(percentages[47] > 1000, "{percentages:?}");
    }

    #[test]
    fn faulty_leaders_cannot_keep_the_timeouts_long() {
        let percentages = percentages(|view, percent| if view <= 24 || view % 12 < 3 { percent * 10 } else { 250 });
        assert!(percentages[23] > 1000);
        assert_eq!(percentages[29..], [100; 19]);
    }

    /// The median alone would leave them at 100 for two more rounds.
    #[test]
    fn two_rounds_that_far_outlast_their_timeouts_lengthen_the_next() {
        let percentages = percentages(|view, _| if view > 10 { 4000 } else { 250 });
        assert_eq!(percentages[10..14], [100, 600, 600, 600]);
    }

    /// Three leaders in a row draw each of their rounds out to a timeout and a half. Once, two slow rounds come before them.
    #[test]
    fn faulty_leaders_can_neither_start_the_shortcut_nor_build_on_it() {
        let percentages = percentages(|view, percent| match view {
            22 | 23 => 4000,
            _ if view % 12 < 3 => percent * 15,
            _ => 250,
        });
        assert_eq!(percentages[..22], [100; 22]);
        assert_eq!(percentages[22..29], [600; 7]);
        assert_eq!(percentages[29..], [100; 19]);
    }

    fn consensus_context(seed: u8) -> ConsensusContext {
        let key = SecretKey::from_seed([seed; 32]);
        ConsensusContext::new(&crate::Epoch::first(&founding()), &key, Timing::default(), Limits::default()).unwrap()
    }

    fn notarization(view: u64) -> Notarization<Scheme, Digest> {
        let schemes = [1, 2, 3].map(|seed| consensus_context(seed).scheme.open_above(0));
        let proposal = Proposal::new(Round::new(Epoch::zero(), View::new(view)), View::zero(), Digest([0; 32]));
        let votes = schemes.each_ref().map(|scheme| Notarize::sign(scheme, proposal.clone()).unwrap());
        Notarization::from_notarizes(&schemes[0], NonEmpty::try_new(votes.iter()).unwrap(), &Sequential).unwrap()
    }

    #[test]
    fn it_takes_more_than_f_reports_of_slow_disks_to_lengthen_a_round() {
        for (own_ms, peers_ms, percent) in
            [(0, [u32::MAX, 0, 0], 100), (500, [0; 3], 100), (500, [0, u32::MAX, 0], 400)]
        {
            let consensus_context = Arc::new(consensus_context(1));
            let peers = consensus_context.chain.servers.iter().filter(|&peer| *peer != consensus_context.key).cloned();
            let reports = std::collections::BTreeMap::from_iter(peers.zip(peers_ms.map(millis)));
            let timeouts = Timeouts {
                clock: Arc::new(|| SystemTime::UNIX_EPOCH),
                round_trip: Arc::new(Duration::default),
                sync_time_of: Arc::new(move |peer| reports[peer]),
                can_date_block: Arc::new(|| true),
                consensus_context: consensus_context.clone(),
                rounds: Arc::new(Rounds::new(millis(1000), 1, SystemTime::UNIX_EPOCH).into()),
            };
            timeouts.check_round(millis(own_ms));
            assert_eq!(consensus_context.dilation.percent(), percent);
        }
    }

    /// Three leaders of ten propose when half of their time is up, and date their blocks so that voters wait out the rest.
    #[test]
    fn a_faulty_leader_cannot_pass_a_part_of_its_round_off_as_the_next_leaders() {
        let now = Arc::new(Mutex::new(SystemTime::UNIX_EPOCH));
        let clock = now.clone();
        let consensus_context = Arc::new(consensus_context(1));
        let dilation = consensus_context.dilation.clone();
        let rounds = Arc::new(Rounds::new(millis(1000), 3, *now.lock()).into());
        let mut timeouts = Timeouts {
            clock: Arc::new(move || *clock.lock()),
            round_trip: Arc::new(Duration::default),
            sync_time_of: Arc::new(|_| Duration::ZERO),
            can_date_block: Arc::new(|| true),
            consensus_context,
            rounds,
        };
        for view in 1..=100 {
            let half_ms = if [0, 3, 6].contains(&(view % 10)) { dilation.percent() * 5 - 10 } else { 125 };
            for activity in [Activity::Notarization, Activity::Certification] {
                *now.lock() += millis(half_ms);
                timeouts.report(activity(notarization(view)));
            }
        }
        assert_eq!(dilation.percent(), Dilation::NONE);
    }
}
