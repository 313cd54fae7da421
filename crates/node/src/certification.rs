//! Signs each header that the executor makes, gathers the peers' signatures, and answers from what a quorum has signed.
//!
//! A header is a pure function of the final chain, so a server that restarts, or forgets, signs the same one again.
//! Unlike votes, these signatures therefore need neither a journal nor a gate.

mod tally;

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_p2p::{Receiver, Recipients, Sender};
use std::{
    collections::{BTreeSet, VecDeque},
    time::{Duration, SystemTime},
};
use tokio::sync::mpsc;
use troth_database::State;
use troth_model::{EpochProof, Header, HeaderDomain, HeaderId, Height, SecretKey, Signature, wire};

use crate::{
    Anchor, Epoch, Error, PeerKey, Runtime, Service,
    block::Chain,
    clock_check::ClockCheck,
    execution::{Savable, Uncertified},
    ordering::{BackPressure, Watermark},
};
use tally::Tally;

/// Any message may be lost, and a faulty server may sign for some peers only. Either could keep the window shut for
/// good on the servers that a vote needs, so each repeats its newest signature and certificate this often.
const RESEND_EVERY: Duration = Duration::from_millis(500);
/// Further states are dropped, the oldest first. To pause instead could hold back the very signature that a quorum lacks.
const UNCERTIFIED_STATES_MAX: usize = 64;
/// By this long after a start, the peers in reach have connected and repeated their newest certificates.
const PEERS_WAIT: Duration = Duration::from_secs(2);

/// What validators send one another about headers.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum HeaderMessage {
    /// The sender's own.
    Signature(HeaderId, Signature),
    Certificate(Vec<u8>),
    /// Some validator lags, as the sender sees it, so it will refuse a leader that goes on ordering over its part of the work.
    Warning,
    /// The sender's mempool is congested, so back-pressure would make writes fail.
    Congested,
}

pub struct Certifier {
    server: usize,
    key: SecretKey,
    domain: HeaderDomain,
    chain: Chain,
    service: Service,
    clock_check: ClockCheck,
    watermark: Watermark,
    tally: Tally,
    waiting: VecDeque<(HeaderId, Uncertified)>,
    /// The newest among the states that have left `waiting`.
    anchor: Option<Anchor>,
    /// Of the certificate that was saved with the state, or that began the epoch. It is from before this start, whatever its date.
    recalled: Height,
    newest_signature: Option<(HeaderId, Signature)>,
    /// The peers that have been reported for signing another header.
    dissenters: BTreeSet<usize>,
}

impl HeaderMessage {
    pub fn bytes_max(servers: usize) -> usize {
        128 + servers * (size_of::<Signature>() + 1)
    }

    pub(crate) fn is_signature(bytes: &[u8]) -> bool {
        matches!(wire::decode(bytes, Self::bytes_max(1), "message about a header"), Ok(Self::Signature(..)))
    }
}

impl Certifier {
    pub fn new(
        epoch: &Epoch,
        server: u16,
        key: &SecretKey,
        service: Service,
        clock_check: ClockCheck,
    ) -> Result<Self, Error> {
        Ok(Self {
            server: server.into(),
            key: SecretKey::from_seed(key.seed()),
            domain: HeaderDomain::of(epoch.history()),
            chain: epoch.chain()?,
            service,
            clock_check,
            watermark: Watermark::default(),
            tally: Tally::new(epoch.validators()),
            waiting: VecDeque::new(),
            anchor: None,
            recalled: Height(0),
            newest_signature: None,
            dissenters: BTreeSet::new(),
        })
    }

    /// Takes what the disk holds for the saved state, so that validators can be served with no quorum. If the certificate
    /// is of a later header, they are served once the blocks up to that have been executed.
    pub fn recall(&mut self, certificate: &[u8], anchor: Option<Anchor>) {
        self.tally.add_certificate(certificate.into());
        self.recalled = self.tally.newest().map_or(self.chain.base, |(id, _)| id.height);
        self.watermark.raise(self.chain.base);
        self.anchor = anchor;
    }

    pub fn watermark(&self) -> Watermark {
        self.watermark.clone()
    }

    /// Blocks its thread while it checks signatures and frees states. `started` is by the monotonic clock.
    ///
    /// It returns the epoch's last state once that is certified, saved and published, or `None` if the server is stopping.
    pub async fn run(
        mut self,
        runtime: impl Runtime,
        started: SystemTime,
        mut executed: mpsc::Receiver<Uncertified>,
        savable: Savable,
        back_pressure: BackPressure,
        (mut to_peers, mut from_peers): (impl Sender<PublicKey = PeerKey>, impl Receiver<PublicKey = PeerKey>),
    ) -> Result<Option<State>, Error> {
        let mut send = |message: HeaderMessage| drop(to_peers.send(Recipients::All, wire::encode(&message), true));
        let mut next_resend = runtime.current() + RESEND_EVERY;
        let (mut passed_on, peers_heard_at) = (Height(0), runtime.current() + PEERS_WAIT);
        loop {
            back_pressure.note_behind(self.service.states.is_behind());
            let should_warn = back_pressure.review(runtime.current());
            // A timer is not ready when it is first polled, so it would always lose to a flood of messages.
            if runtime.current() >= next_resend {
                self.repeated_messages().chain(should_warn.then_some(HeaderMessage::Warning)).for_each(&mut send);
                if self.service.intake.is_congested() {
                    back_pressure.note_congested(self.server, runtime.current());
                    send(HeaderMessage::Congested);
                }
                next_resend = runtime.current() + RESEND_EVERY;
            }
            tokio::select! {
                biased;
                uncertified = executed.recv() => {
                    let Some(uncertified) = uncertified else { return Ok(None) };
                    self.sign(uncertified).into_iter().for_each(&mut send);
                }
                received = from_peers.recv() => {
                    let Ok((peer, bytes)) = received else { return Ok(None) };
                    self.hear(&peer, bytes.as_ref(), &back_pressure, runtime.current());
                }
                () = runtime.sleep_until(next_resend) => {}
            }
            // Liars that sign for one leader alone open its window early. Its block must not then wait for the voters' windows.
            if let Some((newest, certificate)) = self.tally.newest().filter(|(newest, _)| newest.height > passed_on) {
                passed_on = newest.height;
                send(HeaderMessage::Certificate(certificate.into()));
            }
            self.compare()?;
            if let Some((proof, last)) = self.ending() {
                // No vote of the next epoch may leave before a restart would begin there too.
                savable.save_last(&last.checkpoint, &proof.certificate, &runtime).await;
                let state = last.state.clone();
                self.service.states.epochs.push(proof);
                self.publish(started, &runtime);
                return Ok(Some(state));
            }
            self.offer_to_save(&savable);
            self.publish(started, &runtime);
            if runtime.current() >= peers_heard_at {
                self.service.states.note_peers_heard();
            }
        }
    }

    /// The proof of the next epoch and the last state of this one, once a quorum has signed that state's header.
    fn ending(&self) -> Option<(EpochProof, &Uncertified)> {
        let (id, last) = self.waiting.back()?;
        let (next, (_, certificate)) = (last.next_epoch.clone()?, self.tally.certificate(id.height)?);
        Some((EpochProof { header: last.header.clone(), certificate: certificate.into(), next }, last))
    }

    /// The header on which the epoch builds needs no signature: the founding vouches for it, or the epoch before.
    fn sign(&mut self, uncertified: Uncertified) -> Option<HeaderMessage> {
        let id = Some(uncertified.header.id()).filter(|id| id.height > self.chain.base)?;
        let signature = self.key.sign(&self.domain.message(&id));
        self.tally.add_own_signature(self.server, id, signature);
        self.newest_signature = Some((id, signature));
        self.waiting.push_back((id, uncertified));
        Some(HeaderMessage::Signature(id, signature))
    }

    fn repeated_messages(&self) -> impl Iterator<Item = HeaderMessage> {
        let signature = self.newest_signature.map(|(id, signature)| HeaderMessage::Signature(id, signature));
        let certificate = self.tally.newest().map(|(_, bytes)| HeaderMessage::Certificate(bytes.into()));
        signature.into_iter().chain(certificate)
    }

    fn hear(&mut self, peer: &PeerKey, bytes: &[u8], back_pressure: &BackPressure, now: SystemTime) {
        let Some(peer) = self.chain.servers.position(peer) else { return };
        match wire::decode(bytes, HeaderMessage::bytes_max(self.chain.servers.len()), "message about a header") {
            Ok(HeaderMessage::Signature(id, signature)) => {
                back_pressure.note_signed(peer, id.height, id.time, now);
                self.service.status.note_signed(peer, id.time);
                self.tally.add_signature(peer, id, signature);
            }
            Ok(HeaderMessage::Certificate(bytes)) => self.tally.add_certificate(bytes),
            Ok(HeaderMessage::Warning) => back_pressure.note_warning(now),
            Ok(HeaderMessage::Congested) => back_pressure.note_congested(peer, now),
            Err(_) => {}
        }
    }

    /// Only a certificate shows that this server is the one that is wrong. If f + 1 dissenters were enough, then f liars
    /// who copied the signature of one damaged server could stop all the others.
    fn compare(&mut self) -> Result<(), Error> {
        for (own, _) in &self.waiting {
            if let Some((certified, _)) = self.tally.certificate(own.height).filter(|(certified, _)| certified != own) {
                self.service.states.stop_answering();
                return Err(Error::Diverged { height: own.height, own: own.hash, certified: certified.hash });
            }
            for (peer, other) in self.tally.signed_at(own.height).filter(|(_, other)| other != own) {
                if self.dissenters.insert(peer) {
                    tracing::warn!(peer, height = %own.height, theirs = %other.hash, ours = %own.hash, "a server has signed another header");
                }
            }
        }
        Ok(())
    }

    /// Every certificate for a waiting height has just been compared, so no state that is known to be wrong is offered.
    fn offer_to_save(&self, savable: &Savable) {
        let Some((newest, newest_certificate)) = self.tally.newest() else { return };
        if self.service.states.certified_anchor().is_ok() {
            savable.note_certificate(newest.height, newest_certificate);
        }
        let certified = self.waiting.iter().rev().find_map(|(id, one)| Some((one, self.tally.certificate(id.height)?)));
        if let Some((one, (_, certificate))) = certified {
            savable.offer_certified(&one.checkpoint, certificate);
        }
        if let Some((_, one)) = self.waiting.iter().rfind(|(id, _)| id.height < newest.height) {
            savable.offer_overtaken(&one.checkpoint, newest_certificate);
        }
    }

    fn publish(&mut self, started: SystemTime, runtime: &impl Runtime) {
        let newest_certified = self.tally.newest().map(|(id, _)| id);
        if let Some(newest) = newest_certified {
            self.watermark.raise(newest.height);
            self.service.states.note_certified(newest.time);
        }
        let is_certified = |(id, _): &(HeaderId, _)| self.tally.certificate(id.height).is_some();
        if let Some(place) = self.waiting.iter().rposition(is_certified) {
            let (header, state) = (0..=place).filter_map(|_| self.retire_oldest()).last().expect("it was just found");
            let (_, certificate) = self.tally.certificate(header.height).expect("it was just found");
            self.service.states.offer_anchor(self.anchor.take());
            if self.service.states.has_answered() || self.is_caught_up(&header, started, runtime) {
                self.service.publish(header, certificate, state);
            } else {
                self.service.states.publish_to_validators(header, certificate, state);
            }
        }
        // A replay would otherwise pin many large states, for whose heights no certificate is ever likely to come.
        let is_overtaken = |(id, _): &(HeaderId, _)| newest_certified.is_some_and(|newest| id.height < newest.height);
        while self.waiting.len() > 1 && is_overtaken(&self.waiting[0]) {
            let (header, state) = self.retire_oldest().expect("it has two");
            self.service.states.note_replayed(&header, &state);
        }
        while self.waiting.len() > UNCERTIFIED_STATES_MAX {
            self.retire_oldest();
        }
    }

    /// Any state that is published from now on has this one's receipts.
    fn retire_oldest(&mut self) -> Option<(Header, State)> {
        let (_, Uncertified { header, state, included, finalization, .. }) = self.waiting.pop_front()?;
        self.service.intake.note_included(included);
        if let Some(finalization) = finalization {
            self.anchor = Some(Anchor { header: header.clone(), finalization });
        }
        Some((header, state))
    }

    /// The date matters because, just after a start, the newest certificate known may be an old one that a peer repeats.
    fn is_caught_up(&self, header: &Header, started: SystemTime, runtime: &impl Runtime) -> bool {
        let started = self.clock_check.date_of(started, runtime);
        header.height > self.recalled && started.is_some_and(|started| header.time > started)
    }
}
