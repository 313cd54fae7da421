//! A cache is held to all that a server is, so it can only withhold an answer.

use crate::{
    clocks::{KINDS, a_week_apart, false_reading, lie},
    forks::parted,
    *,
};
use troth_client::{Accepted, CacheUse, Call, Delivery, Event, RequestTask, Step, Warrant};
use troth_model::{Cache, Hash, Height, Moment, wire};
use troth_verify::{ScanResults, Verified};

/// The client has one server, so this is the number of its first cache.
const CACHE: usize = 1;

type Ending = Result<Accepted<Verified<ScanResults>>, Error>;

/// A new client of a network that lists so many caches.
fn new_client(blocks: u64, caches: usize, limits: Limits) -> TestClient {
    let mut test_chain = chain(blocks);
    test_chain.network.caches = vec![Cache { url: "http://cache.test".into(), public_columns: Vec::new() }; caches];
    TestClient::new(&test_chain, 1, limits)
}

/// A client that has just had an answer from `seen`.
fn recent(seen: &TestChain) -> TestClient {
    let mut light_client = new_client(1, 1, Limits::default());
    light_client.wait(seen.header().time.since(light_client.time));
    light_client.ask_of(notes(seen), seen).unwrap();
    light_client
}

/// The same client in a later run, in which it holds only that header.
fn returning(seen: &TestChain) -> TestClient {
    let mut light_client = recent(seen);
    light_client.client.resume();
    light_client
}

fn request_in(call: &Call) -> Request {
    let in_url = call.target.split_once("?request=").map(|(_, hex)| hex::decode(hex).unwrap());
    Request::decode(in_url.as_ref().unwrap_or(&call.body)).unwrap()
}

/// What an honest server sends for either of the two calls.
fn serve(test_chain: &TestChain, call: &Call, time: Timestamp) -> Result<Vec<u8>, Fault> {
    if call.target == "/v1/time" {
        let leaf = Hash(call.body[..].try_into().unwrap());
        return Ok(wire::encode(&test_chain.reading_of_leaf(leaf, &[0, 1, 2, 3].map(|server| (server, time)))));
    }
    test_chain.serve(&request_in(call), time).map_err(|_| Fault::refusal(503, "behind"))
}

/// A cache that has kept the replies of `kept`, in front of a mirror that has reached `live`.
fn cache<'a>(kept: &'a TestChain, live: &'a TestChain) -> impl Fn(&Call, Timestamp) -> Result<Vec<u8>, Fault> + 'a {
    move |call, time| serve(if call.body.is_empty() { kept } else { live }, call, time)
}

/// Asks through the caches, and then `server`. Also returns the GETs. A cache that gives `Fault::Silent` never replies.
fn ask(
    light_client: &mut TestClient,
    query: Query,
    caches: impl FnMut(&Call, Timestamp) -> Result<Vec<u8>, Fault>,
    server: &TestChain,
) -> (Ending, Vec<Call>) {
    ask_with(light_client, query, caches, |call, time| serve(server, call, time))
}

fn ask_with(
    light_client: &mut TestClient,
    query: Query,
    mut caches: impl FnMut(&Call, Timestamp) -> Result<Vec<u8>, Fault>,
    server: impl Fn(&Call, Timestamp) -> Result<Vec<u8>, Fault>,
) -> (Ending, Vec<Call>) {
    let task = RequestTask::new(query, &light_client.client, light_client.now);
    let mut task = task.through_caches(CacheUse::Public, &light_client.client);
    let mut event = Event::Wake;
    let mut gets = Vec::new();
    loop {
        let (call, until) = match task.step(&mut light_client.client, light_client.now, event) {
            Step::Done(ending) => return (ending, gets),
            Step::Wait { call, until } => (call, until),
        };
        let time = light_client.time;
        let delivery = |body: Vec<u8>| Delivery { wire_bytes: body.len() as u64, body: body.into() };
        event = match call {
            Some(call) if call.server < CACHE => {
                Event::Returned { server: 0, result: server(&call, time).map(delivery) }
            }
            Some(call) => {
                let shared = caches(&call, time);
                let beside = call.beside.as_ref().map_or(Ok(Vec::new()), |beside| caches(beside, time));
                gets.push(call);
                match shared.and_then(|shared| Ok([shared, beside?].map(delivery))) {
                    Err(Fault::Silent) => Event::Wake,
                    replies => Event::FromCache(replies),
                }
            }
            None => Event::Wake,
        };
        let is_waiting = matches!(event, Event::Wake);
        light_client.wait(if is_waiting { until - light_client.now.steady } else { TestClient::ROUND_TRIP });
    }
}

fn warrant((ending, _): (Ending, Vec<Call>)) -> Warrant {
    ending.unwrap().warrant
}

#[test]
fn new_and_returning_clients_share_one_url_and_prove_its_age() {
    let (kept, live) = (chain(40), chain(48));
    let mut urls = Vec::new();
    for mut light_client in [new_client(1, 1, Limits::default()), returning(&chain(3)), returning(&chain(39))] {
        light_client.wait(kept.header().time.after(2 * SECOND).since(light_client.time));
        let (ending, gets) = ask(&mut light_client, notes(&kept), cache(&kept, &live), &live);
        let warrant = ending.unwrap().warrant;
        assert_eq!(
            (warrant.server, warrant.age_proven, warrant.age),
            (CACHE, true, 2 * SECOND + TestClient::ROUND_TRIP)
        );
        // Had the other reply raised the floor, the cache's next copy would be below it.
        assert_eq!(light_client.client.memory().floor(), kept.header().height);
        urls.extend(gets.into_iter().map(|get| get.target));
    }
    assert!(urls.len() == 3 && urls.iter().all(|url| *url == urls[0]), "{urls:?}");
}

#[test]
fn a_recent_floor_is_named_so_that_only_a_reading_is_needed_beside_it() {
    let (seen, live) = (chain(3), chain(9));
    let mut light_client = recent(&seen);
    light_client.wait(live.header().time.since(light_client.time));
    let (ending, gets) = ask(&mut light_client, notes(&seen), cache(&live, &live), &live);
    assert_eq!(ending.unwrap().warrant.server, CACHE);
    assert_eq!((request_in(&gets[0]).floor, request_in(&gets[0]).freshness), (seen.header().height, Freshness::Known));
    assert_eq!(gets[0].beside.as_ref().unwrap().target, "/v1/time");
}

#[test]
fn a_copy_that_is_below_the_floor_or_cannot_be_linked_to_it_is_asked_for_again_with_the_floor() {
    let (seen, live) = (chain(5), chain(22));
    for kept in [chain(4), chain(8), chain(24)] {
        let mut light_client = returning(&seen);
        light_client.wait(live.header().time.since(light_client.time));
        let for_floor = |call: &Call, time| {
            serve(if call.body.is_empty() && !request_in(call).catching_up { &kept } else { &live }, call, time)
        };
        let (ending, gets) = ask(&mut light_client, notes(&seen), for_floor, &live);
        let warrant = ending.unwrap().warrant;
        assert_eq!(
            (gets.len(), warrant.server, warrant.as_of, warrant.failures),
            (2, CACHE, live.header().height, vec![])
        );
    }
}

#[test]
fn a_cache_that_ignores_the_floor_is_passed_by() {
    let (kept, seen) = (chain(4), chain(5));
    for mut light_client in [recent(&seen), returning(&seen)] {
        let any_floor = |call: &Call, time| match call.body.is_empty() {
            true => Ok(kept.reply(&notes(&kept)).unwrap()),
            false => serve(&seen, call, time),
        };
        let warrant = warrant(ask(&mut light_client, notes(&seen), any_floor, &seen));
        assert_eq!((warrant.server, warrant.as_of), (0, seen.header().height));
        assert!(matches!(warrant.failures[0].fault, Fault::Stale { .. }));
    }
}

/// The cache has last week's reply, and the keys of servers 9 to 11. Beside it, it sends every kind of false reading.
#[test]
fn a_phone_that_uses_caches_and_whose_clocks_both_stopped() {
    let (old, new) = a_week_apart();
    for (frozen, kind) in [recent, returning].into_iter().flat_map(|frozen| (0..KINDS).map(move |kind| (frozen, kind)))
    {
        let replay = |call: &Call, time| match call.body.is_empty() {
            true => serve(&old, call, time),
            false if call.target == "/v1/time" => {
                let reading = false_reading(kind, &old, Hash(call.body[..].try_into().unwrap()), time);
                Ok(reading.as_ref().map(wire::encode).unwrap_or_default())
            }
            false => Ok(lie(kind, &old, &request_in(call), time)),
        };
        let a_week_later = || {
            let mut light_client = frozen(&old);
            light_client.time = new.header().time;
            light_client
        };
        let (ending, gets) = ask(&mut a_week_later(), notes(&old), replay, &old);
        assert!(ending.is_err() && !gets.is_empty(), "a week-old answer was accepted");

        let answer = ask(&mut a_week_later(), notes(&old), replay, &new).0.unwrap();
        assert_eq!((answer.warrant.server, answer.value.pieces[0].rows.len()), (0, 1));
        assert!(answer.warrant.age_proven && answer.warrant.age < 5 * SECOND);
    }
}

#[test]
fn a_query_about_the_past_needs_no_second_call_and_claims_no_proven_age() {
    let live = chain(5);
    let past = Query { as_of: Moment::Height(Height(2)), ..notes(&live) };
    let (ending, gets) = ask(&mut recent(&live), past, cache(&live, &live), &live);
    let warrant = ending.unwrap().warrant;
    assert_eq!((warrant.server, warrant.as_of, warrant.age_proven), (CACHE, Height(2), false));
    assert!(gets[0].beside.is_none());
}

#[test]
fn no_copy_from_another_history_is_accepted() {
    for lead in [0, 1, 2, 3, 20] {
        let (mut ours, theirs) = parted(lead);
        let clients = [recent(&ours), returning(&ours), recent(&ours), returning(&ours)];
        ours.idle(lead + 1);
        for (mut light_client, live) in clients.into_iter().zip([&ours, &ours, &theirs, &theirs]) {
            let (ending, _) = ask(&mut light_client, notes(&ours), cache(&theirs, live), &ours);
            assert!(matches!(ending, Err(Error::Fork(_))), "unnoticed at {lead}: {ending:?}");
        }
    }
}

#[test]
fn no_damage_to_either_reply_changes_the_answer_or_passes_for_a_fork() {
    let (seen, kept, live) = (chain(3), chain(8), chain(10));
    let stored = recent(&seen).stored();
    for is_shared in [true, false] {
        for place in (0..).step_by(23) {
            let mut light_client = new_client(1, 1, Limits::default());
            light_client.recall(&stored);
            light_client.wait(live.header().time.since(light_client.time));
            let mut is_damaged = false;
            let damage = |call: &Call, time| {
                let mut reply = cache(&kept, &live)(call, time)?;
                if let Some(byte) = reply.get_mut(place).filter(|_| call.body.is_empty() == is_shared) {
                    *byte ^= 1;
                    is_damaged = true;
                }
                Ok(reply)
            };
            let warrant = warrant(ask(&mut light_client, notes(&live), damage, &live));
            assert_eq!(warrant.server, if is_damaged { 0 } else { CACHE }, "byte {place}");
            if !is_damaged {
                break;
            }
        }
    }
}

#[test]
fn a_cache_that_is_down_or_silent_costs_one_short_wait_and_is_tried_again_later() {
    let mut live = chain(5);
    for (fault, wait) in [(Fault::Dropped, TestClient::ROUND_TRIP), (Fault::Silent, Duration::from_millis(700))] {
        let mut light_client = new_client(5, 1, Limits::default());
        light_client.wait(live.header().time.since(light_client.time));
        let began = light_client.now.steady;
        let first = warrant(ask(&mut light_client, notes(&live), |_, _| Err(fault.clone()), &live));
        assert_eq!(light_client.now.steady - began, wait + TestClient::ROUND_TRIP);
        assert_eq!((first.server, first.failures[0].server, &first.failures[0].fault), (0, CACHE, &fault));
        assert!(ask(&mut light_client, notes(&live), cache(&live, &live), &live).1.is_empty());

        light_client.wait(10 * SECOND);
        live.commit_at(light_client.time, &[]);
        assert_eq!(warrant(ask(&mut light_client, notes(&live), cache(&live, &live), &live)).server, CACHE);
    }
}

fn overloaded(_: &Call, _: Timestamp) -> Result<Vec<u8>, Fault> {
    Err(Fault::NotConnected("connection refused".into()))
}

/// AP1: such a query timed out, and its client then kept away from the cache for 10 s.
#[test]
fn a_crowd_that_the_servers_cannot_carry_returns_to_a_cache_that_is_back() {
    let live = chain(5);
    for down_ms in [100, 900, 1400] {
        let mut light_client = new_client(5, 1, Limits::default());
        light_client.wait(live.header().time.since(light_client.time));
        let (began, down) = (light_client.time, Duration::from_millis(down_ms));
        let recovering = |call: &Call, time: Timestamp| match time.since(began) < down {
            true => Err(Fault::refusal(502, "bad gateway")),
            false => {
                let mut current = chain(5);
                current.commit_at(began.after(down), &[]);
                serve(&current, call, time)
            }
        };
        let first = warrant(ask_with(&mut light_client, notes(&live), recovering, overloaded));
        assert_eq!((first.server, first.age_proven), (CACHE, true));
        assert!(light_client.time.since(began) < SECOND * 3 / 2 + down * 9 / 4, "it was down for {down:?}");

        let unasked = |_: &Call, _| panic!("the next query went to a server");
        assert_eq!(warrant(ask_with(&mut light_client, notes(&live), recovering, unasked)).server, CACHE);
    }
}

#[test]
fn a_query_returns_to_a_failing_cache_only_a_few_times_and_to_a_liar_never() {
    let live = chain(5);
    for (reply, gets) in [(Err(Fault::Dropped), 4..=7), (Ok(b"<html>".to_vec()), 1..=1)] {
        let (ending, made) =
            ask_with(&mut new_client(5, 1, Limits::default()), notes(&live), |_, _| reply.clone(), overloaded);
        assert!(ending.is_err() && gets.contains(&made.len()), "{} calls after {reply:?}", made.len());
    }
}

#[test]
fn the_next_cache_takes_the_place_of_one_that_is_down() {
    let live = chain(5);
    for up in [CACHE, CACHE + 1] {
        let caches = |call: &Call, time| if call.server == up { serve(&live, call, time) } else { Err(Fault::Dropped) };
        assert_eq!(warrant(ask(&mut new_client(5, 2, Limits::default()), notes(&live), caches, &live)).server, up);
    }
}

#[test]
fn a_copy_that_lags_is_passed_by_long_before_it_is_too_old() {
    let (kept, mut live) = (chain(5), chain(5));
    let mut light_client = new_client(5, 1, Limits::default());
    light_client.wait(4 * SECOND);
    live.commit_at(light_client.time, &[]);
    let warrant = warrant(ask(&mut light_client, notes(&live), cache(&kept, &live), &live));
    assert!(warrant.server == 0 && matches!(warrant.failures[0].fault, Fault::Lagging { .. }));
}

#[test]
fn a_cache_brings_the_proofs_of_epochs_and_a_copy_of_an_ended_epoch_is_passed_by() {
    let (kept, mut live) = (chain(5), chain(5));
    live.end_epoch(1);
    live.idle(2);
    for (kept, sender) in [(&live, CACHE), (&kept, 0)] {
        for mut light_client in [new_client(5, 1, Limits::default()), recent(&chain(3)), returning(&chain(3))] {
            light_client.wait(live.header().time.since(light_client.time));
            let warrant = warrant(ask(&mut light_client, notes(&live), cache(kept, &live), &live));
            assert_eq!((warrant.server, warrant.header.header().epoch), (sender, 1));
            assert!(warrant.failures.iter().all(|failure| !failure.fault.is_lie()));
        }
    }
}

#[test]
fn a_strict_read_and_a_query_by_a_column_that_is_not_public_go_to_no_cache() {
    let live = chain(5);
    let mut strict = new_client(5, 1, Limits { strict: true, ..Limits::default() });
    assert!(ask(&mut strict, notes(&live), cache(&live, &live), &live).1.is_empty());

    let by_version = specimen::query(&live, "SELECT * FROM notes WHERE _since = 7");
    assert!(ask(&mut new_client(5, 1, Limits::default()), by_version, cache(&live, &live), &live).1.is_empty());

    for sql in [
        "SELECT * FROM notes WHERE id = 7",
        "SELECT * FROM notes WHERE id + 1 = 8 OR id * id < 0",
        "SELECT * FROM notes WHERE NOT id IN (1, 2)",
        "SELECT count(*), count(*) FILTER (WHERE id = 7) FROM notes",
    ] {
        let query = specimen::query(&live, sql);
        assert!(ask(&mut new_client(5, 1, Limits::default()), query.clone(), cache(&live, &live), &live).1.is_empty());
        for (listed, is_public) in [("id", true), ("notes.id", true), ("other.id", false), ("notes", false)] {
            let cache = Cache { url: String::new(), public_columns: vec![listed.into()] };
            assert_eq!(cache.may_see(&query, live.catalogue()), is_public, "{listed}");
        }
    }
}
