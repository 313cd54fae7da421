//! Each epoch runs an engine and a block log of its own, which know of no other.
//!
//! To the engine it is always epoch zero, and heights count from the last header of the epoch before. The signing namespace
//! keeps the epochs apart. So the arguments about restores and leases, which assume one epoch, apply to each as they stand.
//!
//! A network of Troth 0.1.0 ends its first epoch without a vote. A leader proposes an empty *closing block*, which adds
//! the tables of governance. That release cannot decode such a block, so no old validator signs a header at that
//! height.

use parking_lot::RwLock;
use std::sync::Arc;
use tokio::sync::watch;
use troth_database::State;
use troth_model::{
    Committee, EpochProof, Genesis, Hash, Header, Height, History, Malformed, Request, Rules, UnknownRules,
};
use troth_trie::StoreError;
use troth_verify::{TrustAnchor, Validators};

use crate::{
    Error,
    block::{Chain, Head},
    peer_keys,
};

/// One epoch of one network. Cloning it is cheap.
#[derive(Clone, Debug)]
pub struct Epoch {
    founding: Arc<Genesis>,
    /// Epoch 0 has none.
    start: Option<Arc<Start>>,
}

#[derive(Debug)]
struct Start {
    proof: EpochProof,
    /// The committee of the epoch before, which signed the proof.
    signers: Validators,
    history: History,
    views_before: u64,
    committee_since: u64,
}

/// The proofs of the epochs that a validator or a mirror has reached, which it has verified. Its clones share them.
#[derive(Clone, Default)]
pub struct Epochs {
    proofs: watch::Sender<Vec<Arc<EpochProof>>>,
    /// The epoch that each restart ended, and the name of the history that it began. Every request is compared with the last.
    restarts: Arc<RwLock<Vec<(u64, Hash)>>>,
}

impl Epoch {
    pub fn first(founding: &Genesis) -> Self {
        Self { founding: founding.clone().into(), start: None }
    }

    /// Epoch `number`, or the newest that `trust` knows if that is earlier.
    pub fn of(trust: &TrustAnchor, number: u64) -> Self {
        let ended = trust.proofs().iter().take_while(|proof| proof.header.epoch < number);
        ended.fold(Self::first(trust.founding()), |epoch, proof| epoch.next(proof.clone()))
    }

    /// The epoch that follows this one. `proof` must have been verified.
    #[must_use]
    pub fn next(&self, proof: EpochProof) -> Self {
        assert!(proof.is_consistent() && proof.header.epoch == self.number(), "the proof ends this epoch");
        let start = Start {
            signers: self.validators(),
            history: self.history().past(&proof.header),
            views_before: self.views_before() + proof.header.view,
            committee_since: if proof.next.committee == *self.committee() {
                self.committee_since()
            } else {
                proof.next.number
            },
            proof,
        };
        Self { founding: self.founding.clone(), start: Some(start.into()) }
    }

    pub fn founding(&self) -> &Genesis {
        &self.founding
    }

    pub fn history(&self) -> History {
        self.start.as_ref().map_or_else(|| self.founding.id().into(), |start| start.history)
    }

    /// The proof by which it began.
    pub fn proof(&self) -> Option<&EpochProof> {
        self.start.as_deref().map(|start| &start.proof)
    }

    pub fn number(&self) -> u64 {
        self.proof().map_or(0, |proof| proof.next.number)
    }

    pub fn committee(&self) -> &Committee {
        self.proof().map_or(&self.founding.committee, |proof| &proof.next.committee)
    }

    /// The first epoch of the unbroken run that has had this committee.
    pub fn committee_since(&self) -> u64 {
        self.start.as_ref().map_or(0, |start| start.committee_since)
    }

    /// The sum of the views in which the earlier epochs ended. Each engine counts its views from 0, so this is added to
    /// those that outlast an epoch: in the vote record and in incarnations.
    pub fn views_before(&self) -> u64 {
        self.start.as_ref().map_or(0, |start| start.views_before)
    }

    /// `None` for epoch 0, whose rules are those of the founding's catalogue.
    pub fn rules(&self) -> Result<Option<&'static Rules>, UnknownRules> {
        self.proof().map(|proof| Rules::of_version(proof.next.rules)).transpose()
    }

    /// The header on which its first block builds: the last of the epoch before, or the network's first.
    pub fn base(&self) -> Header {
        self.proof().map_or_else(|| self.founding.header(), |proof| proof.header.clone())
    }

    /// Whether `header` is the last of this epoch.
    pub fn is_ended_by(&self, header: &Header) -> bool {
        header.epoch == self.number() && header.next_committee != self.base().next_committee
    }

    /// What the engine puts before all that it signs, so that no vote counts in another epoch, history or network.
    pub fn namespace(&self) -> Vec<u8> {
        let mut namespace = self.founding.namespace();
        namespace.extend(self.proof().iter().flat_map(|proof| proof.header.hash().0));
        namespace
    }

    /// Of the block from which the engine begins. It is never executed.
    pub fn first_head(&self) -> Head {
        self.proof().map_or_else(|| Head::first(&self.founding), |proof| Head::after(&proof.header))
    }

    pub fn chain(&self) -> Result<Chain, Error> {
        let servers = Arc::new(peer_keys(self.committee())?);
        Ok(Chain { history: self.history(), servers, epoch: self.number(), base: self.base().height })
    }

    /// The signers of its headers.
    pub fn validators(&self) -> Validators {
        Validators::of(self.history(), self.number(), self.committee().clone())
    }

    /// Whether `certificate` is a quorum's for the last header of the epoch before. Not all servers hold the same one.
    pub fn is_opened_by(&self, certificate: &[u8]) -> bool {
        self.start.as_deref().is_some_and(|Start { proof: EpochProof { header, .. }, signers, .. }| {
            signers.check_certificate(&header.id(), certificate).is_ok()
        })
    }
}

impl Epochs {
    /// Takes the proofs that a saved state holds. If its `header` is the last of an epoch, and the `certificate` that was
    /// saved with it is of that header, then the next epoch has begun too.
    pub fn recall(
        &self,
        founding: &Genesis,
        header: &Header,
        state: &State,
        certificate: &[u8],
    ) -> Result<(), StoreError> {
        for number in self.newest_number() + 1..=header.epoch {
            self.push(state.epoch_proof(number)?.ok_or(Malformed("table of epochs: it lacks a proof"))?);
        }
        let own = self.get(founding, header.epoch).expect("its proof was just taken");
        if let Some(next) = state.epoch_config(header.epoch + 1)?
            && own.validators().check_certificate(&header.id(), certificate).is_ok()
        {
            self.push(EpochProof { header: header.clone(), certificate: certificate.into(), next });
        }
        Ok(())
    }

    /// Takes a verified proof, if it ends the newest epoch.
    pub fn push(&self, proof: EpochProof) {
        self.proofs.send_if_modified(|proofs| {
            let is_next = proof.header.epoch == proofs.len() as u64;
            if is_next && proof.header.is_restart() {
                self.restarts.write().push((proof.header.epoch, proof.header.next_committee));
            }
            proofs.extend(is_next.then(|| proof.into()));
            is_next
        });
    }

    /// Takes those of `trust`'s proofs that it lacks.
    pub fn catch_up_with(&self, trust: &TrustAnchor) {
        trust.proofs().iter().skip(self.newest_number() as usize).for_each(|proof| self.push(proof.clone()));
    }

    /// The name of the newest epoch's history, unless that is the network's first.
    pub fn history(&self) -> Option<Hash> {
        self.restarts.read().last().map(|&(_, name)| name)
    }

    /// Rewrites the request of a client that is in another history, so that the reply proves the restart at once. Such a client's
    /// heights and epochs mean nothing here. Only a client that has seen nothing of its history goes on to read the answer.
    pub fn reconcile(&self, request: Request) -> Request {
        if request.history == self.history() {
            return request;
        }
        let restarts = self.restarts.read();
        let next = request.history.map_or(Some(0), |name| Some(restarts.iter().position(|&(_, own)| own == name)? + 1));
        let parted_in = next.and_then(|next| restarts.get(next)).map_or(0, |&(epoch, _)| epoch);
        if !request.catching_up && request.epoch <= parted_in {
            return request;
        }
        let header = Request::new(Height(0), request.catalogue, Header::query(Height(0)));
        Request { epoch: request.epoch.min(parted_in), ..header }
    }

    /// The last height of the epoch that holds `height`, if that epoch has ended.
    pub fn end_of(&self, height: Height) -> Option<Height> {
        self.proofs.borrow().iter().map(|proof| proof.header.height).find(|&end| end >= height)
    }

    pub fn newest_number(&self) -> u64 {
        self.proofs.borrow().len() as u64
    }

    pub fn newest(&self, founding: &Genesis) -> Epoch {
        self.get(founding, self.newest_number()).expect("no proof is ever removed")
    }

    pub fn get(&self, founding: &Genesis, number: u64) -> Option<Epoch> {
        let proofs = self.proofs.borrow();
        let earlier = proofs.get(..usize::try_from(number).ok()?)?;
        Some(earlier.iter().fold(Epoch::first(founding), |epoch, proof| epoch.next(EpochProof::clone(proof))))
    }

    /// What someone who knows only of `epoch` lacks, the oldest first.
    pub fn proofs_after(&self, epoch: u64) -> Vec<Arc<EpochProof>> {
        self.proofs.borrow().get(usize::try_from(epoch).unwrap_or(usize::MAX)..).unwrap_or_default().into()
    }

    pub fn proof_ending(&self, epoch: u64) -> Option<Arc<EpochProof>> {
        self.proofs.borrow().get(usize::try_from(epoch).ok()?).cloned()
    }

    /// Waits until a later epoch has begun.
    pub async fn ended(&self, epoch: u64) {
        drop(self.proofs.subscribe().wait_for(|proofs| proofs.len() as u64 > epoch).await);
    }
}
