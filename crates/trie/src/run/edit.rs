//! Inserting and deleting rows in a run. Working out a row's key is slow, so it is done for only one old row per edit.

use super::{Item, Items, descend};
use crate::{Shape, bits, scratch::Scratch, shape::Keys};
use smallvec::SmallVec;
use troth_model::{KEY_BYTES_MAX, Malformed};

/// A key, with its new row or `None` to delete it.
pub type Edit<'k, 'a> = (&'k [u8], Option<&'a [u8]>);

/// A descent without [`Branches`] passes over all the forks, and making them takes about this many such passes.
const EDITS_WORTH_A_TRIE_MIN: usize = 3;

/// Returns `old` with `edits` applied. The keys of the edits are sorted and distinct.
pub fn apply<'k, 'a>(
    shape: &Shape,
    old: &[Item<'a>],
    edits: impl ExactSizeIterator<Item = Edit<'k, 'a>>,
) -> Result<Items<'a>, Malformed> {
    let mut out = Selection::with_capacity(old.len() + edits.len());
    let mut next_old = 0;
    // If an edit was the last thing to be placed: its key, and its fork with the next old row.
    let mut last_edit: Option<(&[u8], u16)> = None;
    let mut branches = (edits.len() >= EDITS_WORTH_A_TRIE_MIN).then(|| Branches::of(old));
    let mut keys = Keys::new(shape);
    for (key, row) in edits {
        let is_past_the_end = next_old == old.len() && (last_edit.is_some() || old.is_empty());
        let place = if is_past_the_end {
            Place::end_of(old)
        } else {
            let nearest = match &mut branches {
                Some(branches) => branches.descend(key),
                None => descend(old.iter().map(|item| item.fork), key),
            };
            Place::of(old, key, nearest, keys.of(old[nearest].row)?)
        };
        copy(&old[next_old..place.position], &mut last_edit, &mut out);
        let fork = last_edit.map_or(place.fork_before, |(before, _)| bits::fork(before, key) as u16);
        // A deleted key is placed too, and then left out, which carries its fork over to the next row.
        out.offer(Item::new(row.unwrap_or_default(), fork), row.is_some());
        next_old = place.position + usize::from(place.replaces);
        last_edit = Some((key, place.fork_after));
    }
    copy(&old[next_old..], &mut last_edit, &mut out);
    Ok(out.items)
}

/// Returns `old` with more rows, which are in key order.
pub fn insert<'a>(
    shape: &Shape,
    old: &[Item<'a>],
    rows: impl IntoIterator<Item = &'a [u8]>,
) -> Result<Items<'a>, Malformed> {
    let mut keys = Keys::new(shape);
    let mut all = Scratch::<Vec<u8>>::default();
    let with_key = |row| {
        let start = all.len();
        all.extend_from_slice(keys.of(row)?);
        Ok((start..all.len(), row))
    };
    let keyed = rows.into_iter().map(with_key).collect::<Result<SmallVec<[_; 40]>, _>>()?;
    apply(shape, old, keyed.iter().map(|(key, row)| (&all[key.clone()], Some(*row))))
}

fn copy<'a>(old: &[Item<'a>], last_edit: &mut Option<(&[u8], u16)>, out: &mut Selection<'a>) {
    if let [first, rest @ ..] = old {
        let fork = last_edit.take().map_or(first.fork, |(_, fork_after)| fork_after);
        out.offer(Item { fork, ..*first }, true);
        out.items.extend_from_slice(rest);
    }
}

/// The trie that the forks of a run describe, worked out as far as descents have needed it. The branch between rows `n - 1`
/// and `n` has the number `n`.
struct Branches {
    /// As signed numbers, of which every processor can compare eight at once. No key is long enough to make one negative.
    forks: Vec<i16>,
    /// The children of each branch, or 0 if they are not known yet. The root is the first child of branch 0.
    children: Vec<[u32; 2]>,
}

impl Branches {
    fn of(items: &[Item]) -> Self {
        const { assert!(8 * KEY_BYTES_MAX <= i16::MAX as usize) };
        Self { forks: items.iter().map(|item| item.fork as i16).collect(), children: vec![[0; 2]; items.len()] }
    }

    /// The same as [`descend`].
    fn descend(&mut self, key: &[u8]) -> usize {
        let mut rows = 0..self.forks.len();
        let mut branch = 0;
        let mut is_right = false;
        while rows.len() > 1 {
            let child = &mut self.children[branch][usize::from(is_right)];
            if *child == 0 {
                let forks = &self.forks[rows.start + 1..rows.end];
                let least = forks.iter().copied().fold(i16::MAX, i16::min);
                *child = (rows.start + 1 + forks.iter().take_while(|&&fork| fork != least).count()) as u32;
            }
            branch = *child as usize;
            is_right = bits::is_set(key, self.forks[branch] as usize);
            rows = std::hint::select_unpredictable(is_right, branch..rows.end, rows.start..branch);
        }
        rows.start
    }
}

/// Where a key belongs among the old rows.
struct Place {
    position: usize,
    /// Whether the row at `position` has this very key.
    replaces: bool,
    /// The key's forks with the old rows on either side.
    fork_before: u16,
    fork_after: u16,
}

impl Place {
    fn end_of(old: &[Item]) -> Self {
        Self { position: old.len(), replaces: false, fork_before: 0, fork_after: 0 }
    }

    /// `nearest` is the row at which a descent by the bits of `key` ends.
    fn of(old: &[Item], key: &[u8], nearest: usize, nearest_key: &[u8]) -> Self {
        let fork_at = |position: usize| old.get(position).map_or(0, |item| item.fork);
        let Ok(bit) = u16::try_from(bits::fork(key, nearest_key)) else {
            let position = nearest;
            return Self {
                position,
                replaces: true,
                fork_before: fork_at(position),
                fork_after: fork_at(position + 1),
            };
        };
        // The key becomes the sibling of the subtree whose rows agree with the nearest one up to and including `bit`.
        if bits::is_set(key, bit.into()) {
            let position = (nearest + 1..old.len()).find(|&n| old[n].fork < bit).unwrap_or(old.len());
            Self { position, replaces: false, fork_before: bit, fork_after: fork_at(position) }
        } else {
            let position = (1..=nearest).rfind(|&n| old[n].fork < bit).unwrap_or(0);
            Self { position, replaces: false, fork_before: fork_at(position), fork_after: bit }
        }
    }
}

/// Some of the rows of a run, with their forks corrected: two rows fork at the least of the forks between them.
pub struct Selection<'a> {
    pub items: Items<'a>,
    least_fork: u16,
}

impl<'a> Selection<'a> {
    pub fn with_capacity(rows: usize) -> Self {
        Self { items: Items::with_capacity(rows), least_fork: u16::MAX }
    }

    /// Every row of the run must be offered, in order.
    #[inline]
    pub fn offer(&mut self, item: Item<'a>, keep: bool) {
        self.least_fork = self.least_fork.min(item.fork);
        if keep {
            self.items.push(Item { fork: self.least_fork, ..item });
            self.least_fork = u16::MAX;
        }
    }
}
