//! What holds only for the files that were written under version 2 of the rules.

use super::*;

#[test]
fn statement_after_the_vote_is_read_by_the_new_rules_after_planner_2() {
    assert_statement_after_the_vote_is_read_by_rules_3("v2/folders");
}

#[test]
fn statement_after_the_vote_is_read_by_the_new_rules_after_planner_3() {
    assert_statement_after_the_vote_is_read_by_rules_3("v2/planner-3");
}

fn assert_statement_after_the_vote_is_read_by_rules_3(archives: &str) {
    let (mut site, expected) = unpack(&format!("{archives}/killed.tar.xz"));
    start_validators(&mut site, &expected);
    until_all_know_the_newest_rules(&site);
    let other = crate::governance::propose(&site, "ALTER MEMBER 0 QUOTA 3 GB PLUS 1 MB PER DAY");
    pass(&site, "SET RULES 3");
    site.sql(&format!("REVOKE APPROVAL '{other}'")).expect("committed");
}
