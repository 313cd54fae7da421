//! Asking peers for a point at which a validator can begin.

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use std::{ops::Range, time::Duration};
use tokio::time::{sleep, timeout};
use troth_client::{Call, LightClient, Servers};
use troth_model::{Genesis, Height, wire};

use super::queries;
use crate::Error;
use troth_node::{Anchor, Epoch};

/// A header, and a signature for each of several hundred validators.
const REPLY_BYTES_MAX: usize = 64 << 10;
/// How long one peer may take to answer, and to prove its header.
const PEER_WAIT: Duration = Duration::from_secs(6);
const RETRY: Duration = Duration::from_millis(100);

pub struct Offer {
    pub anchor: Anchor,
    /// The one under which the anchor's header was proven. It is of that header or a later one.
    pub certificate: Vec<u8>,
}

impl Offer {
    pub fn height(&self) -> Height {
        self.anchor.header.height
    }
}

/// Returns one at `least` or above, and waits for as long as no peer has one. Nothing in it is taken on trust.
pub async fn find(peers: &Servers, least: Height) -> Result<Offer, Error> {
    // Each validator is asked at its own pace, so a silent or lying one holds up no other. A mirror has none to offer.
    let keep_asking = |server| async move {
        loop {
            match timeout(PEER_WAIT, ask(peers, server, least)).await {
                Ok(Some(offer)) => return offer,
                _ => sleep(RETRY).await,
            }
        }
    };
    let validators = validators(peers);
    FuturesUnordered::from_iter(validators.map(keep_asking)).next().await.ok_or(Error::NoPeers)
}

/// The highest of f + 1 validators' offers, so that liars cannot make it old. It may be old even so, but is not below `least`.
/// An operator's `liars_max` takes the place of f.
///
/// One offer is enough if it brings the server into the newest epoch. Only newcomers may be left with a state of that epoch, and
/// the server has nobody to vote with in its own.
pub async fn find_highest(peers: &Servers, least: Height, liars_max: Option<usize>) -> Offer {
    loop {
        let mut offers = offers(peers).await;
        let are_enough = offers.len() > faults(peers).min(liars_max.unwrap_or(usize::MAX));
        match offers.pop() {
            Some(offer) if (are_enough || leaves_ended_epoch(peers, &offer, least)) && offer.height() >= least => {
                return offer;
            }
            _ => sleep(10 * RETRY).await,
        }
    }
}

/// Whether `offer` is of the newest epoch or begins it, and a state at the height `own` is from before.
fn leaves_ended_epoch(peers: &Servers, offer: &Offer, own: Height) -> bool {
    peers.signature_cache().trust().is_current(&offer.anchor.header) && is_of_ended_epoch(peers, own)
}

/// Whether a state at `height` is from before the one that begins the newest epoch.
pub fn is_of_ended_epoch(peers: &Servers, height: Height) -> bool {
    peers.signature_cache().trust().proofs().last().is_some_and(|proof| height < proof.header.height)
}

/// One to take instead of that at `height`, if no honest validator may be able to serve that. A liar can complete a
/// certificate that nobody else has, and peers can restart from lower states.
pub async fn find_lower(peers: &Servers, least: Height, height: Height) -> Option<Offer> {
    let mut offers = offers(peers).await;
    let heights = Vec::from_iter(offers.iter().map(Offer::height));
    choose_lower(&heights, faults(peers), least, height).map(|place| offers.swap_remove(place))
}

/// The `offers` ascend. The lowest but f is no lower than some honest offer, and no higher than all if f + 1 are honest.
fn choose_lower(offers: &[Height], faults: usize, least: Height, height: Height) -> Option<usize> {
    let is_served = offers.iter().filter(|&&offer| offer >= height).count() > faults;
    (faults..offers.len()).find(|&place| offers[place] >= least).filter(|&place| !is_served && offers[place] < height)
}

/// Whether f + 1 validators offer one at `least` or above, so that an honest one does.
pub async fn is_on_offer(peers: &Servers, least: Height) -> bool {
    let validators = validators(peers);
    let offers = join_all(validators.map(|server| timeout(PEER_WAIT, ask(peers, server, least))));
    offers.await.into_iter().flatten().flatten().count() > faults(peers)
}

/// What each validator offers now, the lowest first.
async fn offers(peers: &Servers) -> Vec<Offer> {
    let validators = validators(peers);
    let offers = join_all(validators.map(|server| timeout(PEER_WAIT, ask(peers, server, Height(0)))));
    let mut offers = Vec::from_iter(offers.await.into_iter().flatten().flatten());
    offers.sort_by_key(Offer::height);
    offers
}

/// That has no finalization, so it counts as no offer anywhere else.
pub async fn offers_first(peers: &Servers, server: usize, founding: &Genesis) -> bool {
    matches!(timeout(PEER_WAIT, named(peers, server)).await, Ok(Some(anchor)) if anchor.header == founding.header())
}

async fn named(peers: &Servers, server: usize) -> Option<Anchor> {
    let call = Call { bytes_max: REPLY_BYTES_MAX, ..Call::new(server, "/v1/anchor".into(), Vec::new()) };
    wire::decode(&peers.send(call).await.ok()?.body, REPLY_BYTES_MAX, "anchor").ok()
}

async fn ask(peers: &Servers, server: usize, least: Height) -> Option<Offer> {
    let anchor = named(peers, server).await?;
    // One that is plainly false must not cost a query.
    let is_final = || {
        let (trust, Anchor { header, .. }) = (peers.signature_cache().trust(), &anchor);
        let last = trust.proof(header.epoch).filter(|proof| proof.header == *header);
        last.is_some() || anchor.is_final(&Epoch::of(&trust, header.epoch))
    };
    let may_be_of_later_epoch =
        anchor.finalization.is_empty() || anchor.header.epoch > peers.signature_cache().trust().epoch();
    if anchor.header.height < least.max(Height(1)) || !may_be_of_later_epoch && !is_final() {
        return None;
    }
    // A liar can pair a true finalization with a false state root, so the header needs a proof. The same server is asked first.
    // Any other could say for ever, under an old header, that the height has not been reached, so that is no answer.
    let light_client = LightClient::new(peers, queries::of_any_age());
    light_client.prefer(server);
    let proven = light_client.reached_header(anchor.header.height).await.ok()?;
    // The next epoch begins from the last header of this one, and needs that header's own certificate.
    let trust = peers.signature_cache().trust();
    let last = trust.proof(anchor.header.epoch).filter(|proof| proof.header == anchor.header);
    let certificate = last.map_or(proven.warrant.header.certificate(), |proof| &proof.certificate).into();
    (proven.value.into_inner()? == anchor.header && is_final()).then_some(Offer { anchor, certificate })
}

/// The places of the validators among `peers`. Mirrors follow them.
fn validators(peers: &Servers) -> Range<usize> {
    0..peers.urls().len().min(peers.signature_cache().listed().committee().0.len())
}

fn faults(peers: &Servers) -> usize {
    peers.signature_cache().listed().committee().faults()
}

#[test]
fn a_lower_offer_is_taken_only_if_liars_cannot_have_chosen_it_and_it_is_not_too_old() {
    let instead_of_90 = |offers: &[u64], least| {
        let offers = Vec::from_iter(offers.iter().copied().map(Height));
        choose_lower(&offers, 1, Height(least), Height(90)).map(|place| offers[place].0)
    };
    assert_eq!(instead_of_90(&[40, 50, 90], 0), Some(50));
    assert_eq!(instead_of_90(&[40, 50, 89], 0), Some(50), "a liar cannot lead it down step by step");
    assert_eq!(instead_of_90(&[40, 50], 0), Some(50));
    assert_eq!(instead_of_90(&[1], 0), None);
    assert_eq!(instead_of_90(&[1, 90], 0), None);
    assert_eq!(instead_of_90(&[1, 2, 90, 91], 0), None);
    assert_eq!(instead_of_90(&[40, 50, 90], 51), None);
    assert_eq!(instead_of_90(&[40, 50, 60], 51), Some(60));
}
