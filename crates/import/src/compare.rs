//! The steps of an import that compare its file with the table: what is left to send, and whether all of it has arrived.

use super::{
    Import,
    closings::Closings,
    opening::Opening,
    overlap::{self, State, Stored},
    period::Period,
    progress::Progress,
    questions::{Answer, Case},
    reconcile::{Findings, Terms, reconcile},
    repeats,
    scratch::Run,
    snapshot::{Snapshot, end_of, written_after},
    source::{Line, Source},
    withdrawal::Reversals,
};
use crate::reader::{self, meaning::Fingerprint};
use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use std::collections::{HashMap, HashSet};
use troth_model::{Condition, Height, Value};

/// A bank may move a line by so many days, as over a long weekend.
const MOVED_DAYS_MAX: i64 = 4;

/// A comparison that the user need not be asked about, or has been.
pub struct Compared<'a> {
    pub period: Period<'a>,
    pub lines: Run<Line>,
    pub findings: Findings,
    pub opening: Opening,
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
        let heights = [began, answers.plan().map(|plan| plan.height)].into_iter().flatten();
        let baseline = heights.fold(snapshot.height, Height::min);
        let rows = self.candidates(snapshot, &period).await?;
        let opening = match &closings {
            Some(closings) => self.judge_opening(snapshot, (&period, &rows), closings, end_of(baseline)).await?,
            None => Opening::Unknown,
        };
        let split_day = match (opening, &period.days) {
            (Opening::WithinDay(morning), Some(days)) => Some((*days.start(), morning)),
            _ => None,
        };
        let mut terms = Terms {
            baseline: end_of(baseline),
            split_day,
            adds_all: answers.add_all.is_some(),
            adopted: HashSet::new(),
            equal_rows: answers.equal_rows.or(is_finished.then_some(Answer::Same)),
            ignores_zeros: None,
            doubts_references: false,
        };
        terms.ignores_zeros = answers.leading_zeros.or(terms.equal_rows).map(|answer| answer == Answer::Same);
        let (mut lines, mut findings) = reconcile(snapshot, &period, &rows, &terms, self.home).await?;
        terms.doubts_references = findings.believed > 0 && terms.equal_rows.is_none() && findings.has_copied_days();
        terms.adopted = self.adopted(snapshot, &period, (&findings, &terms), baseline, is_finished).await?;
        if terms.doubts_references || !terms.adopted.is_empty() {
            (lines, findings) = reconcile(snapshot, &period, &rows, &terms, self.home).await?;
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
        // Rows that the user leaves on the first of several days are of its morning. Any others may be later than the file.
        let left = if answers.replace.is_none() { &findings.missing[..] } else { &[] };
        let first_day = period.days.as_ref().filter(|days| days.start() < days.end()).map(|days| *days.start());
        closings.take_if(|_| {
            left.iter().any(|it| first_day.is_none() || source.day_of(self.table, &it.version.row) != first_day)
        });
        let begins_with_day = split_day.is_none() && !terms.adds_all && left.is_empty();
        if let Some(closings) = &mut closings {
            closings.begins_with_day = begins_with_day;
            closings.has_neighbour |= answers.account == Some(Answer::New) && !findings.foreign.is_empty();
        }
        Ok(Compared { period, lines, findings, opening, closings })
    }

    /// The rows that may be the file's lines. An account may have had other constants under an earlier mapping. If it has
    /// no earlier rows under the present ones, even its fund may have been another.
    async fn candidates(&self, snapshot: Snapshot<'_>, period: &Period<'_>) -> Result<Run<Stored>> {
        match period.source.by_values() {
            Some(_) if self.has_earlier_rows(snapshot, period).await? => {
                self.rows_of(snapshot, &period.with_other_mappings()).await
            }
            Some(_) => self.rows_of(snapshot, &period.with_any_constants()).await,
            None => self.rows_of(snapshot, period).await,
        }
    }

    /// The rows of the period, as its reversals have left them.
    pub async fn rows_of(&self, snapshot: Snapshot<'_>, period: &Period<'_>) -> Result<Run<Stored>> {
        let id = period.source.formula.as_ref().map(|it| it.place);
        let rows = overlap::rows(snapshot, period.among(period.whole()), id, self.home).await?;
        match Reversals::of(self.id, period) {
            Some(reversals) => reversals.apply(snapshot, period, rows, self.home).await,
            None => Ok(rows),
        }
    }

    /// The keys of the foreign rows that are the account's. It fails if the user must say which those are.
    async fn adopted(
        &self,
        snapshot: Snapshot<'_>,
        period: &Period<'_>,
        (findings, terms): (&Findings, &Terms),
        baseline: Height,
        is_finished: bool,
    ) -> Result<HashSet<Fingerprint>> {
        let doubts = self.doubts(snapshot, period, findings, terms.baseline).await?;
        // A finished import whose lines are like foreign rows was told that those are the account's.
        let was_same = is_finished && findings.last_change == 0 && findings.foreign.iter().any(|it| it.line.is_some());
        let mut adopted = match self.args.answers.account.or(was_same.then_some(Answer::Same)) {
            // The import's own corrections must not change which rows the answer speaks of.
            Some(Answer::Same) if baseline < snapshot.height => {
                let then = Snapshot { height: baseline, ..snapshot };
                let rows = self.candidates(then, period).await?;
                let (_, earlier) = reconcile(then, period, &rows, terms, self.home).await?;
                let mut adopted = self.doubts(then, period, &earlier, terms.baseline).await?.adopted(i128::MIN);
                adopted.extend(doubts.adopted(terms.baseline));
                adopted
            }
            Some(Answer::Same) => doubts.adopted(i128::MIN),
            None if !is_finished => doubts.ask().map(|()| HashSet::new())?,
            _ => HashSet::new(),
        };
        adopted.extend(doubts.proven);
        Ok(adopted)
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
        let rows = self.rows_of(snapshot, &earlier).await?;
        let is_own = |it: &Stored| it.state != State::Gone && formula.has_made(&it.version.row);
        let by_values = |stored: Stored| (period.undated_meaning(&stored.version.row), stored);
        let mut rows: HashMap<_, _> = rows.items().filter_ok(is_own).map_ok(by_values).try_collect()?;
        let moved = |line: Line| {
            let row = line.row.ok().filter(|row| source.day_of(table, row) == Some(day))?;
            Some((line.number, rows.remove(&period.undated_meaning(&row))?))
        };
        Ok(lines.items().filter_map_ok(moved).next().transpose()?)
    }

    /// Fails if more rows that equal some lines have been written since the import `began` than the file has.
    pub async fn check_not_doubled(&self, source: &Source, began: Option<Height>) -> Result<()> {
        let (snapshot, mut doubled) = (self.newest_snapshot().await?, Vec::new());
        let visit = |rows: usize, lines: Vec<Line>| {
            doubled.extend(lines.first().filter(|_| rows > lines.len()).map(|line| line.number));
        };
        self.count_equal_rows(source, snapshot, &source.compared_places, began, visit).await?;
        ensure!(
            doubled.is_empty(),
            "the file was imported, but others have meanwhile written equal rows, so these lines may be stored twice: {}",
            doubled.iter().sorted().join(", ")
        );
        Ok(())
    }

    /// If the import has ended, returns the first line whose row is not in the table.
    pub async fn first_missing_line(&self, source: &Source, progress: &Progress) -> Result<Option<u64>> {
        // The record does not say which lines were bad. If any was, the exit code is 1 whatever the table holds.
        let last_line = progress.ended_at().filter(|_| progress.bad == 0 && !source.is_statement());
        let Some(last_line) = last_line else { return Ok(None) };
        let snapshot = self.newest_snapshot().await;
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
