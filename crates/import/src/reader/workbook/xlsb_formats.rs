//! The formats of the cells in an xlsb sheet, which the library does not give. Records are named as in MS-XLSB.

use super::formats::{Formats, Shown};
use anyhow::{Context, Result, bail};
use bytes::Buf;
use quick_xml::events::Event;
use std::{
    collections::HashMap,
    fs::File,
    io::{self, BufRead, BufReader, Read},
    ops::RangeInclusive,
};
use zip::ZipArchive;

const ROW_HDR: u32 = 0;
const CELLS: RangeInclusive<u32> = 1..=11;
/// Each of these lies in the column after that of the last cell.
const SHORT_CELLS: RangeInclusive<u32> = 12..=18;
const FMT: u32 = 44;
const XF: u32 = 47;
const BUNDLE_SH: u32 = 156;
const BEGIN_CELL_XFS: u32 = 617;
const END_CELL_XFS: u32 = 618;
/// No more than this is needed of any record.
const BODY_BYTES_MAX: u64 = 4096;

pub fn read(file: &File, sheet: &str) -> Result<Formats> {
    let mut archive = ZipArchive::new(file)?;
    let (mut by_id, mut styles, mut are_of_cells) = (HashMap::new(), Vec::new(), false);
    for_each_record(part(&mut archive, "styles.bin")?, |kind, mut body| {
        match kind {
            FMT => {
                let id = body.try_get_u16_le()?;
                by_id.extend(text(&mut body).map(|code| (id, Shown::by(&code, Some(id.into())))));
            }
            BEGIN_CELL_XFS | END_CELL_XFS => are_of_cells = kind == BEGIN_CELL_XFS,
            XF if are_of_cells => {
                let (_parent, format) = (body.try_get_u16_le()?, body.try_get_u16_le()?);
                styles.push(format);
            }
            _ => {}
        }
        Ok(())
    })?;
    let (mut formats, mut row, mut next_column) = (Formats::default(), 0, 0);
    let path = path_of(&mut archive, sheet)?;
    for_each_record(part(&mut archive, &path)?, |kind, mut body| {
        if kind == ROW_HDR {
            (row, next_column) = (body.try_get_u32_le()?, 0);
        } else if CELLS.contains(&kind) || SHORT_CELLS.contains(&kind) {
            let column = if CELLS.contains(&kind) { body.try_get_u32_le()? } else { next_column };
            let shown = styles.get(body.try_get_uint_le(3)? as usize).and_then(|id| by_id.get(id));
            shown.inspect(|shown| formats.add(row, column, shown));
            next_column = column.saturating_add(1);
        }
        Ok(())
    })?;
    Ok(formats)
}

fn path_of(archive: &mut ZipArchive<&File>, sheet: &str) -> Result<String> {
    let mut relationship = None;
    for_each_record(part(archive, "workbook.bin")?, |kind, mut body| {
        if kind == BUNDLE_SH {
            let (_state_and_tab, id, name) = (body.try_get_u64_le()?, text(&mut body), text(&mut body));
            relationship = relationship.take().or(id.filter(|_| name.as_deref() == Some(sheet)));
        }
        Ok(())
    })?;
    let (mut xml, mut buffer) = (quick_xml::Reader::from_reader(part(archive, "_rels/workbook.bin.rels")?), Vec::new());
    loop {
        buffer.clear();
        match xml.read_event_into(&mut buffer)? {
            Event::Start(tag) | Event::Empty(tag)
                if tag.try_get_attribute("Id")?.is_some_and(|id| relationship.as_deref() == Some(&*id.value)) =>
            {
                return Ok(tag.try_get_attribute("Target")?.context("the sheet has no path")?.value.into());
            }
            Event::Eof => bail!("the sheet is missing"),
            _ => {}
        }
    }
}

fn part(archive: &mut ZipArchive<&File>, path: &str) -> Result<impl BufRead> {
    Ok(BufReader::new(archive.by_name(&format!("xl/{path}"))?))
}

fn for_each_record(mut part: impl BufRead, mut visit: impl FnMut(u32, &[u8]) -> Result<()>) -> Result<()> {
    let mut body = Vec::new();
    while !part.fill_buf()?.is_empty() {
        let (kind, length) = (varint(&mut part)?, varint(&mut part)?);
        let mut rest = part.by_ref().take(length.into());
        body.clear();
        rest.by_ref().take(BODY_BYTES_MAX).read_to_end(&mut body)?;
        io::copy(&mut rest, &mut io::sink())?;
        visit(kind, &body)?;
    }
    Ok(())
}

fn varint(input: &mut impl BufRead) -> Result<u32> {
    let mut number = 0;
    for (shift, byte) in [0, 7, 14, 21].into_iter().zip(input.bytes()) {
        let byte = byte?;
        number |= u32::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok(number);
        }
    }
    bail!("a record is damaged")
}

fn text(bytes: &mut &[u8]) -> Option<String> {
    let length = bytes.try_get_u32_le().ok()? as usize;
    Some(encoding_rs::UTF_16LE.decode(bytes.split_off(..length.checked_mul(2)?)?).0.into())
}
