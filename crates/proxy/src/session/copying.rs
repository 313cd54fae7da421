//! A COPY as the query or the INSERT that it stands for.

use super::{NO_WARRANT, Progress, Session};
use crate::{
    control::Words,
    copy::{self, CopyStatement, Options, Source},
    prepared::{Body, Prepared},
    problem::{Checked, Problem},
    transaction,
    types::{self, Field},
};
use troth_model::{SignedTransaction, Statement, wire};
use troth_sql::{Command, Writes};

impl Session<'_> {
    pub(super) fn prepare_copy(&self, text: &str, CopyStatement { source, options }: CopyStatement) -> Checked<Body> {
        let prepare = |sql: &str| self.prepare_sql(sql, Words::new(sql), &[]);
        let query = match &source {
            Source::Query(place) => {
                prepare(&text[place.clone()]).map_err(|problem| problem.after(&text[..place.start]))?
            }
            Source::Table { name, columns } => {
                let list = if columns.is_empty() { "*".into() } else { columns.join(", ") };
                prepare(&format!("SELECT {list} FROM {name}")).map_err(|problem| problem.within("COPY"))?
            }
        };
        let columns = query.fields.clone().ok_or_else(|| Problem::new("0A000", "COPY needs a query, or RETURNING"))?;
        if !query.parameters.is_empty() {
            return Err(Problem::new("42P02", "COPY takes no parameters"));
        }
        options.check_columns(&columns)?;
        let shows_schema = query.shows_schema()?;
        let statement = match source {
            Source::Table { name, .. } if options.is_in => {
                let names = Vec::from_iter(columns.iter().map(|column| copy::quoted(&column.name))).join(", ");
                let values = Vec::from_iter((1..=columns.len()).map(|n| format!("${n}"))).join(", ");
                prepare(&format!("INSERT INTO {name} ({names}) VALUES ({values})"))
                    .map_err(|problem| problem.within("COPY"))?
            }
            _ => query,
        };
        Ok(Body::Copy { options, columns, statement: statement.into(), shows_schema })
    }

    /// Binds `insert` to each row of `data`, so that a value means here just what it means in an INSERT.
    pub(super) fn copy_in(
        &mut self,
        insert: &Prepared,
        data: &[u8],
        options: &Options,
        columns: &[Field],
        is_last: bool,
    ) -> Checked<Progress> {
        self.ledger.warrant = NO_WARRANT.into();
        self.transaction.has_run = true;
        let (zone, mut catalogue) = (insert.zone_in(self.settings.zone()), self.ledger.catalogue());
        let (mut target, mut all_rows, mut bytes) = (None, Vec::new(), 0);
        copy::decode(data, options, columns, |row| {
            let values = row.into_iter().zip(&insert.parameters).map(|(text, &oid)| types::parameter(oid, text));
            let values = values.collect::<Checked<Vec<_>>>()?;
            let (command, _) = match insert.command(&values, zone, None, &catalogue) {
                Err(problem) if problem.may_be_outdated && self.ledger.refresh_catalogue()?? => {
                    catalogue = self.ledger.catalogue();
                    insert.command(&values, zone, None, &catalogue)
                }
                command => command,
            }?;
            let Command::Write(Writes { mut statements, meaning }) = command else {
                unreachable!("an INSERT is a write")
            };
            let Some(Statement::Insert { table, rows }) = statements.pop() else { unreachable!("it is an INSERT") };
            bytes += wire::encode(&rows[0]).len();
            target = target.take().or(Some((table, meaning)));
            all_rows.extend(rows);
            if bytes > SignedTransaction::BYTES_MAX { Err(transaction::too_large()) } else { Ok(()) }
        })?;
        let tag = format!("COPY {}", all_rows.len());
        if let Some((table, meaning)) = target {
            self.write(Writes { statements: vec![Statement::Insert { table, rows: all_rows }], meaning }, is_last)?;
            self.show_warrant();
        }
        Ok(Progress::Done(tag))
    }
}
