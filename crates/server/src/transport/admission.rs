//! Admission control and load shedding: which connections are accepted, and in which order requests are served.

pub mod address_prefix;
pub mod connection_table;
pub mod fair_queue;
pub mod link_throttle;
pub mod listener;
pub mod packet_loss;
pub mod pending_connections;
pub mod policy;
pub mod pool;
pub mod port;
mod retry_throttle;
pub mod scheduler;
pub mod start_throttle;
pub mod syn_filter;
