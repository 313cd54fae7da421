//! From what a client takes on trust to the committee of today, and to a header that it can rely on.
//!
//! The founding names the first committee. The last header of each epoch names the next, and an [`EpochProof`] shows that
//! header with its certificate. So a chain of proofs leads from any `network.json` to the newest committee.
//!
//! A restart ends an epoch too, so the same chain says which [`History`] the network is in. Only the newest known committee can
//! move an anchor on to a new history. A restart from an earlier epoch is signed by keys that may have been retired since, so an
//! anchor only reports that.

use crate::{CertifiedHeader, Rejection, Validators};
use std::sync::Arc;
use troth_model::{
    Catalogue, Committee, Domain, EpochProof, Genesis, Hash, Header, History, Network, PublicKey, Restart, StampDomain,
    digest,
};

/// A network's founding, which is all that is believed without proof, and the epochs that are proven to have ended.
#[derive(Clone, Debug)]
pub struct TrustAnchor {
    /// That of the newest epoch.
    history: History,
    founding: Arc<Genesis>,
    catalogue: Arc<Catalogue>,
    /// The proof at place e ends epoch e.
    proofs: Arc<[EpochProof]>,
    /// Those of the newest epoch.
    validators: Validators,
    pub(crate) stamp_domain: StampDomain,
}

impl TrustAnchor {
    pub fn new(network: &Network) -> Result<Self, Rejection> {
        let Network { id, founding, catalogue, epochs, .. } = network;
        if *id != founding.id() {
            return Err(Rejection::BadNetwork("its id is not that of its founding"));
        }
        if !is_sound(&founding.committee) {
            return Err(Rejection::BadNetwork("its committee's keys are not sound, distinct and sorted"));
        }
        if digest(Domain::Catalogue, catalogue) != founding.catalogue {
            return Err(Rejection::BadNetwork("its catalogue is not the one it was founded with"));
        }
        let first = Self {
            history: History::from(*id),
            founding: founding.clone().into(),
            catalogue: Catalogue::decode(catalogue).map_err(Rejection::of_proven_catalogue)?.into(),
            proofs: Arc::new([]),
            validators: Validators::first(founding),
            stamp_domain: StampDomain::new(founding),
        };
        let followed = EpochProof::decode_all(epochs).ok().and_then(|proofs| first.follow(&proofs).ok());
        followed.ok_or(Rejection::BadNetwork("its `epochs` do not follow from its founding"))
    }

    /// The anchor that `proofs` lead to. Those of epochs that are known to have ended count only if they show another history.
    /// For the rest, see [`Self::rival`].
    pub fn follow(&self, proofs: &[EpochProof]) -> Result<Self, Rejection> {
        self.check_history(proofs)?;
        self.extend(proofs)
    }

    fn extend(&self, proofs: &[EpochProof]) -> Result<Self, Rejection> {
        let mut validators = self.validators.clone();
        let mut known = self.proofs.to_vec();
        let mut history = self.history;
        for proof in proofs.iter().skip_while(|proof| proof.header.epoch < self.epoch()) {
            let EpochProof { header, certificate, next } = proof;
            self.check_network(header)?;
            validators.check_certificate(&header.id(), certificate)?;
            if !is_after_start(header, &known) {
                return Err(Rejection::OutsideEpoch(header.epoch));
            }
            // A history's name covers its first committee, so only that committee can sign the restart.
            let rules = known.last().map_or(self.catalogue.rules().version, |before| before.next.rules);
            let is_unchanged = next.rules == rules && next.committee == *validators.committee();
            if !proof.is_consistent() || !is_sound(&next.committee) || header.is_restart() && !is_unchanged {
                return Err(Rejection::BadEpochProof(header.epoch));
            }
            history = history.past(header);
            validators = Validators::of(history, next.number, next.committee.clone());
            known.push(proof.clone());
        }
        Ok(self.with_proofs(known.into()))
    }

    /// Fails if `proofs` part from the known ones, and a restart on either side explains that. The later restart is the one that holds.
    pub fn check_history(&self, proofs: &[EpochProof]) -> Result<(), Rejection> {
        let differs =
            |proof: &&EpochProof| self.proof(proof.header.epoch).is_some_and(|own| own.header != proof.header);
        let Some(epoch) = proofs.iter().find(differs).map(|proof| proof.header.epoch) else { return Ok(()) };
        let last_restart = |proofs: &[EpochProof]| {
            let is_since = |proof: &&EpochProof| proof.header.epoch >= epoch && proof.header.is_restart();
            proofs.iter().rfind(is_since).map(|proof| proof.header.time)
        };
        if last_restart(proofs) > last_restart(&self.proofs) {
            let theirs = self.as_of(epoch).extend(proofs)?;
            return theirs.restart_since(epoch).map_or(Ok(()), |restart| Err(Rejection::Restarted(restart)));
        }
        self.restart_since(epoch).map_or(Ok(()), |restart| Err(Rejection::Abandoned(restart)))
    }

    /// The anchor of a client that has not heard of the end of `epoch`.
    #[must_use]
    pub fn as_of(&self, epoch: u64) -> Self {
        self.with_proofs(self.proofs[..epoch.min(self.epoch()) as usize].into())
    }

    fn with_proofs(&self, proofs: Arc<[EpochProof]>) -> Self {
        let committee = proofs.last().map_or(&self.founding.committee, |proof| &proof.next.committee);
        let history = History::after(self.id(), &proofs);
        let validators = Validators::of(history, proofs.len() as u64, committee.clone());
        let stamp_domain = StampDomain::of_epoch(history, proofs.len() as u64);
        Self { history, proofs, validators, stamp_domain, ..self.clone() }
    }

    /// Checks a header of any known epoch. One of an ended epoch is as good as that epoch's keys still are, so an answer
    /// about the present also needs [`Self::is_current`].
    pub fn certify(&self, header: Header, certificate: &[u8]) -> Result<CertifiedHeader, Rejection> {
        self.check_network(&header)?;
        self.check_place(&header)?;
        if header.epoch < self.epoch() {
            return self.as_of(header.epoch).certify(header, certificate);
        }
        let signers = self.validators.check_certificate(&header.id(), certificate)?;
        let ends_epoch = header.next_committee != self.config_hash_after(&self.proofs);
        Ok(CertifiedHeader::new(header, certificate, signers, ends_epoch, self.proofs.clone()))
    }

    /// Refuses a header that lies before the start of its epoch, or beyond its end. Retired keys could sign any.
    pub fn check_place(&self, header: &Header) -> Result<(), Rejection> {
        if header.epoch > self.epoch() {
            return Err(Rejection::OtherEpoch(header.epoch));
        }
        let (earlier, later) = self.proofs.split_at(header.epoch as usize);
        let is_within = |EpochProof { header: last, .. }: &EpochProof| {
            let names_no_other = header.next_committee == self.config_hash_after(earlier);
            header == last || header.height < last.height && header.time < last.time && names_no_other
        };
        let is_inside = is_after_start(header, earlier) && later.first().is_none_or(is_within);
        match self.restart_since(header.epoch).filter(|_| later[0].header.is_restart()) {
            _ if is_inside => Ok(()),
            Some(restart) => Err(Rejection::Abandoned(restart)),
            None => Err(Rejection::OutsideEpoch(header.epoch)),
        }
    }

    /// Whether no retired key can have forged `header`: it is of the newest epoch, or is the very one that began it.
    pub fn is_current(&self, header: &Header) -> bool {
        header.epoch == self.epoch() || self.proofs.last().is_some_and(|proof| proof.header == *header)
    }

    /// The first certified header among `proofs` that ends an epoch, from `epoch` on, other than as it is known to have ended.
    pub fn rival(&self, proofs: &[EpochProof], epoch: u64) -> Result<Option<CertifiedHeader>, Rejection> {
        let is_rival = |EpochProof { header, .. }: &&EpochProof| {
            header.epoch >= epoch && self.proof(header.epoch).is_some_and(|known| known.header != *header)
        };
        let certify = |EpochProof { header, certificate, .. }: &EpochProof| {
            let certified = self.as_of(header.epoch).certify(header.clone(), certificate)?;
            if certified.ends_epoch() { Ok(certified) } else { Err(Rejection::BadEpochProof(header.epoch)) }
        };
        proofs.iter().find(is_rival).map(certify).transpose()
    }

    /// The `next_committee` of every header but the last, in the epoch that `proofs` lead to.
    fn config_hash_after(&self, proofs: &[EpochProof]) -> Hash {
        proofs.last().map_or_else(|| self.founding.committee.hash(), |proof| proof.header.next_committee)
    }

    fn check_network(&self, header: &Header) -> Result<(), Rejection> {
        if header.network == self.id() { Ok(()) } else { Err(Rejection::OtherNetwork(header.network)) }
    }

    pub fn id(&self) -> Hash {
        self.history.network
    }

    /// The history of the newest epoch.
    pub fn history(&self) -> History {
        self.history
    }

    /// Sums up the restarts that have ended `epoch` or a later one.
    pub fn restart_since(&self, epoch: u64) -> Option<Restart> {
        Restart::among(self.proofs.get(usize::try_from(epoch).ok()?..)?)
    }

    /// Sums up the restarts that lead from the history with this `name` to the newest. For a name that is not on that way, it sums
    /// up all restarts.
    pub fn restart_after(&self, name: Hash) -> Option<Restart> {
        let began = self.proofs.iter().position(|proof| proof.header.next_committee == name);
        self.restart_since(began.map_or(0, |epoch| epoch as u64 + 1))
    }

    pub fn founding(&self) -> &Genesis {
        &self.founding
    }

    /// The newest epoch whose committee is known.
    pub fn epoch(&self) -> u64 {
        self.proofs.len() as u64
    }

    /// The hash of the header that ended the epoch before the newest, or the network's id. Unlike the epoch's number, it tells
    /// two chains of proofs apart.
    pub fn epoch_start(&self) -> Hash {
        self.proofs.last().map_or(self.id(), |proof| proof.header.hash())
    }

    /// That of the newest epoch.
    pub fn committee(&self) -> &Committee {
        self.validators.committee()
    }

    /// That of `epoch`, or of the newest if that is earlier.
    pub fn committee_of(&self, epoch: u64) -> &Committee {
        let proof = epoch.min(self.epoch()).checked_sub(1).and_then(|before| self.proof(before));
        proof.map_or(&self.founding.committee, |proof| &proof.next.committee)
    }

    /// The proofs of all epochs that have ended, in order.
    pub fn proofs(&self) -> &Arc<[EpochProof]> {
        &self.proofs
    }

    /// The proof that ends `epoch`, if it has ended.
    pub fn proof(&self, epoch: u64) -> Option<&EpochProof> {
        self.proofs.get(usize::try_from(epoch).ok()?)
    }

    /// The first catalogue.
    pub fn catalogue(&self) -> &Arc<Catalogue> {
        &self.catalogue
    }
}

fn is_after_start(header: &Header, earlier: &[EpochProof]) -> bool {
    earlier.last().is_none_or(|proof| header.height > proof.header.height)
}

/// A key that stood twice would count twice towards a quorum.
fn is_sound(Committee(keys): &Committee) -> bool {
    !keys.is_empty() && keys.is_sorted_by(|a, b| a < b) && !keys.iter().any(PublicKey::is_weak)
}
