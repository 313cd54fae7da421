//! The trusted part of the client: which replies it accepts, and what it must remember in order to judge the next one.

pub mod accept;
mod addresses;
pub mod cached;
pub mod client;
pub mod clock;
pub mod cross_checks;
pub(crate) mod overload;
pub mod question;
pub mod signature_cache;
mod stall;
pub mod state;
pub mod warrant;
