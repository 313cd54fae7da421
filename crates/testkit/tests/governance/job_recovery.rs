//! A job's steps cost the same, and leave the same root, on a validator that has just restarted, synced or been repaired.

use crate::{
    jobs::{JOBS, ROWS},
    *,
};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use troth_database::{Database, Repair};
use troth_model::{Era, TrieId, row};
use troth_trie::{MemoryBudget, Store};

/// The rows with lower ids are deleted, so that the history takes several steps too.
const FIRST_KEPT: i64 = 2 * ROWS * 4 / 5;

#[test]
fn steps_do_not_depend_on_a_validators_past() {
    let (mut network, mut rng) = (Network::with_notes(), StdRng::seed_from_u64(3));
    for first in (0..FIRST_KEPT).step_by(4000) {
        assert_eq!(network.run(1, &format!("DELETE FROM notes WHERE id < {first} + 4000")), COMMITTED);
    }
    network.pass(
        "CREATE UNIQUE INDEX by_memo ON notes (memo);
        ALTER TABLE notes ADD CONSTRAINT few FOR EACH (memo) CHECK (count(*) < 2)",
    );
    let (mut store, mut repaired) = (network.bulk_loaded(), Vec::new());
    for round in 0.. {
        if network.pending_jobs() == 0 {
            break;
        }
        let mut block = Vec::from_iter((0..12).map(|_| network.sign(1, &random_write(&mut rng))));
        for _ in 0..=round % 2 {
            block.insert(rng.random_range(0..12), network.signed_step());
        }
        let parent = network.chain.header().clone();
        let time = parent.time.after(TestChain::BLOCK_INTERVAL);
        let steady = network.chain.database.execute(network.chain.state(), &parent, time, &block).unwrap();
        assert_eq!(network.chain.commit(&block), []);

        let (database, state) = Database::open(store.clone(), MemoryBudget::of_cache(200_000)).unwrap();
        let restarted = database.execute(&state, &parent, time, &block).unwrap();
        assert_eq!((restarted.state.root(), restarted.work), (network.chain.header().state, steady.work));
        database.finalize(&restarted.state, network.chain.header());
        database.limit_resident_bytes(0);
        database.limit_interior_bytes(0);
        database.save().unwrap();
        store.sync().unwrap();
        if round % 3 == 2 {
            store = network.bulk_loaded();
        }
        let tables = network.chain.catalogue().tables();
        let is_unfinished =
            |trie: &TrieId| !tables[usize::from(trie.table.0)].indexes[usize::from(trie.index)].is_ready();
        let tries = damage_and_repair(&store, &network);
        repaired.extend(tries.into_iter().filter(is_unfinished).map(|trie| trie.era));
    }
    assert_eq!(network.rows(JOBS), ["by_memo done ", "by_memo done ", "few done "]);
    assert!(repaired.contains(&Era::Live) && repaired.contains(&Era::History), "{repaired:?}");
}

/// None of them gives two rows the same memo, and the last is rolled back.
fn random_write(rng: &mut StdRng) -> String {
    let (id, memo) = (rng.random_range(FIRST_KEPT..2 * ROWS), rng.random::<u64>());
    let range = format!("WHERE id BETWEEN {id} AND {id} + 19");
    match rng.random_range(0..5) {
        0 => format!("INSERT INTO notes VALUES ({id}, 1, '{memo}')"),
        1 => format!("DELETE FROM notes {range}"),
        2 => format!("UPDATE notes SET id = -id {range}"),
        3 => format!("UPDATE notes SET memo = '{memo}' WHERE id = {id}"),
        _ => format!("DELETE FROM notes {range}; DELETE FROM notes WHERE memo = ''; INSERT INTO notes VALUES (1, 2)"),
    }
}

/// Damages every segment, and returns the trie of each.
pub fn damage_and_repair(store: &Arc<MemoryStore>, peers: &Network) -> Vec<TrieId> {
    let open = || Repair::open(store.clone(), MemoryBudget::of_cache(0));
    for offset in (2..store.size_bytes() / 4096).map(|page| 4096 * page) {
        store.corrupt(offset);
        // Damage to the journal needs a state sync, so it is undone.
        if open().is_err() {
            store.corrupt(offset);
        }
    }
    let mut repair = open().unwrap();
    let (of_views, damaged): (Vec<_>, Vec<_>) =
        repair.scrub().unwrap().into_iter().partition(|damage| damage.is_of_view);
    for damage in &damaged {
        let rows = peers.scanned(damage.scan.clone());
        let lost = rows.iter().map(|values| row::cells(values)).filter(|row| repair.is_lost(damage, row));
        let lost = Vec::from_iter(lost.map(|row| row::encode(&row)));
        assert!(repair.restore(damage, &lost), "{:?}", damage.trie);
    }
    assert!(repair.derive(&of_views).unwrap());
    repair.save().unwrap();
    damaged.iter().chain(&of_views).map(|damage| damage.trie).collect()
}
