//! The part of a witness that has a key, and can so [release](troth_node::release) rebooted validators if the members have listed it.

use std::{
    collections::BTreeMap,
    path::Path,
    time::{Duration, UNIX_EPOCH},
};
use tokio::time::Instant;
use troth_model::{Hash, SecretKey, Timestamp};
use troth_node::{
    release::{Seen, Testimony, is_live},
    veto::Evidence,
};
use troth_verify::TrustAnchor;

use super::{header_file::HeaderFile, witnessed::holds_under};
use crate::{Error, folder::WATCHED};

/// A witness calls every validator within this time while the chain runs.
const REPORT_LIFE: Duration = Duration::from_secs(12);
/// Validators allow far more than this between a witness's last live header and their own newest.
const SAVE_EVERY: Duration = Duration::from_secs(5);

pub struct Testifier {
    network: Hash,
    key: SecretKey,
    /// The witness may lose power together with the validators, and must still know until when it was watching.
    file: HeaderFile,
    /// What that file is to hold.
    watched: Option<Evidence>,
    /// When each validator, by its place, last said that the chain was running.
    reports: BTreeMap<usize, Instant>,
}

impl Testifier {
    pub fn open(dir: &Path, network: Hash, key: SecretKey) -> Result<Self, Error> {
        let (file, watched) = HeaderFile::open(dir, WATCHED, network)?;
        Ok(Self { network, key, file, watched, reports: BTreeMap::new() })
    }

    /// Notes that this `server` has just got a header from a running chain, and that the witness's `newest` is no older.
    ///
    /// The network's time may be ahead of this machine's, and an old header then looks live. So over f validators must have
    /// said so lately, by the monotonic clock. Nothing proves who has replied, so the date must not belie it either.
    pub fn watch(&mut self, server: usize, newest: &Evidence, trust: &TrustAnchor) {
        self.reports.insert(server, Instant::now());
        self.reports.retain(|&server, at| server < trust.committee().0.len() && at.elapsed() < REPORT_LIFE);
        let (date, now) = (newest.header.time, Timestamp(0).after(UNIX_EPOCH.elapsed().unwrap_or_default()));
        let is_outdated = |watched: &Evidence| {
            date.since(watched.header.time) >= SAVE_EVERY || date < watched.header.time && !holds_under(trust, watched)
        };
        if self.reports.len() > trust.committee().faults()
            && is_live(date, now)
            && self.watched.as_ref().is_none_or(is_outdated)
        {
            self.watched = Some(newest.clone());
        }
    }

    pub async fn save(&mut self) -> Result<(), Error> {
        let Some(watched) = &self.watched else { return Ok(()) };
        self.file.keep(watched).await
    }

    /// Returns `None` if the witness has never seen the chain run, or has lost the `newest` header of that time.
    pub fn testify(&self, nonce: u64, newest: &Evidence) -> Option<Testimony> {
        let seen = Seen { newest: newest.header.time, watched: self.file.date()? };
        (seen.watched <= seen.newest).then(|| Testimony::sign(self.network, &self.key, nonce, seen))
    }
}

#[tokio::test]
async fn a_header_from_the_future_is_watched_only_on_the_word_of_over_f_validators() {
    let (chain, dir) =
        (troth_testkit::TestChain::new("CREATE TABLE t (id BIGINT PRIMARY KEY)"), tempfile::tempdir().unwrap());
    let mut testifier = Testifier::open(dir.path(), chain.network.id, SecretKey::from_seed([1; 32])).unwrap();
    let header = troth_model::Header { time: Timestamp(1 << 50), ..chain.network.founding.header() };
    let newest = Evidence { header, certificate: Vec::new(), mirror: None };
    // Three of the twelve may lie, and the thirteenth address is a mirror's.
    for (server, testifies) in [(0, false), (0, false), (1, false), (2, false), (12, false), (3, true)] {
        testifier.watch(server, &newest, &chain.trust);
        testifier.save().await.unwrap();
        assert_eq!(testifier.testify(7, &newest).is_some(), testifies, "{server}");
    }
}
