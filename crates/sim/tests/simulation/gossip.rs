//! Gossip that is of no use: a faulty peer's flood, and what a hostile member can have an honest peer pass on.

use crate::{SECOND, commit, committed, forged};
use std::time::Duration;
use troth_model::{SecretKey, SignedTransaction, Statement, TableId, Timestamp, Transaction, Value};
use troth_sim::{Simulation, Speed};

/// The key of the simulation's member 1.
fn member_key() -> SecretKey {
    SecretKey::from_seed([1; 32])
}

fn sign(simulation: &Simulation, key: &SecretKey, salt: u128, statements: Vec<Statement>) -> SignedTransaction {
    let (salt, expiry) = (salt.to_be_bytes(), simulation.now().after(120 * SECOND));
    Transaction { signer: key.public(), salt, expiry, reads: None, statements }.sign(simulation.network().id, key)
}

/// A tenth of what one lane of a mempool takes in each second.
fn large(simulation: &Simulation, key: &SecretKey, expiry: Timestamp) -> SignedTransaction {
    let rows = vec![vec![Value::from("x".repeat(60_000).as_str())]; 7];
    let statements = vec![Statement::Insert { table: TableId(0), rows }];
    Transaction { signer: key.public(), salt: [0; 16], expiry, reads: None, statements }
        .sign(simulation.network().id, key)
}

/// Server 3, which is dead, sends `batch` ten times a second.
async fn send(simulation: &Simulation, batch: &[SignedTransaction], seconds: usize) {
    for _ in 0..10 * seconds {
        simulation.gossip_as(3, batch).await;
        simulation.wait(SECOND / 10).await;
    }
}

async fn is_heard(simulation: &Simulation, id: i64) -> bool {
    let note = simulation.note(id);
    simulation.gossip_as(3, std::slice::from_ref(&note)).await;
    simulation.wait(5 * SECOND).await;
    simulation.receipt(0, note.id()).unwrap().is_some()
}

/// The guarantees allow forged gossip about 1 s a minute, and a server was measured to screen 140 MB in that time.
#[test]
fn a_peer_that_floods_gossip_in_a_strangers_name_is_ignored() {
    Simulation::run(86, 4, async |simulation| {
        commit(simulation, 0, 1).await;
        simulation.crash(&[1, 2, 3], 0.0).await;
        let stranger = SecretKey::from_seed([102; 32]);
        let batch = Vec::from_iter((0..8000).map(|salt| sign(simulation, &stranger, salt, Vec::new())));
        let bytes: usize = batch.iter().map(|one| one.bytes().len()).sum();
        for _ in 0..150_000_000 / bytes {
            simulation.gossip_as(3, &batch).await;
            simulation.wait(SECOND / 10).await;
        }
        assert_eq!(simulation.service(0).intake.pending(), 0);
        simulation.gossip_as(3, &[simulation.note(2)]).await;
        simulation.wait(SECOND).await;
        assert!(simulation.service(0).intake.pending() == 0, "its gossip is still heard");
    });
}

#[test]
fn a_peer_that_replays_a_members_transaction_without_pause_is_ignored_for_a_minute() {
    Simulation::run(87, 4, async |simulation| {
        commit(simulation, 0, 1).await;
        simulation.kill(3).await;
        let expired = large(simulation, &member_key(), Timestamp(0));
        for _ in 0..800 {
            simulation.gossip_as(3, &[expired.clone(), expired.clone()]).await;
            simulation.wait(SECOND / 50).await;
        }
        assert!(!is_heard(simulation, 2).await);
        simulation.wait(60 * SECOND).await;
        assert!(is_heard(simulation, 3).await);
    });
}

/// Each flood is as fast as an honest peer's mempool allows, and is more than the whole budget.
#[test]
fn a_peer_that_is_ahead_or_behind_is_still_heard_whatever_a_member_has_it_pass_on() {
    Simulation::run(88, 4, async |simulation| {
        commit(simulation, 0, 1).await;
        simulation.kill(3).await;
        let (member, staff) = (&member_key(), &SecretKey::from_seed([103; 32]));
        let write = async |salt, statement| {
            let transaction = sign(simulation, member, salt, vec![statement]);
            simulation.service(0).intake.offer(transaction.clone()).unwrap();
            committed(simulation, 0, &transaction).await;
        };
        let [expired, too_late] = [Timestamp(0), simulation.now().after(7200 * SECOND)];
        let soon = simulation.now().after(600 * SECOND);

        // The peer is 5 s ahead, and has executed the grant.
        send(simulation, &[large(simulation, staff, soon), large(simulation, member, too_late)], 5).await;
        let proof = staff.prove_possession(simulation.network().id, 1);
        write(1, Statement::Authorise { key: staff.public(), name: String::new(), proof }).await;
        send(simulation, &[large(simulation, staff, expired), large(simulation, member, expired)], 10).await;
        // Now it is behind, and has not executed the revocation.
        write(2, Statement::Revoke { key: staff.public() }).await;
        send(simulation, &[large(simulation, staff, soon), large(simulation, member, expired)], 20).await;
        assert!(is_heard(simulation, 2).await);
    });
}

/// Server 0 cannot know the key, so the flood would be a stranger's if it went by its own state.
#[test]
fn a_server_that_lags_still_hears_a_peer_that_passes_on_a_new_keys_transactions() {
    Simulation::run_unstarted(89, 7, async |simulation| {
        let speed = |row_time| Speed { row_time, spell_factor: 1.0, spell_phase: Duration::ZERO };
        simulation.set_speed(0, speed(Duration::from_micros(45)));
        for server in 0..7 {
            simulation.start(server).await;
        }
        commit(simulation, 0, 1).await;
        simulation.kill(3).await;
        simulation.set_speed(0, speed(100 * SECOND));
        commit(simulation, 1, 2).await;
        let staff = &SecretKey::from_seed([103; 32]);
        let proof = staff.prove_possession(simulation.network().id, 1);
        let grant = Statement::Authorise { key: staff.public(), name: String::new(), proof };
        let grant = sign(simulation, &member_key(), 1, vec![grant]);
        simulation.service(1).intake.offer(grant.clone()).unwrap();
        committed(simulation, 1, &grant).await;

        send(simulation, &[large(simulation, staff, Timestamp(0))], 15).await;
        assert!(simulation.service(0).states.is_behind() && simulation.receipt(0, grant.id()).unwrap().is_none());
        simulation.crash(&[1, 2, 4, 5, 6], 0.0).await;
        simulation.gossip_as(3, &[simulation.note(3)]).await;
        simulation.wait(SECOND).await;
        assert_eq!(simulation.service(0).intake.pending(), 1, "an honest peer is ignored");
    });
}

/// The peer is the only fast server. No certificate shows the others that they are behind it.
#[test]
fn a_quorum_that_lags_still_hears_a_peer_that_passes_on_a_new_keys_transactions() {
    Simulation::run_unstarted(91, 4, async |simulation| {
        let speed = |row_time| Speed { row_time, spell_factor: 1.0, spell_phase: Duration::ZERO };
        for server in 0..4 {
            simulation.set_speed(server, speed(Duration::from_micros(45)));
            simulation.start(server).await;
        }
        commit(simulation, 0, 1).await;
        simulation.kill(3).await;
        (0..3).for_each(|server| simulation.set_speed(server, speed(100 * SECOND)));
        let staff = &SecretKey::from_seed([103; 32]);
        let proof = staff.prove_possession(simulation.network().id, 1);
        let grant = Statement::Authorise { key: staff.public(), name: String::new(), proof };
        let grant = sign(simulation, &member_key(), 1, vec![grant]);
        simulation.service(1).intake.offer(grant.clone()).unwrap();
        simulation.wait(SECOND).await;

        send(simulation, &[large(simulation, staff, Timestamp(0))], 15).await;
        assert!(!simulation.service(0).states.is_behind() && simulation.receipt(0, grant.id()).unwrap().is_none());
        simulation.crash(&[1, 2], 0.0).await;
        simulation.gossip_as(3, &[simulation.note(3)]).await;
        simulation.wait(SECOND).await;
        assert_eq!(simulation.service(0).intake.pending(), 1, "an honest peer is ignored");
    });
}

/// As when a forgery has been sent with its key.
#[test]
fn a_server_whose_gossip_everyone_ignores_still_commits_its_clients_writes() {
    Simulation::run(90, 4, async |simulation| {
        commit(simulation, 0, 1).await;
        simulation.kill(3).await;
        let ignored_since = simulation.now();
        simulation.gossip_as(3, &[forged(simulation, &simulation.note(2))]).await;
        simulation.wait(SECOND).await;
        simulation.start(3).await;
        simulation.wait(10 * SECOND).await;
        for id in 3..13 {
            let (began, receipt) = (simulation.now(), commit(simulation, 3, id).await);
            assert!(simulation.now().since(began) < 2 * SECOND, "{receipt:?}");
        }
        assert!(simulation.now().since(ignored_since) < 60 * SECOND);
    });
}
