//! Tells what has become of a row whose key is gone, from the versions of all the rows that have had its made id.

use super::snapshot::{RowVersion, values_in};
use crate::reader;
use std::iter;
use troth_model::{ColumnId, Value};

/// The present row that `former` has become. With `may_share_ids`, some of the `versions` may be of unrelated rows.
pub fn follow<'a>(
    former: &[Value],
    versions: &'a [RowVersion],
    key: &[ColumnId],
    may_share_ids: bool,
) -> Option<&'a [Value]> {
    let share_key = |one: &RowVersion, other: &RowVersion| values_in(key, &one.row) == values_in(key, &other.row);
    let changes = |version: &RowVersion| {
        (0..former.len()).filter(|&n| !key.contains(&reader::column_at(n)) && former[n] != version.row[n]).count()
    };
    let first = versions.iter().filter(|version| version.row == former).max_by_key(|version| version.since)?;
    // An update begins a version just where it ends another.
    let last = iter::successors(Some(first), |version| {
        let next = versions.iter().filter(|next| Some(next.since) == version.until && next.since > version.since);
        next.min_by_key(|next| (!share_key(next, version), changes(next)))
    });
    let updated = last.last().filter(|last| last.until.is_none());
    // A row may also have been deleted and inserted again by hand.
    let has_coexisted =
        |present: &RowVersion| versions.iter().any(|other| share_key(other, present) && other.overlaps(first));
    let is_copy = |present: &&RowVersion| !may_share_ids || changes(present) <= usize::from(!has_coexisted(present));
    let copies = versions.iter().filter(|version| version.until.is_none()).filter(is_copy);
    updated.or_else(|| copies.min_by_key(|copy| changes(copy))).map(|present| &present.row[..])
}
