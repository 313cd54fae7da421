//! How a run gets its plan, given what earlier runs and other imports have done.

use super::{
    Import, keyless, other_plan,
    overlap::{Overlap, Search},
    overtaken::Overtaken,
    pairing::Answer,
    plan::Plan,
    progress::Progress,
    record::{self, Record},
    repeats,
    scratch::Run,
    sender::Sender,
    snapshot::{Snapshot, holding_any, keys_per_query, values_in, written_after},
    source::{Line, Source},
    split_day::Cells,
};
use crate::reader::{self, meaning::fingerprint};
use anyhow::{Context, Result, bail, ensure};
use itertools::Itertools;
use std::{collections::HashSet, fs::File};
use troth_model::{Condition, Height};
use troth_terminal::show;

/// What a run has at hand while it makes its plan.
#[derive(Clone, Copy)]
pub struct Planning<'a> {
    pub source: &'a Source,
    pub remembered: &'a Cells,
    pub sender: &'a Sender<'a>,
    pub record: &'a Record,
}

impl Import<'_> {
    /// Imports that may spell the same lines differently take turns, since neither would see the other's unsent lines.
    pub fn wait_for_turn(&self, source: &Source) -> Result<Option<File>> {
        let name = fingerprint(&(self.destination(), source.formula.as_ref().map(|formula| &formula.label)));
        let announce =
            || self.note("Waiting for another import into this table, which may have some of the same lines.");
        self.matcher(source, None).map(|_| record::wait_for_lock(self.home, &hex::encode(name), announce)).transpose()
    }

    /// Whether a run makes a new plan in place of the record's. One that has ended does so to try its rejected lines again.
    pub async fn starts_over(&self, source: &Source, progress: &Progress) -> Result<bool> {
        if progress.last_group == 0 {
            return Ok(false);
        }
        // A new plan would take the lines of a split day for new ones once more.
        let key = repeats::key_of_all(self.table, source)?.filter(|_| self.args.split_day != Some(Answer::New));
        Ok(match (progress.ended_at(), &source.formula) {
            (Some(_), _) if progress.rejected() == 0 || progress.settled_by_v1.up_to > 0 => false,
            (Some(_), _) => (key.is_some() || progress.imported == 0) && !self.may_be_mended(source, progress).await?,
            (None, Some(formula)) => key.is_some_and(|key| key.contains(&reader::column_at(formula.place))),
            (None, None) => false,
        })
    }

    pub async fn start_over(&self, planning: Planning<'_>, progress: &mut Progress) -> Result<Plan> {
        let Planning { source, remembered, sender, record } = planning;
        let rejected = progress.ended_at().map(|_| progress.rejected());
        let began = progress.planned_at;
        let overtaken = match progress.signed() {
            [] => Overtaken::default(),
            _ => self.overtaken(source, &source.lines, progress).await?,
        };
        sender.settle_and_start_over(progress, &overtaken).await?;
        let plan = self.plan(source, progress, remembered).await?.expect("the earlier plan was dropped");
        if let Some(rejected) = rejected {
            let missing = plan.lines.items().process_results(|lines| lines.filter(|line| line.row.is_ok()).count())?;
            ensure!(
                missing as u64 <= rejected && !self.has_lost_any(source, &plan.lines, began).await?,
                "an earlier run imported this file but for {}, and some of its rows have since been deleted or changed. \
                 Nothing was imported now. To import the file afresh, delete {}",
                show::count(rejected, "rejected line"),
                record.path().display()
            );
        }
        Ok(plan)
    }

    /// Makes the first plan, or that of the record again.
    pub async fn go_on(&self, planning: Planning<'_>, progress: &mut Progress) -> Result<(Plan, Overtaken)> {
        let Planning { source, remembered, sender, record } = planning;
        let plan = self.plan(source, progress, remembered).await?.with_context(|| other_plan(record))?;
        let key = repeats::lookup_key(self.table, &source.filled_places);
        let Some(key) = key.filter(|_| progress.last_group > 0 && self.args.mapping.is_some()) else {
            return Ok((plan, Overtaken::default()));
        };
        let mut overtaken = self.overtaken(source, &plan.lines, progress).await?;
        sender.settle(progress, &overtaken).await?;
        if overtaken.count() > 0 {
            // Which of some equal lines are still to be sent is known only once nothing is on its way.
            overtaken = self.overtaken(source, &plan.lines, progress).await?;
        }
        let waiting = HashSet::<_>::from_iter(progress.waiting_lines());
        let is_unsent = |line: &Line| line.group > progress.last_group || waiting.contains(&line.number);
        let snapshot = Snapshot::newest(self.light_client, self.table).await?;
        overtaken.add(repeats::stored(snapshot, key, plan.lines.items().filter_ok(is_unsent)).await?);
        let equal =
            keyless::overtaken_lines(snapshot, source, &plan.lines, is_unsent, progress.planned_at, self.home).await?;
        // Lines with keys show that the other import's file overlaps this one.
        match (self.args.lookalikes, equal.iter().min()) {
            (stated, _) if overtaken.count() > 0 || stated == Some(Answer::Same) => overtaken.add(equal),
            (None, Some(&line)) => bail!("nothing more was imported: {}", keyless::question(line)),
            _ => {}
        }
        if overtaken.count() > 0 {
            self.note(&format!("Another import has meanwhile stored {}.", show::count(overtaken.count(), "line")));
        }
        Ok((plan, overtaken))
    }

    /// Whether the table has gained rows from elsewhere since the record's plan, which may be its rejected lines, mended.
    async fn may_be_mended(&self, source: &Source, progress: &Progress) -> Result<bool> {
        let snapshot = Snapshot::newest(self.light_client, self.table).await?;
        let (meaningful, bounded) =
            (source.compared_places.clone(), Vec::from_iter(reader::owners(self.table).map(reader::place)));
        let search = Search::new(meaningful, bounded, Some(progress.planned_at));
        let mut has_others = false;
        Overlap::find(snapshot, &source.lines, search, self.home).await?.for_each(|_, equals| {
            has_others |= equals.stored.len() as u64 > progress.imported.min(equals.lines.len() as u64);
            Ok(())
        })?;
        Ok(has_others)
    }

    /// Whether a row with the key of one of the `lines` was written `after` that height, and then deleted or changed.
    pub async fn has_lost_any(&self, source: &Source, lines: &Run<Line>, after: Height) -> Result<bool> {
        let Some(key) = repeats::lookup_key(self.table, &source.filled_places) else { return Ok(false) };
        let (snapshot, mut has_lost) = (Snapshot::newest(self.light_client, self.table).await?, false);
        let keys = lines.items().filter_map_ok(|line| Some(values_in(key, &line.row.ok()?)));
        for chunk in &keys.chunks(keys_per_query(key)) {
            let sought = holding_any(key, chunk.collect::<Result<Vec<_>, _>>()?);
            let visit = |_| {
                has_lost = true;
                Ok(())
            };
            snapshot.for_each_ended_row(Condition::And(vec![sought, written_after(after)]), visit).await?;
        }
        Ok(has_lost)
    }

    /// Those of the `lines` that others have stored under other keys since the record's plan was made.
    async fn overtaken(&self, source: &Source, lines: &Run<Line>, progress: &Progress) -> Result<Overtaken> {
        let Some(mut matcher) = self.matcher(source, self.args.leading_zeros) else { return Ok(Overtaken::default()) };
        let snapshot = Snapshot::newest(self.light_client, self.table).await?;
        let overlap = Overlap::find(snapshot, lines, matcher.search(Some(progress.planned_at)), self.home).await?;
        Overtaken::find(&overlap, &mut matcher).context("nothing more was imported")
    }
}
