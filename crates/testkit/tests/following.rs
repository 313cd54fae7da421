//! Clients follow the committee from the network.json that they were given, and retired keys gain as little as possible.

use std::{
    sync::{Arc, Mutex, atomic::AtomicUsize},
    time::Duration,
};
use tokio::time::Instant;
use troth_client::{
    Call, Client, Delivery, Error, Fault, LightClientOn, Limits, Now, Platform, SharedClient, SignatureCache,
    TrustedState,
};
use troth_model::{EpochProof, Header, Height, Moment, Query, Reply, Request, Timestamp, wire};
use troth_testkit::{TestChain, TestClient};
use troth_verify::{Fork, Rejection, TrustAnchor};

const SQL: &str = "SELECT count(*) FROM notes";
const DAY: Duration = Duration::from_secs(24 * 60 * 60);

fn chain() -> TestChain {
    TestChain::new("CREATE TABLE notes (id BIGINT PRIMARY KEY)")
}

/// Clones of one chain share a database, so a second history needs a chain of its own. It has the same founding and keys.
fn after_epochs(replaced: &[u8]) -> TestChain {
    let mut chain = chain();
    for &count in replaced {
        chain.end_epoch(count);
        chain.commit(&[]);
    }
    chain
}

fn query() -> Query {
    Query { as_of: Moment::Now, ..Header::query(Height(0)) }
}

fn client_at(chain: &TestChain) -> TestClient {
    TestClient::new(chain, 1, Limits::default())
}

fn select(client: &mut TestClient, chain: &TestChain) -> Result<usize, Error> {
    let mut bytes = 0;
    client.select(SQL, |_, request, time| {
        let reply = chain.serve(request, time).unwrap();
        bytes += reply.len();
        reply
    })?;
    Ok(bytes)
}

fn only_fault<T>(ending: Result<T, Error>) -> Fault {
    ending.err().expect("it must fail").failures()[0].fault.clone()
}

#[test]
fn a_client_that_slept_through_whole_new_committees_needs_one_round_trip_and_2_kb_an_epoch() {
    let mut chain = chain();
    let mut client = client_at(&chain);
    select(&mut client, &chain).unwrap();
    chain.idle(2);
    let ordinary = select(&mut client, &chain).unwrap();
    for _ in 0..8 {
        assert!(wire::encode(&chain.end_epoch(12)).len() <= 2000);
        chain.commit(&[]);
    }
    client.wait(Duration::from_secs(5));
    let woken = select(&mut client, &chain).unwrap();
    assert_eq!((client.requests.len(), client.client.memory().epoch()), (1, 8));
    assert!(woken <= ordinary + 8 * 2000, "{woken} after {ordinary}");

    let next = client.ask_of(query(), &chain).map(|_| chain.serve(&client.requests[0], client.time).unwrap()).unwrap();
    assert_eq!(Reply::decode(&next).unwrap().epochs, b"");
}

#[test]
fn the_last_header_of_an_epoch_answers_with_a_reading_of_the_next() {
    let mut chain = chain();
    chain.end_epoch(3);
    let mut client = client_at(&chain);
    select(&mut client, &chain).unwrap();
    assert_eq!((client.client.memory().epoch(), client.client.memory().floor()), (1, chain.header().height));
}

#[test]
fn more_epochs_than_fit_in_a_reply_take_more_replies() {
    let chain = after_epochs(&[1; 250]);
    let mut client = client_at(&chain);
    client.ask_of(query(), &chain).unwrap();
    assert_eq!((client.requests.len(), client.client.memory().epoch()), (2, 250));
}

#[test]
fn a_home_and_a_newer_network_file_both_spare_the_proofs() {
    let chain = after_epochs(&[3, 3]);
    let mut first = client_at(&chain);
    select(&mut first, &chain).unwrap();
    let mut second = client_at(&chain);
    second.recall(&first.stored());
    select(&mut second, &chain).unwrap();
    assert_eq!((second.requests[0].epoch, second.stored()), (2, first.stored()));

    let mut newer = chain.clone();
    newer.network.epochs = EpochProof::encode_all(chain.trust.proofs());
    let mut third = client_at(&newer);
    select(&mut third, &chain).unwrap();
    assert_eq!(third.requests[0].epoch, 2);
    newer.network.epochs[100] ^= 1;
    assert!(matches!(TrustAnchor::new(&newer.network), Err(Rejection::BadNetwork(_))));
}

#[test]
fn no_changed_byte_of_a_proof_is_believed() {
    let chain = after_epochs(&[3, 3]);
    let (first, honest) = (chain.trust.as_of(0), EpochProof::encode_all(chain.trust.proofs()));
    for place in 0..honest.len() {
        let mut forged = honest.clone();
        forged[place] ^= 1;
        assert!(!EpochProof::decode_all(&forged).is_ok_and(|proofs| first.follow(&proofs).is_ok()), "byte {place}");
    }
    assert_eq!(first.follow(&chain.trust.proofs()[1..]).err(), Some(Rejection::OtherEpoch(1)));
}

#[test]
fn a_header_of_a_later_epoch_without_its_proofs_is_a_lie() {
    let chain = after_epochs(&[0]);
    let serve = |_, request: &Request, time| chain.serve(&Request { epoch: 1, ..request.clone() }, time).unwrap();
    let fault = only_fault(client_at(&chain).ask(query(), serve));
    assert!(fault.is_lie() && fault == Rejection::OtherEpoch(1).into());
}

#[test]
fn retired_keys_can_neither_answer_nor_stop_a_client_that_knows_their_epoch_has_ended() {
    let mut honest = chain();
    honest.idle(5);
    honest.end_epoch(12);
    honest.commit(&[]);
    let mut newer_file = honest.clone();
    newer_file.network.epochs = EpochProof::encode_all(honest.trust.proofs());

    // They go on beyond the end, sign another history below it, or end the epoch in another way.
    let (mut beyond, mut below, rival) = (chain(), chain(), after_epochs(&[5]));
    beyond.idle(20);
    below.write(0, "INSERT INTO notes VALUES (1)");
    for forged in [&beyond, &below, &rival] {
        let mut client = client_at(&newer_file);
        let ending = client.ask(query(), |_, request, time| {
            let reply = forged.serve(&Request { epoch: 0, ..request.clone() }, time).unwrap();
            let stamps = [0, 1, 2, 3].map(|server| (server, time));
            let reading = request.freshness.nonce().map(|nonce| honest.reading(nonce, &stamps));
            Reply { reading, ..Reply::decode(&reply).unwrap() }.encode()
        });
        assert!(matches!(ending, Err(Error::Refused(_) | Error::Timeout(_))), "{ending:?}");
        assert!(client.client.memory().fork().is_none());
    }
}

#[test]
fn a_reading_of_an_ended_epoch_is_late_and_cannot_pass_for_one_of_the_next() {
    let (old, new) = (chain(), after_epochs(&[0]));
    for (epoch, is_lie) in [(0, false), (1, true)] {
        let ending = client_at(&new).ask(query(), |_, request, time| {
            let (reply, stamps) = (new.serve(request, time).unwrap(), [0, 1, 2, 3].map(|server| (server, time)));
            let mut reading = old.reading(request.freshness.nonce().unwrap(), &stamps);
            reading.epoch = epoch;
            Reply { reading: Some(reading), ..Reply::decode(&reply).unwrap() }.encode()
        });
        assert_eq!(only_fault(ending).is_lie(), is_lie);
    }
}

#[test]
fn a_client_that_believed_retired_keys_keeps_evidence_that_the_old_network_file_can_check() {
    let (honest, mut forged) = (after_epochs(&[3, 12]), after_epochs(&[3]));
    forged.idle(10);
    let mut client = client_at(&forged);
    select(&mut client, &forged).unwrap();
    let fooled = client.stored();
    let ending = client.ask(query(), |_, request, time| {
        honest.serve(&Request { floor: Height(0), catching_up: false, ..request.clone() }, time).unwrap()
    });
    let Err(Error::Fork(fork)) = ending else { panic!("{ending:?}") };
    for trust in [&honest.trust, &honest.trust.as_of(0)] {
        assert_eq!(Fork::decode(&fork.encode(), trust).unwrap().encode(), fork.encode());
    }
    let mut restarted = client_at(&honest);
    restarted.recall(&client.stored());
    assert!(restarted.client.memory().fork().is_some());

    // A newer network.json shows the same, and also if the home has followed a rival proof.
    let mut newer_file = honest.clone();
    newer_file.network.epochs = EpochProof::encode_all(honest.trust.proofs());
    let rival = after_epochs(&[3, 5]);
    let mut misled = client_at(&rival);
    select(&mut misled, &rival).unwrap();
    for home in [fooled, misled.stored()] {
        let mut client = client_at(&newer_file);
        client.recall(&home);
        Fork::decode(&client.client.memory().fork().unwrap().encode(), &honest.trust).unwrap();
    }
}

#[test]
fn a_saved_reply_carries_every_proof_from_the_founding() {
    let chain = after_epochs(&[3, 3]);
    let mut client = client_at(&chain);
    client.ask_of(query(), &chain).unwrap();
    let saved = client.ask_of(query(), &chain).unwrap().to_reply(chain.network.founding.catalogue);
    let header =
        SignatureCache::new(&chain.network).unwrap().certify_reply(&Reply::decode_saved(&saved).unwrap()).unwrap();
    assert_eq!(header.header(), chain.header());
}

type Home = Arc<Mutex<Option<Vec<u8>>>>;

/// Server 0 is quick, and may hold retired keys. Server 1 is honest and slow. Server 2 is silent.
struct Siege {
    retired: TestChain,
    honest: TestChain,
    wall: Timestamp,
    began: Instant,
    targets: Arc<Mutex<Vec<String>>>,
    signature_cache: Arc<SignatureCache>,
    home: Home,
    delays_ms: [u64; 3],
}

impl Platform for Siege {
    fn now(&self) -> Now {
        Now { wall: self.wall.after(self.began.elapsed()), steady: self.began.elapsed() }
    }

    fn random(&self) -> [u8; 32] {
        rand::random::<[u8; 32]>()
    }

    async fn sleep_until(&self, steady: Duration) {
        tokio::time::sleep_until(self.began + steady).await;
    }

    async fn call(&self, call: Call, _: &AtomicUsize) -> Result<Delivery, Fault> {
        self.targets.lock().unwrap().push(call.target.clone());
        tokio::time::sleep(Duration::from_millis(self.delays_ms[call.server])).await;
        let chain = if call.server == 0 { &self.retired } else { &self.honest };
        let body = match call.target.strip_prefix("/v1/epochs?after=") {
            Some(rest) => chain.serve_epochs(rest),
            None => {
                chain.serve(&Request::decode(&call.body).unwrap(), chain.header().time).map_err(|_| Fault::Dropped)?
            }
        };
        Ok(Delivery { wire_bytes: body.len() as u64, body: body.into() })
    }

    async fn at_home<T>(&self, client: &SharedClient, act: impl FnOnce(&mut Client) -> T) -> Result<T, Error> {
        let (mut client, mut home) = (client.lock(), self.home.lock().unwrap());
        home.iter().for_each(|stored| client.recall(TrustedState::decode(stored, &self.signature_cache).unwrap()));
        let done = act(&mut client);
        *home = Some(client.memory().encode(&self.signature_cache));
        Ok(done)
    }

    fn keep_experience(&self, _: impl FnOnce() -> Vec<u8>) {}
}

/// Returns the epochs of the headers that a client accepts `sleep` after the founding, for two requests at once and a later one.
/// It also returns how many surveying calls it made.
async fn besiege(retired: TestChain, sleep: Duration, home: &Home) -> ([u64; 3], usize) {
    besiege_at_distance(500, retired, sleep, home).await
}

async fn besiege_at_distance(honest_ms: u64, retired: TestChain, sleep: Duration, home: &Home) -> ([u64; 3], usize) {
    let (mut honest, wall) = (after_epochs(&[12]), TestChain::FOUNDED.after(sleep));
    honest.commit_at(wall.after(Duration::from_secs(1)), &[]);
    let signature_cache = Arc::new(SignatureCache::new(&honest.network).unwrap());
    let targets = Arc::<Mutex<Vec<String>>>::default();
    let (began, home) = (Instant::now(), home.clone());
    let siege = Siege {
        retired,
        honest,
        wall,
        began,
        targets: targets.clone(),
        signature_cache: signature_cache.clone(),
        home,
        delays_ms: [10, honest_ms, 100_000],
    };
    let client = LightClientOn::on(siege, signature_cache, 3, Limits::default());
    client.prefer(0);
    let ask = async || client.ask(&query()).await.unwrap().warrant.header.header().epoch;
    let (first, second) = tokio::join!(ask(), ask());
    let epochs = [first, second, ask().await];
    let surveys = targets.lock().unwrap().iter().filter(|target| target.ends_with("&brief")).count();
    (epochs, surveys)
}

/// A chain of the first committee that goes on until `sleep` after the founding.
fn forged_until(sleep: Duration) -> TestChain {
    let mut forged = chain();
    forged.commit_at(TestChain::FOUNDED.after(sleep), &[]);
    forged
}

#[tokio::test(start_paused = true)]
async fn one_honest_address_saves_a_new_client_from_a_whole_retired_committee_and_it_pays_once() {
    let (home, sleep) = (Home::default(), Duration::from_secs(60));
    assert_eq!(besiege(forged_until(sleep), sleep, &home).await, ([1; 3], 3));
    assert_eq!(besiege(forged_until(sleep), sleep, &home).await, ([1; 3], 0));
}

#[tokio::test(start_paused = true)]
async fn one_honest_address_saves_a_client_that_has_slept_for_over_a_day() {
    let mut client = client_at(&chain());
    select(&mut client, &chain()).unwrap();
    let home = Home::new(Some(client.stored()).into());
    assert_eq!(besiege(forged_until(2 * DAY), 2 * DAY, &home).await, ([1; 3], 3));
}

/// Each of a benchmark's thousands of clients used to call every address until the first had finished.
#[tokio::test(start_paused = true)]
async fn the_clients_of_one_process_make_one_cross_check_between_them() {
    let (mut honest, wall) = (after_epochs(&[12]), TestChain::FOUNDED.after(DAY));
    honest.commit_at(wall.after(Duration::from_secs(1)), &[]);
    let signature_cache = Arc::new(SignatureCache::new(&honest.network).unwrap());
    let targets = Arc::<Mutex<Vec<String>>>::default();
    let ask = async || {
        let siege = Siege {
            retired: forged_until(DAY),
            honest: honest.clone(),
            wall,
            began: Instant::now(),
            targets: targets.clone(),
            signature_cache: signature_cache.clone(),
            home: Home::default(),
            delays_ms: [10, 500, 600],
        };
        let client = LightClientOn::on(siege, signature_cache.clone(), 3, Limits::default());
        client.prefer(0);
        client.ask(&query()).await.unwrap().warrant.header.header().epoch
    };
    assert_eq!(tokio::join!(ask(), ask(), ask()), (1, 1, 1));
    assert_eq!(targets.lock().unwrap().iter().filter(|target| target.ends_with("&brief")).count(), 3);
}

/// A known issue. A client whose header is under a day old makes no survey.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "G21:")]
async fn one_honest_address_saves_a_client_that_was_used_today() {
    let mut client = client_at(&chain());
    select(&mut client, &chain()).unwrap();
    let home = Home::new(Some(client.stored()).into());
    assert_eq!(besiege(forged_until(DAY / 2), DAY / 2, &home).await.0, [1; 3], "G21: retired keys have deceived it");
}

#[tokio::test(start_paused = true)]
async fn retired_stamps_cannot_freeze_a_client_for_more_than_a_day() {
    assert_eq!(besiege(chain(), 2 * DAY, &Home::default()).await, ([1; 3], 3));
    assert_eq!(besiege_at_distance(3000, chain(), 2 * DAY, &Home::default()).await.0, [1; 3]);
}

/// A client asks for the addresses beside each request, until it has stored those of the newest committee.
#[tokio::test(start_paused = true)]
async fn a_client_on_a_slow_link_learns_the_addresses() {
    let (catalogue, store) =
        (troth_sql::Schema::new().finish().with_quotas_and_governance(), troth_trie::MemoryStore::default());
    let mut honest = TestChain::found(catalogue, Arc::new(store), &std::env::temp_dir(), 64 << 20, |genesis| {
        genesis.add_quotas(|_| troth_model::Quota::UNREACHABLE)
    })
    .unwrap();
    honest.end_epoch(3);
    honest.commit(&[]);
    let mut earlier_run = client_at(&honest);
    earlier_run.ask_of(query(), &honest).unwrap();
    let (home, mut calls) = (Home::new(Some(earlier_run.stored()).into()), Vec::new());
    for delay_ms in [2500, 0] {
        let (signature_cache, targets) =
            (Arc::new(SignatureCache::new(&honest.network).unwrap()), Arc::<Mutex<Vec<_>>>::default());
        let siege = Siege {
            retired: honest.clone(),
            honest: honest.clone(),
            wall: honest.header().time,
            began: Instant::now(),
            targets: targets.clone(),
            signature_cache: signature_cache.clone(),
            home: home.clone(),
            delays_ms: [delay_ms; 3],
        };
        let client = LightClientOn::on(siege, signature_cache, 1, Limits::default());
        client.recall().await.unwrap();
        client.ask(&query()).await.unwrap();
        calls.push(targets.lock().unwrap().len());
    }
    assert_eq!(calls, [2, 1]);
}

#[test]
fn a_home_of_version_1_opens_and_follows() {
    let mut chain = chain();
    let (header, certificate) =
        (chain.header().clone(), chain.certificate(chain.header(), "_HEADER", &TestChain::QUORUM));
    let old = wire::encode(&(1u8, Some((header, certificate)), None::<u8>, None::<u8>));
    chain.end_epoch(3);
    chain.commit(&[]);
    let mut client = client_at(&chain);
    client.recall(&old);
    select(&mut client, &chain).unwrap();
    assert_eq!((client.requests[0].floor, client.stored()[0]), (Height(1), TrustedState::VERSION));
}

#[test]
#[should_panic(expected = "G47:")]
fn a_client_keeps_the_proofs_of_any_number_of_epochs() {
    let proof = chain().end_epoch(1);
    let count = (5 << 20) / wire::encode(&proof).len();
    let stored = EpochProof::encode_all(&vec![proof; count]);
    assert!(EpochProof::decode_all(&stored).is_ok(), "G47: the proofs of {count} epochs cannot be read");
}
