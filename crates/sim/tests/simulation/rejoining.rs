//! Servers that come back with an old or empty disk, or after their peers have trimmed the blocks that they lack.

use crate::{SECOND, assert_kept, commit, committed, height, reboots::vouch_after_wait};
use std::time::Duration;
use troth_model::Height;
use troth_node::{Error, Limits, Refusal};
use troth_sim::{Disk, LOAD_MEMBERS, LastVote, NetworkFault, Simulation, Violation};

#[derive(Clone, Copy, Debug)]
enum Loss {
    /// The disk is from between the two votes of its last round.
    LastVote,
    ManyRounds,
    Everything,
}

async fn until_vote(simulation: &Simulation, is_awaited: impl Fn(LastVote) -> bool) {
    while !is_awaited(simulation.last_vote(3)) {
        simulation.wait(Duration::from_millis(1)).await;
    }
}

/// Server 3 votes to finalise a block, and forgets it. When it is back, nothing tells it how that round ended.
fn misdeeds_after(loss: Loss, meanwhile: NetworkFault) -> Vec<Violation> {
    // Chance decides which of the others saw that round become final, and blank answers keep it from the rest.
    let could_not_know = |violation: &Violation| {
        matches!(*violation, Violation::VotedWhileBehind { server: 0..3, executed_view, final_view }
            if meanwhile == NetworkFault::BlankInquiriesOnly && final_view == executed_view + 1)
    };
    let violations = |simulation: &Simulation| {
        Vec::from_iter(simulation.violations().into_iter().filter(|one| !could_not_know(one)))
    };
    Simulation::run(20, 4, async |simulation| {
        let before = commit(simulation, 3, 1).await;
        let old = simulation.backup(3);
        simulation.wait(2 * SECOND).await;
        until_vote(simulation, |vote| vote.view % 4 == 1 && vote.is_final).await;
        until_vote(simulation, |vote| !vote.is_final).await;
        let recent = simulation.backup(3);
        until_vote(simulation, |vote| vote.is_final).await;
        simulation.meddle(Some(NetworkFault::InquiriesOnly));
        simulation.kill(3).await;
        match loss {
            Loss::LastVote => simulation.roll_back(3, recent),
            Loss::ManyRounds => simulation.roll_back(3, old),
            Loss::Everything => {
                simulation.replace_disk(3, Disk::default());
                simulation.take_snapshot(3, 0);
            }
        }
        simulation.wait(SECOND).await;

        simulation.meddle(Some(meanwhile));
        simulation.start(3).await;
        simulation.wait(5 * SECOND).await;
        // A restart makes the others forget every vote that is not in a certificate.
        simulation.crash(&[0, 1, 2, 3], 0.0).await;
        for server in 0..4 {
            simulation.start(server).await;
        }
        simulation.wait(5 * SECOND).await;
        assert!(matches!(simulation.receipt(3, before.id), Err(Refusal::CatchingUp)));

        simulation.meddle(None);
        if violations(simulation).is_empty() {
            assert_kept(simulation, 3..4, &[before]).await;
            simulation.wait(2 * SECOND).await;
            simulation.kill(0).await;
            commit(simulation, 3, 2).await;
        }
        violations(simulation)
    })
}

#[test]
pub fn a_server_that_has_forgotten_votes_never_contradicts_them() {
    for loss in [Loss::ManyRounds, Loss::Everything, Loss::LastVote] {
        assert_eq!(misdeeds_after(loss, NetworkFault::InquiriesOnly), [], "{loss:?}");
    }
}

#[test]
fn with_its_gate_held_open_it_would() {
    // Blank answers cannot open the gate of a server whose disk was empty.
    assert_eq!(misdeeds_after(Loss::Everything, NetworkFault::BlankInquiriesOnly), []);
    for loss in [Loss::ManyRounds, Loss::LastVote] {
        let mut violations = misdeeds_after(loss, NetworkFault::BlankInquiriesOnly);
        violations.retain(|violation| !matches!(violation, Violation::VotedWhileBehind { server: 3, .. }));
        assert!(matches!(violations[..], [Violation::VotedTwice { server: 3, .. }, ..]), "{loss:?}: {violations:?}");
    }
}

/// All its peers lie here, which is too many for the restart rule too. But they do not claim to vote.
#[test]
fn after_a_reboot_blank_answers_open_no_gate() {
    for loss in [Loss::ManyRounds, Loss::Everything, Loss::LastVote] {
        assert_eq!(troth_sim::with_reboots(|| misdeeds_after(loss, NetworkFault::BlankInquiriesOnly)), [], "{loss:?}");
    }
}

#[test]
pub fn a_server_stays_silent_after_a_restart_has_made_its_peers_forget_why() {
    Simulation::run(26, 12, async |simulation| {
        let before = commit(simulation, 0, 1).await;
        simulation.crash(&[8, 9, 10, 11], 0.0).await;
        simulation.wait(SECOND / 2).await;
        // It will give the round up. No certificate holds that vote, so no peer's journal does.
        let old = simulation.backup(0);
        simulation.wait(3 * SECOND).await;
        simulation.kill(0).await;
        simulation.roll_back(0, old);
        simulation.start(0).await;
        simulation.wait(SECOND).await;

        simulation.crash(&Vec::from_iter(0..8), 0.0).await;
        let (last, sent) = (simulation.last_vote(0), simulation.votes_sent(0));
        for server in 0..9 {
            simulation.start(server).await;
        }
        vouch_after_wait(simulation, 1..9, 9..12).await;
        // It seconds the others in giving up the rounds that it sits out, but its engine sends no vote in those.
        while simulation.votes_sent(0) == sent {
            simulation.wait(Duration::from_millis(1)).await;
        }
        assert!(simulation.last_vote(0).view > last.view + 1, "server 0 made up the quorum");
        simulation.start(9).await;
        assert_kept(simulation, 0..10, &[before]).await;
    });
}

#[test]
fn a_log_older_than_the_state_calls_for_a_snapshot() {
    Simulation::run(25, 4, async |simulation| {
        commit(simulation, 3, 1).await;
        let old = simulation.backup(3);
        let forgotten = commit(simulation, 3, 2).await;
        simulation.wait(5 * SECOND).await;
        simulation.kill(3).await;
        simulation.replace_log(3, old);
        simulation.start(3).await;
        assert!(matches!(simulation.failure(3).await, Error::Mismatched(_)));

        simulation.take_snapshot(3, 0);
        simulation.start(3).await;
        assert_kept(simulation, 3..4, &[forgotten]).await;
        assert_eq!(simulation.violations(), []);
    });
}

#[test]
fn a_server_that_has_never_voted_is_not_silenced() {
    Simulation::run_unstarted(23, 4, async |simulation| {
        for server in 0..3 {
            simulation.start(server).await;
        }
        commit(simulation, 0, 1).await;
        simulation.kill(0).await;
        simulation.start(3).await;
        commit(simulation, 1, 2).await;
    });
}

#[test]
pub fn restarts_while_the_chain_is_stopped_silence_nobody() {
    Simulation::run(24, 12, async |simulation| {
        let before = commit(simulation, 0, 1).await;
        simulation.crash(&Vec::from_iter(0..12), 0.0).await;
        for server in 0..8 {
            simulation.start(server).await;
        }
        for server in 0..4 {
            simulation.wait(3 * SECOND).await;
            simulation.kill(server).await;
            simulation.start(server).await;
        }
        simulation.wait(3 * SECOND).await;
        simulation.start(8).await;
        vouch_after_wait(simulation, 0..9, 9..12).await;
        assert_kept(simulation, 0..9, &[before]).await;
        assert_eq!(simulation.violations(), []);
    });
}

/// Server 3 misses over 256 blocks. Returns a height from before that, with notes, an erased one, and their receipts.
async fn long_absence(simulation: &mut Simulation, blocks_kept: Option<u64>) -> Height {
    let limits = Limits { blocks_kept, blocks_per_file: 64.try_into().unwrap(), ..Limits::default() };
    for server in 0..4 {
        simulation.start_with(server, limits).await;
    }
    commit(simulation, 0, 1).await;
    commit(simulation, 0, 2).await;
    let erasure = simulation.erasure(1);
    simulation.service(0).intake.offer(erasure.clone()).unwrap();
    let early = committed(simulation, 0, &erasure).await.version.height();
    simulation.kill(3).await;
    simulation.service(0).states.reached(Height(300)).await;
    early
}

#[test]
fn a_whole_log_serves_a_server_however_far_behind() {
    Simulation::run_unstarted(21, 4, async |simulation| {
        long_absence(simulation, None).await;
        let missed = commit(simulation, 0, 3).await;
        simulation.start(3).await;
        assert_kept(simulation, 3..4, &[missed]).await;
    });
}

#[test]
pub fn trimming_loses_no_row_version_receipt_or_header_and_a_server_further_behind_takes_a_snapshot() {
    Simulation::run_unstarted(22, 4, async |simulation| {
        let early = long_absence(simulation, Some(0)).await;
        simulation.start(3).await;
        let failure = simulation.failure(3).await;
        assert!(matches!(failure, Error::FarBehind(_)), "{failure}");
        simulation.take_snapshot(3, 0);
        simulation.start(3).await;
        simulation.service(3).states.reached(Height(0)).await;

        // Server 0 must start from its trimmed log, and server 3 must vote.
        simulation.crash(&[0, 1], 0.0).await;
        simulation.start(0).await;
        vouch_after_wait(simulation, [0], 1..2).await;
        commit(simulation, 3, 3).await;
        let now = Height(height(simulation, 3));
        simulation.service(0).states.reached(now).await;
        for (as_of, versions) in [(early, 2), (now, 3)] {
            let tables = simulation.everything(3, as_of);
            assert_eq!(tables, simulation.everything(0, as_of));
            let [receipts, headers, keys, notes] = [0, 1, 2, 3].map(|table| tables[table].len() as u64);
            assert_eq!(
                [receipts, headers, keys, notes],
                [versions + 1, as_of.0, 1 + u64::from(LOAD_MEMBERS), versions]
            );
        }
    });
}
