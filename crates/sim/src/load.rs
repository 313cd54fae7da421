//! A steady load of writes on 12 servers in three sites, whose machines differ in speed and have slow spells.
//!
//! `examples/write_load.rs` runs one from the command line. Queries, and competition for cores, are not modelled.

mod report;

pub use report::{LoadReport, Percentiles};

use commonware_p2p::simulated::Link;
use commonware_runtime::deterministic;
use rand::{
    RngExt, SeedableRng,
    distr::weighted::WeightedIndex,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};
use std::time::Duration;
use troth_model::{Height, SignedTransaction};

use super::{Misbehaviour, Simulation, Speed, ballast};
use crate::network::USUAL_LINK;
use report::{History, WRITE_WAIT_MAX, Write};

const SERVERS: usize = 12;
const SITES: usize = 3;
const HONEST_MEMBERS: u8 = 40;
/// A client gives a write up after this many servers have refused it.
const REFUSALS_MAX: usize = 7;
/// More than fit in two blocks.
const COSTLY_TRANSACTIONS_HELD: usize = 12;
const WARM_UP: Duration = Duration::from_secs(10);
/// How often writes are sent, and headers looked at.
const STEP: Duration = Duration::from_millis(4);
/// What passing a message between two tasks costs. The runtime's usual millisecond would add up to much of a round.
const CYCLE: Duration = Duration::from_micros(200);

#[derive(Clone, Copy, Debug)]
pub struct Load {
    pub seed: u64,
    pub rows_per_second: f64,
    /// The median machine's [`Speed::row_time`].
    pub row_time: Duration,
    /// How many times as long the slowest machine takes as the quickest. The others lie evenly between, by ratio.
    pub spread: f64,
    /// See [`Speed::spell_factor`]. All machines have their spells at once, as they do when the store causes them.
    pub spell_factor: f64,
    /// How many ordinary rows each transaction stands for.
    pub rows_per_transaction: usize,
    /// How long is measured, after the warm-up.
    pub length: Duration,
    /// Up to three servers, which are dead or else commit this treachery. They lead in the order of their numbers.
    pub faulty_servers: &'static [usize],
    pub misbehaviour: Option<Misbehaviour>,
}

impl Default for Load {
    fn default() -> Self {
        Self {
            seed: 1,
            rows_per_second: 5000.0,
            row_time: Duration::from_micros(100),
            spread: 3.0,
            spell_factor: 2.0,
            rows_per_transaction: 20,
            length: super::speed::SPELL_PERIOD,
            faulty_servers: &[],
            misbehaviour: None,
        }
    }
}

impl Load {
    /// Panics if two servers show different headers at one height, or an honest one casts a vote that it must not.
    pub fn run(&self) -> LoadReport {
        let config = deterministic::Config::new().with_seed(self.seed).with_cycle(CYCLE);
        Simulation::run_with(config, SERVERS, async |simulation| {
            // The runtime's own numbers are also drawn by the servers, so they would give each design another load.
            let mut random = StdRng::seed_from_u64(self.seed);
            let speeds = self.start_servers(simulation, &mut random).await;
            let history = self.offer_writes(simulation, &mut random).await;
            assert_eq!(simulation.violations(), []);
            history.report(simulation, self.rows_per_transaction, &speeds)
        })
    }

    fn honest_servers(&self) -> Vec<usize> {
        (0..SERVERS).filter(|server| !self.faulty_servers.contains(server)).collect()
    }

    async fn start_servers(&self, simulation: &mut Simulation, random: &mut StdRng) -> Vec<Speed> {
        simulation.set_links(|_, _| true, Some(Link { jitter: Duration::from_millis(2), ..USUAL_LINK })).await;
        simulation.form_sites(SITES).await;
        let speed = |rank: usize| Speed {
            row_time: self.row_time.mul_f64(libm::pow(self.spread, rank as f64 / (SERVERS - 1) as f64 - 0.5)),
            spell_factor: self.spell_factor,
            spell_phase: Duration::ZERO,
        };
        // Byzantine nodes that tell two sides different things split the honest servers evenly.
        let honest = self.honest_servers();
        *simulation.wires.shared.sides.lock() = honest[..honest.len() / 2].iter().map(|server| 1 << server).sum();
        let mut speeds = Vec::from_iter((0..SERVERS).map(speed));
        speeds.shuffle(random);
        for (server, &speed) in speeds.iter().enumerate() {
            simulation.set_speed(server, speed);
            simulation.machines[server].misbehaviour =
                self.misbehaviour.filter(|_| self.faulty_servers.contains(&server));
            simulation.start(server).await;
        }
        for server in 0..SERVERS {
            simulation.service(server).states.reached(Height(4)).await;
        }
        if self.misbehaviour.is_none() {
            simulation.crash(self.faulty_servers, 0.0).await;
        }
        speeds
    }

    /// Writes arrive at random moments, from members whose shares follow Zipf's law.
    async fn offer_writes(&self, simulation: &Simulation, random: &mut StdRng) -> History {
        let honest = self.honest_servers();
        let ballast = &simulation.founded.ballast;
        let weight = ballast.weight_of_rows(self.rows_per_transaction);
        let costliest = ballast.costliest();
        let members =
            WeightedIndex::new((1..=HONEST_MEMBERS).map(|rank| 1.0 / f64::from(rank))).expect("all are positive");
        let mean_gap = Duration::from_secs_f64(self.rows_per_transaction as f64 / self.rows_per_second);

        let began = simulation.now();
        let mut history = History::new(&honest, began.after(WARM_UP)..began.after(WARM_UP + self.length));
        let mut next_write = Duration::ZERO;
        let mut ids = 0..;
        let mut sign =
            |member, weight| ballast.sign(member, ids.next().expect("ids never end"), weight, simulation.now());
        // The load outlasts the measurement, so that the last writes to be measured meet the same queue as the others.
        while simulation.now().since(began) < WARM_UP + self.length + WRITE_WAIT_MAX {
            while next_write <= simulation.now().since(began) {
                next_write += mean_gap.mul_f64(-libm::log(1.0 - random.random::<f64>()));
                let transaction = sign(1 + random.sample(&members) as u8, weight);
                history.writes.push(send(simulation, transaction, &honest, random));
            }
            for (&server, member) in self.faulty_servers.iter().zip(HONEST_MEMBERS + 1..=ballast::MEMBERS) {
                if self.misbehaviour == Some(Misbehaviour::CostlyBlocks)
                    && simulation.service(server).intake.pending() < COSTLY_TRANSACTIONS_HELD
                {
                    let _ = simulation.service(server).intake.offer(sign(member, costliest)); // It is offered more soon.
                }
            }
            history.observe(simulation);
            simulation.wait(STEP).await;
        }
        history
    }
}

fn send(simulation: &Simulation, transaction: SignedTransaction, servers: &[usize], random: &mut StdRng) -> Write {
    let mut asked = servers.iter().copied().cycle().skip(random.random_range(0..servers.len())).take(REFUSALS_MAX);
    Write {
        id: transaction.id(),
        sent: simulation.now(),
        accepted_by: asked.find(|&server| simulation.service(server).intake.offer(transaction.clone()).is_ok()),
        second_server: *servers.choose(random).expect("some server is honest"),
    }
}
