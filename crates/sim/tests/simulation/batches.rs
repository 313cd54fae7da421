//! A validator that is far behind, and is given the headers that its process would fetch from its peers.

use crate::{SECOND, assert_kept, commit};
use std::{collections::BTreeSet, time::Duration};
use troth_model::{Hash, Header, Height};
use troth_sim::{Simulation, Speed};

/// Server 3 misses half a minute of writes, and is given the headers as `alter` leaves them. Returns how many blocks it missed,
/// and for how many of those it made a state.
fn catch_up(seed: u64, alter: fn(&mut [Header])) -> (usize, usize) {
    Simulation::run_unstarted(seed, 4, async |simulation| {
        let row_time = Duration::from_millis(1);
        simulation.set_speed(3, Speed { row_time, spell_factor: 1.0, spell_phase: Duration::ZERO });
        for server in 0..4 {
            simulation.start(server).await;
        }
        commit(simulation, 3, 1).await;
        simulation.cut_off(3).await;
        for write in simulation.rows(1, 10).take(120) {
            simulation.service(0).intake.offer(write).unwrap();
            simulation.wait(SECOND / 4).await;
        }
        let missed = commit(simulation, 0, 2).await;

        let (service, newest) = (simulation.service(3), simulation.service(0).states.newest().unwrap());
        let height = || service.states.executed().unwrap().0.height;
        let heights = height().0 + 1..newest.header.height.0;
        let true_header = |height| newest.state.past_header(Height(height)).unwrap().unwrap();
        let mut headers = Vec::from_iter(heights.clone().map(true_header));
        alter(&mut headers);
        simulation.reconnect(3).await;
        let mut made = BTreeSet::new();
        while height() < newest.header.height {
            service.proven_headers.add(headers.iter().cloned());
            made.insert(height().0);
            simulation.wait(SECOND / 1000).await;
        }
        service.states.reached(newest.header.height).await;
        assert_kept(simulation, 3..4, &[missed]).await;
        assert_eq!(simulation.violations(), []);
        (headers.len(), made.range(heights).count())
    })
}

#[test]
fn it_replays_in_batches_and_signs_only_true_headers() {
    let (missed, made) = catch_up(311, |_| {});
    assert!(made < missed / 3, "it made {made} states for {missed} blocks");
}

/// A batch that had guessed wrong would differ from its header in the same way.
#[test]
fn it_executes_the_blocks_one_by_one_if_no_batch_comes_to_its_headers_root() {
    let (missed, made) = catch_up(312, |headers| {
        for n in 1..headers.len() {
            headers[n].parent = headers[n - 1].hash();
            headers[n].state = Hash([7; 32]);
        }
    });
    assert!(made > missed * 9 / 10, "it made {made} states for {missed} blocks");
}
