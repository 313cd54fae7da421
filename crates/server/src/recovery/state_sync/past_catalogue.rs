//! Finds the catalogue of a past height, which a state must have if it is to be built for that height.
//!
//! A reply proves only the newest catalogue. But each change of it is an enacted proposal or the end of a job, whose rows can be
//! read as of any height, or an epoch with new rules. Applying those in order to the network's first catalogue gives the
//! catalogue of that height.

use std::collections::BTreeMap;
use troth_database::{StateBuilderError, StoreError};
use troth_model::{
    Catalogue, Cell, Change, ColumnId, Condition, EpochProof, Height, Job, JobStatus, Notice, Order, Proposal, Rows,
    Rules, Scan, SchemaChange, TableId, Version, Versions, row,
    system::{jobs, proposals},
    wire,
};

use crate::Error;

pub struct PastCatalogue {
    /// The first that has a table of proposals, if the height has one.
    first: Catalogue,
    /// By their heights, and their positions in those blocks. New rules come before a block's first transaction.
    events: BTreeMap<(Height, Option<Version>), Event>,
}

enum Event {
    Rules(u16),
    /// A proposal's change of the schema, and the notice that it sets. The first notice adds a table.
    Enacted(Option<SchemaChange>, Option<u16>),
    Concluded(Job),
}

impl PastCatalogue {
    /// From the network's `first` catalogue, and the `proofs` of at least those epochs that have ended by `height`.
    pub fn after(first: &Catalogue, proofs: &[EpochProof], height: Height) -> Self {
        // The closing block of rules 1 adds its tables itself. Later rules come with their epoch's first block.
        let is_closed = proofs.first().is_some_and(|proof| proof.header.height <= height);
        let first = is_closed.then(|| first.upgraded()).flatten().unwrap_or_else(|| first.clone());
        let begun = proofs.iter().take_while(|proof| proof.header.height < height);
        let events = begun.map(|proof| ((proof.header.height.next(), None), Event::Rules(proof.next.rules)));
        Self { first, events: events.collect() }
    }

    pub fn first(&self) -> &Catalogue {
        &self.first
    }

    /// The scans whose rows, as of the height, must all be given to [`Self::add`]. There are none if the schema cannot change.
    pub fn scans(&self) -> Vec<Scan> {
        let is_enacted = Condition::Not(Condition::IsNull(proposals::ENACTED_AT).into());
        let is_concluded = Condition::Or([JobStatus::Done, JobStatus::Failed].map(JobStatus::condition).into());
        let scan = |(name, condition)| {
            let (id, table) = self.first.find(name)?;
            let rows = Some(Rows { order: Order::total([], table, Versions::All), limit: None });
            Some(Scan { versions: Versions::All, rows, ..Scan::new(id, condition) })
        };
        [(proposals::NAME, is_enacted), (jobs::NAME, is_concluded)].into_iter().filter_map(scan).collect()
    }

    pub fn add(&mut self, table: TableId, row: &[Cell]) -> Result<(), Error> {
        let unknown = |_| Error::Failed("the network has changed its schema in an unknown format; update Troth".into());
        let event = if self.first.table(table).is_some_and(|table| table.name == jobs::NAME) {
            Event::Concluded(Job::from_row(row).map_err(unknown)?)
        } else {
            let encoded = row::cell(row, proposals::ENCODED).bytes().unwrap_or_default();
            let proposal: Proposal = wire::decode(encoded, row::BYTES_MAX, "proposal").map_err(unknown)?;
            let changes = || proposal.changes.iter();
            Event::Enacted(changes().find_map(Change::schema).cloned(), changes().find_map(Change::notice))
        };
        let since = Version(row::cell(row, ColumnId::SINCE).int().unwrap_or_default());
        self.events.insert((since.height(), Some(since)), event);
        Ok(())
    }

    pub fn finish(self) -> Result<Catalogue, Error> {
        let mut enacted = Vec::new();
        self.events.into_iter().try_fold(self.first, |catalogue, ((height, _), event)| match event {
            Event::Rules(version) if version == catalogue.rules().version => Ok(catalogue),
            Event::Rules(version) => {
                let rules = Rules::of_version(version).map_err(troth_node::Error::from)?;
                catalogue.under_rules(rules, &enacted).map_err(|error| Error::Failed(error.to_string()))
            }
            Event::Enacted(change, notice) => {
                let changed = change.as_ref().map(|change| change.apply_at(&catalogue, height)).transpose();
                let catalogue = changed.map_err(StateBuilderError::from)?.unwrap_or(catalogue);
                enacted.extend(change);
                Ok(notice.and_then(|seconds| Notice::add_table(&catalogue, seconds)).unwrap_or(catalogue))
            }
            Event::Concluded(job) => Ok(job.conclude(&catalogue).map_err(StoreError::from)?),
        })
    }
}
