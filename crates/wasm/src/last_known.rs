//! A query of the last known state. All of it is in the rest of the module.

use crate::{
    Core,
    promise::Settled,
    rows, unless,
    values::{self, Thrown, invalid, object},
};
use futures_util::future::{Either, select};
use js_sys::{Array, Promise};
use std::{
    pin::pin,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};
use troth_client::LastKnown;
use wasm_bindgen::prelude::*;

#[wasm_bindgen]
impl Core {
    /// Gives the `LastKnownStep` of js/troth/src/engine.ts. It waits while the chain seems to run, until `current` has settled.
    /// The query has `waited_ms` of its timeout already.
    #[wasm_bindgen(js_name = lastKnown)]
    pub async fn last_known(
        &self,
        sql: &str,
        parameters: Vec<JsValue>,
        waited_ms: u32,
        current: Promise,
        cancelled: Promise,
    ) -> Result<JsValue, Thrown> {
        let (parameters, has_failed) = (values::parameters(sql, parameters)?, &AtomicBool::new(false));
        let answer = async {
            let in_time = self.light_client.for_write_after(Duration::from_millis(waited_ms.into()));
            let search = pin!(in_time.last_known_once_halted(has_failed));
            let state = match select(search, Settled::new(current)).await {
                Either::Left((state, _)) => state,
                Either::Right((_, search)) => {
                    has_failed.store(true, Relaxed);
                    search.await
                }
            };
            let mut query = state?.parse(sql, &parameters).map_err(invalid)?;
            let rows = rows::pack(&query.complete().await?);
            let columns = Array::from_iter(query.columns().iter().map(values::column));
            Ok(object(&[("columns", columns.into()), ("rows", rows), ("lastKnown", grounds(&query.finish()))]))
        };
        unless(cancelled, answer).await?
    }
}

fn grounds(found: &LastKnown) -> JsValue {
    object(&[
        ("time", values::date(found.time.0 as f64)),
        ("asOf", found.as_of.0.into()),
        ("height", found.header.header().height.0.into()),
        ("header", found.header.hash().to_string().into()),
        ("erasures", (found.erasures as f64).into()),
        ("server", found.server.into()),
        ("failures", values::failures(&found.failures)),
    ])
}
