//! The balances at which this home has seen an account's days close.
//!
//! A statement cannot show what happened before its first day, but its opening balance can: an earlier file was cut, or a
//! line was withdrawn or moved there. The ledger does not know the balance at which an account began, so the home remembers.

use super::{period::Period, record};
use crate::reader::{
    balances::Money,
    meaning::{Fingerprint, fingerprint},
};
use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};
use troth_model::Height;

const VERSION_1: &[u8] = b"troth import balances 1\n";

pub struct Closings {
    path: PathBuf,
    pub by_day: BTreeMap<i64, Closing>,
    /// Whether the present statement has all of its first day.
    pub begins_with_day: bool,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Closing {
    /// `None` if the day's statement had none.
    balance: Option<Money>,
    seen_at: Height,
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
        Ok(Self { by_day: record::load(&path, VERSION_1)?.unwrap_or_default(), path, begins_with_day: true })
    }

    pub fn judge(&self, period: &Period) -> Opening {
        let Some((days, &(opening, _))) = period.days.as_ref().zip(period.source.figures.balances.as_ref()) else {
            return Opening::Unknown;
        };
        let is_opening = |closing: &Closing| closing.balance == Some(opening);
        match (self.by_day.range(..days.start()).next_back(), self.by_day.last_key_value()) {
            (Some((_, closing)), _) if is_opening(closing) => Opening::Agrees,
            // If later days are known too, an earlier line has changed by just the sum of the first day.
            (_, Some((last, closing))) if last == days.start() && is_opening(closing) => Opening::WithinDay,
            (Some((&day, &Closing { balance: Some(closing), .. })), _) => Opening::Differs { opening, day, closing },
            _ => Opening::Unknown,
        }
    }

    /// The height at which this day's balance was seen, and the first day that was known by then.
    pub fn basis_of(&self, day: i64) -> (Height, i64) {
        let seen_at = self.by_day[&day].seen_at;
        (seen_at, self.by_day.iter().find(|(_, it)| it.seen_at <= seen_at).map_or(day, |(day, _)| *day))
    }

    /// Stores the statement's balances in place of those of its days. The table holds all of it at `seen_at`.
    pub fn revise(mut self, period: &Period, seen_at: Height) -> Result<()> {
        let Some(days) = &period.days else { return Ok(()) };
        self.by_day.retain(|day, _| !days.contains(day));
        let balances = match &period.source.figures.balances {
            Some((opening, closings)) => {
                let before = self.begins_with_day.then_some((days.start() - 1, Some(*opening)));
                closings.iter().map(|(&day, &closing)| (day, Some(closing))).chain(before).collect()
            }
            None => vec![(*days.start(), None), (*days.end(), None)],
        };
        self.by_day.extend(balances.into_iter().map(|(day, balance)| (day, Closing { balance, seen_at })));
        record::store(&self.path, VERSION_1, &self.by_day)
    }
}
