//! What an import is to send, and in which order. It depends only on the file and on the table at one height, so a run
//! that resumes finds the same plan.

use super::{
    gather,
    groups::Groups,
    ledger::{self, Ledger},
    repeats,
    schedule::{Schedule, schedule},
    scratch::Run,
    snapshot::Snapshot,
    source::{Line, Source},
};
use anyhow::Result;
use borsh::BorshSerialize;
use std::{
    io::{self, BufWriter},
    path::Path,
};
use troth_database::Rehearsal;
use troth_model::TableId;

pub struct Plan {
    pub lines: Run<Line>,
    /// Whether a group can depend on those of earlier stages.
    pub keeps_order: bool,
    /// How many lines are left out because the table holds them.
    pub stored_lines: u64,
    /// How many lines the servers are expected to reject, and the first of them.
    pub doomed: Option<(u64, u64)>,
}

impl Plan {
    /// Plans the `lines` of the source. It fails if some group could not be stored whole. Scratch files are made in `dir`.
    pub async fn make(
        source: &Source,
        lines: Run<Line>,
        id: TableId,
        snapshot: Snapshot<'_>,
        skips_stored: bool,
        dir: &Path,
    ) -> Result<Self> {
        let table = snapshot.table;
        let mut lines = gather::gather(table, source, lines, dir)?;
        let mut stored_lines = 0;
        if let Some(key) = repeats::lookup_key(table, &source.filled_places).filter(|_| skips_stored)
            && !snapshot.is_empty().await?
        {
            (lines, stored_lines) = repeats::without_stored(snapshot, key, lines.items(), dir).await?;
        }
        let constraints = Vec::from_iter(ledger::constraints(id, table));
        let keeps_order = !constraints.is_empty();
        let mut doomed = None;
        if keeps_order {
            let (ledger, postings) = Ledger::open(constraints, &lines, snapshot, dir).await?;
            Schedule { lines, doomed } = schedule(ledger, lines.items(), postings, dir)?;
        }
        if keeps_order || gather::equations(table).next().is_some() {
            let rehearsal = Rehearsal::new((*snapshot.light_client.catalogue()).clone(), id)?;
            gather::limit_work(Groups::new(lines.items())?, &rehearsal)?;
        }
        Ok(Self { lines, keeps_order, stored_lines, doomed })
    }

    pub fn groups(&self) -> io::Result<Groups> {
        Groups::new(self.lines.items())
    }

    /// It covers only the columns that the file fills, since the table may gain others.
    pub fn hash(&self, filled_places: &[usize]) -> io::Result<[u8; 32]> {
        let mut hasher = BufWriter::new(blake3::Hasher::new());
        for line in self.lines.items() {
            let Line { group, number, row, .. } = line?;
            (group, number, row.is_ok()).serialize(&mut hasher)?;
            let mut values = row.iter().flat_map(|row| filled_places.iter().map(|&place| &row[place]));
            values.try_for_each(|value| value.serialize(&mut hasher))?;
        }
        filled_places.serialize(&mut hasher)?;
        Ok(hasher.into_inner()?.finalize().into())
    }
}
