use super::*;
use commonware_cryptography::{Signer, ed25519::PrivateKey};
use commonware_p2p::Sender;
use commonware_runtime::{IoBuf, Runner, Spawner, Supervisor, deterministic};
use std::io;
use tokio::sync::mpsc;

const BLOCK_BYTES: usize = 2_400_000;
const SECONDS: usize = 120;

type Counts = Arc<Mutex<BTreeMap<PeerKey, usize>>>;

/// A network that counts the bytes sent to each peer.
#[derive(Clone)]
struct Counting(Vec<PeerKey>, Counts);

impl LimitedSender for Counting {
    type PublicKey = PeerKey;
    type Checked<'a> = Self;

    fn check(&mut self, recipients: Recipients<PeerKey>) -> Result<Self, SystemTime> {
        let Recipients::One(peer) = recipients else { unreachable!("a reply has one recipient") };
        Ok(Self(vec![peer], self.1.clone()))
    }
}

impl CheckedSender for Counting {
    type PublicKey = PeerKey;

    fn recipients(&self) -> Vec<PeerKey> {
        self.0.clone()
    }

    fn send(self, message: impl Into<IoBufs> + Send, _: bool) -> Unreliable<Feedback> {
        *self.1.lock().entry(self.0[0].clone()).or_default() += message.into().len();
        Unreliable::new(Feedback::Ok)
    }
}

#[derive(Debug)]
struct Requests(mpsc::UnboundedReceiver<Message<PeerKey>>);

impl Receiver for Requests {
    type Error = io::Error;
    type PublicKey = PeerKey;

    async fn recv(&mut self) -> io::Result<Message<PeerKey>> {
        Ok(self.0.recv().await.ok_or(io::ErrorKind::BrokenPipe)?)
    }

    fn capacity(&self) -> NonZeroUsize {
        NonZeroUsize::MIN
    }
}

/// Each peer asks for `blocks` at once, every `period_ms` of simulated time, and a block takes 1 ms to read.
/// Returns the bytes that were read for each peer, and those that were sent to it.
fn serve<const PEERS: usize>(peers: [(usize, u64); PEERS]) -> [(usize, usize); PEERS] {
    deterministic::Runner::default().start(async move |runtime| {
        let keys: [_; PEERS] = std::array::from_fn(|seed| PrivateKey::from_seed(seed as u64).public_key());
        let [read, sent] = [Counts::default(), Counts::default()];
        let (ask, requests) = mpsc::unbounded_channel();
        let channel = (Counting(Vec::new(), sent.clone()), Requests(requests));
        let (sender, mut receiver) = limit_replies(runtime.child("budget"), channel);
        for (peer, (blocks, period_ms)) in keys.clone().into_iter().zip(peers) {
            let ask = ask.clone();
            runtime.child("peer").spawn(async move |runtime| {
                for _ in 0..SECONDS as u64 * 1000 / period_ms {
                    (0..blocks).for_each(|_| ask.send((peer.clone(), vec![0; 42].into())).unwrap());
                    runtime.sleep(Duration::from_millis(period_ms)).await;
                }
            });
        }
        drop(ask);
        let block = IoBuf::from(vec![0; BLOCK_BYTES]);
        while let Ok((peer, _)) = receiver.recv().await {
            *read.lock().entry(peer.clone()).or_default() += BLOCK_BYTES;
            let mut sender = sender.clone();
            let block = block.clone();
            runtime.child("read").spawn(async move |runtime| {
                runtime.sleep(Duration::from_millis(1)).await;
                Sender::send(&mut sender, Recipients::One(peer), block, false);
            });
        }
        keys.map(|peer| (read.lock()[&peer], sent.lock()[&peer]))
    })
}

/// An independent review had each peer send about 50 MB a second to one validator.
#[test]
fn a_flood_of_requests_is_held_to_its_budget_and_costs_a_replaying_peer_nothing() {
    let [bursts, steady, replaying, batches] = serve([(64, 1000), (1, 16), (1, 500), (26, 12_000)]);
    for (read, sent) in [bursts, steady] {
        assert!(sent <= (SECONDS + 10) * 8_000_000, "{sent}");
        assert!(read <= (SECONDS + 10) * 8_000_000 + 128 * BLOCK_BYTES, "{read}");
    }
    assert_eq!(replaying.1, SECONDS * 2 * BLOCK_BYTES);
    assert_eq!(batches.1, SECONDS / 12 * 26 * BLOCK_BYTES);
}

#[test]
fn a_peer_that_is_a_little_over_its_budget_is_delayed_and_loses_no_request() {
    // The peer is sent 69.6 MB at once, 64 MB of which it had saved, and then asks for one more block.
    deterministic::Runner::default().start(async |runtime| {
        let peer = PrivateKey::from_seed(0).public_key();
        let (ask, requests) = mpsc::unbounded_channel();
        let channel = (Counting(Vec::new(), Counts::default()), Requests(requests));
        let (mut sender, mut receiver) = limit_replies(runtime.child("budget"), channel);
        assert!(!Sender::send(&mut sender, Recipients::One(peer.clone()), vec![0; 29 * BLOCK_BYTES], false).is_empty());
        let start = runtime.current();
        for bytes in [42, BLOCK_BYTES] {
            ask.send((peer.clone(), vec![0; bytes].into())).unwrap();
        }
        // The peer's own replies are never held back.
        assert_eq!(receiver.recv().await.unwrap().1.len(), BLOCK_BYTES);
        assert_eq!(receiver.recv().await.unwrap().1.len(), 42);
        let waited = runtime.current().duration_since(start).unwrap();
        assert!((700..710).contains(&waited.as_millis()), "{waited:?}");
    });
}

/// The block log holds each requested block three times over until it has replied: as read, decoded and encoded again.
#[test]
fn a_burst_of_requests_is_not_let_in_all_at_once() {
    deterministic::Runner::default().start(async |runtime| {
        let peer = PrivateKey::from_seed(0).public_key();
        let (ask, requests) = mpsc::unbounded_channel();
        let channel = (Counting(Vec::new(), Counts::default()), Requests(requests));
        let (_sender, mut receiver) = limit_replies(runtime.child("budget"), channel);
        (0..64).for_each(|_| ask.send((peer.clone(), vec![0; 42].into())).unwrap());
        let mut unanswered = 0;
        loop {
            tokio::select! {
                biased;
                _ = receiver.recv() => unanswered += 1,
                () = runtime.sleep(Duration::from_millis(100)) => break,
            }
        }
        assert!(unanswered <= 2, "{unanswered} blocks are being read for one peer");
    });
}

/// When the block log comes back, it reads all the blocks that have been asked for at once.
#[test]
fn requests_do_not_pile_up_while_the_block_log_is_stalled() {
    deterministic::Runner::default().start(async |runtime| {
        let peer = PrivateKey::from_seed(0).public_key();
        let (ask, requests) = mpsc::unbounded_channel();
        let channel = (Counting(Vec::new(), Counts::default()), Requests(requests));
        let (_sender, mut receiver) = limit_replies(runtime.child("budget"), channel);
        runtime.child("peer").spawn(async move |runtime| {
            for _ in 0..450 {
                ask.send((peer.clone(), vec![0; 42].into())).unwrap();
                runtime.sleep(Duration::from_millis(100)).await;
            }
        });
        let mut unanswered = 0;
        while receiver.recv().await.is_ok() {
            unanswered += 1;
        }
        assert_eq!(unanswered, 2, "after 45 s");
    });
}
