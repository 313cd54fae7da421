//! Which peer is asked for the next piece of a state sync.
//!
//! Each gets an equal share of the time, not of the pieces. So k slow peers of n waste about k / n of a state sync,
//! however slow they are, and nothing has to judge what is slow.

use std::time::Duration;

/// What a request counts as while it is under way, beside its age. It spreads requests that begin together.
const DEPOSIT: Duration = Duration::from_millis(100);

/// All times are by one monotonic clock.
pub struct PeerSelector {
    /// By peer, the time that its finished requests took.
    spent: Vec<Duration>,
    open: Vec<Turn>,
}

/// A request that is under way.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Turn {
    pub peer: usize,
    began: Duration,
}

impl PeerSelector {
    pub fn new(peers: usize) -> Self {
        Self { spent: vec![Duration::ZERO; peers], open: Vec::new() }
    }

    /// Names the peer to ask first.
    pub fn begin(&mut self, now: Duration) -> Turn {
        let had = |&peer: &usize| {
            let open = self.open.iter().filter(|turn| turn.peer == peer);
            self.spent[peer] + open.map(|turn| DEPOSIT + now.saturating_sub(turn.began)).sum::<Duration>()
        };
        let turn = Turn { peer: (0..self.spent.len()).min_by_key(had).expect("there is a peer"), began: now };
        self.open.push(turn);
        turn
    }

    /// The `sender` of the piece may be another peer, which stepped in. Both are then charged.
    pub fn end(&mut self, turn: Turn, sender: usize, now: Duration) {
        self.open.swap_remove(self.open.iter().position(|&open| open == turn).expect("each turn ends once"));
        let took = now.saturating_sub(turn.began);
        self.spent[turn.peer] += took;
        if sender != turn.peer {
            self.spent[sender] += took;
        }
    }
}

#[test]
fn requests_that_hang_take_no_more_than_their_peers_share_of_the_lanes() {
    let (mut shares, step) = (PeerSelector::new(4), Duration::from_millis(50));
    let mut lanes = Vec::from_iter((0..8).map(|_| shares.begin(Duration::ZERO)));
    for now in (1..180).map(|steps| steps * step) {
        for lane in lanes.iter_mut().filter(|lane| lane.peer != 0) {
            shares.end(*lane, lane.peer, now);
            *lane = shares.begin(now);
        }
        assert!(lanes.iter().filter(|lane| lane.peer == 0).count() <= 3);
    }
}
