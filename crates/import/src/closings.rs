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
const NEIGHBOUR_VERSION_1: &[u8] = b"troth import neighbour 1\n";

pub struct Closings {
    path: PathBuf,
    by_day: BTreeMap<i64, Closing>,
    /// Whether the present statement has all of its first day.
    pub begins_with_day: bool,
    /// Whether this home has been told that another account writes rows like this one's.
    pub has_neighbour: bool,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Closing {
    /// `None` if the day's statement had none.
    balance: Option<Money>,
    seen_at: Height,
}

/// A balance from which the stored rows may lead to a statement.
#[derive(Clone, Copy)]
pub struct Anchor {
    pub day: i64,
    pub balance: Money,
    pub seen_at: Height,
    /// The first day that was known by then.
    pub first_day: i64,
}

impl Closings {
    pub fn read(home: &Path, destination: Fingerprint, period: &Period) -> Result<Self> {
        let label = period.source.formula.as_ref().map(|formula| &formula.label);
        let name = hex::encode(fingerprint(&(destination, label, &period.constants)));
        let path = home.join(name).with_extension("balances");
        let by_day = record::load(&path, VERSION_1)?.unwrap_or_default();
        let has_neighbour = record::load(&path.with_extension("neighbour"), NEIGHBOUR_VERSION_1)?.unwrap_or_default();
        Ok(Self { by_day, path, begins_with_day: true, has_neighbour })
    }

    /// `None` if the last known day had no balance.
    pub fn last_before(&self, day: i64) -> Option<Anchor> {
        let (&day, &Closing { balance, seen_at }) = self.by_day.range(..day).next_back()?;
        let first_day = self.by_day.iter().find(|(_, it)| it.seen_at <= seen_at).map_or(day, |(day, _)| *day);
        Some(Anchor { day, balance: balance?, seen_at, first_day })
    }

    /// If the last known day is this one and ended at this balance, the height at which the table had just its rows.
    pub fn seen_at(&self, day: i64, balance: Money) -> Option<Height> {
        let (last, closing) = self.by_day.last_key_value()?;
        (*last == day && closing.balance == Some(balance)).then_some(closing.seen_at)
    }

    /// By how much the bank's balance changed on that day, and the height at which the table had all of that.
    pub fn change_on(&self, day: i64) -> Option<(Money, Height)> {
        let closing = self.by_day.get(&day)?;
        Some((closing.balance? - self.last_before(day)?.balance, closing.seen_at))
    }

    /// Stores the statement's balances in place of those of its days. The table holds all of it at `seen_at`.
    pub fn revise(mut self, period: &Period, seen_at: Height) -> Result<()> {
        let Some(days) = &period.days else { return Ok(()) };
        self.by_day.retain(|day, _| !days.contains(day));
        let balances = match &period.source.figures.balances {
            Some((opening, closings)) => {
                let first_day = closings.keys().take(1).fold(days.start(), Ord::min);
                let before = self.begins_with_day.then_some((first_day - 1, Some(*opening)));
                closings.iter().map(|(&day, &closing)| (day, Some(closing))).chain(before).collect()
            }
            None => vec![(*days.start(), None), (*days.end(), None)],
        };
        self.by_day.extend(balances.into_iter().map(|(day, balance)| (day, Closing { balance, seen_at })));
        if self.has_neighbour {
            record::store(&self.path.with_extension("neighbour"), NEIGHBOUR_VERSION_1, &true)?;
        }
        record::store(&self.path, VERSION_1, &self.by_day)
    }
}
