//! Rows, requests and transactions that are cheap to send, and meant to cost others dearly.

use troth_database::{Budget, ProveError};
use troth_model::{
    Bucket, ColumnId, Condition, Datum, Ending, Grouping, Link, Moment, Order, Query, Rows, Scan, Sort, Statement,
    TableId, Totals, Value,
};
use troth_testkit::{TestChain, wasm_twin};
use troth_verify::{AnswerBudget, AnswerError};

const NOTES: TableId = TableId(3);
const ID: ColumnId = ColumnId(2);
const BODY: ColumnId = ColumnId(3);

/// A table with one row for each of `bodies`, numbered from 0. It has no index on them unless `more` says so.
fn notes(kind: &str, more: &str, bodies: impl IntoIterator<Item = Vec<u8>>) -> TestChain {
    let mut test_chain = TestChain::new(&format!("CREATE TABLE notes (id BIGINT PRIMARY KEY, body {kind}); {more}"));
    for (id, body) in (0..).zip(bodies) {
        let insert = Statement::Insert { table: NOTES, rows: vec![vec![Value::Int(id), Value::Bytes(body)]] };
        assert_eq!(ending(&mut test_chain, vec![insert]), Ending::Committed);
    }
    test_chain
}

fn long_notes(count: usize) -> TestChain {
    notes("TEXT", "", vec![vec![b'a'; 60_000]; count])
}

fn ending(test_chain: &mut TestChain, statements: Vec<Statement>) -> Ending {
    let transaction = test_chain.sign(&TestChain::key(0), statements);
    test_chain.commit(std::slice::from_ref(&transaction));
    test_chain.receipt(transaction.id()).unwrap().ending
}

fn rows_of(condition: Condition, sorts: Vec<Sort>, limit: Option<u64>) -> Scan {
    Scan { rows: Some(Rows { order: Order(sorts), limit }), ..Scan::new(NOTES, condition) }
}

fn is_unanswerable(test_chain: &TestChain, scans: Vec<Scan>) -> bool {
    matches!(test_chain.reply(&Query { as_of: Moment::Now, scans }), Err(ProveError::Unanswerable(_)))
}

/// It fails only at its end, wherever in a run of `a` it is tried.
fn slow_pattern(length: usize) -> Condition {
    Condition::Like(BODY, format!("%{}b", "a".repeat(length)))
}

#[test]
fn a_writer_cannot_widen_summaries() {
    let bodies = (0..32).map(|n| [vec![n], vec![0xff; 60_000]].concat());
    let test_chain = notes("BYTEA", "CREATE INDEX ON notes (body)", bodies);
    let nothing = test_chain.select("SELECT id FROM notes WHERE body = x'00'");
    assert!(nothing.rows.is_empty() && nothing.bytes < 2000, "{} bytes", nothing.bytes);
    let above = test_chain.select(&format!("SELECT id FROM notes WHERE body > x'1f{}'", "ff".repeat(59_999)));
    assert_eq!(above.rows, [[Datum::Integer(31)]]);
}

/// Here each seal counts as several nodes. If the prover did not know, phones would refuse its fullest replies.
#[test]
fn long_seals_make_pages_shorter() {
    let columns: Vec<_> = (0..20).map(|n| format!("c{n}")).collect();
    let (declared, listed) = (columns.join(" TEXT, "), columns.join(", "));
    let mut test_chain =
        TestChain::new(&format!("CREATE TABLE t (id BIGINT, {declared} TEXT, PRIMARY KEY (id) INCLUDE ({listed}))"));
    let row = |id: i64| [Value::Int(id)].into_iter().chain(vec![format!("{id:060}").as_str().into(); 20]).collect();
    let rows = (0..100).map(row).collect();
    assert_eq!(ending(&mut test_chain, vec![Statement::Insert { table: NOTES, rows }]), Ending::Committed);

    // 100 rows are 199 nodes, and those count as 497.
    test_chain.budget = Budget { nodes: 400, ..Budget::DEFAULT };
    let all = test_chain.select("SELECT id FROM t");
    assert!(all.rows.len() == 100 && all.replies > 1);
}

#[test]
fn a_slow_pattern_is_charged_for_in_a_transaction() {
    let mut test_chain = long_notes(1);
    let by_key = |pattern| Condition::And(vec![Condition::equal(ID, 0.into()), pattern]);
    let delete = |condition| Statement::Delete { table: NOTES, condition };
    assert_eq!(ending(&mut test_chain, vec![delete(by_key(slow_pattern(10)))]), Ending::Committed);
    for statements in [
        vec![delete(slow_pattern(30_000))],
        vec![delete(by_key(slow_pattern(30_000)))],
        vec![delete(by_key(slow_pattern(100))); 3000],
    ] {
        assert!(
            matches!(ending(&mut test_chain, statements), Ending::Rejected(reason) if reason.to_string().contains("too much work"))
        );
    }
}

#[test]
fn a_slow_pattern_is_charged_for_in_a_query() {
    let test_chain = long_notes(20);
    assert!(is_unanswerable(&test_chain, vec![rows_of(slow_pattern(8000), Vec::new(), None)]));
    let rows_looked_at = |length, limit| {
        let scans = vec![rows_of(slow_pattern(length), vec![Sort::ascending(ID)], limit)];
        test_chain.ask(&Query { as_of: Moment::Now, scans }).pieces[0].cost.rows
    };
    assert_eq!(rows_looked_at(1, None), 20);
    let few = [rows_looked_at(400, None), rows_looked_at(400, Some(1))];
    assert!(few.iter().all(|&rows| rows < 5), "{few:?}");
}

/// Each would have the server copy a column's values as often as it is named.
#[test]
fn a_column_cannot_be_sorted_grouped_or_linked_on_over_and_over() {
    let test_chain = long_notes(20);
    let sorted = |times| vec![rows_of(Condition::TRUE, vec![Sort::ascending(ID); times], Some(1))];
    assert!(!is_unanswerable(&test_chain, sorted(128)) && is_unanswerable(&test_chain, sorted(129)));

    let grouped = |times| {
        let totals = Totals {
            group_by: vec![Grouping { column: BODY, bucket: Bucket::Value }; times],
            measures: Vec::new(),
            ..Totals::default()
        };
        vec![Scan { totals: Some(totals), ..Scan::new(NOTES, Condition::TRUE) }]
    };
    assert!(!is_unanswerable(&test_chain, grouped(128)) && is_unanswerable(&test_chain, grouped(129)));

    let linked = |times| {
        let all = rows_of(Condition::TRUE, Vec::new(), None);
        vec![all.clone(), Scan { links: vec![Link { column: BODY, source: 0, source_column: BODY }; times], ..all }]
    };
    assert!(
        !is_unanswerable(&test_chain, linked(Scan::LINKS_MAX))
            && is_unanswerable(&test_chain, linked(Scan::LINKS_MAX + 1))
    );
}

/// One reply of 100 KB would be 120 MB once the long row had been copied beside each of the others.
#[test]
fn a_long_row_cannot_blow_up_a_join() {
    let mut test_chain = notes("TEXT", "CREATE TABLE marks (id BIGINT PRIMARY KEY, note BIGINT)", [vec![b'a'; 60_000]]);
    let rows = (0..2000).map(|id| vec![Value::Int(id), Value::Int(0)]).collect();
    assert_eq!(ending(&mut test_chain, vec![Statement::Insert { table: TableId(4), rows }]), Ending::Committed);

    let budget = AnswerBudget::default();
    let mut answer = test_chain.answer("SELECT * FROM marks JOIN notes ON note = notes.id", budget);
    let mut rows = 0;
    while let Some(query) = answer.next_query() {
        answer.accept(test_chain.ask(query)).unwrap();
        let more = answer.take_rows().len();
        assert!(more * 60_000 < budget.memory_bytes && (more > 100 || rows + more == 2000), "{more} rows at once");
        rows += more;
    }
    assert_eq!(rows, 2000);
    assert_eq!(test_chain.select("SELECT body = '' FROM marks JOIN notes ON note = notes.id").rows.len(), 2000);

    // The copies of a single row cannot be made in parts.
    let sql = "SELECT * FROM notes LEFT JOIN marks ON note = notes.id";
    let mut answer = test_chain.answer(sql, budget);
    let reply = test_chain.ask(answer.next_query().unwrap());
    assert_eq!(answer.accept(reply), Err(AnswerError::TooLarge(budget.memory_bytes)));

    let too_large = AnswerError::TooLarge(budget.memory_bytes);
    wasm_twin::assert_selects(&test_chain, sql, Err(&too_large), |request| {
        test_chain.serve(request, test_chain.header().time).ok()
    });
}

/// One reply of 2 MB would be 3 GB.
#[test]
fn a_select_list_cannot_blow_up_a_reply() {
    let (test_chain, sql) = (long_notes(30), format!("SELECT {} FROM notes", ["body"; 1600].join(", ")));
    let mut answer = test_chain.answer(&sql, AnswerBudget::default());
    let error = answer.accept(test_chain.ask(answer.next_query().unwrap())).unwrap_err();
    assert_eq!(error, AnswerError::TooLarge(32 << 20));
    wasm_twin::assert_selects(&test_chain, &sql, Err(&error), |request| {
        test_chain.serve(request, test_chain.header().time).ok()
    });
}
