//! Whom to ask for stamps, learnt from how quickly each peer has given usable ones.
//!
//! While f peers are near and have not failed lately, they and one spare are asked. Otherwise 2f are, since any 2f
//! include f honest ones: where a round trip is long, a second one costs more than the messages do.

use std::time::Duration;

/// A stamp is overdue once it has taken this much longer than its peer's least.
const OVERDUE: Duration = Duration::from_millis(60);
/// A peer that answers sooner is near. It is doubted if it then takes longer than a stand-in would have, even once.
const NEAR: Duration = Duration::from_millis(20);
const LAPSE_MAX: Duration = Duration::from_millis(100);
/// Between near and far, so that a stranger is tried before a far peer, and is not relied on.
const FIRST_PACE: Duration = Duration::from_millis(40);
const USELESS_PACE: Duration = Duration::from_secs(2);
const PATIENCE_MAX: Duration = Duration::from_millis(200);
/// Counted in rounds and not in time, so that the share of rounds that a peer can delay is small at any load.
const DOUBT_ROUNDS: u64 = 500;
/// The least that a peer can take is forgotten at this fraction of the passing time, since its route may become longer.
const FORGETTING: u32 = 500;

pub struct Peers {
    /// Starting after this server, so that where all are alike, each is asked by as many.
    peers: Vec<Peer>,
    faults: usize,
    rounds: u64,
    /// What the quickest peer beyond f takes at best. Asking it in advance would not help with a shorter lapse.
    stand_in: Duration,
}

struct Peer {
    server: u16,
    /// How long its stamps have lately taken.
    pace: Duration,
    /// The least that they have taken, if any has come.
    least: Option<Duration>,
    /// A round's number.
    doubted_until: u64,
}

/// Whom one round asks.
pub struct Plan {
    pub first: Vec<u16>,
    /// How long the first may take, before the rest are asked too.
    pub patience: Duration,
    pub rest: Vec<u16>,
}

impl Peers {
    pub fn new(own: u16, servers: u16, faults: usize) -> Self {
        let peer = |server| Peer { server, pace: FIRST_PACE, least: None, doubted_until: 0 };
        Self { peers: (own + 1..servers).chain(0..own).map(peer).collect(), faults, rounds: 0, stand_in: NEAR }
    }

    pub fn plan(&mut self) -> Plan {
        self.rounds += 1;
        let mut quickest = Vec::from_iter(&self.peers);
        let mut leasts = Vec::from_iter(self.peers.iter().map(|peer| peer.least.unwrap_or(NEAR)));
        leasts.sort_unstable();
        self.stand_in = leasts.get(self.faults).map_or(NEAR, |&least| least.clamp(NEAR, LAPSE_MAX));
        quickest.sort_by_key(|peer| peer.pace);
        let is_reliable = |peer: &&Peer| peer.pace < NEAR && peer.doubted_until < self.rounds;
        let mut chosen = Vec::from_iter(quickest.iter().copied().filter(is_reliable).take(self.faults));
        if chosen.len() < self.faults {
            // Doubted peers may be among these, so a neighbour that merely stalled costs messages and no time.
            // Others stand in for them, lest a lapse leave the reading to the slowest of just enough.
            let count = 2 * self.faults - 1;
            let doubted = quickest[..count].iter().filter(|peer| peer.doubted_until >= self.rounds).count();
            chosen = quickest[..count + doubted.min(self.faults - 1)].to_vec();
        }
        let expected = chosen.last().map_or(Duration::ZERO, |slowest| slowest.pace);
        let mut first = Vec::from_iter(chosen.iter().map(|peer| peer.server));
        let mut rest = Vec::from_iter(self.peers.iter().map(|peer| peer.server).filter(|peer| !first.contains(peer)));
        // The others take turns as the spare, which is how a peer is seen to have mended.
        if let Some(spare) = self.rounds.checked_rem(rest.len() as u64) {
            first.push(rest.remove(spare as usize));
        }
        Plan { first, patience: PATIENCE_MAX.min(expected + NEAR), rest }
    }

    pub fn are_enough_near(&self) -> bool {
        self.peers.iter().filter(|peer| peer.pace < NEAR).count() >= self.faults
    }

    /// How much longer stamps take than they can, from all but the f promptest peers. That is how it shows when clients'
    /// packets queue on this server's link. Faulty peers can neither cause that nor hide it.
    pub fn queueing(&self) -> Duration {
        let excess = |peer: &Peer| peer.pace.saturating_sub(peer.least.unwrap_or(FIRST_PACE));
        let mut excesses = Vec::from_iter(self.peers.iter().map(excess));
        excesses.sort_unstable();
        excesses.get(self.faults).copied().unwrap_or_default()
    }

    pub fn is_overdue(&self, server: u16, waited: Duration) -> bool {
        let least = self.peers.iter().find(|peer| peer.server == server).and_then(|peer| peer.least);
        waited > least.unwrap_or(FIRST_PACE) + OVERDUE
    }

    pub fn age(&mut self, by: Duration) {
        self.peers.iter_mut().filter_map(|peer| peer.least.as_mut()).for_each(|least| *least += by / FORGETTING);
    }

    /// `after` leaves out the time for which this server has `stalled` meanwhile. A stamp that waited through a stall must not
    /// pass for a quick one, or the peer's usual distance would then pass for a queue.
    pub fn answered(&mut self, server: u16, after: Duration, stalled: Duration) {
        if let Some(peer) = self.peers.iter_mut().find(|peer| peer.server == server) {
            peer.pace = (peer.pace + after) / 2;
            peer.least = Some(peer.least.unwrap_or(Duration::MAX).min(after + stalled));
        }
    }

    /// A peer is at least as slow as its oldest unanswered question.
    pub fn still_silent(&mut self, server: u16, after: Duration) {
        if let Some(peer) = self.peers.iter_mut().find(|peer| peer.server == server) {
            let is_near = peer.pace <= NEAR || peer.least.is_some_and(|least| least <= NEAR);
            if is_near && peer.pace <= self.stand_in && after > self.stand_in {
                peer.doubted_until = self.rounds + DOUBT_ROUNDS;
            }
            peer.pace = peer.pace.max(after);
        }
    }

    /// It may be honest, so its pace stays. Others are asked beside it, so that a reading need not wait for a second trip.
    pub fn was_narrow(&mut self, server: u16) {
        if let Some(peer) = self.peers.iter_mut().find(|peer| peer.server == server) {
            peer.doubted_until = self.rounds + DOUBT_ROUNDS;
        }
    }

    pub fn was_useless(&mut self, server: u16) {
        self.still_silent(server, USELESS_PACE);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Server 0 of twelve, whose peer n is 30 n ms away.
    fn peers() -> Peers {
        let mut peers = Peers::new(0, 12, 3);
        (0..220).for_each(|n| peers.answered(1 + n % 11, 30 * MS * u32::from(1 + n % 11), Duration::ZERO));
        peers
    }

    #[test]
    fn a_neighbour_is_doubted_only_for_a_lapse_in_which_another_site_could_have_answered() {
        for (lapse_ms, asked) in [(0, 4), (60, 4), (90, 7)] {
            let mut peers = Peers::new(0, 12, 3);
            let all_answer = |peers: &mut Peers| {
                let pace = |server| if server <= 3 { MS } else { 80 * MS };
                (0..110).for_each(|n| peers.answered(1 + n % 11, pace(1 + n % 11), Duration::ZERO));
                peers.plan().first.len()
            };
            all_answer(&mut peers);
            (0..=lapse_ms).step_by(10).for_each(|ms| peers.still_silent(1, ms * MS));
            assert_eq!(all_answer(&mut peers), asked, "after a lapse of {lapse_ms} ms");
        }
    }

    #[test]
    fn neither_distance_nor_seven_silent_peers_pass_for_a_queue() {
        let mut peers = peers();
        (1..=7).for_each(|server| peers.was_useless(server));
        assert_eq!(peers.queueing(), Duration::ZERO);
    }

    #[test]
    fn a_stall_of_this_server_does_not_turn_distance_into_a_queue() {
        let mut peers = Peers::new(0, 12, 3);
        let mut all_answer = |after, stalled| (1..12).for_each(|server| peers.answered(server, after, stalled));
        all_answer(300 * MS, Duration::ZERO);
        all_answer(10 * MS, 500 * MS);
        (0..20).for_each(|_| all_answer(300 * MS, Duration::ZERO));
        assert_eq!(peers.queueing(), Duration::ZERO);
    }

    #[test]
    fn three_prompt_peers_do_not_hide_a_queue_and_a_longer_route_is_learnt() {
        let mut peers = peers();
        (4..12).for_each(|server| peers.still_silent(server, 30 * MS * u32::from(server) + 200 * MS));
        assert_eq!(peers.queueing(), 200 * MS);
        peers.age(100_000 * MS);
        assert_eq!(peers.queueing(), Duration::ZERO);
    }
}
