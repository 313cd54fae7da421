//! The lines of an interrupted import that another has stored meanwhile.
//!
//! A run that resumes follows a plan that was made before those rows came, so the servers would reject its lines, or take
//! them for new ones if their keys are spelt differently.

use super::{
    adoption::Findings,
    groups::Group,
    overlap::Overlap,
    pairing::{Identity, Matcher},
    snapshot::values_in,
};
use anyhow::Result;
use std::collections::HashMap;
use troth_model::Value;

/// By their numbers. A line whose values differ from the stored ones has a row with the stored key, for the servers to reject.
#[derive(Default)]
pub struct Overtaken(HashMap<u64, Option<Vec<Value>>>);

impl Overtaken {
    /// Those with other keys. The `overlap` is that of the plan's lines with the rows that were written since.
    pub fn find(overlap: &Overlap, matcher: &mut Matcher) -> Result<Self> {
        let (mut lines, mut findings, identity) = (HashMap::new(), Findings::default(), matcher.identity);
        let key_of = |row: &[Value]| match identity {
            Identity::Made(formula) => vec![row[formula.place].clone()],
            Identity::TextKey(key) => values_in(key, row),
        };
        overlap.for_each(|_, mut equals| {
            // A line that has the id of an older row will be rejected in any case.
            equals.lines.retain(|line| line.origin.is_some() || matches!(identity, Identity::TextKey(_)));
            for (line, twin) in matcher.pair(equals).pairs {
                let Some(twin) = twin.filter(|twin| key_of(&twin.row) != key_of(line.sound())) else { continue };
                twin.likeness.inspect(|&likeness| findings.add_respelt(line.number, likeness));
                lines.insert(line.number, (!twin.is_equal).then_some(twin.row));
            }
            Ok(())
        })?;
        findings.check(matcher.zeros)?;
        Ok(Self(lines))
    }

    /// Adds lines that the table holds under their own keys.
    pub fn add(&mut self, lines: Vec<u64>) {
        self.0.extend(lines.into_iter().map(|line| (line, None)));
    }

    pub fn count(&self) -> u64 {
        self.0.len() as u64
    }

    pub fn remove_from(&self, group: &mut Group) {
        if group.lines.iter().any(|line| self.0.contains_key(line)) {
            let Group { lines, rows } = std::mem::take(group);
            let revised = |(line, row)| Some((line, self.0.get(&line).map_or(Some(row), Clone::clone)?));
            (group.lines, group.rows) = lines.into_iter().zip(rows).filter_map(revised).unzip();
        }
    }
}
