//! Finds the rows that an earlier release stored without the values of their merged cells, or with local times as UTC.
//!
//! Their ids were made from other values than their lines have today, and they may lie outside the file's period.

use super::{
    lookalikes::Matches,
    overlap::{Equals, Overlap},
    pairing::Matcher,
    snapshot::Snapshot,
};
use anyhow::Result;
use itertools::Itertools;
use std::path::Path;

pub async fn stored_rows(snapshot: Snapshot<'_>, matcher: &Matcher<'_>, dir: &Path) -> Result<Matches> {
    let (lines, mut matches) = (&matcher.source.misread_lines, Matches::new());
    let Some(formula) = matcher.source.formula.as_ref().filter(|_| lines.items().next().is_some()) else {
        return Ok(matches);
    };
    Overlap::find(snapshot, lines, matcher.search(None), dir).await?.for_each(
        |_, Equals { stored, former, lines }| {
            let rows = stored.into_iter().chain(former).unique_by(|row| row[formula.place].clone());
            matches.extend(lines.iter().map(|line| line.number).zip(rows));
            Ok(())
        },
    )?;
    Ok(matches)
}
