//! Waits are made by setting clocks back, so nothing here depends on the machine's speed.

use super::{Kind::*, Verdict::*, *};
use futures::{FutureExt, task::noop_waker_ref};
use std::{cell::RefCell, rc::Rc};

const LONG: Duration = Duration::from_secs(1);

/// So many connections have been ready for `wait`, in a crowd that has stood for `stood`.
fn crowd(size: usize, wait: Duration, stood: Duration) -> (Arc<Queue>, Vec<Arc<Place>>) {
    let queue = Queue::new();
    let places = Vec::from_iter((0..size).map(|_| queue.join()));
    places.iter().for_each(|place| place.standing.lock().ready_at = Some(Instant::now() - wait));
    queue.0.lock().crowded_since -= stood;
    (queue, places)
}

fn verdicts(kinds: &[Kind], waited_ms: u64, stood: Duration) -> Vec<Verdict> {
    let (_, places) = crowd(CROWD, Duration::ZERO, stood);
    places[0].standing.lock().waited = Duration::from_millis(waited_ms);
    kinds.iter().map(|&kind| places[0].judge(kind)).collect()
}

#[test]
fn spare_calls_are_refused_before_queries_and_writes_never() {
    let after = |ms| verdicts(&[Spare, Query, Other], ms, LONG);
    assert_eq!(
        [after(5), after(30), after(100)],
        [[Serve; 3], [Decline, Serve, Serve], [Overloaded, Overloaded, Serve]]
    );
}

#[test]
fn refusals_never_fill_a_thread() {
    assert_eq!(verdicts(&[Query; 8], 100, LONG), [Overloaded, Overloaded, Overloaded, Serve].repeat(2));
    assert_eq!(verdicts(&[Spare, Spare, Spare, Spare, Query], 100, LONG)[3..], [Overloaded, Serve]);
}

#[test]
fn a_newcomer_passes_those_who_are_late_and_then_each_of_them_has_its_turn() {
    let (queue, mut places) = crowd(200, LONG, LONG);
    let turns = Rc::new(RefCell::new(Vec::new()));
    let hold = |(n, place): (usize, &Arc<Place>)| {
        let turns = turns.clone();
        Some(place.clone().hold(async move { turns.borrow_mut().push(n) }).boxed_local())
    };
    places.push(queue.join());
    let mut connections = Vec::from_iter(places.iter().enumerate().map(hold));
    // As a runtime would, it polls only those that have been woken.
    let mut round = || {
        let ready = Vec::from_iter((0..places.len()).filter(|&n| places[n].standing.lock().ready_at.is_some()));
        for &n in &ready {
            connections[n].take_if(|it| it.poll_unpin(&mut Context::from_waker(noop_waker_ref())).is_ready());
        }
        !ready.is_empty()
    };

    round();
    assert!(turns.borrow().len() <= CROWD + 1 && turns.borrow().contains(&200) && queue.is_swamped());
    while round() {}
    assert_eq!(turns.borrow().len(), 201);
    assert!(!queue.is_swamped() && !queue.0.lock().is_crowded());
}

#[test]
fn neither_a_burst_nor_work_that_has_begun_is_set_aside() {
    // A crowd that will have begun only in a while cannot become an overload however slowly this runs.
    let (queue, places) = crowd(20, LONG, Duration::ZERO);
    queue.0.lock().crowded_since += 60 * LONG;
    assert!(places[0].take_turn());
    queue.0.lock().crowded_since -= 61 * LONG;
    places[1].judge(Query);
    assert!(places[1].take_turn() && !places[2].take_turn());
}
