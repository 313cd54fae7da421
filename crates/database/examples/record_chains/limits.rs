//! Transactions and blocks that are exactly at each limit, and one unit past it.

use crate::{
    ledger,
    recorder::{AMPLE_QUOTAS, MEMBERS, Recorder, last_where},
    recording::Block,
};
use troth_database::Allowance;
use troth_model::{Statement, Timestamp, Transaction, Value};

const NUMBERS: i64 = 40_000;

pub fn record() -> Recorder {
    let mut rows = ledger::first_rows(0);
    rows.extend((0..NUMBERS).map(|id| ("numbers", vec![id.into(), 0.into(), Value::Null])));
    let mut chain = Recorder::new(&AMPLE_QUOTAS, rows);
    transaction_limit(&mut chain);
    block_limit(&mut chain);
    full_block(&mut chain);
    allowances(&mut chain);
    lifetimes(&mut chain);
    chain
}

fn transaction_limit(chain: &mut Recorder) {
    // An insert of no rows costs one unit, so these bring an update to exactly the limit.
    let update = |chain: &Recorder, rows: i64, padding: i64| {
        let mut statements = chain.statements(&format!("UPDATE numbers SET n = n + 1 WHERE id < {rows}"));
        statements.extend((0..padding).map(|_| Statement::Insert { table: chain.table("numbers"), rows: Vec::new() }));
        chain.transaction(0, statements)
    };
    let rows = last_where(0..NUMBERS, |rows| chain.would_commit(update(chain, rows, 0)));
    let padding = last_where(0..10_000, |padding| chain.would_commit(update(chain, rows, padding)));
    chain.expect("too_much_work", update(chain, rows, padding + 1));
    chain.expect("committed", update(chain, rows, padding));
    // This one is refused before it changes a row, since it has found more than it could pay for.
    chain.expect("too_much_work", chain.sql(0, "DELETE FROM numbers"));
}

/// The last transaction starts if those before it have left one unit of the block's work, and otherwise does not.
fn block_limit(chain: &mut Recorder) {
    let limit = Allowance::WHOLE.block;
    for (work, ending) in [(limit - 1, "committed"), (limit, "no receipt")] {
        let mut bytes = 0;
        let block = loop {
            let ballast = (0..limit / 120_100).map(|_| chain.ballast(1, 480_000));
            let last = [chain.ballast(2, bytes as usize), chain.sql(3, "")];
            // The limit holds whatever the leader allows.
            let block = Block { block_allowance: u64::MAX, ..chain.block(ballast.chain(last)) };
            let done = chain.replica.execute(&block, block.transactions.len() - 1).total_work();
            if done == work {
                break block;
            }
            bytes += 4 * (work as i64 - done as i64);
        };
        assert_eq!(chain.commit_block(block).endings.last().unwrap(), ending);
    }
}

fn full_block(chain: &mut Recorder) {
    let donation = |id: i64| {
        let member = id % MEMBERS;
        let values = format!("{id}, {member}, {}, 'donation', 500, '2026-03-01'", id % ledger::FUNDS);
        chain.sql(member, &format!("INSERT INTO entries (id, charity, fund, kind, amount, at) VALUES ({values})"))
    };
    let block = chain.block((0..18_000).map(donation));
    assert!(!chain.commit_block(block).outcome.left_out.is_empty(), "the block is not full");
}

fn allowances(chain: &mut Recorder) {
    // An empty transaction costs about a hundred units.
    for allowance in 85..115 {
        let three = |chain: &Recorder| chain.block([0, 0, 1].map(|member| chain.sql(member, "")));
        chain.commit_block(Block { block_allowance: allowance, ..three(chain) });
        chain.commit_block(Block { member_allowance: allowance, used_allowance: [(1, 100)].into(), ..three(chain) });
    }
}

fn lifetimes(chain: &mut Recorder) {
    let now = chain.time.0;
    let latest = chain.time.after(Transaction::LIFE_MAX).0;
    let expiring = |expiry| Transaction { expiry: Timestamp(expiry), ..chain.sql(0, "") };
    let transactions = [now - 1, now, latest, latest + 1].map(expiring);
    assert_eq!(chain.commit(transactions).endings, ["no receipt", "committed", "committed", "no receipt"]);

    let repeated = chain.sql(0, "UPDATE funds SET budget = budget + 1 WHERE id = 0");
    assert_eq!(chain.commit([repeated.clone(), repeated.clone()]).outcome.left_out.len(), 1);
    assert_eq!(chain.commit([repeated, chain.sql(MEMBERS, "")]).outcome.left_out.len(), 2);
}
