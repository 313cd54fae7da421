//! The attackers in the table of `promise-check/ATTACKS.md#retired-keys`, against a client whose `network.json` names a publisher.
//! Those that need no publisher are in `following.rs`.
//!
//! The clock is paused, so it moves only by the delays that a test names, and not with the machine's speed.

use std::{
    sync::{Arc, Mutex, atomic::AtomicUsize},
    time::Duration,
};
use tokio::time::{Instant, sleep};
use troth_client::{
    Call, Client, Delivery, Error, Fault, LightClientOn, Limits, Now, Platform, SharedClient, SignatureCache,
};
use troth_model::{Attestation, Hash, Header, Height, Network, Nonce, Publisher, Request, SecretKey, Timestamp};
use troth_testkit::TestChain;

const DAY: Duration = Duration::from_secs(24 * 60 * 60);
const PUBLISHER: u8 = 200;

fn publisher() -> SecretKey {
    TestChain::key(PUBLISHER)
}

/// A chain whose epochs have each replaced so many validators, with a header of the day after its founding.
fn chain(replaced: &[u8]) -> TestChain {
    let mut chain = TestChain::new("CREATE TABLE notes (id BIGINT PRIMARY KEY)");
    for &count in replaced {
        chain.end_epoch(count);
        chain.commit(&[]);
    }
    chain.commit_at(TestChain::FOUNDED.after(DAY), &[]);
    chain
}

#[derive(Clone)]
enum Word {
    None,
    /// An attestation of the address's own chain, for the client's nonce, by the test key with this number.
    By(u8),
    /// What the publisher said of that chain to an earlier client.
    Replayed,
    /// What the publisher says now, of the epoch that has this start.
    Of(Hash),
}

#[derive(Clone)]
struct Address {
    chain: TestChain,
    word: Word,
    delay_ms: u64,
    query_delay_ms: u64,
    proofs_delay_ms: u64,
    /// Whether it gives only whole proofs, as Troth 0.2.1 does.
    is_old: bool,
}

fn honest(chain: &TestChain) -> Address {
    let word = Word::By(PUBLISHER);
    Address { chain: chain.clone(), word, delay_ms: 300, query_delay_ms: 0, proofs_delay_ms: 0, is_old: false }
}

/// It has all the keys of the first committee, so it forges headers and time readings alike. It answers first.
fn retired(word: Word) -> Address {
    Address { word, delay_ms: 1, ..honest(&chain(&[])) }
}

/// Each call's address, target and reply's length.
type Calls = Arc<Mutex<Vec<(usize, String, usize)>>>;

struct Device {
    addresses: Vec<Address>,
    /// It is behind, at a time when the first committee was in office and the publisher vouched for it.
    wall: Timestamp,
    began: Instant,
    calls: Calls,
}

impl Platform for Device {
    fn now(&self) -> Now {
        Now { wall: self.wall.after(self.began.elapsed()), steady: self.began.elapsed() }
    }

    fn random(&self) -> [u8; 32] {
        rand::random()
    }

    async fn sleep_until(&self, steady: Duration) {
        tokio::time::sleep_until(self.began + steady).await;
    }

    async fn call(&self, call: Call, _: &AtomicUsize) -> Result<Delivery, Fault> {
        let address = &self.addresses[call.server];
        let pause = |ms| sleep(Duration::from_millis(ms));
        pause(address.delay_ms).await;
        let body = match call.target.split_once("after=") {
            Some(_) if address.is_old && call.target.ends_with("brief") => {
                return Err(Fault::refusal(400, "malformed"));
            }
            Some((_, after)) => {
                pause(if after.ends_with("brief") { 0 } else { address.proofs_delay_ms }).await;
                address.chain.serve_epochs(after)
            }
            None => {
                pause(address.query_delay_ms).await;
                let request = Request::decode(&call.body).unwrap();
                address.chain.serve(&request, address.chain.header().time).map_err(|_| Fault::Dropped)?
            }
        };
        if let Some((slot, attestation)) = call.attestation.as_ref().zip(address.attest(&call.target)) {
            slot.set(hex::encode(attestation.encode())).unwrap();
        }
        self.calls.lock().unwrap().push((call.server, call.target, body.len()));
        Ok(Delivery { wire_bytes: body.len() as u64, body: body.into() })
    }

    async fn at_home<T>(&self, client: &SharedClient, act: impl FnOnce(&mut Client) -> T) -> Result<T, Error> {
        Ok(act(&mut client.lock()))
    }

    fn keep_experience(&self, _: impl FnOnce() -> Vec<u8>) {}
}

impl Address {
    fn attest(&self, target: &str) -> Option<Attestation> {
        let nonce = Nonce(hex::FromHex::from_hex(&target.split_once("attest=")?.1[..64]).unwrap());
        let own = self.chain.trust.epoch_start();
        let (key, nonce, epoch_start) = match &self.word {
            Word::None => return None,
            Word::By(key) => (TestChain::key(*key), nonce, own),
            Word::Replayed => (publisher(), Nonce([1; 32]), own),
            Word::Of(start) => (publisher(), nonce, *start),
        };
        let batch = Nonce::batch([Nonce([2; 32]), nonce, Nonce([3; 32])]);
        let signature = key.sign(&Attestation::message(epoch_start, batch.hash()));
        Some(Attestation { publisher: key.public(), signature, position: 1, path: batch.path(1).collect() })
    }
}

/// A new client with the founding's `network.json`, which asks the first address first.
fn new_client(addresses: &[Address], has_publisher: bool, limits: Limits) -> (LightClientOn<Device>, Calls) {
    let publishers = Vec::from_iter(has_publisher.then(|| Publisher {
        key: publisher().public(),
        url: String::new(),
        file_url: None,
    }));
    let network = Network { publishers, ..addresses[0].chain.network.clone() };
    let calls = Calls::default();
    let wall = TestChain::FOUNDED.after(DAY);
    let device = Device { addresses: addresses.into(), wall, began: Instant::now(), calls: calls.clone() };
    let limits = Limits { hedging: false, learns_addresses: false, ..limits };
    let client = LightClientOn::on(device, SignatureCache::new(&network).unwrap().into(), addresses.len(), limits);
    client.prefer(0);
    (client, calls)
}

async fn accepted_header(client: &LightClientOn<Device>) -> Result<Header, Error> {
    Ok(client.header(Height(0)).await?.warrant.header.header().clone())
}

async fn epoch_accepted_among(addresses: &[Address]) -> u64 {
    accepted_header(&new_client(addresses, true, Limits::default()).0).await.unwrap().epoch
}

#[tokio::test(start_paused = true)]
async fn an_attestation_in_the_first_reply_spares_every_other_call_even_after_changes() {
    let today = chain(&[4, 4]);
    let (client, calls) = new_client(&vec![honest(&today); 12], true, Limits::default());
    for _ in 0..2 {
        assert_eq!(accepted_header(&client).await.unwrap(), *today.header());
    }
    let calls =
        Vec::from_iter(calls.lock().unwrap().iter().map(|(server, target, _)| (*server, target.contains("attest"))));
    assert_eq!(calls, [(0, true), (0, false)]);
}

#[tokio::test(start_paused = true)]
async fn retired_keys_gain_nothing_by_withholding_replaying_or_forging_an_attestation() {
    let today = chain(&[12]);
    for word in [Word::None, Word::Replayed, Word::By(PUBLISHER + 1), Word::Of(today.trust.epoch_start())] {
        assert_eq!(epoch_accepted_among(&[retired(word.clone()), retired(word), honest(&today)]).await, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn blocking_every_publisher_deceives_nobody() {
    let unattested = Address { word: Word::None, ..honest(&chain(&[12])) };
    assert_eq!(epoch_accepted_among(&[retired(Word::None), unattested]).await, 1);
}

/// The liars take up the time of both rounds of scouts, or answer for them at once.
#[tokio::test(start_paused = true)]
async fn scouts_neither_end_a_cross_check_nor_shorten_its_wait() {
    let far = Address { delay_ms: 1700, word: Word::None, ..honest(&chain(&[12])) };
    let accepted = async |delay_ms| {
        let liars = vec![Address { delay_ms, ..retired(Word::Replayed) }; 10];
        epoch_accepted_among(&[vec![retired(Word::None)], liars, vec![far.clone()]].concat()).await
    };
    let epochs = tokio::join!(accepted(1), accepted(1), accepted(100_000), accepted(100_000), accepted(100_000));
    assert_eq!(epochs, (1, 1, 1, 1, 1));
}

/// This is the one attacker that a cross-check stops and an attestation does not.
#[tokio::test(start_paused = true)]
async fn retired_keys_and_a_named_publisher_together_deceive_a_new_client() {
    assert_eq!(epoch_accepted_among(&[retired(Word::By(PUBLISHER)), honest(&chain(&[12]))]).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_publisher_alone_cannot_have_a_client_accept_an_epoch_that_it_knows_to_have_ended() {
    let addresses = [honest(&chain(&[12])), retired(Word::By(PUBLISHER))];
    let (client, _) = new_client(&addresses, true, Limits::default());
    assert_eq!(accepted_header(&client).await.unwrap().epoch, 1);
    client.prefer(1);
    client.cross_check_alone();
    assert_eq!(accepted_header(&client).await.unwrap().epoch, 1);
}

/// The forged epoch has the true one's number, so an honest address knows of none after it.
#[tokio::test(start_paused = true)]
async fn a_forged_change_of_committee_in_the_first_reply_is_found_to_be_a_fork() {
    let today = chain(&[12]);
    let forger = Address { chain: chain(&[1]), ..retired(Word::Of(today.trust.epoch_start())) };
    for has_publisher in [true, false] {
        let (client, _) = new_client(&[forger.clone(), honest(&today)], has_publisher, Limits::default());
        assert!(matches!(accepted_header(&client).await, Err(Error::Fork(_))));
    }
}

#[tokio::test(start_paused = true)]
async fn a_reply_that_is_held_back_until_near_the_timeout_does_not_shorten_the_cross_check() {
    let late = Address { query_delay_ms: 3500, ..retired(Word::None) };
    let slow = Address { delay_ms: 900, query_delay_ms: 10_000, ..honest(&chain(&[12])) };
    let (client, _) = new_client(&[late, slow], true, Limits { timeout: Duration::from_secs(4), ..Limits::default() });
    assert!(matches!(accepted_header(&client).await, Err(Error::Timeout(_))));
}

#[tokio::test(start_paused = true)]
async fn an_honest_address_has_half_of_a_short_timeout_to_give_the_proofs() {
    let far = Address { delay_ms: 1700, word: Word::None, ..honest(&chain(&[12])) };
    let limits = Limits { timeout: Duration::from_secs(4), ..Limits::default() };
    for has_publisher in [true, false] {
        let (client, _) = new_client(&[retired(Word::None), far.clone()], has_publisher, limits);
        assert!(!accepted_header(&client).await.is_ok_and(|header| header.epoch == 0));
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_reply_beside_a_silent_address_is_accepted_although_the_publishers_are_down() {
    let prompt = Address { delay_ms: 1, word: Word::None, ..honest(&chain(&[])) };
    let addresses = [Address { query_delay_ms: 2500, ..prompt.clone() }, Address { delay_ms: 100_000, ..prompt }];
    let limits = Limits { timeout: Duration::from_secs(4), ..Limits::default() };
    for has_publisher in [true, false] {
        accepted_header(&new_client(&addresses, has_publisher, limits).0).await.unwrap();
    }
}

/// A publisher cannot help here, since a client cannot tell a blocked attestation from a publisher that is down.
#[tokio::test(start_paused = true)]
async fn retired_keys_that_keep_all_honest_addresses_away_for_two_seconds_deceive_a_new_client() {
    // With a publisher, the scouts first have 900 ms to themselves.
    for (has_publisher, wait_ms) in [(true, 2900), (false, 2000)] {
        for (delay_ms, epoch) in [(1500, 1), (1990, 1), (wait_ms + 10, 0)] {
            let addresses = [retired(Word::None), Address { delay_ms, ..honest(&chain(&[12])) }];
            let (client, _) = new_client(&addresses, has_publisher, Limits::default());
            assert_eq!(accepted_header(&client).await.unwrap().epoch, epoch, "{has_publisher} and {delay_ms} ms");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_liar_that_names_the_true_proofs_and_withholds_them_does_not_keep_a_client_from_them() {
    let today = chain(&[12]);
    let staller = Address { delay_ms: 1, proofs_delay_ms: 100_000, word: Word::None, ..honest(&today) };
    assert_eq!(epoch_accepted_among(&[retired(Word::None), staller, honest(&today)]).await, 1);
}

#[tokio::test(start_paused = true)]
async fn an_honest_server_of_the_last_release_saves_a_client_too() {
    let old = Address { word: Word::None, is_old: true, ..honest(&chain(&[12])) };
    assert_eq!(epoch_accepted_among(&[retired(Word::None), old]).await, 1);
}

#[tokio::test(start_paused = true)]
async fn a_cross_check_fetches_the_proofs_from_only_one_address() {
    let today = chain(&[1; 5]);
    let proofs_bytes = today.serve_epochs("0").len();
    let prompt = Address { delay_ms: 20, word: Word::None, ..honest(&today) };
    // After a liar's reply, the proofs come once by themselves. The request that follows needs them no more.
    for first in [prompt.clone(), retired(Word::None)] {
        for has_publisher in [true, false] {
            let addresses = [vec![first.clone()], vec![prompt.clone(); 11]].concat();
            let (client, calls) = new_client(&addresses, has_publisher, Limits::default());
            assert_eq!(accepted_header(&client).await.unwrap().epoch, 5);
            let calls = calls.lock().unwrap();
            assert_eq!(calls.iter().filter(|(_, target, _)| target.ends_with("brief")).count(), 12);
            assert_eq!(calls.iter().filter(|(.., bytes)| *bytes >= proofs_bytes).count(), 1, "{calls:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_page_that_has_vouched_for_its_file_cross_checks_once_that_has_run_out() {
    let addresses = [retired(Word::None), honest(&chain(&[12]))];
    for (time, epoch) in [(DAY, 0), (Duration::from_millis(10), 1)] {
        let (client, _) = new_client(&addresses, true, Limits::default());
        client.vouch_for_committee(time);
        sleep(Duration::from_millis(20)).await;
        assert_eq!(accepted_header(&client).await.unwrap().epoch, epoch);
    }
}
