use super::*;
use troth_database::work;

const WORK_PER_S: u64 = 1_200_000;

fn at(ms: u64) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_millis(ms)
}

/// Four servers lead in turn for a minute, as server 0 sees it. Each takes all that it may, and server 1 ignores the
/// back-pressure. Returns the work of each.
fn lead(members: i64, hear: impl Fn(&BackPressure, Height, SystemTime)) -> [u64; 4] {
    let servers = [0, 1, 2, 3].map(|server| BackPressure::new(server, 4, WORK_PER_S));
    let mut totals = [0; 4];
    for height in 1..=240 {
        let (leader, time) = (height as usize % 4, Timestamp(1_000_000 + 250 * height));
        let mut allowance = Allowance { member: 1_200_000, ..Allowance::WHOLE };
        if leader != 1 {
            servers[leader].restrict(Rules::NEWEST, &mut allowance, time, &BTreeMap::new());
        }
        let mut left = if servers[0].has_overrun(Rules::NEWEST, leader as u16) { 0 } else { allowance.block };
        let work = BTreeMap::from_iter((0..members).map(|member| {
            let member = if leader == 1 { -1 - member } else { member };
            let work = left.min(allowance.member - allowance.used.get(&member).unwrap_or(&0));
            left -= work;
            (member, work)
        }));
        totals[leader] += work.values().sum::<u64>();
        for server in &servers {
            server.observe(Height(height), leader as u16, time, &work);
            hear(server, Height(height), at(250 * height));
            server.review(at(250 * height));
        }
    }
    totals
}

#[test]
fn peers_that_keep_up_or_are_silent_slow_nothing() {
    let whole = [60 * work::BLOCK_MAX; 4];
    assert_eq!(lead(9, |server, height, now| server.note_signed(7, Height(height.0 - 1), Timestamp(0), now)), whole);
    let totals = lead(9, |server, _, _| server.note_signed(7, Height(0), Timestamp(0), at(0)));
    assert!(totals.iter().all(|&total| total >= 56 * work::BLOCK_MAX), "{totals:?}");
}

#[test]
fn while_a_peer_lags_each_leader_gets_its_part_and_a_faulty_one_little_more() {
    let (totals, part) =
        (lead(40, |server, _, now| server.note_signed(7, Height(0), Timestamp(0), now)), 60 * WORK_PER_S / 4);
    assert!([0, 2, 3].iter().all(|&leader| totals[leader].abs_diff(part) <= work::BLOCK_MAX), "{totals:?}");
    // It has four turns before its work is counted, and may overrun by one more.
    assert!(totals[1] < part + leader_debt_max(Rules::NEWEST) + 5 * work::BLOCK_MAX, "{totals:?}");
}

/// Validators of Troth 0.2.1 hold every leader to these figures.
#[test]
fn under_rules_3_a_leader_may_borrow_and_owe_no_more_than_their_blocks_need() {
    let (back_pressure, time) = (BackPressure::new(0, 4, WORK_PER_S), Timestamp(1_000_000));
    let order = |height, leader, work| back_pressure.observe(Height(height), leader, time, &[(1, work)].into());
    (1..=2).for_each(|height| order(height, 2, 2_000_000));
    for now in [at(0), at(2000), at(4000)] {
        back_pressure.note_signed(7, Height(0), Timestamp(0), now);
        back_pressure.review(now);
    }
    order(3, 1, 7_900_000);
    assert!(back_pressure.has_overrun(Rules::V3, 1) && !back_pressure.has_overrun(Rules::V4, 1));
    order(4, 0, 1_500_000);
    let mut allowance = Allowance::WHOLE;
    back_pressure.restrict(Rules::V3, &mut allowance, time, &[(2, 9_000_000)].into());
    assert_eq!(allowance.block, 500_000);
}

#[test]
fn a_warning_slows_this_leader_and_one_member_but_has_no_other_leader_refused() {
    let [own, faulty, second, third] = lead(1, |server, _, now| server.note_warning(now));
    assert!((own + second + third).abs_diff(60 * WORK_PER_S / MEMBER_PARTS) <= work::BLOCK_MAX);
    assert_eq!(faulty, 60 * 1_200_000);
}

#[test]
fn a_peer_that_returns_slows_nothing_for_as_long_as_it_gains_quickly() {
    // It is away from the second block until the 100th.
    let total_if = |replayed: fn(u64) -> u64| {
        lead(40, |server, Height(height), now| {
            let signed = if height == 1 {
                Some(0)
            } else {
                height.checked_sub(100).map(|since| replayed(since).min(height - 1))
            };
            signed.into_iter().for_each(|signed| server.note_signed(7, Height(signed), Timestamp(250 * signed), now));
        })[0]
    };
    let if_it_stays_away = lead(40, |server, _, _| server.note_signed(7, Height(0), Timestamp(0), at(250)))[0];
    assert_eq!(total_if(|blocks| 2 * blocks), if_it_stays_away);
    assert!(total_if(|blocks| blocks) < 45 * work::BLOCK_MAX, "it only keeps pace");
    assert!(total_if(|blocks| (20 * blocks).min(90)) < 38 * work::BLOCK_MAX, "it has stopped after a quick start");
}

/// Server 0 leads every fourth block for a minute, and all that it holds is overdue. It and one of its voters have each heard of
/// congestion from so many servers. Returns its work, and checks that the voter never refuses it.
fn lead_with_overdue_work(heard_by_leader: usize, heard_by_voter: usize) -> u64 {
    let [leader, voter] = [0, 1].map(|server| BackPressure::new(server, 4, WORK_PER_S));
    let mut total = 0;
    for height in (4..=240).step_by(4) {
        let (time, now, mut allowance) = (Timestamp(1_000_000 + 250 * height), at(250 * height), Allowance::WHOLE);
        leader.restrict(Rules::NEWEST, &mut allowance, time, &[(1, work::BLOCK_MAX)].into());
        total += allowance.block;
        assert!(!voter.has_overrun(Rules::NEWEST, 0));
        for (server, heard) in [(&leader, heard_by_leader), (&voter, heard_by_voter)] {
            server.observe(Height(height), 0, time, &[(1, allowance.block)].into());
            server.note_signed(3, Height(0), Timestamp(0), now);
            (0..heard).for_each(|peer| server.note_congested(peer, now));
            server.review(now);
        }
    }
    total
}

#[test]
fn a_leader_exceeds_its_part_for_good_only_once_no_liar_can_have_it_refused_for_that() {
    assert_eq!(lead_with_overdue_work(3, 2), 60 * work::BLOCK_MAX);
    assert!(lead_with_overdue_work(2, 1) < 60 * WORK_PER_S / 4 + 4 * work::BLOCK_MAX);
}

#[test]
fn a_faulty_leaders_own_word_of_congestion_does_not_free_it() {
    let totals = lead(40, |server, _, now| {
        server.note_signed(7, Height(0), Timestamp(0), now);
        server.note_congested(1, now);
    });
    assert!(totals[1] < 60 * WORK_PER_S / 4 + leader_debt_max(Rules::NEWEST) + 5 * work::BLOCK_MAX, "{totals:?}");
}

#[test]
#[should_panic(expected = "G45:")]
fn a_server_that_claims_to_lag_does_not_slow_imports() {
    let (back_pressure, now) = (BackPressure::new(0, 12, crate::Limits::default().work_per_s), SystemTime::UNIX_EPOCH);
    (1..=9).for_each(|n| back_pressure.observe(Height(n), 0, Timestamp(250 * n), &[(1, work::BLOCK_MAX)].into()));
    let allowance_if_one_claims = |height| {
        (2..12).for_each(|peer| back_pressure.note_signed(peer, Height(9), Timestamp(2250), now));
        back_pressure.note_signed(1, Height(height), Timestamp(250 * height), now);
        back_pressure.review(now);
        let mut allowance = Allowance::WHOLE;
        back_pressure.restrict(Rules::NEWEST, &mut allowance, Timestamp(2500), &BTreeMap::new());
        allowance
    };
    assert_eq!(allowance_if_one_claims(9), Allowance::WHOLE);
    assert_eq!(allowance_if_one_claims(1), Allowance::WHOLE, "G45: the word of one peer has lowered it");
}
