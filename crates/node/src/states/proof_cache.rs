//! The proofs of popular queries and lineages under one header, which clients that ask the same can share.
//!
//! Most queries are never asked again, and keeping their proofs would cost more than the rest save. So a proof is kept
//! only if its query has been proven before, under this header or an earlier one. A try that stopped for the disk does not count.

use borsh::BorshSerialize;
use foldhash::HashMap;
use parking_lot::RwLock;
use std::{
    hash::BuildHasher,
    sync::{
        Arc,
        atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed},
    },
};
use troth_model::{Height, Query, wire};

/// A query is forgotten after about this many others.
const QUERIES_SEEN: usize = 4096;
/// Of one query and its proofs. There is room for a poll of the busiest fund, which has the most subscribers to share it.
const ENTRY_BYTES_MAX: usize = 256 << 10;
const SHARDS: usize = 16;

pub struct ProofCache {
    /// The same for all headers.
    seen: Arc<Seen>,
    shards: [Shard; SHARDS],
    bytes: AtomicUsize,
}

/// What is to be proven.
#[derive(BorshSerialize)]
pub enum Subject<'a> {
    Query(&'a Query),
    /// That the header descends from the one at this height. Clients that asked a moment ago have seen the same few.
    Lineage(Height),
}

struct Seen {
    hasher: std::hash::RandomState,
    marks: [AtomicU32; QUERIES_SEEN],
    bytes_max: usize,
}

/// Its keys are the hashes of the subjects. It has a cache line to itself, since every reader writes to its lock.
#[derive(Default)]
#[repr(align(64))]
struct Shard(RwLock<HashMap<u64, Kept>>);

struct Kept {
    subject: Vec<u8>,
    proofs: Box<[u8]>,
}

impl ProofCache {
    pub fn new(bytes_max: usize) -> Self {
        let seen = Seen { hasher: Default::default(), marks: [const { AtomicU32::new(0) }; _], bytes_max };
        Self { seen: seen.into(), shards: Default::default(), bytes: 0.into() }
    }

    /// For another header. It has no proofs yet.
    pub fn next(&self) -> Self {
        Self { seen: self.seen.clone(), shards: Default::default(), bytes: 0.into() }
    }

    /// Appends the proofs of `subject` to `out`, by calling `prove` unless they were kept.
    pub fn write<E>(
        &self,
        subject: Subject,
        out: &mut Vec<u8>,
        prove: impl FnOnce(&mut Vec<u8>) -> Result<(), E>,
    ) -> Result<(), E> {
        if self.seen.bytes_max == 0 {
            return prove(out);
        }
        let subject = wire::encode(&subject);
        let hash = self.seen.hasher.hash_one(&subject);
        let (mark, place) = ((hash >> 32) as u32, &self.seen.marks[hash as usize % QUERIES_SEEN]);
        if place.load(Relaxed) != mark {
            return prove(out).inspect(|()| place.store(mark, Relaxed));
        }
        // No serving thread sleeps on a lock: it proves the query itself, or does not keep its proofs.
        let Shard(shard) = &self.shards[hash as usize % SHARDS];
        if let Some(shard) = shard.try_read()
            && let Some(kept) = shard.get(&hash).filter(|kept| kept.subject == subject)
        {
            out.extend_from_slice(&kept.proofs);
            return Ok(());
        }
        let start = out.len();
        prove(out)?;
        let bytes = subject.len() + out.len() - start;
        let add = |total: usize| Some(total + bytes).filter(|&total| total <= self.seen.bytes_max);
        if bytes <= ENTRY_BYTES_MAX && self.bytes.fetch_update(Relaxed, Relaxed, add).is_ok() {
            let kept = Kept { subject, proofs: out[start..].into() };
            let is_new = shard.try_write().is_some_and(|mut shard| shard.insert(hash, kept).is_none());
            if !is_new {
                self.bytes.fetch_sub(bytes, Relaxed);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use troth_model::Header;

    /// The reply to query `n`, if a new proof would be 1,000 of `byte`: which byte it is made of.
    fn ask(shared: &ProofCache, n: u64, byte: u8) -> u8 {
        let (mut out, prove) = (vec![0xff], |out: &mut Vec<u8>| std::io::Write::write_all(out, &[byte; 1000]));
        shared.write(Subject::Query(&Header::query(Height(n))), &mut out, prove).unwrap();
        assert_eq!((out[0], &out[1..]), (0xff, &[out[1]; 1000][..]));
        out[1]
    }

    #[test]
    fn a_proof_is_shared_only_by_the_same_query_under_the_same_header() {
        let shared = ProofCache::new(1 << 20);
        assert_eq!([1, 2, 3].map(|byte| ask(&shared, 7, byte)), [1, 2, 2]);
        let next = shared.next();
        assert_eq!([4, 5].map(|byte| ask(&next, 7, byte)), [4, 4]);
        assert_eq!([6, 7, 8].map(|byte| ask(&next, 8, byte)), [6, 7, 7]);
    }

    #[test]
    fn a_lineage_is_kept_apart_from_other_floors_and_from_the_query_for_its_header() {
        let shared = ProofCache::new(1 << 20);
        let lineage = |floor, byte: u8| {
            let (mut out, prove) = (Vec::new(), |out: &mut Vec<u8>| std::io::Write::write_all(out, &[byte]));
            shared.write(Subject::Lineage(Height(floor)), &mut out, prove).unwrap();
            out[0]
        };
        assert_eq!([1, 2, 3].map(|byte| lineage(7, byte)), [1, 2, 2]);
        assert_eq!([lineage(8, 4), ask(&shared, 7, 5)], [4, 5]);
    }

    #[test]
    fn a_query_that_starts_again_is_not_thereby_popular() {
        let shared = ProofCache::new(1 << 20);
        shared.write(Subject::Query(&Header::query(Height(7))), &mut Vec::new(), |_| Err(())).unwrap_err();
        assert_eq!([1, 2, 3].map(|byte| ask(&shared, 7, byte)), [1, 2, 2]);
    }

    #[test]
    fn no_more_is_kept_than_is_allowed() {
        let shared = ProofCache::new(1500);
        assert_eq!([7, 8].map(|n| [1, 2, 3].map(|byte| ask(&shared, n, byte))), [[1, 2, 2], [1, 2, 3]]);
    }
}
