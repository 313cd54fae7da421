//! The first step of an import: the whole input is read and parsed once, into a scratch file.
//!
//! Everything that is sent comes from that copy, so what is sent is what was checked, and a pipe works as a file does.

use super::{
    groups::Size,
    scratch::{Run, Spool},
};
use crate::reader::{
    self, IdFormula, Mapping, Options, Origin, Rows,
    balances::Figures,
    meaning::{self, Fingerprint, fingerprint},
};
use anyhow::{Context, Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use indicatif::ProgressBar;
use std::{
    collections::HashMap,
    fs::File,
    io::{self, Read, Seek, SeekFrom},
    path::Path,
};
use troth_model::{Table, Value};
use troth_terminal::files;

/// The file, or a copy of what came through a pipe.
pub struct Input {
    /// An import is known by what its file holds, so that a moved file is resumed and a changed one is not.
    pub hash: blake3::Hash,
    file: File,
    /// Where reading begins.
    start: u64,
}

pub struct Source {
    pub lines: Run<Line>,
    /// Those that earlier releases read otherwise, as they did: with merged cells left empty, and with no zone.
    pub misread_lines: Run<Line>,
    pub last_line: u64,
    pub unreadable_lines: u64,
    /// Why the end of a record could not be found, so that nothing from there on is among the lines.
    pub unreadable_rest: Option<anyhow::Error>,
    /// The places of the columns that the file or its mapping fills.
    pub filled_places: Vec<usize>,
    /// Those in which a stored row must equal its line, in rising order. Validators generate none of their values.
    pub compared_places: Vec<usize>,
    /// Those that have the mapping's own value in every row.
    pub constant_places: Vec<usize>,
    /// That of the amount which moves the balance.
    pub amount_place: Option<usize>,
    /// Those of the numbers that the file gives, any of which a reversal may have to negate.
    pub number_places: Vec<usize>,
    /// The lines outside a statement's days that its mapping leaves out, as one that has changed to Returned.
    pub outlying_rows: Vec<Vec<Value>>,
    /// That of the time by which a line is of a day.
    pub time_place: Option<usize>,
    pub figures: Figures,
    pub options: Options,
    /// If the mapping makes ids.
    pub formula: Option<IdFormula>,
    /// For each reference that several lines have, the occurrence of the last.
    pub shared_references: HashMap<Fingerprint, u64>,
    /// Of what the lines mean, however they are spelt and ordered.
    pub digest: Fingerprint,
    /// The names of a workbook's sheets, starting with the one that was read.
    pub sheets: Vec<String>,
    /// What was passed over.
    pub notes: Vec<String>,
}

/// One record of the file.
#[derive(BorshSerialize, BorshDeserialize, PartialEq, Eq, PartialOrd, Ord)]
pub struct Line {
    /// Groups are sent in the order of these numbers.
    pub group: u64,
    pub number: u64,
    /// The groups of one stage may commit in any order.
    pub stage: u64,
    pub row: Result<Vec<Value>, Unreadable>,
    /// If its id was made from it, and not taken from a stored row.
    pub origin: Option<Origin>,
}

#[derive(BorshSerialize, BorshDeserialize, PartialEq, Eq, PartialOrd, Ord)]
pub struct Unreadable {
    pub why: String,
    /// The value of each declared column, if it could be read.
    pub values: Vec<Option<Value>>,
}

impl Line {
    /// The row of a line that could be read.
    pub fn sound(&self) -> &[Value] {
        self.row.as_deref().ok().expect("the line is sound")
    }

    /// What it adds to a transaction.
    pub fn size(&self) -> Size {
        self.row.as_deref().map(Size::of).unwrap_or_default()
    }
}

impl Input {
    /// `-` is the standard input. A copy is made in `dir`.
    pub fn open(path: &Path, dir: &Path) -> Result<Self> {
        let mut file = files::open_or_stdin(path)?;
        if !file.metadata()?.is_file() {
            let mut copy = tempfile::tempfile_in(dir)?;
            let cannot_copy = || format!("cannot read {} into a file in {}", path.display(), dir.display());
            io::copy(&mut file, &mut copy).with_context(cannot_copy)?;
            copy.rewind()?;
            file = copy;
        }
        let start = file.stream_position()?;
        let hash = blake3::Hasher::new().update_reader(&file)?.finalize();
        Ok(Self { hash, file, start })
    }

    /// A hash of `prefix` and then the file.
    pub fn hash_after(&self, prefix: &[u8]) -> io::Result<blake3::Hash> {
        (&self.file).seek(SeekFrom::Start(self.start))?;
        Ok(blake3::Hasher::new().update(prefix).update_reader(&self.file)?.finalize())
    }

    /// A file that was being written while it was read may have given a torn row, or rows of two versions.
    pub fn ensure_unchanged(&self) -> Result<()> {
        self.ensure_read_unchanged(self.hashing(&self.file)?)
    }

    /// `reader` must read the file, which this rewinds.
    fn hashing<R>(&self, reader: R) -> io::Result<Hashing<R>> {
        (&self.file).seek(SeekFrom::Start(self.start))?;
        Ok(Hashing { input: reader, hasher: blake3::Hasher::new() })
    }

    fn ensure_read_unchanged(&self, mut reader: Hashing<impl Read>) -> Result<()> {
        io::copy(&mut reader, &mut io::sink())?;
        ensure!(
            reader.hasher.finalize() == self.hash,
            "the file changed while it was checked, so nothing was sent; run this again once it is complete"
        );
        Ok(())
    }
}

impl Source {
    /// The formula of its ids, if they are made from the lines' values and so can be made again from the rows.
    pub fn by_values(&self) -> Option<&IdFormula> {
        self.formula.as_ref().filter(|formula| !formula.has_reference())
    }

    /// Whether its lines have days and no ids of their own.
    pub fn is_statement(&self) -> bool {
        self.by_values().is_some() && self.time_place.is_some()
    }

    pub fn day_of(&self, table: &Table, row: &[Value]) -> Option<i64> {
        self.time_place.and_then(|place| reader::day_of(&row[place], &table.declared()[place].kind, &self.options))
    }

    /// The scratch file is made in `dir`.
    pub fn read(input: &Input, table: &Table, mapping: &Mapping, dir: &Path, bar: &ProgressBar) -> Result<Self> {
        bar.set_length(input.file.metadata()?.len());
        let mut reader = input.hashing(bar.wrap_read(&input.file))?;
        let mut rows = Rows::open(&mut reader, table, mapping, dir)?;
        let (filled_places, constant_places) = (rows.filled_places(), rows.constant_places());
        let mut filled = filled_places.iter().map(|&place| &table.declared()[place]);
        if let Some(column) = filled.find(|column| column.is_identity()) {
            bail!(
                "validators generate the column {}, so leave it out, as with --skip-column. Each line then gets a new id, so \
                 first take out the lines that the table already holds",
                column.name
            );
        }

        let cannot_copy = || format!("cannot keep a copy of the rows in {}", dir.display());
        let mut spool = Spool::new(dir).with_context(cannot_copy)?;
        let mut misread = Spool::new(dir).with_context(cannot_copy)?;
        let (mut unreadable_lines, mut shared_references, mut sum) = (0, HashMap::new(), 0u128);
        let mut compared_places = rows.read_places.clone();
        let unreadable_rest = loop {
            match rows.advance() {
                Ok(true) => {}
                Ok(false) => break None,
                Err(error) if error.is::<io::Error>() => return Err(error),
                Err(error) => {
                    break Some(error.context(format!("line {}, and nothing after it was read", rows.line())));
                }
            }
            let row = rows.row().map(<[_]>::to_vec);
            let row = row.map_err(|why| Unreadable { why: format!("{why:#}"), values: rows.readable_values() });
            unreadable_lines += u64::from(row.is_err());
            let origin = rows.origin().cloned();
            if let Ok(row) = &row {
                let reference = origin.iter().flat_map(|origin| &origin.reference).map(|text| meaning::unpadded(text));
                let line = (meaning::as_recorded(table, &rows.read_places, row), Vec::from_iter(reference));
                sum = sum.wrapping_add(u128::from_le_bytes(fingerprint(&line)));
                compared_places.retain(|&place| !table.declared()[place].is_placeholder(row[place].cell()));
                let repeat = origin.iter().filter(|origin| origin.occurrence > 0 && !origin.reference.is_empty());
                shared_references.extend(repeat.map(|origin| (fingerprint(&origin.reference), origin.occurrence)));
            }
            let number = rows.line();
            let line = |row, origin| Line { group: number, number, stage: 0, row, origin };
            spool.push(&line(row, origin)).with_context(cannot_copy)?;
            if let Some(row) = rows.take_misread_row() {
                misread.push(&line(Ok(row), rows.origin().cloned())).with_context(cannot_copy)?;
            }
        };
        if rows.is_statement()
            && let Some(column) = rows.dates.other_choice()?
        {
            let mut mapping = mapping.clone();
            mapping.options.dated_by = Some(column.into());
            return Self::read(input, table, &mapping, dir, bar);
        }
        let figures = rows.check_columns()?;
        let (amount_place, number_places) = (rows.amount_place(), rows.number_places());
        let outlying_rows = Vec::from_iter(rows.outlying_rows.drain(..).map(|(_, row)| row));
        let time_place = rows.dates.place.filter(|place| compared_places.contains(place));
        let last_line = rows.line();
        let mut notes = rows.notes();
        notes.extend(figures.gap.map(|line| format!("The running balance could not be checked across line {line}.")));
        let (formula, sheets) = (rows.formula().cloned(), rows.sheets().to_vec());
        let digest = fingerprint(&(sum, unreadable_lines, formula.as_ref().map(|formula| &formula.label)));
        drop(rows);
        input.ensure_read_unchanged(reader)?;
        let lines = spool.end_run().with_context(cannot_copy)?;
        Ok(Self {
            lines,
            misread_lines: misread.end_run().with_context(cannot_copy)?,
            last_line,
            unreadable_lines,
            unreadable_rest,
            filled_places,
            compared_places,
            constant_places,
            amount_place,
            number_places,
            outlying_rows,
            time_place,
            figures,
            options: mapping.options.clone(),
            formula,
            shared_references,
            digest,
            sheets,
            notes,
        })
    }
}

struct Hashing<R> {
    input: R,
    hasher: blake3::Hasher,
}

impl<R: Read> Read for Hashing<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.input.read(buffer)?;
        self.hasher.update(&buffer[..count]);
        Ok(count)
    }
}
