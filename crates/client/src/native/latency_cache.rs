//! A client's experience of the servers, kept in its home.
//!
//! It is only advice. So it is overwritten in place, with no lock and no sync, and a failure to keep it is no error.

use super::Servers;
use std::{
    fs::File,
    io::{Read, Write},
    path::{Path, PathBuf},
};

const BYTES_MAX: u64 = 64 << 10;

#[derive(Debug)]
pub(super) struct LatencyCache {
    file: PathBuf,
    /// Servers are known by their places in a list, so the file begins with that list.
    heading: Vec<u8>,
}

impl LatencyCache {
    pub fn new(home: &Path, servers: &Servers) -> Self {
        let heading = servers.urls().collect::<Vec<_>>().join(" ") + "\n";
        Self { file: home.join(format!("{}.servers", servers.signature_cache.trust().id())), heading: heading.into() }
    }

    /// Empty if there is none, or if it is about other servers.
    pub fn read(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        let _ = File::open(&self.file).and_then(|file| file.take(BYTES_MAX).read_to_end(&mut bytes));
        bytes.strip_prefix(self.heading.as_slice()).unwrap_or_default().into()
    }

    pub fn write(&self, experience: &[u8]) {
        let file = File::options().create(true).truncate(false).write(true).open(&self.file);
        let _ = file.and_then(|mut file| file.write_all(&[&self.heading, experience].concat()));
    }
}
