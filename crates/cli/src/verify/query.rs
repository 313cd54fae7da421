//! What the query of a saved answer means. The file's author names its dialect, and that must not change what a reader is told.

use crate::show;
use anyhow::{Context, Result, bail, ensure};
use std::mem;
use troth_client::{PagedQuery, TransactionBuilder};
use troth_model::{Alphabet, Catalogue, Datum, Height, Moment, Timestamp};
use troth_sql::{Command, Dialect, ErrorKind, Meaning, Plan};

pub struct SavedQuery<'a> {
    pub dialect: Dialect,
    /// Without comments, so that what is checked is the very text that is shown.
    pub sql: &'a str,
    pub parameters: &'a [Datum],
    /// That of the first reply.
    pub catalogue: &'a Catalogue,
}

impl SavedQuery<'_> {
    /// Fails unless it is a query, and asks what the `expected` text with those values asks today.
    pub fn command(&self, expected: Option<(&str, &[Datum])>) -> Result<Command> {
        let Self { dialect, sql, parameters, catalogue } = *self;
        ensure!(
            dialect >= Dialect::V5 || catalogue.rules().alphabet() == Alphabet::Ascii,
            "it claims to be of a release that could not read a network under these rules"
        );
        let mut command = troth_sql::parse_in(dialect, sql, parameters, catalogue)?;
        if let Some((text, values)) = expected {
            // Two texts can have one plan, and yet name different things.
            let expected = self.check_is_expected(command.clone(), text, values)?;
            plan_of(&mut command)?.meaning.extend(&expected);
        } else if troth_sql::parse_in_unicode(dialect, sql, parameters, catalogue).as_ref() != Ok(&command) {
            show::note(
                "This answer is in the format of Troth 0.2, in which only ASCII letters have a case or a class.",
            );
        }
        if named_time(plan_of(&mut command)?).is_some() && dialect == Dialect::V1 {
            show::note(
                "This answer is in the format of Troth 0.1, whose AS OF leaves out the writes during the second that it names.",
            );
        }
        Ok(command)
    }

    /// Earlier releases read a view as if the network had been founded with the columns of that day.
    pub fn has_misread_view(&self) -> Result<bool> {
        let parse_by = |catalogue| troth_sql::parse_in(self.dialect, self.sql, self.parameters, catalogue);
        Ok(self.dialect < Dialect::V4
            && parse_by(&Catalogue::decode(self.catalogue.bytes())?) != parse_by(self.catalogue))
    }

    /// Returns the meaning of the expected `text`.
    fn check_is_expected(&self, mut saved: Command, text: &str, values: &[Datum]) -> Result<Meaning> {
        let Self { dialect, sql, catalogue, .. } = *self;
        let time = named_time(plan_of(&mut saved)?);
        plan_of(&mut saved)?.meaning = Meaning::EMPTY;
        let meaning_if_same = |mut expected: Command| {
            let meaning = mem::take(&mut plan_of(&mut expected).ok()?.meaning);
            (expected == saved).then_some(meaning)
        };
        let in_dialect = troth_sql::parse_in(dialect, text, values, catalogue).context("in --expect")?;
        let Some(meaning) =
            troth_sql::parse_in_unicode(dialect, text, values, catalogue).ok().and_then(meaning_if_same)
        else {
            ensure!(
                meaning_if_same(in_dialect).is_none(),
                "it is in the format of Troth 0.2, in which only ASCII letters have a case or a class, so --expect may mean \
                 other rows today; ask again AS OF the same height, or leave out --expect and read the query that is shown"
            );
            bail!("it answers another query than the one expected, or has other parameters: {sql:.200}");
        };
        let mut today = match troth_sql::parse(text, values, catalogue) {
            // A word that has been reserved since changes no meaning.
            Err(error) if dialect == Dialect::V1 && error.kind == ErrorKind::Syntax && time.is_none() => {
                return Ok(meaning);
            }
            today => today.context("in --expect")?,
        };
        if let Some(time) = time {
            ensure!(
                named_time(plan_of(&mut today)?) == Some(time),
                "it is in the format of Troth 0.1, and leaves out the writes during the second that --expect names; \
                 to accept the start of that second, expect AS OF '{}'",
                troth_model::time::format(time.int() / 1000).replace('Z', ".0001Z")
            );
        }
        Ok(meaning)
    }
}

/// How the query was asked, which no file records. It decides the scans of a compound query, and never its rows.
#[derive(Clone, Copy)]
pub enum Origin {
    Alone,
    /// A query of a transaction does not begin again for a materialized view.
    Transaction,
    /// Troth 0.3 pinned a query at the height of its own `AS OF` if it planned it again.
    PinnedByItself,
}

impl Origin {
    pub fn likely(command: &Command) -> &'static [Self] {
        match command {
            Command::Select(Plan { compound: Some(_), as_of, .. })
            | Command::Explain(Plan { compound: Some(_), as_of, .. }) => match as_of {
                Moment::Now => &[Self::Alone, Self::Transaction],
                _ => &[Self::Alone, Self::PinnedByItself],
            },
            _ => &[Self::Alone],
        }
    }

    pub fn reading(self, command: &Command, catalogue: &Catalogue) -> Result<PagedQuery> {
        let alone = || PagedQuery::of_query(command.clone(), catalogue);
        Ok(match self {
            Self::Alone => alone()?,
            Self::Transaction => TransactionBuilder::default().run(command.clone(), catalogue)?.expect("a query reads"),
            // A query that names its moment keeps that, whatever the height.
            Self::PinnedByItself => alone()?.pinned_at(Height(0)),
        })
    }
}

fn plan_of(command: &mut Command) -> Result<&mut Plan> {
    let (Command::Select(plan) | Command::Explain(plan)) = command else { bail!("the query is not a SELECT") };
    Ok(plan)
}

/// The time that the query's `AS OF` names.
fn named_time(plan: &Plan) -> Option<Timestamp> {
    if let Moment::Time(time) = plan.as_of { Some(time) } else { None }
}
