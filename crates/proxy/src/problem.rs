//! Errors as PostgreSQL's clients know them. Programs go by the SQLSTATE, so each says whether to try again.

use super::sqlstate;
use std::{fmt::Display, io};
use troth_client::{Error, Invalid, Unsent, words::inert};
use troth_model::{
    Reason,
    reason::{Columns, Constraint},
};
use troth_sql::SqlError;
use troth_verify::{AnswerError, Unforeseen};

pub type Checked<T> = Result<T, Problem>;

/// These are PostgreSQL's words, by which drivers know to prepare again.
const COLUMNS_CHANGED: &str = "cached plan must not change result type";
/// JDBC and postgres.js go by the routine that has raised the error.
const COLUMNS_CHANGED_ROUTINE: &str = "RevalidateCachedQuery";

#[derive(Clone, Debug)]
pub struct Problem {
    pub code: &'static str,
    /// See [`SqlError::may_be_outdated`].
    pub may_be_outdated: bool,
    /// Whether a write was refused, with no effect, because its transaction seemed to go on after it.
    pub needs_to_be_alone: bool,
    message: String,
    hint: Option<Box<str>>,
    /// In characters, counted from 1.
    position: Option<usize>,
    violation: Option<Box<Violation>>,
}

/// Programs tell by these which constraint a write has broken.
#[derive(Clone, Debug)]
struct Violation {
    constraint: Constraint,
    detail: Option<String>,
}

impl Problem {
    pub fn new(code: &'static str, message: impl Display) -> Self {
        Self {
            code,
            may_be_outdated: false,
            needs_to_be_alone: false,
            message: message.to_string(),
            hint: None,
            position: None,
            violation: None,
        }
    }

    pub fn unsupported(what: impl Display) -> Self {
        Self::new("0A000", format!("the proxy does not support {what:.100}", what = what.to_string()))
    }

    /// A change of the schema has changed a statement's columns since it was prepared.
    pub fn columns_changed() -> Self {
        Self::new("0A000", COLUMNS_CHANGED)
    }

    pub fn is_columns_changed(&self) -> bool {
        self.message == COLUMNS_CHANGED
    }

    /// In PostgreSQL's words, which some drivers look for.
    pub fn cancelled() -> Self {
        Self::new("57014", "canceling statement due to user request")
    }

    pub fn timed_out() -> Self {
        Self::new("57014", "canceling statement due to statement timeout")
    }

    pub fn protocol(message: impl Display) -> Self {
        Self::new("08P01", message)
    }

    pub fn in_sql(sql: &str, error: SqlError) -> Self {
        let SqlError { kind, span, problem, hint, may_be_outdated, .. } = error;
        let position = sql.get(..span.start).map(|before| before.chars().count() + 1);
        Self { position, may_be_outdated, ..Self::new(sqlstate::of_error(kind), problem).hint(hint) }
    }

    /// Its position would count from the first argument, and not from the start of the statement.
    pub fn in_arguments(error: SqlError) -> Self {
        Self { position: None, ..Self::in_sql("", error) }
    }

    pub fn aborted(reason: &Reason) -> Self {
        Self::new(sqlstate::of_reason(reason), format!("aborted: {reason}")).hint("begin again")
    }

    /// A broken key is told in PostgreSQL's words, from which ORMs take the constraint, its columns and their values.
    pub fn rejected(reason: &Reason) -> Self {
        let detail = |key: &Columns, verdict: String| {
            let (names, values): (Vec<_>, Vec<_>) = key.texts().unzip();
            Some(format!("Key ({})=({}) {verdict}.", names.join(", "), values.join(", ")))
        };
        let (message, detail) = match reason {
            Reason::UniqueViolation { rule, key } => (
                format!("duplicate key value violates unique constraint \"{rule}\""),
                detail(key, "already exists".into()),
            ),
            Reason::MissingParent { rule, parent, key } => (
                format!("insert or update on table \"{}\" violates foreign key constraint \"{rule}\"", rule.table),
                detail(key, format!("is not present in table \"{parent}\"")),
            ),
            Reason::StillReferenced { rule, key } => (
                format!("update or delete violates foreign key constraint \"{rule}\" on table \"{}\"", rule.table),
                detail(key, format!("is still referenced from table \"{}\"", rule.table)),
            ),
            _ => (format!("rejected: {reason}"), None),
        };
        let violation = reason.constraint().map(|rule| Violation { constraint: rule.clone(), detail }.into());
        Self { violation, ..Self::new(sqlstate::of_reason(reason), message) }
    }

    pub fn detail(&self) -> Option<&str> {
        self.violation.as_ref()?.detail.as_deref()
    }

    /// Whether a query's failure may say something about the rows that it read, and not only about the servers.
    pub fn may_depend_on_rows(&self) -> bool {
        !matches!(&self.code[..2], "53" | "57" | "58" | "XX")
    }

    /// Whether the proxy cannot read a statement, whatever the tables hold and the session has done.
    pub fn is_unreadable(&self) -> bool {
        matches!(self.code, "42601" | "0A000" | "54000" | "54001")
    }

    pub fn hint(self, hint: impl Display) -> Self {
        Self { hint: Some(hint.to_string().into()), ..self }
    }

    /// For an error that ends a transaction of which a part has committed. After one of class 40, programs would run all of it again.
    pub fn with_lasting_changes(self) -> Self {
        let stays = "its changes to the schema, and its writes before the last of them, have committed and stay";
        let code = if self.code.starts_with("40") { "2D000" } else { self.code };
        Self { code, message: format!("{}; the transaction is not undone: {stays}", self.message), ..self }
    }

    /// For a statement that came after `text` in one message.
    pub fn after(self, text: &str) -> Self {
        Self { position: self.position.map(|position| position + text.chars().count()), ..self }
    }

    /// For a problem in something other than the text that the client sent, where a position would mislead.
    pub fn within(self, place: impl Display) -> Self {
        Self { message: format!("in {place}: {}", self.message), position: None, ..self }
    }

    /// A message may quote a stranger's text, in which a zero byte would end the field and begin another.
    pub fn fields(&self, severity: &str) -> Vec<(u8, String)> {
        let fields = [(b'S', severity), (b'V', severity), (b'C', self.code), (b'M', &self.message)];
        let fields = fields.into_iter().chain(self.hint.as_deref().map(|hint| (b'H', hint)));
        let broken = self.violation.iter().map(|violation| &violation.constraint);
        let fields = fields.chain(broken.flat_map(|rule| [(b't', rule.table.as_str()), (b'n', rule.name.as_str())]));
        let fields = fields.chain(self.detail().map(|detail| (b'D', detail)));
        let fields = fields.chain(self.is_columns_changed().then_some((b'R', COLUMNS_CHANGED_ROUTINE)));
        let position = self.position.map(|position| (b'P', position.to_string()));
        fields.map(|(name, text)| (name, inert(text).into_owned())).chain(position).collect()
    }
}

impl From<Error> for Problem {
    fn from(error: Error) -> Self {
        let code = match &error {
            Error::Answer(AnswerError::Sql(error)) => {
                return Self { position: None, ..Self::in_sql("", *error.clone()) };
            }
            Error::Answer(AnswerError::Violation(reason)) => return Self::rejected(reason),
            Error::Answer(AnswerError::ColumnsChanged) => return Self::columns_changed(),
            Error::Answer(AnswerError::Unforeseen(Unforeseen::Labels | Unforeseen::Altered) | AnswerError::Erased) => {
                "40001"
            }
            Error::Timeout(_) | Error::Late(_) | Error::Stalled(_) => "58000",
            // XX001 means corrupted data, which would accuse the servers.
            Error::Refused(_) if error.is_other_version() => "58000",
            Error::Busy(_) => "53000",
            Error::Restarted(_) => "55000",
            Error::Refused(_) | Error::Fork(_) => "XX001",
            Error::Answer(AnswerError::Undefined(undefined)) => sqlstate::of_arithmetic(*undefined),
            Error::Answer(AnswerError::Invalid(kind, _)) => sqlstate::of_error(*kind),
            Error::Answer(AnswerError::Unforeseen(
                Unforeseen::Versions | Unforeseen::Keys | Unforeseen::Governance | Unforeseen::Erasure,
            )) => "0A000",
            Error::Answer(_) => "54000",
            Error::UnknownKey { .. } => "42501",
            Error::OverQuota { .. } => "53100",
            Error::Home(_) => "58030",
        };
        Self::new(code, error)
    }
}

impl From<Invalid> for Problem {
    fn from(invalid: Invalid) -> Self {
        match invalid {
            Invalid::Answer(error) => Error::Answer(error).into(),
            Invalid::Unforeseeable(_) => Self { needs_to_be_alone: true, ..Self::new("0A000", invalid) },
            other => Self::new("25000", other),
        }
    }
}

impl From<Unsent> for Problem {
    fn from(unsent: Unsent) -> Self {
        let problem = match unsent {
            Unsent::Invalid(invalid) => invalid.into(),
            Unsent::Unanswered(error) => error.into(),
            Unsent::TooLarge(error) => Self::new("54000", error),
        };
        problem.hint("nothing was sent")
    }
}

impl From<io::Error> for Problem {
    fn from(error: io::Error) -> Self {
        let code = if error.kind() == io::ErrorKind::StorageFull { "53400" } else { "58030" };
        Self::new(code, format!("the proxy cannot hold or send the rows: {error}"))
    }
}

#[test]
fn a_driver_is_told_to_prepare_again_by_the_routine_of_the_error() {
    let routine = |problem: Problem| problem.fields("ERROR").into_iter().find(|(name, _)| *name == b'R');
    assert_eq!(routine(Problem::columns_changed()), Some((b'R', "RevalidateCachedQuery".into())));
    assert_eq!(routine(Problem::unsupported("this")), None);
}
