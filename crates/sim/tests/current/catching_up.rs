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
    let mut solo = Solo::new(openhand::SCHEMA);
    let query = specimen::query(&solo, "SELECT * FROM funds WHERE id = 7");
    let mut stored = Vec::new();
    for blocks in [headers / 2, headers / 2 - 100, 100] {
        let mut phone = Handset::new(&solo, 1, Limits::default());
        phone.ask_of(query.clone(), &solo).unwrap();
        stored.push((solo.header().height.0, phone.stored()));
        solo.idle(blocks);
    }

    // The phone's own time, with a certificate and stamps that are new to it: the median of 101.
    let first_answer = |stored: Option<&[u8]>| {
        let mut runs = Vec::from_iter((0..101).map(|_| {
            let (mut phone, mut serving) = (Handset::new(&solo, 1, Limits::default()), Duration::ZERO);
            stored.inspect(|stored| phone.recall(stored));
            let started = Instant::now();
            let answer = phone.ask(query.clone(), |_, request, time| {
                let (started, reply) = (Instant::now(), solo.serve(request, time).unwrap());
                serving = started.elapsed();
                reply
            });
            (started.elapsed() - serving, answer.unwrap().warrant, phone)
        }));
        runs.sort_by_key(|(took, ..)| *took);
        runs.swap_remove(50)
    };
    let (took, new, mut phone) = first_answer(None);
    // A question about the past carries no nonce.
    let past = Query { as_of: troth_model::Moment::Height(new.as_of), ..query.clone() };
    let later = phone.ask_of(past, &solo).unwrap().warrant;
    println!("with no reading: {} bytes; new: {} bytes, {took:?}", later.wire_bytes, new.wire_bytes);
    assert!(new.wire_bytes - later.wire_bytes <= 1_000);

    for (left_at, stored) in stored {
        let (took, back, phone) = first_answer(Some(&stored));
        let (missed, more, kept) = (back.as_of.0 - left_at, back.wire_bytes - new.wire_bytes, phone.stored().len());
        println!("{missed} headers missed: {more} bytes more, {took:?}, {kept} bytes stored");
        assert_eq!(phone.requests.len(), 1);
        assert!(back.lineage_bytes > 0 && more <= 2_000 && kept <= 64_000);
    }

    for blocks in [2, 8, 40] {
        solo.idle(blocks);
        phone.wait(solo.header().time.since(phone.time));
        let more = phone.ask_of(query.clone(), &solo).unwrap().warrant.lineage_bytes;
        println!("in use, {blocks} blocks later: {more} bytes more");
        assert!(more <= 2_000);
    }
}

#[test]
fn a_reply_has_a_lineage_unless_its_header_is_the_last_one_seen_or_its_child() {
    let mut solo = chain(1);
    let mut phone = awake(&solo);
    let mut lineage_after = |time, blocks: u64| {
        phone.wait(time);
        solo.idle(blocks - 1);
        solo.commit_at(phone.time, &[]);
        phone.ask_of(notes(&solo), &solo).unwrap().warrant.lineage_bytes
    };
    assert_ne!(lineage_after(59 * SECOND, 5), 0);
    assert_ne!(lineage_after(61 * SECOND, 5), 0);
    assert_eq!(lineage_after(61 * SECOND, 1), 0, "a header names its parent");
    assert_ne!(lineage_after(SECOND, 2), 0);
}

#[test]
fn any_past_header_can_be_had_with_its_proof() {
    let mut solo = chain(1);
    let mut headers = vec![Some(solo.network.founding.header()), Some(solo.header().clone())];
    for _ in 0..40 {
        solo.commit(&[]);
        headers.push(Some(solo.header().clone()));
    }
    let mut phone = awake(&solo);
    for (height, header) in (0..).zip(headers).chain([(42, None), (u64::MAX, None)]) {
        assert_eq!(*phone.ask_of(Height(height), &solo).unwrap().value, header);
    }

    let neighbour = phone.ask(Height(7), |_, request, time| {
        solo.serve(&Request { query: troth_model::Header::query(Height(30)), ..request.clone() }, time).unwrap()
    });
    assert!(matches!(fault(neighbour), Fault::Rejected(Rejection::Incomplete { .. })));
    phone.wait(DAY);
    assert!(matches!(fault(phone.ask_of(Height(42), &solo)), Fault::TooOld { .. }), "there may be such a block by now");
}
