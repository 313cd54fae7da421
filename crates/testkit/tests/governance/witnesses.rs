//! The members agree on the witnesses that can end a wait, and on the bound that then holds.

use super::{Network, key};
use troth_model::{Rules, WitnessList};

fn set(witnesses: &[u8], tolerated: u16) -> String {
    let keys = Vec::from_iter(witnesses.iter().map(|&witness| format!("'{}'", key(witness).public())));
    format!("SET WITNESSES {} TOLERATING {tolerated} FAULTS;", keys.join(", "))
}

#[test]
fn a_list_replaces_the_last_and_an_older_proposal_cannot_bring_one_back() {
    let mut network = Network::new();
    assert_eq!(network.chain.state().witnesses(), Ok(WitnessList::default()));
    network.pass(&set(&[90], 7));
    network.pass(&set(&[91, 92], 5));
    let expected = WitnessList { keys: vec![key(91).public(), key(92).public()], tolerated: 5 };
    assert_eq!(network.chain.state().witnesses(), Ok(expected));
    let held_back = network.approved(&set(&[93], 5));
    network.pass("DROP WITNESSES");
    assert_eq!(network.enact(held_back), "witnesses_have_changed");
    assert_eq!(network.chain.state().witnesses(), Ok(WitnessList::default()));
    assert_eq!(
        network.rows("SELECT tolerated FROM troth_witnesses FOR SYSTEM_TIME ALL ORDER BY _since"),
        ["7", "5", "0"]
    );
}

#[test]
fn the_bound_must_exceed_f_and_let_one_of_the_next_committee_be_absent() {
    let mut network = Network::new();
    let drop = format!("DROP SERVER '{}'", network.validator(0).public());
    for changes in [set(&[90], 3), set(&[90], 8), set(&[90], 7) + &drop] {
        assert_eq!(network.try_to_propose(&changes), "witness_bound", "{changes}");
    }
    let approved = network.approved(&set(&[90], 7));
    network.pass(&drop);
    assert_eq!(network.enact(approved), "witness_bound");
    for (changes, complaint) in [
        (set(&[90, 90], 5), "each once"),
        (set(&Vec::from_iter(100..165), 5), "at most 64"),
        (set(&[90], 5) + "DROP WITNESSES", "set twice"),
        (format!("SET WITNESSES '{}'", key(90).public()), "TOLERATING"),
    ] {
        let parsed = troth_sql::parse(&format!("PROPOSE 'A' AS $$ {changes} $$"), &[], network.chain.catalogue());
        let error = parsed.unwrap_err().to_string();
        assert!(error.contains(complaint), "{error}");
    }
}

#[test]
fn a_running_network_lists_witnesses_once_it_has_voted_for_the_rules() {
    let mut network = Network::under(Rules::V3);
    let sql = format!("PROPOSE 'A' AS $$ {} $$", set(&[90], 5));
    assert!(troth_sql::parse(&sql, &[], network.chain.catalogue()).unwrap_err().to_string().contains("version 4"));
    let early = network.chain.sign(&key(0), Network::new().chain.statements(&sql));
    assert!(early.check_allowed_by(Rules::V3).is_err() && early.check_allowed_by(Rules::V4).is_ok());
    network.adopt_the_newest_rules();
    network.pass(&set(&[90], 5));
    assert_eq!(network.chain.state().witnesses().unwrap().whole_disks_needed(12), Some(9));
}

#[test]
fn a_list_waits_with_its_change_of_validators_and_gives_way_to_a_later_one() {
    for (meanwhile, in_the_end) in [(None, 6), (Some(set(&[92], 4)), 4)] {
        let mut network = Network::new();
        let tolerated = |network: &Network| network.chain.state().witnesses().unwrap().tolerated;
        network.pass(&format!("{} SET NOTICE 30 SECONDS", set(&[90], 5)));
        network.pass(&format!("{} DROP SERVER '{}'", set(&[91], 6), network.validator(0).public()));
        assert_eq!(tolerated(&network), 5);
        meanwhile.iter().for_each(|changes| network.pass(changes));
        (0..32).for_each(|_| network.wait(std::time::Duration::from_secs(1)));
        assert_eq!((network.chain.trust.epoch(), tolerated(&network)), (1, in_the_end));
    }
}
