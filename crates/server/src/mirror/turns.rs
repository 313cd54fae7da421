//! Shares out the turns in which a mirror passes writes on. A write keeps its turn until its upstream has answered.

use std::{collections::BTreeMap, sync::Arc};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use troth_database::Signer;

pub struct Turns {
    /// One member may have half of the turns, so that it cannot shut others out.
    per_member: usize,
    all: Arc<Semaphore>,
    /// For lanes that have a write under way already. The remaining eighth is kept for those that have none.
    further: Arc<Semaphore>,
    members: BTreeMap<Option<i64>, Arc<Semaphore>>,
    lanes: BTreeMap<Option<Signer>, Lane>,
}

struct Lane {
    first: Arc<Semaphore>,
    /// It leaves one of its member's turns to the other lane, so a stolen staff key cannot hold up its revocation.
    further: Arc<Semaphore>,
}

impl Turns {
    pub fn new(count: usize) -> Self {
        let count = count.max(2);
        let (all, further) = (semaphore(count), semaphore(count - count.div_ceil(8)));
        Self { per_member: count / 2, all, further, members: BTreeMap::new(), lanes: BTreeMap::new() }
    }

    /// The turn lasts until the result is dropped.
    pub fn take(&mut self, signer: Option<Signer>) -> impl Future<Output = Vec<OwnedSemaphorePermit>> + use<> {
        let new_lane = || Lane { first: semaphore(1), further: semaphore(self.per_member - 1) };
        let lane = self.lanes.entry(signer).or_insert_with(new_lane);
        let member = self.members.entry(signer.map(|signer| signer.member));
        let member = member.or_insert_with(|| semaphore(self.per_member));
        let (mut held, mut needed) = (Vec::new(), Vec::new());
        match lane.first.clone().try_acquire_owned() {
            Ok(first) => held.push(first),
            Err(_) => needed.extend([lane.further.clone(), member.clone(), self.further.clone()]),
        }
        needed.push(self.all.clone());
        async move {
            for semaphore in needed {
                held.push(semaphore.acquire_owned().await.expect("none is ever closed"));
            }
            held
        }
    }
}

fn semaphore(permits: usize) -> Arc<Semaphore> {
    Arc::new(Semaphore::new(permits.max(1)))
}
