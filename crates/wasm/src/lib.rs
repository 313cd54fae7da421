//! The client for JavaScript. All that is believed is decided in `troth_client`; this only carries values across.
//!
//! The package in `js/troth` gives it a [`device::Host`], and wraps it in an API that is pleasant to use.

mod device;
mod reading;
mod values;
mod writing;

use device::{Host, Script};
use futures_util::future::{Either, select};
use js_sys::Promise;
use std::{pin::pin, rc::Rc, sync::Arc, time::Duration};
use troth_client::{Certifier, Limits, PhoneOn};
use troth_model::{Catalogue, Hash, Network};
use values::{Thrown, invalid};
use wasm_bindgen::prelude::*;
use wasm_bindgen_futures::JsFuture;

/// The catalogue in hex, and room for the rest.
const NETWORK_BYTES_MAX: usize = 2 * Catalogue::BYTES_MAX + (1 << 20);

#[wasm_bindgen]
#[derive(Clone)]
pub struct Core {
    phone: Rc<PhoneOn<Script>>,
    first_catalogue: Hash,
}

#[wasm_bindgen]
impl Core {
    /// `network` is the text of `network.json`. The host knows the addresses of `servers` servers.
    #[wasm_bindgen(constructor)]
    pub fn new(
        network: &str,
        host: Host,
        servers: usize,
        timeout_ms: Option<u32>,
        max_age_ms: Option<u32>,
        strict: bool,
    ) -> Result<Core, Thrown> {
        let network = read_network(network)?;
        let certifier = Arc::new(Certifier::new(&network).map_err(invalid)?);
        let (usual, millis) = (Limits::default(), |ms: u32| Duration::from_millis(ms.into()));
        let (timeout, max_age) = (timeout_ms.map_or(usual.timeout, millis), max_age_ms.map_or(usual.max_age, millis));
        let device = Script { host, certifier: certifier.clone() };
        let phone = PhoneOn::on(device, certifier, servers, Limits { timeout, max_age, strict, ..usual });
        Ok(Self { phone: phone.into(), first_catalogue: network.founding.catalogue })
    }

    #[wasm_bindgen(getter)]
    pub fn network(&self) -> String {
        self.phone.network().to_string()
    }

    /// Takes in what was seen before. SQL is read against the catalogue that was last proven.
    pub async fn recall(&self, experience: Vec<u8>) -> Result<(), Thrown> {
        self.phone.recall_experience(&experience);
        Ok(self.phone.recall().await?)
    }

    pub fn prefer(&self, server: usize) {
        self.phone.prefer(server);
    }

    pub fn resume(&self) {
        self.phone.resume();
    }
}

fn read_network(text: &str) -> Result<Network, Thrown> {
    if text.len() > NETWORK_BYTES_MAX {
        return Err(invalid("this is too long to be a network's file"));
    }
    serde_json::from_slice(text.as_bytes()).map_err(|error| invalid(format!("this is not a network's file: {error}")))
}

/// Drops `work`, and with it every call under way, once `cancelled` settles.
async fn unless<T>(cancelled: Promise, work: impl Future<Output = T>) -> Result<T, Thrown> {
    match select(pin!(work), JsFuture::from(cancelled)).await {
        Either::Left((done, _)) => Ok(done),
        Either::Right(_) => Err(invalid("cancelled")),
    }
}
