//! The words that phones and servers share, with their encodings and hashes.
//!
//! - What is stored: [`Value`]s in [`row`]s of [`Table`]s, listed in the [`Catalogue`].
//! - What a trie commits to: the [`Summary`] of some rows, and their [`seal`].
//! - What is asked: a [`Query`] of [`Scan`]s, and the [`Demand`] that a scan makes of its proof.
//! - What is written: a [`Transaction`], which leaves a [`Receipt`].
//! - What is agreed: a [`Header`], by the [`Committee`] of a [`Network`].
//! - What shows it to be current: a [`TimeReading`] of the phone's [`Nonce`].
//!
//! Nothing here does I/O or reads a clock.

mod backlog;
mod catalogue;
mod certificate;
mod claim;
mod condition;
mod consent;
mod datum;
mod decimal;
mod demand;
mod enforceable;
mod expression;
mod freshness;
mod hash;
mod header;
mod judge;
mod key;
pub mod like;
mod message;
mod network;
mod order;
mod paging;
mod possession;
pub mod proof;
mod query;
mod reads;
pub mod reason;
mod receipt;
pub mod row;
pub mod seal;
mod signer;
mod signing;
pub mod sorting;
pub mod state;
mod strict;
mod summary;
pub mod system;
mod table;
pub mod time;
mod totals;
mod transaction;
mod transaction_id;
mod tree;
mod value;
mod version;
pub mod wire;

pub use backlog::{BacklogNote, BacklogProof};
pub use catalogue::{Catalogue, Era, TableId, TrieId};
pub use certificate::{HeaderDomain, HeaderId};
pub use claim::{Balance, Claim, Figure, Guard, Unmet};
pub use condition::{Comparison, Condition};
pub use consent::Consent;
pub use datum::Datum;
pub use decimal::Decimal;
pub use demand::{Demand, Need, Place};
pub use expression::{Expression, Operator, Scalar, Undefined, Width};
pub use freshness::{CLOCK_SKEW_MAX, Coverage, Freshness, Nonce, Stamp, StampDomain, TimeReading};
pub use hash::{Domain, Hash, digest};
pub use header::Header;
pub use judge::Match;
pub use key::{KEY_BYTES_MAX, Key, KeyPart, Term};
pub use message::{FORMAT, Reply, Request, Submission};
pub use network::{Committee, Founding, Network, ServerAddress};
pub use order::{Cursor, Order, Rank, Sort};
pub use paging::PAGE_ENDS_BYTES_MAX;
pub use query::{Link, Moment, Query, Rows, Scan, Versions};
pub use reads::{Range, Reads};
pub use reason::Reason;
pub use receipt::{Ending, Receipt};
pub use signer::Signer;
pub use signing::{BadKey, PublicKey, SecretKey, Signature};
pub use summary::{Bounds, Layout, Slot, Summary};
pub use table::{Column, ColumnId, Index, Rule, RuleKind, Table};
pub use time::{Period, Timestamp};
pub use totals::{Group, Grouping, Measure, Tally, Totals};
pub use transaction::{SignedTransaction, Statement, Transaction};
pub use transaction_id::TransactionId;
pub use tree::Tree;
pub use value::{Cell, Type, Value};
pub use version::{Height, Version};
pub use wire::Malformed;
