//! Reads proposals and their approvals by verified queries, all as of one height.

use super::{
    capacity::{self, Room, Shortfall},
    erasures,
    precedents::{self, Precedents},
};
use crate::sites;
use anyhow::{Context, Result, bail, ensure};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use troth_model::{
    Capacity, Catalogue, Change, Datum, Hash, Height, Proposal, PublicKey, Quota, SchemaEdit, Timestamp, Version, row,
    supermajority, system, time, wire,
};

const UNKNOWN_FORMAT: &str = "the network keeps its proposals in an unknown format; update Troth";
/// Any member can make thousands of proposals of 60 KiB, so only this many are held at a time.
const PROPOSALS_PER_PAGE: usize = 128;
/// How many keys or ids one query looks up.
const LOOK_UPS_PER_QUERY: usize = 256;

/// A light client.
#[expect(async_fn_in_trait, reason = "its futures stay on one thread")]
pub trait Source {
    fn network(&self) -> Hash;

    /// The one that came with the newest answer.
    async fn catalogue(&mut self) -> Result<Arc<Catalogue>>;

    async fn select(&mut self, sql: &str, parameters: &[Datum]) -> Result<Answer>;
}

/// Verified rows.
pub struct Answer {
    pub rows: Vec<Vec<Datum>>,
    pub as_of: Height,
    /// The date of the header that proved them.
    pub time: Timestamp,
}

pub struct Reader<S> {
    /// The present members, in order.
    pub members: Vec<i64>,
    /// How many approvals an open proposal needs.
    pub needed: u64,
    /// That of the height that is read.
    pub catalogue: Arc<Catalogue>,
    pub source: S,
    height: Height,
    /// The date of the height that is read, in seconds since 1970.
    now: i64,
    precedents: Precedents,
    /// It is read when a proposal first needs it.
    room: Option<Room>,
}

pub struct Entry {
    pub id: Hash,
    pub proposal: Proposal,
    pub status: Status,
    pub approvals: Vec<Approved>,
    /// It is set if the proposal is open, but the capacity is too small for it now.
    pub shortfall: Option<Shortfall>,
    /// That of its enactment, or else of its proposal.
    version: Version,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Status {
    Open,
    Enacted {
        at: i64,
    },
    Expired,
    /// It can no longer be enacted, for this reason.
    Outdated(&'static str),
}

pub struct Approved {
    pub member: i64,
    pub key: PublicKey,
    pub at: i64,
    /// It is false if the key was replaced, or its member dropped, before any enactment.
    pub counts: bool,
}

impl<S: Source> Reader<S> {
    pub async fn new(mut source: S) -> Result<Self> {
        let Answer { rows, as_of, time } =
            source.select("SELECT member FROM troth_members ORDER BY member", &[]).await?;
        let number = |row: &Vec<Datum>| match row[..] {
            [Datum::Integer(member)] => Ok(member as i64),
            _ => bail!(UNKNOWN_FORMAT),
        };
        let mut reader = Self {
            members: rows.iter().map(number).collect::<Result<_>>()?,
            needed: supermajority(rows.len() as u64),
            catalogue: source.catalogue().await?,
            source,
            height: as_of,
            now: time.int() / 1000,
            precedents: Precedents::default(),
            room: None,
        };
        let start =
            reader.select("SELECT first_height FROM troth_epochs {as_of} ORDER BY number DESC LIMIT 1", &[]).await?;
        if let Some(&Datum::Integer(height)) = start.first().and_then(|row| row.first()) {
            reader.precedents.epoch_start = Height(height as u64);
        }
        let sql = "SELECT member, _since, _until FROM troth_members FOR SYSTEM_TIME ALL WHERE {so_far} ORDER BY _since";
        for row in reader.select(sql, &[]).await? {
            let [Datum::Integer(member), Datum::Integer(since), until] = &row[..] else { bail!(UNKNOWN_FORMAT) };
            let has_ended = matches!(until, &Datum::Integer(until) if Version(until as i64).height() <= as_of);
            reader.precedents.members.insert(*member as i64, (!has_ended).then_some(Version(*since as i64)));
        }
        Ok(reader)
    }

    /// Gives `take` the open proposals, or `all` of them, in the order of their ids.
    pub async fn for_each(&mut self, all: bool, mut take: impl FnMut(Entry) -> Result<()>) -> Result<()> {
        let filter = if all {
            String::new()
        } else {
            format!("AND enacted_at IS NULL AND expires_at > '{}'", time::format(self.now))
        };
        let mut last_id = Vec::new();
        loop {
            let found = self
                .read_page(&format!("id > $1 {filter}"), last_id.clone(), |entry| {
                    last_id = entry.id.0.into();
                    if all || entry.status == Status::Open { take(entry) } else { Ok(()) }
                })
                .await?;
            if found < PROPOSALS_PER_PAGE {
                return Ok(());
            }
        }
    }

    pub async fn one(&mut self, id: Hash) -> Result<Entry> {
        let mut found = None;
        self.read_page("id = $1", id.0.into(), |entry| {
            found = Some(entry);
            Ok(())
        })
        .await?;
        found.with_context(|| format!("there is no proposal {id} at height {}", self.height))
    }

    /// The edits that lead from the schema for which `entry` was written to that of [`Self::catalogue`].
    pub async fn later_edits(&mut self, entry: &Entry) -> Result<Vec<SchemaEdit>> {
        let mut edits = Vec::new();
        let names_tables = |change: &Change| change.schema().is_some() || change.erasure().is_some();
        if entry.status != Status::Open && entry.proposal.changes.iter().any(names_tables) {
            let sql = "SELECT encoded FROM troth_proposals {as_of} WHERE enacted_at IS NOT NULL AND _since >= $1 ORDER BY _since";
            for row in self.select(sql, &[Datum::Integer(entry.version.0.into())]).await? {
                edits.extend(decode(&row)?.changes.iter().filter_map(Change::schema).flat_map(|one| one.edits.clone()));
            }
        }
        Ok(edits)
    }

    /// What enacting `entry` would do today that its changes do not say. Each is a consequence for `words::warning`.
    pub async fn warnings(&mut self, entry: &Entry) -> Result<Vec<String>> {
        if entry.status != Status::Open {
            return Ok(Vec::new());
        }
        let (changes, catalogue) = (&entry.proposal.changes, self.catalogue.clone());
        let mut warnings = Vec::from_iter(self.warning_of_sites(entry).await?);
        if changes.iter().any(|change| change.schema().is_some()) {
            warnings.extend(self.room().await?.warning(changes, &catalogue));
        }
        let erased = Vec::from_iter(changes.iter().filter_map(Change::erasure));
        for (n, erasure) in (1..).zip(&erased) {
            let name =
                if erased.len() > 1 { format!("erasure {n} of its {}", erased.len()) } else { "its erasure".into() };
            warnings.push(erasures::reach(&mut self.source, &name, erasure, &catalogue).await);
        }
        Ok(warnings)
    }

    async fn room(&mut self) -> Result<&Room> {
        let room = match self.room.take() {
            Some(room) => room,
            None => self.read_room().await?,
        };
        Ok(self.room.insert(room))
    }

    async fn read_room(&mut self) -> Result<Room> {
        let mut room = Room { stated: None, quotas: BTreeMap::new() };
        if [system::capacity::NAME, system::quotas::NAME].iter().any(|name| self.catalogue.find(name).is_none()) {
            return Ok(room);
        }
        for row in self.select("SELECT disk_bytes, memory_bytes FROM troth_capacity {as_of}", &[]).await? {
            let [Datum::Integer(disk), Datum::Integer(memory)] = row[..] else { bail!(UNKNOWN_FORMAT) };
            room.stated = Some(Capacity { disk_bytes: disk as u64, memory_bytes: memory as u64 });
        }
        for row in self.select("SELECT member, quota_bytes, bytes_per_day FROM troth_quotas {as_of}", &[]).await? {
            let [Datum::Integer(member), Datum::Integer(bytes), Datum::Integer(per_day)] = row[..] else {
                bail!(UNKNOWN_FORMAT)
            };
            // A dropped member keeps its row.
            if self.members.contains(&(member as i64)) {
                room.quotas.insert(member as i64, Quota { bytes: bytes as u64, bytes_per_day: per_day as u64 });
            }
        }
        Ok(room)
    }

    /// Returns a warning if `entry` changes the validators or their sites, and the loss of one site could then halt the chain.
    async fn warning_of_sites(&mut self, entry: &Entry) -> Result<Option<String>> {
        let changes = &entry.proposal.changes;
        let epoch = changes.iter().find_map(Change::epoch).cloned().unwrap_or_default();
        let moves = Vec::from_iter(changes.iter().filter_map(Change::site));
        let is_concerned = !(epoch.added.is_empty() && epoch.dropped.is_empty() && moves.is_empty());
        if !(is_concerned && self.catalogue.rules().has_sites) {
            return Ok(None);
        }
        let mut named = BTreeMap::new();
        for row in self.select("SELECT key, site FROM troth_sites {as_of}", &[]).await? {
            let [Datum::Bytes(key), Datum::Text(site)] = &row[..] else { bail!(UNKNOWN_FORMAT) };
            named.insert(PublicKey(key[..].try_into()?), site.clone());
        }
        named.extend(moves.into_iter().map(|site| (site.server, site.name.clone())));
        let newest =
            self.select("SELECT committee FROM troth_epochs {as_of} ORDER BY number DESC LIMIT 1", &[]).await?;
        let Some([Datum::Bytes(committee)]) = newest.first().map(Vec::as_slice) else { bail!(UNKNOWN_FORMAT) };
        let staying =
            committee.as_chunks().0.iter().map(|&key| PublicKey(key)).filter(|key| !epoch.dropped.contains(key));
        let after = BTreeSet::from_iter(staying.chain(epoch.added.iter().copied()));
        Ok(sites::warning(after.iter().map(|key| named.get(key).map(String::as_str))))
    }

    pub async fn is_own_key(&mut self, key: PublicKey) -> Result<bool> {
        let sql = "SELECT member FROM troth_keys {as_of} WHERE key = $1 AND staff IS NULL";
        Ok(!self.select(sql, &[Datum::Bytes(key.0.into())]).await?.is_empty())
    }

    /// Gives `take` the first proposals that meet `filter`, in which `$1` stands for `id`, and counts them.
    ///
    /// A decoded proposal is many times larger than its row, so only one is decoded at a time.
    async fn read_page(
        &mut self,
        filter: &str,
        id: Vec<u8>,
        mut take: impl FnMut(Entry) -> Result<()>,
    ) -> Result<usize> {
        let sql = format!(
            "SELECT encoded, id, enacted_at, _since FROM troth_proposals {{as_of}} WHERE {filter} ORDER BY id LIMIT {PROPOSALS_PER_PAGE}"
        );
        let rows = self.select(&sql, &[Datum::Bytes(id)]).await?;
        let mut approvals = self.approvals(&Vec::from_iter(rows.iter().map(|row| row[1].clone()))).await?;
        let mut keys = Vec::new();
        for row in &rows {
            keys.extend(precedents::new_keys(&decode(row)?).map(|key| Datum::Bytes(key.0.into())));
        }
        self.read_roles(&keys).await?;
        let schema = self.catalogue.schema_hash();
        for row in &rows {
            let [_, _, enacted_at, Datum::Integer(since)] = &row[..] else { bail!(UNKNOWN_FORMAT) };
            let (proposal, version) = (decode(row)?, Version(*since as i64));
            let id = proposal.id(self.source.network());
            let mut approvals = approvals.remove(&id).unwrap_or_default();
            let status = match *enacted_at {
                Datum::Time(at) => {
                    approvals.iter_mut().for_each(|approval| approval.counts = true);
                    Status::Enacted { at }
                }
                _ if self.now >= proposal.expires_at => Status::Expired,
                _ => self.precedents.obstacle(&proposal, version, schema).map_or(Status::Open, Status::Outdated),
            };
            let mut shortfall = None;
            if status == Status::Open && capacity::sets_quota_or_capacity(&proposal.changes) {
                let catalogue = self.catalogue.clone();
                shortfall = self.room().await?.obstacle(&proposal.changes, &catalogue);
            }
            take(Entry { id, proposal, status, approvals, shortfall, version })?;
        }
        Ok(rows.len())
    }

    async fn read_roles(&mut self, keys: &[Datum]) -> Result<()> {
        let keeps_roles_apart = self.catalogue.rules().keeps_roles_apart;
        let keys_in = |rows: Vec<Vec<Datum>>| -> Result<_> {
            let key_of = |row: Vec<Datum>| match &row[..] {
                [Datum::Bytes(key)] => Ok(PublicKey(key[..].try_into()?)),
                _ => bail!(UNKNOWN_FORMAT),
            };
            rows.into_iter().map(key_of).collect()
        };
        let sql = "SELECT key FROM troth_keys FOR SYSTEM_TIME ALL WHERE {so_far} AND key";
        let of_members = keys_in(self.look_up(sql, keys).await?)?;
        let sql = "SELECT DISTINCT key FROM troth_servers FOR SYSTEM_TIME ALL \
                   WHERE {so_far} AND (is_validator OR announced_at IS NOT NULL) AND key";
        let of_servers = keys_in(self.look_up(sql, if keeps_roles_apart { keys } else { &[] }).await?)?;
        (self.precedents.keys_of_members, self.precedents.keys_of_servers) = (of_members, of_servers);
        Ok(())
    }

    async fn approvals(&mut self, ids: &[Datum]) -> Result<BTreeMap<Hash, Vec<Approved>>> {
        let sql = "SELECT a.proposal, a.member, a.key, a.at, k.key IS NOT NULL FROM troth_approvals {as_of} a \
                   LEFT JOIN troth_keys {as_of} k ON k.key = a.key WHERE a.proposal";
        let mut approvals = BTreeMap::<_, Vec<_>>::new();
        for row in self.look_up(sql, ids).await? {
            let [Datum::Bytes(id), Datum::Integer(member), Datum::Bytes(key), Datum::Time(at), Datum::Boolean(counts)] =
                &row[..]
            else {
                bail!(UNKNOWN_FORMAT)
            };
            let approved =
                Approved { member: *member as i64, key: PublicKey(key[..].try_into()?), at: *at, counts: *counts };
            approvals.entry(Hash(id[..].try_into()?)).or_default().push(approved);
        }
        approvals.values_mut().for_each(|all| all.sort_by_key(|one| one.member));
        Ok(approvals)
    }

    /// `sql` ends with the column that must have one of `values`.
    async fn look_up(&mut self, sql: &str, values: &[Datum]) -> Result<Vec<Vec<Datum>>> {
        let mut rows = Vec::new();
        for some in values.chunks(LOOK_UPS_PER_QUERY) {
            let list = Vec::from_iter((1..=some.len()).map(|n| format!("${n}"))).join(", ");
            rows.extend(self.select(&format!("{sql} IN ({list})"), some).await?);
        }
        Ok(rows)
    }

    /// In `sql`, `{as_of}` follows each table. A query of all versions has `{so_far}` among its conditions instead.
    async fn select(&mut self, sql: &str, parameters: &[Datum]) -> Result<Vec<Vec<Datum>>> {
        let sql = sql
            .replace("{as_of}", &format!("FOR SYSTEM_TIME AS OF HEIGHT {}", self.height.0))
            .replace("{so_far}", &format!("height(_since) <= {}", self.height.0));
        let answer = self.source.select(&sql, parameters).await?;
        ensure!(answer.as_of >= self.height, "an answer was older than the one before it; try again");
        Ok(answer.rows)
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
            Self::Outdated(_) => "outdated",
        }
    }
}

/// The proposal in a row's first column.
fn decode(row: &[Datum]) -> Result<Proposal> {
    let Some(Datum::Bytes(encoded)) = row.first() else { bail!(UNKNOWN_FORMAT) };
    wire::decode(encoded, row::BYTES_MAX, "proposal").context(UNKNOWN_FORMAT)
}
