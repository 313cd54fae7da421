//! The trusted part of the client: which replies it accepts, and what it must remember in order to judge the next one.

pub mod warrant;
pub mod state;
pub mod accept;
pub mod clock;
pub mod certifier;
