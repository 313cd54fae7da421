//! A client of PostgreSQL's protocol that passes parameters and reads rows as text. The usual Rust drivers ask for rows
//! in binary, and it is the printed values that must agree.

use super::{Answer, Engine, Failure, Outcome, Statement};
use bytes::BytesMut;
use fallible_iterator::FallibleIterator;
use postgres_protocol::{
    IsNull,
    message::{backend::Message, frontend},
};
use std::io::{self, Read, Write};

pub mod oid {
    pub const BOOL: u32 = 16;
    pub const BYTEA: u32 = 17;
    pub const INT8: u32 = 20;
    pub const INT2: u32 = 21;
    pub const INT4: u32 = 23;
    pub const TEXT: u32 = 25;
    pub const FLOAT8: u32 = 701;
    pub const INTERVAL: u32 = 1186;
    pub const UUID: u32 = 2950;
    pub const BPCHAR: u32 = 1042;
    pub const VARCHAR: u32 = 1043;
    pub const DATE: u32 = 1082;
    pub const TIMESTAMP: u32 = 1114;
    pub const TIMESTAMPTZ: u32 = 1184;
    pub const NUMERIC: u32 = 1700;
    pub const FIRST_USER: u32 = 16_384;
}

trait Stream: Read + Write {}
impl<T: Read + Write> Stream for T {}

pub struct Connection {
    stream: Box<dyn Stream>,
    received: BytesMut,
}

impl Connection {
    /// `None` if the server is not ready for clients.
    pub fn open(stream: impl Read + Write + 'static, database: &str) -> Option<Self> {
        let mut connection = Self { stream: Box::new(stream), received: BytesMut::new() };
        let mut request = BytesMut::new();
        frontend::startup_message([("user", "postgres"), ("database", database)], &mut request).unwrap();
        connection.exchange(&request).ok().map(|_| connection)
    }

    /// Runs a statement that cannot fail.
    pub fn ask(&mut self, text: &str) -> Answer {
        self.run(&text.into()).unwrap_or_else(|failure| panic!("{text}: {failure:?}"))
    }

    /// `None` if the statement cannot be prepared.
    pub fn parameter_types(&mut self, statement: &Statement) -> Option<Vec<u32>> {
        let mut request = parse(statement);
        frontend::describe(b'S', "", &mut request).unwrap();
        frontend::sync(&mut request);
        self.exchange(&request).unwrap().into_iter().find_map(|message| match message {
            Message::ParameterDescription(body) => body.parameters().collect().ok(),
            _ => None,
        })
    }

    /// Sends `request`, and returns the messages that come before the server is ready again.
    fn exchange(&mut self, request: &[u8]) -> io::Result<Vec<Message>> {
        self.stream.write_all(request)?;
        let mut messages = Vec::new();
        let mut buffer = [0; 8192];
        loop {
            match Message::parse(&mut self.received)? {
                Some(Message::ReadyForQuery(_)) => return Ok(messages),
                Some(message) => messages.push(message),
                None => match self.stream.read(&mut buffer)? {
                    0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                    length => self.received.extend(&buffer[..length]),
                },
            }
        }
    }
}

impl Engine for Connection {
    fn run(&mut self, statement: &Statement) -> Outcome {
        let mut request = parse(statement);
        let write = |(_, value): &(u32, Option<String>), out: &mut BytesMut| {
            out.extend(value.iter().flat_map(|text| text.bytes()));
            Ok(if value.is_some() { IsNull::No } else { IsNull::Yes })
        };
        assert!(frontend::bind("", "", [], &statement.parameters, write, [], &mut request).is_ok());
        frontend::describe(b'P', "", &mut request).unwrap();
        frontend::execute("", 0, &mut request).unwrap();
        frontend::sync(&mut request);

        let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
        let mut answer = Answer::default();
        for message in self.exchange(&request).unwrap_or_else(|error| panic!("{error}: {statement:?}")) {
            match message {
                Message::RowDescription(body) => {
                    answer.columns =
                        body.fields().map(|field| Ok((field.name().into(), field.type_oid()))).collect().unwrap();
                }
                Message::DataRow(body) => {
                    let values = body.ranges().map(|range| Ok(range.map(|range| text(&body.buffer()[range]))));
                    answer.rows.push(values.collect().unwrap());
                }
                Message::ErrorResponse(body) => {
                    let field = |name| {
                        text(body.fields().find(|field| Ok(field.type_() == name)).unwrap().unwrap().value_bytes())
                    };
                    return Err(Failure { code: field(b'C'), message: field(b'M') });
                }
                _ => {}
            }
        }
        Ok(answer)
    }
}

fn parse(Statement { text, parameters }: &Statement) -> BytesMut {
    let mut request = BytesMut::new();
    frontend::parse("", text, parameters.iter().map(|(oid, _)| *oid), &mut request).unwrap();
    request
}
