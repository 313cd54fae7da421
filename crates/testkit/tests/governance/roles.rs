//! A key has one role, for ever.

use super::{COMMITTED, Network, code, key, servers::at};
use troth_database::Inadmissible;
use troth_model::{Consent, Rules, SecretKey};

fn add_member(key: &SecretKey) -> String {
    format!("ADD MEMBER 77 KEY '{}' QUOTA 1 MB PLUS 1 MB PER DAY;", key.public())
}

fn add_server(key: &SecretKey) -> String {
    format!("ADD SERVER '{}';", key.public())
}

fn revoke(key: &SecretKey) -> String {
    format!("REVOKE KEY '{}';", key.public())
}

impl Network {
    /// Tries to make `new` the own key of member 39.
    fn replace_with(&mut self, new: &SecretKey) -> String {
        let (old, new) = (key(39).public(), new.public());
        let consent = |member| format!("'{}'", Consent::new(&key(member), self.chain.network.id, old, new));
        let consents = Vec::from_iter((0..30).map(consent)).join(", ");
        self.run(0, &format!("REPLACE KEY '{old}' WITH '{new}' SIGNED BY {consents}"))
    }

    /// How each of member 0's attempts to give `key` a role ends. The last is that of a server.
    fn try_every_role(&mut self, key: &SecretKey) -> [String; 4] {
        [
            self.run(0, &self.grant(0, key)),
            self.try_to_propose(&add_member(key)),
            self.replace_with(key),
            self.try_to_propose(&add_server(key)),
        ]
    }

    pub fn announce_the_newest_rules(&mut self) {
        for validator in self.chain.server_keys().to_vec() {
            self.announce(&validator, at("same.example")).unwrap();
        }
    }

    pub fn adopt_the_newest_rules(&mut self) {
        self.announce_the_newest_rules();
        self.pass(&format!("SET RULES {}", Rules::NEWEST.version));
        self.chain.commit(&[]);
        assert_eq!(self.chain.state().rules(), Rules::NEWEST);
    }
}

#[test]
fn no_key_that_has_or_had_a_role_can_take_another() {
    let mut network = Network::new();
    let [staff, revoked, passing, candidate] = [151, 152, 153, 154].map(key);
    let [retired, validator] = [0, 1].map(|number| network.validator(number));
    network.pass(&format!("DROP SERVER '{}'; DROP MEMBER 38", retired.public()));
    let grants = [&staff, &revoked, &passing].map(|key| network.grant(1, key)).concat();
    assert_eq!(network.run(1, &(grants + &revoke(&passing))), COMMITTED);
    assert_eq!(network.run(1, &revoke(&revoked)), COMMITTED);
    assert_eq!(network.run(1, &format!("PROPOSE 'A' AS $$ {} $$", add_server(&candidate))), COMMITTED);
    network.announce(&candidate, at("new.example")).unwrap();

    for present in [key(2), staff, validator] {
        assert_eq!(network.try_every_role(&present), ["key_taken"; 4]);
    }
    for past in [&key(38), &revoked, &passing, &retired] {
        assert_eq!(network.try_every_role(past), ["key_revoked"; 4]);
    }
    assert_eq!(network.try_every_role(&candidate), ["key_taken", "key_taken", "key_taken", COMMITTED]);
    let versions =
        |when| network.rows(&format!("SELECT member FROM troth_keys {when} WHERE key = '\\x{}'", passing.public()));
    assert_eq!((versions("FOR SYSTEM_TIME ALL"), versions("")), (vec!["1".into()], vec![]));
}

#[test]
fn one_member_cannot_ask_for_two_roles_for_one_key() {
    let (mut network, new) = (Network::new(), key(151));
    assert_eq!(network.try_to_propose(&(add_member(&new) + &add_server(&new))), "key_taken");
    network.propose(&add_server(&new));
    assert_eq!(network.run(0, &network.grant(0, &new)), "key_taken");
    assert_eq!(network.try_to_propose(&add_member(&new)), "key_taken");
}

#[test]
fn naming_anothers_key_as_a_server_keeps_it_from_no_role() {
    let mut network = Network::new();
    let keys @ [staff, newcomer, replacement] = &[151, 152, 153].map(key);
    let admission = network.approved(&add_member(newcomer));
    let spoilers = keys.each_ref().map(|key| {
        let transaction = network.sign(39, &format!("PROPOSE 'A' AS $$ {} $$", add_server(key)));
        network.include(transaction).proposal.unwrap()
    });
    assert_eq!(network.run(0, &network.grant(0, staff)), COMMITTED);
    assert_eq!(network.try_to_propose(&add_member(newcomer)), COMMITTED);
    assert_eq!(network.enact(admission), COMMITTED);
    assert_eq!(network.replace_with(replacement), COMMITTED);

    assert_eq!(network.rows("SELECT count(*) FROM troth_servers WHERE NOT is_validator"), ["0"]);
    for id in spoilers {
        assert_eq!([network.relay(id, 0..30), network.enact(id)], [COMMITTED, "key_taken"]);
    }
    assert_eq!(network.run(0, &revoke(staff)), COMMITTED);
    assert_eq!(network.announce(staff, at("new.example")), Err(Inadmissible::UnknownKey));
}

#[test]
fn of_a_grant_and_a_first_announcement_in_one_block_only_the_earlier_counts() {
    for is_grant_first in [true, false] {
        let (mut network, new) = (Network::new(), key(151));
        network.propose(&add_server(&new));
        let grant = network.sign(1, &network.grant(1, &new));
        let mut block = [network.announcement(&new, at("new.example")), grant.clone()];
        block.rotate_left(is_grant_first.into());
        assert_eq!(network.chain.commit(&block), []);
        assert_eq!(code(&network.chain.receipt(grant.id()).unwrap()) == COMMITTED, is_grant_first);
        assert_eq!(network.chain.state().server(&new.public()).unwrap().is_none(), is_grant_first);
    }
}

#[test]
fn what_rules_2_allowed_gives_no_key_a_further_role_after_the_vote() {
    let (mut network, passing) = (Network::under(Rules::V2), key(151));
    let validator = network.validator(0);
    let limit = format!("ALTER KEY '{}' FOR DELETE;", passing.public());
    let sql = [network.grant(1, &validator), network.grant(1, &passing), limit, revoke(&passing)].concat();
    assert_eq!(network.run(1, &sql), COMMITTED);
    assert_eq!(network.run(1, &revoke(&validator)), COMMITTED);
    network.adopt_the_newest_rules();
    for key in [passing, validator] {
        assert_eq!(network.try_every_role(&key), ["key_revoked"; 4]);
    }
}
