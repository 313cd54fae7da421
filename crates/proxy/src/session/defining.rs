//! Statements about the schema, as migration tools send them.
//!
//! On a network of one member, that member's word is a supermajority. So the proxy proposes, approves and enacts each statement,
//! and runs its jobs, before it answers. That cannot be undone, so as in MySQL it also commits what the transaction wrote before.
//! A later rollback then fails, since few programs show a warning.

use super::Session;
use crate::{
    control::Words,
    idioms::DRIZZLE,
    memory::Turn,
    problem::{Checked, Problem},
};
use troth_client::Selected;
use troth_model::{Change, Datum, Governance, Proposal, Reason, SchemaChange, Statement, wire};
use troth_sql::{Command, SqlError, change_of_schema, quoted_name};

impl Session<'_> {
    /// Under `unless_duplicate`, a type or a constraint that exists already is left alone.
    pub(super) fn define(&mut self, text: &str, tag: &str, unless_duplicate: bool) -> Checked<()> {
        if !self.has_one_member()? {
            return Err(Problem::new("0A000", "the members of this network change its schema by a proposal").hint(
                "Run migrations on `troth cluster up --dev`, and turn the result into a proposal with `troth schema diff`.",
            ));
        }
        self.check_may_write(tag)?;
        match self.define_without_proposal(text) {
            Some(Err(problem)) if unless_duplicate && problem.code == "42710" => return Ok(()),
            Some(done) => return done,
            None => {}
        }
        let change = self.change_of(text)?;
        if change.edits.is_empty() {
            return Ok(());
        }
        let may_have_committed = |outcome: &Checked<()>| outcome.as_ref().err().is_none_or(|it| it.code == "08007");
        let has_written = self.transaction.has_written();
        let committed = self.transaction.commit_so_far(&mut self.ledger);
        if has_written && may_have_committed(&committed) {
            self.note_lasting_change();
        }
        committed?;
        self.check_required_columns(&change)?;
        let base = change.base;
        let made = self.make(text, change);
        if may_have_committed(&made) || self.ledger.catalogue().schema_hash() != base {
            self.note_lasting_change();
        }
        made
    }

    /// `None` unless the statement leaves the catalogue as it is, or is refused as a duplicate.
    fn define_without_proposal(&mut self, text: &str) -> Option<Checked<()>> {
        let _turn = match Turn::to_read(text.len()) {
            Ok(turn) => turn,
            Err(problem) => return Some(Err(problem)),
        };
        let (words, catalogue) = (Words::new(text), self.ledger.catalogue());
        let mut words = words.all();
        if let Some(place) = words.windows(2).take(5).position(|pair| pair == ["public", "."]) {
            words.drain(place..place + 2);
        }
        Some(match words[..] {
            ["create", "type", name, ref definition @ ..] => self.create_type(text, name, definition),
            ["drop", "type", "if", "exists", name, ref how @ ..] if matches!(how, [] | ["cascade" | "restrict"]) => {
                self.drop_type(name, true)
            }
            ["drop", "type", name] | ["drop", "type", name, "cascade" | "restrict"] => self.drop_type(name, false),
            ["create", "schema", "if", "not", "exists", "public" | DRIZZLE] => Ok(()),
            ["create", "schema", ..] => Err(Problem::unsupported("new schemas").hint("keep every table in public")),
            // No table has any.
            ["alter", "table", table, "disable", "row", "level", "security"] if catalogue.find(table).is_some() => {
                Ok(())
            }
            ["alter", "table", table, "add", "constraint", name, "foreign" | "check", ..]
                if catalogue.find(table)?.1.rules.iter().any(|rule| rule.name == name) =>
            {
                Err(Problem::new("42710", format!("constraint \"{name}\" for relation \"{table}\" already exists")))
            }
            _ => return None,
        })
    }

    fn make(&mut self, text: &str, change: SchemaChange) -> Checked<()> {
        let title = text.split_whitespace().collect::<Vec<_>>().join(" ");
        let title = title[..title.floor_char_boundary(Proposal::TITLE_BYTES_MAX)].into();
        let proposed = self.govern(Governance::Propose { title, changes: vec![Change::Schema(change)] })?;
        let proposal = proposed.proposal.expect("the receipt of a proposal names it");
        self.govern(Governance::Approve { proposal, relayed: Vec::new() })?;
        let enacted = self.govern(Governance::Enact { proposal })?;
        self.finish_jobs(enacted.version.0)
    }

    /// Django sends it just before a statement about the schema, which commits the writes and so checks their deferred keys.
    pub(super) fn set_constraints(&mut self) -> Checked<()> {
        if self.transaction.has_written() && !self.has_one_member()? {
            return Err(Problem::unsupported("SET CONSTRAINTS after a write").hint("COMMIT checks deferred keys"));
        }
        Ok(())
    }

    fn has_one_member(&mut self) -> Checked<bool> {
        Ok(self.rows_of("SELECT member FROM troth_members LIMIT 2")?.is_some_and(|members| members.len() == 1))
    }

    fn note_lasting_change(&mut self) {
        self.has_lasting_changes = true;
        self.transaction.put_savepoints_out_of_reach();
    }

    /// Validators reject a new `NOT NULL` column with no default too, but only once the transaction's earlier writes have committed.
    fn check_required_columns(&mut self, change: &SchemaChange) -> Checked<()> {
        let before = self.ledger.catalogue();
        let Ok(after) = change.apply(&before) else { return Ok(()) };
        for (old, new) in before.tables().iter().zip(after.tables()) {
            if let Some(id) = new.required_column_missing_in(old)
                && let Some(rows) = self.rows_of(&format!("SELECT 1 FROM {} LIMIT 1", quoted_name(&old.name)))?
                && !rows.is_empty()
            {
                let (column, table) = (&new.columns[id.index()].name, &new.name);
                let problem = format!("column \"{column}\" of relation \"{table}\" contains null values");
                return Err(Problem::new("23502", problem).hint("give it a DEFAULT"));
            }
        }
        Ok(())
    }

    fn change_of(&mut self, text: &str) -> Checked<SchemaChange> {
        let (catalogue, zone) = (self.ledger.catalogue(), self.settings.zone());
        let script = self.ledger.unused_types().script(&catalogue) + text;
        let change = change_of_schema(&script, &catalogue, zone);
        // A position would count from the start of the script.
        let problem = |error: SqlError| match script.len() == text.len() {
            true => Problem::in_sql(text, error),
            false => Problem::in_sql(&script, error).within("this statement"),
        };
        change.map_err(problem)
    }

    fn govern(&mut self, statement: Governance) -> Checked<troth_model::Receipt> {
        self.ledger.commit_quietly(vec![Statement::Govern(statement)].into())
    }

    /// Runs all pending jobs. It fails if one that has ended since the version `enacted` has failed.
    fn finish_jobs(&mut self, enacted: i64) -> Checked<()> {
        let unfinished = format!(
            "SELECT status, detail FROM troth_jobs WHERE status = 'pending' OR status = 'failed' AND _since > {enacted}"
        );
        loop {
            let jobs = self.rows_of(&unfinished)?.unwrap_or_default();
            if jobs.iter().any(|job| job[0] == Datum::Text("pending".into())) {
                self.govern(Governance::AdvanceJob)?;
                continue;
            }
            let Some(failed) = jobs.first() else { return Ok(()) };
            let reason = match &failed[1] {
                Datum::Bytes(detail) => wire::decode::<Reason>(detail, Reason::BYTES_MAX, "reason").ok(),
                _ => None,
            };
            let problem = reason
                .map_or_else(|| Problem::new("55000", "an index could not be built"), |it| Problem::rejected(&it));
            return Err(
                problem.hint("the index or the constraint has been removed again, but the rest of the statement stays")
            );
        }
    }

    /// `None` if the network lacks the table.
    fn rows_of(&mut self, query: &str) -> Checked<Option<Vec<Vec<Datum>>>> {
        let Ok(Command::Select(plan)) = troth_sql::parse(query, &[], &self.ledger.catalogue()) else { return Ok(None) };
        self.ledger.select(plan).map(|Selected { rows, .. }| Some(rows))
    }
}
