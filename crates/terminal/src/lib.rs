//! What all commands share: the options of a client, the small files that they are given, their output and Ctrl-C.

pub mod connect;
pub mod files;
mod interrupt;
pub mod passphrase;
pub mod show;

pub use interrupt::Interrupt;
