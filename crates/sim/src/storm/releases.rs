//! What a list of witnesses adds to a storm of [rollbacks](super::rollbacks): rebooted validators now go on without absent ones.
//!
//! The disks that may go back and the Byzantine nodes together reach the list's bound, and each of the three witnesses is honest,
//! absent or lying. Halfway through, the storm stages the worst outage, and waits for long enough that a release can come. No
//! witness shows a certificate, since a veto would hide a release that should not have been granted.

use rand::{RngExt, seq::SliceRandom};
use std::time::Duration;
use troth_model::{Height, Timestamp, WitnessList};
use troth_node::release::RELEASE_AFTER;

use super::Storm;
use crate::{Witness, network::USUAL_LINK};

const CALL_EVERY: Duration = Duration::from_millis(500);
/// So many more blocks than a server has executed may be final, or about to be, when its disk's snapshot is taken.
const BLOCKS_IN_FLIGHT: u64 = 4;
/// A witness that has been off for this long cannot pass for one that was watching.
const SLEEP: Duration = Duration::from_secs(35);

/// How far the staged outage goes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Outage {
    /// It is within the list's bound, and the witnesses do what they like.
    WithinTheBound,
    /// One more disk goes back, and one witness lies. Each of the others is honest, is absent, or has slept through the lost blocks.
    BeyondTheBound,
    /// The same, but all the witnesses lie, which is as if validators did not ask them. The chain can fork.
    BeyondTheBoundAmongLiars,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Conduct {
    Honest,
    Absent,
    Lying,
}

pub struct Releases {
    pub outage: Outage,
    witnesses: [(Witness, Conduct); 3],
    call_at: Timestamp,
}

impl Releases {
    pub fn new(outage: Outage) -> Self {
        Self { outage, witnesses: [(); 3].map(|()| (Witness::default(), Conduct::Lying)), call_at: Timestamp(0) }
    }
}

impl Storm<'_> {
    /// How many rolled-back disks and Byzantine nodes the list bears, if there is one.
    pub(super) fn listed_bound(&self) -> Option<usize> {
        let validators = self.simulation.network().founding.committee.0.len();
        self.releases.as_ref().map(|_| WitnessList::widest(Vec::new(), validators).tolerated.into())
    }

    pub(super) fn lacks_sound_witnesses(&self) -> bool {
        self.releases.as_ref().is_some_and(|releases| releases.outage == Outage::BeyondTheBoundAmongLiars)
    }

    /// Call it at every tick.
    pub(super) fn let_witnesses_testify(&mut self) {
        let now = self.simulation.now();
        let Some(releases) = self.releases.as_mut().filter(|releases| now >= releases.call_at) else { return };
        releases.call_at = now.after(CALL_EVERY);
        for (number, (witness, conduct)) in releases.witnesses.iter_mut().enumerate() {
            let servers = 0..self.servers.len();
            match conduct {
                Conduct::Honest => {
                    witness.look(self.simulation);
                    servers.for_each(|server| witness.testify(self.simulation, number, server));
                }
                Conduct::Lying => servers.for_each(|server| Witness::testify_falsely(self.simulation, number, server)),
                Conduct::Absent => {}
            }
        }
    }

    fn set_conduct(&mut self, conducts: [Conduct; 3]) {
        let witnesses = &mut self.releases.as_mut().expect("this storm has a list").witnesses;
        witnesses.iter_mut().zip(conducts).for_each(|((_, conduct), new)| *conduct = new);
    }

    /// f intact validators miss some blocks, and then all lose power. Some come back from before those blocks, and as many others
    /// stay down as the list allows.
    pub(super) async fn stage_an_outage(&mut self) {
        let Some(outage) = self.releases.as_ref().map(|releases| releases.outage) else { return };
        let [before, after] = self.draw_conducts(outage);
        let all = Vec::from_iter(0..self.servers.len());
        self.set_conduct(before);
        self.simulation.set_links(|_, _| true, Some(USUAL_LINK)).await;
        all.iter().for_each(|&server| self.set_clock_well(server));
        self.start_each(&all).await;
        self.write_for(if before == after { Duration::from_secs(10) } else { SLEEP }).await;

        let (mut going_back, mut intact): (Vec<_>, Vec<_>) =
            self.honest().into_iter().partition(|&server| self.servers[server].may_go_back);
        going_back.retain(|&server| !self.servers[server].needs_snapshot);
        going_back.extend(self.liars());
        intact.shuffle(&mut self.simulation.runtime);
        let extra = if outage == Outage::WithinTheBound { None } else { intact.pop() };
        let (behind, ahead) = intact.split_at(self.faults());
        let committee = &self.simulation.network().founding.committee;
        let absent_max = committee.0.len() - self.faults() - 1 - self.listed_bound().expect("it has a list");
        // One more must keep the chain waiting, whatever the witnesses say.
        let absent = &ahead[..ahead.len().min(absent_max + usize::from(self.simulation.runtime.random_bool(0.3)))];
        self.simulation.set_links(|from, to| behind.contains(&from) || behind.contains(&to), None).await;
        let height = self.highest();
        let old_disks = Vec::from_iter(going_back.iter().chain(&extra).map(|&server| self.simulation.backup(server)));
        self.write_for(Duration::from_secs(6)).await;
        // Nothing can stop a rollback beyond the bound that no witness could have seen.
        let is_seen = height.is_some_and(|height| self.highest() > Some(Height(height.0 + 2 * BLOCKS_IN_FLIGHT)));
        let extra = extra.filter(|_| is_seen);
        println!(
            "{} ms: {behind:?} are behind, {absent:?} stay down, and {going_back:?} and {extra:?} go back to {height:?}, beside \
             witnesses that were {before:?} and are {after:?}",
            self.simulation.now().0
        );
        self.count(if extra.is_some() { "outages beyond the bound" } else { "outages within the bound" });

        self.simulation.cut_power(&all, 1.0).await;
        all.iter().for_each(|&server| self.servers[server].fetching_since = None);
        let newest_disk = extra.map(|server| (server, self.simulation.backup(server)));
        for (&server, disk) in going_back.iter().chain(&extra).zip(old_disks) {
            self.simulation.replace_disk(server, disk);
            self.servers[server].needs_snapshot = false;
            self.servers[server].forgetful_since = Some(self.simulation.last_vote(server));
        }
        self.simulation.wait(Duration::from_secs(2)).await;
        self.simulation.set_links(|_, _| true, Some(USUAL_LINK)).await;
        self.set_conduct(after);
        self.start_each(&Vec::from_iter(all.iter().copied().filter(|server| !absent.contains(server)))).await;
        self.write_for(RELEASE_AFTER - Duration::from_secs(5)).await;
        let was_halted = self.highest().is_none();
        self.write_for(Duration::from_secs(25)).await;
        if was_halted {
            self.count(if self.highest().is_some() { "waits that witnesses ended" } else { "waits that went on" });
        }
        if let Some((server, disk)) = newest_disk.filter(|_| !self.may_fork()) {
            self.simulation.cut_power(&[server], 1.0).await;
            self.simulation.replace_disk(server, disk);
            self.servers[server].fetching_since = None;
        }
        self.set_conduct([Conduct::Lying; 3]);
        self.start_each(&all).await;
    }

    /// How each witness behaves before the power cut, and after it.
    fn draw_conducts(&mut self, outage: Outage) -> [[Conduct; 3]; 2] {
        use Conduct::{Absent, Honest, Lying};
        let mut draw = |choices: &[(Conduct, Conduct)]| self.draw(choices);
        let sound = [(Honest, Honest), (Absent, Absent), (Absent, Honest)];
        let conducts = match outage {
            Outage::WithinTheBound => [(); 3].map(|()| draw(&[&sound[..2], &[(Lying, Lying); 6]].concat())),
            Outage::BeyondTheBound => [(Lying, Lying), draw(&sound), draw(&sound)],
            Outage::BeyondTheBoundAmongLiars => [(Lying, Lying); 3],
        };
        conducts.iter().for_each(|conduct| self.count(format!("a witness is {conduct:?}")));
        [conducts.map(|(before, _)| before), conducts.map(|(_, after)| after)]
    }
}
