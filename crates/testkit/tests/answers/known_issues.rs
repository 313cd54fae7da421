//! Open bugs of the README's known issues, as expected failures.

use crate::{calendar, commit, shown};
use troth_model::{Catalogue, Ending, Rules};
use troth_sql::Schema;
use troth_testkit::TestChain;

fn under_rules_2(text: &str) -> Catalogue {
    let mut schema = Schema::with_rules(Rules::V2);
    schema.read(text).unwrap();
    schema.finish()
}

#[test]
#[should_panic(expected = "W6:")]
fn a_check_of_rules_2_takes_a_time_beyond_the_calendar_for_what_it_is() {
    let mut chain = TestChain::with_catalogue(under_rules_2(calendar::CHECKED));
    assert_ne!(chain.write(0, "INSERT INTO t VALUES ('9998-12-02')"), Ending::Committed, "W6: the date was clamped");
}

#[test]
#[should_panic(expected = "D2:")]
fn a_view_of_an_earlier_release_sees_no_column_that_its_schema_file_added_later() {
    // Earlier releases made this same catalogue if `ALTER TABLE pay ADD cap INT` came after the view.
    let mut chain = TestChain::with_catalogue(under_rules_2(
        "CREATE TABLE funds (cap INT PRIMARY KEY); CREATE TABLE pay (amount INT PRIMARY KEY, cap INT);
        CREATE VIEW overdrawn AS SELECT * FROM funds WHERE EXISTS (SELECT 1 FROM pay WHERE amount > cap);",
    ));
    commit(&mut chain, 0, "INSERT INTO funds VALUES (5)");
    commit(&mut chain, 0, "INSERT INTO pay VALUES (10)");
    assert_eq!(shown(&chain.select("SELECT * FROM overdrawn").rows), "5", "D2: it reads the later column");
}
