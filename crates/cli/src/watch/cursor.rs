//! Where `troth watch` resumes.
//!
//! The file holds only a height, which other programs may read. That means nothing on another network, or after a restart
//! from a backup. So a second file beside it names a header from that height or later, which the chain must still hold.
//! On a network that has restarted, it names the history too.

use anyhow::{Context, Result};
use std::{
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
};
use troth_model::{Hash, Header, Height, History};

pub struct Cursor<'a>(pub &'a Path);

impl Cursor<'_> {
    pub fn height(&self) -> Result<Option<u64>> {
        let parse = |text: String| text.trim().parse();
        read(self.0)?.map(parse).transpose().with_context(|| format!("{} does not hold a height", self.0.display()))
    }

    /// The header's height and hash, and its history unless that is the first. It is `None` for a cursor that an earlier release or a person has written.
    pub fn header(&self) -> Result<Option<(Height, String, Option<Hash>)>> {
        let path = self.header_path();
        let (Some(_), Some(text)) = (self.height()?, read(&path)?) else { return Ok(None) };
        let parse = || {
            let mut words = text.split_whitespace();
            Some((
                Height(words.next()?.parse().ok()?),
                words.next()?.into(),
                words.next().map(str::parse).transpose().ok()?,
            ))
        };
        let header = parse();
        header.map(Some).with_context(|| format!("{} does not name a header", path.display()))
    }

    /// The header goes first, since a later one also vouches for the old height.
    pub fn store(&self, height: Height, newest: Option<Header>, history: History) -> Result<()> {
        if let Some(header) = newest {
            let history = history.later_name().map_or_else(String::new, |name| format!(" {name}"));
            write(&self.header_path(), &format!("{} {}{history}\n", header.height, header.hash()))?;
        }
        write(self.0, &format!("{height}\n"))
    }

    fn header_path(&self) -> PathBuf {
        self.0.with_added_extension("header")
    }
}

fn read(path: &Path) -> Result<Option<String>> {
    match fs::read_to_string(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        text => text.map(Some).with_context(|| format!("cannot read {}", path.display())),
    }
}

/// Replaces the file in one step, so that a crash leaves the old text or the new one.
fn write(path: &Path, text: &str) -> Result<()> {
    if read(path)?.as_deref() == Some(text) {
        return Ok(());
    }
    let write = || {
        let dir = path.parent().filter(|dir| !dir.as_os_str().is_empty()).unwrap_or(Path::new("."));
        let mut file = tempfile::NamedTempFile::new_in(dir)?;
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        fs::File::open(dir)?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
