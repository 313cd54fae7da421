//! The ids and UUIDs of a table's first rows. Every party that loads the same files gets the same ones.
//!
//! A value is made from the row's number in its file. It differs from that only if an earlier row has it, so that the files
//! of an existing network still yield its first state.

use anyhow::{Context, Result, ensure};
use std::{
    borrow::Cow,
    collections::{BTreeMap, HashSet},
};
use troth_model::{Domain, Table, Type, Uuid, Value, digest, wire};

/// No file has more rows, so a greater id is no row's number.
const NUMBERS_MAX: usize = 1 << 30;

pub struct Generated {
    /// By the places of their columns.
    identities: BTreeMap<usize, Identity>,
    /// They are kept only for a table with several files, since those of one file all differ.
    uuids: Option<HashSet<[u8; 16]>>,
}

#[derive(Default)]
struct Identity {
    /// A bit for each id below [`NUMBERS_MAX`].
    taken: Vec<u64>,
    greatest: i64,
}

impl Generated {
    pub fn new(has_several_files: bool) -> Self {
        Self { identities: BTreeMap::new(), uuids: has_several_files.then(HashSet::new) }
    }

    /// The file's row of this `number`, with its placeholders filled in.
    pub fn fill<'r>(&mut self, table: &Table, number: i64, row: &'r [Value]) -> Result<Cow<'r, [Value]>> {
        let mut filled = Cow::Borrowed(row);
        for (place, column) in table.declared().iter().enumerate() {
            if !column.is_placeholder(row[place].cell()) {
                if let (true, Value::Int(given)) = (column.is_identity(), &row[place]) {
                    self.identities.entry(place).or_default().take(*given);
                }
                continue;
            }
            ensure!(
                !column.kind.is_time(),
                "column {}: no block dates the first rows, so give its value in the file",
                column.name
            );
            filled.to_mut()[place] = if column.kind == Type::Uuid {
                let mut drawn = digest(Domain::Uuid, &wire::encode(&(&table.name, &column.name, number, row)));
                while self.uuids.as_mut().is_some_and(|uuids| !uuids.insert(Uuid::from_random(drawn).0)) {
                    drawn = digest(Domain::Uuid, &drawn.0);
                }
                Value::Bytes(Uuid::from_random(drawn).0.into())
            } else {
                let id = self.identities.entry(place).or_default().next(number);
                id.with_context(|| format!("column {}: no id is left", column.name))?.into()
            };
        }
        Ok(filled)
    }
}

impl Identity {
    fn next(&mut self, number: i64) -> Option<i64> {
        if self.take(number) { Some(number) } else { self.greatest.checked_add(1).inspect(|&id| _ = self.take(id)) }
    }

    /// Returns whether it was free.
    fn take(&mut self, id: i64) -> bool {
        self.greatest = self.greatest.max(id);
        let Some(id) = usize::try_from(id).ok().filter(|&id| id < NUMBERS_MAX) else { return true };
        let (word, bit) = (id / 64, 1 << (id % 64));
        self.taken.resize(self.taken.len().max(word + 1), 0);
        let is_free = self.taken[word] & bit == 0;
        self.taken[word] |= bit;
        is_free
    }
}
