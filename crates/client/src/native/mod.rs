//! The core, driven by tokio, HTTP and files. Every future here needs a tokio runtime.

mod diary;
mod home;
mod http;
mod outbox;
mod phone;
mod sending;
mod servers;
mod sockets;
mod transaction;

pub use http::{HttpClient, tls_provider};
pub use phone::{Native, Phone};
pub use servers::{Arriving, Restore, ServerStatus, Servers, SetupError, Sighting};
pub use transaction::{Transacted, Transaction};
