//! Every choice of one case, from its seed.

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::SliceRandom};
use std::{cell::RefCell, ops::RangeInclusive};

/// It rolls through `&self`, so that one roll can be an argument of another.
pub struct Dice(RefCell<Xoshiro256PlusPlus>);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(Xoshiro256PlusPlus::seed_from_u64(seed).into())
    }

    pub fn within(&self, range: RangeInclusive<i64>) -> i64 {
        self.0.borrow_mut().random_range(range)
    }

    pub fn below(&self, bound: usize) -> usize {
        self.0.borrow_mut().random_range(0..bound)
    }

    pub fn percent(&self, chance: usize) -> bool {
        self.below(100) < chance
    }

    pub fn pick<T: Clone>(&self, choices: &[T]) -> T {
        choices[self.below(choices.len())].clone()
    }

    pub fn maybe<T>(&self, chance: usize, make: impl FnOnce() -> T) -> Option<T> {
        self.percent(chance).then(make)
    }

    pub fn several<T>(&self, count: RangeInclusive<i64>, make: impl FnMut() -> T) -> Vec<T> {
        std::iter::repeat_with(make).take(self.within(count) as usize).collect()
    }

    /// Some of `items`, in any order, and none twice.
    pub fn some_of<T>(&self, count: RangeInclusive<i64>, items: impl IntoIterator<Item = T>) -> Vec<T> {
        let mut items = Vec::from_iter(items);
        items.shuffle(&mut *self.0.borrow_mut());
        items.truncate(self.within(count) as usize);
        items
    }
}
