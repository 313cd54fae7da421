//! Gives each line that the table holds the key that it has there, and each other line a key that is free.

use super::{
    lookalikes::{Copies, Leftovers, Matches, QUESTION},
    overlap::Overlap,
    pairing::{Answer, Identity, Matcher, Pairing},
    repeats,
    scratch::{Run, Sorter, Spool},
    snapshot::values_in,
    source::Line,
};
use crate::reader::{
    self,
    meaning::{Likeness, fingerprint},
};
use anyhow::{Result, bail};
use itertools::Itertools;
use std::{
    collections::{HashMap, HashSet},
    io,
    path::Path,
};
use troth_model::{Datum, Value};
use troth_terminal::show;

/// So many spellings are tried, over all the new lines, for references that the table holds with other values.
const GUESSES_MAX: usize = 1 << 17;
/// A refusal shows so many of the lines that look like stored rows.
const EXAMPLES_MAX: usize = 10;
/// So many lines do not by chance equal stored rows but for their zeros.
const TELLING_TWINS: u64 = 3;

#[derive(Default)]
pub struct Findings {
    /// The lines that were paired although their reference or key is spelt differently.
    respelt: Lines,
    with_other_zeros: Lines,
    /// If ids are made from values, the lines whose texts write a number otherwise than their rows do.
    with_other_numerals: Lines,
    /// One of those differs in its decimals, as the items 1.1 and 1.10 do.
    has_other_decimals: bool,
    has_exact_twins: bool,
    has_spare_rows: bool,
    /// The new lines that equal rows whose ids were not made from them.
    under_other_ids: Lines,
    /// The lines that the user has said are the stored rows that they look like.
    changed: Lines,
    /// Names the lines that look like stored rows, if the user has not said what they are.
    doubt: Option<String>,
}

/// How many there are, and the first.
#[derive(Clone, Copy, Default)]
struct Lines(Option<(u64, u64)>);

/// Returns all of the file's lines in their order. `revise` may take a line's twin away.
///
/// `suspects` has the rows that equal lines but for their merged cells or their zone, or only since an update.
pub fn adopt(
    overlap: &Overlap,
    suspects: &Matches,
    matcher: &mut Matcher,
    revise: impl Fn(&mut Pairing),
    lookalikes: Option<Answer>,
    dir: &Path,
) -> io::Result<(Run<Line>, Findings)> {
    let (source, mut sorter, mut findings) = (matcher.source, Sorter::new(dir)?, Findings::default());
    for line in source.lines.items().filter(|line| !line.as_ref().is_ok_and(|line| line.row.is_ok())) {
        sorter.push(line?)?;
    }
    let formula = if let Identity::Made(formula) = matcher.identity { Some(formula) } else { None };
    let by_reference = formula.filter(|formula| formula.has_reference());
    // A refund that stands above its gift and bears its reference would get the gift's id. It takes the id that the
    // gift's line has given up.
    let mut vacated = HashMap::new();
    let (mut all_strangers, mut new_lines, mut copies) = (HashSet::new(), 0, Copies::default());
    let mut leftovers = Leftovers::new(matcher.table, source, dir)?.filter(|_| lookalikes != Some(Answer::New));
    let made_id = |row: &[Value]| formula.map(|formula| row[formula.place].clone());
    let (mut unclaimed, mut new_suspects) =
        (HashSet::<_>::from_iter(suspects.values().map(|row| made_id(row))), Vec::new());
    overlap.for_each(|_, equals| {
        if equals.lines.is_empty() && formula.is_none() {
            return Ok(());
        }
        let day = equals.stored.first().and_then(|row| Copies::day(matcher, row));
        let mut pairing = matcher.pair(equals);
        let had_twins = Vec::from_iter(pairing.pairs.iter().map(|(_, twin)| twin.is_some()));
        leftovers.iter_mut().try_for_each(|leftovers| leftovers.add(&pairing))?;
        revise(&mut pairing);
        let Pairing { pairs, spare_rows, mut strangers, ids } = pairing;
        findings.has_spare_rows |= !spare_rows.is_empty();
        all_strangers.extend(strangers.iter().filter(|_| by_reference.is_some()).map(fingerprint));
        let mut free_occurrences = 0..;
        for ((mut line, twin), had_twin) in pairs.into_iter().zip(had_twins) {
            let row = line.row.as_mut().ok().expect("only sound lines are paired");
            if let Some(twin) = twin {
                unclaimed.remove(&made_id(&twin.row));
                twin.likeness.inspect(|&likeness| findings.add_respelt(line.number, likeness));
                if formula.is_some() && by_reference.is_none() {
                    findings.add_twin_by_values(matcher, line.number, row, &twin.row);
                }
                if let Some((origin, formula)) = line.origin.take().zip(by_reference)
                    && twin.occurrence != origin.occurrence
                {
                    vacated.insert(formula.id(&origin.reference, row, twin.occurrence), row[formula.place].clone());
                }
                source.filled_places.iter().for_each(|&place| row[place] = twin.row[place].clone());
            } else if let Some((origin, formula)) = line.origin.as_mut().zip(formula).filter(|_| had_twin) {
                let mut free = free_occurrences.by_ref().map(|n| (n, formula.id(&origin.reference, row, n)));
                (origin.occurrence, row[formula.place]) =
                    free.find(|(_, id)| !ids.contains(id)).expect("the ids do not end");
            } else {
                new_lines += 1;
                new_suspects.extend(suspects.get(&line.number).map(|row| (line.number, row.clone())));
                strangers.pop().into_iter().for_each(|id| copies.add(matcher, line.number, row, id));
            }
            sorter.push(line)?;
        }
        copies.add_gaps(day, strangers.len());
        Ok(())
    })?;

    let mut matches = leftovers.map(Leftovers::matches).transpose()?.unwrap_or_default();
    matches.extend(new_suspects.into_iter().filter(|(_, row)| unclaimed.contains(&made_id(row))));
    if lookalikes.is_none() && !matches.is_empty() {
        let examples = matches.iter().take(EXAMPLES_MAX);
        let mut examples = examples.map(|(line, row)| format!("line {line} looks like ({})", describe(matcher, row)));
        let count = show::count(matches.len() as u64, "stored row");
        findings.doubt =
            Some(format!("the file lacks {count} that it may have in another form: {}", examples.join(", ")));
    }
    if let (true, None, Some(line)) = (copies.are_an_export(), lookalikes, copies.ids.keys().next()) {
        findings.doubt = Some(format!(
            "{}, starting with line {line}, equal rows that were stored under another label, mapping or reference",
            show::count(copies.ids.len() as u64, "line")
        ));
    }
    if !copies.are_an_export() || lookalikes != Some(Answer::Same) {
        let new = std::mem::take(&mut copies.ids).into_keys().filter(|line| !matches.contains_key(line));
        new.for_each(|line| findings.under_other_ids.add(line));
    }
    let key = repeats::lookup_key(matcher.table, &source.filled_places).filter(|_| !overlap.moves.is_empty());
    let (mut sorted, mut spool) = (sorter.finish()?, Spool::new(dir)?);
    while let Some(mut line) = sorted.read()? {
        if let (Some(stored), Ok(row)) = (matches.remove(&line.number), &mut line.row) {
            source.filled_places.iter().for_each(|&place| row[place] = stored[place].clone());
            line.origin = None;
            findings.changed.add(line.number);
        } else if let (Some((id, formula)), Ok(row)) = (copies.ids.remove(&line.number).zip(formula), &mut line.row) {
            (row[formula.place], line.origin) = (id, None);
            findings.changed.add(line.number);
        }
        if let Some(formula) = by_reference.filter(|_| line.origin.is_some()) {
            let is_taken = |id: &_| all_strangers.contains(&fingerprint(id));
            let search = || matcher.taken_id(formula, &line, GUESSES_MAX / new_lines, is_taken);
            let taken = (!all_strangers.is_empty()).then(search).flatten();
            let id = &mut line.row.as_mut().ok().expect("only sound lines have ids")[formula.place];
            while let Some(free) = vacated.remove(id) {
                *id = free;
            }
            // The servers reject it, as they would if it were spelt as before.
            taken.inspect(|taken| id.clone_from(taken));
        }
        if let (Some(key), Ok(row)) = (key, &mut line.row)
            && let Some(present) = overlap.moves.get(&values_in(key, row))
        {
            key.iter().zip(present).for_each(|(&column, value)| row[reader::place(column)] = value.clone());
        }
        spool.push(&line)?;
    }
    Ok((spool.end_run()?, findings))
}

fn describe(Matcher { table, source, .. }: &Matcher, row: &[Value]) -> String {
    let places = source.compared_places.iter().filter(|place| !source.constant_places.contains(place));
    let values = places.map(|&place| Datum::new(&table.declared()[place].kind, row[place].cell()).to_string());
    values.map(|value| value.escape_debug().to_string()).join(", ")
}

impl Findings {
    /// Fails if a line may as well be a new row, and the user has not said which it is.
    pub fn check(&self, zeros: Option<Answer>) -> Result<()> {
        if let Some(doubt) = &self.doubt {
            bail!("{doubt}; {QUESTION}");
        }
        // Other lines in common show that the file is another export of the stored rows.
        let is_doubtful = !self.has_exact_twins && (self.has_spare_rows || self.has_other_decimals);
        let numerals = self.with_other_numerals.0.filter(|&(count, _)| is_doubtful && count < TELLING_TWINS);
        let (Some((_, line)), None) = (self.with_other_zeros.0.or(numerals), zeros) else { return Ok(()) };
        bail!(
            "line {line} equals a row that the table holds, except that their keys or texts write one number in \
             two ways, as 007 and 7 do; give --leading-zeros same if a spreadsheet has changed it, or --leading-zeros \
             new if they are different"
        )
    }

    pub fn notes(&self) -> impl Iterator<Item = String> {
        let all = [
            (
                self.respelt,
                "Taken for stored rows whose references differ in spaces, accents, formats or leading zeros",
            ),
            (self.with_other_numerals, "Taken for stored rows whose texts write a number in another way"),
            (self.changed, "Taken for the stored rows that they look like"),
            (self.under_other_ids, "Taken for new, although the table has equal rows under other references or labels"),
        ];
        all.into_iter().filter_map(|(Lines(lines), what)| {
            lines.map(|(count, first)| format!("{what}: {}, starting with line {first}.", show::count(count, "line")))
        })
    }

    fn add_twin_by_values(&mut self, Matcher { source, .. }: &Matcher, line: u64, row: &[Value], twin: &[Value]) {
        let pairs = source.compared_places.iter().map(|&place| (&row[place], &twin[place]));
        let unlike = Vec::from_iter(pairs.filter(|&pair| Likeness::of_values([pair].into_iter()) != Likeness::Same));
        let has_point = |value: &Value| matches!(value, Value::Bytes(text) if text.contains(&b'.'));
        self.has_other_decimals |= unlike.iter().any(|(own, stored)| has_point(own) && has_point(stored));
        if unlike.is_empty() {
            self.has_exact_twins = true;
        } else {
            self.with_other_numerals.add(line);
        }
    }

    pub fn add_respelt(&mut self, line: u64, likeness: Likeness) {
        self.respelt.add(line);
        if likeness == Likeness::ButForZeros {
            self.with_other_zeros.add(line);
        }
    }
}

impl Lines {
    fn add(&mut self, line: u64) {
        let (count, first) = self.0.unwrap_or((0, line));
        self.0 = Some((count + 1, first.min(line)));
    }
}
