//! Time is an argument here, so nothing depends on the machine's speed.

use super::{super::policy::WAIT_MAX, Class::*, *};
use std::{iter, mem};

const QUERY: Duration = Duration::from_micros(100);
const ONE: Source = Source(0);

/// Leaves the work in the queue until it is served.
fn add<T>(queue: &FairQueue<T>, source: Source, class: Class, work: T, now: Instant) {
    mem::forget(queue.push(source, class, None, work, now));
}

fn drain<T>(queue: &FairQueue<T>, now: Instant) -> Vec<T> {
    iter::from_fn(|| queue.pop(now)).collect()
}

/// One thread for ten seconds. Each address offers so many queries a second, each of that cost. Returns the share of
/// each address's queries that were answered within 100 ms.
fn simulate(offers: &[(u32, Duration)]) -> Vec<f64> {
    const SECONDS: u32 = 10;
    let arrivals_of = |(address, &(rate, _)): (usize, &(u32, _))| {
        let gap = Duration::from_secs(1) / rate;
        (0..rate * SECONDS).map(move |n| (gap * n + gap * address as u32 / offers.len() as u32, address))
    };
    let mut arrivals = Vec::from_iter(offers.iter().enumerate().flat_map(arrivals_of));
    arrivals.sort();
    let mut arrivals = arrivals.into_iter().peekable();
    let queue = FairQueue::new();
    let start = Instant::now();
    let mut now = Duration::ZERO;
    let mut answered = vec![0; offers.len()];
    while let Some(&(next, _)) = arrivals.peek() {
        while let Some((due, address)) = arrivals.next_if(|&(due, _)| due <= now) {
            add(&queue, Source(address), Query, (due, address), start + due);
        }
        let Some((due, address)) = queue.pop(start + now) else {
            now = next;
            continue;
        };
        let (_, cost) = offers[address];
        if queue.is_overloaded(start + now) {
            queue.charge(Source(address), cost);
        }
        now += cost;
        answered[address] += u32::from(now - due <= Duration::from_millis(100));
    }
    iter::zip(answered, offers).map(|(answered, (rate, _))| f64::from(answered) / f64::from(rate * SECONDS)).collect()
}

fn mean(shares: &[f64]) -> f64 {
    shares.iter().sum::<f64>() / shares.len() as f64
}

#[test]
fn a_burst_is_served_oldest_first_and_an_overload_newest_first() {
    let start = Instant::now();
    for (waited, order) in [(BURST, [0, 1, 2]), (2 * BURST, [2, 1, 0])] {
        let queue = FairQueue::new();
        (0..3).for_each(|n| add(&queue, Source(n), Query, n, start));
        assert_eq!(queue.is_overloaded(start + waited), waited > BURST);
        assert_eq!(drain(&queue, start + waited), order);
        assert!(!queue.is_overloaded(start + waited));
    }
}

#[test]
fn writes_come_before_queries_and_open_connections_before_handshakes() {
    let now = Instant::now();
    for used in [Duration::ZERO, 2 * ALLOWANCE] {
        let queue = FairQueue::new();
        queue.charge(ONE, used);
        [BusyConnection, NewConnection, Query, Write].into_iter().for_each(|class| add(&queue, ONE, class, class, now));
        assert_eq!(drain(&queue, now), [Write, Query, NewConnection, BusyConnection]);
    }
}

#[test]
fn a_new_addresss_handshake_passes_a_flood_that_was_queued_before_it_was_noticed() {
    let queue = FairQueue::new();
    let now = Instant::now();
    (0..100).for_each(|_| add(&queue, ONE, Write, "flood", now));
    add(&queue, Source(1), NewConnection, "visitor", now);
    queue.charge(ONE, 2 * ALLOWANCE);
    let served = drain(&queue, now);
    assert_eq!((served[0], served.len()), ("visitor", 101));
}

#[test]
fn work_whose_client_hangs_up_leaves_nothing_behind() {
    let queue = FairQueue::new();
    let now = Instant::now();
    let places = [0, 1, 2].map(|n| queue.push(Source(n / 2), Query, None, n, now));
    queue.charge(ONE, 2 * ALLOWANCE);
    // This moves the first address's work to a line of its own, and the charge then moves that line.
    assert_eq!(queue.pop(now), Some(2));
    queue.charge(ONE, ALLOWANCE);
    drop(places);
    assert!(queue.is_empty());
}

#[test]
fn only_a_saturated_queue_sheds_and_never_a_write() {
    let queue = FairQueue::new();
    let start = Instant::now();
    let classes = [Write, Blocks, Query, NewConnection];
    let _places = classes.map(|class| queue.push(ONE, class, class.wait_max(), class, start));
    assert_eq!(queue.shed(start + 100 * WAIT_MAX), [], "a pause of the machine is no overload");
    queue.charge(ONE, 2 * SATURATION);
    assert_eq!(queue.shed(start + 2 * WAIT_MAX), [], "a reset would cost the link more than a wait does");
    assert_eq!(queue.shed(start + 100 * WAIT_MAX), [Blocks, Query, NewConnection]);
    assert_eq!(drain(&queue, start), [Write]);
    add(&queue, ONE, Query, Query, start);
    assert!(!queue.is_saturated(start), "the overload ended when the queue drained");
    queue.charge(ONE, SATURATION / 2);
    assert_eq!([SATURATION, 2 * SLOW_SATURATION].map(|stood| queue.is_saturated(start + stood)), [false, true]);
}

#[test]
fn below_capacity_one_address_may_use_the_whole_thread() {
    assert_eq!(simulate(&[(9_500, QUERY), (10, QUERY)]), [1.0, 1.0]);
}

#[test]
fn at_three_times_capacity_the_thread_still_answers_in_time() {
    assert!(mean(&simulate(&[(3, QUERY); 10_000])) > 0.32);
}

#[test]
fn one_flooding_address_among_hundreds_gets_only_what_they_leave() {
    for (flood, left) in [((30_000, QUERY), 0.2 / 3.0), ((1_500, 20 * QUERY), 0.2 / 3.0)] {
        // The others need four fifths of the thread, and each is well over the share of one among a thousand.
        let shares = simulate(&[&[flood][..], &[(20, QUERY); 400]].concat());
        assert!(mean(&shares[1..]) > 0.99, "{}", mean(&shares[1..]));
        assert!((shares[0] - left).abs() < 0.01, "{}", shares[0]);
    }
}

#[test]
fn addresses_that_all_want_more_get_the_same_time_whatever_their_queries_cost() {
    let shares = simulate(&[(10_000, QUERY), (20_000, QUERY), (1_000, 10 * QUERY)]);
    let times = [shares[0], 2.0 * shares[1], shares[2]];
    assert!(times.iter().all(|time| (time - 1.0 / 3.0).abs() < 0.02), "{times:?}");
}

#[test]
fn an_endless_crowd_of_new_addresses_starves_no_old_one() {
    let shares = simulate(&[&[(100, QUERY)][..], &[(2, QUERY); 10_000]].concat());
    assert!(shares[0] > 0.05, "{}", shares[0]);
}
