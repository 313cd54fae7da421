//! Reading SQL while the network's schema may have changed.
//!
//! Every reply proves the catalogue under its header, so a client learns of a change with its next answer. Until then it
//! reads SQL by an older catalogue. A statement that reads is planned again when its first reply comes. Any other result that
//! depends on the schema waits here for the newest catalogue.

use crate::{Error, Invalid, LightClientOn, Platform, RequestTask, Unsent};
use std::time::Duration;
use troth_model::{Datum, Hash, Height, PublicKey, Rules, Signer, Statement};
use troth_sql::{Command, Meaning, Planned, Sql, SqlError};

/// A write can be signed while the device is offline, so it must not wait a whole timeout for the catalogue.
const WRITE_WAIT_MAX: Duration = Duration::from_secs(5);
/// Between two requests for the first header of an epoch.
const EPOCH_PAUSE: Duration = Duration::from_millis(250);

impl<D: Platform> LightClientOn<D> {
    /// Reads one statement by the network's catalogue. It calls no name unknown unless a reply has proven that.
    pub async fn parse(&self, sql: &str, parameters: &[Datum]) -> Result<Command, Unsent> {
        let sql = Sql::new(sql, parameters);
        let Planned { mut command, needs_newest_catalogue } = sql.plan(&self.catalogue());
        if needs_newest_catalogue || matches!(&command, Ok(Command::Write(writes)) if self.asks_before_signing(writes))
        {
            let may_stand = command.as_ref().err().is_none_or(SqlError::is_about_a_value);
            let began = self.now().steady;
            let timeout = self.limits().timeout.min(if may_stand { WRITE_WAIT_MAX } else { Duration::MAX });
            match self.refresh_catalogue_within(timeout).await {
                Ok(_) => command = sql.plan(&self.catalogue()).command,
                // Validators refuse such a write if a change of the schema bears on it.
                Err(_) if may_stand => {}
                Err(error) => return Err(error.into()),
            }
            if let Ok(Command::Select(plan) | Command::Explain(plan)) = &mut command
                && let Some(provenance) = &mut plan.provenance
            {
                provenance.waited = self.now().steady.saturating_sub(began);
            }
        }
        if let Ok(Command::Write(writes)) = &mut command {
            self.note_history(&mut writes.meaning);
        }
        Ok(command.map_err(Invalid::from)?)
    }

    /// For writes that have read nothing. Their ids are of the history whose catalogue this client holds, unless that is the first.
    #[inline(never)]
    pub(super) fn note_history(&self, meaning: &mut Meaning) {
        let client = self.client();
        let is_first = client.memory().catalogue().hash() == client.signature_cache.catalogue().hash();
        meaning.history = meaning.history.or((!is_first).then(|| client.history().name));
    }

    /// Whether it must ask a server for the time before it can sign `writes`. If it asks now, it can still plan them again, and
    /// they are not aborted for a table that was altered while this client was away.
    #[inline(never)]
    fn asks_before_signing(&self, writes: &[Statement]) -> bool {
        writes.iter().flat_map(Statement::tables).next().is_some() && self.client().time(self.now()).is_none()
    }

    /// The hash of the catalogue that the network was founded with.
    pub fn first_catalogue(&self) -> Hash {
        self.client().signature_cache.catalogue().hash()
    }

    /// Asks for a small answer about the present, which brings the newest catalogue. Returns the height of that answer.
    pub async fn refresh_catalogue(&self) -> Result<Height, Error> {
        self.refresh_catalogue_within(self.limits().timeout).await
    }

    async fn refresh_catalogue_within(&self, timeout: Duration) -> Result<Height, Error> {
        let (began, mut waited) = (self.now().steady, Duration::ZERO);
        loop {
            let (left, query) = (timeout.saturating_sub(waited), Signer::query(PublicKey([0; 32])));
            let task = RequestTask::within(left, query, &self.client(), self.now());
            let found = self.run(task).await?.value;
            // Rules that an epoch's last block has enacted enter the catalogue only with the next block.
            let may_change = found.header().ends_epoch() && self.catalogue().rules().version < Rules::NEWEST.version;
            let now = self.now().steady;
            waited = now.saturating_sub(began) + EPOCH_PAUSE;
            if !may_change || waited > timeout / 2 {
                return Ok(found.as_of);
            }
            drop(found);
            self.platform.sleep_until(now + EPOCH_PAUSE).await;
        }
    }
}
