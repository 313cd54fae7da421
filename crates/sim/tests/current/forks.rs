//! A quorum that signs two histories.

use crate::*;
use troth_client::{Call, Delivery, Event, RequestTask, Step};
use troth_model::Height;
use troth_verify::Fork;

/// Two histories that part at height 4. The second is longer by `lead`.
pub fn parted(lead: u64) -> (TestChain, TestChain) {
    let (mut ours, mut theirs) = (chain(3), chain(3));
    ours.write(0, "INSERT INTO notes VALUES (1)");
    ours.idle(3);
    theirs.idle(4 + lead);
    (ours, theirs)
}

fn restarted(light_client: &TestClient, test_chain: &TestChain) -> TestClient {
    let mut restarted = TestClient::new(test_chain, 1, Limits::default());
    restarted.recall(&light_client.stored());
    restarted
}

#[test]
fn a_fork_stops_the_phone_for_good_with_evidence_that_convinces_anyone() {
    for lead in [0, 1, 2, 50] {
        let (ours, theirs) = parted(lead);
        let mut light_client = restarted(&awake(&ours), &theirs);
        let Err(Error::Fork(fork)) = light_client.ask_of(notes(&ours), &theirs) else { panic!("unnoticed at {lead}") };
        assert_eq!(light_client.client.memory().floor(), ours.header().height);

        let evidence = fork.encode();
        let checked = Fork::decode(&evidence, &ours.trust).unwrap();
        assert_eq!((checked.earlier().header(), checked.later().header()), (ours.header(), theirs.header()));
        assert!(Fork::decode(&evidence, &TestChain::new("").trust).is_err());

        for mut light_client in [restarted(&light_client, &ours), light_client] {
            assert!(
                matches!(light_client.ask_of(notes(&ours), &ours), Err(Error::Fork(_)))
                    && light_client.requests.is_empty()
            );
        }
    }
}

#[test]
fn a_phone_that_left_before_the_fork_has_nothing_to_notice() {
    let (_, theirs) = parted(9);
    restarted(&awake(&chain(3)), &theirs).ask_of(notes(&theirs), &theirs).unwrap();
}

/// Or one liar could stop any client, and slander the network.
#[test]
fn no_damage_to_a_true_lineage_passes_for_a_fork() {
    let (left, now) = (awake(&chain(3)), chain(9));
    let honest = restarted(&left, &now).ask_of(notes(&now), &now).unwrap().warrant;
    assert_ne!(honest.lineage_bytes, 0);
    for place in 0..honest.lineage_bytes as usize {
        let mut light_client = restarted(&left, &now);
        let damaged = light_client.ask(notes(&now), |_, request, time| {
            let bytes = now.serve(request, time).unwrap();
            let reply = Reply::decode(&bytes).unwrap();
            let mut lineage = reply.lineage.to_vec();
            lineage[place] ^= 1;
            Reply { lineage: &lineage, ..reply }.encode()
        });
        assert!(fault(damaged).is_lie() && light_client.client.memory().fork().is_none(), "byte {place}");
    }
}

#[test]
fn a_phone_that_is_moved_to_another_history_while_in_use_notices() {
    for lead in [0, 1, 2, 3, 20] {
        let (ours, theirs) = parted(lead);
        let mut light_client = TestClient::new(&theirs, 1, Limits::default());
        light_client.ask_of(notes(&ours), &ours).unwrap();
        light_client.wait(SECOND);
        assert!(matches!(light_client.ask_of(notes(&ours), &theirs), Err(Error::Fork(_))), "unnoticed at {lead}");
    }
}

/// Steps `errand`, which must then make a call, and returns that call's request.
fn next_request(light_client: &mut TestClient, task: &mut RequestTask<Query>, event: Event) -> Request {
    match task.step(&mut light_client.client, light_client.now, event) {
        Step::Wait { call: Some(Call { body, .. }), .. } => Request::decode(&body).unwrap(),
        other => panic!("it did not ask: {other:?}"),
    }
}

fn returned(body: Vec<u8>) -> Event {
    Event::Returned { server: 0, result: Ok(Delivery { wire_bytes: body.len() as u64, body: body.into() }) }
}

/// Both requests are made before the histories part, so both lineages hold.
#[test]
fn overlapping_requests_are_not_answered_from_two_histories() {
    let ((ours, theirs), common) = (parted(5), chain(3));
    let mut light_client = TestClient::new(&theirs, 1, Limits::default());
    light_client.ask_of(notes(&common), &common).unwrap();
    let mut slow = RequestTask::new(notes(&common), &light_client.client, light_client.now);
    let first = next_request(&mut light_client, &mut slow, Event::Wake);
    light_client.ask_of(notes(&ours), &ours).unwrap();

    let time = light_client.time;
    let second = next_request(&mut light_client, &mut slow, returned(theirs.serve(&first, time).unwrap()));
    let ending = slow.step(&mut light_client.client, light_client.now, returned(theirs.serve(&second, time).unwrap()));
    assert!(matches!(ending, Step::Done(Err(Error::Fork(_)))), "{ending:?}");
}

/// If it waited again, two processes that share a home could keep each other waiting for ever.
#[test]
fn a_strict_read_that_is_asked_again_for_its_lineage_waits_no_longer_and_takes_nothing_older() {
    for (blocks, is_taken) in [(19, false), (20, true)] {
        let mut light_client = TestClient::new(&chain(3), 1, Limits { strict: true, ..Limits::default() });
        let (newest, time) = (chain(20), light_client.time);
        let mut slow = RequestTask::new(notes(&newest), &light_client.client, light_client.now);
        let first = next_request(&mut light_client, &mut slow, Event::Wake);
        light_client.ask_of(Height(0), &chain(4)).unwrap();
        light_client.wait(newest.header().time.since(time));

        let second = next_request(&mut light_client, &mut slow, returned(newest.serve(&first, time).unwrap()));
        assert!(!matches!(second.freshness, Freshness::Strict(_)));
        let reply = chain(blocks).serve(&second, light_client.time).unwrap();
        assert_eq!(
            matches!(slow.step(&mut light_client.client, light_client.now, returned(reply)), Step::Done(Ok(_))),
            is_taken
        );
    }
}
