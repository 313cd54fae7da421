//! The formats of the numbers in an xls sheet, which the library does not give. Records are named as in MS-XLS.

use super::formats::{Formats, Shown};
use anyhow::{Context, Result};
use bytes::Buf;
use std::{
    collections::{BTreeMap, HashMap},
    fs::File,
    io::Read,
    iter,
};

const FORMULA: u16 = 0x0006;
const EOF: u16 = 0x000a;
const CODE_PAGE: u16 = 0x0042;
const BOUND_SHEET: u16 = 0x0085;
const MUL_RK: u16 = 0x00bd;
const XF: u16 = 0x00e0;
const NUMBER: u16 = 0x0203;
const RK: u16 = 0x027e;
const FORMAT: u16 = 0x041e;
const BOF: u16 = 0x0809;
/// The version of Excel 5 and 95, whose texts are in a code page.
const BIFF5: u16 = 0x0500;

/// `sheet` is its place among all the workbook's sheets.
pub fn read(file: &File, sheet: usize) -> Result<Formats> {
    let (mut container, mut stream) = (cfb::CompoundFile::open(file)?, Vec::new());
    container.open_stream("Workbook").or_else(|_| container.open_stream("Book"))?.read_to_end(&mut stream)?;
    let (mut by_id, mut styles, mut starts) = (HashMap::new(), Vec::new(), Vec::new());
    let (mut version, mut code_page) = (0, 0);
    for (kind, mut body) in records(&stream) {
        match kind {
            BOF => version = body.try_get_u16_le()?,
            CODE_PAGE => code_page = body.try_get_u16_le()?,
            FORMAT => {
                let id = body.try_get_u16_le()?;
                let code = if version == BIFF5 { byte_text(body, code_page) } else { unicode_text(body) };
                by_id.extend(code.map(|code| (id, Shown::by(&code, Some(id.into())))));
            }
            XF => {
                let (_font, format) = (body.try_get_u16_le()?, body.try_get_u16_le()?);
                styles.push(format);
            }
            BOUND_SHEET => starts.push(body.try_get_u32_le()? as usize),
            _ => {}
        }
    }
    let sheet = starts.get(sheet).and_then(|&start| stream.get(start..)).context("the sheet is missing")?;
    let mut formats = Formats::default();
    for ((row, column), style) in styles_of_numbers(sheet)? {
        let shown = styles.get(usize::from(style)).and_then(|id| by_id.get(id));
        shown.inspect(|shown| formats.add(row.into(), column.into(), shown));
    }
    Ok(formats)
}

/// By their rows and columns, since the file may have them in any order.
fn styles_of_numbers(sheet: &[u8]) -> Result<BTreeMap<(u16, u16), u16>> {
    let mut styles = BTreeMap::new();
    for (kind, mut body) in records(sheet).filter(|&(kind, _)| matches!(kind, NUMBER | RK | MUL_RK | FORMULA)) {
        let (row, first) = (body.try_get_u16_le()?, body.try_get_u16_le()?);
        let last = if kind == MUL_RK { u16::MAX } else { first };
        for (column, [low, high, ..]) in (first..=last).zip(body.as_chunks::<6>().0) {
            styles.insert((row, column), u16::from_le_bytes([*low, *high]));
        }
    }
    Ok(styles)
}

/// The kinds and bodies of the records of one substream, without those of the charts within it.
fn records(mut stream: &[u8]) -> impl Iterator<Item = (u16, &[u8])> {
    let mut depth = 0;
    iter::from_fn(move || {
        loop {
            let (kind, length) = (stream.try_get_u16_le().ok()?, stream.try_get_u16_le().ok()?);
            let body = stream.split_off(..usize::from(length))?;
            depth += usize::from(kind == BOF);
            if depth <= 1 {
                return (kind != EOF).then_some((kind, body));
            }
            depth -= usize::from(kind == EOF);
        }
    })
}

fn byte_text(bytes: &[u8], code_page: u16) -> Option<String> {
    let (&length, bytes) = bytes.split_first()?;
    let encoding = codepage::to_encoding(code_page).filter(|encoding| encoding.is_ascii_compatible());
    Some(encoding.unwrap_or(encoding_rs::WINDOWS_1252).decode(bytes.get(..length.into())?).0.into())
}

fn unicode_text(mut bytes: &[u8]) -> Option<String> {
    let (length, flags) = (usize::from(bytes.try_get_u16_le().ok()?), bytes.try_get_u8().ok()?);
    Some(match flags & 1 {
        0 => encoding_rs::mem::decode_latin1(bytes.get(..length)?).into(),
        _ => encoding_rs::UTF_16LE.decode(bytes.get(..2 * length)?).0.into(),
    })
}
