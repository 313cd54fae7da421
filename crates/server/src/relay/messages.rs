//! What a leader and its voters send one another. [`crate::links`] has bounded the size of each message.

use commonware_cryptography::{Blake3, Hasher};
use std::ops::RangeInclusive;
use troth_model::{
    Hash, Header, SignedTransaction, Timestamp, TransactionId,
    wire::{self, Reader},
};

use crate::{
    consensus::{read_transactions, write_transactions},
    execution::Preview,
};

/// More than fit in a block.
const NAMES_MAX: usize = 1 << 16;
/// What a [`List`] may take beyond the transactions that it carries.
pub const NAMES_BYTES_MAX: usize = 16 * NAMES_MAX;
/// An [`Outline`] or an [`Ask`]: at most a header, and one bit for each name.
pub const BITMAP_MESSAGE_BYTES_MAX: usize = 1024 + NAMES_MAX / 8;

/// Drawn for each preview, so that nobody can prepare two transactions with one name.
pub type Salt = [u8; 16];

/// About nine bytes, by which whoever holds a transaction can find it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Name {
    expiry: Timestamp,
    hash_start: [u8; 2],
    /// Covers the signature, as the id does not. A member can sign one transaction differently for each server.
    mark: [u8; 4],
}

/// A preview on the wire.
#[derive(Clone)]
pub struct List {
    /// Its candidates are only those that travel whole.
    pub preview: Preview,
    pub salt: Salt,
    /// Of every candidate, in order.
    pub names: Vec<Name>,
}

/// A block on the wire.
#[derive(Clone)]
pub struct Outline {
    pub header: Header,
    /// Which of its preview's candidates make its body.
    pub included: Vec<bool>,
}

/// A voter's wish to have the list again, with more of its candidates whole.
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

impl List {
    pub fn encode(&self) -> Vec<u8> {
        let Preview { view, parent, time, allowance, candidates } = &self.preview;
        let mut bytes = wire::encode(&(view, parent, time, allowance, self.salt, self.names.len() as u32));
        for Name { expiry, hash_start, mark } in &self.names {
            wire::put_signed(&mut bytes, expiry.0.wrapping_sub(time.0) as i64);
            wire::put(&mut bytes, &(hash_start, mark));
        }
        write_transactions(candidates, &mut bytes);
        bytes
    }

    pub fn view(bytes: &[u8]) -> Option<u64> {
        Reader(bytes).get("view").ok()
    }

    pub fn decode(network: Hash, bytes: &[u8]) -> Option<Self> {
        let mut reader = Reader(bytes);
        let (view, parent, time, allowance, salt, count): (_, _, Timestamp, _, _, u32) = reader.get("list").ok()?;
        if count as usize > NAMES_MAX {
            return None;
        }
        let name = |_| {
            let expiry = Timestamp(time.0.wrapping_add_signed(reader.signed().ok()?));
            let (hash_start, mark) = reader.get("name").ok()?;
            Some(Name { expiry, hash_start, mark })
        };
        let names = (0..count).map(name).collect::<Option<_>>()?;
        let candidates = read_transactions(network, reader.0)?;
        Some(Self { preview: Preview { view, parent, time, allowance, candidates }, salt, names })
    }
}

impl Outline {
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        wire::put_bytes(&mut bytes, &wire::encode(&self.header));
        write_bits(&self.included, &mut bytes);
        bytes
    }

    pub fn view(bytes: &[u8]) -> Option<u64> {
        Some(read_header(&mut Reader(bytes))?.view)
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let mut reader = Reader(bytes);
        Some(Self { header: read_header(&mut reader)?, included: read_bits(reader.0)? })
    }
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

fn read_header(reader: &mut Reader) -> Option<Header> {
    wire::decode(reader.bytes().ok()?, usize::MAX, "header").ok()
}

/// The last byte is filled up with `false`.
fn write_bits(bits: &[bool], out: &mut Vec<u8>) {
    out.extend(bits.chunks(8).map(|eight| eight.iter().rfold(0, |byte, &bit| byte << 1 | u8::from(bit))));
}

fn read_bits(bytes: &[u8]) -> Option<Vec<bool>> {
    let bits = bytes.iter().flat_map(|byte| (0..8).map(move |place| byte >> place & 1 == 1));
    (bytes.len() <= NAMES_MAX / 8).then(|| bits.collect())
}
