//! What all commands share: the options of a client, the small files that they are given, their output and their signals.

pub mod connect;
pub mod files;
pub mod hangup;
mod interrupt;
pub mod passphrase;
pub mod show;

pub use interrupt::Interrupt;
