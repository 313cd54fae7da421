//! A block as the engine carries it. Its name there is its header's hash, so the engine's certificates are ours.

use bytes::{BufMut, Bytes};
use commonware_codec::{Buf, EncodeSize, Error as CodecError, Read, Write};
use commonware_consensus::{
    BoundedBlock, CertifiableBlock, Heightable,
    simplex::types::Context,
    types::{self, Epoch, Round, View},
};
use commonware_cryptography::{Digested, Digestible, blake3::Digest};
use commonware_utils::ordered::Set;
use std::sync::Arc;
use troth_model::{Founding, Hash, Header, SignedTransaction, wire};

use crate::{Error, PeerKey, peer_keys};

/// The most that a block's transactions may take. It is too little for 65,536 of them, which versions could not number.
pub const BODY_BYTES_MAX: usize = 4 << 20;
const HEADER_BYTES_MAX: usize = 512;

/// A block's place in consensus: its round, its leader and its parent.
pub type Slot = Context<Digest, PeerKey>;

/// What it takes to read one network's blocks.
#[derive(Clone)]
pub struct Chain {
    pub network: Hash,
    pub servers: Arc<Set<PeerKey>>,
}

/// A header, with the transactions that its `body` names. Whether they are any good is not known yet.
#[derive(Clone, Debug)]
pub struct Block {
    header: Header,
    transactions: Vec<SignedTransaction>,
    leader: PeerKey,
}

impl Chain {
    pub fn new(founding: &Founding) -> Result<Self, Error> {
        Ok(Self { network: founding.id(), servers: Arc::new(peer_keys(&founding.committee)?) })
    }

    pub fn leader(&self, view: u64) -> &PeerKey {
        &self.servers[self.leader_number(view)]
    }

    pub fn leader_number(&self, view: u64) -> usize {
        (view % self.servers.len() as u64) as usize
    }
}

impl Block {
    /// For a block made here, whose header is known to name these transactions and this leader.
    pub fn new(header: Header, transactions: Vec<SignedTransaction>, leader: PeerKey) -> Digested<Self> {
        Self { header, transactions, leader }.digested()
    }

    /// For a block from anywhere else, whether it came whole or was put together here.
    pub fn checked(chain: &Chain, header: Header, transactions: Vec<SignedTransaction>) -> Result<Self, &'static str> {
        let leader = chain.servers.get(header.leader.into()).ok_or("no such leader")?.clone();
        // The log could save such a block, but never read it again.
        if transactions.iter().map(encoded_len).sum::<usize>() > BODY_BYTES_MAX {
            return Err("the body is too long");
        }
        // The engine trusts any block whose digest was certified, and the digest covers the body only through this.
        if header.body != SignedTransaction::body_hash(&transactions) {
            return Err("the body is not the header's");
        }
        Ok(Self { header, transactions, leader })
    }

    pub fn digested(self) -> Digested<Self> {
        let digest = self.digest();
        Digested::precomputed(self, digest)
    }

    pub fn header(&self) -> &Header {
        &self.header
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

/// Their statements are checked along with their signatures, by [`crate::signatures`].
pub fn read_transactions(network: Hash, mut bytes: &[u8]) -> Option<Vec<SignedTransaction>> {
    let mut transactions = Vec::new();
    while !bytes.is_empty() {
        let (len, rest) = bytes.split_first_chunk()?;
        let (transaction, rest) = rest.split_at_checked(u32::from_le_bytes(*len) as usize)?;
        transactions.push(SignedTransaction::decode_envelope(network, transaction).ok()?);
        bytes = rest;
    }
    Some(transactions)
}

impl Write for Block {
    fn write(&self, out: &mut impl BufMut) {
        Bytes::from(wire::encode(&self.header)).write(out);
        self.transactions.iter().map(encoded_len).sum::<usize>().write(out);
        write_transactions(&self.transactions, out);
    }
}

impl EncodeSize for Block {
    fn encode_size(&self) -> usize {
        let lengths = [wire::encode(&self.header).len(), self.transactions.iter().map(encoded_len).sum()];
        lengths.iter().map(|len| len.encode_size() + len).sum()
    }
}

impl Read for Block {
    type Cfg = Chain;

    fn read_cfg(bytes: &mut impl Buf, chain: &Chain) -> Result<Self, CodecError> {
        let invalid = |problem| CodecError::Invalid("block", problem);
        let header = Bytes::read_cfg(bytes, &(..=HEADER_BYTES_MAX).into())?;
        let header: Header = wire::decode(&header, HEADER_BYTES_MAX, "header").map_err(|_| invalid("bad header"))?;
        let body = Bytes::read_cfg(bytes, &(..=BODY_BYTES_MAX).into())?;
        let transactions = read_transactions(chain.network, &body).ok_or(invalid("bad transaction"))?;
        Self::checked(chain, header, transactions).map_err(invalid)
    }
}

impl BoundedBlock for Block {
    fn max_encode_size(_: &Chain) -> usize {
        [HEADER_BYTES_MAX, BODY_BYTES_MAX].iter().map(|len| len.encode_size() + len).sum()
    }
}

impl Digestible for Block {
    type Digest = Digest;

    fn digest(&self) -> Digest {
        Digest(self.header.hash().0)
    }
}

impl Heightable for Block {
    fn height(&self) -> types::Height {
        types::Height::new(self.header.height.0)
    }
}

impl commonware_consensus::Block for Block {
    fn parent(&self) -> Digest {
        Digest(self.header.parent.0)
    }
}

impl CertifiableBlock for Block {
    type Context = Slot;

    fn context(&self) -> Slot {
        let Header { epoch, view, parent_view, parent, .. } = self.header;
        Slot {
            round: Round::new(Epoch::new(epoch), View::new(view)),
            leader: self.leader.clone(),
            parent: (View::new(parent_view), Digest(parent.0)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::pending::tests::transaction;
    use commonware_codec::{Decode, Encode};
    use troth_model::{Committee, SecretKey, Timestamp};

    #[test]
    fn a_changed_byte_is_refused_or_changes_the_digest() {
        let committee = Committee(vec![SecretKey::from_seed([1; 32]).public()]);
        let founding = Founding { time: Timestamp(0), committee, catalogue: Hash::default(), tries: Hash::default() };
        let chain = Chain { network: Hash::default(), ..Chain::new(&founding).unwrap() };
        let transactions = vec![transaction(1), transaction(2)];
        let header = Header { body: SignedTransaction::body_hash(&transactions), ..founding.header() };
        let block = Block::new(header, transactions, chain.servers[0].clone());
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
