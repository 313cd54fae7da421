//! `--load`: CSV files, streamed into the state at height 0.

pub use crate::csv::Notation;

use crate::{
    Interrupt,
    csv::{self, Rows},
    files,
};
use anyhow::{Context, Result, ensure};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use std::{fs::File, io::Read, path::PathBuf, str::FromStr, time::Duration};
use troth_database::StateBuilder;
use troth_model::{Catalogue, Table, TableId};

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
        let poured = pour(&mut rows, self.table.0, genesis, interrupt);
        poured.with_context(|| format!("{}, line {}", self.load.path.display(), rows.line()))
    }
}

fn pour(rows: &mut Rows<impl Read>, table: TableId, genesis: &mut StateBuilder, interrupt: &Interrupt) -> Result<()> {
    while rows.advance()? {
        ensure!(!interrupt.happened(), "interrupted");
        genesis.insert(table, rows.row()?)?;
    }
    // Ctrl-C also ends the writer of a pipe, which looks like the end of the file.
    ensure!(!interrupt.happened(), "interrupted");
    Ok(())
}
