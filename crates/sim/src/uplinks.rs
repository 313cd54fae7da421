//! Limits what each server can send. Its peers share its uplink equally, and each gets its messages in order.
//!
//! The engine's simulated network has the same model. But whenever any message starts or ends, it works out the rates of all
//! the others again in exact fractions, which took most of the time of a story on full links.
//!
//! A message crosses its link first and then waits for its sender's uplink. That takes as long as the other way round.

use commonware_p2p::{Message, Receiver};
use commonware_runtime::{Clock, Spawner, Supervisor, deterministic::Context};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, VecDeque},
    num::NonZeroUsize,
    sync::Arc,
    time::Duration,
};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use troth_node::PeerKey;

/// The uplinks that are limited.
#[derive(Clone, Debug, Default)]
pub struct Uplinks(Arc<Mutex<BTreeMap<PeerKey, UnboundedSender<Transfer>>>>);

/// One server's end of a channel, which gives it a message once the sender's uplink has carried that.
#[derive(Debug)]
pub struct LimitedReceiver<R> {
    link: R,
    server: usize,
    uplinks: Uplinks,
    carried: (UnboundedSender<Message<PeerKey>>, UnboundedReceiver<Message<PeerKey>>),
}

struct Transfer {
    server: usize,
    message: Message<PeerKey>,
    channel: UnboundedSender<Message<PeerKey>>,
}

/// By recipient, its messages, and how much longer each needs the whole uplink. No queue is empty.
#[derive(Default)]
struct Queues(BTreeMap<usize, VecDeque<(Duration, Transfer)>>);

impl Uplinks {
    pub fn limit(&self, runtime: &Context, sender: PeerKey, bytes_per_s: usize) {
        let (uplink, mut transfers) = unbounded_channel::<Transfer>();
        self.0.lock().insert(sender, uplink);
        runtime.child("uplink").spawn(move |clock| async move {
            let mut queues = Queues::default();
            loop {
                let (since, next_end) = (clock.current(), queues.next_end());
                let transfer = tokio::select! {
                    biased;
                    Some(transfer) = transfers.recv() => Some(transfer),
                    () = clock.sleep(next_end.unwrap_or_default()), if next_end.is_some() => None,
                    else => return,
                };
                queues.carry_for(clock.current().duration_since(since).expect("the true clock never goes back"));
                if let Some(transfer) = transfer {
                    let takes = Duration::from_secs(transfer.message.1.len() as u64) / bytes_per_s as u32;
                    queues.0.entry(transfer.server).or_default().push_back((takes, transfer));
                }
            }
        });
    }

    pub fn receiver<R>(&self, server: usize, link: R) -> LimitedReceiver<R> {
        LimitedReceiver { link, server, uplinks: self.clone(), carried: unbounded_channel() }
    }
}

impl Queues {
    /// How long it is until a message has been carried.
    fn next_end(&self) -> Option<Duration> {
        Some(self.0.values().map(|queue| queue[0].0).min()? * self.0.len() as u32)
    }

    fn carry_for(&mut self, mut time: Duration) {
        while let Some(next_end) = self.next_end() {
            let share = next_end.min(time) / self.0.len() as u32;
            self.0.retain(|_, queue| {
                queue[0].0 -= share;
                if let Some((_, transfer)) = queue.pop_front_if(|(left, _)| left.is_zero()) {
                    let _ = transfer.channel.send(transfer.message); // Its recipient may have been killed.
                }
                !queue.is_empty()
            });
            let Some(rest) = time.checked_sub(next_end) else { return };
            time = rest;
        }
    }
}

impl<R: Receiver<PublicKey = PeerKey>> Receiver for LimitedReceiver<R> {
    type Error = R::Error;
    type PublicKey = PeerKey;

    async fn recv(&mut self) -> Result<Message<PeerKey>, R::Error> {
        loop {
            let message = tokio::select! {
                biased;
                Some(message) = self.carried.1.recv() => return Ok(message),
                message = self.link.recv() => message?,
            };
            let Some(uplink) = self.uplinks.0.lock().get(&message.0).cloned() else { return Ok(message) };
            let transfer = Transfer { server: self.server, message, channel: self.carried.0.clone() };
            let _ = uplink.send(transfer); // The story may have ended.
        }
    }

    fn capacity(&self) -> NonZeroUsize {
        self.link.capacity()
    }
}

#[test]
fn peers_share_an_uplink_equally_and_none_of_its_time_is_lost() {
    use commonware_cryptography::{Signer, ed25519::PrivateKey};
    let (sender, (channel, mut carried)) = (PrivateKey::from_seed(0).public_key(), unbounded_channel());
    let mut queues = Queues::default();
    for (server, seconds) in [(0, 3), (0, 1), (1, 2)] {
        let transfer = Transfer { server, message: (sender.clone(), vec![seconds].into()), channel: channel.clone() };
        queues.0.entry(server).or_default().push_back((Duration::from_secs(seconds.into()), transfer));
    }
    let arrivals = [(); 6].map(|()| {
        queues.carry_for(Duration::from_secs(1));
        carried.try_recv().ok().map(|(_, bytes)| bytes.as_ref()[0])
    });
    assert_eq!(arrivals, [None, None, None, Some(2), Some(3), Some(1)]);
}
