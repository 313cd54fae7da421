//! Adding up the groups that a block's rules over sums will check, before the transactions run.

use super::{
    claims::{Foreseen, GroupName, figures_before, groups_of},
    harmless::is_harmless,
    work::{self, Work},
};
use crate::State;
use std::{
    collections::BTreeSet,
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};
use troth_model::{Balance, Cell, TableId};

/// Foresight may be wasted on a transaction that pays nothing for it, so there is only so much for each group.
const WORK_FORESEEN: u64 = 500;
const GROUPS_FORESEEN: usize = (work::BLOCK_MAX / WORK_FORESEEN) as usize;
/// In all, it may take so many times the least that the block's transactions pay.
const WORK_PER_LEAST_WORK: u64 = 2;

/// One block's threads share this. Which groups they foresee varies, but no result or charge depends on that.
pub struct Foresight<'a> {
    parent: &'a State,
    begun: Mutex<BTreeSet<GroupName>>,
    work_done: AtomicU64,
    work_max: u64,
}

impl<'a> Foresight<'a> {
    pub fn new(parent: &'a State, least_work: u64) -> Self {
        let work_max = least_work * WORK_PER_LEAST_WORK;
        Self { parent, begun: Mutex::default(), work_done: 0.into(), work_max }
    }

    /// Adds up the groups that `rows` go into, unless an earlier call has. What fails here is left for the
    /// transaction to meet.
    pub fn add_up<'t>(&self, rows: impl Iterator<Item = (TableId, &'t [Cell<'t>])>) -> Foreseen {
        let (parent, mut foreseen) = (self.parent, Foreseen::new());
        for (id, row) in rows {
            let needs_check = |Balance { figures, claim, .. }: &Balance| {
                !parent.rules().skips_harmless_sums
                    || !is_harmless(claim, &Vec::from_iter(figures.iter().map(|one| one.share_of(row))))
            };
            for (name, balance) in groups_of(id, &parent.0.schema.enforced[usize::from(id.0)], row) {
                if needs_check(balance) && self.may_begin(&name) {
                    let mut work = Work::up_to(WORK_FORESEEN);
                    let values = figures_before(parent, &name, &mut work).ok();
                    foreseen.extend(values.map(|values| (name, (values, work.done()))));
                    self.work_done.fetch_add(work.done(), Relaxed);
                }
            }
        }
        foreseen
    }

    fn may_begin(&self, name: &GroupName) -> bool {
        let mut begun = self.begun.lock().expect("no holder panics");
        self.work_done.load(Relaxed) <= self.work_max && begun.len() < GROUPS_FORESEEN && begun.insert(name.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::StateBuilder;
    use std::sync::Arc;
    use troth_trie::MemoryStore;

    /// Transactions that fail at once pay about 100 units each, whatever was foreseen for them.
    #[test]
    fn foresight_takes_little_more_work_than_its_transactions_must_pay() {
        let mut schema = troth_sql::Schema::new();
        let sql = format!(
            "CREATE TABLE t (id BIGINT PRIMARY KEY, fund BIGINT NOT NULL, memo TEXT NOT NULL);
            CREATE INDEX by_fund ON t (fund);
            ALTER TABLE t ADD CONSTRAINT few FOR EACH (fund) CHECK (count(*) FILTER (WHERE memo <> '{}') < 9)",
            "a".repeat(1200)
        );
        schema.read(&sql).unwrap();
        let (catalogue, scratch) = (schema.finish(), tempfile::tempdir().unwrap());
        let table = catalogue.find("t").unwrap().0;
        let state =
            StateBuilder::new(Arc::new(MemoryStore::default()), catalogue, scratch.path()).unwrap().finish().unwrap();
        let row = |id| [Cell::Null, Cell::Null, Cell::Int(id), Cell::Int(id), Cell::Bytes(b"")];
        let rows = Vec::from_iter((0..4000).map(row));
        let foreseen = Foresight::new(&state, 1000 * 100).add_up(rows.iter().map(|row| (table, &row[..])));
        let work: u64 = foreseen.values().map(|(_, took)| took).sum();
        assert!((200_000..240_000).contains(&work), "{work} units");
    }
}
