//! The chain resumes by itself when it needs a validator that has missed the end of an epoch.

use crate::{
    epochs::same_rules,
    following::pay,
    governance::{pass, rows_from},
    harness::{Site, until},
    mirrors::said,
    restores::shell,
};
use serde_json::json;

const COUNT: &str = "SELECT count(*) FROM entries";

/// Server 3 is down while `epochs` end, and `harm` is then done in its folder. It must fetch a state to complete a quorum.
fn completes_a_quorum_with_a_fetched_state(epochs: u64, harm: &str) {
    let mut site = Site::openhand(4);
    pay(&site, 100);
    site.kill([3]);
    for id in 1..=epochs {
        pass(&site, &same_rules());
        pay(&site, id);
    }
    // A server saves at least every 32 blocks, so the state on offer is then from within the newest epoch.
    crate::mirrors::wait_for_blocks(&site, 40);
    // After a restart they have no old blocks in memory.
    site.kill(0..3);
    shell(&site, &format!("cd net/server-3; {harm}"));
    (1..4).for_each(|server| site.serve_aloud(server));
    until("server 3 has a state", || said(&site, 3).contains("installed the snapshot"));
    pay(&site, 101);
    assert_eq!(rows_from(&site, 3, COUNT), json!([[epochs + 2]]));
}

#[test]
fn an_intact_validator_that_has_missed_two_epochs_completes_a_quorum() {
    completes_a_quorum_with_a_fetched_state(2, "true");
}

#[test]
fn a_validator_that_lost_its_data_before_the_epoch_began_completes_a_quorum() {
    completes_a_quorum_with_a_fetched_state(1, "rm -r data");
}
