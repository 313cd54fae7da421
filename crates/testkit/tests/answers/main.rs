//! SELECTs from text to final rows, against a real database and through the real verifier.

mod audits;
mod audits_at_random;
mod calendar;
mod cascades;
mod checked_writes;
mod claims;
mod closed_books;
mod compound;
mod costs;
mod division;
mod generated;
mod history;
mod hostile_keys;
mod known_issues;
mod language;
mod later_steps;
mod letters;
mod meaning;
mod pages;
mod planned_writes;
mod reserved;
mod revoked;
mod safeguards;
mod text;
mod transactions;
mod types;
mod views;
mod zones;

use std::sync::Arc;

use troth_database::{Budget, StateBuilder};
use troth_model::{Catalogue, Datum, Ending, Quota};
use troth_testkit::TestChain;
use troth_trie::MemoryStore;
use troth_verify::{Answer, AnswerBudget};

/// So little that even a handful of rows comes in several pieces.
const STINGY: Budget = Budget { nodes: 12, bytes: 1 << 20 };

fn commit(test_chain: &mut TestChain, member: u8, sql: &str) {
    assert_eq!(test_chain.write(member, sql), Ending::Committed, "{sql}");
}

/// A network that takes proposals.
fn governed(catalogue: Catalogue) -> TestChain {
    let store = Arc::new(MemoryStore::default());
    let add_quotas = |genesis: &mut StateBuilder| genesis.add_quotas(|_| Quota::UNREACHABLE);
    TestChain::found(catalogue.with_quotas_and_governance(), store, &std::env::temp_dir(), 64 << 20, add_quotas)
        .unwrap()
}

fn begin(test_chain: &TestChain, sql: &str) -> Answer {
    test_chain.answer(sql, AnswerBudget::default())
}

/// Values are parted by spaces, and rows by `; `. Times at midnight are shown as days.
fn shown(rows: &[Vec<Datum>]) -> String {
    let value = |datum: &Datum| {
        if *datum == Datum::Null { "-".to_owned() } else { datum.to_string().replace("T00:00:00Z", "") }
    };
    rows.iter().map(|row| row.iter().map(value).collect::<Vec<_>>().join(" ")).collect::<Vec<_>>().join("; ")
}

/// However the server cuts the answer, it must be the same.
#[track_caller]
fn expect(test_chain: &mut TestChain, sql: &str, expected: &str) {
    for budget in [STINGY, Budget::DEFAULT] {
        test_chain.budget = budget;
        assert_eq!(shown(&test_chain.select(sql).rows), expected, "{sql}\nwithin {budget:?}");
    }
}
