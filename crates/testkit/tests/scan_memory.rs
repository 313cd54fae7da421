//! The memory that a scan holds. This test has a binary to itself, because it measures the whole process.

use peak_alloc::PeakAlloc;
use troth_model::{Datum, Ending, TableId, Value};
use troth_testkit::TestChain;

#[global_allocator]
static ALLOCATOR: PeakAlloc = PeakAlloc;

fn peak_mebibytes(work: impl FnOnce()) -> usize {
    let before = ALLOCATOR.current_usage();
    ALLOCATOR.reset_peak_usage();
    work();
    ALLOCATOR.peak_usage().saturating_sub(before) >> 20
}

/// With a larger table of this kind, an independent review made a query hold 1.4 GB and a transaction 3.4 GB.
#[test]
fn a_scan_that_opens_every_segment_and_reads_no_row_does_not_hold_them_all() {
    // Each segment is two large rows, with 0 and 10. Its bounds include 5, so it has to be opened.
    let schema = "CREATE TABLE t (id BIGINT, n BIGINT, memo TEXT, PRIMARY KEY (id) INCLUDE (n))";
    let memo = "a".repeat(30_000);
    let mut test_chain = TestChain::with_rows(schema, |genesis| {
        let row = |id: i64| [id.into(), if id % 4000 == 1 { 5 } else { id % 2 * 10 }.into(), memo.as_str().into()];
        (0..10_000).try_for_each(|id| genesis.insert(TableId(3), row(id)))
    })
    .unwrap();

    let found = [1, 4001, 8001].map(|id| vec![Datum::Integer(id)]);
    let query =
        peak_mebibytes(|| assert_eq!(test_chain.select("SELECT id FROM t WHERE n = 5 ORDER BY id").rows, found));
    let delete = peak_mebibytes(|| assert_eq!(test_chain.write(1, "DELETE FROM t WHERE n = 5"), Ending::Committed));
    assert!(query < 220 && delete < 32, "{query} {delete}");
    drop(test_chain);
    combs_are_paged_and_released();
}

/// Each path is as long as keys allow, and its teeth are as large as those of a comb can be.
fn combs_are_paged_and_released() {
    const DEPTH: usize = 2000;
    let key = |path: u8, bit: usize| [vec![path], vec![0xff; bit / 8], vec![!(0x80 >> (bit % 8))]].concat();
    let keys = Vec::from_iter((1..=12).flat_map(|path| (0..DEPTH).map(move |bit| key(path, bit))));
    let memo = "a".repeat(6000);
    let mut test_chain = TestChain::with_rows("CREATE TABLE t (id BYTEA PRIMARY KEY, memo TEXT)", |genesis| {
        keys.iter().try_for_each(|key| genesis.insert(TableId(3), [Value::Bytes(key.clone()), memo.as_str().into()]))
    })
    .unwrap();

    let query = peak_mebibytes(|| assert_eq!(test_chain.select("SELECT id FROM t ORDER BY id").rows.len(), keys.len()));
    let delete = "DELETE FROM t WHERE id < '\\x02' AND memo = ''";
    let delete = peak_mebibytes(|| assert_eq!(test_chain.write(1, delete), Ending::Committed));
    assert!(query < 220 && delete < 64, "{query} {delete}");
}
