//! What it takes to bring transactions and blocks to every server.

use curve25519_dalek::{EdwardsPoint, Scalar, scalar::clamp_integer};
use sha2::{Digest, Sha512};
use std::time::Duration;
use troth_model::{Height, SecretKey, Signature, SignedTransaction, Statement, TableId, Transaction, Value};
use troth_node::Limits;
use troth_sim::{NetworkFault, Simulation, Speed};

use crate::{assert_kept, commit, committed};

/// Sends 500 notes a second for 4 s to each of `servers` in turn. No round may fail meanwhile. Returns how often
/// a note has crossed to each of 11 peers.
async fn load(simulation: &Simulation, servers: usize) -> f64 {
    simulation.form_sites(3).await;
    for server in 0..12 {
        simulation.service(server).states.reached(Height(14)).await;
    }
    let newest = || simulation.service(0).states.newest().unwrap().header.clone();
    let (first, before, mut notes) = (newest(), simulation.bytes_relayed(), Vec::new());
    for id in 0..2000 {
        notes.push(simulation.note(id as i64));
        simulation.service(id % servers).intake.offer(notes[id].clone()).unwrap();
        simulation.wait(Duration::from_millis(2)).await;
    }
    let blocks = newest().height.0 - first.height.0;
    assert_eq!(blocks, newest().view - first.view);
    for note in &notes {
        committed(simulation, 0, note).await;
    }
    let once = 11 * notes.iter().map(|note| note.bytes().len()).sum::<usize>();
    let crossings = (simulation.bytes_relayed() - before) as f64 / once as f64;
    println!("{crossings:.2} crossings of {} bytes, in {blocks} blocks", notes[0].bytes().len());
    crossings
}

#[test]
fn a_transaction_crosses_to_each_server_about_once() {
    Simulation::run(20, 12, async |simulation| {
        let crossings = load(simulation, 12).await;
        assert!((1.0..1.25).contains(&crossings), "{crossings} crossings");
    });
}

#[test]
fn voters_that_keep_no_gossip_lose_no_round_though_no_quorum_can_do_without_them() {
    Simulation::run_unstarted(21, 12, async |simulation| {
        start_with_room_in(simulation, 7).await;
        load(simulation, 7).await;
    });
}

#[test]
fn voters_whom_leaders_leave_short_fetch_the_blocks_and_still_lead() {
    Simulation::run_unstarted(22, 12, async |simulation| {
        start_with_room_in(simulation, 9).await;
        simulation.meddle(Some(NetworkFault::NoAsks));
        load(simulation, 9).await;
        let newest = simulation.service(0).states.newest().unwrap().header.height;
        simulation.service(11).states.reached(newest).await;
    });
}

/// The log delivers more of them at once than the executor's queue holds, so the rest are read from the log again.
#[test]
fn a_server_that_missed_many_large_blocks_executes_them_all() {
    Simulation::run(47, 4, async |simulation| {
        commit(simulation, 3, 1).await;
        simulation.kill(3).await;
        for salt in 0..24_u128 {
            let large =
                |n: u128| padded(simulation, 2 * salt + n, 500_000).sign(simulation.network().id, &hostile_key());
            let pair = [0, 1].map(large);
            pair.iter().for_each(|one| simulation.service(0).intake.offer(one.clone()).unwrap());
            for one in pair {
                simulation.service(0).intake.settled(one.id()).await.unwrap();
            }
        }
        let missed = commit(simulation, 0, 2).await;
        let row_time = Duration::from_micros(200);
        simulation.set_speed(3, Speed { row_time, spell_factor: 1.0, spell_phase: Duration::ZERO });
        simulation.start(3).await;
        assert_kept(simulation, 3..4, &[missed]).await;
    });
}

/// They take three times what a relay carries in one burst, and the quorum needs both ends of the missing link.
#[test]
fn large_blocks_get_around_a_missing_link() {
    Simulation::run(48, 4, async |simulation| {
        commit(simulation, 0, 1).await;
        simulation.cut_between(&[0], &[1]).await;
        simulation.kill(3).await;
        commit(simulation, 0, 2).await;
        let began = simulation.now();
        for salt in 0..24_u128 {
            let large =
                |n: u128| padded(simulation, 2 * salt + n, 500_000).sign(simulation.network().id, &hostile_key());
            let pair = [0, 1].map(large);
            pair.iter().for_each(|one| simulation.service(0).intake.offer(one.clone()).unwrap());
            for one in pair {
                simulation.service(0).intake.settled(one.id()).await.unwrap();
            }
        }
        let took = simulation.now().since(began);
        assert!(took < Duration::from_secs(48), "24 MB took {took:?}");
        let last = commit(simulation, 1, 3).await;
        // Server 0 hears of that certificate through a relay.
        simulation.wait(Duration::from_millis(250)).await;
        assert_kept(simulation, 0..3, &[last]).await;
    });
}

/// A transaction of member 1 that holds `bytes` and lives for most of an hour.
fn padded(simulation: &Simulation, salt: u128, bytes: usize) -> Transaction {
    let padding = Statement::Insert { table: TableId(0), rows: vec![vec![Value::Bytes(vec![0; bytes])]] };
    Transaction {
        signer: hostile_key().public(),
        salt: salt.to_be_bytes(),
        expiry: simulation.now().after(Duration::from_secs(3000)),
        reads: None,
        statements: vec![padding],
    }
}

fn hostile_key() -> SecretKey {
    SecretKey::from_seed([1; 32])
}

/// Gives every server five large transactions. Each comes with four small ones whose ids begin alike and sort before its
/// own, so that no voter finds it by its name.
fn offer_hidden_transactions(simulation: &Simulation) {
    let network = simulation.network().id;
    let hash = |one: &Transaction| *one.message(network).last_chunk::<32>().unwrap();
    let large = (0..).map(|salt| padded(simulation, salt, 500_000));
    let mut all = Vec::from_iter(large.filter(|one| hash(one)[2] > 200).take(5));
    let empty = Transaction { statements: Vec::new(), ..padded(simulation, 0, 0) };
    for large in Vec::from_iter(all.iter().map(hash)) {
        let is_in_front = |small: &Transaction| (&large[..2]..&large[..]).contains(&&hash(small)[..]);
        let small = (0..).map(|salt: u128| Transaction { salt: salt.to_be_bytes(), ..empty.clone() });
        all.extend(small.filter(is_in_front).take(4));
    }
    for transaction in all.into_iter().map(|one| one.sign(network, &hostile_key())) {
        (0..12).for_each(|server| simulation.service(server).intake.offer(transaction.clone()).unwrap());
    }
}

async fn start_on_uplinks(simulation: &Simulation, megabits: usize) {
    simulation.limit_uplinks(megabits * 125_000);
    for server in 0..12 {
        simulation.service(server).states.reached(Height(14)).await;
    }
}

/// Another member's write must commit within 15 s, while `each_second` goes on.
async fn assert_write_commits(simulation: &Simulation, id: i64, mut each_second: impl FnMut()) {
    let note = simulation.note(id);
    simulation.service(0).intake.offer(note.clone()).unwrap();
    for _ in 0..15 {
        each_second();
        simulation.wait(Duration::from_secs(1)).await;
        if simulation.receipt(0, note.id()).unwrap().is_some() {
            return;
        }
    }
    panic!("write {id} has not committed in 15 s");
}

/// Every voter must ask the leader for them, the leader cannot answer all within its round, and the next leader would
/// propose the same ones.
#[test]
fn a_member_cannot_stop_the_chain_with_transactions_that_every_voter_must_ask_for() {
    Simulation::run(23, 12, async |simulation| {
        start_on_uplinks(simulation, 100).await;
        offer_hidden_transactions(simulation);
        for id in 1..=3 {
            assert_write_commits(simulation, id, || ()).await;
        }
    });
}

#[test]
fn a_member_that_keeps_uploading_such_transactions_cannot_stop_the_chain() {
    Simulation::run(24, 12, async |simulation| {
        start_on_uplinks(simulation, 100).await;
        let mut salts = (1 << 64)..;
        offer_hidden_transactions(simulation);
        for id in 1..=3 {
            let upload = || {
                for (server, salt) in (0..12).zip(&mut salts) {
                    let large = padded(simulation, salt, 500_000).sign(simulation.network().id, &hostile_key());
                    let _ = simulation.service(server).intake.offer(large); // Its lane may be full.
                }
            };
            assert_write_commits(simulation, id, upload).await;
        }
    });
}

/// Each server gossips the 2.5 MB to all, which takes these links 8 s. Rounds are lost until voters know the member.
#[test]
fn a_member_cannot_make_leaders_lose_their_rounds() {
    Simulation::run(25, 12, async |simulation| {
        start_on_uplinks(simulation, 30).await;
        offer_hidden_transactions(simulation);
        let before = crate::height(simulation, 0);
        simulation.wait(Duration::from_secs(20)).await;
        let blocks = crate::height(simulation, 0) - before;
        assert!(blocks >= 40, "the member has slowed the chain to {blocks} blocks in 20 s, from 80");
    });
}

/// A leader whose parent is from the round before knows of no loss, so it must remember whose transactions came late.
#[test]
fn a_member_whose_transactions_came_late_from_several_leaders_spoils_few_rounds() {
    Simulation::run(25, 12, async |simulation| {
        start_on_uplinks(simulation, 30).await;
        offer_hidden_transactions(simulation);
        simulation.wait(Duration::from_secs(20)).await;
        let before = crate::height(simulation, 0);
        simulation.wait(Duration::from_secs(10)).await;
        let blocks = crate::height(simulation, 0) - before;
        assert!(blocks >= 20, "the member has slowed the chain to {blocks} blocks in 10 s, from 40");
    });
}

/// With timeouts that grow, no round need be lost, but each would last as long as the leader takes to answer every voter.
#[test]
fn a_member_that_signs_differently_for_each_server_and_keeps_uploading_spoils_few_rounds() {
    Simulation::run(26, 12, async |simulation| {
        start_on_uplinks(simulation, 100).await;
        let network = simulation.network().id;
        let mut heights = Vec::new();
        for second in 0..40 {
            for (salt, server) in (0..3).flat_map(|salt| (0..12).map(move |server| (3 * second + salt, server))) {
                let large = padded(simulation, salt, 500_000);
                let signed = large.signed_with(network, |message| sign_differently(message, server as u8));
                let _ = simulation.service(server).intake.offer(signed); // Its lane may be full.
            }
            heights.push(crate::height(simulation, 0));
            simulation.wait(Duration::from_secs(1)).await;
        }
        let blocks = heights[39] - heights[19];
        assert!(blocks >= 40, "the member has slowed the chain to {blocks} blocks in 20 s, from 80");
    });
}

/// Among 7 servers, 16 Mbit/s gives each peer what 30 Mbit/s does among 12, and takes far less time to simulate.
async fn start_seven_on_slow_links(simulation: &Simulation) {
    simulation.limit_uplinks(16 * 125_000);
    for server in 0..7 {
        simulation.service(server).states.reached(Height(9)).await;
    }
}

/// The member gives each server what `upload` makes for that second and server, for 20 s. Another
/// member writes in each second. Returns how many blocks were made, of 80, and the longest that a write waited.
async fn flood_slow_links(
    simulation: &Simulation,
    upload: impl Fn(u128, u128) -> Vec<SignedTransaction>,
) -> (u64, Duration) {
    start_seven_on_slow_links(simulation).await;
    let (before, mut waiting, mut wait_max) = (crate::height(simulation, 0), Vec::new(), Duration::ZERO);
    for second in 0..20 {
        for server in 0..7 {
            for one in upload(second, server) {
                let _ = simulation.service(server as usize).intake.offer(one); // Its lane may be full.
            }
        }
        let note = simulation.note(second as i64);
        simulation.service(second as usize % 7).intake.offer(note.clone()).unwrap();
        waiting.push((note.id(), simulation.now()));
        simulation.wait(Duration::from_secs(1)).await;
        wait_max = wait_max.max(simulation.now().since(waiting[0].1));
        waiting.retain(|&(id, _)| simulation.receipt(0, id).unwrap().is_none());
    }
    let blocks = crate::height(simulation, 0) - before;
    println!("{blocks} blocks, and a write waited for up to {wait_max:?}");
    (blocks, wait_max)
}

#[test]
fn a_member_that_keeps_uploading_more_than_the_links_carry_does_not_stop_the_chain() {
    Simulation::run(27, 7, async |simulation| {
        let large = |salt| padded(simulation, salt, 500_000).sign(simulation.network().id, &hostile_key());
        let upload = |second, server| Vec::from_iter((0..2).map(|n| large(24 * second + 2 * server + n)));
        let (blocks, wait_max) = flood_slow_links(simulation, upload).await;
        assert!(blocks >= 40 && wait_max <= Duration::from_secs(5), "{blocks} blocks, {wait_max:?}");
    });
}

#[test]
fn nor_does_one_that_keeps_uploading_small_transactions() {
    Simulation::run(28, 7, async |simulation| {
        let small = |salt| padded(simulation, salt, 10_000).sign(simulation.network().id, &hostile_key());
        let upload = |second, server| Vec::from_iter((0..100).map(|n| small(1200 * second + 100 * server + n)));
        let (blocks, wait_max) = flood_slow_links(simulation, upload).await;
        assert!(blocks >= 40 && wait_max <= Duration::from_secs(5), "{blocks} blocks, {wait_max:?}");
    });
}

#[test]
fn nor_does_one_that_keeps_signing_differently_for_each_server() {
    Simulation::run(29, 7, async |simulation| {
        let large = |salt, server: u128| {
            let sign = |message: &[u8]| sign_differently(message, server as u8);
            padded(simulation, salt, 500_000).signed_with(simulation.network().id, sign)
        };
        let upload = |second, server| Vec::from_iter((0..2).map(|n| large(2 * second + n, server)));
        let (blocks, wait_max) = flood_slow_links(simulation, upload).await;
        assert!(blocks >= 40 && wait_max <= Duration::from_secs(5), "{blocks} blocks, {wait_max:?}");
    });
}

/// The member keeps each server's lane full of other transactions, so no voter has room for gossip, and all must ask.
async fn fill_every_lane(simulation: &Simulation) -> (u64, Duration) {
    let large = |salt| padded(simulation, salt, 500_000).sign(simulation.network().id, &hostile_key());
    let upload = |second, server| Vec::from_iter((0..9).map(|n| large(100 * second + 10 * server + n)));
    flood_slow_links(simulation, upload).await
}

#[test]
fn nor_does_one_that_leaves_voters_no_room_for_its_gossip() {
    Simulation::run(31, 7, async |simulation| {
        let (blocks, wait_max) = fill_every_lane(simulation).await;
        assert!(blocks >= 20 && wait_max <= Duration::from_secs(10), "{blocks} blocks, {wait_max:?}");
    });
}

/// Voters keep the gossip for which they have no room, so they need not ask.
#[test]
fn a_member_that_makes_voters_ask_for_its_transactions_does_not_slow_the_chain() {
    Simulation::run(31, 7, async |simulation| {
        let (blocks, _) = fill_every_lane(simulation).await;
        assert!(blocks >= 70, "the member has slowed the chain to {blocks} blocks in 20 s, from 80");
    });
}

#[test]
fn nor_does_one_whose_signatures_differ_slow_it() {
    Simulation::run(32, 7, async |simulation| {
        let large = |salt, server: u128| {
            let sign = |message: &[u8]| sign_differently(message, server as u8);
            padded(simulation, salt, 500_000).signed_with(simulation.network().id, sign)
        };
        let upload = |second, server| Vec::from_iter((0..9).map(|n| large(9 * second + n, server)));
        let (blocks, _) = flood_slow_links(simulation, upload).await;
        assert!(blocks >= 70, "the member has slowed the chain to {blocks} blocks in 20 s, from 80");
    });
}

/// The member gives its transactions only to a faulty server, which passes each on to one peer.
/// That peer cannot know that nobody else has it. Rounds are lost until f + 1 leaders have been late, and then in each trial.
#[test]
#[should_panic(expected = "the member has slowed the chain")]
fn a_member_and_a_faulty_server_together_do_not_slow_the_chain() {
    Simulation::run(33, 7, async |simulation| {
        start_seven_on_slow_links(simulation).await;
        simulation.kill(6).await;
        let blocks_while = async |is_attacked: bool| {
            let before = crate::height(simulation, 0);
            for second in 0..10 {
                for server in (0..6).filter(|_| is_attacked && second % 2 == 0) {
                    let large = padded(simulation, 10 * second + server as u128, 500_000);
                    simulation.gossip_to(6, server, &[large.sign(simulation.network().id, &hostile_key())]).await;
                }
                simulation.wait(Duration::from_secs(1)).await;
            }
            crate::height(simulation, 0) - before
        };
        let (usual, blocks) = (blocks_while(false).await, blocks_while(true).await);
        assert!(blocks >= usual * 7 / 8, "the member has slowed the chain to {blocks} blocks in 10 s, from {usual}");
    });
}

/// No leader could carry one of them to all voters within its round.
#[test]
fn an_honest_members_large_transactions_cross_slow_links_without_costing_a_round() {
    Simulation::run(30, 12, async |simulation| {
        start_on_uplinks(simulation, 30).await;
        let newest = || simulation.service(0).states.newest().unwrap().header.clone();
        let (first, began) = (newest(), simulation.now());
        let large = |salt| padded(simulation, salt, 500_000).sign(simulation.network().id, &hostile_key());
        let all = Vec::from_iter((0..5).map(large));
        all.iter().for_each(|one| simulation.service(0).intake.offer(one.clone()).unwrap());
        for one in all {
            simulation.service(0).intake.settled(one.id()).await.unwrap();
        }
        assert_eq!(newest().height.0 - first.height.0, newest().view - first.view, "rounds were lost");
        // The link needs 7.3 s, and gossip uses about two thirds of it.
        assert!(simulation.now().since(began) < Duration::from_secs(16), "{:?}", simulation.now().since(began));
    });
}

/// The rest can hold no pending transaction.
async fn start_with_room_in(simulation: &mut Simulation, servers: usize) {
    for server in 0..12 {
        let pending_bytes = if server < servers { Limits::default().pending_bytes } else { 0 };
        simulation.start_with(server, Limits { pending_bytes, ..Limits::default() }).await;
    }
}

/// A valid Ed25519 signature of the hostile key, with a nonce of the caller's choice.
fn sign_differently(message: &[u8], choice: u8) -> Signature {
    let hash = |parts: &[&[u8]]| Scalar::from_bytes_mod_order_wide(&Sha512::digest(parts.concat()).into());
    let secret = Scalar::from_bytes_mod_order(clamp_integer(*Sha512::digest([1; 32]).first_chunk().unwrap()));
    let nonce = hash(&[&[choice], message]);
    let point = EdwardsPoint::mul_base(&nonce).compress().0;
    let scalar = nonce + hash(&[&point, &hostile_key().public().0, message]) * secret;
    Signature([point, scalar.to_bytes()].concat().try_into().unwrap())
}
