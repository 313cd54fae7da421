//! Answers queries from the data of one stopped server, mirror or backup, with no network and no key.
//!
//! After a disaster that data may be the last copy of confirmed writes, although no chain can start from it.

use std::{collections::BTreeMap, path::Path};
use tempfile::TempDir;
use troth_database::{ProveError, StoreError};
use troth_model::{
    Catalogue, Committee, Genesis, Header, HeaderDomain, Height, Network, Query, Reply, Request, SecretKey,
};
use troth_node::Limits;
use troth_verify::{CertifiedHeader, Rejection, ScanResults, TrustAnchor, Verified};

use super::{backup, position::Position, state_sync::exists};
use crate::{
    Error, fit_to_memory,
    folder::{DATA, STATE, cannot},
};

pub struct Salvage {
    pub header: Header,
    pub catalogue: Catalogue,
    /// Whether a quorum vouches for `header`. Otherwise only the disk does.
    pub is_proven: bool,
    /// Whether it is a backup that [may lack confirmed writes](backup::Contents::may_be_stale).
    pub may_be_stale: bool,
    /// Whether the log has later blocks, which the state cannot reach.
    pub has_unread_blocks: bool,
    /// What ended the replay of the log early, if anything did.
    pub failure: Option<Error>,
    position: Position,
    stand_in: CertifiedHeader,
    _work: TempDir,
}

impl Salvage {
    /// `from` is a server's or a mirror's folder, its `data`, a `kept-N` or a backup. It is left as it is.
    pub fn open(from: &Path, network: &Network) -> Result<Self, Error> {
        let trust = TrustAnchor::new(network).map_err(troth_client::SetupError::from)?;
        let data = if exists(&from.join(STATE))? { from.join(DATA) } else { from.into() };
        let (founding, limits) = (&network.founding, fit_to_memory(Limits::default(), 1, 1)?);
        let work = tempfile::tempdir().map_err(cannot("work in", &std::env::temp_dir()))?;
        let mut position = Position::of_copy(&data, work.path(), founding, &limits)?;
        let header = position.replica.header().clone();
        let is_final = header.height == position.saved_height
            || position.anchor.as_ref().is_some_and(|(anchor, _)| anchor.header == header);
        let is_proven =
            position.is_saved_state_proven(founding)? && is_final || backup::proves(&data, network, &header);
        let catalogue = Catalogue::decode(position.replica.state().catalogue().bytes()).map_err(StoreError::from)?;
        Ok(Self {
            stand_in: stand_in(&header, network).map_err(|_| Error::Foreign(header.height))?,
            may_be_stale: backup::may_be_stale(&data, header.height),
            header,
            catalogue: catalogue.succeeding(trust.catalogue()),
            is_proven,
            has_unread_blocks: position.has_unread_blocks,
            failure: position.failure.take(),
            position,
            _work: work,
        })
    }

    /// The rows are checked against the root in [`Self::header`], and against nothing else.
    pub fn answer(&self, query: &Query) -> Result<Verified<ScanResults>, Error> {
        let request = Request::new(Height(0), self.catalogue.hash(), query.clone());
        let mut reply = Vec::new();
        let proven = self.position.replica.state().prove(&request, &Reply::head(&self.header, &[]), &mut reply);
        proven.map_err(|failure| match failure {
            ProveError::Store(failure) => failure.into(),
            other => Error::Unanswered(other.to_string()),
        })?;
        let verify = || troth_verify::verify(query, &self.stand_in, &self.catalogue, Reply::decode(&reply)?.proofs);
        verify().map_err(|_| Error::Foreign(self.header.height))
    }
}

/// Answers are assembled only under a certified header, and a disk's newest header seldom has a certificate. So this certifies
/// one with the same root, height and date, in a network of one throwaway key. It never leaves the process.
fn stand_in(header: &Header, network: &Network) -> Result<CertifiedHeader, Rejection> {
    let key = SecretKey::from_seed(rand::random());
    let founding = Genesis { committee: Committee(vec![key.public()]), ..network.founding.clone() };
    let header = Header { network: founding.id(), epoch: 0, ..header.clone() };
    let signature = key.sign(&HeaderDomain::new(&founding).message(&header.id()));
    let certificate = header.id().certificate(1, &BTreeMap::from([(0, signature)]));
    TrustAnchor::new(&Network { id: founding.id(), founding, epochs: Vec::new(), ..network.clone() })?
        .certify(header, &certificate)
}
