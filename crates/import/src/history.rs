//! The imports that a home remembers, and which of them a run goes on with.
//!
//! Beside each record is a [`Subject`], which says what was imported. The records of earlier versions have
//! none. Each is named by a hash of its signing key, its mapping and its file, so it is found by trying every key that the
//! member has had. It gets a subject once a run has shown that it reads the file in the same way.

use super::record::{self, Record, Stored};
use crate::reader::meaning::Fingerprint;
use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use std::path::Path;

const EXTENSION: &str = "subject";
const VERSION_1: &[u8] = b"troth import subject 1\n";

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Subject {
    /// The network and the table.
    pub destination: Fingerprint,
    pub member: i128,
    /// The file's bytes, and the mapping's identity.
    pub file: Fingerprint,
    pub sheet: Option<String>,
    /// What the rows mean, however the file spells and orders them.
    pub rows: Fingerprint,
    /// Nothing reads these any more. They are a part of the format.
    pub cells: Vec<(Fingerprint, Fingerprint)>,
}

/// The records of one destination, by their names.
pub struct History {
    pub known: Vec<(String, Subject)>,
    /// Those that have no subject, and so may have any destination.
    pub unknown: Vec<String>,
}

impl Subject {
    pub fn store(&self, record: &Record) -> Result<()> {
        record::store(&record.path().with_extension(EXTENSION), VERSION_1, self)
    }
}

impl History {
    /// A subject whose record has been deleted is forgotten with it.
    pub fn read(home: &Path, destination: Fingerprint) -> Result<Self> {
        let mut history = Self { known: Vec::new(), unknown: Vec::new() };
        for name in record::names(home)? {
            let path = home.join(&name).with_extension(EXTENSION);
            match record::load::<Subject>(&path, VERSION_1)? {
                None => history.unknown.push(name),
                Some(subject) => history.known.extend((subject.destination == destination).then_some((name, subject))),
            }
        }
        Ok(history)
    }

    /// The member's first record that has sent something, of those whose subjects pass the test.
    pub fn find(
        &self,
        home: &Path,
        member: i128,
        test: impl Fn(&Subject) -> bool,
    ) -> Result<Option<&(String, Subject)>> {
        for entry in self.known.iter().filter(|(_, subject)| subject.member == member && test(subject)) {
            if Stored::read(home, &entry.0)?.into_progress().0.has_begun() {
                return Ok(Some(entry));
            }
        }
        Ok(None)
    }

    pub fn has(&self, name: &str) -> bool {
        self.known.iter().map(|(name, _)| name).chain(&self.unknown).any(|other| other == name)
    }
}
