//! Writes the header of a log's files anew. The engine refuses a file whose header is damaged, although all have the same one.

use std::{
    fs::{self, File},
    io::{self, Read, Write},
    path::Path,
};
use troth_node::consensus::file_header;

use crate::folder::for_each_file;

/// Repairs each header in `log` that has one wrong byte. Call it before anything opens the log.
///
/// A header that differs in more may be that of another format, or a sign of wide damage, so it is left for the engine to refuse.
/// Nothing is synced, since the next start would do the same again.
pub fn repair(log: &Path) {
    let header = file_header();
    let mut found = vec![0; header.len()];
    // A file that is too short, or that the disk fails on, is also for the engine to judge.
    drop(for_each_file(log, &mut |file| {
        File::open(file)?.read_exact(&mut found)?;
        if found.iter().zip(&header).filter(|(found, wanted)| found != wanted).count() == 1 {
            write_header(file)?;
            tracing::warn!("a damaged byte in the header of {} has been mended", file.display());
        }
        Ok(())
    }));
}

/// Replaces every header in `copy`, which is a scratch copy of a part of a log.
pub fn replace_all(copy: &Path) -> io::Result<()> {
    for_each_file(copy, &mut write_header)
}

fn write_header(file: &Path) -> io::Result<()> {
    fs::OpenOptions::new().write(true).open(file)?.write_all(&file_header())
}

#[test]
fn only_a_whole_header_with_one_wrong_byte_is_mended() {
    let log = tempfile::tempdir().unwrap();
    let with_flips = |places: &[usize]| {
        let mut bytes = [&file_header()[..], b"blocks"].concat();
        places.iter().for_each(|&at| bytes[at] ^= 1);
        bytes
    };
    let (torn, in_blocks) = (with_flips(&[7])[..100].to_vec(), file_header().len());
    let cases = [
        ("torn", torn.clone(), torn),
        ("empty", Vec::new(), Vec::new()),
        ("one", with_flips(&[7, in_blocks]), with_flips(&[in_blocks])),
        ("two", with_flips(&[7, 9]), with_flips(&[7, 9])),
    ];
    cases.iter().for_each(|(name, before, _)| fs::write(log.path().join(name), before).unwrap());
    repair(log.path());
    for (name, _, after) in cases {
        assert!(fs::read(log.path().join(name)).unwrap() == after, "{name}");
    }
}
