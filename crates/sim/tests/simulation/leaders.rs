//! What a faulty leader can cost, and whether the operator is told who it is.

use crate::{SECOND, commit};
use std::{collections::BTreeSet, fs, sync::Arc};
use troth_model::Height;
use troth_sim::{Load, Misbehaviour, Simulation};

/// The leaders that the servers name in warnings with these `words`, while `story` runs.
pub fn leaders_named(words: &str, story: impl FnOnce()) -> BTreeSet<usize> {
    let log = tempfile::NamedTempFile::new().unwrap();
    let subscriber = tracing_subscriber::fmt().with_env_filter("troth_node=warn").with_ansi(false);
    tracing::subscriber::with_default(subscriber.with_writer(Arc::new(log.reopen().unwrap())).finish(), story);
    let leader = |line: &str| line.split_once("leader=").unwrap().1.split(' ').next().unwrap().parse().unwrap();
    fs::read_to_string(log).unwrap().lines().filter(|line| line.contains(words)).map(leader).collect()
}

#[test]
fn three_leaders_in_a_row_that_equivocate_or_stall_are_passed_over_and_named() {
    for misbehaviour in [Misbehaviour::Equivocates, Misbehaviour::Stalls].map(Some) {
        let load = Load {
            rows_per_second: 200.0,
            length: 10 * SECOND,
            faulty_servers: &[9, 10, 11],
            misbehaviour,
            ..Load::default()
        };
        let named = leaders_named("keeps losing its rounds", || {
            // Three timeouts in a row would take over 3 s.
            let report = load.run();
            assert!(report.write_latency.p99 < 5 * SECOND / 2, "{misbehaviour:?}: {report}");
        });
        assert_eq!(named, [9, 10, 11].into(), "{misbehaviour:?}");
    }
}

#[test]
fn a_leader_that_orders_junk_is_named_and_gets_no_more_of_it_into_the_chain() {
    let story = async |simulation: &mut Simulation| {
        simulation.start_as(0, Misbehaviour::OrdersJunk).await;
        for server in 1..4 {
            simulation.start(server).await;
        }
        let mut junk_blocks = 0;
        let mut newest = simulation.service(1).states.reached(Height(0)).await;
        // 100 KB earn a suspension of 36 s.
        let end = simulation.now().after(30 * SECOND);
        while simulation.now() < end {
            junk_blocks += usize::from(newest.header.leader == 0);
            newest = simulation.service(1).states.reached(newest.header.height.next()).await;
        }
        assert_eq!(junk_blocks, 1);
        commit(simulation, 1, 1).await;
        assert_eq!(simulation.violations(), []);
    };
    assert_eq!(leaders_named("has ordered junk", || Simulation::run_unstarted(44, 4, story)), [0].into());
}

#[test]
fn a_leader_that_was_down_for_many_turns_leads_again_within_four() {
    Simulation::run(45, 4, async |simulation| {
        commit(simulation, 0, 1).await;
        simulation.kill(3).await;
        simulation.wait(10 * SECOND).await;
        simulation.start(3).await;
        commit(simulation, 3, 2).await;
        // It may sit out some rounds first.
        let last = simulation.last_vote(3).view;
        while simulation.last_vote(3).view == last {
            simulation.wait(SECOND / 10).await;
        }
        let back = simulation.last_vote(3).view;
        let mut newest = simulation.service(0).states.reached(Height(0)).await;
        while newest.header.leader != 3 {
            assert!(newest.header.view <= back + 4 * 4, "{} is long after {back}", newest.header.view);
            newest = simulation.service(0).states.reached(newest.header.height.next()).await;
        }
    });
}
