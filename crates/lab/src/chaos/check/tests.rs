//! A small true record, and what the checker says of each way to doctor it.

use super::{Promise, check};
use crate::chaos::record::*;
use troth_model::{Hash, SecretKey};

const NETWORK: Hash = Hash([77; 32]);
const SECOND: u64 = 1_000_000;
const QUESTION: &str = "SELECT id, amount FROM entries WHERE fund = 7 ORDER BY id";

fn key(server: usize) -> SecretKey {
    SecretKey::from_seed([server as u8; 32])
}

/// Of servers 0 to 8, the first `honest` sign with their own keys.
fn certificate(header: Hash, honest: usize) -> Event {
    let id = [[0; 24].as_slice(), &header.0].concat();
    let vote = [b"\x2dtroth/".as_slice(), &NETWORK.0, b"_HEADER", &id].concat();
    let mut bytes = [id.as_slice(), &[0xff, 1]].concat();
    bytes.extend((0..9).flat_map(|server| key(if server < honest { server } else { 0 }).sign(&vote).0));
    Event::Certificate { header, bytes }
}

fn seen(height: u64) -> Seen {
    Seen { height, header: Hash([height as u8; 32]), signers: (0..9).collect(), sender: 0 }
}

fn during(second: u64) -> Span {
    Span { from_us: second * SECOND, to_us: second * SECOND + SECOND / 2 }
}

/// Alone in its block. With a `read_height`, it had read fund 7's entries of over 50.
fn write(height: u64, read_height: Option<u64>, sql: &[&str], ending: Ending) -> [Event; 4] {
    let (id, receipt) = (seen(height).header, Some(Receipt { version: (height as i64) << 16, ending }));
    let range = read_height.map(|_| Range { table: "entries".into(), condition: "fund = 7 AND amount > 50".into() });
    let statements = sql.iter().map(|&sql| sql.into()).collect();
    [
        certificate(id, 9),
        Event::Signed(Signed { id, read_height, ranges: Vec::from_iter(range), statements }),
        Event::Submitted(Submitted { client: 1, span: during(height), id, result: Ok((seen(height), receipt)) }),
        Event::Settled { id, receipt },
    ]
}

/// By a second client.
fn read(second: u64, height: u64, rows: &[[&str; 2]]) -> Read {
    let rows = Rows::new(&Vec::from_iter(rows.iter().map(|row| row.map(String::from).into())));
    let answer = Answer { as_of: height, pages: vec![seen(height)], rows, lies: 0 };
    Read { client: 2, span: during(second), sql: QUESTION.into(), pinned: None, strict: false, result: Ok(answer) }
}

const BOTH: [[&str; 2]; 2] = [["1", "10"], ["2", "90"]];
const RAISE: &str = "UPDATE funds SET budget = 5";

/// What is broken once `more` is added to the true record, and `doctor` has seen each event.
fn broken(more: impl IntoIterator<Item = Event>, doctor: impl FnMut(&mut Event)) -> Vec<Promise> {
    let mut events = vec![Event::Network { id: NETWORK, committee: (0..12).map(|n| key(n).public()).collect() }];
    events.extend(write(1, None, &["INSERT INTO funds VALUES (7, 0, 0)"], Ending::Committed));
    events.extend(write(2, None, &["INSERT INTO entries (id, fund, amount) VALUES (1, 7, 10)"], Ending::Committed));
    events.extend(write(3, Some(1), &["INSERT INTO entries (id, fund, amount) VALUES (2, 7, 90)"], Ending::Committed));
    events.push(Event::Read(read(10, 3, &BOTH)));
    events.extend(more);
    events.iter_mut().for_each(doctor);
    check(&events).unwrap().broken.into_keys().collect()
}

fn broken_by(more: impl IntoIterator<Item = Event>) -> Vec<Promise> {
    broken(more, |_| {})
}

#[test]
fn the_true_record_passes() {
    assert_eq!(broken_by([]), []);
}

#[test]
fn too_few_signers_repeated_signers_and_false_signatures() {
    for signers in [vec![0, 1, 2, 3, 4, 5, 6, 7], vec![0, 1, 2, 3, 4, 5, 6, 7, 7]] {
        let doctor = |event: &mut Event| {
            if let Event::Submitted(Submitted { result: Ok((seen, _)), .. }) = event {
                seen.signers.clone_from(&signers);
            }
        };
        assert_eq!(broken([], doctor), [Promise::Saved]);
    }
    let doctor = |event: &mut Event| {
        if let Event::Certificate { header, .. } = event {
            *event = certificate(*header, 8);
        }
    };
    assert_eq!(broken([], doctor), [Promise::Saved]);
}

#[test]
fn a_confirmed_write_that_is_lost_or_never_settled() {
    let [certificate, signed, submitted, _] = write(4, None, &[RAISE], Ending::Committed);
    let lost = Event::Settled { id: seen(4).header, receipt: None };
    assert_eq!(broken_by([certificate.clone(), signed.clone(), submitted.clone(), lost]), [Promise::Saved]);
    assert_eq!(broken_by([certificate, signed, submitted]), [Promise::Saved]);
}

#[test]
fn a_second_header_at_one_height() {
    let (header, mut other) = (Hash([99; 32]), read(11, 3, &BOTH));
    other.result.as_mut().unwrap().pages[0].header = header;
    assert_eq!(broken_by([certificate(header, 9), Event::Read(other)]), [Promise::OneHeader]);
    assert_eq!(broken_by([Event::Chained { height: 2, header }]), [Promise::OneHeader]);
}

#[test]
fn a_row_that_is_missing_altered_or_out_of_order() {
    for rows in [&BOTH[..1], &[["1", "10"], ["2", "91"]], &[BOTH[1], BOTH[0]]] {
        assert_eq!(broken_by([Event::Read(read(11, 3, rows))]), [Promise::RightAnswers]);
    }
}

#[test]
fn a_true_answer_that_is_older_than_its_client_had_seen() {
    let old = |second| read(second, 2, &BOTH[..1]);
    assert_eq!(broken_by([Event::Read(old(11))]), [Promise::RightAnswers]);
    assert_eq!(broken_by([Event::Read(old(10))]), [], "requests that overlap");
    assert_eq!(broken_by([Event::Read(Read { client: 3, ..old(11) })]), []);

    let mut past = old(11);
    past.result.as_mut().unwrap().pages = vec![seen(3)];
    assert_eq!(broken_by([Event::Read(Read { pinned: Some(2), ..past.clone() })]), []);
    assert_eq!(broken_by([Event::Read(Read { pinned: Some(1), ..past.clone() })]), [Promise::RightAnswers]);
    assert_eq!(broken_by([Event::Read(past)]), [Promise::RightAnswers]);
}

#[test]
fn a_true_answer_that_lags_too_far_behind_other_clients() {
    // Height 3 was confirmed to the first client at 3.5 s.
    let old = |second, strict| Event::Read(Read { client: 3, strict, ..read(second, 2, &BOTH[..1]) });
    assert_eq!(broken_by([old(15, false)]), []);
    assert_eq!(broken_by([old(16, false)]), [Promise::RightAnswers]);
    assert_eq!(broken_by([old(3, true)]), []);
    assert_eq!(broken_by([old(4, true)]), [Promise::RightAnswers]);
}

#[test]
fn a_commit_despite_a_conflict_and_an_abort_without_one() {
    assert_eq!(broken_by(write(4, Some(2), &[RAISE], Ending::Aborted)), []);
    assert_eq!(broken_by(write(4, Some(2), &[RAISE], Ending::Committed)), [Promise::NoConflicts]);
    assert_eq!(broken_by(write(4, Some(3), &[RAISE], Ending::Aborted)), [Promise::NoConflicts]);
    for leaving in ["DELETE FROM entries", "UPDATE entries SET amount = 1"] {
        let writes = [write(4, None, &[leaving], Ending::Committed), write(5, Some(3), &[RAISE], Ending::Committed)];
        assert_eq!(broken_by(writes.concat()), [Promise::NoConflicts]);
    }
}

#[test]
fn a_guard_that_is_ignored_or_fails_for_nothing() {
    let [holds, fails] = [100, 101].map(|least| format!("ASSERT (SELECT sum(amount) FROM entries) >= {least}"));
    assert_eq!(broken_by(write(4, None, &[&fails, RAISE], Ending::Rejected)), []);
    assert_eq!(broken_by(write(4, None, &[&fails, RAISE], Ending::Committed)), [Promise::RightAnswers]);
    assert_eq!(broken_by(write(4, None, &[&holds, RAISE], Ending::Rejected)), [Promise::RightAnswers]);
}

#[test]
fn a_timeout_that_no_fault_excuses() {
    let timeout = |second| Event::Read(Read { result: Err("timeout".into()), ..read(second, 3, &[]) });
    let fault = |tolerable| Event::Fault(Fault { what: "kill".into(), span: during(20), tolerable });
    assert_eq!(broken_by([fault(false), timeout(20), timeout(50)]), []);
    for (tolerable, second) in [(true, 20), (false, 19), (false, 51)] {
        assert_eq!(broken_by([fault(tolerable), timeout(second)]), [Promise::Finishing]);
    }
    assert_eq!(broken_by([Event::Stuck("server 3 never came back".into())]), [Promise::Finishing]);
}
