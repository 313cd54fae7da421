//! How far an import has come. Every line up to `last_line` is imported, bad, or in one of the batches.
//!
//! A receipt names the rule that was broken but not the line, so a rejected batch is split until a line stands alone.

use super::window::{ENVELOPE_BYTES, TRANSACTION_OVERHEAD};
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
    /// Whether a round is a single batch. A rule on a group's totals needs that, since a later line that committed first could
    /// get a sound one rejected, as a payment does that uses up the money.
    #[borsh(skip)]
    pub keeps_order: bool,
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
        let mut batch =
            self.batches.pop_if(|last| last.is_open()).unwrap_or(Batch { room: BATCH_BYTES, ..Batch::default() });
        batch.room = batch.room.saturating_sub(borsh::object_length(&row).unwrap_or(usize::MAX));
        batch.lines.push(line);
        batch.rows.push(row);
        self.batches.push(batch);
        None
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
        let (mut used, most) = (0usize, if self.keeps_order { 1 } else { ROUND_MAX });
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
            let part_rows = match fate {
                Fate::Committed(version) => {
                    self.imported += rows.len() as u64;
                    last_commit = last_commit.max(Some(version));
                    continue;
                }
                Fate::Rejected(at, why) if rows.len() == 1 && self.batches.is_empty() && last_commit < Some(at) => {
                    bad.push(self.give_up(lines[0], why));
                    continue;
                }
                Fate::Rejected(..) => rows.len().div_ceil(PARTS),
                Fate::Expired => rows.len(),
            };
            let parts = lines.chunks(part_rows).zip(rows.chunks(part_rows));
            self.batches.extend(parts.map(|(lines, rows)| Batch {
                lines: lines.into(),
                rows: rows.into(),
                ..Batch::default()
            }));
        }
        self.batches.extend(batches);
        bad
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
