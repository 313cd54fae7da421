//! The files `witnessed` and `watched`: a version, the network's id, a header with its certificate, and a checksum of those.

use std::{
    fs, io,
    path::{Path, PathBuf},
};
use troth_model::{Hash, Timestamp, wire};
use troth_node::veto::Evidence;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Error, folder::cannot, host::blocking, recovery::state_sync::sync};

const FORMAT_VERSION: u8 = 1;

pub struct HeaderFile {
    dir: PathBuf,
    name: &'static str,
    network: Hash,
    /// The date of the header that it holds.
    date: Option<Timestamp>,
}

impl HeaderFile {
    /// Also returns what it holds. A file that is damaged, or is another network's, holds nothing.
    pub fn open(dir: &Path, name: &'static str, network: Hash) -> Result<(Self, Option<Evidence>), Error> {
        let path = dir.join(name);
        let bytes = match fs::read(&path) {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => None,
            read => Some(read.map_err(cannot("read", &path))?),
        };
        let held = bytes.as_ref().and_then(|bytes| decode(bytes, network));
        if bytes.is_some() && held.is_none() {
            tracing::warn!("{} is damaged, or is another network's, and will be replaced", path.display());
        }
        Ok((Self { dir: dir.into(), name, network, date: held.as_ref().map(|held| held.header.time) }, held))
    }

    pub fn date(&self) -> Option<Timestamp> {
        self.date
    }

    /// Saves `newest` unless the file has it. A power cut leaves either that or the header before.
    pub async fn keep(&mut self, newest: &Evidence) -> Result<(), Error> {
        if self.date == Some(newest.header.time) {
            return Ok(());
        }
        let mut bytes = wire::encode(&(FORMAT_VERSION, self.network, newest));
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        self.write_beside(self.name, bytes).await?;
        self.date = Some(newest.header.time);
        Ok(())
    }

    /// Replaces the file with this `name` in its folder, atomically and durably.
    pub async fn write_beside(&self, name: &'static str, bytes: Vec<u8>) -> Result<(), Error> {
        let dir = self.dir.clone();
        let write = move || {
            let (path, draft) = (dir.join(name), dir.join(name).with_extension("draft"));
            fs::write(&draft, bytes).map_err(cannot("write", &draft))?;
            sync(&draft)?;
            fs::rename(&draft, path).map_err(cannot("rename", &draft))?;
            sync(&dir)
        };
        blocking::spawn(write).await
    }

    /// The names of its folder and its machine, by which an operator can find it.
    pub fn place(&self) -> String {
        let host = fs::read_to_string("/proc/sys/kernel/hostname").unwrap_or_default();
        let dir = self.dir.canonicalize().unwrap_or_default();
        let mut place = format!("{}@{}", dir.file_name().unwrap_or_default().display(), host.trim());
        place.truncate(place.floor_char_boundary(Evidence::NAME_BYTES_MAX));
        place
    }
}

fn decode(bytes: &[u8], network: Hash) -> Option<Evidence> {
    let (contents, checksum) = bytes.split_last_chunk()?;
    let (version, of, evidence): (u8, Hash, _) = wire::decode(contents, Evidence::BYTES_MAX, "header").ok()?;
    (xxh3_64(contents).to_le_bytes() == *checksum && version == FORMAT_VERSION && of == network).then_some(evidence)
}
