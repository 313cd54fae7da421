//! The scope of a key.

use troth_model::{Catalogue, KeyScope, Privilege, Statement, system};

use super::{Binder, find_stored_table};
use crate::Kind;
use crate::error::{Checked, ErrorKind};
use crate::syntax::{Expr, Scope};

impl Binder<'_> {
    #[inline(never)]
    pub(super) fn set_scope(&mut self, key: &Expr, written: &Scope, catalogue: &Catalogue) -> Checked<Statement> {
        if catalogue.find(system::key_scopes::NAME).is_none() {
            let mistake =
                written.span.mistake("this network's keys have no scopes", "they need version 2 of the rules");
            return Err(mistake.of(ErrorKind::UnknownTable));
        }
        let key = self.key(key)?;
        let mut scope = KeyScope::default();
        for (writes, names) in &written.privileges {
            if writes.contains(&troth_model::WriteKind::Erase) {
                super::require_erasure(catalogue.rules(), written.span)?;
            }
            let find = |name| find_stored_table(catalogue, name).map(|(id, _)| Some(id));
            let tables = names.as_ref().map_or(Ok(vec![None]), |names| names.iter().map(find).collect())?;
            let privileges = scope.privileges.get_or_insert_default();
            if privileges.len().saturating_add(tables.len().saturating_mul(writes.len())) > KeyScope::PRIVILEGES_MAX {
                let problem = format!("a scope has at most {} pairs of a write and a table", KeyScope::PRIVILEGES_MAX);
                return Err(written
                    .span
                    .mistake(problem, "leave out ON to allow every table")
                    .of(ErrorKind::TooComplex));
            }
            privileges.extend(
                tables.into_iter().flat_map(|table| writes.iter().map(move |&write| Privilege { write, table })),
            );
        }
        // A NULL is refused, since it must not pass for no limit.
        let invalid = |expr: &Expr, hint| expr.span.mistake("this is not a limit", hint).of(ErrorKind::InvalidArgument);
        if let Some(expr) = &written.valid_until {
            let second = self.constant(expr, &Kind::TIME)?.decimal().and_then(|time| time.floor().try_into().ok());
            scope.valid_until = Some(second.ok_or_else(|| invalid(expr, "write a time, such as '2027-06-01'"))?);
        }
        if let Some(expr) = &written.quota_percent {
            let percent = self.constant(expr, &Kind::INTEGER)?.whole().filter(|percent| (1..=100).contains(percent));
            scope.quota_percent =
                Some(percent.ok_or_else(|| invalid(expr, "write a whole number from 1 to 100"))? as u8);
        }
        Ok(Statement::SetScope { key, scope })
    }

    /// Finds the types of the scope's parameters.
    pub(super) fn sketch_scope(&mut self, Scope { valid_until, quota_percent, .. }: &Scope) -> Checked<()> {
        valid_until.iter().try_for_each(|time| self.constant(time, &Kind::TIME).map(drop))?;
        quota_percent.iter().try_for_each(|percent| self.constant(percent, &Kind::INTEGER).map(drop))
    }
}
