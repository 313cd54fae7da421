//! The faults of a run on this machine, drawn from its seed.
//!
//! In each episode f servers lie to clients. A fault that spares any server strikes among those f, so there are never
//! more than f that lie or forget. The next episode waits until all have recovered.
//!
//! Mirrors do not count among the f. So in each episode one of them is harmed too, while its upstreams fail and lie.

use super::{
    ChaosError, Storm,
    record::{Event, Fault, Recorder},
    site::Site,
};
use crate::liar::{Lie, Role};
use rustix::process::Signal;
use std::{fmt, thread, time::Duration};
use troth_cli::Interrupt;
use troth_testkit::workload::{Dice, Stream};

#[derive(Clone, Copy, PartialEq)]
enum Harm {
    Lying,
    Kill,
    Pause,
    CutOff,
    Wipe,
    RollBack,
}

pub struct Episode {
    harm: Harm,
    victims: Vec<usize>,
    liars: Vec<Role>,
    mirror: Option<(Harm, usize)>,
}

pub fn draw(seed: u64, Storm { servers, mirrors, rounds, .. }: Storm) -> Vec<Episode> {
    let (mut dice, f) = (Dice::new(seed, Stream::Fault, 0), (servers - 1) / 3);
    let round = [
        (Harm::Lying, 0),
        (Harm::Kill, 1),
        (Harm::Kill, f),
        (Harm::Kill, servers),
        (Harm::Pause, f),
        (Harm::Pause, f + 1),
        (Harm::CutOff, f),
        // With 12 servers that leaves 7, who must not mistake themselves for a quorum.
        (Harm::CutOff, ((servers - 1) / 2).max(f + 1)),
        (Harm::Wipe, f),
        (Harm::RollBack, f),
    ];
    let mut lies = shuffled(&mut dice, Lie::ALL).into_iter().cycle();
    // With dice of their own, so that a seed does the same to the servers however many mirrors there are.
    let mut mirrors_dice = Dice::new(seed, Stream::Fault, 1);
    let for_mirror =
        |mirror| [Harm::Kill, Harm::Pause, Harm::CutOff, Harm::Wipe, Harm::RollBack].map(|harm| (harm, mirror));
    let mut episodes = Vec::new();
    for _ in 0..rounds {
        let mut blows = shuffled(&mut mirrors_dice, (servers..servers + mirrors).flat_map(for_mirror));
        for (harm, victims) in shuffled(&mut dice, round) {
            let order = shuffled(&mut dice, 0..servers);
            let liars = order[..f].iter().zip(&mut lies).map(|(&server, lie)| Role { server, lie }).collect();
            episodes.push(Episode { harm, victims: order[..victims].into(), liars, mirror: blows.pop() });
        }
    }
    episodes
}

fn shuffled<T>(dice: &mut Dice, items: impl IntoIterator<Item = T>) -> Vec<T> {
    let mut items: Vec<T> = items.into_iter().collect();
    items.sort_by_cached_key(|_| dice.next());
    items
}

impl Episode {
    /// Whether the network recovered.
    pub fn play(
        &self,
        site: &mut Site,
        hold: Duration,
        recorder: &Recorder,
        interrupt: &Interrupt,
    ) -> Result<bool, ChaosError> {
        let from_us = recorder.now_us();
        site.set_liars(&self.liars)?;
        self.strike(site)?;
        thread::sleep(hold);
        self.relent(site)?;
        let tolerable = self.victims.len() <= self.liars.len();
        recorder.note(&Event::Fault(Fault { what: self.to_string(), span: recorder.since(from_us), tolerable }));

        let recovery = site.recover(interrupt);
        // Some calm, so that a stall is counted against the fault that caused it.
        site.set_liars(&[])?;
        thread::sleep(hold / 3);
        Ok(recovery.inspect_err(|why| recorder.note(&Event::Stuck(format!("after \"{self}\": {why}")))).is_ok())
    }

    fn strike(&self, site: &mut Site) -> Result<(), ChaosError> {
        let struck_by = |wanted| self.blows().filter(move |(harm, _)| *harm == wanted).map(|(_, server)| server);
        site.cut_off(&Vec::from_iter(struck_by(Harm::CutOff)));
        for (harm, server) in self.blows().filter(|(harm, _)| *harm != Harm::CutOff) {
            site.signal(server, if harm == Harm::Pause { Signal::STOP } else { Signal::KILL })?;
        }
        for server in struck_by(Harm::RollBack) {
            site.cluster.kill(server);
            site.back_up(server)?;
            site.cluster.restart(server)?;
        }
        Ok(())
    }

    fn relent(&self, site: &mut Site) -> Result<(), ChaosError> {
        site.cut_off(&[]);
        for (harm, server) in self.blows() {
            match harm {
                Harm::Lying | Harm::CutOff => {}
                Harm::Pause => site.signal(server, Signal::CONT)?,
                Harm::Kill => site.cluster.restart(server)?,
                Harm::Wipe | Harm::RollBack => {
                    site.cluster.kill(server);
                    if harm == Harm::Wipe { site.wipe(server) } else { site.restore(server) }?;
                    site.cluster.restart(server)?;
                }
            }
        }
        Ok(())
    }

    fn blows(&self) -> impl Iterator<Item = (Harm, usize)> {
        self.victims.iter().map(|&server| (self.harm, server)).chain(self.mirror)
    }
}

impl fmt::Display for Episode {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let liars: Vec<_> = self.liars.iter().map(Role::to_string).collect();
        write!(f, "{} {} of the servers; {}", self.harm, self.victims.len(), liars.join(" "))?;
        self.mirror.map_or(Ok(()), |(harm, mirror)| write!(f, "; {harm} mirror {mirror}"))
    }
}

impl fmt::Display for Harm {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Self::Lying => "harm",
            Self::Kill => "kill",
            Self::Pause => "pause",
            Self::CutOff => "cut off",
            Self::Wipe => "wipe",
            Self::RollBack => "roll back",
        })
    }
}
