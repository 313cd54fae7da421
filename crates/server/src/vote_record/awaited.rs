//! The part of an operator's word for a second history that says whose data must be heard first.

use std::{fs, io, path::Path};
use troth_model::PublicKey;

/// A file in the word's folder, with a key on each line.
const WITHOUT: &str = "without";

/// The validators that are awaited for as long as it takes. Any other is given 30 s.
#[derive(Clone, Debug, Default, PartialEq)]
pub enum Awaited {
    #[default]
    Nobody,
    AllBut(Vec<PublicKey>),
}

impl Awaited {
    pub fn exceptions(&self) -> Option<Vec<PublicKey>> {
        if let Self::AllBut(lost) = self { Some(lost.clone()) } else { None }
    }

    pub(super) fn read(word: &Path) -> io::Result<Self> {
        let key = |line| hex::FromHex::from_hex(line).ok().map(PublicKey);
        match fs::read(word.join(WITHOUT)) {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(Self::Nobody),
            Err(cause) => Err(cause),
            Ok(text) => Ok(Self::AllBut(text.split(|&byte| byte == b'\n').map(Vec::from).filter_map(key).collect())),
        }
    }

    /// The word holds only until its machine reboots, so this needs no sync.
    pub(super) fn write(&self, word: &Path) -> io::Result<()> {
        let Self::AllBut(lost) = self else { return Ok(()) };
        fs::write(word.join(WITHOUT), String::from_iter(lost.iter().map(|key| format!("{key}\n"))))?;
        // The operator may be root, with a strict umask.
        fs::set_permissions(word.join(WITHOUT), std::os::unix::fs::PermissionsExt::from_mode(0o644))
    }
}
