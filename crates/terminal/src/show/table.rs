//! Boxed tables of any length. Columns are measured as rows pass into the spool, and padded as they come out.

use super::{Style, inert};
use console::{Alignment, Term, measure_text_width, pad_str};
use std::{
    env,
    io::{self, BufRead, BufWriter, Write},
    process::{Child, Command, Stdio},
};
use troth_model::Datum;

pub struct Table(Vec<Column>);

struct Column {
    name: String,
    width: usize,
    alignment: Alignment,
}

impl Table {
    pub fn new(names: &[String]) -> Self {
        let column = |name: String| Column { width: measure_text_width(&name), name, alignment: Alignment::Left };
        Self(names.iter().map(|name| column(inert(name).into())).collect())
    }

    /// Inert text has no tabs or line breaks, so those can part cells and rows.
    pub fn spool(&mut self, row: &[Datum], spool: &mut impl Write) -> io::Result<()> {
        for (column, datum) in self.0.iter_mut().zip(row) {
            let text = datum.to_string();
            let text = inert(&text);
            column.width = column.width.max(measure_text_width(&text));
            if matches!(datum, Datum::Integer(_) | Datum::Decimal(_)) {
                column.alignment = Alignment::Right;
            }
            write!(spool, "{text}\t")?;
        }
        writeln!(spool)
    }

    pub fn print(&self, spool: impl BufRead, rows: u64, style: Style) -> io::Result<()> {
        let draw = |out: &mut dyn Write| {
            let mut out = BufWriter::new(out);
            if style.expanded { self.draw_records(spool, &mut out) } else { self.draw_box(spool, &mut out) }?;
            out.flush()
        };
        let Some(mut pager) = (style.paged && !self.fits(rows, style)).then(pager).flatten() else {
            return draw(&mut io::stdout().lock());
        };
        // It fails if the reader leaves the pager early, which is their right.
        let drawn = draw(&mut pager.stdin.take().expect("its stdin is piped"));
        pager.wait()?;
        drawn.or_else(|error| if error.kind() == io::ErrorKind::BrokenPipe { Ok(()) } else { Err(error) })
    }

    fn fits(&self, rows: u64, style: Style) -> bool {
        let (height, width) = Term::stdout().size();
        if style.expanded {
            return rows * (self.0.len() as u64 + 1) + 2 <= u64::from(height);
        }
        rows + 6 <= u64::from(height)
            && self.0.iter().map(|column| column.width + 3).sum::<usize>() < usize::from(width)
    }

    fn draw_box(&self, spool: impl BufRead, out: &mut impl Write) -> io::Result<()> {
        let rule = |joint| self.0.iter().map(|column| "─".repeat(column.width + 2)).collect::<Vec<_>>().join(joint);
        writeln!(out, "┌{}┐", rule("┬"))?;
        self.draw_row(self.0.iter().map(|column| column.name.as_str()), out)?;
        writeln!(out, "├{}┤", rule("┼"))?;
        spool.lines().try_for_each(|line| self.draw_row(line?.split('\t'), out))?;
        writeln!(out, "└{}┘", rule("┴"))
    }

    fn draw_row<'a>(&self, cells: impl Iterator<Item = &'a str>, out: &mut impl Write) -> io::Result<()> {
        for (column, cell) in self.0.iter().zip(cells) {
            write!(out, "│ {} ", pad_str(cell, column.width, column.alignment, None))?;
        }
        writeln!(out, "│")
    }

    fn draw_records(&self, spool: impl BufRead, out: &mut impl Write) -> io::Result<()> {
        let width = self.0.iter().map(|column| measure_text_width(&column.name)).max().unwrap_or(0);
        for (line, number) in spool.lines().zip(1u64..) {
            writeln!(out, "─[ row {number} ]{}", "─".repeat(16))?;
            for (column, cell) in self.0.iter().zip(line?.split('\t')) {
                writeln!(out, "{} │ {cell}", pad_str(&column.name, width, Alignment::Left, None))?;
            }
        }
        Ok(())
    }
}

/// `$PAGER`, or else `less`. There is none if `$PAGER` is empty or cannot be run.
fn pager() -> Option<Child> {
    let command = env::var("PAGER").unwrap_or_else(|_| "less -SXF".into());
    let mut words = command.split_whitespace();
    Command::new(words.next()?).args(words).env("LESSCHARSET", "utf-8").stdin(Stdio::piped()).spawn().ok()
}
