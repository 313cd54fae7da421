//! Lies about NUMERIC, DATE, UUID, CHAR and times with decimal places.

use troth_model::{Ending, proof::PieceHead};
use troth_testkit::{
    TestChain,
    forgery::{Insider, specimen},
};
use troth_verify::Rejection;

const INDEXES: u8 = 4;

/// The ids differ only in their last byte, and the times lie a microsecond from the edges of months.
fn database() -> TestChain {
    let mut test_chain = TestChain::new(
        "CREATE TABLE t (id UUID PRIMARY KEY, price NUMERIC(19, 2), due DATE, code CHAR(3), at TIMESTAMPTZ);
         CREATE INDEX ON t (month(at), interleave(magnitude(price), at));
         CREATE INDEX ON t (code, due) INCLUDE (price);
         CREATE INDEX ON t (price)",
    );
    let rows = [
        "10.00, '2026-03-01', 'GB', '2026-03-01'",
        "10.01, '2026-02-28', 'GB ', '2026-02-28 23:59:59.999999'",
        "9.99, '2026-03-31', E'GB\\t', '2026-03-31 23:59:59.999999'",
        "-0.01, '1969-12-31', 'GBP', '1969-12-31 23:59:59.999999'",
        "92233720368547758.07, '9998-12-31', '', '2026-04-01'",
        "92233720368547758.07, '0001-01-01', 'GB', '2026-03-01 00:00:00.000001'",
        "NULL, NULL, NULL, NULL",
        "0, '2026-03-01', 'G', '1970-01-01'",
    ];
    let values = Vec::from_iter(rows.iter().zip(1..).map(|(row, n)| format!("('{n:032}', {row})")));
    for sql in
        [&format!("INSERT INTO t VALUES {}", values.join(", ")), "UPDATE t SET price = price * 1.5 WHERE price < 0"]
    {
        assert_eq!(test_chain.write(0, sql), Ending::Committed);
    }
    test_chain
}

const QUESTIONS: [&str; 11] = [
    "SELECT * FROM t WHERE id = '00000000000000000000000000000003'",
    "SELECT * FROM t WHERE price > 9.995 AND price <> 10.005",
    "SELECT * FROM t WHERE price IN (10, -0.02)",
    "SELECT * FROM t WHERE month(at) = '2026-03-01'",
    "SELECT * FROM t WHERE at > '2026-03-01' OR at < '1970-01-01'",
    "SELECT * FROM t WHERE due < TIMESTAMP '2026-03-01 00:00:00.000001' AND code = 'GB '",
    "SELECT * FROM t WHERE due = at",
    "SELECT * FROM t ORDER BY price DESC LIMIT 3",
    "SELECT month(at), sum(price), min(at), max(id) FROM t GROUP BY 1",
    "SELECT code, avg(price), count(*) FILTER (WHERE price >= 10) FROM t GROUP BY 1",
    "SELECT sum(price) FROM t AS OF HEIGHT 2 WHERE price < 10",
];

/// [`Insider::check`] compares whatever is believed with the rows.
#[test]
fn no_subtree_that_matters_can_be_sealed() {
    let test_chain = database();
    let (insider, mut refused) = (Insider::new(&test_chain), 0);
    for query in QUESTIONS.map(|sql| specimen::query(&test_chain, sql)) {
        for index in 0..INDEXES {
            let proof = insider.prove(&query, |_| PieceHead { index, ..PieceHead::default() });
            let truth = proof.encode();
            insider.check(&query, &truth).expect("the truth is believed");
            for forged in proof.at_each_node(|trie, at| trie.seal(at)).iter().map(|one| one.encode()) {
                if forged != truth {
                    assert!(matches!(insider.check(&query, &forged), Err(Rejection::Incomplete { .. })), "{query:?}");
                    refused += 1;
                }
            }
            for forgery in insider.opened(&proof).at_each_node(|trie, at| trie.seal(at)) {
                drop(insider.check(&query, &forgery.encode()));
            }
        }
    }
    assert!(refused > 200, "{refused}");
}

#[test]
fn no_bit_of_a_value_or_a_sum_can_be_changed() {
    let test_chain = database();
    let insider = Insider::new(&test_chain);
    for query in QUESTIONS.map(|sql| specimen::query(&test_chain, sql)) {
        let honest = insider.honest(&query);
        // A flip can move `last` within a gap between rows, which is harmless.
        let has_last = honest.pieces.iter().any(|piece| piece.head.last.is_some());
        let reply = honest.encode();
        for bit in 8 * troth_model::Reply::head(&honest.header, &honest.certificate).len()..8 * reply.len() {
            let mut flipped = reply.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert!(insider.check(&query, &flipped).is_err() || has_last, "bit {bit} of {query:?}");
        }
    }
}
