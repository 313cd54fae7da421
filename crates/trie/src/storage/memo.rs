//! What a reader has worked out about one subtree, kept in the cache for the next reader with the same subject.
//!
//! A memo is given out only for the very subtree that it was made from, so it is never stale. It is filed under its subject
//! alone, and so replaces the memo of the version before. Most subjects never come again, and keeping their memos would cost
//! more than the rest save. So a subject has a memo only once it has been seen before.

use super::{Cached, Part, Storage};
use crate::{Node, prefetch};
use std::{
    hash::{BuildHasher, RandomState},
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
};
use troth_model::{Hash, TrieId, wire};

/// A subject is forgotten after about as many others as the cache could hold memos of this size.
const USUAL_MEMO_BYTES: u64 = 4 << 10;
const SUBJECTS_MAX: u64 = 1 << 20;

pub struct RecentSubjects {
    secret: RandomState,
    marks: Box<[AtomicU32]>,
}

/// The place of one subject's memo.
pub struct Memo<'a> {
    storage: &'a Storage,
    key: (TrieId, Part, Hash),
    /// What a memo for this subject starts with. The seal of its subtree follows.
    head: Vec<u8>,
    kept: Option<Arc<[u8]>>,
}

impl RecentSubjects {
    pub fn for_cache(cache_bytes: u64) -> Self {
        let subjects = (cache_bytes / USUAL_MEMO_BYTES).min(SUBJECTS_MAX);
        Self { secret: RandomState::new(), marks: (0..subjects).map(|_| 0.into()).collect() }
    }

    /// Returns the subject's hash if it seems to have been marked before.
    fn mark(&self, trie: TrieId, subject: &[u8]) -> Option<u64> {
        let hash = self.secret.hash_one((trie, subject));
        let (mark, place) = ((hash >> 32) as u32, &self.marks[(hash as usize).checked_rem(self.marks.len())?]);
        (place.load(Relaxed) == mark || place.swap(mark, Relaxed) == mark).then_some(hash)
    }
}

impl Storage {
    /// Returns `None` unless the subject has been seen lately.
    pub fn memo(&self, trie: TrieId, subject: &[u8]) -> Option<Memo<'_>> {
        let mut place = Hash::default();
        place.0[..8].copy_from_slice(&self.recent_subjects.mark(trie, subject)?.to_ne_bytes());
        let (key, mut head) = ((trie, Part::Memo, place), Vec::with_capacity(subject.len() + 4));
        wire::put_bytes(&mut head, subject);
        let kept = if let Some(Cached::Memo(kept)) = self.cache.get(&key) { Some(kept) } else { None };
        kept.iter().for_each(|kept| prefetch::start_of(kept));
        Some(Memo { storage: self, key, head, kept })
    }
}

impl Memo<'_> {
    /// What was kept for this subject and this subtree.
    pub fn get(&self, subtree: Node) -> Option<&[u8]> {
        self.kept.as_ref()?.strip_prefix(&self.head[..])?.strip_prefix(subtree.seal())
    }

    /// Keeps `parts`, one after the other.
    pub fn keep(&self, subtree: Node, parts: [&[u8]; 2]) {
        let bytes = [&self.head, subtree.seal(), parts[0], parts[1]].concat();
        self.storage.cache.insert(self.key, Cached::Memo(bytes.into()));
    }
}
