//! The real server, in simulated time. Every receipt here is checked by the client's verifier.

mod back_pressure;
mod batches;
mod catching_up;
mod certification;
mod clocks;
mod epochs;
mod finding_peers;
mod gate;
mod gossip;
mod hostile_member;
mod known_issues;
mod leaders;
mod load;
mod log_failures;
mod lost_disks;
mod quotas;
mod reboots;
mod rejoining;
mod relay;
mod releases;
mod replay;
mod restores;
mod routes;
mod saving;
mod slowness;
mod storms;
mod strict;
mod timeouts;
mod twins;
mod witnesses;

use std::time::Duration;
use troth_model::{Ending, Header, Height, Receipt, SignedTransaction, Timestamp};
use troth_node::{Error, Limits, Refusal};
use troth_sim::Simulation;

const SECOND: Duration = Duration::from_secs(1);

/// Sends a new note to `server`, and waits for the proof that it committed.
async fn commit(simulation: &Simulation, server: usize, id: i64) -> Receipt {
    let service = simulation.service(server);
    service.states.reached(Height(0)).await;
    let note = simulation.note(id);
    service.intake.offer(note.clone()).unwrap();
    committed(simulation, server, &note).await
}

async fn committed(simulation: &Simulation, server: usize, note: &SignedTransaction) -> Receipt {
    simulation.service(server).intake.settled(note.id()).await.unwrap();
    let receipt = simulation.receipt(server, note.id()).unwrap().into_inner().expect("it was included");
    assert_eq!(receipt.ending, Ending::Committed);
    receipt
}

/// Checks that the first answer of each server, whenever that comes, shows every one of `receipts`.
async fn assert_kept(simulation: &Simulation, servers: impl Iterator<Item = usize>, receipts: &[Receipt]) {
    for server in servers {
        simulation.service(server).states.reached(Height(0)).await;
        for receipt in receipts {
            assert_eq!(simulation.receipt(server, receipt.id).unwrap().as_ref(), Some(receipt), "server {server}");
        }
    }
}

fn forged(simulation: &Simulation, note: &SignedTransaction) -> SignedTransaction {
    let mut bytes = note.bytes().to_vec();
    *bytes.iter_mut().nth_back(8).unwrap() ^= 1;
    SignedTransaction::decode(simulation.network().id, &bytes).unwrap()
}

fn height(simulation: &Simulation, server: usize) -> u64 {
    simulation.service(server).states.newest().unwrap().header.height.0
}

/// The header that proved each of twelve notes, each sent to one server and read from another, and when it was read.
fn headers_of_a_run(seed: u64) -> Vec<(Header, Timestamp)> {
    Simulation::run(seed, 12, async |simulation| {
        let mut headers = Vec::new();
        for server in 0..12 {
            let receipt = commit(simulation, server, server as i64).await;
            let reader = (server + 5) % 12;
            simulation.service(reader).states.reached(receipt.version.height()).await;
            let read = simulation.receipt(reader, receipt.id).unwrap();
            assert_eq!(*read, Some(receipt));
            assert!(read.header().signers().len() >= 9);
            headers.push((read.header().header().clone(), simulation.now()));
        }
        headers
    })
}

#[test]
fn twelve_servers_commit_and_one_seed_gives_the_same_headers_twice() {
    let headers = headers_of_a_run(1);
    assert_eq!(headers, headers_of_a_run(1));
    let times = |headers: &[(Header, Timestamp)]| headers.iter().map(|&(_, read)| read).collect::<Vec<_>>();
    assert_ne!(times(&headers), times(&headers_of_a_run(2)));
}

#[test]
fn idle_servers_make_four_blocks_a_second() {
    Simulation::run(3, 4, async |simulation| {
        let first = simulation.service(0).states.reached(Height(2)).await.header.height.0;
        simulation.wait(10 * SECOND).await;
        let made = height(simulation, 0) - first;
        assert!((39..=41).contains(&made), "{made} blocks");
    });
}

#[test]
fn a_transaction_outlives_the_server_that_took_it_and_applies_once_however_often_it_is_sent() {
    Simulation::run(4, 4, async |simulation| {
        // Server 0 has just led, so it dies before it could propose the note itself.
        let mut newest = simulation.service(0).states.reached(Height(4)).await;
        while newest.header.leader != 0 {
            newest = simulation.service(0).states.reached(newest.header.height.next()).await;
        }
        let note = simulation.note(1);
        simulation.service(0).intake.offer(note.clone()).unwrap();
        simulation.wait(Duration::from_millis(10)).await;
        simulation.kill(0).await;
        let receipt = committed(simulation, 1, &note).await;

        for server in 1..4 {
            simulation.service(server).intake.offer(note.clone()).unwrap();
        }
        simulation.wait(5 * SECOND).await;
        assert_kept(simulation, 1..4, &[receipt]).await;
        assert!((1..4).all(|server| simulation.service(server).intake.pending() == 0));
    });
}

#[test]
fn nothing_commits_without_a_quorum_and_nothing_taken_is_lost() {
    Simulation::run(5, 12, async |simulation| {
        commit(simulation, 0, 1).await;
        for server in 9..12 {
            simulation.cut_off(server).await;
        }
        commit(simulation, 0, 2).await;

        simulation.cut_off(8).await;
        simulation.wait(SECOND).await;
        let (stuck, note) = (height(simulation, 0), simulation.note(3));
        // Its gossip reaches nobody.
        simulation.service(11).intake.offer(note.clone()).unwrap();
        simulation.wait(10 * SECOND).await;
        assert_eq!(height(simulation, 0), stuck);

        for server in 8..12 {
            simulation.reconnect(server).await;
        }
        committed(simulation, 0, &note).await;
    });
}

#[test]
fn a_restarted_server_answers_nothing_until_it_has_caught_up() {
    Simulation::run(6, 4, async |simulation| {
        let before = commit(simulation, 3, 1).await;
        simulation.kill(3).await;
        // More blocks than the log delivers without an acknowledgement.
        simulation.wait(30 * SECOND).await;
        let missed = commit(simulation, 0, 2).await;

        simulation.cut_off(3).await;
        simulation.start(3).await;
        simulation.wait(3 * SECOND).await;
        assert!(matches!(simulation.receipt(3, before.id), Err(Refusal::CatchingUp)));
        let missed_since = commit(simulation, 0, 4).await;
        simulation.reconnect(3).await;
        assert_kept(simulation, 3..4, &[before, missed, missed_since]).await;

        // Now the quorum needs its vote.
        simulation.kill(0).await;
        commit(simulation, 3, 3).await;
    });
}

#[test]
fn every_confirmed_write_survives_killing_all_servers_at_any_point_of_a_round() {
    Simulation::run(7, 4, async |simulation| {
        let mut receipts = Vec::new();
        for round in 0..12 {
            receipts.push(commit(simulation, round % 4, round as i64).await);
            simulation.wait(Duration::from_millis(23 * round as u64)).await;
            for server in 0..4 {
                simulation.kill(server).await;
            }
            for server in 0..4 {
                simulation.start(server).await;
            }
            assert_kept(simulation, 0..4, &receipts).await;
        }
    });
}

#[test]
fn a_full_disk_stops_a_server_which_loses_nothing() {
    Simulation::run(8, 4, async |simulation| {
        simulation.set_disk_full(2, true);
        let unsaved = commit(simulation, 2, 1).await;
        let failure = simulation.failure(2).await;
        assert!(matches!(failure, Error::Store(_)), "{failure}");
        let missed = commit(simulation, 0, 2).await;

        simulation.set_disk_full(2, false);
        simulation.start(2).await;
        assert_kept(simulation, 2..3, &[unsaved, missed]).await;
    });
}

#[test]
fn a_forged_transaction_is_refused_and_does_not_block_the_true_one() {
    Simulation::run(9, 4, async |simulation| {
        simulation.service(0).states.reached(Height(0)).await;
        let note = simulation.note(1);
        assert!(matches!(simulation.service(0).intake.offer(forged(simulation, &note)), Err(Refusal::BadSignature)));
        simulation.service(0).intake.offer(note.clone()).unwrap();
        committed(simulation, 0, &note).await;
    });
}

#[test]
fn one_honest_leader_among_censors_includes_all_that_it_took() {
    Simulation::run(10, 12, async |simulation| {
        // With no room for transactions, they propose only empty blocks.
        for censor in 1..12 {
            simulation.kill(censor).await;
            simulation.start_with(censor, Limits { pending_bytes: 0, ..Limits::default() }).await;
        }
        let mut newest = simulation.service(0).states.reached(Height(4)).await;
        while newest.header.leader != 0 {
            newest = simulation.service(0).states.reached(newest.header.height.next()).await;
        }
        let notes: Vec<_> = (0..50).map(|id| simulation.note(id)).collect();
        notes.iter().for_each(|note| simulation.service(0).intake.offer(note.clone()).unwrap());
        for note in &notes {
            let included = committed(simulation, 0, note).await.version.height();
            assert_eq!(included.0, newest.header.height.0 + 12, "it comes in the honest server's next turn");
        }
    });
}

#[test]
fn a_peer_that_passes_on_a_forgery_spoils_nothing_else_and_is_not_heard_again() {
    Simulation::run(11, 4, async |simulation| {
        simulation.service(0).states.reached(Height(2)).await;
        simulation.kill(3).await;
        let [genuine, victim, later] = [1, 2, 3].map(|id| simulation.note(id));
        simulation.gossip_as(3, &[forged(simulation, &victim), genuine.clone()]).await;
        committed(simulation, 0, &genuine).await;

        simulation.gossip_as(3, std::slice::from_ref(&later)).await;
        simulation.wait(5 * SECOND).await;
        for unheard in [&victim, &later] {
            assert_eq!(*simulation.receipt(0, unheard.id()).unwrap(), None);
            simulation.service(1).intake.offer(unheard.clone()).unwrap();
            committed(simulation, 0, unheard).await;
        }
    });
}
