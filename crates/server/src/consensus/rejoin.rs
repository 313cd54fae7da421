//! What a server does at every start, before its engine runs: it asks its peers how the chain stands, and follows it.
//!
//! The block log takes their certificates as it would the engine's, so blocks are fetched and executed while nothing
//! can be signed. The [`Inquiry`] says when that has gone far enough.

use commonware_codec::{Decode, Encode};
use commonware_cryptography::certificate::{Scheme as _, Verifier};
use commonware_p2p::{Receiver, Recipients, Sender};
use commonware_storage::metadata::{self, Metadata};
use commonware_utils::{ordered::Quorum, sequence::U64};
use rand::RngExt;
use std::time::Duration;
use tokio::sync::oneshot;

use super::{
    Log, Scheme,
    inquiry::{Decision, Inquiry},
    witness::{Testimony, Witness},
};
use crate::{PeerKey, Runtime, Service, ordering::Orderer};

const ASK_EVERY: Duration = Duration::from_millis(100);

/// A number that the asker drew as it started. An answer adds a testimony, and whether the witness votes.
type Message = (u64, Option<(Testimony, bool)>);

pub struct Rejoin {
    pub scheme: Scheme,
    /// It has read all that the disk holds.
    pub witness: Witness,
    pub log: Log,
    pub orderer: Orderer,
    pub service: Service,
}

impl Rejoin {
    /// Asks until it can decide. Answers the peers for as long as the server runs.
    pub async fn run(
        self,
        mut runtime: impl Runtime,
        (mut to_peers, mut from_peers): (impl Sender<PublicKey = PeerKey>, impl Receiver<PublicKey = PeerKey>),
        inquiry: Inquiry,
        decide: oneshot::Sender<Decision>,
    ) {
        let (mut asking, mut next_question) = (Some((inquiry, decide)), runtime.current());
        let (this_start, limit) = (runtime.random(), self.scheme.certificate_codec_config());
        let mut followed = None;
        loop {
            let (peer, message) = tokio::select! {
                biased;
                () = runtime.sleep_until(next_question), if asking.is_some() => {
                    let (now, executed) = (runtime.current(), self.service.executed_view());
                    match asking.take_if(|(inquiry, _)| inquiry.is_over(now, self.orderer.logged_view(), executed)) {
                        Some((inquiry, decide)) => drop(decide.send(inquiry.decide())), // The server may be stopping.
                        None => drop(to_peers.send(Recipients::All, Message::encode(&(this_start, None)), true)),
                    }
                    next_question = now + ASK_EVERY;
                    continue;
                }
                received = from_peers.recv() => match received {
                    Ok(received) => received,
                    Err(_) => return,
                },
            };
            let Some(number) = self.scheme.participants().index(&peer) else { continue };
            match (Message::decode_cfg(message, &((), ((limit, limit, limit, ()), ()))), &mut asking) {
                (Ok((start, None)), _) => {
                    // This comes first, so that the testimony reaches as far as any vote that this server has lost.
                    let is_voting = self.witness.certified_view() >= self.service.silent_through();
                    let answer: Message = (start, Some((self.witness.testify(number), is_voting)));
                    to_peers.send(Recipients::One(peer), answer.encode(), true);
                }
                (Ok((start, Some((testimony, is_voting)))), Some((inquiry, _))) if start == this_start => {
                    inquiry.hear(number, testimony, is_voting, &mut runtime);
                    if let Some(newest) = inquiry.finalized().filter(|&newest| followed.as_ref() != Some(newest)) {
                        self.log.follow(followed.insert(newest.clone()).clone());
                    }
                }
                _ => {}
            }
        }
    }
}

/// Makes a decision outlast restarts, after which its grounds may be out of reach. Returns the strictest yet.
pub async fn keep_decision(
    runtime: impl Runtime,
    partition: String,
    silent_through: u64,
) -> Result<u64, metadata::Error> {
    let (kept, key) = (Metadata::init(runtime, metadata::Config { partition, codec_config: () }).await?, U64::new(0));
    let silent_through = silent_through.max(kept.get(&key).copied().unwrap_or(0));
    kept.put_sync(key, silent_through).await?;
    Ok(silent_through)
}
