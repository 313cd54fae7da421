//! The SQLSTATE that PostgreSQL gives for each kind of error. No code depends on the wording of a message.

use troth_model::Undefined;
use troth_sql::ErrorKind;

pub fn of_error(kind: ErrorKind) -> &'static str {
    match kind {
        ErrorKind::Syntax => "42601",
        ErrorKind::Unsupported => "0A000",
        ErrorKind::TooComplex => "54001",
        ErrorKind::UnknownTable => "42P01",
        ErrorKind::UnknownColumn => "42703",
        ErrorKind::UnknownFunction => "42883",
        ErrorKind::UnknownParameter => "42P02",
        ErrorKind::AmbiguousColumn => "42702",
        ErrorKind::DuplicateColumn => "42701",
        ErrorKind::DuplicateAlias => "42712",
        ErrorKind::InvalidColumnReference => "42P10",
        ErrorKind::Grouping => "42803",
        ErrorKind::TypeMismatch => "42804",
        ErrorKind::InvalidText => "22P02",
        ErrorKind::InvalidEscape => "22025",
        ErrorKind::InvalidArgument => "22023",
        ErrorKind::NotNull => "23502",
        ErrorKind::TextTooLong => "22001",
        ErrorKind::NumberOutOfRange => "22003",
        ErrorKind::TimeOutOfRange => "22008",
        ErrorKind::Forbidden => "42501",
        ErrorKind::Arithmetic(undefined) => of_arithmetic(undefined),
    }
}

pub fn of_arithmetic(undefined: Undefined) -> &'static str {
    match undefined {
        Undefined::Overflow => "22003",
        Undefined::DivisionByZero => "22012",
        Undefined::WrongType => "42804",
    }
}
