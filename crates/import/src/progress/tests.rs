use super::*;
use crate::{
    gather::gather,
    groups::Groups,
    source::{Input, Source},
};
use std::collections::BTreeMap;
use troth_model::{Rules, Value};

fn single(line: u64) -> Gathered {
    let readable = Group { lines: vec![line], rows: vec![vec![(line as i64).into()]] };
    Gathered { number: line, stage: 0, readable, unreadable_lines: 0 }
}

/// A rejected batch is sent again in parts, which doubles the work.
#[test]
fn a_full_batch_of_payments_leaves_room_for_the_longer_paths_of_a_large_table() {
    let payment = |n: i64| {
        let id = n.wrapping_mul(0x1e37_79b9_7f4a_7c15) & i64::MAX;
        let numbers = [id, 0, n % 50, 1, id % 99_991, 1_800_000_000 + n * 900, id % 997, n % 12, id % 61];
        Vec::from_iter(numbers.map(Value::Int).into_iter().chain(["".into()]))
    };
    for (rules, most) in [(Rules::V3, BATCH_MAX), (Rules::V4, LARGE_BATCH_MAX)] {
        let mut schema = troth_sql::Schema::with_rules(rules);
        schema.read(troth_testkit::openhand::SCHEMA).unwrap();
        let catalogue = schema.finish();
        let entries = catalogue.find("entries").unwrap().0;
        let rehearsal = troth_database::Rehearsal::new(catalogue, entries).unwrap();
        let is_too_much = |rows| rehearsal.is_too_much_work(&Vec::from_iter((0..rows as i64).map(payment))).unwrap();
        assert!(!is_too_much(most.rows * 4 / 3) && is_too_much(most.rows * 10 / 3), "{rules:?}");
    }
}

#[test]
fn a_full_batch_of_scattered_payments_leaves_room_beside_the_views() {
    let catalogue = troth_testkit::openhand::catalogue(troth_testkit::openhand::Rules::Audited);
    let entries = catalogue.find("entries").unwrap().0;
    let payment = |n: i64| {
        let id = n.wrapping_mul(0x1e37_79b9_7f4a_7c15) & i64::MAX;
        let numbers = [id, 0, n % 50, 1, id % 99_991, 1_800_000_000 + id % 77_777_777, id % 20_011, n % 12, id % 61];
        Vec::from_iter(numbers.map(Value::Int).into_iter().chain(["".into()]))
    };
    let mut progress = Progress { has_views: true, ..Progress::default() };
    (1..=5000).for_each(|line| assert_eq!(progress.take(single(line)), []));
    let rows = Vec::from_iter((0..progress.batches[0].groups.len() as i64 * 3 / 2).map(payment));
    assert!(!troth_database::Rehearsal::new(catalogue, entries).unwrap().is_too_much_work(&rows).unwrap());
}

#[test]
fn a_line_that_was_rejected_before_an_earlier_one_committed_is_tried_again() {
    let mut progress = Progress::default();
    (2..6).for_each(|line| assert_eq!(progress.take(single(line)), []));
    let rejected = |at| Fate::Rejected(Version(at), "no".into());
    let mut bad_lines = |fates| Vec::from_iter(progress.settle(fates).iter().map(|bad| bad.line));
    assert!(bad_lines(vec![rejected(1)]).is_empty());
    assert_eq!(bad_lines(vec![rejected(2), Fate::Committed(Version(4)), rejected(3), rejected(5)]), [2]);
    assert!(bad_lines(vec![Fate::Expired, rejected(6)]).is_empty());
    assert_eq!(bad_lines(vec![Fate::Committed(Version(7)), rejected(8)]), [5]);
    assert_eq!((progress.imported, progress.bad, progress.round(usize::MAX).len()), (2, 2, 0));
}

#[test]
fn rounds_of_any_size_take_each_line_once_and_in_order() {
    for window_bytes in [0, 5000, 64 << 10, 1 << 20] {
        let mut progress = Progress::default();
        let mut sent = Vec::new();
        (1..=4500).for_each(|line| assert_eq!(progress.take(single(line)), []));
        while progress.imported < 4500 {
            let mut fates = Vec::new();
            for batch in progress.round(window_bytes) {
                for group in &batch.groups {
                    assert_eq!(group.rows, [[Value::from(group.lines[0] as i64)]]);
                    sent.extend(group.lines.clone());
                }
                batch.signed = Some(Vec::new());
                fates.push(Fate::Committed(Version(1)));
            }
            // A run that resumes with another window sends the same round.
            assert!(!fates.is_empty() && [0, usize::MAX].map(|bytes| progress.round(bytes).len()) == [fates.len(); 2]);
            progress.settle(fates);
        }
        assert!(sent.into_iter().eq(1..=4500));
    }
}

#[test]
fn only_batches_of_one_stage_share_a_round_and_only_until_a_line_is_bad() {
    for (bad, expected) in [(0, &[2, 1, 3][..]), (1, &[1; 6])] {
        let mut progress = Progress { keeps_order: true, bad, ..Progress::default() };
        for line in 1..=9000 {
            progress.take(Gathered { stage: u64::from(line > 4000), ..single(line) });
        }
        for &batches in expected {
            assert_eq!(progress.round(usize::MAX).len(), batches);
            progress.settle((0..batches).map(|_| Fate::Committed(Version(1))).collect());
        }
        assert_eq!(progress.imported, 9000);
    }
}

fn sign(round: &mut [Batch]) -> usize {
    round.iter_mut().for_each(|batch| assert!(batch.signed.replace(Vec::new()).is_none()));
    round.len()
}

#[test]
fn a_further_round_stays_within_the_stage_and_the_window() {
    let batch_bytes = BATCH_OVERHEAD + BATCH_MAX.rows * single(1).readable.size().bytes;
    for (stage_batches, window_batches, expected) in
        [(99, 99, [8, 8]), (11, 99, [8, 3]), (99, 10, [8, 2]), (5, 99, [5, 0])]
    {
        let mut progress = Progress { keeps_order: true, ..Progress::default() };
        let rounds = [Progress::round, Progress::further_round].map(|round| {
            while progress.wants_more() {
                let stage = progress.last_group / (stage_batches * BATCH_MAX.rows as u64);
                progress.take(Gathered { stage, number: progress.last_group + 1, ..single(1) });
            }
            sign(round(&mut progress, window_batches * batch_bytes))
        });
        assert_eq!(rounds, expected);
        // A run that resumes sends both.
        assert_eq!(progress.round(0).len(), rounds[0] + rounds[1]);
    }
}

#[test]
fn a_line_that_was_rejected_before_an_earlier_round_committed_is_tried_again() {
    let batches = Vec::from([2, 3].map(|line| Batch::closed(vec![single(line).readable])));
    let mut progress = Progress { batches, ..Progress::default() };
    assert_eq!(sign(progress.round(usize::MAX)), 2);
    assert_eq!(progress.settle(vec![Fate::Committed(Version(5))]), []);
    assert_eq!(progress.settle(vec![Fate::Rejected(Version(4), "no".into())]), []);
    assert_eq!(progress.settle(vec![Fate::Rejected(Version(6), "no".into())]), [BadLine { line: 3, why: "no".into() }]);
}

/// Imports lines of an entry, an amount, a fund and a memo, where each entry must sum to 0.
/// Returns the lines that were stored, in that order, and the bad ones. The first line is number 2.
fn import_double_entries(lines: &[String], more_rules: &str, window_bytes: usize) -> (Vec<u64>, Vec<u64>) {
    let mut schema = troth_sql::Schema::new();
    let columns = "id INT PRIMARY KEY, entry INT, amount INT, fund INT, memo TEXT";
    schema
        .read(&format!("CREATE TABLE t ({columns}, FOR EACH (entry) CHECK (sum(amount) = 0) {more_rules});"))
        .unwrap();
    let catalogue = schema.finish();
    let (_, table) = catalogue.find("t").unwrap();
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("t.csv");
    let body = String::from_iter(lines.iter().zip(2..).map(|(line, id)| format!("{id},{line}\n")));
    std::fs::write(&path, format!("id,entry,amount,fund,memo\n{body}")).unwrap();
    let input = Input::open(&path, dir.path()).unwrap();
    let bar = indicatif::ProgressBar::hidden();
    let source = Source::read(&input, table, &Default::default(), dir.path(), &bar).unwrap();
    let mut groups = Groups::new(gather(table, &source, source.lines.clone(), dir.path()).unwrap().items()).unwrap();

    let mut progress = Progress { keeps_order: true, ..Progress::default() };
    let mut stored = Vec::new();
    let mut bad = Vec::new();
    for version in (1..).map(Version) {
        while progress.wants_more()
            && let Some(group) = groups.read().unwrap()
        {
            assert_eq!(progress.take(group), []);
        }
        let Some(batch) = progress.round(window_bytes).first() else { break };
        let rows = Vec::from_iter(batch.groups.iter().flat_map(|group| &group.rows));
        let bytes = borsh::object_length(&rows).unwrap();
        assert!(rows.len() <= BATCH_MAX.rows && bytes <= window_bytes.min(BATCH_MAX.bytes + 1000));
        let mut sums = BTreeMap::<_, i64>::new();
        rows.iter().for_each(|row| *sums.entry(&row[1]).or_default() += row[2].cell().int().unwrap());
        let mut fate = Fate::Rejected(version, "unbalanced".into());
        if sums.values().all(|sum| *sum == 0) {
            let lines = Vec::from_iter(batch.groups.iter().flat_map(|group| group.lines.clone()));
            assert!(lines.iter().map(|&line| Value::from(line as i64)).eq(rows.iter().map(|row| row[0].clone())));
            stored.extend(lines);
            fate = Fate::Committed(version);
        }
        bad.extend(progress.settle(vec![fate]).iter().map(|bad| bad.line));
    }
    (stored, bad)
}

/// The second rule groups by a fund, which changes within entries and not between them.
#[test]
fn only_the_lines_of_an_unbalanced_entry_are_bad_wherever_batches_end() {
    for (legs, padding) in [(3, 0), (7, 300), (150, 0)] {
        let line = |n: i64| {
            let amount = if n % legs == 0 { legs - 1 } else { -1 } + i64::from(n == 2100);
            format!("{},{amount},{},{}", n / legs, (n + 1) / legs, "x".repeat(padding))
        };
        let lines = Vec::from_iter((0..21_000).map(line));
        for window_bytes in [64 << 10, 1 << 20] {
            for more_rules in ["", ", FOR EACH (fund) CHECK (sum(amount) >= 0)"] {
                let (stored, bad) = import_double_entries(&lines, more_rules, window_bytes);
                assert_eq!(bad, Vec::from_iter(2102..2102 + legs as u64));
                assert!(stored.into_iter().eq((2..21_002).filter(|line| bad.binary_search(line).is_err())));
            }
        }
    }
}

/// All the debits come first, and then all the credits.
#[test]
fn the_lines_of_an_entry_may_lie_far_apart() {
    let lines = Vec::from_iter((0..2400).map(|n| format!("{},{},,", n % 1200, n / 1200 * 2 - 1)));
    let in_pairs = Vec::from_iter((2..1202).flat_map(|line| [line, line + 1200]));
    assert_eq!(import_double_entries(&lines, "", 1 << 20), (in_pairs, Vec::new()));
}
