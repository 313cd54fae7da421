//! Counts the new connections that wait for their first turn, so that the [listener](super::listener) knows when it has
//! accepted enough, and from whom.

use parking_lot::Mutex;
use std::collections::BTreeMap;

use super::{policy::FLOODERS_MAX, subscriber::Subscriber};

pub struct Newcomers {
    enough: usize,
    counts: Mutex<Counts>,
}

#[derive(Default)]
struct Counts {
    total: usize,
    by_subscriber: BTreeMap<Subscriber, usize>,
}

/// A connection counts until this is dropped.
pub struct Counted<'a> {
    newcomers: &'a Newcomers,
    subscriber: Subscriber,
}

impl Newcomers {
    pub fn new(enough: usize) -> Self {
        Self { enough, counts: Mutex::default() }
    }

    pub fn count(&self, subscriber: Subscriber) -> Counted<'_> {
        let mut counts = self.counts.lock();
        counts.total += 1;
        *counts.by_subscriber.entry(subscriber).or_default() += 1;
        Counted { newcomers: self, subscriber }
    }

    /// Whether enough are waiting, apart from those of the `ignored`.
    pub fn are_enough(&self, ignored: &[Subscriber]) -> bool {
        let counts = self.counts.lock();
        let of_ignored: usize = ignored.iter().filter_map(|subscriber| counts.by_subscriber.get(subscriber)).sum();
        counts.total - of_ignored >= self.enough
    }

    /// Returns who has far more than its share of a full queue, or `None` if the last verdict should stand. It stands
    /// until the queue has shrunk by a quarter, so that it does not change with every connection.
    pub fn flooders(&self) -> Option<Vec<Subscriber>> {
        let counts = self.counts.lock();
        if counts.total < self.enough {
            return (counts.total < self.enough - self.enough / 4).then(Vec::new);
        }
        let flooders = counts.by_subscriber.iter().filter(|&(_, &count)| count > counts.total / FLOODERS_MAX);
        Some(flooders.map(|(&subscriber, _)| subscriber).collect())
    }
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        let mut counts = self.newcomers.counts.lock();
        counts.total -= 1;
        let count = counts.by_subscriber.entry(self.subscriber).or_insert(1);
        *count -= 1;
        if *count == 0 {
            counts.by_subscriber.remove(&self.subscriber);
        }
    }
}
