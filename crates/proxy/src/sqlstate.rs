//! The SQLSTATE that PostgreSQL gives for each kind of error. No code depends on the wording of a message.

use troth_model::{Reason, Undefined};
use troth_sql::ErrorKind;

pub fn of_error(kind: ErrorKind) -> &'static str {
    match kind {
        ErrorKind::Syntax | ErrorKind::TooManyValues => "42601",
        ErrorKind::Unsupported => "0A000",
        ErrorKind::Outdated => "40001",
        ErrorKind::DependentObjects => "2BP01",
        ErrorKind::TooComplex => "54001",
        ErrorKind::UnknownTable => "42P01",
        ErrorKind::UnknownColumn => "42703",
        ErrorKind::UnknownFunction | ErrorKind::UnknownOperator => "42883",
        ErrorKind::UnknownParameter => "42P02",
        ErrorKind::AmbiguousColumn => "42702",
        ErrorKind::DuplicateColumn => "42701",
        ErrorKind::DuplicateAlias => "42712",
        ErrorKind::InvalidColumnReference | ErrorKind::UnknownKey => "42P10",
        ErrorKind::Grouping => "42803",
        ErrorKind::TypeMismatch => "42804",
        ErrorKind::InvalidText | ErrorKind::UnknownLabel => "22P02",
        ErrorKind::NulInText => "22021",
        ErrorKind::InvalidEscape => "22025",
        ErrorKind::InvalidArgument => "22023",
        ErrorKind::TooManyRows => "21000",
        ErrorKind::NotNull => "23502",
        ErrorKind::TextTooLong => "22001",
        ErrorKind::NumberOutOfRange => "22003",
        ErrorKind::TimeOutOfRange => "22008",
        ErrorKind::Forbidden => "42501",
        ErrorKind::Arithmetic(undefined) => of_arithmetic(undefined),
    }
}

pub fn of_reason(reason: &Reason) -> &'static str {
    match reason {
        Reason::Unrecognized { .. } => "23000",
        Reason::Conflict { .. } | Reason::ReadsTooOld { .. } | Reason::TableAltered { .. } => "40001",
        Reason::FutureRead { .. } | Reason::WeakKey { .. } | Reason::KeyRevoked { .. } => "22023",
        Reason::TooMuchWork { .. } | Reason::RowTooLarge { .. } | Reason::IndexKeyTooLarge { .. } => "54000",
        Reason::UnknownTable { .. } => "42P01",
        Reason::WrongColumnCount { .. } => "42601",
        Reason::UnsettableColumn { .. } => "42703",
        Reason::NotNull { .. } => "23502",
        // SQL is checked for types before it is sent, so such a value was calculated, and is out of its range.
        Reason::WrongType { expected, .. } if expected.is_time() => "22008",
        Reason::WrongType { expected, .. } if expected.is_number() => "22003",
        Reason::WrongType { .. } => "42804",
        Reason::TextTooLong { .. } | Reason::KeyNameTooLong { .. } => "22001",
        Reason::NulInText { .. } => "22021",
        Reason::UndefinedValue { why, .. }
        | Reason::UndefinedConstraint { why, .. }
        | Reason::UndefinedCondition { why, .. }
        | Reason::UndefinedGuard { why } => of_arithmetic(*why),
        Reason::CheckViolation { .. } | Reason::GroupViolation { .. } => "23514",
        Reason::UniqueViolation { .. } | Reason::KeyTaken { .. } => "23505",
        Reason::MissingParent { .. } | Reason::StillReferenced { .. } => "23503",
        Reason::GuardFailed { found } if found.are_counts() => "40001",
        Reason::GuardFailed { .. } => "P0004",
        Reason::SystemTable { .. } | Reason::NotOwner { .. } | Reason::NotMemberKey => "42501",
        Reason::KeyNotProven { .. } => "28000",
        Reason::TooManyKeys { .. } => "53400",
        Reason::OverQuota { .. } | Reason::OverCapacity { .. } => "53100",
        Reason::NotStaffKey { .. } | Reason::NotOwnKey { .. } => "42704",
        Reason::ReplacementNotAlone | Reason::ProposalNotAlone => "25001",
        Reason::TooFewConsents { .. } | Reason::TooFewApprovals { .. } => "42501",
        Reason::NoGovernance => "0A000",
        Reason::InvalidTitle { .. }
        | Reason::InvalidSite { .. }
        | Reason::InvalidWitnesses { .. }
        | Reason::WitnessBound { .. }
        | Reason::WrongChangeCount { .. }
        | Reason::MemberNamedTwice { .. }
        | Reason::InvalidQuota { .. } => "22023",
        Reason::MemberNumberTaken { .. } => "42710",
        Reason::UnknownMember { .. } | Reason::UnknownProposal { .. } => "42704",
        Reason::NoMemberLeft
        | Reason::ProposalExpired { .. }
        | Reason::AlreadyEnacted { .. }
        | Reason::ProposalSuperseded { .. }
        | Reason::SiteHasChanged { .. }
        | Reason::WitnessesHaveChanged
        | Reason::CapacityHasChanged => "55000",
        Reason::ProposalTooLarge { .. } | Reason::SchemaTooLarge => "54000",
        Reason::SchemaHasChanged => "55000",
        Reason::InvalidSchemaEdit { .. } => "42P16",
        Reason::NameTaken { .. } => "42710",
        Reason::IndexNeeded { .. } => "2BP01",
        Reason::InvalidApproval { .. } => "28000",
        Reason::ServerNamedTwice { .. } | Reason::OlderRules { .. } => "22023",
        Reason::UnknownServer { .. } => "42704",
        Reason::TooManyDropped { .. } | Reason::TooManyServers { .. } => "54000",
        Reason::ServerNotReady { .. } | Reason::TooFewServersReady { .. } | Reason::EpochHasEnded => "55000",
        Reason::NotServerKey
        | Reason::WriteRevoked { .. }
        | Reason::WriteOutOfScope { .. }
        | Reason::StatementOutOfScope
        | Reason::KeyExpired { .. } => "42501",
        Reason::InvalidScope | Reason::InvalidErasure => "22023",
        Reason::NotErasable { .. } => "42501",
        Reason::ErasureWindowClosed { .. } => "55000",
        Reason::ErasureAgainstRule { .. } => "2BP01",
        Reason::KeyOverQuota { .. } => "53100",
    }
}

pub fn of_arithmetic(undefined: Undefined) -> &'static str {
    match undefined {
        Undefined::Overflow => "22003",
        Undefined::DivisionByZero => "22012",
        Undefined::WrongType => "42804",
    }
}
