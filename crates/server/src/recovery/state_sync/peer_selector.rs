//! Which peer is asked for the next chunk of a snapshot, and for how much.
//!
//! Each gets an equal share of the time, not of the chunks. So k slow or lying peers of n waste about k / n of a state sync,
//! however slow they are, and nothing has to judge what is slow.

use std::time::Duration;
use troth_database::Chunk;

/// What a request counts as while it is under way, beside its age. It spreads requests that begin together.
const DEPOSIT: Duration = Duration::from_millis(100);
/// What a failure counts as, beside its time. A peer that fails at once then wastes nearly nothing.
const PENALTY: Duration = Duration::from_secs(1);
/// A peer's chunks are doubled while they take less than half of this, and halved when one takes more.
const CHUNK_TIME: Duration = Duration::from_secs(2);
const FIRST_BUDGET_BYTES: usize = 512 << 10;
const BUDGET_BYTES_MIN: usize = 128 << 10;
/// How long a peer has for a chunk, at first and at most. It doubles whenever that peer runs out of time.
const FIRST_PATIENCE: Duration = Duration::from_secs(5);
const PATIENCE_MAX: Duration = Duration::from_secs(160);

/// All times are by one monotonic clock.
pub struct PeerSelector {
    peers: Vec<Peer>,
    open: Vec<Turn>,
}

#[derive(Clone)]
struct Peer {
    /// The time that its finished requests took.
    spent: Duration,
    budget_bytes: usize,
    patience: Duration,
}

/// A request that is under way.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Turn {
    pub peer: usize,
    pub budget_bytes: usize,
    pub patience: Duration,
    began: Duration,
}

impl PeerSelector {
    pub fn new(peers: usize) -> Self {
        let peer = Peer { spent: Duration::ZERO, budget_bytes: FIRST_BUDGET_BYTES, patience: FIRST_PATIENCE };
        Self { peers: vec![peer; peers], open: Vec::new() }
    }

    pub fn begin(&mut self, now: Duration) -> Turn {
        let had = |&peer: &usize| {
            let open = self.open.iter().filter(|turn| turn.peer == peer);
            self.peers[peer].spent + open.map(|turn| DEPOSIT + now.saturating_sub(turn.began)).sum::<Duration>()
        };
        let peer = (0..self.peers.len()).min_by_key(had).expect("there is a peer");
        let Peer { budget_bytes, patience, .. } = self.peers[peer];
        let turn = Turn { peer, budget_bytes, patience, began: now };
        self.open.push(turn);
        turn
    }

    pub fn end(&mut self, turn: Turn, took: Duration, has_failed: bool) {
        self.open.swap_remove(self.open.iter().position(|&open| open == turn).expect("each turn ends once"));
        let peer = &mut self.peers[turn.peer];
        peer.spent += took + PENALTY * u32::from(has_failed);
        if took >= turn.patience {
            peer.patience = PATIENCE_MAX.min(2 * turn.patience);
            peer.budget_bytes = BUDGET_BYTES_MIN;
        } else if took > CHUNK_TIME {
            peer.budget_bytes = BUDGET_BYTES_MIN.max(turn.budget_bytes / 2);
        } else if took < CHUNK_TIME / 2 && !has_failed {
            peer.budget_bytes = Chunk::BUDGET_BYTES_MAX.min(2 * turn.budget_bytes);
        }
    }
}

#[test]
fn requests_that_hang_take_no_more_than_their_peers_share_of_the_lanes() {
    let (mut shares, step) = (PeerSelector::new(4), Duration::from_millis(50));
    let mut lanes = Vec::from_iter((0..8).map(|_| shares.begin(Duration::ZERO)));
    for now in (1..180).map(|steps| steps * step) {
        for lane in lanes.iter_mut().filter(|lane| lane.peer != 0) {
            shares.end(*lane, step, false);
            *lane = shares.begin(now);
        }
        assert!(lanes.iter().filter(|lane| lane.peer == 0).count() <= 3);
    }
}

#[test]
fn one_slow_or_silent_peer_of_three_does_not_make_a_state_sync_twice_as_long() {
    const USUAL: Duration = Duration::from_millis(400);
    let time_to_fetch = |slowest: Duration| {
        let (mut shares, mut now, mut bytes) = (PeerSelector::new(3), Duration::ZERO, 0);
        while bytes < 100 << 20 {
            let turn = shares.begin(now);
            let took = if turn.peer == 0 { slowest.min(turn.patience) } else { USUAL };
            let has_failed = took == turn.patience;
            shares.end(turn, took, has_failed);
            now += took;
            bytes += if has_failed { 0 } else { turn.budget_bytes };
        }
        now
    };
    for slowest in [1, 4, 9, 1000].map(Duration::from_secs) {
        assert!(time_to_fetch(slowest) < 2 * time_to_fetch(USUAL), "a peer that takes {slowest:?} has set the pace");
    }
}
