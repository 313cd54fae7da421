//! The balances at which this home has seen an account's days close.
//!
//! A statement cannot show what happened before its first day, but its opening balance can: an earlier file was cut, or a
//! line was withdrawn or moved there. The ledger does not know the balance at which an account began, so the home remembers.

use super::{period::Period, record, snapshot::Snapshot};
use crate::reader::{
    balances::Money,
    meaning::{Fingerprint, fingerprint},
};
use anyhow::Result;
use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

const VERSION_1: &[u8] = b"troth import balances 1\n";

pub struct Closings {
    path: PathBuf,
    /// A balance is `None` if the day's statement had none.
    pub by_day: BTreeMap<i64, Option<Money>>,
}

/// How a statement's opening balance fits the earlier ones.
#[derive(Clone, Copy, PartialEq)]
pub enum Opening {
    Unknown,
    Agrees,
    /// It is the balance at which the last statement ended, in the middle of this one's first day.
    WithinDay,
    Differs {
        opening: Money,
        day: i64,
        closing: Money,
    },
}

impl Closings {
    pub fn read(home: &Path, destination: Fingerprint, period: &Period) -> Result<Self> {
        let label = period.source.formula.as_ref().map(|formula| &formula.label);
        let name = hex::encode(fingerprint(&(destination, label, &period.constants)));
        let path = home.join(name).with_extension("balances");
        Ok(Self { by_day: record::load(&path, VERSION_1)?.unwrap_or_default(), path })
    }

    pub async fn judge(&self, period: &Period<'_>, snapshot: Snapshot<'_>) -> Result<Opening> {
        let Some((days, &(opening, _))) = period.days.as_ref().zip(period.source.figures.balances.as_ref()) else {
            return Ok(Opening::Unknown);
        };
        Ok(match self.by_day.range(..days.start()).next_back() {
            Some((_, &closing)) if closing == Some(opening) => Opening::Agrees,
            _ if self.by_day.get(days.start()) == Some(&Some(opening)) => Opening::WithinDay,
            Some((&day, &Some(closing))) => {
                // Another home may have imported the days between.
                let between = period.among(period.during(&(day + 1..=days.start() - 1)));
                let is_last = period.oldest_own(snapshot, between).await?.is_none();
                if is_last { Opening::Differs { opening, day, closing } } else { Opening::Unknown }
            }
            _ => Opening::Unknown,
        })
    }

    /// Puts the statement's balances in place of those of its days.
    pub fn revise(&mut self, period: &Period, begins_with_day: bool) {
        let Some(days) = &period.days else { return };
        self.by_day.retain(|day, _| !days.contains(day));
        let Some((opening, closings)) = &period.source.figures.balances else {
            return self.by_day.extend([(*days.start(), None), (*days.end(), None)]);
        };
        self.by_day.extend(begins_with_day.then_some((days.start() - 1, Some(*opening))));
        self.by_day.extend(closings.iter().map(|(&day, &closing)| (day, Some(closing))));
    }

    pub fn store(&self) -> Result<()> {
        record::store(&self.path, VERSION_1, &self.by_day)
    }
}
