//! The native light client, as the source of proposals.

use crate::connect;
use anyhow::{Context, Result, ensure};
use std::sync::Arc;
use troth_client::{LightClient, Limits, Warrant};
use troth_describe::proposal::{Answer, Reader, Source};
use troth_model::{Catalogue, Datum, Hash, system};
use troth_sql::Command;

pub struct Native {
    light_client: LightClient,
    /// The newest one for the height of the first answer.
    warrant: Option<Warrant>,
}

pub async fn reader(args: &connect::Args) -> Result<Reader<Native>> {
    let light_client = args.light_client(Limits::default())?;
    let has_proposals = || light_client.catalogue().find(system::proposals::NAME).is_some();
    if !has_proposals() {
        // The network may have been upgraded since.
        light_client.refresh_catalogue().await?;
    }
    ensure!(has_proposals(), "this network takes no proposals; they need version 2 of the rules");
    Reader::new(Native { light_client, warrant: None }).await
}

impl Native {
    pub fn warrant(&self) -> &Warrant {
        self.warrant.as_ref().expect("a reader begins with a query")
    }
}

impl Source for Native {
    fn network(&self) -> Hash {
        self.light_client.network()
    }

    async fn catalogue(&mut self) -> Result<Arc<Catalogue>> {
        Ok(self.light_client.catalogue())
    }

    async fn select(&mut self, sql: &str, parameters: &[Datum]) -> Result<Answer> {
        let command = troth_sql::parse(sql, parameters, &self.light_client.catalogue())
            .context("the network keeps its proposals in an unknown format; update Troth")?;
        let Command::Select(plan) = command else { unreachable!("a reader writes only queries") };
        let selected = self.light_client.select(plan).await?;
        let (as_of, time) = (selected.warrant.as_of, selected.warrant.header.header().time);
        if self.warrant.as_ref().is_none_or(|first| first.as_of == as_of) {
            self.warrant = Some(selected.warrant);
        }
        Ok(Answer { rows: selected.rows, as_of, time })
    }
}
