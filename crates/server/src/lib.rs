//! The process around a `troth_node::Server`: its folder, sockets, threads and signals, the HTTP API, state sync and mirrors.
//!
//! [`found`] writes the folders of a new network, and [`run()`] runs the validator of one folder. A [`Mirror`] serves the
//! same API without a vote.

mod address;
pub mod backup;
mod block_log;
mod blocking;
mod capacity;
#[cfg(test)]
mod cost_search;
mod diagnosis;
mod error;
mod file_headers;
mod folder;
mod genesis;
mod handshake;
mod http;
mod low_disk;
mod machine;
mod memory;
mod mirror;
mod monitoring;
mod native;
mod old_logs;
mod page_cache;
mod peers;
#[doc(hidden)]
pub mod platform;
mod position;
mod preflight;
mod process;
mod retired_key;
mod roles;
mod roster;
mod run;
mod salvage;
mod second_history;
mod settings;
mod sockets;
mod state_sync;
mod supervisor;
pub mod tls;
mod usage;
mod vote_record;

pub use error::{BackupError, Error};
pub use genesis::{
    Addresses, Agreement, Extras, Parties, Plan, Validator, found, found_with, join_running, rebuild_genesis,
};
#[doc(hidden)]
pub use http::fuzzing as http_fuzzing;
pub use http::{Status, cors};
pub use memory::fit_to_memory;
pub use mirror::Mirror;
pub use process::{run, run_simulated};
pub use roster::{network_of_newest_committee, updated_network};
pub use salvage::Salvage;
pub use second_history::{Restart, allow_second_history};
pub use settings::advertised_url;
pub use sockets::make_room_for_sockets;
pub use state_sync::{Rebuilt, rebuild_from_backup};
pub use usage::{Usage, cpu_time, disk_bytes};
pub use vote_record::{allow_first_start, bound_liars, declare_restored, erase_from_memory, shared_memory, vouch};
