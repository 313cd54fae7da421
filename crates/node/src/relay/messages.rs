//! What a leader and its voters send one another. [`crate::p2p`] has bounded the size of each message.

use commonware_cryptography::{Blake3, Hasher};
use std::ops::RangeInclusive;
use troth_model::{
    Hash, History, SignedTransaction, Timestamp, TransactionId,
    wire::{self, Reader},
};

use crate::block::{Head, read_transactions, write_transactions};

/// More than fit in a block.
const NAMES_MAX: usize = 1 << 16;
/// What a `CompactBlock` may take beyond the transactions that it carries.
pub const NAMES_BYTES_MAX: usize = 16 * NAMES_MAX;
/// A view, and one bit for each name.
pub const ASK_BYTES_MAX: usize = size_of::<u64>() + NAMES_MAX / 8;

/// Drawn for each block, so that nobody can prepare two transactions with one name.
pub type Salt = [u8; 16];

/// About nine bytes, by which whoever holds a transaction can find it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Name {
    expiry: Timestamp,
    hash_start: [u8; 2],
    /// Covers the signature, as the id does not. A member can sign one transaction differently for each server.
    mark: [u8; 4],
}

/// As much of a transaction's id as its [`Name`] gives: the expiry and the start of the hash.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct IdPrefix(Timestamp, u16);

/// A block on the wire.
#[derive(Clone)]
pub struct CompactBlock {
    pub head: Head,
    pub salt: Salt,
    /// Of every transaction, in order.
    pub names: Vec<Name>,
    /// Those that travel whole, in order.
    pub carried: Vec<SignedTransaction>,
}

/// A voter's wish to have the list again, with more of its transactions whole.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ask {
    pub view: u64,
    /// Those past its end are lacking too, so an empty one asks for all.
    pub lacking: Vec<bool>,
}

impl Name {
    pub fn of(transaction: &SignedTransaction, salt: &Salt) -> Self {
        let TransactionId { expiry, hash: Hash(hash), .. } = transaction.id();
        let [a, b, c, d, ..] = Blake3::hash(&[salt, &hash, &transaction.signature().0]).0;
        Self { expiry, hash_start: [hash[0], hash[1]], mark: [a, b, c, d] }
    }

    pub fn prefix(&self) -> IdPrefix {
        IdPrefix(self.expiry, u16::from_be_bytes(self.hash_start))
    }

    /// The transaction's id is among these.
    pub fn ids(&self) -> RangeInclusive<TransactionId> {
        let id = |rest| {
            let mut hash = [rest; 32];
            hash[..2].copy_from_slice(&self.hash_start);
            TransactionId { expiry: self.expiry, hash: Hash(hash), checksum: [rest; 4] }
        };
        id(0)..=id(u8::MAX)
    }
}

impl IdPrefix {
    pub fn of(TransactionId { expiry, hash: Hash(hash), .. }: TransactionId) -> Self {
        Self(expiry, u16::from_be_bytes([hash[0], hash[1]]))
    }
}

impl CompactBlock {
    /// Expiries are written as their distances from the first, which are short.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        wire::put_bytes(&mut bytes, &wire::encode(&self.head));
        let base = self.names.first().map_or(0, |name| name.expiry.0);
        wire::put(&mut bytes, &(self.salt, base, self.names.len() as u32));
        for Name { expiry, hash_start, mark } in &self.names {
            wire::put_signed(&mut bytes, expiry.0.wrapping_sub(base) as i64);
            wire::put(&mut bytes, &(hash_start, mark));
        }
        write_transactions(&self.carried, &mut bytes);
        bytes
    }

    pub fn view(bytes: &[u8]) -> Option<u64> {
        Some(Head::decode(Reader(bytes).bytes().ok()?)?.view)
    }

    pub fn decode(history: History, bytes: &[u8]) -> Option<Self> {
        let mut reader = Reader(bytes);
        let head = Head::decode(reader.bytes().ok()?)?;
        let (salt, base, count): (_, u64, u32) = reader.get("list").ok()?;
        if count as usize > NAMES_MAX {
            return None;
        }
        let name = |_| {
            let expiry = Timestamp(base.wrapping_add_signed(reader.signed().ok()?));
            let (hash_start, mark) = reader.get("name").ok()?;
            Some(Name { expiry, hash_start, mark })
        };
        let names = (0..count).map(name).collect::<Option<_>>()?;
        Some(Self { head, salt, names, carried: read_transactions(history, reader.0)? })
    }
}

/// The bytes of a list that carries all its transactions. Tests use it to play a leader.
pub fn whole_proposal(head: Head, transactions: &[SignedTransaction]) -> Vec<u8> {
    let salt = Salt::default();
    let names = transactions.iter().map(|one| Name::of(one, &salt)).collect();
    CompactBlock { head, salt, names, carried: transactions.into() }.encode()
}

impl Ask {
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = wire::encode(&self.view);
        write_bits(&self.lacking, &mut bytes);
        bytes
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let mut reader = Reader(bytes);
        Some(Self { view: reader.get("view").ok()?, lacking: read_bits(reader.0)? })
    }
}

/// The last byte is filled up with `false`.
fn write_bits(bits: &[bool], out: &mut Vec<u8>) {
    out.extend(bits.chunks(8).map(|eight| eight.iter().rfold(0, |byte, &bit| byte << 1 | u8::from(bit))));
}

fn read_bits(bytes: &[u8]) -> Option<Vec<bool>> {
    let bits = bytes.iter().flat_map(|byte| (0..8).map(move |place| byte >> place & 1 == 1));
    (bytes.len() <= NAMES_MAX / 8).then(|| bits.collect())
}
