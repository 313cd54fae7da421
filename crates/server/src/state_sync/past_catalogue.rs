//! Finds the catalogue of a past height, which a state must have if it is to be built for that height.
//!
//! A reply proves only the newest catalogue. But each change of the schema is an enacted proposal, whose row can be read as
//! of any height. Applying those changes to the network's first catalogue gives the catalogue of that height. The proofs of
//! epochs say where the rules changed between them.

use troth_database::StateBuilderError;
use troth_model::{
    Catalogue, Cell, Change, Condition, EpochProof, Height, Order, Proposal, Rows, Rules, Scan, SchemaChange, Versions,
    row, system::proposals, wire,
};

use crate::Error;

pub struct PastCatalogue {
    /// The first that has a table of proposals, if the height has one.
    first: Catalogue,
    /// The rules of each epoch after the first that has begun by the height.
    later_rules: Vec<u16>,
    enacted: Vec<SchemaChange>,
}

impl PastCatalogue {
    /// From the network's `first` catalogue, and the `proofs` of at least those epochs that have ended by `height`.
    pub fn after(first: &Catalogue, proofs: &[EpochProof], height: Height) -> Self {
        // The closing block of rules 1 adds its tables itself. Later rules come with their epoch's first block.
        let is_closed = proofs.first().is_some_and(|proof| proof.header.height <= height);
        let first = is_closed.then(|| first.upgraded()).flatten().unwrap_or_else(|| first.clone());
        let begun = proofs.iter().take_while(|proof| proof.header.height < height);
        Self { first, later_rules: begun.map(|proof| proof.next.rules).collect(), enacted: Vec::new() }
    }

    pub fn first(&self) -> &Catalogue {
        &self.first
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
        let mut catalogue = self.first.after(&self.enacted).map_err(StateBuilderError::from)?;
        for version in self.later_rules {
            let rules = Rules::of_version(version).map_err(troth_node::Error::from)?;
            if rules != catalogue.rules() {
                let evolved = catalogue.evolve(rules, catalogue.tables().into());
                catalogue = evolved.map_err(|error| Error::Failed(error.to_string()))?;
                catalogue = catalogue.after(&self.enacted).map_err(StateBuilderError::from)?;
            }
        }
        Ok(catalogue)
    }
}
