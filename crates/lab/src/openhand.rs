//! Openhand, the example: its tables and members, founded from a [`Ledger`], and asked and written to in SQL.

pub(crate) mod history;

pub use troth_testkit::openhand::{ID_STEP, MEMBER_NAME, MEMBERS, Rules, SAFEGUARDS, SCHEMA, SOLVENCY, catalogue};

use rayon::prelude::*;
use std::{
    collections::HashMap,
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
};
use troth_cli::cluster::publish;
use troth_cli::{Interrupt, cluster::local::ClusterError};
use troth_client::{LightClient, Outcome, Selected, Unsent};
use troth_database::{Quota, StateBuilder, StateBuilderError};
use troth_model::{Height, Network, Notice, SecretKey, TableId, Value, Version};
use troth_server::{Addresses, Extras, Plan};
use troth_sql::{Command, SqlError};
use troth_testkit::workload::{Entry, Ledger, Memo, Names};

/// How many rows a block holds at the peak.
pub const PEAK_BLOCK_ROWS: u64 = 1_250;

#[derive(Debug, thiserror::Error)]
pub enum OpenhandError {
    #[error(transparent)]
    Server(#[from] troth_server::Error),
    #[error(transparent)]
    Database(#[from] StateBuilderError),
    #[error(transparent)]
    Cluster(#[from] ClusterError),
    #[error("cannot make a temporary folder: {0}; set TMPDIR to a folder with room")]
    Scratch(io::Error),
    #[error("cannot read the key in {}: {why}", .path.display())]
    Key { path: PathBuf, why: String },
    #[error(transparent)]
    Sql(#[from] SqlError),
    #[error("the schema must declare Openhand's table `{0}`")]
    NoTable(&'static str),
    #[error("the statement is not a {0}")]
    NotA(&'static str),
    #[error(transparent)]
    Unsent(#[from] Unsent),
    #[error(transparent)]
    Unanswered(#[from] troth_client::Error),
    #[error("interrupted")]
    Interrupted,
}

/// Writes the folders of a network whose first state is `ledger`.
pub fn found(
    dir: &Path,
    ledger: &Ledger,
    rules: Rules,
    servers: Vec<Addresses>,
    extras: &Extras,
    interrupt: &Interrupt,
) -> Result<Network, OpenhandError> {
    let mut catalogue = catalogue(rules).with_quotas_and_governance();
    if !extras.publishers.is_empty() {
        catalogue = Notice::add_table(&catalogue, publish::NOTICE_SECONDS).expect("Openhand's schema leaves room");
    }
    let plan = Plan { catalogue, members: MEMBERS, member_name: MEMBER_NAME.into(), servers };
    troth_server::found_with(dir, plan, extras, |genesis| fill_before_first_block(genesis, ledger, interrupt))
}

/// Builds the state that [`found`] built, in a server's folder that came without its data.
pub fn rebuild_genesis(dir: &Path, ledger: &Ledger, keys: &Keys, interrupt: &Interrupt) -> Result<(), OpenhandError> {
    let members = Vec::from_iter(keys.0.iter().map(SecretKey::public));
    troth_server::rebuild_genesis(dir, &members, |genesis| fill_before_first_block(genesis, ledger, interrupt))
}

/// The version of the entry with this number, had blocks at the peak written all of them.
pub(crate) fn version_at_peak(n: u64) -> Version {
    Version::new(Height(1 + n / PEAK_BLOCK_ROWS), (n % PEAK_BLOCK_ROWS) as u16)
}

/// A network starts at height 0. So the versions are shifted, until the last of those blocks is at height -1.
fn fill_before_first_block(
    genesis: &mut StateBuilder,
    ledger: &Ledger,
    interrupt: &Interrupt,
) -> Result<(), OpenhandError> {
    let scale = ledger.scale();
    if scale.has_history {
        return history::fill(genesis, ledger, history::Placement::BeforeFounding, interrupt);
    }
    let shift = Version::new(version_at_peak(scale.rows - 1).height().next(), 0).0;
    let version = |n| Version(if scale.has_versions { version_at_peak(n).0 - shift } else { 0 });
    // The benchmark and the demo pay for keeping the accounts, but may write for ever.
    genesis.add_quotas(|_| Quota::UNREACHABLE)?;
    fill(genesis, ledger, version, interrupt)
}

/// `version` gives the `_since` of the entry with each number.
pub(crate) fn fill(
    genesis: &mut StateBuilder,
    ledger: &Ledger,
    version: impl Fn(u64) -> Version,
    interrupt: &Interrupt,
) -> Result<(), OpenhandError> {
    fill_funds(genesis, ledger)?;
    if let Some(names) = ledger.names() {
        fill_names(genesis, names)?;
    }
    let entries = table(genesis, "entries")?;
    if genesis.catalogue().table(entries).is_some_and(|table| table.column("reverses").is_none()) {
        return each_entry(ledger, interrupt, |n, _, values| Ok(genesis.insert_at(entries, version(n), values)?));
    }
    // Under closed books a reversal names its entry. The ledger may reverse one entry twice, and that is left out.
    let mut unreversed_dates = HashMap::new();
    each_entry(ledger, interrupt, |n, entry, values| {
        let reversal = match entry.memo {
            Memo::Reversal { of } if let Some(at) = unreversed_dates.remove(&of) => {
                [of, -entry.amount, at].map(Value::Int)
            }
            Memo::Reversal { .. } => return Ok(()),
            _ => {
                unreversed_dates.insert(entry.id, entry.at);
                [const { Value::Null }; 3]
            }
        };
        Ok(genesis.insert_at(entries, version(n), &[values, &reversal].concat())?)
    })
}

fn table(genesis: &StateBuilder, name: &'static str) -> Result<TableId, OpenhandError> {
    genesis.catalogue().find(name).map(|(id, _)| id).ok_or(OpenhandError::NoTable(name))
}

fn fill_funds(genesis: &mut StateBuilder, ledger: &Ledger) -> Result<(), OpenhandError> {
    let funds = table(genesis, "funds")?;
    Ok(ledger.funds().try_for_each(|fund| genesis.insert(funds, fund.values()))?)
}

fn fill_names(genesis: &mut StateBuilder, names: &Names) -> Result<(), OpenhandError> {
    let (charities, payees, categories) =
        (table(genesis, "charities")?, table(genesis, "payees")?, table(genesis, "categories")?);
    for (charity, name) in (0..).zip(names.charities) {
        genesis.insert(charities, [Value::Int(charity), Value::from(name)])?;
        let row = |(id, name): (i64, &str)| [Value::Int(charity), Value::Int(id), Value::from(name)];
        names.numbered_payees().try_for_each(|payee| genesis.insert(payees, row(payee)))?;
        (0..).zip(names.categories).try_for_each(|category| genesis.insert(categories, row(category)))?;
    }
    Ok(())
}

/// Makes the entries on all cores, and gives them to `take` in order, each with its number and its values.
fn each_entry(
    ledger: &Ledger,
    interrupt: &Interrupt,
    mut take: impl FnMut(u64, &Entry, &[Value]) -> Result<(), OpenhandError>,
) -> Result<(), OpenhandError> {
    const BATCH: u64 = 1 << 16;
    let rows = ledger.scale().rows;
    for first in (0..rows).step_by(BATCH as usize) {
        if interrupt.happened() {
            return Err(OpenhandError::Interrupted);
        }
        let entries = (first..rows.min(first + BATCH)).into_par_iter().map(|id| ledger.entry(id));
        for (n, (entry, values)) in (first..).zip(&entries.map(|entry| (entry, entry.values())).collect::<Vec<_>>()) {
            take(n, entry, values)?;
        }
    }
    Ok(())
}

pub async fn ask(phone: &LightClient, sql: &str) -> Result<Selected, OpenhandError> {
    Ok(phone.select(plan(phone, sql)?).await?)
}

pub(crate) fn plan(phone: &LightClient, sql: &str) -> Result<troth_sql::Plan, OpenhandError> {
    match troth_sql::parse(sql, &[], &phone.catalogue())? {
        Command::Select(plan) => Ok(plan),
        _ => Err(OpenhandError::NotA("query")),
    }
}

pub async fn write(phone: &LightClient, key: &SecretKey, sql: &str) -> Result<Outcome, OpenhandError> {
    match troth_sql::parse(sql, &[], &phone.catalogue())? {
        Command::Write(statements) => Ok(phone.submit(&phone.sign(key, statements).await?).await),
        _ => Err(OpenhandError::NotA("write")),
    }
}

/// Every charity's signing key.
#[derive(Clone, Debug)]
pub struct Keys(Arc<[SecretKey]>);

impl Keys {
    pub fn read(dir: &Path) -> Result<Self, OpenhandError> {
        let read = |charity| {
            let path = dir.join(format!("{MEMBER_NAME}-{charity}.key"));
            let text = fs::read_to_string(&path).map_err(|error| error.to_string());
            let key = text.and_then(|text| SecretKey::from_hex(&text).map_err(|error| error.to_string()));
            key.map_err(|why| OpenhandError::Key { path, why })
        };
        (0..MEMBERS).map(read).collect::<Result<_, _>>().map(Self)
    }

    pub fn of(&self, charity: i64) -> &SecretKey {
        &self.0[charity as usize]
    }
}
