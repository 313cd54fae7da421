//! What the clients ask and write, in SQL that means the same to SQLite.
//!
//! It all stays within 16 funds that no ledger has, so other rows and other load do not disturb the check.

use super::record::Range;
use troth_testkit::workload::Dice;

const FIRST_FUND: u64 = 1_000_000_000;
const FUNDS: u64 = 16;
/// The first charity's funds are the hot ones.
const FUNDS_PER_CHARITY: u64 = 4;
/// It has so many long rows that they take several replies.
const LARGE_FUND: u64 = FIRST_FUND + FUNDS - 1;
const FIRST_PARTY: u64 = 1_000_000_000;
const PARTIES: u64 = 400;
const AMOUNT_MAX: u64 = 10_000;
const TIMES: std::ops::Range<u64> = 1_767_225_600..1_775_001_600;

pub type Table = Vec<Vec<String>>;

/// From what each read found to the statements.
type Decision = dyn FnOnce(&[Table]) -> Vec<String> + Send + Sync;

/// A transaction: it makes its reads, and then decides what to write.
pub struct Script {
    pub charity: i64,
    pub reads: Vec<Lookup>,
    pub writes: Box<Decision>,
}

pub struct Lookup {
    columns: &'static str,
    table: &'static str,
    condition: String,
    /// In the order of `id`, which is then the first column.
    limit: Option<usize>,
}

impl Lookup {
    pub fn sql(&self) -> String {
        let limit = self.limit.map(|limit| format!(" ORDER BY id LIMIT {limit}")).unwrap_or_default();
        format!("SELECT {} FROM {} WHERE {}{limit}", self.columns, self.table, self.condition)
    }

    /// A full page does not depend on what comes after it.
    pub fn range(&self, found: &Table) -> Range {
        let last = found.last().filter(|_| Some(found.len()) == self.limit);
        let end = last.map(|row| format!(" AND id <= {}", row[0])).unwrap_or_default();
        Range { table: self.table.into(), condition: format!("{}{end}", self.condition) }
    }
}

/// The funds, and then the long rows. Funds that another machine has made already are merely rejected.
pub fn groundwork(dice: &mut Dice) -> [Vec<Script>; 2] {
    let fund = |fund| {
        blind(fund, [format!("INSERT INTO funds (id, charity, budget) VALUES ({fund}, {}, 1000)", charity(fund))])
    };
    let long_rows = |_| blind(LARGE_FUND, [donations(dice, LARGE_FUND, 400, &"long ".repeat(200))]);
    [(FIRST_FUND..FIRST_FUND + FUNDS).map(fund).collect(), (0..7).map(long_rows).collect()]
}

pub fn script(dice: &mut Dice) -> Script {
    let (fund, party, amount) = (any_fund(dice), any_party(dice), dice.within(1..AMOUNT_MAX));
    let some_rows = format!("fund = {fund} AND party BETWEEN {party} AND {}", party + 3);
    match dice.below(16) {
        0..4 => {
            let rows = dice.within(1..20);
            blind(fund, [donations(dice, fund, rows, "gift")])
        }
        4..6 => blind(fund, [format!("UPDATE entries SET amount = amount + {} WHERE {some_rows}", 1 + amount % 50)]),
        6..8 => blind(fund, [format!("DELETE FROM entries WHERE {some_rows}")]),
        // If the budget would go below zero, the donation must vanish too.
        8 => {
            let change = format!("{} {}", if dice.percent(50) { '+' } else { '-' }, 1 + amount / 4);
            blind(
                fund,
                [
                    donations(dice, fund, 1, "gift"),
                    format!("UPDATE funds SET budget = budget {change} WHERE id = {fund}"),
                ],
            )
        }
        9..11 => guarded_payment(dice, fund, amount * 50),
        11..13 => transfer(dice),
        13..15 => count_and_insert(dice, fund, amount),
        _ => take_first(fund),
    }
}

fn blind<const N: usize>(fund: u64, statements: [String; N]) -> Script {
    Script { charity: charity(fund), reads: Vec::new(), writes: Box::new(|_| statements.into()) }
}

fn guarded_payment(dice: &mut Dice, fund: u64, amount: u64) -> Script {
    let balance = "sum(amount) FILTER (WHERE kind = 'donation') - sum(amount) FILTER (WHERE kind = 'payment')";
    let guard = format!("ASSERT (SELECT {balance} FROM entries WHERE fund = {fund}) >= {amount}");
    blind(fund, [guard, insert(&[entry(dice, fund, "payment", amount, "bill")])])
}

/// Writes what it read, so a missed conflict would lose an update.
fn transfer(dice: &mut Dice) -> Script {
    let first = dice.below(FUNDS_PER_CHARITY);
    let funds = [first, (first + dice.within(1..FUNDS_PER_CHARITY)) % FUNDS_PER_CHARITY].map(|n| FIRST_FUND + n);
    let amount = dice.within(1..200) as i64;
    let budget = |fund| Lookup { columns: "budget", table: "funds", condition: format!("id = {fund}"), limit: None };
    let writes = move |found: &[Table]| {
        let set = |n: usize, change: i64| {
            let budget = found[n].concat().concat().parse().unwrap_or(0) + change;
            format!("UPDATE funds SET budget = {budget} WHERE id = {}", funds[n])
        };
        vec![set(0, -amount), set(1, amount)]
    };
    Script { charity: charity(FIRST_FUND), reads: funds.map(budget).into(), writes: Box::new(writes) }
}

/// Its conflicts are mostly rows that were not there to be read.
fn count_and_insert(dice: &mut Dice, fund: u64, amount: u64) -> Script {
    let condition = format!("fund = {fund} AND kind = 'donation' AND amount BETWEEN {amount} AND {}", amount + 500);
    let row = entry(dice, fund, "donation", amount, "after ?");
    Script {
        charity: charity(fund),
        reads: vec![Lookup { columns: "count(*)", table: "entries", condition, limit: None }],
        writes: Box::new(move |found| vec![insert(&[row.replace('?', &found[0].concat().concat())])]),
    }
}

fn take_first(fund: u64) -> Script {
    let delete = |row: &Vec<String>| format!("DELETE FROM entries WHERE id = {}", row[0]);
    let condition = format!("fund = {fund} AND kind = 'payment'");
    Script {
        charity: charity(fund),
        reads: vec![Lookup { columns: "id", table: "entries", condition, limit: Some(2) }],
        writes: Box::new(move |found| found[0].iter().map(delete).collect()),
    }
}

/// Some recur word for word, so that a liar has an old reply to repeat.
pub fn question(dice: &mut Dice) -> String {
    let (fund, party, amount) = (any_fund(dice), any_party(dice), dice.below(AMOUNT_MAX));
    let (from, to) = (dice.within(TIMES), TIMES.end);
    match dice.below(200) {
        0 => format!("SELECT id, amount, memo FROM entries WHERE fund = {LARGE_FUND} ORDER BY id"),
        1..50 => all_funds(),
        50..80 => format!(
            "SELECT kind, count(*), sum(amount), min(at), max(amount) FROM entries WHERE fund = {fund} \
             GROUP BY kind ORDER BY kind"
        ),
        80..120 => format!(
            "SELECT id, amount, at, memo FROM entries WHERE fund = {fund} AND kind = 'donation' \
             AND amount BETWEEN {amount} AND {} ORDER BY id",
            amount + 200
        ),
        120..150 => format!(
            "SELECT id, amount, count(*) OVER (), sum(amount) OVER () FROM entries WHERE fund = {fund} \
             AND kind = 'donation' AND amount > {amount} AND at >= {from} AND at < {to} \
             ORDER BY amount DESC, id LIMIT 20"
        ),
        150..180 => format!("SELECT id, fund, amount FROM entries WHERE party = {party} ORDER BY at DESC, id"),
        _ => format!(
            "SELECT e.id, e.amount, f.budget FROM entries e JOIN funds f ON f.id = e.fund WHERE e.party = {party} \
             ORDER BY e.id"
        ),
    }
}

pub fn as_of(question: &str, height: u64) -> String {
    let table = if question.contains("FROM entries") { "FROM entries" } else { "FROM funds" };
    question.replacen(table, &format!("{table} FOR SYSTEM_TIME AS OF HEIGHT {height}"), 1)
}

pub fn all_funds() -> String {
    format!("SELECT id, charity, budget FROM funds WHERE id >= {FIRST_FUND} ORDER BY id")
}

pub fn all_entries() -> String {
    format!("SELECT id, fund, kind, amount, at, party, memo FROM entries WHERE fund >= {FIRST_FUND} ORDER BY id")
}

fn donations(dice: &mut Dice, fund: u64, rows: u64, memo: &str) -> String {
    let donation = |_| {
        let amount = dice.within(1..AMOUNT_MAX);
        entry(dice, fund, "donation", amount, memo)
    };
    insert(&(0..rows).map(donation).collect::<Vec<_>>())
}

fn insert(entries: &[String]) -> String {
    format!("INSERT INTO entries (id, charity, fund, kind, amount, at, party, memo) VALUES {}", entries.join(", "))
}

fn entry(dice: &mut Dice, fund: u64, kind: &str, amount: u64, memo: &str) -> String {
    let (id, at, party) = (dice.within(1 << 50..1 << 51), dice.within(TIMES), any_party(dice));
    format!("({id}, {}, {fund}, '{kind}', {amount}, {at}, {party}, '{memo}')", charity(fund))
}

fn any_fund(dice: &mut Dice) -> u64 {
    let funds = if dice.percent(30) { FUNDS_PER_CHARITY } else { FUNDS - 1 };
    FIRST_FUND + dice.below(funds)
}

fn any_party(dice: &mut Dice) -> u64 {
    FIRST_PARTY + dice.below(PARTIES)
}

fn charity(fund: u64) -> i64 {
    ((fund - FIRST_FUND) / FUNDS_PER_CHARITY) as i64
}
