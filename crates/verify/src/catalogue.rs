//! Checking a catalogue that a server sent.

use crate::{CertifiedHeader, Rejection};
use std::borrow::Cow;
use troth_model::{Catalogue, Domain, digest, state, wire::Reader};

/// Checks a [`Catalogue::with_proof`] against the state root of `header`, and only then decodes it.
///
/// A catalogue says how proofs are read. With a false one, a liar could declare tables whose rows and summaries are tiny
/// on the wire and costly to check.
pub fn catalogue(header: &CertifiedHeader, with_proof: &[u8]) -> Result<Catalogue, Rejection> {
    let mut reader = Reader(with_proof);
    let tries = reader.get("proof of the catalogue")?;
    if state::root(digest(Domain::Catalogue, reader.0), tries) != header.header().state {
        return Err(Rejection::WrongCatalogue);
    }
    Catalogue::decode(reader.0).map_err(Rejection::of_proven_catalogue)
}

/// The same, for a reply that carries no catalogue if it is the `known` one. The reply's proofs then show whether it is.
pub fn catalogue_unless_known<'a>(
    header: &CertifiedHeader,
    with_proof: &[u8],
    known: &'a Catalogue,
) -> Result<Cow<'a, Catalogue>, Rejection> {
    if with_proof.is_empty() { Ok(Cow::Borrowed(known)) } else { catalogue(header, with_proof).map(Cow::Owned) }
}
