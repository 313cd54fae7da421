//! The steps of an import that compare its file with the table: what is left to send, and whether all of it has arrived.

use super::{
    Import,
    adoption::adopt,
    keyless,
    lookalikes::Matches,
    misread,
    overlap::{Overlap, Search},
    pairing::{Answer, Matcher},
    plan::Plan,
    progress::Progress,
    repeats,
    scratch::Run,
    snapshot::{self, Snapshot},
    source::{Line, Source},
    split_day::{Cells, Edges},
    updated,
};
use anyhow::{Context, Result};
use troth_terminal::show;

/// What is known about the lines that may or may not be stored rows.
struct Answers {
    split_day: Option<Answer>,
    zeros: Option<Answer>,
    lookalikes: Option<Answer>,
}

impl Import<'_> {
    /// If the import has ended, returns the first line whose row is not in the table.
    pub async fn first_missing_line(&self, source: &Source, progress: &Progress) -> Result<Option<u64>> {
        // The record does not say which lines were bad. If any was, the exit code is 1 whatever the table holds.
        let Some(last_line) = progress.ended_at().filter(|_| progress.bad == 0) else { return Ok(None) };
        let snapshot = Snapshot::newest(self.light_client, self.table).await;
        let snapshot = snapshot.context("cannot confirm what an earlier run imported")?;
        if let Some(key) = repeats::lookup_key(self.table, &source.filled_places) {
            let lost = keyless::first_lost_line(snapshot, source, key, progress.planned_at, self.home).await?;
            if lost.is_some_and(|line| line <= last_line) {
                return Ok(lost);
            }
            let zeros = self.args.leading_zeros.or(Some(Answer::Same));
            let answers = |lookalikes| Answers { split_day: Some(Answer::Same), zeros, lookalikes: Some(lookalikes) };
            let (stated, cells) = (self.args.lookalikes, Cells::new());
            let lines = self.as_stored(source, snapshot, &cells, answers(stated.unwrap_or(Answer::New))).await?;
            let missing = repeats::first_missing_line(snapshot, key, lines.items(), last_line).await?;
            if missing.is_none() || stated.is_some() || self.has_lost_any(source, &lines, progress.planned_at).await? {
                return Ok(missing);
            }
            // Nothing that the import stored is gone, so it may have been told that the line is the row that it looks like.
            let lines = self.as_stored(source, snapshot, &cells, answers(Answer::Same)).await?;
            return repeats::first_missing_line(snapshot, key, lines.items(), last_line).await;
        }
        let after = Some(progress.planned_at).filter(|_| progress.settled_by_v1.up_to == 0);
        let places = &source.compared_places;
        let search = Search::new(places.clone(), places.clone(), after);
        let overlap = Overlap::find(snapshot, &source.lines, search, self.home).await?;
        Ok(overlap.first_missing_line()?.filter(|&line| line <= last_line))
    }

    /// Only an import with a mapping looks for its lines under other keys.
    pub fn matcher<'a>(&'a self, source: &'a Source, zeros: Option<Answer>) -> Option<Matcher<'a>> {
        Matcher::new(self.table, source, zeros).filter(|_| self.args.mapping.is_some())
    }

    /// Makes the plan, or makes again that of an earlier run. Returns `None` if that comes out differently.
    pub async fn plan(&self, source: &Source, progress: &mut Progress, remembered: &Cells) -> Result<Option<Plan>> {
        let is_resumed = progress.last_group > 0;
        if !is_resumed {
            progress.planned_at = snapshot::present_height(self.light_client).await?;
        }
        let snapshot = self.snapshot_of(progress);
        let refusal = if progress.has_begun() { "nothing more was imported" } else { "nothing was imported" };
        let split_day = self.args.split_day.or(progress.has_begun().then_some(Answer::Same));
        let (zeros, lookalikes) = (self.args.leading_zeros, self.args.lookalikes);
        let answers = Answers { split_day, zeros, lookalikes };
        let mut lines = self.as_stored(source, snapshot, remembered, answers).await.context(refusal)?;
        // The rows that version 1 stored from this very file may equal its other lines.
        if progress.settled_by_v1.up_to == 0 {
            lines = self.without_stored_keyless(source, snapshot, lines).await.context(refusal)?;
        }
        // Without a mapping, stored lines are passed over only by a plan that tries rejected ones again.
        let is_retry = !is_resumed && progress.imported > 0 && progress.settled_by_v1.up_to == 0;
        let mut plan = self.plan_of(source, lines.clone(), snapshot, is_retry).await.context(refusal)?;
        let mut hash = plan.hash(&source.filled_places)?;
        if is_resumed && progress.plan_hash != hash && self.args.mapping.is_none() {
            plan = self.plan_of(source, lines, snapshot, true).await.context(refusal)?;
            hash = plan.hash(&source.filled_places)?;
        }
        if is_resumed && progress.plan_hash != hash {
            return Ok(None);
        }
        progress.plan_hash = hash;
        progress.keeps_order = plan.keeps_order;
        if plan.stored_lines > 0 {
            self.note(&format!("The table already holds {} of the file.", show::count(plan.stored_lines, "line")));
        }
        Ok(Some(plan))
    }

    /// Whether a version that looked lines up by their ids alone made the record's plan of these lines.
    pub async fn is_planned(&self, source: &Source, progress: &Progress) -> Result<bool> {
        let plan = self.plan_of(source, source.lines.clone(), self.snapshot_of(progress), false).await?;
        Ok(plan.hash(&source.filled_places)? == progress.plan_hash)
    }

    async fn plan_of(&self, source: &Source, lines: Run<Line>, snapshot: Snapshot<'_>, is_retry: bool) -> Result<Plan> {
        Plan::make(source, lines, self.id, snapshot, is_retry || self.args.mapping.is_some(), self.home).await
    }

    fn snapshot_of(&self, progress: &Progress) -> Snapshot<'_> {
        Snapshot { light_client: self.light_client, table: self.table, height: progress.planned_at }
    }

    async fn without_stored_keyless(
        &self,
        source: &Source,
        snapshot: Snapshot<'_>,
        lines: Run<Line>,
    ) -> Result<Run<Line>> {
        let (lines, stored) = keyless::without_stored(snapshot, source, lines, self.args.lookalikes, self.home).await?;
        if let Some(first) = stored.first() {
            let count = show::count(stored.len() as u64, "line");
            self.note(&format!("Taken for equal stored rows, for lack of a key: {count}, starting with line {first}."));
        }
        Ok(lines)
    }

    /// The lines. With a mapping, those that the table holds get the keys that they have there.
    async fn as_stored(
        &self,
        source: &Source,
        snapshot: Snapshot<'_>,
        remembered: &Cells,
        Answers { split_day, zeros, lookalikes }: Answers,
    ) -> Result<Run<Line>> {
        let mut matcher = match self.matcher(source, zeros) {
            Some(matcher) if !snapshot.is_empty().await? => matcher,
            _ => return Ok(source.lines.clone()),
        };
        let overlap = Overlap::find(snapshot, &source.lines, matcher.search(None), self.home).await?;
        let mut suspects = Matches::new();
        if lookalikes != Some(Answer::New) {
            suspects.extend(updated::stored_rows(snapshot, &overlap, &mut matcher).await?);
            suspects.extend(misread::stored_rows(snapshot, &matcher, self.home).await?);
        }
        let (lines, findings) = match Edges::of(self.table, source)?.filter(|_| split_day != Some(Answer::Same)) {
            None => adopt(&overlap, &suspects, &mut matcher, |_| {}, lookalikes, self.home)?,
            Some(mut edges) => {
                let ruling = edges.rule(&overlap, &mut matcher, remembered, split_day)?;
                ruling.notes.iter().for_each(|note| self.note(note));
                let revise = |pairing: &mut _| edges.revise(&ruling, remembered, pairing);
                adopt(&overlap, &suspects, &mut matcher, revise, lookalikes, self.home)?
            }
        };
        findings.check(zeros)?;
        findings.notes().for_each(|note| self.note(&note));
        match &source.formula {
            Some(formula) => repeats::without_guessed_ids(snapshot, source, formula.place, lines, self.home).await,
            None => Ok(lines),
        }
    }
}
