//! Finding the first few of millions of segments without sorting them all.

use std::iter;

/// The items in the order of their keys. It selects and sorts `batch` of them at first, and twice as many each time that
/// those run out, so a caller that stops early pays little more than a pass over the rest.
pub fn sorted_lazily<T: Copy, K: Ord>(
    mut items: Vec<T>,
    batch: usize,
    key: impl Fn(&T) -> K,
) -> impl Iterator<Item = T> {
    let (mut next, mut sorted, mut batch) = (0, 0, batch.max(1));
    iter::from_fn(move || {
        if next == sorted {
            let rest = &mut items[sorted..];
            let count = batch.min(rest.len());
            if count < rest.len() {
                rest.select_nth_unstable_by_key(count, &key);
            }
            rest[..count].sort_unstable_by_key(&key);
            sorted += count;
            batch *= 2;
        }
        items.get(next).copied().inspect(|_| next += 1)
    })
}

#[test]
fn the_order_is_that_of_a_sort_and_the_first_sixteenth_takes_under_a_third_of_its_comparisons() {
    use rand::prelude::*;
    let mut items = Vec::from_iter(0..100_000);
    items.shuffle(&mut StdRng::seed_from_u64(1));
    let calls = std::cell::Cell::new(0);
    let key = |&item: &usize| {
        calls.set(calls.get() + 1);
        item
    };
    assert!(sorted_lazily(items.clone(), 0, key).eq(0..items.len()));
    calls.set(0);
    assert!(sorted_lazily(items.clone(), 6250, key).take(6250).eq(0..6250));
    let lazy_calls = calls.replace(0);
    items.sort_unstable_by_key(key);
    assert!(3 * lazy_calls < calls.get(), "{lazy_calls} against {}", calls.get());
}
