//! What one member can have the leaders put into the block log.

use crate::{SECOND, commit, committed};
use troth_database::{Inadmissible, Quota};
use troth_model::{Consent, KeyScope, Rules, SecretKey, SignedTransaction, Statement, TableId, Transaction, Value};
use troth_node::Refusal;
use troth_sim::Simulation;

fn sign(simulation: &Simulation, key: &SecretKey, salt: u128, statements: Vec<Statement>) -> SignedTransaction {
    let (salt, expiry) = (salt.to_be_bytes(), simulation.now().after(120 * SECOND));
    Transaction { signer: key.public(), salt, expiry, reads: None, statements }.sign(simulation.network().id, key)
}

/// Member 1's own key, and one of its staff's.
async fn hire(simulation: &Simulation) -> [SecretKey; 2] {
    commit(simulation, 0, 1).await;
    let [member, staff] = [1, 101].map(|seed| SecretKey::from_seed([seed; 32]));
    let proof = staff.prove_possession(simulation.network().id, 1);
    let grant =
        sign(simulation, &member, 0, vec![Statement::Authorise { key: staff.public(), name: String::new(), proof }]);
    simulation.service(0).intake.offer(grant.clone()).unwrap();
    committed(simulation, 0, &grant).await;
    [member, staff]
}

fn padding(simulation: &Simulation, key: &SecretKey, salt: u128) -> SignedTransaction {
    sign(
        simulation,
        key,
        salt,
        vec![Statement::Insert { table: TableId(0), rows: vec![vec![Value::Bytes(vec![0; 200_000])]] }],
    )
}

fn logged(simulation: &Simulation) -> usize {
    simulation.log_files(0, "-blocks-values").iter().sum()
}

/// A member's cheap transactions make a leader underrate its costly ones. Those use up its share of the block, and
/// the large ones of its staff, which come behind them, are logged without being run. They then wait for another block.
#[test]
fn a_member_cannot_have_more_logged_than_twice_what_it_sends() {
    Simulation::run(85, 4, async |simulation| {
        commit(simulation, 0, 1).await;
        let [member, staff] = [1, 101].map(|seed| SecretKey::from_seed([seed; 32]));
        let proof = staff.prove_possession(simulation.network().id, 1);
        let grant = Statement::Authorise { key: staff.public(), name: String::new(), proof };
        let grant = sign(simulation, &member, 0, vec![grant]);
        simulation.service(0).intake.offer(grant.clone()).unwrap();
        committed(simulation, 0, &grant).await;

        let padding = vec![Statement::Insert { table: TableId(0), rows: vec![vec![Value::Bytes(vec![0; 100_000])]] }];
        let (mut costly, mut salts, mut sent) = (simulation.costliest(1), 1.., 0);
        for step in 0..20 {
            let mut all = Vec::from_iter(costly.by_ref().take(3));
            all.extend(salts.by_ref().take(6).map(|salt| sign(simulation, &member, salt, Vec::new())));
            let large = salts.by_ref().take(if step == 1 { 10 } else { 0 });
            all.extend(large.map(|salt| sign(simulation, &staff, salt, padding.clone())));
            for transaction in all {
                sent += transaction.bytes().len();
                let _ = simulation.service(0).intake.offer(transaction); // A refusal would be one cure.
                simulation.wait(3 * SECOND / 1000).await;
            }
            simulation.wait(3 * SECOND / 4).await;
        }
        let logged: usize = simulation.log_files(0, "-blocks-values").iter().sum();
        assert!(logged <= 2 * sent, "the same transactions were logged again and again: {logged} bytes for {sent}");
    });
}

#[test]
fn a_thief_who_floods_a_member_out_of_its_quota_is_refused_and_revoked_and_no_leader_is_blamed() {
    Simulation::run_with_quota(87, 4, Quota { bytes: 2_000_000, bytes_per_day: 100_000_000 }, async |simulation| {
        let [member, thief] = hire(simulation).await;
        let mut last = Ok(());
        for salt in 0..400 {
            last = simulation.service(salt % 4).intake.offer(padding(simulation, &thief, salt as u128));
            simulation.wait(SECOND / 20).await;
        }
        assert!(matches!(last, Err(Refusal::Inadmissible(Inadmissible::OverQuota { member: 1, .. }))), "{last:?}");
        // The quota, the account for rejections, and the blocks that were under way. It has sent 80 MB.
        assert!(logged(simulation) < 12_000_000, "{}", logged(simulation));
        assert!((0..4).all(|server| simulation.service(server).intake.pending() == 0));

        let revoke = sign(simulation, &member, 1, vec![Statement::Revoke { key: thief.public() }]);
        simulation.service(0).intake.offer(revoke.clone()).unwrap();
        committed(simulation, 0, &revoke).await;
        // A leader that was blamed would propose empty blocks.
        let (notes, mut heights) = (Vec::from_iter((2..62).map(|id| simulation.note(id))), Vec::new());
        for note in &notes {
            simulation.service(0).intake.offer(note.clone()).unwrap();
            simulation.wait(SECOND / 20).await;
        }
        for note in &notes {
            heights.push(committed(simulation, 0, note).await.version.height().0);
        }
        heights.dedup();
        assert!(heights.len() > 8 && heights.is_sorted_by(|a, b| a + 1 == *b), "{heights:?}");
    });
}

/// The member keeps them waiting behind its own, until a leader would be blamed for ordering them.
#[test]
fn what_a_revoked_key_has_signed_leaves_the_mempool_unlogged() {
    Simulation::run_with_quota(88, 4, Quota::UNREACHABLE, async |simulation| {
        let [member, staff] = hire(simulation).await;
        let revoke = sign(simulation, &member, 1, vec![Statement::Revoke { key: staff.public() }]);
        let mut own = Vec::from_iter(simulation.costliest(1).take(24));
        own.insert(12, revoke.clone());
        own.iter().for_each(|one| simulation.service(0).intake.offer(one.clone()).unwrap());
        committed(simulation, 0, &own[2]).await;
        (0..10).for_each(|salt| simulation.service(0).intake.offer(padding(simulation, &staff, salt)).unwrap());
        committed(simulation, 0, &revoke).await;
        let before = logged(simulation);
        committed(simulation, 0, &own[24]).await;
        simulation.wait(5 * SECOND).await;
        assert_eq!(simulation.service(0).intake.pending(), 0);
        assert!(logged(simulation) - before < 1_000_000, "{}", logged(simulation) - before);
    });
}

/// The thief's transactions wait behind its costly ones, in the queue of the member's own key.
#[test]
fn what_a_replaced_key_has_signed_leaves_the_mempool_unlogged() {
    Simulation::run_with_quota(90, 4, Quota::UNREACHABLE, async |simulation| {
        commit(simulation, 0, 1).await;
        let key = |seed| SecretKey::from_seed([seed; 32]);
        let (network, old, new) = (simulation.network().id, key(1).public(), key(200).public());
        let consents = (0..40).map(|member| Consent::new(&key(member), network, old, new)).collect();
        let replace = sign(simulation, &key(2), 1, vec![Statement::Replace { old, new, consents }]);
        let costly = Vec::from_iter(simulation.costliest(1).take(24));
        costly.iter().for_each(|one| simulation.service(0).intake.offer(one.clone()).unwrap());
        (0..10).for_each(|salt| simulation.service(0).intake.offer(padding(simulation, &key(1), salt)).unwrap());
        committed(simulation, 0, &costly[2]).await;
        simulation.service(0).intake.offer(replace.clone()).unwrap();
        committed(simulation, 0, &replace).await;
        let before = logged(simulation);
        simulation.wait(5 * SECOND).await;
        assert_eq!(simulation.service(0).intake.pending(), 0);
        assert!(logged(simulation) - before < 1_000_000, "{}", logged(simulation) - before);
    });
}

/// They wait behind the member's costly ones, so the mempools are full when its quota runs out.
#[test]
fn what_a_member_without_quota_has_signed_leaves_the_mempool_unlogged() {
    Simulation::run_with_quota(89, 4, Quota { bytes: 500_000, bytes_per_day: 1 }, async |simulation| {
        let [_, staff] = hire(simulation).await;
        let own = Vec::from_iter(simulation.costliest(1).take(24));
        own.iter().for_each(|one| simulation.service(0).intake.offer(one.clone()).unwrap());
        committed(simulation, 0, &own[2]).await;
        let mut taken = 0;
        for salt in 0..75 {
            let large = padding(simulation, &staff, salt);
            taken += simulation.service(0).intake.offer(large.clone()).map_or(0, |()| large.bytes().len());
            simulation.wait(SECOND / 20).await;
        }
        simulation.wait(15 * SECOND).await;
        assert!(taken > 10_000_000 && simulation.service(0).intake.pending() == 0, "{taken}");
        // The quota, the account for rejections, and two blocks that were under way.
        assert!(logged(simulation) < 9_000_000, "{}", logged(simulation));
    });
}

/// As above, but the member has quota, so only its account for rejections runs out.
#[test]
fn what_an_expired_key_has_signed_leaves_the_mempool_unlogged() {
    Simulation::run_governed(91, (4, 0), Rules::NEWEST, async |simulation| {
        for server in 0..4 {
            simulation.start(server).await;
        }
        let [member, staff] = hire(simulation).await;
        let scope = KeyScope { valid_until: Some(0), ..KeyScope::default() };
        let expire = sign(simulation, &member, 1, vec![Statement::SetScope { key: staff.public(), scope }]);
        let own = Vec::from_iter([expire].into_iter().chain(simulation.costliest(1).take(24)));
        own.iter().for_each(|one| simulation.service(0).intake.offer(one.clone()).unwrap());
        committed(simulation, 0, &own[0]).await;
        committed(simulation, 0, &own[3]).await;
        let mut taken = 0;
        for salt in 0..75 {
            let large = padding(simulation, &staff, salt);
            taken += simulation.service(0).intake.offer(large.clone()).map_or(0, |()| large.bytes().len());
            simulation.wait(SECOND / 20).await;
        }
        simulation.wait(15 * SECOND).await;
        assert!(taken > 10_000_000 && (0..4).all(|server| simulation.service(server).intake.pending() == 0), "{taken}");
        assert!(logged(simulation) < 9_000_000, "{}", logged(simulation));
        let refusal = simulation.service(0).intake.offer(padding(simulation, &staff, 75));
        assert!(matches!(refusal, Err(Refusal::Inadmissible(Inadmissible::KeyBarred))), "{refusal:?}");
    });
}
