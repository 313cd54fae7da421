//! Those of the twenty forgeries that only a phone with a memory and a sense of time can refuse.

use std::time::Duration;
use troth_client::{Error, Fault, Limits};
use troth_model::{Header, Height, Nonce, Reply, Request, TimeReading, Timestamp, wire};
use troth_testkit::{
    TestChain, TestClient,
    forgery::{specimen, specimen::AUDIT},
};
use troth_verify::Rejection;

const WEEK: Duration = Duration::from_secs(7 * 24 * 3600);

/// The servers answer truthfully from `solo`.
fn audit(phone: &mut TestClient, test_chain: &TestChain) -> Result<(), Error> {
    phone.select(AUDIT, |_, request, time| test_chain.serve(request, time).unwrap()).map(drop)
}

/// The specimen, some blocks later.
fn later(blocks: u64) -> TestChain {
    let mut test_chain = specimen::database();
    test_chain.idle(blocks);
    test_chain
}

/// A phone that saw `seen`, and is started again at the time of `now`.
fn restarted(seen: &TestChain, now: &TestChain) -> TestClient {
    let (mut before, mut after) =
        (TestClient::new(seen, 1, Limits::default()), TestClient::new(now, 1, Limits::default()));
    audit(&mut before, seen).unwrap();
    after.recall(&before.stored());
    after
}

fn refusal(phone: &mut TestClient, sql: &str, reply: impl Fn(&Request, Timestamp) -> Vec<u8>) -> Fault {
    let error = phone.select(sql, |_, request, time| reply(request, time)).expect_err("the forgery was accepted");
    error.failures()[0].fault.clone()
}

#[test]
fn no_14_history_rewritten_behind_a_lineage_that_is_missing_borrowed_or_of_another_height() {
    let (seen, truth, mut rewritten) = (later(2), later(10), later(0));
    rewritten.write(0, "DELETE FROM funds");
    rewritten.idle(9);
    let with_lineage = |source: &TestChain, floor: Option<Height>| {
        refusal(&mut restarted(&seen, &truth), AUDIT, |request, time| {
            let other = Request { catching_up: floor.is_some(), floor: floor.unwrap_or_default(), ..request.clone() };
            let (reply, other) = (rewritten.serve(request, time).unwrap(), source.serve(&other, time).unwrap());
            Reply { lineage: Reply::decode(&other).unwrap().lineage, ..Reply::decode(&reply).unwrap() }.encode()
        })
    };
    assert!(matches!(with_lineage(&rewritten, None), Fault::Rejected(Rejection::Malformed(_))));
    assert_eq!(with_lineage(&truth, Some(seen.header().height)), Rejection::WrongRoot.into());
    assert!(matches!(with_lineage(&rewritten, Some(Height(0))), Fault::Rejected(Rejection::Incomplete { .. })));
    assert!(matches!(audit(&mut restarted(&seen, &truth), &rewritten), Err(Error::Fork(_))));
}

#[test]
fn no_14_a_fork_made_of_one_true_history() {
    let (earlier, test_chain) = (later(0), later(5));
    let request = Request {
        epoch: 0,
        catching_up: true,
        ..Request::new(earlier.header().height, Default::default(), specimen::query(&test_chain, AUDIT))
    };
    let bytes = test_chain.serve(&request, TestChain::FOUNDED).unwrap();
    let reply = Reply::decode(&bytes).unwrap();
    let evidence = |headers: [&Header; 2], parts: [&[u8]; 2]| {
        let mut evidence = Vec::new();
        for header in headers {
            wire::put(&mut evidence, header);
            wire::put_bytes(&mut evidence, &test_chain.certificate(header, "_HEADER", &TestChain::QUORUM));
        }
        parts.into_iter().for_each(|part| wire::put_bytes(&mut evidence, part));
        test_chain.verifier.check_fork(&evidence).unwrap_err()
    };
    let (first, second, proof) = (earlier.header(), test_chain.header(), [reply.catalogue, reply.lineage]);
    assert_eq!(evidence([first, second], proof), Rejection::NoFork);
    assert_eq!(evidence([first, second], [&[], &[]]), Rejection::NoFork);
    assert_eq!(evidence([first, first], proof), Rejection::WrongCatalogue);
    let catalogue_of_first = earlier.catalogue().with_proof(earlier.state().tries());
    let proof = [&catalogue_of_first, reply.lineage];
    assert_eq!(evidence([first, first], proof), Rejection::NoFork);
    // The earlier history truly lacks the later header.
    assert_eq!(evidence([second, first], proof), Rejection::NotYet(first.height));
}

#[test]
fn no_15_another_identity_does_not_make_a_phone_forget_or_tell_it_the_time() {
    let (seen, other) = (later(3), TestChain::new("CREATE TABLE t (id BIGINT PRIMARY KEY)"));
    let mut phone = restarted(&seen, &seen);
    let stored = phone.stored();
    let refused = refusal(&mut phone, "SELECT * FROM troth_keys", |request, time| other.serve(request, time).unwrap());
    assert_eq!((refused, phone.stored()), (Rejection::OtherNetwork(other.network.id).into(), stored));

    // The same keys, stamping for another network.
    let (nonce, stamps) = (Nonce([1; 32]), [0, 1, 2, 3].map(|server| (server, TestChain::FOUNDED)));
    let verifier = &seen.verifier;
    assert!(verifier.check_time(nonce, &seen.reading(nonce, &stamps)).is_ok());
    assert_eq!(verifier.check_time(nonce, &other.reading(nonce, &stamps)).unwrap_err(), Rejection::BadStamp(0));
}

#[test]
fn no_18_a_true_stamp_under_another_name_or_twice_and_any_bit_of_a_reading() {
    let (test_chain, nonce) = (later(0), Nonce([1; 32]));
    let honest = test_chain.reading(nonce, &[0, 1, 2, 3].map(|server| (server, TestChain::FOUNDED)));
    let refusal = |edit: fn(&mut TimeReading)| {
        let mut reading = honest.clone();
        edit(&mut reading);
        test_chain.verifier.check_time(nonce, &reading).unwrap_err()
    };
    assert_eq!(refusal(|reading| reading.stamps[3].server = 4), Rejection::BadStamp(4));
    assert_eq!(refusal(|reading| reading.stamps[3].server = 12), Rejection::BadStamp(12));
    assert_eq!(refusal(|reading| reading.stamps[3] = reading.stamps[2]), Rejection::TooFewStamps { needed: 4 });
    assert_eq!(refusal(|reading| reading.stamps.clear()), Rejection::TooFewStamps { needed: 4 });
    assert_eq!(refusal(|reading| reading.stamps[0].time.0 += 1_001), Rejection::StampsDisagree);

    let (bytes, stamped) = (wire::encode(&honest), test_chain.verifier.check_time(nonce, &honest).unwrap());
    for bit in 0..8 * bytes.len() {
        let mut forged = bytes.clone();
        forged[bit / 8] ^= 1 << (bit % 8);
        let Ok(forged) = wire::decode(&forged, bytes.len(), "reading") else { continue };
        assert!(
            test_chain.verifier.check_time(nonce, &forged).is_err() && !stamped.covers(nonce, &forged),
            "bit {bit}"
        );
    }
}

#[test]
fn no_19_an_old_header_on_first_run_and_after_a_restart_and_one_dated_in_the_future() {
    let (old, seen, mut now) = (later(0), later(3), later(3));
    now.commit_at(seen.header().time.after(WEEK), &[]);
    let from = |test_chain: &TestChain, mut phone| {
        refusal(&mut phone, AUDIT, |request, time| test_chain.serve(request, time).unwrap())
    };
    assert!(matches!(from(&old, TestClient::new(&now, 1, Limits::default())), Fault::TooOld { .. }));
    assert!(matches!(from(&old, restarted(&seen, &seen)), Fault::Stale { .. }));
    assert!(matches!(from(&seen, restarted(&seen, &now)), Fault::TooOld { .. }));
    assert!(matches!(from(&now, restarted(&seen, &seen)), Fault::Postdated { .. }));
}

/// The phone has checked those stamps before, and may not take them for those of its new nonce.
#[test]
fn no_19_the_whole_reply_that_the_same_phone_was_given_last_week() {
    let (test_chain, mut recorded) = (later(0), Vec::new());
    let mut phone = TestClient::new(&test_chain, 1, Limits::default());
    let record = |_, request: &Request, time| {
        recorded = test_chain.serve(request, time).unwrap();
        recorded.clone()
    };
    phone.select(AUDIT, record).unwrap();
    phone.sleep(WEEK);
    assert_eq!(refusal(&mut phone, AUDIT, |_, _| recorded.clone()), Rejection::BadStamp(0).into());
}
