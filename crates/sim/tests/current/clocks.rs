//! Whatever the client's own clocks say.

use crate::*;
use troth_model::{Coverage, Hash, Height, Moment, Nonce, SecretKey, TimeReading};

pub const KINDS: usize = 6;

/// Answers from `old`, with a false reading.
pub fn lie(kind: usize, old: &TestChain, request: &Request, time: Timestamp) -> Vec<u8> {
    let bytes = old.serve(request, time).unwrap();
    let (reply, Some(nonce)) = (Reply::decode(&bytes).unwrap(), request.freshness.nonce()) else { return bytes };
    Reply { reading: false_reading(kind, old, nonce.leaf(), time), ..reply }.encode()
}

/// The liars hold the keys of servers 9 to 11, and can have any `leaf` stamped by the others.
pub fn false_reading(kind: usize, old: &TestChain, leaf: Hash, time: Timestamp) -> Option<TimeReading> {
    let then = old.header().time;
    let with_honest = |honest| old.reading_of_leaf(leaf, &[(0, honest), (9, then), (10, then), (11, then)]);
    let recorded = old.reading(Nonce([0; 32]), &[0, 9, 10, 11].map(|server| (server, then)));
    match kind % KINDS {
        0 => Some(old.reading_of_leaf(leaf, &[0, 1, 2, 3].map(|server| (server, time)))),
        1 => None,
        2 => Some(recorded),
        3 => Some(old.reading_of_leaf(leaf, &[(9, then), (10, then), (11, then)])),
        4 => Some(with_honest(time)),
        _ => {
            let mut reading = with_honest(time);
            reading.stamps[0] = recorded.stamps[0];
            Some(reading)
        }
    }
}

/// The network, and the same a week later, when it has one note.
pub fn a_week_apart() -> (TestChain, TestChain) {
    let (old, mut new) = (chain(5), chain(5));
    new.commit_at(old.header().time.after(WEEK), &[]);
    new.write(0, "INSERT INTO notes VALUES (1)");
    (old, new)
}

/// Twelve liars get nothing accepted, and one honest server among eleven is enough.
fn assert_current(old: &TestChain, new: &TestChain, light_client: impl Fn() -> TestClient) {
    for kind in 0..KINDS {
        let refused = light_client().ask(notes(old), |_, request, time| lie(kind, old, request, time));
        assert_eq!(refused.expect_err("a week-old answer was accepted").failures().len(), 12);
    }
    for honest in 0..12 {
        let answer = light_client().ask(notes(old), |server, request, time| match server == honest {
            true => new.serve(request, time).unwrap(),
            false => lie(server, old, request, time),
        });
        let answer = answer.unwrap();
        assert_eq!((answer.warrant.server, answer.value.pieces[0].rows.len()), (honest, 1));
        assert!(answer.warrant.age < 5 * SECOND);
    }
    let mut light_client = light_client();
    light_client.ask_of(notes(new), new).unwrap();
    assert_eq!(nonces(&light_client), [true], "its first query takes one round trip");
}

fn with_wall(test_chain: &TestChain, wall: Timestamp) -> TestClient {
    let mut light_client = TestClient::new(test_chain, 12, Limits::default());
    light_client.now.wall = wall;
    light_client
}

#[test]
fn a_phone_whose_clock_is_a_week_slow() {
    let (old, new) = a_week_apart();
    assert_current(&old, &new, || with_wall(&new, old.header().time));
}

#[test]
fn a_phone_whose_clock_is_a_day_fast() {
    let (old, new) = a_week_apart();
    assert_current(&old, &new, || with_wall(&new, new.header().time.after(DAY)));
}

#[test]
fn a_phone_whose_steady_clock_stopped_for_a_week() {
    let (old, new) = a_week_apart();
    assert_current(&old, &new, || {
        let mut light_client = with_wall(&old, old.header().time);
        light_client.ask_of(notes(&old), &old).unwrap();
        light_client.sleep(WEEK + SECOND);
        light_client
    });
}

#[test]
fn a_phone_whose_clocks_both_stopped_and_that_knows_that_it_woke() {
    let (old, new) = a_week_apart();
    assert_current(&old, &new, || {
        let mut light_client = with_wall(&old, old.header().time);
        light_client.ask_of(notes(&old), &old).unwrap();
        light_client.time = new.header().time;
        light_client.client.resume();
        light_client
    });
}

fn frozen_for_a_week(old: &TestChain, new: &TestChain) -> TestClient {
    let mut light_client = TestClient::new(old, 12, Limits::default());
    light_client.ask_of(notes(old), old).unwrap();
    light_client.time = new.header().time;
    light_client
}

#[test]
fn a_phone_whose_clocks_both_stopped_and_that_does_not_know_it() {
    let (old, new) = a_week_apart();
    let light_client = || frozen_for_a_week(&old, &new);
    assert_current(&old, &new, light_client);
    assert!(light_client().ask_of(new.header().height, &old).is_err(), "that block was said not to exist");
}

/// Only an answer about the past is judged by a reading that the client holds.
fn past_notes(test_chain: &TestChain) -> Query {
    Query { as_of: Moment::Height(Height(0)), ..notes(test_chain) }
}

#[test]
fn such_a_phone_does_not_call_the_age_of_an_answer_about_the_past_proven() {
    let (old, new) = a_week_apart();
    assert!(!frozen_for_a_week(&old, &new).ask_of(past_notes(&old), &old).unwrap().warrant.age_proven);
}

#[test]
fn a_reading_lasts_five_minutes_unless_the_clocks_part() {
    let after = |passing: fn(&mut TestClient)| {
        let mut test_chain = chain(1);
        let mut light_client = awake(&test_chain);
        passing(&mut light_client);
        test_chain.commit_at(light_client.time, &[]);
        light_client.ask_of(past_notes(&test_chain), &test_chain).unwrap();
        nonces(&light_client)
    };
    assert_eq!(after(|light_client| light_client.wait(299 * SECOND)), [false]);
    assert_eq!(after(|light_client| light_client.wait(301 * SECOND)), [true]);
    assert_eq!(after(|light_client| light_client.sleep(SECOND / 2)), [false]);
    assert_eq!(after(|light_client| light_client.sleep(2 * SECOND)), [true]);
    assert_eq!(after(|light_client| light_client.now.wall.0 -= 2000), [true]);
    // Both clocks stood still, and a header from what seems the future gives that away.
    assert_eq!(after(|light_client| light_client.time = light_client.time.after(DAY)), [false, true]);
}

#[test]
fn a_reading_that_a_liar_made_late_costs_one_more_round_trip_and_blames_nobody() {
    let test_chain = chain(1);
    let mut light_client = TestClient::new(&test_chain, 1, Limits::default());
    light_client
        .ask(past_notes(&test_chain), |_, request, time| test_chain.serve(request, time.after(9 * SECOND)).unwrap())
        .unwrap();
    light_client.wait(2 * SECOND);
    let warrant = light_client.ask_of(past_notes(&test_chain), &test_chain).unwrap().warrant;
    assert_eq!((nonces(&light_client), warrant.failures), (vec![false, true], Vec::new()));
    assert_eq!(warrant.age, 2 * SECOND + 3 * TestClient::ROUND_TRIP);

    light_client.wait(8 * SECOND);
    assert!(matches!(fault(light_client.ask_of(past_notes(&test_chain), &test_chain)), Fault::TooOld { .. }));
    assert_eq!(nonces(&light_client)[..2], [false, true]);
}

/// The honest stamp says that clocks may have lost time. The three liars' stamps cover everything.
#[test]
fn a_header_is_as_old_as_any_stamp_allows_and_so_it_stays_under_a_held_reading() {
    let test_chain = chain(5);
    let (date, full) = (test_chain.header().time, Coverage::FULL);
    let earlier = |ms| Timestamp(date.0 - ms);
    let stories = [
        (Coverage { from: date, ..full }, Some(Duration::ZERO)),
        (Coverage { from: Timestamp(date.0 + 1), ..full }, None),
        (Coverage { until: earlier(5_000), ..full }, Some(5 * SECOND)),
        (Coverage { until: earlier(60_000), ..full }, None),
    ];
    for (honest, least_age) in stories {
        let mut light_client = TestClient::new(&test_chain, 1, Limits { max_age: 60 * SECOND, ..Limits::default() });
        for _ in 0..2 {
            let answer = light_client.ask(past_notes(&test_chain), |_, request, time| {
                let (bytes, times) =
                    (test_chain.serve(request, time).unwrap(), [0, 9, 10, 11].map(|server| (server, time)));
                let covers = |server| if server == 0 { honest } else { full };
                let reading =
                    request.freshness.nonce().map(|nonce| test_chain.reading_that_covers(nonce, &times, covers));
                Reply { reading, ..Reply::decode(&bytes).unwrap() }.encode()
            });
            match least_age {
                Some(least_age) => assert!(answer.unwrap().warrant.age >= least_age),
                None => assert!(matches!(fault(answer), Fault::TooOld { .. })),
            }
        }
    }
}

#[test]
fn a_strict_read_takes_only_a_header_from_after_it_began() {
    let mut test_chain = chain(1);
    let (query, mut light_client) =
        (notes(&test_chain), TestClient::new(&test_chain, 1, Limits { strict: true, ..Limits::default() }));
    let mut after = |light_client: &mut TestClient, millis| {
        light_client.wait(2 * SECOND);
        light_client.ask(query.clone(), |_, request, time| {
            test_chain.commit_at(time.after(Duration::from_millis(millis)), &[]);
            test_chain.serve(request, time).unwrap()
        })
    };
    for _ in 0..2 {
        assert_eq!(fault(after(&mut light_client, 1000)), Rejection::NotStrict.into());
        assert!(after(&mut light_client, 1001).is_ok());
    }
}

/// The one honest server among f + 1 may never have heard of the newest block.
#[test]
fn a_strict_read_takes_no_reading_of_fewer_than_seven_stamps() {
    for stamps in 4..=7 {
        let mut test_chain = chain(1);
        let mut light_client = TestClient::new(&test_chain, 1, Limits { strict: true, ..Limits::default() });
        let answer = light_client.ask(notes(&test_chain), |_, request, time| {
            test_chain.commit_at(time.after(Duration::from_millis(1001)), &[]);
            let (bytes, times) =
                (test_chain.serve(request, time).unwrap(), Vec::from_iter((0..stamps).map(|n| (n, time))));
            let reading = Some(test_chain.reading(request.freshness.nonce().unwrap(), &times));
            Reply { reading, ..Reply::decode(&bytes).unwrap() }.encode()
        });
        assert_eq!(answer.is_ok(), stamps == 7, "{stamps} stamps");
    }
}

#[test]
fn an_expiry_counts_from_the_networks_time_even_while_it_makes_no_blocks() {
    let test_chain = chain(1);
    let mut light_client = with_wall(&test_chain, test_chain.header().time.after(DAY));
    light_client.wait(600 * SECOND);
    assert_eq!(light_client.client.time(light_client.now), None);
    light_client.ask_of(Height(0), &test_chain).unwrap();
    let time = light_client.client.time(light_client.now).unwrap();
    let expiry =
        light_client.client.sign(&SecretKey::from_seed([0; 32]), Vec::new(), time, [0; 16]).unwrap().id().expiry;
    assert!(time == light_client.time && (5 * SECOND..=60 * SECOND).contains(&expiry.since(time)));
}

/// On slow disks a header is already old when it is certified.
#[test]
fn a_receipt_is_taken_under_an_old_header_and_its_absence_is_not() {
    let mut test_chain = chain(5);
    let [sent, unsent] = [(); 2].map(|()| test_chain.sign(&TestChain::key(0), Vec::new()));
    test_chain.commit(std::slice::from_ref(&sent));
    let late = || {
        let mut light_client = TestClient::new(&test_chain, 1, Limits::default());
        light_client.wait(20 * SECOND);
        light_client
    };
    let answer = late().ask_of(sent.id(), &test_chain).unwrap();
    assert!(answer.value.is_some() && answer.warrant.age >= 20 * SECOND);
    assert!(matches!(fault(late().ask_of(unsent.id(), &test_chain)), Fault::TooOld { .. }));
}
