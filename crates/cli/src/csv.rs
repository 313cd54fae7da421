//! A CSV file as the rows of one table. Its first line names the columns, and the others take their defaults.

#[cfg(test)]
mod against_postgres;
mod field;
mod records;

pub use field::Notation;

use anyhow::{Context, Result, bail, ensure};
use records::Records;
use std::io::Read;
use troth_model::{Catalogue, Column, Table, TableId, Value, system};

pub struct Rows<'a, R> {
    records: Records<R>,
    table: &'a Table,
    notation: Notation,
    places: Vec<usize>,
    row: Vec<Value>,
}

/// One of the schema's own tables.
pub fn table<'a>(catalogue: &'a Catalogue, name: &str) -> Result<(TableId, &'a Table)> {
    let is_declared = |table: &Table| !table.name.starts_with(system::PREFIX);
    catalogue.find(name).filter(|(_, table)| is_declared(table)).with_context(|| {
        let names: Vec<_> = catalogue.tables().iter().filter(|t| is_declared(t)).map(|t| t.name.as_str()).collect();
        format!("the table {name:?} is not in the schema; use one of: {}", names.join(", "))
    })
}

impl<'a, R: Read> Rows<'a, R> {
    pub fn new(input: R, table: &'a Table, notation: Notation) -> Self {
        let row = table.declared().iter().map(|column| column.default.clone()).collect();
        Self { records: Records::new(input), table, notation, places: Vec::new(), row }
    }

    /// Does nothing if the header has been read.
    pub fn read_header(&mut self) -> Result<()> {
        if self.places.is_empty() {
            ensure!(self.records.advance()?, "the file is empty; its first line must name the columns");
            self.places = places(self.records.fields()?, self.table)?;
        }
        Ok(())
    }

    /// Those that the header names.
    pub fn named_columns(&self) -> impl Iterator<Item = &Column> {
        self.places.iter().map(|&place| &self.table.declared()[place])
    }

    /// Moves to the next row, and says whether there is one. After an error, nothing more can be read.
    pub fn advance(&mut self) -> Result<bool> {
        self.read_header()?;
        self.records.advance()
    }

    /// A value for each declared column. An error is this row's alone.
    pub fn row(&mut self) -> Result<&[Value]> {
        match (self.read_row(), self.records.last_line()) {
            (Ok(()), _) => Ok(&self.row),
            (Err(why), last) if last == self.line() => Err(why),
            // Two stray quotes can make one record of many lines, and none of those lines may go unnamed.
            (Err(why), last) => Err(why.context(format!("the record that ends on line {last}"))),
        }
    }

    /// For a row that cannot be read whole: the value of each declared column, where that is certain.
    pub fn readable_values(&self) -> Vec<Option<Value>> {
        let columns = self.table.declared();
        let mut values = Vec::from_iter(columns.iter().map(|column| Some(column.default.clone())));
        // If fields are missing or extra, none can be matched with its column.
        let mut fields = self.records.fields().ok().filter(|fields| fields.len() == self.places.len());
        for &place in &self.places {
            let field = fields.as_mut().and_then(Iterator::next);
            values[place] = field.and_then(|field| self.notation.read(field, &columns[place]).ok());
        }
        values
    }

    fn read_row(&mut self) -> Result<()> {
        let fields = self.records.fields()?;
        let (got, wanted) = (fields.len(), self.places.len());
        ensure!(got == wanted, "there are {got} fields, and the header has {wanted}; quote a field that holds a comma");
        for (field, &place) in fields.zip(&self.places) {
            let column = &self.table.declared()[place];
            self.row[place] = self.notation.read(field, column).with_context(|| format!("column {}", column.name))?;
        }
        Ok(())
    }

    /// Where the row starts, counted from 1.
    pub fn line(&self) -> u64 {
        self.records.line()
    }
}

/// Where each field of a record goes among the table's declared columns.
fn places<'a>(header: impl Iterator<Item = Option<&'a [u8]>>, table: &Table) -> Result<Vec<usize>> {
    let (columns, mut places) = (table.declared(), Vec::new());
    for name in header {
        let name = String::from_utf8_lossy(name.unwrap_or_default().trim_ascii());
        let find = |name: &str| columns.iter().position(|column| column.name == name);
        let Some(place) = find(&name).or_else(|| find(&name.to_lowercase())) else {
            ensure!(!name.contains(['\0', char::REPLACEMENT_CHARACTER]), "this is not UTF-8; save the file as UTF-8");
            ensure!(!name.contains([';', '\t']), "semicolons or tabs separate the fields; save the file with commas");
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
