//! Queries: whole, or page by page.

use crate::{
    background,
    error::{Result, invalid},
    phone::Phone,
    value::{self, Cell, Column},
    warrant::Warrant,
};
use std::sync::Arc;
use tokio::sync::Mutex;
use troth_client::{Action, PagedQuery, Progress, Session};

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
    /// The bytes of all replies so far.
    pub received_bytes: u64,
    /// A guess at the bytes that are still to come. Nothing proves it, and it can be far too high.
    pub remaining_bytes: u64,
}

/// The way to the next page. It serves once, and comes only with a page, so a page that is lost to a cancelled call
/// cannot be skipped unnoticed.
#[derive(uniffi::Object)]
pub struct Rest {
    phone: Arc<Phone>,
    reading: Mutex<Option<PagedQuery>>,
    empty_pages: bool,
}

#[uniffi::export]
impl Phone {
    /// Holds every row in memory. `$1` is the first of `parameters`.
    ///
    /// `cached` says whether the query may go to the network's HTTP caches. Unless it is given, it goes there only if it
    /// compares no column but those that network.json lists as public.
    #[uniffi::method(default(parameters = [], cached = None))]
    pub async fn query(self: Arc<Self>, sql: String, parameters: Vec<Cell>, cached: Option<bool>) -> Result<Answer> {
        background::run(async move { self.answer(self.reading(&sql, parameters).await?.cached(cached)).await }).await
    }

    /// The proven rows of a write's `RETURNING`. Give it the id of the committed transaction, and the write again.
    #[uniffi::method(default(parameters = []))]
    pub async fn returned(self: Arc<Self>, id: String, sql: String, parameters: Vec<Cell>) -> Result<Answer> {
        let id = troth_model::TransactionId::parse(self.core.network(), &id).map_err(invalid)?;
        background::run(async move {
            let write = self.core.parse(&sql, &value::parameters(&sql, parameters)?).await?;
            self.answer(self.core.returned(write, id).await?).await
        })
        .await
    }

    // With `empty_pages`, a caller hears of a long total's size after its first reply. It is off because other callers
    // expect rows in every page but the last. Turn it on to show progress. See journal/2027-01-08-a-budget-of-proof.md.
    /// For an answer of any size. With `empty_pages` each reply gives a page, so that a long total can show its progress.
    #[uniffi::method(default(parameters = [], empty_pages = false, cached = None))]
    pub async fn first_page(
        self: Arc<Self>,
        sql: String,
        parameters: Vec<Cell>,
        empty_pages: bool,
        cached: Option<bool>,
    ) -> Result<Page> {
        background::run(
            async move { page(self.reading(&sql, parameters).await?.cached(cached), self, empty_pages).await },
        )
        .await
    }
}

#[uniffi::export]
impl Rest {
    pub async fn next_page(&self) -> Result<Page> {
        let reading = self.reading.lock().await.take();
        let reading = reading.ok_or_else(|| invalid("this page was asked for already; start the query again"))?;
        background::run(page(reading, self.phone.clone(), self.empty_pages)).await
    }
}

impl Phone {
    /// Reads one statement that is in no transaction.
    pub(crate) async fn action(&self, sql: &str, parameters: Vec<Cell>) -> Result<Action> {
        let parameters = value::parameters(sql, parameters)?;
        let command = self.core.parse(sql, &parameters).await?;
        Ok(Session::default().read_parsed(sql, command, &self.core.catalogue())?)
    }

    pub(crate) async fn answer(&self, mut reading: PagedQuery) -> Result<Answer> {
        let rows = value::rows(self.core.complete(&mut reading).await?);
        Ok(Answer { columns: columns(&reading), rows, warrant: reading.finish().into() })
    }

    async fn reading(&self, sql: &str, parameters: Vec<Cell>) -> Result<PagedQuery> {
        match self.action(sql, parameters).await? {
            Action::Read(reading) => Ok(*reading),
            _ => Err(invalid("this is not a query; use `write`, or `begin` a transaction")),
        }
    }
}

async fn page(mut reading: PagedQuery, phone: Arc<Phone>, empty_pages: bool) -> Result<Page> {
    let rows = loop {
        let rows = value::rows(phone.core.next_page(&mut reading).await?.rows);
        if empty_pages || !rows.is_empty() || reading.is_complete() {
            break rows;
        }
    };
    let Progress { received_bytes, remaining_bytes } = reading.progress();
    let columns = columns(&reading);
    let (rest, warrant) = match reading.is_complete() {
        false => (Some(Arc::new(Rest { phone, reading: Some(reading).into(), empty_pages })), None),
        true => (None, Some(reading.finish().into())),
    };
    Ok(Page { columns, rows, rest, warrant, received_bytes, remaining_bytes })
}

fn columns(reading: &PagedQuery) -> Vec<Column> {
    reading.columns().iter().map(Column::from).collect()
}
