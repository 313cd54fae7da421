//! A plan belongs to the catalogue that it was made by. Under another, the same text may have other columns, rows or scans.
//!
//! A client learns the network's catalogue only from a reply. So its plans keep their SQL, and are made again if the first
//! reply proves another catalogue.

use std::{sync::Arc, time::Duration};

use troth_model::{Catalogue, Datum, Hash, Timestamp};

use crate::{Command, Dialect, Kind, SqlError, WritePlan, Zone, is_proposal, parse_and_bind};

/// One statement, with all that decides its meaning except the catalogue.
#[derive(Debug, PartialEq, Eq)]
pub struct Sql {
    pub text: String,
    pub parameters: Vec<Datum>,
    /// The parameters' types, if a client declared them or [`crate::describe`] found them. Their values may then be text.
    pub kinds: Vec<Kind>,
    pub zone: Zone,
    /// What `now()` gives in a query of the present, if not the date of the block that it reads.
    pub now: Option<Timestamp>,
}

/// What a statement comes to under one catalogue.
#[derive(Debug)]
pub struct Planned {
    pub command: Result<Command, SqlError>,
    /// Whether a newer catalogue might give another result, which no reply would correct. That is so for many errors, and
    /// for the writes that depend on the schema but read nothing before they are signed.
    pub needs_newest_catalogue: bool,
}

/// What a plan was made from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Provenance {
    sql: Arc<Sql>,
    catalogue: Hash,
    /// How long the statement has waited for that catalogue, which counts towards its timeout.
    pub waited: Duration,
}

impl Sql {
    /// Each parameter is typed as in [`crate::parse`].
    pub fn new(text: &str, parameters: &[Datum]) -> Arc<Self> {
        Self { text: text.into(), parameters: parameters.into(), kinds: Vec::new(), zone: Zone::Utc, now: None }.into()
    }

    /// Like [`crate::parse`], but the plan has a [`Provenance`]. Whoever edits such a plan must remove that.
    pub fn plan(self: &Arc<Self>, catalogue: &Catalogue) -> Planned {
        let Self { text, parameters, kinds, zone, now } = &**self;
        let (mut command, reads_labels_as_text) =
            match parse_and_bind(Dialect::default(), text, parameters, kinds, *zone, catalogue) {
                Ok(bound) => bound,
                Err(error) => return Planned { needs_newest_catalogue: error.may_be_outdated, command: Err(error) },
            };
        let provenance = Some(Provenance { sql: self.clone(), catalogue: catalogue.hash(), waited: Duration::ZERO });
        let needs_newest_catalogue = match &mut command {
            Command::Select(plan) | Command::Explain(plan) => {
                plan.provenance = provenance;
                plan.set_now(*now);
                false
            }
            Command::PlannedWrite(plan) => {
                WritePlan::set_provenance(plan, provenance, *now);
                reads_labels_as_text
            }
            Command::Batches(batches) => {
                batches.sql = Some(self.clone());
                true
            }
            Command::Write(writes) => reads_labels_as_text || is_proposal(text) || writes.rests_on_unseen_changes(),
            _ => false,
        };
        Planned { command: Ok(command), needs_newest_catalogue }
    }
}

impl Provenance {
    pub(crate) fn under(&self, catalogue: &Catalogue) -> Self {
        Self { catalogue: catalogue.hash(), ..self.clone() }
    }

    /// What the same statement comes to under `catalogue`. It is `None` if the plan was made by that one.
    pub fn replanned(&self, catalogue: &Catalogue) -> Option<Result<Command, SqlError>> {
        (self.catalogue != catalogue.hash()).then(|| self.sql.plan(catalogue).command)
    }
}
