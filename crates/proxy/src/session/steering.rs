//! What each [`Control`] statement does.

use super::{NO_WARRANT, Progress, Session};
use crate::{
    control::{Assignment, Control},
    prepared::{Prepared, Statements},
    problem::{Checked, Problem},
    spool::{Rows, Spool},
    transaction::SessionMark,
};

impl Session<'_> {
    pub(super) fn control(&mut self, control: &Control, statement: &Prepared) -> Checked<Progress> {
        let tag = match control {
            Control::Begin(modes) => {
                // A mode that comes too late fails the transaction, as in PostgreSQL.
                self.begin_block();
                self.assign(modes, true)?;
                "BEGIN"
            }
            Control::Commit if !self.transaction.has_failed => {
                let transaction = self.end();
                if transaction.has_written() {
                    self.ledger.warrant = NO_WARRANT.into();
                    transaction.commit(&mut self.ledger)?;
                    self.show_warrant();
                }
                self.note_commit();
                "COMMIT"
            }
            Control::Commit | Control::Rollback => {
                self.roll_back();
                if self.has_lasting_changes {
                    return Err(Problem::new("2D000", "a change of the schema cannot be rolled back"));
                }
                "ROLLBACK"
            }
            Control::Savepoint(name) => self.transaction.save(name, self.mark()).and(Ok("SAVEPOINT"))?,
            Control::Release(name) => self.transaction.release(name).and(Ok("RELEASE"))?,
            Control::RollbackTo(name) => {
                let SessionMark { changed_settings, changed_types, opened_portals: portals } =
                    self.transaction.roll_back_to(name)?;
                self.settings.roll_back_to(changed_settings);
                self.changed_types.roll_back_to(changed_types);
                self.portals.retain(|_, portal| portal.number < portals && portal.writes <= self.transaction.writes());
                "ROLLBACK"
            }
            Control::Set { assignments, is_local, tag } => {
                self.assign(assignments, *is_local)?;
                tag
            }
            Control::ResetAll => {
                self.settings.reset_all()?;
                "RESET"
            }
            Control::Show(name) => {
                let value = if name == "troth.warrant" { &self.ledger.warrant } else { self.settings.get(name)? };
                return Ok(Progress::Rows("SHOW", Rows::of([vec![Some(value.into())]])?));
            }
            Control::DiscardAll if self.transaction.is_block || self.transaction.has_written() => {
                return Err(Problem::new("25001", "DISCARD ALL cannot run inside a transaction block"));
            }
            Control::DiscardAll => {
                self.settings.reset_all()?;
                (self.statements, self.portals) = Default::default();
                "DISCARD ALL"
            }
            Control::Deallocate(Some(name)) => self.statements.remove(name).and(Ok("DEALLOCATE"))?,
            Control::Deallocate(None) => {
                self.statements = Statements::default();
                "DEALLOCATE ALL"
            }
            Control::Close(Some(name)) => self.take_portal(name).and(Ok("CLOSE CURSOR"))?,
            Control::Close(None) => {
                self.portals.clear();
                "CLOSE CURSOR ALL"
            }
            Control::Fetch { cursor, rows } => return self.fetch(cursor, *rows, statement),
            Control::Nothing(tag) => tag,
            Control::Define(tag) => self.define(&statement.text, tag, false).and(Ok(tag))?,
            Control::DefineUnlessDuplicate(text) => {
                self.define(text, "DO", true).map_err(|problem| problem.within("this block")).and(Ok("DO"))?
            }
            Control::SetConstraints => self.set_constraints().and(Ok("SET CONSTRAINTS"))?,
            Control::Prepare { .. } | Control::Declare { .. } | Control::Execute { .. } | Control::Copy(_) => {
                unreachable!("each has its own body")
            }
        };
        Ok(Progress::Done(tag.into()))
    }

    pub(super) fn mark(&self) -> SessionMark {
        SessionMark {
            changed_settings: self.settings.changes(),
            changed_types: self.changed_types.count(),
            opened_portals: self.portals_opened,
        }
    }

    fn assign(&mut self, assignments: &[Assignment], is_local: bool) -> Checked<()> {
        let is_too_late = self.transaction.has_run || self.transaction.has_savepoint();
        for (name, value) in assignments {
            self.settings.set_in_transaction(name, value.as_deref(), is_local, is_too_late)?;
        }
        Ok(())
    }

    fn fetch(&mut self, cursor: &str, count: u64, fetch: &Prepared) -> Checked<Progress> {
        let (portal, mut spool) = (self.portal(cursor)?, Spool::new());
        match &mut portal.progress {
            Progress::Rows(_, rows) if portal.statement.fields == fetch.fields => {
                rows.take(count.try_into().unwrap_or(usize::MAX)).try_for_each(|row| spool.push(&row?))?;
                Ok(Progress::Rows("FETCH", spool.finish()?))
            }
            _ => Err(Problem::new(
                "24000",
                format!("\"{cursor:.63}\" is not the cursor that this FETCH was prepared for"),
            )),
        }
    }
}
