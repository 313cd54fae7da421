//! What a reader has worked out about one subtree, kept for the next reader with the same subject.
//!
//! A memo is filed under its subject alone, and so replaces the memo of the version before. A reader is told whether it was
//! made from the very subtree that the reader has.
//! Most subjects never come again, and keeping their memos would cost
//! more than the rest save. So a subject has a memo only once it has been worked out before. A reader that stops for the disk and
//! starts again has not done that.

use crate::{Node, prefetch};
use quick_cache::{Weighter, sync::Cache};
use std::{
    hash::{BuildHasher, RandomState},
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
};
use troth_model::{TrieId, seal::HASH_BYTES, wire};

const USUAL_MEMO_BYTES: u64 = 4 << 10;
/// So many subjects are remembered for each memo that there is room for.
const MARKS_PER_MEMO: u64 = 32;
const MEMOS_EXPECTED_MAX: u64 = 64 << 10;

pub struct Memos {
    secret: RandomState,
    /// A part of the hash of each recent subject. Each has one slot, which a later subject may take from it.
    marks: Box<[AtomicU32]>,
    kept: Cache<Key, Arc<[u8]>, ByLength>,
}

/// With the subject's hash.
type Key = (TrieId, u64);

/// The place of one subject's memo.
pub struct Memo<'a> {
    memos: &'a Memos,
    key: Key,
    /// What a memo for this subject starts with. The hash of its subtree follows. It is empty if the subject is new.
    head: Vec<u8>,
    kept: Option<Arc<[u8]>>,
    mark: u32,
    slot: &'a AtomicU32,
}

impl Memos {
    pub fn new(bytes: u64) -> Self {
        let expected = (bytes / USUAL_MEMO_BYTES).min(MEMOS_EXPECTED_MAX);
        let marks = Box::from_iter((0..expected * MARKS_PER_MEMO).map(|_| AtomicU32::new(0)));
        let kept = Cache::with_weighter(expected.max(1) as usize, bytes - size_of_val(&*marks) as u64, ByLength);
        Self { secret: RandomState::new(), marks, kept }
    }

    pub fn bytes(&self) -> u64 {
        self.kept.weight()
    }

    /// Returns `None` if there is no room for any memo.
    pub fn place(&self, trie: TrieId, subject: &[u8]) -> Option<Memo<'_>> {
        let hash = self.secret.hash_one((trie, subject));
        let (mark, slot) = ((hash >> 32) as u32, &self.marks[(hash as usize).checked_rem(self.marks.len())?]);
        let mut memo = Memo { memos: self, key: (trie, hash), head: Vec::new(), kept: None, mark, slot };
        if slot.load(Relaxed) == mark {
            memo.head.reserve_exact(subject.len() + 4);
            wire::put_bytes(&mut memo.head, subject);
            memo.kept = self.kept.get(&memo.key).inspect(|kept| prefetch::start_of(kept));
        }
        Some(memo)
    }
}

impl Memo<'_> {
    /// Whether the subject seems never to have been worked out, so that nothing should be kept for it.
    pub fn is_new(&self) -> bool {
        self.head.is_empty()
    }

    /// The next reader will not find the subject new.
    pub fn note_worked_out(&self) {
        self.slot.store(self.mark, Relaxed);
    }

    /// What was kept for this subject, and whether that was for this subtree.
    pub fn get(&self, subtree: Node) -> Option<(&[u8], bool)> {
        let (hash, kept) = self.kept.as_ref()?.strip_prefix(&self.head[..])?.split_at_checked(HASH_BYTES)?;
        Some((kept, subtree.seal().starts_with(hash)))
    }

    /// Keeps `parts`, one after the other. The subject must not be new.
    pub fn keep(&self, subtree: Node, [first, second, third]: [&[u8]; 3]) {
        assert!(!self.is_new(), "a memo must name its subject");
        let bytes = [&self.head, &subtree.seal()[..HASH_BYTES], first, second, third].concat();
        self.memos.kept.insert(self.key, bytes.into());
    }
}

#[derive(Clone)]
struct ByLength;

impl Weighter<Key, Arc<[u8]>> for ByLength {
    fn weight(&self, _: &Key, memo: &Arc<[u8]>) -> u64 {
        (size_of::<(Key, Arc<[u8]>)>() + memo.len()) as u64
    }
}
