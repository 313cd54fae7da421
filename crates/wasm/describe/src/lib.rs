//! The schema and the proposals in plain words, for `js/troth/src/governance.ts`, which has the types of what this gives.
//!
//! It is a module of its own so that no donor downloads it. It asks no server and verifies nothing: every row and
//! catalogue that it reads comes from the light client. Values cross as JSON, since they are few.

use anyhow::{Context, Result, anyhow};
use serde_json::{Value, json};
use std::sync::Arc;
use troth_describe::{
    proposal::{Answer, Approved, Entry, Reader, Source, Status, words},
    schema,
};
use troth_model::{
    Catalogue, Datum, Governance, Hash, Height, KeyScope, Privilege, Proposal, Statement, Table, Timestamp,
    Transaction, system, wire,
};
use wasm_bindgen::prelude::*;

#[wasm_bindgen]
extern "C" {
    #[wasm_bindgen(typescript_type = "object")]
    pub type Client;
    #[wasm_bindgen(method, catch)]
    async fn catalogue(this: &Client) -> Result<JsValue, JsValue>;
    #[wasm_bindgen(method, catch)]
    async fn select(this: &Client, sql: &str, parameters: String) -> Result<JsValue, JsValue>;
    /// It is given each proposal as it is read, so that this module holds only one.
    #[wasm_bindgen(method)]
    fn found(this: &Client, proposal: String);
}

struct Script<'a> {
    client: &'a Client,
    network: Hash,
}

#[wasm_bindgen]
pub fn tables(catalogue: &[u8]) -> Result<String, String> {
    let catalogue = Catalogue::decode(catalogue).map_err(|error| error.to_string())?;
    let tables = schema::declared_first(&catalogue).map(|one| table(one, &catalogue));
    let views = catalogue.annotations().listed_views();
    let views = views.map(|view| json!({"name": view.name, "columns": view.columns, "query": view.query}));
    Ok(json!({"tables": Value::from_iter(tables), "views": Value::from_iter(views)}).to_string())
}

/// Those of an encoded scope of a key, with the names that the tables have in this catalogue.
#[wasm_bindgen]
pub fn privileges(scope: &[u8], catalogue: &[u8]) -> Result<String, String> {
    let catalogue = Catalogue::decode(catalogue).map_err(|error| error.to_string())?;
    let scope: KeyScope = wire::decode(scope, scope.len(), "scope").map_err(|error| error.to_string())?;
    let spell = |Privilege { write, table }| {
        let name = |id| catalogue.table(id).map(|table| &table.name).ok_or("this scope is of a newer schema");
        Ok(json!({"write": write.to_string(), "table": table.map(name).transpose()?}))
    };
    let privileges = scope.privileges.map(|all| all.into_iter().map(spell).collect::<Result<Value, String>>());
    Ok(json!(privileges.transpose()?).to_string())
}

/// Hands the client the proposal `id`, or else the open proposals or `all` of them. Returns the members and the quorum.
#[wasm_bindgen]
pub async fn proposals(client: Client, network: &str, id: Option<String>, all: bool) -> Result<String, String> {
    read_proposals(&client, network, id, all).await.map_err(|error| error.to_string())
}

/// The changes of the `PROPOSE` in a transaction that the light client has just signed by this catalogue.
#[wasm_bindgen]
pub fn proposed(signed: &[u8], catalogue: &[u8]) -> Result<String, String> {
    let describe = || {
        let (bytes, _signature) = signed.split_last_chunk::<64>()?;
        let transaction: Transaction = wire::decode(bytes, bytes.len(), "transaction").ok()?;
        let [Statement::Govern(Governance::Propose { changes, .. })] = &transaction.statements[..] else { return None };
        let catalogue = Catalogue::decode(catalogue).ok()?;
        if let Some(change) = changes.iter().find_map(troth_model::Change::schema) {
            change.apply(&catalogue).ok()?;
        }
        Some(json!(words::changes(changes, &catalogue, &[])).to_string())
    };
    describe().ok_or_else(|| "this is not a proposal for the present schema".into())
}

async fn read_proposals(client: &Client, network: &str, id: Option<String>, all: bool) -> Result<String> {
    let hash = |text: &str| troth_sql::hex_bytes(text).map(Hash).context("an id has 64 hex digits");
    let id = id.as_deref().map(hash).transpose()?;
    let mut reader = Reader::new(Script { client, network: hash(network)? }).await?;
    let needed = reader.needed;
    if let Some(id) = id {
        let entry = reader.one(id).await?;
        let (later, warnings) = (reader.later_edits(&entry).await?, reader.warnings(&entry).await?);
        let mut whole = summary(&entry, needed);
        whole["changes"] = json!(words::changes(&entry.proposal.changes, &reader.catalogue, &later));
        whole["warnings"] = warnings.iter().map(|one| words::warning(one)).collect();
        client.found(whole.to_string());
    } else {
        let hand_over = |entry| {
            client.found(summary(&entry, needed).to_string());
            Ok(())
        };
        reader.for_each(all, hand_over).await?;
    }
    Ok(json!({"members": reader.members, "needed": needed}).to_string())
}

fn summary(entry: &Entry, needed: u64) -> Value {
    let Proposal { title, member, expires_at, .. } = &entry.proposal;
    let approval = |Approved { member, key, at, counts }: &Approved| json!({"member": member, "key": key, "at": at, "counts": counts});
    json!({
        "id": entry.id,
        "title": title,
        "member": member,
        "expiresAt": expires_at,
        "state": entry.status.name(),
        "status": words::status(entry, needed),
        "canBeEnacted": entry.status == Status::Open && entry.shortfall.is_none() && entry.counted_approvals().count() as u64 >= needed,
        "approvals": Value::from_iter(entry.approvals.iter().map(approval)),
    })
}

fn table(table: &Table, catalogue: &Catalogue) -> Value {
    let comment = |column: Option<&str>| {
        let mut comments = catalogue.annotations().comments.iter();
        comments.find(|one| one.relation == table.name && one.column.as_deref() == column).map(|one| &one.text)
    };
    let columns = table.visible_columns().map(|(id, column)| {
        json!({
            "name": column.name,
            "type": schema::column_type(column),
            "nullable": column.nullable,
            "isErasable": table.erasable(id).is_some(),
            "comment": comment(Some(&column.name)),
        })
    });
    let rules = table.rules.iter().map(|rule| schema::rule(rule, table, catalogue.tables()));
    let indexes = table.ready_indexes().map(|(_, index)| schema::index(table, index));
    json!({
        "name": table.name,
        "isSystem": table.name.starts_with(system::PREFIX),
        "comment": comment(None),
        "columns": Value::from_iter(columns),
        "primaryKey": Value::from_iter(table.primary_key.iter().map(|id| table.columns[id.index()].name.as_str())),
        "rules": Value::from_iter(rules),
        "indexes": Value::from_iter(indexes),
    })
}

impl Source for Script<'_> {
    fn network(&self) -> Hash {
        self.network
    }

    async fn catalogue(&mut self) -> Result<Arc<Catalogue>> {
        Ok(Catalogue::decode(&hex::decode(text(self.client.catalogue().await)?)?)?.into())
    }

    /// A value is NULL, text, or a type's name and a value of it as text.
    async fn select(&mut self, sql: &str, parameters: &[Datum]) -> Result<Answer> {
        let spell = |parameter: &Datum| match parameter {
            Datum::Bytes(bytes) => json!(["bytes", hex::encode(bytes)]),
            Datum::Integer(number) => json!(["integer", number.to_string()]),
            other => json!(other.to_string()),
        };
        let answer = self.client.select(sql, Value::from_iter(parameters.iter().map(spell)).to_string()).await;
        let (rows, as_of, time): (Vec<Vec<Value>>, u64, u64) = serde_json::from_str(&text(answer)?)?;
        let datum = |value: Value| match value {
            Value::Null => Some(Datum::Null),
            Value::String(text) => Some(Datum::Text(text)),
            _ => Datum::spelt(value[0].as_str()?, value[1].as_str()?),
        };
        let rows = rows.into_iter().map(|row| row.into_iter().map(datum).collect()).collect::<Option<_>>();
        Ok(Answer { rows: rows.context("a value is out of range")?, as_of: Height(as_of), time: Timestamp(time) })
    }
}

/// The script keeps its own error, and throws that in place of this one.
fn text(result: Result<JsValue, JsValue>) -> Result<String> {
    result.ok().and_then(|value| value.as_string()).ok_or_else(|| anyhow!("the light client has failed"))
}
