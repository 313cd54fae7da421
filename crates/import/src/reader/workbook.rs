//! One sheet of an xlsx, xlsb, xls or ods workbook, as records. A record's line is the number of its row.
//!
//! A cell is read by its value and not as it is shown, so its numbers and dates are never ambiguous.

mod formats;
mod merges;
mod ods_drawings;
mod ods_size;
mod xls_formats;
mod xlsb_formats;

use super::{
    Options,
    record::{Form, Record},
};
use anyhow::{Context, Result, anyhow, bail, ensure};
use calamine::{
    Data, ExcelDateTime, ExcelDateTimeType, Reader, SheetType, SheetVisible, Sheets, Xls, XlsError, XlsOptions,
};
use formats::Formats;
use jiff::SignedDuration;
use quick_xml::events::Event;
use regex::Regex;
use std::{
    collections::{BTreeMap, HashMap},
    fs::File,
    io::{self, Read, Seek},
    mem,
    ops::ControlFlow,
    os::unix::fs::FileExt,
    path::Path,
    sync::{Arc, LazyLock, mpsc},
    thread,
};

/// A spreadsheet keeps 15 significant digits. Any more are noise from binary fractions, or were lost on entry.
const DIGITS: usize = 15;
const COLUMNS_MAX: usize = 1 << 14;
const UNPACKED_BYTES_MAX: u64 = 1 << 30;
/// The library holds each cell of an xls or ods sheet in memory, empty or not. A file may span so many, and one more for
/// each of its bytes.
const FREE_CELLS: u64 = 2_000_000;
const ZIP_START: [u8; 4] = *b"PK\x03\x04";
const COMPOUND_FILE_START: [u8; 4] = *b"\xd0\xcf\x11\xe0";

struct Workbook {
    sheets: Sheets<Arc<File>>,
    survey: Survey,
}

/// What is learnt of a workbook before the library opens it.
#[derive(Default)]
struct Survey {
    is_xls: bool,
    /// The program that wrote it asks for its formulas to be computed when it is opened.
    awaits_computing: bool,
    /// Those of an ods file, by the names of its sheets.
    formats: HashMap<String, Formats>,
    /// An ods file counts days from another year than 1900.
    has_other_epoch: bool,
}

/// The library's stream of cells borrows its workbook, so a thread owns both.
pub struct Sheet {
    /// Its own, and then those of the workbook's other sheets.
    pub names: Vec<String>,
    /// `None` marks the end, so that the death of the thread is not taken for it.
    rows: mpsc::Receiver<Result<Option<Record>>>,
    has_ended: bool,
}

/// Whether a workbook has these first bytes.
pub fn starts_with(start: &[u8]) -> bool {
    start == ZIP_START || start == COMPOUND_FILE_START
}

impl Sheet {
    pub fn open(mut bytes: impl Read, options: &Options, dir: &Path) -> Result<Self> {
        // An archive is read from its end, which a pipe does not allow.
        let mut copy = tempfile::tempfile_in(dir)?;
        io::copy(&mut bytes, &mut copy)?;
        let (mut copy, survey) = prepare(copy, dir).context("the workbook cannot be read")?;
        copy.rewind()?;
        let (sender, rows) = mpsc::sync_channel(256);
        let (chosen, names) = mpsc::channel();
        let options = options.clone();
        thread::spawn(move || {
            let send = |record| sender.send(Ok(Some(record))).map_or(ControlFlow::Break(()), ControlFlow::Continue);
            drop(sender.send(read_sheet(copy, survey, &options, chosen, send).map(|()| None)));
        });
        // If no sheet could be chosen, the first read says why.
        Ok(Self { names: names.recv().unwrap_or_default(), rows, has_ended: false })
    }

    pub fn read(&mut self, record: &mut Record) -> Result<bool> {
        if !self.has_ended {
            let next = self.rows.recv().unwrap_or_else(|_| Err(anyhow!("the workbook is damaged")));
            self.has_ended = next.inspect_err(|_| record.line += 1)?.map(|next| *record = next).is_none();
        }
        Ok(!self.has_ended)
    }
}

/// Gives a row the header's `width`, unless it has a value beyond that. A sheet does not store empty cells.
pub fn pad(record: &mut Record, width: usize) {
    if width > 0 && record.filled_len() > width {
        record.flaw = Some("a cell lies to the right of the last column; name its column in the header, or clear it");
    }
    record.fields.resize(width.max(record.filled_len()), (0..0, Form::Nothing));
}

/// Returns the file for the library to read. It refuses an archive that is damaged or too large.
///
/// The library stops reading each part before its checksum, so it could take damaged digits for sound ones.
fn prepare(file: File, dir: &Path) -> Result<(File, Survey)> {
    let mut start = [0; 4];
    file.read_exact_at(&mut start, 0)?;
    if start != ZIP_START {
        return Ok((file, Survey { is_xls: true, ..Survey::default() }));
    }
    let mut archive = zip::ZipArchive::new(&file)?;
    let mut room = UNPACKED_BYTES_MAX;
    for part in 0..archive.len() {
        room -= io::copy(&mut archive.by_index(part)?.take(room), &mut io::sink())?;
        ensure!(room > 0, "it unpacks to over {} GiB; save the sheet as CSV", UNPACKED_BYTES_MAX >> 30);
    }
    if let Some(part) = archive.index_for_name(ods_drawings::CONTENT) {
        let cells_max = FREE_CELLS + (UNPACKED_BYTES_MAX - room);
        let survey = ods_size::check(io::BufReader::new(archive.by_index(part)?), cells_max)?;
        return Ok((ods_drawings::remove(&mut archive, dir)?, survey));
    }
    let awaits_computing = match archive.index_for_name("xl/workbook.xml") {
        Some(part) => asks_to_be_computed(io::BufReader::new(archive.by_index(part)?))?,
        None => false,
    };
    Ok((file, Survey { awaits_computing, ..Survey::default() }))
}

fn asks_to_be_computed(workbook_xml: impl io::BufRead) -> Result<bool> {
    let (mut xml, mut buffer) = (quick_xml::Reader::from_reader(workbook_xml), Vec::new());
    loop {
        buffer.clear();
        match xml.read_event_into(&mut buffer)? {
            Event::Start(tag) | Event::Empty(tag) if tag.local_name().as_ref() == "calcPr" => {
                let flag = tag.try_get_attribute("fullCalcOnLoad")?;
                return Ok(flag.is_some_and(|flag| matches!(&*flag.value, "1" | "true")));
            }
            Event::Eof => return Ok(false),
            _ => {}
        }
    }
}

fn open(file: Arc<File>, is_xls: bool) -> Result<Sheets<Arc<File>>> {
    let unreadable = || anyhow!("this is no workbook that can be read; is it damaged, or protected by a password?");
    if !is_xls {
        return calamine::open_workbook_auto_from_rs(file).map_err(|_| unreadable());
    }
    let mut options = XlsOptions::default();
    options.max_cells = options.max_cells.min((FREE_CELLS + file.metadata()?.len()) as usize);
    match Xls::new_with_options(file, options) {
        Err(XlsError::CellLimitExceeded { max, .. }) => Err(too_many_cells(max as u64)),
        opened => opened.map(Sheets::Xls).map_err(|_| unreadable()),
    }
}

fn too_many_cells(max: u64) -> anyhow::Error {
    anyhow!("its sheets span over {} million cells; save the sheet as CSV or xlsx", max / 1_000_000)
}

fn read_sheet(
    file: File,
    survey: Survey,
    options: &Options,
    chosen: mpsc::Sender<Vec<String>>,
    mut send: impl FnMut(Record) -> ControlFlow<()>,
) -> Result<()> {
    let file = Arc::new(file);
    let mut workbook = Workbook { sheets: open(file.clone(), survey.is_xls)?, survey };
    let name = choose_sheet(&mut workbook, options.sheet.as_deref())?;
    let mut names = workbook.sheets.sheet_names();
    let place = names.iter().position(|other| *other == name).expect("it was chosen from them");
    names.sort_by_key(|other| *other != name);
    drop(chosen.send(names));
    let Formats { currencies, marks, mut merges } = match &mut workbook.sheets {
        // The same damage stops the reading of the values, which names its line.
        Sheets::Xlsx(xlsx) => Formats::of_xlsx(xlsx, &name).unwrap_or_default(),
        Sheets::Xlsb(_) => xlsb_formats::read(&file, &name).unwrap_or_default(),
        Sheets::Xls(_) => xls_formats::read(&file, place).unwrap_or_default(),
        Sheets::Ods(_) => workbook.survey.formats.remove(&name).unwrap_or_default(),
    };
    let (has_other_epoch, merged): (_, Result<_>) = match &mut workbook.sheets {
        Sheets::Xlsx(book) => (book.has_1904_epoch(), book.merge_cells_by_sheet_name(&name).map_err(Into::into)),
        Sheets::Xlsb(book) => (book.has_1904_epoch(), book.merge_cells_by_sheet_name(&name).map_err(Into::into)),
        Sheets::Xls(book) => (book.has_1904_epoch(), book.merge_cells_by_sheet_name(&name).map_err(Into::into)),
        Sheets::Ods(_) => (workbook.survey.has_other_epoch, Ok(Vec::new())),
    };
    for area in merged.iter().flatten() {
        merges.add(u64::from(area.start.0) + 1, u64::from(area.end.0) + 1, area.start.1 as usize);
    }
    let mut record = Record::default();
    let mut is_in_order = true;
    let read = visit_cells(&mut workbook, &name, |row, column, cell| {
        let line = row as u64 + 1;
        is_in_order = (line, column) >= (record.line, record.len()) && column < COLUMNS_MAX;
        if !is_in_order {
            return ControlFlow::Break(());
        }
        if line > record.line {
            let mut previous =
                mem::replace(&mut record, Record { line, last_line: line, has_other_epoch, ..Record::default() });
            if previous.line > 0 {
                merges.mark(&mut previous);
                send(previous)?;
            }
        }
        let (text, form) = text_of(cell);
        let text = if options.verbatim { &text } else { text.trim() };
        let start = record.text.len();
        record.text.extend(text.bytes());
        record.currencies.extend(currencies.at(row as u64, column as u64).map(|currency| (column, currency)));
        record.marks.extend(marks.at(row as u64, column as u64).map(|mark| (column, mark)));
        record.fields.resize(column, (0..0, Form::Nothing));
        record.fields.push((start..record.text.len(), if text.is_empty() { Form::Nothing } else { form }));
        ControlFlow::Continue(())
    });
    read.context("the workbook is damaged")?;
    merged.context("the workbook is damaged")?;
    ensure!(is_in_order, "the workbook is damaged: its cells are out of order");
    if record.line > 0 {
        merges.mark(&mut record);
        let _ = send(record);
    }
    Ok(())
}

fn choose_sheet(workbook: &mut Workbook, wanted: Option<&str>) -> Result<String> {
    if let Some(wanted) = wanted {
        let names = workbook.sheets.sheet_names();
        let found = super::record::find_name(names.iter(), wanted).map(|place| names[place].clone());
        return found.with_context(|| format!("there is no sheet {wanted:?}; use one of: {}", names.join(", ")));
    }
    let mut filled = Vec::new();
    for sheet in workbook.sheets.sheets_metadata().to_vec() {
        if sheet.typ == SheetType::WorkSheet && sheet.visible == SheetVisible::Visible {
            visit_cells(workbook, &sheet.name, |_, _, _| {
                filled.push(sheet.name.clone());
                ControlFlow::Break(())
            })?;
        }
    }
    match &filled[..] {
        [] => bail!("the workbook is empty"),
        [only] => Ok(only.clone()),
        _ => bail!("the workbook has several sheets; give --sheet with one of: {}", filled.join(", ")),
    }
}

/// Visits the cells that are not empty, row by row. An xls or ods sheet is held in memory.
fn visit_cells(
    workbook: &mut Workbook,
    sheet: &str,
    mut visit: impl FnMut(usize, usize, &Data) -> ControlFlow<()>,
) -> Result<()> {
    let flaw = |what: &str| Data::Error(calamine::CellErrorType::Other(what.into()));
    let uncomputed = flaw("a formula that was never computed");
    if let Sheets::Xlsb(xlsb) = &mut workbook.sheets {
        let formulas = xlsb.worksheet_cells_reader(sheet)?.formulas()?;
        let formulas = BTreeMap::from_iter(formulas.iter().map(|cell| (cell.get_position(), &**cell.get_value())));
        let (mut cells, mut is_any_computed) = (xlsb.worksheet_cells_reader(sheet)?, false);
        while !formulas.is_empty()
            && !is_any_computed
            && let Some(cell) = cells.next_cell()?
        {
            is_any_computed =
                formulas.contains_key(&cell.get_position()) && !is_blank(&cell.get_value().clone().into());
        }
        drop(cells);
        let mut cells = xlsb.worksheet_cells_reader(sheet)?;
        while let Some(cell) = cells.next_cell()? {
            let (at, value) = (cell.get_position(), Data::from(cell.get_value().clone()));
            let lacks_result = formulas.get(&at).is_some_and(|formula| lacks_result(formula, &value, is_any_computed));
            let value = if lacks_result { &uncomputed } else { &value };
            if *value != Data::Empty && visit(at.0 as usize, at.1 as usize, value).is_break() {
                break;
            }
        }
        return Ok(());
    }
    let Sheets::Xlsx(xlsx) = &mut workbook.sheets else {
        let mut range = workbook.sheets.worksheet_range(sheet)?;
        let is_xls = workbook.survey.is_xls;
        if is_xls {
            let formulas = workbook.sheets.worksheet_formula(sheet)?;
            let (top, left) = formulas.start().unwrap_or_default();
            let all =
                || formulas.used_cells().map(|(row, column, text)| ((top + row as u32, left + column as u32), text));
            let is_any_computed = all().any(|(at, _)| !range.get_value(at).is_some_and(is_blank));
            for (at, formula) in all() {
                if range.get_value(at).is_some_and(|value| lacks_result(formula, value, is_any_computed)) {
                    range.set_value(at, uncomputed.clone());
                }
            }
        }
        // The library decodes each 8 KB of an xls file's texts by itself, and so loses an emoji that lies on a boundary.
        let garbled = flaw("a character that can be read only from xlsx or ods");
        let (top, left) = range.start().map_or((0, 0), |(row, column)| (row as usize, column as usize));
        let _ = range.used_cells().try_for_each(|(row, column, cell)| {
            let is_garbled = is_xls && matches!(cell, Data::String(text) if text.contains(char::REPLACEMENT_CHARACTER));
            visit(top + row, left + column, if is_garbled { &garbled } else { cell })
        });
        return Ok(());
    };
    let mut cells = xlsx.worksheet_cells_reader(sheet)?;
    while let Some(cell) = cells.next_cell_with_formula()? {
        let value = match Data::from(cell.value) {
            Data::Empty if cell.formula.is_none() => continue,
            Data::Empty => uncomputed.clone(),
            value if cell.formula.is_some() && workbook.survey.awaits_computing && is_placeholder(&value) => {
                uncomputed.clone()
            }
            value => value,
        };
        if visit(cell.pos.0 as usize, cell.pos.1 as usize, &value).is_break() {
            break;
        }
    }
    Ok(())
}

/// Whether a program that computes no formulas may have written this in place of a result.
fn is_placeholder(result: &Data) -> bool {
    match result {
        Data::DateTime(time) => time.as_f64() == 0.0,
        other => matches!(other.to_string().as_str(), "" | "0"),
    }
}

/// An xls or xlsb file has empty text in place of a missing result. Some formulas can also yield that, so for those it tells
/// only if no formula of the sheet has a result.
fn lacks_result(formula: &str, saved: &Data, is_any_computed: bool) -> bool {
    static ARITHMETIC: LazyLock<Regex> = LazyLock::new(|| {
        let part = r"(?: [-+*/^%(),:;.\ 0-9] | \$?[A-Z]{1,3}\$?[0-9] | (SUM|ROUND|AVERAGE|COUNT)[A-Z]*\( | (ABS|MIN|MAX|INT)\( )";
        Regex::new(&format!(r"(?x) ^ {part}+ $")).expect("the pattern is sound")
    });
    let yields_number =
        || formula.contains(['-', '+', '*', '/', '(']) && ARITHMETIC.is_match(formula) && !formula.starts_with('+');
    is_blank(saved) && (!is_any_computed || yields_number())
}

fn is_blank(value: &Data) -> bool {
    value.to_string().is_empty()
}

fn text_of(cell: &Data) -> (String, Form) {
    match cell {
        Data::Int(number) => (number.to_string(), Form::Number),
        Data::Float(number) if number.abs() < 10f64.powi(DIGITS as i32) => {
            let rounded: f64 = format!("{number:.*e}", DIGITS - 1).parse().expect("it was just written");
            (rounded.to_string(), Form::Number)
        }
        Data::Float(number) => {
            (format!("a spreadsheet keeps only {DIGITS} digits of {number}; give the cell as text"), Form::Error)
        }
        Data::DateTime(time) => time_text(time),
        Data::DateTimeIso(text) => (text.clone(), Form::Time),
        Data::DurationIso(text) if let Ok(time) = text.parse::<SignedDuration>() => {
            let days = time.div_duration_f64(SignedDuration::from_hours(24));
            time_text(&ExcelDateTime::new(days, ExcelDateTimeType::TimeDelta, false))
        }
        Data::Error(error) => {
            (format!("the cell holds {error}; mend it in a spreadsheet, and save the workbook again"), Form::Error)
        }
        other => (other.to_string(), Form::Text),
    }
}

fn time_text(time: &ExcelDateTime) -> (String, Form) {
    /// The count of days at which the year 10000 begins.
    const DAYS_END: f64 = 2_958_466.0;
    let days = time.as_f64();
    if !(0.0..if time.is_duration() { 1.0 } else { DAYS_END }).contains(&days) {
        return (format!("the cell's {days} days are no date or time of day"), Form::Error);
    }
    let (year, month, day, hour, minute, second, milli) = time.to_ymd_hms_milli();
    let date = format!("{year:04}-{month:02}-{day:02}");
    let clock = format!("{hour:02}:{minute:02}:{second:02}.{milli:03}");
    let text = match clock.trim_end_matches(".000") {
        clock if days < 1.0 => clock.into(),
        "00:00:00" => date,
        clock => format!("{date} {clock}"),
    };
    (text, Form::Time)
}
