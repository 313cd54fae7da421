//! A list of a run's rows, in memory that its thread keeps. A change to a base makes several lists of about 20 KB.

use super::Item;
use crate::scratch::{Pool, Reusable};
use std::{
    mem,
    ops::{Deref, DerefMut},
    thread::LocalKey,
};

pub struct Items<'a>(Vec<Item<'a>>);

impl Items<'_> {
    pub fn with_capacity(rows: usize) -> Self {
        let mut items = Vec::<Item<'static>>::take_from_pool();
        items.reserve_exact(rows.next_multiple_of(64));
        Self(items)
    }
}

impl Default for Items<'_> {
    fn default() -> Self {
        Self::with_capacity(0)
    }
}

impl<'a> From<&[Item<'a>]> for Items<'a> {
    fn from(items: &[Item<'a>]) -> Self {
        let mut copy = Self::with_capacity(items.len());
        copy.extend_from_slice(items);
        copy
    }
}

impl Drop for Items<'_> {
    fn drop(&mut self) {
        self.0.clear();
        // Collecting keeps the allocation, and frees it of the rows' lifetime.
        let emptied = mem::take(&mut self.0).into_iter().map(|_| unreachable!("the vector is empty"));
        emptied.collect::<Vec<Item<'static>>>().return_to_pool();
    }
}

impl<'a> Deref for Items<'a> {
    type Target = Vec<Item<'a>>;

    #[inline(always)]
    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl DerefMut for Items<'_> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}

impl Reusable for Vec<Item<'static>> {
    /// Enough for all the lists of one change to a full base.
    const KEPT_BYTES_MAX: usize = 160 << 10;

    fn pool() -> &'static LocalKey<Pool<Self>> {
        thread_local!(static POOL: Pool<Vec<Item<'static>>> = Pool::default());
        &POOL
    }

    fn clear(&mut self) {
        Vec::clear(self);
    }

    fn memory_bytes(&self) -> usize {
        self.capacity() * size_of::<Item>()
    }
}
