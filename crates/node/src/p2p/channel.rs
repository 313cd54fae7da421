//! The channels between validators, with the limits of each.

use commonware_consensus::{
    marshal::{self, standard::Standard},
    simplex,
};
use commonware_cryptography::blake3::Digest;
use commonware_runtime::Quota;
use commonware_utils::NZU32;
use std::{collections::BTreeMap, num::NonZeroU32};
use strum::{EnumIter, IntoEnumIterator};
use troth_model::BacklogNote;

use crate::{
    HeaderMessage,
    block::{Block, Chain},
    consensus::Scheme,
    gossip,
    relay::{ASK_BYTES_MAX, NAMES_BYTES_MAX},
    routes,
};

/// The size of an envelope's label and signature.
pub(super) const ENVELOPE_OVERHEAD_BYTES: usize = 30 + 64;

/// The numbers are on the wire, so none may be changed or reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, EnumIter)]
pub enum Channel {
    Votes = 0,
    Certificates = 1,
    MissingCertificates = 2,
    Proposals = 3,
    MissingBlocks = 4,
    /// New transactions.
    Gossip = 5,
    /// What a restarted server has signed, and grants of leases.
    Rejoin = 6,
    /// The stamps of time readings.
    Stamps = 7,
    HeaderSignatures = 8,
    BacklogNotes = 9,
    /// Requests for the transactions that a proposal only names.
    MissingTransactions = 10,
    /// Also carries the notices of missing links.
    ClockProbes = 11,
    /// Messages of the other channels, on their way through a relay.
    Envelopes = 12,
}

/// One value for each channel, such as its two ends.
pub struct PerChannel<T>(BTreeMap<Channel, T>);

impl Channel {
    /// In the order of their numbers.
    pub fn all() -> impl Iterator<Item = Self> {
        Self::iter()
    }

    pub fn number(self) -> commonware_p2p::Channel {
        self as commonware_p2p::Channel
    }

    /// How many messages a peer may send on it.
    pub fn quota(self) -> Quota {
        let quota = Quota::per_second(self.messages_per_s());
        // The router hands out this quota by ticks, so no burst holds more than two ticks' worth.
        if self == Self::Envelopes { quota.allow_burst(NZU32!(4096)) } else { quota }
    }

    pub(super) fn messages_per_s(self) -> NonZeroU32 {
        match self {
            Self::Envelopes => NZU32!(8192),
            Self::Stamps => NZU32!(512),
            Self::Votes | Self::Certificates | Self::MissingCertificates => NZU32!(256),
            Self::Gossip | Self::Rejoin | Self::HeaderSignatures => NZU32!(128),
            Self::MissingBlocks => NZU32!(64),
            Self::Proposals | Self::MissingTransactions | Self::ClockProbes => NZU32!(32),
            Self::BacklogNotes => NZU32!(8),
        }
    }

    /// The longest message that an honest server sends on it.
    pub(super) fn message_bytes_max(self, chain: &Chain) -> usize {
        const FEW_FIELDS: usize = 128;
        let servers = chain.servers.len();
        let certificate = simplex::max_payload_size::<Scheme, Digest>(servers as u32);
        let block = marshal::max_payload_size::<Standard<Block>, Scheme>(servers as u32, chain);
        match self {
            Self::Votes | Self::Certificates | Self::MissingCertificates => certificate,
            Self::Proposals => block + NAMES_BYTES_MAX,
            Self::MissingBlocks => block,
            Self::Gossip => gossip::MESSAGE_BYTES_MAX,
            Self::Rejoin => 4 * certificate + FEW_FIELDS,
            Self::Stamps => FEW_FIELDS,
            Self::ClockProbes => FEW_FIELDS.max(routes::notice_bytes_max(servers)),
            Self::HeaderSignatures => HeaderMessage::bytes_max(servers),
            Self::BacklogNotes => BacklogNote::BYTES_MAX,
            Self::MissingTransactions => ASK_BYTES_MAX,
            Self::Envelopes => {
                let others = Self::all().filter(|&other| other != self);
                others.map(|other| other.message_bytes_max(chain)).fold(0, usize::max) + ENVELOPE_OVERHEAD_BYTES
            }
        }
    }
}

impl<T> PerChannel<T> {
    /// Calls `make` for each channel, in the order of [`Channel::all`].
    pub fn from_fn(mut make: impl FnMut(Channel) -> T) -> Self {
        Self(Channel::all().map(|channel| (channel, make(channel))).collect())
    }

    pub fn map<U>(mut self, mut convert: impl FnMut(Channel, T) -> U) -> PerChannel<U> {
        PerChannel::from_fn(|channel| convert(channel, self.take(channel)))
    }

    pub(super) fn get(&self, channel: Channel) -> &T {
        &self.0[&channel]
    }

    /// Hands a channel to the one part of the server that uses it.
    pub(crate) fn take(&mut self, channel: Channel) -> T {
        self.0.remove(&channel).unwrap_or_else(|| panic!("two parts of the server use the channel {channel:?}"))
    }
}
