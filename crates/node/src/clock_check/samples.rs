//! What the peers' wall clocks say now, worked out from their latest replies.
//!
//! A peer read its clock at some point of a round trip, so each sample is an interval, and a slow network widens it but
//! never makes a clock look wrong. Samples age by the monotonic clock, so a step of this server's wall clock shows at
//! once, before it can date a block.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};
use troth_model::{CLOCK_SKEW_MAX, Committee, TimeReading, Timestamp};

use super::{Verdict, block_dates::BlockDates, counts::Counts, sync_times::SyncTimes};
use crate::{
    PeerKey,
    clock_belief::{Belief, Now, STEP_MAX},
};

/// After this long, a peer that has not replied may have had its clock set.
const SAMPLE_LIFE: Duration = Duration::from_secs(10);
/// How far apart the corrections of clocks that were slow at a boot may be.
const CATCH_UP_MAX: Duration = Duration::from_secs(300);
/// Clients refuse time readings whose stamps differ by more than this.
const ERROR_MAX: Duration = TimeReading::SPREAD_MAX;

pub struct Samples {
    quorum: usize,
    faults: usize,
    by_peer: BTreeMap<PeerKey, Sample>,
    pub blocks: BlockDates,
    pub counts: Counts,
    pub sync_times: SyncTimes,
    pub belief: Belief,
    /// The size of the doubted jump after which the counts have begun again.
    counted_jump: Duration,
    /// How much more of a doubted jump it may believe on one peer's word. See [`Self::concede`].
    catch_up_left: Duration,
    /// See [`super::ClockCheck::note_rejoined_at`].
    pub rejoined_at: u64,
    /// Whether it had executed a block after that view in an earlier epoch, and has not been in doubt since.
    pub rejoined_earlier: bool,
}

struct Sample {
    sent: Timestamp,
    received: Timestamp,
    wall_time: Timestamp,
}

/// Bounds on what one server's wall clock says now.
struct Interval {
    earliest: Timestamp,
    latest: Timestamp,
}

impl Samples {
    pub fn new(quorum: usize, faults: usize) -> Self {
        Self {
            quorum,
            faults,
            by_peer: BTreeMap::new(),
            blocks: BlockDates::default(),
            counts: Counts::new(faults),
            sync_times: SyncTimes::default(),
            belief: Belief::NONE,
            counted_jump: Duration::ZERO,
            catch_up_left: Duration::ZERO,
            rejoined_at: u64::MAX,
            rejoined_earlier: false,
        }
    }

    /// Whether it has executed a block that is newer than all whose headers it may have signed before its start.
    pub fn knows_all_signed(&self, executed_view: u64) -> bool {
        self.rejoined_earlier || executed_view > self.rejoined_at
    }

    pub fn begin_epoch(&mut self, committee: &Committee, executed_view: u64) {
        (self.rejoined_earlier, self.rejoined_at) = (self.knows_all_signed(executed_view), u64::MAX);
        (self.quorum, self.faults) = (committee.quorum(), committee.faults());
        let stays = |peer: &PeerKey| committee.0.iter().any(|key| key.0 == peer.as_ref());
        self.by_peer.retain(|peer, _| stays(peer));
        self.counts.change_peers(self.faults, stays);
    }

    /// Decides whether to believe the wall clock. Give it every reading before any other use.
    pub fn observe(&mut self, now: Now) {
        self.counts.observe(now);
        let is_right = |this: &Self| {
            // This server's clock was slow before the jump, or stood still while its machine was frozen.
            let (steady, chain) = (this.steady(now).wall, this.blocks.newest_aged(now.monotonic));
            let was_slow = this.blocks.newest().since(steady) > 2 * ERROR_MAX;
            // That accounts only for a jump that leaves the clock no further from the chain than it was.
            let is_mended = was_slow && now.wall.since(chain) <= chain.since(steady) + STEP_MAX;
            let peers = this.peers_clocks(now).filter(|clock| now.wall.since(clock.earliest) <= STEP_MAX);
            // A peer that has restarted believes any clock, so more than f are not enough.
            is_mended || peers.count() >= (2 * this.faults).max(1)
        };
        if !self.belief.doubts(now) || is_right(self) {
            self.belief = Belief::of(now);
        }
        self.concede(now);
        let jump = self.belief.jump(now);
        self.counted_jump = self.counted_jump.min(jump);
        if jump > self.counted_jump + ERROR_MAX {
            self.counted_jump = jump;
            self.counts.note_jump(now);
        }
    }

    /// The newest block shows that at least so much of a jump was right. The chain would otherwise wait for its date.
    ///
    /// Peers in the same position move there as their own clocks jump, which may be minutes apart, so it then keeps up with the
    /// first of them. A liar can use that to date blocks [`CATCH_UP_MAX`] later, but never after this server's wall clock.
    fn concede(&mut self, now: Now) {
        let (steady, jump) = (self.steady(now).wall, self.belief.jump(now));
        let slow_by = self.blocks.newest().since(steady);
        if jump.is_zero() {
            self.catch_up_left = Duration::ZERO;
        } else if slow_by > 2 * ERROR_MAX {
            self.belief.concede(slow_by.min(jump));
            self.catch_up_left = CATCH_UP_MAX;
        } else {
            let leads = self.peers_clocks(now).map(|clock| clock.earliest.since(steady));
            let lead = leads.filter(|&lead| lead <= self.catch_up_left).max().unwrap_or_default().min(jump);
            self.belief.concede(lead);
            self.catch_up_left -= lead;
        }
    }

    /// What the clocks would say without a jump that is still doubted. Blocks go by this, and peers are told this.
    pub fn steady(&self, now: Now) -> Now {
        self.belief.steady(now)
    }

    /// A liar may choose both `sent` and `wall_time`, which changes only what its own clock seems to say.
    pub fn add(&mut self, peer: PeerKey, sent: Timestamp, wall_time: Timestamp, now: Now) {
        if sent <= now.monotonic && self.by_peer.get(&peer).is_none_or(|held| held.sent <= sent) {
            self.by_peer.insert(peer, Sample { sent, received: now.monotonic, wall_time });
        }
    }

    /// Whether its stamps leave out a jump. Only counts that began again at a jump may then bear them out. Any other may have
    /// lost the time of a freeze, as has that of a peer which followed its jump, or which runs 0.2.1.
    pub fn doubts_a_jump(&self, now: Now) -> bool {
        !self.belief.jump(now).is_zero()
    }

    /// While at most f clocks are faulty, it is no earlier than the slowest right one, so liars cannot delay a block.
    pub fn agreed_time(&self, now: Now) -> Option<Timestamp> {
        let now = self.steady(now);
        Some(self.reached_by(self.quorum, now)?.min(now.wall))
    }

    /// While at most f clocks are faulty, this server's included, it lies between two right ones.
    pub fn network_time(&self, now: Now) -> Option<Timestamp> {
        self.reached_by(self.faults + 1, self.steady(now))
    }

    /// How far ahead the wall clock is, if more than f peers, and at least half of all clocks, agree that it is wrong.
    pub fn error_ms(&self, now: Now) -> Option<i64> {
        let clocks = self.clocks(now);
        let needed = (self.faults + 1).max(clocks.len().div_ceil(2));
        let error_ms = |gap: &dyn Fn(&Interval) -> Duration| {
            let gap = nth_greatest(needed, clocks.iter().map(gap)).filter(|&gap| gap > ERROR_MAX)?;
            Some(i64::try_from(gap.as_millis()).unwrap_or(i64::MAX))
        };
        let ahead_ms = error_ms(&|clock| now.wall.since(clock.latest));
        ahead_ms.or_else(|| Some(-error_ms(&|clock| clock.earliest.since(now.wall))?))
    }

    /// A faulty leader may date its block [`CLOCK_SKEW_MAX`] ahead of clocks that are themselves a second ahead of this one.
    /// A stamp may safely be late, so it then moves up to stay within [`TimeReading::LEAD_MAX`] of that block.
    /// It also counts the time since recent blocks, which a clock that was set back has lost.
    ///
    /// It leaves out a jump that is doubted, as the dates of blocks do. The counts then cover no header from before the jump.
    pub fn time_to_sign(&self, now: Now) -> Option<Timestamp> {
        let now = self.steady(now);
        let shortfall = |date: Timestamp| date.since(now.wall).saturating_sub(TimeReading::LEAD_MAX);
        let is_sound = shortfall(self.blocks.newest()) <= CLOCK_SKEW_MAX;
        (is_sound && self.error_ms(now).is_none())
            .then(|| now.wall.after(shortfall(self.blocks.time_reached(now.monotonic))))
    }

    pub fn verdict(&self, now: Now) -> Verdict {
        let (by, jump) = (self.blocks.newest().since(now.wall), self.belief.jump(now));
        match self.error_ms(now) {
            _ if !jump.is_zero() => Verdict::Jumped { by: jump, doubt_left: self.belief.doubt_left(now) },
            Some(ahead_ms) => Verdict::Wrong { ahead_ms },
            None if by > ERROR_MAX => Verdict::BehindChain { by },
            None if self.agreed_time(now).is_none() => Verdict::Unknown,
            None => Verdict::Right,
        }
    }

    pub fn longest_round_trip(&self, now: Now) -> Duration {
        self.fresh(now).map(|sample| sample.received.since(sample.sent)).max().unwrap_or_default()
    }

    pub fn honest_round_trip(&self, now: Now) -> Duration {
        let mut round_trips = Vec::from_iter(self.fresh(now).map(|sample| sample.received.since(sample.sent)));
        round_trips.sort_unstable();
        round_trips.into_iter().nth_back(self.faults).unwrap_or_default()
    }

    /// The latest time that `count` clocks may have reached, if a quorum's clocks are known.
    fn reached_by(&self, count: usize, now: Now) -> Option<Timestamp> {
        let clocks = self.clocks(now);
        nth_greatest(count, clocks.iter().map(|clock| clock.latest)).filter(|_| clocks.len() >= self.quorum)
    }

    /// The clocks of this server and of the peers that have replied lately.
    fn clocks(&self, now: Now) -> Vec<Interval> {
        self.peers_clocks(now).chain([Interval { earliest: now.wall, latest: now.wall }]).collect()
    }

    fn fresh(&self, now: Now) -> impl Iterator<Item = &Sample> {
        self.by_peer.values().filter(move |sample| now.monotonic.since(sample.sent) <= SAMPLE_LIFE)
    }

    fn peers_clocks(&self, now: Now) -> impl Iterator<Item = Interval> {
        self.fresh(now).map(move |sample| Interval {
            earliest: sample.wall_time.after(now.monotonic.since(sample.received)),
            latest: sample.wall_time.after(now.monotonic.since(sample.sent)),
        })
    }
}

/// Counts from 1.
fn nth_greatest<T: Ord + Copy>(n: usize, values: impl Iterator<Item = T>) -> Option<T> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable_by_key(|&value| Reverse(value));
    values.get(n - 1).copied()
}

#[cfg(test)]
mod tests {
    use commonware_cryptography::{Signer, ed25519::PrivateKey};

    use super::*;

    const TRUE: u64 = 1_000_000_000;
    const DAY: u64 = 86_400_000;

    /// One server of four, whose peers replied at once with these times.
    fn hearing(times: &[u64]) -> Samples {
        let mut samples = Samples::new(3, 1);
        for (peer, &time) in (0..).zip(times) {
            samples.add(PrivateKey::from_seed(peer).public_key(), Timestamp(0), Timestamp(time), at(0, TRUE));
        }
        samples
    }

    fn at(monotonic: u64, wall: u64) -> Now {
        Now { monotonic: Timestamp(monotonic), wall: Timestamp(wall) }
    }

    #[test]
    fn one_liar_moves_no_time_and_discredits_no_clock() {
        for lie in [0, TRUE - DAY, TRUE + DAY, u64::MAX] {
            for peers in [&[TRUE, TRUE, lie], &[TRUE, TRUE][..]] {
                let samples = hearing(peers);
                let now = at(5, TRUE + 5);
                assert_eq!([samples.agreed_time(now), samples.network_time(now)], [Some(now.wall); 2]);
                assert_eq!(samples.verdict(now), Verdict::Right);
            }
        }
    }

    #[test]
    fn a_step_shows_at_once_and_a_liar_cannot_vouch_for_a_fast_clock() {
        let fast = at(5, TRUE + 5 + DAY);
        let samples = hearing(&[TRUE, TRUE, TRUE + DAY]);
        assert_eq!(samples.agreed_time(fast), Some(Timestamp(TRUE + 5)));
        assert_eq!(samples.verdict(fast), Verdict::Wrong { ahead_ms: DAY as i64 });

        let slow = at(5, TRUE + 5 - DAY);
        let samples = hearing(&[TRUE; 3]);
        assert_eq!(samples.agreed_time(slow), Some(slow.wall), "peers never move the time forward");
        assert_eq!(samples.network_time(slow), Some(Timestamp(TRUE + 5)));
        assert_eq!(samples.verdict(slow), Verdict::Wrong { ahead_ms: -(DAY as i64) });
    }

    #[test]
    fn a_slow_reply_makes_no_clock_look_wrong() {
        for read_at in [0, 4000] {
            let mut samples = Samples::new(3, 1);
            let now = at(4000, TRUE + 4000);
            for peer in 0..3 {
                samples.add(PrivateKey::from_seed(peer).public_key(), Timestamp(0), Timestamp(TRUE + read_at), now);
            }
            assert_eq!((samples.verdict(now), samples.agreed_time(now)), (Verdict::Right, Some(now.wall)));
        }
    }

    #[test]
    fn no_stamp_is_over_a_second_before_the_newest_block() {
        let mut samples = hearing(&[TRUE + 1000; 3]);
        for (lead, stamp) in [(0, Some(0)), (1000, Some(0)), (1400, Some(400)), (1500, Some(500)), (1501, None)] {
            samples.blocks.note(Timestamp(TRUE + lead), Timestamp(0));
            assert_eq!(samples.time_to_sign(at(0, TRUE)), stamp.map(|ms| Timestamp(TRUE + ms)));
        }
    }

    /// Its clock jumps by a day, just after it has heard these times. Returns whether it believes that `after_ms` later.
    fn believes_a_jump(peers: &[u64], newest_block: u64, after_ms: u64) -> bool {
        let (mut samples, now) = (hearing(peers), at(after_ms, TRUE + after_ms + DAY));
        samples.blocks.note(Timestamp(newest_block), Timestamp(0));
        samples.observe(at(0, TRUE));
        samples.observe(now);
        let is_believed = samples.steady(now).wall == now.wall;
        assert!(is_believed || samples.time_to_sign(now) < Some(Timestamp(TRUE + after_ms + 1000)));
        is_believed
    }

    #[test]
    fn a_jump_is_believed_only_on_evidence_that_liars_cannot_make_or_once_it_has_lasted() {
        assert!(!believes_a_jump(&[TRUE, TRUE, TRUE + DAY], TRUE + 1500, 5));
        assert!(believes_a_jump(&[TRUE, TRUE + DAY, TRUE + DAY], TRUE, 5));
        assert!(believes_a_jump(&[TRUE; 3], TRUE + DAY / 2, 5));
        assert!(!believes_a_jump(&[], TRUE, DAY / 10 - 1) && believes_a_jump(&[], TRUE, DAY / 10));
    }

    #[test]
    fn a_jump_is_believed_as_far_as_the_newest_block() {
        let (mut samples, now) = (hearing(&[TRUE; 3]), at(5, TRUE + 5 + DAY));
        samples.blocks.note(Timestamp(TRUE + 600_000), Timestamp(0));
        samples.observe(at(0, TRUE));
        assert_eq!(samples.steady(at(0, TRUE)).wall, Timestamp(TRUE));
        samples.observe(now);
        assert_eq!(samples.steady(now).wall, Timestamp(TRUE + 600_000));
        for (peer, lead, followed) in [(0, DAY, 0), (1, 8000, 8000), (2, 301_000, 8000)] {
            let time = Timestamp(TRUE + 600_000 + lead);
            samples.add(PrivateKey::from_seed(peer).public_key(), now.monotonic, time, now);
            samples.observe(now);
            assert_eq!(samples.steady(now).wall, Timestamp(TRUE + 600_000 + followed), "{lead}");
        }
    }

    #[test]
    fn too_few_or_too_old_samples_give_no_time() {
        assert_eq!(hearing(&[TRUE]).verdict(at(0, TRUE)), Verdict::Unknown);
        assert_eq!(hearing(&[TRUE; 3]).agreed_time(at(10_001, TRUE + 10_001)), None);
    }
}
