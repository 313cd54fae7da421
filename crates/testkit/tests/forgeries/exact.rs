//! The real prover takes short cuts, and a phone would not notice if they made it show too much. So its replies are
//! held, byte for byte, against those of the insider, who judges every node by the rule.

use rand::{RngExt, SeedableRng, rngs::StdRng};
use troth_model::{Ending, Moment, row};
use troth_testkit::forgery::{FuzzInput, Insider, specimen};

#[test]
fn the_prover_shows_just_what_the_rule_demands() {
    let (mut test_chain, mut dice) = (specimen::database(), StdRng::seed_from_u64(1));
    // Enough rows for several pages, with many ties.
    let entry = |id: usize| {
        let (fund, amount, day) = (dice.random_range(7..10), dice.random_range(0..40) * 250, dice.random_range(1..29));
        format!("({id}, {fund}, {amount}, '2026-03-{day:02}', 'rice {}')", "and oil ".repeat(id % 5))
    };
    let insert = format!("INSERT INTO entries VALUES {}", Vec::from_iter((100..400).map(entry)).join(", "));
    for sql in [&insert, "UPDATE entries SET amount = NULL WHERE amount BETWEEN 4000 AND 5000"] {
        assert_eq!(test_chain.write(0, sql), Ending::Committed);
    }

    let (insider, mut full_pages) = (Insider::new(&test_chain), 0);
    for _ in 0..1500 {
        let mut query = FuzzInput::new(&insider, &dice.random::<[u8; 128]>()).query();
        for rows in query.scans.iter_mut().filter_map(|scan| scan.rows.as_mut()) {
            rows.limit = rows.limit.map(|few| 1 + few * dice.random_range(0..40));
        }
        let honest = insider.honest(&query);
        let mut heads = honest.pieces.iter().map(|piece| (piece.head.clone(), piece.split.clone()));
        assert!(honest.encode() == insider.prove_split(&query, |_| heads.next().unwrap()).encode(), "{query:?}");

        let found = insider.check(&query, &honest.encode()).expect("the truth is believed");
        let proofs = honest.pieces.iter().skip(matches!(query.as_of, Moment::Time(_)).into());
        for ((scan, piece), proof) in query.scans.iter().zip(&found.pieces).zip(proofs) {
            let full = scan.rows.as_ref().filter(|rows| rows.limit == Some(piece.rows.len() as u64));
            let last = full.zip(piece.rows.last()).map(|(rows, last)| rows.order.position(&row::cells(last)));
            assert_eq!(proof.head.last, last, "{query:?}");
            full_pages += usize::from(last.is_some() && piece.rows.len() > 16);
        }
    }
    assert!(full_pages > 20, "only {full_pages} long pages were cut short");
}
