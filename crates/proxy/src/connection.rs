//! One client's messages, in the simple protocol and the extended one.

mod copying;

use super::{
    Proxy, control, idioms,
    ledger::Ledger,
    memory::{Kept, Turn},
    opening,
    peer::Peer,
    prepared::Body,
    problem::{Checked, Problem},
    session::{Portal, Progress, Session},
    settings::Settings,
    types::{self, Field, Row, binary},
    wire::{Unreadable, Wire},
};
use bytes::BytesMut;
use pgwire::messages::{
    PgWireFrontendMessage as Request,
    data::{DataRow, FieldDescription, NoData, ParameterDescription, RowDescription},
    extendedquery::{Bind, BindComplete, CloseComplete, ParseComplete, PortalSuspended, TARGET_TYPE_BYTE_STATEMENT},
    response::{CommandComplete, EmptyQueryResponse, ErrorResponse, NoticeResponse, ReadyForQuery},
    startup::{Authentication, BackendKeyData, ParameterStatus, SecretKey},
};
use std::{net::TcpStream, rc::Rc};
use troth_sql::{Interval, Splitter};

struct Connection<'a> {
    wire: &'a mut Wire,
    session: Session<'a>,
    /// What the client was last told. Drivers choose how to read an interval by it.
    has_iso_intervals: bool,
}

pub fn serve(socket: TcpStream, proxy: &Proxy) {
    let mut wire = Wire::new(socket);
    if let Err(problem) = converse(&mut wire, proxy) {
        wire.send(ErrorResponse::new(problem.fields("FATAL")));
        let _ = wire.flush();
    }
}

fn converse(wire: &mut Wire, proxy: &Proxy) -> Checked<()> {
    let Some(parameters) = opening::open(wire, &proxy.clients)? else { return Ok(()) };
    let (seat, settings) = (proxy.clients.admit()?, Settings::new(&parameters)?);
    let may_sign = proxy.key.is_some() && Peer::of(wire.socket())?.is_own_user();

    wire.send(Authentication::Ok);
    settings.reported().for_each(|(name, value)| wire.send(ParameterStatus::new(name.into(), value)));
    wire.send(BackendKeyData::new(seat.key.0, SecretKey::I32(seat.key.1)));
    let ledger = Ledger::new(proxy, may_sign, seat.is_cancelled.clone());
    Connection { wire, has_iso_intervals: settings.has_iso_intervals(), session: Session::new(ledger, settings) }
        .listen()
}

impl Connection<'_> {
    fn listen(mut self) -> Checked<()> {
        self.ready()?;
        // After an error, the extended protocol drops all that was sent on the strength of what failed.
        let mut is_skipping = false;
        loop {
            let request = match self.wire.receive()? {
                Ok(request) => request,
                Err(_) if is_skipping => continue,
                Err(unreadable) => {
                    is_skipping = !unreadable.is_simple_query;
                    self.refuse(unreadable)?;
                    continue;
                }
            };
            match request {
                Request::Terminate(_) => return Ok(()),
                Request::Sync(_) => {
                    is_skipping = false;
                    self.ready()?;
                }
                Request::Flush(_) => {
                    let result = self.session.check_key();
                    is_skipping |= result.is_err();
                    self.report(result);
                    self.wire.flush()?;
                }
                // What is left of a COPY that has failed.
                Request::CopyData(_) | Request::CopyDone(_) | Request::CopyFail(_) => {}
                _ if is_skipping => {}
                Request::Query(query) => {
                    let result = self.simple(&query.query);
                    self.report(result);
                    self.ready()?;
                }
                request => {
                    let result = self.extended(request);
                    is_skipping = result.is_err();
                    self.report(result);
                }
            }
        }
    }

    fn refuse(&mut self, Unreadable { is_simple_query, text, problem }: Unreadable) -> Checked<()> {
        let _ = (self.session.statements.remove(""), self.session.take_portal(""));
        if is_simple_query {
            self.note_refusal(&text, &problem);
        }
        self.report(Err(problem));
        if is_simple_query { self.ready() } else { Ok(()) }
    }

    fn ready(&mut self) -> Checked<()> {
        let result = self.session.sync();
        self.report(result);
        if self.has_iso_intervals != self.session.settings.has_iso_intervals() {
            self.has_iso_intervals = !self.has_iso_intervals;
            let style = self.session.settings.get("intervalstyle")?.into();
            self.wire.send(ParameterStatus::new("IntervalStyle".into(), style));
        }
        self.wire.send(ReadyForQuery::new(self.session.status()));
        let was_waiting = self.session.ledger.has_settled() && self.wire.is_client_waiting();
        self.wire.flush()?;
        self.session.ledger.forget_settled(was_waiting);
        Ok(())
    }

    fn report(&mut self, result: Checked<()>) {
        self.pass_on_notices();
        if let Err(problem) = result {
            let problem = self.session.fail(problem);
            self.wire.send(ErrorResponse::new(problem.fields("ERROR")));
            let _ = self.wire.flush();
        }
    }

    fn pass_on_notices(&mut self) {
        for notice in self.session.ledger.notices.drain(..) {
            self.wire.send(NoticeResponse::new(notice.fields("NOTICE")));
        }
    }

    fn simple(&mut self, text: &str) -> Checked<()> {
        // In PostgreSQL a simple query takes the place of the unnamed statement and portal.
        let _ = (self.session.statements.remove(""), self.session.take_portal(""));
        if let Some(insert) = idioms::catching_insert(text) {
            return self.catching_insert(&insert).map_err(|problem| problem.within("this function"));
        }
        let (statements, _kept) = self.read_whole(text).inspect_err(|problem| self.note_refusal(text, problem))?;
        if statements.is_empty() {
            self.wire.send(EmptyQueryResponse::new());
        }
        for (n, (before, sql)) in statements.iter().enumerate() {
            let is_last = n + 1 == statements.len();
            let mut result = self.simple_statement(before, sql, is_last);
            // The statement has had no effect, and its client has not been told its columns yet.
            if result.as_ref().is_err_and(Problem::is_columns_changed) {
                result = self.simple_statement(before, sql, is_last);
            }
            result?;
        }
        Ok(())
    }

    fn catching_insert(&mut self, insert: &str) -> Checked<()> {
        let mut call = self.session.insert_or_catch(insert)?;
        self.wire.send(CommandComplete::new("CREATE FUNCTION".into()));
        self.describe(call.statement.fields.as_ref(), &[]);
        self.deliver(&mut call, u64::MAX)?;
        self.wire.send(CommandComplete::new("DROP FUNCTION".into()));
        Ok(())
    }

    /// Splits a simple query into its statements, and fails if any of several cannot be read.
    fn read_whole<'t>(&mut self, text: &'t str) -> Checked<(Vec<(&'t str, String)>, Kept)> {
        let turn = self.turn_to_split(text)?;
        let statements = Vec::from_iter(statements(text));
        // The text is bounded by the length of a message, but a statement of two bytes takes far more than those.
        let kept = Kept::new(128 * statements.len().saturating_sub(1))?;
        drop(turn);
        for (before, sql) in statements.iter().filter(|_| statements.len() > 1) {
            self.session.check_readable(sql).map_err(|problem| problem.after(before))?;
        }
        Ok((statements, kept))
    }

    /// Takes a simple query of which nothing has run. PostgreSQL refuses a whole message only for its syntax or its
    /// encoding. It would have run the BEGIN of any other, so the client's next writes must not commit one by one.
    fn note_refusal(&mut self, text: &str, problem: &Problem) {
        if !matches!(problem.code, "42601" | "22021")
            && control::leave_transaction_open(statements(text).map(|(_, sql)| sql))
        {
            self.session.begin_block();
        }
    }

    fn turn_to_split(&mut self, text: &str) -> Checked<Option<Turn>> {
        self.session.begin_statement();
        Turn::to_read(text.len())
    }

    fn simple_statement(&mut self, before: &str, sql: &str, is_last: bool) -> Checked<()> {
        let statement = self.session.prepare(sql, &[]).map_err(|problem| problem.after(before))?;
        if !statement.parameters.is_empty() {
            return Err(Problem::new("42P02", "a simple query has no parameters")
                .hint("use PREPARE, or pass values through a driver"));
        }
        let mut portal = Portal::new(Rc::new(statement), Vec::new());
        self.copy_in(&mut portal)?;
        self.session.start(&mut portal, is_last).map_err(|problem| problem.after(before))?;
        portal.statement.fields.iter().for_each(|fields| self.describe(Some(fields), &[]));
        self.deliver(&mut portal, u64::MAX)
    }

    fn extended(&mut self, request: Request) -> Checked<()> {
        match request {
            Request::Parse(parse) => {
                // If this fails, a later Bind must not find the statement that it was meant to replace.
                if parse.name.as_ref().is_none_or(String::is_empty) {
                    let _ = self.session.statements.remove("");
                }
                let turn = self.turn_to_split(&parse.query)?;
                let (before, sql) = match &mut Vec::from_iter(statements(&parse.query))[..] {
                    [] => Default::default(),
                    [only] => std::mem::take(only),
                    _ => return Err(Problem::new("42601", "a prepared statement cannot hold several commands")),
                };
                drop(turn);
                let statement =
                    self.session.prepare(&sql, &parse.type_oids).map_err(|problem| problem.after(before))?;
                self.session.statements.insert(parse.name.unwrap_or_default(), statement)?;
                self.wire.send(ParseComplete::new());
            }
            Request::Bind(bind) => {
                self.bind(bind)?;
                self.wire.send(BindComplete::new());
            }
            Request::Describe(target) if target.target_type == TARGET_TYPE_BYTE_STATEMENT => {
                let statement = self.session.statements.get(&target.name.unwrap_or_default())?;
                self.wire.send(ParameterDescription::new(statement.parameters.clone()));
                self.describe(statement.fields.as_ref(), &[]);
            }
            Request::Describe(target) => {
                let portal = self.session.portal(&target.name.unwrap_or_default())?;
                let (statement, formats) = (portal.statement.clone(), portal.formats.clone());
                self.describe(statement.fields.as_ref(), &formats);
            }
            Request::Execute(execute) => {
                let name = execute.name.unwrap_or_default();
                let mut portal = self.session.take_portal(&name)?;
                self.copy_in(&mut portal)?;
                // A driver's cursor asks for some rows and flushes. It sends no other statement before its Sync, and takes the
                // rows of a write for the outcome, so that write commits first.
                let is_cursor =
                    execute.max_rows > 0 && portal.statement.is_write_with_rows() && self.wire.is_at_flush();
                let is_last = is_cursor || self.wire.is_at_sync();
                match self.session.start(&mut portal, is_last) {
                    // Only a transaction's last write can return a generated time or UUID, and its Sync may be on its way.
                    Err(problem) if problem.needs_to_be_alone && !is_last && self.wire.is_at_sync_soon() => {
                        self.session.start(&mut portal, true)?
                    }
                    started => started?,
                }
                if self.wire.is_at_flush() {
                    self.session.check_key()?;
                }
                self.deliver(&mut portal, u64::try_from(execute.max_rows).ok().filter(|&n| n > 0).unwrap_or(u64::MAX))?;
                self.session.return_portal(name, portal)?;
            }
            Request::Close(target) => {
                let name = target.name.unwrap_or_default();
                match target.target_type {
                    TARGET_TYPE_BYTE_STATEMENT => drop(self.session.statements.remove(&name)),
                    _ => drop(self.session.take_portal(&name)),
                }
                self.wire.send(CloseComplete::new());
            }
            _ => return Err(Problem::protocol("this message has no place here")),
        }
        Ok(())
    }

    fn bind(&mut self, bind: Bind) -> Checked<()> {
        let statement = self.session.statements.get(&bind.statement_name.unwrap_or_default())?;
        statement.check_count(bind.parameters.len())?;
        check_formats(&bind.parameter_format_codes, bind.parameters.len())?;
        statement.fields.iter().try_for_each(|fields| check_formats(&bind.result_column_format_codes, fields.len()))?;
        let values = bind.parameters.iter().zip(&statement.parameters).enumerate().map(|(n, (bytes, &oid))| {
            let Some(bytes) = bytes else { return types::datum(oid, None) };
            let read_as = if is_binary(&bind.parameter_format_codes, n) { oid } else { types::TEXT };
            let unreadable = || Problem::new("22P03", format!("${} cannot be read as the type with OID {oid}", n + 1));
            types::parameter(oid, Some(binary::read(read_as, bytes).ok_or_else(unreadable)?))
        });
        let values = values.collect::<Checked<_>>()?;
        let portal = Portal::kept(statement.clone(), values)?;
        let portal = Portal { formats: bind.result_column_format_codes, ..portal };
        self.session.open_portal(bind.portal_name.unwrap_or_default(), portal)
    }

    fn describe(&mut self, fields: Option<&Vec<Field>>, formats: &[i16]) {
        let Some(fields) = fields else { return self.wire.send(NoData::new()) };
        let fields = fields.iter().enumerate().map(|(n, Field { name, oid })| {
            let size = types::find(*oid).map_or(-1, |known| known.size);
            FieldDescription::new(name.clone(), 0, 0, *oid, size, -1, is_binary(formats, n).into())
        });
        self.wire.send(RowDescription::new(fields.collect()));
    }

    /// Spells a row's intervals as the session has asked. `is_binary` is asked with a value's place.
    fn styled(&self, mut row: Row, fields: &[Field], is_binary: impl Fn(usize) -> bool) -> Row {
        for (n, (text, field)) in row.iter_mut().zip(fields).enumerate() {
            if field.oid == types::INTERVAL && !is_binary(n) && self.session.settings.has_iso_intervals() {
                *text = text.as_deref().and_then(Interval::parse).map(types::iso_interval).or(text.take());
            }
        }
        row
    }

    fn deliver(&mut self, portal: &mut Portal, rows_max: u64) -> Checked<()> {
        self.pass_on_notices();
        let mut count = 0;
        if let (Progress::Rows(_, rows), Body::Copy { options, columns, .. }) =
            (&mut portal.progress, &portal.statement.body)
        {
            let tag = format!("COPY {}", rows.left);
            self.copy_out(rows, options, columns)?;
            portal.progress = Progress::Done(tag);
        } else if let (Progress::Rows(_, rows), Some(fields)) = (&mut portal.progress, &portal.statement.fields) {
            count = rows.left.min(rows_max);
            for row in rows.take(count as usize) {
                self.session.ledger.check_cancelled()?;
                let row = self.styled(row?, fields, |n| is_binary(&portal.formats, n));
                self.wire.send(data_row(row, fields, &portal.formats)?);
            }
        }
        match &portal.progress {
            Progress::Rows(_, rows) if rows.left > 0 => self.wire.send(PortalSuspended::new()),
            Progress::Rows(verb @ ("SELECT" | "FETCH" | "INSERT 0" | "UPDATE" | "DELETE"), _) => {
                self.wire.send(CommandComplete::new(format!("{verb} {count}")))
            }
            Progress::Rows(verb, _) => self.wire.send(CommandComplete::new(verb.to_string())),
            Progress::Done(tag) if tag.is_empty() => self.wire.send(EmptyQueryResponse::new()),
            Progress::Done(tag) => self.wire.send(CommandComplete::new(tag.clone())),
            Progress::Waiting => unreachable!("a portal is started first"),
        }
        Ok(())
    }
}

/// Each statement of a message, with all the text that came before it.
fn statements(text: &str) -> impl Iterator<Item = (&str, String)> {
    let (mut splitter, mut end) = (Splitter::new(), 0);
    splitter.push(text);
    splitter.finish();
    std::iter::from_fn(move || splitter.next_statement()).map(move |sql| {
        let start = text[end..].find(&sql).map_or(end, |found| end + found);
        end = text.floor_char_boundary(start + sql.len());
        (&text[..start], sql)
    })
}

fn check_formats(formats: &[i16], count: usize) -> Checked<()> {
    let fits = (formats.len() <= 1 || formats.len() == count) && formats.iter().all(|format| matches!(format, 0 | 1));
    fits.then_some(()).ok_or_else(|| Problem::protocol("give text or binary as the format, once or for each value"))
}

fn is_binary(formats: &[i16], n: usize) -> bool {
    formats.get(n).or(formats.first()) == Some(&1)
}

fn data_row(row: Row, fields: &[Field], formats: &[i16]) -> Checked<DataRow> {
    let mut data = BytesMut::new();
    types::put_values(row, fields, |n| is_binary(formats, n), &mut data)?;
    Ok(DataRow::new(data, fields.len() as i16))
}
