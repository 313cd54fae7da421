//! The promises and seconds that a validator has heard from peers that abstain. See [`super::recovery_votes`].

use commonware_consensus::{Viewable, simplex::types::Attributable};
use commonware_utils::Participant;
use parking_lot::Mutex;
use std::collections::{BTreeMap, VecDeque};
use tokio::sync::Notify;

use super::{
    restart_rule::{Standing, Standings},
    vote_tracker::Nullify,
};

/// An honest peer repeats those of three views at most, and may be a little ahead.
const VIEWS_PER_PEER_MAX: usize = 4;

#[derive(Default)]
pub struct Promises {
    promises: Mutex<Recent<Standing>>,
    seconds: Mutex<Recent<Nullify>>,
    has_news: Notify,
}

/// What each peer has sent for each of the views that it named last.
type Recent<T> = BTreeMap<Participant, VecDeque<(u64, T)>>;

impl Promises {
    pub fn hear_promise(&self, peer: Participant, view: u64, standing: Standing) {
        insert(&mut self.promises.lock(), peer, view, standing);
        self.has_news.notify_one();
    }

    pub fn hear_second(&self, peer: Participant, second: Nullify) {
        if second.signer() == peer {
            insert(&mut self.seconds.lock(), peer, second.view().get(), second);
            self.has_news.notify_one();
        }
    }

    pub fn promises(&self, view: u64) -> Standings {
        of_view(&self.promises.lock(), view)
    }

    /// They have not been verified.
    pub fn seconds(&self, view: u64) -> BTreeMap<Participant, Nullify> {
        of_view(&self.seconds.lock(), view)
    }

    /// Only one task may wait.
    pub async fn until_news(&self) {
        self.has_news.notified().await;
    }
}

fn insert<T>(recent: &mut Recent<T>, peer: Participant, view: u64, promise: T) {
    let promises = recent.entry(peer).or_default();
    promises.retain(|&(other, _)| other != view);
    promises.push_front((view, promise));
    promises.truncate(VIEWS_PER_PEER_MAX);
}

fn of_view<T: Clone>(recent: &Recent<T>, view: u64) -> BTreeMap<Participant, T> {
    let find = |promises: &VecDeque<(u64, T)>| Some(promises.iter().find(|&&(other, _)| other == view)?.1.clone());
    recent.iter().filter_map(|(&peer, promises)| Some((peer, find(promises)?))).collect()
}

#[test]
fn a_promise_for_a_later_view_does_not_replace_one_for_an_open_view() {
    let (promises, peer) = (Promises::default(), Participant::new(1));
    (0..100).chain([7, 8]).for_each(|view| promises.hear_promise(peer, view, Standing::Whole));
    assert_eq!([6, 7, 8].map(|view| promises.promises(view).len()), [0, 1, 1]);
}
