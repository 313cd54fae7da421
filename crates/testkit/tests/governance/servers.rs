//! Validators come and go by proposal, and each says for itself where it is.

use super::{COMMITTED, Network, code, key};
use std::time::Duration;
use troth_database::Inadmissible;
use troth_model::{Announcement, Governance, Rules, SecretKey, ServerRecord, SignedTransaction, Statement};
use troth_testkit::{TestChain, TestClient};

pub fn at(host: &str) -> Announcement {
    let (url, peer_address) = (Some(format!("https://{host}")), Some(format!("{host}:7100")));
    Announcement { url, peer_address, rules: Rules::NEWEST.version, incarnation: None }
}

pub fn replacement(old: &SecretKey, new: &SecretKey) -> String {
    format!("DROP SERVER '{}'; ADD SERVER '{}';", old.public(), new.public())
}

impl Network {
    pub fn validator(&self, number: usize) -> SecretKey {
        self.chain.server_keys()[number].clone()
    }

    pub fn announcement(&mut self, server: &SecretKey, announcement: Announcement) -> SignedTransaction {
        let last_at = self.chain.state().server(&server.public()).unwrap().and_then(|record| record.announced_at);
        self.chain.sign(server, vec![Statement::Govern(Governance::Announce { announcement, last_at })])
    }

    pub fn announce(&mut self, server: &SecretKey, announcement: Announcement) -> Result<(), Inadmissible> {
        let transaction = self.announcement(server, announcement);
        let left_out = self.chain.commit(std::slice::from_ref(&transaction)).pop();
        assert_eq!(self.chain.receipt(transaction.id()), None);
        left_out.map_or(Ok(()), |(_, why)| Err(why))
    }

    pub fn wait(&mut self, time: Duration) {
        self.chain.commit_at(self.chain.header().time.after(time), &[]);
    }
}

#[test]
fn a_key_is_replaced_once_its_successor_is_ready_and_never_comes_back() {
    let mut network = Network::new();
    let (old, new) = (network.validator(3), TestChain::newcomer_key(0));
    assert_eq!(network.announce(&new, at("new.example")), Err(Inadmissible::UnknownKey));
    let id = network.approved(&replacement(&old, &new));
    assert_eq!(network.enact(id), "server_not_ready");
    network.announce(&new, at("new.example")).unwrap();
    assert_eq!(network.enact(id), COMMITTED);

    let last = network.chain.header().clone();
    let proof = network.chain.trust.proof(0).unwrap().clone();
    assert_eq!(proof.header, last);
    assert!(proof.next.committee.0.contains(&new.public()) && !proof.next.committee.0.contains(&old.public()));
    assert_eq!(network.chain.state().epoch_proof(1).unwrap(), None);
    assert_eq!(network.announce(&old, at("old.example")), Err(Inadmissible::UnknownKey));
    assert_eq!(network.chain.state().epoch_proof(1).unwrap(), Some(proof));

    let epochs = network.rows("SELECT number, rules, first_height FROM troth_epochs ORDER BY 1");
    let rules = troth_model::Rules::NEWEST.version;
    assert_eq!(epochs, [format!("0 {rules} 0"), format!("1 {rules} {}", last.height.next())]);
    assert_eq!(network.rows("SELECT count(*), count(url) FROM troth_servers WHERE is_validator"), ["12 1"]);
    assert_eq!(network.try_to_propose(&format!("ADD SERVER '{}'", old.public())), "key_revoked");
}

#[test]
fn twenty_six_approvals_change_no_server() {
    let mut network = Network::new();
    let id = network.propose(&format!("DROP SERVER '{}'", network.validator(0).public()));
    assert_eq!(network.relay(id, 0..26), COMMITTED);
    assert_eq!((network.enact(id), network.chain.trust.epoch()), ("too_few_approvals".into(), 0));
    assert_eq!(network.relay(id, 26..27), COMMITTED);
    assert_eq!((network.enact(id), network.chain.trust.committee().0.len()), (COMMITTED.into(), 11));
}

#[test]
fn a_block_ends_at_most_one_epoch_and_a_proposal_of_that_block_is_outdated() {
    let mut network = Network::new();
    let [first, second] = [0, 1].map(|n| network.approved(&format!("DROP SERVER '{}'", network.validator(n).public())));
    let same_rules = format!("SET RULES {}", Rules::NEWEST.version);
    let sql =
        [format!("ENACT '{first}'"), format!("ENACT '{second}'"), format!("PROPOSE 'Late' AS $$ {same_rules} $$")];
    let block = sql.map(|sql| network.sign(0, &sql));
    assert_eq!(network.chain.commit(&block), []);
    let codes = block.map(|transaction| code(&network.chain.receipt(transaction.id()).unwrap()));
    assert_eq!(codes, [COMMITTED, "epoch_has_ended", "epoch_has_ended"]);
    assert_eq!(network.enact(second), "epoch_has_ended");
    network.pass(&same_rules);
    assert_eq!(network.chain.trust.epoch(), 2);
}

#[test]
fn a_candidate_that_has_fallen_silent_is_not_ready() {
    let (mut network, new) = (Network::new(), TestChain::newcomer_key(0));
    let id = network.approved(&replacement(&network.validator(0), &new));
    network.announce(&new, at("new.example")).unwrap();
    network.wait(Announcement::LIFE + Duration::from_secs(2));
    assert_eq!(network.enact(id), "server_not_ready");
    network.announce(&new, Announcement { peer_address: None, ..at("new.example") }).unwrap();
    assert_eq!(network.enact(id), "server_not_ready");
    network.wait(Announcement::INTERVAL_MIN);
    network.announce(&new, at("new.example")).unwrap();
    assert_eq!(network.enact(id), COMMITTED);
}

#[test]
fn no_key_of_a_member_or_of_a_validator_can_be_added() {
    let mut network = Network::new();
    for taken in [key(3).public(), network.validator(3).public()] {
        assert_eq!(network.try_to_propose(&format!("ADD SERVER '{taken}'")), "key_taken");
    }
    assert_eq!(network.try_to_propose(&format!("ADD SERVER '01{}'", "00".repeat(31))), "weak_key");
}

#[test]
fn a_server_moves_without_a_vote_and_can_do_nothing_else() {
    let mut network = Network::new();
    let server = network.validator(5);
    let both = [at("one.example"), at("two.example")].map(|announcement| network.announcement(&server, announcement));
    assert_eq!(network.chain.commit(&both), [(1, Inadmissible::AnnouncedTooOften)]);
    assert_eq!(network.announce(&server, at("two.example")), Err(Inadmissible::AnnouncedTooOften));
    assert_eq!(
        network.rows("SELECT url, peer_address FROM troth_servers WHERE url IS NOT NULL"),
        ["https://one.example one.example:7100"]
    );

    network.wait(Announcement::INTERVAL_MIN);
    assert_eq!(network.chain.commit(&both[..1]), [(0, Inadmissible::AnnouncedTooOften)], "it cannot be replayed");
    assert_eq!(network.announce(&server, at("two.example\r\nx")), Err(Inadmissible::NotAnnouncement));
    let write = network.chain.sign(&server, network.chain.statements("INSERT INTO notes VALUES (1, 1, 'a')"));
    assert_eq!(network.chain.commit(&[write]), [(0, Inadmissible::NotAnnouncement)]);
    network.announce(&server, at("two.example")).unwrap();
}

#[test]
fn the_longest_announcement_fits() {
    let mut network = Network::new();
    let address = |start: &str| Some(format!("{start:a<0$}", Announcement::ADDRESS_BYTES_MAX));
    let longest =
        Announcement { url: address("http://"), peer_address: address(""), rules: 2, incarnation: Some(u64::MAX) };
    let server = network.validator(0);
    network.announce(&server, longest.clone()).unwrap();
    network.wait(Announcement::INTERVAL_MIN);
    network.announce(&server, Announcement { incarnation: Some(7), ..longest.clone() }).unwrap();
    let stored = network.chain.state().server(&server.public()).unwrap().unwrap();
    assert_eq!(stored.announcement, longest, "a takeover never falls");
}

#[test]
fn the_proposer_pays_for_a_candidates_announcements() {
    let mut network = Network::new();
    network.propose(&format!("ADD SERVER '{}'", TestChain::newcomer_key(0).public()));
    assert!(network.chain.state().used_quota(0).unwrap() > 3_000_000);
}

#[test]
fn a_validator_that_never_stops_announcing_is_held_to_once_an_hour() {
    let mut network = Network::new();
    let server = network.validator(0);
    let taken_in_a_burst = |network: &mut Network| {
        let is_taken = |_: &i64| {
            network.wait(Announcement::INTERVAL_MIN);
            network.announce(&server, at("one.example")).is_ok()
        };
        (0..Announcement::SAVED_MAX + 5).filter(is_taken).count() as i64
    };
    assert_eq!(taken_in_a_burst(&mut network), Announcement::SAVED_MAX);
    network.wait(2 * Announcement::EARNED_EVERY);
    assert_eq!(taken_in_a_burst(&mut network), 2);
}

#[test]
fn candidates_add_next_to_nothing_to_the_proof_of_the_validators_addresses() {
    let mut network = Network::new();
    for batch in 0..64 {
        let candidate = |n| SecretKey::from_seed(std::array::from_fn(|at| [batch, n, 99][at % 3])).public();
        network.propose(&String::from_iter((0..32).map(|n| format!("ADD SERVER '{}';", candidate(n)))));
    }
    let chain = &network.chain;
    let query = ServerRecord::query(chain.state().catalogue(), chain.trust.committee()).unwrap();
    let found = TestClient::new(chain, 1, Default::default()).ask_of(query, chain).unwrap();
    assert_eq!((found.value.pieces[0].rows.len(), found.value.pieces[0].end.is_some()), (12, false));
    let bytes = found.to_reply(chain.network.founding.catalogue).len();
    assert!(bytes < 2000 * 32, "the proof takes {bytes} bytes, which is more than the candidates' keys do");
}

#[test]
fn many_candidates_share_a_bounded_prepayment_and_lose_none_that_they_had() {
    let mut network = Network::new();
    let add = |count| String::from_iter((0..count).map(|n| format!("ADD SERVER '{}';", key(150 + n).public())));
    network.propose(&add(1));
    let before = network.chain.state().used_quota(0).unwrap();
    network.propose(&add(32));
    let used = network.chain.state().used_quota(0).unwrap();
    assert!(before > 3_000_000 && (36_000_000..40_000_000).contains(&used), "{before}, and then {used}");
    let left = "SELECT announcements_left, count(*) FROM troth_servers WHERE NOT is_validator GROUP BY 1 ORDER BY 1";
    assert_eq!(network.rows(left), ["562 31", "1500 1"]);
}
