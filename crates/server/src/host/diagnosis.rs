//! What the host does about the engine's panics, and about a disk that has failed under the engine.

use std::{
    io::{self, Write},
    panic::{self, AssertUnwindSafe},
    path::Path,
    sync::Once,
};

use troth_node::{DiskError, Error as NodeError, runtime::panic_message};

use crate::Error;

/// A full disk may still have room for a few pages.
const TRIAL_BYTES: usize = 1 << 20;

/// Turns a panic in `engine` into an error. The engine's own are not printed, since most are its way to report damage.
pub fn catch(engine: impl FnOnce()) -> Result<(), Error> {
    static HUSH: Once = Once::new();
    HUSH.call_once(|| {
        let print = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            if !panic.location().is_some_and(|place| place.file().contains("commonware-")) {
                print(panic);
            }
        }));
    });
    panic::catch_unwind(AssertUnwindSafe(engine)).map_err(|panic| Error::Failed(panic_message(&*panic).into()))
}

/// Prepares the log for the next start if its disk has failed, and finds the cause if the engine's runtime dropped it.
pub fn follow_up(failure: Error) -> Error {
    let Error::Node(NodeError::Disk { path, cause }) = failure else { return failure };
    crate::host::page_cache::drop_pages_of(&path);
    let cause = match cause {
        DiskError::Unexplained(_) => try_disk(&path).err().map_or(cause, |found| DiskError::of(found.into())),
        _ => cause,
    };
    Error::Node(NodeError::Disk { path, cause })
}

fn try_disk(folder: &Path) -> io::Result<()> {
    let mut file = tempfile::tempfile_in(folder)?;
    file.write_all(&vec![0xa5; TRIAL_BYTES])?;
    file.sync_all()
}
