//! Working memory that each thread keeps from one use to the next.
//!
//! A fresh buffer is in no cache, and the allocator often has to ask the kernel for a large one.

use std::{
    cell::RefCell,
    mem,
    ops::{Deref, DerefMut},
    thread::LocalKey,
};

pub type Pool<T> = RefCell<Vec<T>>;

pub trait Reusable: Default + 'static {
    /// A thread keeps no more than this in all, so an unusual block leaves nothing behind.
    const KEPT_BYTES_MAX: usize;

    fn pool() -> &'static LocalKey<Pool<Self>>;
    fn clear(&mut self);
    fn memory_bytes(&self) -> usize;

    /// An empty one.
    fn take_from_pool() -> Self {
        Self::pool().with_borrow_mut(Vec::pop).unwrap_or_default()
    }

    fn return_to_pool(mut self) {
        Self::pool().with_borrow_mut(|pool| {
            if pool.iter().chain([&self]).map(Self::memory_bytes).sum::<usize>() <= Self::KEPT_BYTES_MAX {
                self.clear();
                pool.push(self);
            }
        });
    }
}

/// It starts empty, and goes back to its thread's pool when it is dropped.
pub struct Scratch<T: Reusable> {
    value: T,
}

impl<T: Reusable> Default for Scratch<T> {
    fn default() -> Self {
        Self { value: T::take_from_pool() }
    }
}

impl<T: Reusable> Drop for Scratch<T> {
    fn drop(&mut self) {
        mem::take(&mut self.value).return_to_pool();
    }
}

impl<T: Reusable> Deref for Scratch<T> {
    type Target = T;

    #[inline(always)]
    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T: Reusable> DerefMut for Scratch<T> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut T {
        &mut self.value
    }
}

impl Reusable for Vec<u8> {
    const KEPT_BYTES_MAX: usize = 128 << 10;

    fn pool() -> &'static LocalKey<Pool<Self>> {
        thread_local!(static POOL: Pool<Vec<u8>> = Pool::default());
        &POOL
    }

    fn clear(&mut self) {
        Vec::clear(self);
    }

    fn memory_bytes(&self) -> usize {
        self.capacity()
    }
}

#[test]
fn a_buffer_comes_back_empty_unless_it_is_too_large_to_keep() {
    for (length, is_kept) in [(1000, true), (Vec::<u8>::KEPT_BYTES_MAX + 1, false)] {
        Scratch::<Vec<u8>>::default().resize(length, 1);
        let next = Scratch::<Vec<u8>>::default();
        assert_eq!((next.len(), next.capacity() >= length), (0, is_kept));
    }
}
