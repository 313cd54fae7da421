//! What witnesses add to a storm of [rollbacks](super::rollbacks): a quorum's disks, or all, now go back at once.
//!
//! One witness is honest, but often absent or out of a server's reach. The other lies to every server all the time, and so must
//! not keep the chain from recovering. A rollback beyond the restart rule's bound is staged only while the honest one is present.

use rand::{RngExt, seq::SliceRandom};
use std::time::Duration;
use troth_model::{Height, Timestamp};

use super::Storm;
use crate::{Witness, network::USUAL_LINK};

const CALL_EVERY: Duration = Duration::from_millis(500);
/// So many more blocks than a server has executed may be final, or about to be, when its disk's snapshot is taken.
const BLOCKS_IN_FLIGHT: u64 = 4;

#[derive(Clone, Copy, PartialEq)]
pub enum Veto {
    Kept,
    /// The honest witness shows nobody its header.
    TakenOut,
}

pub struct Witnesses {
    veto: Veto,
    honest: Witness,
    lying: Witness,
    is_present: bool,
    /// The honest witness reaches only these.
    in_reach: Vec<usize>,
    call_at: Timestamp,
    /// While disks are to go back to this height, the liar must not do the honest one's work.
    rolled_back_to: Option<Height>,
}

impl Witnesses {
    pub fn new(veto: Veto) -> Self {
        let (honest, lying) = Default::default();
        Self {
            veto,
            honest,
            lying,
            is_present: false,
            in_reach: Vec::new(),
            call_at: Timestamp(0),
            rolled_back_to: None,
        }
    }
}

impl Storm<'_> {
    pub(super) fn lacks_veto(&self) -> bool {
        self.witnesses.as_ref().is_some_and(|witnesses| witnesses.veto == Veto::TakenOut)
    }

    /// Call it at every tick.
    pub(super) fn let_witnesses_call(&mut self) {
        let Some(witnesses) = &mut self.witnesses else { return };
        witnesses.lying.look(self.simulation);
        (0..self.servers.len())
            .for_each(|server| witnesses.lying.lie(self.simulation, server, witnesses.rolled_back_to));
        if witnesses.is_present && self.simulation.now() >= witnesses.call_at {
            witnesses.call_at = self.simulation.now().after(CALL_EVERY);
            witnesses.honest.look(self.simulation);
            for &server in witnesses.in_reach.iter().filter(|_| witnesses.veto == Veto::Kept) {
                witnesses.honest.show(self.simulation, server);
            }
        }
    }

    /// Returns false if another fault is to be drawn instead.
    pub(super) async fn strike_beside_witnesses(&mut self) -> bool {
        if self.witnesses.is_none() {
            return false;
        }
        match self.simulation.runtime.random_range(0..10) {
            0..3 => self.roll_back_beyond_the_bound().await,
            3 | 4 => {
                let is_present = self.simulation.runtime.random();
                self.count(if is_present { "the witness returns" } else { "the witness is absent" });
                self.set_witness(is_present);
            }
            _ => return false,
        }
        true
    }

    /// A witness that is present reaches all servers, or only f + 1 honest ones. The others must hear from their peers.
    fn set_witness(&mut self, is_present: bool) {
        let mut in_reach = Vec::from_iter(0..self.servers.len());
        if self.changes.is_none() && self.simulation.runtime.random() {
            in_reach = self.honest();
            in_reach.shuffle(&mut self.simulation.runtime);
            in_reach.truncate(self.faults() + 1);
        }
        let witnesses = self.witnesses.as_mut().expect("this storm has witnesses");
        (witnesses.is_present, witnesses.in_reach) = (is_present, in_reach);
    }

    fn hide_from_liar(&mut self, above: Option<Height>) {
        self.witnesses.as_mut().expect("this storm has witnesses").rolled_back_to = above;
    }

    /// Up to f servers miss some blocks, and all the others lose power and go back to before those. After a while the
    /// operators find the newest disks again.
    async fn roll_back_beyond_the_bound(&mut self) {
        let mut going_back = Vec::from_iter(0..self.servers.len());
        self.set_witness(true);
        self.simulation.set_links(|_, _| true, Some(USUAL_LINK)).await;
        going_back.iter().for_each(|&server| self.set_clock_well(server));
        self.start_each(&going_back).await;
        self.write_for(Duration::from_secs(10)).await;
        if self.servers.iter().any(|condition| condition.needs_snapshot) {
            return;
        }
        going_back.shuffle(&mut self.simulation.runtime);
        let behind = going_back.split_off(self.servers.len() - self.simulation.runtime.random_range(0..=self.faults()));
        self.simulation.set_links(|from, to| behind.contains(&from) || behind.contains(&to), None).await;
        let (height, old_disks) =
            (self.highest(), Vec::from_iter(going_back.iter().map(|&server| self.simulation.backup(server))));
        self.hide_from_liar(height);
        self.write_for(Duration::from_secs(5)).await;
        let witnessed = self.witnesses.as_ref().and_then(|witnesses| Some(witnesses.honest.newest()?.height));
        let is_witnessed = height.is_some_and(|height| witnessed > Some(Height(height.0 + BLOCKS_IN_FLIGHT)));
        if !is_witnessed || self.servers.iter().any(|condition| condition.needs_snapshot) {
            self.hide_from_liar(None);
            return self.simulation.set_links(|_, _| true, Some(USUAL_LINK)).await;
        }

        println!(
            "{} ms: {going_back:?} go back to {height:?}, and the witness is at {witnessed:?}",
            self.simulation.now().0
        );
        self.count("rollbacks beyond the bound");
        self.simulation.cut_power(&going_back, 1.0).await;
        let newest_disks = Vec::from_iter(going_back.iter().map(|&server| self.simulation.backup(server)));
        going_back.iter().zip(old_disks).for_each(|(&server, disk)| self.simulation.replace_disk(server, disk));
        self.simulation.wait(Duration::from_secs(2)).await;
        self.simulation.set_links(|_, _| true, Some(USUAL_LINK)).await;
        self.start_each(&going_back).await;
        self.write_for(Duration::from_secs(15)).await;
        let is_vetoed = |server| self.simulation.running(server).is_some_and(|it| it.status.vetoed_at().is_some());
        if going_back.iter().copied().any(is_vetoed) {
            self.count("vetoes");
        }

        self.simulation.cut_power(&going_back, 1.0).await;
        for (&server, disk) in going_back.iter().zip(newest_disks) {
            self.simulation.replace_disk(server, disk);
            self.servers[server].fetching_since = None;
        }
        self.hide_from_liar(None);
        self.start_each(&going_back).await;
    }
}
