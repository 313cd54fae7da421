//! The light client: whom to ask, what to accept, and what to remember.
//!
//! The core does no I/O. The time and randomness come in as arguments, and what to send goes out as a value.
//! - A [`Client`] decides whether a reply is acceptable, and holds the [`Memory`] that must outlive it.
//! - An [`Errand`] takes one [`Question`] from server to server until a reply is accepted or time runs out.
//! - A [`Reading`] puts an answer together from its replies, and a [`Draft`] a transaction from its statements.
//!   A [`Session`] takes both as text, and a [`Backoff`] says when to try an aborted transaction again.
//!
//! A [`PhoneOn`] some [`Device`] drives that core. The default feature, `native`, is the device of tokio, HTTP and
//! files: start from its `Phone`.

mod backlog;
mod backoff;
mod buffers;
mod certifier;
mod choice;
mod client;
mod clock;
mod current;
mod device;
mod draft;
mod errand;
mod error;
mod expected;
mod lag;
mod memory;
#[cfg(feature = "native")]
mod native;
mod phone;
mod question;
mod reading;
mod session;
#[cfg(test)]
mod tests;
mod turns;
mod warrant;
mod writing;

pub use backoff::Backoff;
pub use buffers::Body;
pub use certifier::Certifier;
pub use client::{Client, Limits};
pub use clock::Now;
pub use device::{Device, SharedClient};
pub use draft::{Draft, Intent};
pub use errand::{Call, Delivery, Errand, Event, Step};
pub use error::{Error, Failure, Failures, Fault, TooLarge, Unsent};
pub use expected::Expected;
pub use memory::Memory;
#[cfg(feature = "native")]
pub use native::{
    Arriving, HttpClient, Native, Phone, Restore, ServerStatus, Servers, SetupError, Sighting, Transacted, Transaction,
    tls_provider,
};
pub use phone::{PhoneOn, Selected};
pub use question::{Outcome, Question};
pub use reading::{KeptReply, Page, PageRequest, Reading};
pub use session::{Action, Invalid, Session};
pub use warrant::{Accepted, Warrant, WinningCall};
