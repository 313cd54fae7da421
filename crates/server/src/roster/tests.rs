use troth_testkit::TestChain;

use super::*;

/// A chain whose first validator has been replaced, and the newcomer's key.
fn after_replacement() -> (TestChain, SecretKey) {
    let mut chain = TestChain::new("CREATE TABLE notes (id BIGINT PRIMARY KEY)");
    chain.end_epoch(1);
    let is_new = |key: &&SecretKey| !chain.network.founding.committee.0.contains(&key.public());
    let newcomer = chain.server_keys().iter().find(is_new).unwrap().clone();
    (chain, newcomer)
}

/// The roster of a server that knows every epoch, and advertises `host`.
fn roster_at(chain: &TestChain, key: &SecretKey, host: &str) -> Roster {
    let roster = Roster::in_memory(&chain.network).unwrap();
    roster.follow(chain.trust.proofs());
    let own = Addresses { url: Some(format!("http://{host}")), peer: Some(format!("{host}:1")), are_advertised: true };
    roster.known.send_modify(|known| known.own = Some((key.clone(), own)));
    roster
}

fn tell(from: &Roster, to: &Roster) {
    to.answer(&from.known.borrow().gossip(0, gossip::now()));
}

#[test]
fn pushed_proofs_count_only_from_a_validator_and_only_during_a_standstill() {
    let (chain, key) = after_replacement();
    let (newcomer, stranger) = (roster_at(&chain, &key, "new"), roster_at(&chain, &TestChain::newcomer_key(99), "x"));
    let [still, running] = [(); 2].map(|()| Roster::in_memory(&chain.network).unwrap());
    running.known.send_if_modified(|known| known.note_header(Instant::now() + ANNOUNCING_TIME));
    tell(&stranger, &still);
    tell(&newcomer, &running);
    assert_eq!((still.trust().epoch(), running.trust().epoch()), (0, 0));
    tell(&newcomer, &still);
    assert_eq!(still.trust().epoch(), 1);
    assert!(still.network().servers.iter().any(|server| server.url == "http://new"));
}

#[test]
fn a_leaver_is_not_dialled_at_the_address_that_its_successor_has() {
    let (chain, key) = after_replacement();
    let founders = Vec::from_iter((0..12).map(|n| format!("host{n}:1").parse::<Address>().unwrap()));
    let has_left = |key| !chain.trust.committee().0.contains(key);
    let leaver = chain.network.founding.committee.0.iter().position(has_left).unwrap();
    let roster = Roster::in_memory(&chain.network).unwrap();
    tell(&roster_at(&chain, &key, &format!("host{leaver}")), &roster);
    let there = roster.peers(&founders).into_iter().filter(|(_, address)| address.as_ref() == Some(&founders[leaver]));
    assert_eq!(Vec::from_iter(there.map(|(key, _)| key)), [key.public()]);
}
