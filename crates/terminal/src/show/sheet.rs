//! Rows, held back until they are known to be the whole answer.
//!
//! A later page may fail, and what has been printed cannot be taken back. So rows wait in a temporary file once they
//! outgrow a little memory, already in the form that they will be printed in.

use super::{Format, Style, inert, table::Table};
use std::{
    borrow::Cow,
    io::{self, BufReader, BufWriter, IsTerminal, Seek, Write},
};
use tempfile::SpooledTempFile;
use troth_model::Datum;

const MEMORY_BYTES_MAX: usize = 1 << 20;

pub struct Sheet {
    pub(super) columns: Vec<String>,
    pub(super) rows: u64,
    form: Form,
    spool: BufWriter<SpooledTempFile>,
}

enum Form {
    Table(Table),
    Csv { is_for_terminal: bool },
    Json,
}

impl Sheet {
    pub fn new(format: Format, columns: impl IntoIterator<Item = impl Into<String>>) -> Self {
        let columns: Vec<String> = columns.into_iter().map(Into::into).collect();
        let form = match format {
            Format::Table => Form::Table(Table::new(&columns)),
            Format::Csv => Form::Csv { is_for_terminal: io::stdout().is_terminal() },
            Format::Json => Form::Json,
        };
        Self { columns, rows: 0, form, spool: BufWriter::new(SpooledTempFile::new(MEMORY_BYTES_MAX)) }
    }

    pub fn push(&mut self, row: &[Datum]) -> io::Result<()> {
        self.rows += 1;
        match &mut self.form {
            Form::Table(table) => table.spool(row, &mut self.spool),
            Form::Csv { is_for_terminal } => csv_line(row, *is_for_terminal, &mut self.spool),
            Form::Json => super::json::row(row, self.rows == 1, &mut self.spool),
        }
    }

    /// In JSON, this is only what goes between the brackets of the list of rows.
    pub fn print(self, style: Style) -> io::Result<()> {
        let mut spool = self.spool.into_inner()?;
        spool.rewind()?;
        let (mut spool, mut out) = (BufReader::with_capacity(1 << 16, spool), io::stdout().lock());
        match self.form {
            Form::Table(table) => return table.print(spool, self.rows, style),
            Form::Csv { is_for_terminal } => {
                csv_line(&Vec::from_iter(self.columns.into_iter().map(Datum::Text)), is_for_terminal, &mut out)?;
            }
            Form::Json => {}
        }
        io::copy(&mut spool, &mut out).map(drop)
    }
}

/// As PostgreSQL writes it, and `--load` reads it: NULL is nothing, and empty text is `""`.
/// Text with a space at either end is quoted too, since `--load` would otherwise drop that space.
fn csv_line(row: &[Datum], is_for_terminal: bool, out: &mut impl Write) -> io::Result<()> {
    for (n, datum) in row.iter().enumerate() {
        if n > 0 {
            out.write_all(b",")?;
        }
        let Datum::Text(text) = datum else {
            write!(out, "{datum}")?;
            continue;
        };
        let text = if is_for_terminal { inert(text) } else { Cow::from(text) };
        if text.is_empty() || text.trim() != text || text.contains([',', '"', '\r', '\n']) {
            write!(out, "\"{}\"", text.replace('"', "\"\""))?;
        } else {
            out.write_all(text.as_bytes())?;
        }
    }
    writeln!(out)
}
