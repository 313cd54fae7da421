//! How far an import has come. Every group up to `last_group` is imported, bad, or in one of the batches.
//!
//! A receipt names the rule that was broken but not the line, so a rejected batch is split until a group stands alone.

#[cfg(test)]
mod tests;

use super::{
    groups::{Gathered, Group, Size},
    migration::SettledLines,
    scratch::Items,
    source::Line,
    window::{ENVELOPE_BYTES, TRANSACTION_OVERHEAD},
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{collections::HashMap, io};
use troth_model::{Height, Version};

/// Only a batch of a single group may be larger. So many of Openhand's payments stay within the limit on work.
const BATCH_MAX: Size = Size { rows: 1500, bytes: 200 << 10 };
/// The same where the rules give a transaction extra work for its changes. Beside materialized views so many scattered rows
/// would not fit.
const LARGE_BATCH_MAX: Size = Size { rows: 4000, bytes: 400 << 10 };
/// What a batch takes of the link beyond its rows.
const BATCH_OVERHEAD: usize = TRANSACTION_OVERHEAD + ENVELOPE_BYTES;
/// The file is read on while at most so many batches are unsigned. The last is still being filled.
const BATCHES_AHEAD: usize = 8;
/// Each holds a connection.
const ROUND_MAX: usize = 256;
/// Three rounds narrow the largest batch down to a line.
const PARTS: usize = 16;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Progress {
    /// The number of the last group that was taken. A change to how groups are gathered or ordered needs a new version of
    /// the record.
    pub last_group: u64,
    /// Every run orders the groups by what the table held at this height.
    pub planned_at: Height,
    /// A hash of the rows in their order. A run that finds others must not go on from this record.
    pub plan_hash: [u8; 32],
    pub imported: u64,
    pub bad: u64,
    /// In the whole file. A run whose options make it read the file differently must not go on from this record.
    pub unreadable_lines: u64,
    /// These lines are in no group.
    pub settled_by_v1: SettledLines,
    /// In the order of their groups.
    batches: Vec<Batch>,
    /// Whether a line that committed early could get a sound one rejected, as a payment does that uses up the money.
    /// A round then has only batches of one stage.
    #[borsh(skip)]
    pub keeps_order: bool,
    /// Whether each transaction must wait for the one before it, since it asserts that nothing was written after that.
    #[borsh(skip)]
    pub is_serial: bool,
    /// Whether the table has materialized views, which make each row take more work.
    #[borsh(skip)]
    pub has_views: bool,
    /// Whether new batches may be as large as [`LARGE_BATCH_MAX`].
    #[borsh(skip)]
    pub has_large_batches: bool,
    /// That of the rounds that were settled while a later one was on its way.
    #[borsh(skip)]
    last_commit: Option<Version>,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Batch {
    pub groups: Vec<Group>,
    /// Once there is one, the rows may be sent in no other transaction until this one's fate is proven.
    pub signed: Option<Vec<u8>>,
    /// Its size so far, while more groups may join it.
    #[borsh(skip)]
    open_size: Option<Size>,
    /// That of all its groups. It has none if they differ, or once it has been sent.
    #[borsh(skip)]
    stage: Option<u64>,
}

#[derive(Debug, PartialEq)]
pub enum Fate {
    Committed(Version),
    Rejected(Version, String),
    Expired,
}

#[derive(Debug, PartialEq)]
pub struct BadLine {
    pub line: u64,
    pub why: String,
}

impl Batch {
    fn closed(groups: Vec<Group>) -> Self {
        Self { groups, ..Self::default() }
    }
}

impl Progress {
    /// The record does not say when the settled rounds committed, so a rejection of the stored one is tried again.
    pub fn resumed(self) -> Self {
        Self { last_commit: (self.signed_batches() > 0).then_some(Version(i64::MAX)), ..self }
    }

    pub fn has_begun(&self) -> bool {
        self.last_group > 0 || self.imported > 0 || self.settled_by_v1.up_to > 0
    }

    /// If a run has come to its end, returns a line up to which all are settled.
    pub fn ended_at(&self) -> Option<u64> {
        match &self.settled_by_v1 {
            _ if self.last_group > 0 => self.batches.is_empty().then_some(u64::MAX),
            SettledLines { up_to: 0, .. } => (self.imported > 0).then_some(u64::MAX),
            SettledLines { up_to, except } => except.is_empty().then_some(*up_to),
        }
    }

    /// How many sound lines were not stored.
    pub fn rejected(&self) -> u64 {
        self.bad.saturating_sub(self.unreadable_lines)
    }

    /// Drops the plan and the bad lines, and returns the batches that were signed. Their fates are yet to be counted.
    pub fn abandon_plan(&mut self) -> Vec<Batch> {
        (self.last_group, self.bad, self.last_commit) = (0, 0, None);
        std::mem::take(&mut self.batches).into_iter().filter(|batch| batch.signed.is_some()).collect()
    }

    /// Takes the rows of the unsettled batches from the plan's `lines` again, since the table may have gained a column.
    pub fn renew_rows(&mut self, lines: Items<Line>) -> io::Result<()> {
        let groups = self.batches.iter_mut().flat_map(|batch| &mut batch.groups);
        let rows = groups.flat_map(|Group { lines, rows }| lines.iter().copied().zip(rows));
        let mut rows = HashMap::<_, _>::from_iter(rows);
        for line in lines {
            if rows.is_empty() {
                break;
            }
            if let Line { number, row: Ok(row), .. } = line?
                && let Some(stored) = rows.remove(&number)
            {
                *stored = row;
            }
        }
        Ok(())
    }

    pub fn wants_more(&self) -> bool {
        self.batches.len() - self.signed_batches() <= BATCHES_AHEAD
    }

    /// Takes the next group of the file, unless an earlier run did. Returns the sound lines that are skipped with it.
    pub fn take(&mut self, Gathered { number, stage, readable: group, unreadable_lines }: Gathered) -> Vec<BadLine> {
        if number <= self.last_group {
            return Vec::new();
        }
        self.last_group = number;
        if unreadable_lines > 0 {
            self.bad += unreadable_lines;
            return self.give_up(&group, "another line of its group cannot be read");
        }
        if group.lines.is_empty() {
            return Vec::new();
        }
        let size = group.size();
        let most = if self.has_large_batches && !self.has_views { LARGE_BATCH_MAX } else { BATCH_MAX };
        if let Some(Batch { groups, signed: None, open_size: Some(so_far), stage: shared_stage }) =
            self.batches.last_mut()
            && (*so_far + size).fits(most)
        {
            *so_far = *so_far + size;
            shared_stage.take_if(|shared| *shared != stage);
            groups.push(group);
        } else {
            self.batches.push(Batch { groups: vec![group], signed: None, open_size: Some(size), stage: Some(stage) });
        }
        Vec::new()
    }

    /// The batches to send next: those that an earlier run signed, or else as many groups as `window_bytes` allow.
    ///
    /// Those that were sent together must be settled together, since a later one may have ended before an earlier one.
    pub fn round(&mut self, window_bytes: usize) -> &mut [Batch] {
        let count = match self.signed_batches() {
            0 => self.split_after(window_bytes),
            signed => signed,
        };
        &mut self.batches[..count]
    }

    /// The batches that may be sent while the signed ones are on their way. All of them together fit in `window_bytes`.
    pub fn further_round(&mut self, window_bytes: usize) -> &mut [Batch] {
        let (signed, mut used) = (self.signed_batches(), 0);
        let fitting = self.batches[..self.ready_batches()].iter().take_while(|batch| {
            used += BATCH_OVERHEAD + batch.groups.iter().map(|group| group.size().bytes).sum::<usize>();
            used <= window_bytes
        });
        let end = fitting.count().max(signed);
        &mut self.batches[signed..end]
    }

    fn signed_batches(&self) -> usize {
        self.batches.iter().rposition(|batch| batch.signed.is_some()).map_or(0, |last| last + 1)
    }

    /// How many of the first batches are complete, and may be on their way together.
    fn ready_batches(&self) -> usize {
        let is_filling = !self.wants_more() && self.batches.last().is_some_and(|last| last.open_size.is_some());
        self.independent_batches().min(ROUND_MAX).min(self.batches.len() - usize::from(is_filling))
    }

    /// How many of the first batches may commit in any order. Stages count on every line before them being stored.
    fn independent_batches(&self) -> usize {
        match self.batches.first().and_then(|first| first.stage).filter(|_| self.bad == 0) {
            _ if self.is_serial => 1,
            _ if !self.keeps_order => self.batches.len(),
            Some(stage) => self.batches.iter().take_while(|batch| batch.stage == Some(stage)).count(),
            None => 1,
        }
    }

    /// Returns how many batches fit in `bytes`, after splitting the first that does not. At least one group is taken.
    fn split_after(&mut self, bytes: usize) -> usize {
        let most = self.ready_batches();
        let mut used = 0;
        for (place, batch) in self.batches.iter_mut().enumerate().take(most) {
            used += BATCH_OVERHEAD;
            let overflowing = batch.groups.iter().position(|group| {
                used += group.size().bytes;
                used > bytes
            });
            match overflowing.map(|groups| groups.max(usize::from(place == 0))) {
                None => {}
                Some(0) => return place,
                Some(groups) if groups == batch.groups.len() => return place + 1,
                Some(groups) => {
                    let rest = Batch { stage: batch.stage, ..Batch::closed(batch.groups.split_off(groups)) };
                    self.batches.insert(place + 1, rest);
                    return place + 1;
                }
            }
        }
        most
    }

    /// Takes the fates of the first batches. Unless all of these committed, they must be those of every signed batch.
    ///
    /// A group may need those before it, as a payment needs a donation. So its rejection stands only if all of them had
    /// been settled by then.
    pub fn settle(&mut self, fates: Vec<Fate>) -> Vec<BadLine> {
        let mut batches = std::mem::take(&mut self.batches).into_iter();
        let mut bad = Vec::new();
        let mut last_commit = self.last_commit;
        for (fate, Batch { groups, .. }) in fates.into_iter().zip(&mut batches) {
            match fate {
                Fate::Committed(version) => {
                    self.imported += groups.iter().map(|group| group.rows.len() as u64).sum::<u64>();
                    last_commit = last_commit.max(Some(version));
                }
                Fate::Rejected(..) if groups.len() > 1 => self.retry_in_parts(groups),
                Fate::Rejected(at, why) if self.batches.is_empty() && last_commit < Some(at) => {
                    bad.extend(self.give_up(&groups[0], &why));
                }
                Fate::Rejected(..) | Fate::Expired => self.batches.push(Batch::closed(groups)),
            }
        }
        self.batches.extend(batches);
        self.last_commit = last_commit.filter(|_| self.signed_batches() > 0);
        bad
    }

    fn retry_in_parts(&mut self, mut groups: Vec<Group>) {
        let part = groups.len().div_ceil(PARTS);
        while !groups.is_empty() {
            self.batches.push(Batch::closed(groups.drain(..part.min(groups.len())).collect()));
        }
    }

    fn give_up(&mut self, group: &Group, why: &str) -> Vec<BadLine> {
        self.bad += group.lines.len() as u64;
        let why = match group.lines[..] {
            [first, _, ..] => format!("the group of line {first} is left out: {why}"),
            _ => why.into(),
        };
        group.lines.iter().map(|&line| BadLine { line, why: why.clone() }).collect()
    }
}
