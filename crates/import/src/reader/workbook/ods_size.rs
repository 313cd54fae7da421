//! Measures an ods workbook before the library opens it.
//!
//! A few bytes of ods can repeat a row or a cell millions of times, and the library expands every sheet in memory.

use super::{COLUMNS_MAX, Survey, formats::mark_in, too_many_cells};
use crate::reader::number::Sign;
use anyhow::{Context, Result, bail, ensure};
use quick_xml::{
    Reader,
    events::{BytesStart, Event},
};
use std::{collections::BTreeMap, io::BufRead, sync::Arc};

/// The library drops any further rows without an error, as it does columns beyond [`COLUMNS_MAX`].
const ROWS_MAX: u64 = 1 << 20;
const CELLS_MAX: u64 = 10_000_000;
const TEXT_BYTES_MAX: u64 = 256 << 20;

/// `content` is the archive's content.xml. Each sheet counts as the rectangle from A1 to its last row and column with a value.
///
/// It returns the epoch and each sheet's formats, since the library passes over them.
pub(super) fn check(content: impl BufRead, cells_max: u64) -> Result<Survey> {
    let cells_max = cells_max.min(CELLS_MAX);
    let (mut survey, mut sheet) = (Survey::default(), String::new());
    let mut xml = Reader::from_reader(content);
    xml.config_mut().expand_empty_elements = true;
    let (mut buffer, mut cell_buffer) = (Vec::new(), Vec::new());
    let (mut earlier_cells, mut text_bytes) = (0, 0u64);
    let (mut height, mut width) = (0, 0);
    // For each column, the CR or DR that it shows in place of a minus.
    let mut minus_marks = BTreeMap::new();
    let (mut row, mut column, mut row_repeats) = (0, 0, 1);
    loop {
        buffer.clear();
        match xml.read_event_into(&mut buffer)? {
            Event::Start(tag) if tag.name().0 == "table:table" => {
                let name = tag.try_get_attribute("table:name")?.map(|name| name.value).unwrap_or_default();
                sheet = quick_xml::escape::unescape(&name)?.into();
            }
            Event::Start(tag) if tag.name().0 == "table:null-date" => {
                let epoch = tag.try_get_attribute("table:date-value")?;
                survey.has_other_epoch = epoch.is_some_and(|epoch| !epoch.value.starts_with("1899-12-30"));
            }
            Event::Start(tag) if tag.name().0 == "table:table-row" => {
                row_repeats = count(&tag, "table:number-rows-repeated")?;
                (row, column) = (row + row_repeats, 0);
            }
            Event::Start(tag) if is_cell(tag.name().0) => {
                let repeats = count(&tag, "table:number-columns-repeated")?;
                column += repeats;
                let Some((bytes, mark, shows_minus)) = read_cell(&mut xml, &tag, &mut cell_buffer)? else { continue };
                (height, width) = (row, width.max(column));
                ensure!(
                    height <= ROWS_MAX && width <= COLUMNS_MAX as u64,
                    "a sheet has over {ROWS_MAX} rows or {COLUMNS_MAX} columns; save the sheet as CSV"
                );
                ensure!(earlier_cells + height * width <= cells_max, too_many_cells(cells_max));
                let currency = tag.try_get_attribute("office:currency")?.map(|currency| Arc::from(&*currency.value));
                let is_negative = tag.try_get_attribute("office:value")?.map(|number| number.value.starts_with('-'));
                let rows_spanned = count(&tag, "table:number-rows-spanned")?;
                let formats = survey.formats.entry(sheet.clone()).or_default();
                for n in column - repeats..column {
                    let rows = row.saturating_sub(row_repeats)..row;
                    currency.as_ref().inspect(|currency| formats.currencies.add(rows.clone(), n, currency));
                    match mark.zip(is_negative) {
                        Some((mark, true)) if !shows_minus => _ = minus_marks.insert(n, mark),
                        Some((mark, _)) => formats.marks.add(rows, n, &mark),
                        None => {}
                    }
                    formats.merges.add(row, row + rows_spanned - 1, n as usize);
                }
                text_bytes = text_bytes.saturating_add(bytes.saturating_mul(repeats * row_repeats));
                ensure!(
                    text_bytes <= TEXT_BYTES_MAX,
                    "its cells hold over {} MiB of text; save the sheet as CSV",
                    TEXT_BYTES_MAX >> 20
                );
            }
            Event::End(tag) if tag.name().0 == "table:table" => {
                for (column, mark) in std::mem::take(&mut minus_marks) {
                    survey.formats.entry(sheet.clone()).or_default().forget_marks_of_signs(column, mark);
                }
                earlier_cells += height * width;
                (height, width, row) = (0, 0, 0);
            }
            Event::Eof => return Ok(survey),
            _ => {}
        }
    }
}

/// Reads to the end of the cell that `start` opens. If it has a value, returns about how many bytes of text it holds, any
/// CR or DR that it shows, and whether it shows a minus or brackets.
fn read_cell(
    xml: &mut Reader<impl BufRead>,
    start: &BytesStart,
    buffer: &mut Vec<u8>,
) -> Result<Option<(u64, Option<Sign>, bool)>> {
    let (mut has_value, mut has_formula, mut bytes) = (false, false, 0);
    for attribute in start.attributes() {
        let attribute = attribute?;
        let (is_value, is_formula) = (attribute.key.0.ends_with("value"), attribute.key.0 == "table:formula");
        has_value |= is_value || attribute.key.0.ends_with(":value-type");
        has_formula |= is_formula;
        if is_value || is_formula {
            bytes += attribute.value.len() as u64;
        }
    }
    let (bytes_of_tag, mut mark, mut shows_minus) = (bytes, None, false);
    loop {
        buffer.clear();
        bytes += match xml.read_event_into(buffer)? {
            // The library could take the end of the inner table for that of the sheet.
            Event::Start(tag) if is_cell(tag.name().0) => bail!("a cell holds a table; save the sheet as CSV"),
            Event::Start(tag) if tag.name().0 == "text:s" => count(&tag, "text:c")?,
            Event::Text(text) => {
                // A comment comes before the cell's own text.
                if !text.trim().is_empty() {
                    mark = mark_in(&text).filter(|_| text.matches(char::is_alphabetic).count() <= "GBP DR".len());
                    shows_minus = text.contains(['-', '−', '(']);
                }
                text.len() as u64
            }
            Event::End(tag) if is_cell(tag.name().0) => {
                // The library would take it for an empty cell.
                let is_uncomputed = has_formula && !has_value && bytes == bytes_of_tag;
                ensure!(!is_uncomputed, "it has a formula that was never computed; save it again from a spreadsheet");
                return Ok((has_value || has_formula).then_some((bytes, mark, shows_minus)));
            }
            Event::Eof => bail!("it ends inside a cell"),
            _ => 1,
        };
    }
}

fn is_cell(name: &str) -> bool {
    matches!(name, "table:table-cell" | "table:covered-table-cell")
}

/// How often an element stands. It is below 2^32, so no sum over an archive's elements overflows.
fn count(tag: &BytesStart, name: &str) -> Result<u64> {
    let Some(attribute) = tag.try_get_attribute(name)? else { return Ok(1) };
    let count: u32 = attribute.value.parse().with_context(|| format!("its {name} is no count"))?;
    Ok(count.max(1).into())
}
