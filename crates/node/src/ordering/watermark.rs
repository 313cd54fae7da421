//! The highest height that a quorum is known to have signed, whether or not this server has executed it.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};
use tokio::sync::Notify;
use troth_model::Height;

/// Each header names its parent, so a certificate vouches for all lower heights too.
#[derive(Clone, Default)]
pub struct Watermark(Arc<(AtomicU64, Notify)>);

impl Watermark {
    pub fn raise(&self, height: Height) {
        let (highest, raised) = &*self.0;
        if highest.fetch_max(height.0, Ordering::AcqRel) < height.0 {
            raised.notify_waiters();
        }
    }

    pub fn height(&self) -> Height {
        Height(self.0.0.load(Ordering::Acquire))
    }

    pub async fn reached(&self, height: Height) {
        let (highest, raised) = &*self.0;
        loop {
            let next_rise = raised.notified();
            if highest.load(Ordering::Acquire) >= height.0 {
                return;
            }
            next_rise.await;
        }
    }
}
