//! `BATCH`.

use troth_model::Catalogue;

use super::{Binder, find_columns, find_stored_table};
use crate::batches::Batches;
use crate::error::Checked;
use crate::syntax::{Batch, Statement};
use crate::{Command, Meaning, quoted_name};

/// Most tables take this many rows in one transaction.
const USUAL_SIZE: u64 = 1000;

impl<'a> Binder<'a> {
    #[inline(never)]
    pub(super) fn batches(self, batch: &'a Batch, catalogue: &'a Catalogue) -> Checked<Command> {
        let (verb, target, set, returning) = match &batch.write {
            Statement::Update(update) => ("UPDATE", &update.target, &update.set[..], &update.returning),
            Statement::Delete(delete) => ("DELETE", &delete.target, &[][..], &delete.returning),
            _ => unreachable!("the grammar takes no other write"),
        };
        let noting = self.blank();
        self.write(&batch.write, catalogue)?;
        let (id, table) = find_stored_table(catalogue, &target.table)?;
        let assigned = find_columns(table, set.iter().map(|(name, _)| name))?;
        if !returning.is_empty() || !target.rows.joins.is_empty() {
            return Err(batch.head.unsupported("BATCH takes no FROM, USING or RETURNING", "use a subquery"));
        } else if catalogue.may_move_rows(id, (!set.is_empty()).then(|| assigned.clone())) {
            return Err(batch.head.unsupported(
                "BATCH goes by the primary key, so neither it nor a cascade may set that",
                "leave out BATCH",
            ));
        }
        assigned.iter().chain(&table.primary_key).for_each(|&column| noting.note_name(table, Some(column), true));
        let key = table.primary_key.iter().map(|column| quoted_name(&table.columns[column.index()].name));
        Ok(Command::Batches(Box::new(Batches {
            verb,
            sql: None,
            meaning: Meaning::EMPTY,
            head: batch.head,
            filter: batch.filter,
            from: format!("{} AS {}", quoted_name(&table.name), quoted_name(&target.called.text)),
            key: Vec::from_iter(key).join(", "),
            size: batch.size.unwrap_or(USUAL_SIZE),
            start: batch.after,
            done: None,
            end: None,
        })))
    }
}
