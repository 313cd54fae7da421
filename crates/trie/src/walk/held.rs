//! An arena that allocates nothing for its first values. A fresh allocation is in no cache, and most walks hold few parts.

use std::cell::{Cell, OnceCell};
use typed_arena::Arena;

pub struct Held<T, const INLINE: usize> {
    first: [OnceCell<T>; INLINE],
    count: Cell<usize>,
    others: OnceCell<Arena<T>>,
}

impl<T, const INLINE: usize> Held<T, INLINE> {
    #[inline]
    pub fn hold(&self, value: T) -> &T {
        match self.first.get(self.count.replace(self.count.get() + 1)) {
            Some(vacant) => vacant.get_or_init(|| value),
            None => self.others.get_or_init(Arena::new).alloc(value),
        }
    }
}

impl<T, const INLINE: usize> Default for Held<T, INLINE> {
    fn default() -> Self {
        Self { first: [const { OnceCell::new() }; _], count: Cell::new(0), others: OnceCell::new() }
    }
}
