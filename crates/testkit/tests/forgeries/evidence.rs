//! Time readings that borrow another's stamps, and evidence of forks.

use crate::*;
use troth_model::{Hash, Header, Height, Malformed, Nonce, TimeReading, Timestamp};
use troth_verify::Fork;

#[test]
fn stamps_that_were_checked_once_cover_only_the_nonces_under_them() {
    let (nonce, other) = (Nonce([1; 32]), Nonce([2; 32]));
    let reading_at = |nonce, ms| TEST_CHAIN.reading(nonce, &[0, 1, 2, 3].map(|server| (server, Timestamp(ms))));
    let reading = reading_at(nonce, 5);
    let stamped = TEST_CHAIN.verifier.check_time(nonce, &reading).unwrap();
    assert!(stamped.covers(nonce, &reading));
    assert!(!stamped.covers(other, &reading) && !stamped.covers(nonce, &reading_at(nonce, 6)));

    let unsound = Rejection::from(Malformed("time reading: its path"));
    let beyond = TimeReading { position: reading.position + 16, ..reading.clone() };
    let long = TimeReading { path: vec![Hash::default(); 64], ..reading };
    assert_eq!(
        [beyond, long].map(|one| TEST_CHAIN.verifier.check_time(nonce, &one).unwrap_err()),
        [unsound.clone(), unsound]
    );
}

#[test]
fn a_fork_names_its_headers_and_those_who_signed_both() {
    let signed = |header: Header, signers: &[usize]| {
        TEST_CHAIN.verifier.certify(header.clone(), &TEST_CHAIN.certificate(&header, "_HEADER", signers)).unwrap()
    };
    let first = signed(TEST_CHAIN.header().clone(), &TestChain::QUORUM);
    for (height, words) in [(6, "two different headers at height 6"), (7, "at height 7, which does not descend")] {
        let rival = Header { height: Height(height), parent: Hash::default(), ..TEST_CHAIN.header().clone() };
        let fork = Fork::between(&first, &signed(rival, &Vec::from_iter(3..12))).unwrap();
        let fork = TEST_CHAIN.verifier.check_fork(&fork.encode()).unwrap();
        assert_eq!(fork.signers_of_both(), [3, 4, 5, 6, 7, 8]);
        assert!(fork.to_string().contains(words), "{fork}");
    }
}

fn is_too_long(length: usize) -> bool {
    TEST_CHAIN.verifier.check_fork(&vec![0; length]).unwrap_err() == Malformed("evidence: it is too long").into()
}

#[test]
#[should_panic(expected = "G86:")]
fn evidence_is_no_longer_than_in_the_first_release() {
    assert!(is_too_long((1072 << 10) + 1), "G86: it may be longer");
}

#[test]
fn evidence_has_room_for_a_catalogue_a_lineage_the_proofs_of_epochs_and_two_certificates_and_no_more() {
    let most = (1024 + 16 + 4096 + 32) << 10;
    assert_eq!([most, most + 1].map(is_too_long), [false, true]);
}
