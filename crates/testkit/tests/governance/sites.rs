//! The members record where each validator stands.

use super::{COMMITTED, Network, key, servers::at};
use troth_model::Rules;
use troth_testkit::TestChain;

const SITES: &str = "SELECT site FROM troth_sites ORDER BY site";

#[test]
fn a_site_comes_and_goes_with_its_server_and_an_older_proposal_cannot_undo_a_move() {
    let mut network = Network::new();
    let (old, new) = (network.validator(3).public(), TestChain::newcomer_key(0));
    let held_back = network.approved(&format!("ALTER SERVER '{old}' SITE 'Oslo'"));
    network.pass(&format!("ALTER SERVER '{old}' SITE 'St John''s'"));
    assert_eq!(network.enact(held_back), "site_has_changed");
    assert_eq!(network.rows(SITES), ["St John's"]);

    let id = network.approved(&format!("DROP SERVER '{old}'; ADD SERVER '{}' SITE 'Leeds'", new.public()));
    network.announce(&new, at("new.example")).unwrap();
    assert_eq!(network.enact(id), COMMITTED);
    assert_eq!(network.rows(SITES), ["Leeds"]);
}

#[test]
fn only_a_server_that_stays_can_get_a_site_and_only_one_with_a_sound_name() {
    let mut network = Network::new();
    let (server, stranger) = (network.validator(0).public(), key(1).public());
    let site = |key, name: &str| format!("ALTER SERVER '{key}' SITE '{name}';");
    assert_eq!(network.try_to_propose(&site(stranger, "a")), "unknown_server");
    assert_eq!(network.try_to_propose(&format!("{} DROP SERVER '{server}'", site(server, "a"))), "unknown_server");
    for (changes, complaint) in [
        (site(server, ""), "from 1 to 64 bytes"),
        (site(server, &"x".repeat(65)), "from 1 to 64 bytes"),
        (site(server, "a") + &site(server, "b"), "twice"),
        (format!("ALTER SERVER '{server}'"), "SITE 'Leeds'"),
    ] {
        let parsed = troth_sql::parse(&format!("PROPOSE 'A' AS $$ {changes} $$"), &[], network.chain.catalogue());
        let error = parsed.unwrap_err().to_string();
        assert!(error.contains(complaint), "{error}");
    }
}

#[test]
fn a_running_network_names_sites_once_it_has_voted_for_the_rules() {
    let mut network = Network::under(Rules::V3);
    let changes = format!("ALTER SERVER '{}' SITE 'Oslo'", network.validator(0).public());
    let sql = format!("PROPOSE 'A' AS $$ {changes} $$");
    assert!(troth_sql::parse(&sql, &[], network.chain.catalogue()).unwrap_err().to_string().contains("version 4"));
    let early = network.chain.sign(&key(0), Network::new().chain.statements(&sql));
    assert!(early.check_allowed_by(Rules::V3).is_err() && early.check_allowed_by(Rules::V4).is_ok());
    network.adopt_the_newest_rules();
    network.pass(&changes);
    assert_eq!(network.rows(SITES), ["Oslo"]);
}
