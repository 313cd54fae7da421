use std::net::SocketAddr;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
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
    to.answer(&from.known.borrow().gossip(0, None, now()));
}

#[test]
fn pushed_proofs_count_only_from_a_validator_and_only_during_a_standstill() {
    let (chain, key) = after_replacement();
    let (newcomer, stranger) = (roster_at(&chain, &key, "new"), roster_at(&chain, &TestChain::newcomer_key(99), "x"));
    let [still, running] = [(); 2].map(|()| Roster::in_memory(&chain.network).unwrap());
    running.known.send_if_modified(|known| known.note_header(Instant::now() + ANNOUNCING_TIME));
    tell(&stranger, &still);
    tell(&newcomer, &running);
    // Nor can a stranger pass on a validator's reply, or add the proofs to a call that had none.
    still.answer(&newcomer.answer(&running.known.borrow().gossip(0, None, now())));
    let mut overheard = newcomer.known.borrow().gossip(1, None, now());
    overheard.proofs = EpochProof::encode_all(chain.trust.proofs());
    still.answer(&overheard);
    assert_eq!((still.trust().epoch(), running.trust().epoch()), (0, 0));
    tell(&newcomer, &still);
    assert_eq!(still.trust().epoch(), 1);
    assert!(still.network().servers.iter().any(|server| server.url == "http://new"));
}

#[test]
fn a_validator_whose_clock_is_an_hour_off_is_heard_once_it_answers_the_challenge() {
    let (chain, key) = after_replacement();
    let newcomer = roster_at(&chain, &key, "new");
    for time in [now().0 - 3_600_000, now().0 + 3_600_000].map(troth_model::Timestamp) {
        let [founder, other] = [(); 2].map(|()| Roster::in_memory(&chain.network).unwrap());
        let call = |answered| newcomer.known.borrow().gossip(0, answered, time);
        let second = call(Some(founder.answer(&call(None)).challenge));
        other.answer(&second);
        assert_eq!((founder.trust().epoch(), other.trust().epoch()), (0, 0), "a replay would count");
        founder.answer(&second);
        assert_eq!(founder.trust().epoch(), 1);
    }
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

#[test]
fn a_url_from_before_tls_does_not_replace_the_same_address_with_it() {
    let chain = TestChain::new("CREATE TABLE notes (id BIGINT PRIMARY KEY)");
    let servers = Vec::from_iter((0..12).map(|n| ServerAddress { url: format!("https://host{n}") }));
    let roster = Roster::in_memory(&Network { servers: servers.clone(), ..chain.network.clone() }).unwrap();
    let key = chain.trust.committee().0[0];
    roster.note(vec![Announced { key, at: 1, url: Some("http://host0".into()), peer: None }]);
    assert_eq!(roster.network().servers, servers);
}

/// Starts a server of plain HTTP that sends `body` after `delay`, whatever it is asked, and returns its address.
async fn serve(body: Vec<u8>, delay: Duration) -> SocketAddr {
    serve_after_dropping(0, body, delay).await
}

/// The same, but it closes its first connections without a reply.
pub(super) async fn serve_after_dropping(dropped: usize, body: Vec<u8>, delay: Duration) -> SocketAddr {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let reply = [format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n", body.len()).into_bytes(), body].concat();
    tokio::spawn(async move {
        for _ in 0..dropped {
            drop(listener.accept().await);
        }
        loop {
            let (mut stream, reply) = (listener.accept().await.unwrap().0, reply.clone());
            tokio::spawn(async move {
                drop(stream.read(&mut [0; 8192]).await);
                tokio::time::sleep(delay).await;
                stream.write_all(&reply).await
            });
        }
    });
    address
}

fn roster_of_url(chain: &TestChain, url: String) -> Roster {
    Roster::in_memory(&Network { servers: vec![ServerAddress { url }; 12], ..chain.network.clone() }).unwrap()
}

#[tokio::test]
async fn peers_that_take_three_seconds_to_reply_are_heard_in_the_end() {
    let (chain, _) = after_replacement();
    let address = serve(EpochProof::encode_all(chain.trust.proofs()), Duration::from_secs(3)).await;
    let roster = roster_of_url(&chain, format!("http://{address}"));
    for _ in 0..4 {
        if roster.trust().epoch() == 0 {
            roster.ask_for_proofs().await;
        }
    }
    assert_eq!(roster.trust().epoch(), 1);
}

#[tokio::test]
async fn gossip_reaches_a_folder_from_before_tls() {
    let (chain, key) = after_replacement();
    let reply = roster_at(&chain, &key, "new").known.borrow().gossip(0, None, now());
    let address = serve(troth_model::wire::encode(&reply), Duration::ZERO).await;
    let roster = roster_of_url(&chain, format!("https://{address}"));
    for _ in 0..10 {
        roster.gossip().await;
    }
    assert_eq!(roster.trust().epoch(), 1);
}

#[test]
fn only_a_recent_header_that_todays_validators_have_signed_overrules_an_epoch() {
    for (replaced, is_believed) in [(1, true), (9, false)] {
        let mut chain = TestChain::new("CREATE TABLE notes (id BIGINT PRIMARY KEY)");
        let (founders, founding) = (chain.server_keys().to_vec(), chain.network.founding.clone());
        chain.end_epoch(replaced);
        let (end, first) = (chain.trust.proofs()[0].header.clone(), chain.trust.as_of(0));
        let later = Header { time: end.time.after(LOOK_EVERY), next_committee: founding.committee.hash(), ..end };
        let message = troth_model::HeaderDomain::new(&founding).message(&later.id());
        let signatures = founders.iter().map(|key| key.sign(&message)).enumerate().collect();
        let certified = first.certify(later.clone(), &later.id().certificate(12, &signatures)).unwrap();
        assert_eq!(given_up::overrules(&certified, &first, &chain.trust), is_believed);
        let is_current = |witnesses, age| given_up::is_current(&later, witnesses, &chain.trust, later.time.after(age));
        assert!(!given_up::is_current(&later, 3, &chain.trust, Timestamp(later.time.0 - 60_000)), "it is dated ahead");
        assert!(is_current(0, Duration::ZERO) && is_current(4, ANNOUNCING_TIME) && !is_current(3, ANNOUNCING_TIME));
    }
}

fn now() -> Timestamp {
    Environment::default().wall_time()
}
