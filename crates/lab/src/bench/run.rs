//! All that is known of one run. Each load machine saves its share, and the shares are merged.

use super::{FloodReport, HotReport, Load, phones::PhoneTally, record::Record, watch::Watch};
use flate2::{Compression, read::GzDecoder, write::GzEncoder};
use serde::{Deserialize, Serialize};
use std::io::{self, BufReader, BufWriter, Read, Write};
use troth_testkit::workload::Scale;

#[derive(Serialize, Deserialize)]
pub struct Run {
    pub(super) seed: u64,
    pub(super) scale: Scale,
    pub(super) servers: usize,
    #[serde(default)]
    pub(super) network_json_bytes: u64,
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bench::{Schedule, Setting};
    use troth_model::{Height, Version};
    use troth_testkit::workload::{Class, Dice};

    /// What grows with the length of a run, for an eighth of the peak and with waits that vary widely.
    #[test]
    fn a_saved_minute_is_small_and_keeps_every_write() {
        let schedule = Schedule::steady(0, 60, 50_000, 5_000);
        let mut record = Record::new(&schedule);
        let mut dice = Dice::resume(1);
        for second in &mut record.seconds {
            for waits in [&mut second.open, &mut second.connecting, &mut second.writes, &mut second.header_age] {
                (0..5_000).for_each(|_| waits.add(50.0 * 400f64.powf(dice.fraction())));
            }
        }
        let write = |n| (Version::new(Height(n / 1_250 + dice.below(3)), dice.below(1_250) as u16), n);
        let committed = Vec::from_iter((0..300_000).step_by(8).map(write));
        record.history.committed = committed.iter().rev().copied().collect();
        let run = Run {
            seed: 1,
            scale: Scale::full(0),
            servers: 12,
            network_json_bytes: 0,
            load: Load { classes: Class::ALL.into(), schedule, setting: Setting::default() },
            record,
            watch: Watch { machines: Vec::new(), servers: Vec::new() },
            phones: None,
            flood: None,
            hot_fund: None,
            unchecked: None,
        };
        let mut file = Vec::new();
        run.save(&mut file).unwrap();
        assert!(file.len() < 300_000, "{} bytes", file.len());
        assert_eq!(Run::read(&file[..]).unwrap().record.history.committed, committed);
    }
}
