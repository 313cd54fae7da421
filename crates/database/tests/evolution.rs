//! A state whose catalogue has changed is still a function of its rows, and its store still opens.

use std::sync::Arc;
use troth_database::{Chunk, ChunkError, Database, MemoryBudget, Quota, Snapshot, State, StateBuilder};
use troth_model::{
    Catalogue, Column, Committee, Genesis, Header, IndexState, Rules, SecretKey, TableId, Timestamp, Transaction, Type,
};
use troth_sql::{Command, Schema};
use troth_trie::{Fault, MemoryStore};

const FIRST: &str = "CREATE TABLE a (id BIGINT PRIMARY KEY, m BIGINT, n BIGINT); CREATE INDEX ON a (m);
    CREATE TABLE b (id BIGINT PRIMARY KEY, n BIGINT);";
const ADDED: &str = "CREATE INDEX ON a (n); CREATE INDEX ON b (n); CREATE TABLE c (id BIGINT PRIMARY KEY)";
const A: usize = 3;
const QUOTAS: usize = 5;

fn parse(text: &str) -> Catalogue {
    let mut schema = Schema::with_rules(Rules::V1);
    schema.read(text).unwrap();
    schema.finish()
}

/// It drops one index of `a` and starts another, and adds an index to `b`, a column to the quotas, and a table.
fn evolved() -> Catalogue {
    let mut tables = parse(&[FIRST, ADDED].concat()).with_quotas().tables().to_vec();
    tables.swap(QUOTAS, QUOTAS + 1);
    tables[QUOTAS].add_column(Column::optional("added", Type::Integer));
    tables[A].indexes[1].state = IndexState::Dropped;
    tables[A].indexes[2].state = IndexState::Building;
    parse(FIRST).with_quotas().evolve(Rules::V2, tables).unwrap()
}

fn key() -> SecretKey {
    SecretKey::from_seed([1; 32])
}

fn load(catalogue: Catalogue) -> Arc<MemoryStore> {
    let store = Arc::new(MemoryStore::default());
    let mut builder = StateBuilder::new(store.clone(), catalogue, &std::env::temp_dir()).unwrap();
    builder.add_key(0, key().public()).unwrap();
    builder.add_quotas(|_| Quota::UNREACHABLE).unwrap();
    for id in 0..3000i64 {
        builder.insert(TableId(A as u16), [id.into(), (id % 100).into(), (id % 50).into()]).unwrap();
    }
    builder.finish().unwrap();
    store
}

fn open(store: impl Into<Arc<MemoryStore>>) -> (Database, State) {
    Database::open(store.into(), MemoryBudget::of_cache(1 << 20)).unwrap()
}

/// Executes and finalises a block of one transaction.
fn commit(database: &Database, state: &State, statements: &[&str]) -> State {
    let catalogue = state.catalogue();
    let founding = Genesis {
        time: Timestamp(0),
        committee: Committee(Vec::new()),
        catalogue: catalogue.hash(),
        tries: state.tries(),
    };
    let parent = Header { height: state.height(), ..founding.header() };
    let bind = |sql: &&str| match troth_sql::parse(sql, &[], catalogue).unwrap() {
        Command::Write(writes) => writes.statements,
        _ => panic!("{sql} is not a write"),
    };
    let statements = statements.iter().flat_map(bind).collect();
    let transaction =
        Transaction { signer: key().public(), salt: [0; 16], expiry: Timestamp(9), reads: None, statements };
    let executed = database.execute(state, &parent, Timestamp(1), &[transaction.sign(parent.network, &key())]).unwrap();
    assert_eq!(executed.left_out, []);
    database.finalize(&executed.state, &Header { height: executed.state.height(), ..parent });
    executed.state
}

#[test]
fn a_changed_state_is_that_of_a_bulk_load_and_keeps_its_quotas() {
    let (_, first) = open(load(parse(FIRST).with_quotas()));
    let changed = first.with_catalogue(evolved()).unwrap();
    assert_eq!(changed.root(), open(load(evolved())).1.root());
    assert_eq!([first.rules(), changed.rules()], [Rules::V1, Rules::V2]);
    assert_eq!(changed.quota(0), Ok(Some(Quota::UNREACHABLE)));
}

#[test]
fn a_snapshot_derives_an_index_that_has_been_dropped_since_and_can_be_updated_to_the_new_catalogue() {
    let (_, first) = open(load(parse(FIRST).with_quotas()));
    let changed = first.with_catalogue(evolved()).unwrap();
    let (store, budget) = (Arc::new(MemoryStore::default()), MemoryBudget::of_cache(0));
    for (wanted, begin) in [&first, &changed].into_iter().zip([Snapshot::begin, Snapshot::update]) {
        let (committee, catalogue) = (Committee(Vec::new()), wanted.catalogue());
        let header =
            Genesis { time: Timestamp(0), committee, catalogue: catalogue.hash(), tries: wanted.tries() }.header();
        let mut snapshot = begin(store.clone(), budget, catalogue.clone(), (header, Vec::new())).unwrap();
        for range in snapshot.missing() {
            let bytes = changed.chunk(&range, wanted.height(), Chunk::BUDGET_BYTES_MAX).unwrap().unwrap();
            match Chunk::verify(&range, wanted.height(), changed.root(), changed.catalogue(), &bytes) {
                Err(ChunkError::Dropped) => {}
                chunk => snapshot.apply(vec![chunk.unwrap()]).unwrap(),
            }
        }
        snapshot.finish(&[]).unwrap();
        assert_eq!(open(store.clone()).1.root(), wanted.root());
    }
}

#[test]
fn a_write_finds_its_rows_though_the_index_that_suits_it_is_not_ready() {
    for (sql, rows) in [("UPDATE a SET n = -1 WHERE m = 7", 30), ("UPDATE a SET m = -1 WHERE n = 7", 60)] {
        let (database, state) = open(load(evolved()));
        let added = commit(&database, &state, &[sql]).versions().unwrap() - state.versions().unwrap();
        // The block also adds a receipt, a header and a version of the member's quota.
        assert_eq!(added, rows + 3, "{sql}");
    }
}

#[test]
#[should_panic = "a ready index holds every row"]
fn an_index_that_lacks_rows_cannot_become_ready() {
    let mut tables = evolved().tables().to_vec();
    tables[A].indexes[2].state = IndexState::Ready;
    _ = open(load(evolved())).1.with_catalogue(evolved().evolve(Rules::V2, tables).unwrap());
}

#[test]
fn a_power_cut_leaves_the_old_catalogue_with_the_old_rows_or_the_new_with_the_new() {
    for fault in [Fault::Full, Fault::FailedSync, Fault::Halt] {
        cut_the_power_at_each_write(fault);
    }
}

fn cut_the_power_at_each_write(fault: Fault) {
    let store = load(parse(FIRST).with_quotas());
    for writes in 0.. {
        let copy = Arc::new(store.after_power_loss(0));
        let (database, old) = open(copy.clone());
        let statements = ["INSERT INTO b VALUES (1, 2)", "INSERT INTO c VALUES (3)", "DELETE FROM a WHERE m = 7"];
        let new = commit(&database, &old.with_catalogue(evolved()).unwrap(), &statements);
        assert_eq!(new.versions().unwrap(), old.versions().unwrap() + 2 + 3);
        copy.fail_after(writes, fault);
        let is_saved = database.save().is_ok();
        for seed in 0..32 {
            let root = open(copy.after_power_loss(seed)).1.root();
            assert!(root == new.root() || !is_saved && root == old.root(), "after {writes} writes, with seed {seed}");
        }

        let survivor = Arc::new(copy.after_power_loss(writes as u64));
        let (database, found) = open(survivor.clone());
        assert!(found.root() == new.root() || !is_saved && found.root() == old.root(), "after {writes} writes");
        if is_saved {
            let next = commit(&database, &found, &["UPDATE b SET n = 3 WHERE n = 2"]);
            database.save().unwrap();
            assert_eq!(open(survivor.after_power_loss(0)).1.root(), next.root());
            break;
        }
    }
}
