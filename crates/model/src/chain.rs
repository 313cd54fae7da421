//! What validators agree on and sign: the genesis, headers, certificates and time readings.

pub mod attestation;
pub mod backlog;
pub mod certificate;
pub mod epoch;
pub mod freshness;
pub mod header;
pub mod history;
pub mod network;
pub mod overload;
pub mod url;
pub mod version;
