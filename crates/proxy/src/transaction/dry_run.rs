//! Has validators try a transaction's writes, for a driver that takes the replies before its Sync for the outcome.

use super::{Transaction, only_number};
use crate::{
    ledger::Ledger,
    problem::{Checked, Problem},
};
use std::mem;
use troth_client::PagedQuery;
use troth_model::{
    ColumnId, Comparison, Condition, Datum, Ending, Guard, Range, Reads, Reason, Statement, Table, Version,
    reason::Sample,
    system::{key_scopes, quotas, receipts},
    wire,
};
use troth_sql::Command;

/// Each dry run repeats all the writes so far, and is charged to the quota. So a transaction's dry runs together may take only
/// this many times its own bytes.
const DRY_RUN_FACTOR_MAX: usize = 4;
/// More than a dry run is charged beyond its reads and writes: for its signature, its guard and its receipt.
const OVERHEAD_BYTES: usize = 4 << 10;

/// Each counts the accounts of the key `$1` that `$2` more bytes would use up.
const SHORT_ACCOUNTS: [&str; 2] = [
    "SELECT count(*) FROM troth_keys k JOIN troth_quotas q ON q.member = k.member
    WHERE k.key = $1 AND q.used_bytes >= q.quota_bytes - $2",
    "SELECT count(*) FROM troth_key_scopes s JOIN troth_quotas q ON q.member = s.member
    WHERE s.key = $1 AND s.used_bytes >= q.quota_bytes / 100 * s.quota_percent - $2",
];

impl Transaction {
    /// Fails as a commit would now. Validators run the writes, and then a guard that never holds, so nothing is stored.
    pub fn dry_run(&mut self, ledger: &mut Ledger) -> Checked<()> {
        let untried = self.intent.statements.get(self.tried_writes..).unwrap_or_default();
        let table = untried.iter().find_map(|statement| match statement {
            Statement::Insert { table, .. } | Statement::Update { table, .. } | Statement::Delete { table, .. } => {
                Some(*table)
            }
            _ => None,
        });
        let Some(table) = table else { return Ok(()) };
        let bytes = wire::encode(&(&self.intent.reads, &self.intent.statements)).len();
        if self.tried_bytes + bytes > DRY_RUN_FACTOR_MAX * bytes
            || self.would_conflict_with_dry_run(ledger)
            || !leaves_room(ledger, bytes)?
        {
            return Ok(());
        }
        self.tried_bytes += bytes;
        let mut intent = self.intent.clone();
        intent.statements.push(Statement::Guard(Guard::of_dry_run(table)));
        match ledger.dry_run(intent)? {
            Ending::Rejected(Reason::GuardFailed { found })
                if found.right == Sample::Integer((Guard::COUNT_MARK + Guard::COUNT_MAX as i64).into()) =>
            {
                self.tried_writes = self.writes();
                Ok(())
            }
            Ending::Rejected(reason) => Err(Problem::rejected(&reason)),
            Ending::Aborted(reason) => Err(Problem::aborted(&reason)),
            Ending::Committed => unreachable!("a guard claims that a false condition selects rows"),
        }
    }

    fn would_conflict_with_dry_run(&self, ledger: &Ledger) -> bool {
        self.intent.reads.iter().flat_map(|reads| &reads.ranges).any(|range| is_changed_by_dry_run(range, ledger))
    }
}

/// Whether the key could still commit after a dry run of this size. A transaction runs if any room is left, however large it is.
fn leaves_room(ledger: &mut Ledger, bytes: usize) -> Checked<bool> {
    let values = [Datum::Bytes(ledger.key()?.public().0.into()), Datum::Integer((bytes + OVERHEAD_BYTES) as i128)];
    for sql in SHORT_ACCOUNTS {
        // Earlier rules lack these accounts.
        let Ok(Command::Select(plan)) = troth_sql::parse(sql, &values, &ledger.catalogue()) else { continue };
        let warrant = mem::take(&mut ledger.warrant);
        let counted = ledger.read(PagedQuery::new(plan), PagedQuery::finish);
        ledger.warrant = warrant;
        if only_number(counted?)? > 0 {
            return Ok(false);
        }
    }
    Ok(true)
}

/// A dry run leaves a receipt, and is charged to its member and its key.
fn is_changed_by_dry_run(range: &Range, ledger: &Ledger) -> bool {
    let is_account = |table: &Table| [quotas::NAME, key_scopes::NAME].contains(&table.name.as_str());
    range.table == receipts::TABLE || ledger.catalogue().table(range.table).is_some_and(is_account)
}

/// All ranges are checked from the height of the first query, which may be before a dry run that this query has seen.
pub(super) fn exclude_dry_runs(Reads { height, ranges }: &mut Reads, ledger: &Ledger) {
    let is_later = |column| Condition::Compare(column, Comparison::Greater, Version::end_of(*height).0.into());
    for range in ranges.iter_mut().filter(|range| is_changed_by_dry_run(range, ledger)) {
        let has_changed_since = Condition::Or([ColumnId::SINCE, ColumnId::UNTIL].map(is_later).into());
        range.condition = Condition::And(vec![range.condition.clone(), has_changed_since]);
    }
}
