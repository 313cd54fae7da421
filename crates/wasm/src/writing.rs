//! A transaction, from its statements to its outcome. Its key stays with WebCrypto.

use crate::promise::Settled;
use crate::{
    Core,
    platform::Script,
    reading::Reading,
    unless, values,
    values::{Thrown, invalid, object},
};
use js_sys::{Function, Promise, Uint8Array};
use std::{cell::RefCell, rc::Rc, sync::Arc, time::Duration};
use troth_client::LightClientOn;
use troth_model::{PublicKey, Signature, SignedTransaction, Statement, TransactionId};
use troth_sql::Command;
use wasm_bindgen::prelude::*;

const COMPUTED_INSERTS_MAX: usize = 64;

thread_local! {
    /// The [`troth_sql::WritePlan::computed_insert`] of the transactions that were signed last, for [`Core::returned`].
    static COMPUTED_INSERTS: RefCell<Vec<(TransactionId, Arc<Statement>)>> = const { RefCell::new(Vec::new()) };
}

#[wasm_bindgen]
pub struct Draft {
    core: Core,
    draft: Rc<RefCell<troth_client::TransactionBuilder>>,
    signer: PublicKey,
    for_effect: bool,
}

#[wasm_bindgen]
impl Core {
    /// If it is run `for_effect`, its caller runs no query in it, and has no use for the rows of its writes.
    pub fn begin(&self, signer: &str, for_effect: bool) -> Result<Draft, Thrown> {
        let signer = PublicKey(hex::FromHex::from_hex(signer).map_err(|_| invalid("a public key is 64 hex digits"))?);
        let mut draft = troth_client::TransactionBuilder::default();
        draft.set_writer(self.light_client.writer(signer).reserving(None));
        if for_effect {
            draft.skip_checks();
        }
        Ok(Draft { core: self.clone(), draft: Rc::new(draft.into()), signer, for_effect })
    }

    /// The id of a signed transaction, which must be of this network.
    pub fn identify(&self, signed: &[u8]) -> Result<String, Thrown> {
        Ok(self.decode(signed)?.id().to_string())
    }

    /// Gives `{outcome, retryAfterMs}`. The second is there only if the transaction is worth trying anew.
    pub async fn send(
        &self,
        signed: Vec<u8>,
        was_outstanding: bool,
        began_ms: f64,
        cancelled: Promise,
    ) -> Result<JsValue, Thrown> {
        let signed = self.decode(&signed)?;
        let light_client = self.for_write_since(began_ms);
        let sent = async {
            if was_outstanding { light_client.resend(&signed).await } else { light_client.send(&signed).await }
        };
        let outcome = unless(cancelled, sent).await?;
        let wait = self.light_client.wait_before_retry(&outcome).map(|wait| wait.as_secs_f64() * 1000.0);
        Ok(object(&[("outcome", values::outcome(signed.id(), outcome)), ("retryAfterMs", wait.into())]))
    }

    /// Like `send`, for a transaction of which only the id is left. It can only ask how that ended.
    pub async fn settle(&self, id: &str, cancelled: Promise) -> Result<JsValue, Thrown> {
        let id = TransactionId::parse(self.light_client.network(), id).map_err(invalid)?;
        let outcome = unless(cancelled, self.light_client.outcome(id)).await?;
        Ok(object(&[("outcome", values::outcome(id, outcome))]))
    }

    /// Starts on the rows that a write returns, once it has committed in the transaction `id`.
    pub async fn returned(
        &self,
        id: &str,
        sql: &str,
        parameters: Vec<JsValue>,
        cancelled: Promise,
    ) -> Result<Reading, Thrown> {
        let id = TransactionId::parse(self.light_client.network(), id).map_err(invalid)?;
        let parameters = values::parameters(sql, parameters)?;
        let mut write = unless(cancelled.clone(), self.light_client.parse(sql, &parameters)).await??;
        if let Command::PlannedWrite(plan) = &mut write {
            let insert = COMPUTED_INSERTS.with_borrow(|all| Some(all.iter().find(|(own, _)| *own == id)?.1.clone()));
            plan.follow(&self.light_client.catalogue(), insert);
        }
        Ok(Reading::new(self, unless(cancelled, self.light_client.returned(write, id)).await??, None))
    }

    /// The steps of a write share one timeout, which began then by the host's monotonic clock.
    fn for_write_since(&self, began_ms: f64) -> LightClientOn<Script> {
        self.light_client.for_write_since(Duration::from_micros((began_ms * 1000.0) as u64))
    }

    fn decode(&self, signed: &[u8]) -> Result<SignedTransaction, Thrown> {
        let signed = SignedTransaction::decode(self.light_client.history(), signed).map_err(invalid)?;
        if signed.is_signed() {
            Ok(signed)
        } else {
            Err(invalid("this transaction is not signed for this network and its present history"))
        }
    }
}

#[wasm_bindgen]
impl Draft {
    /// Starts on a statement. After an error the transaction cannot commit, unless it is rolled back to a savepoint.
    pub async fn run(
        &self,
        sql: &str,
        parameters: Vec<JsValue>,
        cancelled: Promise,
    ) -> Result<Option<Reading>, Thrown> {
        let light_client = &self.core.light_client;
        let run = async {
            let parameters = values::parameters(sql, parameters)?;
            let command = unless(cancelled, light_client.parse(sql, &parameters)).await??;
            let command = if self.for_effect { command.for_effect() } else { command };
            self.draft.borrow_mut().run(command, &light_client.catalogue()).map_err(invalid)
        };
        let reading = run.await.inspect_err(|_| self.draft.borrow_mut().spoil())?;
        Ok(reading.map(|reading| Reading::new(&self.core, reading, Some(self.draft.clone()))))
    }

    /// Reserves any ids that `reading` needs before its next step. See [`Self::sign`].
    pub async fn reserve(&self, reading: &mut Reading, sign: Function, cancelled: Promise) -> Result<(), Thrown> {
        let Some(reading) = &mut reading.reading else { return Ok(()) };
        let sign = |message: Vec<u8>| async move { signature_of(&message, &sign).await.ok() };
        unless(cancelled, self.core.light_client.reserve_ids(reading, sign)).await
    }

    /// `sign` is given a message, and promises its signature.
    pub async fn sign(&self, sign: Function, began_ms: f64, cancelled: Promise) -> Result<Vec<u8>, Thrown> {
        let light_client = self.core.for_write_since(began_ms);
        let intent = self.draft.take().close().map_err(invalid)?;
        let computed_insert = intent.computed_insert.clone();
        let (transaction, history) = unless(cancelled, light_client.unsigned(self.signer, intent)).await??;
        let signature = signature_of(&transaction.message(history), &sign).await?;
        let signed = transaction.signed_with(history, |_| signature);
        COMPUTED_INSERTS.with_borrow_mut(|all| {
            all.extend(computed_insert.map(|insert| (signed.id(), insert)));
            all.drain(..all.len().saturating_sub(COMPUTED_INSERTS_MAX));
        });
        Ok(signed.bytes().into())
    }
}

async fn signature_of(message: &[u8], sign: &Function) -> Result<Signature, Thrown> {
    let promised = sign.call1(&JsValue::UNDEFINED, &Uint8Array::from(message))?;
    let signature = Uint8Array::new(&Settled::new(Promise::resolve(&promised)).await?).to_vec();
    Ok(Signature(signature.try_into().map_err(|_| invalid("a signature is 64 bytes"))?))
}
