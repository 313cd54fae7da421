//! Removes the shapes and text boxes from an ods workbook. The library would add their text to the cells that anchor them.

use anyhow::Result;
use quick_xml::{Reader, Writer, events::Event};
use std::{
    fs::File,
    io::{BufReader, BufWriter, Write},
    path::Path,
};
use zip::{CompressionMethod, ZipArchive, ZipWriter, write::SimpleFileOptions};

pub const CONTENT: &str = "content.xml";

/// Returns a nameless copy in `dir`.
pub fn remove(archive: &mut ZipArchive<&File>, dir: &Path) -> Result<File> {
    let mut copy = ZipWriter::new(tempfile::tempfile_in(dir)?);
    let content = archive.index_for_name(CONTENT);
    for part in (0..archive.len()).filter(|&part| Some(part) != content) {
        copy.raw_copy_file(archive.by_index_raw(part)?)?;
    }
    copy.start_file(CONTENT, SimpleFileOptions::default().compression_method(CompressionMethod::Stored))?;
    let mut reader = Reader::from_reader(BufReader::new(archive.by_name(CONTENT)?));
    let mut writer = Writer::new(BufWriter::new(&mut copy));
    let mut buffer = Vec::new();
    loop {
        buffer.clear();
        match reader.read_event_into(&mut buffer)? {
            Event::Start(tag) if tag.name().0.starts_with("draw:") => {
                reader.read_to_end_into(tag.name(), &mut Vec::new())?;
            }
            Event::Eof => break,
            event => writer.write_event(event)?,
        }
    }
    writer.into_inner().flush()?;
    Ok(copy.finish()?)
}
