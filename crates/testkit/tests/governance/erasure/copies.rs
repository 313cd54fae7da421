//! State syncs and backups, beside a member that writes and erases without pause.

use crate::*;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use std::time::Duration;
use troth_database::{Chunk, Database, Snapshot, State};
use troth_model::Header;
use troth_trie::MemoryBudget;

const BUDGET: MemoryBudget = MemoryBudget { cache_bytes: 1 << 20, server_bytes: 20_000_000, lent_bytes: 0 };
const ROWS: u32 = 3000;

struct Busy {
    network: Network,
    random: StdRng,
    /// The recent states, any of which a peer may have.
    states: Vec<State>,
}

impl Busy {
    fn new(seed: u64) -> Self {
        let (mut network, mut random) = (Network::of_payees(), StdRng::seed_from_u64(seed));
        for first in (0..ROWS).step_by(250) {
            let mut row = |id| format!("({id}, 1, '{}', '{}', {id})", random.random::<u32>(), random.random::<u32>());
            network.succeed(
                1,
                &format!("INSERT INTO payees VALUES {}", Vec::from_iter((first..first + 250).map(&mut row)).join(", ")),
            );
        }
        network.pass("CREATE MATERIALIZED VIEW paid AS SELECT charity, sum(paid) FROM payees GROUP BY charity");
        while network.pending_jobs() > 0 {
            let step = network.signed_step();
            network.include(step);
        }
        Self { network, random, states: Vec::new() }
    }

    /// Takes a few seconds of the chain's time. The erasure aims at rows that have just changed, which a next pass must fetch.
    fn act(&mut self) {
        let (id, text) = (self.random.random_range(0..ROWS), self.random.random::<u32>());
        let rows = format!("WHERE id BETWEEN {id} AND {id} + 5");
        let write = match self.random.random_range(0..8) {
            0 => format!("DELETE FROM payees {rows}"),
            1 => format!("INSERT INTO payees VALUES ({id}, 1, '{text}', '{text}')"),
            2 | 3 => format!("UPDATE payees SET name = '{text}', note = '{text}' {rows}"),
            _ => format!("UPDATE payees SET paid = {text} {rows}"),
        };
        self.network.run(1, &write);
        let earlier = format!("WHERE _since > {} - 500000", self.network.chain.header().height.0 << 16);
        match self.random.random_range(0..60) {
            0 => self.network.pass(&format!("ERASE note FROM payees WHERE id % 97 = {id} % 97")),
            1 if self.network.pending_jobs() == 0 => {
                self.network.pass(&format!("CREATE INDEX i{text} ON payees (name, paid)"))
            }
            2..8 => {
                let step = self.network.signed_step();
                self.network.include(step);
            }
            8..30 => drop(self.network.run(1, &format!("ERASE name FROM payees {earlier}"))),
            _ => drop(self.network.run(1, &format!("ERASE name FROM payees WHERE id % 211 = {id} % 211"))),
        }
        self.network.wait(Duration::from_secs(2));
        self.states.push(self.network.chain.state().clone());
    }

    fn offer(&mut self) -> (Catalogue, (Header, Vec<u8>)) {
        self.states = vec![self.network.chain.state().clone()];
        (self.network.chain.catalogue().clone(), (self.network.chain.header().clone(), Vec::new()))
    }

    /// Fetches all that is missing, and with a `store` loses power now and then. Returns how many passes it took.
    fn complete(&mut self, mut snapshot: Snapshot, mut store: Option<&mut Arc<MemoryStore>>) -> usize {
        for passes in 1..30 {
            while let Some(range) = snapshot.missing().choose(&mut self.random).cloned() {
                if self.random.random_bool(0.2) {
                    self.act();
                }
                let (source, header) = (self.states.choose(&mut self.random).unwrap(), snapshot.header().clone());
                let bytes = source.chunk(&range, header.height, 30_000).unwrap().unwrap();
                let chunk = Chunk::verify(&range, header.height, source.root(), source.catalogue(), &bytes).unwrap();
                snapshot.apply(vec![chunk]).unwrap();
                if let Some(store) = store.as_mut().filter(|_| self.random.random_bool(0.03)) {
                    snapshot.save_progress().unwrap();
                    **store = Arc::new(store.after_power_loss(self.random.random()));
                    snapshot = Snapshot::resume((**store).clone(), BUDGET, &header).unwrap();
                }
            }
            if !snapshot.is_overtaken() {
                let root = snapshot.header().state;
                assert_eq!(snapshot.finish(&[]).unwrap().root(), root);
                return passes;
            }
            let (catalogue, anchor) = self.offer();
            snapshot = snapshot.advance(catalogue, anchor).unwrap();
        }
        panic!("one member has held up the copy");
    }
}

#[test]
fn a_copy_and_its_updates_reach_the_root_whatever_is_erased_meanwhile() {
    let seeds = std::env::var("SEEDS").map_or(4, |count| count.parse().unwrap());
    let mut passes = Vec::new();
    for seed in 0..seeds {
        println!("seed {seed}");
        let (mut busy, mut store) = (Busy::new(seed), Arc::<MemoryStore>::default());
        let (catalogue, anchor) = busy.offer();
        passes
            .push(busy.complete(Snapshot::begin(store.clone(), BUDGET, catalogue, anchor).unwrap(), Some(&mut store)));
        for _ in 0..2 {
            busy.network.wait(Duration::from_secs(600));
            (0..busy.random.random_range(0..30)).for_each(|_| busy.act());
            let (catalogue, anchor) = busy.offer();
            passes.push(busy.complete(Snapshot::update(store.clone(), BUDGET, catalogue, anchor).unwrap(), None));
        }
        let (database, state) = Database::open(store, BUDGET).unwrap();
        assert_eq!(database.header().unwrap().state, state.root());
    }
    println!("passes: {passes:?}");
    assert!(passes.iter().any(|&count| count > 1), "no copy was overtaken");
}

/// The row leaves the part of the index that the copy has yet to fetch, for the part that it has, so no chunk shows a mark.
#[test]
fn a_row_that_an_erasure_hides_from_one_index_is_found_in_its_table() {
    let (mut busy, store) = (Busy::new(0), Arc::<MemoryStore>::default());
    let last = busy.network.rows("SELECT id FROM payees ORDER BY note DESC LIMIT 1").remove(0);
    let (catalogue, anchor) = busy.offer();
    let by_note =
        catalogue.trie_number(troth_model::TrieId { table: super::TABLE, index: 5, era: troth_model::Era::Live });
    assert_eq!(catalogue.tables()[3].indexes[5].name, "payees_by_note");
    let mut snapshot = Snapshot::begin(store, BUDGET, catalogue, anchor).unwrap();
    for has_erased in [false, true] {
        let is_due = |range: &&troth_database::IndexRange| {
            has_erased || range.live_trie != by_note as u32 || range.from.is_empty()
        };
        while let Some(range) = snapshot.missing().iter().find(is_due) {
            let (source, height) = (busy.network.chain.state(), snapshot.header().height);
            let bytes = source.chunk(range, height, 30_000).unwrap().unwrap();
            snapshot
                .apply(vec![Chunk::verify(range, height, source.root(), source.catalogue(), &bytes).unwrap()])
                .unwrap();
        }
        if !has_erased {
            busy.network.pass(&format!("ERASE note FROM payees WHERE id = {last}"));
        }
    }
    assert!(!snapshot.is_overtaken());
    snapshot.finish(&[]).unwrap();
}

#[test]
fn an_erasure_costs_the_same_and_leaves_the_same_root_on_a_validator_that_has_just_synced() {
    let mut busy = Busy::new(1);
    for round in 0..6 {
        (0..10).for_each(|_| busy.act());
        busy.network.wait(Duration::from_secs(600));
        let id = busy.network.approved(&format!("ERASE note, name FROM payees WHERE id % 50 = {round}"));
        let store = busy.network.bulk_loaded();
        let block = [
            format!("UPDATE payees SET paid = 0 WHERE id % 40 = {round}"),
            format!("ERASE name FROM payees WHERE id % 20 = {round}"),
            format!("ENACT '{id}'"),
            // The second statement fails, so the first is rolled back.
            "ERASE name FROM payees WHERE id % 20 = 19; ERASE name FROM payees WHERE id / 0 = 1".into(),
            format!("DELETE FROM payees WHERE id % 100 = {round}"),
        ];
        let (chain, block) = (busy.network.chain.clone(), block.map(|sql| busy.network.sign(1, &sql)));
        let (parent, time) = (chain.header(), chain.header().time.after(TestChain::BLOCK_INTERVAL));
        let steady = chain.database.execute(chain.state(), parent, time, &block).unwrap();
        let (database, state) = Database::open(store, BUDGET).unwrap();
        let synced = database.execute(&state, parent, time, &block).unwrap();
        assert_eq!((synced.state.root(), synced.work), (steady.state.root(), steady.work));
        assert_eq!(busy.network.chain.commit(&block), []);
        let endings = block.map(|transaction| code(&busy.network.chain.receipt(transaction.id()).unwrap()));
        assert_eq!(endings, [COMMITTED, COMMITTED, COMMITTED, "undefined_condition", COMMITTED]);
    }
}
