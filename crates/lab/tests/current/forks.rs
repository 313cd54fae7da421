//! A quorum that signs two histories.

use crate::*;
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
