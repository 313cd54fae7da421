//! Waits are made by setting clocks back, so nothing here depends on the machine's speed.

use super::{Kind::*, Verdict::*, *};
use futures::{executor::LocalPool, task::LocalSpawnExt};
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
    places.push(queue.join());
    let mut thread = LocalPool::new();
    for (n, place) in places.into_iter().enumerate() {
        let (queue, turns) = (queue.clone(), turns.clone());
        thread
            .spawner()
            .spawn_local(place.hold(async move { turns.borrow_mut().push((n, queue.is_swamped())) }))
            .unwrap();
    }

    thread.run_until_stalled();
    assert!(turns.borrow()[..=CROWD].contains(&(200, true)));
    assert_eq!(turns.borrow().len(), 201);
    assert!(!queue.is_swamped() && !queue.0.lock().is_crowded());
}

#[test]
fn one_that_is_woken_while_aside_is_not_recalled() {
    let (queue, places) = crowd(20, LONG, LONG);
    assert!(!places[0].take_turn());
    places[0].wake_by_ref();
    places[0].standing.lock().has_request = true;
    assert!(places[0].take_turn() && queue.0.lock().aside.is_empty());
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

#[test]
fn one_that_has_used_little_passes_a_flood_which_does_not_shut_out_new_connections() {
    let (queue, places) = crowd(201, Duration::ZERO, LONG);
    (0..200).for_each(|n| places[n].forfeit());
    let turns = Rc::new(RefCell::new(Vec::new()));
    let mut thread = LocalPool::new();
    for (n, place) in places.into_iter().enumerate() {
        let (queue, turns) = (queue.clone(), turns.clone());
        let turn = async move { turns.borrow_mut().push((n, queue.is_swamped())) };
        thread.spawner().spawn_local(place.hold(turn)).unwrap();
    }

    thread.run_until_stalled();
    assert!(turns.borrow()[..=1].contains(&(200, false)));
    assert_eq!(turns.borrow().len(), 201);
    assert!(!queue.0.lock().is_crowded());
}
