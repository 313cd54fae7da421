//! Deletes the key of a validator that has left. A key that no longer exists cannot leak, and so cannot deceive a client that
//! still trusts the old committee.
//!
//! The file `retired` only explains why a folder has no key. It is never a reason to delete one, since an operator may have put
//! the last copy back, to start the network again from a backup.

use std::{
    fs,
    io::{self, Write},
    path::Path,
};
use troth_model::{PublicKey, SecretKey};

use crate::{
    Error,
    folder::{KEY, RETIRED, cannot},
    recovery::state_sync::{exists, remove},
};

/// What a key is overwritten with.
const BLANK: u8 = b'\n';

/// Whether the folder's server has left and its key is gone, or was overwritten just before a crash.
pub fn is_deleted(dir: &Path) -> Result<bool, Error> {
    let path = dir.join(KEY);
    if !exists(&dir.join(RETIRED))? {
        return Ok(false);
    }
    match fs::read(&path) {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound && !path.is_symlink() => Ok(true),
        Err(cause) => Err(cannot("read", &path)(cause)),
        Ok(bytes) => Ok(!bytes.is_empty() && bytes.iter().all(u8::is_ascii_whitespace)),
    }
}

/// Leaves the file `retired` in the place of `key`. The key may be mounted read-only, and a mirror is of use even so.
pub fn delete(dir: &Path, key: PublicKey) -> Result<(), Error> {
    let (marker, draft) = (dir.join(RETIRED), dir.join(RETIRED).with_extension("draft"));
    let mark = || {
        fs::write(&draft, format!("{key}\n"))?;
        fs::File::open(&draft)?.sync_all()?;
        fs::rename(&draft, &marker)?;
        fs::File::open(dir)?.sync_all()
    };
    mark().map_err(cannot("write", &marker))?;
    let path = dir.join(KEY);
    match erase(dir, key) {
        Ok(true) => tracing::info!("deleted the retired key {key} from {}", path.display()),
        Ok(false) => tracing::warn!("{} no longer holds the retired key {key}, so it stays", path.display()),
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => {}
        Err(cause) => tracing::error!(
            "cannot delete the retired key {key} from {}: {cause}; delete it, and every copy of it",
            path.display()
        ),
    }
    Ok(())
}

/// For a folder that has a key again. If that goes missing, the server must not quietly run as a mirror.
pub fn remove_marker(dir: &Path) -> Result<(), Error> {
    remove(&dir.join(RETIRED))
}

/// Returns whether the file held `key`. The bytes are overwritten first, which also reaches a file that it only links to.
fn erase(dir: &Path, key: PublicKey) -> io::Result<bool> {
    let path = dir.join(KEY);
    let text = fs::read_to_string(&path)?;
    if !SecretKey::from_hex(&text).is_ok_and(|found| found.public() == key) {
        return Ok(false);
    }
    if let Ok(mut file) = fs::OpenOptions::new().write(true).open(&path) {
        drop(file.write_all(&vec![BLANK; text.len()]).and_then(|()| file.sync_all()));
    }
    fs::remove_file(&path)?;
    fs::File::open(dir)?.sync_all().map(|()| true)
}

#[test]
fn only_the_key_that_has_left_is_deleted() {
    let dir = tempfile::tempdir().unwrap();
    let (dir, [old, new]) = (dir.path(), [1, 2].map(|byte| SecretKey::from_seed([byte; 32])));
    for text in [new.to_hex(), "half a key".into(), String::new()] {
        fs::write(dir.join(KEY), &text).unwrap();
        delete(dir, old.public()).unwrap();
        assert!(!is_deleted(dir).unwrap());
        assert_eq!(fs::read_to_string(dir.join(KEY)).unwrap(), text);
    }
    fs::write(dir.join(KEY), [BLANK; 65]).unwrap();
    assert!(is_deleted(dir).unwrap());
    fs::write(dir.join(KEY), old.to_hex()).unwrap();
    assert!(!is_deleted(dir).unwrap());
    delete(dir, old.public()).unwrap();
    assert!(is_deleted(dir).unwrap() && !dir.join(KEY).exists());
}
