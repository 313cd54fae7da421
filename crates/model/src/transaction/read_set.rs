//! What a transaction read, and which later writes conflict with that.
//!
//! Servers are told the *conditions* that were read, not the rows found, so a row that enters or leaves a range is a
//! conflict too. Every row carries its versions and summaries bound them, so the check is a scan like any other.
//! It never walks the blocks in between.

use crate::{Cell, ColumnId, Condition, Cursor, Era, Height, Match, Summary, TableId, Version, row};
use borsh::{BorshDeserialize, BorshSerialize};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reads {
    /// The height whose state they all showed.
    pub height: Height,
    pub ranges: Vec<Range>,
}

/// The rows of a table that meet a condition.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Range {
    pub table: TableId,
    pub condition: Condition,
    /// Where a limit ended the read. What comes after was not seen, and may change freely.
    pub last: Option<Cursor>,
}

impl Era {
    /// A live row was last touched when it was written, and an old one when it was replaced.
    fn touched(self) -> ColumnId {
        match self {
            Self::Live => ColumnId::SINCE,
            Self::History => ColumnId::UNTIL,
        }
    }
}

impl Range {
    /// The version after `height` that put `row` into the range or took it out, if one did.
    pub fn conflict(&self, height: Height, era: Era, row: &[Cell]) -> Option<Version> {
        let touched = Version(row::cell(row, era.touched()).int()?);
        let holds = |row: &[Cell]| self.condition.selects(row) && self.last.iter().all(|last| last.reaches(row));
        // A reader of old versions may care how the row looks now, and any reader how it looked while it was live.
        let mut while_live = row::Cells::from_slice(row);
        while_live[ColumnId::UNTIL.index()] = Cell::Null;
        (touched.height() > height && (holds(row) || holds(&while_live))).then_some(touched)
    }

    /// Whether any row of `summary` may have a [`Self::conflict`].
    pub fn may_conflict(&self, height: Height, era: Era, summary: &mut Summary) -> bool {
        let unchanged = Cell::Int(Version::end_of(height).0);
        if summary.bounds(era.touched()).is_some_and(|touched| touched.greatest <= unchanged) {
            return false;
        }
        summary.set(ColumnId::UNTIL, None);
        self.condition.judge(summary) != Match::None && self.last.iter().all(|last| last.judge(summary) != Match::None)
    }
}
