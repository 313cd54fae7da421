//! What an import must ask before it follows a comparison, and the user's answers.

use super::{
    opening::Opening,
    overlap::Stored,
    period::Period,
    reconcile::{COPIES_MIN, Findings},
    scratch::Run,
    snapshot::end_of,
    source::{Line, Source},
};
use crate::reader::{
    self,
    balances::{self, Money},
    meaning::fingerprint,
};
use anyhow::{Context, Result, bail, ensure};
use itertools::Itertools;
use std::{fmt, str::FromStr};
use troth_model::{Datum, Decimal, Height, Type, Value, time::DAY};
use troth_terminal::show;

/// A question shows so many added lines. It shows every missing row, since those may be withdrawn.
const LINES_SHOWN: usize = 20;
const HEADING: &str = "Statements";

#[derive(clap::Args)]
#[group(skip)]
pub struct Answers {
    /// What the file's amounts must add up to, as it writes them: money in, less money out
    #[arg(long, value_name = "AMOUNT", value_parser = total, allow_negative_numbers = true, help_heading = HEADING)]
    pub total: Option<Money>,
    /// The statement's first day, such as 2026-03-01 [default: that of its first line]
    #[arg(long, value_name = "DAY", value_parser = day, help_heading = HEADING)]
    pub from: Option<i64>,
    /// Its last day [default: that of its last line]
    #[arg(long, value_name = "DAY", value_parser = day, help_heading = HEADING)]
    pub to: Option<i64>,
    /// Follow the plan that was shown: withdraw the missing rows, and add the new lines
    #[arg(long, value_name = "PLAN", conflicts_with_all = ["add", "add_all"], help_heading = HEADING)]
    pub replace: Option<PlanId>,
    /// Add the new lines of the plan that was shown, and leave the missing rows
    #[arg(long, value_name = "PLAN", conflicts_with = "add_all", help_heading = HEADING)]
    pub add: Option<PlanId>,
    /// Add every line, even one that equals a stored row, since the file goes on where another ended
    #[arg(long, value_name = "PLAN", help_heading = HEADING)]
    pub add_all: Option<PlanId>,
    /// Whether rows of the statement's days that another mapping or staff have written are of the same account [default: ask]
    #[arg(long, value_enum, value_name = "WHICH", help_heading = HEADING)]
    pub account: Option<Answer>,
    /// Whether a line is the stored row that has its values, but another reference, or none, or was edited [default: ask if in doubt]
    #[arg(long, value_enum, value_name = "WHICH")]
    pub equal_rows: Option<Answer>,
    /// Whether a line with the key or reference 7 is the stored row with 007, or the reverse [default: ask]
    #[arg(long, value_enum, value_name = "WHICH")]
    pub leading_zeros: Option<Answer>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Answer {
    Same,
    New,
}

/// Names a plan by the height of the table that it was made from, and by its file. An answer thus stays good while the
/// import itself changes the table, from any home, and covers no change that the user has not seen.
#[derive(Clone, Copy, PartialEq)]
pub struct PlanId {
    pub height: Height,
    file: u16,
}

/// A comparison, with all that bears on its questions.
pub struct Case<'a> {
    pub period: &'a Period<'a>,
    pub lines: &'a Run<Line>,
    pub findings: &'a Findings,
    pub opening: Opening,
    /// A new line, and the row before the statement's first day that it may be.
    pub moved: Option<(u64, Stored)>,
    pub height: Height,
    /// The height of this import's first plan, if it has sent anything.
    pub began: Option<Height>,
    /// An earlier run has stored all of the file.
    pub is_finished: bool,
}

impl Answers {
    pub fn plan(&self) -> Option<PlanId> {
        self.replace.or(self.add).or(self.add_all)
    }

    /// Holds the file to `--total`, and refuses an answer that was given for another.
    pub fn check_file(&self, source: &Source) -> Result<()> {
        if let Some(stated) = self.total {
            let totals = &source.figures.totals;
            let found = *totals.first().context("--total needs a column of amounts, and none is imported")?;
            let is_met = totals.contains(&stated);
            let [stated, found] = [stated, found].map(balances::shown);
            ensure!(
                is_met,
                "the amounts add up to {found}, but --total is {stated}. The file may be cut off, or hold a row of totals, \
                 or have lost an amount or a sign"
            );
        }
        let is_own = |plan: PlanId| plan == self.plan_at(source, plan.height);
        ensure!(self.plan().is_none_or(is_own), "that plan is another file's or period's; run this without it");
        ensure!(
            self.replace.is_none() || source.unreadable_lines == 0 && source.unreadable_rest.is_none(),
            "--replace would withdraw the rows of the lines that cannot be read; mend those"
        );
        Ok(())
    }

    /// Fails if nothing would show that the statement is cut or misread.
    pub fn check_control(&self, Source { figures, options, .. }: &Source) -> Result<()> {
        ensure!(
            figures.has_balances || figures.totals.is_empty() || self.total.is_some() || options.unchecked,
            "the statement has no running balance, so nothing shows that it is whole. Give --total with the bank's own \
             sum of money in less money out, or --balance with the name of its column of balances, or --unchecked to do \
             without"
        );
        Ok(())
    }

    /// Fails with the plan and the possible answers, unless the file merely adds later lines or the user has answered.
    pub fn check_plan(&self, case: &Case) -> Result<()> {
        let Case { period, findings, .. } = *case;
        if case.is_finished && findings.added == 0 && self.replace.is_none() {
            return Ok(());
        }
        if let (Some((line, stored)), None) = (&findings.but_for_zeros, self.leading_zeros.or(self.equal_rows)) {
            bail!(
                "line {line} equals the stored row ({}), whose key or reference differs only in its zeros. Give \
                 --leading-zeros same if such lines are those rows, or --leading-zeros new if they are further ones",
                describe(period, stored.latest())
            );
        }
        if let (Some((line, stored)), None, None) =
            (findings.equals.first_key_value(), self.equal_rows, period.source.by_values())
        {
            bail!(
                "stored rows under other references or keys equal {}: line {line} equals ({}). Give --equal-rows same if \
                 such lines are those rows, or --equal-rows new if they are further ones",
                show::count(findings.equals.len() as u64, "line"),
                describe(period, stored.latest())
            );
        }
        if let (Some((line, stored)), None) = (&findings.like_edited, self.equal_rows) {
            bail!(
                "line {line} equals the row ({}), but only since staff have edited that row, whose own line is of \
                 another day. Give --equal-rows same if the line is that one, corrected, or --equal-rows new if it is a \
                 further one",
                describe(period, stored.latest())
            );
        }
        let is_current = |height: &Height| *height <= case.height && findings.last_change <= end_of(*height);
        let differs = matches!(case.opening, Opening::Differs { .. });
        let is_answered =
            self.plan().is_some_and(|plan| is_current(&plan.height)) && !(differs && self.replace.is_some());
        let doubts = case.doubts();
        if doubts.is_empty() || is_answered {
            return Ok(());
        }
        let plan = self.plan_at(period.source, case.began.filter(is_current).unwrap_or(case.height));
        let mut text = vec![doubts.join(", and ") + ".", findings.summary()];
        let missing = |stored: &Stored| format!("  missing  {}", describe(period, stored.latest()));
        text.extend(findings.missing.iter().map(missing));
        let last_day = findings.days.iter().rfind(|(_, day)| day.has_rows).map(|(day, _)| *day);
        let is_shown =
            |line: &Line| line.row.as_ref().is_ok_and(|row| Some(period.source.day_of(period.table, row)) <= last_day);
        for line in case.lines.items().filter_ok(is_shown).take(LINES_SHOWN) {
            let line = line?;
            text.push(format!("  added    {}  (line {})", describe(period, line.sound()), line.number));
        }
        text.push("If this file begins too late to show a change, or a line has moved into it from an earlier day, import an export that begins earlier. Otherwise run the same command with one of these:".into());
        if differs {
            text.push("  --from DAY  if the statement begins on an earlier day than its first line".into());
        } else if !findings.missing.is_empty() {
            text.push(format!(
                "  --replace {plan}  if the file is right: the missing rows are withdrawn, and the new lines added"
            ));
        }
        if findings.foreign.iter().any(|it| it.line.is_some()) && self.account.is_none() {
            text.push(
                "  --account same  if staff or another mapping have already entered some of the new lines".into(),
            );
        }
        text.push(format!("  --add {plan}  to add the new lines, and leave every stored row as it is"));
        if findings.days.values().any(|day| day.first_unsure.is_some()) && case.began.is_none_or(|it| it == plan.height)
        {
            text.push(format!(
                "  --add-all {plan}  only if no line of the file was imported before: even the kept ones are added"
            ));
        }
        bail!(text.join("\n"))
    }

    fn plan_at(&self, source: &Source, height: Height) -> PlanId {
        let [high, low, ..] = fingerprint(&(source.digest, self.from, self.to, height));
        PlanId { height, file: u16::from_be_bytes([high, low]) }
    }
}

impl Case<'_> {
    fn doubts(&self) -> Vec<String> {
        let Self { period: Period { source, days: period, .. }, findings, .. } = *self;
        let mut doubts = Vec::new();
        if let Opening::Differs { opening, day, closing } = self.opening {
            doubts.push(format!(
                "the file opens at {}, but {} closed at {}: an earlier line has changed, or a statement is missing or was cut",
                balances::shown(opening),
                Datum::Date(day * DAY),
                balances::shown(closing)
            ));
        }
        if let Some((line, stored)) = &self.moved {
            let row = describe(self.period, stored.latest());
            doubts.push(format!(
                "line {line} is new on the last stored day, and may be the row ({row}) with another date"
            ));
        }
        // Among lines with keys, those with none are held to the table only where the file overlaps it.
        if !(source.is_statement() || source.formula.is_none() && findings.has_keyless_line && findings.kept > 0) {
            return doubts;
        }
        if !findings.missing.is_empty() {
            doubts.push(format!(
                "the file lacks {} of its days",
                show::count(findings.missing.len() as u64, "stored row")
            ));
        }
        let held = Vec::from_iter(findings.days.iter().filter(|(_, day)| day.has_rows).map(|(day, _)| *day));
        let [start, end] = [period.as_ref().map(|days| *days.start()), period.as_ref().map(|days| *days.end())];
        // The exports that gave the first and the last of the stored days may have split those.
        let is_complete =
            |day: &Option<i64>| Some(day) < held.last() && (day > &held[0] || *day == held[0] && *day == start);
        if let Some(line) =
            findings.days.iter().filter(|(day, _)| is_complete(day)).find_map(|(_, day)| day.first_added)
        {
            doubts.push(format!("line {line} is new on a day that was already complete"));
        } else if let Some(line) = findings.returning.filter(|_| !held.is_empty() && !self.is_finished) {
            doubts
                .push(format!("line {line} equals a row that has been withdrawn, so the file may be an older export"));
        } else if self.is_finished && findings.added > 0 {
            doubts.push(
                "an earlier run imported this file, and some of its rows have since been deleted or changed".into(),
            );
        }
        // A balance tells only if it can be held to an earlier one. Otherwise several different lines must.
        let may_be_rest = |day| {
            !source.figures.has_balances && [start, end, None].contains(day)
                || self.opening == Opening::Unknown && *day == start && findings.days[day].kinds_kept < COPIES_MIN
        };
        if let [day] = &held[..]
            && let Some(line) = findings.days[day].first_unsure.filter(|_| may_be_rest(day))
        {
            doubts.push(format!(
                "line {line} equals a stored row, but the overlap is just one day, so it may be a further one"
            ));
        }
        doubts
    }
}

impl Findings {
    pub fn summary(&self) -> String {
        format!("Kept {}, added {}, missing {}.", self.kept, self.added, self.missing.len())
    }
}

/// The values that the file gives, on one line.
pub fn describe(Period { table, source, .. }: &Period, row: &[Value]) -> String {
    let places = source.compared_places.iter().filter(|place| !source.constant_places.contains(place));
    let values = places.map(|&place| Datum::new(&table.declared()[place].kind, row[place].cell()).to_string());
    values.map(|value| value.escape_debug().to_string()).join(", ")
}

fn total(text: &str) -> Result<Money, &'static str> {
    Decimal::parse(text).and_then(balances::money).ok_or("write a plain number, such as -1250.50")
}

fn day(text: &str) -> Result<i64, &'static str> {
    let day = Type::Date.parse_literal(text).and_then(|day| reader::day_of(&day, &Type::Date, &Default::default()));
    day.ok_or("write a day such as 2026-03-01")
}

impl FromStr for PlanId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(height, file): (&str, _)| {
            Some(Self { height: Height(height.parse().ok()?), file: u16::from_str_radix(file, 16).ok()? })
        };
        text.split_once('-')
            .and_then(parse)
            .ok_or("run the command without this option, and it shows the plan and its name")
    }
}

impl fmt::Display for PlanId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}-{:04x}", self.height.0, self.file)
    }
}
