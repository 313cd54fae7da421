//! Makes the two calls that put a question to a cache.

use crate::{
    Call, Delivery, Event, LightClientOn, Platform,
    budget::{Budget, Purpose},
};
use futures_util::future::try_join;
use std::sync::atomic::AtomicUsize;

impl<D: Platform> LightClientOn<D> {
    /// Makes a GET and the call beside it at once. If either fails, the other is dropped.
    pub(super) async fn call_cache(&self, mut shared: Call, budget: &Budget) -> Event {
        let mut beside = shared.beside.take();
        let has_slept = self.has_slept();
        let asked = beside.as_mut().filter(|_| has_slept).and_then(|call| self.ask_for_attestation(call));
        let call = async |call: Option<Call>| match call {
            Some(call) => self.platform.call(call, &AtomicUsize::new(0), budget, Purpose::Cache).await,
            None => Ok(Delivery { body: Default::default(), wire_bytes: 0 }),
        };
        let replies = try_join(call(Some(shared)), call(beside.map(|call| *call))).await;
        if has_slept && let Ok((shared, _)) = &replies {
            self.note_first_reply(shared, asked);
        }
        Event::FromCache(replies.map(Into::into))
    }
}
