//! What a phone asks: "what does this query find?", "how did this transaction end?" and "which header was that?"

use crate::{Accepted, Error, Expected, Fault, Warrant};
use troth_model::{
    Catalogue, Ending, Header, Height, Moment, PublicKey, Query, Receipt, Request, SignedTransaction, Submission,
    TransactionId,
};
use troth_verify::{CertifiedHeader, Rejection, ScanResults, Verified};

/// What an [`crate::RequestTask`] carries.
pub trait Question {
    type Answer;

    /// Where to POST it, under a server's URL.
    const PATH: &str;

    /// Whether it can be put to an HTTP cache at all.
    const IS_CACHEABLE: bool = false;

    fn query(&self) -> Query;

    /// The key that signed it, if it is a write.
    fn writer(&self) -> Option<PublicKey> {
        None
    }

    /// The body to POST, given the request for [`Self::query`].
    fn encode(&self, request: Request) -> Vec<u8> {
        request.encode()
    }

    /// Whether a later block could change the answer, so that a strict client waits for one.
    fn is_about_now(&self) -> bool {
        false
    }

    /// Whether a true answer under a header at `floor` or above could be out of date, so that the request needs a nonce.
    fn may_go_stale(&self, _floor: Height) -> bool {
        self.is_about_now()
    }

    fn expected(&self, catalogue: &Catalogue) -> Expected;

    fn check(
        &self,
        header: &CertifiedHeader,
        catalogue: &Catalogue,
        proofs: &[u8],
    ) -> Result<Verified<Self::Answer>, Rejection>;

    /// The height whose state the answer shows, or why the question is still open though the reply was true.
    fn settle(&self, answer: &Verified<Self::Answer>) -> Result<Height, Fault>;

    /// Whether the answer is as true under an old header as under the newest.
    fn is_timeless(_answer: &Self::Answer) -> bool {
        false
    }

    /// Whether the server left part of the answer for another reply.
    fn is_cut_short(_answer: &Self::Answer) -> bool {
        false
    }
}

/// How a transaction ended. A server's word is never an outcome: each of these is proven, or else `Unknown`.
#[derive(Debug)]
#[must_use]
#[allow(clippy::large_enum_variant, reason = "the large variant is the usual one")]
pub enum Outcome {
    /// A block includes it. The receipt says whether it committed.
    Included { receipt: Receipt, warrant: Warrant },
    /// No block includes it, and none ever can.
    Expired(Warrant),
    /// It may have committed, or may yet. Submitting the same signed transaction again is safe.
    Unknown(Error),
}

impl Outcome {
    /// `None` unless it is proven that a block includes the transaction.
    pub fn ending(&self) -> Option<&Ending> {
        if let Self::Included { receipt, .. } = self { Some(&receipt.ending) } else { None }
    }
}

impl Question for Query {
    type Answer = ScanResults;

    const PATH: &str = "/v1/query";
    const IS_CACHEABLE: bool = true;

    fn query(&self) -> Query {
        self.clone()
    }

    fn is_about_now(&self) -> bool {
        self.as_of == Moment::Now
    }

    fn expected(&self, catalogue: &Catalogue) -> Expected {
        Expected::of(self, catalogue)
    }

    fn check(
        &self,
        header: &CertifiedHeader,
        catalogue: &Catalogue,
        proofs: &[u8],
    ) -> Result<Verified<ScanResults>, Rejection> {
        troth_verify::verify(self, header, catalogue, proofs)
    }

    fn settle(&self, findings: &Verified<ScanResults>) -> Result<Height, Fault> {
        Ok(findings.as_of)
    }

    fn is_cut_short(findings: &ScanResults) -> bool {
        findings.pieces.iter().any(|piece| piece.end.is_some())
    }
}

impl Question for TransactionId {
    type Answer = Option<Receipt>;

    const PATH: &str = Query::PATH;

    fn query(&self) -> Query {
        Receipt::query(*self)
    }

    fn expected(&self, _: &Catalogue) -> Expected {
        Expected::Short
    }

    fn check(
        &self,
        header: &CertifiedHeader,
        catalogue: &Catalogue,
        proofs: &[u8],
    ) -> Result<Verified<Option<Receipt>>, Rejection> {
        troth_verify::receipt(*self, header, catalogue, proofs)
    }

    /// Headers' times only rise, so once one is dated after the expiry, "not yet" has become "never".
    fn settle(&self, receipt: &Verified<Option<Receipt>>) -> Result<Height, Fault> {
        let header = receipt.header().header();
        if receipt.is_some() || header.time > self.expiry { Ok(header.height) } else { Err(Fault::Pending) }
    }

    fn is_timeless(receipt: &Option<Receipt>) -> bool {
        receipt.is_some()
    }
}

/// The same question, with the transaction itself for a server that lacks it.
impl Question for SignedTransaction {
    type Answer = Option<Receipt>;

    const PATH: &str = "/v1/submit";

    fn writer(&self) -> Option<PublicKey> {
        Some(self.signer())
    }

    fn query(&self) -> Query {
        Receipt::query(self.id())
    }

    fn encode(&self, request: Request) -> Vec<u8> {
        Submission { transaction: self.bytes().to_vec(), request }.encode()
    }

    fn expected(&self, _: &Catalogue) -> Expected {
        Expected::Held
    }

    fn check(
        &self,
        header: &CertifiedHeader,
        catalogue: &Catalogue,
        proofs: &[u8],
    ) -> Result<Verified<Option<Receipt>>, Rejection> {
        self.id().check(header, catalogue, proofs)
    }

    fn settle(&self, receipt: &Verified<Option<Receipt>>) -> Result<Height, Fault> {
        self.id().settle(receipt)
    }

    fn is_timeless(receipt: &Option<Receipt>) -> bool {
        TransactionId::is_timeless(receipt)
    }
}

/// Asks for the header at this height. The answer is `None` if there is no such block yet.
impl Question for Height {
    type Answer = Option<Header>;

    const PATH: &str = Query::PATH;

    fn query(&self) -> Query {
        Header::query(*self)
    }

    fn may_go_stale(&self, floor: Height) -> bool {
        *self > floor
    }

    fn expected(&self, _: &Catalogue) -> Expected {
        Expected::Short
    }

    fn check(
        &self,
        header: &CertifiedHeader,
        catalogue: &Catalogue,
        proofs: &[u8],
    ) -> Result<Verified<Self::Answer>, Rejection> {
        troth_verify::past_header(*self, header, catalogue, proofs)
    }

    fn settle(&self, found: &Verified<Self::Answer>) -> Result<Height, Fault> {
        Ok(found.header().header().height)
    }

    fn is_timeless(found: &Self::Answer) -> bool {
        found.is_some()
    }
}

/// The same, but a server that has no such block yet has failed. So its reply cannot beat that of a slower one that has.
pub(crate) struct Reached(pub Height);

impl Question for Reached {
    type Answer = Option<Header>;

    const PATH: &str = Query::PATH;

    fn query(&self) -> Query {
        self.0.query()
    }

    fn expected(&self, catalogue: &Catalogue) -> Expected {
        self.0.expected(catalogue)
    }

    fn check(
        &self,
        header: &CertifiedHeader,
        catalogue: &Catalogue,
        proofs: &[u8],
    ) -> Result<Verified<Self::Answer>, Rejection> {
        let found = self.0.check(header, catalogue, proofs)?;
        if found.is_some() { Ok(found) } else { Err(Rejection::NotYet(header.header().height)) }
    }

    fn settle(&self, found: &Verified<Self::Answer>) -> Result<Height, Fault> {
        self.0.settle(found)
    }

    fn is_timeless(_: &Self::Answer) -> bool {
        true
    }
}

impl From<Result<Accepted<Verified<Option<Receipt>>>, Error>> for Outcome {
    fn from(ending: Result<Accepted<Verified<Option<Receipt>>>, Error>) -> Self {
        match ending {
            Ok(Accepted { value, warrant, .. }) => match value.into_inner() {
                Some(receipt) => {
                    Self::Included { receipt: Receipt { ending: receipt.ending.for_writer(), ..receipt }, warrant }
                }
                None => Self::Expired(warrant),
            },
            Err(error) => Self::Unknown(error),
        }
    }
}
