//! Open bugs, by their ids in `docs/bugs.md`. Each test asserts what should hold, and is expected to fail until that is so.

use crate::{SECOND, commit};
use std::time::Duration;
use troth_lab::simulation::{Simulation, Speed};

/// Whether a new note commits through server 0 within `limit`.
pub async fn commits_within(limit: Duration, simulation: &Simulation, id: i64) -> bool {
    tokio::select! {
        biased;
        _ = commit(simulation, 0, id) => true,
        () = simulation.wait(limit) => false,
    }
}

/// L2. The slow machine executes 7,000 rows a second, which is well over the peak. One member takes its whole share of
/// work for three minutes. A write must then finish within a client's timeout, although the quorum needs the slow server.
#[test]
#[should_panic(expected = "the chain waits for the slow server")]
fn a_crash_does_not_stop_writes_while_a_slower_server_works_off_an_import() {
    Simulation::run_unstarted(84, 4, async |simulation| {
        for (server, row_us) in [45, 45, 45, 140].into_iter().enumerate() {
            let row_time = Duration::from_micros(row_us);
            simulation.set_speed(server, Speed { row_time, spell_factor: 1.0, spell_phase: Duration::ZERO });
            simulation.start(server).await;
        }
        commit(simulation, 0, 1).await;
        let mut import = simulation.costliest(1);
        for _ in 0..1800 {
            if simulation.service(0).pending() < 4 {
                let _ = simulation.service(0).offer(import.next().unwrap()); // The member sends more soon.
            }
            simulation.wait(SECOND / 10).await;
        }
        drop(import);
        let lag = simulation.now().since(simulation.service(3).newest().unwrap().header.time);
        simulation.kill(1).await;
        let has_committed = commits_within(20 * SECOND, simulation, 2).await;
        assert!(has_committed, "the chain waits for the slow server, which was {lag:?} behind");
    });
}
