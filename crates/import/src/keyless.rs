//! Finds the stored rows of lines whose key is empty, such as a cash gift in a statement whose other lines have references.
//!
//! The servers would accept such a line any number of times, so it is compared with the table by its values.

use super::{
    lookalikes::QUESTION,
    overlap::{self, Equals, Overlap, Search},
    pairing::Answer,
    repeats,
    scratch::{Run, Spool},
    snapshot::{Snapshot, ended_after, values_in},
    source::{Line, Source},
};
use crate::reader::{self, meaning};
use anyhow::{Result, bail};
use itertools::Itertools;
use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    path::Path,
};
use troth_model::{ColumnId, Height, Table, Value};

/// Returns the other lines, and the numbers of those that have no key and are taken for stored rows.
pub async fn without_stored(
    snapshot: Snapshot<'_>,
    source: &Source,
    lines: Run<Line>,
    stated: Option<Answer>,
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
    let time_place = overlap::time_place(table, source);
    // Only one of a line and its row may have the reference, so that is no part of their meaning.
    let may_be_empty = |place: &usize| table.declared()[*place].nullable && !source.constant_places.contains(place);
    let reference = key.iter().map(|&column| reader::place(column)).filter(may_be_empty).exactly_one().ok();
    let meaningful = Vec::from_iter(source.compared_places.iter().copied().filter(|&place| Some(place) != reference));
    let search = Search::new(meaningful.clone(), overlap::period_places(table, source), None);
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
        let keyless_rows = stored.iter().filter(|row| is_null(key, row)).count();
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
    if overlap_times.len() > 1 && has_new_keyless {
        let search = Search::new(Vec::from_iter(time_place), overlap::period_places(table, source), None);
        Overlap::find(snapshot, &lines, search, dir).await?.for_each(|_, equals| {
            let corrected = corrected_lines(table, source, key, &meaningful, equals, &equal_lines);
            equal_lines.extend(corrected.into_iter().map(|line| (line, None)));
            Ok(())
        })?;
    }
    match (stated, equal_lines.iter().find(|(_, time)| !is_sure(time))) {
        _ if made_id.is_some() => {}
        (Some(Answer::Same), _) => {}
        // With no line in doubt, the answer can only be about the others.
        (Some(Answer::New), None) => equal_lines.clear(),
        (None, Some((line, _))) if may_overlap => bail!(question(*line)),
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

pub fn question(line: u64) -> String {
    format!("line {line} looks like a row that the table holds, and has no key to tell them apart; {QUESTION}")
}

/// The unsent `lines` with no key for which others have stored equal rows `after` that height.
pub async fn overtaken_lines(
    snapshot: Snapshot<'_>,
    source: &Source,
    lines: &Run<Line>,
    is_unsent: impl Fn(&Line) -> bool,
    after: Height,
    dir: &Path,
) -> Result<Vec<u64>> {
    let (table, places, mut overtaken) = (snapshot.table, &source.compared_places, Vec::new());
    if let Some(key) = repeats::lookup_key(table, &source.filled_places).filter(|_| source.formula.is_none())
        && repeats::any_lacks_key(table, key, lines)?
    {
        let search = Search::new(places.clone(), places.clone(), Some(after));
        Overlap::find(snapshot, lines, search, dir).await?.for_each(|_, Equals { stored, lines, .. }| {
            let sent_first =
                lines.iter().filter(|line| is_null(key, line.sound())).sorted_by_key(|line| is_unsent(line));
            let held = sent_first.take(stored.iter().filter(|row| is_null(key, row)).count());
            overtaken.extend(held.filter(|line| is_unsent(line)).map(|line| line.number));
            Ok(())
        })?;
    }
    Ok(overtaken)
}

/// Among lines and rows of one time: the new lines with no key that have the texts, or else all the other values, of a row
/// with none which the file lacks.
fn corrected_lines(
    table: &Table,
    source: &Source,
    key: &[ColumnId],
    places: &[usize],
    Equals { mut stored, mut lines, .. }: Equals,
    equal_lines: &BTreeMap<u64, Option<i64>>,
) -> Vec<u64> {
    let is_new = |line: &Line| !equal_lines.contains_key(&line.number);
    stored.retain(|row| is_null(key, row));
    lines.retain(|line| is_null(key, line.sound()) || !is_new(line));
    lines.sort_by_key(is_new);
    let part = |of_text: bool| {
        let is_in = |n: &usize| table.declared()[*n].kind.is_text() == of_text || source.constant_places.contains(n);
        Vec::from_iter(places.iter().copied().filter(is_in))
    };
    let mut corrected = Vec::new();
    for shared in [places.to_vec(), part(true), part(false)] {
        let mut free = stored.into_iter().into_group_map_by(|row| meaning::of_row(table, &shared, row));
        let take_row =
            |line: &mut Line| free.get_mut(&meaning::of_row(table, &shared, line.sound())).and_then(Vec::pop).is_some();
        corrected.extend(lines.extract_if(.., take_row).filter(is_new).map(|line| line.number));
        stored = free.into_values().flatten().sorted().collect();
    }
    corrected
}

/// The first line with no key for which no equal row is left, if one was deleted or changed `after` that height.
///
/// A line may also lack an equal row because its import took it for one that only looks like it.
pub async fn first_lost_line(
    snapshot: Snapshot<'_>,
    source: &Source,
    key: &[ColumnId],
    after: Height,
    dir: &Path,
) -> Result<Option<u64>> {
    let (table, places) = (snapshot.table, &source.compared_places);
    if !repeats::any_lacks_key(table, key, &source.lines)? {
        return Ok(None);
    }
    let (mut unmatched, mut first) = (HashMap::new(), None);
    let search = Search::new(places.clone(), places.clone(), None);
    Overlap::find(snapshot, &source.lines, search, dir).await?.for_each(|meaning, Equals { stored, lines, .. }| {
        let keyless = lines.iter().rfind(|line| repeats::row_with_key(table, key, line).is_none());
        unmatched.extend(keyless.filter(|_| stored.len() < lines.len()).map(|line| (meaning, line.number)));
        Ok(())
    })?;
    if !unmatched.is_empty() {
        let visit = |row: Vec<Value>| {
            first = first.iter().chain(unmatched.get(&meaning::of_row(table, places, &row))).min().copied();
            Ok(())
        };
        snapshot.for_each_ended_row(ended_after(after), visit).await?;
    }
    Ok(first)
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
    let mut respelt = Vec::new();
    Overlap::find(snapshot, lines, search, dir).await?.for_each(|_, Equals { stored, lines, .. }| {
        let mut free = HashMap::<_, Vec<_>>::new();
        for row in stored.iter().filter(|row| is_null(key, row)) {
            free.entry(outline(row)).or_default().push(seconds(row));
        }
        let is_new = |line: &Line| !equal_lines.contains_key(&line.number);
        for line in lines.iter().filter(|line| is_null(key, line.sound())).sorted_by_key(|line| is_new(line)) {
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

fn is_null(key: &[ColumnId], row: &[Value]) -> bool {
    values_in(key, row).contains(&Value::Null)
}
