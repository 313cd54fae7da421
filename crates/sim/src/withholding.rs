//! Faulty leaders that slow honest leaders' rounds, in proportion to the timeouts, without losing their own.

use commonware_codec::DecodeExt;
use commonware_consensus::Viewable;
use commonware_p2p::{Recipients, Sender};
use commonware_runtime::{Clock, Spawner, Supervisor};
use std::time::Duration;
use troth_node::{Channel, PeerKey};

use super::watch::{Vote, Watch};
use crate::network::{Tap, tagged};

/// Any longer message about a missing block is that block.
const REQUEST_BYTES_MAX: usize = 128;

pub fn is_block(channel: Channel, bytes: &[u8]) -> bool {
    channel == Channel::MissingBlocks && bytes.len() > REQUEST_BYTES_MAX
}

/// Who is to get a message of one of the `faulty` servers at once.
pub fn pass(
    tap: &Tap,
    faulty: &[usize],
    channel: Channel,
    to: &Recipients<PeerKey>,
    bytes: &[u8],
) -> Option<Recipients<PeerKey>> {
    let servers = tap.shared.addresses.len();
    let victims_of = |leader: usize| {
        let followers = (1..servers).map(|step| (leader + step) % servers);
        Vec::from_iter(followers.filter(|server| !faulty.contains(server)).take(faulty.len()))
    };
    let victims = victims_of(tap.server);
    let all_but_victims = || Some(tap.only(|peer| !victims.contains(&peer), to));
    match channel {
        Channel::Proposals => all_but_victims(),
        Channel::Votes => {
            let vote = Vote::decode(bytes.to_vec()).ok()?;
            let view = vote.view().get();
            let leader = view as usize % servers;
            if leader == tap.server {
                return all_but_victims();
            }
            // Their own blocks are notarised when the first victim times out. An honest leader needs the victims' votes.
            if faulty.contains(&leader) {
                let victim = victims_of(leader)[0];
                send_when(tap, channel, to, bytes, move |watch| watch.last_vote(victim).view >= view);
            }
            None
        }
        // Two lost rounds take a little less than the timeout of a fetch.
        Channel::MissingBlocks if is_block(channel, bytes) => {
            let (server, view) = (tap.server, tap.shared.watch.lock().last_vote(tap.server).view);
            send_when(tap, channel, to, bytes, move |watch| watch.last_vote(server).view >= view + 2);
            None
        }
        _ => Some(to.clone()),
    }
}

fn send_when(
    tap: &Tap,
    channel: Channel,
    to: &Recipients<PeerKey>,
    bytes: &[u8],
    is_due: impl Fn(&Watch) -> bool + Send + Sync + 'static,
) {
    let (mut sender, shared) = (tap.senders[channel as usize].clone(), tap.shared.clone());
    let (to, bytes) = (to.clone(), tagged(tap.epoch, bytes));
    tap.true_clock.child("withheld").spawn(async move |clock| {
        let is_due = move || is_due(&shared.watch.lock());
        while !is_due() {
            clock.sleep(Duration::from_millis(20)).await;
        }
        sender.send(to, bytes, true);
    });
}
