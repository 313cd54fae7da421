//! What goes with an answer that came from a file. Its author chose the query and the moment, so the reader is told both.

use super::{Format, age_caveat, duration, inert, number};
use serde_json::{Value, json};
use std::io::{self, Write};
use troth_client::Warrant;
use troth_model::{Datum, Timestamp, time};

pub struct Saved {
    /// Without comments or line breaks.
    pub sql: String,
    pub parameters: Vec<Datum>,
    /// The time of the block whose state the rows show. The header that proves them may be much later.
    pub as_of_time: Timestamp,
}

impl Saved {
    /// Prints what precedes the rows. Only rows belong in a CSV file, so for CSV this goes to stderr.
    pub(super) fn introduce(&self, warrant: &Warrant, format: Format) -> io::Result<()> {
        let mut lines = vec![self.sql.clone()];
        lines.extend(self.parameters.iter().zip(1..).map(|(value, n)| match value {
            Datum::Null => format!("${n} = NULL"),
            Datum::Text(text) => format!("${n} = {text:?}"),
            _ => format!("${n} = {value}"),
        }));
        let date = time::format(self.as_of_time.int() / 1000);
        let height = number(warrant.as_of.0);
        let age = duration(warrant.age);
        lines.push(format!(
            "The rows are AS OF HEIGHT {height}, dated {date}, which is {age} ago{}:",
            age_caveat(warrant)
        ));
        lines.iter().map(|line| inert(line)).try_for_each(|line| match format {
            Format::Table => writeln!(io::stdout(), "{line}"),
            Format::Csv => writeln!(io::stderr(), "{line}"),
            Format::Json => Ok(()),
        })
    }

    pub(super) fn json_fields(&self) -> [(&'static str, Value); 3] {
        let parameters = self.parameters.iter().map(|value| (*value != Datum::Null).then(|| value.to_string()));
        [
            ("sql", json!(self.sql)),
            ("parameters", json!(Vec::from_iter(parameters))),
            ("as_of_time", json!(self.as_of_time.int() / 1000)),
        ]
    }
}
