//! Taking over an import from a record of version 1, which sent lines in the order of the file and gathered no groups.
//!
//! Its signed transactions are sent again, to learn how they ended. The lines that are then still unsettled are imported
//! as if they were the whole file. Until a record of version 2 has replaced the old one, every run repeats these steps.

use super::{
    progress::{Fate, Progress},
    scratch::{Run, Spool},
    sender::Sender,
    source::Line,
};
use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use std::{collections::BTreeSet, io, path::Path};
use troth_model::{SignedTransaction, Value};

#[derive(BorshDeserialize)]
pub struct ProgressV1 {
    last_line: u64,
    imported: u64,
    bad: u64,
    batches: Vec<BatchV1>,
}

#[derive(BorshDeserialize)]
pub struct BatchV1 {
    lines: Vec<u64>,
    _rows: Vec<Vec<Value>>,
    signed: Option<Vec<u8>>,
    _room: u64,
}

/// The lines that version 1 imported or named as bad.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct SettledLines {
    pub up_to: u64,
    pub except: BTreeSet<u64>,
}

impl ProgressV1 {
    /// The batches count as unsettled until they have been given to [`settle`].
    pub fn upgrade(self) -> (Progress, Vec<BatchV1>) {
        let except = self.batches.iter().flat_map(|batch| batch.lines.iter().copied()).collect();
        let mut progress = Progress::default();
        progress.imported = self.imported;
        progress.bad = self.bad;
        progress.settled_by_v1 = SettledLines { up_to: self.last_line, except };
        (progress, self.batches)
    }
}

pub async fn settle(batches: &[BatchV1], progress: &mut Progress, sender: &Sender<'_>) -> Result<()> {
    let signed = Vec::from_iter(batches.iter().filter_map(|batch| Some((&batch.lines, batch.signed.as_ref()?))));
    let round = signed.iter().map(|(_, bytes)| SignedTransaction::decode(sender.history, bytes));
    let round = round.collect::<Result<Vec<_>, _>>()?;
    let (fates, _) = sender.send(&round, false).await?;
    for ((lines, _), fate) in signed.into_iter().zip(fates) {
        if matches!(fate, Fate::Committed(_)) {
            progress.imported += lines.len() as u64;
            for line in lines {
                progress.settled_by_v1.except.remove(line);
            }
        }
    }
    Ok(())
}

impl SettledLines {
    pub fn remove_from(&self, all: &mut Run<Line>, dir: &Path) -> io::Result<()> {
        if self.up_to == 0 {
            return Ok(());
        }
        let mut lines = all.items();
        let mut unsettled = Spool::new(dir)?;
        while let Some(line) = lines.read()? {
            if line.number > self.up_to || self.except.contains(&line.number) {
                unsettled.push(&line)?;
            }
        }
        *all = unsettled.end_run()?;
        Ok(())
    }
}
