//! What the table held at one height.

use crate::reader::place;
use anyhow::{Context, Result, bail};
use troth_client::LightClient;
use troth_model::{ColumnId, Condition, Datum, Height, Scan, Table, Value};
use troth_sql::Command;

#[derive(Clone, Copy)]
pub struct Snapshot<'a> {
    pub light_client: &'a LightClient,
    pub table: &'a Table,
    pub height: Height,
}

impl<'a> Snapshot<'a> {
    pub async fn newest(light_client: &'a LightClient, table: &'a Table) -> Result<Self> {
        let reply = light_client.header(Height(0)).await?;
        Ok(Self { light_client, table, height: reply.warrant.as_of })
    }

    /// The answer to `SELECT list FROM table WHERE condition clauses`.
    pub async fn select(&self, list: &str, condition: Condition, clauses: &str) -> Result<Vec<Vec<Datum>>> {
        let table = quoted(&self.table.name);
        let sql = format!("SELECT {list} FROM {table} FOR SYSTEM_TIME AS OF HEIGHT {} {clauses}", self.height.0);
        let Command::Select(mut plan) = troth_sql::parse(&sql, &[], &self.light_client.catalogue())? else {
            bail!("{sql} is not a query");
        };
        plan.sources[0].scan.condition = condition;
        Ok(self.light_client.select(plan).await.context("cannot look up what the table holds")?.rows)
    }
}

pub fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// How many keys of these columns one query may ask for. 256 of the longest keys fill half of a request.
pub fn keys_per_query(columns: &[ColumnId]) -> usize {
    (Scan::SIZE_MAX / 2 / (1 + columns.len())).min(256)
}

pub fn values_in(columns: &[ColumnId], row: &[Value]) -> Vec<Value> {
    columns.iter().map(|&column| row[place(column)].clone()).collect()
}

/// Selects the rows whose `columns` hold one of the `keys`.
pub fn holding_any(columns: &[ColumnId], keys: impl IntoIterator<Item = Vec<Value>>) -> Condition {
    let holds = |(&column, value)| Condition::equal(column, value);
    Condition::Or(keys.into_iter().map(|key| Condition::And(columns.iter().zip(key).map(holds).collect())).collect())
}
