//! The list of files, which `lsm-tree` guards too little.
//!
//! Each new list is written to `v{id}`, and then `current` is replaced with that id and the list's checksum. The tree
//! never looks at the checksum. And if a sync fails once `current` is replaced, the next writer takes the same id, and
//! writes over the list that counts. So commits and merges take turns here, and after a failure nobody gets a turn.

use super::failed;
use crate::StoreError;
use lsm_tree::{
    compaction::{CompactionFilter, Factory, ItemAccessor, Verdict, filter::Context},
    file::{CURRENT_VERSION_FILE, TABLES_FOLDER},
};
use std::{
    fs,
    io::{self, ErrorKind},
    panic::{self, AssertUnwindSafe},
    path::Path,
    sync::{Arc, Condvar, Mutex},
    thread::{self, ThreadId},
};
use xxhash_rust::xxh3::xxh3_128;

/// How `current` names the kind of its checksum.
const XXH3: u8 = 0;

/// Comes before the tree is opened, which believes any list, and deletes the files that are not in it.
pub fn verify(folder: &Path) -> Result<(), StoreError> {
    let damaged = || StoreError::Damaged("its list of files is missing or altered".into());
    let Some(current) = if_found(fs::read(folder.join(CURRENT_VERSION_FILE)))? else {
        let is_new = if_found(fs::read_dir(folder.join(TABLES_FOLDER)))?.is_none_or(|mut all| all.next().is_none());
        return if is_new { Ok(()) } else { Err(damaged()) };
    };
    let Some((id, [checksum @ .., XXH3])) = current.split_first_chunk() else { return Err(damaged()) };
    let list = if_found(fs::read(folder.join(format!("v{}", u64::from_le_bytes(*id)))))?;
    if list.is_some_and(|list| xxh3_128(&list).to_le_bytes() == checksum) { Ok(()) } else { Err(damaged()) }
}

fn if_found<T>(read: io::Result<T>) -> Result<Option<T>, StoreError> {
    match read {
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some).map_err(failed),
    }
}

/// The right to write the list. It is the tree's compaction filter too, only to learn when a merge begins and ends: a
/// merge does without the pen in between, so that no commit waits for it.
#[derive(Clone, Default)]
pub struct Pen(Arc<(Mutex<State>, Condvar)>);

#[derive(Default)]
enum State {
    #[default]
    Free,
    Held(ThreadId),
    Broken(StoreError),
}

impl Pen {
    /// Runs anything that may write the list. If that fails while it holds the pen, so does all that comes later.
    pub fn write(&self, change: impl FnOnce() -> lsm_tree::Result<()>) -> Result<(), StoreError> {
        self.take()?;
        let outcome = match panic::catch_unwind(AssertUnwindSafe(change)) {
            Ok(outcome) => outcome.map_err(StoreError::from),
            Err(unwound) => Err(*unwound.downcast().unwrap_or_else(|panic| {
                self.put_down(State::Broken(StoreError::Failed("it panicked".into())));
                panic::resume_unwind(panic)
            })),
        };
        self.put_down(outcome.clone().map_or_else(State::Broken, |()| State::Free));
        outcome
    }

    fn take(&self) -> Result<(), StoreError> {
        let (state, changed) = &*self.0;
        let state = state.lock().expect("no holder panics");
        let mut state = changed.wait_while(state, |state| matches!(state, State::Held(_))).expect("no holder panics");
        if let State::Broken(failure) = &*state {
            return Err(failure.clone());
        }
        *state = State::Held(thread::current().id());
        Ok(())
    }

    /// A merge that fails halfway does not hold the pen, and has not touched the list.
    fn put_down(&self, next: State) {
        let (state, changed) = &*self.0;
        let mut state = state.lock().expect("no holder panics");
        if matches!(*state, State::Held(holder) if holder == thread::current().id()) {
            *state = next;
            changed.notify_all();
        }
    }
}

impl Factory for Pen {
    fn name(&self) -> &str {
        "pen"
    }

    fn make_filter(&self, _: &Context) -> Box<dyn CompactionFilter> {
        self.put_down(State::Free);
        Box::new(self.clone())
    }
}

impl CompactionFilter for Pen {
    fn filter_item(&mut self, _: ItemAccessor<'_>, _: &Context) -> lsm_tree::Result<Verdict> {
        Ok(Verdict::Keep)
    }

    /// The merge is about to take the tree's locks and write the list. Only unwinding to `write` can stop it now.
    fn finish(self: Box<Self>) {
        if let Err(failure) = self.take() {
            panic::resume_unwind(Box::new(failure));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lsm_tree::{AbstractTree, Config, SeqNo, compaction::PullDown};

    /// Has its turn as soon as a merge has begun.
    struct Commit {
        pen: Pen,
        fails: bool,
    }

    impl Factory for Commit {
        fn name(&self) -> &str {
            "commit"
        }

        fn make_filter(&self, context: &Context) -> Box<dyn CompactionFilter> {
            let filter = self.pen.make_filter(context);
            let _ = self.pen.write(|| if self.fails { Err(io::Error::other("no sync").into()) } else { Ok(()) });
            filter
        }
    }

    #[test]
    fn a_merge_under_way_writes_its_list_unless_a_commit_has_failed() {
        for fails in [false, true] {
            let (folder, pen) = (tempfile::tempdir().unwrap(), Pen::default());
            let config = Config::new(folder.path(), Default::default(), Default::default());
            let commit = Arc::new(Commit { pen: pen.clone(), fails });
            let tree = config.with_compaction_filter_factory(Some(commit)).open().unwrap();
            for value in ["old", "new"] {
                let mut files = tree.ingestion().unwrap();
                files.write("key", value).and_then(|()| files.finish()).unwrap();
            }
            let next_list = folder.path().join(format!("v{}", tree.current_version().id() + 1));
            let merged = pen.write(|| tree.compact(Arc::new(PullDown(0, 0)), SeqNo::MAX));
            assert_eq!((merged.is_ok(), next_list.exists()), (!fails, !fails), "{merged:?}");
        }
    }
}
