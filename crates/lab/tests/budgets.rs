//! What a transaction's budget allows. `examples/work.rs` times it.

use troth_lab::{
    Solo,
    openhand::{SCHEMA, SOLVENCY},
};
use troth_model::Ending;

#[test]
fn five_thousand_rows_fit_in_one_transaction_and_scanning_them_a_hundred_times_does_not() {
    let mut solo = Solo::new(&[SCHEMA, SOLVENCY].concat());
    let funds = Vec::from_iter((0..50).map(|id| format!("({id}, 1)"))).join(",");
    assert_eq!(solo.write(1, &format!("INSERT INTO funds (id, charity) VALUES {funds}")), Ending::Committed);
    let row = |id: u64| format!("({id}, 1, {}, 'donation', {id}, {}, {id}, 1, 1, '{id:48}')", id % 50, id * 7919);
    let rows = Vec::from_iter((0..5000).map(row)).join(",");
    assert_eq!(solo.write(1, &format!("INSERT INTO entries VALUES {rows}")), Ending::Committed);

    let ending = solo.write(1, &"DELETE FROM entries WHERE memo = '';".repeat(100));
    assert!(matches!(&ending, Ending::Rejected(why) if why.to_string().contains("too much work")), "{ending:?}");
}
