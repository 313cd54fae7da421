//! A member chooses the keys that a job copies. A block of steps must fit well within a server's reserve whatever they are.

use peak_alloc::PeakAlloc;
use rustix::time::{ClockId, clock_gettime};
use std::{sync::Arc, time::Duration};
use troth_database::MemoryBudget;
use troth_model::{Approval, Ending, Governance, Quota, Rules, Statement, Value};
use troth_testkit::TestChain;
use troth_trie::DiskStore;

#[global_allocator]
static ALLOCATOR: PeakAlloc = PeakAlloc;

/// The least memory that a server divides, and its share for the cache.
const BUDGET: MemoryBudget = MemoryBudget { cache_bytes: 19_000_000, server_bytes: 512_000_000, lent_bytes: 0 };
const STEPS: u64 = Rules::NEWEST.block_work_max / Rules::NEWEST.job_step_work;
/// A third of the reserve for the worst block.
const PEAK_MB_MAX: usize = 70;
const NARROW: &str = "CREATE TABLE t (id BIGINT PRIMARY KEY, k BIGINT NOT NULL)";
const TEXT: &str = "CREATE TABLE t (id BIGINT PRIMARY KEY, k TEXT)";
const INDEX: &str = "CREATE INDEX ON t (k)";
const VIEW: &str = "CREATE MATERIALIZED VIEW v AS SELECT k, count(*) FROM t GROUP BY 1";

fn scattered(n: i64) -> i64 {
    n.wrapping_mul(0x1e37_79b9_7f4a_7c15) & i64::MAX
}

/// Each of `depth` such texts forks from the others at a bit of its own.
fn tooth(n: i64, depth: i64) -> Value {
    let last = char::from(b'@' | 1 << (n % depth % 6));
    format!("{:04}{}{last}", n / depth, "@".repeat((n % depth / 6) as usize)).as_str().into()
}

fn pass(chain: &mut TestChain, change: &str) {
    let proposing = chain.statements(&format!("PROPOSE 'A title' AS $$ {change} $$"));
    let proposing = chain.sign(&TestChain::key(0), proposing);
    chain.commit(std::slice::from_ref(&proposing));
    let receipt = chain.receipt(proposing.id()).unwrap();
    let id = receipt.proposal.unwrap_or_else(|| panic!("{receipt:?}"));
    let approvals = Vec::from_iter((0..30).map(|member| format!("'{}'", Approval::new(&TestChain::key(member), id))));
    for sql in [format!("APPROVE '{id}' SIGNED BY {}", approvals.join(", ")), format!("ENACT '{id}'")] {
        assert_eq!(chain.write(0, &sql), Ending::Committed);
    }
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap()
}

/// Executes a full block of the job's steps, and returns the memory that it took, in MB.
fn peak_of_job(name: &str, schema_sql: &str, change: &str, rows: i64, row: impl Fn(i64) -> Vec<Value>) -> usize {
    let mut schema = troth_sql::Schema::with_rules(Rules::NEWEST);
    schema.read(schema_sql).unwrap();
    let (catalogue, folder) = (schema.finish().with_quotas_and_governance(), tempfile::tempdir().unwrap());
    let (table, store) = (catalogue.find("t").unwrap().0, Arc::new(DiskStore::open(&folder.path().join("s")).unwrap()));
    TestChain::load(catalogue, store.clone(), folder.path(), |genesis| {
        (0..rows).try_for_each(|n| genesis.insert(table, row(n)))?;
        genesis.add_quotas(|_| Quota::UNREACHABLE)
    })
    .unwrap();
    let mut chain = TestChain::open(store, BUDGET).unwrap();
    pass(&mut chain, change);
    let step = vec![Statement::Govern(Governance::AdvanceJob)];
    let block = Vec::from_iter((0..STEPS).map(|_| chain.sign(&TestChain::key(2), step.clone())));
    let (before, began) = (ALLOCATOR.current_usage(), cpu_time());
    ALLOCATOR.reset_peak_usage();
    let time = chain.header().time.after(TestChain::BLOCK_INTERVAL);
    let work = chain.database.execute(chain.state(), chain.header(), time, &block).unwrap().total_work();
    let (peak, took) = ((ALLOCATOR.peak_usage() - before) / 1_000_000, cpu_time() - began);
    println!("{name}: {work} units, {} ns for each, {peak} MB", took.as_nanos() / u128::from(work));
    assert!(work > 2 * Rules::NEWEST.job_step_work, "{name}: the job has too little to do");
    peak
}

/// This is one test, since it reads the allocator's total.
#[test]
fn no_choice_of_keys_makes_a_block_of_steps_take_much_memory() {
    // Each thread holds a few segments, so the figures would otherwise depend on the machine.
    rayon::ThreadPoolBuilder::new().num_threads(3).build_global().unwrap();
    let numbers = Vec::from_iter((0..100).map(|n| format!("c{n}")));
    let wide = format!("CREATE TABLE t (id BIGINT PRIMARY KEY, k BIGINT, {} BIGINT)", numbers.join(" BIGINT, "));
    let including = format!("{INDEX} INCLUDE ({})", numbers[..30].join(", "));
    let wide_row = |n: i64| Vec::from_iter((0..102).map(|c| Value::Int(if c < 2 { n } else { scattered(n + c) })));
    let peaks = [
        peak_of_job("short rows", NARROW, INDEX, 400_000, |n| vec![n.into(), scattered(n).into()]),
        peak_of_job("long chains", TEXT, INDEX, 60_000, |n| vec![n.into(), tooth(n, 2400)]),
        peak_of_job("wide rows", &wide, &including, 20_000, wide_row),
        peak_of_job("a group for each row", NARROW, VIEW, 100_000, |n| vec![n.into(), scattered(n).into()]),
        peak_of_job("few groups", NARROW, VIEW, 200_000, |n| vec![n.into(), (n % 50).into()]),
    ];
    assert!(peaks.iter().all(|&peak| peak < PEAK_MB_MAX), "{peaks:?}");
}
