//! How many bytes an import sends at once.
//!
//! Transactions that share a slow link all arrive late. The client would then send each to further servers too, and the
//! copies would fill the link. So the window starts small, and grows only to what the link has been seen to carry.

use std::{cell::Cell, time::Duration};

/// It takes about two seconds at 256 kbit/s.
const BYTES_MIN: usize = 64 << 10;
/// It is more than any round.
const BYTES_MAX: usize = 64 << 20;
/// What a transaction takes of the link beyond its own bytes: a connection, the request and the receipt.
pub const TRANSACTION_OVERHEAD: usize = 4 << 10;
/// A transaction's signature and other fields take less than this beyond its rows.
pub const ENVELOPE_BYTES: usize = 256;

pub struct Window(Cell<usize>);

impl Default for Window {
    fn default() -> Self {
        Self(BYTES_MIN.into())
    }
}

impl Window {
    /// The longest that a window's worth should take to send.
    pub const TIME: Duration = Duration::from_secs(3);

    pub fn bytes(&self) -> usize {
        self.0.get()
    }

    /// How many transactions of these sizes to send at once, which is at least one, and what they take of the link.
    pub fn fit(&self, sizes: impl Iterator<Item = usize>) -> (usize, usize) {
        let (mut count, mut bytes) = (0, 0);
        for size in sizes.map(|size| size + TRANSACTION_OVERHEAD) {
            if count > 0 && bytes + size > self.bytes() {
                break;
            }
            (count, bytes) = (count + 1, bytes + size);
        }
        (count, bytes)
    }

    /// The receipts of `bytes` came after `took`. That includes the wait for a block, so the link is at least this quick.
    pub fn carried(&self, bytes: usize, took: Duration) {
        let proven = (bytes as u128 * Self::TIME.as_millis() / took.as_millis().max(1)) as usize;
        // One slow flight may be the fault of a server or a leader, so it at most halves the window.
        let least = if took > Self::TIME { self.bytes() / 2 } else { self.bytes() };
        self.0.set(proven.max(least).clamp(BYTES_MIN, BYTES_MAX));
    }
}

#[test]
fn the_window_settles_at_what_the_link_carries() {
    for (bytes_per_second, flights) in [(32_000, 1), (125_000, 4), (10_000_000, 2)] {
        let window = Window::default();
        for flight in 0..20 {
            let upload = Duration::from_secs(1) * window.bytes() as u32 / bytes_per_second;
            assert!(upload <= Window::TIME);
            assert!(flight < flights || upload > Window::TIME / 2 || window.bytes() > 1 << 20);
            window.carried(window.bytes(), upload + Duration::from_millis(500));
        }
    }
}
