//! Random canaries are written and erased, and then sought in all that the store's file holds.

use crate::*;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::{collections::HashSet, time::Duration};
use troth_database::Database;
use troth_model::{Value, Version};
use troth_trie::{Fault, MemoryBudget, Store};

const ROWS: usize = 4000;
const CANARY_BYTES: usize = 12;
const ZSTD_MAGIC: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];
/// The interiors have tiny pages.
const BUDGET: MemoryBudget = MemoryBudget { cache_bytes: 4 << 20, server_bytes: 4_000_000, lent_bytes: 0 };

struct Case {
    network: Network,
    store: Arc<MemoryStore>,
    random: StdRng,
    /// By row, each name that it has had.
    names: Vec<Vec<String>>,
    erased: Vec<String>,
    /// Whether saves are short of memory now and then. They then rewrite so much that few canaries last even without a scrub.
    evicts: bool,
}

fn canary(random: &mut StdRng) -> String {
    String::from_iter((0..CANARY_BYTES).map(|_| random.sample(rand::distr::Alphanumeric) as char))
}

/// Powers of two make combs.
fn id_of(row: usize) -> u64 {
    if row < 40 { 1 << (row + 20) } else { row as u64 }
}

impl Case {
    /// The rows are kept in every way that a store knows.
    fn loaded(seed: u64) -> Self {
        let store = Arc::<MemoryStore>::default();
        let budget = if seed.is_multiple_of(2) { BUDGET } else { MemoryBudget::of_cache(4 << 20) };
        let (network, random) = (Network::of_payees_in(store.clone(), budget), StdRng::seed_from_u64(seed));
        let mut case = Self { network, store, random, names: vec![Vec::new(); ROWS], erased: Vec::new(), evicts: true };
        for first in 0..20 {
            let rows =
                (first..ROWS).step_by(20).map(|row| format!("({}, 1, '{}', 'a', 0)", id_of(row), case.name(row)));
            let rows = Vec::from_iter(rows).join(", ");
            case.network.succeed(1, &format!("INSERT INTO payees VALUES {rows}"));
            case.save();
        }
        (0..30).for_each(|_| case.write());
        case
    }

    /// The same, once a tenth of the rows have been erased.
    fn new(seed: u64) -> Self {
        let mut case = Self::loaded(seed);
        case.evicts = false;
        for first in 0..10 {
            let rows = Vec::from_iter((3 * first..ROWS).step_by(100));
            let ids = Vec::from_iter(rows.iter().map(|&row| id_of(row).to_string())).join(", ");
            case.network.succeed(1, &format!("ERASE name FROM payees WHERE id IN ({ids})"));
            rows.into_iter().for_each(|row| case.erased.append(&mut case.names[row]));
            case.save();
        }
        case
    }

    fn name(&mut self, row: usize) -> String {
        let name = canary(&mut self.random);
        self.names[row].push(name.clone());
        name
    }

    /// Saves the state before the block, as a validator does, so that the block builds on what the save then moves.
    fn write(&mut self) {
        let checkpoint = self.network.chain.database.checkpoint();
        let writes = Vec::from_iter((0..10).map(|_| {
            let rows = if self.random.random_bool(0.1) { 40 } else { ROWS };
            let row = self.random.random_range(0..rows);
            let set =
                if self.random.random() { format!("name = '{}'", self.name(row)) } else { "paid = paid + 1".into() };
            format!("UPDATE payees SET {set} WHERE id = {}", id_of(row))
        }));
        self.network.succeed(1, &writes.join(";"));
        self.limit_memory();
        self.network.chain.database.save_checkpoint(checkpoint, &[]).unwrap();
    }

    fn limit_memory(&mut self) {
        let mut limit = || {
            if self.evicts && self.random.random_bool(0.15) { self.random.random_range(0..50_000) } else { u64::MAX }
        };
        self.network.chain.database.limit_resident_bytes(limit());
        self.network.chain.database.limit_interior_bytes(limit());
    }

    fn save(&mut self) {
        self.limit_memory();
        self.network.chain.database.save().unwrap();
    }
}

/// How many of the `canaries` can be read in the store's file.
fn found(store: &MemoryStore, canaries: &[String]) -> usize {
    let mut file = vec![0; store.size_bytes() as usize];
    store.read(0, &mut file).unwrap();
    let mut unseen = HashSet::<&[u8]>::from_iter(canaries.iter().map(String::as_bytes));
    let legible = troth_testkit::canary::legible(&file);
    let runs = legible.split(|byte| !byte.is_ascii_alphanumeric());
    runs.flat_map(|run| run.windows(CANARY_BYTES)).for_each(|text| _ = unseen.remove(text));
    canaries.len() - unseen.len()
}

#[test]
fn a_running_server_scrubs_its_file_once_the_delay_has_passed() {
    for seed in 0..std::env::var("SEEDS").map_or(4, |count| count.parse().unwrap()) {
        let mut case = Case::new(seed);
        let database = case.network.chain.database.clone();
        database.scrub_after(Duration::from_secs(3600));
        (0..20).for_each(|_| case.write());
        let before = found(&case.store, &case.erased);
        assert!(before > case.erased.len() / 10, "without a scrub, only {before} are found");

        let kept = case.network.rows("SELECT DISTINCT name FROM payees FOR SYSTEM_TIME ALL WHERE name <> ''");
        case.evicts = seed % 4 >= 2;
        case.network.wait(Duration::from_secs(3600));
        let saves = (1..1000).find(|_| {
            case.write();
            database.unscrubbed_erasures() == 0
        });
        println!("seed {seed}: {before} of {} were found before a scrub of {saves:?} saves", case.erased.len());
        assert!(saves.is_some());
        let store = Arc::new(case.store.after_power_loss(seed));
        assert_eq!(found(&store, &case.erased), 0, "seed {seed}");
        assert_eq!(found(&store, &kept), kept.len(), "the search misses what is there");
        let (reopened, _) = Database::open(store.clone(), BUDGET).unwrap();
        assert_eq!(reopened.unscrubbed_erasures(), 0);
        assert_whole(store);
    }
}

fn assert_whole(store: Arc<MemoryStore>) {
    assert!(troth_database::Repair::open(store, BUDGET).unwrap().scrub().unwrap().is_empty());
}

#[test]
fn a_scrub_that_loses_power_anywhere_harms_nothing_and_ends_after_a_restart() {
    let mut case = Case::new(0);
    case.save();
    let root = case.network.chain.header().state;
    let mut crashes = 0;
    // The steps grow, since most writes of a scrub are alike.
    for successes in std::iter::successors(Some(0), |n| Some(n + 1 + n / 3)) {
        let store = Arc::new(case.store.after_power_loss(0));
        store.fail_after(successes, Fault::Halt);
        let has_ended = troth_database::scrub(store.clone(), BUDGET).is_ok();
        let store = Arc::new(store.after_power_loss(successes as u64));
        assert_eq!(Database::open(store.clone(), BUDGET).unwrap().1.root(), root);
        assert_whole(store.clone());
        troth_database::scrub(store.clone(), BUDGET).unwrap();
        assert_eq!(found(&store.after_power_loss(1), &case.erased), 0, "after {successes} writes");
        if has_ended {
            break;
        }
        crashes += 1;
    }
    println!("{crashes} crashes");
    assert!(crashes > 10);
}

/// Steady writes rewrite a small table by themselves. Here they end soon after the scrub has begun, and the erasures are too few to
/// outgrow a patch, so each canary stays wherever it is unless the scrub finds it.
#[test]
fn a_scrub_finds_what_nothing_else_would_rewrite() {
    scrub_idle_table(12, |_| {});
}

#[test]
fn a_scrub_finds_what_is_in_packed_images() {
    scrub_idle_table(4, |case| {
        case.evicts = false;
        for _ in 0..1100 {
            case.network.chain.commit(&[]);
            case.save();
        }
        let mut file = vec![0; case.store.size_bytes() as usize];
        case.store.read(0, &mut file).unwrap();
        assert!(file.windows(4).filter(|bytes| *bytes == ZSTD_MAGIC).count() > 20, "the names have not been packed");
    });
}

fn scrub_idle_table(seeds: u64, prepare: impl Fn(&mut Case)) {
    for seed in 0..std::env::var("SEEDS").map_or(seeds, |count| count.parse().unwrap()) {
        let mut case = Case::loaded(seed);
        prepare(&mut case);
        let database = case.network.chain.database.clone();
        // The newest rows are in the tails, which deletes can empty.
        let rows =
            Vec::from_iter((0..ROWS).filter(|&row| case.random.random_ratio(1, if row % 20 == 19 { 4 } else { 150 })));
        for part in rows.chunks(10) {
            let ids = Vec::from_iter(part.iter().map(|&row| id_of(row).to_string())).join(", ");
            if case.random.random() {
                case.network.succeed(1, &format!("DELETE FROM payees WHERE id IN ({ids})"));
            }
            case.network.succeed(1, &format!("ERASE name FROM payees WHERE id IN ({ids})"));
            part.iter().for_each(|&row| case.erased.append(&mut case.names[row]));
        }
        case.evicts = false;
        database.limit_resident_bytes(u64::MAX);
        database.limit_interior_bytes(if seed % 4 == 0 { 0 } else { u64::MAX });
        database.save().unwrap();
        assert!(found(&case.store, &case.erased) > 0);

        database.scrub_after(Duration::ZERO);
        (0..seed % 3 * 3).for_each(|_| case.write());
        let saves = (1..1000).find(|_| {
            case.network.rows("SELECT count(note) FROM payees WHERE id < 40");
            case.network.chain.commit(&[]);
            database.save().unwrap();
            database.unscrubbed_erasures() == 0
        });
        assert!(saves.is_some());
        assert_eq!(found(&case.store.after_power_loss(seed), &case.erased), 0, "seed {seed}");
        assert_whole(Arc::new(case.store.after_power_loss(seed)));
    }
}

/// Each group of 33 rows is a segment whose image has a tail of one row. Those with large ids are the sides of a comb.
#[test]
fn the_tail_that_a_delete_has_emptied_leaves_its_image() {
    let mut schema = troth_sql::Schema::new();
    schema.read("CREATE TABLE t (id BIGINT PRIMARY KEY, name TEXT); ALTER TABLE t ALTER name SET ERASABLE").unwrap();
    let catalogue = schema.finish().with_quotas_and_governance();
    for firsts in [vec![0], Vec::from_iter((0..20).map(|n| 64 * n).chain((20..27).map(|bit| 1 << bit)))] {
        let (store, mut random, mut erased) = (Arc::<MemoryStore>::default(), StdRng::seed_from_u64(1), Vec::new());
        let chain = TestChain::found(catalogue.clone(), store.clone(), &std::env::temp_dir(), 1 << 20, |genesis| {
            for id in firsts.iter().flat_map(|first| *first..first + 33) {
                let name = canary(&mut random);
                erased.extend((id % 64 == 32).then(|| name.clone()));
                // No row of version 0 is in a tail.
                let since = Version((id % 64 == 32).into());
                genesis.insert_at(
                    super::TABLE,
                    since,
                    &[id.into(), Value::Bytes(name.into()), Value::Null, Value::Null, Value::Null],
                )?;
            }
            genesis.add_quotas(|_| Quota::UNREACHABLE)
        });
        let mut network = Network { chain: chain.unwrap() };
        network.succeed(1, "DELETE FROM t WHERE id % 64 = 32");
        network.succeed(1, "ERASE name FROM t WHERE id % 64 = 32");
        network.chain.database.save().unwrap();
        let store = Arc::new(store.after_power_loss(0));
        assert!(found(&store, &erased) > 0);
        troth_database::scrub(store.clone(), BUDGET).unwrap();
        assert_eq!(found(&store, &erased), 0);
        assert_whole(store);
    }
}

#[test]
fn a_scrub_waits_for_a_reader_of_a_state_from_before_the_erasure() {
    let mut case = Case::loaded(1);
    case.evicts = false;
    let (database, reader) = (case.network.chain.database.clone(), case.network.chain.state().clone());
    case.network.succeed(1, "ERASE name FROM payees WHERE id BETWEEN 100 AND 199");
    let erased = case.names[100..200].concat();
    database.scrub_after(Duration::ZERO);
    let mut ends_within = |saves| {
        (0..saves).any(|_| {
            case.network.chain.commit(&[]);
            case.save();
            database.unscrubbed_erasures() == 0
        })
    };
    let has_ended = ends_within(400);
    drop(reader);
    assert!(has_ended || ends_within(400));
    assert_eq!(found(&case.store, &erased), 0);
}
