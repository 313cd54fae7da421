//! An exhaustive check of the rule for when a restarted validator may vote, on a model that runs none of the validators' code.
//! `journal/2027-01-09-the-restart-rule.md` has the rule, and what the model leaves out.

mod model;

use model::{Boundary, Conflict, Rule, Scenario, State};
use std::collections::{HashMap, VecDeque};

const ONE_OF_EACH: Scenario = Scenario {
    rule: Rule::Strict,
    validators: 4,
    liars: 1,
    rollbacks: 1,
    absent: 0,
    tolerated: None,
    views: 3,
    boundary: None,
    conflict: Conflict::FinalizedAndNullified,
    has_slow_answers: false,
};
/// The smallest committee that may list witnesses.
const WITH_WITNESSES: Scenario = Scenario { validators: 5, tolerated: Some(2), ..ONE_OF_EACH };
const SAME_FOUR: Option<Boundary> = Some(Boundary { view: 1, replaces_one: false });
const REPLACEMENT: Option<Boundary> = Some(Boundary { view: 1, replaces_one: true });

#[derive(Debug, PartialEq)]
enum Verdict {
    Holds,
    Forks,
    /// Every validator is up and answers, and yet the last view cannot end.
    Deadlocks,
}

/// Visits every reachable state, and prints a shortest way to the first bad one.
fn explore(scenario: Scenario) -> Verdict {
    let mut came_from: HashMap<State, Option<(&str, State)>> =
        scenario.starts().into_iter().map(|start| (start, None)).collect();
    let mut waiting = VecDeque::from(scenario.starts());
    while let Some(state) = waiting.pop_front() {
        let steps = scenario.protocol_steps(&state);
        let has_forked = scenario.has_forked(&state);
        if has_forked || steps.is_empty() && !scenario.has_ended(&state) {
            let (mut story, mut last) = (Vec::new(), &state);
            while let Some((step, before)) = &came_from[last] {
                story.insert(0, format!("one {step}: {last:?}"));
                last = before;
            }
            println!("{scenario:?} fails:\n{}", story.join("\n"));
            return if has_forked { Verdict::Forks } else { Verdict::Deadlocks };
        }
        for (step, next) in steps.into_iter().chain(scenario.faults(&state)) {
            came_from.entry(next).or_insert_with_key(|next| {
                waiting.push_back(next.clone());
                Some((step, state.clone()))
            });
        }
    }
    println!("{scenario:?} holds in {} states", came_from.len());
    Verdict::Holds
}

const CONFLICTS: [Conflict; 2] = [Conflict::FinalizedAndNullified, Conflict::TwoBlocksNotarized];

#[test]
fn four_bear_a_rollback_beside_a_liar() {
    for (views, conflict) in (1..=4).flat_map(|views| CONFLICTS.map(|conflict| (views, conflict))) {
        assert_eq!(explore(Scenario { views, conflict, has_slow_answers: true, ..ONE_OF_EACH }), Verdict::Holds);
    }
}

#[test]
fn four_bear_two_rollbacks() {
    for conflict in CONFLICTS {
        assert_eq!(explore(Scenario { liars: 0, rollbacks: 2, conflict, ..ONE_OF_EACH }), Verdict::Holds);
    }
}

#[test]
fn the_rule_holds_across_a_change_of_epoch() {
    for conflict in CONFLICTS {
        assert_eq!(explore(Scenario { views: 1, boundary: SAME_FOUR, conflict, ..ONE_OF_EACH }), Verdict::Holds);
    }
}

#[test]
fn rollbacks_and_liars_that_make_a_quorum_can_fork() {
    for (liars, rollbacks) in [(1, 2), (0, 3)] {
        assert_eq!(explore(Scenario { liars, rollbacks, views: 1, ..ONE_OF_EACH }), Verdict::Forks);
    }
}

#[test]
fn no_part_of_the_rule_can_be_left_out() {
    for rule in [Rule::NoSuspicion, Rule::Grace, Rule::ShortAbstention, Rule::NoPromises, Rule::UnsyncedSeconds] {
        assert_eq!(explore(Scenario { rule, ..ONE_OF_EACH }), Verdict::Forks);
    }
    for (rule, boundary) in [
        (Rule::BoundaryClears, SAME_FOUR),
        (Rule::AnyVoteClearsLaterEpochs, SAME_FOUR),
        (Rule::TrustedNewcomers, REPLACEMENT),
    ] {
        assert_eq!(explore(Scenario { rule, boundary, views: 1, ..ONE_OF_EACH }), Verdict::Forks);
    }
}

#[test]
fn five_whose_witnesses_lie_bear_a_rollback_beside_a_liar() {
    for conflict in CONFLICTS {
        assert_eq!(explore(Scenario { conflict, ..WITH_WITNESSES }), Verdict::Holds);
    }
}

#[test]
fn five_whose_witnesses_lie_bear_two_rollbacks() {
    for conflict in CONFLICTS {
        assert_eq!(explore(Scenario { liars: 0, rollbacks: 2, views: 1, conflict, ..WITH_WITNESSES }), Verdict::Holds);
    }
}

#[test]
fn lying_witnesses_lower_the_bound_to_the_stated_one() {
    let three = Scenario { rollbacks: 2, views: 1, ..WITH_WITNESSES };
    assert_eq!(explore(three), Verdict::Forks);
    assert_eq!(explore(Scenario { tolerated: None, ..three }), Verdict::Holds);
    // Among four a quorum would bear only f, which is why four may list no witnesses.
    assert_eq!(explore(Scenario { tolerated: Some(1), ..ONE_OF_EACH }), Verdict::Forks);
}

#[test]
fn witnesses_end_the_wait_for_an_absent_validator() {
    let one_absent = Scenario { absent: 1, liars: 0, rollbacks: 0, ..WITH_WITNESSES };
    assert_eq!(explore(Scenario { tolerated: None, ..one_absent }), Verdict::Deadlocks);
    assert_eq!(explore(one_absent), Verdict::Holds);
}

/// Among five, two quorums share more validators than the bound, whatever the group. Among 3f + 1 the group's size alone keeps it.
#[test]
fn seven_whose_witnesses_lie_bear_three_faults_and_no_smaller_group_would() {
    let seven = Scenario { validators: 7, liars: 2, tolerated: Some(3), views: 1, ..ONE_OF_EACH };
    assert_eq!(explore(seven), Verdict::Holds);
    assert_eq!(explore(Scenario { rule: Rule::SmallGroupSeconds, ..seven }), Verdict::Forks);
    let seven = Scenario { views: 3, conflict: Conflict::TwoBlocksNotarized, ..seven };
    assert_eq!(explore(Scenario { rule: Rule::SmallGroupFindsM, ..seven }), Verdict::Forks);
}
