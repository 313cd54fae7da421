//! What readings cost a busy server, in simulated time and in messages. Run with `--nocapture` for the journal's table.

use crate::*;
use futures_util::FutureExt;
use troth_model::{Height, Nonce};
use troth_sim::Simulation;

const MS: Duration = Duration::from_millis(1);
const ROUND_TRIP: Duration = Duration::from_millis(80);

/// What the peers of server 0 do, from one second into the count. Of three sites, its own has servers 3, 6 and 9.
#[derive(Clone, Copy, Debug)]
enum Story {
    Healthy,
    ThreeFallSilent,
    /// Its site loses one, and then another site is lost whole.
    FiveFallSilent,
    BadSignatures,
    /// Each agrees with the server, but not with the others.
    WrongTimes,
    /// One after another is silent for 200 ms.
    Turns,
    /// All three are silent for 200 ms, once in this many milliseconds.
    Lapses(u64),
}

struct Cost {
    /// Shortest first.
    waits: Vec<Duration>,
    asks_a_second: usize,
}

impl Cost {
    fn percentile(&self, percent: usize) -> Duration {
        self.waits[(self.waits.len() - 1) * percent / 100]
    }
}

#[test]
fn in_a_site_a_reading_needs_no_far_peer_and_a_third_of_the_messages() {
    let cost = measure(3, Story::Healthy, 6);
    assert!(cost.percentile(100) < ROUND_TRIP / 2);
    assert!(cost.asks_a_second <= 200);
}

#[test]
fn among_far_peers_a_reading_takes_one_round_trip_whatever_three_do() {
    for story in [Story::Healthy, Story::ThreeFallSilent, Story::Turns] {
        let cost = measure(12, story, 6);
        assert!(cost.percentile(50) < ROUND_TRIP * 5 / 4 && cost.percentile(100) < 2 * ROUND_TRIP);
        assert!(cost.asks_a_second <= 610);
    }
}

#[test]
fn faulty_neighbours_delay_few_readings_and_none_by_much() {
    for story in [Story::ThreeFallSilent, Story::BadSignatures, Story::WrongTimes] {
        assert_few_are_late(&measure(3, story, 6));
    }
}

#[test]
fn neighbours_gain_little_by_taking_turns_or_by_waiting_to_be_trusted_again() {
    assert_few_are_late(&measure(3, Story::Turns, 6));
    assert_few_are_late(&measure(3, Story::Lapses(1_000), 12));
    let cost = measure(3, Story::Lapses(7_000), 24);
    assert_few_are_late(&cost);
    assert!(cost.percentile(90) < ROUND_TRIP / 2, "neighbours that are back are soon asked again");
}

#[test]
fn a_server_that_leans_on_another_site_soon_gets_over_its_loss() {
    let cost = measure(3, Story::FiveFallSilent, 12);
    assert!(cost.percentile(99) < 2 * ROUND_TRIP && cost.percentile(100) < 3 * ROUND_TRIP);
}

#[test]
fn a_server_that_holds_back_visitors_spaces_out_only_small_batches() {
    Simulation::run(3, 12, async |simulation| {
        simulation.form_sites(3).await;
        let service = simulation.service(0).clone();
        service.states.reached(Height(2)).await;
        for (nonces_each_step, is_spaced) in [(1, true), (16, false)] {
            let (mut waiting, mut longest) = (Vec::new(), Duration::ZERO);
            for step in 0..750 {
                service.status.note_overload();
                let nonces = (0..nonces_each_step).map(|number| Nonce([number; 32]));
                waiting.extend(nonces.map(|nonce| (simulation.now(), Box::pin(service.readings.read_time(nonce)))));
                simulation.wait(4 * MS).await;
                waiting.retain_mut(|(_, reading)| reading.now_or_never().map(Result::unwrap).is_none());
                if let Some((sent, _)) = waiting.first().filter(|_| step >= 250) {
                    longest = longest.max(simulation.now().since(*sent));
                }
            }
            assert!(if is_spaced { longest > ROUND_TRIP } else { longest < ROUND_TRIP / 2 }, "{longest:?}");
        }
    });
}

fn assert_few_are_late(cost: &Cost) {
    assert!(cost.percentile(99) < ROUND_TRIP * 3 / 2 && cost.percentile(100) < ROUND_TRIP * 9 / 4);
}

/// Sends server 0 a nonce every 4 ms. The first second is not counted.
fn measure(sites: usize, story: Story, seconds: u64) -> Cost {
    Simulation::run(3, 12, async |simulation| {
        simulation.form_sites(sites).await;
        simulation.service(0).states.reached(Height(2)).await;
        let (service, start) = (simulation.service(0).clone(), simulation.now().after(SECOND));
        let (mut waiting, mut waits, mut asked_before) = (Vec::new(), Vec::new(), 0);
        let (mut next_nonce, mut next_step) = (simulation.now(), 0);
        while simulation.now().since(start).as_secs() < seconds {
            let now = simulation.now();
            if now < start {
                asked_before = simulation.stamps_asked();
            }
            if now >= next_nonce {
                let nonce = Nonce(std::array::from_fn(|byte| now.0.to_le_bytes()[byte % 8]));
                waiting.push((now, Box::pin(service.readings.read_time(nonce))));
                next_nonce = next_nonce.after(4 * MS);
            }
            if now >= start.after(SECOND + Duration::from_millis(next_step)) {
                story.step(simulation, next_step).await;
                next_step += 200;
            }
            simulation.wait(MS).await;
            waiting.retain_mut(|(sent, reading)| {
                let Some(reading) = reading.now_or_never() else { return true };
                reading.unwrap();
                waits.extend((*sent >= start).then(|| simulation.now().since(*sent)));
                false
            });
        }
        let oldest = waiting.first().map(|(sent, _)| simulation.now().since(*sent));
        assert!(oldest.is_none_or(|wait| wait < 2 * ROUND_TRIP), "a reading has not come in {oldest:?}");
        waits.sort();
        let cost = Cost { waits, asks_a_second: (simulation.stamps_asked() - asked_before) / seconds as usize };
        let waits = [50, 99, 100].map(|percent| cost.percentile(percent));
        println!("{sites} sites, {story:?}: p50, p99, worst {waits:?}; {} asks a second", cost.asks_a_second);
        cost
    })
}

impl Story {
    /// Called every 200 ms.
    async fn step(self, simulation: &Simulation, ms: u64) {
        for server in 1..12 {
            let stamp = |shift_ms| simulation.stamp_as(server, simulation.key(server).clone(), shift_ms);
            match (self, server, ms) {
                (Self::ThreeFallSilent, 3 | 6 | 9, 0)
                | (Self::FiveFallSilent, 3, 0)
                | (Self::FiveFallSilent, 1 | 4 | 7 | 10, 2_000) => simulation.withhold_stamps(server).await,
                (Self::BadSignatures, 3 | 6 | 9, 0) => simulation.stamp_as(server, TestChain::key(0), 0).await,
                (Self::WrongTimes, 3 | 6 | 9, 0) => stamp([900, -900, 700][server / 3 - 1]).await,
                (Self::Lapses(period), 3 | 6 | 9, _) if ms.is_multiple_of(period) => {
                    simulation.withhold_stamps(server).await
                }
                (Self::Turns, 3 | 6 | 9, _) if ms / 200 % 3 + 1 == server as u64 / 3 => {
                    simulation.withhold_stamps(server).await;
                }
                (Self::Turns | Self::Lapses(_), 3 | 6 | 9, _) => stamp(0).await,
                _ => {}
            }
        }
    }
}
