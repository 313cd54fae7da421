//! `--load`: CSV files, streamed into the state at height 0.

use super::csv::Records;
use crate::files;
use anyhow::{Context, Result, anyhow, bail, ensure};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use std::{fs::File, io::Read, path::PathBuf, str::FromStr, time::Duration};
use troth_database::Genesis;
use troth_lab::Interrupt;
use troth_model::{Catalogue, Column, Table, TableId, Type, Value, system};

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
}

impl FromStr for Load {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (table, path) = text.split_once('=').ok_or("write TABLE=FILE, such as funds=funds.csv")?;
        Ok(Self { table: table.into(), path: path.into() })
    }
}

impl Load {
    pub fn open<'a>(&'a self, catalogue: &'a Catalogue) -> Result<Source<'a>> {
        let is_declared = |table: &Table| !table.name.starts_with(system::PREFIX);
        let Some(table) = catalogue.find(&self.table).filter(|(_, table)| is_declared(table)) else {
            let names: Vec<_> = catalogue.tables().iter().filter(|t| is_declared(t)).map(|t| t.name.as_str()).collect();
            bail!("--load names {:?}, which is not in the schema; use one of: {}", self.table, names.join(", "));
        };
        Ok(Source { load: self, table, file: files::open(&self.path)? })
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
pub fn follow(genesis: &mut Genesis, bar: &ProgressBar) {
    let bar = bar.clone().with_message("building the indexes").with_position(0);
    genesis.on_progress(move |done, all| {
        bar.set_length(all);
        bar.set_position(done);
    });
}

impl Source<'_> {
    pub fn pour(self, genesis: &mut Genesis, progress: &ProgressBar, interrupt: &Interrupt) -> Result<()> {
        progress.set_message(format!("loading {}", self.load.table));
        let mut records = Records::new(progress.wrap_read(self.file));
        let poured = pour(&mut records, self.table, genesis, interrupt);
        poured.with_context(|| format!("{}, line {}", self.load.path.display(), records.line()))
    }
}

fn pour(
    records: &mut Records<impl Read>,
    (id, table): (TableId, &Table),
    genesis: &mut Genesis,
    interrupt: &Interrupt,
) -> Result<()> {
    ensure!(records.advance()?, "the file is empty; its first line must name the columns");
    let columns = table.declared();
    let places = places(records.fields(), table)?;
    let mut row: Vec<Value> = columns.iter().map(|column| column.default.clone()).collect();

    while records.advance()? {
        ensure!(!interrupt.happened(), "interrupted");
        let (got, wanted) = (records.fields().len(), places.len());
        ensure!(got == wanted, "there are {got} fields, and the header has {wanted}; quote a field that holds a comma");
        for (field, &place) in records.fields().zip(&places) {
            let column = &columns[place];
            row[place] = value(field, column).with_context(|| format!("column {}", column.name))?;
        }
        genesis.insert(id, &row)?;
    }
    Ok(())
}

/// Where each field of a record goes among the table's declared columns.
fn places<'a>(header: impl Iterator<Item = Option<&'a [u8]>>, table: &Table) -> Result<Vec<usize>> {
    let (columns, mut places) = (table.declared(), Vec::new());
    for name in header {
        let name = String::from_utf8_lossy(name.unwrap_or_default().trim_ascii());
        let find = |name: &str| columns.iter().position(|column| column.name == name);
        let Some(place) = find(&name).or_else(|| find(&name.to_lowercase())) else {
            let names: Vec<_> = columns.iter().map(|column| column.name.as_str()).collect();
            bail!("{} has no column {name:?}; the first line must name some of: {}", table.name, names.join(", "));
        };
        ensure!(!places.contains(&place), "the column {name} is named twice; keep one");
        places.push(place);
    }
    let is_needed = |column: &Column| !column.nullable && column.default == Value::Null;
    match (0..columns.len()).find(|place| is_needed(&columns[*place]) && !places.contains(place)) {
        Some(place) => bail!("the column {} is NOT NULL and has no default; add it to the file", columns[place].name),
        None => Ok(places),
    }
}

fn value(field: Option<&[u8]>, column: &Column) -> Result<Value> {
    let is_text = matches!(column.kind, Type::Text { .. });
    // Some programs quote every field, so "" means nothing unless text is wanted.
    match field.filter(|field| is_text || !field.is_empty()) {
        Some(field) => {
            let text = str::from_utf8(field).map_err(|_| anyhow!("this is not UTF-8; save the file as UTF-8"))?;
            column.kind.parse(text).map_err(anyhow::Error::msg)
        }
        None if column.nullable => Ok(Value::Null),
        None if column.default != Value::Null => Ok(column.default.clone()),
        None if is_text => Ok("".into()),
        None => bail!("it is empty, but the column is NOT NULL and has no default; fill it in"),
    }
}
