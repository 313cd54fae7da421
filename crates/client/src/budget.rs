//! The deadline of one request and the calls that it may make. No call reaches the platform without them.
//!
//! Each kind of call has its own allowance, so that no kind can starve another. The timing of calls is up to those who make them,
//! and they stay well within it. The budget is what holds if a server finds a way to draw more out of them.

use crate::{Call, Delivery, Fault, HintSource, Platform};
use std::{
    ops::{Deref, DerefMut},
    sync::atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed},
    time::Duration,
};
use troth_model::Checked;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// The request itself, to a server.
    Answer,
    Cache,
    Hint,
    /// The search for a server that is up, or for the one with the last known state.
    Survey,
    CrossCheck,
}

/// All times are by the monotonic clock.
#[derive(Debug)]
pub(crate) struct Budget {
    pub began: Duration,
    pub deadline: Duration,
    servers: u32,
    /// For each [`Purpose`].
    spent: [AtomicU32; 5],
}

/// A platform whose calls need a [`Budget`]. Its own methods hide those of the platform that make calls.
#[derive(Debug)]
pub(crate) struct Device<D>(D);

impl Purpose {
    /// How many calls a request may make at once among so many `servers`. It earns one more in each second.
    pub fn allowance(self, servers: u32) -> u32 {
        match self {
            Self::Answer => 3 * servers + 8,
            Self::Cache => 8,
            Self::Hint => 2,
            Self::Survey => 2 * servers,
            Self::CrossCheck => 16 * servers,
        }
    }
}

impl Budget {
    pub fn new(began: Duration, deadline: Duration, servers: usize) -> Self {
        Self { began, deadline, servers: servers as u32, spent: Default::default() }
    }

    pub fn spent(&self, purpose: Purpose) -> u32 {
        self.spent[purpose as usize].load(Relaxed)
    }

    /// When the latest call for this purpose was allowed, or will be.
    pub fn allowed_at(&self, purpose: Purpose) -> Duration {
        let excess = self.spent(purpose).saturating_sub(purpose.allowance(self.servers));
        self.began + Duration::from_secs(excess.into())
    }
}

impl<D: Platform> Device<D> {
    pub fn new(platform: D) -> Self {
        Self(platform)
    }

    /// A call that the budget does not allow before its deadline is not made, and is silent until then.
    pub async fn call(
        &self,
        call: Call,
        heard: &AtomicUsize,
        budget: &Budget,
        purpose: Purpose,
    ) -> Result<Delivery, Fault> {
        if self.spend(budget, purpose).await { self.0.call(call, heard).await } else { Err(Fault::Silent) }
    }

    pub async fn fetch_hint(&self, source: HintSource, budget: &Budget) -> Option<Checked> {
        if self.spend(budget, Purpose::Hint).await { self.0.fetch_hint(source).await } else { None }
    }

    /// Waits until one more call is allowed, and returns whether that is before the deadline.
    async fn spend(&self, budget: &Budget, purpose: Purpose) -> bool {
        budget.spent[purpose as usize].fetch_add(1, Relaxed);
        let (at, now) = (budget.allowed_at(purpose), self.now().steady);
        if now < at {
            self.sleep_until(at.min(budget.deadline)).await;
        }
        at.max(now) < budget.deadline
    }
}

impl<D> Deref for Device<D> {
    type Target = D;

    fn deref(&self) -> &D {
        &self.0
    }
}

impl<D> DerefMut for Device<D> {
    fn deref_mut(&mut self) -> &mut D {
        &mut self.0
    }
}
