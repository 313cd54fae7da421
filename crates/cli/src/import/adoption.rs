//! Gives each line that the table holds the key that it has there, and each other line a key that is free.

use super::{
    overlap::Overlap,
    pairing::{Identity, LeadingZeros, Matcher, Pairing},
    scratch::{Run, Sorter, Spool},
    source::Line,
};
use crate::{
    reader::meaning::{Fingerprint, Likeness, fingerprint},
    show,
};
use anyhow::{Result, bail};
use std::{
    collections::{HashMap, HashSet},
    io,
    path::Path,
};

/// So many spellings are tried, over all the new lines, for references that the table holds with other values.
const GUESSES_MAX: usize = 1 << 17;

#[derive(Default)]
pub struct Findings {
    /// The lines that were paired although their reference or key is spelt differently.
    respelt: Lines,
    with_other_zeros: Lines,
    /// The new lines that equal rows whose ids were not made from them.
    lookalikes: Lines,
}

/// How many there are, and the first.
#[derive(Clone, Copy, Default)]
struct Lines(Option<(u64, u64)>);

/// Returns all of the file's lines in their order. `revise` may take a line's twin away.
pub fn adopt(
    overlap: &Overlap,
    matcher: &mut Matcher,
    revise: impl Fn(Fingerprint, &mut Pairing),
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
    let (mut all_strangers, mut new_lines) = (HashSet::new(), 0);
    overlap.for_each(|meaning, equals| {
        if equals.lines.is_empty() && by_reference.is_none() {
            return Ok(());
        }
        let mut pairing = matcher.pair(equals);
        let had_twins = Vec::from_iter(pairing.pairs.iter().map(|(_, twin)| twin.is_some()));
        revise(meaning, &mut pairing);
        let Pairing { pairs, mut strangers, ids, .. } = pairing;
        all_strangers.extend(strangers.iter().filter(|_| by_reference.is_some()).map(fingerprint));
        let mut free_occurrences = 0..;
        for ((mut line, twin), had_twin) in pairs.into_iter().zip(had_twins) {
            let row = line.row.as_mut().ok().expect("only sound lines are paired");
            if let Some(twin) = twin {
                twin.likeness.inspect(|&likeness| findings.add_respelt(line.number, likeness));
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
                strangers.pop().inspect(|_| findings.lookalikes.add(line.number));
            }
            sorter.push(line)?;
        }
        Ok(())
    })?;

    let (mut sorted, mut spool) = (sorter.finish()?, Spool::new(dir)?);
    while let Some(mut line) = sorted.read()? {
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
        spool.push(&line)?;
    }
    Ok((spool.end_run()?, findings))
}

impl Findings {
    /// Fails if a line may as well be a new row, and the user has not said which it is.
    pub fn check(&self, zeros: Option<LeadingZeros>) -> Result<()> {
        let (Some((_, line)), None) = (self.with_other_zeros.0, zeros) else { return Ok(()) };
        bail!(
            "line {line} equals a row that the table holds, except that their keys or references write one number in \
             two ways, as 007 and 7 do; give --leading-zeros same if a spreadsheet has changed it, or --leading-zeros \
             new if these are different keys"
        )
    }

    pub fn notes(&self) -> impl Iterator<Item = String> {
        let all = [
            (
                self.respelt,
                "Taken for stored rows whose references differ in spaces, accents, formats or leading zeros",
            ),
            (self.lookalikes, "Taken for new, although the table has equal rows under other references or labels"),
        ];
        all.into_iter().filter_map(|(Lines(lines), what)| {
            lines.map(|(count, first)| format!("{what}: {}, starting with line {first}.", show::count(count, "line")))
        })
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
