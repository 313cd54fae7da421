//! The steps of an import that compare its file with the table: what is left to send, and whether all of it has arrived.

use super::{
    Import,
    closings::{Closings, Opening},
    overlap::{self, State, Stored},
    period::Period,
    progress::Progress,
    questions::{Answer, Case, describe},
    reconcile::{Findings, Terms, reconcile},
    repeats,
    scratch::Run,
    snapshot::{Snapshot, end_of, written_after},
    source::{Line, Source},
    withdrawal::Reversals,
};
use crate::reader::{self, meaning};
use anyhow::{Context, Result, bail};
use itertools::Itertools;
use std::collections::HashMap;
use troth_model::{Condition, Height, Value};

/// An account that has no row in a statement's days is sought so many days before them, in turn.
const DAYS_BACK: [i64; 2] = [35, 400];
/// A bank may move a line by so many days, as over a long weekend.
const MOVED_DAYS_MAX: i64 = 4;

/// A comparison that the user need not be asked about, or has been.
pub struct Compared<'a> {
    pub period: Period<'a>,
    pub lines: Run<Line>,
    pub findings: Findings,
    /// What the home is to remember once the lines are stored.
    pub closings: Option<Closings>,
}

impl Import<'_> {
    /// Whether the table may hold a line under another key than the line's own, or under none.
    pub fn is_compared(&self, source: &Source, progress: &Progress) -> Result<bool> {
        let Some(key) = repeats::lookup_key(self.table, &source.filled_places) else { return Ok(false) };
        let columns = Vec::from_iter(key.iter().map(|&id| (reader::place(id), &self.table.columns[id.index()])));
        let is_vague = columns.iter().any(|(_, column)| column.kind.is_text() || column.nullable);
        let is_generated = |row: &[Value]| columns.iter().any(|(n, column)| column.is_placeholder(row[*n].cell()));
        let has_generated = columns.iter().any(|(_, column)| column.has_generated_default())
            && source
                .lines
                .items()
                .process_results(|mut lines| lines.any(|line| line.row.is_ok_and(|row| is_generated(&row))))?;
        let needs_it = self.args.mapping.is_some() && is_vague || repeats::key_of_all(self.table, source)?.is_none();
        Ok(progress.settled_by_v1.up_to == 0 && (source.formula.is_some() || needs_it && !has_generated))
    }

    /// `began` is the height of the import's first plan, if it has sent anything since.
    pub async fn compare<'a>(
        &'a self,
        source: &'a Source,
        snapshot: Snapshot<'_>,
        began: Option<Height>,
        is_finished: bool,
    ) -> Result<Compared<'a>> {
        let answers = &self.args.answers;
        let period = Period::of(self.table, source, [answers.from, answers.to])?;
        let mut closings =
            source.is_statement().then(|| Closings::read(self.home, self.destination(), &period)).transpose()?;
        let opening = match &closings {
            Some(closings) => self.judge_opening(snapshot, &period, closings).await?,
            None => Opening::Unknown,
        };
        let first_day = period.days.as_ref().map(|days| *days.start());
        let heights = [began, answers.plan().map(|plan| plan.height)].into_iter().flatten();
        let equal_rows = answers.equal_rows.or(is_finished.then_some(Answer::Same));
        let mut terms = Terms {
            baseline: end_of(heights.fold(snapshot.height, Height::min)),
            continues: answers.add_all.map(|_| i64::MAX).or(first_day.filter(|_| opening == Opening::WithinDay)),
            adopts_before: 0,
            takes_equal_rows: equal_rows == Some(Answer::Same) && source.by_values().is_none(),
            ignores_zeros: answers.leading_zeros.or(equal_rows).map(|answer| answer == Answer::Same),
            doubts_references: false,
        };
        // The same account may have had other constants.
        let is_same_account = answers.account == Some(Answer::Same) && source.by_values().is_some();
        let sought = match is_same_account && source.is_statement() {
            true => Condition::And(vec![period.owner.clone(), period.whole()]),
            false => period.among(period.whole()),
        };
        let rows = self.rows_of(snapshot, &period, sought).await?;
        let (mut lines, mut findings) = reconcile(snapshot, &period, &rows, terms, self.home).await?;
        if findings.believed > 0 && equal_rows.is_none() && findings.has_copied_days() {
            terms.doubts_references = true;
            (lines, findings) = reconcile(snapshot, &period, &rows, terms, self.home).await?;
        }
        // A finished import whose lines equal rows under other ids was told that those are the account's.
        let was_same_account = is_finished && !findings.equals.is_empty() && findings.last_change == 0;
        if is_same_account || was_same_account && source.by_values().is_some() {
            terms.adopts_before = findings.oldest_own.unwrap_or(i128::MAX).min(terms.baseline + 1);
            (lines, findings) = reconcile(snapshot, &period, &rows, terms, self.home).await?;
        } else if answers.account.is_none() && !is_finished && source.by_values().is_some() {
            let is_known = closings.as_ref().is_none_or(|closings| !closings.by_day.is_empty());
            self.check_account(snapshot, &period, &findings, terms.baseline, is_known).await?;
        }
        let moved = match opening {
            Opening::Unknown if source.is_statement() => self.find_moved(snapshot, &period, &lines, &findings).await?,
            _ => None,
        };
        let case = Case {
            moved,
            period: &period,
            lines: &lines,
            findings: &findings,
            opening,
            height: snapshot.height,
            began,
            is_finished,
        };
        // A finished import of lines with keys only has its rows counted.
        if !is_finished || source.is_statement() {
            answers.check_plan(&case)?;
        }
        closings.take_if(|_| !findings.missing.is_empty() && answers.replace.is_none());
        closings.iter_mut().for_each(|closings| closings.begins_with_day = terms.continues.is_none());
        Ok(Compared { period, lines, findings, closings })
    }

    /// The `sought` rows of the period, as its reversals have left them.
    async fn rows_of(&self, snapshot: Snapshot<'_>, period: &Period<'_>, sought: Condition) -> Result<Run<Stored>> {
        let rows =
            overlap::rows(snapshot, sought, period.source.formula.as_ref().map(|it| it.place), self.home).await?;
        match Reversals::of(self.id, period) {
            Some(reversals) => reversals.apply(snapshot, period, rows, self.home).await,
            None => Ok(rows),
        }
    }

    /// A remembered balance says nothing once another import has corrected the days before it, or filled those after it.
    async fn judge_opening(&self, snapshot: Snapshot<'_>, period: &Period<'_>, closings: &Closings) -> Result<Opening> {
        let opening = closings.judge(period);
        let (Opening::Differs { day, .. }, Some(days), Some(formula)) =
            (opening, &period.days, period.source.by_values())
        else {
            return Ok(opening);
        };
        let (seen_at, first_day) = closings.basis_of(day);
        let earlier = Period { days: Some(first_day..=days.start() - 1), ..period.clone() };
        let outdates = |Stored { state, version }: Stored| {
            let is_news = match state {
                State::Gone => version.until > Some(end_of(seen_at)),
                _ => version.since > end_of(seen_at) || period.source.day_of(self.table, &version.row) > Some(day),
            };
            is_news && !formula.own_ids(&[&version.row], 0).is_empty()
        };
        let rows = self.rows_of(snapshot, &earlier, earlier.among(earlier.whole())).await?;
        Ok(if rows.items().process_results(|mut rows| rows.any(outdates))? { Opening::Unknown } else { opening })
    }

    /// A line that is new on the last stored day, with a row from just before the statement that differs only in its time.
    /// Without an opening balance, nothing else would show that the bank has moved it.
    async fn find_moved(
        &self,
        snapshot: Snapshot<'_>,
        period: &Period<'_>,
        lines: &Run<Line>,
        findings: &Findings,
    ) -> Result<Option<(u64, Stored)>> {
        let Period { table, source, .. } = *period;
        let last = findings.days.iter().rfind(|(_, day)| day.has_rows).filter(|(_, day)| day.first_added.is_some());
        let (Some((&Some(day), _)), Some(days), Some(formula)) = (last, &period.days, source.by_values()) else {
            return Ok(None);
        };
        let earlier = Period { days: Some(day - MOVED_DAYS_MAX..=days.start() - 1), ..period.clone() };
        let rows = self.rows_of(snapshot, &earlier, earlier.among(earlier.whole())).await?;
        let places = Vec::from_iter(source.compared_places.iter().copied().filter(|&n| Some(n) != source.time_place));
        let is_own = |it: &Stored| it.state != State::Gone && !formula.own_ids(&[&it.version.row], 0).is_empty();
        let by_values = |stored: Stored| (meaning::of_row(table, &places, &stored.version.row), stored);
        let mut rows: HashMap<_, _> = rows.items().filter_ok(is_own).map_ok(by_values).try_collect()?;
        let moved = |line: Line| {
            let row = line.row.ok().filter(|row| source.day_of(table, row) == Some(day))?;
            Some((line.number, rows.remove(&meaning::of_row(table, &places, &row))?))
        };
        Ok(lines.items().filter_map_ok(moved).next().transpose()?)
    }

    /// Fails if rows that are not the account's by their ids may be so all the same, under an earlier label or mapping.
    async fn check_account(
        &self,
        snapshot: Snapshot<'_>,
        period: &Period<'_>,
        findings: &Findings,
        baseline: i128,
        is_known: bool,
    ) -> Result<()> {
        let days = period.days.as_ref().filter(|_| findings.oldest_own.is_none_or(|since| since > baseline));
        let equal = findings.equals.iter().min_by_key(|(_, stored)| stored.version.since);
        let equal = equal.map(|(line, it)| {
            (it.version.since, format!("line {line} equals the row ({})", describe(period, it.latest())))
        });
        let mut sign = equal
            .or(days.and(findings.oldest_other).map(|since| (since, "the table has rows of the file's days".into())));
        if let Some(days) = days.filter(|_| sign.is_none() && !is_known && !period.constants.is_empty()) {
            let edges = [days.start(), days.end()].map(|&day| period.during(&(day..=day)));
            let elsewhere =
                period.oldest_own(snapshot, Condition::And(vec![period.owner.clone(), Condition::Or(edges.into())]));
            sign = elsewhere.await?.map(|it| {
                (it.since, format!("the label has the row ({}) with other constants", describe(period, &it.row)))
            });
        }
        let is_older = |since: &i128| *since <= baseline && findings.oldest_own.is_none_or(|own| *since < own);
        let Some((since, sign)) = sign.filter(|(since, _)| is_older(since)) else { return Ok(()) };
        for (days, back) in period.days.iter().cartesian_product(DAYS_BACK) {
            let earlier = period.among(period.during(&(days.start() - back..=days.start() - 1)));
            if period
                .oldest_own(snapshot, earlier)
                .await?
                .is_some_and(|own| own.since < since || findings.equals.is_empty())
            {
                return Ok(());
            }
        }
        bail!(
            "{sign}, but not from this label and mapping. Give --account same if such rows are this account's, as after \
             a change to its mapping, or --account new if they are not"
        )
    }

    /// If the import has ended, returns the first line whose row is not in the table.
    pub async fn first_missing_line(&self, source: &Source, progress: &Progress) -> Result<Option<u64>> {
        // The record does not say which lines were bad. If any was, the exit code is 1 whatever the table holds.
        let last_line = progress.ended_at().filter(|_| progress.bad == 0 && !source.is_statement());
        let Some(last_line) = last_line else { return Ok(None) };
        let snapshot = Snapshot::newest(self.light_client, self.table).await;
        let snapshot = snapshot.context("cannot confirm what an earlier run imported")?;
        if let Some(key) = repeats::lookup_key(self.table, &source.filled_places) {
            let is_compared = self.is_compared(source, progress)?;
            let lines = match is_compared {
                true => self.compare(source, snapshot, Some(progress.planned_at), true).await?.lines,
                false => source.lines.clone(),
            };
            return repeats::first_missing_line(snapshot, key, lines.items(), last_line, is_compared).await;
        }
        let after = Some(progress.planned_at).filter(|_| progress.settled_by_v1.up_to == 0);
        let mut first = None;
        let visit =
            |rows: usize, lines: Vec<Line>| first = first.into_iter().chain(lines.get(rows).map(|it| it.number)).min();
        self.count_equal_rows(source, snapshot, &source.compared_places, after, visit).await?;
        Ok(first.filter(|&line| line <= last_line))
    }

    /// Visits each set of equal lines, with the number of present rows that equal them and were written `after` that height.
    /// It reads the rows that lie within the file's values at the `bounded` places.
    pub async fn count_equal_rows(
        &self,
        source: &Source,
        snapshot: Snapshot<'_>,
        bounded: &[usize],
        after: Option<Height>,
        mut visit: impl FnMut(usize, Vec<Line>),
    ) -> Result<()> {
        let bounds = overlap::bounds(&source.lines, bounded.iter().copied())?;
        let sought = Condition::And([bounds].into_iter().chain(after.map(written_after)).collect());
        let rows = overlap::rows(snapshot, sought, None, self.home).await?;
        Ok(overlap::for_each_set(
            self.table,
            &source.compared_places,
            (&rows, &source.lines),
            self.home,
            |rows, lines| {
                visit(rows.iter().filter(|stored| stored.state == State::Present).count(), lines);
                Ok(())
            },
        )?)
    }
}
