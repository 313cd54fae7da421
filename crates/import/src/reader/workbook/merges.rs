//! Cells that are merged down several rows. A workbook has their value only in the first.

use crate::reader::record::{MergedCell, Record};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Merges {
    /// The last line of each, by its first line and its field.
    ends: BTreeMap<(u64, usize), u64>,
    /// Those that have begun, each with its last line.
    open: Vec<(u64, MergedCell)>,
}

impl Merges {
    pub fn add(&mut self, first_line: u64, last_line: u64, field: usize) {
        self.ends.extend((last_line > first_line).then_some(((first_line, field), last_line)));
    }

    /// Tells the record which of its empty fields lie under a merged cell. The records must come in order.
    pub fn mark(&mut self, record: &mut Record) {
        let line = record.line;
        self.open.retain(|(last_line, _)| *last_line >= line);
        let cells = self.open.iter().map(|(_, cell)| cell);
        record.merged = cells.filter(|cell| !record.is_filled(cell.field)).cloned().collect();
        for (&(_, field), &last_line) in self.ends.range((line, 0)..(line + 1, 0)) {
            if record.is_filled(field) {
                let cell = MergedCell { field, line, text: record.bytes(field).into(), form: record.form(field) };
                self.open.retain(|(_, other)| other.field != field);
                self.open.push((last_line, cell));
            }
        }
    }
}
