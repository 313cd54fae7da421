//! The small files that commands are given.

use crate::passphrase;
use anyhow::{Context, Result, ensure};
use std::{
    fs::File,
    io::{self, Read},
    os::fd::AsFd,
    path::Path,
};
use troth_model::{Network, SecretKey};

const BYTES_MAX: u64 = 4 << 20;

pub fn network(path: &Path) -> Result<Network> {
    let hint = || format!("{} is not a network file; give the network.json of `troth cluster`", path.display());
    serde_json::from_str(&text(path)?).with_context(hint)
}

/// If the file is encrypted, this asks for its passphrase.
pub fn key(path: &Path) -> Result<SecretKey> {
    key_in(path, text(path)?)
}

/// The same, for a file whose `text` has been read.
pub fn key_in(path: &Path, text: String) -> Result<SecretKey> {
    let plain = if passphrase::is_encrypted(&text) { passphrase::decrypt(path, &text)? } else { text };
    SecretKey::from_hex(&plain).with_context(|| format!("{} is not a key file", path.display()))
}

pub fn text(path: &Path) -> Result<String> {
    let mut text = String::new();
    let bytes = open(path)?.take(BYTES_MAX + 1).read_to_string(&mut text).with_context(|| cannot_read(path))?;
    ensure!(bytes as u64 <= BYTES_MAX, "{} is over {} MiB; is it the right file?", path.display(), BYTES_MAX >> 20);
    // Editors on Windows put a byte order mark first.
    Ok(text.strip_prefix('\u{feff}').unwrap_or(&text).into())
}

pub fn open(path: &Path) -> Result<File> {
    File::open(path).with_context(|| cannot_read(path))
}

/// `-` is the standard input.
pub fn open_or_stdin(path: &Path) -> Result<File> {
    if path == "-" { Ok(io::stdin().as_fd().try_clone_to_owned()?.into()) } else { open(path) }
}

/// Writes `contents` to `path`, and returns the open file. A regular file that is there stays whole until the new one is durable.
pub fn replace(path: &Path, contents: &mut impl Read) -> io::Result<File> {
    let mut file = File::options().write(true).create(true).truncate(false).open(path)?;
    let old = file.metadata()?;
    if !old.is_file() || old.len() == 0 {
        return io::copy(contents, &mut file).map(|_| file);
    }
    let path = path.canonicalize()?;
    let mut draft = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(&path))?;
    io::copy(contents, &mut draft)?;
    draft.as_file().set_permissions(old.permissions())?;
    draft.as_file().sync_all()?;
    Ok(draft.persist(path)?)
}

fn cannot_read(path: &Path) -> String {
    format!("cannot read {}", path.display())
}

#[test]
fn a_file_whose_replacement_fails_half_way_stays_whole() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("answer");
    replace(&path, &mut &b"old"[..]).unwrap();
    assert!(replace(&path, &mut b"half".chain(File::open(dir.path()).unwrap())).is_err());
    assert_eq!(text(&path).unwrap(), "old");
    replace(&path, &mut &b"n"[..]).unwrap();
    assert_eq!(text(&path).unwrap(), "n");
}
