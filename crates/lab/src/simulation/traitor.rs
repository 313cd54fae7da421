//! Servers that lie to their peers. Each runs the honest code, and what it sends is changed on the way out.
//!
//! All of them also tell a restarted peer that it never voted.

use commonware_codec::{DecodeExt, Encode};
use commonware_consensus::{
    Viewable,
    simplex::{
        scheme::ed25519::Scheme,
        types::{Finalize, Notarize, Proposal},
    },
    types::{Epoch, Round, View},
};
use commonware_cryptography::{blake3::Digest, ed25519::PrivateKey};
use commonware_p2p::{Channel, Recipients, simulated::SplitOrigin};
use std::time::Duration;
use troth_model::{Founding, Header, SecretKey, Timestamp, wire};
use troth_server::{Limits, PeerKey, Timing};

use super::{
    watch::Vote,
    wires::{BLOCKS, GOSSIP, PREVIEWS, Tap, VOTES},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Treachery {
    /// It proposes one valid block to each side, and votes for both.
    Equivocates,
    /// Two copies run with one key, and each speaks to one side.
    Twins,
    /// It passes on no transaction, and proposes only empty blocks.
    Censors,
    /// It shows its blocks and votes to one side only, and supplies nothing that a peer has missed.
    Stalls,
    FalseRoots,
    /// It dates its blocks before their parents, or an hour ahead.
    FalseTimes,
    /// It neither hears nor sends gossip, and fills its blocks to the limit with whatever it is offered.
    CostlyBlocks,
}

pub struct Traitor {
    treachery: Treachery,
    keys: Scheme,
}

impl Treachery {
    pub const ALL: [Self; 6] =
        [Self::Equivocates, Self::Twins, Self::Censors, Self::Stalls, Self::FalseRoots, Self::FalseTimes];

    /// The settings that its honest code runs with.
    pub(super) fn settings(self, limits: Limits) -> (Timing, Limits) {
        let timing = Timing::default();
        match self {
            Self::Censors => (timing, Limits { pending_bytes: 0, ..limits }),
            // A leader fits its blocks to its own timeout, so a long one makes it propose full blocks.
            Self::CostlyBlocks => (
                Timing { leader_timeout_ms: 20_000, round_timeout_ms: 21_000, silence_timeout_ms: 22_000, ..timing },
                Limits { member_work: u64::MAX, ..limits },
            ),
            _ => (timing, limits),
        }
    }
}

impl Traitor {
    pub fn new(treachery: Treachery, founding: &Founding, key: &SecretKey) -> Self {
        let servers = troth_server::peer_keys(&founding.committee).expect("the committee is sound");
        let key = PrivateKey::decode(key.seed().to_vec()).expect("any 32 bytes are a key");
        Self { treachery, keys: Scheme::signer(&founding.namespace(), servers, key).expect("it is a server's key") }
    }

    pub fn has_twin(&self) -> bool {
        self.treachery == Treachery::Twins
    }

    pub fn hears_gossip(&self) -> bool {
        self.treachery != Treachery::CostlyBlocks
    }

    /// Who is to get the honest message. Any forgery goes out meanwhile.
    pub fn pass(
        &self,
        tap: &Tap,
        twin: SplitOrigin,
        channel: Channel,
        to: &Recipients<PeerKey>,
        bytes: &[u8],
    ) -> Option<Recipients<PeerKey>> {
        use Treachery::*;
        let leads = |vote: Vote| vote.view().get() as usize % tap.shared.addresses.len() == tap.server;
        let is_own_vote = channel == VOTES && Vote::decode(bytes.to_vec()).is_ok_and(leads);
        match (self.treachery, channel) {
            (Twins, _) => Some(tap.on_side(twin == SplitOrigin::Primary, to)),
            (Censors | CostlyBlocks, GOSSIP) => None,
            (Stalls, _) => matches!(channel, VOTES | PREVIEWS | BLOCKS).then(|| tap.on_side(true, to)),
            (Equivocates, BLOCKS) => {
                self.propose(tap, tap.on_side(false, to), bytes);
                Some(tap.on_side(true, to))
            }
            (Equivocates, _) if is_own_vote => Some(tap.on_side(true, to)),
            (FalseRoots | FalseTimes, BLOCKS) => {
                let block = self.propose(tap, to.clone(), bytes);
                tap.shared.watch.lock().false_blocks.insert(block);
                None
            }
            (FalseRoots | FalseTimes, _) if is_own_vote => None,
            _ => Some(to.clone()),
        }
    }

    /// Sends a changed copy of `block`, with both votes for it.
    fn propose(&self, tap: &Tap, to: Recipients<PeerKey>, block: &[u8]) -> Digest {
        let mut block = wire::Reader(block);
        let header = block.bytes().and_then(|header| wire::decode(header, usize::MAX, "header"));
        let header = self.falsify(header.expect("a block starts with its header"));
        let mut forgery = Vec::new();
        wire::put_bytes(&mut forgery, &wire::encode(&header));
        forgery.extend(block.0);
        tap.send(BLOCKS, to.clone(), forgery);

        let (round, digest) = (Round::new(Epoch::new(header.epoch), View::new(header.view)), Digest(header.hash().0));
        let proposal = Proposal::new(round, View::new(header.parent_view), digest);
        let first = Notarize::sign(&self.keys, proposal.clone()).map(Vote::Notarize);
        for vote in first.into_iter().chain(Finalize::sign(&self.keys, proposal).map(Vote::Finalize)) {
            tap.send(VOTES, to.clone(), vote.encode().into());
        }
        digest
    }

    fn falsify(&self, header: Header) -> Header {
        match self.treachery {
            Treachery::FalseRoots => Header { state: header.parent, ..header },
            Treachery::FalseTimes if header.height.0.is_multiple_of(2) => Header { time: Timestamp(1), ..header },
            Treachery::FalseTimes => Header { time: header.time.after(Duration::from_secs(3600)), ..header },
            _ => Header { time: header.time.after(Duration::from_millis(1)), ..header },
        }
    }
}
