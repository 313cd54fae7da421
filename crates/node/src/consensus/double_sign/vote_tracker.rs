//! The newest thing that this server has seen each server sign, since it started or on its disk.

use commonware_actor::Feedback;
use commonware_consensus::{
    Reporter, Viewable,
    simplex::types::{self, Activity, Artifact, Attributable},
};
use commonware_cryptography::{blake3::Digest, certificate::Verifier};
use commonware_runtime::{ReadOptions, buffer::paged::CacheRef};
use commonware_storage::journal::{self, segmented::variable};
use commonware_utils::Participant;
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};
use tokio::sync::Notify;

use crate::{
    Error, Runtime, Step,
    consensus::{LARGE_BUFFER_BYTES, SMALL_BUFFER_BYTES, Scheme, VIEWS_KEPT},
};

pub type Certificate = types::Certificate<Scheme, Digest>;
pub type Vote = types::Vote<Scheme, Digest>;
pub type Nullify = types::Nullify<Scheme>;
pub type Finalization = types::Finalization<Scheme, Digest>;
/// The highest certificate; the highest that makes a block final; the highest that one server signed; and its highest vote.
pub type LastVotes = (Option<Certificate>, Option<Finalization>, Option<Certificate>, Option<Vote>);

#[derive(Clone, Default)]
pub struct VoteTracker {
    seen: Arc<Mutex<Seen>>,
    has_risen: Arc<Notify>,
    has_news: Arc<Notify>,
}

#[derive(Default)]
struct Seen {
    highest: Option<Certificate>,
    entry: Option<Certificate>,
    durable_view: u64,
    finalized: Option<Finalization>,
    signed_by: BTreeMap<Participant, Certificate>,
    voted_by: BTreeMap<Participant, Vote>,
}

pub trait Signed: Clone {
    fn step(&self) -> Step;

    fn signers(&self) -> Vec<Participant>;
}

impl VoteTracker {
    /// Reads the engine's journal as the engine will, which must not have started yet.
    pub async fn read_journal(
        &self,
        runtime: &impl Runtime,
        partition: &str,
        scheme: &Scheme,
        pages: CacheRef,
    ) -> Result<(), Error> {
        let unreadable =
            |cause: journal::Error| Error::DamagedLog(format!("the journal of votes cannot be read: {cause}"));
        let config = variable::Config {
            partition: partition.into(),
            compression: None,
            codec_config: scheme.certificate_codec_config(),
            page_cache: pages,
            write_buffer: SMALL_BUFFER_BYTES,
        };
        let journal = variable::Journal::init(runtime.child("witness"), config).await.map_err(unreadable)?;
        let mut replay = journal.replay(0, 0, LARGE_BUFFER_BYTES, ReadOptions::DONT_CACHE).await.map_err(unreadable)?;
        while let Some(entry) = replay.next().await {
            match entry.map_err(unreadable)?.3 {
                Artifact::Notarize(vote) => self.saw_vote(Vote::Notarize(vote)),
                Artifact::Nullify(vote) => self.saw_vote(Vote::Nullify(vote)),
                Artifact::Finalize(vote) => self.saw_vote(Vote::Finalize(vote)),
                Artifact::Notarization(certificate) => self.saw_certificate(Certificate::Notarization(certificate)),
                Artifact::Nullification(certificate) => self.saw_certificate(Certificate::Nullification(certificate)),
                Artifact::Finalization(certificate) => self.saw_certificate(Certificate::Finalization(certificate)),
                Artifact::Certification(..) => {}
            }
        }
        self.note_durable(self.certified_view());
        Ok(())
    }

    pub fn last_votes_of(&self, about: Participant) -> LastVotes {
        let seen = self.seen.lock();
        let (signed, vote) = (seen.signed_by.get(&about).cloned(), seen.voted_by.get(&about).cloned());
        (seen.highest.clone(), seen.finalized.clone(), signed, vote)
    }

    /// The newest of each server's.
    pub fn votes(&self) -> Vec<Vote> {
        self.seen.lock().voted_by.values().cloned().collect()
    }

    /// The newest round that has ended.
    pub fn certified_view(&self) -> u64 {
        self.seen.lock().highest.as_ref().map_or(0, |highest| highest.view().get())
    }

    /// The newest round whose certificate would outlast a crash.
    pub fn durable_view(&self) -> u64 {
        self.seen.lock().durable_view
    }

    pub fn note_durable(&self, view: u64) {
        self.seen.lock().durable_view = view;
    }

    /// Waits until a round after `view` has ended, and returns the newest.
    pub async fn until_certified_after(&self, view: u64) -> u64 {
        loop {
            let (has_risen, certified_view) = (self.has_risen.notified(), self.certified_view());
            if certified_view > view {
                return certified_view;
            }
            has_risen.await;
        }
    }

    /// The certificate by which the running engine has entered its view. A notarization counts once the engine holds its block
    /// and has found that valid.
    pub fn entry(&self) -> Option<Certificate> {
        self.seen.lock().entry.clone()
    }

    /// Waits until the engine has a newer entry, or has seen a vote to nullify. Only one task may wait.
    pub async fn until_news(&self) {
        self.has_news.notified().await;
    }

    pub fn final_view(&self) -> u64 {
        self.seen.lock().finalized.as_ref().map_or(0, |finalized| finalized.view().get())
    }

    /// Whether the engine of `server`, which is this one, has journalled a vote that it is not about to prune.
    pub fn has_recent_vote(&self, server: u16) -> bool {
        let voted = self.seen.lock().voted_by.get(&Participant::new(server.into())).map(|vote| vote.step().view);
        voted.is_some_and(|view| view + VIEWS_KEPT.get() / 2 > self.final_view())
    }

    pub fn saw_vote(&self, vote: Vote) {
        keep_newest(&mut self.seen.lock().voted_by, &vote);
    }

    fn saw_entry(&self, certificate: Certificate) {
        self.saw_certificate(certificate.clone());
        let entry = &mut self.seen.lock().entry;
        if entry.as_ref().is_none_or(|entry| entry.step() < certificate.step()) {
            *entry = Some(certificate);
            self.has_news.notify_one();
        }
    }

    fn saw_certificate(&self, certificate: Certificate) {
        let seen = &mut *self.seen.lock();
        keep_newest(&mut seen.signed_by, &certificate);
        if let Certificate::Finalization(new) = &certificate
            && seen.finalized.as_ref().is_none_or(|finalized| finalized.view() < new.view())
        {
            seen.finalized = Some(new.clone());
        }
        if seen.highest.as_ref().is_none_or(|highest| highest.step() < certificate.step()) {
            seen.highest = Some(certificate);
            self.has_risen.notify_waiters();
        }
    }
}

impl Reporter for VoteTracker {
    type Activity = Activity<Scheme, Digest>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        match activity {
            Activity::Notarize(vote) => self.saw_vote(Vote::Notarize(vote)),
            Activity::Nullify(vote) => {
                self.saw_vote(Vote::Nullify(vote));
                self.has_news.notify_one();
            }
            Activity::Finalize(vote) => self.saw_vote(Vote::Finalize(vote)),
            Activity::Notarization(certificate) => self.saw_certificate(Certificate::Notarization(certificate)),
            Activity::Certification(certificate) => self.saw_entry(Certificate::Notarization(certificate)),
            Activity::Nullification(certificate) => self.saw_entry(Certificate::Nullification(certificate)),
            Activity::Finalization(certificate) => self.saw_entry(Certificate::Finalization(certificate)),
            _ => {}
        }
        Feedback::Ok
    }
}

fn keep_newest<T: Signed>(newest: &mut BTreeMap<Participant, T>, signed: &T) {
    for signer in signed.signers() {
        if newest.get(&signer).is_none_or(|kept| kept.step() < signed.step()) {
            newest.insert(signer, signed.clone());
        }
    }
}

impl Signed for Vote {
    fn step(&self) -> Step {
        Step { epoch: 0, view: self.view().get(), is_second: !matches!(self, Self::Notarize(_)) }
    }

    fn signers(&self) -> Vec<Participant> {
        match self {
            Self::Notarize(vote) => vec![vote.signer()],
            Self::Nullify(vote) => vec![vote.signer()],
            Self::Finalize(vote) => vec![vote.signer()],
        }
    }
}

impl Signed for Certificate {
    fn step(&self) -> Step {
        Step { epoch: 0, view: self.view().get(), is_second: !matches!(self, Self::Notarization(_)) }
    }

    fn signers(&self) -> Vec<Participant> {
        match self {
            Self::Notarization(one) => one.certificate.signers.iter().collect(),
            Self::Nullification(one) => one.certificate.signers.iter().collect(),
            Self::Finalization(one) => one.certificate.signers.iter().collect(),
        }
    }
}
