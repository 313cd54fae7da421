//! The name of a mark, which is the stored form of a vote record.
//!
//! Each release has added numbers at the end. An earlier release takes a name that it cannot parse for a ground of doubt. It
//! must, since it would vote without updating the copy in memory.

use commonware_cryptography::{Blake3, Hasher};
use std::{os::unix::ffi::OsStrExt, path::Path};
use troth_node::Step;

/// Starts the name of a mark of any epoch but the first.
const EPOCH: &str = "epoch-";

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Mark {
    pub vote: Step,
    /// An operator has vouched for the disk, and the server has not started since.
    pub is_vouched: bool,
    /// What [`super::moves::last_move`] said when this was written.
    pub last_move: u64,
    /// An inode number and a birth time.
    pub identity: (u64, u64),
    /// A number that the first mark chose, and that each mark which replaces a copy of it takes over.
    pub family: u64,
    /// The last view that the server has promised never to finalize, unless it has voted since.
    pub promise: Step,
    /// The mark that this one has replaced, or the default if there was none. Earlier releases do not say.
    pub previous: Option<Fingerprint>,
}

/// A hash of the name of an entry of `voted`. A mark's name holds that of its predecessor, so it stands for all the writes that
/// led to it. A count of writes would not do, since a disk that has gone back counts the same numbers again.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Fingerprint(pub u64);

impl Fingerprint {
    pub fn of(entry: &Path) -> Self {
        let hash = Blake3::hash(&[entry.file_name().unwrap_or_default().as_bytes()]);
        Self(u64::from_le_bytes(*hash.first_chunk().expect("a hash has 32 bytes")))
    }
}

impl Mark {
    pub fn name(self) -> String {
        let Self { vote, is_vouched, last_move, identity: (inode, birth), family, promise, previous } = self;
        let epoch = if vote.epoch == 0 { String::new() } else { format!("{EPOCH}{}-", vote.epoch) };
        let (view, second, vouched) = (vote.view, u8::from(vote.is_second), u8::from(is_vouched));
        let (promise, previous) = (format!("{}-{}", promise.epoch, promise.view), previous.unwrap_or_default().0);
        format!("{epoch}{view}-{second}-{vouched}-{last_move}-{inode}-{birth}-{family}-{promise}-{previous}")
    }

    pub fn parse(name: &str) -> Option<Self> {
        let (epoch, name) = match name.strip_prefix(EPOCH).and_then(|rest| rest.split_once('-')) {
            Some((epoch, rest)) => (epoch.parse().ok()?, rest),
            None => (0, name),
        };
        let all = all_numbers(name)?;
        let (&[view, second, vouched, last_move, inode, birth], added) = all.split_first_chunk()?;
        let (family, promise, previous) = match *added {
            [] => (family_of((inode, birth)), Step::default(), None),
            [family] => (family, Step::default(), None),
            [family, epoch, view, previous] => {
                (family, Step { epoch, view, is_second: (epoch, view) != (0, 0) }, Some(Fingerprint(previous)))
            }
            _ => return None,
        };
        let vote = Step { epoch, view, is_second: second > 0 };
        Some(Self { vote, is_vouched: vouched > 0, last_move, identity: (inode, birth), family, promise, previous })
    }

    pub fn fingerprint(self) -> Fingerprint {
        Fingerprint::of(Path::new(&self.name()))
    }

    /// Whether it records neither a vote nor a promise.
    pub fn is_blank(self) -> bool {
        self.vote.max(self.promise) == Step::default()
    }
}

/// Birth times are as coarse as the kernel's tick, so the inode number tells apart the marks of one tick.
pub fn family_of((inode, birth): (u64, u64)) -> u64 {
    birth ^ inode.rotate_left(32)
}

pub fn numbers<const N: usize>(name: &str) -> Option<[u64; N]> {
    all_numbers(name)?.try_into().ok()
}

pub fn all_numbers(name: &str) -> Option<Vec<u64>> {
    name.split('-').map(|number| number.parse().ok()).collect()
}
