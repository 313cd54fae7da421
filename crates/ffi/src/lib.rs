//! The client for Kotlin, Swift and Python, through UniFFI. `docs/sdks.md` says how to use it.
//!
//! It decides nothing: it checks what the other language hands in, calls [`troth_client::LightClient`], and turns the result
//! into plain values. The comments on what it exports are copied into each language.

mod background;
mod error;
mod key;
mod last_known;
mod phone;
mod python;
mod reading;
mod transaction;
mod value;
mod warrant;
mod watching;
mod writing;

uniffi::setup_scaffolding!("troth");
