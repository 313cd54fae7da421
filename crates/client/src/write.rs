//! Building a transaction, and deciding when to send it again.

pub(crate) mod backlog;
pub(crate) mod backoff;
pub(crate) mod body;
pub(crate) mod builder;
pub(crate) mod session;
mod signing;
