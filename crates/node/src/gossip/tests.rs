use commonware_actor::{Feedback, Unreliable};
use commonware_cryptography::{Signer, ed25519::PrivateKey};
use commonware_p2p::{CheckedSender, LimitedSender, Receiver};
use commonware_runtime::{IoBufs, Runner, Spawner, Supervisor, deterministic};
use futures::executor::block_on;
use parking_lot::Mutex;
use std::time::SystemTime;
use troth_model::Hash;

use super::*;
use crate::{
    Service,
    block::{read_transactions, write_transactions},
    feed::Feed,
    fixtures::{Waiting, transaction},
    mempool::tests::member,
    relay::tests::large,
    states::proof_cache::ProofCache,
};

fn message(transactions: &[SignedTransaction]) -> Vec<u8> {
    let mut bytes = Vec::new();
    write_transactions(transactions, &mut bytes);
    bytes
}

/// A liar sends its `lies`, and then an honest peer a message. Returns how many of the liar's reach a checker that is stuck.
fn heard_of(lies: Vec<Vec<u8>>) -> usize {
    let [liar, honest] = [1, 2].map(|seed| PrivateKey::from_seed(seed).public_key());
    let lies = lies.into_iter().map(|lie| (liar.clone(), lie));
    let peers = Waiting(lies.chain([(honest.clone(), message(&vec![large(0); 3]))]).collect());
    let (checker, mut heard) = mpsc::unbounded_channel();
    deterministic::Runner::default()
        .start(|clock| Unchecked::default().hear(clock, Hash::default().into(), peers, checker));
    let mut senders = Vec::from_iter(std::iter::from_fn(|| Some(heard.try_recv().ok()?.peer.clone())));
    assert_eq!(senders.pop(), Some(honest));
    senders.len()
}

#[test]
fn a_peer_goes_unheard_after_a_malformed_or_overlong_batch() {
    let good = message(&[transaction(1)]);
    assert_eq!(heard_of(vec![good.clone(); 3]), 3);
    for bad in [[&good[..], &[1]].concat(), Vec::new(), message(&vec![large(0); 4])] {
        assert_eq!(heard_of(vec![good.clone(), bad, good.clone()]), 1);
    }
}

#[test]
fn one_peer_cannot_fill_the_room_for_unchecked_gossip() {
    assert_eq!(heard_of(vec![message(&[large(0)]); 20]), 4);
}

/// A network that keeps what it is sent.
#[derive(Clone, Debug, Default)]
struct Recorder(Arc<Mutex<Vec<Vec<u8>>>>);

impl LimitedSender for Recorder {
    type PublicKey = PeerKey;
    type Checked<'a> = Self;

    fn check(&mut self, _: Recipients<PeerKey>) -> Result<Self, SystemTime> {
        Ok(self.clone())
    }
}

impl CheckedSender for Recorder {
    type PublicKey = PeerKey;

    fn recipients(&self) -> Vec<PeerKey> {
        Vec::new()
    }

    fn send(self, message: impl Into<IoBufs> + Send, _: bool) -> Unreliable<Feedback> {
        self.0.lock().push(message.into().coalesce().as_ref().to_vec());
        Unreliable::new(Feedback::Ok)
    }
}

/// A mempool that has taken these from clients, each for the member with that number.
fn mempool_of(transactions: impl IntoIterator<Item = (i64, SignedTransaction)>) -> Mempool {
    let mempool = Mempool::new(1 << 30, 4 << 20);
    for (number, one) in transactions {
        mempool.add(member(number), &one);
        mempool.note_ungossiped(one.id());
    }
    mempool
}

fn unlimited_pace() -> Pace {
    Pace::new(|| SystemTime::UNIX_EPOCH, [], 0)
}

/// All the messages that gossip a mempool, if there is the same `room` for each.
fn gossip_of(mempool: &Mempool, room: usize) -> Vec<Vec<u8>> {
    let (mut outbox, pace) = (Outbox::default(), unlimited_pace());
    let messages = Vec::from_iter(std::iter::from_fn(|| outbox.next(mempool, &pace, room)));
    assert!(!mempool.has_ungossiped() && messages.iter().all(|message| message.len() <= room + HEAD_BYTES_MAX));
    messages
}

/// The expiries of the transactions that a peer makes of them, or `None` if it finds a batch malformed.
fn received(messages: impl IntoIterator<Item = Vec<u8>>) -> Option<Vec<u64>> {
    let peer = PrivateKey::from_seed(1).public_key();
    let peers = Waiting(messages.into_iter().map(|message| (peer.clone(), message)).collect());
    let (mut batches, mut all) = (Batches::new(Recorder::default(), peers, unlimited_pace()), Vec::new());
    while let Ok((_, batch)) = block_on(batches.recv()) {
        all.extend(read_transactions(Hash::default().into(), batch.as_ref())?);
    }
    assert!(all.iter().all(|one| *one == large(one.id().expiry.0) || *one == transaction(one.id().expiry.0)));
    Some(all.iter().map(|one| one.id().expiry.0).collect())
}

#[test]
fn lanes_keep_their_order_and_take_turns_and_small_writes_pass_another_lanes_large_ones() {
    let all = [(1, large(11)), (1, transaction(12)), (1, large(13)), (2, large(21)), (3, transaction(31))];
    for room in [8 << 10, 100_000] {
        assert_eq!(received(gossip_of(&mempool_of(all.clone()), room)).unwrap(), [31, 11, 12, 21, 13]);
    }
}

#[test]
fn a_transaction_that_has_lost_pieces_is_lost_and_spoils_no_other() {
    let messages = gossip_of(&mempool_of([1, 2, 3].map(|expiry| (1, large(expiry)))), 100_000);
    assert_eq!(messages.len(), 18);
    // The first piece of one would fit the second of the next.
    for (lost, expected) in [(0..1, &[2, 3][..]), (5..6, &[2, 3]), (1..7, &[3])] {
        let mut rest = messages.clone();
        rest.drain(lost);
        assert_eq!(received(rest).unwrap(), expected);
    }
}

#[test]
fn a_transaction_that_leaves_the_mempool_is_sent_no_further() {
    let mempool = mempool_of([(1, large(1)), (1, large(2))]);
    let (mut outbox, pace) = (Outbox::default(), unlimited_pace());
    let first = outbox.next(&mempool, &pace, 100_000).unwrap();
    mempool.evict(large(1).id());
    let rest = std::iter::from_fn(|| outbox.next(&mempool, &pace, 100_000));
    assert_eq!(received([first].into_iter().chain(rest)).unwrap(), [2]);
}

/// Peers may have no room for the lane, and keep only so much of this server's gossip besides.
#[test]
fn on_a_slow_link_a_lane_is_gossiped_no_further_ahead_of_its_blocks_than_peers_keep() {
    let mempool = mempool_of([(1, large(1)), (1, large(2)), (1, large(3)), (2, large(4))]);
    mempool.limit_ungossiped(32 << 10);
    let (mut outbox, pace) = (Outbox::default(), unlimited_pace());
    let mut gossip = || received(std::iter::from_fn(|| outbox.next(&mempool, &pace, 100_000))).unwrap();
    assert_eq!(gossip(), [1, 4, 2]);
    mempool.note_final(troth_model::Height(1), &[large(1)]);
    assert_eq!(gossip(), [3]);
}

#[test]
fn a_frame_that_is_cut_short_or_claims_too_long_a_transaction_is_malformed() {
    let good = gossip_of(&mempool_of([(1, large(1))]), 100).swap_remove(0);
    assert!((1..good.len()).all(|len| received([good[..len].to_vec()]).is_none()));
    // The length of the whole, and then where the piece starts.
    for place in [45, 49] {
        let mut bad = good.clone();
        bad[place..place + 4].fill(u8::MAX);
        assert_eq!(received([bad]), None);
    }
    assert_eq!(received([good]), Some(Vec::new()));
}

/// A peer's budget for useless gossip rests on this.
#[test]
fn however_many_members_flood_a_server_it_gossips_no_faster_than_its_peers_allow() {
    let mempool = mempool_of((0..80).map(|number| (number, large(number as u64))));
    let (service, mut inbox) = Service::new(Hash::default(), mempool.clone(), Feed::new(0), ProofCache::new(0));
    let (gossip, peers) =
        (Gossip { intake: service.intake, mempool, interval: Duration::from_millis(20) }, Recorder::default());
    deterministic::Runner::default().start(async |clock| {
        tokio::select! {
            biased;
            () = gossip.tell(clock.child("telling"), unlimited_pace(), &mut inbox.news, peers.clone()) => {}
            () = clock.sleep(Duration::from_secs(2)) => {}
        }
    });
    let sent: usize = peers.0.lock().iter().map(Vec::len).sum();
    assert!((30 << 20..=33 << 20).contains(&sent), "{sent} bytes in 2 s");
}

/// A client hands a server one small transaction every `gap_ms`. Returns how many messages it gossips in one second.
fn messages_per_s(gap_ms: u64) -> usize {
    let mempool = mempool_of([]);
    let (service, _) = Service::new(Hash::default(), mempool.clone(), Feed::new(0), ProofCache::new(0));
    let gossip = Gossip { intake: service.intake, mempool: mempool.clone(), interval: Duration::from_millis(20) };
    let (to_gossip, news) = mpsc::channel(10_000);
    let peers = Recorder::default();
    deterministic::Runner::default().start(async |clock| {
        let sender = peers.clone();
        clock
            .child("telling")
            .spawn(async move |clock| gossip.tell(clock, unlimited_pace(), &mut { news }, sender).await);
        let began = clock.current();
        for ms in (0..1000).step_by(gap_ms as usize) {
            let one = transaction(ms);
            mempool.add(member(0), &one);
            mempool.note_ungossiped(one.id());
            to_gossip.try_send(one).unwrap();
            clock.sleep_until(began + Duration::from_millis(ms + gap_ms)).await;
        }
    });
    peers.0.lock().len()
}

#[test]
fn a_steady_stream_takes_half_the_messages_and_a_light_load_waits_for_none() {
    assert_eq!(messages_per_s(25), 40);
    let messages = messages_per_s(2);
    assert!((24..=27).contains(&messages), "{messages}");
}
