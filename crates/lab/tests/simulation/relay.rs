//! What it takes to bring transactions and blocks to every server.

use std::time::Duration;
use troth_lab::simulation::{Meddling, Simulation};
use troth_model::Height;
use troth_server::Limits;

use crate::committed;

/// Sends 500 notes a second for 4 s to each of `servers` in turn. No round may fail meanwhile. Returns how often
/// a note has crossed to each of 11 peers.
async fn load(simulation: &Simulation, servers: usize) -> f64 {
    simulation.form_sites(3).await;
    for server in 0..12 {
        simulation.service(server).reached(Height(14)).await;
    }
    let newest = || simulation.service(0).newest().unwrap().header.clone();
    let (first, before, mut notes) = (newest(), simulation.bytes_relayed(), Vec::new());
    for id in 0..2000 {
        notes.push(simulation.note(id as i64));
        simulation.service(id % servers).offer(notes[id].clone()).unwrap();
        simulation.wait(Duration::from_millis(2)).await;
    }
    let blocks = newest().height.0 - first.height.0;
    assert_eq!(blocks, newest().view - first.view);
    for note in &notes {
        committed(simulation, 0, note).await;
    }
    let once = 11 * notes.iter().map(|note| note.bytes().len()).sum::<usize>();
    let crossings = (simulation.bytes_relayed() - before) as f64 / once as f64;
    println!("{crossings:.2} crossings of {} bytes, in {blocks} blocks", notes[0].bytes().len());
    crossings
}

#[test]
fn a_transaction_crosses_to_each_server_about_once() {
    Simulation::run(20, 12, async |simulation| {
        let crossings = load(simulation, 12).await;
        assert!((1.0..1.25).contains(&crossings), "{crossings} crossings");
    });
}

#[test]
fn voters_that_keep_no_gossip_lose_no_round_though_no_quorum_can_do_without_them() {
    Simulation::run_unstarted(21, 12, async |simulation| {
        start_with_room_in(simulation, 7).await;
        load(simulation, 7).await;
    });
}

#[test]
fn voters_whom_leaders_leave_short_fetch_the_blocks_and_still_lead() {
    Simulation::run_unstarted(22, 12, async |simulation| {
        start_with_room_in(simulation, 9).await;
        simulation.meddle(Some(Meddling::NoAsks));
        load(simulation, 9).await;
        let newest = simulation.service(0).newest().unwrap().header.height;
        simulation.service(11).reached(newest).await;
    });
}

/// The rest can hold no pending transaction.
async fn start_with_room_in(simulation: &mut Simulation, servers: usize) {
    for server in 0..12 {
        let pending_bytes = if server < servers { Limits::default().pending_bytes } else { 0 };
        simulation.start_with(server, Limits { pending_bytes, ..Limits::default() }).await;
    }
}
