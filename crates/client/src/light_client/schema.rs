//! Reading SQL while the network's schema may have changed.
//!
//! Every reply proves the catalogue under its header, so a client learns of a change with its next answer. Until then it
//! reads SQL by an older catalogue. That is sound, because a catalogue only grows and its numbers keep their meaning.

use crate::{LightClientOn, Platform};
use std::time::Duration;
use troth_model::{Datum, Hash, PublicKey, Signer};
use troth_sql::{Command, SqlError};

/// A mistyped name must not take a whole timeout to report on a device that is offline.
const REFRESH_TIME_MAX: Duration = Duration::from_secs(5);

impl<D: Platform> LightClientOn<D> {
    /// Like [`troth_sql::parse`], but it fetches the newest catalogue if the result might depend on that.
    pub async fn parse(&self, sql: &str, parameters: &[Datum]) -> Result<Command, SqlError> {
        let parsed = troth_sql::parse(sql, parameters, &self.catalogue());
        // Unlike a query, a write is not planned again.
        let shows_schema =
            matches!(&parsed, Ok(Command::PlannedWrite(plan)) if sql.contains('*') || !plan.labels_as_text.is_empty());
        if !parsed.as_ref().is_err_and(SqlError::may_be_outdated) && !shows_schema && !troth_sql::is_proposal(sql) {
            return parsed;
        }
        self.refresh_catalogue().await;
        troth_sql::parse(sql, parameters, &self.catalogue())
    }

    /// The hash of the catalogue that the network was founded with.
    pub fn first_catalogue(&self) -> Hash {
        self.client().certifier.catalogue().hash()
    }

    /// Asks for a small answer about the present, which brings the newest catalogue. If no server answers within a few
    /// seconds, the client keeps the catalogue that it has.
    pub async fn refresh_catalogue(&self) {
        let timeout = self.limits().timeout.min(REFRESH_TIME_MAX);
        let task = crate::RequestTask::within(timeout, Signer::query(PublicKey([0; 32])), &self.client(), self.now());
        _ = self.run(task).await;
    }
}
