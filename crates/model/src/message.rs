//! What passes between a phone and a server. Each message starts with the number of its format.

use crate::{
    Hash, Header, Height, Malformed, Query, SignedTransaction,
    wire::{self, Reader},
};
use borsh::{BorshDeserialize, BorshSerialize};

pub const FORMAT: u8 = 1;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Request {
    /// The newest height that the phone has seen. It will accept nothing older.
    pub floor: Height,
    /// The catalogue that the phone holds. If the server's differs, the reply carries it.
    pub catalogue: Hash,
    pub query: Query,
}

/// A transaction to include, and the request to answer once it has been.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Submission {
    /// See [`SignedTransaction::bytes`].
    pub transaction: Vec<u8>,
    pub request: Request,
}

/// A server's claim, of which nothing is believed yet. It does not echo the query: the phone knows what it asked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reply<'a> {
    pub header: Header,
    pub certificate: &'a [u8],
    /// Empty unless it differs from the request's.
    pub catalogue: &'a [u8],
    /// The proof of one piece for each scan.
    pub proofs: &'a [u8],
}

impl Request {
    pub const BYTES_MAX: usize = 256 << 10;

    pub fn encode(&self) -> Vec<u8> {
        wire::encode(&(FORMAT, self))
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        wire::decode(after_format(bytes)?, Self::BYTES_MAX, "request")
    }
}

impl Submission {
    pub const BYTES_MAX: usize = SignedTransaction::BYTES_MAX + 1024;

    pub fn encode(&self) -> Vec<u8> {
        wire::encode(&(FORMAT, self))
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        wire::decode(after_format(bytes)?, Self::BYTES_MAX, "submission")
    }
}

impl<'a> Reply<'a> {
    pub const BYTES_MAX: usize = 8 << 20;

    /// How every reply under one header starts. The catalogue and the proofs follow.
    pub fn head(header: &Header, certificate: &[u8]) -> Vec<u8> {
        let mut bytes = wire::encode(&(FORMAT, header));
        wire::put_bytes(&mut bytes, certificate);
        bytes
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Self::head(&self.header, self.certificate);
        wire::put_bytes(&mut bytes, self.catalogue);
        bytes.extend_from_slice(self.proofs);
        bytes
    }

    pub fn decode(bytes: &'a [u8]) -> Result<Self, Malformed> {
        if bytes.len() > Self::BYTES_MAX {
            return Err(Malformed("reply: it is too long"));
        }
        let mut reader = Reader(after_format(bytes)?);
        let (header, certificate, catalogue) = (reader.get("header")?, reader.bytes()?, reader.bytes()?);
        Ok(Self { header, certificate, catalogue, proofs: reader.0 })
    }
}

fn after_format(bytes: &[u8]) -> Result<&[u8], Malformed> {
    bytes.strip_prefix(&[FORMAT]).ok_or(Malformed("message: it is not in format 1"))
}
