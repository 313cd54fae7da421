use rand::{SeedableRng, rngs::StdRng};

use super::*;
use crate::fixtures::founding;

const QUEUE_BYTES: usize = 6 << 20;

/// Four validators. The links from validator 1 to those in `cut` are missing.
struct Network {
    routers: Vec<Router>,
    cut: Vec<usize>,
    random: StdRng,
}

fn router(number: usize, random: &mut StdRng) -> Router {
    let mut keys = (1..=4).map(|seed| SecretKey::from_seed([seed; 32]));
    let key = keys.find(|key| key.public() == founding().committee.0[number]).unwrap();
    let identity = Identity::new(&crate::Epoch::first(&founding()), number as u16, &key).unwrap();
    Router::new(identity, Routes::new(number, 4, 1), QUEUE_BYTES, random)
}

impl Network {
    fn new(cut: &[usize]) -> Self {
        let mut random = StdRng::seed_from_u64(1);
        let routers = (0..4).map(|number| router(number, &mut random)).collect();
        let mut network = Self { routers, cut: cut.into(), random };
        network.pass_seconds(3);
        network
    }

    /// Returns how many notices were sent.
    fn pass_seconds(&mut self, seconds: u32) -> usize {
        self.pass_ticks(seconds * TICKS_PER_SECOND)
    }

    fn pass_ticks(&mut self, ticks: u32) -> usize {
        let mut count = 0;
        for from in (0..ticks).flat_map(|_| 0..4) {
            let is_up = |to| !(from == 1 && self.cut.contains(&to) || to == 1 && self.cut.contains(&from));
            (0..4).filter(|&to| is_up(to)).for_each(|to| self.routers[to].routes.note_heard_directly(from));
            for (to, notice) in self.routers[from].tick().into_iter().filter(|&(to, _)| is_up(to)) {
                assert!(self.routers[to].routes.take_notice(from, &notice));
                count += 1;
            }
        }
        count
    }

    /// A vote from `origin` for validator 1.
    fn envelope(&mut self, origin: usize, message: &[u8]) -> IoBuf {
        match self.routers[origin].send(1, Channel::Votes, message, true).remove(0) {
            Effect::Send { envelope, .. } => envelope.as_ref().to_vec().into(),
            other => panic!("{other:?}"),
        }
    }

    fn receive(&mut self, at: usize, from: usize, envelope: &IoBuf) -> Option<Effect> {
        self.routers[at].receive(from, envelope.clone(), &mut self.random)
    }

    fn is_delivered(&mut self, relay: usize, envelope: &IoBuf) -> bool {
        matches!(self.receive(1, relay, envelope), Some(Effect::Deliver { .. }))
    }
}

#[test]
fn nothing_is_sent_while_all_links_are_up() {
    let mut network = Network::new(&[]);
    assert_eq!(network.pass_seconds(10), 0);
    assert!(network.routers.iter().all(|router| router.routes.relayed_peers().is_empty()));
}

#[test]
fn a_message_goes_through_two_relays_and_is_delivered_once() {
    let mut network = Network::new(&[0]);
    let mut delivered = Vec::new();
    for effect in network.routers[0].send(1, Channel::Stamps, b"hello", true) {
        let Effect::Send { to: relay, envelope, .. } = effect else { panic!("{effect:?}") };
        let Some(Effect::Send { to: 1, envelope, .. }) = network.receive(relay, 0, &envelope) else { panic!() };
        delivered.push(network.receive(1, relay, &envelope));
    }
    let [Some(Effect::Deliver { origin: 0, channel: Channel::Stamps, message }), None] = &delivered[..] else {
        panic!("{delivered:?}")
    };
    assert_eq!(message.as_ref(), b"hello");
}

#[test]
fn no_changed_or_shortened_envelope_is_delivered_or_keeps_the_true_one_out() {
    let mut network = Network::new(&[0]);
    let envelope = network.envelope(0, b"vote");
    for bit in 0..8 * envelope.len() {
        let mut changed = envelope.as_ref().to_vec();
        changed[bit / 8] ^= 1 << (bit % 8);
        for forgery in [changed.into(), envelope.slice(..bit / 8)] {
            network.routers[1].distrusted.clear();
            assert!(!network.is_delivered(2, &forgery), "bit {bit}");
        }
    }
    assert!(!network.is_delivered(2, &envelope), "that relay is distrusted");
    assert!(network.is_delivered(3, &envelope));
}

#[test]
fn no_restart_lets_a_relay_replay_a_message() {
    for restarted in [0, 1] {
        let mut network = Network::new(&[0]);
        let old = network.envelope(0, b"old");
        assert!(network.is_delivered(2, &old));
        network.routers[restarted] = router(restarted, &mut network.random);
        network.pass_seconds(3);
        let first = network.envelope(0, b"first");
        network.is_delivered(2, &first);
        network.pass_seconds(1);
        assert!(!network.is_delivered(2, &old));
        let new = network.envelope(0, b"new");
        assert!(network.is_delivered(2, &new));
    }
}

#[test]
fn a_relay_that_hurries_later_messages_does_not_keep_earlier_ones_out() {
    let mut network = Network::new(&[0]);
    let [earlier, later] = [b"1", b"2"].map(|message| network.envelope(0, message));
    assert!(network.is_delivered(2, &later) && network.is_delivered(3, &earlier));
}

#[test]
fn a_flood_through_a_relay_leaves_the_lanes_of_other_origins_free() {
    for (bytes, queued) in
        [(1, QUEUED_ENVELOPES_PER_LANE_MAX + OVERFLOWING_ENVELOPES_MAX), (200 << 10, 26), (2 << 20, 2)]
    {
        let mut network = Network::new(&[0, 3]);
        let junk = network.envelope(3, &vec![0; bytes]);
        let vote = network.envelope(0, b"vote");
        let unsent = Vec::from_iter((0..2000).filter_map(|_| network.receive(2, 3, &junk)));
        assert_eq!(unsent.len(), queued);
        assert!(network.receive(2, 3, &vote).is_none(), "it has used the lane of another");
        assert!(network.receive(2, 0, &vote).is_some());
    }
}

#[test]
fn the_least_queue_carries_the_largest_message() {
    let bytes = crate::message_bytes_max(&founding()).unwrap() as usize - ENVELOPE_OVERHEAD_BYTES;
    let mut network = Network::new(&[0]);
    let envelope = network.envelope(0, &vec![0; bytes]);
    assert!(network.is_delivered(2, &envelope));
}

#[test]
fn a_liar_escapes_neither_its_quota_nor_a_ban_through_a_relay() {
    let mut network = Network::new(&[0]);
    let flood = |network: &mut Network| {
        let is_delivered = |_: &u32| {
            network.routers[0].sent = QuotaUse::default();
            network.routers[0].lanes.clear();
            let envelope = network.envelope(0, b"vote");
            network.is_delivered(2, &envelope)
        };
        (0..600).filter(is_delivered).count()
    };
    assert_eq!(flood(&mut network), 512);
    network.pass_seconds(1);
    assert_eq!(flood(&mut network), 256);
    network.pass_seconds(1);
    network.routers[1].routes.set_banned(0, true);
    assert_eq!(flood(&mut network), 0);
}

/// How many bytes a second `send` gets on to a link that is never busy, once any burst is over.
fn steady_bytes_per_second(network: &mut Network, mut send: impl FnMut(&mut Network) -> Option<Effect>) -> usize {
    let mut bytes_within = |seconds: u32| {
        let mut bytes = 0;
        for _ in 0..seconds * TICKS_PER_SECOND {
            network.pass_ticks(1);
            for _ in 0..200 {
                let Some(Effect::Send { envelope, .. }) = send(network) else { break };
                bytes += envelope.len();
            }
        }
        bytes
    };
    bytes_within(8);
    bytes_within(8) / 8
}

#[test]
fn a_liar_that_hides_from_a_peer_cannot_fill_the_link_from_a_relay_to_that_peer() {
    for bytes in [4000, 32_000, 1 << 20] {
        let mut network = Network::new(&[0, 3]);
        let junk = network.envelope(3, &vec![0; bytes]);
        let rate = steady_bytes_per_second(&mut network, |network| network.receive(2, 3, &junk));
        assert!((900_000..1_200_000).contains(&rate), "{rate} bytes a second in envelopes of {bytes}");
        let honest = network.envelope(0, &vec![0; bytes]);
        assert!(network.receive(2, 0, &honest).is_some());
    }
}

#[test]
fn replies_to_a_hidden_peer_neither_fill_the_link_to_a_relay_nor_keep_votes_out() {
    let mut network = Network::new(&[0]);
    let block = vec![0; 500_000];
    let reply = |network: &mut Network| network.routers[0].send(1, Channel::MissingBlocks, &block, false).pop();
    let rate = steady_bytes_per_second(&mut network, reply);
    assert!((900_000..1_200_000).contains(&rate), "{rate} bytes a second");
    assert_eq!(network.routers[0].send(1, Channel::Votes, b"vote", true).len(), 2);
}

#[test]
fn an_envelope_that_is_reflected_or_sent_to_another_validator_is_not_delivered() {
    let mut network = Network::new(&[0, 3]);
    let envelope = network.envelope(0, b"vote");
    for at in [0, 3] {
        assert!(network.receive(at, 2, &envelope).is_none());
    }
    assert!(network.is_delivered(2, &envelope));
}

#[test]
fn a_notice_that_names_no_validator_or_a_false_nonce_keeps_no_message_out() {
    let mut network = Network::new(&[0]);
    let lies = BTreeMap::from([(1_u16, 7_u64), (u16::MAX, 7)]);
    let notice = troth_model::wire::encode(&(u8::MAX, &lies, &lies));
    assert!(network.routers[0].routes.take_notice(2, &notice));
    network.routers[0].tick();
    let sent = network.routers[0].send(1, Channel::Votes, b"vote", true);
    let delivered = sent.into_iter().map(|effect| match effect {
        Effect::Send { to, envelope, .. } => (to, network.is_delivered(to, &envelope)),
        other => panic!("{other:?}"),
    });
    assert_eq!(Vec::from_iter(delivered), [(2, false), (3, true)]);
}
