//! A query, page by page.

use crate::{
    Core, rows, unless,
    values::{self, Thrown, invalid, object},
};
use js_sys::{Array, Promise, Uint8Array};
use std::{cell::RefCell, rc::Rc};
use troth_client::{Progress, TransactionBuilder};
use wasm_bindgen::prelude::*;

#[wasm_bindgen]
pub struct Reading {
    core: Core,
    /// `None` once it is complete.
    pub(crate) reading: Option<troth_client::PagedQuery>,
    /// The transaction that it is part of.
    draft: Option<Rc<RefCell<TransactionBuilder>>>,
}

#[wasm_bindgen]
impl Core {
    pub async fn read(
        &self,
        sql: &str,
        parameters: Vec<JsValue>,
        cancelled: Promise,
        cached: Option<bool>,
    ) -> Result<Reading, Thrown> {
        // A `Session` would do the same, but add its handling of transactions to what a browser downloads.
        let parameters = values::parameters(sql, parameters)?;
        let command = unless(cancelled, self.light_client.parse(sql, &parameters)).await??;
        let reading = troth_client::PagedQuery::of_query(command, &self.light_client.catalogue()).map_err(invalid)?;
        Ok(Reading::new(self, reading.cached(cached), None))
    }
}

impl Reading {
    pub(crate) fn new(
        core: &Core,
        reading: troth_client::PagedQuery,
        draft: Option<Rc<RefCell<TransactionBuilder>>>,
    ) -> Self {
        Self { core: core.clone(), reading: Some(reading), draft }
    }
}

#[wasm_bindgen]
impl Reading {
    pub fn columns(&self) -> Array {
        self.reading.iter().flat_map(|reading| reading.columns()).map(values::column).collect()
    }

    /// Gives the `Step` of js/troth/src/engine.ts.
    /// It has `columns` only if they have changed, since making them takes many calls into JavaScript.
    pub async fn next(&mut self, keeps_replies: bool, cancelled: Promise) -> Result<JsValue, Thrown> {
        let light_client = &self.core.light_client;
        let mut reading = self.reading.take().ok_or_else(|| invalid("this answer has ended"))?;
        if keeps_replies {
            reading.keep_replies(self.core.first_catalogue);
        }
        let planned = reading.columns().to_vec();
        let page = unless(cancelled.clone(), light_client.next_page(&mut reading)).await??;
        let changed = Some(reading.columns()).filter(|columns| *columns != planned);
        let columns = changed.map(|columns| Array::from_iter(columns.iter().map(values::column)));
        let rows = rows::pack(&page.rows);
        let replies: Array = page.replies.iter().map(|reply| Uint8Array::from(&*reply.bytes)).collect();
        let failures = values::failures(&page.failures);
        let Progress { received_bytes, remaining_bytes } = reading.progress();
        let progress = [("receivedBytes", received_bytes), ("remainingBytes", remaining_bytes)];
        let progress = object(&progress.map(|(name, bytes)| (name, (bytes as f64).into())));
        let date = match keeps_replies && reading.is_complete() {
            true => unless(cancelled, light_client.prove_date(&mut reading)).await??,
            false => None,
        };
        let age_max_ms = reading.age_max().map(|most| most.as_secs_f64() * 1000.0);
        let warrant = match &self.draft {
            _ if !reading.is_complete() => {
                self.reading = Some(reading);
                None
            }
            Some(draft) => Some(draft.borrow_mut().finish(reading)),
            None => Some(reading.finish()),
        };
        let date = date.map(|reply| Uint8Array::from(&*reply)).into();
        let warrant = warrant.as_ref().map(values::warrant).into();
        Ok(object(&[
            ("columns", columns.into()),
            ("rows", rows),
            ("replies", replies.into()),
            ("planner", troth_sql::PLANNER_VERSION.into()),
            ("maxProofBytes", (light_client.max_proof_bytes() as f64).into()),
            ("maxAgeMs", age_max_ms.into()),
            ("failures", failures),
            ("progress", progress),
            ("warrant", warrant),
            ("date", date),
        ]))
    }
}
