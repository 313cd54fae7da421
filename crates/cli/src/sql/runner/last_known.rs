//! A query under `--last-known`.

use super::{Meter, NO_ROOM, Runner};
use crate::show::{Report, Sheet};
use anyhow::{Context, Result};
use troth_client::{Invalid, LastKnownQuery, Native, Newest, Unsent};
use troth_model::Datum;
use troth_sql::{Command, Heading};

impl Runner {
    /// A statement that cannot be read yet may be a query by a newer catalogue.
    pub(super) fn may_read_last_known(&self, sql: &str, parameters: &[Datum]) -> bool {
        let is_query = |command| matches!(command, Command::Select(_) | Command::Explain(_));
        self.takes_last_known
            && !self.is_in_transaction()
            && troth_sql::parse(sql, parameters, &self.catalogue()).map_or(true, is_query)
    }

    /// Returns `None` if the statement turns out to be no query.
    pub(super) fn read_or_last_known(&mut self, sql: &str, parameters: &[Datum]) -> Result<Option<Report>> {
        let failure = match self.wait(self.light_client.begin_or_last_known(sql, parameters)) {
            Some(Ok(Newest::Current((reading, first)))) => return self.read_on(sql, reading, Some(first)).map(Some),
            Some(Ok(Newest::LastKnown(query))) => return self.read_last_known(query).map(Some),
            Some(Err(Unsent::Invalid(Invalid::Sql(error)))) => Report::bad_sql(sql, &error),
            Some(Err(Unsent::Unanswered(error))) => error.into(),
            Some(Err(_)) => return Ok(None),
            None => Report::Cancelled,
        };
        // A faulty BEGIN opens a transaction that cannot commit, as it does without the option.
        drop(self.refuse(sql, ""));
        Ok(Some(failure))
    }

    fn read_last_known(&self, mut query: LastKnownQuery<Native>) -> Result<Report> {
        let empty_sheet = |columns: &[Heading]| Sheet::new(self.format, columns.iter().map(|column| &column.name));
        let (mut sheet, mut meter) = (None, Meter::default());
        while !query.is_complete() {
            let page = match self.wait(query.next_page()) {
                Some(Ok(page)) => page,
                Some(Err(error)) => return Ok(error.into()),
                None => return Ok(Report::Cancelled),
            };
            meter.update(query.progress());
            for row in &page.rows {
                sheet.get_or_insert_with(|| empty_sheet(query.columns())).push(row).context(NO_ROOM)?;
            }
        }
        let sheet = sheet.unwrap_or_else(|| empty_sheet(query.columns()));
        Ok(Report::LastKnown { sheet, last_known: query.finish() })
    }
}
