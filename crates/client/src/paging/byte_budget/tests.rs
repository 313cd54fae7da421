//! The rule by itself, against servers that are only sizes of pages.

use super::*;

const MIB: u64 = 1 << 20;

/// The order in which overlapping replies come.
#[derive(Clone, Copy, Debug)]
enum Arrival {
    /// Each takes one round trip.
    InOrder,
    /// The reply that was asked for last comes first, so that the others hold their room for as long as they can.
    NewestFirst,
    LiarsFirst,
}

#[derive(Clone, Copy, Debug)]
struct Case {
    servers: usize,
    /// The first servers are asked whenever the rule allows it, and never finish.
    liars: usize,
    /// If there is none, their pages take all the room that they have.
    liars_page: Option<u64>,
    /// Whether each page of a liar yields enough rows to become the shared state, and yet leaves as much to do as before.
    liars_share: bool,
    honest_page: u64,
    honest_bytes: u64,
    arrival: Arrival,
}

impl Case {
    fn honest(servers: usize, honest_bytes: u64) -> Self {
        Self {
            servers,
            liars: 0,
            liars_page: None,
            liars_share: false,
            honest_page: MIB,
            honest_bytes,
            arrival: Arrival::InOrder,
        }
    }

    /// The bytes of all replies that were asked for until an honest server had sent everything, and how many round trips
    /// that took.
    fn cost(self) -> (u64, u64) {
        let mut shares = ByteBudget::default();
        let mut sent = vec![0; self.servers];
        let mut total = 0;
        let mut under_way = Vec::new();
        let mut now = 0;
        loop {
            shares.restart_outdated_leader().into_iter().for_each(|server| sent[server] = 0);
            while let Some(turns) = shares.turns(self.servers, 3).unwrap() {
                let server = turns.iter().position(|turn| matches!(turn, Turn::First { .. })).unwrap();
                let room = turns[server].bytes_max();
                let bytes = match server < self.liars {
                    true => self.liars_page.unwrap_or(room as u64),
                    false => self.honest_page.min(self.honest_bytes - sent[server]),
                };
                shares.reserve(server, room);
                sent[server] += bytes;
                total += bytes;
                under_way.push((server, bytes, now + 1));
            }
            let place = match self.arrival {
                Arrival::InOrder => 0,
                Arrival::NewestFirst => under_way.len() - 1,
                Arrival::LiarsFirst => under_way.iter().position(|&(server, ..)| server < self.liars).unwrap_or(0),
            };
            let (server, bytes, arrives) = under_way.remove(place);
            now = arrives;
            let is_complete = server >= self.liars && sent[server] == self.honest_bytes;
            if is_complete && !shares.is_outdated(server) {
                return (total, now);
            }
            shares.release(server);
            shares.count(server, if is_complete { bytes } else { bytes.max(PAGE_BYTES_MIN) });
            if is_complete {
                shares.restart(server);
                sent[server] = 0;
            } else if self.liars_share
                && server < self.liars
                && !shares.is_outdated(server)
                && shares.yield_needed(server) <= YIELD_BYTES_MIN
            {
                shares.share(server);
            }
        }
    }
}

const SIZES: [u64; 9] = [5000, MIB, MIB + 1, 2 * MIB, 3 * MIB, 5 * MIB, 10 * MIB, 40 * MIB, 200 * MIB];

#[test]
fn each_liar_costs_at_most_one_largest_reply_and_sixteen_times_the_honest_bytes() {
    for (servers, liars) in [(2, 1), (4, 1), (12, 1), (12, 2), (12, 3), (12, 11), (30, 1), (30, 5), (30, 29)] {
        for page in [None, Some(1000), Some(PAGE_BYTES_MIN), Some(MIB), Some(ROOM_MIN - 1), Some(ROOM_MIN)] {
            for honest in SIZES.into_iter().filter(|&honest| honest * liars as u64 <= 200 * MIB) {
                for arrival in [Arrival::InOrder, Arrival::NewestFirst, Arrival::LiarsFirst] {
                    for liars_share in [false, true] {
                        let case =
                            Case { liars, liars_page: page, liars_share, arrival, ..Case::honest(servers, honest) };
                        let each = (case.cost().0 - honest) / liars as u64;
                        assert!(each <= LARGEST_REPLY + 16 * honest, "{each} bytes: {case:?}");
                    }
                }
            }
        }
    }
}

#[test]
fn an_honest_attempt_needs_no_second_opinion_until_it_is_large_and_few_after_that() {
    for honest in SIZES {
        let extra = Case::honest(12, honest).cost().0 - honest;
        println!("{honest} bytes took {extra} more");
        assert!(if honest <= 2 * MIB { extra == 0 } else { 3 * extra <= 2 * honest }, "{extra} on top of {honest}");
    }
}

/// The rule does not know where an answer will end, so the longest answer covers all shorter ones.
#[test]
fn an_honest_attempt_never_waits_for_a_second_opinion() {
    for servers in [2, 3, 4, 7, 12, 14, 20, 30] {
        for honest_page in (PAGE_BYTES_MIN..=2 * MIB).step_by(64 << 10) {
            let pages = AnswerBudget::default().proof_bytes / honest_page;
            let case = Case { honest_page, ..Case::honest(servers, pages * honest_page) };
            assert_eq!(case.cost().1, pages, "{case:?}");
        }
    }
}

/// The bytes received until the answer is complete or refused. The `liars` go on until their budgets are spent.
fn within_budgets(liars: usize, honest_bytes: u64) -> Result<u64, u64> {
    within_budgets_of(AnswerBudget::default().proof_bytes, MIB, liars, honest_bytes)
}

fn within_budgets_of(budget: u64, liars_page: u64, liars: usize, honest_bytes: u64) -> Result<u64, u64> {
    let mut shares = ByteBudget::default();
    shares.budget.proof_bytes = budget;
    let mut sent = [0; 12];
    while let Ok(Some(turns)) = shares.turns(sent.len(), 3) {
        let server = turns.iter().position(|turn| matches!(turn, Turn::First { .. })).unwrap();
        let page = if server < liars { liars_page } else { MIB };
        sent[server] += page;
        shares.count(server, page);
        if server >= liars && sent[server] >= honest_bytes {
            return Ok(sent.iter().sum());
        } else if sent[server] > budget {
            shares.give_up(server, AnswerError::TooCostly(budget));
        } else {
            shares.may_go_on(server);
        }
    }
    Err(sent.iter().sum())
}

#[test]
fn liars_that_spend_their_budgets_do_not_spend_that_of_an_honest_server() {
    assert!(within_budgets(3, 250 * MIB).is_ok());
    assert!(within_budgets(11, 20 * MIB).is_ok());
    let too_costly = within_budgets(0, u64::MAX).unwrap_err();
    println!("a query that is too costly was refused after {} MiB", too_costly / MIB);
    assert!(too_costly < 6 * AnswerBudget::default().proof_bytes);
}

#[test]
fn a_phones_budget_ends_a_costly_query_early_and_liars_that_overrun_it_count_once() {
    let budget = crate::Limits::PHONE_PROOF_BYTES;
    assert!(within_budgets_of(budget, 7 * MIB, 3, 8 * MIB).is_ok());
    let too_costly = within_budgets_of(budget, MIB, 0, u64::MAX).unwrap_err();
    println!("a phone refused a query after {} MiB", too_costly / MIB);
    assert!(too_costly < 7 * budget);
}

/// The liar's second opinions take turns: one breaks off when it has filled its room, and the next is true and small.
/// Each broken one is followed by a page from the honest server, as the last resort.
#[test]
fn a_liar_cannot_break_off_every_other_second_opinion_for_ever() {
    for honest_bytes in [10 * MIB, 200 * MIB] {
        let mut shares = ByteBudget::default();
        let mut honest_sent = 0;
        let mut liars_calls = 0;
        while honest_sent < honest_bytes {
            if let Turn::First { bytes_max } = shares.turns(2, 0).unwrap().unwrap()[1]
                && honest_sent > 0
            {
                liars_calls += 1;
                if liars_calls % 2 == 0 {
                    shares.count(1, PAGE_BYTES_MIN);
                    continue;
                }
                shares.waste(bytes_max as u64, &[Failure { server: 1, fault: Fault::Silent }], TURN);
            }
            shares.count(0, PAGE_BYTES_MIN);
            honest_sent += PAGE_BYTES_MIN;
        }
        let extra = shares.bytes - honest_bytes;
        println!("{extra} bytes on top of {honest_bytes}");
        assert!(extra <= LARGEST_REPLY + 16 * honest_bytes, "{extra} bytes on top of {honest_bytes}");
    }
}
