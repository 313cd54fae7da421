//! A subscription to a query's changes.

use crate::{
    Core, rows, unless,
    values::{self, Thrown, invalid, object},
};
use js_sys::{Array, Promise};
use troth_client::{Change, Subscription, Unsent};
use troth_model::Height;
use wasm_bindgen::prelude::*;

#[wasm_bindgen]
pub struct Watch {
    core: Core,
    subscription: Subscription,
}

#[wasm_bindgen]
impl Core {
    pub async fn watch(
        &self,
        sql: &str,
        parameters: Vec<JsValue>,
        after: Option<u64>,
        history: Option<String>,
        cancelled: Promise,
    ) -> Result<Watch, Thrown> {
        let parameters = values::parameters(sql, parameters)?;
        let history = history.map(|name| name.parse()).transpose().map_err(invalid)?;
        match unless(cancelled, self.light_client.watch_in(history, sql, &parameters, after.map(Height))).await? {
            Ok(subscription) => Ok(Watch { core: self.clone(), subscription }),
            Err(Unsent::Unanswered(error)) => Err(error.into()),
            Err(other) => Err(invalid(other)),
        }
    }
}

#[wasm_bindgen]
impl Watch {
    pub fn columns(&self) -> Array {
        self.subscription.columns().iter().map(values::column).collect()
    }

    pub fn height(&self) -> u64 {
        self.subscription.height().0
    }

    pub fn history(&self) -> String {
        self.subscription.history().to_string()
    }

    /// Polls at most once. Gives `{height, added, removed, erased}`, or nothing if it is proven that there is no news.
    pub async fn next(&mut self, cancelled: Promise) -> Result<JsValue, Thrown> {
        unless(cancelled, self.core.light_client.poll(&mut self.subscription)).await??;
        let Some(Change { height, added, removed, erased }) = self.subscription.take() else {
            return Ok(JsValue::UNDEFINED);
        };
        Ok(object(&[
            ("height", height.0.into()),
            ("added", rows::pack(&added)),
            ("removed", rows::pack(&removed)),
            ("erased", erased.into()),
        ]))
    }
}
