//! A proven reply that may still lack its time reading, and the choice of whether to wait for that before sending any of it.
//!
//! A reading that needs another site takes 80 ms, in which a slow link could have carried the proofs. Sending those first costs a
//! second write and a packet, so only replies that gain by it are [split](Reply::first_part), and only while a core is spare.

use futures::{FutureExt, future::BoxFuture};
use std::{ops::RangeInclusive, time::Duration};
use tokio::time::timeout;
use troth_model::{Reply, TimeReading, wire};
use troth_node::Refusal;

use crate::transport::{problem::Refused, routing::Response};

/// A smaller reply takes under 7 ms at 10 Mbit/s. A client needs the length of a larger one in advance, to judge its speed.
const SPLIT_BYTES: RangeInclusive<usize> = 8 << 10..=64 << 10;
/// A reading from within the site has come by then.
const NEAR_READING: Duration = Duration::from_millis(15);

pub struct Draft {
    pub reply: Vec<u8>,
    /// It is `None` if the reply is whole.
    pub reading: Option<BoxFuture<'static, Result<TimeReading, Refusal>>>,
}

impl From<Vec<u8>> for Draft {
    fn from(reply: Vec<u8>) -> Self {
        Self { reply, reading: None }
    }
}

impl Draft {
    pub async fn whole(mut self) -> Result<Vec<u8>, Refused> {
        if let Some(reading) = self.reading {
            Reply::add_reading(&mut self.reply, &reading.await?);
        }
        Ok(self.reply)
    }

    pub async fn respond(draft: Result<Self, Refused>) -> Response {
        let mut draft = match draft {
            Ok(draft) => draft,
            Err(refused) => return Response::binary(Err(refused)).await,
        };
        if let Some(mut reading) = draft.reading.take_if(|_| SPLIT_BYTES.contains(&draft.reply.len())) {
            let Ok(prompt) = timeout(NEAR_READING, &mut reading).await else {
                let rest = reading.map(|reading| reading.map(|reading| wire::encode(&reading)).unwrap_or_default());
                return Response {
                    rest: Some(rest.boxed()),
                    ..Response::binary(Ok(Reply::first_part(&draft.reply))).await
                };
            };
            draft.reading = Some(std::future::ready(prompt).boxed());
        }
        Response::binary(draft.whole().await).await
    }
}
