//! Finds the rows of the mapping's label that equal new lines only since they were updated.
//!
//! A row that was moved to another fund keeps its id, but its line gets another once the mapping names that fund.

use super::{
    lookalikes::Matches,
    overlap::Overlap,
    pairing::Matcher,
    snapshot::{Snapshot, holding_any_if_few},
};
use crate::reader;
use anyhow::Result;
use itertools::Itertools;
use std::{collections::HashSet, io};
use troth_model::Value;

/// A row may have been any of so many equal lines.
const OCCURRENCES_MAX: u64 = 64;

pub async fn stored_rows(snapshot: Snapshot<'_>, overlap: &Overlap, matcher: &mut Matcher<'_>) -> Result<Matches> {
    let mut matches = Matches::new();
    // An id that is made from a reference does not depend on the values.
    let Some(formula) = matcher.source.formula.as_ref().filter(|formula| !formula.has_reference()) else {
        return Ok(matches);
    };
    let id = formula.place;
    let (mut unpaired_ids, mut own_ids) = (HashSet::new(), HashSet::new());
    for_each_unpaired(overlap, matcher, id, |_, rows| unpaired_ids.extend(rows.iter().map(|row| row[id].clone())))?;
    if unpaired_ids.is_empty() {
        return Ok(matches);
    }
    let sought = holding_any_if_few(&[reader::column_at(id)], unpaired_ids.iter().map(|id| vec![id.clone()]));
    let visit = |former: Vec<Value>| {
        if unpaired_ids.contains(&former[id]) {
            let all = formula.series(&[], &former);
            let mut made = (0..OCCURRENCES_MAX).cartesian_product(&all).map(|(n, series)| formula.nth(series, n));
            own_ids.extend(made.find(|made| *made == former[id]));
        }
        Ok(())
    };
    snapshot.for_each_ended_row(sought, visit).await?;
    if !own_ids.is_empty() {
        for_each_unpaired(overlap, matcher, id, |lines, rows| {
            matches.extend(lines.into_iter().zip(rows.into_iter().filter(|row| own_ids.contains(&row[id]))));
        })?;
    }
    Ok(matches)
}

/// Visits the numbers of equal lines that have no twins, with the stored rows that equal them under other ids.
fn for_each_unpaired(
    overlap: &Overlap,
    matcher: &mut Matcher,
    id: usize,
    mut visit: impl FnMut(Vec<u64>, Vec<Vec<Value>>),
) -> io::Result<()> {
    overlap.for_each(|_, equals| {
        if equals.lines.is_empty() || equals.stored.is_empty() {
            return Ok(());
        }
        let mut rows = equals.stored.clone();
        let pairing = matcher.pair(equals);
        let lines = Vec::from_iter(pairing.pairs.iter().filter(|(_, twin)| twin.is_none()).map(|(it, _)| it.number));
        if !lines.is_empty() {
            let strangers = HashSet::<_>::from_iter(pairing.strangers);
            rows.retain(|row| strangers.contains(&row[id]));
            visit(lines, rows);
        }
        Ok(())
    })
}
