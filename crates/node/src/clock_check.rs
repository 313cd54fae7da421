//! Compares this validator's wall clock with its peers' clocks, so that a wrong clock harms nobody and is reported.
//!
//! A validator that dated or accepted blocks by a fast clock could stop the chain until that date, because it can never
//! take back a vote to finalise. So blocks go by the [agreed time](ClockCheck::agreed_time). Peers can hold that time
//! back, but never move it forward. See `journal/2027-01-05-monotonic-timers-and-an-agreed-time.md`.
//!
//! Peers are no help if their clocks jump too. So a jump that the monotonic clock reveals is also kept out of that time.

mod block_dates;
mod counts;
mod reporter;
mod samples;
mod sync_times;

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_p2p::{Receiver, Recipients, Sender};
use parking_lot::{Mutex, MutexGuard};
use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};
use troth_model::{CLOCK_SKEW_MAX, Committee, Coverage, Stamp, Timestamp, wire};

use crate::{
    PeerKey, Status,
    clock_belief::Now,
    runtime::{WallClock, elapsed},
    settings::millis,
};
use counts::{Count, before};
use reporter::Reporter;
use samples::Samples;

const TICK: Duration = Duration::from_millis(200);
/// While all is well, the peers are probed on only one tick in this many.
const TICKS_PER_PROBE: u64 = 5;
/// If a peer is further away, they are probed on every tick. Otherwise its count would cease to be recent before the next
/// came, and stamps would cover no new header. A client would then take a strict read's whole wait for its answer's age.
const NEAR_ROUND_TRIP_MAX: Duration = Duration::from_millis(800);
/// A client's usual limit on age. A stamp that covers this much is as good as any to most of them.
const USUAL_AGE_MAX: Duration = Duration::from_secs(10);
/// How much earlier than its peers, or than its last block, an honest server may have last heard from the others.
pub const PROBE_LAG_MAX: Duration = Duration::from_millis(1500);

#[derive(BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
enum Message {
    /// `sent` is by the sender's monotonic clock. The reply repeats it, which gives the round-trip time.
    Probe {
        sent: Timestamp,
    },
    Reply {
        sent: Timestamp,
        wall_time: Timestamp,
        count: Option<Count>,
    },
    /// How long the sender's disk takes to sync.
    SyncTime {
        ms: u32,
    },
    /// The count of a reply once more, from a sender that began it again at a jump which it still doubts.
    CountSinceJump {
        sent: Timestamp,
        count: Count,
    } = 120,
}

#[derive(Clone)]
pub struct ClockCheck(Arc<Mutex<Samples>>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Right,
    /// Too few peers have replied to tell.
    Unknown,
    /// The clock is at least this far ahead of the peers' clocks, or behind them if this is negative.
    Wrong {
        ahead_ms: i64,
    },
    /// The clock has jumped forward, and nothing shows yet that it is right.
    Jumped {
        by: Duration,
        doubt_left: Duration,
    },
    /// The peers' clocks agree with it, but the chain has a block with a later date.
    BehindChain {
        by: Duration,
    },
}

impl ClockCheck {
    pub fn new(committee: &Committee) -> Self {
        Self(Arc::new(Samples::new(committee.quorum(), committee.faults()).into()))
    }

    /// The wall clock's time, or the time that a quorum's clocks have reached if that is earlier. It is `None` while
    /// fewer than a quorum reply.
    pub fn agreed_time(&self, clock: &impl WallClock) -> Option<Timestamp> {
        let (samples, now) = self.read(clock);
        samples.agreed_time(now)
    }

    /// The wall clock's time, less any jump that is doubted.
    pub fn steady_time(&self, clock: &impl WallClock) -> Timestamp {
        let (samples, now) = self.read(clock);
        samples.steady(now).wall
    }

    /// Whether there is an agreed time, and it is late enough for this server to vote for a block after the newest final one.
    pub fn can_date_block(&self, clock: &impl WallClock) -> bool {
        let (samples, now) = self.read(clock);
        samples.agreed_time(now).is_some_and(|time| samples.blocks.newest().since(time) <= CLOCK_SKEW_MAX)
    }

    /// The date of the moment when `clock.current()` returned `moment`, even if the wall clock was or is wrong.
    pub fn date_of(&self, moment: SystemTime, clock: &impl WallClock) -> Option<Timestamp> {
        let (samples, now) = self.read(clock);
        let time = samples.network_time(now)?;
        Some(Timestamp(time.0.saturating_sub(elapsed(clock, moment).as_millis() as u64)))
    }

    /// The time for a stamp, unless the peers' clocks or the newest block show the wall clock to be wrong.
    ///
    /// A strict read relies on the stamp to bound the date of every header that this server has ever signed. Its disk may
    /// be an old one, so after a start there is none until it has executed a block that is newer than all of those.
    pub fn time_to_sign(&self, executed_view: u64, clock: &impl WallClock) -> Option<(Timestamp, Coverage)> {
        let (samples, now) = self.read(clock);
        let time = samples.time_to_sign(now).filter(|_| samples.knows_all_signed(executed_view))?;
        Some((time, samples.counts.coverage(time, now)?))
    }

    /// Whether a peer's stamp covers about as much as this server's would, or all that a client is likely to be shown.
    /// `certified` is the date of the newest header.
    pub fn covers_enough(&self, stamp: &Stamp, certified: Timestamp, clock: &impl WallClock) -> bool {
        let (samples, now) = self.read(clock);
        let own = samples.counts.coverage(stamp.time, now).unwrap_or(Coverage::FULL);
        stamp.coverage.from <= own.from.max(certified.min(before(stamp.time, USUAL_AGE_MAX)))
            && own.until.min(certified).since(stamp.coverage.until) <= PROBE_LAG_MAX
    }

    /// Whether a peer's stamp leaves out earlier headers that this server's would cover, or this server cannot tell.
    pub fn covers_less(&self, stamp: &Stamp, clock: &impl WallClock) -> bool {
        let (samples, now) = self.read(clock);
        stamp.coverage.from > samples.counts.coverage(stamp.time, now).unwrap_or(Coverage::FULL).from
    }

    /// The longest that a peer's latest reply took, of those that have replied lately. One liar can make it 10 s.
    pub fn longest_round_trip(&self, clock: &impl WallClock) -> Duration {
        let (samples, now) = self.read(clock);
        samples.longest_round_trip(now)
    }

    /// The longest round trip that f + 1 peers have shown lately. An honest peer's is at least as long.
    pub fn honest_round_trip(&self, clock: &impl WallClock) -> Duration {
        let (samples, now) = self.read(clock);
        samples.honest_round_trip(now)
    }

    /// The peers are told this with each probe, if it is long.
    pub fn note_own_sync_time(&self, time: Duration) {
        self.0.lock().sync_times.own = time;
    }

    /// What `peer` has lately said of its disk, which may be any lie.
    pub fn sync_time_of(&self, peer: &PeerKey, clock: &impl WallClock) -> Duration {
        let (samples, now) = self.read(clock);
        samples.sync_times.of(peer, now.monotonic)
    }

    /// Call this before the block's header is signed.
    pub fn note_final_block(&self, date: Timestamp, clock: &impl WallClock) {
        let (mut samples, now) = self.read(clock);
        samples.blocks.note(date, now.monotonic);
        samples.counts.note_block(date, now);
    }

    /// A block of any later view is no older than the newest that was final when this server started.
    pub fn note_rejoined_at(&self, view: u64) {
        let mut samples = self.0.lock();
        samples.rejoined_at = view;
        samples.rejoined_earlier &= view < u64::MAX;
    }

    /// Keeps the samples of the servers that stay. Otherwise each new epoch would be like a restart of all servers.
    /// `executed_view` is the view in which the epoch before ended.
    pub fn begin_epoch(&self, committee: &Committee, executed_view: u64) {
        self.0.lock().begin_epoch(committee, executed_view);
    }

    /// Probes the peers and answers their probes. It reports a wrong clock to the log and to `status`.
    pub async fn run(
        self,
        clock: impl WallClock,
        status: Arc<Status>,
        (mut to_peers, mut from_peers): (impl Sender<PublicKey = PeerKey>, impl Receiver<PublicKey = PeerKey>),
    ) {
        let mut reporter = Reporter::new(&clock);
        let mut next_tick = clock.current();
        let mut ticks = 0;
        loop {
            tokio::select! {
                biased;
                () = clock.sleep_until(next_tick) => {
                    let is_whole = status.restore().is_none();
                    let (verdict, is_covered, now) = {
                        let (mut samples, now) = self.read(&clock);
                        samples.counts.set_counting(is_whole, now);
                        (samples.verdict(now), samples.counts.coverage(samples.steady(now).wall, now).is_some(), now)
                    };
                    status.note_stamping(self.time_to_sign(status.executed_view(), &clock).is_some());
                    status.note_clock_error(verdict.ahead_ms());
                    reporter.report(verdict, &clock);
                    let is_far = self.longest_round_trip(&clock) > NEAR_ROUND_TRIP_MAX;
                    if verdict != Verdict::Right || !is_covered || is_far || ticks % TICKS_PER_PROBE == 0 {
                        to_peers.send(Recipients::All, wire::encode(&Message::Probe { sent: now.monotonic }), true);
                        let report = self.0.lock().sync_times.own_report_ms();
                        if let Some(ms) = report {
                            to_peers.send(Recipients::All, wire::encode(&Message::SyncTime { ms }), true);
                        }
                    }
                    ticks += 1;
                    next_tick = clock.current() + TICK;
                }
                received = from_peers.recv() => {
                    let Ok((peer, bytes)) = received else { return };
                    match wire::decode(bytes.as_ref(), 48, "clock probe") {
                        Ok(Message::Probe { sent }) => {
                            let (samples, now) = self.read(&clock);
                            // Until it has heard its peers, it may not know that it has lost blocks whose headers it signed.
                            let is_whole = (samples.rejoined_earlier || samples.rejoined_at < u64::MAX) && status.restore().is_none();
                            let (wall_time, count) = (samples.steady(now).wall, samples.counts.own(now).filter(|_| is_whole));
                            let reply = Message::Reply { sent, wall_time, count };
                            let since_jump = count.filter(|_| samples.doubts_a_jump(now));
                            drop(samples);
                            for message in [reply].into_iter().chain(since_jump.map(|count| Message::CountSinceJump { sent, count })) {
                                to_peers.send(Recipients::One(peer.clone()), wire::encode(&message), true);
                            }
                        }
                        Ok(Message::Reply { sent, wall_time, count }) => {
                            let (mut samples, now) = self.read(&clock);
                            if let Some(count) = count.filter(|_| !samples.doubts_a_jump(now)) {
                                samples.counts.add(peer.clone(), count, sent, now);
                            }
                            samples.add(peer, sent, wall_time, now);
                        }
                        Ok(Message::CountSinceJump { sent, count }) => {
                            let (mut samples, now) = self.read(&clock);
                            let steady = samples.steady(now);
                            samples.counts.add(peer, count, sent, steady);
                        }
                        Ok(Message::SyncTime { ms }) => {
                            let (mut samples, now) = self.read(&clock);
                            samples.sync_times.add(peer, millis(ms), now.monotonic);
                        }
                        Err(_) => {}
                    }
                }
            }
        }
    }

    /// The clocks are read under the lock, so that the samples see all readings in their order.
    fn read(&self, clock: &impl WallClock) -> (MutexGuard<'_, Samples>, Now) {
        let mut samples = self.0.lock();
        let lasting = clock.lasting_belief().map(Mutex::lock);
        let now = Now::new(clock.current(), clock.wall_time());
        samples.belief = lasting.as_deref().copied().unwrap_or(samples.belief);
        samples.observe(now);
        if let Some(mut lasting) = lasting {
            *lasting = samples.belief;
        }
        (samples, now)
    }
}

impl Verdict {
    fn ahead_ms(self) -> Option<i64> {
        match self {
            Self::Right | Self::Unknown => None,
            Self::Wrong { ahead_ms } => Some(ahead_ms),
            Self::Jumped { by, .. } => Some(i64::try_from(by.as_millis()).unwrap_or(i64::MAX)),
            Self::BehindChain { by } => Some(-i64::try_from(by.as_millis()).unwrap_or(i64::MAX)),
        }
    }
}
