//! Finds the catalogue of a past height, which a state must have if it is to be built for that height.
//!
//! A reply proves only the newest catalogue. But each change of the schema is an enacted proposal, whose row can be read as
//! of any height. Applying those changes to the network's first catalogue gives the catalogue of that height.

use troth_database::StateBuilderError;
use troth_model::{
    Catalogue, Cell, Change, Condition, Order, Proposal, Rows, Scan, SchemaChange, Versions, row, system::proposals,
    wire,
};

use crate::Error;

pub struct PastCatalogue {
    first: Catalogue,
    enacted: Vec<SchemaChange>,
}

impl PastCatalogue {
    pub fn new(first: Catalogue) -> Self {
        Self { first, enacted: Vec::new() }
    }

    /// The scan whose rows, as of the height, must all be given to [`Self::add`]. There is none if the schema cannot change.
    pub fn scan(&self) -> Option<Scan> {
        let (id, table) = self.first.find(proposals::NAME)?;
        let rows = Some(Rows { order: Order::total([], table, Versions::All), limit: None });
        let is_enacted = Condition::Not(Condition::IsNull(proposals::ENACTED_AT).into());
        Some(Scan { versions: Versions::All, rows, ..Scan::new(id, is_enacted) })
    }

    pub fn add(&mut self, row: &[Cell]) -> Result<(), Error> {
        let encoded = row::cell(row, proposals::ENCODED).bytes().unwrap_or_default();
        let proposal: Proposal = wire::decode(encoded, row::BYTES_MAX, "proposal").map_err(|_| {
            Error::Failed("the network has enacted a proposal in an unknown format; update Troth".into())
        })?;
        for change in proposal.changes {
            if let Change::Schema(change) = change {
                self.enacted.push(change);
            }
        }
        Ok(())
    }

    pub fn finish(self) -> Result<Catalogue, Error> {
        Ok(self.first.after(&self.enacted).map_err(StateBuilderError::from)?)
    }
}
