//! The engine's signing scheme, behind a gate that keeps it from voting in rounds where it may have voted already.
//!
//! The engine's only memory of its votes is its journal. With an old or empty one it would sign a second, different
//! vote for a round, and so count as a liar. [`super::rejoin_check`] decides how far the gate stays shut. A server behind it
//! still follows the chain.
//!
//! A gate never opens further while the engine runs. The engine takes a refused vote for one that it has journalled, and
//! would send its next try without journalling it. But the [fence](super::fence) can shut it for good.

use commonware_codec::Read;
use commonware_consensus::{
    Viewable,
    simplex::{scheme::ed25519::Scheme as Keys, types::Subject},
};
use commonware_cryptography::{
    Digest,
    certificate::{AssemblyError, Attestation, Membership, Scheme, Verification, Verifier},
};
use commonware_parallel::Strategy;
use commonware_utils::{N3f1, iter::NonEmpty, ordered::Set};
use rand::CryptoRng;
use std::{fmt, sync::Arc};

#[derive(Clone)]
pub struct GuardedScheme {
    keys: Keys,
    silent_through: u64,
    notarized_through: u64,
    promised_through: u64,
    may_sign: Option<Arc<dyn Fn() -> bool + Send + Sync>>,
}

impl GuardedScheme {
    /// It is shut, and only verifies.
    pub fn new(keys: Keys) -> Self {
        Self { keys, silent_through: u64::MAX, notarized_through: 0, promised_through: 0, may_sign: None }
    }

    pub fn open_above(self, view: u64) -> Self {
        Self { silent_through: view, ..self }
    }

    /// Up to `view` it still signs the other two kinds of vote, if the gate is open.
    pub fn notarizing_above(self, view: u64) -> Self {
        Self { notarized_through: view, ..self }
    }

    /// The same for votes to finalize, which keeps the server's [promises](super::recovery_votes).
    pub fn finalizing_above(self, view: u64) -> Self {
        Self { promised_through: view, ..self }
    }

    /// `may_sign` is asked before each signature. It must never allow one after it has refused one.
    pub fn fenced(self, may_sign: impl Fn() -> bool + Send + Sync + 'static) -> Self {
        Self { may_sign: Some(Arc::new(may_sign)), ..self }
    }
}

impl fmt::Debug for GuardedScheme {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("Gated").field("silent_through", &self.silent_through).finish_non_exhaustive()
    }
}

impl Scheme for GuardedScheme {
    type Signature = <Keys as Scheme>::Signature;

    fn sign<D: Digest>(&self, subject: Subject<'_, D>) -> Option<Attestation<Self>> {
        let view = subject.view().get();
        let barred_through = match subject {
            Subject::Notarize { .. } => self.notarized_through,
            Subject::Finalize { .. } => self.promised_through,
            Subject::Nullify { .. } => 0,
        };
        let is_open =
            self.may_sign.as_ref().is_none_or(|may_sign| may_sign()) && view > self.silent_through.max(barred_through);
        is_open.then(|| self.keys.sign(subject)).flatten().map(retag)
    }

    // All else is the keys' own.

    fn me(&self) -> Option<Membership> {
        self.keys.me()
    }

    fn participants(&self) -> &Set<Self::PublicKey> {
        self.keys.participants()
    }

    fn is_attributable() -> bool {
        Keys::is_attributable()
    }

    fn verify_attestation<R: CryptoRng, D: Digest>(
        &self,
        random: &mut R,
        subject: Subject<'_, D>,
        attestation: &Attestation<Self>,
        strategy: &impl Strategy,
    ) -> bool {
        self.keys.verify_attestation(random, subject, &retag(attestation.clone()), strategy)
    }

    fn verify_attestations<R: CryptoRng, D: Digest, I>(
        &self,
        random: &mut R,
        subject: Subject<'_, D>,
        attestations: I,
        strategy: &impl Strategy,
    ) -> Verification<Self>
    where
        I: IntoIterator<Item = Attestation<Self>, IntoIter: Send>,
    {
        retag_all(self.keys.verify_attestations(random, subject, attestations.into_iter().map(retag), strategy))
    }

    fn optimistic_assemble<'a, R: CryptoRng, D: Digest, I, J>(
        &self,
        random: &mut R,
        subject: Subject<'_, D>,
        mempool: I,
        verified: J,
        strategy: &impl Strategy,
    ) -> Result<Self::Certificate, Verification<Self>>
    where
        I: IntoIterator<Item = Attestation<Self>, IntoIter: ExactSizeIterator + Send>,
        J: IntoIterator<Item = &'a Attestation<Self>, IntoIter: Send>,
    {
        let verified: Vec<Attestation<Keys>> = verified.into_iter().cloned().map(retag).collect();
        self.keys
            .optimistic_assemble(random, subject, mempool.into_iter().map(retag), &verified, strategy)
            .map_err(retag_all)
    }

    fn assemble<I>(
        &self,
        attestations: NonEmpty<I>,
        strategy: &impl Strategy,
    ) -> Result<Self::Certificate, AssemblyError>
    where
        I: Iterator<Item = Attestation<Self>> + Send,
    {
        let attestations = NonEmpty::try_new(attestations.into_iter().map(retag)).expect("there were some before");
        self.keys.assemble(attestations, strategy)
    }
}

impl Verifier for GuardedScheme {
    type Subject<'a, D: Digest> = Subject<'a, D>;
    type Faults = N3f1;
    type PublicKey = <Keys as Verifier>::PublicKey;
    type Certificate = <Keys as Verifier>::Certificate;

    fn verify_certificate<R: CryptoRng, D: Digest>(
        &self,
        random: &mut R,
        subject: Subject<'_, D>,
        certificate: &Self::Certificate,
        strategy: &impl Strategy,
    ) -> bool {
        self.keys.verify_certificate(random, subject, certificate, strategy)
    }

    fn is_batchable() -> bool {
        Keys::is_batchable()
    }

    fn max_certificate_size(participants: u32) -> usize {
        Keys::max_certificate_size(participants)
    }

    fn certificate_codec_config(&self) -> <Self::Certificate as Read>::Cfg {
        self.keys.certificate_codec_config()
    }

    fn certificate_codec_config_unbounded() -> <Self::Certificate as Read>::Cfg {
        Keys::certificate_codec_config_unbounded()
    }
}

fn retag<A: Scheme, B: Scheme<Signature = A::Signature>>(attestation: Attestation<A>) -> Attestation<B> {
    Attestation { signer: attestation.signer, signature: attestation.signature }
}

fn retag_all(verification: Verification<Keys>) -> Verification<GuardedScheme> {
    Verification::new(verification.verified.into_iter().map(retag).collect(), verification.invalid)
}

#[test]
fn in_the_view_of_its_record_it_signs_all_but_a_vote_to_notarize() {
    use commonware_consensus::{
        simplex::types::{Finalize, Notarize, Nullify, Proposal},
        types::{Epoch, Round, View},
    };
    use commonware_cryptography::blake3;

    let (epoch, key) = (crate::Epoch::first(&crate::fixtures::founding()), troth_model::SecretKey::from_seed([1; 32]));
    let consensus_context =
        crate::consensus::ConsensusContext::new(&epoch, &key, Default::default(), Default::default()).unwrap();
    let scheme = consensus_context.scheme.open_above(0).notarizing_above(7);
    let round = |view| Round::new(Epoch::zero(), View::new(view));
    let proposal = |view| Proposal::new(round(view), View::zero(), blake3::Digest([0; 32]));
    assert!(Notarize::sign(&scheme, proposal(7)).is_none());
    assert!(Notarize::sign(&scheme, proposal(8)).is_some());
    assert!(Finalize::sign(&scheme, proposal(7)).is_some());
    assert!(Nullify::sign::<blake3::Digest>(&scheme, round(7)).is_some());
}
