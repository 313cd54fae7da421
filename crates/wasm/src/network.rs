//! `network.json`, once JavaScript has parsed it. A JSON parser of our own would add a twelfth to the module.

use crate::values::field;
use hex::FromHex;
use js_sys::Array;
use troth_model::{Cache, Catalogue, Committee, EpochProof, Genesis, Hash, Network, PublicKey, Publisher, Timestamp};
use wasm_bindgen::prelude::*;

/// Nothing read here is believed unless it hashes to the id. The servers' addresses stay with the host.
pub fn read(file: &JsValue) -> Option<Network> {
    let founding = field(file, "founding");
    let committee = field(&founding, "committee").dyn_into::<Array>().ok().filter(|keys| keys.length() <= 1 << 16)?;
    let founding = Genesis {
        time: Timestamp(field(&founding, "time_ms").as_f64()? as u64),
        committee: Committee(committee.iter().map(|key| bytes(&key).map(PublicKey)).collect::<Option<_>>()?),
        catalogue: Hash(bytes(&field(&founding, "catalogue"))?),
        tries: Hash(bytes(&field(&founding, "tries"))?),
    };
    let catalogue = bytes(&field(file, "catalogue"))?;
    let epochs = field(file, "epochs");
    let epochs = if epochs.is_undefined() { Vec::new() } else { bytes(&epochs)? };
    let named = list(file, "publishers");
    let publisher =
        |one| Some(Publisher { key: PublicKey(bytes(&field(&one, "key"))?), url: String::new(), file_url: None });
    let caches = list(file, "caches").iter().map(|one| cache(&one)).collect::<Option<_>>()?;
    Some(Network {
        caches,
        epochs,
        publishers: named.iter().map(publisher).collect::<Option<_>>()?,
        checked: None,
        id: Hash(bytes(&field(file, "id"))?),
        servers: Vec::new(),
        tls_roots: Vec::new(),
        founding,
        catalogue,
    })
}

fn cache(one: &JsValue) -> Option<Cache> {
    let mut public_columns = Vec::new();
    for name in list(one, "public_columns").iter() {
        public_columns.push(name.as_string()?);
    }
    Some(Cache { url: field(one, "url").as_string()?, public_columns })
}

fn list(object: &JsValue, name: &'static str) -> Array {
    field(object, name).dyn_into().unwrap_or_default()
}

fn bytes<T: FromHex>(hex: &JsValue) -> Option<T> {
    let is_short =
        hex.dyn_ref::<js_sys::JsString>()?.length() as usize <= 2 * Catalogue::BYTES_MAX.max(EpochProof::ALL_BYTES_MAX);
    T::from_hex(is_short.then(|| hex.as_string())??).ok()
}
