//! Admission control and load shedding: which connections are accepted, and in which order requests are served.

pub mod scheduler;
pub mod syn_throttle;
pub mod connection_table;
pub mod syn_filter;
pub mod address_prefix;
pub mod fair_queue;
pub mod pool;
pub mod policy;
pub mod newcomers;
pub mod listener;
