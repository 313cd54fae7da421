//! A load gives the same state, and finds the same faults, however little memory it has.

use std::sync::Arc;
use troth_database::{Database, MemoryBudget, StateBuilder, StateBuilderError, StoreError};
use troth_model::{Cell, Committee, Genesis, Hash, Header, Timestamp, Value, row};
use troth_trie::MemoryStore;

const SCHEMA: &str = "CREATE TABLE parents (id BIGINT PRIMARY KEY);
    CREATE TABLE children (id BIGINT PRIMARY KEY, parent BIGINT REFERENCES parents (id), name TEXT UNIQUE, n BIGINT);
    CREATE INDEX by_n ON children (n, parent)";
const ROWS: i64 = 20_000;
/// With this much, the rows make about forty runs.
const TIGHT: u64 = 900_000;

fn child(id: i64, parent: i64, name: i64) -> [Value; 4] {
    let n = if id % 5 == 0 { Value::Null } else { Value::Int(id % 1000) };
    [id.into(), parent.into(), format!("child {name}").as_str().into(), n]
}

/// `odd_row` comes in the middle of the load.
fn load(memory_bytes: u64, odd_row: Option<[Value; 4]>) -> Result<Hash, StateBuilderError> {
    let (_, state) = Database::open(loaded(memory_bytes, odd_row)?, budget(memory_bytes))?;
    Ok(state.root())
}

fn loaded(memory_bytes: u64, odd_row: Option<[Value; 4]>) -> Result<Arc<MemoryStore>, StateBuilderError> {
    let mut schema = troth_sql::Schema::new();
    schema.read(SCHEMA).unwrap();
    let catalogue = schema.finish();
    let [parents, children] = ["parents", "children"].map(|name| catalogue.find(name).unwrap().0);
    let store = Arc::new(MemoryStore::default());
    let scratch = tempfile::tempdir().unwrap();
    let mut genesis = StateBuilder::new(store.clone(), catalogue, scratch.path())?;
    genesis.limit_memory(memory_bytes);
    for n in 0..ROWS {
        genesis.insert(children, child(n * 7919 % 1_000_003, n % 50, n))?;
        if let Some(row) = odd_row.as_ref().filter(|_| n == ROWS / 2) {
            genesis.insert(children, row)?;
        }
    }
    (0..50).try_for_each(|id: i64| genesis.insert(parents, [id.into()]))?;
    genesis.finish()?;
    Ok(store)
}

#[test]
fn the_state_does_not_depend_on_the_memory() {
    assert_eq!(load(TIGHT, None).unwrap(), load(u64::MAX, None).unwrap());
}

#[test]
fn rules_are_checked_across_runs() {
    for (fault, row) in [
        ("a repeated primary key", child(0, 1, -1)),
        ("a missing parent", child(-1, 50, -1)),
        ("a repeated name", child(-1, 1, 0)),
    ] {
        let outcome = load(TIGHT, Some(row));
        assert!(matches!(outcome, Err(StateBuilderError::Rule(_))), "{fault}: {outcome:?}");
    }
}

#[test]
fn a_state_whose_interiors_would_not_fit_is_loaded_with_its_pages_on_the_disk() {
    let (database, state) = Database::open(loaded(100_000, None).unwrap(), budget(100_000)).unwrap();
    assert_eq!(state.root(), load(u64::MAX, None).unwrap());
    assert!(database.usage().memory_bytes() <= budget(100_000).index_bytes(), "{:?}", database.usage());
}

fn budget(server_bytes: u64) -> MemoryBudget {
    MemoryBudget { cache_bytes: 0, server_bytes, lent_bytes: 0 }
}

/// Each of its interiors is too small to have a page, so none can go to the disk.
fn small_tables(memory_bytes: u64) -> Result<Arc<MemoryStore>, StateBuilderError> {
    let mut schema = troth_sql::Schema::new();
    (0..100).for_each(|n| schema.read(&format!("CREATE TABLE t{n} (id BIGINT PRIMARY KEY, memo TEXT)")).unwrap());
    let (catalogue, store, scratch) = (schema.finish(), Arc::new(MemoryStore::default()), tempfile::tempdir().unwrap());
    let mut genesis = StateBuilder::new(store.clone(), catalogue.clone(), scratch.path())?;
    genesis.limit_memory(memory_bytes);
    for id in 0..100 * 24_i64 {
        let table = catalogue.find(&format!("t{}", id / 24)).unwrap().0;
        genesis.insert(table, [id.into(), "a".repeat(33_000).as_str().into()])?;
    }
    genesis.finish().map(|_| store)
}

#[test]
fn a_state_that_would_not_fit_is_refused_with_about_the_memory_that_it_needs() {
    let Err(StateBuilderError::Store(StoreError::TooLittleMemory { needed_bytes, .. })) = small_tables(100_000) else {
        panic!("the load was not refused");
    };
    assert!(needed_bytes > 200_000, "{needed_bytes}");
    let store = small_tables(2 * needed_bytes).unwrap();

    let open = |bytes| Database::open(store.clone(), budget(bytes));
    let Err(StoreError::TooLittleMemory { needed_bytes, .. }) = open(100_000) else { panic!("it must refuse") };
    assert!(open(needed_bytes - 1).is_err() && open(needed_bytes).is_ok());
}

#[test]
fn a_store_opens_in_a_third_of_the_memory_that_it_was_saved_with() {
    let store = loaded(u64::MAX, None).unwrap();
    let open = |server_bytes| Database::open(store.clone(), budget(server_bytes));
    let (ample, root) =
        open(u64::MAX).map(|(database, state)| (database.usage().memory_bytes(), state.root())).unwrap();
    assert!(matches!(open(ample - 1), Err(StoreError::TooLittleMemory { needed_bytes, .. }) if needed_bytes == ample));
    let (database, state) = open(ample).unwrap();
    assert_eq!(state.root(), root);
    assert!(database.usage().memory_bytes() <= ample / 3);
}

#[test]
fn restored_rows_are_saved_only_if_they_are_the_state_of_the_header() {
    let mut schema = troth_sql::Schema::new();
    schema.read(SCHEMA).unwrap();
    let (catalogue, scratch) = (schema.finish(), tempfile::tempdir().unwrap());
    let restore = |ids: &[i64]| {
        let store = Arc::new(MemoryStore::default());
        let mut genesis = StateBuilder::new(store.clone(), catalogue.clone(), scratch.path()).unwrap();
        for &id in ids {
            let row = row::encode(&[Cell::Int(0), Cell::Null, Cell::Int(id)]);
            genesis.restore(catalogue.find("parents").unwrap().0, &row).unwrap();
        }
        (genesis, store)
    };
    let state = restore(&[1, 2]).0.finish().unwrap();
    let committee = Committee(Vec::new());
    let founding = Genesis { time: Timestamp(0), committee, catalogue: catalogue.hash(), tries: state.tries() };
    let header = Header { state: state.root(), ..founding.header() };
    for ids in [&[1, 2][..], &[1], &[1, 3], &[1, 2, 3]] {
        let (genesis, store) = restore(ids);
        let is_accepted = genesis.finish_as(&header, &[]).is_ok();
        let is_saved = Database::open(store, MemoryBudget::of_cache(1 << 20)).is_ok();
        assert_eq!([is_accepted, is_saved], [ids == [1, 2]; 2], "{ids:?}");
    }
}

/// A large committee's certificate does not fit in the superblock. Each save must spare the last one's until it is durable.
#[test]
fn a_certificate_of_any_size_is_saved_with_the_state() {
    let (store, scratch) = (Arc::new(MemoryStore::default()), tempfile::tempdir().unwrap());
    StateBuilder::new(store.clone(), troth_sql::Schema::new().finish(), scratch.path()).unwrap().finish().unwrap();
    let open = |store| Database::open(store, MemoryBudget::of_cache(1 << 20)).unwrap().0;
    let (mut store, mut last) = (store, Vec::new());
    for (n, bytes) in (1..).zip([600, 3600, 40_000, 40_000, 0, 3000, 3600]) {
        let certificate = vec![n; bytes];
        for writes in 0.. {
            let copy = Arc::new(store.after_power_loss(0));
            let database = open(copy.clone());
            copy.fail_after(writes, troth_trie::Fault::Full);
            let is_saved = database.save_checkpoint(database.checkpoint(), &certificate).is_ok();
            let found = open(Arc::new(copy.after_power_loss(writes as u64))).certificate().to_vec();
            assert!(found == certificate || !is_saved && found == last, "{bytes} bytes became {}", found.len());
            if is_saved {
                (store, last) = (copy, certificate);
                break;
            }
        }
    }
}
