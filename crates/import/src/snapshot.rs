//! What the table held at one height.

use crate::reader::place;
use anyhow::{Context, Result, anyhow, bail};
use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use std::{collections::HashMap, io};
use troth_client::{LightClient, PagedQuery, Selected};
use troth_model::{
    ColumnId, Comparison, Condition, Datum, Figure, Hash, Height, Measure, Scan, Table, Type, Value, Version,
};
use troth_sql::Command;

pub const QUERIES_AT_ONCE: usize = 8;
const CANNOT_LOOK_UP: &str = "cannot look up what the table holds";

#[derive(Clone, Copy)]
pub struct Snapshot<'a> {
    pub light_client: &'a LightClient,
    pub table: &'a Table,
    pub height: Height,
    /// The name of the history that the import began in. A read fails in any other, where this height has other rows.
    pub history: Hash,
}

/// A row, with the versions at which it was written and, if it has been, replaced or deleted.
#[derive(Clone, BorshSerialize, BorshDeserialize, PartialEq, Eq, PartialOrd, Ord)]
pub struct RowVersion {
    pub until: Option<i128>,
    pub since: i128,
    pub row: Vec<Value>,
}

impl Snapshot<'_> {
    pub async fn is_empty(&self) -> Result<bool> {
        Ok(self.select("*", Condition::TRUE, "LIMIT 1").await?.is_empty())
    }

    /// The figure's digits for each of the `keys`, which are values of the `columns`.
    pub async fn totals(&self, figure: &Figure, columns: &[ColumnId], keys: Vec<Vec<Value>>) -> Result<Vec<i128>> {
        let column = |id: ColumnId| &self.table.columns[id.index()];
        let total = match figure.measure {
            None => "count(*)".into(),
            Some(Measure::Sum(id)) => format!("sum({})", quoted(&column(id).name)),
            Some(count) => format!("count({})", quoted(&column(count.column()).name)),
        };
        let names = Vec::from_iter(columns.iter().map(|&id| quoted(&column(id).name))).join(", ");
        // A value that validators have yet to generate is in no stored row.
        let is_known =
            |key: &&Vec<Value>| columns.iter().zip(*key).all(|(&id, value)| !column(id).is_placeholder(value.cell()));
        let sought = holding_any(columns, keys.iter().filter(is_known).cloned());
        let condition = Condition::And(vec![figure.condition.clone(), sought]);
        let rows = self.select(&format!("{total}, {names}"), condition, &format!("GROUP BY {names}")).await?;
        let total_of = |key: &Vec<Value>| {
            let key =
                Vec::from_iter(columns.iter().zip(key).map(|(&id, value)| Datum::new(&column(id).kind, value.cell())));
            match rows.iter().find(|row| row[1..] == key).map(|row| &row[0]) {
                Some(Datum::Integer(total)) => Some(*total),
                Some(Datum::Decimal(total)) => total.shifted(figure.scale(self.table))?.whole(),
                _ => Some(0),
            }
        };
        keys.iter().map(total_of).collect::<Option<_>>().context("a total in the table is too large")
    }

    /// The answer to `SELECT list FROM table WHERE condition clauses`.
    pub async fn select(&self, list: &str, condition: Condition, clauses: &str) -> Result<Vec<Vec<Datum>>> {
        let mut query = self.query(list, &self.moment(), condition, clauses)?;
        self.light_client.complete(&mut query).await.context(CANNOT_LOOK_UP)
    }

    /// Visits all the versions that had been written by then and meet the condition. It holds one page at a time.
    pub async fn for_each_version(
        &self,
        condition: Condition,
        mut visit: impl FnMut(RowVersion) -> io::Result<()>,
    ) -> Result<()> {
        let [since, until] = [ColumnId::SINCE, ColumnId::UNTIL].map(|id| quoted(&self.table.columns[id.index()].name));
        let by_then = |datum: &Datum| match *datum {
            Datum::Integer(version) if version <= end_of(self.height) => Some(version),
            _ => None,
        };
        let mut query = self.query(&format!("{since}, {until}, *"), "ALL", condition, "")?;
        while !query.is_complete() {
            for row in self.light_client.next_page(&mut query).await.context(CANNOT_LOOK_UP)?.rows {
                if let Some(since) = by_then(&row[0]) {
                    visit(RowVersion { row: self.values(&row[2..])?, since, until: by_then(&row[1]) })?;
                }
            }
        }
        Ok(())
    }

    /// The versions whose `columns` hold one of the `keys`, by those keys and with the present ones first.
    pub async fn versions_of(
        &self,
        columns: &[ColumnId],
        keys: impl Iterator<Item = Vec<Value>>,
    ) -> Result<HashMap<Vec<Value>, Vec<RowVersion>>> {
        let mut versions = Vec::new();
        for chunk in Vec::from_iter(keys).chunks(keys_per_query(columns)) {
            let visit = |version| {
                versions.push(version);
                Ok(())
            };
            self.for_each_version(holding_any(columns, chunk.to_vec()), visit).await?;
        }
        Ok(versions.into_iter().sorted().into_group_map_by(|version| values_in(columns, &version.row)))
    }

    /// A row of `SELECT *` as an INSERT would have it, which is without marks or salts.
    pub fn values(&self, row: &[Datum]) -> Result<Vec<Value>> {
        let mut values = vec![Value::Null; self.table.declared().len()];
        for ((id, column), datum) in self.table.visible_columns().zip(row) {
            values[id.index() - ColumnId::HIDDEN] = value_of(&column.kind, datum)?;
        }
        Ok(values)
    }

    fn moment(&self) -> String {
        format!("AS OF HEIGHT {}", self.height.0)
    }

    fn query(&self, list: &str, moment: &str, condition: Condition, clauses: &str) -> Result<PagedQuery> {
        let table = quoted(&self.table.name);
        let sql = format!("SELECT {list} FROM {table} FOR SYSTEM_TIME {moment} {clauses}");
        let Command::Select(mut plan) = troth_sql::parse(&sql, &[], &self.light_client.catalogue())? else {
            bail!("{sql} is not a query");
        };
        plan.sources[0].scan.condition = condition;
        Ok(PagedQuery::new(plan).in_history(self.history))
    }
}

/// The height of a state that is within the client's limit on age. The answer also brings that state's catalogue.
///
/// A request for an old header would not do. Its answer is the same at any time, so a server of any age may give it.
pub async fn present_height(light_client: &LightClient) -> Result<Height> {
    let no_key = Datum::Bytes(vec![0; 32]);
    Ok(ask(light_client, "SELECT member FROM troth_keys WHERE key = $1", no_key).await?.warrant.as_of)
}

pub async fn ask(light_client: &LightClient, sql: &str, parameter: Datum) -> Result<Selected> {
    let Command::Select(plan) = troth_sql::parse(sql, &[parameter], &light_client.catalogue())? else {
        bail!("{sql} is not a query");
    };
    Ok(light_client.select(plan).await?)
}

fn value_of(kind: &Type, datum: &Datum) -> Result<Value> {
    match datum {
        Datum::Null => Ok(Value::Null),
        Datum::Bytes(bytes) => Ok(Value::Bytes(bytes.clone())),
        other => kind.parse(&other.to_string()).map_err(|why| anyhow!("the schema has changed; run this again: {why}")),
    }
}

fn quoted(name: &str) -> String {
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
    let holds = |(&column, value)| match value {
        Value::Null => Condition::IsNull(column),
        value => Condition::equal(column, value),
    };
    Condition::Or(keys.into_iter().map(|key| Condition::And(columns.iter().zip(key).map(holds).collect())).collect())
}

/// The last version that the state at this height can hold.
pub fn end_of(height: Height) -> i128 {
    Version::end_of(height).0.into()
}

pub fn written_after(height: Height) -> Condition {
    Condition::Compare(ColumnId::SINCE, Comparison::Greater, Version::end_of(height).0.into())
}
