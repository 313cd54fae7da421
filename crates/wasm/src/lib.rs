//! The client for JavaScript. All that is believed is decided in `troth_client`; this only carries values across.
//!
//! The package in `js/troth` gives it a `Host`, and wraps it in an API that is pleasant to use.

mod last_known;
mod network;
mod platform;
mod promise;
mod reading;
mod rows;
mod values;
mod verdict;
mod watching;
mod writing;

use futures_util::future::{Either, select};
use js_sys::Promise;
use platform::{Host, Script};
use promise::Settled;
use std::{pin::pin, rc::Rc, sync::Arc, time::Duration};
use troth_client::{LightClientOn, Limits, SignatureCache};
use troth_model::Hash;
use values::{Thrown, invalid};
use wasm_bindgen::prelude::*;

/// It is smaller than the standard library's allocator.
#[cfg(target_family = "wasm")]
#[global_allocator]
static ALLOCATOR: talc::wasm::WasmDynamicTalc = talc::wasm::new_wasm_dynamic_allocator();

#[wasm_bindgen]
#[derive(Clone)]
pub struct Core {
    light_client: Rc<LightClientOn<Script>>,
    signature_cache: Arc<SignatureCache>,
    first_catalogue: Hash,
}

#[wasm_bindgen]
impl Core {
    /// `network` is `network.json`, parsed. The host knows the addresses of `servers` servers.
    #[wasm_bindgen(constructor)]
    #[expect(clippy::too_many_arguments, reason = "reading an object would add to the download")]
    pub fn new(
        network: &JsValue,
        host: Host,
        servers: usize,
        timeout_ms: Option<u32>,
        max_age_ms: Option<u32>,
        strict: bool,
        max_answer_age_ms: Option<u32>,
        max_proof_bytes: Option<f64>,
        learns_addresses: bool,
    ) -> Result<Core, Thrown> {
        let network = network::read(network).ok_or_else(|| invalid("this is not a network's file"))?;
        let signature_cache = Arc::new(SignatureCache::new(&network).map_err(invalid)?);
        let (usual, millis) = (Limits::default(), |ms: u32| Duration::from_millis(ms.into()));
        let (timeout, max_age) = (timeout_ms.map_or(usual.timeout, millis), max_age_ms.map_or(usual.max_age, millis));
        let platform = Script { host, signature_cache: signature_cache.clone() };
        let max_proof_bytes = max_proof_bytes.map_or(usual.max_proof_bytes, |bytes| bytes as u64);
        let limits = Limits {
            timeout,
            max_age,
            max_proof_bytes,
            max_answer_age: max_answer_age_ms.map(millis),
            strict,
            learns_addresses,
            ..usual
        };
        let light_client = LightClientOn::on(platform, signature_cache.clone(), servers, limits);
        Ok(Self { light_client: light_client.into(), signature_cache, first_catalogue: network.founding.catalogue })
    }

    #[wasm_bindgen(getter)]
    pub fn network(&self) -> String {
        self.light_client.network().to_string()
    }

    /// Takes in what was seen before. SQL is read against the catalogue that was last proven.
    pub async fn recall(&self, experience: Vec<u8>) -> Result<(), Thrown> {
        self.light_client.recall_experience(&experience);
        Ok(self.light_client.recall().await?)
    }

    /// The one that was last proven, encoded.
    pub fn catalogue(&self) -> Vec<u8> {
        self.light_client.catalogue().bytes().into()
    }

    #[wasm_bindgen(js_name = hasTable)]
    pub fn has_table(&self, name: &str) -> bool {
        self.light_client.catalogue().find(name).is_some()
    }

    pub fn prefer(&self, server: usize) {
        self.light_client.prefer(server);
    }

    pub fn suggest(&self, server: usize) {
        self.light_client.suggest(server);
    }

    pub fn vouch(&self, ms: u32) {
        self.light_client.vouch_for_committee(Duration::from_millis(ms.into()));
    }

    /// `unresponsive` has two bytes for each position, the lower first.
    pub fn hint(&self, unresponsive: Option<Vec<u8>>, slow_ms: u16, until_ms: f64, overload: Vec<u8>) {
        let positions = |bytes: Vec<u8>| bytes.as_chunks().0.iter().copied().map(u16::from_le_bytes).collect();
        let until = troth_model::Timestamp(until_ms as u64);
        self.light_client.take_hint(&troth_model::Checked {
            at: until,
            until,
            unresponsive: unresponsive.map(positions),
            slow_ms: Some(slow_ms),
            overload,
        });
    }

    #[wasm_bindgen(js_name = signsOfHalt)]
    pub fn signs_of_halt(&self) -> u32 {
        self.light_client.signs_of_halt()
    }

    pub fn resume(&self) {
        self.light_client.resume();
    }
}

/// Drops `work`, and with it every call under way, once `cancelled` settles.
async fn unless<T>(cancelled: Promise, work: impl Future<Output = T>) -> Result<T, Thrown> {
    match select(pin!(work), Settled::new(cancelled)).await {
        Either::Left((done, _)) => Ok(done),
        Either::Right(_) => Err(invalid("cancelled")),
    }
}
