//! Queries of the last known state, for when the chain has halted.

use crate::{
    background,
    error::Result,
    phone::Phone,
    reading::Answer,
    value::{self, Cell, Column},
    warrant::Failure,
};
use std::{
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};
use troth_client::{LastKnownQuery, Native, Newest};

/// Rows that are proven, and complete as of `time`. Later writes may be missing, so show that time with them.
#[derive(uniffi::Record)]
pub struct LastKnown {
    pub columns: Vec<Column>,
    pub rows: Vec<Vec<Cell>>,
    /// When the newest block that could be found was made, by the servers' clocks.
    pub time: SystemTime,
    /// The height whose state the rows show.
    pub as_of: u64,
    /// The height of the header that proved them, and its hash in hex.
    pub height: u64,
    pub header: String,
    /// Who sent the answer, or its last page.
    pub server: u32,
    pub failures: Vec<Failure>,
    /// How many values have been erased in the columns by which the query filters, groups or sorts.
    pub erasures: u64,
}

/// Exactly one of the two is present.
#[derive(uniffi::Record)]
pub struct AnswerOrLastKnown {
    pub current: Option<Answer>,
    pub last_known: Option<LastKnown>,
}

#[uniffi::export]
impl Phone {
    /// Answers from the highest certified state that it can find, however old. A strict phone refuses.
    #[uniffi::method(default(parameters = []))]
    pub async fn last_known(self: Arc<Self>, sql: String, parameters: Vec<Cell>) -> Result<LastKnown> {
        let parameters = value::parameters(&sql, parameters)?;
        background::run(async move { read(self.core.last_known().await?.parse(&sql, &parameters)?).await }).await
    }

    /// The same as `query`, unless the chain has halted. It then answers as `last_known` does.
    #[uniffi::method(default(parameters = []))]
    pub async fn query_or_last_known(self: Arc<Self>, sql: String, parameters: Vec<Cell>) -> Result<AnswerOrLastKnown> {
        let parameters = value::parameters(&sql, parameters)?;
        background::run(async move {
            Ok(match self.core.begin_or_last_known(&sql, &parameters).await? {
                Newest::Current((reading, first)) => {
                    let mut answer = self.answer(reading).await?;
                    answer.rows.splice(..0, value::rows(first.rows));
                    AnswerOrLastKnown { current: Some(answer), last_known: None }
                }
                Newest::LastKnown(query) => AnswerOrLastKnown { current: None, last_known: Some(read(query).await?) },
            })
        })
        .await
    }
}

async fn read(mut query: LastKnownQuery<Native>) -> Result<LastKnown> {
    let rows = value::rows(query.complete().await?);
    let columns = query.columns().iter().map(Column::from).collect();
    let found = query.finish();
    Ok(LastKnown {
        columns,
        rows,
        time: UNIX_EPOCH + Duration::from_micros(found.time.exact_micros()),
        as_of: found.as_of.0,
        height: found.header.header().height.0,
        header: found.header.hash().to_string(),
        server: found.server as u32,
        failures: found.failures.iter().map(Failure::from).collect(),
        erasures: found.erasures,
    })
}
