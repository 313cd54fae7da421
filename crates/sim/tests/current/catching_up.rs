//! Coming back after any absence. To see the figures of a week's:
//!
//! ```text
//! RAYON_NUM_THREADS=4 TROTH_HEADERS=600000 cargo test --release -p troth-sim --test current a_long_absence -- --nocapture
//! ```

use crate::*;
use std::time::Instant;
use troth_model::Height;
use troth_testkit::openhand;

#[test]
fn a_long_absence_takes_one_round_trip_and_under_two_kilobytes() {
    let headers = std::env::var("TROTH_HEADERS").map_or(2_000, |count| count.parse().unwrap());
    let mut test_chain = TestChain::new(openhand::SCHEMA);
    let query = specimen::query(&test_chain, "SELECT * FROM funds WHERE id = 7");
    let mut stored = Vec::new();
    for blocks in [headers / 2, headers / 2 - 100, 100] {
        let mut light_client = TestClient::new(&test_chain, 1, Limits::default());
        light_client.ask_of(query.clone(), &test_chain).unwrap();
        stored.push((test_chain.header().height.0, light_client.stored()));
        test_chain.idle(blocks);
    }

    // The client's own time, with a certificate and stamps that are new to it: the median of 101.
    let first_answer = |stored: Option<&[u8]>| {
        let mut runs = Vec::from_iter((0..101).map(|_| {
            let (mut light_client, mut serving) = (TestClient::new(&test_chain, 1, Limits::default()), Duration::ZERO);
            stored.inspect(|stored| light_client.recall(stored));
            let started = Instant::now();
            let answer = light_client.ask(query.clone(), |_, request, time| {
                let (started, reply) = (Instant::now(), test_chain.serve(request, time).unwrap());
                serving = started.elapsed();
                reply
            });
            (started.elapsed() - serving, answer.unwrap().warrant, light_client)
        }));
        runs.sort_by_key(|(took, ..)| *took);
        runs.swap_remove(50)
    };
    let (took, new, mut light_client) = first_answer(None);
    // A question about the past carries no nonce.
    let past = Query { as_of: troth_model::Moment::Height(new.as_of), ..query.clone() };
    let later = light_client.ask_of(past, &test_chain).unwrap().warrant;
    println!("with no reading: {} bytes; new: {} bytes, {took:?}", later.wire_bytes, new.wire_bytes);
    assert!(new.wire_bytes - later.wire_bytes <= 1_000);

    for (left_at, stored) in stored {
        let (took, back, light_client) = first_answer(Some(&stored));
        let (missed, more, kept) =
            (back.as_of.0 - left_at, back.wire_bytes - new.wire_bytes, light_client.stored().len());
        println!("{missed} headers missed: {more} bytes more, {took:?}, {kept} bytes stored");
        assert_eq!(light_client.requests.len(), 1);
        assert!(back.lineage_bytes > 0 && more <= 2_000 && kept <= 64_000);
    }

    for blocks in [2, 8, 40] {
        test_chain.idle(blocks);
        light_client.wait(test_chain.header().time.since(light_client.time));
        let more = light_client.ask_of(query.clone(), &test_chain).unwrap().warrant.lineage_bytes;
        println!("in use, {blocks} blocks later: {more} bytes more");
        assert!(more <= 2_000);
    }
}

#[test]
fn a_reply_has_a_lineage_unless_its_header_is_the_last_one_seen_or_its_child() {
    let mut test_chain = chain(1);
    let mut light_client = awake(&test_chain);
    let mut lineage_after = |time, blocks: u64| {
        light_client.wait(time);
        test_chain.idle(blocks - 1);
        test_chain.commit_at(light_client.time, &[]);
        light_client.ask_of(notes(&test_chain), &test_chain).unwrap().warrant.lineage_bytes
    };
    assert_ne!(lineage_after(59 * SECOND, 5), 0);
    assert_ne!(lineage_after(61 * SECOND, 5), 0);
    assert_eq!(lineage_after(61 * SECOND, 1), 0, "a header names its parent");
    assert_ne!(lineage_after(SECOND, 2), 0);
}

#[test]
fn any_past_header_can_be_had_with_its_proof() {
    let mut test_chain = chain(1);
    let mut headers = vec![Some(test_chain.network.founding.header()), Some(test_chain.header().clone())];
    for _ in 0..40 {
        test_chain.commit(&[]);
        headers.push(Some(test_chain.header().clone()));
    }
    let mut light_client = awake(&test_chain);
    for (height, header) in (0..).zip(headers).chain([(42, None), (u64::MAX, None)]) {
        assert_eq!(*light_client.ask_of(Height(height), &test_chain).unwrap().value, header);
    }

    let neighbour = light_client.ask(Height(7), |_, request, time| {
        test_chain.serve(&Request { query: troth_model::Header::query(Height(30)), ..request.clone() }, time).unwrap()
    });
    assert!(matches!(fault(neighbour), Fault::Rejected(Rejection::Incomplete { .. })));
    light_client.wait(DAY);
    assert!(
        matches!(fault(light_client.ask_of(Height(42), &test_chain)), Fault::TooOld { .. }),
        "there may be such a block by now"
    );
}
