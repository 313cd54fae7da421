//! Epochs end, by a proposal or by the closing block, and the chain goes on under the next one's validators and rules.

use super::{SECOND, assert_kept, commit};
use std::time::Duration;
use troth_model::{Ending, Hash, Height, Reason, Receipt, Rules};
use troth_node::Error;
use troth_sim::{Misbehaviour, NetworkFault, Simulation};

const MOMENT: Duration = Duration::from_millis(5);

async fn start(simulation: &mut Simulation, servers: impl IntoIterator<Item = usize>) {
    for server in servers {
        simulation.start(server).await;
    }
}

/// Returns the height of the epoch's last block.
pub async fn enact(simulation: &Simulation, server: usize, proposal: Hash) -> Height {
    let receipt = simulation.settle(server, simulation.enactment(proposal)).await;
    assert_eq!(receipt.ending, Ending::Committed);
    receipt.version.height()
}

/// Starts the process of a newcomer or a laggard, and waits until that has started its node in the newest epoch.
async fn join(simulation: &mut Simulation, server: usize) {
    start_hosts(simulation, [server]).await;
}

pub async fn start_hosts(simulation: &mut Simulation, servers: impl IntoIterator<Item = usize> + Clone) {
    servers.clone().into_iter().for_each(|server| simulation.start_host(server));
    await_epoch(simulation, servers, simulation.newest_epoch()).await;
}

pub async fn await_epoch(simulation: &Simulation, servers: impl IntoIterator<Item = usize>, epoch: u64) {
    for server in servers {
        while simulation.running(server).is_none() || simulation.epoch_of(server) < epoch {
            simulation.wait(MOMENT).await;
        }
    }
}

/// Each of `servers` must take a write, and have voted in `epoch`.
async fn assert_all_take_part(simulation: &Simulation, servers: &[usize], epoch: u64) {
    for &server in servers {
        commit(simulation, server, 1_000_000 * (epoch as i64 + 1) + server as i64).await;
        while simulation.last_vote(server).view >> u32::BITS < epoch {
            simulation.wait(MOMENT).await;
        }
    }
    assert_eq!(simulation.violations(), []);
    assert_eq!(simulation.pardon().await, [[0; 2]; 0], "nobody is banned");
}

/// Changes the committee under a write every 50 ms. Returns how long a server that stays then waited for the next header.
fn pause_of_a_change(seed: u64, servers: usize, added: &[usize], dropped: &[usize], dead: &[usize]) -> Duration {
    Simulation::run_governed(seed, (servers, added.len()), Rules::NEWEST, async |simulation| {
        let witness = (0..servers).rfind(|server| !dropped.contains(server) && !dead.contains(server)).unwrap();
        start_hosts(simulation, 0..servers).await;
        let proposal = simulation.agree_on(witness, added, dropped, Some(Rules::NEWEST.version)).await;
        simulation.crash(dead, 0.0).await;

        let (service, mut notes) = (simulation.service(witness).clone(), Vec::new());
        service.intake.offer(simulation.enactment(proposal)).unwrap();
        while simulation.epoch_of(witness) == 0 {
            notes.push(simulation.note(notes.len() as i64));
            service.intake.offer(notes.last().unwrap().clone()).unwrap();
            simulation.wait(MOMENT).await;
        }
        let (ended, last) = (simulation.now(), service.states.epochs.proof_ending(0).unwrap().header.height);
        start_hosts(simulation, added.iter().copied()).await;
        service.states.reached(last.next()).await;
        let pause = simulation.now().since(ended);

        // Those in the old engine's void blocks too, though nobody has sent them again.
        for note in &notes {
            super::committed(simulation, witness, note).await;
        }
        for &leaver in dropped.iter().filter(|leaver| !dead.contains(leaver)) {
            assert!(matches!(simulation.failure(leaver).await, Error::Retired(1)));
            assert_eq!(simulation.saved_height(leaver), last);
        }
        let validators = Vec::from_iter(simulation.validators(1).into_iter().filter(|server| !dead.contains(server)));
        assert_eq!(simulation.validators(1).len(), servers + added.len() - dropped.len());
        assert_all_take_part(simulation, &validators, 1).await;
        pause
    })
}

fn assert_pauses(most: Duration, servers: usize, added: &[usize], dropped: &[usize], dead: &[usize]) {
    let pauses = Vec::from_iter((0..3).map(|seed| pause_of_a_change(seed, servers, added, dropped, dead)));
    println!("{pauses:?}");
    assert!(pauses.iter().all(|&pause| pause <= most), "{pauses:?}");
}

#[test]
fn the_same_twelve_go_on_within_two_seconds() {
    assert_pauses(2 * SECOND, 12, &[], &[], &[]);
}

#[test]
fn three_of_twelve_are_replaced_within_two_seconds() {
    assert_pauses(2 * SECOND, 12, &[12, 13, 14], &[0, 4, 7], &[]);
}

#[test]
fn three_dead_servers_are_replaced_within_two_seconds() {
    assert_pauses(2 * SECOND, 12, &[12, 13, 14], &[0, 4, 7], &[0, 4, 7]);
}

#[test]
fn three_are_replaced_beside_three_dead_ones_within_five_seconds() {
    assert_pauses(5 * SECOND, 12, &[12, 13, 14], &[0, 4, 7], &[2, 6, 9]);
}

/// A known issue. Without liars such a change pauses the chain for under a second.
#[test]
#[should_panic(expected = "G41:")]
fn three_are_replaced_beside_three_liars_within_two_seconds() {
    Simulation::run_governed(1, (12, 3), Rules::NEWEST, async |simulation| {
        for liar in 1..4 {
            simulation.start_as(liar, Misbehaviour::Stalls).await;
        }
        (12..15).for_each(|newcomer| simulation.start_host(newcomer));
        start_hosts(simulation, [0].into_iter().chain(4..12)).await;
        let proposal = simulation.agree_on(11, &[12, 13, 14], &[0, 4, 7], None).await;
        let (last, ended) = (enact(simulation, 11, proposal).await, simulation.now());
        simulation.service(11).states.reached(last.next()).await;
        let pause = simulation.now().since(ended);
        assert_eq!(simulation.violations(), []);
        assert!(pause <= 2 * SECOND, "G41: writes paused for {pause:?}");
    });
}

#[test]
fn four_become_seven() {
    assert_pauses(3 * SECOND, 4, &[4, 5, 6], &[], &[]);
}

#[test]
fn two_become_three() {
    assert_pauses(3 * SECOND, 2, &[2], &[], &[]);
}

#[test]
pub fn power_cuts_around_the_boundary_lose_nothing() {
    let mut partly_crossed = 0;
    for seed in 0..24 {
        Simulation::run_governed(seed, (4, 0), Rules::NEWEST, async |simulation| {
            start_hosts(simulation, 0..4).await;
            let proposal = simulation.agree_on(0, &[], &[], Some(Rules::NEWEST.version)).await;
            let mut receipts: Vec<Receipt> = vec![commit(simulation, 1, 1).await];
            receipts.push(simulation.settle(seed as usize % 4, simulation.enactment(proposal)).await);
            simulation.wait(Duration::from_millis(seed * seed * seed / 20)).await;
            partly_crossed += usize::from((0..4).any(|server| simulation.epoch_of(server) == 0));
            simulation.crash(&[0, 1, 2, 3], 0.5).await;
            start_hosts(simulation, 0..4).await;
            await_epoch(simulation, 0..4, 1).await;
            assert_kept(simulation, 0..4, &receipts).await;
            assert_all_take_part(simulation, &[0, 1, 2, 3], 1).await;
        });
    }
    assert!(partly_crossed > 0, "no power cut came while only some had crossed");
}

#[test]
fn a_server_that_lacks_only_the_last_certificate_is_sent_it() {
    Simulation::run_governed(1, (4, 0), Rules::NEWEST, async |simulation| {
        start(simulation, 0..4).await;
        let proposal = simulation.agree_on(0, &[], &[], Some(Rules::NEWEST.version)).await;
        simulation.meddle(Some(NetworkFault::NoHeadersTo(3)));
        enact(simulation, 0, proposal).await;
        simulation.wait(5 * SECOND).await;
        assert_eq!([0, 3].map(|server| simulation.epoch_of(server)), [1, 0]);
        simulation.meddle(None);
        assert_all_take_part(simulation, &[0, 1, 2, 3], 1).await;
    });
}

/// Server 3 has missed the last block. Two others restart before its header has a certificate, and the third is dead.
#[test]
pub fn servers_that_restart_after_the_last_block_bring_a_laggard_to_sign_it() {
    Simulation::run_governed(1, (4, 0), Rules::NEWEST, async |simulation| {
        start(simulation, 0..4).await;
        let proposal = simulation.agree_on(0, &[], &[], Some(Rules::NEWEST.version)).await;
        simulation.cut_off(3).await;
        simulation.meddle(Some(NetworkFault::NoHeaders));
        simulation.service(0).intake.offer(simulation.enactment(proposal)).unwrap();
        simulation.wait(5 * SECOND).await;
        simulation.crash(&[0, 1, 2], 0.0).await;
        simulation.meddle(None);
        simulation.reconnect(3).await;
        start(simulation, 1..3).await;
        simulation.wait(20 * SECOND).await;
        assert_eq!([1, 2, 3].map(|server| simulation.epoch_of(server)), [1; 3]);
    });
}

#[test]
fn a_network_of_the_first_rules_closes_its_first_epoch_and_then_takes_proposals() {
    Simulation::run_governed(1, (4, 1), Rules::V1, async |simulation| {
        start_hosts(simulation, 0..3).await;
        commit(simulation, 0, 1).await;
        let closing = simulation.service(0).states.epochs.proof_ending(0).unwrap();
        assert_eq!((closing.next.rules, simulation.validators(1)), (2, vec![0, 1, 2, 3]));
        let newest = simulation.service(0).states.newest().unwrap();
        assert_eq!(newest.state.rules(), Rules::V2);
        assert_eq!(newest.state.members().unwrap(), [0, 1, 2, 3]);

        join(simulation, 3).await;
        let proposal = simulation.agree_on(3, &[4], &[0], None).await;
        enact(simulation, 3, proposal).await;
        simulation.wait(SECOND).await;
        simulation.take_snapshot(4, 1);
        simulation.start(4).await;
        assert_all_take_part(simulation, &[1, 2, 3, 4], 2).await;
    });
}

#[test]
fn new_rules_need_a_quorum_that_is_ready_and_a_server_that_lacks_them_stops_after_saving() {
    Simulation::run_governed(1, (4, 0), Rules::NEWEST, async |simulation| {
        let next = Rules::NEWEST.version + 1;
        start(simulation, 0..4).await;
        let proposal = simulation.agree_on(0, &[], &[], Some(next)).await;
        for (found, server) in (0..).zip(0..3) {
            let ending = simulation.settle(0, simulation.enactment(proposal)).await.ending;
            assert_eq!(ending, Ending::Rejected(Reason::TooFewServersReady { rules: next, found, needed: 3 }));
            simulation.announce(0, server, next).await;
        }
        let last = enact(simulation, 0, proposal).await;
        for server in 0..4 {
            let failure = simulation.failure(server).await;
            assert!(!failure.calls_for_snapshot());
            assert!(
                failure.to_string().starts_with(&format!("the network runs version {next} of the rules")),
                "{failure}"
            );
            assert_eq!(simulation.saved_height(server), last);
        }
    });
}

#[test]
pub fn a_server_whose_data_is_from_the_epoch_before_does_not_vote_there_again() {
    Simulation::run_governed(1, (4, 0), Rules::NEWEST, async |simulation| {
        start(simulation, 0..4).await;
        let proposal = simulation.agree_on(0, &[], &[], Some(Rules::NEWEST.version)).await;
        let backups = [0, 1, 2, 3].map(|server| simulation.backup(server));
        enact(simulation, 0, proposal).await;
        assert_all_take_part(simulation, &[0, 1, 2, 3], 1).await;
        simulation.crash(&[0, 1, 2, 3], 0.0).await;
        let votes = [0, 1, 2, 3].map(|server| simulation.votes_sent(server));
        backups.into_iter().enumerate().for_each(|(server, backup)| simulation.replace_data(server, backup));
        start(simulation, 0..4).await;
        simulation.wait(20 * SECOND).await;
        assert_eq!([0, 1, 2, 3].map(|server| simulation.votes_sent(server)), votes);
    });
}

/// Server 3 starts as the epoch's last block is made, and votes in the views that follow. For all that it knows, that block was final
/// long before, and its disk has gone back from the next epoch. Returns whether it votes there while server 0 is dead.
fn votes_after_a_start_at_the_boundary(has_rebooted: bool) -> bool {
    Simulation::run_governed(1, (4, 0), Rules::NEWEST, async |simulation| {
        start_hosts(simulation, 0..4).await;
        let proposal = simulation.agree_on(0, &[], &[], Some(Rules::NEWEST.version)).await;
        while !(simulation.last_vote(3).is_final && simulation.last_vote(3).view % 4 == 3) {
            simulation.wait(MOMENT).await;
        }
        simulation.meddle(Some(NetworkFault::NoHeaders));
        simulation.service(0).intake.offer(simulation.enactment(proposal)).unwrap();
        if has_rebooted {
            simulation.cut_power(&[3], 0.0).await
        } else {
            simulation.kill(3).await
        }
        let last = simulation.last_vote(3);
        simulation.start(3).await;
        simulation.wait(10 * SECOND).await;
        assert!(simulation.last_vote(3) > last);
        assert_eq!((simulation.epoch_of(3), simulation.service(3).status.is_suspect()), (0, false));

        simulation.kill(0).await;
        simulation.meddle(None);
        simulation.wait(20 * SECOND).await;
        assert_eq!(simulation.epoch_of(3), 1);
        let has_voted = simulation.last_vote(3).view >> u32::BITS == 1;
        join(simulation, 0).await;
        assert_all_take_part(simulation, &[0, 1, 2, 3], 1).await;
        has_voted
    })
}

#[test]
fn a_vote_after_an_epochs_last_block_ends_no_suspicion_for_the_next() {
    assert!(!votes_after_a_start_at_the_boundary(true));
}

#[test]
fn a_crash_at_an_epochs_last_block_causes_no_suspicion() {
    assert!(votes_after_a_start_at_the_boundary(false));
}

#[test]
fn a_newcomer_that_has_rebooted_since_its_announcement_is_suspect() {
    Simulation::run_governed(1, (4, 1), Rules::NEWEST, async |simulation| {
        start_hosts(simulation, 0..4).await;
        let proposal = simulation.agree_on(2, &[4], &[0], None).await;
        simulation.cut_power(&[1, 4], 0.0).await;
        enact(simulation, 2, proposal).await;
        join(simulation, 4).await;
        simulation.wait(20 * SECOND).await;
        assert_eq!((simulation.votes_sent(4), simulation.service(4).status.wait().unwrap().absent), (0, vec![0]));
        join(simulation, 1).await;
        assert_all_take_part(simulation, &[1, 2, 3, 4], 1).await;
    });
}

/// Restores server 3 from a copy of its files, and waits until it votes again. Returns its earlier folder.
async fn take_over(simulation: &mut Simulation) -> troth_sim::Disk {
    simulation.kill(3).await;
    let original = simulation.backup(3);
    simulation.replace_disk(3, simulation.backup(3).in_doubt());
    simulation.start(3).await;
    while simulation.recorded_view(3).is_none() {
        simulation.wait(MOMENT).await;
    }
    original
}

#[test]
fn a_folder_that_was_replaced_learns_that_from_the_chain_when_its_peers_no_longer_know() {
    Simulation::run_governed(1, (4, 1), Rules::NEWEST, async |simulation| {
        start_hosts(simulation, 0..4).await;
        commit(simulation, 3, 1).await;
        let original = take_over(simulation).await;
        simulation.wait(3 * SECOND).await;
        let proposal = simulation.agree_on(1, &[4], &[0], None).await;
        // No peer of the next epoch hears of the incarnation.
        simulation.meddle(Some(NetworkFault::NoIncarnations));
        enact(simulation, 1, proposal).await;
        join(simulation, 4).await;
        assert_all_take_part(simulation, &[1, 2, 3, 4], 1).await;

        simulation.kill(3).await;
        simulation.replace_disk_and_memory(3, original);
        let votes = simulation.votes_sent(3);
        join(simulation, 3).await;
        simulation.wait(10 * SECOND).await;
        assert_eq!((simulation.recorded_view(3), simulation.votes_sent(3)), (None, votes));
        simulation.meddle(None);
        while simulation.recorded_view(3).is_none() {
            simulation.wait(MOMENT).await;
        }
        assert_eq!(simulation.violations(), []);
    });
}

#[test]
fn a_copy_whose_incarnation_the_chain_lacks_begins_the_next_epoch_in_doubt() {
    Simulation::run_governed(1, (4, 1), Rules::NEWEST, async |simulation| {
        start_hosts(simulation, 0..4).await;
        let proposal = simulation.agree_on(1, &[4], &[], None).await;
        take_over(simulation).await;
        // This uses up its turn, so its incarnation must wait.
        simulation.announce(1, 3, Rules::NEWEST.version).await;
        enact(simulation, 1, proposal).await;
        simulation.service(3).states.epochs.ended(0).await;
        simulation.wait(20 * MOMENT).await;
        assert_eq!(simulation.recorded_view(3), None);
        join(simulation, 4).await;
        assert_all_take_part(simulation, &[0, 1, 2, 3, 4], 1).await;
    });
}

/// A known issue. Their earlier folders could enter the new epoch without hearing of them, so both begin it in doubt.
#[test]
#[should_panic(expected = "G4:")]
fn two_copies_whose_incarnations_the_chain_lacks_do_not_halt_the_next_epoch() {
    Simulation::run_governed(1, (4, 1), Rules::NEWEST, async |simulation| {
        start_hosts(simulation, 0..4).await;
        let proposal = simulation.agree_on(0, &[4], &[1], None).await;
        // This uses up their turns, so their incarnations must wait.
        for server in 2..4 {
            simulation.announce(0, server, Rules::NEWEST.version).await;
        }
        for server in 2..4 {
            super::restores::move_away(simulation, server, false).await;
        }
        enact(simulation, 0, proposal).await;
        join(simulation, 4).await;
        assert!(super::known_issues::commits_within(30 * SECOND, simulation, 1).await, "G4: the chain waits");
    });
}

/// An earlier folder would enter the epoch with the state that ended the last, and not with this snapshot.
#[test]
fn an_incarnation_that_may_have_been_committed_after_the_boundary_does_not_count() {
    Simulation::run_governed(1, (4, 1), Rules::NEWEST, async |simulation| {
        start_hosts(simulation, 0..4).await;
        let proposal = simulation.agree_on(1, &[4], &[], None).await;
        take_over(simulation).await;
        simulation.wait(15 * SECOND).await;
        simulation.kill(3).await;
        enact(simulation, 1, proposal).await;
        join(simulation, 4).await;
        commit(simulation, 1, 1).await;
        simulation.announce(1, 3, Rules::NEWEST.version).await;
        simulation.wait(SECOND).await;

        simulation.take_snapshot(3, 1);
        assert!(simulation.recorded_view(3).is_some());
        simulation.start(3).await;
        simulation.wait(20 * MOMENT).await;
        assert_eq!(simulation.recorded_view(3), None);
        assert_all_take_part(simulation, &[0, 1, 2, 3, 4], 1).await;
    });
}

/// The original lacks only the last certificate when it is paused. Its copy then takes over in the next epoch.
#[test]
fn a_paused_original_that_wakes_at_the_boundary_casts_no_vote_beside_its_copy() {
    Simulation::run_governed(1, (4, 1), Rules::NEWEST, async |simulation| {
        start_hosts(simulation, 0..3).await;
        let start_copy = simulation.start_before_a_copy(3).await;
        let proposal = simulation.agree_on(1, &[4], &[], None).await;
        simulation.meddle(Some(NetworkFault::NoHeadersTo(3)));
        enact(simulation, 1, proposal).await;
        join(simulation, 4).await;
        simulation.wait(3 * SECOND).await;
        assert_eq!(simulation.epoch_of(3), 0);
        let originals_view = simulation.recorded_view(3);

        simulation.route(|_, _| false);
        simulation.meddle(None);
        let copy = start_copy(simulation, troth_sim::Disk::in_doubt);
        while simulation.last_vote(3).view >> u32::BITS < 1 {
            simulation.wait(MOMENT).await;
        }
        assert!(copy.status.restore().is_none());

        // It crosses, and hears the whole chain, but nothing of the incarnation.
        simulation.route(|_, is_inquiry| !is_inquiry);
        simulation.wait(10 * SECOND).await;
        assert_eq!((simulation.epoch_of(3), simulation.recorded_view(3)), (1, originals_view));
        simulation.route(|_, _| true);
        simulation.wait(20 * SECOND).await;
        commit(simulation, 0, 1).await;
        assert_eq!(simulation.violations(), []);
    });
}
