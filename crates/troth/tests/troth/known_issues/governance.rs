//! Proposals, keys and quotas.

use crate::{
    governance::{pass, proposal, propose},
    harness::Site,
};

#[test]
#[should_panic(expected = "N5:")]
fn an_outdated_proposal_is_shown_with_its_own_columns() {
    let site = Site::openhand(1);
    let id = propose(&site, "ALTER TABLE funds ADD fee NUMERIC(10, 2); ALTER TABLE funds ADD CHECK (fee < 1.50)");
    pass(&site, "ALTER TABLE funds ADD due DATE");
    let shown = proposal(&site, &format!("show {id}")).stdout;
    assert!(!shown.contains("due <"), "N5: {shown}");
}

#[test]
#[should_panic(expected = "CC7:")]
fn a_superseded_proposal_is_not_listed_as_open() {
    let site = Site::openhand(1);
    propose(&site, "ALTER MEMBER 2 QUOTA 2 GB PLUS 1 MB PER DAY");
    pass(&site, "ALTER MEMBER 2 QUOTA 3 GB PLUS 1 MB PER DAY");
    let listed = proposal(&site, "list --format json").expect("verified");
    assert_ne!(listed["rows"][0][1], "open", "CC7: it can never be enacted");
}
