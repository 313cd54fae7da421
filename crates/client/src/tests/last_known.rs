//! Which state a client takes as the last known, and when it looks for one.

use super::{
    device::*,
    restarts::{encoded, end},
    stage::*,
};
use crate::{Call, Error, Fault, Invalid, LastKnownState, LightClientOn, Limits, Newest, Platform, Unsent};
use std::{cell::Cell, time::Duration};
use troth_model::{Catalogue, EpochProof, Header, Height, Reply, Request, Rules, Timestamp, system};

const SECOND: Duration = Duration::from_secs(1);
/// The height at which a network leaves rules 3.
const VOTE: u64 = 3;

/// A validator that has restarted in the halt, and whose newest header is that of `script`.
pub fn waiting(stage: &Stage, call: &Call, script: Script) -> Response {
    if call.target.starts_with("/v1/epochs") {
        return soon(Vec::new());
    } else if !call.target.contains(Call::LAST_KNOWN) {
        return failing(Fault::refusal(503, "it is catching up"));
    }
    let (block_ms, request, reply) = (script.block_ms, Request::decode(&call.body).unwrap(), stage.reply(script));
    let Some(floor) = (0..=VOTE).map(Height).find(|&height| request.query == Header::query(height)) else {
        return soon(stage.date(&call.body, reply, START));
    };
    // The lineage to that header is the proof of this query.
    let reply = Reply::decode(&reply).unwrap();
    let proofs = &super::stage::lineage(block_ms, floor, reply.header.height);
    soon(stage.date(&call.body, Reply { proofs, ..reply }.encode(), START))
}

fn fall_back(phone: &LightClientOn<Device>) -> Result<LastKnownState<Device>, Error> {
    match finish(phone, phone.or_last_known(phone.ask(&query())))? {
        Newest::Current(_) => panic!("an old state has passed for current"),
        Newest::LastKnown(state) => Ok(state),
    }
}

fn height_found(phone: &LightClientOn<Device>) -> u64 {
    fall_back(phone).unwrap().header().header().height.0
}

#[test]
fn it_takes_the_highest_state_within_3_s_beside_a_silent_site_and_never_goes_back() {
    for highest in 4..SERVERS {
        let phone = phone(Limits::default(), move |stage, call| match call.server {
            ..4 => silent(),
            server if server == highest => (SECOND / 4, waiting(stage, call, Script::at(9)).1),
            _ => waiting(stage, call, Script::at(5)),
        });
        phone.prefer(4);
        assert_eq!(height_found(&phone), 9);
        assert!(phone.platform.steady.get() < 3 * SECOND, "{:?}", phone.platform.steady);
        assert_eq!((phone.memory().floor(), phone.client().time(phone.platform.now())), (Height(9), None));

        *phone.platform.servers.borrow_mut() = Box::new(|stage, call| waiting(stage, call, Script::at(5)));
        assert!(matches!(fall_back(&phone), Err(Error::Timeout(_))));
    }
}

#[test]
fn later_queries_do_not_wait_for_many_refusals_again() {
    let phone = phone(Limits::default(), |stage, call| waiting(stage, call, Script::at(5)));
    assert_eq!(height_found(&phone), 5);
    let began = phone.platform.steady.get();
    assert_eq!(height_found(&phone), 5);
    let took = phone.platform.steady.get() - began;
    assert!(took < SECOND, "{took:?}");
}

#[test]
fn a_liar_gains_nothing_by_a_false_certificate_or_by_one_whose_state_it_keeps_back() {
    let phone = phone(Limits::default(), |stage, call| match call.server {
        0 => waiting(stage, call, Script { signers: 8, ..Script::at(20) }),
        1 if call.target.contains(Call::LAST_KNOWN) => forged(waiting(stage, call, Script::at(15))),
        _ => waiting(stage, call, Script::at(5)),
    });
    assert_eq!((height_found(&phone), phone.memory().floor()), (5, Height(5)));
}

#[test]
fn one_slow_honest_address_keeps_a_new_client_from_believing_retired_keys() {
    let phone = phone(Limits::default(), |stage, call| {
        let proof = end(stage, 3, 9, false);
        match call.server {
            11 if call.target.ends_with("brief") => (SECOND, Ok(proof.header.hash().0.into())),
            11 if call.target.starts_with("/v1/epochs") => soon(encoded(&proof)),
            11 => silent(),
            _ => waiting(stage, call, Script::at(2)),
        }
    });
    assert!(finish(&phone, phone.last_known()).is_err());
    assert_eq!((phone.memory().epoch(), phone.memory().floor()), (1, Height(0)));
}

/// A few servers have little time to show their state. That must not cut short the cross-check, nor the long one for an old state.
#[test]
fn a_slower_one_does_so_if_only_the_liars_answer_the_survey() {
    for (age_ms, delay) in [(0, 3 * SECOND / 2), (86_400_000, 4 * SECOND)] {
        let phone = phone(Limits { timeout: 30 * SECOND, ..Limits::default() }, move |stage, call| {
            let proof = end(stage, 3, 9, false);
            match call.server {
                11 if call.target.ends_with("brief") => (delay, Ok(proof.header.hash().0.into())),
                11 if call.target.starts_with("/v1/epochs") => (delay, Ok(encoded(&proof))),
                3.. => silent(),
                _ => waiting(stage, call, Script { time: Timestamp(START.0 - age_ms), ..Script::at(2) }),
            }
        });
        assert!(finish(&phone, phone.last_known()).is_err());
        assert_eq!(phone.memory().epoch(), 1);
    }
}

/// A client that has been used today makes no cross-check, and the survey asks servers that it would have left alone.
#[test]
fn a_forged_change_of_committee_that_comes_first_in_the_survey_is_stopped_as_a_fork() {
    let phone = phone(Limits::default(), |stage, call| waiting(stage, call, Script::at(2)));
    assert_eq!(height_found(&phone), 2);
    finish(&phone, phone.platform.sleep_until(60 * SECOND));
    *phone.platform.servers.borrow_mut() = Box::new(|stage, call| {
        let (is_liar, mut reply) = (call.server == 0, waiting(stage, call, Script::at(2)).1.unwrap());
        if Request::decode(&call.body).unwrap().epoch == 0 {
            Reply::add_epochs(&mut reply, &encoded(&end(stage, 3, if is_liar { 8 } else { 9 }, false)));
        }
        (if is_liar { Duration::ZERO } else { SECOND / 10 }, Ok(reply))
    });
    phone.prefer(1);
    assert!(matches!(finish(&phone, phone.last_known()), Err(Unsent::Unanswered(Error::Fork(_)))));
}

/// A header of the history with this `block_ms`, a minute later for each thousand of those.
fn under(rules: &'static Rules, block_ms: u64, height: u64) -> Script {
    let time = START.after(SECOND * (1 + block_ms / 1000 * 60) as u32);
    Script { block_ms, time, catalogue: Catalogue::with_rules(rules, system::tables()), ..Script::at(height) }
}

/// A server of the history that has made this `vote`.
fn after_vote(stage: &Stage, call: &Call, vote: &EpochProof, script: Script) -> Response {
    let (delay, mut reply) = waiting(stage, call, script);
    if let Ok(reply) = &mut reply
        && Request::decode(&call.body).is_ok_and(|request| request.epoch == 0)
    {
        Reply::add_epochs(reply, &encoded(vote));
    }
    (delay, reply)
}

fn assert_nameless(phone: &LightClientOn<Device>) {
    let error = fall_back(phone).err().expect("it has taken the history that was given up");
    assert!(error.suggests_halt() && error.to_string().contains("voted for rules 4"), "{error}");
    assert_eq!((phone.memory().floor(), phone.memory().fork().is_none()), (Height(0), true));
}

/// Server 0 holds the history that was given up. It is the quickest, and may be starting when the survey calls.
#[test]
fn a_slow_server_of_the_second_history_keeps_a_new_client_from_the_first() {
    for refusals in [0, 1] {
        let calls = Cell::new(0);
        let phone = phone_on(Stage::under(Rules::V3), Limits::default(), move |stage, call| {
            calls.set(calls.get() + u32::from(call.server == 0 && call.target.contains(Call::LAST_KNOWN)));
            match call.server {
                0 if calls.get() > refusals => waiting(stage, call, under(Rules::V3, 101, 20)),
                1 => (30 * SECOND, waiting(stage, call, under(Rules::V3, 1001, 5)).1),
                _ => failing(Fault::refusal(503, "it is catching up")),
            }
        });
        assert_nameless(&phone);
    }
}

/// The quickest server holds the first history, which may be the longer, and may show the second to the survey.
#[test]
fn a_new_client_takes_no_state_of_a_history_that_was_given_up() {
    for (given_up_at, honest_calls) in [(20, 0), (3, 0), (20, 1)] {
        let calls = Cell::new(0);
        let phone = phone_on(Stage::under(Rules::V3), Limits::default(), move |stage, call| {
            let (first, second) = (under(Rules::V3, 110, given_up_at), under(Rules::V3, 1010, 5));
            if call.server > 0 {
                return (SECOND / 10, waiting(stage, call, second).1);
            }
            calls.set(calls.get() + u32::from(call.target.contains(Call::LAST_KNOWN)));
            waiting(stage, call, if calls.get() > honest_calls { first } else { second })
        });
        phone.prefer(0);
        assert_nameless(&phone);
    }
}

#[test]
fn under_rules_3_a_client_does_not_call_every_server_for_each_query() {
    let servers = |stage: &Stage, call: &Call| waiting(stage, call, under(Rules::V3, 102, 5));
    let phone = phone_on(Stage::under(Rules::V3), Limits { timeout: 5 * SECOND, ..Limits::default() }, servers);
    (0..3).for_each(|_| assert_nameless(&phone));
    let targets = phone.platform.targets.borrow();
    assert_eq!(targets.iter().filter(|target| target.contains(Call::LAST_KNOWN)).count(), SERVERS);
}

#[test]
fn the_vote_for_rules_4_brings_it_although_servers_lag_behind_that() {
    let stage = Stage::under(Rules::V3);
    let vote = stage.vote(103, VOTE as usize);
    let phone = phone_on(stage, Limits::default(), move |stage, call| match call.server {
        ..4 => waiting(stage, call, Script { time: Timestamp(START.0 + 206), ..under(Rules::V3, 103, 2) }),
        _ => after_vote(stage, call, &vote, under(Rules::V4, 103, 9)),
    });
    assert_eq!(height_found(&phone), 9);
}

#[test]
fn a_chain_that_halts_at_its_vote_has_it() {
    let (stage, script) = (Stage::under(Rules::V3), || under(Rules::V3, 109, VOTE));
    let (vote, reply) = (stage.vote(109, VOTE as usize), stage.reply(script()));
    let Reply { header, certificate, .. } = Reply::decode(&reply).unwrap();
    let vote = EpochProof { header, certificate: certificate.into(), ..vote };
    let phone = phone_on(stage, Limits::default(), move |stage, call| after_vote(stage, call, &vote, script()));
    assert_eq!(height_found(&phone), VOTE);
}

/// That history was the longer, so its header lies beyond the end of the epoch.
#[test]
fn a_liar_with_a_header_of_a_history_that_ended_before_the_vote_withholds_nothing() {
    let stage = Stage::under(Rules::V3);
    let vote = stage.vote(2007, VOTE as usize);
    let phone = phone_on(stage, Limits::default(), move |stage, call| match call.server {
        0 => waiting(stage, call, under(Rules::V3, 107, 20)),
        _ => after_vote(stage, call, &vote, under(Rules::V4, 2007, 9)),
    });
    assert_eq!(height_found(&phone), 9);
}

#[test]
fn a_history_that_voted_on_clocks_that_were_far_ahead_gives_none() {
    let stage = Stage::under(Rules::V3);
    let block_ms = HALT.as_millis() as u64;
    let vote = stage.vote(block_ms, VOTE as usize);
    assert_nameless(&phone_on(stage, Limits::default(), move |stage, call| match call.server {
        0 => after_vote(stage, call, &vote, under(Rules::V4, block_ms, 20)),
        _ => waiting(stage, call, under(Rules::V3, 108, 30)),
    }));
}

/// The backup is of before the vote, so the second history is under rules 3 again.
#[test]
fn a_history_that_was_given_up_after_its_vote_gives_none() {
    let stage = Stage::under(Rules::V3);
    let vote = stage.vote(104, VOTE as usize);
    for (height, delay) in [(2, Duration::ZERO), (2, SECOND / 10), (30, SECOND / 10)] {
        let vote = vote.clone();
        let phone = phone_on(Stage::under(Rules::V3), Limits::default(), move |stage, call| match call.server {
            0 => after_vote(stage, call, &vote, under(Rules::V4, 104, 20)),
            _ => (delay, waiting(stage, call, under(Rules::V3, 1004, height)).1),
        });
        assert_nameless(&phone);
    }
}

/// Both histories then have the same name, epoch and keys. The client's file has the vote of the second.
#[test]
fn nor_does_it_once_the_second_has_voted_too() {
    let mut stage = Stage::under(Rules::V3);
    let (_, second) = (stage.vote(105, VOTE as usize), stage.vote(1005, VOTE as usize));
    stage.network.epochs = encoded(&second);
    let phone = phone_on(stage, Limits::default(), |stage, call| match call.server {
        0 => waiting(stage, call, under(Rules::V4, 105, 20)),
        _ => (SECOND / 10, waiting(stage, call, under(Rules::V4, 1005, 9)).1),
    });
    phone.prefer(0);
    assert_eq!((height_found(&phone), phone.memory().fork().is_none()), (9, true));
}

#[test]
fn nor_to_a_client_whose_file_has_the_vote_that_was_given_up() {
    let (first, _) =
        (Stage::under(Rules::V3).vote(106, VOTE as usize), Stage::under(Rules::V3).vote(1006, VOTE as usize));
    for height in [9, 30] {
        let mut stage = Stage::under(Rules::V3);
        stage.network.epochs = encoded(&first);
        assert_nameless(&phone_on(stage, Limits::default(), move |stage, call| match call.server {
            0 => waiting(stage, call, under(Rules::V4, 106, 20)),
            1 => (SECOND / 10, waiting(stage, call, under(Rules::V4, 1006, height)).1),
            _ => failing(Fault::refusal(503, "it is catching up")),
        }));
    }
}

/// The certificate may hold the liar's own signature, which it has shown to no peer.
#[test]
#[should_panic(expected = "LK1:")]
fn a_liar_that_alone_has_the_last_certificate_cannot_keep_the_state_from_a_client() {
    let phone =
        phone(Limits::default(), |stage, call| waiting(stage, call, Script::at(5 + u64::from(call.server == 0))));
    assert_eq!(height_found(&phone), 6);
    *phone.platform.servers.borrow_mut() =
        Box::new(|stage, call| if call.server == 0 { silent() } else { waiting(stage, call, Script::at(5)) });
    assert!(fall_back(&phone).is_ok(), "LK1: eleven honest servers have nothing to show");
}

#[test]
fn a_client_that_has_read_the_last_known_state_of_one_history_stops_at_the_next() {
    let phone = phone(Limits::default(), |stage, call| waiting(stage, call, Script::at(5)));
    assert_eq!(height_found(&phone), 5);
    *phone.platform.servers.borrow_mut() = Box::new(|stage, _| {
        let mut reply = stage.reply(Script::at(5));
        Reply::add_epochs(&mut reply, &encoded(&end(stage, 3, 9, true)));
        soon(reply)
    });
    assert!(matches!(finish(&phone, phone.last_known()), Err(Unsent::Unanswered(Error::Restarted(_)))));
}

#[test]
fn silent_or_busy_servers_are_not_asked_for_it() {
    for response in [silent(), failing(Fault::refusal(429, "busy"))] {
        let phone = phone(Limits::default(), move |_, _| response.clone());
        assert!(matches!(fall_back(&phone), Err(Error::Timeout(_))));
        assert!(!phone.platform.targets.borrow().iter().any(|target| target.contains(Call::LAST_KNOWN)));
    }
}

#[test]
fn a_few_servers_that_lag_behind_a_slow_network_bring_no_survey() {
    let phone = phone(Limits { max_age: 2 * HALT, ..Limits::default() }, |stage, call| match call.server {
        _ if call.target.starts_with("/v1/epochs") => soon(Vec::new()),
        ..3 if !call.target.contains("again") => failing(Fault::refusal(503, "it is behind")),
        _ => (2 * SECOND, Ok(stage.date(&call.body, stage.reply(Script::at(5)), START.after(HALT)))),
    });
    phone.prefer(0);
    assert!(matches!(finish(&phone, phone.or_last_known(phone.ask(&query()))), Ok(Newest::Current(_))));
    assert!(!phone.platform.targets.borrow().iter().any(|target| target.contains(Call::LAST_KNOWN)));
}

#[test]
fn no_strict_client_and_no_write_reads_it() {
    let servers = |stage: &Stage, call: &Call| waiting(stage, call, Script::at(5));
    let strict = phone(Limits { strict: true, ..Limits::default() }, servers);
    assert!(matches!(finish(&strict, strict.last_known()), Err(Unsent::Invalid(Invalid::StrictLastKnown))));
    assert!(matches!(fall_back(&strict), Err(Error::Timeout(_))));

    let phone = phone(Limits::default(), servers);
    let state = fall_back(&phone).unwrap();
    assert!(matches!(state.parse("BEGIN", &[]), Err(Invalid::NotAQuery)));
    let mut query = state.parse("SELECT * FROM troth_keys", &[]).unwrap();
    assert!(finish(&phone, query.complete()).unwrap().is_empty());
    assert_eq!(query.finish().time, START);
    assert!(matches!(finish(&phone, phone.ask(&super::stage::query())), Err(Error::Timeout(_))));
}

/// The signs of a halt come only as the query for a current answer reaches servers, and each silent one has a whole turn.
#[test]
#[should_panic(expected = "LK3:")]
fn silent_and_waiting_servers_together_leave_the_last_known_state_within_3_s() {
    for site in 0..3 {
        let phone = phone(Limits::default(), move |stage, call| match call.server % 3 == site {
            true => silent(),
            false => waiting(stage, call, Script::at(5)),
        });
        phone.prefer(site);
        assert_eq!(height_found(&phone), 5);
        assert!(phone.platform.steady.get() < 3 * SECOND, "LK3: it took {:?}", phone.platform.steady);
    }
}

/// The sign of the halt comes late, the search succeeds, and the query of the state that it has found gets no answer.
#[test]
fn the_search_and_its_first_query_end_within_the_timeout_of_the_current_query() {
    for sign_after in [1, 8, 14].map(Duration::from_secs) {
        let phone = phone(Limits::default(), move |stage, call| match Request::decode(&call.body) {
            Ok(_) if !call.target.contains(Call::LAST_KNOWN) => (sign_after, Err(Fault::refusal(503, "catching up"))),
            Ok(request) if request.query != Header::query(Height(0)) => silent(),
            _ => waiting(stage, call, Script::at(5)),
        });
        if let Ok(state) = fall_back(&phone) {
            assert!(finish(&phone, state.parse("SELECT * FROM troth_keys", &[]).unwrap().next_page()).is_err());
        }
        let took = phone.platform.steady.get();
        assert!(took <= Limits::default().timeout, "LK4: it took {took:?} after a sign at {sign_after:?}");
    }
}
