//! The rule by itself, against servers that are only sizes of pages.

use super::*;

const MIB: u64 = 1 << 20;

/// The bytes received until an honest server has sent `honest_bytes` in pages of 1 MiB. The first `liars` are asked
/// whenever the rule allows it, and never finish. Their pages take `liars_page`, or else all the room that they have.
fn cost(servers: usize, liars: usize, liars_page: Option<u64>, honest_bytes: u64) -> u64 {
    let mut shares = Shares::default();
    let mut sent = vec![0; servers];
    loop {
        let first =
            |(server, turn)| if let Turn::First { bytes_max } = turn { Some((server, bytes_max)) } else { None };
        let (server, room) = shares.turns(servers, 3).unwrap().into_iter().enumerate().find_map(first).unwrap();
        let is_liar = server < liars;
        let bytes = if is_liar { liars_page.unwrap_or(room as u64) } else { MIB.min(honest_bytes - sent[server]) };
        sent[server] += bytes;
        if !is_liar && sent[server] == honest_bytes {
            return sent.iter().sum();
        }
        shares.count(server, bytes.max(PAGE_BYTES_MIN));
    }
}

const SIZES: [u64; 9] = [5000, MIB, MIB + 1, 2 * MIB, 3 * MIB, 5 * MIB, 10 * MIB, 40 * MIB, 200 * MIB];

#[test]
fn each_liar_costs_at_most_one_largest_reply_and_sixteen_times_the_honest_bytes() {
    for (servers, liars) in [(2, 1), (4, 1), (12, 1), (12, 2), (12, 3), (12, 11), (30, 1), (30, 5), (30, 29)] {
        for page in [None, Some(1000), Some(PAGE_BYTES_MIN), Some(MIB), Some(ROOM_MIN - 1), Some(ROOM_MIN)] {
            for honest in SIZES.into_iter().filter(|&honest| honest * liars as u64 <= 200 * MIB) {
                let each = (cost(servers, liars, page, honest) - honest) / liars as u64;
                assert!(each <= LARGEST_REPLY + 16 * honest, "{each} bytes: {servers}, {liars}, {page:?}, {honest}");
            }
        }
    }
}

#[test]
fn an_honest_attempt_needs_no_second_opinion_until_it_is_large_and_few_after_that() {
    for honest in SIZES {
        let extra = cost(12, 0, None, honest) - honest;
        println!("{honest} bytes took {extra} more");
        assert!(
            if honest <= ROOM_MIN + MIB { extra == 0 } else { 3 * extra <= 2 * honest },
            "{extra} on top of {honest}"
        );
    }
}

/// The bytes received until the answer is complete or refused. The `liars` go on until their budgets are spent.
fn within_budgets(liars: usize, honest_bytes: u64) -> Result<u64, u64> {
    let budget = AnswerBudget::default().proof_bytes;
    let mut shares = Shares::default();
    let mut sent = [0; 12];
    while let Ok(turns) = shares.turns(sent.len(), 3) {
        let server = turns.iter().position(|turn| matches!(turn, Turn::First { .. })).unwrap();
        sent[server] += MIB;
        shares.count(server, MIB);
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
