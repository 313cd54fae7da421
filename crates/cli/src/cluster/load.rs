//! `--load`: CSV files, streamed into the state at height 0.

pub use crate::csv::Notation;

use crate::{
    Interrupt,
    csv::{self, Rows},
    files,
};
use anyhow::{Context, Result, ensure};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use std::{borrow::Cow, fs::File, io::Read, path::PathBuf, str::FromStr, time::Duration};
use troth_database::StateBuilder;
use troth_model::{Catalogue, Domain, Table, TableId, Type, Value, digest, wire};

#[derive(Clone)]
pub struct Load {
    table: String,
    path: PathBuf,
}

/// A file that is open, for a table that exists.
pub struct Source<'a> {
    load: &'a Load,
    table: (TableId, &'a Table),
    file: File,
    notation: Notation,
}

impl FromStr for Load {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (table, path) = text.split_once('=').ok_or("write TABLE=FILE, such as funds=funds.csv")?;
        Ok(Self { table: table.into(), path: path.into() })
    }
}

impl Load {
    pub fn open<'a>(&'a self, catalogue: &'a Catalogue, notation: Notation) -> Result<Source<'a>> {
        let table = csv::table(catalogue, &self.table).context("--load")?;
        Ok(Source { load: self, table, file: files::open(&self.path)?, notation })
    }
}

/// It is drawn only on a terminal.
pub fn progress_bar(sources: &[Source]) -> ProgressBar {
    if sources.is_empty() {
        return ProgressBar::hidden();
    }
    let bytes = sources.iter().filter_map(|source| source.file.metadata().ok()).map(|file| file.len()).sum();
    let style = ProgressStyle::with_template("{spinner} {msg} {wide_bar} {percent}%, {elapsed}");
    let bar = ProgressBar::new(bytes).with_style(style.expect("the template is sound"));
    bar.enable_steady_tick(Duration::from_millis(100));
    bar.with_finish(ProgressFinish::AndClear)
}

/// Turns the bar from reading the files to building the indexes.
pub fn follow(genesis: &mut StateBuilder, bar: &ProgressBar) {
    let bar = bar.clone().with_message("building the indexes").with_position(0);
    genesis.on_progress(move |done, all| {
        bar.set_length(all);
        bar.set_position(done);
    });
}

impl Source<'_> {
    pub fn pour(self, genesis: &mut StateBuilder, progress: &ProgressBar, interrupt: &Interrupt) -> Result<()> {
        progress.set_message(format!("loading {}", self.load.table));
        let mut rows = Rows::new(progress.wrap_read(self.file), self.table.1, self.notation);
        let poured = pour(&mut rows, self.table, genesis, interrupt);
        poured.with_context(|| format!("{}, line {}", self.load.path.display(), rows.line()))
    }
}

fn pour(
    rows: &mut Rows<impl Read>,
    (id, table): (TableId, &Table),
    genesis: &mut StateBuilder,
    interrupt: &Interrupt,
) -> Result<()> {
    let mut number = 0;
    while rows.advance()? {
        ensure!(!interrupt.happened(), "interrupted");
        number += 1;
        genesis.insert(id, filled(table, number, rows.row()?)?)?;
    }
    // Ctrl-C also ends the writer of a pipe, which looks like the end of the file.
    ensure!(!interrupt.happened(), "interrupted");
    Ok(())
}

/// The file's row of this `number`, with its placeholders filled in. Every party that loads the file gets the same rows.
fn filled<'r>(table: &Table, number: i64, row: &'r [Value]) -> Result<Cow<'r, [Value]>> {
    let mut filled = Cow::Borrowed(row);
    for (place, column) in
        table.declared().iter().enumerate().filter(|(n, column)| column.is_placeholder(row[*n].cell()))
    {
        ensure!(
            !column.kind.is_time(),
            "column {}: no block dates the first rows, so give its value in the file",
            column.name
        );
        filled.to_mut()[place] = if column.kind == Type::Uuid {
            let drawn = digest(Domain::Uuid, &wire::encode(&(&table.name, &column.name, number, row)));
            Value::Bytes(troth_model::Uuid::from_random(drawn).0.into())
        } else {
            number.into()
        };
    }
    Ok(filled)
}
