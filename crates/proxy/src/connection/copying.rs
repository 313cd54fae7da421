//! The messages that carry the data of a COPY.

use super::Connection;
use crate::{
    copy::{Format, Options},
    memory::Kept,
    prepared::Body,
    problem::{Checked, Problem},
    session::{Portal, Progress},
    spool::Rows,
    transaction,
    types::Field,
};
use pgwire::messages::{
    PgWireFrontendMessage as Request,
    copy::{CopyData, CopyDone, CopyInResponse, CopyOutResponse},
};
use troth_model::{Datum, SignedTransaction};

/// Ample for the text of the rows that one transaction can hold.
const DATA_BYTES_MAX: usize = 16 * SignedTransaction::BYTES_MAX;

impl Connection<'_> {
    /// If the portal is a `COPY FROM` that has yet to run, fetches the client's data, and makes that its only value.
    pub(super) fn copy_in(&mut self, portal: &mut Portal) -> Checked<()> {
        let (Body::Copy { options: options @ Options { is_in: true, .. }, columns, .. }, Progress::Waiting) =
            (&portal.statement.body, &portal.progress)
        else {
            return Ok(());
        };
        self.session.check_may_write("COPY FROM")?;
        let (format, count, formats) = layout(options, columns);
        self.wire.send(CopyInResponse::new(format, count, formats));
        self.wire.flush()?;
        let mut data = Vec::new();
        loop {
            match self.wire.receive()?.map_err(|unreadable| self.wire.give_up(unreadable.problem))? {
                Request::CopyData(part) if data.len() + part.data.len() > DATA_BYTES_MAX => {
                    return Err(transaction::too_large());
                }
                Request::CopyData(part) => data.extend_from_slice(&part.data),
                Request::CopyDone(_) => break,
                Request::CopyFail(failure) => {
                    return Err(Problem::new("57014", format!("COPY from stdin failed: {:.200}", failure.message)));
                }
                // Drivers send these after every Execute, before they know that it is a COPY.
                Request::Flush(_) | Request::Sync(_) => {}
                _ => return Err(self.wire.give_up(Problem::protocol("this message has no place in a COPY"))),
            }
        }
        portal._memory = Some(Kept::new(data.len())?);
        portal.values = vec![Datum::Bytes(data)];
        Ok(())
    }

    /// Drivers take each message for one row, and expect the header of the binary format in the same message as the first.
    pub(super) fn copy_out(&mut self, rows: &mut Rows, options: &Options, columns: &[Field]) -> Checked<()> {
        let (format, count, formats) = layout(options, columns);
        self.wire.send(CopyOutResponse::new(format, count, formats));
        let mut data = options.header(columns);
        if options.format != Format::Binary && !data.is_empty() {
            self.wire.send(CopyData::new(data.split().freeze()));
        }
        for row in rows {
            self.session.ledger.check_cancelled()?;
            options.put_row(self.styled(row?, columns, |_| options.format == Format::Binary), columns, &mut data)?;
            self.wire.send(CopyData::new(data.split().freeze()));
        }
        options.put_trailer(&mut data);
        if !data.is_empty() {
            self.wire.send(CopyData::new(data.freeze()));
        }
        self.wire.send(CopyDone::new());
        Ok(())
    }
}

/// The code of the format, the number of columns, and that code again for each.
fn layout(options: &Options, columns: &[Field]) -> (i8, i16, Vec<i16>) {
    let is_binary = options.format == Format::Binary;
    (is_binary.into(), columns.len() as i16, vec![is_binary.into(); columns.len()])
}
