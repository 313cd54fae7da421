//! The unit that an import sends: lines that go in one transaction. Unless a rule binds it to others, each line is a group.

use super::{scratch::Items, source::Line};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{io, ops::Add};
use troth_model::{SignedTransaction, Value};

/// The most that one transaction is asked to hold. The rows keep an ordinary table within the limit on work, and the
/// bytes leave room for the signature and the other fields.
pub const GROUP_MAX: Size = Size { rows: 5000, bytes: SignedTransaction::BYTES_MAX - (1 << 10) };

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Group {
    pub lines: Vec<u64>,
    pub rows: Vec<Vec<Value>>,
}

#[derive(Clone, Copy, Default)]
pub struct Size {
    pub rows: usize,
    pub bytes: usize,
}

/// A group as it stands in the file.
pub struct Gathered {
    pub number: u64,
    pub stage: u64,
    pub readable: Group,
    pub unreadable_lines: u64,
}

/// Reads lines that are sorted by their groups.
pub struct Groups {
    lines: Items<Line>,
    next: Option<Line>,
}

impl Groups {
    pub fn new(mut lines: Items<Line>) -> io::Result<Self> {
        Ok(Self { next: lines.read()?, lines })
    }

    pub fn read(&mut self) -> io::Result<Option<Gathered>> {
        let Some(&Line { group, stage, .. }) = self.next.as_ref() else { return Ok(None) };
        let mut gathered = Gathered { number: group, stage, readable: Group::default(), unreadable_lines: 0 };
        while let Some(line) = self.next.take_if(|line| line.group == group) {
            match line.row {
                Ok(row) => {
                    gathered.readable.lines.push(line.number);
                    gathered.readable.rows.push(row);
                }
                Err(_) => gathered.unreadable_lines += 1,
            }
            self.next = self.lines.read()?;
        }
        Ok(Some(gathered))
    }
}

impl Group {
    pub fn size(&self) -> Size {
        self.rows.iter().fold(Size::default(), |size, row| size + Size::of(row))
    }
}

impl Size {
    pub fn of(row: &[Value]) -> Self {
        Self { rows: 1, bytes: borsh::object_length(row).expect("a record's length is bounded") }
    }

    pub fn fits(self, limit: Self) -> bool {
        self.rows <= limit.rows && self.bytes <= limit.bytes
    }
}

impl Add for Size {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { rows: self.rows + other.rows, bytes: self.bytes + other.bytes }
    }
}
