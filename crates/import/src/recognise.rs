//! Reads the file, and finds the record of any earlier run that imported the same.

use super::{
    Import, READ_DIFFERENTLY,
    history::{History, Subject},
    migration::BatchV1,
    progress::Progress,
    record::{self, Record, Stored},
    repeats, snapshot,
    source::{Input, Source},
};
use crate::reader::{
    Mapping,
    meaning::{Fingerprint, fingerprint},
};
use anyhow::{Result, bail, ensure};
use std::fs::File;
use troth_client::Error;
use troth_model::{Datum, PublicKey};

/// A run of an import, with what earlier ones left.
pub struct Recognised {
    pub source: Source,
    pub record: Record,
    pub progress: Progress,
    pub old_batches: Vec<BatchV1>,
    /// It is yet to be stored beside the record.
    pub subject: Option<Subject>,
    /// The record is known to be of these very rows, as one without a subject is not.
    pub is_recognised: bool,
    /// Two runs with different keys or files could otherwise each begin a record of the same rows.
    pub _lock: File,
}

impl Import<'_> {
    pub async fn recognise(&self, input: &Input, mapping: &mut Mapping, key: PublicKey) -> Result<Recognised> {
        let (member, keys) = self.member_of(key).await?;
        let destination = self.destination();
        let name_under = |key: &PublicKey| {
            let prefix = [&self.light_client.network().0[..], &key.0, &self.id.0.to_be_bytes(), &mapping.identity()];
            input.hash_after(&prefix.concat()).map(|hash| hash.to_string())
        };
        let usual_name = name_under(&key)?;
        let unknown = History::read(self.home, destination)?.unknown;
        let mut old_records = Vec::new();
        for key in keys.iter().filter(|_| !unknown.is_empty()) {
            let Some(name) = Some(name_under(key)?).filter(|name| unknown.contains(name)) else { continue };
            let progress = Stored::read(self.home, &name)?.into_progress().0;
            old_records.extend(progress.has_begun().then_some((name, progress)));
        }
        let file = fingerprint(&(input.hash.as_bytes(), mapping.identity()));
        let mut is_from_v1 = old_records.iter().any(|(_, progress)| progress.settled_by_v1.up_to > 0);
        if let Some((name, _)) =
            History::read(self.home, destination)?.find(self.home, member, |other| other.file == file)?
        {
            is_from_v1 = Stored::read(self.home, name)?.into_progress().0.settled_by_v1.up_to > 0;
        }
        // That is how version 1 read the first part of the file.
        mapping.options.verbatim |= is_from_v1;
        let source = self.read(input, mapping)?;

        // Earlier releases set the flag for the rest of a split day.
        let [rows, split_rows] = [false, true].map(|flag| fingerprint(&(source.digest, flag)));
        let _lock = record::lock(self.home, &hex::encode(fingerprint(&(destination, member, source.digest))))?;
        let history = History::read(self.home, destination)?;
        let sheet = source.sheets.first().cloned();
        let same_file = history.find(self.home, member, |other| other.file == file && other.sheet == sheet)?;
        let old_record =
            if same_file.is_none() { self.old_record(old_records, input, mapping, &source).await? } else { None };
        // Rows with a key are found in the table. Others are known only here, also in a file that was saved again.
        let has_key = source.formula.is_some() || repeats::key_of_all(self.table, &source)?.is_some();
        let is_twin = |other: &Subject| !has_key && other.file != file && other.rows == rows;
        let twin = history.find(self.home, member, is_twin)?.filter(|_| same_file.is_none() && old_record.is_none());
        let name = match same_file.or(twin).map(|(name, _)| name.clone()).or(old_record) {
            Some(name) => name,
            None if history.has(&usual_name) => hex::encode(fingerprint(&(destination, member, file, &sheet))),
            // Under this name an earlier version finds the record too.
            None => usual_name,
        };

        let (record, stored) = Record::open(self.home, &name)?;
        let (progress, old_batches) = stored.into_progress();
        let path = record.path().display();
        ensure!(
            same_file.is_none_or(|(_, earlier)| [rows, split_rows].contains(&earlier.rows)),
            "{READ_DIFFERENTLY}. Nothing was imported now. To import the file afresh, delete {path}"
        );
        ensure!(
            twin.is_none() || progress.ended_at().is_none(),
            "an earlier run imported the very same rows from another file, and they have no key to tell them apart. \
             Nothing was imported now. To store them a second time, delete {path}"
        );
        let subject =
            same_file.is_none().then_some(Subject { destination, member, file, sheet, rows, cells: Vec::new() });
        let is_recognised = same_file.is_some();
        Ok(Recognised { source, record, progress, old_batches, subject, is_recognised, _lock })
    }

    pub fn destination(&self) -> Fingerprint {
        fingerprint(&(self.light_client.network(), self.id))
    }

    /// The member that has or had this key, and all the keys that it has had, with this one first.
    async fn member_of(&self, key: PublicKey) -> Result<(i128, Vec<PublicKey>)> {
        let sql = "SELECT member FROM troth_keys FOR SYSTEM_TIME ALL WHERE key = $1";
        let found = snapshot::ask(self.light_client, sql, Datum::Bytes(key.0.into())).await?;
        let Some(&Datum::Integer(member)) = found.rows.first().map(|row| &row[0]) else {
            bail!(Error::UnknownKey { key, height: found.warrant.as_of });
        };
        let sql = "SELECT key FROM troth_keys FOR SYSTEM_TIME ALL WHERE member = $1";
        let rows = snapshot::ask(self.light_client, sql, Datum::Integer(member)).await?.rows;
        let all = rows.iter().filter_map(|row| match &row[0] {
            Datum::Bytes(bytes) => bytes[..].try_into().ok().map(PublicKey),
            _ => None,
        });
        Ok((member, [key].into_iter().chain(all.filter(|other| *other != key)).collect()))
    }

    /// A record without a subject does not say which sheet it is of. The hash of its plan tells.
    async fn old_record(
        &self,
        records: Vec<(String, Progress)>,
        input: &Input,
        mapping: &mut Mapping,
        source: &Source,
    ) -> Result<Option<String>> {
        'records: for (name, progress) in records {
            if source.sheets.len() > 1 && !self.is_planned(source, &progress).await? {
                for sheet in &source.sheets[1..] {
                    let chosen = mapping.options.sheet.replace(sheet.clone());
                    let other = Source::read(input, self.table, mapping, self.home, &self.bar);
                    mapping.options.sheet = chosen;
                    if let Ok(other) = other
                        && self.is_planned(&other, &progress).await?
                    {
                        continue 'records;
                    }
                }
            }
            return Ok(Some(name));
        }
        Ok(None)
    }
}
