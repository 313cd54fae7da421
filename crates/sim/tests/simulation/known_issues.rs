//! Open bugs, by their ids in `journal/bugs/`. Each test asserts what should hold, and is expected to fail until that is so.

use crate::commit;
use std::time::Duration;
use troth_sim::Simulation;

/// Whether a new note commits through server 0 within `limit`.
pub async fn commits_within(limit: Duration, simulation: &Simulation, id: i64) -> bool {
    tokio::select! {
        biased;
        _ = commit(simulation, 0, id) => true,
        () = simulation.wait(limit) => false,
    }
}
