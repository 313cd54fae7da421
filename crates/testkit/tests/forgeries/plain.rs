//! The lies that anyone would think of first.

use crate::*;
use troth_model::{Malformed, Value, row};
use troth_testkit::forgery::specimen::AUDIT;

#[test]
fn the_truth_is_believed() {
    let (query, honest) = asked(AUDIT);
    let findings = INSIDER.check(&query, &honest.encode()).unwrap();
    let ids: Vec<_> = findings.pieces[0].rows.iter().map(|row| row[ID.index()].clone()).collect();
    assert_eq!(ids, [2, 3, 4].map(Value::Int));
    let header = findings.header();
    assert_eq!((header.hash(), header.signers()), (TEST_CHAIN.header().hash(), &TestChain::QUORUM[..]));
    assert_eq!(TEST_CHAIN.trust.id(), TEST_CHAIN.network.id);
    for sql in specimen::QUESTIONS {
        let (query, honest) = asked(sql);
        assert_eq!(honest.encode(), TEST_CHAIN.reply(&query).unwrap(), "taking a reply apart loses nothing: {sql}");
    }
}

#[test]
fn any_nine_or_more_may_sign() {
    for signers in [Vec::from_iter(3..12), Vec::from_iter(0..12)] {
        let certificate = TEST_CHAIN.certificate(TEST_CHAIN.header(), "_HEADER", &signers);
        assert_eq!(TEST_CHAIN.verifier.certify(TEST_CHAIN.header().clone(), &certificate).unwrap().signers(), signers);
    }
}

#[test]
fn a_dropped_row_is_refused() {
    let dropped = refusal_of(AUDIT, |forgery| {
        let at = place_of(forgery, 3);
        forgery.trie().remove(at);
    });
    assert_eq!(dropped, Rejection::WrongRoot);
}

#[test]
fn a_row_hidden_behind_its_true_seal_is_refused() {
    let hidden = refusal_of(AUDIT, |forgery| {
        let at = place_of(forgery, 3);
        forgery.trie().seal(at);
    });
    assert_eq!(hidden, Rejection::Incomplete { hidden: 1 });
}

#[test]
fn an_added_row_is_refused() {
    // One that is made up, and a true one again.
    for id in [99, 3] {
        let added = refusal_of(AUDIT, |forgery| {
            let at = place_of(forgery, 3);
            let mut values = row::values(&forgery.trie().rows().find(|(place, _)| *place == at).unwrap().1);
            values[ID.index()] = Value::Int(id);
            forgery.trie().insert(at, &row::cells(&values));
        });
        assert_eq!(added, Rejection::WrongRoot);
    }
}

#[test]
fn a_changed_row_is_refused() {
    // The second takes the row out of the answer.
    for amount in [5002, 1] {
        let changed = refusal_of(AUDIT, |forgery| {
            let at = place_of(forgery, 3);
            forgery.trie().alter(at, |row| row[AMOUNT.index()] = Cell::Int(amount));
        });
        assert_eq!(changed, Rejection::WrongRoot);
    }
}

#[test]
fn an_answer_to_another_query_is_refused() {
    let (query, _) = asked(AUDIT);
    for (ours, theirs) in [("fund = 7", "fund = 8"), ("amount > 1000", "amount > 2000"), ("03-01", "03-02")] {
        let (_, other) = asked(&AUDIT.replace(ours, theirs));
        assert!(matches!(refusal(&query, &other), Rejection::Incomplete { .. }), "{theirs}");
    }
}

#[test]
fn a_certificate_of_eight_signers_is_refused() {
    let eight = TEST_CHAIN.certificate(TEST_CHAIN.header(), "_HEADER", &TestChain::QUORUM[..8]);
    assert_eq!(
        refusal_of(AUDIT, |forgery| forgery.certificate = eight),
        Rejection::TooFewSigners { got: 8, quorum: 9 }
    );
}

#[test]
fn a_certificate_with_one_signer_repeated_is_refused() {
    let mut repeated = TEST_CHAIN.certificate(TEST_CHAIN.header(), "_HEADER", &[0, 1, 2, 3, 4, 5, 6, 7, 7]);
    let unsound = refusal_of(AUDIT, |forgery| forgery.certificate = repeated.clone());
    assert_eq!(unsound, Malformed("certificate: its list of signers").into());

    // The same signatures, with server 8 named for the last.
    let signatures = repeated.split_off(repeated.len() - 9 * 64);
    let renamed = refusal_of(AUDIT, |forgery| {
        forgery.certificate.truncate(repeated.len());
        forgery.certificate.extend(signatures);
    });
    assert_eq!(renamed, Rejection::BadSignature(8));
}
