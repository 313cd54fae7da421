//! How a network began, and so all that a client must take on trust.

use super::url;
use crate::{
    Bucket, Catalogue, ColumnId, Domain, Grouping, Hash, Header, Height, History, PublicKey, Query, Scan, Timestamp,
    digest, wire,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// The servers that vote. A server's number is its place here, and the keys are sorted, as the engine sorts them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Committee(pub Vec<PublicKey>);

impl Committee {
    /// How many servers may lie: f.
    pub fn faults(&self) -> usize {
        self.0.len().saturating_sub(1) / 3
    }

    /// n - f, so that any two quorums share an honest server. With 12 servers that is 9:
    /// two sets of 2f + 1 = 7 might share only liars.
    pub fn quorum(&self) -> usize {
        self.0.len() - self.faults()
    }

    pub fn hash(&self) -> Hash {
        digest(Domain::Committee, &wire::encode(self))
    }
}

/// What the members agreed on before there was consensus. Its hash is the network's id.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    #[serde(rename = "time_ms")]
    pub time: Timestamp,
    pub committee: Committee,
    /// The hash of the first catalogue.
    pub catalogue: Hash,
    /// The hash of the first tries.
    pub tries: Hash,
}

impl Genesis {
    pub fn id(&self) -> Hash {
        digest(Domain::Network, &wire::encode(self))
    }

    /// What the engine puts before all that it signs, so that no vote counts on another network.
    pub fn namespace(&self) -> Vec<u8> {
        History::from(self.id()).namespace()
    }

    /// The header at height 0, which no block has made.
    pub fn header(&self) -> Header {
        Header {
            network: self.id(),
            epoch: 0,
            height: Height(0),
            time: self.time,
            view: 0,
            leader: 0,
            parent: Hash::default(),
            block: Hash::default(),
            state: crate::state::root(self.catalogue, self.tries),
            next_committee: self.committee.hash(),
        }
    }
}

/// The file `network.json`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Network {
    /// Must be the id of the founding. It is here for people to compare.
    pub id: Hash,
    /// Where to ask. Addresses are not trusted.
    pub servers: Vec<ServerAddress>,
    /// Certificate authorities, in PEM, that a client accepts for `https://` addresses besides the public ones.
    /// Like the addresses, they are not part of the id, and no answer depends on them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub tls_roots: Vec<String>,
    pub founding: Genesis,
    /// The first catalogue, so that even a phone's first query takes one round trip.
    #[serde(with = "hex")]
    pub catalogue: Vec<u8>,
    /// The proofs of the epochs that had ended when the file was written, as [`crate::EpochProof::encode_all`] writes them.
    /// `servers` starts with the validators of the epoch that they lead to, in order.
    #[serde(default, skip_serializing_if = "Vec::is_empty", with = "hex")]
    pub epochs: Vec<u8>,
    /// Those whose [`crate::Attestation`] spares a client its cross-check. They are not part of the id, but they are trusted.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub publishers: Vec<Publisher>,
    /// HTTP caches in front of mirrors or validators. Like the addresses, they are not trusted.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub caches: Vec<Cache>,
    /// Set by the publisher that wrote the file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub checked: Option<Checked>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Publisher {
    pub key: PublicKey,
    /// Where servers reach it. Clients only ask for its hint, by a datagram to the same host and port.
    #[serde(serialize_with = "url::serialize")]
    pub url: String,
    /// Where a web host serves the `network.json` that it keeps. An installed client whose datagram gets no reply looks
    /// there for [`Checked::unresponsive`].
    #[serde(default, skip_serializing_if = "Option::is_none", serialize_with = "url::serialize_optional")]
    pub file_url: Option<String>,
}

impl Publisher {
    /// Where it serves the `network.json` that it keeps, for a web host on another machine to copy.
    pub const FILE_PATH: &str = "/network.json";
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cache {
    #[serde(serialize_with = "url::serialize")]
    pub url: String,
    /// The columns by which a query may choose rows and still go to this cache, each as `table.column`, or as `column` for
    /// every table. A column whose values identify a person does not belong here.
    #[serde(default)]
    pub public_columns: Vec<String>,
}

impl Cache {
    /// Whether `query` compares only public columns. The edges of a band count too, since `FILTER (WHERE party = 5)` becomes one.
    pub fn may_see(&self, query: &Query, catalogue: &Catalogue) -> bool {
        let is_public = |scan: &Scan| {
            let Some(table) = catalogue.table(scan.table) else { return false };
            let groupings = scan.totals.as_ref().map_or(&[][..], |totals| &totals.group_by);
            let is_compared = |column: ColumnId| {
                let is_band = |by: &Grouping| by.column == column && matches!(by.bucket, Bucket::Band(_));
                scan.condition.mentions(column) || groupings.iter().any(is_band)
            };
            let is_listed = |name: &str| {
                self.public_columns.iter().any(|listed| {
                    let unqualified = listed.strip_prefix(&*table.name).and_then(|rest| rest.strip_prefix('.'));
                    unqualified.unwrap_or(listed) == name
                })
            };
            table
                .columns
                .iter()
                .enumerate()
                .all(|(n, column)| !is_compared(ColumnId(n as u8)) || is_listed(&column.name))
        };
        query.scans.iter().all(is_public)
    }
}

/// When a quorum last confirmed the file's committee, and until when that cannot have retired. Both are by the network's time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checked {
    #[serde(rename = "at_ms")]
    pub at: Timestamp,
    #[serde(rename = "until_ms")]
    pub until: Timestamp,
    /// The positions in `servers` of those that did not answer the publisher promptly just now. It is absent if more than f
    /// did not, as in an overload. It is a hint, and decides only whom a client asks and how soon.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unresponsive: Option<Vec<u16>>,
    /// How long most servers have lately taken over an answer at worst, if that is longer than usual. It is a hint too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub slow_ms: Option<u16>,
    /// The [`crate::OverloadNote`]s of at least 2f + 1 validators, in ascending order, or none. A client checks them itself.
    #[serde(default, skip_serializing_if = "Vec::is_empty", with = "hex")]
    pub overload: Vec<u8>,
}

impl Checked {
    /// The [`Self::slow_ms`] of a network that is overloaded.
    pub const OVERLOADED_MS: u16 = 1000;
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerAddress {
    /// It may hold [credentials](url).
    #[serde(serialize_with = "url::serialize")]
    pub url: String,
}

impl ServerAddress {
    /// Returns the URL without its scheme and credentials, which for a server that is reached directly is `HOST:PORT`.
    pub fn host_and_port(&self) -> &str {
        url::location(&self.url)
    }

    /// Returns the URL as it is shown and compared, without credentials and without a slash at its end.
    pub fn public_url(&self) -> String {
        url::without_credentials(self.url.trim_end_matches('/')).into()
    }
}
