//! A client's TLS hello announces the nonce of its first request, as one more name in the list of application protocols.
//! The server can then begin the time reading a round trip before that request arrives.
//!
//! This is only a hint. The request carries the same nonce, and its reply is checked like any other.

use troth_model::Nonce;

pub const HTTP_PROTOCOL: &[u8] = b"http/1.1";
const NONCE_PREFIX: &[u8] = b"troth-nonce/";

/// Returns the application protocols of a hello that announces `nonce`.
pub(super) fn protocols_announcing(nonce: Nonce) -> Vec<Vec<u8>> {
    vec![HTTP_PROTOCOL.into(), [NONCE_PREFIX, &nonce.0].concat()]
}

/// Returns the nonce that a hello with these application protocols announces.
pub fn announced_nonce<'a>(mut protocols: impl Iterator<Item = &'a [u8]>) -> Option<Nonce> {
    protocols.find_map(|name| name.strip_prefix(NONCE_PREFIX)?.try_into().ok()).map(Nonce)
}
