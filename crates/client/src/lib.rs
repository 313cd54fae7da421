//! The light client: whom to ask, what to accept, and what to remember.
//!
//! The core does no I/O. The time and randomness come in as arguments, and what to send goes out as a value.
//! - A [`Client`] decides whether a reply is acceptable, and holds the [`Memory`] that must outlive it.
//! - A [`Errand`] takes one [`Question`] from server to server until a reply is accepted or time runs out.
//! - A [`Reading`] puts an answer together from its replies, and a [`Draft`] a transaction from its statements.
//!   A [`Session`] takes both as text, and a [`Backoff`] says when to try an aborted transaction again.
//!
//! A [`PhoneOn`] some [`Device`] drives that core. The default feature, `native`, is the device of tokio, HTTP and
//! files: start from its `Phone`.

mod client;
mod error;
mod light_client;
#[cfg(feature = "native")]
mod native;
mod paging;
mod platform;
mod question;
mod request;
#[cfg(test)]
mod tests;
mod trust;
mod write;

pub use client::{Client, Limits};
pub use error::{Error, Failure, Failures, Fault, TooLarge, Unsent};
pub use light_client::{PhoneOn, Selected};
#[cfg(feature = "native")]
pub use native::{
    Arriving, HttpClient, Native, Phone, Restore, ServerStatus, Servers, SetupError, Sighting, Transacted, Transaction,
    tls_provider,
};
pub use paging::{KeptReply, Page, PageRequest, Reading};
pub use platform::{Device, SharedClient};
pub use question::{Outcome, Question};
pub use request::{Call, Delivery, Errand, Event, Step, buffers::Body, expected::Expected};
pub use trust::{
    certifier::Certifier,
    clock::Now,
    state::Memory,
    warrant::{Accepted, Warrant, WinningCall},
};
pub use write::{
    backoff::Backoff,
    builder::{Draft, Intent},
    session::{Action, Invalid, Session},
};
