//! Every small lie, for every kind of question. Each is refused, or changes nothing.

use crate::*;
use troth_model::{Cursor, Order, Reply, Scan, Sort, Value, proof::PieceHead, row};
use troth_testkit::forgery::{FuzzInput, Node, specimen::QUESTIONS};

/// Each question's first query, and then the second page of each that a cut at the id 3 leaves.
fn queries() -> Vec<Query> {
    let first = QUESTIONS.map(|sql| specimen::query(&TEST_CHAIN, sql));
    let second = first.clone().map(|mut query| {
        query.scans[0].resume(Cursor { order: Order(vec![Sort::ascending(ID)]), position: vec![3.into()] });
        query
    });
    [first, second].concat()
}

/// Every index for every scan.
fn proofs(query: &Query) -> impl Iterator<Item = Forgery<'static>> {
    (0..3).map(|index| INSIDER.prove(query, |scan| PieceHead { index: index % indexes(scan), end: None, last: None }))
}

fn indexes(scan: &Scan) -> u8 {
    TEST_CHAIN.catalogue().table(scan.table).unwrap().indexes.len() as u8
}

/// The place of every row in `order`, each start of such a place, and the places just beside.
fn positions(scan: &Scan, order: &Order) -> Vec<Vec<Value>> {
    let mut all = vec![Vec::new()];
    for values in INSIDER.rows(scan.table) {
        let position = order.position(&row::cells(values));
        for (n, value) in position.iter().enumerate() {
            let beside = value.cell().int().into_iter().flat_map(|n| [n.wrapping_sub(1), n.wrapping_add(1)]);
            all.extend(beside.map(Value::Int).chain([value.clone()]).map(|value| [&position[..n], &[value]].concat()));
        }
    }
    all.sort();
    all.dedup();
    all
}

fn each_bit_flipped(bytes: &[u8], from: usize) -> impl Iterator<Item = (usize, Vec<u8>)> {
    (8 * from..8 * bytes.len()).map(|bit| {
        let mut flipped = bytes.to_vec();
        flipped[bit / 8] ^= 1 << (bit % 8);
        (bit, flipped)
    })
}

#[test]
fn bit_of_a_header_or_certificate() {
    let (query, honest) = asked(specimen::AUDIT);
    let (reply, head) = (honest.encode(), Reply::head(&honest.header, &honest.certificate).len());
    for (bit, flipped) in each_bit_flipped(&reply, 0).take(8 * head) {
        assert!(INSIDER.check(&query, &flipped).is_err(), "bit {bit}");
    }
}

/// A flip may be harmless: it can move `last` within a gap between rows.
#[test]
fn bit_of_a_proof() {
    for query in queries() {
        let honest = INSIDER.honest(&query);
        let (reply, head) = (honest.encode(), Reply::head(&honest.header, &honest.certificate).len());
        let has_last = honest.pieces.iter().any(|piece| piece.head.last.is_some());
        for (bit, flipped) in each_bit_flipped(&reply, head) {
            assert!(INSIDER.check(&query, &flipped).is_err() || has_last, "bit {bit} of {query:?}");
        }
    }
}

#[test]
fn place_to_stop_short() {
    for query in queries() {
        let reply = INSIDER.honest(&query).encode();
        assert!((0..reply.len()).all(|length| INSIDER.check(&query, &reply[..length]).is_err()));
    }
}

/// A proof that seals all it may has nothing more to spare.
#[test]
fn subtree_sealed_in_a_proof() {
    let mut refused = 0;
    for query in queries() {
        for proof in proofs(&query).chain([INSIDER.honest(&query)]) {
            let truth = proof.encode();
            INSIDER.check(&query, &truth).unwrap();
            for forgery in proof.at_each_node(|trie, at| trie.seal(at)).iter().filter(|one| one.encode() != truth) {
                assert!(matches!(refusal(&query, forgery), Rejection::Incomplete { .. }));
                refused += 1;
            }
        }
    }
    assert!(refused > 3000, "{refused}");
}

/// Some of these hide nothing that is wanted. [`Insider::check`] holds those to the truth.
#[test]
fn subtree_sealed_in_a_whole_trie() {
    let mut accepted = [0, 0];
    for query in queries() {
        for proof in proofs(&query) {
            let whole = INSIDER.opened(&proof);
            INSIDER.check(&query, &whole.encode()).unwrap();
            for forgery in whole.at_each_node(|trie, at| trie.seal(at)) {
                accepted[usize::from(INSIDER.check(&query, &forgery.encode()).is_ok())] += 1;
            }
        }
    }
    assert!(accepted.iter().all(|&count| count > 1000), "{accepted:?}");
}

#[test]
fn subtree_removed_or_repeated() {
    for query in queries() {
        let honest = INSIDER.honest(&query);
        let repeated = honest.at_each_node(|trie, at| {
            let subtree = trie.nodes[trie.subtree(at)].to_vec();
            trie.replace(at, [&[Node::Branch], &subtree[..], &subtree].concat());
        });
        for forgery in honest.at_each_node(|trie, at| trie.remove(at)).into_iter().chain(repeated) {
            let forged = forgery.encode();
            assert!(forged == honest.encode() || INSIDER.check(&query, &forged).is_err());
        }
    }
}

#[test]
fn choice_of_the_last_row() {
    let (mut accepted, mut short) = (0, 0);
    for query in queries() {
        for (limited, scan) in query.scans.iter().enumerate() {
            let Some(wanted) = scan.rows.as_ref().filter(|rows| rows.limit.is_some()) else { continue };
            for (position, index) in positions(scan, &wanted.order).iter().flat_map(|at| [(at, 0), (at, 1), (at, 2)]) {
                let forgery = INSIDER.prove(&query, |asked| {
                    let last = Some(position.clone()).filter(|_| *asked == query.scans[limited]);
                    PieceHead { index: index % indexes(asked), end: None, last }
                });
                match INSIDER.check(&query, &forgery.encode()) {
                    Ok(_) => accepted += 1,
                    Err(Rejection::ShortPage { .. }) => short += 1,
                    Err(other) => panic!("{other}"),
                }
            }
        }
    }
    assert!(accepted > 500 && short > 500, "{accepted} and {short}");
}

/// The phone takes any cut that moves on. It refuses the same cut if the proof is that of an earlier one and so hides a
/// row, as [`Insider::check`] would notice.
#[test]
fn choice_of_the_end() {
    for query in queries() {
        let scan = &query.scans[0];
        let others = [Sort::ascending(ID), Sort::descending(AMOUNT)].map(|sort| Order(vec![sort]));
        for order in scan.rows.iter().map(|rows| rows.order.clone()).chain(others) {
            let mut positions = positions(scan, &order);
            positions.retain(|position| position.len() == order.0.len());
            for (n, position) in positions.iter().enumerate() {
                let end = |position: &Vec<Value>| Some(Cursor { order: order.clone(), position: position.clone() });
                let mut forgery = INSIDER.prove(&query, |asked| PieceHead {
                    index: n as u8 % indexes(asked),
                    end: end(position).filter(|_| asked == scan),
                    last: None,
                });
                let verdict = INSIDER.check(&query, &forgery.encode()).map(drop);
                assert!(matches!(verdict, Ok(()) | Err(Rejection::NoProgress)), "{verdict:?}");

                let first = forgery.pieces.len() - query.scans.len();
                for claimed in [None, end(&positions[(n + 3) % positions.len()])] {
                    forgery.pieces[first].head.end = claimed;
                    drop(INSIDER.check(&query, &forgery.encode()));
                }
            }
        }
    }
}

fn whims(count: u64, mut attempt: impl FnMut(&mut FuzzInput)) {
    for seed in 0..count {
        let mut bytes = [0; 300];
        blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut bytes);
        attempt(&mut FuzzInput::new(&INSIDER, &bytes));
    }
}

#[test]
fn sort_of_query_with_lies_at_random() {
    let mut accepted = [0, 0];
    whims(10_000, |fuzz_input| accepted[usize::from(fuzz_input.try_a_reply())] += 1);
    assert!(accepted.iter().all(|&count| count > 2000), "{accepted:?}");
}

#[test]
fn way_of_cutting_an_answer_gives_the_same_rows() {
    let mut replies = 0;
    whims(4000, |fuzz_input| replies += fuzz_input.try_an_answer());
    assert!(replies > 8000, "{replies}");
}
