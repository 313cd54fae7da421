//! Subscriptions to a query's changes.

use crate::{
    background,
    error::{Result, invalid},
    phone::Phone,
    value::{self, Cell, Column},
};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use troth_model::Height;

/// What one block did to a query's rows. A row that it changed is in both lists.
#[derive(uniffi::Record)]
pub struct Change {
    pub height: u64,
    pub added: Vec<Vec<Cell>>,
    pub removed: Vec<Vec<Cell>>,
    /// Whether it erased a value in a column that the query reads. A subscriber that keeps rows must then read them again.
    #[uniffi(default = false)]
    pub erased: bool,
}

/// Every change to a query's rows, once each and in order. Fetching and taking are separate calls, so that a cancelled call
/// cannot lose a change. In Python it is also an asynchronous iterator.
#[derive(uniffi::Object)]
pub struct Subscription {
    phone: Arc<Phone>,
    state: Mutex<troth_client::Subscription>,
    polling: tokio::sync::Mutex<()>,
}

#[uniffi::export]
impl Phone {
    /// Subscribes to the changes above the height `after`, or else to those from now on. Once the network has restarted, a stored
    /// height needs the name of its `history`.
    #[uniffi::method(default(parameters = [], after = None, history = None))]
    pub async fn watch(
        self: Arc<Self>,
        sql: String,
        parameters: Vec<Cell>,
        after: Option<u64>,
        history: Option<String>,
    ) -> Result<Subscription> {
        background::run(async move {
            let history = history.map(|name| name.parse()).transpose().map_err(invalid)?;
            let state =
                self.core.watch_in(history, &sql, &value::parameters(&sql, parameters)?, after.map(Height)).await?;
            Ok(Subscription { phone: self, state: state.into(), polling: ().into() })
        })
        .await
    }
}

#[uniffi::export]
impl Subscription {
    pub fn columns(&self) -> Vec<Column> {
        self.state().columns().iter().map(Column::from).collect()
    }

    /// Every change up to this height has been taken, and none above it. Watch after it to resume.
    pub fn height(&self) -> u64 {
        self.state().height().0
    }

    /// The name of the history that its heights are of. Keep it with `height`, and give both to resume.
    pub fn history(&self) -> String {
        self.state().history().to_string()
    }

    /// The next change that `poll` has fetched.
    pub fn take(&self) -> Option<Change> {
        let troth_client::Change { height, added, removed, erased } = self.state().take()?;
        Some(Change { height: height.0, added: value::rows(added), removed: value::rows(removed), erased })
    }

    /// Waits until the next poll is due, and makes it, unless a change is ready. After an error it can be called again.
    pub async fn poll(self: Arc<Self>) -> Result<()> {
        background::run(async move {
            let _turn = self.polling.lock().await;
            if self.state().has_change() {
                return Ok(());
            }
            // There is nothing to take meanwhile, so the copy cannot fall behind.
            let mut state = self.state().clone();
            let polled = self.phone.core.poll(&mut state).await;
            *self.state() = state;
            Ok(polled?)
        })
        .await
    }
}

impl Subscription {
    fn state(&self) -> MutexGuard<'_, troth_client::Subscription> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
