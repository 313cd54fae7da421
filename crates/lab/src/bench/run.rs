//! All that is known of one run. Each load machine saves its share, and the shares are merged.

use super::{FloodReport, HotReport, Load, phones::PhoneTally, record::Record, watch::Watch};
use crate::workload::Scale;
use flate2::{Compression, read::GzDecoder, write::GzEncoder};
use serde::{Deserialize, Serialize};
use std::io::{self, BufReader, BufWriter, Read, Write};

#[derive(Serialize, Deserialize)]
pub struct Run {
    pub(super) seed: u64,
    pub(super) scale: Scale,
    pub(super) servers: usize,
    pub(super) load: Load,
    pub(super) record: Record,
    pub(super) watch: Watch,
    pub(super) phones: Option<PhoneTally>,
    /// These three never have more than one machine, and are not saved.
    #[serde(skip)]
    pub(super) flood: Option<FloodReport>,
    #[serde(skip)]
    pub(super) hot_fund: Option<HotReport>,
    #[serde(skip)]
    pub(super) unchecked: Option<String>,
}

#[derive(Debug, thiserror::Error)]
pub enum MergeError {
    #[error("it is of another run: its seed, rows, load, start or number of machines differs")]
    OtherRun,
    #[error("it is a second record of machine {0}")]
    Twice(u64),
}

impl Run {
    /// As JSON, compressed with gzip.
    pub fn save(&self, to: impl Write) -> io::Result<()> {
        let mut json = BufWriter::new(GzEncoder::new(to, Compression::default()));
        serde_json::to_writer(&mut json, self)?;
        json.into_inner().map_err(io::IntoInnerError::into_error)?.finish()?.flush()
    }

    pub fn read(from: impl Read) -> io::Result<Self> {
        Ok(serde_json::from_reader(BufReader::new(GzDecoder::new(from)))?)
    }

    pub fn merge(mut self, other: Self) -> Result<Self, MergeError> {
        let name = |Self { seed, scale, load: Load { classes, schedule, setting }, .. }: &Self| {
            (*seed, *scale, classes.clone(), schedule.clone(), setting.start_at, setting.other_machines)
        };
        if name(&self) != name(&other) {
            return Err(MergeError::OtherRun);
        }
        if let Some(twice) = other.machines().find(|&theirs| self.machines().any(|ours| ours == theirs)) {
            return Err(MergeError::Twice(twice));
        }
        self.record.merge(other.record);
        self.watch.machines.extend(other.watch.machines);
        self.watch.servers.extend(other.watch.servers);
        other.phones.into_iter().for_each(|phones| self.phones.get_or_insert_default().merge(phones));
        Ok(self)
    }

    /// The load machines whose shares are not here. Without their writes, no answer can be compared.
    pub fn missing_machines(&self) -> Vec<u64> {
        (0..self.load.setting.machines()).filter(|&machine| self.machines().all(|here| here != machine)).collect()
    }

    fn machines(&self) -> impl Iterator<Item = u64> {
        self.watch.machines.iter().map(|machine| machine.number)
    }
}
