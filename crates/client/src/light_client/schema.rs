//! Reading SQL while the network's schema may have changed.
//!
//! Every reply proves the catalogue under its header, so a client learns of a change with its next answer. Until then it
//! reads SQL by an older catalogue. That is sound, because a catalogue only grows and its numbers keep their meaning.

use crate::{Error, Fault, LightClientOn, Platform};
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
        // A name must not be called unknown only because the servers are slow.
        let timeout = self.limits().timeout;
        self.refresh_catalogue_within(if parsed.is_err() { timeout } else { timeout.min(REFRESH_TIME_MAX) }).await;
        troth_sql::parse(sql, parameters, &self.catalogue())
    }

    /// The hash of the catalogue that the network was founded with.
    pub fn first_catalogue(&self) -> Hash {
        self.client().certifier.catalogue().hash()
    }

    /// Asks for a small answer about the present, which brings the newest catalogue. If no server answers within a few
    /// seconds, the client keeps the catalogue that it has.
    pub async fn refresh_catalogue(&self) {
        self.refresh_catalogue_within(self.limits().timeout.min(REFRESH_TIME_MAX)).await;
    }

    /// It goes on beyond [`REFRESH_TIME_MAX`] only if some server may be in reach.
    async fn refresh_catalogue_within(&self, timeout: Duration) {
        let is_offline = |fault: &Fault| matches!(fault, Fault::NotConnected(_) | Fault::Unreachable(_));
        for part in [timeout.min(REFRESH_TIME_MAX), timeout.saturating_sub(REFRESH_TIME_MAX)] {
            let task = crate::RequestTask::within(part, Signer::query(PublicKey([0; 32])), &self.client(), self.now());
            match self.run(task).await {
                Err(Error::Timeout(failures)) if !failures.0.iter().all(|failure| is_offline(&failure.fault)) => {}
                _ => return,
            }
        }
    }
}
