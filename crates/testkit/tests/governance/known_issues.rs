//! The README's known issues. Each test asserts what should hold, and is expected to fail with its bug's id.

use super::{COMMITTED, Network, code};
use troth_database::{Allowance, work};
use troth_model::Rules;

#[test]
#[should_panic(expected = "G25:")]
fn a_leader_cannot_make_a_member_pay_for_a_transaction_that_it_gives_no_work() {
    let mut network = Network::new();
    let block = [1, 2].map(|member| network.sign(member, &format!("INSERT INTO notes VALUES ({member}, {member})")));
    let allowance = Allowance { block: work::least(Rules::NEWEST, &block[0]) + 1, ..Allowance::WHOLE };
    let (state, header) = (network.chain.state(), network.chain.header());
    let executed = network.chain.database.propose(state, header, header.time, &block, &allowance).unwrap();
    assert_eq!(executed.left_out.len(), 1);
    assert_eq!(executed.state.used_quota(2), Ok(0), "G25: the member has paid, and has no receipt");
}

#[test]
#[should_panic(expected = "G57:")]
fn a_client_that_hides_its_reads_cannot_commit_over_a_conflict() {
    let mut network = Network::new();
    assert_eq!(network.rows("SELECT count(*) FROM notes"), ["0"]);
    let without_reads = network.sign(1, "INSERT INTO notes VALUES (1, 1, 'the only note')");
    assert_eq!(network.run(2, "INSERT INTO notes VALUES (2, 2)"), COMMITTED);
    assert_eq!(code(&network.include(without_reads)), "conflict", "G57: it has committed");
}

#[test]
#[should_panic(expected = "H3:")]
fn a_member_cannot_take_the_id_of_anothers_insert_without_safeguards() {
    let mut network = Network::new();
    let pending = network.sign(1, "INSERT INTO notes VALUES (7, 1)");
    network.run(2, "INSERT INTO notes VALUES (7, 2)");
    assert_eq!(code(&network.include(pending)), COMMITTED, "H3: another member was first");
}

#[test]
#[should_panic(expected = "H5:")]
fn a_member_cannot_inflate_anothers_answer_without_safeguards() {
    let mut network = Network::new();
    assert_eq!(network.run(1, "INSERT INTO notes VALUES (7, 1, 'short')"), COMMITTED);
    network.run(2, &format!("INSERT INTO notes VALUES (8, 2, '{}')", "x".repeat(60_000)));
    let bytes = network.rows("SELECT * FROM notes ORDER BY id LIMIT 20").concat().len();
    assert!(bytes < 20_000, "H5: the page takes {bytes} bytes");
}
