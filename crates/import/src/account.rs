//! Which rows are a statement's account's, where their ids do not prove it.
//!
//! Such a row is *foreign*. It may be another account's, or this one's all the same: from an earlier or a colleague's
//! mapping, typed by staff, or erased. If it may be a line that is about to be added, only the user can tell.
//! The table itself remembers the answer `new`, since the account then has a row beside an older one just like it. Two
//! equal gifts of one account can look the same, so the bank's balances or the home must confirm such a pair.

use super::{
    Import,
    closings::Closings,
    likeness::{Likeness, TRIES_MAX},
    overlap::{State, Stored},
    period::Period,
    questions::describe,
    reconcile::Findings,
    snapshot::{RowVersion, Snapshot, end_of},
};
use crate::reader::meaning::{self, Fingerprint};
use anyhow::{Result, bail};
use itertools::Itertools;
use std::collections::{HashMap, HashSet};
use troth_model::{Condition, Height, Value};

/// The account's earlier rows are sought so many days before a statement, in turn.
const DAYS_BACK: [i64; 2] = [35, 400];

/// A row of the file's days that is not proven to be the account's, but has its constants or its label.
pub struct Foreign {
    pub stored: Stored,
    /// The added line that has its day and amount, and whether that has its other values too.
    pub line: Option<(u64, bool)>,
}

/// What a comparison shows of the foreign rows.
pub struct Doubts<'a> {
    period: &'a Period<'a>,
    findings: &'a Findings,
    /// The erased rows that were written together with the account's own, by their keys.
    pub proven: HashSet<Fingerprint>,
    /// The rows that may be the account's. So may any other that was written with one of them.
    pub suspects: Vec<&'a Foreign>,
    has_earlier_rows: bool,
}

/// The account's rows that were added beside foreign ones of their days and amounts.
#[derive(Default)]
struct Precedent {
    /// `None` if there is none, or else whether some such pair agrees in its other values too.
    strength: Option<bool>,
    /// What the foreign rows that agree hold apart from their times, such as a fee that both accounts pay each month.
    shared: HashSet<Fingerprint>,
}

impl Foreign {
    fn since(&self) -> i128 {
        self.stored.version.since
    }
}

impl Import<'_> {
    pub async fn doubts<'a>(
        &self,
        snapshot: Snapshot<'_>,
        period: &'a Period<'a>,
        findings: &'a Findings,
        baseline: i128,
    ) -> Result<Doubts<'a>> {
        let has_earlier_rows = !findings.foreign.is_empty() && self.has_earlier_rows(snapshot, period).await?;
        let mut doubts = Doubts { period, findings, proven: HashSet::new(), suspects: Vec::new(), has_earlier_rows };
        if findings.foreign.is_empty() {
            return Ok(doubts);
        }
        let erased = self.erased_keys(snapshot, period).await?;
        let is_erased = |it: &Foreign| erased.contains(&it.stored.key(self.table));
        // The first state has the rows of many files.
        let is_loaded = |it: &Foreign| it.since() <= end_of(Height(0));
        let is_proven = |it: &&Foreign| is_erased(it) && !is_loaded(it) && findings.own_writes.contains(&it.since());
        doubts.proven = findings.foreign.iter().filter(is_proven).map(|it| it.stored.key(self.table)).collect();
        let foreign = findings.foreign.iter().filter(|it| !doubts.proven.contains(&it.stored.key(self.table)));
        let mut writes = Vec::from_iter(foreign.into_group_map_by(|it| it.since()));
        writes.sort_by_key(|(since, _)| *since);

        let is_old = |it: &Foreign| it.since() <= baseline && period.may_have_constants(&it.stored.version.row);
        let is_new_account = period.days.is_some()
            && writes.iter().flat_map(|(_, rows)| rows).any(|it| is_old(it))
            && findings.oldest_own.is_none_or(|since| since > baseline)
            && !has_earlier_rows;
        let strongest = writes.iter().flat_map(|(_, rows)| rows).filter_map(|it| Some(it.line?.1)).max();
        let precedent = match strongest {
            Some(sought) => self.precedent(snapshot, period, sought).await?,
            None => Precedent::default(),
        };
        let last_day = findings.days.iter().rfind(|(_, day)| day.has_rows).map(|(day, _)| *day);
        let is_routine = |it: &Foreign| {
            let day = period.source.day_of(self.table, &it.stored.version.row);
            Some(day) >= last_day && findings.days.get(&day).is_none_or(|day| !day.has_lost_row)
        };
        for (_, rows) in writes {
            let is_unexplained = rows.iter().all(|it| is_erased(it) || is_loaded(it));
            let is_copy = is_copy(period, &rows, &precedent);
            let is_suspect = |it: &&Foreign| {
                it.line.is_some_and(|(_, is_equal)| is_copy || precedent.strength < Some(is_equal) || !is_routine(it))
                    || is_new_account && is_old(it)
                    || period.is_of_earlier_mapping(&it.stored.version.row)
                    || is_unexplained && is_erased(it)
            };
            doubts.suspects.extend(rows.iter().copied().filter(is_suspect));
        }
        Ok(doubts)
    }

    /// An erased row's id can no longer be made from its values.
    async fn erased_keys(&self, snapshot: Snapshot<'_>, period: &Period<'_>) -> Result<HashSet<Fingerprint>> {
        let marks = self.table.erasable_columns().map(|it| Condition::Not(Condition::IsNull(it.erased_at).into()));
        let (marks, mut keys) = (Vec::from_iter(marks), HashSet::new());
        if !marks.is_empty() {
            let visit = |version: RowVersion| {
                keys.insert(Stored { state: State::Present, version }.key(self.table));
                Ok(())
            };
            let erased = Condition::And(vec![period.whole(), Condition::Or(marks)]);
            snapshot.for_each_version(period.among(erased), visit).await?;
        }
        Ok(keys)
    }

    pub async fn has_earlier_rows(&self, snapshot: Snapshot<'_>, period: &Period<'_>) -> Result<bool> {
        let mut has_own = false;
        for (days, back) in period.days.iter().cartesian_product(DAYS_BACK) {
            let visit = |version: RowVersion| {
                has_own = has_own || period.source.by_values().is_some_and(|formula| formula.has_made(&version.row));
                Ok(())
            };
            let earlier = period.during(&(days.start() - back..=days.start() - 1));
            snapshot.for_each_version(period.among(earlier), visit).await?;
            if has_own {
                break;
            }
        }
        Ok(has_own)
    }

    /// It looks no further back once it has a pair that is as strong as the one `sought`.
    async fn precedent(&self, snapshot: Snapshot<'_>, period: &Period<'_>, sought: bool) -> Result<Precedent> {
        let (likeness, mut found) = (Likeness::new(period), Precedent::default());
        let closings = period.source.is_statement().then(|| Closings::read(self.home, self.destination(), period));
        // They are needed only by a home that has not been told itself.
        let closings = closings.transpose()?.filter(|closings| !closings.has_neighbour);
        let movement = period.source.figures.movement.as_ref();
        if closings.is_some() && movement.is_none() {
            return Ok(found);
        }
        for back in DAYS_BACK {
            let days = period.days.as_ref().map(|days| days.start() - back..=*days.end());
            let period = Period { days, ..period.clone() };
            let rows = self.rows_of(snapshot, &period.with_other_mappings()).await?;
            let mut sets = HashMap::<_, [Vec<RowVersion>; 2]>::new();
            // For each day, the part of the bank's change that the account's own rows leave unexplained.
            let mut unexplained = HashMap::new();
            period.for_each_row(&rows, self.home, |stored, is_own| {
                if let Some((movement, closings)) = movement.zip(closings.as_ref()).filter(|_| is_own) {
                    let day = period.source.day_of(self.table, &stored.version.row);
                    let Some((change, seen_at)) = day.and_then(|day| closings.change_on(day)) else { return };
                    if stored.state != State::Present || stored.version.since > end_of(seen_at) {
                        return;
                    }
                    *unexplained.entry(day).or_insert(change) -= movement.of(&stored.version.row).unwrap_or(0);
                }
                let may_be_other = |row| period.may_be_own(row) && !period.is_of_earlier_mapping(row);
                if stored.state == State::Present && (is_own || may_be_other(&stored.version.row)) {
                    sets.entry(likeness.key(&stored.version.row)).or_default()[usize::from(is_own)]
                        .push(stored.version);
                }
            })?;
            sets.retain(|(day, _), _| unexplained.get(day).is_none_or(|&rest| rest == 0));
            for (own, foreign) in
                sets.values().flat_map(|[foreign, own]| own.iter().cartesian_product(foreign.iter().take(TRIES_MAX)))
            {
                let strength = (foreign.since < own.since).then(|| likeness.of(&foreign.row, &own.row)).flatten();
                found.strength = found.strength.max(strength);
                found.shared.extend((strength == Some(true)).then(|| period.undated_meaning(&foreign.row)));
            }
            if found.strength >= Some(sought) || period.days.is_none() {
                break;
            }
        }
        Ok(found)
    }
}

/// Whether most of the rows that one transaction wrote in the file's days are lines of it, and not all of one kind.
/// It is another account's all the same if it has further rows, and the two accounts have shared all those lines before.
fn is_copy(period: &Period, rows: &[&Foreign], precedent: &Precedent) -> bool {
    let Period { table, source, .. } = *period;
    let equal = Vec::from_iter(rows.iter().filter(|it| it.line.is_some_and(|(_, is_equal)| is_equal)));
    let mut kinds = equal.iter().map(|it| meaning::of_row(table, &source.compared_places, &it.stored.version.row));
    let is_shared = |it: &&&Foreign| precedent.shared.contains(&period.undated_meaning(&it.stored.version.row));
    let is_neighbours = rows.iter().any(|it| it.line.is_none()) && equal.iter().all(is_shared);
    2 * equal.len() > rows.len() && !kinds.all_equal() && !is_neighbours
}

impl Doubts<'_> {
    /// Fails with the question, if there is one.
    pub fn ask(&self) -> Result<()> {
        let Some(Foreign { stored, line }) = self.suspects.iter().min_by_key(|it| (it.line.is_none(), it.line)) else {
            return Ok(());
        };
        let row = describe(self.period, stored.latest());
        let sign = match line {
            Some((line, true)) => format!("line {line} equals the row ({row})"),
            Some((line, false)) => format!("line {line} has the amount of the row ({row})"),
            None => format!("the table has the row ({row}) in the file's days"),
        };
        bail!(
            "{sign}, which is not known to be from this label and mapping. Give --account same if such rows are this \
             account's, as after a change to its mapping or if staff have entered them, or --account new if they are not"
        )
    }

    /// The keys of the rows that `--account same` speaks of, among those written after that version.
    pub fn adopted(&self, after: i128) -> HashSet<Fingerprint> {
        let Findings { foreign, oldest_own, .. } = self.findings;
        let mut writes = HashSet::<_>::from_iter(self.suspects.iter().map(|it| it.since()));
        if writes.is_empty() {
            writes.extend(foreign.iter().filter(|it| it.line.is_some()).map(Foreign::since));
        }
        // If the answer is about an earlier mapping, it covers all that came before the present one. If the present one has
        // written earlier days, it may be about a gift that staff have entered, and covers only the rows with the label.
        let is_of_mapping = |row: &[Value]| {
            self.period.may_have_constants(row)
                && (writes.is_empty() || !self.has_earlier_rows || self.period.has_label(row))
        };
        let is_earlier = |since: &i128| oldest_own.is_none_or(|own| *since < own);
        let covers_earlier = writes.is_empty() || writes.iter().any(is_earlier);
        let is_covered = |it: &&Foreign| {
            writes.contains(&it.since())
                || covers_earlier && is_earlier(&it.since()) && is_of_mapping(&it.stored.version.row)
        };
        let covered = foreign.iter().filter(is_covered).filter(|it| it.since() > after);
        covered.map(|it| it.stored.key(self.period.table)).collect()
    }
}
