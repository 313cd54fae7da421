//! How long a unit of work takes, for honest transactions and for the worst that we could think of.
//!
//!     RAYON_NUM_THREADS=1 cargo run --release -p troth-lab --example work [CACHE_MIB]
//!
//! Each line is one block, executed on the same state: its best time of three, hashing included.

use std::{sync::Arc, time::Instant};
use troth_database::{Genesis, GenesisError};
use troth_lab::{
    Solo,
    openhand::{SCHEMA, SOLVENCY},
    workload::{Entry, Ledger, Scale},
};
use troth_model::{ColumnId, Condition, Height, Range, Reads, SignedTransaction, Transaction, Value};
use troth_sql::Schema;
use troth_trie::DiskStore;

const ROWS: u64 = 1_000_000;

fn main() {
    let cache_mib: u64 = std::env::args().nth(1).map_or(256, |mib| mib.parse().expect("a number of MiB"));
    let (ledger, folder) = (Ledger::new(1, Scale::full(ROWS)), tempfile::tempdir().expect("a folder"));
    let mut schema = Schema::new();
    [SCHEMA, SOLVENCY, &awkward_tables()].iter().for_each(|text| schema.read(text).expect("it is valid"));
    let store = Arc::new(DiskStore::open(folder.path()).expect("a store"));
    let fill = |genesis: &mut Genesis| fill(genesis, &ledger);
    let mut solo = Solo::found(schema.finish(), store, folder.path(), cache_mib << 20, fill).expect("a first state");

    println!("{:40} {:>9} {:>7} {:>9}", "block", "work", "ms", "ns a unit");
    let honest = (0..1000).map(|n| ledger.write(n)).map(|write| (write.entry().charity as u8, write.sql()));
    let block = Vec::from_iter(honest.map(|(member, sql)| sign(&mut solo, member, &sql)));
    time(&solo, "1,000 ordinary writes", &block);
    let guard = "ASSERT (SELECT sum(amount) FILTER (WHERE kind = 'donation') \
                 - sum(amount) FILTER (WHERE kind = 'payment') FROM entries WHERE fund = 0) >= 1";
    let block = Vec::from_iter((0..1000).map(|n| sign(&mut solo, 0, &format!("{guard}; {}", entries(n..n + 1)))));
    time(&solo, "1,000 guarded payments, one fund", &block);
    let block = Vec::from_iter((0..5000).map(|_| sign(&mut solo, 0, "")));
    time(&solo, "5,000 empty transactions", &block);

    for (name, sql) in transactions() {
        let transaction = sign(&mut solo, 0, &sql);
        time(&solo, name, &[transaction]);
    }
    let table = solo.catalogue().find("entries").expect("it is declared").0;
    let range = Range { table, condition: Condition::equal(ColumnId(2), Value::Int(-1)), last: None };
    let reads = Some(Reads { height: Height(0), ranges: vec![range; 20_000] });
    let reader = Transaction { reads, ..sign(&mut solo, 0, "").transaction() };
    time(&solo, "20,000 conflict checks", &[reader.sign(solo.network.id, &Solo::key(0))]);
}

fn transactions() -> Vec<(&'static str, String)> {
    let scan = |condition: &str| format!("DELETE FROM entries WHERE {condition}");
    let by_id = |n| format!("DELETE FROM entries WHERE id = {} AND memo = ''", scattered(n) % ROWS);
    let sum = |n| format!("ASSERT (SELECT sum(amount) FROM entries WHERE fund = {}) > 0", n % 2000);
    let wide = |n| format!("({}, {})", scattered(n), list(0..100, ",", |column| scattered(n + column).to_string()));
    let deep = |bit: u64| format!("x'{}'", hex::encode(deep_key(bit as usize)));
    let touch_deepest = format!("UPDATE deep SET n = n + 1 WHERE id = {}; DELETE FROM deep WHERE id < x''", deep(3999));
    vec![
        ("5,000 rows in one INSERT", entries(0..5000)),
        ("UPDATE of scattered rows", "UPDATE entries SET party = party + 1 WHERE fund = 40".into()),
        ("rows by id", list(0..12_000, ";", by_id)),
        ("full scan", scan("memo = ''")),
        ("full scan, 15 terms", scan(&list(0..7, " OR ", |n| format!("country + {n} = -1")))),
        ("full scan, 1,000 comparisons", scan(&list(0..1000, " OR ", |n| format!("memo = '{n}'")))),
        ("full scan, 1,000 divisions", scan(&list(0..1000, " OR ", |n| format!("at * at / {} = 0", n + 1)))),
        ("full scan, LIKE", scan("memo LIKE '%___________x'")),
        (
            "scattered IN",
            scan(&format!("id IN ({}) AND memo = ''", list(0..40_000, ",", |n| (scattered(n) % ROWS).to_string()))),
        ),
        ("guards on every fund", list(0..8000, ";", sum)),
        (
            "insert, then scan, again and again",
            list(0..3000, ";", |n| entries(n..n + 1) + "; DELETE FROM entries WHERE fund = -1"),
        ),
        ("long rows, LIKE", format!("DELETE FROM long WHERE body LIKE '%{}b'", "a".repeat(200))),
        ("long rows, compared", format!("DELETE FROM long WHERE {}", list(0..1000, " OR ", |_| "body < twin".into()))),
        ("long rows, rewritten", "UPDATE long SET n = n + 1".into()),
        ("long text, copied", format!("UPDATE checked SET note = '{}'", "a".repeat(60_000))),
        ("31 indexes of 100 columns, written", format!("INSERT INTO wide VALUES {}", list(5000..5500, ",", wide))),
        ("31 indexes of 100 columns, rewritten", "UPDATE wide SET c0 = c0 + 1 WHERE id < 100000000".into()),
        ("100 summarised columns, scanned", list(0..100, ";", |_| "DELETE FROM wide WHERE c0 + c1 = -1".into())),
        ("200 CHECKs", list(0..10, ";", |_| "UPDATE checked SET n = n + 1".into())),
        ("a path of 4,000 nodes, redone", list(0..400, ";", |_| touch_deepest.clone())),
        (
            "a path of 4,000 nodes, followed",
            list(0..800, ";", |_| format!("DELETE FROM deep WHERE id = {} AND n = -1", deep(3999))),
        ),
    ]
}

fn awkward_tables() -> String {
    let columns = list(0..100, ",", |n| format!("c{n} BIGINT"));
    let index = |n: u64| format!("CREATE INDEX wide_{n} ON wide ({});", list(0..8, ",", |k| format!("c{}", n + k)));
    format!(
        "CREATE TABLE long (id BIGINT PRIMARY KEY, n BIGINT, body TEXT, twin TEXT);
         CREATE TABLE deep (id BYTEA PRIMARY KEY, n BIGINT);
         CREATE TABLE checked (id BIGINT PRIMARY KEY, n BIGINT, note TEXT, {});
         CREATE TABLE wide (id BIGINT, {columns}, PRIMARY KEY (id) INCLUDE ({})); {}",
        list(0..200, ",", |n| format!("CHECK (n * n / {} <> -1)", n + 1)),
        list(0..100, ",", |n| format!("c{n}")),
        list(0..31, "", index),
    )
}

fn fill(genesis: &mut Genesis, ledger: &Ledger) -> Result<(), GenesisError> {
    let mut insert = |table: &str, mut rows: &mut dyn Iterator<Item = Vec<Value>>| {
        let table = genesis.catalogue().find(table).expect("it is declared").0;
        Iterator::try_for_each(&mut rows, |row| genesis.insert(table, row))
    };
    let text = Value::Bytes(vec![b'a'; 30_000]);
    insert("funds", &mut ledger.funds().map(|fund| fund.values()))?;
    insert("entries", &mut (0..ROWS).map(|id| Entry::values(&ledger.entry(id))))?;
    insert("long", &mut (0..1000).map(|id| vec![id.into(), 0.into(), text.clone(), text.clone()]))?;
    insert("deep", &mut (0..4000).map(|bit| vec![Value::Bytes(deep_key(bit)), 0.into()]))?;
    insert("checked", &mut (0..20_000).map(|id| vec![id.into(), 1_000_000_000.into(), Value::Null]))?;
    insert("wide", &mut (0..4000).map(|n| (n..=n + 100).map(|n| (scattered(n) as i64).into()).collect()))
}

fn time(solo: &Solo, name: &str, block: &[SignedTransaction]) {
    let run = |_| {
        let (began, time) = (Instant::now(), solo.header().time.after(Solo::BLOCK_INTERVAL));
        let executed = solo.database.execute(solo.state(), solo.header(), time, block).expect("the store works");
        (began.elapsed().as_secs_f64(), executed.work.values().sum::<u64>())
    };
    let (seconds, work) = (0..3).map(run).min_by(|a, b| a.0.total_cmp(&b.0)).expect("there are three");
    println!("{name:40} {work:9} {:7.1} {:9.0}", seconds * 1e3, seconds * 1e9 / work as f64);
}

fn sign(solo: &mut Solo, member: u8, sql: &str) -> SignedTransaction {
    solo.sign(&Solo::key(member), solo.statements(sql))
}

/// Payments from fund 0, each far from the others in every index.
fn entries(numbers: std::ops::Range<u64>) -> String {
    let row = |n| {
        let (id, amount, at) = (ROWS + n, 1 + scattered(n) % 10_000, 1_798_400_000 + scattered(n) % 200_000);
        format!("({id}, 0, 0, 'payment', {amount}, {at}, {}, 1, 1, 'pumps')", scattered(n) % 4000)
    };
    format!("INSERT INTO entries VALUES {}", list(numbers, ",", row))
}

/// All ones, up to this bit. Together such keys make one long path.
fn deep_key(bit: usize) -> Vec<u8> {
    [vec![0xff; bit / 8], vec![!(0x80 >> (bit % 8))]].concat()
}

fn scattered(n: u64) -> u64 {
    n.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 34
}

fn list(numbers: std::ops::Range<u64>, between: &str, item: impl Fn(u64) -> String) -> String {
    Vec::from_iter(numbers.map(item)).join(between)
}
