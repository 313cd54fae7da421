//! Who can move a client into another history, and who can only stop it.

use super::stage::{SERVERS, Stage, query, run};
use crate::{Client, Error, Fault, Limits, SignatureCache, TrustedState};
use troth_model::{
    Committee, EpochConfig, EpochProof, Hash, Header, HeaderDomain, Height, History, Network, Restart, Rules,
    Timestamp, wire,
};
use troth_verify::{Fork, Rejection, TrustAnchor};

/// The founders' certificate for `header` in `history`.
fn certificate(stage: &Stage, history: History, header: &Header) -> Vec<u8> {
    let message = HeaderDomain::of(history).message(&header.id());
    header.id().certificate(SERVERS, &stage.keys.iter().map(|key| key.sign(&message)).enumerate().collect())
}

/// An end of epoch 0 that the founders have signed. A later `second` makes another block.
pub fn end(stage: &Stage, height: u64, second: u8, is_restart: bool) -> EpochProof {
    let first = stage.network.founding.header();
    let next =
        EpochConfig { rules: Rules::NEWEST.version, number: 1, committee: stage.network.founding.committee.clone() };
    let block = Hash([second; 32]);
    let header = Header {
        height: Height(height),
        time: Timestamp(first.time.0 + 1000 * u64::from(second)),
        block,
        next_committee: if is_restart { History::name_from(block, &next) } else { next.hash() },
        ..first
    };
    EpochProof { certificate: certificate(stage, stage.network.id.into(), &header), header, next }
}

pub fn encoded(proof: &EpochProof) -> Vec<u8> {
    EpochProof::encode_all(std::slice::from_ref(proof))
}

fn file_with(stage: &Stage, proof: &EpochProof) -> SignatureCache {
    SignatureCache::new(&Network { epochs: encoded(proof), ..stage.network.clone() }).unwrap()
}

/// The same client after its home was stored, and read with this `network.json`.
fn reopened(client: &Client, file: SignatureCache) -> Client {
    let stored = TrustedState::decode(&client.memory.encode(&client.signature_cache), &file).unwrap();
    let mut client = Client::new(file.into(), SERVERS, Limits::default(), [1; 32]);
    client.recall(stored);
    client
}

#[test]
fn a_restart_stops_a_client_for_good_unless_its_file_proves_it() {
    let stage = Stage::new();
    let restart = end(&stage, 1, 9, true);
    let mut client = stage.awake_client();
    assert_eq!(client.follow(&encoded(&restart), 0), Err(Fault::Forked));
    let mut client = reopened(&client, stage.signature_cache());
    let Err(Error::Restarted(told)) = run(&mut client, query(), |_, _| stage.honest(2)).result else { panic!() };
    assert_eq!((told, client.memory.fork().is_none()), (Restart::by(&restart.header).unwrap(), true));

    let client = reopened(&client, file_with(&stage, &restart));
    assert_eq!((client.restart(), client.history().name), (None, told.history));
}

#[test]
fn retired_keys_neither_move_nor_stop_a_client_that_knows_of_their_end() {
    let stage = Stage::new();
    let forged = end(&stage, 3, 9, true);
    let mut client =
        Client::new(file_with(&stage, &end(&stage, 5, 1, false)).into(), SERVERS, Limits::default(), [1; 32]);
    let before = client.memory.clone();
    let fault = client.follow(&encoded(&forged), 1).unwrap_err();
    assert_eq!(fault, Rejection::Restarted(Restart::by(&forged.header).unwrap()).into());
    assert!(!fault.is_lie() && client.memory == before && client.history().later_name().is_none());

    let unsigned = EpochProof { certificate: forged.certificate[..200].into(), ..forged };
    assert!(client.follow(&encoded(&unsigned), 1).unwrap_err().is_lie());
}

/// Either may be the work of retired keys, and the other an honest answer to its cross-check.
#[test]
fn a_new_client_stops_if_it_is_shown_two_ends_of_an_epoch_in_any_order() {
    let stage = Stage::new();
    let ends = [end(&stage, 5, 1, false), end(&stage, 3, 2, true), end(&stage, 3, 3, true)];
    for (first, second) in ends.iter().flat_map(|first| ends.iter().map(move |second| (first, second))) {
        let mut client = stage.client(SERVERS, 0);
        client.follow(&encoded(first), 0).unwrap();
        assert_eq!(client.follow(&encoded(second), 0).is_ok(), first == second);
        assert_eq!(reopened(&client, stage.signature_cache()).restart().is_none(), first == second);
    }
}

/// Retired keys answer its cross-check first, and leave the true restart out. Its next step begins by reading the home.
#[test]
fn a_home_does_not_erase_the_rival_that_a_cross_check_has_found() {
    let stage = Stage::new();
    let mut client = stage.awake_client();
    let stored = client.memory.clone();
    client.follow(&encoded(&end(&stage, 500, 200, false)), 0).unwrap();
    assert_eq!(client.follow(&encoded(&end(&stage, 400, 199, true)), 0), Err(Fault::Forked));
    client.recall(stored);
    assert!(client.memory.fork().is_none() && client.restart().is_some());
    assert!(reopened(&client, stage.signature_cache()).restart().is_some());
}

#[test]
fn a_file_of_an_earlier_restart_does_not_take_a_home_back() {
    let stage = Stage::new();
    let mut client = stage.client(SERVERS, 0);
    client.follow(&encoded(&end(&stage, 3, 3, true)), 0).unwrap();
    let stored = client.memory.encode(&client.signature_cache);
    let decoded = TrustedState::decode(&stored, &file_with(&stage, &end(&stage, 3, 2, true)));
    assert!(matches!(decoded, Err(crate::StateError::Restarted(_))));
}

#[test]
fn a_restart_changes_neither_the_committee_nor_the_rules() {
    let stage = Stage::new();
    let (trust, restart) = (TrustAnchor::new(&stage.network).unwrap(), end(&stage, 3, 1, true));
    let committee = Committee(restart.next.committee.0[..1].into());
    for next in [EpochConfig { committee, ..restart.next.clone() }, EpochConfig { rules: 3, ..restart.next.clone() }] {
        assert_eq!(trust.follow(&[EpochProof { next, ..restart.clone() }]).err(), Some(Rejection::BadEpochProof(0)));
    }
}

/// Both histories have an epoch 1 with the same keys.
#[test]
fn a_certificate_counts_only_in_its_own_history() {
    let stage = Stage::new();
    let restart = end(&stage, 3, 1, true);
    let trust = TrustAnchor::new(&stage.network).unwrap().follow(std::slice::from_ref(&restart)).unwrap();
    let header = Header { epoch: 1, height: Height(9), block: Hash([7; 32]), ..restart.header };
    let certify = |history| trust.certify(header.clone(), &certificate(&stage, history, &header)).map(drop);
    assert_eq!([trust.history(), stage.network.id.into()].map(certify), [Ok(()), Err(Rejection::BadSignature(0))]);
}

#[test]
fn no_lineage_makes_a_fork_of_headers_of_two_histories() {
    let stage = Stage::new();
    let mut evidence = Vec::new();
    for proof in [end(&stage, 3, 1, false), end(&stage, 9, 2, true)] {
        wire::put(&mut evidence, &proof.header);
        wire::put_bytes(&mut evidence, &proof.certificate);
    }
    (0..2).for_each(|_| wire::put_bytes(&mut evidence, b"never read"));
    assert_eq!(Fork::decode(&evidence, &TrustAnchor::new(&stage.network).unwrap()).err(), Some(Rejection::NoFork));
}
