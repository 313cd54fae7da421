//! Reads proposals and their approvals by verified queries, all as of one height.

use crate::connect;
use anyhow::{Context, Result, bail};
use std::{collections::BTreeMap, sync::Arc};
use tokio::runtime::Runtime;
use troth_client::{LightClient, Limits, Warrant};
use troth_model::{
    Catalogue, Change, Datum, Hash, Height, Moment, Proposal, PublicKey, Version, row, supermajority, system, wire,
};
use troth_sql::{Command, Plan};

const UNKNOWN_FORMAT: &str = "the network keeps its proposals in an unknown format; update Troth";

pub struct Reader {
    /// How many approvals an open proposal needs.
    pub needed: u64,
    /// That of the height that is read.
    pub catalogue: Arc<Catalogue>,
    /// That of the last query.
    pub warrant: Warrant,
    /// The date of the height that is read, in seconds since 1970.
    now: i64,
    /// The first height of the newest epoch.
    epoch_start: Height,
    light_client: LightClient,
    runtime: Runtime,
}

pub struct Entry {
    pub id: Hash,
    pub proposal: Proposal,
    pub status: Status,
    pub approvals: Vec<Approved>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Status {
    Open,
    Enacted {
        at: i64,
    },
    Expired,
    /// It was written for an earlier schema or epoch.
    Outdated,
}

pub struct Approved {
    pub member: i64,
    pub key: PublicKey,
    pub at: i64,
    /// It is false if the key was replaced, or its member dropped, before any enactment.
    pub counts: bool,
}

impl Reader {
    pub fn connect(args: &connect::Args) -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let light_client = args.light_client(Limits::default())?;
        if light_client.catalogue().find(system::proposals::NAME).is_none() {
            // The network may have been upgraded since.
            runtime.block_on(light_client.refresh_catalogue())?;
        }
        if light_client.catalogue().find(system::proposals::NAME).is_none() {
            bail!("this network takes no proposals; they need version 2 of the rules");
        }
        let members =
            runtime.block_on(light_client.select(plan(&light_client, "SELECT member FROM troth_members", &[])?))?;
        let now = members.warrant.header.header().time.int() / 1000;
        let mut reader = Self {
            epoch_start: Height(0),
            catalogue: light_client.catalogue(),
            needed: supermajority(members.rows.len() as u64),
            warrant: members.warrant,
            now,
            light_client,
            runtime,
        };
        let start = reader.select("SELECT first_height FROM troth_epochs ORDER BY number DESC LIMIT 1", &[])?;
        if let Some(&Datum::Integer(height)) = start.first().and_then(|row| row.first()) {
            reader.epoch_start = Height(height as u64);
        }
        Ok(reader)
    }

    /// The open proposals, or `all` of them, oldest first.
    pub fn list(&mut self, all: bool) -> Result<Vec<Entry>> {
        if all {
            self.entries("true", &[])
        } else {
            self.entries("p.enacted_at IS NULL AND p.expires_at > $1", &[Datum::Time(self.now)])
        }
    }

    pub fn one(&mut self, id: Hash) -> Result<Entry> {
        let mut found = self.entries("p.id = $1", &[Datum::Bytes(id.0.into())])?;
        found.pop().with_context(|| format!("there is no proposal {id} at height {}", self.warrant.as_of))
    }

    pub fn is_own_key(&mut self, key: PublicKey) -> Result<bool> {
        let sql = "SELECT member FROM troth_keys WHERE key = $1 AND staff IS NULL";
        Ok(!self.select(sql, &[Datum::Bytes(key.0.into())])?.is_empty())
    }

    /// `filter` is a condition on the proposals, which it calls `p`.
    fn entries(&mut self, filter: &str, parameters: &[Datum]) -> Result<Vec<Entry>> {
        let mut approvals = self.approvals(filter, parameters)?;
        let sql =
            format!("SELECT encoded, enacted_at, _since FROM troth_proposals p WHERE {filter} ORDER BY expires_at, id");
        let mut entries = Vec::new();
        for row in self.select(&sql, parameters)? {
            let [Datum::Bytes(encoded), enacted_at, Datum::Integer(since)] = &row[..] else { bail!(UNKNOWN_FORMAT) };
            let proposal: Proposal = wire::decode(encoded, row::BYTES_MAX, "proposal").context(UNKNOWN_FORMAT)?;
            let base = proposal.changes.iter().find_map(Change::schema).map(|change| change.base);
            let is_of_earlier_epoch = Version(*since as i64).height() < self.epoch_start;
            let status = match *enacted_at {
                Datum::Time(at) => Status::Enacted { at },
                _ if self.now >= proposal.expires_at => Status::Expired,
                _ if base.is_some_and(|base| base != self.catalogue.schema_hash()) => Status::Outdated,
                _ if is_of_earlier_epoch && proposal.changes.iter().any(|change| change.epoch().is_some()) => {
                    Status::Outdated
                }
                _ => Status::Open,
            };
            let id = proposal.id(self.light_client.network());
            entries.push(Entry { id, proposal, status, approvals: approvals.remove(&id).unwrap_or_default() });
        }
        Ok(entries)
    }

    fn approvals(&mut self, filter: &str, parameters: &[Datum]) -> Result<BTreeMap<Hash, Vec<Approved>>> {
        let sql = format!(
            "SELECT p.id, a.member, a.key, a.at, p.enacted_at IS NOT NULL OR k.key IS NOT NULL FROM troth_proposals p \
             JOIN troth_approvals a ON a.proposal = p.id LEFT JOIN troth_keys k ON k.key = a.key \
             WHERE {filter} ORDER BY a.member"
        );
        let mut approvals = BTreeMap::<_, Vec<_>>::new();
        for row in self.select(&sql, parameters)? {
            let [Datum::Bytes(id), Datum::Integer(member), Datum::Bytes(key), Datum::Time(at), Datum::Boolean(counts)] =
                &row[..]
            else {
                bail!(UNKNOWN_FORMAT)
            };
            let approved =
                Approved { member: *member as i64, key: PublicKey(key[..].try_into()?), at: *at, counts: *counts };
            approvals.entry(Hash(id[..].try_into()?)).or_default().push(approved);
        }
        Ok(approvals)
    }

    fn select(&mut self, sql: &str, parameters: &[Datum]) -> Result<Vec<Vec<Datum>>> {
        let plan = Plan { as_of: Moment::Height(self.warrant.as_of), ..plan(&self.light_client, sql, parameters)? };
        let selected = self.runtime.block_on(self.light_client.select(plan))?;
        self.warrant = selected.warrant;
        Ok(selected.rows)
    }
}

impl Entry {
    pub fn counted_approvals(&self) -> impl Iterator<Item = &Approved> {
        self.approvals.iter().filter(|approval| approval.counts)
    }
}

impl Status {
    pub fn name(self) -> &'static str {
        match self {
            Self::Open => "open",
            Self::Enacted { .. } => "enacted",
            Self::Expired => "expired",
            Self::Outdated => "outdated",
        }
    }
}

fn plan(light_client: &LightClient, sql: &str, parameters: &[Datum]) -> Result<Plan> {
    let command = troth_sql::parse(sql, parameters, &light_client.catalogue()).context(UNKNOWN_FORMAT)?;
    let Command::Select(plan) = command else { unreachable!("this module writes only queries") };
    Ok(plan)
}
