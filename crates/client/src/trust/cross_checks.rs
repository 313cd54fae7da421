//! The record of a device's cross-checks of all its addresses.

use std::sync::{Arc, Mutex, MutexGuard, Weak};
use troth_model::Timestamp;

/// All the clients of one process share this, so that the first request of one cross-checks for all.
#[derive(Clone, Debug, Default)]
pub(crate) struct CrossChecks(Arc<Mutex<Record>>);

#[derive(Debug, Default)]
pub(crate) struct Record {
    /// When the last one ended, by the wall clock.
    pub ended: Option<Timestamp>,
    /// The same, but only counting those that gave the addresses the longer wait.
    pub ended_at_length: Option<Timestamp>,
    /// Whether the device counts as having slept, however new the header in its home is.
    pub presumes_sleep: bool,
    under_way: Weak<()>,
}

/// Other requests leave the cross-check to whoever holds this.
pub(crate) type Claim = Arc<()>;

impl CrossChecks {
    pub fn lock(&self) -> MutexGuard<'_, Record> {
        self.0.lock().expect("nothing panics under this lock")
    }

    /// Returns `None` while another request holds the claim.
    pub fn claim(&self) -> Option<Claim> {
        let mut record = self.lock();
        (record.under_way.strong_count() == 0).then(|| {
            let claim = Claim::default();
            record.under_way = Arc::downgrade(&claim);
            claim
        })
    }
}
