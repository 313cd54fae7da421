//! How a validator or a mirror starts, changes its role and starts again, on a real machine or a simulated one.

pub mod platform;
pub mod retired_key;
pub mod roles;
pub mod supervisor;
