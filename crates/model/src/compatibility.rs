//! The version numbers by which two programs know whether they can talk to each other.
//!
//! Stored files have numbers of their own, so raising one of these leaves every file readable. `docs/versions.md` lists all.

/// The release of Troth. It is shown to people, and nothing depends on it.
pub const PROGRAM_VERSION: &str = env!("CARGO_PKG_VERSION");

/// The version of all that a server's HTTP API takes and gives. It is the first byte of each request, submission and reply.
///
/// A program speaks only one. Raise it if the last release would misread or refuse any of those bytes, including the blocks
/// that mirrors pull. If a reply's layout changes, keep the old one in [`crate::Reply::decode_saved`].
pub const WIRE_VERSION: u8 = 2;

/// The version of the messages between validators, which connect only if theirs are equal.
///
/// Raising it makes the operators upgrade together. A new message that older validators ignore needs no new version.
pub const PEER_VERSION: u8 = 2;

/// The other side claims this wire version, which is not [`WIRE_VERSION`]. Nothing proves the claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "version {} of the protocol, while this program speaks version {WIRE_VERSION}, so {} may need an update",
    .0, if *.0 > WIRE_VERSION { "this program" } else { "the server" }
)]
pub struct OtherVersion(pub u8);

impl OtherVersion {
    /// Fails unless this program speaks `version`.
    pub fn check(version: u8) -> Result<(), Self> {
        if version == WIRE_VERSION { Ok(()) } else { Err(Self(version)) }
    }
}
