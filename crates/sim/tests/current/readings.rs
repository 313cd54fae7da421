//! Real servers make readings, 80 ms apart in simulated time.

use crate::*;
use futures_util::FutureExt;
use troth_model::{Height, Nonce};
use troth_node::Refusal;
use troth_sim::{NetworkFault, Simulation};
use troth_verify::TrustAnchor;

/// Sends `count` nonces to server 0 at once, and checks the readings. Returns how long they took.
async fn read(simulation: &Simulation, count: u16) -> Result<Duration, Refusal> {
    let (trust, sent) = (TrustAnchor::new(simulation.network()).unwrap(), simulation.now());
    let nonce = |n: u16| Nonce(std::array::from_fn(|byte| (sent.0 << 16 | u64::from(n)).to_le_bytes()[byte % 8]));
    let mut stamped = Vec::<troth_verify::Stamped>::new();
    for (n, reading) in Vec::from_iter((0..count).map(|n| (n, simulation.service(0).readings.read_time(nonce(n))))) {
        let reading = reading.await?;
        if !stamped.iter().any(|stamped| stamped.covers(nonce(n), &reading)) {
            stamped.push(trust.check_time(nonce(n), &reading).unwrap());
        }
        assert!((sent..=simulation.now().after(SECOND)).contains(&reading.latest()));
        assert!(troth_model::wire::encode(&reading).len() <= 1_000);
    }
    assert_eq!(stamped.len(), usize::from(count).div_ceil(4096), "nonces that come together share their stamps");
    Ok(simulation.now().since(sent))
}

/// Fails if the server had to wait for a second round trip.
async fn read_promptly(simulation: &Simulation, story: &str) {
    let mut waits = Vec::new();
    for _ in 0..100 {
        waits.push(read(simulation, 3).await.unwrap());
    }
    waits.sort();
    println!("{story}: median {:?}, worst {:?}", waits[50], waits[99]);
    assert!(waits[99] < Duration::from_millis(200));
}

#[test]
fn a_reading_takes_one_round_trip_with_three_servers_dead_and_is_refused_with_nine() {
    Simulation::run(1, 12, async |simulation| {
        simulation.service(0).states.reached(Height(2)).await;
        read_promptly(simulation, "all up").await;
        read(simulation, 8_192).await.unwrap();
        assert!(matches!(read(simulation, 8_193).await, Err(Refusal::NoReading)));

        for server in 1..=3 {
            simulation.kill(server).await;
        }
        read_promptly(simulation, "three dead").await;
        for server in 4..=8 {
            simulation.kill(server).await;
        }
        read(simulation, 1).await.unwrap();
        simulation.kill(9).await;
        assert!(matches!(read(simulation, 1).await, Err(Refusal::NoReading)));
    });
}

#[test]
fn a_link_is_full_only_while_every_peer_is_late() {
    Simulation::run(1, 4, async |simulation| {
        let service = simulation.service(0);
        service.states.reached(Height(2)).await;
        read_promptly(simulation, "all prompt").await;
        for (delayed, is_full) in [(1, false), (2, false), (0, true)] {
            simulation.delay_links_of(delayed, Duration::from_millis(300)).await;
            let reading = service.readings.read_time(Nonce([delayed as u8; 32]));
            simulation.wait(SECOND / 2).await;
            assert_eq!(service.status.link_is_full(), is_full, "once server {delayed} is delayed too");
            reading.await.unwrap();
            simulation.wait(SECOND / 10).await;
            assert!(!service.status.link_is_full());
        }
    });
}

#[test]
fn three_faulty_signers_can_neither_stop_a_reading_nor_move_it_far() {
    Simulation::run(2, 12, async |simulation| {
        simulation.wait(30 * SECOND).await;
        for server in 1..=3 {
            simulation.kill(server).await;
        }
        let week = WEEK.as_millis() as i64;
        for (story, shifts) in [("late", [week; 3]), ("early", [-20_000; 3]), ("mixed", [900, -900, 1_100])] {
            for (server, shift_ms) in (1..).zip(shifts) {
                simulation.stamp_as(server, simulation.key(server).clone(), shift_ms).await;
            }
            read_promptly(simulation, story).await;
        }
        for server in 1..=3 {
            simulation.stamp_as(server, TestChain::key(0), 0).await;
        }
        read_promptly(simulation, "bad signatures").await;
    });
}

#[test]
fn a_reading_proves_a_stall_only_once_it_is_long_and_while_enough_servers_can_sign_that() {
    Simulation::run(3, 12, async |simulation| {
        simulation.service(0).states.reached(Height(2)).await;
        for (killed, wait_s, stamps) in [(1..4, 12, 4), (4..5, 3, 4), (0..0, 10, 7), (5..6, 2, 7), (6..7, 2, 4)] {
            for server in killed {
                simulation.kill(server).await;
            }
            simulation.wait(wait_s * SECOND).await;
            let reading = simulation.service(0).readings.read_time(Nonce([0; 32])).await.unwrap();
            TrustAnchor::new(simulation.network()).unwrap().check_time(Nonce([0; 32]), &reading).unwrap();
            assert_eq!(reading.stamps.len(), stamps);
            assert!(stamps == 4 || reading.header_age() >= 10 * SECOND);
        }
    });
}

#[test]
fn a_crowd_gets_the_proof_of_a_stall_without_waiting_and_until_the_chain_moves() {
    Simulation::run(3, 12, async |simulation| {
        let service = simulation.service(0);
        service.states.reached(Height(2)).await;
        let mut age = Duration::ZERO;
        for step in 0..60 {
            for server in 1..5 {
                match step {
                    0 => simulation.cut_off(server).await,
                    35 => simulation.reconnect(server).await,
                    _ => {}
                }
            }
            let mut crowd = Vec::from_iter((0..50).map(|n| service.readings.read_time(Nonce([n + step; 32]))));
            simulation.wait(SECOND * 2 / 5).await;
            let reading = crowd.remove(0).now_or_never().expect("the reading is late").unwrap();
            age = reading.header_age();
            assert!(age < 5 * SECOND || reading.stamps.len() == 7, "no proof after {age:?}");
            assert!(service.status.lacks_quorum() || !(15..35).contains(&step));
        }
        assert!(age < 3 * SECOND && !service.status.lacks_quorum());
    });
}

/// A faulty server gets what a strict reading gets: 2f + 1 stamps for a client's nonce, whenever it likes.
#[test]
fn no_proof_of_a_stall_can_be_collected_once_a_quorum_is_back() {
    Simulation::run(3, 12, async |simulation| {
        let service = simulation.service(0);
        service.states.reached(Height(2)).await;
        let collect = async |n| service.readings.read_time_strictly(Nonce([n; 32])).await.unwrap().header_age();
        for server in 1..5 {
            simulation.cut_off(server).await;
        }
        simulation.wait(12 * SECOND).await;
        assert!(collect(0).await >= 10 * SECOND);

        simulation.meddle(Some(NetworkFault::NoVotes));
        for server in 1..5 {
            simulation.reconnect(server).await;
        }
        simulation.wait(SECOND).await;
        for n in 1..10 {
            let age = collect(n).await;
            assert!((9 * SECOND..10 * SECOND).contains(&age), "the stamps show {age:?}");
        }
    });
}
