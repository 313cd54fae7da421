//! Dividing a segment's rows between its base and its tail, as [`rule`] says.

use super::{Segment, TailBytes};
use crate::{
    Shape, bits,
    rule::{self, FOLD_WEIGHT, GENESIS_VERSION, SEGMENT_WEIGHT},
    run::{self, Item, Items, Selection},
    shape::Keys,
    waiting::{KeyBytes, NetChange},
};
use troth_model::Malformed;

/// The rows of a segment, which has at least one.
pub struct Divided<'a> {
    pub base: Items<'a>,
    pub tail: Items<'a>,
    pub weight: u32,
    /// See [`super::BaseFacts::newest_version`].
    pub newest_in_base: i64,
}

impl<'a> Divided<'a> {
    /// `items` are all the rows.
    pub fn of(shape: &Shape, items: &[Item<'a>]) -> Result<Self, Malformed> {
        Self::of_newest(shape, items, run::weight(items))
    }

    /// What `segment` becomes after `changes`, worked out without reading the version of any row of its `base`. That is
    /// possible for a usual fold, update or delete. It returns `None` if the segment splits, or a row may leave the base for the tail.
    pub fn after(
        shape: &Shape,
        segment: &Segment,
        base: &[Item<'a>],
        tail: Option<&'a TailBytes>,
        changes: &'a [NetChange],
    ) -> Result<Option<Self>, Malformed> {
        if changes.len() >= SEGMENT_WEIGHT as usize {
            return Ok(None);
        }
        for row in changes.iter().flat_map(|change| &change.row) {
            if rule::version(shape.id.era, row)? <= segment.base.newest_version {
                return Ok(None);
            }
        }
        let removals = Vec::from_iter(changes.iter().filter(|change| change.existed).map(|one| (&one.key[..], None)));
        let thinned = (!removals.is_empty()).then(|| run::apply(shape, base, removals.into_iter())).transpose()?;
        let older = thinned.as_ref().map_or(base, |thinned| thinned);
        // All of these arrive after all of the older rows.
        let newer = run::apply(shape, &tail_items(tail, base.len())?, changes.iter().map(NetChange::edit))?;

        let newer_weight = run::weight(&newer);
        let weight = run::weight(older) + newer_weight;
        if weight >= SEGMENT_WEIGHT {
            Ok(None)
        } else if newer_weight > weight % FOLD_WEIGHT {
            let divided = Self::of_newest(shape, &newer, weight)?;
            Ok(Some(Self { base: merged(shape, older, &divided.base)?, ..divided }))
        } else if weight >= FOLD_WEIGHT && segment.base.newest_version == GENESIS_VERSION {
            // The base takes one row of the genesis state, and therefore all of them.
            Ok(Some(Self { base: older.into(), tail: newer, weight, newest_in_base: GENESIS_VERSION }))
        } else {
            Ok(None)
        }
    }

    /// Divides `items`, which are the newest rows of a segment of this `weight`. They must include the last of its base.
    fn of_newest(shape: &Shape, items: &[Item<'a>], weight: u32) -> Result<Self, Malformed> {
        let mut versions = Vec::with_capacity(items.len());
        for item in items {
            versions.push(rule::version(shape.id.era, item.row)?);
        }
        let rows =
            || items.iter().zip(&versions).enumerate().map(|(position, (item, &version))| ((version, position), item));
        // Many keys grow with time, and the newest rows are found soonest from the end.
        let last_in_base =
            rule::last_in_base(weight, rows().rev().map(|(arrival, item)| (arrival, rule::weight(item.row))));
        let mut base = Selection::with_capacity(items.len());
        let mut tail = Selection::with_capacity(FOLD_WEIGHT as usize);
        for (arrival, &item) in rows() {
            let is_in_base = arrival <= last_in_base;
            base.offer(item, is_in_base);
            tail.offer(item, !is_in_base);
        }
        Ok(Self { base: base.items, tail: tail.items, weight, newest_in_base: last_in_base.0 })
    }

    /// One of the keys, and how many of its bits all the others have too.
    pub fn prefix(&self, shape: &Shape) -> Result<(KeyBytes, usize), Malformed> {
        let mut keys = Keys::new(shape);
        let mut runs = [&self.base, &self.tail].into_iter().filter_map(|run| run.split_first());
        let least_fork = |rest: &[Item], most: usize| rest.iter().map(|item| item.fork.into()).fold(most, usize::min);
        let (first, rest) = runs.next().expect("a segment has a row");
        let key = KeyBytes::from_slice(keys.of(first.row)?);
        let mut prefix_bits = least_fork(rest, 8 * key.len());
        if let Some((first, rest)) = runs.next() {
            prefix_bits = least_fork(rest, prefix_bits).min(bits::fork(&key, keys.of(first.row)?));
        }
        Ok((key, prefix_bits))
    }
}

/// The rows of the base and of the tail together.
pub fn with_tail<'a>(shape: &Shape, base: &[Item<'a>], tail: Option<&'a TailBytes>) -> Result<Items<'a>, Malformed> {
    merged(shape, base, &tail_items(tail, base.len())?)
}

/// The tail's rows. They are numbered after those of a base of `base_rows`, so that the pages of both keep their seals.
pub fn tail_items(tail: Option<&TailBytes>, base_rows: usize) -> Result<Items<'_>, Malformed> {
    let Some(tail) = tail else { return Ok(Items::default()) };
    let (_, mut items) = tail.read()?;
    for item in items.iter_mut() {
        item.origin = item.origin.map(|origin| base_rows as u16 + origin);
        item.stored_at = None;
    }
    Ok(items)
}

/// The rows of both. Each row of `base` must have an origin.
fn merged<'a>(shape: &Shape, base: &[Item<'a>], more: &[Item<'a>]) -> Result<Items<'a>, Malformed> {
    let mut items = run::insert(shape, base, more.iter().map(|item| item.row))?;
    for (item, added) in items.iter_mut().filter(|item| item.origin.is_none()).zip(more) {
        *item = Item { fork: item.fork, ..*added };
    }
    Ok(items)
}
