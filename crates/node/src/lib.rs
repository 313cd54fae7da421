//! A server: agrees on blocks with its peers, takes transactions, and answers queries with proofs.
//!
//! ```text
//! phones ─▶ Service ─▶ gossip ─▶ pending ─▶ ordering ◀─▶ consensus ─▶ block log
//!              ▲                               ▲                          │
//!              │                        window │                          ▼
//!              └─── certified state ─── certification ◀── headers ── execution ─▶ store
//! ```
//!
//! Beside these a relay carries blocks, and a timekeeper has the peers stamp phones' nonces with the time.
//! A clock check compares the wall clock with the peers' clocks.
//!
//! The core, [`Server`], has no threads, files, sockets or clocks of its own. It takes them from a [`Runtime`], its
//! [`Links`] and a store, so the same code runs in a deterministic simulation. The host gives it real ones: [`found`]
//! writes the folders of a new network, and [`run`] runs the server of one folder. A [`Mirror`] offers the same
//! [`Service`] without a vote.

pub(crate) mod block;
mod certification;
mod clock_check;
mod consensus;
mod error;
mod execution;
mod feed;
mod gossip;
mod mempool;
mod ordering;
mod p2p;
mod relay;
mod runtime;
mod scheduling;
mod server;
mod service;
mod settings;
mod signatures;
mod timekeeper;

pub use block::{Head, write_transactions};
pub use certification::HeaderMessage;
pub use consensus::{Anchor, Step, VoteRecord};
pub use error::Error;
pub use p2p::{CHANNELS, Links, PeerKey, message_bytes_max, peer_keys};
pub use relay::whole_proposal;
pub use runtime::{Context, DiskError, Engine, LogFailure, Machine, Runtime, now};
pub use server::Server;
pub use service::{Newest, Position, Refusal, Service};
pub use settings::{BadSetting, CacheBytes, Limits, Timing};
pub use timekeeper::TimeMessage;
pub use troth_server::{
    Addresses, Agreement, Extras, Mirror, Parties, Plan, Rebuilt, Status, TimeShares, Turn, Usage, Validator,
    bound_liars, cors, cpu_time, declare_restored, disk_bytes, fit_to_memory, found_with, genesis,
    make_room_for_sockets, rebuild_from_backup, rebuild_genesis, run, tls, vouch,
};
