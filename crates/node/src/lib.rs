//! The deterministic core of a validator. It agrees on blocks with its peers, takes transactions, and answers queries with proofs.
//!
//! ```text
//! client ─▶ intake ──▶ gossip ─▶ mempool ─▶ ordering ◀─▶ consensus ─▶ block log
//!    ▲                                         ▲                          │
//!    │                                  window │                          ▼
//!    └───────────── certified state ─── certification ◀── headers ── execution ─▶ store
//! ```
//!
//! Beside these a relay carries blocks, and a timekeeper has the peers stamp clients' nonces with the time.
//! A clock check compares the wall clock with the peers' clocks.
//!
//! The core, [`Server`], has no threads, files, sockets or clocks of its own. It takes them from a [`Runtime`], its
//! [`Links`] and a store, so the same code runs in a deterministic simulation. `troth-server` gives it real ones,
//! and `troth-sim` simulated ones.

pub mod allocator;
mod anchor;
pub mod announcer;
pub mod block;
pub mod certification;
pub mod chunk;
mod clearance;
mod clock_belief;
pub mod clock_check;
mod committee;
pub mod consensus;
mod epoch;
mod error;
pub mod execution;
pub mod feed;
#[doc(hidden)]
pub mod fixtures;
pub mod gossip;
pub mod history;
pub mod intake;
mod last_vote;
pub mod mempool;
pub mod metrics;
pub mod ordering;
mod p2p;
mod proven_headers;
mod refusal;
pub mod relay;
pub mod release;
pub mod restart_block;
mod routes;
pub mod runtime;
pub mod scheduling;
pub mod server;
pub mod service;
pub mod settings;
mod signatures;
pub mod states;
pub mod status;
pub mod tcp_info;
pub mod timekeeper;
pub mod veto;
pub mod veto_context;

pub use anchor::Anchor;
pub use block::{Boundary, Head, write_transactions};
pub use certification::HeaderMessage;
pub use clearance::Clearance;
pub use clock_belief::Belief;
pub use committee::{PeerKey, peer_keys};
pub use epoch::{Epoch, Epochs};
pub use error::{BadSetting, DiskError, Error};
pub use intake::Intake;
pub use last_vote::{Step, VoteRecord};
#[doc(hidden)]
pub use p2p::envelope_fuzzing;
pub use p2p::{Channel, EPOCH_TAG_BYTES, Envelope, Links, PerChannel, epoch_tag, message_bytes_max, split_epoch_tag};
pub use proven_headers::ProvenHeaders;
pub use refusal::Refusal;
pub use relay::whole_proposal;
pub use runtime::{Context, Engine, LogFailure, Machine, Runtime, now};
pub use server::Server;
pub use service::Service;
pub use settings::{CacheBytes, Limits, Timing};
pub use signatures::WellSigned;
pub use states::{Newest, States};
pub use status::{Position, Status, Wait};
pub use timekeeper::TimeMessage;
