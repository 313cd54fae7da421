//! Asking peers for a point at which a validator can begin.

use futures::{StreamExt, stream::FuturesUnordered};
use std::time::Duration;
use tokio::time::{sleep, timeout};
use troth_client::{Call, Phone, Servers};
use troth_model::{Founding, Height, wire};

use crate::{Anchor, Error};

/// A header, and a signature for each of several hundred validators.
const REPLY_BYTES_MAX: usize = 64 << 10;
/// How long one peer may take to answer, and the others to prove its header.
const PEER_WAIT: Duration = Duration::from_secs(3);
const RETRY: Duration = Duration::from_millis(100);

/// Returns one at `least` or above, and waits for as long as no peer has one. Nothing in it is taken on trust.
pub async fn find(peers: &Servers, phone: &Phone, founding: &Founding, least: Height) -> Result<Anchor, Error> {
    // Each validator is asked at its own pace, so a silent one holds up no other. A mirror has none to offer.
    let ask = |server| async move {
        loop {
            let call = Call { bytes_max: REPLY_BYTES_MAX, ..Call::new(server, "/v1/anchor".into(), Vec::new()) };
            let reply = timeout(PEER_WAIT, peers.send(call)).await.ok().and_then(Result::ok);
            let anchor = reply.and_then(|reply| wire::decode::<Anchor>(&reply.body, REPLY_BYTES_MAX, "anchor").ok());
            match anchor.filter(|anchor| anchor.header.height >= least && anchor.is_final(founding)) {
                Some(anchor) => return (server, anchor),
                None => sleep(RETRY).await,
            }
        }
    };
    let mut offers = FuturesUnordered::from_iter((0..peers.urls().len().min(founding.committee.0.len())).map(ask));
    loop {
        let (server, anchor) = offers.next().await.ok_or(Error::NoPeers)?;
        // A liar can pair a true finalization with a false state root, or with a height that is never reached.
        let proven = timeout(PEER_WAIT, phone.header(anchor.header.height)).await.ok().and_then(Result::ok);
        if proven.is_some_and(|proven| proven.value.into_inner().as_ref() == Some(&anchor.header)) {
            return Ok(anchor);
        }
        offers.push(ask(server));
    }
}
