//! What a crowd of short-lived clients does to the servers, and how long each waits. Run with `--nocapture` for the figures.

mod model;
mod server;

use super::stage::{READING_MS, SERVERS};
use crate::Limits;
use model::{Conduct::*, *};
use server::Shedding;
use std::{ops::Range, time::Duration};

fn usual() -> Scenario<'static> {
    Scenario {
        seconds: 40,
        load: &usual_load,
        conduct: &|_, _| Honest,
        chain_lag: 300 * MS,
        round_trip: 50 * MS,
        shedding: Shedding::Refuse,
        limits: Limits::default(),
    }
}

/// At the start every visitor is new.
fn usual_load(second: u64) -> f64 {
    if second < 6 { 0.4 } else { 0.6 }
}

/// In milliseconds. A query that failed counts as infinitely slow.
fn p99<'a>(records: impl Iterator<Item = &'a Record>, of: impl Fn(&Record, &Answer) -> Duration) -> u128 {
    let figure = |record: &Record| record.answer.as_ref().map_or(99_999, |answer| of(record, answer).as_millis());
    let mut figures = Vec::from_iter(records.map(figure));
    figures.sort();
    figures.get(figures.len() * 99 / 100).copied().unwrap_or(0)
}

/// The p99 of visitors' first queries, and of their later ones.
fn waits(records: &[Record], seconds: Range<u64>) -> [u128; 2] {
    let of_kind = |is_first| due_in(records, seconds.clone()).filter(move |record| record.is_first == is_first);
    [true, false].map(|is_first| p99(of_kind(is_first), |record, answer| answer.at - record.due))
}

fn calls_per_query(records: &[Record], seconds: Range<u64>) -> f64 {
    let due = due_in(records, seconds);
    due.clone().map(|record| record.calls).sum::<usize>() as f64 / due.count() as f64
}

/// Answers in these seconds, as a share of the capacity.
fn goodput(records: &[Record], seconds: Range<u64>) -> f64 {
    let answers = records.iter().filter_map(|record| record.answer.as_ref());
    answers.filter(|answer| seconds.contains(&answer.at.as_secs())).count() as f64 / CAPACITY / seconds.count() as f64
}

/// For how many seconds after `from` some waits still miss the targets for three faulty servers.
fn recovery_seconds(records: &[Record], from: u64) -> u64 {
    let last_due = records.last().unwrap().due.as_secs();
    let is_slow = |&second: &u64| !meets_targets(waits(records, second..second + 2));
    (from..last_due).rev().find(is_slow).map_or(0, |second| second + 1 - from)
}

fn meets_targets(waits: [u128; 2]) -> bool {
    meets_targets_within(0, waits)
}

fn meets_targets_within(more_ms: u128, [first, later]: [u128; 2]) -> bool {
    first <= 600 && later <= 250 + more_ms
}

#[test]
fn healthy_servers_cause_no_hedges() {
    let records = usual().run();
    let [first, later] = waits(&records, 10..40);
    let calls = calls_per_query(&records, 10..40);
    println!("p99 {first} and {later} ms; {calls:.3} calls");
    assert!(first <= 300 && calls < 1.01);
    assert!(later <= 150, "later queries wait too long");
}

/// They turn bad in the middle of the run. Two misses are known, and are held to what they are today. A visitor whose
/// server turns silent or slow waits for it once, and one new visitor in 220 draws all three bad servers.
#[test]
#[should_panic(expected = "later queries wait too long")]
fn three_bad_servers_leave_the_waits_within_their_targets_and_the_others_evenly_loaded() {
    assert_three_bad_are_borne(0);
}

#[test]
fn three_bad_servers_leave_the_waits_near_their_targets_with_a_time_reading_in_each() {
    assert_three_bad_are_borne(READING_MS);
}

#[test]
fn three_bad_servers_fail_no_query_and_cost_few_calls() {
    let slow = Slow(200 * MS);
    for bad in [[Dead; 3], [Silent; 3], [slow; 3], [Lying; 3], [Refusing; 3], [Dead, Silent, Lying]] {
        let records = among_three_bad(bad);
        let ([first, later], calls) = (waits(&records, 25..50), calls_per_query(&records, 12..50));
        println!("{bad:?}: p99 {first} and {later} ms; {calls:.2} calls");
        // A visitor that draws a slow server hedges twice in its first query, and twice more to leave that server.
        let calls_max = if bad == [slow; 3] { 1.3 } else { 1.2 };
        assert!(first <= 600 && later <= 400 && calls < calls_max, "{bad:?}");
        assert!(records.iter().all(|record| record.answer.is_some()), "{bad:?}");
    }
}

#[test]
#[should_panic(expected = "G77:")]
fn three_slow_servers_cost_as_few_calls_as_other_bad_ones() {
    let calls = calls_per_query(&among_three_bad([Slow(200 * MS); 3]), 12..50);
    assert!(calls < 1.2, "G77: too many calls: {calls:.2}");
}

fn among_three_bad(bad: [Conduct; 3]) -> Vec<Record> {
    let conduct = |server, second| bad.get(server).copied().filter(|_| second >= 10).unwrap_or(Honest);
    Scenario { seconds: 50, load: &|_| 0.4, conduct: &conduct, ..usual() }.run()
}

fn assert_three_bad_are_borne(reading_ms: u128) {
    let slow = Slow(200 * MS);
    for bad in [[Dead; 3], [Silent; 3], [slow; 3], [Lying; 3], [Refusing; 3], [Dead, Silent, Lying]] {
        let records = among_three_bad(bad);
        let [turning, after] = [10..12, 12..50].map(|seconds| waits(&records, seconds));
        let calls = calls_per_query(&records, 12..50);
        println!("{bad:?}: p99 {turning:?} ms while they turn, and then {after:?}; {calls:.2} calls");
        // Each server that is silent or lies costs a reading too.
        let more_ms = match bad {
            _ if bad.iter().any(|conduct| matches!(conduct, Silent)) => 3 * reading_ms,
            [Lying, ..] => 2 * reading_ms,
            _ => reading_ms,
        };
        let later_max = match bad {
            [Silent, ..] => 360,
            [Slow(_), ..] => 260,
            _ => 250,
        };
        assert!(after[0] <= 600, "new visitors wait too long: {bad:?}");
        assert!(after[1] <= (later_max + more_ms).min(600), "later queries wait too long: {bad:?}");
        // These two seconds have under 100 new visitors, so their p99 is the worst.
        assert!(turning[0] <= 2100 && turning[1] <= 600 + more_ms, "{bad:?}");
        let [first, later] = waits(&records, 10..20);
        assert!(first <= 600 && later <= 600 + more_ms, "{bad:?}: {first} and {later} ms");
        assert!(meets_targets_within(more_ms, waits(&records, 20..50)), "{bad:?}");

        let mut answers = [0; SERVERS];
        due_in(&records, 10..50).for_each(|record| answers[record.answer.as_ref().unwrap().server] += 1);
        let mean = answers[3..].iter().sum::<usize>() / 9;
        assert!(answers[3..].iter().all(|count| count.abs_diff(mean) < mean / 4), "{bad:?}: {answers:?}");
    }
}

/// The targets are 0.8 of the capacity and 10 s. At three times the capacity the first is missed, with or without hedging.
#[test]
#[should_panic(expected = "the overload lasts too long")]
fn an_overload_is_no_worse_for_hedging_and_ends_soon_after_its_cause() {
    use Shedding::*;
    let cases = [(Refuse, 1.5, 0.8, 10), (Refuse, 3.0, 0.6, 10), (Close, 1.5, 0.8, 12), (Close, 3.0, 0.4, 12)];
    for (shedding, load, goodput_min, recovery_max) in cases {
        let [with, without] = [true, false].map(|hedging| {
            let load = |second| if (10..40).contains(&second) { load } else { usual_load(second) };
            let limits = Limits { hedging, ..Limits::default() };
            Scenario { seconds: 65, load: &load, shedding, limits, ..usual() }.run()
        });
        let [goodput, unhedged] = [&with, &without].map(|records| goodput(records, 20..40));
        let calls = calls_per_query(&with, 20..40);
        let recovery = recovery_seconds(&with, 40);
        println!(
            "{shedding:?}, {load}: goodput {goodput:.2}, or {unhedged:.2} unhedged; {calls:.1} calls; normal after {recovery} s"
        );
        assert!(recovery <= recovery_max, "the overload lasts too long");
        assert!(goodput >= goodput_min && goodput >= 0.9 * unhedged);
        assert!(with.iter().all(|record| record.calls <= SERVERS + 2));
    }
}

#[test]
fn an_overload_of_browsers_ends_within_20_seconds_of_its_cause() {
    let load = |second| if (10..40).contains(&second) { 1.5 } else { usual_load(second) };
    let records = Scenario { seconds: 75, load: &load, ..usual() }.run();
    let recovery = recovery_seconds(&records, 40);
    let failed = due_in(&records, 42..75).filter(|record| record.answer.is_none()).count();
    println!("goodput {:.2}; normal after {recovery} s", goodput(&records, 20..40));
    assert!(recovery <= 20 && failed == 0, "G27: waits were long for {recovery} s, and {failed} later queries failed");
}

/// A query goes on calling until its timeout, and a visitor that has waited long leaves, so that a new one must connect.
#[test]
fn an_overload_still_leaves_much_of_the_capacity() {
    use Shedding::*;
    for (shedding, load, goodput_min) in [(Refuse, 1.5, 0.6), (Refuse, 3.0, 0.4), (Close, 1.5, 0.7), (Close, 3.0, 0.4)]
    {
        let load = |second| if (10..40).contains(&second) { load } else { usual_load(second) };
        let records = Scenario { seconds: 40, load: &load, shedding, ..usual() }.run();
        let goodput = goodput(&records, 20..40);
        println!("{shedding:?}, {}: goodput {goodput:.2}", load(20));
        assert!(goodput >= goodput_min, "{shedding:?}: {goodput:.2}");
    }
}

/// The target of 10 s is missed, since every visitor must connect anew.
#[test]
#[should_panic(expected = "later queries wait too long")]
fn the_crowd_that_an_outage_leaves_does_not_keep_the_servers_down() {
    assert_recovery_from_an_outage(0);
}

#[test]
#[should_panic(expected = "later queries wait too long")]
fn with_a_time_reading_in_each_query_the_recovery_from_an_outage_takes_two_seconds_more() {
    assert_recovery_from_an_outage(2);
}

#[test]
fn at_half_of_the_capacity_the_crowd_that_an_outage_leaves_is_gone_in_45_seconds() {
    assert_crowd_is_gone(0.5, 45);
}

/// Queries from the outage go on calling until their timeouts.
#[test]
fn the_crowd_that_an_outage_leaves_is_gone_once_its_queries_have_timed_out() {
    assert_crowd_is_gone(0.6, 20);
}

fn assert_crowd_is_gone(load_max: f64, recovery_max: u64) {
    let load = |second| usual_load(second).min(load_max);
    let conduct = |_, second| if (10..40).contains(&second) { Dead } else { Honest };
    let records = Scenario { seconds: 100, load: &load, conduct: &conduct, ..usual() }.run();
    let recovery = recovery_seconds(&records, 40);
    assert!(recovery <= recovery_max, "normal after {recovery} s");
    assert!(records.iter().filter(|record| record.due.as_secs() >= 40).all(|record| record.calls <= SERVERS + 2));
}

fn assert_recovery_from_an_outage(more_s: u64) {
    for (shedding, recovery_max) in [(Shedding::Refuse, 13), (Shedding::Close, 12)] {
        let conduct = |_, second| if (10..40).contains(&second) { Dead } else { Honest };
        let records = Scenario { seconds: 65, conduct: &conduct, shedding, ..usual() }.run();
        let recovery = recovery_seconds(&records, 40);
        let calls = calls_per_query(&records, 10..20);
        println!("{shedding:?}: {calls:.1} calls in the outage; normal after {recovery} s");
        assert!(calls <= 32.0);
        assert!(recovery <= recovery_max + more_s, "later queries wait too long");
    }
}

/// Clients once took lateness for a reason to try other servers, and so made a handshake for every query.
#[test]
fn servers_that_are_all_slow_do_not_send_visitors_from_one_to_the_next() {
    for (conduct, round_trip) in [(Slow(400 * MS), 50 * MS), (Uneven, 50 * MS), (Honest, 150 * MS)] {
        let records = Scenario { load: &|_| 0.2, conduct: &|_, _| conduct, round_trip, ..usual() }.run();
        let later = due_in(&records, 10..40).filter(|record| !record.is_first);
        let connections = later.clone().map(|record| record.new_connections).sum::<usize>() as f64;
        let share = connections / later.count() as f64;
        println!("{conduct:?}, {round_trip:?} away: {share:.2} connections for each later query");
        assert!(share < 0.55);
    }
}

/// Clients once stayed with such a server until its header was 10 s old.
#[test]
fn no_answer_is_old_while_nine_servers_are_current() {
    let stopped_following = |second: u64| Stale(Duration::from_secs(second - 10).min(9000 * MS));
    let conducts: [&dyn Fn(u64) -> Conduct; 2] = [&stopped_following, &|_| Stale(8000 * MS)];
    for bad in conducts {
        let conduct = |server, second| if server < 3 && second > 10 { bad(second) } else { Honest };
        let records = Scenario { seconds: 50, load: &|_| 0.4, conduct: &conduct, ..usual() }.run();
        let ages = due_in(&records, 10..50).map(|record| record.answer.as_ref().unwrap().header_age);
        let p99_age = p99(due_in(&records, 10..50), |_, answer| answer.header_age);
        let worst = ages.max().unwrap();
        let waits = waits(&records, 25..50);
        println!("header age p99 {p99_age} ms, worst {worst:?}; waits {waits:?}");
        assert!(worst <= 4000 * MS && meets_targets(waits));
    }
}

#[test]
fn a_chain_that_is_slow_everywhere_costs_no_further_calls() {
    let records = Scenario { chain_lag: 6000 * MS, ..usual() }.run();
    let calls = calls_per_query(&records, 10..40);
    println!("{calls:.3} calls");
    assert!(calls < 1.03 && meets_targets(waits(&records, 10..40)));
}
