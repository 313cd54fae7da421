//! How a statement's opening balance fits the stored rows.
//!
//! The table does not know the balance at which an account began, so the home supplies one balance that the bank has
//! stated. The account's rows lead from there to the statement, whichever computer has imported them.

use super::{
    Import,
    closings::Closings,
    overlap::{State, Stored},
    period::Period,
    scratch::Run,
    snapshot::{Snapshot, end_of},
};
use crate::reader::{
    balances::Money,
    meaning::{self, Fingerprint},
};
use anyhow::Result;
use itertools::Itertools;
use std::collections::{BTreeMap, HashMap};

/// An account is taken to have begun at 0 only if the rows of so many days bear that out.
const HISTORY_DAYS: i64 = 3660;

#[derive(Clone, Copy, PartialEq)]
pub enum Opening {
    Unknown,
    Agrees,
    /// The statement goes on in the middle of its first day.
    WithinDay(Morning),
    Differs {
        opening: Money,
        day: i64,
        closing: Money,
    },
}

/// The rows of a day that come before a statement.
#[derive(Clone, Copy, PartialEq)]
pub struct Morning {
    /// They had been written by this version.
    pub end: i128,
    /// The account's own rows make up its balance, so a row that staff entered as early is of the afternoon.
    pub is_own: bool,
}

/// A row that is or may be the account's, as it was first written.
#[derive(Clone)]
struct Entry {
    is_own: bool,
    is_cancelled: bool,
    day: Option<i64>,
    since: i128,
    withdrawn_at: Option<i128>,
    change: Option<Money>,
    meaning: Fingerprint,
}

impl Import<'_> {
    /// `rows` are those of the period. Those after the `baseline` may be this import's own work.
    pub async fn judge_opening(
        &self,
        snapshot: Snapshot<'_>,
        (period, rows): (&Period<'_>, &Run<Stored>),
        closings: &Closings,
        baseline: i128,
    ) -> Result<Opening> {
        let figures = &period.source.figures;
        let (Some(days), Some((opening, by_day))) = (&period.days, &figures.balances) else {
            return Ok(Opening::Unknown);
        };
        // Lines that the mapping leaves out may have moved the balance on earlier days.
        let (start, leading) = (*days.start(), by_day.range(..days.start()));
        let before =
            leading.clone().next().and_then(|(&day, _)| closings.last_before(day + 1).zip(closings.last_before(day)));
        if before.is_some_and(|anchors| [anchors.0.balance, anchors.1.balance].contains(opening)) {
            return Ok(Opening::Agrees);
        }
        let opening = *leading.last().map_or(opening, |(_, closing)| closing);
        let anchor = closings.last_before(start);
        if anchor.is_some_and(|anchor| anchor.balance == opening) {
            return Ok(Opening::Agrees);
        }
        let mut stored = self.entries(period, rows)?;
        stored.retain(|it| it.since <= baseline && it.withdrawn_at.is_none());
        // An export that ended within the first day has written no row of a later one.
        let later = stored.iter().filter(|it| it.is_own && it.day > Some(start)).map(|it| it.since).min();
        let later = later.unwrap_or(i128::MAX);
        stored.retain(|it| it.day == Some(start) && it.since < later);
        let own = Vec::from_iter(stored.iter().filter(|it| it.is_own).cloned());
        let remembered = |opening| {
            let end = closings.seen_at(start, opening).map(end_of).filter(|&seen_at| seen_at < later)?.min(baseline);
            let explained = own.iter().filter(|it| it.since <= end).map(|it| it.change).sum();
            let is_own = closings.change_on(start).is_some_and(|(change, _)| Some(change) == explained);
            Some(Opening::WithinDay(Morning { end, is_own }))
        };
        if let Some(fit) = remembered(opening) {
            return Ok(fit);
        }
        let first_day = match anchor {
            Some(anchor) => anchor.first_day,
            None if own.is_empty() => return Ok(Opening::Unknown),
            None => start - HISTORY_DAYS,
        };
        let earlier = Period { days: Some(first_day..=start - 1), has_undated_line: false, ..period.clone() };
        let entries = self.entries(&earlier, &self.rows_of(snapshot, &earlier.with_other_mappings()).await?)?;
        let seen_at = anchor.map(|anchor| end_of(anchor.seen_at));
        let is_counted =
            |it: &Entry| anchor.is_some_and(|anchor| it.day <= Some(anchor.day)) && Some(it.since) <= seen_at;
        let gained = Vec::from_iter(entries.iter().filter(|it| it.withdrawn_at.is_none() && !is_counted(it)));
        let lost = Vec::from_iter(entries.iter().filter(|it| it.withdrawn_at > seen_at));
        // The foreign rows may be of an earlier mapping, or of another account.
        let midnight = |with_foreign: bool| {
            let is_chosen = |it: &&&Entry| it.is_own || with_foreign;
            let lost = sum(lost.iter().filter(is_chosen).filter(|it| is_counted(it)))?;
            Some(anchor.map_or(0, |anchor| anchor.balance) + sum(gained.iter().filter(is_chosen))? - lost)
        };
        let fit = |opening: Money| {
            [(true, &own), (false, &stored)].into_iter().find_map(|(is_own, first_day)| {
                match opening - midnight(!is_own)? {
                    0 => Some(Opening::Agrees),
                    morning => {
                        end_of_morning(first_day, morning).map(|end| Opening::WithinDay(Morning { end, is_own }))
                    }
                }
            })
        };
        let Some(anchor) = anchor else {
            return Ok(match fit(opening) {
                // The account may as well have begun at just the sum of that morning.
                Some(Opening::WithinDay(it)) if self.repeats_all(period, &stored, it.end)? => Opening::Unknown,
                fit => fit.unwrap_or(Opening::Unknown),
            });
        };
        // The rows need not show all that has moved the balance: staff may have corrected one, or a mapping left it out.
        let has_foreign = gained.iter().any(|it| !it.is_own);
        let is_plain =
            |it: &&Entry| !it.is_own || it.day > Some(anchor.day) && !has_foreign && !figures.has_other_lines;
        let may_be_corrected = has_foreign && entries.iter().any(|it| it.is_cancelled);
        let is_certain = lost.is_empty() && !may_be_corrected && gained.iter().all(is_plain);
        let day = gained.iter().filter(|it| it.is_own).filter_map(|it| it.day).fold(anchor.day, i64::max);
        let differs = midnight(false).filter(|_| is_certain).map(|closing| Opening::Differs { opening, day, closing });
        let other_fit = figures.other_openings.iter().find_map(|&other| {
            (other == anchor.balance).then_some(Opening::Agrees).or_else(|| remembered(other)).or_else(|| fit(other))
        });
        // The lines that were left out after the last row may have been pending, and be dated anew.
        let last_day = entries.iter().filter(|it| it.is_own).filter_map(|it| it.day).max();
        let at_last_row = last_day.filter(|_| figures.has_other_lines).and_then(|day| closings.last_before(day + 1));
        let resumes = at_last_row.is_some_and(|it| Some(it.day) == last_day && it.balance == opening);
        Ok(fit(opening).or(other_fit).or(resumes.then_some(Opening::Agrees)).or(differs).unwrap_or(Opening::Unknown))
    }

    fn entries(&self, period: &Period, rows: &Run<Stored>) -> Result<Vec<Entry>> {
        let (source, mut entries) = (period.source, HashMap::<_, Entry>::new());
        period.for_each_row(rows, self.home, |stored, is_own| {
            let (key, Stored { state, version }) = (stored.key(self.table), stored);
            let is_first = entries.get(&key).is_none_or(|it| (!is_own, version.since) < (!it.is_own, it.since));
            if is_first && (is_own || period.may_be_own(&version.row)) {
                let entry = Entry {
                    is_own,
                    is_cancelled: state == State::Cancelled,
                    day: source.day_of(self.table, &version.row),
                    since: version.since,
                    withdrawn_at: version.until.filter(|_| state == State::Gone),
                    change: source.figures.movement.as_ref().and_then(|movement| movement.of(&version.row)),
                    meaning: meaning::of_row(self.table, &source.compared_places, &version.row),
                };
                entries.insert(key, entry);
            }
        })?;
        Ok(entries.into_values().collect())
    }

    /// Whether the file has a line for each of the `entries` that had been written by that version.
    fn repeats_all(&self, Period { source, .. }: &Period, entries: &[Entry], end: i128) -> Result<bool> {
        let mut counts = entries.iter().filter(|it| it.since <= end).counts_by(|it| it.meaning);
        for row in source.lines.items().filter_map_ok(|line| line.row.ok()) {
            let meaning = meaning::of_row(self.table, &source.compared_places, &row?);
            counts.entry(meaning).and_modify(|count| *count = count.saturating_sub(1));
        }
        Ok(counts.values().all(|&count| count == 0))
    }
}

fn sum<'a>(entries: impl Iterator<Item = &'a &'a Entry>) -> Option<Money> {
    entries.map(|entry| entry.change).sum()
}

/// The last version by which the `entries` had come to this sum.
fn end_of_morning(entries: &[Entry], morning: Money) -> Option<i128> {
    let mut writes = BTreeMap::<_, Money>::new();
    for entry in entries {
        *writes.entry(entry.since).or_default() += entry.change?;
    }
    let sums = writes.into_iter().scan(0, |sum, (since, change)| {
        *sum += change;
        Some((since, *sum))
    });
    sums.filter(|&(_, sum)| sum == morning).last().map(|(since, _)| since)
}
