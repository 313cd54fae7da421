//! Finds the stored rows of lines whose key is empty, such as a cash gift in a statement whose other lines have references.
//!
//! The servers would accept such a line any number of times, so it is compared with the table by its values.

use super::{
    lookalikes::{Lookalikes, QUESTION},
    overlap::{self, Equals, Overlap, Search},
    repeats,
    scratch::{Run, Spool},
    snapshot::{Snapshot, values_in},
    source::{Line, Source},
};
use crate::reader::{self, meaning};
use anyhow::{Result, bail};
use itertools::Itertools;
use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    path::Path,
};
use troth_model::{ColumnId, Value};

/// Returns the other lines, and the numbers of those that have no key and are taken for stored rows.
pub async fn without_stored(
    snapshot: Snapshot<'_>,
    source: &Source,
    lines: Run<Line>,
    stated: Option<Lookalikes>,
    dir: &Path,
) -> Result<(Run<Line>, Vec<u64>)> {
    let table = snapshot.table;
    let Some(key) = repeats::lookup_key(table, &source.filled_places) else { return Ok((lines, Vec::new())) };
    let is_nullable = key.iter().any(|column| table.columns[column.index()].nullable) && source.formula.is_none();
    if !(is_nullable || repeats::any_lacks_key(table, key, &lines)?) || snapshot.is_empty().await? {
        return Ok((lines, Vec::new()));
    }
    let made_id = source.formula.as_ref().map(|formula| [reader::column_at(formula.place)]);
    let identity = |row: &[Value]| values_in(made_id.as_ref().map_or(key, |id| id), row);
    let is_null = |row: &[Value]| values_in(key, row).contains(&Value::Null);
    let time_place = overlap::time_place(table, source);
    // Only one of a line and its row may have the reference, so that is no part of their meaning.
    let may_be_empty = |place: &usize| table.declared()[*place].nullable && !source.constant_places.contains(place);
    let reference = key.iter().map(|&column| reader::place(column)).filter(may_be_empty).exactly_one().ok();
    let meaningful = source.compared_places.iter().copied().filter(|&place| Some(place) != reference).collect();
    let search = Search::new(meaningful, overlap::period_places(table, source), None);
    let search = Search { key: Some(&table.primary_key), ..search };
    // These are the times of the lines with no key that equal stored rows, and up to two of the stored lines with one.
    let (mut equal_lines, mut overlap_times) = (BTreeMap::new(), BTreeSet::new());
    let (mut has_null_key, mut has_new_keyless) = (false, false);
    Overlap::find(snapshot, &lines, search, dir).await?.for_each(|_, Equals { stored, former, lines }| {
        let stored = Vec::from_iter(stored.iter().chain(&former).unique_by(|row| values_in(&table.primary_key, row)));
        let time = |line: &Line| line.sound()[time_place?].cell().int();
        let identities = HashSet::<_>::from_iter(stored.iter().map(|row| identity(row)));
        let is_stored = |line: &&Line| identities.contains(&identity(line.sound()));
        let (keyed, keyless): (Vec<_>, Vec<_>) =
            lines.iter().partition(|line| repeats::row_with_key(table, key, line).is_some());
        let (held, new): (Vec<_>, Vec<_>) = keyed.into_iter().partition(is_stored);
        for line in &held {
            overlap_times.extend((overlap_times.len() < 2).then(|| time(line)));
        }
        if made_id.is_some() {
            equal_lines.extend(keyless.into_iter().filter(is_stored).map(|line| (line.number, None)));
            return Ok(());
        }
        let keyless_rows = stored.iter().filter(|row| is_null(row)).count();
        has_new_keyless |= keyless.len() > keyless_rows;
        for line in keyless.iter().take(keyless_rows) {
            has_null_key = true;
            equal_lines.insert(line.number, time(line));
        }
        // The key may have been filled in or cleared since the last export. That is never sure.
        let filled_in = new.iter().take(keyless_rows.saturating_sub(keyless.len()));
        let cleared = keyless.iter().skip(keyless_rows).take((stored.len() - keyless_rows).saturating_sub(held.len()));
        equal_lines.extend(filled_in.chain(cleared).map(|line| (line.number, None)));
        Ok(())
    })?;

    // Exports may split a day, but not one from which their overlap goes on to another.
    let is_sure = |time: &Option<i64>| time.is_some() && overlap_times.iter().any(|other| other != time);
    let may_overlap = !overlap_times.is_empty() || has_null_key && time_place.is_some();
    if may_overlap && has_new_keyless {
        let respelt = respelt_lines(snapshot, source, key, &lines, &equal_lines, dir).await?;
        equal_lines.extend(respelt.into_iter().map(|line| (line, None)));
    }
    match (stated, equal_lines.iter().find(|(_, time)| !is_sure(time))) {
        _ if made_id.is_some() => {}
        (Some(Lookalikes::Same), _) => {}
        // With no line in doubt, the answer can only be about the others.
        (Some(Lookalikes::New), None) => equal_lines.clear(),
        (None, Some((line, _))) if may_overlap => {
            bail!("line {line} equals a row that the table holds, and has no key to tell them apart; {QUESTION}")
        }
        _ => equal_lines.retain(|_, time| is_sure(time)),
    }
    let mut others = Spool::new(dir)?;
    for line in lines.items() {
        let line = line?;
        if !equal_lines.contains_key(&line.number) {
            others.push(&line)?;
        }
    }
    Ok((others.end_run()?, equal_lines.into_keys().collect()))
}

/// The lines with no key that would equal a row with none which the file lacks, but for the case, accents and
/// punctuation of their texts, or for the seconds that one of the two has lost.
async fn respelt_lines(
    snapshot: Snapshot<'_>,
    source: &Source,
    key: &[ColumnId],
    lines: &Run<Line>,
    equal_lines: &BTreeMap<u64, Option<i64>>,
    dir: &Path,
) -> Result<Vec<u64>> {
    let (table, places) = (snapshot.table, || source.compared_places.iter().copied());
    let kind = |place: usize| &table.declared()[place].kind;
    let seconds = |row: &[Value]| {
        Vec::from_iter(places().filter_map(|n| reader::local_seconds(&row[n], kind(n), &<_>::default())))
    };
    let outline = |row: &[Value]| {
        let texts = places().filter(|&n| kind(n).is_text()).map(|n| match &row[n] {
            Value::Bytes(text) => meaning::outline(&meaning::of_text(&String::from_utf8_lossy(text))),
            _ => String::new(),
        });
        (Vec::from_iter(texts), Vec::from_iter(seconds(row).into_iter().map(|time| time.div_euclid(60))))
    };
    let exact = places().filter(|&n| !kind(n).is_text() && !kind(n).is_time()).collect();
    let search = Search { has_margin: true, ..Search::new(exact, overlap::period_places(table, source), None) };
    let is_null = |row: &[Value]| values_in(key, row).contains(&Value::Null);
    let mut respelt = Vec::new();
    Overlap::find(snapshot, lines, search, dir).await?.for_each(|_, Equals { stored, lines, .. }| {
        let mut free = HashMap::<_, Vec<_>>::new();
        for row in stored.iter().filter(|row| is_null(row)) {
            free.entry(outline(row)).or_default().push(seconds(row));
        }
        let is_new = |line: &Line| !equal_lines.contains_key(&line.number);
        for line in lines.iter().filter(|line| is_null(line.sound())).sorted_by_key(|line| is_new(line)) {
            let Some(rows) = free.get_mut(&outline(line.sound())) else { continue };
            let own = seconds(line.sound());
            let fits = |row: &Vec<i64>| own.iter().zip(row).all(|(a, b)| a == b || a % 60 == 0 || b % 60 == 0);
            if let Some(place) = rows.iter().position(|row| *row == own).or_else(|| rows.iter().position(fits)) {
                rows.swap_remove(place);
                respelt.extend(is_new(line).then_some(line.number));
            }
        }
        Ok(())
    })?;
    Ok(respelt)
}
