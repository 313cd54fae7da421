//! The real prover takes short cuts, and a phone would not notice if they made it show too much. So its replies are
//! held, byte for byte, against those of the insider, who judges every node by the rule.

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use troth_model::{Ending, Moment, Query, row};
use troth_testkit::{
    TestChain,
    forgery::{FuzzInput, Insider, specimen},
};
use troth_verify::AnswerBudget;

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
        full_pages += assert_exact(&insider, &query);
    }
    assert!(full_pages > 20, "only {full_pages} long pages were cut short");
}

/// The prover judges these without decoding whole summaries or rows.
#[test]
fn so_it_does_for_ranges_of_integers_with_ties_nulls_and_extremes() {
    const COLUMNS: [&str; 5] = ["id", "fund", "amount", "fee", "late"];
    let mut test_chain = TestChain::new(
        "CREATE TABLE t (id BIGINT PRIMARY KEY, fund BIGINT NOT NULL, amount BIGINT NOT NULL, fee BIGINT, memo TEXT,
            late BIGINT NOT NULL);
         CREATE INDEX ON t (fund, amount) INCLUDE (fee, late)",
    );
    let dice = &mut StdRng::seed_from_u64(1);
    let number = |dice: &mut StdRng| match dice.random_range(-9..=9) {
        -9 => i64::MIN,
        9 => i64::MAX,
        usual => usual * 1000,
    };
    // A base of several pages, and a tail.
    let mut entry = |n: i64| {
        let fee = if dice.random_bool(0.2) { "NULL".into() } else { number(dice).to_string() };
        let id = n.wrapping_mul(0x1e37_79b9_7f4a_7c15);
        format!("({id}, {}, {}, {fee}, 'rice', {})", n % 3 * 1000, number(dice), number(dice))
    };
    let insert = format!("INSERT INTO t VALUES {}", Vec::from_iter((0..700).map(&mut entry)).join(", "));
    assert_eq!(test_chain.write(0, &insert), Ending::Committed);

    let (insider, mut full_pages) = (Insider::new(&test_chain), 0);
    let mut queries = Vec::new();
    for _ in 0..600 {
        let mut sql = format!("FROM t WHERE fund <= {}", dice.random_range(0..3) * 1000);
        for _ in 0..dice.random_range(0..3) {
            let comparison = ["<", "<=", "=", ">=", ">"].choose(dice).unwrap();
            sql += &format!(" AND {} {comparison} {}", COLUMNS.choose(dice).unwrap(), number(dice));
        }
        let sorts = dice.random_range(1..=2);
        let sort = |_| format!("{} {}", COLUMNS.choose(dice).unwrap(), ["ASC", "DESC"].choose(dice).unwrap());
        let order = Vec::from_iter((0..sorts).map(sort)).join(", ");
        let page = format!("{sql} ORDER BY {order} LIMIT {}", dice.random_range(1..90));
        let sql = match dice.random_range(0..6) {
            0 => format!("SELECT * {sql}"),
            1 => format!("SELECT COUNT(*), MIN(fee), SUM({}) {sql}", COLUMNS.choose(dice).unwrap()),
            2 => format!("SELECT fund, SUM(amount) {sql} GROUP BY fund"),
            3 => format!("SELECT *, SUM(fee) OVER () {page}"),
            _ => format!("SELECT * {page}"),
        };
        let query = test_chain.answer(&sql, AnswerBudget::default()).next_query().cloned().unwrap();
        full_pages += assert_exact(&insider, &query);
        queries.push(query);
    }
    assert!(full_pages > 100, "only {full_pages} long pages were cut short");

    // A piece that ends early must not count the rows after its end towards its limit.
    test_chain.budget.nodes = 120;
    let ends_early =
        |query: &&Query| test_chain.check(query, &test_chain.reply(query).unwrap()).unwrap().pieces[0].end.is_some();
    assert!(queries.iter().filter(ends_early).count() > 100);
}

/// Returns how many long pages the limit cut short.
fn assert_exact(insider: &Insider, query: &Query) -> usize {
    let mut full_pages = 0;
    let honest = insider.honest(query);
    let mut heads = honest.pieces.iter().map(|piece| (piece.head.clone(), piece.split.clone()));
    assert!(honest.encode() == insider.prove_split(query, |_| heads.next().unwrap()).encode(), "{query:?}");

    let found = insider.check(query, &honest.encode()).expect("the truth is believed");
    let proofs = honest.pieces.iter().skip(matches!(query.as_of, Moment::Time(_)).into());
    for ((scan, piece), proof) in query.scans.iter().zip(&found.pieces).zip(proofs) {
        let full = scan.rows.as_ref().filter(|rows| rows.limit == Some(piece.rows.len() as u64));
        let last = full.zip(piece.rows.last()).map(|(rows, last)| rows.order.position(&row::cells(last)));
        assert_eq!(proof.head.last, last, "{query:?}");
        full_pages += usize::from(last.is_some() && piece.rows.len() > 16);
    }
    full_pages
}
