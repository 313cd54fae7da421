//! Random conditions in guards, writes and read sets. Their work shows which index execution chose.

use crate::{
    ledger::{self, FIRST_ENTRIES, FIRST_SECOND, FUNDS, PARTIES, SECONDS},
    recorder::{AMPLE_QUOTAS, MEMBERS, Recorder, joined},
};
use troth_model::{Height, Range, Reads, Transaction};

pub fn record() -> Recorder {
    let mut chain = Recorder::new(&AMPLE_QUOTAS, ledger::first_rows(FIRST_ENTRIES));
    for _ in 0..100 {
        let id = chain.draw(0..FIRST_ENTRIES);
        let write = chain.sql(id % MEMBERS, &format!("UPDATE entries SET amount = amount + 1 WHERE id = {id}"));
        let readers = Vec::from_iter((0..12).map(|_| reader(&chain)));
        chain.commit([write, scan(&chain), scan(&chain)].into_iter().chain(readers));
    }
    for _ in 0..20 {
        let readers = Vec::from_iter((0..20).map(|_| broad_reader(&chain)));
        chain.commit(readers);
    }
    chain
}

/// Every index would leave about half of the table to be read, so the choice among them is close.
fn broad_reader(chain: &Recorder) -> Transaction {
    let [id, fund, party] = [FIRST_ENTRIES, FUNDS, PARTIES].map(|end| chain.draw(end / 3..end));
    let condition = chain.condition("entries", &format!("id < {id} AND fund < {fund} AND party < {party}"));
    let ranges = vec![Range { table: chain.table("entries"), condition, last: None }];
    Transaction { reads: Some(Reads { height: Height(0), ranges }), ..chain.sql(chain.draw(0..MEMBERS), "") }
}

/// A check for conflicts passes over the rows that have not changed, so even a broad condition is cheap.
fn reader(chain: &Recorder) -> Transaction {
    let condition = chain.condition("entries", &joined((0..chain.draw(1..4)).map(|_| any_test(chain)), " AND "));
    let last = (chain.draw(0..2) == 0).then(|| ledger::cursor(chain));
    let height = Height(chain.replica.header.height.0.saturating_sub(chain.draw(0..4) as u64));
    let reads = Reads { height, ranges: vec![Range { table: chain.table("entries"), condition, last }] };
    Transaction { reads: Some(reads), ..chain.sql(chain.draw(0..MEMBERS), "") }
}

fn scan(chain: &Recorder) -> Transaction {
    let member = chain.draw(0..MEMBERS);
    let tests = (0..chain.draw(0..3)).map(|_| any_test(chain)).chain([narrow_test(chain)]);
    let condition = joined(tests, " AND ");
    let own_rows = format!("{condition} AND charity = {member} AND id % 40 = 1");
    let sql = match chain.draw(0..6) {
        0 => format!("UPDATE entries SET category = 3 WHERE {own_rows}"),
        1 => format!("DELETE FROM entries WHERE {own_rows}"),
        _ => {
            let figure = chain.pick(&["count(*)", "sum(amount)", "min(amount)", "max(party)", "count(category)"]);
            // The guard fails, and its receipt puts the figure under the state root.
            format!("ASSERT (SELECT {figure} FROM entries WHERE {condition}) < 0")
        }
    };
    chain.sql(member, &sql)
}

fn narrow_test(chain: &Recorder) -> String {
    let at = FIRST_SECOND + chain.draw(0..SECONDS);
    let id = chain.draw(0..FIRST_ENTRIES);
    match chain.draw(0..8) {
        // These imply the conditions of partial indexes, unless the list is too long to be tried value by value.
        5 => format!("kind = 'payment' AND category = {}", chain.draw(0..9)),
        6 => format!("amount > {} AND at > {at}", chain.draw(15_998..16_002)),
        7 => {
            let amounts = joined((0..chain.draw(15..19)).map(|n| (16_384 + n).to_string()), ", ");
            format!("amount IN ({amounts}) AND at > {at}")
        }
        0 => format!("fund = {}", chain.draw(0..FUNDS)),
        1 => format!("party = {}", id * id % PARTIES),
        2 => format!("party IN ({})", joined((0..4).map(|_| chain.draw(0..PARTIES).to_string()), ", ")),
        3 => format!("at BETWEEN {at} AND {}", at + chain.draw(0..SECONDS / 30)),
        _ => format!("id BETWEEN {id} AND {}", id + chain.draw(0..1500)),
    }
}

fn any_test(chain: &Recorder) -> String {
    let comparison = chain.pick(&["<", "<=", ">", ">=", "<>", "="]);
    match chain.draw(0..16) {
        0 => format!("fund {comparison} {}", chain.draw(0..FUNDS)),
        1 => format!("party {comparison} {}", chain.draw(0..PARTIES)),
        2 => format!("id {comparison} {}", chain.draw(0..FIRST_ENTRIES)),
        3 => format!("amount {comparison} {}", 1 << chain.draw(0..16)),
        4 => format!("month(at) {comparison} '2026-{:02}-01'", chain.draw(1..13)),
        5 => format!("category {comparison} {}", chain.draw(0..9)),
        6 => format!("charity {comparison} {}", chain.draw(0..MEMBERS)),
        7 => format!("height(_since) {comparison} {}", chain.draw(0..100)),
        8 => chain.pick(&["kind = 'payment'", "category IS NULL", "category IS NOT NULL"]).into(),
        9 => chain.pick(&["memo LIKE 'gi%'", "memo LIKE '%f_'", "amount + party > 300"]).into(),
        10 => format!("({} OR {})", any_test(chain), any_test(chain)),
        11 => format!("NOT ({})", any_test(chain)),
        12 => {
            let step = chain.pick(&[1, 7, 64, 300]);
            let column = chain.pick(&["id", "amount"]);
            format!("{column} IN ({})", joined((0..chain.draw(20..200)).map(|n| (n * step).to_string()), ", "))
        }
        _ => narrow_test(chain),
    }
}
