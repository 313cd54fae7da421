//! What passes between a client and a server. Each message starts with its [`WIRE_VERSION`].

mod split;

pub use split::NoReading;

use crate::{
    EpochProof, Freshness, Hash, Header, Height, Malformed, OtherVersion, Query, SignedTransaction, TimeReading,
    WIRE_VERSION,
    wire::{self, Reader},
};
use borsh::{BorshDeserialize, BorshSerialize};

/// The bits of a reply's second byte, which say what comes before its header.
const HAS_READING: u8 = 1;
const HAS_EPOCHS: u8 = 2;

/// Why a message cannot be read. Only a malformed one is its sender's fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MessageError {
    #[error(transparent)]
    Malformed(#[from] Malformed),
    #[error("the message is in {0}")]
    OtherVersion(OtherVersion),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Request {
    /// The newest epoch whose committee the client knows. If that has ended, the reply carries [`Reply::epochs`].
    #[borsh(serialize_with = "wire::write_varint", deserialize_with = "wire::read_varint")]
    pub epoch: u64,
    /// The newest height that the client has seen. It will accept nothing older.
    pub floor: Height,
    /// Whether the client holds the header at its floor, and wants [`Reply::lineage`].
    pub catching_up: bool,
    pub freshness: Freshness,
    /// The catalogue that the client holds. If the server's differs, the reply carries it.
    pub catalogue: Hash,
    pub query: Query,
    /// The name of the client's history, unless that is the network's first. If present, it follows the query.
    #[borsh(skip)]
    pub history: Option<Hash>,
    /// How many times the server should halve its budget for a page. Unless it is 0, it is a last byte of the message.
    #[borsh(skip)]
    pub page_halvings: u8,
}

/// A transaction to include, and the request to answer once it has been.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Submission {
    /// See [`SignedTransaction::bytes`].
    pub transaction: Vec<u8>,
    pub request: Request,
}

/// A server's claim, of which nothing is believed yet. It does not echo the query: the client knows what it asked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reply<'a> {
    /// Present if the request carried a nonce.
    pub reading: Option<TimeReading>,
    /// The proofs that end the request's epoch and each later one, as [`EpochProof::encode_all`] writes them.
    pub epochs: &'a [u8],
    pub header: Header,
    pub certificate: &'a [u8],
    /// A [`crate::Catalogue::with_proof`]. Empty unless it differs from the request's.
    pub catalogue: &'a [u8],
    /// The proof of [`Header::query`] for the request's floor. Empty unless the client is catching up, and
    /// [`Header::needs_lineage_to`] that height.
    pub lineage: &'a [u8],
    /// The proof of one piece for each scan.
    pub proofs: &'a [u8],
}

impl Request {
    pub const BYTES_MAX: usize = 256 << 10;
    pub const PAGE_HALVINGS_MAX: u8 = 8;

    /// From a client in the first epoch, with no nonce, and asking for no lineage.
    pub fn new(floor: Height, catalogue: Hash, query: Query) -> Self {
        Self {
            epoch: 0,
            floor,
            catching_up: false,
            freshness: Freshness::Known,
            catalogue,
            query,
            history: None,
            page_halvings: 0,
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = wire::encode(&(WIRE_VERSION, self));
        bytes.extend(self.history.iter().flat_map(|name| name.0));
        bytes.extend(Some(self.page_halvings).filter(|&halvings| halvings > 0));
        bytes
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, MessageError> {
        let (request, rest) = decode_start::<Self>(after_version(bytes)?, Self::BYTES_MAX, "request")?;
        let (history, rest) = split_history(rest);
        let page_halvings = match *rest {
            [] => 0,
            [halvings @ 1..=Self::PAGE_HALVINGS_MAX] => halvings,
            _ => return Err(Malformed("request").into()),
        };
        Ok(Self { history, page_halvings, ..request })
    }
}

impl Submission {
    pub const BYTES_MAX: usize = SignedTransaction::BYTES_MAX + 1024;

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = wire::encode(&(WIRE_VERSION, self));
        bytes.extend(self.request.history.iter().flat_map(|name| name.0));
        bytes
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, MessageError> {
        let (mut submission, rest) = decode_start::<Self>(after_version(bytes)?, Self::BYTES_MAX, "submission")?;
        let (history, []) = split_history(rest) else { return Err(Malformed("submission").into()) };
        submission.request.history = history;
        Ok(submission)
    }
}

impl<'a> Reply<'a> {
    pub const BYTES_MAX: usize = 8 << 20;
    /// An honest one takes under 4 KB at any height. It may have to be kept as evidence.
    pub const LINEAGE_BYTES_MAX: usize = 16 << 10;

    /// A client that lacks more proofs of epochs than fit in this asks again.
    pub const EPOCHS_BYTES_MAX: usize = 256 << 10;

    /// With no reading, no proofs of epochs and no lineage.
    pub fn new(header: Header, certificate: &'a [u8], catalogue: &'a [u8], proofs: &'a [u8]) -> Self {
        Self { reading: None, epochs: &[], header, certificate, catalogue, lineage: &[], proofs }
    }

    /// How every reply under one header starts, until it is given proofs of epochs or a reading.
    pub fn head(header: &Header, certificate: &[u8]) -> Vec<u8> {
        let mut bytes = wire::encode(&(WIRE_VERSION, 0u8, header));
        wire::put_bytes(&mut bytes, certificate);
        bytes
    }

    /// As many of `proofs` as one reply may carry.
    pub fn fit_epochs<'p>(proofs: impl IntoIterator<Item = &'p EpochProof>) -> Vec<u8> {
        let mut bytes = Vec::new();
        for proof in proofs {
            let proof = wire::encode(proof);
            if bytes.len() + proof.len() > Self::EPOCHS_BYTES_MAX {
                break;
            }
            bytes.extend(proof);
        }
        bytes
    }

    /// Puts [`Self::epochs`] into the bytes of a reply that has neither those nor a reading.
    pub fn add_epochs(reply: &mut Vec<u8>, epochs: &[u8]) {
        if !epochs.is_empty() {
            let mut start = vec![HAS_EPOCHS];
            wire::put_bytes(&mut start, epochs);
            reply.splice(1..2, start);
        }
    }

    /// Puts a reading into the bytes of a reply that has none. So a server can prove a query while it waits for one.
    pub fn add_reading(reply: &mut Vec<u8>, reading: &TimeReading) {
        let start = wire::encode(&(reply[1] | HAS_READING, reading));
        reply.splice(1..2, start);
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = wire::encode(&(WIRE_VERSION, 0u8, &self.header));
        Self::add_epochs(&mut bytes, self.epochs);
        self.reading.iter().for_each(|reading| Self::add_reading(&mut bytes, reading));
        [self.certificate, self.catalogue, self.lineage].into_iter().for_each(|part| wire::put_bytes(&mut bytes, part));
        bytes.extend_from_slice(self.proofs);
        bytes
    }

    /// Reads a reply from a server, which must be in this program's version.
    pub fn decode(bytes: &'a [u8]) -> Result<Self, MessageError> {
        Ok(Self::decode_body(after_version(bytes)?)?)
    }

    /// Reads a reply from a saved answer, which may be in any version up to this program's.
    ///
    /// When the layout changes, the versions before the change get an arm of their own here, which stays for good.
    pub fn decode_saved(bytes: &'a [u8]) -> Result<Self, MessageError> {
        match bytes {
            // Version 1 differs only in its time readings, and no saved reply has one.
            [1, body @ ..] if body.first() == Some(&0) => Ok(Self::decode_body(body)?),
            [1, ..] => Err(Malformed("reply: it is not one that was saved").into()),
            [WIRE_VERSION, body @ ..] => Ok(Self::decode_body(body)?),
            [] | [0, ..] => Err(Malformed("reply: it has no version").into()),
            [newer, ..] => Err(MessageError::OtherVersion(OtherVersion(*newer))),
        }
    }

    fn decode_body(body: &'a [u8]) -> Result<Self, Malformed> {
        if size_of_val(&WIRE_VERSION) + body.len() > Self::BYTES_MAX {
            return Err(Malformed("reply: it is too long"));
        }
        let mut reader = Reader(body);
        let parts = reader.byte()?;
        let reading = (parts & HAS_READING != 0).then(|| reader.get("time reading")).transpose()?;
        let epochs = if parts & HAS_EPOCHS != 0 { reader.bytes()? } else { &[] };
        if parts & !HAS_READING != if epochs.is_empty() { 0 } else { HAS_EPOCHS } {
            return Err(Malformed("reply: its list of parts"));
        }
        let header = reader.get("header")?;
        let (certificate, catalogue, lineage) = (reader.bytes()?, reader.bytes()?, reader.bytes()?);
        if lineage.len() > Self::LINEAGE_BYTES_MAX {
            return Err(Malformed("reply: its lineage is too long"));
        }
        Ok(Self { reading, epochs, header, certificate, catalogue, lineage, proofs: reader.0 })
    }
}

/// Decodes the start of `bytes`, and returns the rest too.
fn decode_start<'a, T: BorshDeserialize>(
    bytes: &'a [u8],
    bytes_max: usize,
    what: &'static str,
) -> Result<(T, &'a [u8]), Malformed> {
    if bytes.len() > bytes_max {
        return Err(Malformed("message: it is too long"));
    }
    let mut reader = Reader(bytes);
    Ok((reader.get(what)?, reader.0))
}

fn split_history(bytes: &[u8]) -> (Option<Hash>, &[u8]) {
    bytes.split_first_chunk().map_or((None, bytes), |(&name, rest)| (Some(Hash(name)), rest))
}

fn after_version(bytes: &[u8]) -> Result<&[u8], MessageError> {
    // No version's messages are text, so an update would not help whoever posts some.
    let is_text = bytes.iter().all(|byte| byte.is_ascii_graphic() || byte.is_ascii_whitespace());
    match bytes {
        [WIRE_VERSION, body @ ..] => Ok(body),
        &[version @ 1..=u8::MAX, ..] if !is_text => Err(MessageError::OtherVersion(OtherVersion(version))),
        _ => Err(Malformed("message: it has no version").into()),
    }
}

#[test]
fn a_history_is_the_last_field_before_the_halvings() {
    let plain = Request::new(Height(1), Hash::default(), Header::query(Height(1)));
    let request = Request { history: Some(Hash([7; 32])), ..plain.clone() };
    assert_eq!(request.encode(), [plain.encode(), vec![7; 32]].concat());
    let submission = Submission { transaction: vec![1], request: request.clone() };
    assert_eq!(Submission::decode(&submission.encode()), Ok(submission));
    let halved = Request { page_halvings: 3, ..request };
    assert_eq!(Request::decode(&halved.encode()), Ok(halved));
}

#[test]
fn a_request_for_smaller_pages_has_one_encoding() {
    let plain = Request::new(Height(1), Hash::default(), Header::query(Height(1)));
    for last in 0..=u8::MAX {
        let bytes = [plain.encode(), vec![last]].concat();
        let expected = (1..=8).contains(&last).then(|| Request { page_halvings: last, ..plain.clone() });
        assert_eq!(Request::decode(&bytes).ok(), expected);
        assert!(expected.is_none_or(|request| request.encode() == bytes));
        assert!(Request::decode(&[bytes, vec![last]].concat()).is_err());
    }
}
