//! Queries: whole, or page by page.

use crate::{
    background,
    error::{Result, TrothError, invalid},
    phone::Phone,
    value::{self, Cell, Column},
    warrant::Warrant,
};
use std::sync::Arc;
use tokio::sync::Mutex;
use troth_client::{Action, Reading, Session};

/// Every row is proven, and so is that none is missing.
#[derive(uniffi::Record)]
pub struct Answer {
    pub columns: Vec<Column>,
    pub rows: Vec<Vec<Cell>>,
    pub warrant: Warrant,
}

/// Some proven rows of an answer. All its pages show one height.
#[derive(uniffi::Record)]
pub struct Page {
    pub columns: Vec<Column>,
    pub rows: Vec<Vec<Cell>>,
    /// Every page but the last has this.
    pub rest: Option<Arc<Rest>>,
    /// Only the last page has this. Until then, the rows are not the whole answer.
    pub warrant: Option<Warrant>,
}

/// The way to the next page. It serves once, and comes only with a page, so a page that is lost to a cancelled call
/// cannot be skipped unnoticed.
#[derive(uniffi::Object)]
pub struct Rest {
    phone: Arc<Phone>,
    reading: Mutex<Option<Reading>>,
}

#[uniffi::export]
impl Phone {
    /// Holds every row in memory. `$1` is the first of `parameters`.
    #[uniffi::method(default(parameters = []))]
    pub async fn query(self: Arc<Self>, sql: String, parameters: Vec<Cell>) -> Result<Answer> {
        background::run(async move {
            let mut reading = self.reading(&sql, parameters)?;
            let rows = value::rows(self.core.complete(&mut reading).await?);
            Ok(Answer { columns: columns(&reading), rows, warrant: reading.finish().into() })
        })
        .await
    }

    /// For an answer of any size.
    #[uniffi::method(default(parameters = []))]
    pub async fn first_page(self: Arc<Self>, sql: String, parameters: Vec<Cell>) -> Result<Page> {
        background::run(async move { page(self.reading(&sql, parameters)?, self, true).await }).await
    }
}

#[uniffi::export]
impl Rest {
    pub async fn next_page(&self) -> Result<Page> {
        let reading = self.reading.lock().await.take();
        let reading = reading.ok_or_else(|| invalid("this page was asked for already; start the query again"))?;
        background::run(page(reading, self.phone.clone(), false)).await
    }
}

impl Phone {
    /// Reads one statement that is in no transaction.
    pub(crate) fn action(&self, sql: &str, parameters: Vec<Cell>) -> Result<Action> {
        Ok(Session::default().read(sql, &value::parameters(parameters)?, &self.core.catalogue())?)
    }

    fn reading(&self, sql: &str, parameters: Vec<Cell>) -> Result<Reading> {
        match self.action(sql, parameters)? {
            Action::Read(reading) => Ok(*reading),
            _ => Err(invalid("this is not a query; use `write`, or `begin` a transaction")),
        }
    }
}

async fn page(mut reading: Reading, phone: Arc<Phone>, is_first: bool) -> Result<Page> {
    let mut rows = Vec::new();
    while rows.is_empty()
        && let Some(query) = phone.core.next_page(&reading)
    {
        match phone.core.ask(&query).await.and_then(|reply| Ok(reading.accept(reply)?)) {
            Ok(more) => rows = value::rows(more),
            Err(error) if !phone.core.start_over(&mut reading, &error) => return Err(error.into()),
            Err(_) if is_first => {}
            // Going on would give the earlier rows again, and perhaps as of another height.
            Err(error) => {
                let reason = format!("a server may have spoilt this answer partway, so ask it again: {error}");
                return Err(TrothError::Refused {
                    reason,
                    failures: error.failures().iter().map(Into::into).collect(),
                });
            }
        }
    }
    let columns = columns(&reading);
    let (rest, warrant) = match reading.next_query() {
        Some(_) => (Some(Arc::new(Rest { phone, reading: Some(reading).into() })), None),
        None => (None, Some(reading.finish().into())),
    };
    Ok(Page { columns, rows, rest, warrant })
}

fn columns(reading: &Reading) -> Vec<Column> {
    reading.columns().iter().map(Column::from).collect()
}
