//! The name of a transaction.

use crate::{Domain, Hash, History, Malformed, Timestamp, digest, wire};
use borsh::{BorshDeserialize, BorshSerialize};
use std::fmt;

/// Names a transaction, and says where its receipt is: receipts are sorted by expiry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct TransactionId {
    pub expiry: Timestamp,
    /// Covers the network and the whole transaction, but not the signature, of which there can be many.
    pub hash: Hash,
    /// Covers the network and the other two fields. Servers can prove that no block includes a mistyped id, or one of
    /// another network, so without this a write that committed would be reported as expired and safe to redo.
    pub checksum: [u8; 4],
}

impl TransactionId {
    pub fn new(network: Hash, expiry: Timestamp, hash: Hash) -> Self {
        let [a, b, c, d, ..] = digest(Domain::Checksum, &wire::encode(&(network, expiry, hash))).0;
        Self { expiry, hash, checksum: [a, b, c, d] }
    }

    /// Reads an id as it is displayed, and refuses one whose checksum is not that of `network`.
    pub fn parse(network: Hash, text: &str) -> Result<Self, Malformed> {
        let fields = || {
            let bytes: [u8; 44] = hex::FromHex::from_hex(text).ok()?;
            let (expiry, rest) = bytes.split_first_chunk()?;
            Some((u64::from_be_bytes(*expiry), *rest.first_chunk()?, *rest.last_chunk::<4>()?))
        };
        let (expiry, hash, checksum) = fields().ok_or(Malformed("transaction id: it is 88 hex digits"))?;
        let id = Some(Self::new(network, Timestamp(expiry), Hash(hash))).filter(|id| id.checksum == checksum);
        id.ok_or(Malformed("transaction id: it is mistyped, or belongs to another network"))
    }

    /// What the signer signs in a network's first history.
    pub fn message(&self) -> Vec<u8> {
        [b"troth transaction ".as_slice(), &self.hash.0].concat()
    }

    /// What the signer signs in `history`.
    pub fn message_in(&self, history: History) -> Vec<u8> {
        let mut message = self.message();
        message.extend(history.later_name().iter().flat_map(|name| name.0));
        message
    }
}

/// The expiry, the hash and the checksum, in hex.
impl fmt::Display for TransactionId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:016x}{}{}", self.expiry.0, self.hash, hex::encode(self.checksum))
    }
}

#[test]
fn any_wrong_digit_and_any_other_network_is_noticed() {
    let network = Hash([1; 32]);
    let id = TransactionId::new(network, Timestamp(1_800_000_000_000), Hash([0xab; 32]));
    let text = id.to_string();
    assert_eq!(TransactionId::parse(network, &text.to_uppercase()), Ok(id));
    assert!(TransactionId::parse(Hash([2; 32]), &text).is_err());
    for place in 0..text.len() {
        for digit in "0123456789abcdef".chars() {
            let typed = format!("{}{digit}{}", &text[..place], &text[place + 1..]);
            assert_eq!(TransactionId::parse(network, &typed).is_ok(), typed == text);
        }
    }
}
