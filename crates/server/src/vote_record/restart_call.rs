//! The file that has a validator call for a new history. See [`troth_node::ordering::RestartCall`].
//!
//! The operator's word itself is used up by the first vote, which may come long before the naming block is final. This file outlasts
//! that vote and any crash, so that the validators never go on from old data under the old name.
//!
//! Its first line is the machine's time in milliseconds. Each further line names a history that the folder knew of then.
//!
//! A word that lapses before any vote, as at a reboot, takes the call with it. The file then stays under another name until the
//! next vote, and a plain vouching revives it. Old data would otherwise go on under the old name.

use std::{
    fs,
    io::{self, ErrorKind, Write},
    path::Path,
    time::{Duration, SystemTime, UNIX_EPOCH},
};
use troth_model::{Hash, Timestamp};
use troth_node::{Server, Timing, ordering::Word};

use crate::{
    Error,
    folder::{LAPSED_RESTART, RESTART, cannot, exists, sync},
};

pub(super) fn make(dir: &Path, known: &[Hash]) -> Result<(), Error> {
    let path = dir.join(RESTART);
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis();
    let write = || {
        let mut file = fs::File::create(&path)?;
        let names = String::from_iter(known.iter().map(|name| format!("{name}\n")));
        file.write_all(format!("{now}\n{names}").as_bytes())?;
        file.sync_all()
    };
    write().map_err(cannot("write", &path))?;
    sync(dir)
}

pub(super) fn withdraw(dir: &Path) -> Result<(), Error> {
    [RESTART, LAPSED_RESTART].into_iter().try_for_each(|name| {
        let path = dir.join(name);
        sync_change(dir, fs::remove_file(&path)).map_err(cannot("remove", &path))
    })
}

pub(super) fn let_lapse(dir: &Path) -> io::Result<()> {
    sync_change(dir, fs::rename(dir.join(RESTART), dir.join(LAPSED_RESTART)))
}

pub(super) fn revive(dir: &Path) -> io::Result<()> {
    sync_change(dir, fs::rename(dir.join(LAPSED_RESTART), dir.join(RESTART)))
}

pub(super) fn forget_lapsed(dir: &Path) -> io::Result<()> {
    sync_change(dir, fs::remove_file(dir.join(LAPSED_RESTART)))
}

/// Makes a change to a file in `dir` durable, unless there was no such file.
fn sync_change(dir: &Path, changed: io::Result<()>) -> io::Result<()> {
    match changed {
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(()),
        changed => changed.and_then(|()| fs::File::open(dir)?.sync_all()),
    }
}

/// Has `server` call for a new history, if its folder `dir` says so.
pub fn pass_to(server: &mut Server, dir: &Path, timing: &Timing) -> Result<(), Error> {
    let path = dir.join(RESTART);
    if exists(&path)? {
        // Without a date, only a restart that it takes part in answers the call.
        let ahead = Duration::from_secs(timing.clock_ahead_s.into());
        let word = fs::read_to_string(&path).ok().and_then(|text| parse(&text, ahead));
        let dir = dir.to_owned();
        server.call_for_restart(word.unwrap_or(Word { since: Timestamp(u64::MAX), known: Vec::new() }), move || {
            withdraw(&dir).unwrap_or_else(|failure| tracing::warn!("{failure}"))
        });
    }
    Ok(())
}

/// Blocks are dated `ahead` of the machine's time.
fn parse(text: &str, ahead: Duration) -> Option<Word> {
    let mut lines = text.strip_suffix('\n')?.split('\n');
    let since = Timestamp(lines.next()?.parse().ok()?).after(ahead);
    Some(Word { since, known: lines.map(|name| name.parse().ok()).collect::<Option<_>>()? })
}

#[test]
fn a_word_is_dated_as_blocks_are_and_an_older_file_names_no_history() {
    let (ahead, name) = (Duration::from_secs(5), Hash([7; 32]));
    assert_eq!(parse("1000\n", ahead), Some(Word { since: Timestamp(6000), known: Vec::new() }));
    assert_eq!(parse(&format!("1000\n{name}\n"), ahead), Some(Word { since: Timestamp(6000), known: vec![name] }));
    assert!(["", "10", "1000\n07\n"].iter().all(|torn| parse(torn, ahead).is_none()));
}
