//! The state root commits to indexes that are unfinished or dropped, so a liar can make a sound proof from one of them.

use troth_model::{Cursor, Order, Sort, proof::PieceHead};
use troth_testkit::forgery::{Insider, Node, specimen};
use troth_verify::{Handover, Rejection};

#[test]
fn an_index_that_is_not_ready_cannot_prove_that_a_table_is_empty() {
    let test_chain = specimen::database_with(specimen::evolved_catalogue());
    let insider = Insider::new(&test_chain);
    for sql in [specimen::ALL_ENTRIES, "SELECT COUNT(*) FROM entries", "SELECT * FROM entries AS OF HEIGHT 4"] {
        let query = specimen::query(&test_chain, sql);
        let from = |index| insider.prove(&query, |_| PieceHead { index, ..PieceHead::default() });
        insider.check(&query, &from(1).encode()).expect("a ready index is believed");
        for index in [specimen::BUILDING_INDEX, specimen::DROPPED_INDEX] {
            let mut forgery = from(index);
            assert_eq!(forgery.trie().nodes, [Node::Empty]);
            assert_eq!(insider.check(&query, &forgery.encode()).unwrap_err(), Rejection::IndexNotReady);

            // Nor can it pass for a ready index, whose tries have other numbers.
            for ready in 0..specimen::BUILDING_INDEX {
                forgery.pieces[0].head.index = ready;
                assert_eq!(insider.check(&query, &forgery.encode()).unwrap_err(), Rejection::WrongRoot);
            }
        }
    }
}

#[test]
fn an_honest_server_passes_over_an_index_that_is_not_ready() {
    let test_chain = specimen::database_with(specimen::evolved_catalogue());
    let insider = Insider::new(&test_chain);
    let tempting = ["SELECT * FROM entries WHERE amount = 5000", "SELECT * FROM entries ORDER BY at LIMIT 1"];
    for sql in specimen::QUESTIONS.into_iter().chain(tempting) {
        let query = specimen::query(&test_chain, sql);
        insider.check(&query, &insider.honest(&query).encode()).expect(sql);
    }
}

#[test]
fn a_cursor_in_the_order_of_an_index_that_is_not_ready_is_not_handed_to_other_servers() {
    let test_chain = specimen::database_with(specimen::evolved_catalogue());
    let catalogue = test_chain.catalogue();
    let query = specimen::query(&test_chain, specimen::ALL_ENTRIES);
    let scan = &query.scans[0];
    let table = catalogue.table(scan.table).unwrap();
    let handover = |index: u8| {
        let key = table.indexes[usize::from(index)].key(table).unwrap();
        let order = Order::total(key.columns().map(Sort::ascending), table, scan.versions);
        Handover::of_cursor(&Cursor { order, position: Vec::new() }, scan, catalogue)
    };
    assert_eq!(handover(1), Handover::Harmless);
    assert_eq!(handover(specimen::BUILDING_INDEX), Handover::Unusable);
    assert_eq!(handover(specimen::DROPPED_INDEX), Handover::Unusable);
}
