//! The small files that commands are given.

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
    let mend = || format!("{} is not a network file; give the network.json of `troth cluster`", path.display());
    serde_json::from_str(&text(path)?).with_context(mend)
}

pub fn key(path: &Path) -> Result<SecretKey> {
    SecretKey::from_hex(&text(path)?).with_context(|| format!("{} is not a key file", path.display()))
}

pub fn text(path: &Path) -> Result<String> {
    let mut text = String::new();
    let bytes = open(path)?.take(BYTES_MAX + 1).read_to_string(&mut text).with_context(|| cannot_read(path))?;
    ensure!(bytes as u64 <= BYTES_MAX, "{} is over {} MiB; is it the right file?", path.display(), BYTES_MAX >> 20);
    Ok(text)
}

pub fn open(path: &Path) -> Result<File> {
    File::open(path).with_context(|| cannot_read(path))
}

/// `-` is the standard input.
pub fn open_or_stdin(path: &Path) -> Result<File> {
    if path == "-" { Ok(io::stdin().as_fd().try_clone_to_owned()?.into()) } else { open(path) }
}

fn cannot_read(path: &Path) -> String {
    format!("cannot read {}", path.display())
}
