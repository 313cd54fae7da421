//! What validators agree on and sign: the genesis, headers, certificates and time readings.

pub mod version;
pub mod network;
pub mod header;
pub mod freshness;
pub mod certificate;
pub mod backlog;
