//! Short runs of the load that `examples/write_load.rs` offers.

use crate::SECOND;
use std::time::Duration;
use troth_sim::{Load, Misbehaviour};

fn short(row_us: u64) -> Load {
    Load { row_time: Duration::from_micros(row_us), rows_per_transaction: 100, length: 5 * SECOND, ..Load::default() }
}

#[test]
fn quick_machines_carry_the_load() {
    let report = short(30).run();
    assert_eq!((report.failed_share, report.lost_round_share), (0.0, 0.0), "{report}");
    assert!(report.write_latency.p99 < SECOND && report.rows_per_second > 4000.0, "{report}");
}

#[test]
fn slow_machines_cannot_because_execution_takes_simulated_time() {
    let report = short(1000).run();
    assert!(report.failed_share > 0.2 && report.rows_per_second < 2500.0, "{report}");
}

#[test]
fn leaders_that_order_the_costliest_work_cost_no_round_and_no_honest_write() {
    let misbehaviour = Some(Misbehaviour::CostlyBlocks);
    let report = Load { rows_per_second: 2000.0, faulty_servers: &[1, 5, 9], misbehaviour, ..short(120) }.run();
    assert_eq!((report.failed_share, report.lost_round_share), (0.0, 0.0), "{report}");
}
