//! What would harm only a narrow machine: a `usize` of 32 bits, 1 MiB of stack and 4 GiB of addresses.
//! These tests are aimed at the wasm build, which takes part through [`twin`].

use crate::*;
use troth_client::{Error, Limits};
use troth_model::{
    Datum, Era, Freshness, Height, Nonce, Reply, Request, Table, TableId, TrieId,
    proof::NODES_MAX,
    row, seal, state,
    wire::{self, Reader},
};
use troth_testkit::{TestClient, forgery::specimen::QUESTIONS, wasm_twin};

const WRAP: u64 = 1 << 32;
const ONLY_TABLE: TableId = TableId(3);

/// Takes each place for a length. It becomes a varint that 32 bits would cut back to what it was, one that would carry
/// a pointer round the end of memory, and Borsh counts whose size in bytes would wrap.
fn each_length_widened(bytes: &[u8], from: usize) -> impl Iterator<Item = Vec<u8>> {
    (from..bytes.len()).flat_map(move |at| {
        let (before, mut after) = (&bytes[..at], Reader(&bytes[at..]));
        let varint = |n: u64| {
            let mut varint = Vec::new();
            wire::put_varint(&mut varint, n);
            varint
        };
        let lengths = after.varint().into_iter().flat_map(|n| [n ^ WRAP, WRAP - 1]).filter(|&n| n >= WRAP - 1);
        let counts = [u32::MAX, 1 << 27].into_iter().filter_map(move |n| Some((n, bytes.get(at + 4..)?)));
        let counts = counts.map(move |(n, after)| [before, &n.to_le_bytes(), after].concat());
        lengths.map(move |n| [before, &varint(n), after.0].concat()).chain(counts).filter(move |one| one != bytes)
    })
}

#[test]
fn no_length_in_a_proof_is_cut_down_to_32_bits() {
    for sql in QUESTIONS {
        let (query, honest) = asked(sql);
        let has_last = honest.pieces.iter().any(|piece| piece.head.last.is_some());
        for forged in each_length_widened(&honest.encode(), Reply::head(&honest.header, &honest.certificate).len()) {
            assert!(INSIDER.check(&query, &forged).is_err() || has_last, "{sql}");
        }
    }
}

/// The bare verifier only decodes the reading and the lineage, so some of these change nothing that it finds.
#[test]
fn nor_is_one_in_a_reading_a_certificate_a_catalogue_or_a_lineage() {
    let (query, freshness) = (asked("SELECT * FROM nothing").0, Freshness::Nonce(Nonce([1; 32])));
    let request = Request { catching_up: true, freshness, ..Request::new(Height(1), Default::default(), query) };
    let bytes = TEST_CHAIN.serve(&request, TestChain::FOUNDED).unwrap();
    let reply = Reply::decode(&bytes).unwrap();
    assert!(reply.reading.is_some() && !reply.catalogue.is_empty() && !reply.lineage.is_empty());
    let refused = each_length_widened(&bytes, 0).filter(|forged| INSIDER.check(&request.query, forged).is_err());
    assert!(refused.count() > 3 * (reply.certificate.len() + reply.catalogue.len()));
}

/// The error if the SQL is refused. The wasm phone must refuse it in the same words, after at most one request for the schema.
fn select(sql: &str) -> Result<Vec<Vec<Datum>>, String> {
    let Err(error) = troth_sql::parse(sql, &[], TEST_CHAIN.catalogue()) else { return Ok(TEST_CHAIN.select(sql).rows) };
    let mut has_asked = false;
    wasm_twin::assert_selects(&TEST_CHAIN, sql, Err(&error), |request| {
        let reads_only_system_tables = request.query.scans.iter().all(|scan| scan.table < ONLY_TABLE);
        assert!(reads_only_system_tables && !std::mem::replace(&mut has_asked, true), "the wasm phone took {sql:.200}");
        TEST_CHAIN.serve(request, TEST_CHAIN.header().time).ok()
    });
    Err(error.problem)
}

#[test]
fn nor_is_a_number_in_sql() {
    let (rows, beyond) = (|sql: String| select(&sql).map(|rows| rows.len()), WRAP + 1);
    assert_eq!(rows(format!("SELECT id FROM funds LIMIT {beyond}")), Ok(5));
    assert_eq!(rows(format!("SELECT id FROM funds ORDER BY -id LIMIT {beyond}")), Ok(5));
    assert_eq!(rows(format!("SELECT id FROM funds LIMIT 2 OFFSET {beyond}")), Ok(0));
    assert_eq!(rows(format!("SELECT id FROM funds LIMIT {} OFFSET 2", WRAP - 1)), Ok(3));
    assert!(rows(format!("SELECT id FROM funds ORDER BY {beyond}")).is_err());
    assert!(rows(format!("SELECT id FROM funds GROUP BY {beyond}")).is_err());
    assert!(rows(format!("SELECT id FROM funds WHERE id = ${beyond}")).is_err());
}

#[test]
fn the_deepest_sql_fits_the_stack() {
    // The last is a tree far deeper than its brackets, since each has a long sum on its right.
    let sum = format!("{})", " + id".repeat(24));
    for (open, inner, close) in [
        ("(", "id", ")"),
        ("- ", "id", ""),
        ("id + ", "id", ""),
        ("abs(", "id", ")"),
        ("coalesce(NULL, ", "id", ")"),
        ("CAST(", "id", " AS BIGINT)"),
        ("CASE WHEN id > 0 THEN ", "id", " END"),
        ("CASE WHEN NOT id IN (1, ", "id", ") THEN 1 END"),
        ("count(*) FILTER (WHERE 0 < ", "id", ")"),
        ("(SELECT count(*) FROM funds WHERE id > ", "0", ")"),
        ("(SELECT 1 FROM funds LIMIT ", "0", ")"),
        ("(SELECT 1 FROM funds AS OF HEIGHT ", "0", ")"),
        ("(", "id", &sum),
    ] {
        let mut refusals = Vec::new();
        for depth in (0..50).chain([2000]) {
            let value = [&open.repeat(depth), inner, &close.repeat(depth)].concat();
            refusals.push(select(&format!("SELECT {value} FROM funds WHERE {value} <> 8 ORDER BY 1")).err());
        }
        assert!(refusals[0].is_none() && refusals[50].as_ref().is_some_and(|why| why.contains("nested")), "{open}");
    }
}

/// Each BETWEEN doubles what is on its left: 100 KB of SQL would take 6 GB.
#[test]
fn a_long_text_is_not_copied_over_and_over() {
    let (open, close) = ("(".repeat(16), ") BETWEEN false AND true".repeat(16));
    let sql = format!("SELECT * FROM funds WHERE {open}name = '{}'{close}", "a".repeat(100_000));
    assert!(select(&sql).unwrap_err().contains("intricate"));
}

/// How a phone ends `sql` if a quorum vouches for a trie of `nodes`, far in the future. No real state could hold some
/// of these, but they are the most that the verifier lets through.
fn vouched(test_chain: &TestChain, sql: &str, nodes: Vec<Node>) -> Result<Vec<Vec<Datum>>, Error> {
    let (query, catalogue) = (specimen::query(test_chain, sql), test_chain.catalogue());
    let mut forgery = Forgery::read(&query, catalogue, &test_chain.reply(&query).unwrap()).unwrap();
    forgery.trie().nodes = nodes;
    let position = catalogue.trie_number(TrieId { table: ONLY_TABLE, index: 0, era: Era::Live });
    let tries = state::climb(state::trie_hash(&forgery.trie().seal_of(0)), position, &forgery.trie().path);
    (forgery.header.height, forgery.header.state) = (Height(WRAP + 1), state::root(catalogue.hash(), tries));
    forgery.certificate = test_chain.certificate(&forgery.header, "_HEADER", &TestChain::QUORUM);

    TestClient::new(test_chain, 1, Limits::default()).select(sql, |_, request, time| {
        let honest = test_chain.serve(&Request { floor: Height(0), ..request.clone() }, time).unwrap();
        Forgery { reading: Reply::decode(&honest).unwrap().reading, ..forgery.clone() }.encode()
    })
}

fn row_of(id: usize, text: Cell) -> Node {
    Node::Row(row::encode(&[Cell::Int(0), Cell::Null, Cell::Int(id as i64), text]))
}

#[test]
fn a_true_count_and_height_may_pass_32_bits() {
    let test_chain = TestChain::new("CREATE TABLE t (id BIGINT PRIMARY KEY)");
    let layout = test_chain.catalogue().table(ONLY_TABLE).unwrap().indexes[0].layout(Era::Live);
    let mut seal = Vec::new();
    seal::leaf(layout, &[], &[Cell::Int(0), Cell::Null, Cell::Int(1)], &mut seal);
    for _ in 0..32 {
        let children = std::mem::take(&mut seal).repeat(2);
        seal::branch(layout, &children, children.len() / 2, &mut seal).unwrap();
    }
    let nodes = chain(vec![Node::Sealed(seal), row_of(2, Cell::Null)]);
    assert_eq!(vouched(&test_chain, "SELECT COUNT(*) FROM t", nodes).unwrap(), [[Datum::Integer((WRAP + 1).into())]]);
}

/// As many rows as a reply may have, in one chain, and as many bytes.
#[test]
fn the_deepest_and_longest_reply_fits_the_stack_and_the_memory() {
    let (test_chain, count) = (TestChain::new("CREATE TABLE t (id BIGINT PRIMARY KEY, body TEXT)"), NODES_MAX / 2);
    let body = vec![b'a'; Reply::BYTES_MAX / count - 7];
    let nodes = chain((0..count).map(|id| row_of(id, Cell::Bytes(&body))).collect());
    assert_eq!(vouched(&test_chain, "SELECT * FROM t", nodes).unwrap().len(), count);
}

/// A NULL takes nothing on the wire, so a reply of 350 KB could have 8 million values.
#[test]
fn the_widest_reply_fits_the_memory() {
    let columns: String = (1..Table::COLUMNS_MAX).map(|n| format!(", c{n} TEXT")).collect();
    let test_chain = TestChain::new(&format!("CREATE TABLE t (id BIGINT PRIMARY KEY{columns})"));
    let most = (1 << 19) / (4 + troth_model::ColumnId::HIDDEN + Table::COLUMNS_MAX);
    let nodes = |count| chain((0..count).map(|id| row_of(id, Cell::Null)).collect());
    assert_eq!(vouched(&test_chain, "SELECT * FROM t", nodes(most)).unwrap().len(), most);
    for count in [most + 1, NODES_MAX / 2] {
        let error = vouched(&test_chain, "SELECT * FROM t", nodes(count)).unwrap_err();
        assert!(error.to_string().contains("it shows too many rows"), "{error}");
    }
}
