//! The part of a witness that has a key, and can so [release](troth_node::release) rebooted validators if the members have listed it.

use std::{
    path::Path,
    time::{Duration, UNIX_EPOCH},
};
use troth_model::{Hash, SecretKey, Timestamp};
use troth_node::{
    release::{Seen, Testimony, is_live},
    veto::Evidence,
};

use super::header_file::HeaderFile;
use crate::{Error, folder::WATCHED};

/// Validators allow far more than this between a witness's last live header and their own newest.
const SAVE_EVERY: Duration = Duration::from_secs(5);

pub struct Testifier {
    network: Hash,
    key: SecretKey,
    /// The witness may lose power together with the validators, and must still know until when it was watching.
    file: HeaderFile,
    /// What that file is to hold.
    watched: Option<Evidence>,
}

impl Testifier {
    pub fn open(dir: &Path, network: Hash, key: SecretKey) -> Result<Self, Error> {
        Ok(Self { network, key, file: HeaderFile::open(dir, WATCHED, network)?.0, watched: None })
    }

    /// Notes a certified header that a server has just got from a running chain, unless its date belies that.
    pub fn watch(&mut self, header: &Evidence) {
        let (date, now) = (header.header.time, Timestamp(0).after(UNIX_EPOCH.elapsed().unwrap_or_default()));
        if is_live(date, now) && self.file.date().is_none_or(|saved| date.since(saved) >= SAVE_EVERY) {
            self.watched = Some(header.clone());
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
