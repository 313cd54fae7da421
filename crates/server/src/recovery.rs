//! How a server gets its data back: from its own log, from its peers, or from a backup.

pub mod backup;
pub mod block_log;
pub mod header_fetch;
pub mod old_logs;
pub mod position;
pub mod salvage;
pub mod second_history;
pub mod state_sync;
