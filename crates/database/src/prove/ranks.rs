//! Places in an order, in a form that is quick to compare.

use std::cell::OnceCell;
use troth_model::{Cursor, Order, Rank};
use typed_arena::Arena;

/// Makes the [`Ranks`] of one search.
pub struct Ranker<'t, 'o> {
    pub order: &'o Order,
    /// Whether every place is one or two integers, which fit in [`Ranks::key`].
    is_numeric: bool,
    arena: OnceCell<Arena<Rank<'t>>>,
}

/// A place in an order. Most comparisons are settled by `key`, which never contradicts `all`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ranks<'a> {
    key: i128,
    /// It is empty if the key says everything.
    all: &'a [Rank<'a>],
}

impl<'t, 'o> Ranker<'t, 'o> {
    /// `has_only_integers` promises that every rank will be a [`Rank::Int`].
    pub fn new(order: &'o Order, has_only_integers: bool) -> Self {
        Self { order, is_numeric: has_only_integers && matches!(order.0.len(), 1 | 2), arena: OnceCell::new() }
    }

    /// `rank` is given the number of each sort.
    #[inline(always)]
    pub fn ranks(&self, rank: impl Fn(usize) -> Rank<'t>) -> Ranks<'_> {
        let key = |first: i64, second: i64| i128::from(first) << 64 | i128::from((second ^ i64::MIN) as u64);
        let sorts = self.order.0.len();
        if self.is_numeric {
            return Ranks { key: key(rank(0).lead(), if sorts > 1 { rank(1).lead() } else { 0 }), all: &[] };
        }
        let all = self.arena.get_or_init(|| Arena::with_capacity(512)).alloc_extend((0..sorts).map(rank));
        Ranks { key: key(all.first().map_or(i64::MIN, |first| first.lead()), 0), all }
    }

    /// The reverse of [`Self::ranks`].
    pub fn each<'a>(&self, ranks: Ranks<'a>) -> impl Iterator<Item = Rank<'a>> + use<'a> {
        let in_key = [ranks.lead(), ranks.key as i64 ^ i64::MIN].map(Rank::Int);
        in_key.into_iter().take(if self.is_numeric { self.order.0.len() } else { 0 }).chain(ranks.all.iter().copied())
    }

    pub fn cursor(&self, ranks: Ranks) -> Cursor {
        let position = self.order.0.iter().zip(self.each(ranks)).map(|(sort, rank)| sort.cell(rank).to_value());
        Cursor { order: self.order.clone(), position: position.collect() }
    }
}

impl Ranks<'_> {
    /// The [`Rank::lead`] of the first sort.
    #[inline(always)]
    pub fn lead(self) -> i64 {
        (self.key >> 64) as i64
    }
}
