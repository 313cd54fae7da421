//! A file's bytes as a header and the records below it.
//!
//! The header is the line near the top that has the most of the expected names, under whichever separator gives the most.

use super::{
    Options, csv,
    mojibake::Mojibake,
    record::{Form, Record, is_alike},
    workbook::{self, Sheet},
};
use anyhow::{Context, Result, bail, ensure};
use encoding_rs::{Encoding, UTF_8};
use encoding_rs_io::DecodeReaderBytesBuilder;
use std::{
    cmp::Reverse,
    collections::VecDeque,
    io::{Cursor, Read},
    path::Path,
};

const SEPARATORS: [u8; 4] = *b",;\t|";
/// The header is sought among so many records, and within so many bytes of a CSV file.
const SAMPLE_RECORDS: usize = 100;
const SAMPLE_BYTES: u64 = 64 << 10;

pub struct Input<'a> {
    pub header: Record,
    /// The records above the header.
    pub titles: Vec<Record>,
    /// The first records below it. They are read again in their turn.
    pub first_rows: Vec<Record>,
    /// How many fields each record must have.
    pub width: usize,
    source: Source<'a>,
    /// Records that have been read from the source, and not yet from this.
    ahead: VecDeque<Record>,
    is_verbatim: bool,
    part: u64,
}

enum Source<'a> {
    /// It has `mojibake` unless it is read as UTF-8.
    Csv {
        records: csv::Records<Box<dyn Read + 'a>>,
        mojibake: Option<Mojibake>,
    },
    Sheet(Sheet),
}

impl<'a> Input<'a> {
    pub fn open(bytes: impl Read + 'a, names: &[&str], options: &Options, dir: &Path) -> Result<Self> {
        ensure!(
            options.header_line.is_some() || names.is_empty() || !names.iter().all(|name| name.starts_with('#')),
            "the mapping names no column by which to find the header; give --header-line, with 0 if there is none"
        );
        let (start, bytes) = peek(bytes, 4)?;
        let mut ahead = VecDeque::new();
        let (source, sample) = if workbook::starts_with(&start) {
            let mut sheet = Sheet::open(bytes, options, dir)?;
            let mut record = Record::default();
            while ahead.len() < SAMPLE_RECORDS && sheet.read(&mut record)? {
                ahead.push_back(record.clone());
            }
            (Source::Sheet(sheet), Vec::from(ahead.clone()))
        } else {
            ensure!(start != b"%PDF", "this is a PDF file; export the rows as CSV or xlsx");
            open_csv(bytes, &start, names, options)?
        };
        let is_verbatim = options.verbatim;
        let mut input = Self {
            header: Record::default(),
            titles: Vec::new(),
            first_rows: Vec::new(),
            width: 0,
            source,
            ahead,
            is_verbatim,
            part: 0,
        };
        let found = best_header(&sample, names).filter(|_| !is_verbatim).map_or(0, |(_, header)| header.line);
        if options.header_line == Some(0) {
            input.width = sample.iter().map(Record::len).max().unwrap_or(0);
            input.header.fields.resize(input.width, (0..0, Form::Nothing));
        } else {
            input.read_header(options.header_line.unwrap_or(found))?;
        }
        input.first_rows = sample.into_iter().filter(|record| record.line > input.header.line).collect();
        if options.header_line.is_none() {
            input.check_titles()?;
        }
        if !is_verbatim && matches!(input.source, Source::Csv { .. }) {
            input.width = usual_width(&input.header, &input.first_rows);
        }
        Ok(input)
    }

    /// Reads the next record, and says whether there was one. After an error, nothing more can be read.
    ///
    /// A record of blanks is passed over, unless it has quotes and `is_row` accepts it.
    pub fn read(&mut self, record: &mut Record, mut is_row: impl FnMut(&Record) -> bool) -> Result<bool> {
        while self.read_any(record)? {
            let is_empty = !self.is_verbatim && record.is_blank() && !(record.has_quotes && is_row(record));
            if self.is_verbatim || !(is_empty || self.repeats_header(record)) {
                ensure!(
                    self.is_verbatim || !self.reorders_header(record),
                    "this is a header with its columns in other places; import the lines below it from a file of their own"
                );
                record.part = self.part;
                return Ok(true);
            }
            if !record.is_blank() {
                self.part += 1;
                if let Source::Csv { mojibake: Some(mojibake), .. } = &mut self.source {
                    mojibake.end_export();
                }
            }
        }
        Ok(false)
    }

    pub fn sheets(&self) -> &[String] {
        if let Source::Sheet(sheet) = &self.source { &sheet.names } else { &[] }
    }

    pub fn is_comma_separated(&self) -> bool {
        matches!(&self.source, Source::Csv { records, .. } if records.separator == b',')
    }

    /// Whether a number such as 1.250 is taken to have a decimal point, in a column with room for its places.
    pub fn has_decimal_points(&self) -> bool {
        self.is_comma_separated() || matches!(self.source, Source::Sheet(_))
    }

    /// Call it after the last record.
    pub fn check_encoding(&self) -> Result<()> {
        if let Source::Csv { mojibake: Some(mojibake), .. } = &self.source { mojibake.check() } else { Ok(()) }
    }

    fn read_any(&mut self, record: &mut Record) -> Result<bool> {
        match &mut self.source {
            Source::Csv { records, mojibake } => {
                let has_more = records.read(record)?;
                mojibake.iter_mut().filter(|_| has_more).for_each(|mojibake| mojibake.see(record));
                if mojibake.is_some() && String::from_utf8_lossy(&record.text).contains(char::REPLACEMENT_CHARACTER) {
                    record.flaw = Some("some bytes mean nothing in the file's encoding; is --encoding right?");
                }
                Ok(has_more)
            }
            Source::Sheet(sheet) => {
                let has_more = self.ahead.pop_front().map(|next| *record = next).is_some() || sheet.read(record)?;
                workbook::pad(record, self.width);
                if !record.is_blank() {
                    record.fill_merged(self.header.line);
                }
                Ok(has_more)
            }
        }
    }

    fn read_header(&mut self, line: u64) -> Result<()> {
        let mut record = Record::default();
        loop {
            if !self.read(&mut record, |_| false).with_context(|| format!("line {}", record.line))? {
                ensure!(self.titles.is_empty(), "the file ends before line {line}, where its header should be");
                bail!("line 1: the file is empty; it needs a line that names the columns");
            }
            if record.line >= line {
                self.width = record.len();
                self.header = record;
                return Ok(());
            }
            if self.titles.len() < SAMPLE_RECORDS {
                self.titles.push(record.clone());
            }
        }
    }

    /// Sorting a sheet can move its header down among the rows, and those above it must not be lost.
    fn check_titles(&self) -> Result<()> {
        let filled = |record: &Record| record.filled_fields().count();
        let fewest = self.first_rows.iter().take(1).chain([&self.header]).map(filled).min();
        // A row may have empty fields. A title begins with a word, and seldom has its figures where the rows have theirs.
        let is_sparse_row = |title: &Record| {
            let is_alike = |row: &Record| title.filled_fields().all(|n| title.is_figure(n) == row.is_figure(n));
            title.is_figure(0) || 2 * filled(title) > filled(&self.header) && self.first_rows.iter().any(is_alike)
        };
        let is_like_a_row =
            |title: &&Record| filled(title) >= 2 && (filled(title) >= fewest.unwrap_or(0) || is_sparse_row(title));
        match self.titles.iter().find(is_like_a_row) {
            None => Ok(()),
            Some(title) => bail!(
                "line {}: this looks like a row, but the header is on line {header}; move the header up, or give \
                 --header-line {header} to pass over the lines above it",
                title.line,
                header = self.header.line
            ),
        }
    }

    /// Whether the record has no figure and most of the header's names, with some in other places.
    fn reorders_header(&self, record: &Record) -> bool {
        if record.filled_fields().any(|n| record.is_figure(n) && !self.header.is_figure(n)) {
            return false;
        }
        let is_at = |name, n| self.header.bytes(name).trim_ascii().eq_ignore_ascii_case(record.bytes(n).trim_ascii());
        let names =
            Vec::from_iter(self.header.filled_fields().filter(|&name| (0..record.len()).any(|n| is_at(name, n))));
        names.len() > 1.max(self.header.filled_fields().count() / 2) && names.iter().any(|&name| !is_at(name, name))
    }

    /// As it does where exports were joined, or at the top of each page of a report.
    fn repeats_header(&self, record: &Record) -> bool {
        let count = self.header.filled_len();
        count > 1
            && (0..count).all(|n| record.bytes(n) == self.header.bytes(n))
            && record.filled_len() == count
            && record.flaw.is_none()
    }
}

/// Also returns the first records. `start` holds the first bytes.
fn open_csv<'a>(
    bytes: impl Read + 'a,
    start: &[u8],
    names: &[&str],
    options: &Options,
) -> Result<(Source<'a>, Vec<Record>)> {
    let encoding = Encoding::for_bom(start).map(|(marked, _)| marked).or(options.encoding);
    let encoding = encoding.filter(|&encoding| encoding != UTF_8);
    let text = DecodeReaderBytesBuilder::new().encoding(encoding).utf8_passthru(true).strip_bom(true).build(bytes);
    let (head, text) = peek(text, SAMPLE_BYTES)?;
    let sample_by = |separator| {
        let mut records = csv::Records::new(&head[..], separator, options.verbatim);
        let mut record = Record::default();
        let all = std::iter::from_fn(|| records.read(&mut record).ok()?.then(|| record.clone()));
        (separator, Vec::from_iter(all.filter(|record| !record.is_blank()).take(SAMPLE_RECORDS)))
    };
    let stated = options.separator.or((options.header_line == Some(0)).then_some(b','));
    let separators = stated.as_ref().map_or(&SEPARATORS[..], std::slice::from_ref);
    let samples = separators.iter().copied().map(sample_by);
    let best = samples.min_by_key(|(_, sample)| Reverse(best_header(sample, names).map(|(score, _)| score)));
    let (separator, sample) = best.expect("there is a separator");
    let records = csv::Records::new(Box::new(text) as Box<dyn Read>, separator, options.verbatim);
    Ok((Source::Csv { records, mojibake: encoding.map(Mojibake::new) }, sample))
}

/// Returns up to `count` bytes from the start, and the whole input.
fn peek(mut input: impl Read, count: u64) -> Result<(Vec<u8>, impl Read)> {
    let mut start = Vec::new();
    let has_ended = input.by_ref().take(count).read_to_end(&mut start)? < count as usize;
    // A terminal would wait for more after its end.
    let rest = input.take(if has_ended { 0 } else { u64::MAX });
    Ok((start.clone(), Cursor::new(start).chain(rest)))
}

/// The first record with the most of `names`. If none has any, it is the one with the most words, for the error to quote.
fn best_header<'r>(sample: &'r [Record], names: &[&str]) -> Option<((usize, usize), &'r Record)> {
    let score = |record: &Record| {
        let fields = Vec::from_iter(record.filled_fields().map(|field| String::from_utf8_lossy(record.bytes(field))));
        let known = names.iter().filter(|name| fields.iter().any(|field| is_alike(field, name))).count();
        let words = fields.iter().filter(|field| field.starts_with(char::is_alphabetic)).count();
        (known, if known == 0 { words } else { 0 })
    };
    sample.iter().map(|record| (score(record), record)).min_by_key(|(score, _)| Reverse(*score))
}

/// The header and the rows may differ in their trailing separators. The rows must agree among themselves, since one that
/// is longer than the others may have a separator within a field.
fn usual_width(header: &Record, rows: &[Record]) -> usize {
    let count = |width| rows.iter().filter(|row| row.len() == width && row.filled_len() <= header.len()).count();
    let mut widths = rows.iter().map(|row| row.len()).filter(|&width| width >= header.filled_len());
    widths.find(|&width| 2 * count(width) > rows.len()).unwrap_or(header.len())
}
