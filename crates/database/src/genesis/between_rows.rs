//! Checking the rules that compare a row with others, which needs the finished state.
//!
//! Rows that agree in the columns of those rules pass or fail together, and millions may share a few parents. So only a
//! *sample* is kept until the state is built: about one row for each combination of values.

use super::{
    StateBuilderError,
    spill::{Destination, Spill},
};
use crate::{
    State,
    execute::{Failure, rules, tables::Tables},
};
use foldhash::HashSet;
use rayon::prelude::*;
use std::{collections::BTreeSet, io};
use troth_model::{
    ColumnId, RuleKind, Table, TableId, Version,
    row::{self, Cells},
};
use troth_trie::Shape;

/// What a set or a list takes for each byte string, apart from its bytes.
const ENTRY_BYTES: usize = 64;

pub struct Sample {
    /// `None` if the table has no such rule.
    columns: Option<BTreeSet<ColumnId>>,
    /// Combinations that are in the sample. Forgetting one costs only a second check.
    seen: HashSet<Vec<u8>>,
    seen_bytes: usize,
    rows: Spill,
}

impl Sample {
    pub fn new(table: &Table) -> Self {
        let lists: Vec<_> = table.rules.iter().filter_map(|rule| columns_between_rows(&rule.kind)).collect();
        let columns = (!lists.is_empty()).then(|| BTreeSet::from_iter(lists.concat()));
        Self { columns, seen: HashSet::default(), seen_bytes: 0, rows: Spill::default() }
    }

    /// `shape` is that of any of the table's tries.
    pub fn add(&mut self, shape: &Shape, rows: &[&[u8]], to: Destination, bytes_max: usize) -> io::Result<()> {
        let Some(columns) = &self.columns else { return Ok(()) };
        let (mut new, mut row) = (Vec::new(), Cells::new());
        for &bytes in rows {
            if self.seen_bytes > bytes_max {
                self.seen.clear();
                self.seen_bytes = 0;
            }
            if shape.read_row(bytes, &mut row).is_err() {
                row.clear();
            }
            let combination = row::encode(&columns.iter().map(|&column| row::cell(&row, column)).collect::<Cells>());
            let combination_bytes = combination.len() + ENTRY_BYTES;
            if self.seen.insert(combination) {
                self.seen_bytes += combination_bytes;
                new.push(bytes);
            }
        }
        self.rows.add_run(shape, &new, to).and_then(|()| self.rows.sync())
    }

    pub fn check(mut self, state: &State, id: TableId, chunk_bytes: usize) -> Result<(), StateBuilderError> {
        let mut chunk = Vec::new();
        let mut bytes = 0;
        for mut run in self.rows.take_runs() {
            while let Some(row) = run.next_row()? {
                bytes += row.len() + ENTRY_BYTES;
                chunk.push(row.to_vec());
                if bytes >= chunk_bytes {
                    check(state, id, &std::mem::take(&mut chunk))?;
                    bytes = 0;
                }
            }
        }
        check(state, id, &chunk)
    }
}

fn check(state: &State, id: TableId, rows: &[Vec<u8>]) -> Result<(), StateBuilderError> {
    let table = state.catalogue().table(id).expect("every sample has a table");
    let check_one = |tables: &mut Tables, bytes: &Vec<u8>| {
        tables.begin(Version::default(), u64::MAX);
        let row = row::decode(table, bytes)?;
        tables.balances.note(id, table, &row, 0);
        rules::fits_among_others(tables, id, &row).and_then(|()| tables.end())
    };
    let checked = rows.par_iter().with_min_len(256).try_for_each_init(|| Tables::new(state), check_one);
    checked.map_err(|failure| match failure {
        Failure::Rejected(reason) | Failure::Aborted(reason) => reason.into(),
        Failure::Store(error) => error.into(),
    })
}

/// The columns by which a rule compares a row with others, if it does.
fn columns_between_rows(rule: &RuleKind) -> Option<&[ColumnId]> {
    match rule {
        RuleKind::Unique(columns)
        | RuleKind::UniqueIgnoringCase { columns, .. }
        | RuleKind::UniqueIgnoringUnicodeCase { columns, .. }
        | RuleKind::References { columns, .. } => Some(columns),
        RuleKind::Balance(balance) => Some(&balance.group_by),
        RuleKind::System
        | RuleKind::NoUpdate
        | RuleKind::NoDelete
        | RuleKind::NoUpdateOf(_)
        | RuleKind::Actions(_)
        | RuleKind::OwnedBy(_)
        | RuleKind::Check(_)
        | RuleKind::TextCheck { .. } => None,
    }
}
