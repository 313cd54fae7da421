//! The checks that need no memory and no clock.

use super::{assert_agrees, node::Core};
use serde_json::{Value as Json, json};
use troth_client::Limits;
use troth_model::{
    Group, Hash, Header, Height, Network, Nonce, Query, Receipt, Reply, Request, Tally, TimeReading, TransactionId,
    Value, wire,
};
use troth_verify::{CertifiedHeader, Fork, Piece, Rejection, ScanResults, Stamped, TrustAnchor, Verified};

/// `troth_verify`, with its twin if there is one. Each method gives the native verdict.
#[derive(Clone, Debug)]
pub struct Verifier {
    trust: TrustAnchor,
    twin: Option<Core>,
}

impl Verifier {
    pub fn new(network: &Network) -> Result<Self, Rejection> {
        let (trust, twin) = (TrustAnchor::new(network), Core::new(network, 1, Limits::default(), [0; 32]));
        hold(&twin, "network", Default::default, trust, |trust| json!(trust.id())).map(|trust| Self { trust, twin })
    }

    pub fn trust(&self) -> &TrustAnchor {
        &self.trust
    }

    pub fn certify(&self, header: Header, certificate: &[u8]) -> Result<CertifiedHeader, Rejection> {
        let case = || [Vec::new(), Reply::new(header.clone(), certificate, &[], &[]).encode()];
        hold(&self.twin, "header", case, self.trust.certify(header.clone(), certificate), |one| json!(one.signers()))
    }

    /// `known` is the header that the reply starts with, if its certificate was checked before.
    pub fn check_reply(
        &self,
        query: &Query,
        reply: &[u8],
        known: Option<&CertifiedHeader>,
    ) -> Result<Verified<ScanResults>, Rejection> {
        let verdict = || {
            let Reply { header, certificate, catalogue, proofs, .. } = Reply::decode(reply)?;
            let header = known.cloned().map_or_else(|| self.trust.certify(header, certificate), Ok)?;
            let sent = (!catalogue.is_empty()).then(|| troth_verify::catalogue(&header, catalogue)).transpose()?;
            troth_verify::verify(query, &header, sent.as_ref().unwrap_or(self.trust.catalogue()), proofs)
        };
        let case = || [Request::new(Height(0), Hash::default(), query.clone()).encode(), reply.to_vec()];
        hold(&self.twin, "reply", case, verdict(), |findings| show(findings))
    }

    pub fn check_receipt(
        &self,
        id: TransactionId,
        header: &CertifiedHeader,
        proofs: &[u8],
    ) -> Result<Option<Receipt>, Rejection> {
        self.check_receipt_under(id, header, &[], proofs)
    }

    /// The same, for a reply that may carry a `catalogue`.
    pub fn check_receipt_under(
        &self,
        id: TransactionId,
        header: &CertifiedHeader,
        catalogue: &[u8],
        proofs: &[u8],
    ) -> Result<Option<Receipt>, Rejection> {
        let verdict = troth_verify::catalogue_unless_known(header, catalogue, self.trust.catalogue())
            .and_then(|catalogue| troth_verify::receipt(id, header, &catalogue, proofs))
            .map(Verified::into_inner);
        let case = || {
            [wire::encode(&id), Reply::new(header.header().clone(), header.certificate(), catalogue, proofs).encode()]
        };
        hold(&self.twin, "receipt", case, verdict, |found| json!(found.as_ref().map(|one| one.version.0.to_string())))
    }

    pub fn check_time(&self, nonce: Nonce, reading: &TimeReading) -> Result<Stamped, Rejection> {
        let case = || [nonce.0.to_vec(), wire::encode(reading)];
        hold(&self.twin, "reading", case, self.trust.check_time(nonce, reading), |_| json!(reading.latest()))
    }

    pub fn check_fork(&self, evidence: &[u8]) -> Result<Fork, Rejection> {
        let case = || [Vec::new(), evidence.to_vec()];
        hold(&self.twin, "fork", case, Fork::decode(evidence, &self.trust), |fork| json!(fork.to_string()))
    }
}

/// Panics unless the twin comes to the same `verdict`. `case` is what was asked, and what was given.
fn hold<T>(
    twin: &Option<Core>,
    kind: &str,
    case: impl FnOnce() -> [Vec<u8>; 2],
    verdict: Result<T, Rejection>,
    show: impl FnOnce(&T) -> Json,
) -> Result<T, Rejection> {
    if let Some(core) = twin {
        let [asked, given] = case().map(hex::encode);
        let ours = verdict.as_ref().map_or_else(|why| json!({ "refused": why.to_string() }), show);
        assert_agrees(
            &ours,
            &core.send("verdict", json!([kind, asked, given])),
            format_args!("{kind} {asked} {given}"),
        );
    }
    verdict
}

/// As docs/vectors.json has them.
pub fn show(findings: &ScanResults) -> Json {
    let value = |value: &Value| match value {
        Value::Null => Json::Null,
        Value::Int(n) => json!(n.to_string()),
        Value::Bytes(bytes) => json!(format!("x{}", hex::encode(bytes))),
    };
    let values = |values: &Vec<Value>| values.iter().map(value).collect::<Json>();
    let tally = |tally: &Tally| match tally {
        Tally::Count(count) => json!(count.to_string()),
        Tally::Sum(sum) => json!(sum.map(|sum| sum.to_string())),
        Tally::Min(extreme) | Tally::Max(extreme) => value(extreme),
    };
    let group = |(key, Group { rows, tallies, .. }): (&Vec<Value>, &Group)| {
        json!([values(key), rows, tallies.iter().map(tally).collect::<Json>()])
    };
    let piece = |Piece { rows, groups, end, .. }: &Piece| {
        let (rows, groups): (Json, Json) = (rows.iter().map(values).collect(), groups.iter().map(group).collect());
        json!({ "rows": rows, "groups": groups, "end": end.as_ref().map(|end| hex::encode(wire::encode(end))) })
    };
    json!({ "as_of": findings.as_of, "pieces": findings.pieces.iter().map(piece).collect::<Json>() })
}
