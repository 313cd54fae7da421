//! Stopping a reader that turns out to need many pages, or the disk, so that it can be run again somewhere else.
//!
//! A read budget belongs to a thread, so the code between a caller and the pages need not know of it. Execution has none.

use crate::StoreError;
use std::cell::Cell;

#[derive(Clone, Copy, Debug)]
pub struct ReadBudget {
    /// A page is about 20 rows with their seals or 96 without, 16 branches of an interior, or the top of a segment. It counts
    /// each time that it is entered, whether or not it is cached. Large rows make large pages, so this limits
    /// [their memory](Self::bytes) too.
    pub pages: usize,
    /// Otherwise it reads only what the operating system has cached.
    pub may_wait: bool,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Spent {
    pub pages: usize,
    pub bytes: usize,
    pub reads: u32,
    /// What ran out, if the work was stopped with [`StoreError::OverReadBudget`]. The pages that it had read stay cached.
    pub short_of: Option<Shortage>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortage {
    Pages,
    Disk,
}

thread_local!(static ACCOUNT: Cell<Option<(ReadBudget, Spent)>> = const { Cell::new(None) });

impl ReadBudget {
    /// What the parts that the reader opens may take in all.
    pub const fn bytes(self) -> usize {
        if self.pages < 64 { 1 << 20 } else { self.pages.saturating_mul(16 << 10) }
    }

    /// Counts copies that the reader makes against this thread's read budget, if it has one.
    pub fn hold(bytes: usize) -> Result<(), StoreError> {
        hold(bytes)
    }

    pub fn run<T>(self, work: impl FnOnce() -> T) -> (T, Spent) {
        ACCOUNT.set(Some((self, Spent::default())));
        let done = work();
        (done, ACCOUNT.take().expect("rations are not nested").1)
    }
}

#[inline]
pub(crate) fn enter_page() -> Result<(), StoreError> {
    let Some((read_budget, spent)) = ACCOUNT.get() else { return Ok(()) };
    if spent.pages >= read_budget.pages {
        return stop(read_budget, spent, Shortage::Pages);
    }
    ACCOUNT.set(Some((read_budget, Spent { pages: spent.pages + 1, ..spent })));
    Ok(())
}

/// The reader keeps so many more bytes alive.
#[inline]
pub(crate) fn hold(bytes: usize) -> Result<(), StoreError> {
    let Some((read_budget, spent)) = ACCOUNT.get() else { return Ok(()) };
    if spent.bytes + bytes > read_budget.bytes() {
        return stop(read_budget, spent, Shortage::Pages);
    }
    ACCOUNT.set(Some((read_budget, Spent { bytes: spent.bytes + bytes, ..spent })));
    Ok(())
}

/// `read` is told whether it may wait for the disk, and returns false if it would have had to.
pub(crate) fn read(read: impl FnOnce(bool) -> Result<bool, StoreError>) -> Result<(), StoreError> {
    let Some((read_budget, spent)) = ACCOUNT.get() else { return read(true).map(drop) };
    if !read(read_budget.may_wait)? {
        return stop(read_budget, spent, Shortage::Disk);
    }
    ACCOUNT.set(Some((read_budget, Spent { reads: spent.reads + 1, ..spent })));
    Ok(())
}

#[cold]
fn stop<T>(read_budget: ReadBudget, spent: Spent, shortage: Shortage) -> Result<T, StoreError> {
    ACCOUNT.set(Some((read_budget, Spent { short_of: Some(shortage), ..spent })));
    Err(StoreError::OverReadBudget)
}
