//! Lies about an OR that is proven in parts.

use crate::*;
use troth_model::{Rules, Split, proof::PieceHead};

/// Rows meet each side, two sides at once, and one side while another is unknown.
const EITHER: &str = "FROM entries WHERE at > '1960-01-01' AND (fund = 7 OR memo LIKE 'ric%' OR amount = 0)";

fn split(parts: &[(u8, u64)]) -> Split {
    Split { conjunct: 1, parts: parts.to_vec() }
}

fn proven_in(parts: &[(u8, u64)], sql: &str) -> (Query, Forgery<'static>) {
    let query = specimen::query(&TEST_CHAIN, sql);
    let reply = INSIDER.prove_split(&query, |_| (PieceHead::default(), Some(split(parts))));
    INSIDER.check(&query, &reply.encode()).expect("the truth is believed");
    (query, reply)
}

fn questions() -> [String; 3] {
    let past = EITHER.replace("entries", "entries AS OF HEIGHT 4");
    [format!("SELECT * {EITHER}"), format!("SELECT count(*), sum(amount) {EITHER}"), format!("SELECT * {past}")]
}

#[test]
fn any_parts_in_any_indexes_count_each_row_once_and_can_hide_none() {
    let orders: [&[u64]; 5] = [&[1, 6], &[6, 1], &[2, 5], &[1, 2, 4], &[4, 2, 1]];
    let mut refused = 0;
    for (sql, sides) in questions().iter().flat_map(|sql| orders.map(|sides| (sql, sides))) {
        for first_index in 0..3 {
            let parts = Vec::from_iter((first_index..).zip(sides).map(|(index, &taken)| (index % 3, taken)));
            let (query, reply) = proven_in(&parts, sql);
            let sealed = reply.at_each_node(|trie, at| {
                if trie.nodes[at] != Node::Empty {
                    trie.seal(at);
                }
            });
            refused += sealed.iter().filter(|forgery| INSIDER.check(&query, &forgery.encode()).is_err()).count();
        }
    }
    assert!(refused > 500, "{refused}");
}

#[test]
fn a_side_cannot_be_dropped_or_proven_twice() {
    for sql in questions() {
        let (query, honest) = proven_in(&[(1, 1), (2, 2), (0, 4)], &sql);
        let eras = honest.pieces[0].tries.len() / 3;
        let refusal_as = |split: Split| {
            let mut forgery = honest.clone();
            forgery.pieces[0].tries.truncate(eras * split.parts.len());
            forgery.pieces[0].split = Some(split);
            refusal(&query, &forgery)
        };
        let lies: [&[(u8, u64)]; 6] = [
            &[],
            &[(1, 7)],
            &[(1, 1), (2, 2)],
            &[(1, 1), (2, 2), (0, 5)],
            &[(1, 1), (2, 6), (0, 0)],
            &[(1, 1), (2, 2), (0, 12)],
        ];
        for parts in lies {
            assert_eq!(refusal_as(split(parts)), Rejection::BadSplit, "{parts:?}");
        }
        for conjunct in [0, 2] {
            assert_eq!(refusal_as(Split { conjunct, ..split(&[(1, 1), (2, 2), (0, 4)]) }), Rejection::BadSplit);
        }

        // A side that is claimed for a part must be proven by it.
        let (_, mut narrower) = proven_in(&[(1, 1), (2, 6)], &sql);
        narrower.pieces[0].split = Some(split(&[(1, 3), (2, 4)]));
        assert!(matches!(refusal(&query, &narrower), Rejection::Incomplete { .. }));
    }
}

#[test]
fn a_partial_index_proves_only_the_side_that_implies_it() {
    let mut test_chain = TestChain::new(
        "CREATE TABLE t (id BIGINT PRIMARY KEY, a BIGINT, b BIGINT); CREATE INDEX ON t (id) WHERE a = 1",
    );
    assert_eq!(
        test_chain.write(0, "INSERT INTO t VALUES (1, 1, 1), (2, NULL, 2), (3, 1, 2)"),
        troth_model::Ending::Committed
    );
    let (insider, query) =
        (Insider::new(&test_chain), specimen::query(&test_chain, "SELECT * FROM t WHERE a = 1 OR b = 2"));
    let verdict = |parts: [(u8, u64); 2]| {
        let split = Split { conjunct: 0, parts: parts.into() };
        let reply = insider.prove_split(&query, |_| (PieceHead::default(), Some(split.clone())));
        insider.check(&query, &reply.encode()).map(|found| found.pieces[0].rows.len())
    };
    assert_eq!(verdict([(1, 1), (0, 2)]), Ok(3));
    assert_eq!(verdict([(0, 2), (1, 1)]), Ok(3));
    assert_eq!(verdict([(0, 1), (1, 2)]), Err(Rejection::OutsidePartialIndex));
}

#[test]
fn no_proof_is_split_under_rules_1() {
    let test_chain = specimen::database_with(specimen::catalogue(Rules::V1));
    let (insider, query) = (Insider::new(&test_chain), specimen::query(&test_chain, &questions()[0]));
    let reply = insider.prove_split(&query, |_| (PieceHead::default(), Some(split(&[(1, 1), (2, 6)]))));
    assert!(matches!(insider.check(&query, &reply.encode()), Err(Rejection::Malformed(_))));
}
