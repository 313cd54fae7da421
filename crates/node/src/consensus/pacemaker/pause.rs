//! Stops the chain once it is far above the highest certificate, as after a block that divides the executors.
//!
//! No state can be saved then, so no block can be trimmed. This server's votes are dropped until a certificate comes, just as
//! a partition would drop them. So no round ends, and neither the log nor the engine grows. If it only refused further
//! blocks, round after round would be given up, and the engine keeps all of those.
//!
//! The certificate needs no further block: all servers come to the same final one, and keep repeating their signatures of it.

use commonware_p2p::{LimitedSender, Recipients};
use std::time::{SystemTime, UNIX_EPOCH};

use crate::{PeerKey, ordering::Orderer};

/// The engine's channel for votes. A vote must be recorded before it gets here, since it can still leave in a certificate.
#[derive(Clone)]
pub struct PausingSender<S> {
    network: S,
    orderer: Orderer,
    was_paused: bool,
}

impl<S> PausingSender<S> {
    pub fn new(network: S, orderer: Orderer) -> Self {
        Self { network, orderer, was_paused: false }
    }
}

impl<S: LimitedSender<PublicKey = PeerKey>> LimitedSender for PausingSender<S> {
    type PublicKey = PeerKey;
    type Checked<'a> = S::Checked<'a>;

    fn check(&mut self, recipients: Recipients<PeerKey>) -> Result<Self::Checked<'_>, SystemTime> {
        let is_paused = self.orderer.is_far_above_certificates();
        if !std::mem::replace(&mut self.was_paused, is_paused) && is_paused {
            tracing::error!(
                "no header has had a certificate for long, so this server sends no votes. See docs/halts.md"
            );
        }
        if is_paused { Err(UNIX_EPOCH) } else { self.network.check(recipients) }
    }
}
