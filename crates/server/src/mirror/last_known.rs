//! What a mirror does when it starts while the chain has halted, so that no upstream can prove a recent header.
//!
//! It follows its upstreams as far as they have come, and serves that state only to clients that ask for the last known one.

use std::time::Duration;
use tokio::time::sleep;
use troth_client::{LightClient, Limits, Unsent};
use troth_database::State;
use troth_model::{Header, Height};
use troth_node::{Service, veto::Evidence};

use super::Upstreams;

/// A running chain has usually given the mirror a recent header by then. It is also the pause between tries.
const PAUSE: Duration = Duration::from_secs(1);
/// The pause while the upstreams' rules allow no last known state.
const NAMELESS_PAUSE: Duration = Duration::from_secs(30);
const TIMEOUT: Duration = Duration::from_secs(3);

fn light_client(upstreams: &Upstreams) -> LightClient {
    LightClient::new(&upstreams.servers, Limits { timeout: TIMEOUT, ..Limits::default() })
}

/// Asks until the upstreams' last known state proves the header at `height`.
pub async fn header(upstreams: &Upstreams, height: Height) -> Header {
    loop {
        sleep(PAUSE).await;
        match light_client(upstreams).last_known().await {
            Ok(found) if let Ok(Some(header)) = found.header_at(height).await => return header,
            Err(Unsent::Unanswered(error)) if error.is_nameless() => sleep(NAMELESS_PAUSE).await,
            _ => {}
        }
    }
}

/// Serves the `saved` state unless an upstream has a later one. Its certificate comes from an upstream, or is the one that the
/// mirror has `witnessed`.
pub async fn offer_saved(upstreams: Upstreams, service: Service, saved: (Header, State), witnessed: Option<Evidence>) {
    let (own, state) = saved;
    let witnessed = witnessed.filter(|witnessed| witnessed.header == own);
    let is_overtaken = || service.status.certified_time() > own.time;
    let certificate = loop {
        sleep(PAUSE).await;
        if is_overtaken() {
            return;
        }
        let found = light_client(&upstreams).last_known().await;
        match (found.as_ref().map(|found| found.header()), &witnessed) {
            (Ok(found), _) if *found.header() == own => break found.certificate().to_vec(),
            // A later date at a lower height shows that the mirror's history was given up.
            (Ok(found), _) if found.header().height >= own.height || found.header().time > own.time => return,
            (Err(Unsent::Unanswered(error)), _) if error.is_nameless() => return,
            (_, Some(witnessed)) => break witnessed.certificate.clone(),
            (_, None) => {}
        }
    };
    if !is_overtaken() {
        offer(&service, own, &certificate, state);
    }
}

pub fn offer(service: &Service, header: Header, certificate: &[u8], state: State) {
    service.states.publish_to_validators(header, certificate, state);
    service.states.note_peers_heard();
}
