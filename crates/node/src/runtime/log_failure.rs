//! The first thing that went wrong with the block log or the engine's other journals.
//!
//! The engine reports a full disk, a failed sync and damage alike, by panicking. They must be told apart, because damage
//! sets the log aside and the others must leave it alone. So errors of the disk are caught [below the engine](super::disk),
//! while they still have types, and never reach it. Whatever the engine then finds wrong with its files is damage.

use commonware_runtime::Error as EngineError;
use futures::{FutureExt, future};
use std::{
    any::Any,
    fmt::Display,
    io::{self, ErrorKind},
    panic::{self, AssertUnwindSafe},
    path::Path,
    sync::Arc,
};
use tokio::sync::watch;

use crate::{DiskError, Error};

#[derive(Clone)]
pub struct LogFailure {
    folder: Arc<Path>,
    first: watch::Sender<Option<Failure>>,
}

enum Failure {
    Damaged(String),
    Disk(DiskError),
    Bug(String),
}

/// The payload of a panic in this program's own code, which says nothing about the log.
struct OwnPanic(String);

impl LogFailure {
    /// `folder` is only named in errors.
    pub fn new(folder: &Path) -> Self {
        Self { folder: folder.into(), first: watch::Sender::new(None) }
    }

    pub fn get(&self) -> Option<Error> {
        Some(match self.first.borrow().as_ref()? {
            Failure::Damaged(problem) => Error::DamagedLog(problem.clone()),
            Failure::Bug(problem) => Error::Failed(problem.clone()),
            Failure::Disk(cause) => Error::Disk { path: self.folder.to_path_buf(), cause: cause.clone() },
        })
    }

    pub(crate) async fn wait(&self) -> Error {
        let _ = self.first.subscribe().wait_for(Option::is_some).await; // It cannot close: `self` is a sender.
        self.get().expect("a failure is never withdrawn")
    }

    pub(crate) fn note_damage(&self, problem: impl Display) {
        self.note(Failure::Damaged(problem.to_string()));
    }

    /// Runs a part of the engine that reads the block log, and takes a panic in it for damage. It has no other way to
    /// report a bad checksum or a missing block.
    pub(crate) async fn catch_damage<T>(&self, reader: impl Future<Output = T>) -> T {
        match AssertUnwindSafe(reader).catch_unwind().await {
            Ok(output) => return output,
            Err(panic) => match panic.downcast::<OwnPanic>() {
                Ok(own) => self.note(Failure::Bug(own.0)),
                Err(panic) => self.note_damage(panic_message(&*panic)),
            },
        }
        future::pending().await
    }

    /// Runs code of our own that the engine calls from its task for the log. A panic in it stops the server, and leaves the log alone.
    pub(crate) fn exempt<T>(own_code: impl FnOnce() -> T) -> T {
        panic::catch_unwind(AssertUnwindSafe(own_code))
            .unwrap_or_else(|cause| panic::resume_unwind(Box::new(OwnPanic(panic_message(&*cause).into()))))
    }

    pub(super) fn note_error(&self, error: EngineError) {
        use EngineError::*;
        self.note(match error {
            BlobCorrupt(..) | PartitionCorrupt(_) | InvalidChecksum => Failure::Damaged(error.to_string()),
            BlobLayoutMismatch { .. } | BlobVersionMismatch { .. } => Failure::Damaged(error.to_string()),
            // A write that syncs as it goes is reported as a sync, also when it finds no room.
            BlobSyncFailed(.., cause) if !is_full(&cause) => Failure::Disk(DiskError::Sync(cause)),
            BlobSyncFailed(.., cause) | BlobOpenFailed(.., cause) | BlobResizeFailed(.., cause) | Io(cause) => {
                Failure::Disk(DiskError::of(cause))
            }
            _ => Failure::Disk(DiskError::Unexplained(error)),
        });
    }

    pub(super) fn has_happened(&self) -> bool {
        self.first.borrow().is_some()
    }

    fn note(&self, failure: Failure) {
        self.first.send_modify(|first| _ = first.get_or_insert(failure));
    }
}

impl DiskError {
    /// For an operation other than a sync.
    pub fn of(cause: Arc<io::Error>) -> Self {
        if is_full(&cause) { Self::Full(cause) } else { Self::Io(cause) }
    }
}

fn is_full(cause: &io::Error) -> bool {
    matches!(cause.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge)
}

pub fn panic_message(panic: &(dyn Any + Send)) -> &str {
    let owned = panic.downcast_ref::<String>().map(String::as_str);
    owned.or_else(|| panic.downcast_ref::<&str>().copied()).unwrap_or("it gave no reason")
}

#[test]
fn a_panic_in_the_logs_task_is_damage_only_if_it_is_the_engines() {
    let failure_after = |task: fn()| {
        let failure = LogFailure::new(Path::new("log"));
        assert_eq!(failure.catch_damage(async { task() }).now_or_never(), None);
        failure.get().unwrap()
    };
    assert!(matches!(failure_after(|| panic!("bad checksum")), Error::DamagedLog(_)));
    let own = failure_after(|| LogFailure::exempt(|| panic!("a bug")));
    assert!(matches!(own, Error::Failed(problem) if problem == "a bug"));
}

#[test]
#[should_panic(expected = "G94:")]
fn a_failed_assertion_of_the_engine_is_not_damage() {
    let failure = LogFailure::new(Path::new("log"));
    let task: fn() = || panic!("assertion failed: an invariant that no file bears on");
    assert_eq!(failure.catch_damage(async { task() }).now_or_never(), None);
    assert!(matches!(failure.get(), Some(Error::Failed(_))), "G94: a sound log is set aside");
}
