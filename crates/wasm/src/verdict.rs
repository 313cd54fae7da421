//! The bare verifier, so that the forgeries and the pinned vectors can be tried on wasm. It judges no age.
//!
//! Only `js/troth/test/twin` calls it, so `deferred.txt` keeps it out of the first download.

use crate::{
    Core,
    values::{Thrown, invalid},
};
use js_sys::{Array, Uint8Array};
use troth_model::{Cell, Nonce, Reply, Request, SignedTransaction, Tally, TimeReading, Value, wire};
use troth_verify::{CertifiedHeader, Fork, Rejection, ScanResults};
use wasm_bindgen::prelude::*;

#[wasm_bindgen]
impl Core {
    /// What is made of `given`, in answer to `asked`, as nested arrays. A refusal is thrown.
    #[wasm_bindgen(skip_typescript)]
    pub fn verdict(&self, kind: &str, asked: &[u8], given: &[u8]) -> Result<Array, Thrown> {
        let shown = Array::new();
        if kind == "transaction" {
            put(&shown, self.identify(given)?);
        }
        self.judge(kind, wire::Reader(asked), given, &shown).map_err(invalid)?;
        Ok(shown)
    }

    fn judge(&self, kind: &str, mut asked: wire::Reader, given: &[u8], out: &Array) -> Result<(), Rejection> {
        let trust = self.signature_cache.trust();
        match kind {
            "fork" => put(out, Fork::decode(given, &trust)?.to_string()),
            "transaction" => {
                let signed = SignedTransaction::decode(trust.id(), given)?;
                put(out, SignedTransaction::body_hash(&[signed]).to_string());
            }
            "reading" => {
                let reading: TimeReading = wire::Reader(given).get("time reading")?;
                trust.check_time(Nonce(asked.get("nonce")?), &reading)?;
                put(out, reading.latest().0);
            }
            _ => {
                let reply = Reply::decode(given)?;
                let header = self.certified(&reply)?;
                let sent = (!reply.catalogue.is_empty())
                    .then(|| troth_verify::catalogue(&header, reply.catalogue))
                    .transpose()?;
                let (catalogue, proofs) = (sent.as_ref().unwrap_or(trust.catalogue()), reply.proofs);
                match kind {
                    "header" => header.signers().iter().for_each(|&signer| put(out, signer)),
                    "receipt" => {
                        let receipt = troth_verify::receipt(asked.get("id")?, &header, catalogue, proofs)?;
                        receipt.iter().for_each(|receipt| put(out, receipt.version.0));
                    }
                    _ => {
                        show(&*troth_verify::verify(&Request::decode(asked.0)?.query, &header, catalogue, proofs)?, out)
                    }
                }
            }
        }
        Ok(())
    }

    /// A phone does not read a second certificate for a header that it knows, and this must.
    fn certified(&self, Reply { header, certificate, .. }: &Reply) -> Result<CertifiedHeader, Rejection> {
        match self.signature_cache.certify(header.clone(), certificate)? {
            known if known.certificate() == *certificate => Ok(known),
            _ => self.signature_cache.trust().certify(header.clone(), certificate),
        }
    }
}

/// The height, and then `[rows, groups, end]` for each piece.
fn show(findings: &ScanResults, out: &Array) {
    put(out, findings.as_of.0);
    for piece in &findings.pieces {
        let shown = list_in(out);
        let (rows, groups) = (list_in(&shown), list_in(&shown));
        piece.rows.iter().for_each(|row| show_values(row, &list_in(&rows)));
        for (key, group) in &piece.groups {
            let shown = list_in(&groups);
            show_values(key, &list_in(&shown));
            put(&shown, group.rows);
            let tallies = list_in(&shown);
            for tally in &group.tallies {
                match tally {
                    Tally::Count(count) => put(&tallies, *count),
                    Tally::Sum(sum) => put(&tallies, sum.map_or(JsValue::NULL, JsValue::from)),
                    Tally::Min(extreme) | Tally::Max(extreme) => show_values(std::slice::from_ref(extreme), &tallies),
                }
            }
        }
        piece.end.iter().for_each(|end| put(&shown, Uint8Array::from(&*wire::encode(end))));
    }
}

fn show_values(values: &[Value], out: &Array) {
    for value in values {
        match value.cell() {
            Cell::Null => put(out, JsValue::NULL),
            Cell::Int(n) => put(out, n),
            Cell::Bytes(bytes) => put(out, Uint8Array::from(bytes)),
        }
    }
}

fn list_in(out: &Array) -> Array {
    let list = Array::new();
    out.push(&list);
    list
}

fn put(out: &Array, value: impl Into<JsValue>) {
    out.push(&value.into());
}
