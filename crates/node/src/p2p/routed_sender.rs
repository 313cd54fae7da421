//! A channel's sender, which hands messages to the router if their recipients can be reached only through relays.

use commonware_actor::{Feedback, Unreliable};
use commonware_p2p::{CheckedSender, LimitedSender, Recipients};
use commonware_runtime::{IoBuf, IoBufs};
use commonware_utils::ordered::Set;
use std::{sync::Arc, time::SystemTime};
use tokio::sync::mpsc;

use super::{Channel, Routes, outbound::is_among};
use crate::PeerKey;

#[derive(Clone)]
pub struct RoutedSender<S> {
    pub(super) direct: S,
    pub(super) channel: Channel,
    pub(super) router: Arc<RouterHandle>,
}

pub(super) struct RouterHandle {
    pub own: usize,
    pub servers: Set<PeerKey>,
    pub routes: Routes,
    pub outgoing: mpsc::Sender<Outgoing>,
}

pub(super) struct Outgoing {
    pub recipients: Vec<usize>,
    pub channel: Channel,
    pub message: IoBuf,
    pub priority: bool,
}

pub struct Checked<'a, C> {
    direct: Option<C>,
    relayed: Vec<usize>,
    channel: Channel,
    router: &'a RouterHandle,
}

impl<S: LimitedSender<PublicKey = PeerKey>> LimitedSender for RoutedSender<S> {
    type PublicKey = PeerKey;
    type Checked<'a> = Checked<'a, S::Checked<'a>>;

    fn check(&mut self, recipients: Recipients<PeerKey>) -> Result<Self::Checked<'_>, SystemTime> {
        let RouterHandle { own, servers, routes, .. } = &*self.router;
        let mut relayed = routes.relayed_peers();
        relayed.retain(|&peer| is_among(&servers[peer], &recipients));
        let direct = if relayed.is_empty() {
            Some(self.direct.check(recipients)?)
        } else {
            let is_link_lost = |peer| relayed.contains(&peer) && routes.is_heard_through_relay(peer);
            let others = (0..servers.len()).filter(|&peer| peer != *own && !is_link_lost(peer));
            let others = others.map(|peer| &servers[peer]).filter(|peer| is_among(peer, &recipients));
            self.direct.check(Recipients::Some(others.cloned().collect())).ok()
        };
        Ok(Checked { direct, relayed, channel: self.channel, router: &self.router })
    }
}

impl<C: CheckedSender<PublicKey = PeerKey>> CheckedSender for Checked<'_, C> {
    type PublicKey = PeerKey;

    fn recipients(&self) -> Vec<PeerKey> {
        let relayed = self.relayed.iter().map(|&peer| self.router.servers[peer].clone());
        let mut recipients = self.direct.as_ref().map(C::recipients).unwrap_or_default();
        let only_relayed = Vec::from_iter(relayed.filter(|peer| !recipients.contains(peer)));
        recipients.extend(only_relayed);
        recipients
    }

    fn send(self, message: impl Into<IoBufs> + Send, priority: bool) -> Unreliable<Feedback> {
        let Self { direct, relayed: recipients, channel, router } = self;
        let message: IoBufs = message.into();
        let outgoing = (!recipients.is_empty()).then(|| Outgoing {
            recipients,
            channel,
            message: message.clone().coalesce(),
            priority,
        });
        let outcome = direct.map_or(Unreliable::Rejected, |direct| direct.send(message, priority));
        match outgoing.map(|outgoing| router.outgoing.try_send(outgoing)) {
            Some(Ok(())) => Unreliable::new(Feedback::Ok),
            _ => outcome,
        }
    }
}
