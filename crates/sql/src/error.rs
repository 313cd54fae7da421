//! What is wrong with a piece of SQL, where, and how to mend it.

use std::ops::Range;

use troth_model::Undefined;

/// SQL that was refused. Nothing of it has been sent or applied.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("line {line}, column {column}: {problem}; {hint}")]
pub struct SqlError {
    pub kind: ErrorKind,
    /// The bytes of the text that are at fault. Empty when something is missing at the end.
    pub span: Range<usize>,
    /// Where the span starts, counted from 1.
    pub line: usize,
    /// In characters, counted from 1.
    pub column: usize,
    pub problem: String,
    pub hint: String,
    /// Whether a newer catalogue might make the statement valid.
    pub may_be_outdated: bool,
}

impl SqlError {
    /// Whether a value does not suit its column. A newer catalogue seldom changes that.
    pub fn is_about_a_value(&self) -> bool {
        use ErrorKind::*;
        matches!(
            self.kind,
            NotNull | TextTooLong | NumberOutOfRange | TimeOutOfRange | Forbidden | TypeMismatch | InvalidText
        )
    }
}

/// What is wrong, for programs to act on. The wording of an error may change, so nothing may depend on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorKind {
    /// The text is not SQL, or no other kind describes what is wrong with it.
    Syntax,
    /// The statement is valid SQL that Troth does not run.
    Unsupported,
    TooComplex,
    UnknownTable,
    UnknownColumn,
    /// An inserted row has more values than its table has columns.
    TooManyValues,
    /// An ON CONFLICT names no key of its table.
    UnknownKey,
    UnknownFunction,
    UnknownOperator,
    UnknownParameter,
    AmbiguousColumn,
    DuplicateColumn,
    DuplicateAlias,
    /// An ORDER BY or GROUP BY names something that the query does not select.
    InvalidColumnReference,
    /// An aggregate is where none may be, or a column is outside both GROUP BY and the aggregates.
    Grouping,
    TypeMismatch,
    /// Quoted text does not spell a value of the type that is needed.
    InvalidText,
    /// The same, for an enumeration.
    UnknownLabel,
    NulInText,
    InvalidEscape,
    InvalidArgument,
    /// A subquery that must give one value gives several.
    TooManyRows,
    NotNull,
    TextTooLong,
    NumberOutOfRange,
    TimeOutOfRange,
    Arithmetic(Undefined),
    /// A DROP without CASCADE names something that a view or a foreign key depends on.
    DependentObjects,
    /// The statement writes to one of the network's own tables.
    Forbidden,
    /// A name has come to mean something else while a transaction or a `BATCH` was under way.
    Outdated,
}

/// Why a formula has no value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ValueError {
    #[error(transparent)]
    Undefined(#[from] Undefined),
    #[error("{1}")]
    Invalid(ErrorKind, &'static str),
}

impl ValueError {
    /// For a formula of constants, which is worked out as it is read.
    #[inline(never)]
    pub(crate) fn at(self, span: Span) -> Mistake {
        match self {
            Self::Undefined(undefined) => {
                span.mistake(undefined.to_string(), "change the numbers").of(ErrorKind::Arithmetic(undefined))
            }
            Self::Invalid(kind, message) => {
                let (problem, hint) = message.split_once("; ").unwrap_or((message, "change the arguments"));
                span.mistake(problem, hint).of(kind)
            }
        }
    }
}

/// A stretch of the text, in bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Span {
    pub start: usize,
    pub end: usize,
}

impl Span {
    pub fn to(self, last: Span) -> Span {
        Span { start: self.start, end: last.end }
    }

    /// A syntax error, unless [`Mistake::of`] gives it another kind.
    pub fn mistake(self, problem: impl Into<String>, hint: impl Into<String>) -> Mistake {
        Mistake { kind: ErrorKind::Syntax, span: self, problem: problem.into(), hint: hint.into() }
    }

    pub fn unsupported(self, problem: &str, hint: &str) -> Mistake {
        self.mistake(problem, hint).of(ErrorKind::Unsupported)
    }

    /// PostgreSQL's clients would take a NUL for the end of the text, so no value and no name may hold one.
    pub fn check_no_nul(self, text: &str) -> Checked<()> {
        if text.contains('\0') {
            let hint = "remove it, or keep the value in a BYTEA column";
            return Err(self.mistake("text may not hold a NUL byte", hint).of(ErrorKind::NulInText));
        }
        Ok(())
    }

    /// Expressions are walked by recursion on a client's small stack, and a server decodes none much deeper than this.
    pub fn check_depth(self, depth: usize) -> Checked<()> {
        const DEPTH_MAX: usize = troth_model::wire::NESTING_MAX - 16;
        if depth > DEPTH_MAX {
            let problem = format!("this expression is nested more than {DEPTH_MAX} deep");
            return Err(self.mistake(problem, "drop brackets, or use IN for a long list").of(ErrorKind::TooComplex));
        }
        Ok(())
    }
}

impl From<Range<usize>> for Span {
    fn from(bytes: Range<usize>) -> Span {
        Span { start: bytes.start, end: bytes.end }
    }
}

/// An [`SqlError`] whose lines have not been counted yet.
#[derive(Debug)]
pub(crate) struct Mistake {
    kind: ErrorKind,
    span: Span,
    problem: String,
    hint: String,
}

pub(crate) type Checked<T> = Result<T, Mistake>;

impl Mistake {
    pub fn kind(&self) -> ErrorKind {
        self.kind
    }

    pub fn of(self, kind: ErrorKind) -> Mistake {
        Mistake { kind, ..self }
    }

    /// For a mistake that was found in another text, which the one at `span` refers to.
    pub fn moved_to(self, span: Span) -> Mistake {
        Mistake { span, ..self }
    }

    /// For a mistake that was found in the part of a text that begins at byte `start`.
    pub fn shifted(self, start: usize) -> Mistake {
        Mistake { span: (start + self.span.start..start + self.span.end).into(), ..self }
    }

    pub fn within(self, text: &str) -> SqlError {
        let before = text.get(..self.span.start).unwrap_or(text);
        SqlError {
            kind: self.kind,
            span: self.span.start..self.span.end,
            line: before.matches('\n').count() + 1,
            column: before.chars().rev().take_while(|&letter| letter != '\n').count() + 1,
            problem: self.problem,
            hint: self.hint,
            may_be_outdated: self.kind == ErrorKind::UnknownLabel,
        }
    }

    /// Like [`Self::within`], for a mistake that was found while a statement was looked up in a catalogue.
    pub fn in_binding(self, text: &str, is_query: bool) -> SqlError {
        use ErrorKind::*;
        let may_be_outdated = match self.kind {
            TooComplex | UnknownParameter | NulInText | InvalidEscape | InvalidArgument | Arithmetic(_) => false,
            // A column may have been widened, or have gained a default.
            NotNull | TextTooLong | NumberOutOfRange | TimeOutOfRange | Forbidden => !is_query,
            _ => true,
        };
        SqlError { may_be_outdated, ..self.within(text) }
    }
}

/// Text to quote in a message: a megabyte of input must not become a megabyte of error.
pub(crate) fn excerpt(text: &str) -> String {
    match text.char_indices().nth(48) {
        Some((end, _)) => format!("{}…", &text[..end]),
        None => text.to_owned(),
    }
}

/// The hint for a name that is not one of `known`.
pub(crate) fn one_of<'a>(known: impl IntoIterator<Item = &'a str>) -> String {
    let known: Vec<&str> = known.into_iter().collect();
    if known.is_empty() { "declare it first".to_owned() } else { format!("use one of: {}", known.join(", ")) }
}
