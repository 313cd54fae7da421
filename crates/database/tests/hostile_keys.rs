//! A member chooses the keys of its rows, and with them the shape of every index. That must not let it fill the memory
//! of every server, which would stop them all together.

use peak_alloc::PeakAlloc;
use std::sync::Arc;
use troth_database::{Database, MemoryBudget, Quota, StateBuilder};
use troth_model::{Committee, Genesis, Header, SecretKey, Statement, Timestamp, Transaction, Value};
use troth_trie::DiskStore;

#[global_allocator]
static ALLOCATOR: PeakAlloc = PeakAlloc;

/// Each schema, and how many of its indexes hold a payment.
const SCHEMAS: [(&str, u8); 2] = [
    (include_str!("../../cli/src/cluster/default_schema_of_rules_1.sql"), 3),
    (include_str!("../../../examples/openhand/schema.sql"), 9),
];
const BUDGET: MemoryBudget = MemoryBudget { cache_bytes: 0, server_bytes: u64::MAX, lent_bytes: 0 };
/// A memo of this length gives its row half the weight of a segment.
const LONG_MEMO_BYTES: usize = 32_700;
/// A large row counts as one ordinary row for every so many bytes.
const BYTES_PER_ROW: usize = 128;
/// The aim for honest rows, with their tails, is 25 bytes in three indexes.
const FIXED_BYTES_PER_ROW_AND_INDEX_MAX: f64 = 25.0 / 3.0;
const GROUPS: i64 = 40;

/// An entry's id, and the length of its memo.
type Entry = (i64, usize);

/// A payment, which every index holds. Every other column is the same in all rows, so the ids shape all indexes alike.
fn row((id, memo_bytes): Entry) -> Vec<Value> {
    let numbers = [id, 0, 0, 1, 1, 1_700_000_000, 0, 0, 0].map(Value::Int);
    numbers.into_iter().chain(["a".repeat(memo_bytes).as_str().into()]).collect()
}

fn short(ids: impl IntoIterator<Item = i64>) -> Vec<Entry> {
    ids.into_iter().map(|id| (id, 0)).collect()
}

/// Each of these ids forks from the lesser ones at a bit of its own.
fn teeth(bits: std::ops::Range<i64>) -> Vec<Entry> {
    short(bits.map(|bit| 1 << bit))
}

/// Writes `group` under each of some prefixes, and returns the memory that cannot be parked, for each row.
fn fixed_bytes_per_row(schema_sql: &str, name: &str, group: &[Entry]) -> f64 {
    let mut schema = troth_sql::Schema::new();
    schema.read(schema_sql).unwrap();
    let catalogue = schema.finish().with_quotas();
    let [funds, entries] = ["funds", "entries"].map(|name| catalogue.find(name).unwrap().0);
    let folder = tempfile::tempdir().unwrap();
    let store = Arc::new(DiskStore::open(&folder.path().join("state")).unwrap());
    let key = SecretKey::from_seed([1; 32]);
    let mut genesis = StateBuilder::new(store.clone(), catalogue, folder.path()).unwrap();
    genesis.add_key(0, key.public()).unwrap();
    genesis.add_quotas(|_| Quota::UNREACHABLE).unwrap();
    genesis.insert(funds, [0.into(), 0.into(), "".into(), 0.into()]).unwrap();
    genesis.finish().unwrap();

    let open = || {
        let before = ALLOCATOR.current_usage();
        let opened = Database::open(store.clone(), BUDGET).unwrap();
        (ALLOCATOR.current_usage().saturating_sub(before) as u64, opened)
    };
    let (heap_before, (database, mut state)) = open();
    let before = database.usage();
    let file_bytes = || std::fs::metadata(folder.path().join("state").join(DiskStore::FILE_NAME)).unwrap().len();
    let file_before = file_bytes();
    let committee = Committee(vec![key.public()]);
    let first = Genesis { time: Timestamp(0), committee, catalogue: state.catalogue().hash(), tries: state.tries() };
    let mut units = 0;
    for prefix in 0..GROUPS {
        let rows = group.iter().map(|&(id, memo_bytes)| row((prefix << 50 | id, memo_bytes))).collect();
        let statements = vec![Statement::Insert { table: entries, rows }];
        let salt = i128::from(prefix).to_be_bytes();
        let parent = Header { height: state.height(), ..first.header() };
        let transaction =
            Transaction { signer: key.public(), salt, expiry: Timestamp(60_000), reads: None, statements };
        let executed =
            database.execute(&state, &parent, Timestamp(1), &[transaction.sign(parent.network, &key)]).unwrap();
        units += executed.work[&0];
        state = executed.state;
        database.finalize(&state, &Header { height: state.height(), ..parent });
    }
    database.save().unwrap();
    assert!(state.versions().unwrap() > GROUPS as u64 * group.len() as u64, "{name}: some rows were rejected");
    drop((database, state));

    let (heap, (database, state)) = open();
    let fixed_bytes = database.usage().fixed_bytes - before.fixed_bytes;
    let counted_bytes = fixed_bytes + database.usage().resident_bytes - before.resident_bytes;
    let heap_bytes = heap.saturating_sub(heap_before);
    let rows = GROUPS as usize * group.iter().map(|(_, memo_bytes)| 1 + memo_bytes / BYTES_PER_ROW).sum::<usize>();
    let per_row = fixed_bytes as f64 / rows as f64;
    let per_unit = fixed_bytes as f64 / units as f64;
    println!(
        "{name}: {per_row:.1} bytes a row, {per_unit:.3} a work unit; {counted_bytes} counted, {heap_bytes} allocated"
    );
    assert!(heap_bytes <= counted_bytes + counted_bytes / 8, "{name}: the budget counts too little");
    let (charged, disk_bytes) = (state.used_quota(0).unwrap(), file_bytes() - file_before);
    let most = troth_database::most_memory_for(state.catalogue(), charged);
    println!(
        "{name}: {charged} bytes of quota took {fixed_bytes} of at most {most} in memory, and {disk_bytes} on disk"
    );
    assert!(fixed_bytes <= most, "{name}: a quota takes more memory than a server expects");
    assert!(
        disk_bytes <= charged * Quota::DISK_BYTES_PER_BYTE,
        "{name}: a quota takes more disk than a server expects"
    );
    per_row
}

/// This is one test, since it reads the allocator's total.
#[test]
fn no_choice_of_keys_takes_much_more_memory_than_ordinary_rows_may() {
    // A pool's other threads would allocate for themselves whenever they first ran, and that would count as the rows'.
    rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build_global().unwrap();
    let long = vec![(0, LONG_MEMO_BYTES), (1, LONG_MEMO_BYTES)];
    let full = short(0..512);
    let thick_teeth = |rows: i64| short((10..50).flat_map(|bit| (0..rows).map(move |low| 1 << bit | low)));
    // Each pair of subtrees has four teeth above it too, which is the most that stay in the interior.
    let pair = [full.clone(), teeth(9..13)].concat();
    let pair = [pair.clone(), pair.iter().map(|&(id, memo)| (1 << 13 | id, memo)).collect(), teeth(14..18)].concat();
    let groups = [
        ("sequential ids", full.clone()),
        ("a comb above two long rows", [long, teeth(1..49)].concat()),
        ("a comb above short rows", [full.clone(), teeth(9..50)].concat()),
        ("teeth of 32 rows", [full.clone(), thick_teeth(32)].concat()),
        ("teeth of 52 rows", [full, thick_teeth(52)].concat()),
        ("combs just too short to be stored as one", pair),
    ];
    for (schema, indexes) in SCHEMAS {
        let measured = groups.each_ref().map(|(name, group)| (name, fixed_bytes_per_row(schema, name, group)));
        for (name, per_row) in measured {
            let most = FIXED_BYTES_PER_ROW_AND_INDEX_MAX * f64::from(indexes);
            assert!(per_row <= most, "{name}: {per_row:.1} bytes a row in {indexes} indexes");
        }
        // The first release allowed Openhand's schema 25 bytes in all. With nine indexes that is expected to fail.
        let keeps_first_limit = measured.iter().all(|&(_, per_row)| per_row <= 25.0);
        assert_eq!(keeps_first_limit, indexes == 3, "G86 in the README is out of date: {measured:?}");
    }
}
