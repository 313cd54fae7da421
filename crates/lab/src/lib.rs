//! What Troth is tried with. No server or phone runs any of it.
//!
//! - [`workload`]: Openhand's rows, writes and questions, from a seed.

pub mod workload;
