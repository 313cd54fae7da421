//! A query under the setting `troth.last_known`.

use super::{Ledger, spool_page};
use crate::{
    memory::Held,
    problem::{Checked, Problem},
    spool::{Rows, Spool},
    types::Field,
};
use troth_client::{Newest, PagedQuery, words};
use troth_sql::Command;

impl Ledger<'_> {
    /// Answers a query that is a whole transaction. If the chain has halted, its rows come with a warning.
    pub fn read_or_last_known(&mut self, command: Command) -> Checked<Rows> {
        let reading = PagedQuery::of_query(command.clone(), &self.catalogue()).map_err(Problem::unsupported)?;
        let mut reading = reading.cached(Some(false)).with_fixed_columns().after_waiting(self.waited.take());
        let light_client = &self.proxy.light_client;
        let state = match self.wait(light_client.or_last_known(light_client.next_page(&mut reading)))?? {
            Newest::Current(page) => return self.read_on(reading, Some(page), PagedQuery::finish),
            Newest::LastKnown(state) => state,
        };
        let mut query = state.query(command).map_err(Problem::unsupported)?.with_fixed_columns();
        let (mut spool, mut held) = (Spool::new(), Held::default());
        let fields = Vec::from_iter(query.columns().iter().map(Field::from));
        while !query.is_complete() {
            spool_page(&mut spool, &fields, self.wait(query.next_page())??)?;
            held.update(query.held_bytes())?;
        }
        let (rows, last_known) = (spool.finish()?, query.finish());
        self.tell_of_lies(&last_known.failures, last_known.server);
        self.warrant = words::last_known(rows.left, &last_known);
        self.notices.push(Problem::new("01000", &self.warrant));
        Ok(rows)
    }
}
