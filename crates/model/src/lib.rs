//! The words that clients and servers share, with their encodings and hashes.
//!
//! - What is stored: [`Value`]s in [`row`]s of [`Table`]s, listed in the [`Catalogue`].
//! - What a trie commits to: the [`Summary`] of some rows, and their [`seal`].
//! - What is asked: a [`Query`] of [`Scan`]s, and the [`Requirement`] that a scan makes of its proof.
//! - What is written: a [`Transaction`], which leaves a [`Receipt`].
//! - What is agreed: a [`Header`], by the [`Committee`] of a [`Network`], under one version of the [`Rules`].
//! - What shows it to be current: a [`TimeReading`] of the client's [`Nonce`].
//!
//! Nothing here does I/O or reads a clock.

mod chain;
mod compatibility;
mod data;
mod hash;
mod message;
pub mod proof;
mod query;
mod rules;
mod schema;
mod signing;
pub mod sorting;
mod transaction;
pub mod wire;

pub use chain::{
    attestation::Attestation,
    backlog::{BacklogNote, BacklogProof},
    certificate::{HeaderDomain, HeaderId},
    epoch::{EpochConfig, EpochProof},
    freshness::{CLOCK_SKEW_MAX, Coverage, Freshness, Nonce, Stamp, StampDomain, TimeReading},
    header::Header,
    history::{History, Restart},
    network::{Cache, Checked, Committee, Genesis, Network, Publisher, ServerAddress},
    overload::OverloadNote,
    url,
    version::{Height, Version},
};
pub use compatibility::{OtherVersion, PEER_VERSION, PROGRAM_VERSION, WIRE_VERSION};
pub use data::{
    datum::Datum,
    decimal::Decimal,
    like, regex, row,
    text::{Derived, TextFunction},
    time,
    unicode::{Alphabet, Case, Folding, Spellings},
    uuid::Uuid,
    value::{Cell, Type, Value},
};
pub use hash::{Domain, Hash, digest};
pub use message::{MessageError, NoReading, Reply, Request, Submission};
pub use proof::{
    requirement::{Need, Place, Requirement},
    seal,
    split::{Part, Split},
    state,
    summary::{Bounds, Layout, Slot, Summary},
    tree::Tree,
    truth_set::Match,
};
pub use query::{
    Link, Moment, Query, Rows, Scan, Versions,
    condition::{Comparison, Condition},
    expression::{Expression, Operator, Scalar, Undefined, Width},
    function::Function,
    order::{Cursor, Order, Rank, Sort},
    over::ViewScan,
    percentiles::{Percentile, Span, SpanScan, at_rank},
    totals::{Bucket, Group, Grouping, Measure, Tally, Totals, Wanted},
};
pub use reason::Reason;
pub use rules::{Rules, UnknownRules};
pub use schema::{
    alteration::{Alteration, Renaming},
    annotations::{Annotations, Comment},
    catalogue::{Catalogue, CatalogueError, Era, TableId, TrieId},
    change::{SchemaChange, SchemaEdit, Stage, keyless_reference},
    erasure::{Erasability, ErasableColumn, Erasure, Marks},
    generated::GeneratedColumn,
    job::{Job, JobKind, JobStatus},
    key::{KEY_BYTES_MAX, Key, KeyPart, Term},
    materialized::{DeclaredView, Figures, MaterializedView, UnsoundView},
    notice::{Notice, PendingChange},
    paging::PAGE_ENDS_BYTES_MAX,
    referential::{ReferentialAction, ReferentialActions},
    role::Role,
    row_rules, system,
    table::{Column, ColumnId, Index, IndexState, Rule, RuleKind, Table},
    view::{Binding, Dependency, Referent, View, ViewId},
};
pub use signing::{BadKey, PublicKey, SecretKey, Signature};
pub use time::{Period, Timestamp};
pub use transaction::{
    SignedTransaction, Statement, Transaction,
    capacity::{CAPACITY_DAYS, QUOTA_BYTES_PER_WEIGHT, capacity_needed, most_memory_for},
    claim::{Balance, Claim, Figure, Guard, Unmet},
    consent::Consent,
    governance::{Approval, Change, Governance, Proposal, Vote, supermajority},
    id::TransactionId,
    quota::{Capacity, Quota},
    read_set::{Range, Reads},
    reason,
    receipt::{Ending, Receipt},
    scope::{KeyScope, Privilege, WriteKind},
    servers::{Announcement, EpochChange, ServerRecord},
    signer::Signer,
    site::Site,
    upsert::Upsert,
    witness_list::WitnessList,
};
pub use wire::Malformed;
