//! Lengthens the block log's timeout for a fetch while this server's own link is slow.
//!
//! The log asks for 32 blocks at once, asks again for each that is late, and ignores late replies. Those still cross the
//! link, so with a fixed timeout a link that is once behind stays full of them.
//!
//! So every reply is timed, late or not, and a fetch is allowed twice what the f + 1 slowest peers each took for their
//! latest. One of those is honest, so faulty peers cannot keep the timeout long. The timeout only decides when another
//! peer is asked.

use commonware_actor::{Feedback, Unreliable};
use commonware_p2p::{CheckedSender, LimitedSender, Message, Receiver, Recipients};
use commonware_runtime::{Clock, IoBufs};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, VecDeque},
    fmt,
    num::NonZeroUsize,
    sync::Arc,
    time::{Duration, SystemTime},
};

use super::hedged_fetch::{REPLY, REQUEST};
use crate::{PeerKey, consensus::pacemaker::timeouts::PERCENT_MAX, runtime::Dilation};

const REPLIES_PER_TIMEOUT: u32 = 2;
/// A reply that spans a suspension of this process counts as only this many timeouts.
const TIMEOUTS_PER_REPLY_MAX: u32 = 4;
/// A reply's time is kept for this many times as long, and for the time that it takes to try 2f + 2 peers.
const MEMORY_FACTOR: u32 = 4;
/// The oldest requests beyond these are forgotten.
const UNANSWERED_MAX: usize = 4096;
/// An id and a tag. See [`REQUEST`].
const HEAD_BYTES: usize = 9;

/// Either end of the channel for missing blocks.
#[derive(Clone)]
pub struct Timed<T> {
    network: T,
    clock: Arc<dyn Fn() -> SystemTime + Send + Sync>,
    dilation: Dilation,
    times: Arc<Mutex<FetchTimeout>>,
}

struct FetchTimeout {
    /// The shortest that the timeout gets.
    timeout: Duration,
    faults: usize,
    unanswered: VecDeque<Request>,
    /// How long each peer's latest reply took, and when that is forgotten.
    latest: BTreeMap<PeerKey, (Duration, SystemTime)>,
}

struct Request {
    id: u64,
    peer: PeerKey,
    sent: SystemTime,
    counted_max: Duration,
}

/// `clock` must not be stretched. `stretch` is that of the clock by which the log times its fetches.
pub fn time_fetches<S, R>(
    clock: impl Clock,
    dilation: Dilation,
    timeout: Duration,
    faults: usize,
    (sender, receiver): (S, R),
) -> (Timed<S>, Timed<R>) {
    let times = Arc::new(FetchTimeout::new(timeout, faults).into());
    let sender = Timed { network: sender, clock: Arc::new(move || clock.current()), dilation, times };
    let receiver = sender.around(receiver);
    (sender, receiver)
}

fn id_and_tag(message: &[u8]) -> Option<(u64, u8)> {
    let [id @ .., tag] = *message.first_chunk::<HEAD_BYTES>()?;
    Some((u64::from_be_bytes(id), tag))
}

impl FetchTimeout {
    fn new(timeout: Duration, faults: usize) -> Self {
        Self { timeout, faults, unanswered: VecDeque::new(), latest: BTreeMap::new() }
    }

    fn note_request(&mut self, id: u64, peer: PeerKey, now: SystemTime, dilation: &Dilation) {
        if self.unanswered.len() == UNANSWERED_MAX {
            self.unanswered.pop_front();
        }
        let counted_max = dilation.lengthen(self.timeout) * TIMEOUTS_PER_REPLY_MAX;
        self.unanswered.push_back(Request { id, peer, sent: now, counted_max });
    }

    fn note_reply(&mut self, id: u64, peer: &PeerKey, has_block: bool, now: SystemTime) {
        let place = self.unanswered.iter().position(|request| request.id == id && request.peer == *peer);
        let Some(request) = place.and_then(|place| self.unanswered.remove(place)) else { return };
        let took = now.duration_since(request.sent).unwrap_or_default().min(request.counted_max);
        // A quick refusal does not show that a block would be quick.
        if has_block || self.latest.get(peer).is_none_or(|(latest, _)| took > *latest) {
            let kept = took * MEMORY_FACTOR + self.timeout * (2 * self.faults as u32 + 2);
            self.latest.insert(request.peer, (took, now + kept));
        }
    }

    /// The percentage by which to stretch the timeout.
    fn percent(&mut self, now: SystemTime) -> u32 {
        self.latest.retain(|_, (_, forgotten)| now < *forgotten);
        let mut times = Vec::from_iter(self.latest.values().map(|(took, _)| *took));
        times.sort_unstable();
        let wanted = times.into_iter().nth_back(self.faults).unwrap_or_default() * REPLIES_PER_TIMEOUT * Dilation::NONE;
        (wanted.div_duration_f64(self.timeout) as u32).clamp(Dilation::NONE, PERCENT_MAX)
    }
}

impl<T> Timed<T> {
    fn around<U>(&self, network: U) -> Timed<U> {
        Timed { network, clock: self.clock.clone(), dilation: self.dilation.clone(), times: self.times.clone() }
    }

    fn update_dilation(&self) {
        let percent = self.times.lock().percent((self.clock)());
        self.dilation.set_least(percent, &*self.clock);
    }
}

impl<S: LimitedSender<PublicKey = PeerKey>> LimitedSender for Timed<S> {
    type PublicKey = PeerKey;
    type Checked<'a> = Timed<S::Checked<'a>>;

    fn check(&mut self, recipients: Recipients<PeerKey>) -> Result<Self::Checked<'_>, SystemTime> {
        self.update_dilation();
        let Timed { clock, dilation, times, .. } = self.around(());
        Ok(Timed { network: self.network.check(recipients)?, clock, dilation, times })
    }
}

impl<S: CheckedSender<PublicKey = PeerKey>> CheckedSender for Timed<S> {
    type PublicKey = PeerKey;

    fn recipients(&self) -> Vec<PeerKey> {
        self.network.recipients()
    }

    fn send(self, message: impl Into<IoBufs> + Send, priority: bool) -> Unreliable<Feedback> {
        let (message, peers) = (message.into().coalesce(), self.recipients());
        let head = id_and_tag(message.as_ref());
        let outcome = self.network.send(message, priority);
        if let Some((id, REQUEST)) = head.filter(|_| outcome.accepted()) {
            for peer in peers {
                self.times.lock().note_request(id, peer, (self.clock)(), &self.dilation);
            }
        }
        outcome
    }
}

impl<R: Receiver<PublicKey = PeerKey>> Receiver for Timed<R> {
    type Error = R::Error;
    type PublicKey = PeerKey;

    async fn recv(&mut self) -> Result<Message<PeerKey>, R::Error> {
        let (peer, bytes) = self.network.recv().await?;
        if let Some((id, tag)) = id_and_tag(bytes.as_ref()).filter(|&(_, tag)| tag != REQUEST) {
            self.times.lock().note_reply(id, &peer, tag == REPLY, (self.clock)());
        }
        self.update_dilation();
        Ok((peer, bytes))
    }

    fn capacity(&self) -> NonZeroUsize {
        self.network.capacity()
    }
}

impl<T> fmt::Debug for Timed<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("Timed").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use commonware_cryptography::{Signer, ed25519::PrivateKey};

    const SECOND: Duration = Duration::from_secs(1);

    /// Asks each of `peers` at `now`, gets all their blocks after `took`, and returns the percentage then.
    fn fetch(times: &mut FetchTimeout, now: &mut SystemTime, peers: &[u64], took: Duration) -> u32 {
        let peers = Vec::from_iter(peers.iter().map(|&seed| PrivateKey::from_seed(seed).public_key()));
        peers.iter().for_each(|peer| times.note_request(7, peer.clone(), *now, &Dilation::default()));
        *now += took;
        peers.iter().for_each(|peer| times.note_reply(7, peer, true, *now));
        times.percent(*now)
    }

    #[test]
    fn three_faulty_peers_can_neither_raise_the_timeout_nor_hold_it_down_nor_keep_it_long() {
        let (times, now) = (&mut FetchTimeout::new(2 * SECOND, 3), &mut (SystemTime::UNIX_EPOCH + SECOND));
        for _ in 0..10 {
            assert_eq!(fetch(times, now, &[1, 2, 3], 7 * SECOND), 100);
        }
        assert_eq!(fetch(times, now, &[4, 5, 6, 7], 3 * SECOND), 300);
        assert_eq!(fetch(times, now, &[1, 2, 3], Duration::ZERO), 300);
        // No honest peer is asked again.
        let percentages = [(); 5].map(|()| fetch(times, now, &[1, 2, 3], 6 * SECOND));
        assert_eq!(percentages, [300, 300, 300, 300, 100]);
    }

    #[test]
    fn a_suspension_counts_for_little_and_quick_replies_undo_it() {
        let (times, now) = (&mut FetchTimeout::new(2 * SECOND, 1), &mut (SystemTime::UNIX_EPOCH + SECOND));
        assert_eq!(fetch(times, now, &[1, 2, 3], 3600 * SECOND), 800);
        assert_eq!(fetch(times, now, &[1, 2], SECOND / 10), 100);
    }
}
