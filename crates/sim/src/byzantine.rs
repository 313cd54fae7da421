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
use commonware_cryptography::blake3::Digest;
use commonware_p2p::{Recipients, simulated::SplitOrigin};
use std::time::Duration;
use troth_database::Allowance;
use troth_model::{
    Genesis, Hash, HeaderDomain, HeaderId, Height, SecretKey, SignedTransaction, Statement, TableId, Timestamp,
    Transaction, Value, wire,
};
use troth_node::{Channel, Head, HeaderMessage, Limits, PeerKey, now};

use super::watch::{Vote, signed_header};
use crate::network::{Tap, head_of};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Misbehaviour {
    /// It proposes one valid block to each side, and votes for both.
    Equivocates,
    /// Two copies run with one key, and each speaks to one side.
    Twins,
    /// It passes on no transaction, and proposes only empty blocks.
    Censors,
    /// It shows its blocks and votes to one side only, and supplies nothing that a peer has missed.
    Stalls,
    /// It signs headers that no block leads to, as all of its kind do alike, and offers its signature as a certificate.
    FalseRoots,
    /// It dates its blocks before their parents or an hour ahead, or has them claim that the window is open.
    FalseTimes,
    /// It neither hears nor sends gossip, and fills its blocks to the limit with whatever it is offered.
    CostlyBlocks,
    /// It shows its signatures of headers to one side only, and passes on no certificate.
    WithholdsSignatures,
    /// It orders what is pending, in valid blocks that allow no work, so that nothing in them gets a receipt.
    AllowsNoWork,
    /// Each of its blocks is one large transaction, which it has signed with a key that is no member's.
    OrdersJunk,
    /// It tells one side, again and again, that the first block is the last that it has executed. It is not among [`Self::ALL`],
    /// which would change what each storm's seed draws.
    ClaimsToLag,
}

pub struct ByzantineNode {
    misbehaviour: Misbehaviour,
    network: Hash,
    header_key: SecretKey,
    header_domain: HeaderDomain,
}

impl Misbehaviour {
    pub const ALL: [Self; 10] = [
        Self::Equivocates,
        Self::Twins,
        Self::Censors,
        Self::Stalls,
        Self::FalseRoots,
        Self::FalseTimes,
        Self::CostlyBlocks,
        Self::WithholdsSignatures,
        Self::AllowsNoWork,
        Self::OrdersJunk,
    ];

    /// The limits that its honest code runs with.
    pub(super) fn limits(self, limits: Limits) -> Limits {
        match self {
            Self::Censors => Limits { pending_bytes: 0, ..limits },
            Self::CostlyBlocks => Limits { member_work: u64::MAX, work_per_s: u64::MAX, ..limits },
            _ => limits,
        }
    }
}

impl ByzantineNode {
    pub fn new(misbehaviour: Misbehaviour, founding: &Genesis, key: &SecretKey) -> Self {
        Self {
            misbehaviour,
            network: founding.id(),
            header_key: key.clone(),
            header_domain: HeaderDomain::new(founding),
        }
    }

    fn voting_keys(&self, tap: &Tap) -> Scheme {
        let epoch = tap.shared.epoch(tap.epoch);
        let servers = troth_node::peer_keys(epoch.committee()).expect("the committee is sound");
        Scheme::signer(&epoch.namespace(), servers, troth_node::consensus::signer(&self.header_key))
            .expect("it is a validator's key")
    }

    pub fn has_twin(&self) -> bool {
        self.misbehaviour == Misbehaviour::Twins
    }

    pub fn hears_gossip(&self) -> bool {
        self.misbehaviour != Misbehaviour::CostlyBlocks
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
        use Misbehaviour::*;
        let leads = |vote: Vote| {
            let validators = tap.shared.validators(tap.epoch);
            validators[vote.view().get() as usize % validators.len()] == tap.server
        };
        let is_own_vote = channel == Channel::Votes && Vote::decode(bytes.to_vec()).is_ok_and(leads);
        match (self.misbehaviour, channel) {
            (Twins, _) => Some(tap.on_side(twin == SplitOrigin::Primary, to)),
            (Censors | CostlyBlocks, Channel::Gossip) => None,
            // Without these it would never begin to vote, and so would pass for dead.
            (Stalls, Channel::Rejoin | Channel::ClockProbes) => Some(to.clone()),
            (Stalls, _) => matches!(channel, Channel::Votes | Channel::Proposals).then(|| tap.on_side(true, to)),
            (Equivocates, Channel::Proposals) => {
                self.propose(tap, tap.on_side(false, to), bytes);
                Some(tap.on_side(true, to))
            }
            (Equivocates, _) if is_own_vote => Some(tap.on_side(true, to)),
            (FalseTimes | AllowsNoWork | OrdersJunk, Channel::Proposals) => {
                let block = self.propose(tap, to.clone(), bytes);
                tap.shared.watch.lock().false_blocks.extend((self.misbehaviour == FalseTimes).then_some(block));
                None
            }
            (FalseTimes | AllowsNoWork | OrdersJunk, _) if is_own_vote => None,
            (FalseRoots, Channel::HeaderSignatures) => {
                signed_header(bytes).into_iter().for_each(|header| self.sign_falsely(tap, header));
                None
            }
            (ClaimsToLag, Channel::HeaderSignatures) => {
                let Some(header) = signed_header(bytes) else { return Some(to.clone()) };
                let first = HeaderId { height: Height(1), ..header };
                let claim = HeaderMessage::Signature(first, self.header_key.sign(&self.header_domain.message(&first)));
                tap.send(Channel::HeaderSignatures, tap.on_side(true, to), wire::encode(&claim));
                Some(tap.on_side(false, to))
            }
            (WithholdsSignatures, Channel::HeaderSignatures) => signed_header(bytes).map(|_| tap.on_side(true, to)),
            _ => Some(to.clone()),
        }
    }

    /// Sends a changed copy of `block`, with both votes for it.
    fn propose(&self, tap: &Tap, to: Recipients<PeerKey>, block: &[u8]) -> Digest {
        let (head, rest) = head_of(block);
        let mut head = self.falsify(head, now(&tap.true_clock));
        let mut forgery = Vec::new();
        if self.misbehaviour == Misbehaviour::OrdersJunk {
            let junk = [self.junk(head.time)];
            head.body = SignedTransaction::body_hash(&junk);
            forgery = troth_node::whole_proposal(head.clone(), &junk);
        } else {
            wire::put_bytes(&mut forgery, &wire::encode(&head));
            forgery.extend(rest);
        }
        tap.shared.watch.lock().saw_proposal(&head);
        tap.send(Channel::Proposals, to.clone(), forgery);

        let (round, digest) = (Round::new(Epoch::zero(), View::new(head.view)), Digest(head.hash().0));
        let proposal = Proposal::new(round, View::new(head.parent_view), digest);
        let keys = self.voting_keys(tap);
        let first = Notarize::sign(&keys, proposal.clone()).map(Vote::Notarize);
        for vote in first.into_iter().chain(Finalize::sign(&keys, proposal).map(Vote::Finalize)) {
            tap.send(Channel::Votes, to.clone(), vote.encode().into());
        }
        digest
    }

    fn falsify(&self, head: Head, now: Timestamp) -> Head {
        match (self.misbehaviour, head.height.0 % 3) {
            (Misbehaviour::FalseTimes, 0) => Head { time: Timestamp(1), ..head },
            (Misbehaviour::FalseTimes, 1) if head.last_filled[1] > Height(0) => {
                Head { last_filled: [Height(0); 2], ..head }
            }
            // Slow clocks can hold the honest date back by an hour, and an hour after that would be no lie.
            (Misbehaviour::FalseTimes, _) => Head { time: head.time.max(now).after(Duration::from_secs(3600)), ..head },
            (Misbehaviour::AllowsNoWork, _) => Head { allowance: Allowance { block: 0, ..head.allowance }, ..head },
            _ => Head { time: head.time.after(Duration::from_millis(1)), ..head },
        }
    }

    fn junk(&self, time: Timestamp) -> SignedTransaction {
        let signer = self.header_key.public();
        let statements =
            vec![Statement::Insert { table: TableId(0), rows: vec![vec![Value::Bytes(vec![0; 50_000])]; 2] }];
        Transaction { signer, salt: [0; 16], expiry: time.after(Duration::from_secs(60)), reads: None, statements }
            .sign(self.network, &self.header_key)
    }

    fn sign_falsely(&self, tap: &Tap, header: HeaderId) {
        let header = HeaderId { hash: Hash(header.hash.0.map(|byte| !byte)), ..header };
        let signature = self.header_key.sign(&self.header_domain.message(&header));
        let servers = tap.shared.validators(tap.epoch).len();
        let in_every_name = header.certificate(servers, &(0..servers).map(|server| (server, signature)).collect());
        for message in [HeaderMessage::Signature(header, signature), HeaderMessage::Certificate(in_every_name)] {
            tap.send(Channel::HeaderSignatures, Recipients::All, wire::encode(&message));
        }
    }
}
