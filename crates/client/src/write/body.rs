//! What is to be signed, and what validators must check besides so that it means at its commit what it meant when it was made.

use std::sync::Arc;
use troth_model::{Catalogue, Condition, Guard, Height, Reads, Statement, Timestamp};
use troth_sql::{Meaning, Writes};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TransactionBody {
    pub reads: Option<Reads>,
    pub statements: Vec<Statement>,
    /// The time that the client has filled in. The transaction expires soon enough for that not to be far from its block's date.
    pub stamped_at: Option<Timestamp>,
    /// What all its statements were made under. The signer's catalogue and history stand in for what this leaves open.
    pub meaning: Meaning,
    /// See [`troth_sql::WritePlan::computed_insert`]. It is that of the last write that has one, and is not signed.
    pub computed_insert: Option<Arc<Statement>>,
}

impl TransactionBody {
    /// Its reads and statements as they are signed by a client that knows `catalogue`.
    pub fn into_parts(self, catalogue: &Catalogue) -> (Option<Reads>, Vec<Statement>) {
        let Self { mut reads, mut statements, meaning, .. } = self;
        reads.iter_mut().for_each(|reads| reads.ranges.extend(meaning.range_of_names(catalogue)));
        // Validators hold a scope's tables to no plan, but they hold a guard's. This one is always true.
        let nothing = |table| Statement::Guard(Guard::of_count(table, Condition::Or(Vec::new()), 0));
        let mut scoped = Vec::from_iter(statements.iter().flat_map(Writes::tables_in_scope));
        scoped.dedup();
        statements.extend(scoped.into_iter().map(nothing));
        let has_tables = statements.iter().flat_map(Statement::tables).next().is_some();
        // Validators take nothing beside an ERASE, and it cannot bring a value back.
        if has_tables && !statements.iter().any(|statement| matches!(statement, Statement::Erase(_))) {
            statements.extend(meaning.guard_of_erasures(catalogue));
        }
        let planned_at = meaning.planned_at.unwrap_or(catalogue.altered_at());
        statements.extend((planned_at > Height(0) && has_tables).then_some(Statement::PlannedAt(planned_at)));
        (reads, statements)
    }
}

/// Writes that read nothing beforehand, and so cannot conflict.
impl From<Writes> for TransactionBody {
    fn from(Writes { statements, meaning }: Writes) -> Self {
        Self { statements, meaning, ..Self::default() }
    }
}

impl From<Vec<Statement>> for TransactionBody {
    fn from(statements: Vec<Statement>) -> Self {
        Self { statements, ..Self::default() }
    }
}
