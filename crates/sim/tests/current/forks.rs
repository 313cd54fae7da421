//! A quorum that signs two histories.

use crate::*;
use troth_client::{Call, Delivery, Errand, Event, Step};
use troth_model::Height;
use troth_verify::Fork;

/// Two histories that part at height 4. The second is longer by `lead`.
fn parted(lead: u64) -> (Solo, Solo) {
    let (mut ours, mut theirs) = (chain(3), chain(3));
    ours.write(0, "INSERT INTO notes VALUES (1)");
    ours.idle(3);
    theirs.idle(4 + lead);
    (ours, theirs)
}

fn restarted(phone: &Handset, solo: &Solo) -> Handset {
    let mut restarted = Handset::new(solo, 1, Limits::default());
    restarted.recall(&phone.stored());
    restarted
}

#[test]
fn a_fork_stops_the_phone_for_good_with_evidence_that_convinces_anyone() {
    for lead in [0, 1, 2, 50] {
        let (ours, theirs) = parted(lead);
        let mut phone = restarted(&awake(&ours), &theirs);
        let Err(Error::Fork(fork)) = phone.ask_of(notes(&ours), &theirs) else { panic!("unnoticed at {lead}") };
        assert_eq!(phone.client.memory().floor(), ours.header().height);

        let evidence = fork.encode();
        let checked = Fork::decode(&evidence, &ours.trust).unwrap();
        assert_eq!((checked.earlier().header(), checked.later().header()), (ours.header(), theirs.header()));
        assert!(Fork::decode(&evidence, &Solo::new("").trust).is_err());

        for mut phone in [restarted(&phone, &ours), phone] {
            assert!(matches!(phone.ask_of(notes(&ours), &ours), Err(Error::Fork(_))) && phone.requests.is_empty());
        }
    }
}

#[test]
fn a_phone_that_left_before_the_fork_has_nothing_to_notice() {
    let (_, theirs) = parted(9);
    restarted(&awake(&chain(3)), &theirs).ask_of(notes(&theirs), &theirs).unwrap();
}

/// Or one liar could stop any phone, and slander the network.
#[test]
fn no_damage_to_a_true_lineage_passes_for_a_fork() {
    let (left, now) = (awake(&chain(3)), chain(9));
    let honest = restarted(&left, &now).ask_of(notes(&now), &now).unwrap().warrant;
    assert_ne!(honest.lineage_bytes, 0);
    for place in 0..honest.lineage_bytes as usize {
        let mut phone = restarted(&left, &now);
        let damaged = phone.ask(notes(&now), |_, request, time| {
            let bytes = now.serve(request, time).unwrap();
            let reply = Reply::decode(&bytes).unwrap();
            let mut lineage = reply.lineage.to_vec();
            lineage[place] ^= 1;
            Reply { lineage: &lineage, ..reply }.encode()
        });
        assert!(fault(damaged).is_lie() && phone.client.memory().fork().is_none(), "byte {place}");
    }
}

#[test]
fn a_phone_that_is_moved_to_another_history_while_in_use_notices() {
    for (lead, cached) in [0, 1, 2, 3, 20].into_iter().flat_map(|lead| [(lead, false), (lead, true)]) {
        let (ours, theirs) = parted(lead);
        let mut phone = Handset::new(&theirs, 1, Limits { cached, ..Limits::default() });
        phone.ask_of(notes(&ours), &ours).unwrap();
        phone.wait(SECOND);
        assert!(matches!(phone.ask_of(notes(&ours), &theirs), Err(Error::Fork(_))), "unnoticed at {lead}");
    }
}

/// Steps `errand`, which must then make a call, and returns that call's request.
fn next_request(phone: &mut Handset, errand: &mut Errand<Query>, event: Event) -> Request {
    match errand.step(&mut phone.client, phone.now, event) {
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
    let mut phone = Handset::new(&theirs, 1, Limits::default());
    phone.ask_of(notes(&common), &common).unwrap();
    let mut slow = Errand::new(notes(&common), &phone.client, phone.now);
    let first = next_request(&mut phone, &mut slow, Event::Wake);
    phone.ask_of(notes(&ours), &ours).unwrap();

    let time = phone.time;
    let second = next_request(&mut phone, &mut slow, returned(theirs.serve(&first, time).unwrap()));
    let ending = slow.step(&mut phone.client, phone.now, returned(theirs.serve(&second, time).unwrap()));
    assert!(matches!(ending, Step::Done(Err(Error::Fork(_)))), "{ending:?}");
}

/// If it waited again, two processes that share a home could keep each other waiting for ever.
#[test]
fn a_strict_read_that_is_asked_again_for_its_lineage_waits_no_longer_and_takes_nothing_older() {
    for (blocks, is_taken) in [(19, false), (20, true)] {
        let mut phone = Handset::new(&chain(3), 1, Limits { strict: true, ..Limits::default() });
        let (newest, time) = (chain(20), phone.time);
        let mut slow = Errand::new(notes(&newest), &phone.client, phone.now);
        let first = next_request(&mut phone, &mut slow, Event::Wake);
        phone.ask_of(Height(0), &chain(4)).unwrap();
        phone.wait(newest.header().time.since(time));

        let second = next_request(&mut phone, &mut slow, returned(newest.serve(&first, time).unwrap()));
        assert!(!matches!(second.freshness, Freshness::Strict(_)));
        let reply = chain(blocks).serve(&second, phone.time).unwrap();
        assert_eq!(matches!(slow.step(&mut phone.client, phone.now, returned(reply)), Step::Done(Ok(_))), is_taken);
    }
}
