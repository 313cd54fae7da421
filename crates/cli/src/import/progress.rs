//! How far an import has come. Every line up to `last_line` is imported, bad, or in one of the batches.
//!
//! A receipt names the rule that was broken but not the line, so a rejected batch is split until a line stands alone.

use super::{
    groups::Groups,
    window::{ENVELOPE_BYTES, TRANSACTION_OVERHEAD},
};
use borsh::{BorshDeserialize, BorshSerialize};
use troth_model::{Value, Version};

/// A batch is closed once it has this many rows or bytes. One more row of any size still fits in a transaction.
const BATCH_ROWS: usize = 2000;
const BATCH_BYTES: usize = 200 << 10;
/// The file is read on while there are fewer batches than this.
const BATCHES_AHEAD: usize = 8;
/// Each holds a connection.
const ROUND_MAX: usize = 256;
/// Three rounds narrow a full batch down to a line.
const PARTS: usize = 16;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Progress {
    pub last_line: u64,
    pub imported: u64,
    pub bad: u64,
    /// In the order of their lines.
    batches: Vec<Batch>,
    /// If the table has a rule on a group's totals, a round is a single batch, since a later line that committed first could
    /// get a sound one rejected, as a payment does that uses up the money.
    #[borsh(skip)]
    pub groups: Groups,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Batch {
    lines: Vec<u64>,
    pub rows: Vec<Vec<Value>>,
    /// Once there is one, the rows may be sent in no other transaction until this one's fate is proven.
    pub signed: Option<Vec<u8>>,
    /// How many more bytes may join it.
    room: usize,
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
    fn is_open(&self) -> bool {
        self.signed.is_none() && self.room > 0 && self.rows.len() < BATCH_ROWS
    }
}

impl Progress {
    /// Whether lines were read and all of them are settled. A run stores that only when it can read no further.
    pub fn has_ended(&self) -> bool {
        self.last_line > 0 && self.batches.is_empty()
    }

    pub fn wants_more(&self) -> bool {
        self.batches.len() < BATCHES_AHEAD || self.batches.last().is_some_and(Batch::is_open)
    }

    /// Takes the next line of the file, or why it could not be read.
    pub fn take(&mut self, line: u64, row: Result<Vec<Value>, String>) -> Option<BadLine> {
        self.last_line = line;
        let row = match row {
            Ok(row) => row,
            Err(why) => return Some(self.give_up(line, why)),
        };
        let mut batch = self.batches.pop_if(|last| last.is_open()).unwrap_or_else(|| self.open_batch_for(&row));
        batch.room = batch.room.saturating_sub(borsh::object_length(&row).unwrap_or(usize::MAX));
        batch.lines.push(line);
        batch.rows.push(row);
        self.batches.push(batch);
        None
    }

    /// The new batch takes over the rows at the end of the last one that belong with `row`.
    fn open_batch_for(&mut self, row: &[Value]) -> Batch {
        let mut batch = Batch { room: BATCH_BYTES, ..Batch::default() };
        if let Some(last) = self.batches.last_mut().filter(|last| last.signed.is_none()) {
            last.rows.push(row.to_vec());
            let cut = self.groups.last_cut(&last.rows, last.lines.len());
            last.rows.pop();
            let bytes = borsh::object_length(&last.rows[cut..]).unwrap_or(usize::MAX);
            if cut < last.rows.len() && bytes < BATCH_BYTES {
                (batch.lines, batch.rows) = (last.lines.split_off(cut), last.rows.split_off(cut));
                (batch.room, last.room) = (BATCH_BYTES - bytes, 0);
            }
        }
        batch
    }

    /// The batches to send next: those that an earlier run signed, or else as many rows as `window_bytes` allow.
    ///
    /// Those that were sent together must be settled together, since a later one may have ended before an earlier one.
    pub fn round(&mut self, window_bytes: usize) -> impl Iterator<Item = &mut Batch> {
        let signed = self.batches.iter().rposition(|batch| batch.signed.is_some());
        let count = signed.map_or_else(|| self.split_after(window_bytes), |last| last + 1);
        self.batches.iter_mut().take(count)
    }

    /// Returns how many batches fit in `bytes`, after splitting the first that does not. At least one row is taken.
    fn split_after(&mut self, bytes: usize) -> usize {
        let (mut used, most) = (0usize, if self.groups.has_rules() { 1 } else { ROUND_MAX });
        for (place, batch) in self.batches.iter_mut().enumerate().take(most) {
            used += TRANSACTION_OVERHEAD + ENVELOPE_BYTES;
            let overflowing = batch.rows.iter().position(|row| {
                used = used.saturating_add(borsh::object_length(row).unwrap_or(usize::MAX));
                used > bytes
            });
            match overflowing.map(|rows| rows.max(usize::from(place == 0))) {
                None => {}
                Some(0) => return place,
                Some(rows) if rows == batch.rows.len() => return place + 1,
                Some(rows) => {
                    let rows = self.groups.last_cut(&batch.rows, rows);
                    let (lines, rows) = (batch.lines.split_off(rows), batch.rows.split_off(rows));
                    let rest = Batch { lines, rows, signed: None, room: std::mem::take(&mut batch.room) };
                    self.batches.insert(place + 1, rest);
                    return place + 1;
                }
            }
        }
        self.batches.len().min(most)
    }

    /// Takes the fate of each batch of the round.
    ///
    /// A line may need those before it, as a payment needs a donation. So its rejection stands only if all of them had
    /// been settled by then.
    pub fn settle(&mut self, fates: Vec<Fate>) -> Vec<BadLine> {
        let (mut batches, mut bad, mut last_commit) = (std::mem::take(&mut self.batches).into_iter(), Vec::new(), None);
        for (fate, Batch { lines, rows, .. }) in fates.into_iter().zip(&mut batches) {
            let mut ends = match fate {
                Fate::Committed(version) => {
                    self.imported += rows.len() as u64;
                    last_commit = last_commit.max(Some(version));
                    continue;
                }
                Fate::Rejected(at, why) if rows.len() == 1 && self.batches.is_empty() && last_commit < Some(at) => {
                    bad.push(self.give_up(lines[0], why));
                    continue;
                }
                Fate::Rejected(..) => self.cuts_of_rejected(&rows),
                Fate::Expired => Vec::new(),
            };
            ends.push(rows.len());
            let mut start = 0;
            for end in ends {
                let (lines, rows) = (lines[start..end].into(), rows[start..end].into());
                self.batches.push(Batch { lines, rows, ..Batch::default() });
                start = end;
            }
        }
        self.batches.extend(batches);
        bad
    }

    /// There is at least one cut, unless there is only one row. So a group is split once it has been rejected alone.
    fn cuts_of_rejected(&self, rows: &[Vec<Value>]) -> Vec<usize> {
        let (best, mut cuts) = (self.groups.best_cuts(rows, 1..=rows.len().saturating_sub(1)), Vec::new());
        for &cut in &best {
            if cut - cuts.last().unwrap_or(&0) >= rows.len().div_ceil(PARTS) {
                cuts.push(cut);
            }
        }
        if cuts.is_empty() {
            cuts.extend(best.last());
        }
        cuts
    }

    fn give_up(&mut self, line: u64, why: String) -> BadLine {
        self.bad += 1;
        BadLine { line, why }
    }
}

#[test]
fn a_line_that_was_rejected_before_an_earlier_one_committed_is_tried_again() {
    let mut progress = Progress::default();
    (2..6).for_each(|line| assert_eq!(progress.take(line, Ok(vec![Value::Null])), None));
    let rejected = |at| Fate::Rejected(Version(at), "no".into());
    let mut bad_lines = |fates| Vec::from_iter(progress.settle(fates).iter().map(|bad| bad.line));
    assert!(bad_lines(vec![rejected(1)]).is_empty());
    assert_eq!(bad_lines(vec![rejected(2), Fate::Committed(Version(4)), rejected(3), rejected(5)]), [2]);
    assert!(bad_lines(vec![Fate::Expired, rejected(6)]).is_empty());
    assert_eq!(bad_lines(vec![Fate::Committed(Version(7)), rejected(8)]), [5]);
    assert_eq!((progress.imported, progress.bad, progress.round(usize::MAX).count()), (2, 2, 0));
}

#[test]
fn rounds_of_any_size_take_each_line_once_and_in_order() {
    for window_bytes in [0, 5000, 64 << 10, 1 << 20] {
        let (mut progress, mut sent) = (Progress::default(), Vec::new());
        (0..4500).for_each(|line| assert_eq!(progress.take(line, Ok(vec![(line as i64).into()])), None));
        while progress.imported < 4500 {
            let mut fates = Vec::new();
            for batch in progress.round(window_bytes) {
                assert!(batch.lines.iter().map(|&line| vec![Value::from(line as i64)]).eq(batch.rows.clone()));
                sent.extend(batch.lines.clone());
                batch.signed = Some(Vec::new());
                fates.push(Fate::Committed(Version(1)));
            }
            // A run that resumes with another window sends the same round.
            assert!(
                !fates.is_empty() && [0, usize::MAX].map(|bytes| progress.round(bytes).count()) == [fates.len(); 2]
            );
            progress.settle(fates);
        }
        assert!(sent.into_iter().eq(0..4500));
    }
}

/// Imports rows of an entry, an amount and any more columns, where each entry must sum to 0. Returns the bad lines.
#[cfg(test)]
fn import_double_entries(rows: &[Vec<Value>], groups: Groups, window_bytes: usize) -> Vec<u64> {
    let (mut progress, mut unread, mut bad) =
        (Progress { groups, ..Progress::default() }, rows.iter().zip(0..), Vec::new());
    let mut stored = Vec::new();
    for version in (1..).map(Version) {
        while progress.wants_more()
            && let Some((row, line)) = unread.next()
        {
            assert_eq!(progress.take(line, Ok(row.clone())), None);
        }
        let Some(batch) = progress.round(window_bytes).next() else { break };
        let bytes = borsh::object_length(&batch.rows).unwrap();
        assert!(batch.rows.len() <= BATCH_ROWS && bytes <= window_bytes.min(BATCH_BYTES + 1000));
        let mut sums = std::collections::BTreeMap::<_, i64>::new();
        batch.rows.iter().for_each(|row| *sums.entry(&row[0]).or_default() += row[1].cell().int().unwrap());
        let mut fate = Fate::Rejected(version, "unbalanced".into());
        if sums.values().all(|sum| *sum == 0) {
            assert!(batch.lines.iter().map(|&line| &rows[line as usize]).eq(&batch.rows));
            stored.extend(batch.lines.clone());
            fate = Fate::Committed(version);
        }
        bad.extend(progress.settle(vec![fate]).iter().map(|bad| bad.line));
    }
    assert!(stored.into_iter().eq((0..rows.len() as u64).filter(|line| bad.binary_search(line).is_err())));
    bad
}

/// Q35. The second rule groups by a fund, which changes within entries and not between them.
#[test]
fn only_the_lines_of_an_unbalanced_entry_are_bad_wherever_batches_end() {
    for (legs, padding) in [(3, 0), (7, 300), (150, 0)] {
        let row = |line: i64| {
            let amount = if line % legs == 0 { legs - 1 } else { -1 } + i64::from(line == 2100);
            vec![(line / legs).into(), amount.into(), ((line + 1) / legs).into(), Value::Bytes(vec![0; padding])]
        };
        let rows = Vec::from_iter((0..21_000).map(row));
        for window_bytes in [64 << 10, 1 << 20] {
            for groups in [Groups::by(&[&[0]]), Groups::by(&[&[0], &[2]])] {
                let bad = import_double_entries(&rows, groups, window_bytes);
                assert_eq!(bad, Vec::from_iter(2100..2100 + legs as u64));
            }
        }
    }
}

/// What is left of Q35. All the debits come first, and then all the credits.
#[test]
#[should_panic(expected = "sound lines were called bad")]
fn the_lines_of_an_entry_may_lie_far_apart() {
    let rows = Vec::from_iter((0..2400).map(|line: i64| vec![(line % 1200).into(), (line / 1200 * 2 - 1).into()]));
    assert!(import_double_entries(&rows, Groups::by(&[&[0]]), 1 << 20).is_empty(), "sound lines were called bad");
}
