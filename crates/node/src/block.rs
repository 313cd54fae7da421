//! A block as the engine carries it. It orders transactions, and says nothing of what they come to.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{BufMut, Bytes};
use commonware_codec::{Buf, EncodeSize, Error as CodecError, Read, Write};
use commonware_consensus::{
    BoundedBlock, CertifiableBlock, Heightable,
    simplex::types::Context,
    types::{self, Epoch, Round, View},
};
use commonware_cryptography::{Digested, Digestible, blake3::Digest};
use commonware_utils::ordered::Set;
use std::{io, sync::Arc};
use troth_database::Allowance;
use troth_model::{
    Domain, EpochProof, Genesis, Hash, Header, Height, History, Rules, SignedTransaction, Timestamp, digest, wire,
};

use crate::{Error, PeerKey, peer_keys};

/// The most that a block's transactions may take. It is too little for 65,536 of them, which versions could not number.
pub const BODY_BYTES_MAX: usize = 4 << 20;
/// How many members a block's allowance may name.
pub const ALLOWANCE_MEMBERS_MAX: usize = 256;
const HEAD_BYTES_MAX: usize = 256 + ALLOWANCE_MEMBERS_MAX * size_of::<(i64, u64)>() + EpochProof::CERTIFICATE_BYTES_MAX;
/// A block ends with the values that travel beside the transactions which name their hashes. Nothing makes any yet.
const VALUES_BYTES_MAX: usize = 0;

/// A block's place in consensus: its round, its leader and its parent.
pub type Slot = Context<Digest, PeerKey>;

/// What it takes to read the blocks of one epoch of one network.
#[derive(Clone)]
pub struct Chain {
    pub history: History,
    pub servers: Arc<Set<PeerKey>>,
    pub epoch: u64,
    /// The height of the last block before the epoch, which the engine knows as 0.
    pub base: Height,
}

/// All of a block but its transactions. Its hash is the block's digest.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Head {
    pub epoch: u64,
    pub view: u64,
    pub parent_view: u64,
    pub leader: u16,
    pub height: Height,
    /// Later than the parent's.
    pub time: Timestamp,
    /// The digest of the block before.
    pub parent: Hash,
    /// See [`SignedTransaction::body_hash`].
    pub body: Hash,
    /// The heights of the last two blocks before this one that held transactions, the older first. 0 stands for none.
    pub last_filled: [Height; 2],
    pub allowance: Allowance,
    /// `None` takes no bytes, as in the heads of Troth 0.1.0. So that release cannot decode a closing block.
    #[borsh(serialize_with = "write_boundary", deserialize_with = "read_boundary")]
    pub boundary: Option<Boundary>,
}

/// Marks a block at the edge of an epoch. A block that ends an epoch by enacting a proposal has no mark, since only execution
/// shows that.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Boundary {
    /// It is empty, and ends epoch 0 of a network of rules 1.
    Closing,
    /// It is the first of a later epoch, and carries the certificate of the last header before it.
    Opening(Vec<u8>),
    /// It is empty, and ends its epoch by beginning a new history. See [`crate::ordering::RestartCall`].
    Naming,
}

/// A head, with the transactions that its `body` names. Whether they are any good is not known yet.
#[derive(Clone, Debug)]
pub struct Block {
    head: Head,
    transactions: Vec<SignedTransaction>,
    leader: PeerKey,
    /// See [`Chain::base`].
    base: Height,
}

impl Head {
    /// Of the block at height 0, which is never executed.
    pub fn first(founding: &Genesis) -> Self {
        Self::root(0, Height(0), founding.time, founding.id())
    }

    /// Of the block from which the engine begins in the epoch after `last`. It is never executed.
    pub fn after(last: &Header) -> Self {
        Self::root(last.epoch + 1, last.height, last.time, last.hash())
    }

    fn root(epoch: u64, height: Height, time: Timestamp, parent: Hash) -> Self {
        Self {
            epoch,
            view: 0,
            parent_view: 0,
            leader: 0,
            height,
            time,
            parent,
            body: SignedTransaction::body_hash(&[]),
            last_filled: [Height(0); 2],
            // Every chain descends from this block's digest, so it must not follow the limits of newer rules.
            allowance: Allowance { block: Rules::V1.block_work_max, ..Allowance::WHOLE },
            boundary: None,
        }
    }

    pub fn hash(&self) -> Hash {
        digest(Domain::Block, &wire::encode(self))
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        wire::decode(bytes, HEAD_BYTES_MAX, "head of a block").ok()
    }
}

fn write_boundary(boundary: &Option<Boundary>, out: &mut impl io::Write) -> io::Result<()> {
    boundary.iter().try_for_each(|boundary| boundary.serialize(out))
}

/// A head always travels behind its length, so its end is the end of `bytes`.
fn read_boundary(bytes: &mut impl io::Read) -> io::Result<Option<Boundary>> {
    let mut rest = Vec::new();
    bytes.read_to_end(&mut rest)?;
    (!rest.is_empty()).then(|| Boundary::try_from_slice(&rest)).transpose()
}

impl Chain {
    /// For epoch 0. [`crate::Epoch::chain`] gives that of any epoch.
    pub fn new(founding: &Genesis) -> Result<Self, Error> {
        let servers = Arc::new(peer_keys(&founding.committee)?);
        Ok(Self { history: founding.id().into(), servers, epoch: 0, base: Height(0) })
    }

    /// The number by which the engine and its log know the block at `height`. Earlier epochs' blocks have none.
    pub fn engine_height(&self, height: Height) -> Option<types::Height> {
        height.0.checked_sub(self.base.0).map(types::Height::new)
    }

    pub fn height_of(&self, engine_height: types::Height) -> Height {
        Height(self.base.0 + engine_height.get())
    }

    pub fn leader(&self, view: u64) -> &PeerKey {
        &self.servers[self.leader_number(view)]
    }

    pub fn leader_number(&self, view: u64) -> usize {
        (view % self.servers.len() as u64) as usize
    }
}

impl Block {
    /// For a block of epoch 0 that was made here, whose head is known to name these transactions and this leader.
    pub fn new(head: Head, transactions: Vec<SignedTransaction>, leader: PeerKey) -> Digested<Self> {
        Self { head, transactions, leader, base: Height(0) }.digested()
    }

    /// The same for a block of this one's epoch.
    pub fn child(&self, head: Head, transactions: Vec<SignedTransaction>, leader: PeerKey) -> Digested<Self> {
        Self { head, transactions, leader, base: self.base }.digested()
    }

    /// For a block from anywhere else, whether it came whole or was put together here.
    pub fn checked(chain: &Chain, head: Head, transactions: Vec<SignedTransaction>) -> Result<Self, &'static str> {
        let leader = chain.servers.get(head.leader.into()).ok_or("no such leader")?.clone();
        if head.epoch != chain.epoch || head.height < chain.base {
            return Err("it is of another epoch");
        }
        // The log could save such a block, but never read it again.
        if transactions.iter().map(encoded_len).sum::<usize>() > BODY_BYTES_MAX {
            return Err("the body is too long");
        }
        // The engine trusts any block whose digest was certified, and the digest covers the body only through this.
        if head.body != SignedTransaction::body_hash(&transactions) {
            return Err("the body is not the head's");
        }
        Ok(Self { head, transactions, leader, base: chain.base })
    }

    pub fn digested(self) -> Digested<Self> {
        let digest = self.digest();
        Digested::precomputed(self, digest)
    }

    pub fn head(&self) -> &Head {
        &self.head
    }

    /// What a child's [`Head::last_filled`] must be.
    pub fn last_filled_for_child(&self) -> [Height; 2] {
        let [older, newer] = self.head.last_filled;
        if self.transactions.is_empty() { [older, newer] } else { [newer, self.head.height] }
    }

    pub fn transactions(&self) -> &[SignedTransaction] {
        &self.transactions
    }
}

/// The bytes that a transaction takes in a block or in gossip.
pub fn encoded_len(transaction: &SignedTransaction) -> usize {
    size_of::<u32>() + transaction.bytes().len()
}

/// Transactions travel one after another, each behind its length.
pub fn write_transactions(transactions: &[SignedTransaction], out: &mut impl BufMut) {
    for transaction in transactions {
        out.put_u32_le(transaction.bytes().len() as u32);
        out.put_slice(transaction.bytes());
    }
}

/// Their statements are checked along with their signatures, by `crate::signatures`.
pub fn read_transactions(history: History, mut bytes: &[u8]) -> Option<Vec<SignedTransaction>> {
    let mut transactions = Vec::new();
    while !bytes.is_empty() {
        let (len, rest) = bytes.split_first_chunk()?;
        let (transaction, rest) = rest.split_at_checked(u32::from_le_bytes(*len) as usize)?;
        transactions.push(SignedTransaction::decode_envelope(history, transaction).ok()?);
        bytes = rest;
    }
    Some(transactions)
}

impl Write for Block {
    fn write(&self, out: &mut impl BufMut) {
        Bytes::from(wire::encode(&self.head)).write(out);
        self.transactions.iter().map(encoded_len).sum::<usize>().write(out);
        write_transactions(&self.transactions, out);
        Bytes::new().write(out);
    }
}

impl EncodeSize for Block {
    fn encode_size(&self) -> usize {
        let lengths = [wire::encode(&self.head).len(), self.transactions.iter().map(encoded_len).sum(), 0];
        lengths.iter().map(|len| len.encode_size() + len).sum()
    }
}

impl Read for Block {
    type Cfg = Chain;

    fn read_cfg(bytes: &mut impl Buf, chain: &Chain) -> Result<Self, CodecError> {
        let invalid = |problem| CodecError::Invalid("block", problem);
        let head = Head::decode(&Bytes::read_cfg(bytes, &(..=HEAD_BYTES_MAX).into())?).ok_or(invalid("bad head"))?;
        let body = Bytes::read_cfg(bytes, &(..=BODY_BYTES_MAX).into())?;
        Bytes::read_cfg(bytes, &(..=VALUES_BYTES_MAX).into())?;
        let transactions = read_transactions(chain.history, &body).ok_or(invalid("bad transaction"))?;
        Self::checked(chain, head, transactions).map_err(invalid)
    }
}

impl BoundedBlock for Block {
    fn max_encode_size(_: &Chain) -> usize {
        [HEAD_BYTES_MAX, BODY_BYTES_MAX, VALUES_BYTES_MAX].iter().map(|len| len.encode_size() + len).sum()
    }
}

impl Digestible for Block {
    type Digest = Digest;

    fn digest(&self) -> Digest {
        Digest(self.head.hash().0)
    }
}

impl Heightable for Block {
    fn height(&self) -> types::Height {
        types::Height::new(self.head.height.0 - self.base.0)
    }
}

impl commonware_consensus::Block for Block {
    fn parent(&self) -> Digest {
        Digest(self.head.parent.0)
    }
}

impl CertifiableBlock for Block {
    type Context = Slot;

    fn context(&self) -> Slot {
        let Head { view, parent_view, parent, .. } = self.head;
        Slot {
            round: Round::new(Epoch::zero(), View::new(view)),
            leader: self.leader.clone(),
            parent: (View::new(parent_view), Digest(parent.0)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::transaction;
    use commonware_codec::{Decode, Encode};
    use troth_model::{Committee, SecretKey};

    #[test]
    fn a_changed_byte_is_refused_or_changes_the_digest() {
        let committee = Committee(vec![SecretKey::from_seed([1; 32]).public()]);
        let founding = Genesis { time: Timestamp(0), committee, catalogue: Hash::default(), tries: Hash::default() };
        let chain = Chain { history: Hash::default().into(), ..Chain::new(&founding).unwrap() };
        let transactions = vec![transaction(1), transaction(2)];
        let head = Head { body: SignedTransaction::body_hash(&transactions), ..Head::first(&founding) };
        let block = Block::new(head, transactions, chain.servers[0].clone());
        let digest_of = |bytes: Vec<u8>| Block::decode_cfg(bytes, &chain).ok().map(|block| block.digest());

        let bytes = block.inner().encode().to_vec();
        assert_eq!(digest_of(bytes.clone()), Some(block.digest()));
        for place in 0..bytes.len() {
            let mut changed = bytes.clone();
            changed[place] ^= 1;
            assert_ne!(digest_of(changed), Some(block.digest()), "byte {place}");
            assert_eq!(digest_of(bytes[..place].to_vec()), None, "cut at byte {place}");
        }
    }
}
