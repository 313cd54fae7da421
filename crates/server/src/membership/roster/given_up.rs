//! Finds out that the operators have given up the history that a server's files or its state belong to.
//!
//! After a network has started again from a backup, a late server's files may still prove epochs that ended after that backup.
//! Those proofs are genuine, so only a later header of the same epoch can show that they no longer count.

use futures::{StreamExt, stream::FuturesUnordered};
use std::{sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};
use troth_client::{Call, LightClient, Limits, Question, Servers};
use troth_model::{Catalogue, EpochProof, Header, Height, Network, Query, Reply, Request, ServerAddress, Timestamp};
use troth_node::{Error as NodeError, history::FinalBlock};
use troth_verify::{CertifiedHeader, TrustAnchor};

use super::{Known, NO_URL, Roster};

const ASK_EVERY: Duration = Duration::from_secs(10);
/// An older header may be a replay, of a second history that was given up in its turn.
const HEADER_AGE_MAX: Duration = Duration::from_secs(30);
/// How long a start waits for silent peers, while they are enough to show a fork.
const FORK_CHECK_WAIT: Duration = Duration::from_secs(2);
/// A header with its certificate and proof, a catalogue, and the proofs of epochs.
const REPLY_BYTES_MAX: usize = (64 << 10) + Catalogue::BYTES_MAX + Reply::EPOCHS_BYTES_MAX;

impl Roster {
    /// Fails if over f validators are in another history than the block `own`, which follows `proofs`. `known` is any catalogue.
    ///
    /// A validator asks before it opens its ports. The handshake keeps it from its peers in any case, but
    /// clients and validators of earlier releases would take its proofs and certificates.
    pub async fn check_for_fork(
        &self,
        own: FinalBlock,
        known: &Arc<Catalogue>,
        proofs: &[EpochProof],
    ) -> Result<(), NodeError> {
        let (trust, network) = (self.trust(), self.network());
        let request = Request::new(Height(0), known.hash(), Header::query(own.height)).encode();
        let rival_at = async |address: &ServerAddress| {
            let server = self.alone(&address.url)?.accepting_stale();
            let call = Call { bytes_max: REPLY_BYTES_MAX, ..Call::new(0, Query::PATH.into(), request.clone()) };
            let body = timeout(FORK_CHECK_WAIT, server.send(call)).await.ok()?.ok()?.body;
            let reply = Reply::decode(&body).ok()?;
            let theirs = server.signature_cache().certify_reply(&reply).ok()?;
            if headers_in(&theirs).any(|header| own.conflicts_with(header) || is_given_up(proofs, header)) {
                return Some(theirs.header().block);
            }
            let catalogue = troth_verify::catalogue_unless_known(&theirs, reply.catalogue, known).ok()?;
            let past = troth_verify::past_header(own.height, &theirs, &catalogue, reply.proofs).ok()?.into_inner()?;
            Some(past.block).filter(|&block| block != own.hash)
        };
        let mut replies =
            FuturesUnordered::from_iter(network.servers.iter().take(trust.committee().0.len()).map(rival_at));
        let mut lacking = trust.committee().faults() + 1;
        while replies.len() >= lacking {
            let Some(certified) = replies.next().await.flatten() else { continue };
            lacking -= 1;
            if lacking == 0 {
                return Err(NodeError::Fork { height: own.height, own: own.hash, certified });
            }
        }
        Ok(())
    }

    /// Takes a header that this validator has executed. Proofs of a history that was given up for that header's
    /// are forgotten, and ignored from now on. Returns whether it held any.
    pub fn note_own_header(&self, own: &Header) -> bool {
        let mut has_forgotten = false;
        self.update(|known| {
            if known.own_header.as_ref().is_none_or(|last| last.time < own.time) {
                known.own_header = Some(own.clone());
            }
            has_forgotten = is_given_up(known.trust.proofs(), own);
            if has_forgotten {
                known.change_history(known.trust.as_of(own.epoch).into());
            }
            has_forgotten
        });
        has_forgotten
    }

    /// For a server that waits for `peers`. Returns once it has forgotten its epochs for those of the history that now runs.
    /// It must then drop `peers`, which hold proofs of their own, and may have taken some from another late server.
    pub async fn finds_later_history(&self, peers: &Servers) {
        loop {
            sleep(ASK_EVERY).await;
            let ours = [self.trust(), peers.signature_cache().trust()];
            let Some(Ok(everyone)) = ours.iter().any(|ours| ours.epoch() > 0).then(|| self.everyone()) else {
                continue;
            };
            let ask = async |(server, url)| (server, self.newest_header_at(url).await);
            let mut replies = FuturesUnordered::from_iter(everyone.urls().enumerate().map(ask));
            let mut witnesses = 0;
            while let Some((server, reply)) = replies.next().await {
                let Some((header, theirs)) = reply else { continue };
                let trust = self.trust();
                let overrules_roster = overrules(&header, &theirs, &trust);
                if !overrules_roster && !overrules(&header, &theirs, &peers.signature_cache().trust()) {
                    continue;
                }
                witnesses += usize::from(server < trust.committee().0.len());
                if !is_current(header.header(), witnesses, &trust, self.now()) {
                    continue;
                } else if overrules_roster {
                    self.update(|known| {
                        known.own_header = Some(header.header().clone());
                        known.change_history(theirs);
                        true
                    });
                }
                return;
            }
        }
    }

    /// Each server is asked by itself and from the founding on, so that no proof of another history makes its header look false.
    fn alone(&self, url: &str) -> Option<Servers> {
        self.servers(&Network {
            servers: vec![ServerAddress { url: url.into() }],
            epochs: Vec::new(),
            ..self.network()
        })
        .ok()
    }

    async fn newest_header_at(&self, url: &str) -> Option<(CertifiedHeader, Arc<TrustAnchor>)> {
        let server = self.alone(url)?.accepting_stale();
        let limits = Limits { timeout: ASK_EVERY, undated: true, learns_addresses: false, ..Limits::default() };
        let accepted = LightClient::new(&server, limits).header(Height(0)).await.ok()?;
        Some((accepted.warrant.header, server.signature_cache().trust()))
    }
}

impl Known {
    pub(super) fn change_history(&mut self, trust: Arc<TrustAnchor>) {
        tracing::warn!(
            "this server forgets its epoch {}, which belongs to a history that was given up",
            self.trust.epoch()
        );
        // The file lists its URLs in the order of a committee that the new history may never have had.
        if !continues(&trust, &self.trust.as_of(self.file_epoch)) {
            let address = |&key| ServerAddress { url: self.url(key).map_or(NO_URL, String::as_str).into() };
            let mut servers = Vec::from_iter(trust.committee().0.iter().map(address));
            let others = Vec::from_iter(self.file.servers.iter().filter(|server| !servers.contains(server)).cloned());
            servers.extend(others);
            self.file = Network { servers, epochs: EpochProof::encode_all(trust.proofs()), ..self.file.clone() };
            self.file_epoch = trust.epoch();
        }
        self.trust = trust;
    }
}

/// Whether `later` has every epoch of `earlier`.
pub fn continues(later: &TrustAnchor, earlier: &TrustAnchor) -> bool {
    shared_epochs(later, earlier) == earlier.epoch()
}

/// How many epochs have ended in the same way for both.
pub fn shared_epochs(one: &TrustAnchor, other: &TrustAnchor) -> u64 {
    one.proofs().iter().zip(other.proofs().iter()).take_while(|(one, other)| one.header == other.header).count() as u64
}

/// Whether `proofs` end the epoch of `own`, or a later one, before that header's date.
/// Its validators then went on from a backup of before that end.
pub fn is_given_up(proofs: &[EpochProof], own: &Header) -> bool {
    proofs.iter().any(|proof| proof.header.epoch >= own.epoch && proof.header.time < own.time)
}

/// Whether `header`, which holds under the epochs of `theirs`, shows that those of `ours` were given up.
///
/// Retired keys could make up any such history. So over f validators of our newest committee must have signed the header,
/// since one of those is honest, and has gone back on its operator's word.
pub fn overrules(header: &CertifiedHeader, theirs: &TrustAnchor, ours: &TrustAnchor) -> bool {
    let Header { epoch, time, .. } = *header.header();
    let parted = shared_epochs(theirs, ours);
    let is_later_by_proof = parted < ours.epoch().min(epoch)
        && theirs.restart_since(parted).is_some()
        && ours.restart_since(parted).is_none();
    // Rules 3 name no history, and two restarts from one backup do not name each other.
    let is_later_by_date = headers_in(header).any(|header| is_given_up(ours.proofs(), header))
        && ours.proofs().iter().all(|proof| proof.header.time < time);
    (is_later_by_proof || is_later_by_date) && is_endorsed(header, theirs, ours)
}

/// Whether over f of the newest committee of `ours` have signed `header`, which holds under `theirs`.
pub fn is_endorsed(header: &CertifiedHeader, theirs: &TrustAnchor, ours: &TrustAnchor) -> bool {
    let signers = header.signers().iter().map(|&signer| theirs.committee_of(header.header().epoch).0[signer]);
    signers.filter(|key| ours.committee().0.contains(key)).count() > ours.committee().faults()
}

/// Whether `header` is no replay. A chain that waits for this server has no recent one, so it also counts if it is the newest
/// at over f validators, the `witnesses`. Only they count if it is dated ahead of this machine's clock, which then says nothing
/// of its age.
pub fn is_current(header: &Header, witnesses: usize, ours: &TrustAnchor, now: Timestamp) -> bool {
    now.since(header.time).max(header.time.since(now)) <= HEADER_AGE_MAX || witnesses > ours.committee().faults()
}

/// The ends of the epochs before `header`, and then that header.
fn headers_in(header: &CertifiedHeader) -> impl Iterator<Item = &Header> {
    header.epoch_proofs().iter().map(|proof| &proof.header).chain([header.header()])
}
