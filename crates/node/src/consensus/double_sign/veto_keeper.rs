//! The disk, the log and the status around a validator's [`Veto`].

use commonware_codec::RangeCfg;
use commonware_storage::metadata::{self, Metadata};
use commonware_utils::{Participant, sequence::U64};
use std::time::{Duration, SystemTime};
use troth_model::{Hash, Restart, wire};

use super::both_copies;
use crate::{
    Epoch, Machine, Runtime, now,
    release::{Release, Testimonies},
    veto::{Evidence, Objection, Veto, VetoRecord},
    veto_context::VetoContext,
};

/// A shorter veto is part of an ordinary start, in which a witness was quicker than the peers.
const REPORT_AFTER: Duration = Duration::from_secs(2);
const LOG_EVERY: Duration = Duration::from_secs(10);
const KEY: u64 = 0;

pub struct VetoKeeper<R> {
    runtime: R,
    /// Its files exist only once there has been something to save.
    partition: String,
    pub context: VetoContext,
    network: Hash,
    validators: usize,
    began: SystemTime,
    saved: VetoRecord,
    /// When the present veto is next to be logged.
    log_at: Option<SystemTime>,
}

/// Tells each part that applies the restart rule how the listed witnesses stand.
pub struct Releases {
    context: VetoContext,
    validators: usize,
    started_at: SystemTime,
}

impl Releases {
    pub fn at(&self, now: SystemTime) -> Option<Release> {
        self.context.release(self.validators, now.duration_since(self.started_at).unwrap_or_default())
    }
}

impl<R: Runtime> VetoKeeper<R> {
    /// Begins to take evidence for `epoch`, first of all what an earlier start has saved.
    pub async fn open(runtime: R, partition: String, epoch: &Epoch, context: VetoContext) -> Self {
        let mut ended = context.states.epochs.proofs_after(0);
        ended.truncate(epoch.number() as usize);
        context.veto.begin_epoch(Veto::new(ended, epoch.committee().faults(), now(&runtime)), epoch.clone());
        context.status.note_vetoed_at(None);
        let (began, saved) = (runtime.current(), VetoRecord::default());
        let (network, validators) = (epoch.founding().id(), epoch.committee().0.len());
        let mut keeper = Self { runtime, partition, context, network, validators, began, saved, log_at: None };
        if keeper.runtime.scan(&keeper.partition).await.is_ok() {
            keeper.recall().await;
        }
        keeper
    }

    /// Witnesses and peers repeat their evidence, so a record that cannot be read stops nothing.
    async fn recall(&mut self) {
        match self.file().await {
            Ok(file) => {
                let record = file.get(&U64::new(KEY)).and_then(|bytes| VetoRecord::decode(bytes).ok());
                self.saved = record.unwrap_or_default();
            }
            Err(cause) => {
                tracing::warn!("the record of a witness's veto cannot be read, and is dropped: {cause}");
                drop(self.runtime.remove(&self.partition, None).await);
            }
        }
        let VetoRecord { evidence, restarted_at } = self.saved.clone();
        restarted_at.into_iter().for_each(|at| self.context.veto.with(|veto| veto.note_restart(at)));
        evidence.into_iter().for_each(|evidence| self.context.show_evidence(evidence));
    }

    async fn file(&self) -> Result<Metadata<R, U64, Vec<u8>>, metadata::Error> {
        let codec_config = (RangeCfg::from(..=Evidence::BYTES_MAX), ());
        Metadata::init(self.runtime.child("file"), metadata::Config { partition: self.partition.clone(), codec_config })
            .await
    }

    /// What a peer that has just started must be told, if anything.
    pub fn record_for_peers(&self) -> Option<VetoRecord> {
        let record = self.context.veto.with(|veto| veto.record(self.context.reached()));
        Some(record).filter(|record| *record != VetoRecord::default())
    }

    pub fn hear(&self, peer: Participant, VetoRecord { evidence, restarted_at }: VetoRecord) {
        restarted_at.into_iter().for_each(|at| self.context.veto.with(|veto| veto.hear_of_restart(peer.get(), at)));
        evidence.into_iter().for_each(|evidence| self.context.show_evidence(evidence));
    }

    /// When it began to take evidence.
    pub fn began(&self) -> SystemTime {
        self.began
    }

    /// Begins to take the testimonies that repeat `nonce`.
    pub fn take_testimonies(&self, nonce: u64) {
        self.context.veto.with(|veto| veto.testimonies = Some(Testimonies::new(self.network, nonce)));
    }

    /// The wait counts from the start of the process, so that neither a state sync nor a new epoch begins it again.
    pub fn releases(&self, machine: &impl Machine) -> Releases {
        Releases { context: self.context.clone(), validators: self.validators, started_at: machine.started_at() }
    }

    /// Saves and reports the objection that holds now. Call it regularly until the engine starts.
    pub async fn keep(&mut self, objection: Option<&Objection>, hears_enough_peers: bool) {
        self.report(objection, hears_enough_peers);
        self.save(objection.map(|objection| objection.evidence.clone())).await;
    }

    /// Gives up all blocks that the validator lacks, as it begins a second history.
    pub async fn note_restart(&mut self) {
        if let Some(Objection { evidence, .. }) =
            self.context.veto.with(|veto| veto.objection(self.context.reached()).cloned())
        {
            tracing::warn!("the second history gives up block {}, which a witness has shown", evidence.header.height);
        }
        self.context.veto.with(|veto| veto.note_restart(now(&self.runtime)));
        self.save(None).await;
    }

    /// Evidence that has been saved stays so, since the peer that has answered it may be gone at the next start.
    async fn save(&mut self, evidence: Option<Evidence>) {
        let restarted_at = self.context.veto.with(|veto| veto.record(self.context.reached()).restarted_at);
        let record = VetoRecord { evidence: evidence.or_else(|| self.saved.evidence.clone()), restarted_at };
        if record != self.saved {
            let values = [(KEY, wire::encode(&record))].into();
            if let Err(cause) = async { both_copies::save(self.file().await?, &values).await }.await {
                tracing::warn!("the record of a witness's veto cannot be saved: {cause}");
            }
            self.saved = record;
        }
    }

    fn report(&mut self, objection: Option<&Objection>, hears_enough_peers: bool) {
        let (now, status) = (self.runtime.current(), &self.context.status);
        let Some(objection) = objection.filter(|_| hears_enough_peers) else {
            self.log_at = None;
            // A veto also goes unreported while too few peers answer, but then it has not ended.
            if objection.is_none() && status.vetoed_at().is_some() {
                tracing::info!("the witness's veto has ended");
                status.note_vetoed_at(None);
            }
            return;
        };
        if now >= *self.log_at.get_or_insert(now + REPORT_AFTER) {
            self.log_at = Some(now + LOG_EVERY);
            tracing::error!("{}", self.explain(objection));
            status.note_vetoed_at(Some(objection.evidence.header.height));
        }
    }

    fn explain(&self, Objection { evidence: Evidence { header, mirror, .. }, signers }: &Objection) -> String {
        let own = self.context.states.executed().map(|executed| executed.0.height).unwrap_or_default();
        if let Some(restart) = Restart::by(header) {
            return format!(
                "a witness has vetoed this start. It shows that {restart}, and no peer that answers has that history. Disks \
                 have probably been rolled back to before the restart. Delete nothing. Start one of the validators {signers:?} \
                 from its newest disk, or rebuild from a mirror's data with `troth disk rebuild`. To give that history up, run \
                 `troth disk vouch --despite-lost-votes`. See docs/halts.md"
            );
        }
        let mirror = match mirror {
            Some(name) => format!("The mirror that calls itself {name:?} says that it has them too"),
            None => "Any mirror that has reached that block has them too".into(),
        };
        format!(
            "a witness has vetoed this start. It shows that block {} was confirmed, but this server has only reached block \
             {own}, and no peer that answers has the rest. Disks have probably been rolled back. Delete nothing. The missing \
             writes were on the disks of the validators {signers:?}. {mirror}. Start one of those validators from its newest \
             disk, and the veto ends by itself. If none is left, rebuild from a mirror's data with `troth disk rebuild`. To \
             give the writes up, run `troth disk vouch --despite-lost-votes`. See docs/halts.md",
            header.height
        )
    }
}
