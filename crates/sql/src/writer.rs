//! What a client knows about the key that will sign its transactions, and the ids that it holds for them.

use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use troth_model::{
    Catalogue, Condition, Datum, Domain, GeneratedColumn, Hash, PublicKey, SecretKey, Signer, Statement, Timestamp,
    Value, Versions, digest, row, system, wire,
};

use crate::Plan;
use crate::write_plan::{as_rows, whole_rows};

/// Spare ids serve only transactions that begin this soon after their reservation, so ids stay roughly in order of time.
const SPARE_IDS_LIFE: Duration = Duration::from_secs(5);
const SPARE_IDS_MAX: u16 = 4096;

/// Its clones share what they learn of its member, since a key never changes that, and their spare ids.
#[derive(Clone, Debug)]
pub struct Writer {
    pub key: PublicKey,
    member: Arc<OnceLock<i64>>,
    generator: Option<Arc<Mutex<Generator>>>,
    reserves_ids: bool,
    secret: Option<SecretKey>,
}

#[derive(Debug)]
struct Generator {
    network: Hash,
    /// It changes with each UUID.
    seed: Hash,
    pools: Vec<Pool>,
}

/// The spare ids of one column. Each reservation asks for as many more as were used of late, so a busy writer seldom waits for
/// one, and no more are wasted than used.
#[derive(Debug)]
struct Pool {
    of: GeneratedColumn,
    spare: RangeInclusive<i64>,
    /// The date of the last reservation, or of the last request for one.
    date: Timestamp,
    used_of_late: u16,
    /// While one reservation asks for spare ids, the others do not.
    is_refilling: bool,
}

impl Writer {
    /// One that leaves ids and UUIDs to validators.
    pub fn new(key: PublicKey) -> Self {
        Self { key, member: Arc::default(), generator: None, reserves_ids: false, secret: None }
    }

    /// One that generates UUIDs from `seed`, which must be random.
    pub fn generating(key: PublicKey, network: Hash, seed: [u8; 32]) -> Self {
        let generator = Generator { network, seed: Hash(seed), pools: Vec::new() };
        Self { generator: Some(Mutex::new(generator).into()), ..Self::new(key) }
    }

    /// Has its transactions ask for ids. Without the `secret`, whoever runs their queries must sign the reservations.
    #[must_use]
    pub fn reserving(self, secret: Option<SecretKey>) -> Self {
        Self { reserves_ids: true, secret, ..self }
    }

    pub fn secret(&self) -> Option<&SecretKey> {
        self.secret.as_ref()
    }

    pub(crate) fn member(&self) -> Option<i64> {
        self.member.get().copied()
    }

    pub(crate) fn generates(&self) -> bool {
        self.generator.is_some()
    }

    pub(crate) fn reserves_ids(&self) -> bool {
        self.reserves_ids
    }

    /// True of its row in `troth_keys`.
    pub(crate) fn own_row(&self) -> Condition {
        Condition::equal(system::keys::KEY, Value::Bytes(self.key.0.into()))
    }

    /// The query whose rows [`Self::learn_member`] takes. It has none if there is nothing to learn.
    pub fn read_of_member(writer: Option<&Self>, catalogue: &Catalogue) -> Plan {
        let condition = writer.filter(|it| it.member().is_none()).map_or(Condition::Or(Vec::new()), Self::own_row);
        let keys = catalogue.table(system::keys::TABLE).expect("every catalogue has the keys");
        whole_rows(system::keys::TABLE, keys, condition, Versions::Live)
    }

    pub fn learn_member(&self, found: Vec<Vec<Datum>>) {
        for signer in as_rows(found).iter().filter_map(|values| Signer::from_row(&row::cells(values))) {
            _ = self.member.set(signer.member);
        }
    }

    pub(crate) fn draw_uuid(&self, of: GeneratedColumn, now: Timestamp) -> Option<Value> {
        let (member, mut generator) = (self.member()?.try_into().ok()?, self.generator()?);
        generator.seed = digest(Domain::Draw, &wire::encode(&(generator.seed, now)));
        let random = digest(Domain::Uuid, &generator.seed.0);
        Some(Value::Bytes(of.uuid_of(member, generator.network, random).0.into()))
    }

    /// The first of so many consecutive spare ids for each column, if all have enough.
    pub(crate) fn take_ids(
        &self,
        wanted: &[(GeneratedColumn, u16)],
        now: Timestamp,
    ) -> Option<Vec<(GeneratedColumn, i64)>> {
        let mut generator = self.generator()?;
        let take = |&(of, count): &(GeneratedColumn, u16)| {
            let pool = generator.pool(of, now);
            let first = *pool.spare.start();
            pool.spare.nth(usize::from(count) - 1)?;
            pool.used_of_late = pool.used_of_late.saturating_add(count);
            Some((of, first))
        };
        wanted.iter().map(take).collect()
    }

    /// How many ids to reserve, for a transaction of this date that needs `count`.
    pub fn ids_to_reserve(&self, of: GeneratedColumn, count: u16, now: Timestamp) -> u16 {
        let Some(mut generator) = self.generator() else { return count };
        let pool = generator.pool(of, now);
        let spare = if pool.is_refilling { 0 } else { pool.used_of_late.min(SPARE_IDS_MAX) };
        pool.is_refilling |= spare > 0;
        pool.used_of_late = pool.used_of_late.saturating_add(count);
        count.saturating_add(spare)
    }

    /// Takes the ids of a reservation of this `date` that its transaction does not need.
    pub fn keep_ids(&self, of: GeneratedColumn, spare: RangeInclusive<i64>, date: Timestamp) {
        let Some(mut generator) = self.generator() else { return };
        let pool = generator.pool(of, Timestamp(0));
        if !spare.is_empty() {
            (pool.spare, pool.is_refilling) = (spare, false);
        }
        if !pool.is_refilling {
            pool.date = pool.date.max(date);
        }
    }

    /// Drops the spare ids of each table in which `statements` let validators number a row, since those will then be too low.
    pub fn note_sent(&self, statements: &[Statement]) {
        let Some(mut generator) = self.generator() else { return };
        generator.pools.retain(|Pool { of, .. }| {
            let mut rows =
                statements.iter().filter(|it| it.written_table() == Some(of.table)).flat_map(Statement::rows);
            !rows.any(|values| {
                values.get(of.column.index() - troth_model::ColumnId::HIDDEN) == Some(&Value::PLACEHOLDER)
            })
        });
    }

    fn generator(&self) -> Option<MutexGuard<'_, Generator>> {
        self.generator.as_ref()?.lock().ok()
    }
}

impl Generator {
    /// A pool that is too old for a transaction dated `now` begins afresh.
    fn pool(&mut self, of: GeneratedColumn, now: Timestamp) -> &mut Pool {
        self.pools.retain(|pool| pool.of != of || now <= pool.date.after(SPARE_IDS_LIFE));
        match self.pools.iter().position(|pool| pool.of == of) {
            Some(place) => &mut self.pools[place],
            None => {
                let spare = RangeInclusive::new(1, 0);
                self.pools.push_mut(Pool { of, spare, date: now, used_of_late: 0, is_refilling: false })
            }
        }
    }
}
