//! The engine's wiring. `simplex` agrees on blocks; `marshal` spreads them, logs them, fetches the missing ones, and
//! delivers the final ones in order.

mod application;
mod block;
mod log;

pub use block::{BODY_BYTES_MAX, Block, Chain, Slot, encoded_len, read_transactions, write_transactions};
pub use log::{Log, UNSAVED_BLOCKS_MAX};

use commonware_codec::DecodeExt;
use commonware_consensus::{
    marshal::standard::Deferred,
    simplex::{self, elector::RoundRobin},
    types::{Epoch, FixedEpocher, ViewDelta},
};
use commonware_cryptography::{Blake3, Digested, Digestible, ed25519::PrivateKey};
use commonware_p2p::{Blocker, Receiver, Sender};
use commonware_parallel::Sequential;
use commonware_runtime::{
    Handle,
    buffer::paged::{CacheRef, page_size},
};
use commonware_utils::{NZDuration, NZU64, NZUsize};
use std::{num::NonZeroUsize, time::Duration};
use troth_model::{Founding, SecretKey};

use crate::{Error, PeerKey, Runtime, Timing, execution, settings::millis};
use application::Application;

pub type Scheme = simplex::scheme::ed25519::Scheme;

const MAILBOX_SIZE: NonZeroUsize = NZUsize!(1024);
const SMALL_BUFFER_BYTES: NonZeroUsize = NZUsize!(64 << 10);
const LARGE_BUFFER_BYTES: NonZeroUsize = NZUsize!(1 << 20);
const FETCH_RETRY: Duration = Duration::from_millis(100);
/// How long votes and abandoned blocks are kept for peers that lag.
const VIEWS_KEPT: ViewDelta = ViewDelta::new(16);

/// One server's seat in one committee: all that the engine's parts are told.
pub struct Seat {
    pub number: u16,
    key: PeerKey,
    chain: Chain,
    scheme: Scheme,
    first_block: Digested<Block>,
    epochs: FixedEpocher,
    pages: CacheRef,
    timing: Timing,
}

/// The same key, as the engine holds it.
pub fn signer(key: &SecretKey) -> PrivateKey {
    PrivateKey::decode(key.seed().to_vec()).expect("any 32 bytes are a key")
}

impl Seat {
    pub fn new(founding: &Founding, key: &SecretKey, timing: Timing) -> Result<Self, Error> {
        let chain = Chain::new(founding)?;
        let outsider = || Error::Outsider(key.public());
        let number = founding.committee.0.iter().position(|&member| member == key.public()).ok_or_else(outsider)?;
        let scheme = Scheme::signer(&founding.namespace(), (*chain.servers).clone(), signer(key));
        Ok(Self {
            number: number as u16,
            key: chain.servers[number].clone(),
            scheme: scheme.ok_or_else(outsider)?,
            first_block: Block::new(founding.header(), Vec::new(), chain.servers[0].clone()),
            // The committee cannot change yet, so the first epoch never ends.
            epochs: FixedEpocher::new(NZU64!(1 << 62)),
            pages: CacheRef::new(page_size(4096), NZUsize!(2048)),
            chain,
            timing,
        })
    }

    /// Starts to propose and vote.
    pub fn vote<R: Runtime>(
        &self,
        runtime: &R,
        log: &Log,
        executor: execution::Mailbox,
        blocker: impl Blocker<PublicKey = PeerKey>,
        [votes, certificates, missing]: [(impl Sender<PublicKey = PeerKey>, impl Receiver<PublicKey = PeerKey>); 3],
    ) -> Handle<()> {
        let timing = self.timing;
        let application = Application { executor, block_interval: millis(timing.block_interval_ms) };
        // Deferred executes a block while its first votes gather, and withholds the final vote until that is done.
        let deferred = Deferred::new(runtime.child("application"), application, log.mailbox(), self.epochs.clone());
        let config = simplex::Config {
            scheme: self.scheme.clone(),
            elector: RoundRobin::<Blake3>::default(),
            blocker,
            automaton: deferred.clone(),
            relay: deferred.clone(),
            reporter: deferred,
            track_historical_votes: false,
            strategy: Sequential,
            partition: self.partition("votes-epoch-0"),
            mailbox_size: MAILBOX_SIZE,
            epoch: Epoch::zero(),
            floor: simplex::Floor::Genesis(self.first_block.digest()),
            replay_buffer: LARGE_BUFFER_BYTES,
            write_buffer: SMALL_BUFFER_BYTES,
            page_cache: self.pages.clone(),
            leader_timeout: millis(timing.leader_timeout_ms),
            certification_timeout: millis(timing.round_timeout_ms),
            timeout_retry: millis(timing.leader_timeout_ms),
            view_retention: VIEWS_KEPT,
            skip: simplex::SkipPolicy::Enabled {
                timeout: millis(timing.silence_timeout_ms),
                budget: Default::default(),
            },
            fetch_timeout: NZDuration!(millis(timing.fetch_timeout_ms)),
            fetch_retry_delay: FETCH_RETRY,
            forward: simplex::ForwardPolicy::Disabled,
        };
        simplex::Engine::new(runtime.child("simplex"), config).start(votes, certificates, missing)
    }

    /// Names a set of the engine's files. In a simulation all servers share one disk.
    fn partition(&self, name: &str) -> String {
        format!("server-{}-{name}", self.number)
    }
}
