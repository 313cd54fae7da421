//! A model of Openhand's writes and the blocks that take them. Times are in ticks, ten to the second.

use super::*;
use crate::mempool::LATE_TICKS;
use std::collections::VecDeque;

const MEMBERS: usize = 40;
const PEAK: usize = 5000;
/// Until then the peak is offered and carried.
const TROUBLE: usize = 200;
const END: usize = 800;
/// No write is final sooner.
const RIPE: usize = 4;

#[derive(Clone, Copy)]
struct Trouble {
    /// Rows a second from all members, shared by Zipf's law.
    offered: usize,
    /// From one more member.
    flood: usize,
    /// Rows a second while there are blocks, four a second. Each block's size is up to a quarter off.
    capacity: usize,
    has_blocks: fn(usize) -> bool,
}

const NONE: Trouble = Trouble { offered: PEAK, flood: 0, capacity: 6250, has_blocks: |_| true };
const STALL: Trouble = Trouble { has_blocks: |tick| tick >= 20, ..NONE };
/// Three leaders in a row each cost their timeout, and the other nine could carry a quarter more than the peak.
const DEAD_LEADERS: Trouble = Trouble { capacity: 12_500, has_blocks: |tick| tick % 45 >= 23, ..NONE };

#[derive(Default)]
struct Member {
    backlog: Backlog,
    waiting: VecDeque<usize>,
    due: f64,
    refused: usize,
    longest_wait: usize,
}

#[derive(Default)]
struct Outcome {
    /// Neither of these two counts the flood.
    refused: usize,
    longest_wait: usize,
    first_refusal: Option<usize>,
    longest_queue: usize,
    last_queue: usize,
}

impl Member {
    fn offer(&mut self, per_s: f64, now: usize) {
        self.due += per_s / 10.0;
        while self.due >= 1.0 {
            self.due -= 1.0;
            match self.backlog.is_too_long(self.waiting.len()) {
                true => self.refused += 1,
                false => self.waiting.push_back(now),
            }
        }
    }

    fn is_late(&self, now: usize) -> bool {
        self.waiting.front().is_some_and(|came| came + LATE_TICKS < now)
    }

    fn take(&mut self, now: usize) -> bool {
        let came = self.waiting.pop_front_if(|came| *came + RIPE <= now);
        came.inspect(|came| self.longest_wait = self.longest_wait.max(now - came)).is_some()
    }
}

fn queue_len(members: &[Member]) -> usize {
    members.iter().map(|member| member.waiting.len()).sum()
}

fn make_block(members: &mut [Member], pace: &mut Pace, size: usize, now: usize) {
    let (mut taken, mut all) = (vec![0; members.len()], 0);
    while all < size {
        members.iter_mut().zip(&mut taken).for_each(|(member, taken)| *taken += usize::from(member.take(now)));
        if std::mem::replace(&mut all, taken.iter().sum()) == all {
            break;
        }
    }
    let left = pace.note_block(all, queue_len(members));
    for (member, taken) in members.iter_mut().zip(taken).filter(|(_, taken)| *taken > 0) {
        member.backlog.note_block(taken, member.is_late(now), left);
    }
}

fn run(trouble: Trouble) -> Outcome {
    let mut members = Vec::from_iter((0..=MEMBERS).map(|_| Member::default()));
    let (mut pace, mut outcome) = (Pace::default(), Outcome::default());
    let weights: f64 = (1..=MEMBERS).map(|rank| 1.0 / rank as f64).sum();
    let mut percents = [100, 75, 110, 125, 80, 90, 120].into_iter().cycle();
    for now in 0..END {
        let Trouble { offered, flood, capacity, has_blocks } = if now < TROUBLE { NONE } else { trouble };
        let since = now.saturating_sub(TROUBLE);
        members[0].offer(flood as f64, now);
        (1..=MEMBERS).for_each(|rank| members[rank].offer(offered as f64 / weights / rank as f64, now));
        if members.iter().any(|member| member.refused > 0) {
            outcome.first_refusal.get_or_insert(since);
        }
        if has_blocks(since) && [0, 2].contains(&(now % 5)) {
            make_block(&mut members, &mut pace, capacity / 4 * percents.next().unwrap() / 100, now);
        }
        outcome.last_queue = queue_len(&members);
        outcome.longest_queue = outcome.longest_queue.max(outcome.last_queue);
        pace.tick();
        members.iter_mut().for_each(|member| member.backlog.tick(member.waiting.len(), member.is_late(now)));
    }
    outcome.refused = members[1..].iter().map(|member| member.refused).sum();
    outcome.longest_wait = members[1..].iter().map(|member| member.longest_wait).max().unwrap();
    outcome
}

#[test]
fn a_stall_of_two_seconds_at_four_fifths_of_capacity_has_nothing_refused() {
    let outcome = run(STALL);
    assert!(outcome.refused == 0 && outcome.longest_queue > 2 * PEAK && outcome.last_queue < PEAK);
}

#[test]
fn three_dead_leaders_in_every_twelve_have_nothing_refused() {
    let outcome = run(DEAD_LEADERS);
    assert!(outcome.refused == 0 && outcome.longest_wait < 40);
}

#[test]
fn a_lasting_overload_is_refused_early_and_no_more_than_it_must_be() {
    let outcome = run(Trouble { offered: 10_000, capacity: 6000, ..NONE });
    assert!(outcome.first_refusal.is_some_and(|tick| tick < 25));
    assert!(outcome.longest_queue < 3 * 6000 && outcome.last_queue < 3 * 6000 / 2);
    assert!(outcome.refused <= 4000 * (END - TROUBLE) / 10);
}

#[test]
fn an_overload_is_refused_even_if_the_queue_grows_only_between_runs_of_blocks() {
    let outcome = run(Trouble { offered: 10_000, ..DEAD_LEADERS });
    assert!(outcome.first_refusal.is_some_and(|tick| tick < 2 * 45) && outcome.longest_queue < 5 * 10_000);
}

#[test]
fn a_backlog_that_neither_grows_nor_drains_is_cut_down() {
    let outcome = run(Trouble { capacity: PEAK + 100, ..STALL });
    assert!(outcome.refused > 0 && outcome.last_queue < PEAK);
}

#[test]
fn a_flood_is_refused_and_no_other_member_is_even_after_a_stall() {
    let flood = Trouble { flood: 20_000, capacity: 10_000, ..NONE };
    let outcome = run(flood);
    assert!(outcome.first_refusal.is_some_and(|tick| tick < 30) && outcome.last_queue < 2 * 10_000);
    assert!(outcome.refused == 0 && outcome.longest_wait < LATE_TICKS);
    assert_eq!(run(Trouble { has_blocks: |tick| !(300..320).contains(&tick), ..flood }).refused, 0);
}

#[test]
fn blocks_that_come_in_a_burst_are_no_sign_of_overload() {
    for (has_ticks_between, is_refused) in [(true, true), (false, false)] {
        let (mut backlog, mut pace) = (Backlog::default(), Pace::default());
        for _ in 0..LATE_BLOCKS_MAX {
            backlog.note_block(0, true, pace.note_block(0, 100));
            if has_ticks_between {
                backlog.tick(100, true);
            }
        }
        assert_eq!(backlog.is_too_long(100), is_refused);
    }
}
