//! Hundreds of ordinary blocks: small writes, guards, conflicts and constraints, on tries of many segments.

use crate::recorder::{AMPLE_QUOTAS, MEMBERS, Recorder, joined};
use troth_model::{ColumnId, Cursor, Height, Order, Range, Reads, Sort, Transaction, Value};

/// Fund `n` belongs to member `n % MEMBERS`.
pub const FUNDS: i64 = 5 * MEMBERS;
pub const FIRST_ENTRIES: i64 = 42_000;
pub const FIRST_SECOND: i64 = 1_767_225_600;
pub const SECONDS: i64 = FIRST_ENTRIES * 768;
pub const PARTIES: i64 = 250;

/// Entry `n` is in fund `n % FUNDS`. The other columns repeat too, so that the rows compress well.
pub fn first_rows(entries: i64) -> Vec<(&'static str, Vec<Value>)> {
    let fund = |id: i64| ("funds", vec![id.into(), (id % MEMBERS).into(), "relief".into(), 1000.into()]);
    let entry = |id: i64| {
        let is_payment = i64::from(id % 3 == 2);
        let amount = 1 << (id % 16);
        let numbers = [id, id % MEMBERS, id % FUNDS, is_payment, amount, FIRST_SECOND + id * 768, id * id % PARTIES];
        let category = if id % 10 == 0 { Value::Null } else { (id / 5000).into() };
        ("entries", numbers.map(Value::Int).into_iter().chain([category, "gift".into()]).collect())
    };
    (0..FUNDS).map(fund).chain((0..entries).map(entry)).collect()
}

pub fn record() -> Recorder {
    let mut chain = Recorder::new(&AMPLE_QUOTAS, first_rows(FIRST_ENTRIES));
    let mut next_entry = FIRST_ENTRIES;
    for height in 1..=500 {
        let count = if height % 400 == 0 { 400 } else { chain.pick(&[0, 1, 2, 3, 4, 10]) };
        let mut block = chain.block((0..count).map(|_| transaction(&chain, &mut next_entry)));
        if chain.draw(0..10) == 0 {
            block.block_allowance = chain.draw(0..8000) as u64;
            block.member_allowance = chain.draw(0..2000) as u64;
            block.used_allowance.insert(chain.draw(0..MEMBERS), chain.draw(0..2000) as u64);
        }
        chain.commit_block(block);
    }
    chain
}

fn transaction(chain: &Recorder, next_entry: &mut i64) -> Transaction {
    // A few funds are far busier than the others.
    let fund = chain.draw(0..chain.pick(&[2, FUNDS]));
    let statements = (0..chain.pick(&[1, 1, 1, 2, 4])).map(|_| statement(chain, fund, next_entry));
    let transaction = chain.sql(fund % MEMBERS, &joined(statements, ";"));
    let height = Height(chain.replica.header.height.0.saturating_sub(chain.pick(&[0, 0, 1, 5, 100])));
    let reads = (chain.draw(0..4) == 0)
        .then(|| Reads { height, ranges: (0..chain.draw(0..3)).map(|_| range(chain, fund)).collect() });
    Transaction { reads, ..transaction }
}

fn statement(chain: &Recorder, fund: i64, next_entry: &mut i64) -> String {
    let member = fund % MEMBERS;
    let old_entry = fund + FUNDS * chain.draw(0..chain.pick(&[20, FIRST_ENTRIES / FUNDS]));
    let at = FIRST_SECOND + chain.draw(0..SECONDS / 4096) * 4096;
    let person = chain.draw(0..200);
    let small = chain.draw(0..100);
    let team = format!("team {}", chain.draw(0..30));
    match chain.draw(0..24) {
        0 => format!("UPDATE funds SET budget = budget + {} WHERE id = {fund}", 10 * small - 520),
        1 => format!("UPDATE entries SET amount = amount + {small}, memo = 'corrigé' WHERE id = {old_entry}"),
        2 => format!("DELETE FROM entries WHERE id = {old_entry}"),
        3 => format!("UPDATE entries SET at = {at}, party = {small} WHERE fund = {fund} AND id > {}", *next_entry - 9),
        4 => format!("DELETE FROM entries WHERE charity = {member} AND id >= {}", *next_entry - 3),
        5 => format!("ASSERT (SELECT sum(amount) FROM entries WHERE fund = {fund} AND kind = 'payment') > {small}0000"),
        6 => format!("ASSERT EXISTS (SELECT * FROM entries WHERE id = {old_entry})"),
        7 => format!("ASSERT (SELECT budget FROM funds WHERE id = {fund}) >= 500"),
        8 | 9 => {
            let boss = chain.pick(&["NULL".into(), small.to_string()]);
            let name = chain.draw(0..500);
            format!("INSERT INTO people VALUES ({person}, 'Zoë {name}', {small}, {}, {boss}, {at})", small < 50)
        }
        10 => format!("DELETE FROM people WHERE id = {person}"),
        11 => format!("UPDATE people SET id = id + 1, grade = grade * 9 WHERE id BETWEEN {person} AND {person} + 3"),
        12 => format!("UPDATE people SET seen = week(seen), name = NULL WHERE name = 'Zoë {person}'"),
        13 => format!("INSERT INTO shares VALUES ('{team}', {person}, {})", 2 * small),
        14 => format!("DELETE FROM shares WHERE team = '{team}' AND holder >= {person}"),
        _ => {
            let rows = (0..chain.pick(&[1, 1, 1, 6])).map(|_| {
                *next_entry += 1;
                let kind = chain.pick(&["donation", "donation", "payment"]);
                let amount = if small == 0 { 90_000_000 } else { chain.pick(&[-500, 100, 2500, 70_000]) };
                format!("({next_entry}, {member}, {fund}, '{kind}', {amount}, {at}, {person}, {}, 'new')", small % 9)
            });
            format!("INSERT INTO entries VALUES {}", joined(rows, ", "))
        }
    }
}

fn range(chain: &Recorder, fund: i64) -> Range {
    let (table, condition) = match chain.draw(0..16) {
        0 => ("troth_headers", "height > 5".into()),
        1 => ("troth_quotas", format!("member = {}", fund % MEMBERS)),
        2 => ("troth_receipts", "ending = 'aborted'".into()),
        3..6 => ("funds", format!("id = {fund}")),
        6..8 => ("people", "name LIKE 'Zo_ 1%' OR boss IS NULL".into()),
        8..11 => ("entries", format!("party = {}", chain.draw(0..PARTIES))),
        _ => ("entries", format!("fund = {fund} AND amount > 1000")),
    };
    let last = (table == "entries" && chain.draw(0..2) == 0).then(|| cursor(chain));
    Range { table: chain.table(table), condition: chain.condition(table, &condition), last }
}

/// Where a read of `entries` with a limit might have ended.
pub fn cursor(chain: &Recorder) -> Cursor {
    let [id, amount, at, party] = [2, 6, 7, 8].map(ColumnId);
    let by_id = (Sort::ascending(id), chain.draw(0..FIRST_ENTRIES * 5 / 4));
    let sorts = match chain.draw(0..4) {
        0 => vec![by_id],
        1 => vec![(Sort::descending(amount), chain.draw(0..80_000)), by_id],
        2 => vec![(Sort::ascending(party), chain.draw(0..PARTIES)), by_id],
        _ => vec![(Sort::descending(at), FIRST_SECOND + chain.draw(0..SECONDS)), by_id],
    };
    let (sorts, position) = sorts.into_iter().map(|(sort, value)| (sort, Value::Int(value))).unzip();
    Cursor { order: Order(sorts), position }
}
