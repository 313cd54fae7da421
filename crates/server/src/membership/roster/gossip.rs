//! How validators find each other while the chain cannot tell them: push-pull gossip of signed addresses and epochs' proofs.
//!
//! Asking is not enough. A validator with an old folder knows neither of a newcomer nor where it is, so the newcomer must call.
//! Only a server that gets no headers takes in what it is told. One whose chain runs learns from the chain, and calls only the
//! validators to which it has no link.
//!
//! A validator calls every URL that it knows at its start, and whenever it has had no new header for 3 s. The two
//! exchange the addresses that were signed in the last five minutes, and the proofs that either lacks. What a validator
//! signs from its `[advertise]` overrules the chain and the files, until the chain has run for a minute.

use borsh::{BorshDeserialize, BorshSerialize};
use futures::{
    FutureExt, StreamExt,
    future::{join, join_all},
    stream::FuturesUnordered,
};
use std::{collections::BTreeSet, time::Duration};
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};
use troth_client::{Call, Fault, Servers};
use troth_model::{
    EpochConfig, EpochProof, Hash, Malformed, Network, Reply, SecretKey, ServerAddress, Signature, Timestamp,
    url::without_credentials, wire,
};
use troth_verify::Rejection;

use super::{
    Known, Roster,
    hints::{self, Addresses, Hint},
    recent_validators,
};
use crate::settings::Settings;

const GOSSIP_EVERY: Duration = Duration::from_secs(1);
/// A server whose chain runs calls at one in so many of those times.
const TICKS_WHILE_RUNNING: u32 = 5;
const EXCHANGE_TIME_MAX: Duration = Duration::from_secs(30);
/// For a round that somebody waits for.
const ROUND_TIME_MAX: Duration = Duration::from_secs(3);
/// In this time, a server that listens hears from each validator that is gossiping and can reach it.
pub const HEARING_TIME: Duration = Duration::from_secs(10);
/// How often a server that gets no headers looks for the moves that its peers' chain has recorded.
const LOOK_UP_EVERY: Duration = Duration::from_secs(10);

/// The body of a request to `/v1/peers`, and of its reply.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Gossip {
    /// The newest epoch whose committee the sender knows.
    epoch: u64,
    /// The encoded proofs that the recipient is known to lack.
    pub(super) proofs: Vec<u8>,
    /// The sender's own hint, and its signature on that, `proofs` and `answered`. A mirror or a command has none.
    sender: Option<(Hint, Signature)>,
    others: Vec<Hint>,
    pub(super) challenge: Challenge,
    /// The recipient's challenge, if the sender has heard one.
    answered: Option<Challenge>,
}

/// Whoever signs this shows its maker that it is running, however far apart their clocks are.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Challenge {
    /// By its maker's clock.
    time: Timestamp,
    /// Nobody else can make this, so no answer can be had ahead of its time.
    tag: [u8; 32],
}

impl Gossip {
    pub const BYTES_MAX: usize = Reply::EPOCHS_BYTES_MAX + (EpochConfig::SERVERS_MAX + 3) * Hint::BYTES_MAX;

    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        wire::decode(bytes, Self::BYTES_MAX, "gossip")
    }
}

impl Roster {
    /// Makes this the roster of the server that has `key`, or of one that has no key any more.
    pub fn speak_for(&self, key: Option<&SecretKey>, settings: &Settings) {
        self.known.send_if_modified(|known| {
            known.own = key.map(|key| {
                let (url, peer) = match &settings.advertise {
                    Some(advertise) => (Some(&advertise.url), Some(&advertise.peer)),
                    None => (
                        known.listed_url(key.public()).filter(|_| known.is_back),
                        known.listed_peer(key.public(), &settings.peers),
                    ),
                };
                let (url, peer) = (url.map(|url| without_credentials(url).into_owned()), peer.map(ToString::to_string));
                (key.clone(), Addresses { are_advertised: url.is_some(), url, peer })
            });
            false
        });
    }

    /// Looks for its peers whenever this server gets no headers. It never returns.
    pub async fn keep_in_touch(self) {
        let is_lost = || {
            let known = self.known.borrow();
            let is_validator = |(key, _): &(SecretKey, _)| recent_validators(&known.trust).contains(&key.public());
            known.is_still() && known.own.as_ref().is_some_and(is_validator)
        };
        // Each address is called at its own pace, so a distant one gets its time and a silent one holds up no other.
        let gossip = async {
            let (mut busy, mut exchanges, mut ticks) =
                (BTreeSet::new(), FuturesUnordered::new(), interval(GOSSIP_EVERY));
            ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
            let mut tick = 0;
            loop {
                tokio::select! {
                    biased;
                    Some(url) = exchanges.next() => { busy.remove(&url); continue }
                    _ = ticks.tick() => {}
                }
                tick = (tick + 1) % TICKS_WHILE_RUNNING;
                let (is_lost, unlinked) = (is_lost(), self.known.borrow().unlinked.clone());
                let is_due = is_lost || tick == 0 && !unlinked.is_empty();
                let Some(Ok(servers)) = is_due.then(|| self.everyone()) else { continue };
                let own = self.known.borrow().own.as_ref().map(|(key, _)| key.public());
                let own = servers.signature_cache().listed().committee().0.iter().position(|&key| Some(key) == own);
                for (server, url) in servers.urls().map(String::from).enumerate() {
                    let is_wanted = is_lost || unlinked.contains(&(server as u16));
                    if is_wanted && Some(server) != own && busy.insert(url.clone()) {
                        exchanges.push(timeout(EXCHANGE_TIME_MAX, self.exchange(servers.clone(), server)).map(|_| url));
                    }
                }
            }
        };
        let look_up = async {
            loop {
                sleep(LOOK_UP_EVERY).await;
                if is_lost() {
                    drop(self.read_addresses_of_any_age().await);
                }
            }
        };
        join(gossip, look_up).await;
    }

    /// Makes one exchange with every known address.
    pub(super) async fn gossip(&self) {
        let Ok(servers) = self.everyone() else { return };
        let exchanges = (0..servers.urls().len()).map(|server| self.exchange(servers.clone(), server));
        drop(timeout(ROUND_TIME_MAX, join_all(exchanges)).await);
    }

    /// A folder from before TLS was turned on must be told too. Gossip is signed, so it may go over plain HTTP if TLS fails.
    async fn exchange(&self, servers: Servers, server: usize) {
        if let Err(Fault::Unreachable(_) | Fault::Dropped) = self.bring_up_to_date(&servers, server).await
            && let Some(rest) = servers.urls().nth(server).and_then(|url| url.strip_prefix("https:"))
            && let Ok(plain) = self
                .servers(&Network { servers: vec![ServerAddress { url: format!("http:{rest}") }], ..self.network() })
        {
            drop(self.bring_up_to_date(&plain, 0).await);
        }
    }

    /// The first reply says which proofs `server` lacks, and a second call brings them. A server whose clock is far
    /// from this one's believes only the second call.
    async fn bring_up_to_date(&self, servers: &Servers, server: usize) -> Result<(), Fault> {
        let theirs = self.tell(servers, server, u64::MAX, None).await?;
        if theirs.epoch < self.trust().epoch() || !hints::is_fresh(theirs.challenge.time, self.now()) {
            self.tell(servers, server, theirs.epoch, Some(theirs.challenge)).await?;
        }
        Ok(())
    }

    /// Sends the proofs from `epoch` on, and returns the reply.
    async fn tell(
        &self,
        servers: &Servers,
        server: usize,
        epoch: u64,
        answered: Option<Challenge>,
    ) -> Result<Gossip, Fault> {
        let ours = wire::encode(&self.known.borrow().gossip(epoch, answered, self.now()));
        let call = Call { bytes_max: Gossip::BYTES_MAX, ..Call::new(server, "/v1/peers".into(), ours) };
        let theirs = Gossip::decode(&servers.send(call).await?.body).map_err(Rejection::from)?;
        self.hear(&theirs, self.now());
        Ok(theirs)
    }

    /// Whether the first of `servers` is this very process, since no other can make its challenges.
    pub(super) async fn reaches_itself(&self, servers: &Servers) -> bool {
        let reply = self.tell(servers, 0, u64::MAX, None).await;
        reply.is_ok_and(|Gossip { challenge, .. }| self.known.borrow().challenge(challenge.time).tag == challenge.tag)
    }

    /// Takes in what a caller says, and returns the reply.
    pub fn answer(&self, theirs: &Gossip) -> Gossip {
        let is_validator = self.hear(theirs, self.now());
        let mut ours = self.known.borrow().gossip(theirs.epoch, Some(theirs.challenge), self.now());
        if !is_validator {
            // A stranger gets no signature with which it could pass for this server.
            ours.others.splice(..0, ours.sender.take().map(|(hint, _)| hint));
            // Advertised addresses are public, but the founders' may be those of a private network.
            ours.others.retain(|hint| hint.addresses.are_advertised);
        }
        ours
    }

    /// Returns whether the sender is a validator that is running.
    ///
    /// Proofs count only from such a one. They are public, so anyone else could push those of a history that the operators have
    /// given up, and so keep a network from starting again.
    fn hear(&self, Gossip { proofs: encoded, sender, others, answered, .. }: &Gossip, now: Timestamp) -> bool {
        let (trust, is_still) = (self.trust(), self.known.borrow().is_still());
        let proofs = if is_still { EpochProof::decode_all(encoded).unwrap_or_default() } else { Vec::new() };
        let followed = (!proofs.is_empty()).then(|| trust.follow(&proofs).ok()).flatten();
        let mut unheard = recent_validators(followed.as_ref().unwrap_or(&trust));
        // Each validator's key is tried once, which bounds the work.
        let mut is_valid = |hint: &Hint, now| {
            unheard.extract_if(.., |key| *key == hint.key).count() > 0 && hint.is_valid(trust.id(), now)
        };
        let is_answer = answered.is_some_and(|Challenge { time, tag }| {
            hints::is_fresh(time, now) && self.known.borrow().challenge(time).tag == tag
        });
        let sender = sender.as_ref().filter(|(hint, signature)| {
            is_valid(hint, if is_answer { hint.time } else { now })
                && hint.key.signed(&vouching(trust.id(), hint, encoded, *answered), signature)
        });
        let sender = sender.map(|(hint, _)| hint);
        if is_still {
            let news = Vec::from_iter(others.iter().filter(|hint| self.known.borrow().hints.is_news(hint, now)));
            let hints = Vec::from_iter(sender.into_iter().chain(news.into_iter().filter(|hint| is_valid(hint, now))));
            // The addresses come first, so that a newcomer is never seen without one.
            self.known
                .send_if_modified(|known| hints.into_iter().filter(|hint| known.take_hint(hint, now)).count() > 0);
            if sender.is_some() {
                self.follow(&proofs);
            }
        }
        sender.is_some()
    }
}

impl Known {
    pub(super) fn gossip(&self, their_epoch: u64, answered: Option<Challenge>, now: Timestamp) -> Gossip {
        let lacking = self.trust.proofs().iter().skip_while(|proof| proof.header.epoch < their_epoch);
        let (network, proofs) = (self.trust.id(), Reply::fit_epochs(lacking));
        let sender = self.own.as_ref().map(|(key, own)| {
            let hint = Hint::sign(network, key, own.clone(), now);
            let signature = key.sign(&vouching(network, &hint, &proofs, answered));
            (hint, signature)
        });
        Gossip {
            epoch: self.trust.epoch(),
            proofs,
            sender,
            others: self.hints.fresh(now).take(EpochConfig::SERVERS_MAX).cloned().collect(),
            challenge: self.challenge(now),
            answered,
        }
    }

    fn challenge(&self, time: Timestamp) -> Challenge {
        Challenge { time, tag: blake3::keyed_hash(&self.challenge_key, &time.0.to_le_bytes()).into() }
    }

    fn take_hint(&mut self, hint: &Hint, now: Timestamp) -> bool {
        let Addresses { url, peer, are_advertised } = &hint.addresses;
        let is_on_chain =
            *are_advertised && self.announced(hint.key).is_some_and(|one| (&one.url, &one.peer) == (url, peer));
        self.hints.discount_future_time(hint.key, now);
        self.hints.insert(hint.clone(), is_on_chain)
    }
}

fn vouching(network: Hash, sender: &Hint, proofs: &[u8], answered: Option<Challenge>) -> Vec<u8> {
    wire::encode(&(*b"troth gossip ", network, sender, proofs, answered))
}
