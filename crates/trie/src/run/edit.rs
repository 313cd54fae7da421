//! Inserting and deleting rows in a run. Working out a row's key is slow, so it is done for only one old row per edit.

use super::{Item, descend};
use crate::{Shape, bits};
use troth_model::Malformed;

/// A key, with its new row or `None` to delete it.
pub type Edit<'k, 'a> = (&'k [u8], Option<&'a [u8]>);

/// Returns `old` with `edits` applied. The keys of the edits are sorted and distinct.
pub fn apply<'k, 'a>(
    shape: &Shape,
    old: &[Item<'a>],
    edits: impl ExactSizeIterator<Item = Edit<'k, 'a>>,
) -> Result<Vec<Item<'a>>, Malformed> {
    let mut out = Selection::with_capacity(old.len() + edits.len());
    let mut next_old = 0;
    // If an edit was the last thing to be placed: its key, and its fork with the next old row.
    let mut last_edit: Option<(&[u8], u16)> = None;
    for (key, row) in edits {
        let is_past_the_end = next_old == old.len() && (last_edit.is_some() || old.is_empty());
        let place = if is_past_the_end { Place::end_of(old) } else { Place::of(shape, old, key)? };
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
) -> Result<Vec<Item<'a>>, Malformed> {
    let keyed = rows.into_iter().map(|row| Ok((shape.key_of(row)?, row))).collect::<Result<Vec<_>, _>>()?;
    apply(shape, old, keyed.iter().map(|(key, row)| (key.as_slice(), Some(*row))))
}

fn copy<'a>(old: &[Item<'a>], last_edit: &mut Option<(&[u8], u16)>, out: &mut Selection<'a>) {
    if let [first, rest @ ..] = old {
        let fork = last_edit.take().map_or(first.fork, |(_, fork_after)| fork_after);
        out.offer(Item { fork, ..*first }, true);
        out.items.extend_from_slice(rest);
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

    fn of(shape: &Shape, old: &[Item], key: &[u8]) -> Result<Self, Malformed> {
        let fork_at = |position: usize| old.get(position).map_or(0, |item| item.fork);
        let nearest = descend(old.iter().map(|item| item.fork), key);
        let Ok(bit) = u16::try_from(bits::fork(key, &shape.key_of(old[nearest].row)?)) else {
            let position = nearest;
            return Ok(Self {
                position,
                replaces: true,
                fork_before: fork_at(position),
                fork_after: fork_at(position + 1),
            });
        };
        // The key becomes the sibling of the subtree whose rows agree with the nearest one up to and including `bit`.
        Ok(if bits::is_set(key, bit.into()) {
            let position = (nearest + 1..old.len()).find(|&n| old[n].fork < bit).unwrap_or(old.len());
            Self { position, replaces: false, fork_before: bit, fork_after: fork_at(position) }
        } else {
            let position = (1..=nearest).rfind(|&n| old[n].fork < bit).unwrap_or(0);
            Self { position, replaces: false, fork_before: fork_at(position), fork_after: bit }
        })
    }
}

/// Some of the rows of a run, with their forks corrected: two rows fork at the least of the forks between them.
pub struct Selection<'a> {
    pub items: Vec<Item<'a>>,
    least_fork: u16,
}

impl<'a> Selection<'a> {
    pub fn with_capacity(rows: usize) -> Self {
        Self { items: Vec::with_capacity(rows), least_fork: u16::MAX }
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
