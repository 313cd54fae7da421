//! The functions that only the client evaluates, each with its signature. They mean what they do in PostgreSQL 15, in UTC
//! and in the locale `C.utf8`. The proxy's catalogue queries use them too.

pub mod convert;
mod exponential;
pub mod format;
pub mod number;
mod text;
pub mod time;

use troth_model::{Alphabet, Type};

use crate::{ErrorKind, Kind, Operand, ValueError};

/// The longest text that a function may make.
const TEXT_BYTES_MAX: usize = 1 << 20;

pub type Computed<T = Operand> = Result<T, ValueError>;

/// One signature of a function. Of two that fit a call equally well, PostgreSQL prefers the one that is listed first.
#[derive(Debug)]
pub struct Builtin {
    /// With spaces between. A name that starts with `#` is for the binder's own use.
    names: &'static str,
    pub parameters: &'static [Class],
    pub result: Class,
    /// It is never given a NULL.
    body: fn(&[Operand]) -> Computed,
}

/// A type in a signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    Boolean,
    Integer,
    Numeric,
    Float,
    Text,
    Bytes,
    Date,
    Timestamp,
    TimestampTz,
    Interval,
}

const fn define(
    names: &'static str,
    parameters: &'static [Class],
    result: Class,
    body: fn(&[Operand]) -> Computed,
) -> Builtin {
    Builtin { names, parameters, result, body }
}

impl Builtin {
    /// The signatures of the function `name` that take `count` arguments.
    pub fn all_named(name: &str, count: usize) -> impl Iterator<Item = &'static Builtin> {
        let all = [text::ALL, number::ALL, time::ALL, format::ALL].into_iter().flatten();
        all.filter(move |one| one.parameters.len() == count && one.is_named(name))
    }

    /// The same signature for the letters of `alphabet`. This one is for those of Unicode.
    pub(crate) fn within(&'static self, alphabet: Alphabet) -> &'static Builtin {
        let is_same =
            |one: &&Builtin| one.names.strip_prefix('#') == Some(self.names) && one.parameters == self.parameters;
        text::IN_ASCII.iter().find(is_same).filter(|_| alphabet == Alphabet::Ascii).unwrap_or(self)
    }

    pub(crate) fn is_named(&self, name: &str) -> bool {
        self.names.split(' ').any(|own| own == name)
    }

    pub fn apply(&self, arguments: &[Operand]) -> Computed {
        if arguments.iter().any(Operand::is_null) { Ok(Operand::Null) } else { (self.body)(arguments) }
    }
}

impl PartialEq for Builtin {
    fn eq(&self, other: &Self) -> bool {
        (self.names, self.parameters) == (other.names, other.parameters)
    }
}

impl Eq for Builtin {}

impl Class {
    pub fn kind(self) -> Kind {
        match self {
            Class::Boolean => Kind::BOOLEAN,
            Class::Integer => Kind::INTEGER_32,
            Class::Numeric => Kind::Numeric,
            Class::Float => Kind::Float,
            Class::Text => Kind::TEXT,
            Class::Bytes => Kind::Of(Type::Bytes),
            Class::Date => Kind::Date,
            Class::Timestamp => Kind::Of(Type::TimeWithoutZone),
            Class::TimestampTz => Kind::TIME,
            Class::Interval => Kind::Interval,
        }
    }

    /// Whether a value of type `kind` is just of this type. `None` if it does not even convert to it without a cast.
    pub(crate) fn fit(self, kind: &Kind) -> Option<bool> {
        match self {
            Class::Text if kind.is_text() || kind.is_char() => Some(true),
            Class::Numeric if *kind == Kind::WholeNumeric => Some(true),
            _ => (kind.with(&self.kind()) == Some(self.kind())).then(|| *kind == self.kind()),
        }
    }
}

pub fn invalid(problem: &'static str) -> ValueError {
    ValueError::Invalid(ErrorKind::InvalidArgument, problem)
}

fn unsupported(problem: &'static str) -> ValueError {
    ValueError::Invalid(ErrorKind::Unsupported, problem)
}

/// Call it before making a text of this many bytes.
pub fn check_length(bytes: usize) -> Computed<()> {
    let too_long = ValueError::Invalid(ErrorKind::TooComplex, "a function may make at most 1 MiB of text");
    if bytes > TEXT_BYTES_MAX { Err(too_long) } else { Ok(()) }
}
