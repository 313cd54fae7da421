//! Why a transaction was aborted or rejected: a code and typed fields.
//!
//! The code and the fields are under the state root, and `docs/protocol.md` lists them. The messages are not. Only
//! clients make them, so two builds that word them differently still share a chain.
//!
//! To add a reason, give it a tag from its feature's block in `CONTRIBUTING.md`, and a case in the test `endings`. A variant's
//! name is its code, so none may be renamed.

mod fields;
mod withholding;

pub use fields::{Columns, Comparands, Constraint, Name, Sample};

use crate::{Capacity, Hash, Height, PublicKey, TransactionId, Type, Undefined, WriteKind, time};
use borsh::{BorshDeserialize, BorshSerialize};

#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    thiserror::Error,
    strum::IntoStaticStr,
    strum::VariantNames,
)]
#[strum(serialize_all = "snake_case")]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Reason {
    /// No validator gives this reason. It stands for one that was added after this client was built.
    #[error("the reason is {code}, which this client is too old to explain")]
    Unrecognized { code: Name } = 0,

    /// This and [`Self::ReadsTooOld`] are the reasons to abort. `winner` is `None` if the network itself wrote the row.
    #[error(
        "{}, at height {height} position {position}, changed the row of {table} with {key}",
        .winner.map_or("the network".into(), |id| format!("transaction {id}"))
    )]
    Conflict { winner: Option<TransactionId>, height: Height, position: u16, table: Name, key: Columns } = 1,
    #[error("the transaction says that it read height {height}, which did not exist yet")]
    FutureRead { height: Height } = 2,
    #[error(
        "the transaction does too much work: the limit is {limit} units; split it into transactions that each change \
         fewer rows, or choose its rows by the leading columns of an index; BATCH before an UPDATE or a DELETE splits it"
    )]
    TooMuchWork { limit: u64 } = 3,

    #[error("there is no table number {number}")]
    UnknownTable { number: u16 } = 4,
    #[error("{rule}: only the network itself writes to {}", .rule.table)]
    SystemTable { rule: Constraint } = 5,
    #[error("{table} has {expected} columns, and the row has {found}")]
    WrongColumnCount { table: Name, expected: u32, found: u32 } = 6,
    #[error("column number {number} of {table} cannot be set")]
    UnsettableColumn { table: Name, number: u8 } = 7,
    #[error("the row of {table} takes {bytes} bytes, and the most is {limit}")]
    RowTooLarge { table: Name, bytes: u32, limit: u32 } = 8,
    #[error("the row's key in index {index} takes {bytes} bytes, and the most is {limit}")]
    IndexKeyTooLarge { table: Name, index: Name, bytes: u32, limit: u32 } = 9,
    #[error("{table}.{column} may not be NULL")]
    NotNull { table: Name, column: Name } = 10,
    /// An enumeration's labels are left out of `expected`.
    #[error("{table}.{column} must be a {expected}")]
    WrongType { table: Name, column: Name, expected: Type } = 11,
    #[error("{table}.{column} must be a VARCHAR({limit}), and this text is longer")]
    TextTooLong { table: Name, column: Name, limit: u32 } = 12,
    #[error("{table}.{column}: {why}")]
    UndefinedValue { table: Name, column: Name, why: Undefined } = 13,

    #[error("{rule}: the row with {key} fails this CHECK")]
    CheckViolation { rule: Constraint, key: Columns } = 14,
    #[error("{rule}: member {member} may write only its own rows, not one with {owner}")]
    NotOwner { rule: Constraint, member: i64, owner: Columns } = 15,
    #[error("{rule}: another row has {key}")]
    UniqueViolation { rule: Constraint, key: Columns } = 16,
    #[error("{rule}: no row of {parent} goes with {key}")]
    MissingParent { rule: Constraint, parent: Name, key: Columns } = 17,
    #[error("{rule}: rows of {} still refer to the row with {key}", .rule.table)]
    StillReferenced { rule: Constraint, key: Columns } = 18,
    #[error("{rule}: for the rows with {group}, {found} is not true")]
    GroupViolation { rule: Constraint, group: Columns, found: Box<Comparands> } = 19,
    #[error("{}", .found.as_guard_failure())]
    GuardFailed { found: Box<Comparands> } = 20,

    #[error("only the member's own key may authorise or revoke keys")]
    NotMemberKey = 21,
    #[error("a key's name takes at most {limit} bytes")]
    KeyNameTooLong { limit: u32 } = 22,
    #[error("{key} is not a sound Ed25519 public key")]
    WeakKey { key: PublicKey } = 23,
    #[error("{key} is already someone's key; make a new one")]
    KeyTaken { key: PublicKey } = 24,
    #[error("{key} was revoked for good; make a new one")]
    KeyRevoked { key: PublicKey } = 25,
    #[error("{key} is not a key of member {member}'s staff")]
    NotStaffKey { key: PublicKey, member: i64 } = 26,

    #[error("{rule}: {why} for the {rows} with {key}", rows = if *.is_group { "rows" } else { "row" })]
    UndefinedConstraint { rule: Constraint, key: Columns, is_group: bool, why: Undefined } = 27,
    #[error("in the condition on {table}, {why} for the row with {key}")]
    UndefinedCondition { table: Name, key: Columns, why: Undefined } = 28,
    #[error("a guard failed: {why}")]
    UndefinedGuard { why: Undefined } = 29,
    #[error("{table}.{column} may not hold a NUL byte")]
    NulInText { table: Name, column: Name } = 30,
    #[error(
        "the proof does not show that the holder of {key} wants to write for member {member} of this network; ask the \
         holder for a new one, such as `troth key prove` makes"
    )]
    KeyNotProven { key: PublicKey, member: i64 } = 31,
    #[error("member {member} has {limit} staff keys, which is the most; revoke one first")]
    TooManyKeys { member: i64, limit: u32 } = 32,
    /// `room_at` is in seconds since 1970.
    #[error("member {member} has used up its storage quota; there will be room again at {}", time::format(*.room_at))]
    OverQuota { member: i64, room_at: i64 } = 33,
    #[error("REPLACE KEY must be the only statement of its transaction")]
    ReplacementNotAlone = 34,
    #[error("{key} is not a member's own key")]
    NotOwnKey { key: PublicKey } = 35,
    #[error("{found} members have signed for this with their own keys, and it takes {needed}")]
    TooFewConsents { found: u64, needed: u64 } = 36,

    #[error("this network takes no proposals")]
    NoGovernance = 37,
    #[error("PROPOSE, ENACT and a step of a job must each be the only statement of their transaction")]
    ProposalNotAlone = 38,
    #[error("a proposal's title takes 1 to {limit} bytes, none of them NUL")]
    InvalidTitle { limit: u32 } = 39,
    #[error("a proposal holds 1 to {limit} changes")]
    WrongChangeCount { limit: u32 } = 40,
    #[error("the proposal changes member {member} twice")]
    MemberNamedTwice { member: i64 } = 41,
    #[error("the quota of member {member}, and its daily renewal, must be above 0 and fit in a BIGINT")]
    InvalidQuota { member: i64 } = 42,
    #[error("the number {member} is or was a member's, and is never given again")]
    MemberNumberTaken { member: i64 } = 43,
    #[error("there is no member {member}")]
    UnknownMember { member: i64 } = 44,
    #[error("the proposal would leave no member")]
    NoMemberLeft = 45,
    #[error("there is no proposal {id}")]
    UnknownProposal { id: Hash } = 46,
    #[error("proposal {id} has expired; propose it again")]
    ProposalExpired { id: Hash } = 47,
    #[error("proposal {id} has already been enacted")]
    AlreadyEnacted { id: Hash } = 48,
    #[error("the quota of member {member} has changed since this was proposed; propose it again")]
    ProposalSuperseded { member: i64 } = 49,
    #[error("the signature by {key} is not an approval of this proposal, or has been revoked")]
    InvalidApproval { key: PublicKey } = 50,
    #[error("the proposal has {found} of the {needed} approvals that it needs")]
    TooFewApprovals { found: u64, needed: u64 } = 51,
    #[error("the changes of a proposal take at most {limit} bytes; split it")]
    ProposalTooLarge { limit: u32 } = 52,
    #[error("the schema has changed since this proposal was written; propose it again")]
    SchemaHasChanged = 53,
    #[error("edit {number} of the schema is not one that SQL can declare")]
    InvalidSchemaEdit { number: u32 } = 54,
    #[error("the name {name} is in use")]
    NameTaken { name: Name } = 55,
    #[error("the index {index} cannot be dropped, since a key or a constraint of its table needs it")]
    IndexNeeded { index: Name } = 56,
    #[error("the schema would have too many tables, or be too large to send to a phone")]
    SchemaTooLarge = 57,

    #[error("the proposal names the server {key} twice")]
    ServerNamedTwice { key: PublicKey } = 58,
    #[error("{key} is not a validator's key")]
    UnknownServer { key: PublicKey } = 59,
    #[error("the proposal drops too many validators: one epoch can end with at most {limit} fewer")]
    TooManyDropped { limit: u32 } = 60,
    #[error("a network has at most {limit} validators")]
    TooManyServers { limit: u32 } = 61,
    #[error(
        "the server {key} has not caught up and announced its addresses within the last hour; start it, and try again"
    )]
    ServerNotReady { key: PublicKey } = 62,
    #[error("the network runs version {current} of the rules, and cannot go back to an earlier one")]
    OlderRules { current: u16 } = 63,
    #[error("{found} validators have announced that they can run version {rules} of the rules, and it takes {needed}")]
    TooFewServersReady { rules: u16, found: u32, needed: u32 } = 64,
    #[error(
        "the validators or the rules have changed since this was proposed, or are about to; propose it again afterwards"
    )]
    EpochHasEnded = 65,
    #[error("only a server's own key can announce it")]
    NotServerKey = 66,

    #[error("this is not a scope that a key of this network can have")]
    InvalidScope = 67,
    #[error("the key's scope does not allow {write} on {table}")]
    WriteOutOfScope { write: WriteKind, table: Name } = 68,
    #[error("the key's scope allows only writes to tables")]
    StatementOutOfScope = 69,
    /// `at` is in seconds since 1970, as is `room_at` below.
    #[error("the key expired at {}", time::format(*.at))]
    KeyExpired { at: i64 } = 70,
    #[error("the key has used up its share of the storage quota; there will be room again at {}", time::format(*.room_at))]
    KeyOverQuota { room_at: i64 } = 71,
    #[error("{rule}: this kind of write has been revoked on {}; insert a row that corrects the old one", .rule.table)]
    WriteRevoked { rule: Constraint } = 72,

    #[error("too much has been written since height {height} to check the transaction's reads; begin it again")]
    ReadsTooOld { height: Height } = 73,

    #[error("the quotas would need {needed} on each server, and the capacity is {stated}; grant less, or SET CAPACITY")]
    OverCapacity { needed: Capacity, stated: Capacity } = 80,
    #[error("the capacity is set twice, or has changed since this was proposed; propose it again")]
    CapacityHasChanged = 81,

    #[error("a list of witnesses names at most {limit} keys, each once")]
    InvalidWitnesses { limit: u32 } = 120,
    #[error(
        "a list of witnesses needs at least five validators, and must tolerate over {faults} faults and fewer than {limit}"
    )]
    WitnessBound { faults: u32, limit: u32 } = 121,
    #[error("the witnesses are set twice, or have changed since this was proposed; propose it again")]
    WitnessesHaveChanged = 122,
    #[error("the name of a site must have from 1 to {limit} bytes, and no NUL")]
    InvalidSite { limit: u32 } = 136,
    #[error("the site of the server {key} has changed since this was proposed; propose it again")]
    SiteHasChanged { key: PublicKey } = 137,

    #[error("{table} has been altered since the transaction was written; begin it again")]
    TableAltered { table: Name } = 184,

    #[error("{table}.{column} is not declared ERASABLE, so only a proposal can erase it")]
    NotErasable { table: Name, column: Name } = 224,
    /// `opens_at` is in seconds since 1970.
    #[error("nothing was erased, since members may erase during only one minute in ten; send this again in the minute from {}", time::format(*.opens_at))]
    ErasureWindowClosed { opens_at: i64 } = 225,
    #[error(
        "an ERASE names columns of text or bytes, chooses its rows by other columns, and shares a transaction only with others"
    )]
    InvalidErasure = 226,
    #[error("{table}.{column} cannot both be erased and be relied on by the constraint or view {rule}")]
    ErasureAgainstRule { table: Name, column: Name, rule: Name } = 227,
}

impl Reason {
    /// No reason encodes to more, since each of its fields is cut. So a rejection cannot be used to store data.
    pub const BYTES_MAX: usize = 4 << 10;
    /// Every code.
    pub const CODES: &[&str] = <Self as strum::VariantNames>::VARIANTS;

    /// What programs and SQL go by, such as `unique_violation`.
    pub fn code(&self) -> &str {
        if let Self::Unrecognized { code } = self { code.as_str() } else { self.into() }
    }

    /// The constraint that was broken, if the reason names one.
    pub fn constraint(&self) -> Option<&Constraint> {
        match self {
            Self::SystemTable { rule }
            | Self::WriteRevoked { rule }
            | Self::CheckViolation { rule, .. }
            | Self::NotOwner { rule, .. }
            | Self::UniqueViolation { rule, .. }
            | Self::MissingParent { rule, .. }
            | Self::StillReferenced { rule, .. }
            | Self::GroupViolation { rule, .. }
            | Self::UndefinedConstraint { rule, .. } => Some(rule),
            _ => None,
        }
    }

    /// The table that the reason is about, if it names one.
    pub fn table(&self) -> Option<&Name> {
        match self {
            Self::Conflict { table, .. }
            | Self::WrongColumnCount { table, .. }
            | Self::UnsettableColumn { table, .. }
            | Self::RowTooLarge { table, .. }
            | Self::IndexKeyTooLarge { table, .. }
            | Self::NotNull { table, .. }
            | Self::WrongType { table, .. }
            | Self::TextTooLong { table, .. }
            | Self::UndefinedValue { table, .. }
            | Self::UndefinedCondition { table, .. }
            | Self::WriteOutOfScope { table, .. }
            | Self::NotErasable { table, .. }
            | Self::ErasureAgainstRule { table, .. }
            | Self::NulInText { table, .. } => Some(table),
            _ => self.constraint().map(|rule| &rule.table),
        }
    }
}
