//! `--load`: CSV files and workbooks, streamed into the state at height 0.

mod generated;

pub use troth_import::reader::Options;

use crate::{Interrupt, files, show};
use anyhow::{Context, Result, anyhow, ensure};
use generated::Generated;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use std::{collections::BTreeMap, fs::File, path::PathBuf, str::FromStr, time::Duration};
use troth_database::StateBuilder;
use troth_import::reader::{self, Mapping, Rows};
use troth_model::{Catalogue, Table, TableId};

/// `TABLE=FILE`.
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
    mapping: Mapping,
}

impl FromStr for Load {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (table, path) = text.split_once('=').ok_or("write TABLE=FILE, such as funds=funds.csv")?;
        Ok(Self { table: table.into(), path: path.into() })
    }
}

pub fn open<'a>(
    loads: &'a [Load],
    mappings: &[Load],
    options: &Options,
    catalogue: &'a Catalogue,
) -> Result<Vec<Source<'a>>> {
    for Load { table, .. } in mappings {
        let count = |files: &[Load]| files.iter().filter(|file| file.table == *table).count();
        ensure!(count(loads) > 0, "--mapping names the table {table}, but no --load does");
        ensure!(count(mappings) == 1, "--mapping names the table {table} twice; keep one");
    }
    let open = |load: &'a Load| {
        let table = reader::table(catalogue, &load.table).context("--load")?;
        let saved = mappings.iter().find(|mapping| mapping.table == load.table).map(|mapping| &*mapping.path);
        let mapping = Mapping::read(saved, options, table.1)?;
        Ok(Source { load, table, file: files::open_or_stdin(&load.path)?, mapping })
    };
    loads.iter().map(open).collect()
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

pub fn pour_all(
    sources: Vec<Source>,
    genesis: &mut StateBuilder,
    progress: &ProgressBar,
    interrupt: &Interrupt,
) -> Result<()> {
    let mut tables = BTreeMap::new();
    for Source { table: (id, _), .. } in &sources {
        tables.insert(*id, Generated::new(tables.contains_key(id)));
    }
    sources.into_iter().try_for_each(|source| {
        let generated = tables.get_mut(&source.table.0).expect("each table was just entered");
        source.pour(generated, genesis, progress, interrupt)
    })
}

impl Source<'_> {
    fn pour(
        self,
        generated: &mut Generated,
        genesis: &mut StateBuilder,
        progress: &ProgressBar,
        interrupt: &Interrupt,
    ) -> Result<()> {
        progress.set_message(format!("loading {}", self.load.table));
        let path = self.load.path.display();
        let rows = Rows::open(progress.wrap_read(self.file), self.table.1, &self.mapping, &std::env::temp_dir());
        let mut rows = rows.map_err(|error| anyhow!("{path}, {error:#}"))?;
        pour(&mut rows, self.table, generated, genesis, interrupt)
            .with_context(|| format!("{path}, line {}", rows.line()))?;
        rows.check_columns().with_context(|| path.to_string())?;
        progress.suspend(|| rows.notes().iter().for_each(|note| show::note(&format!("{path}: {note}"))));
        Ok(())
    }
}

fn pour(
    rows: &mut Rows,
    (id, table): (TableId, &Table),
    generated: &mut Generated,
    genesis: &mut StateBuilder,
    interrupt: &Interrupt,
) -> Result<()> {
    let mut number = 0;
    while rows.advance()? {
        ensure!(!interrupt.happened(), "interrupted");
        number += 1;
        genesis.insert(id, generated.fill(table, number, rows.row()?)?)?;
    }
    // Ctrl-C also ends the writer of a pipe, which looks like the end of the file.
    ensure!(!interrupt.happened(), "interrupted");
    Ok(())
}
