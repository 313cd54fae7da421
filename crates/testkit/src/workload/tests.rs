use super::*;
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet};
use troth_model::{Period, time, wire};

fn share<T>(all: &[T], test: impl Fn(&T) -> bool) -> f64 {
    all.iter().filter(|one| test(one)).count() as f64 / all.len() as f64
}

#[track_caller]
fn assert_near(found: f64, wanted: f64, tolerance: f64) {
    assert!((found / wanted - 1.0).abs() < tolerance, "found {found}, wanted {wanted}");
}

fn month_of(seconds: i64) -> String {
    time::format(seconds)[..7].into()
}

/// If this fails, runs can no longer be compared with the recorded baselines. Mend the generator, not the hash.
#[test]
fn the_work_is_what_the_baselines_ran() {
    let mut hasher = blake3::Hasher::new();
    for rows in [1_000_000, 25_000_000] {
        let ledger = Ledger::new(1, Scale::full(rows));
        ledger.funds().for_each(|fund| _ = hasher.update(&wire::encode(&fund.values())));
        for n in 0..20_000 {
            hasher.update(&wire::encode(&ledger.entry(n * (rows / 20_000)).values()));
            hasher.update(ledger.write(n * 50).sql().as_bytes());
            hasher.update(ledger.question(n, n * 50, &Class::ALL).sql().as_bytes());
            hasher.update(ledger.question(n, n * 50, &[Class::Row, Class::Whole]).sql().as_bytes());
        }
    }
    assert_eq!(&hasher.finalize().to_hex()[..32], "816f60cb30932092b0e6afbc423a294e");
}

#[test]
fn rows_have_openhands_proportions() {
    let ledger = Ledger::new(2, Scale::full(500_000_000));
    let rows: Vec<_> = (1..=500_000).map(|n| ledger.entry(n * 997 + 2_000)).collect();
    assert_near(share(&rows, |row| row.kind == Kind::Donation), 0.85, 0.01);
    assert_near(share(&rows, |row| row.amount < 0), 0.01, 0.05);
    assert_near(share(&rows, |row| row.amount % 100 == 0), 0.505, 0.01);
    assert_near(share(&rows, |row| row.at < ledger.calendar.time_of(row.id as u64)), 0.15, 0.02);
    assert_near(share(&rows, |row| row.fund == 0), 1.0 / 8.178, 0.02);
    assert_near(share(&rows, |row| row.fund == 9), 0.1 / 8.178, 0.05);
    assert!(rows.iter().all(|row| row.charity == row.fund % 40));
    for (kind, median, sigma) in [(Kind::Donation, 2_500.0, 1.2), (Kind::Payment, 15_000.0, 1.5)] {
        let mut amounts: Vec<_> = rows.iter().filter(|row| row.kind == kind).map(|row| row.amount.abs()).collect();
        amounts.sort();
        assert_near(amounts[amounts.len() / 2] as f64, median, 0.03);
        assert_near((amounts[amounts.len() * 8413 / 10_000] as f64 / median).ln(), sigma, 0.03);
    }
    let range = |of: fn(&Entry) -> i64| (rows.iter().map(of).min().unwrap(), rows.iter().map(of).max().unwrap());
    assert_eq!(range(|row| row.fund), (0, 1_999));
    assert_eq!(range(|row| row.category), (0, 11));
    assert_eq!(range(|row| row.country), (0, 59));
    assert_eq!(range(|row| row.memo.text().len() as i64), (16, 48));
    assert_near(range(|row| if row.kind == Kind::Donation { row.party } else { 0 }).1 as f64, 2e6, 0.001);
}

#[test]
fn a_reversal_undoes_an_earlier_row_and_a_correction_changes_only_an_amount() {
    let ledger = Ledger::new(3, Scale::full(100_000));
    let writes: Vec<_> = (0..200_000).map(|n| ledger.write(n)).collect();
    assert_near(share(&writes, |write| matches!(write, Write::Correct(_))), 0.02, 0.05);
    for write in writes {
        match write {
            Write::Correct(new) => {
                assert!(new.id < 100_000);
                assert_eq!(Entry { amount: new.amount, ..ledger.entry(new.id as u64) }, new);
            }
            Write::Insert(new @ Entry { memo: Memo::Reversal { of }, .. }) => {
                let old = ledger.entry(of as u64);
                assert!(old.id < new.id && old.at <= new.at && old.amount > 0);
                assert_eq!((old.fund, old.kind, old.party, old.amount), (new.fund, new.kind, new.party, -new.amount));
            }
            Write::Insert(new) => assert!(new.amount > 0),
        }
    }
}

#[test]
fn fewer_rows_make_fewer_months_and_writes_turn_the_calendar() {
    for (rows, first_month) in [(8_000_000, "2026-12"), (24_000_000, "2026-10"), (99_000_000, "2026-01")] {
        let calendar = Ledger::new(4, Scale::full(rows)).calendar;
        assert_eq!(month_of(calendar.time_of(0)), first_month);
        assert_eq!(month_of(calendar.time_of(rows)), "2026-12");
        assert_eq!(month_of(calendar.time_of(rows + 300_000)), "2027-01");
        assert_eq!(month_of(calendar.time_of(rows + 300_000 + 8_300_000)), "2027-02");
    }
}

#[test]
fn no_fund_is_ever_overdrawn() {
    for (scale, writes) in [(Scale::full(1_000_000), 1_000_000), (Scale::thin(24, 10_000, 1_800_000_000), 120_000)] {
        let ledger = Ledger::new(5, scale);
        let founding: Vec<_> = ledger.entries().map(Write::Insert).collect();
        let (mut balances, mut corrected) = (vec![0; scale.funds as usize], BTreeMap::new());
        for write in founding.into_iter().chain((0..writes).map(|n| ledger.write(n))) {
            let row = write.entry();
            let before = match write {
                Write::Insert(_) => 0,
                Write::Correct(_) => corrected.insert(row.id, row.amount).unwrap_or(ledger.entry(row.id as u64).amount),
            };
            let balance = &mut balances[row.fund as usize];
            *balance += (row.amount - before) * if row.kind == Kind::Donation { 1 } else { -1 };
            assert!(*balance >= 0, "{write:?}");
        }
    }
}

#[test]
fn questions_come_in_their_shares_and_half_are_about_the_month_being_written() {
    let ledger = Ledger::new(6, Scale::full(100_000_000));
    let questions: Vec<_> = (0..400_000).map(|n| ledger.question(n, 1_000_000, &Class::ALL)).collect();
    for class in Class::ALL {
        assert_near(share(&questions, |question| question.class() == class), class.share() as f64 / 100.0, 0.05);
    }
    let current = |question: &_| matches!(question, Question::Page { month, .. } if month_of(month.start) == "2027-01");
    assert_near(share(&questions, current), 0.2, 0.02);
    for question in questions {
        if let Question::Free { over, days, .. } = question {
            assert!((10_000..=1_000_000).contains(&over) && Period::Day.start(days.start) == days.start);
            assert!((1..=90).contains(&((days.end - days.start) / 86_400)));
        }
    }
}

#[test]
fn a_whole_answer_averages_about_190_kb() {
    let ledger = Ledger::new(7, Scale::full(8_300_000));
    let large = ledger.entries().filter(|row| row.kind == Kind::Payment && row.amount > Question::LARGE);
    let mean = large.map(|row| result_bytes(&[row.shown()]) as f64 * ledger.popularity.share(row.fund as u64)).sum();
    assert_near(mean, 190_000.0, 0.08);
}

#[test]
fn random_ids_are_distinct_and_scattered_and_writes_and_questions_name_them() {
    let ledger = Ledger::new(8, Scale { ids: Ids::Random, update_percent: 50, ..Scale::full(100_000) });
    let ids: Vec<_> = ledger.entries().map(|row| row.id).collect();
    assert_near(share(&Vec::from_iter(ids.windows(2)), |pair| pair[0] < pair[1]), 0.5, 0.02);
    assert_near(share(&ids, |&id| id >= 1 << 62), 0.5, 0.02);

    let mut ids = BTreeSet::from_iter(ids);
    assert_eq!(ids.len(), 100_000);
    let writes = Vec::from_iter((0..50_000).map(|n| ledger.write(n)));
    assert_near(share(&writes, |write| matches!(write, Write::Correct(_))), 0.5, 0.02);
    for write in writes {
        assert_eq!(ids.insert(write.entry().id), matches!(write, Write::Insert(_)), "{write:?}");
    }
    let finds_a_row =
        |n| matches!(ledger.question(n, 50_000, &[Class::Row]), Question::Row { id } if ids.contains(&id));
    assert!((0..1_000).all(finds_a_row));
}
