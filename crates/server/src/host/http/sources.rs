//! Addresses whose new connections get no allowance, since a flood could otherwise open one for each request.
//!
//! Many phones may share an address, so none is ever shut out. They only lose their lead over the flood, and only in an overload.

use std::{
    hash::{BuildHasher, RandomState},
    net::IpAddr,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Instant,
};

/// Marks wear off one after another, so they pile up only above 20 a second. One refused phone must not cost its neighbours.
const MARK_MS: u64 = 50;
const PILE_MS: u64 = 1000;
/// Addresses share these by chance. A flood from so many that it fills them is as hard to tell as a crowd.
const MARKS: usize = 1 << 16;

pub struct Sources {
    hasher: RandomState,
    began: Instant,
    marked_until_ms: Vec<AtomicU64>,
}

impl Sources {
    pub fn new() -> Self {
        let marked_until_ms = (0..MARKS).map(|_| 0.into()).collect();
        Self { hasher: RandomState::new(), began: Instant::now(), marked_until_ms }
    }

    pub fn mark(&self, address: IpAddr) {
        let (until, now) = (self.of(address), self.now_ms());
        until.store((until.load(Relaxed).max(now) + MARK_MS).min(now + 3 * PILE_MS), Relaxed);
    }

    pub fn is_marked(&self, address: IpAddr) -> bool {
        self.of(address).load(Relaxed) > self.now_ms() + PILE_MS
    }

    fn now_ms(&self) -> u64 {
        self.began.elapsed().as_millis() as u64
    }

    fn of(&self, address: IpAddr) -> &AtomicU64 {
        let hash = match address.to_canonical() {
            IpAddr::V4(address) => self.hasher.hash_one(address),
            // One subscriber has all the addresses that begin alike.
            IpAddr::V6(address) => self.hasher.hash_one(address.to_bits() >> 64),
        };
        &self.marked_until_ms[hash as usize % MARKS]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_marks_cover_one_subscriber_for_a_while() {
        let (mut sources, ip) = (Sources::new(), |text: &str| text.parse().unwrap());
        let marked = |sources: &Sources| (0..100).filter(|&n| sources.is_marked([10, 0, 0, n].into())).count();
        (0..10).for_each(|_| sources.mark(ip("10.0.0.7")));
        assert_eq!(marked(&sources), 0);
        (0..100).for_each(|_| ["::ffff:10.0.0.7", "2001:db8::1"].into_iter().for_each(|text| sources.mark(ip(text))));
        assert!(sources.is_marked(ip("10.0.0.7")) && sources.is_marked(ip("2001:db8::2")));
        assert!(marked(&sources) < 5);
        sources.began -= std::time::Duration::from_millis(2 * PILE_MS);
        assert_eq!(marked(&sources), 0);
    }
}
