//! The transactions that wait for a block. Each has a good signature, and is held until its block is final or it expires.
//!
//! Each member has two lanes, one for its own key and one for its staff's, and what one lane may take is bounded so
//! that the others always find room. A thief with a staff key therefore cannot shut out its revocation.
//! See `journal/fair-shares.md`, and `backlog` for when a lane is backed up.

mod backlog;
pub(crate) mod backlog_notes;
mod holding_back;
mod overdue;
pub mod overflow;

use backlog::{Backlog, Pace};
use foldhash::HashMap;
use holding_back::{may_only_govern, only_governs};
use overflow::{Overflow, UNORDERED_BYTES_MAX, kept_bytes};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::RangeInclusive,
    sync::Arc,
    time::Duration,
};
use troth_database::{Allowance, Signer};
use troth_model::{Height, History, SignedTransaction, Timestamp, TransactionId};

use crate::PeerKey;

/// How often [`Mempool::tick`] is to be called.
pub const TICK: Duration = Duration::from_millis(100);
/// While blocks keep pace, no transaction waits for this many ticks.
const LATE_TICKS: usize = 10;
/// On a quick link, so many windows of a lane's gossip may wait for a block. That is enough to keep the link busy, and little
/// enough for a leader to send to every voter that asks.
const UNORDERED_WINDOWS_MAX: usize = 4;
/// Gossip that is more blocks behind than this finds its transactions final, and checks nothing.
const REMEMBERED_BLOCKS: usize = 4;
/// A transaction is screened against the newest state, but more blocks may be executed while its signature is checked.
const EXECUTED_BLOCKS_REMEMBERED: usize = 6;
/// It is screened again if more blocks of any kind were executed meanwhile.
pub const SCREENING_BLOCKS_MAX: u64 = 32;
/// Of all that a server's lane holds, only one can commit. The others go into blocks in vain, and no quota pays for that.
const ANNOUNCEMENTS_MAX: usize = 2;

#[derive(Clone)]
pub struct Mempool(Arc<Mutex<Queue>>);

#[derive(Default)]
struct Queue {
    lanes: BTreeMap<Signer, Lane>,
    /// Ids sort by expiry, so the first here expires first.
    places: BTreeMap<TransactionId, (Signer, u64)>,
    /// How many bytes of each lane's `untold` may go into a block, which must carry them to every voter.
    ungossiped_bytes_max: usize,
    overflow: Overflow,
    /// Of the last few blocks, those whose signatures were checked there. Each block's are sorted by id.
    vouched: VecDeque<Vec<SignedTransaction>>,
    /// The transactions of the final blocks that are unexecuted or recent, with their places if they were held. No receipt may
    /// show them yet. If late gossip or an impatient client added them again, they would be proposed again.
    ordered: VecDeque<(Height, HashMap<TransactionId, Option<u64>>)>,
    /// The lanes for which a second signature of a held transaction has come.
    signed_twice: BTreeSet<Signer>,
    held_back: BTreeSet<i64>,
    final_time: Timestamp,
    executed: Height,
    /// The newest block that has left `ordered`, or has revoked a key or set a quota. A verdict from before it is outdated.
    outdating: Height,
    arrived: u64,
    /// What that was at each of the last few ticks.
    arrived_before: VecDeque<u64>,
    pace: Pace,
    /// For how many more ticks it counts as congested.
    congested_ticks: u32,
    bytes_free: usize,
    lane_bytes_per_s: usize,
}

#[derive(Default)]
struct Lane {
    by_arrival: BTreeMap<u64, SignedTransaction>,
    /// The arrivals of those that this server took from a client, and has not gossiped.
    ungossiped: BTreeSet<u64>,
    /// The arrivals of those that it has gossiped, and their [`kept_bytes`].
    told: BTreeSet<u64>,
    told_bytes: usize,
    /// While its member is held back, the arrivals of those that may still be proposed.
    governing: BTreeSet<u64>,
    bytes: usize,
    /// What came in lately. Room alone would not bound gossip, since transactions that expire at once free theirs.
    intake: usize,
    backlog: Backlog,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Added {
    New,
    AlreadyHeld,
    NoRoom,
}

impl Mempool {
    pub fn new(bytes_max: usize, lane_bytes_per_s: usize) -> Self {
        let queue =
            Queue { bytes_free: bytes_max, lane_bytes_per_s, ungossiped_bytes_max: usize::MAX, ..Queue::default() };
        Self(Arc::new(Mutex::new(queue)))
    }

    pub(crate) fn len(&self) -> usize {
        self.0.lock().places.len()
    }

    pub fn lane_bytes_per_s(&self) -> usize {
        self.0.lock().lane_bytes_per_s
    }

    /// Whether it is in a final block, though no receipt may show that yet.
    pub fn is_ordered(&self, id: TransactionId) -> bool {
        self.0.lock().is_ordered(id)
    }

    /// Asking uses nothing up, so it may be done before the signature is checked.
    pub fn has_room(&self, signer: Signer, transaction: &SignedTransaction) -> bool {
        self.0.lock().has_room(signer, transaction)
    }

    /// Whether one more would wait so long that its client had better be refused at once. Gossip does not ask: what one
    /// server has taken, all should hold.
    pub fn is_backed_up(&self, signer: Signer) -> bool {
        self.0.lock().lanes.get(&signer).is_some_and(|lane| lane.backlog.is_too_long(lane.by_arrival.len()))
    }

    /// The signers that are backed up, or were within the last second, in order.
    pub fn lately_backed_up(&self) -> Vec<Signer> {
        let queue = self.0.lock();
        queue.lanes.iter().filter(|(_, lane)| lane.backlog.was_lately_too_long()).map(|(&signer, _)| signer).collect()
    }

    /// `None` unless the transaction is held.
    pub fn signer_of(&self, id: TransactionId) -> Option<Signer> {
        self.0.lock().places.get(&id).map(|&(signer, _)| signer)
    }

    /// The height of the last block that was executed.
    pub fn executed(&self) -> Height {
        self.0.lock().executed
    }

    /// The caller has checked its signature, and has screened it against the state at `height` or a later one. Returns `None`
    /// if that is so long ago that this server may have forgotten its inclusion, or if a key or a quota has changed since.
    pub fn add_screened(&self, signer: Signer, transaction: &SignedTransaction, height: Height) -> Option<Added> {
        let queue = &mut *self.0.lock();
        // Any block may have given a server's key to a member.
        let blocks_max = if signer.is_server() { 0 } else { SCREENING_BLOCKS_MAX };
        let is_recent = height >= queue.outdating && queue.executed.0 <= height.0 + blocks_max;
        is_recent.then(|| queue.add(signer, transaction))
    }

    #[cfg(test)]
    pub fn add(&self, signer: Signer, transaction: &SignedTransaction) -> Added {
        self.0.lock().add(signer, transaction)
    }

    /// The lanes that have signed one transaction in two ways since the last call. Only the holder of a key can do that.
    pub fn take_signed_twice(&self) -> BTreeSet<Signer> {
        std::mem::take(&mut self.0.lock().signed_twice)
    }

    /// Lets each lane take in more, and what it holds grow older.
    pub fn tick(&self) {
        let queue = &mut *self.0.lock();
        queue.arrived_before.truncate(overdue::WAIT_TICKS_MAX);
        queue.arrived_before.push_front(queue.arrived);
        let bytes = (queue.lane_bytes_per_s as f64 * TICK.as_secs_f64()) as usize;
        let late = queue.last_late();
        queue.pace.tick();
        for (&signer, lane) in &mut queue.lanes {
            // Its writes wait on purpose. If that counted as a backlog, its revocations and votes would be refused too.
            if may_only_govern(&queue.held_back, signer) {
                lane.backlog = Backlog::default();
            }
            lane.backlog.tick(lane.by_arrival.len(), lane.holds_any_up_to(late));
            lane.intake = lane.intake.saturating_sub(bytes);
        }
        queue.review_congestion();
    }

    /// Whether these very bytes are held, so that their signature is known to be good.
    ///
    /// The id does not cover the signature. Going by it, a leader could swap in a bad one, and only the servers that
    /// had missed the gossip would notice.
    pub fn holds(&self, transaction: &SignedTransaction) -> bool {
        let queue = self.0.lock();
        let place = queue.places.get(&transaction.id());
        place.is_some_and(|(signer, arrival)| queue.lanes[signer].by_arrival[arrival] == *transaction)
    }

    /// Remembers for a while that these signatures are good. They came in a block, and their gossip may yet follow.
    pub fn vouch(&self, mut transactions: Vec<SignedTransaction>) {
        transactions.sort_by_key(SignedTransaction::id);
        let vouched = &mut self.0.lock().vouched;
        vouched.push_front(transactions);
        vouched.truncate(REMEMBERED_BLOCKS);
    }

    /// Like [`Self::holds`], it goes by the bytes.
    pub fn is_vouched(&self, transaction: &SignedTransaction) -> bool {
        self.0.lock().vouched.iter().any(|some| {
            let place = some.binary_search_by_key(&transaction.id(), SignedTransaction::id);
            place.is_ok_and(|place| some[place].bytes() == transaction.bytes())
        })
    }

    /// The first few whose ids are in this range.
    pub fn among(&self, ids: RangeInclusive<TransactionId>, count_max: usize) -> Vec<SignedTransaction> {
        let queue = self.0.lock();
        let places = queue.places.range(ids).take(count_max);
        places.map(|(_, (signer, arrival))| queue.lanes[signer].by_arrival[arrival].clone()).collect()
    }

    /// Keeps gossip that could not be added, in case a block names it. Its signature need not have been checked.
    pub fn keep_overflow(&self, peer: &PeerKey, transaction: &SignedTransaction) {
        let queue = &mut *self.0.lock();
        if !queue.is_ordered(transaction.id()) {
            queue.overflow.insert(Some(peer.clone()), transaction);
        }
    }

    /// Like [`Self::among`], for that gossip. `count_max` is for each peer.
    pub fn overflow_among(&self, ids: RangeInclusive<TransactionId>, count_max: usize) -> Vec<SignedTransaction> {
        self.0.lock().overflow.among(ids, count_max)
    }

    pub fn note_ungossiped(&self, id: TransactionId) {
        self.0.lock().set_ungossiped(id, true);
    }

    pub fn note_told(&self, transactions: &[SignedTransaction]) {
        let mut queue = self.0.lock();
        transactions.iter().for_each(|transaction| queue.set_ungossiped(transaction.id(), false));
    }

    /// Those that no peer has heard of from this server.
    pub fn ungossiped(&self) -> BTreeSet<TransactionId> {
        self.0.lock().lanes.values().flat_map(Lane::ungossiped).map(SignedTransaction::id).collect()
    }

    pub fn has_ungossiped(&self) -> bool {
        self.0.lock().lanes.values().any(|lane| !lane.ungossiped.is_empty())
    }

    /// The oldest of those in each lane, until `bytes` are passed. A lane has none while too much of its gossip waits for a
    /// block, since peers may have no room for more: see [`overflow`].
    pub fn ungossiped_by_lane(&self, bytes: usize) -> Vec<(Signer, VecDeque<SignedTransaction>)> {
        let queue = self.0.lock();
        let told_bytes_max = queue.ungossiped_bytes_max.saturating_mul(UNORDERED_WINDOWS_MAX).max(UNORDERED_BYTES_MAX);
        let oldest = |lane: &Lane| {
            let (mut size, mut told_bytes) = (0, lane.told_bytes);
            let starts_in_time = |one: &&SignedTransaction| {
                size += one.bytes().len();
                told_bytes += kept_bytes(one);
                size - one.bytes().len() <= bytes && told_bytes <= told_bytes_max
            };
            VecDeque::from_iter(lane.ungossiped().take_while(starts_in_time).cloned())
        };
        queue.lanes.iter().map(|(&signer, lane)| (signer, oldest(lane))).filter(|(_, some)| !some.is_empty()).collect()
    }

    /// Beyond `bytes` in each lane, a transaction is proposed only once it has been gossiped.
    pub fn limit_ungossiped(&self, bytes: usize) {
        self.0.lock().ungossiped_bytes_max = bytes;
    }

    /// What to propose, in order, until `bytes` or the allowance are passed. The member that has had the least work done
    /// goes next, so whoever is left out of a full block comes earlier in the one after. `estimate` gives the work of a
    /// member's transaction. No lane gets more than `lane_bytes`, so stolen staff keys cannot crowd out their revocation.
    /// A transaction that is longer than that by itself is passed over, and holds up no other.
    /// A lane also gets no more than its member's window, if there is one, though a member's first transaction always fits that.
    pub fn candidates(
        &self,
        bytes: usize,
        lane_bytes: impl Fn(&Signer) -> usize,
        windows: &BTreeMap<i64, usize>,
        allowance: &Allowance,
        except: &BTreeSet<TransactionId>,
        estimate: impl Fn(i64, &SignedTransaction) -> u64,
    ) -> Vec<SignedTransaction> {
        let (mut turns, mut used) = (Vec::new(), allowance.used.clone());
        let mut last_member = None;
        let queue = self.0.lock();
        for (signer, lane) in &queue.lanes {
            let window = windows.get(&signer.member).copied().unwrap_or(usize::MAX);
            let (used, mut size) = (used.entry(signer.member).or_default(), 0);
            let (lane_bytes, mut ungossiped_size) = (lane_bytes(signer), 0);
            let may_go = |one: &SignedTransaction| one.bytes().len() <= lane_bytes && !except.contains(&one.id());
            for (&arrival, transaction) in lane.by_arrival.iter().filter(|(_, one)| may_go(one)) {
                if lane.ungossiped.contains(&arrival) {
                    ungossiped_size += transaction.bytes().len();
                    if ungossiped_size > queue.ungossiped_bytes_max {
                        continue;
                    }
                }
                size += transaction.bytes().len();
                if *used >= allowance.member || size > lane_bytes || size > window && last_member == Some(signer.member)
                {
                    break;
                }
                last_member = Some(signer.member);
                let work = estimate(signer.member, transaction);
                turns.push(((*used, arrival), work, transaction.clone()));
                *used += work;
            }
        }
        drop(queue);
        turns.sort_unstable_by_key(|(turn, ..)| *turn);
        let mut taken_bytes = 0;
        let mut likely_work = 0;
        let fits = |(_, work, transaction): &(_, u64, SignedTransaction)| {
            let starts_in_time = taken_bytes < bytes && likely_work < allowance.block;
            taken_bytes += crate::block::encoded_len(transaction);
            likely_work += work;
            starts_in_time
        };
        turns.into_iter().take_while(fits).map(|(.., transaction)| transaction).collect()
    }

    /// Takes out the transactions of a final block, and keeps them out.
    pub fn note_final(&self, height: Height, transactions: &[SignedTransaction]) {
        let queue = &mut *self.0.lock();
        if !transactions.is_empty() {
            let place = |one: &SignedTransaction| (one.id(), queue.places.get(&one.id()).map(|&(_, arrival)| arrival));
            queue.ordered.push_front((height, transactions.iter().map(place).collect()));
        }
        queue.overflow.remove(transactions);
        queue.remove_together(transactions);
    }

    /// Forgets older blocks, whose receipts keep their transactions out from now on. A server that lags must remember all
    /// that it has yet to execute, or a stranger could replay those transactions to it, and have it order them again.
    pub fn note_executed(&self, height: Height, outdates_verdicts: bool) {
        let queue = &mut *self.0.lock();
        let kept = queue.ordered.partition_point(|(other, _)| *other > height) + EXECUTED_BLOCKS_REMEMBERED;
        queue.executed = height;
        let outdating =
            if outdates_verdicts { Some(height) } else { queue.ordered.get(kept).map(|(newest, _)| *newest) };
        queue.outdating = queue.outdating.max(outdating.unwrap_or_default());
        queue.ordered.truncate(kept);
    }

    /// For a transaction that is in the final block at `height`, but got no receipt there. If a later block may still
    /// include it for `signer`, it goes back to its old place. Otherwise a leader could censor by proposing.
    pub fn note_left_out(&self, height: Height, transaction: &SignedTransaction, signer: Option<Signer>) {
        let queue = &mut *self.0.lock();
        let block = queue.ordered.iter_mut().find(|(other, _)| *other == height);
        let arrival = block.and_then(|(_, ids)| ids.remove(&transaction.id())).flatten();
        // If a later block holds it too, that one inherits its place. Otherwise two leaders could send it to the back.
        if let Some(later) = queue.ordered.iter_mut().rev().find_map(|(_, ids)| ids.get_mut(&transaction.id())) {
            *later = arrival.or(*later);
        }
        match signer.filter(|_| !queue.knows(transaction.id())) {
            Some(signer) if queue.has_space(signer, transaction) => queue.insert(signer, transaction, arrival),
            // A leader that has space will propose it again.
            Some(_) => queue.overflow.insert(None, transaction),
            None => {}
        }
    }

    /// Forgets the void blocks that an engine made final after the `last` of its epoch, so that their transactions can come again.
    pub fn forget_blocks_after(&self, last: Height) {
        self.0.lock().ordered.retain(|(height, _)| *height <= last);
    }

    /// Forgets the transactions that were signed for another history than this one.
    pub fn keep_only(&self, history: History) {
        let held = Vec::from_iter(self.signers().into_iter().flat_map(|signer| self.held_for(signer)));
        self.remove(held.iter().filter(|transaction| transaction.history() != history));
    }

    /// Takes out transactions that a mirror has finished passing on.
    pub fn remove<'a>(&self, transactions: impl IntoIterator<Item = &'a SignedTransaction>) {
        self.0.lock().remove_together(transactions);
    }

    /// The lanes that hold something.
    pub fn signers(&self) -> Vec<Signer> {
        self.0.lock().lanes.iter().filter(|(_, lane)| lane.bytes > 0).map(|(&signer, _)| signer).collect()
    }

    pub fn held_for(&self, signer: Signer) -> Vec<SignedTransaction> {
        self.0.lock().lanes.get(&signer).map_or_else(Vec::new, |lane| lane.by_arrival.values().cloned().collect())
    }

    /// Forgets one that the next block may not include.
    pub fn evict(&self, id: TransactionId) {
        self.0.lock().remove(id);
    }

    /// The date of the newest final block that the log has delivered.
    pub fn final_time(&self) -> Timestamp {
        self.0.lock().final_time
    }

    /// Forgets all that no block after the final one dated `time` may include.
    pub fn expire(&self, time: Timestamp) {
        let mut queue = self.0.lock();
        queue.final_time = time;
        queue.overflow.expire(time);
        while let Some(id) = queue.places.keys().next().copied().filter(|id| id.expiry <= time) {
            queue.remove(id);
        }
    }
}

impl Queue {
    fn add(&mut self, signer: Signer, transaction: &SignedTransaction) -> Added {
        if self.knows(transaction.id()) {
            if let Some((signer, arrival)) = self.places.get(&transaction.id())
                && self.lanes[signer].by_arrival[arrival].signature() != transaction.signature()
            {
                self.signed_twice.insert(*signer);
            }
            return Added::AlreadyHeld;
        }
        if !self.has_room(signer, transaction) {
            return Added::NoRoom;
        }
        self.lanes.entry(signer).or_default().intake += transaction.bytes().len();
        self.insert(signer, transaction, None);
        Added::New
    }

    fn set_ungossiped(&mut self, id: TransactionId, is_ungossiped: bool) {
        let Some(&(signer, arrival)) = self.places.get(&id) else { return };
        let lane = self.lanes.entry(signer).or_default();
        if is_ungossiped {
            lane.ungossiped.insert(arrival);
        } else if lane.ungossiped.remove(&arrival) && lane.told.insert(arrival) {
            lane.told_bytes += kept_bytes(&lane.by_arrival[&arrival]);
        }
    }

    fn knows(&self, id: TransactionId) -> bool {
        self.places.contains_key(&id) || self.is_ordered(id)
    }

    fn is_ordered(&self, id: TransactionId) -> bool {
        self.ordered.iter().any(|(_, ids)| ids.contains_key(&id))
    }

    fn has_room(&self, signer: Signer, transaction: &SignedTransaction) -> bool {
        self.has_space(signer, transaction)
            && self.lanes.get(&signer).map_or(0, |lane| lane.intake) < self.lane_bytes_per_s
    }

    /// A lane may hold as much as is left free: half of all if it is alone, a third each for two, and so on. So
    /// nothing that was taken ever has to be thrown out for a newcomer. A member's empty lane may take all that is free, since
    /// another member's two lanes can leave only a quarter, which on a small server is less than twice the largest transaction.
    fn has_space(&self, signer: Signer, transaction: &SignedTransaction) -> bool {
        let (held, bytes) = self.lanes.get(&signer).map_or((0, 0), |lane| (lane.by_arrival.len(), lane.bytes));
        let left_free = if held == 0 && !signer.is_server() { 0 } else { bytes + transaction.bytes().len() };
        transaction.bytes().len() + left_free <= self.bytes_free && (!signer.is_server() || held < ANNOUNCEMENTS_MAX)
    }

    /// Without an `arrival` of its own, it goes last.
    fn insert(&mut self, signer: Signer, transaction: &SignedTransaction, arrival: Option<u64>) {
        self.arrived += 1;
        let arrival = arrival.unwrap_or(self.arrived);
        let lane = self.lanes.entry(signer).or_default();
        lane.bytes += transaction.bytes().len();
        lane.by_arrival.insert(arrival, transaction.clone());
        if may_only_govern(&self.held_back, signer) && only_governs(transaction) {
            lane.governing.insert(arrival);
        }
        self.bytes_free -= transaction.bytes().len();
        self.places.insert(transaction.id(), (signer, arrival));
    }

    /// They count as one block towards each lane's backlog.
    fn remove_together<'a>(&mut self, transactions: impl IntoIterator<Item = &'a SignedTransaction>) {
        let mut taken = BTreeMap::<Signer, usize>::new();
        for signer in transactions.into_iter().filter_map(|one| self.remove(one.id())) {
            *taken.entry(signer).or_default() += 1;
        }
        let (late, left) = (self.last_late(), self.pace.note_block(taken.values().sum(), self.places.len()));
        for (signer, count) in taken {
            let lane = self.lanes.entry(signer).or_default();
            lane.backlog.note_block(count, lane.holds_any_up_to(late), left);
        }
    }

    /// All that arrived up to this one are late.
    fn last_late(&self) -> u64 {
        self.arrived_before.get(LATE_TICKS).copied().unwrap_or(0)
    }

    /// Says whose it was.
    fn remove(&mut self, id: TransactionId) -> Option<Signer> {
        let (signer, arrival) = self.places.remove(&id)?;
        let lane = self.lanes.get_mut(&signer)?;
        lane.ungossiped.remove(&arrival);
        lane.governing.remove(&arrival);
        let transaction = lane.by_arrival.remove(&arrival)?;
        if lane.told.remove(&arrival) {
            lane.told_bytes -= kept_bytes(&transaction);
        }
        let bytes = transaction.bytes().len();
        lane.bytes -= bytes;
        self.bytes_free += bytes;
        Some(signer)
    }
}

impl Lane {
    fn ungossiped(&self) -> impl Iterator<Item = &SignedTransaction> {
        self.ungossiped.iter().map(|arrival| &self.by_arrival[arrival])
    }

    fn holds_any_up_to(&self, arrival: u64) -> bool {
        self.by_arrival.range(..=arrival).next().is_some()
    }
}

#[cfg(test)]
pub mod tests;
